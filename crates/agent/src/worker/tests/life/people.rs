//! What happens to the roster.

use super::model::Tenant;
use super::*;
use crate::{Answer, Change, Departure, Label, Listed, Person, Renamed, Upsert};

/// A person's details and phone as the colleague last saw them.
pub struct Form(Human, Listed, (Option<String>, usize));

impl Life {
    fn someone(&mut self) -> Option<(Human, Tenant)> {
        let chosen = self.model.tenants.iter().choose(&mut self.rng);
        chosen.map(|(human, tenant)| (*human, tenant.clone()))
    }

    /// Names share a word, so that none can be told for a stranger's by a guess.
    fn newcomer(&mut self, flat: Option<String>) -> (Human, Person) {
        let human = self.next();
        let mut person = Person {
            name: format!("Maria {human}"),
            groups: [GROUPS[self.rng.random_range(0..5) / 2].into()].into(),
            ..Person::with_id(flat.unwrap_or(format!("flat {human}")))
        };
        if self.chance(0.2) {
            person.groups.insert(GROUPS[human % 3].into());
        }
        self.give_language(&mut person);
        let tenant = Tenant {
            person: person.clone(),
            phone: None,
            opted_out: false,
        };
        self.model.tenants.insert(human, tenant);
        (human, person)
    }

    fn move_out(&mut self, human: Human) {
        self.model.lose_phone(human, &mut self.facts);
        self.model.tenants.remove(&human);
    }

    pub(super) fn move_in(&mut self, count: usize) {
        let before = self.model.clone();
        let newcomers = Vec::from_iter((0..count).map(|_| self.newcomer(None)));
        self.apply(
            newcomers
                .iter()
                .map(|it| Change::Put(it.1.clone()))
                .collect(),
            &before,
        );
        let enrolments = newcomers.into_iter().map(|(human, Person { id, .. })| {
            let label = self.note_phone(human);
            Enrolment {
                id,
                ..self.bench.pair(label)
            }
        });
        let enrolments = enrolments.collect();
        self.bench.worker().enrol(enrolments).unwrap();
    }

    fn note_phone(&mut self, human: Human) -> String {
        let label = format!("phone {}", self.next());
        let old = self
            .model
            .tenants
            .get_mut(&human)
            .unwrap()
            .phone
            .replace(label.clone());
        self.facts.lost_phones.extend(old);
        self.facts.owners.insert(label.clone(), human);
        label
    }

    /// A correction that waits for its original's receipts has yet to choose its texts, and may ask too.
    pub(super) fn judge_questions(
        &mut self,
        outcome: Result<(), Error>,
        before: &Model,
    ) -> Vec<Departure> {
        let questions = match outcome {
            Err(Error::Departures(questions)) => questions,
            outcome => outcome.map(|()| Vec::new()).unwrap(),
        };
        let is_for_correction = |question: &Departure| {
            let mut named = before.alerts.values().filter(|it| {
                question
                    .alert
                    .as_ref()
                    .is_some_and(|named| named.id == it.id)
            });
            !matches!(question.about, Label::Group { .. })
                && named
                    .any(|it| matches!(it.aim, Aim::Holders(_)) && self.model.has_left(it, before))
        };
        let (is_due, is_asked) = (
            self.model.has_departures_since(before),
            !questions.is_empty(),
        );
        let is_needed = is_due || questions.iter().all(is_for_correction);
        let unasked = "people left what a scheduled alert names, and nobody was asked";
        self.require(is_asked || !is_due, unasked);
        self.require(is_needed, "a needless question was asked");
        questions
    }

    /// An import in which nothing is renamed. She says so only if she is asked.
    pub(super) fn apply(&mut self, changes: Vec<Change>, before: &Model) {
        let outcome = self.commit(&changes, &[]);
        let questions = self.judge_questions(outcome, before);
        let left = |it: &Departure| Answer {
            left: true,
            ..serde_json::from_value(serde_json::json!(it.about)).unwrap()
        };
        if !questions.is_empty() {
            let answers = Vec::from_iter(questions.iter().map(left));
            self.commit(&changes, &answers).unwrap();
        }
    }

    /// A crash may interrupt it once it is committed.
    fn commit(&mut self, changes: &[Change], answers: &[Answer]) -> Result<(), Error> {
        self.doubt_offers_under_way();
        assert!(self.bench.worker().begin_import().unwrap());
        for slice in changes.chunks(50) {
            self.bench.worker().stage_import(slice.to_vec(), 0).unwrap();
        }
        self.bench.worker().answer_import(answers)?;
        self.bench.worker().commit_import()?;
        if self.chance(0.15) {
            self.crash();
        }
        self.bench.work();
        Ok(())
    }

    pub(super) fn import(&mut self) {
        let (before, mut changes) = (self.model.clone(), Vec::new());
        for (human, Tenant { mut person, .. }) in self
            .model
            .tenants
            .clone()
            .into_iter()
            .sample(&mut self.rng, 3)
        {
            match self.rng.random_range(0..3) {
                0 => {
                    self.move_out(human);
                    changes.push(Change::Remove(person.id));
                }
                1 => {
                    self.move_out(human);
                    changes.push(Change::Replace(self.newcomer(Some(person.id)).1));
                }
                _ => {
                    person.groups = [GROUPS[human % 2].into()].into();
                    self.model.tenants.get_mut(&human).unwrap().person = person.clone();
                    changes.push(Change::Put(person));
                }
            }
        }
        changes.push(Change::Put(self.newcomer(None).1));
        self.tell(format!("import {changes:?}"));
        self.apply(changes, &before);
    }

    /// A list moves some or all of a group to a new one. Only she knows whether that is a renaming.
    pub(super) fn regroup(&mut self) {
        let groups = self.model.tenants.values().flat_map(|it| &it.person.groups);
        let Some(old) = BTreeSet::from_iter(groups.cloned())
            .into_iter()
            .choose(&mut self.rng)
        else {
            return;
        };
        let (before, new) = (self.model.clone(), format!("Block {}", self.next()));
        let (share, mut changes) = ([0.3, 0.7, 1.0][self.serial % 3], Vec::new());
        for Tenant { person, .. } in self.model.tenants.values_mut() {
            if self.rng.random_bool(share) && person.groups.remove(&old) {
                person.groups.insert(new.clone());
                changes.push(Change::Put(person.clone()));
            }
        }
        let is_renaming = self.chance(0.6);
        self.tell(format!(
            "{old} gives {new} {changes:?}; a renaming: {is_renaming}"
        ));
        if !is_renaming {
            return self.apply(changes, &before);
        }
        self.model.rename_group(&old, &new);
        let answer = Answer {
            group: Some(old),
            renamed_to: Some(new),
            ..Answer::default()
        };
        self.commit(&changes, &[answer]).unwrap();
    }

    /// Someone marries, or her flat is let again. The organizer says which only if she is asked.
    pub(super) fn type_a_name(&mut self) {
        let Some((human, Tenant { mut person, .. })) = self.someone() else {
            return;
        };
        let is_new = self.chance(0.5);
        if is_new {
            self.move_out(human);
            person = self.newcomer(Some(person.id)).1;
        } else {
            person.name = format!("Maria {}", self.next());
            self.model.tenants.get_mut(&human).unwrap().person = person.clone();
        }
        self.tell(format!(
            "{} is now {}; someone new: {is_new}",
            person.id, person.name
        ));
        self.doubt_offers_under_way();
        if self.bench.worker().upsert(vec![person.clone()]).is_err() {
            let renamed = Some(if is_new { Renamed::New } else { Renamed::Same });
            let answered = Upsert {
                renamed,
                ..person.clone().into()
            };
            self.bench.worker().upsert(vec![answered]).unwrap();
        }
        let inherits = is_new && self.bench.worker().person(&person.id).unwrap().opted_out;
        self.require(!inherits, "a new tenant inherited an opt-out");
    }

    /// Her phone, and how many she has had: one that came and went is a change too.
    fn phones_of(&self, human: Human) -> (Option<String>, usize) {
        let all = self.facts.owners.values().filter(|it| **it == human);
        (self.model.tenants[&human].phone.clone(), all.count())
    }

    pub(super) fn open_person_form(&mut self) {
        if let Some((human, tenant)) = self.someone() {
            let listed = self.bench.worker().person(&tenant.person.id).unwrap();
            self.open_person = Some(Form(human, listed, self.phones_of(human)));
        }
    }

    pub(super) fn save_person_form(&mut self) {
        let Some(Form(human, seen, phones)) = self.open_person.take() else {
            return;
        };
        // The model has no invitations.
        let now = self.bench.worker().person(&seen.uid);
        let is_current = now.is_ok_and(|it| it.has_invitation == seen.has_invitation)
            && (self.model.tenants.get(&human)).is_some_and(|it| {
                (&it.person, self.phones_of(human), it.opted_out)
                    == (&seen.person, phones, seen.opted_out)
            });
        let mut person = seen.person;
        person.groups.insert(GROUPS[2].into());
        let form = Upsert {
            uid: Some(seen.uid),
            version: Some(seen.version),
            ..person.clone().into()
        };
        let is_taken = self.bench.worker().upsert(vec![form]).is_ok();
        self.tell(format!("a form for {} is saved: {is_taken}", person.id));
        self.require(
            is_taken == is_current,
            "a person's open form overwrote a later change",
        );
        if is_current {
            self.model.tenants.get_mut(&human).unwrap().person = person;
        }
    }

    pub(super) fn cut_off(&mut self) {
        if let Some((human, tenant)) = self.someone() {
            self.tell(format!("{} is cut off", tenant.person.id));
            self.doubt_offers_under_way();
            self.model.lose_phone(human, &mut self.facts);
            self.bench
                .worker()
                .cut_off(vec![tenant.person.id], None)
                .unwrap();
        }
    }

    /// To someone who has none, if there is anyone.
    pub(super) fn give_phone(&mut self) {
        let willing = || self.model.tenants.iter().filter(|it| !it.1.opted_out);
        let chosen = willing()
            .filter(|it| it.1.phone.is_none())
            .choose(&mut self.rng);
        let Some((&human, tenant)) = chosen.or(willing().choose(&mut self.rng)) else {
            return;
        };
        let (id, old) = (tenant.person.id.clone(), tenant.phone.clone());
        if self.bench.worker().invite(vec![id.clone()], false).is_err() {
            return self.require(false, "someone who is willing could not be invited");
        }
        let label = self.note_phone(human);
        self.tell(format!("{id} enrols {label}"));
        self.doubt_offers_under_way();
        match old.filter(|_| self.serial.is_multiple_of(2)) {
            Some(same_phone) => self.bench.enrol_on(&id, &same_phone, &label),
            None => drop(self.bench.enrol(&id, &label)),
        }
    }

    pub(super) fn opt_out(&mut self) {
        if let Some((human, tenant)) = self.someone() {
            self.tell(format!("{} opts out", tenant.person.id));
            self.doubt_offers_under_way();
            self.model.lose_phone(human, &mut self.facts);
            self.model.tenants.get_mut(&human).unwrap().opted_out = true;
            self.bench
                .worker()
                .opt_out(vec![tenant.person.id], true)
                .unwrap();
        }
    }
}
