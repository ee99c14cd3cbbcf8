//! Imports, joins and leaves.

use std::collections::HashSet;

use lantern_agent::{
    Agent, Answer, Change, Enrolment, Error, PeopleQuery, Person, ReplyOutcome, Upserted,
};
use lantern_notification::{Invitation, MemberKey, Pair};
use lantern_phone::Who as OnPhone;
use lantern_protocol::OrganizerId;
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::ledger::{Entry, Names, Roster, Thing, Who};
use crate::life::Life;
use crate::system::now_ms;

pub const GROUPS: [&str; 2] = ["North", "South"];
const MOST_PHONES: usize = 9;
/// Of each roster's first people, so many have a phone that is played.
const FIRST_PHONES: usize = 4;

pub const COOPERATIVE: &str = "Cooperative";

pub fn person(entry: &Entry, names: &Names) -> Person {
    let language = entry.reads_spanish.map(|it| match it {
        true => names.of(Thing::Spanish),
        false => "English".into(),
    });
    let fields = [
        Some((names.of(Thing::CodeField), entry.code.to_string())),
        language.map(|it| (names.of(Thing::LanguageField), it)),
        (!entry.is_staff).then(|| (COOPERATIVE.into(), "Elm Street".into())),
    ];
    Person {
        id: entry.id.clone(),
        name: entry.name.clone(),
        fields: (fields.into_iter().flatten().chain(names.columns.clone())).collect(),
        groups: [names.of(Thing::Group(entry.group))].into(),
    }
}

impl Life {
    /// Her first list. It may have a crowd whose phones are not played, so that alerts take several rounds.
    pub fn move_in(&mut self, organizer: usize) {
        let crowd = *[0, 20, 150].choose(&mut self.rng).unwrap();
        let all = Vec::from_iter((0..FIRST_PHONES + 2 + crowd).map(|_| self.newcomer()));
        self.ledger.roster(organizer).extend(all.clone());
        let names = self.ledger.names(organizer).clone();
        self.apply(
            organizer,
            all.iter()
                .map(|it| Change::Put(person(&it.1, &names)))
                .collect(),
        );
        self.tell(
            "first list",
            format!("organizer {organizer} has {} people", all.len()),
        );
        let device = self.town.world.keys.organizers[organizer].public_key();
        let device = ed25519_dalek::VerifyingKey::from_bytes(&device.0).unwrap();
        let mut enrolments = Vec::new();
        for (who, entry) in &all[all.len() - crowd..] {
            let (key, id) = (
                MemberKey::generate(&mut self.rng).public(),
                entry.id.clone(),
            );
            let pair = Pair::from_shared_secret(&key, key, &device, now_ms());
            enrolments.push(Enrolment { id, pair });
            self.ledger
                .roster(organizer)
                .get_mut(who)
                .unwrap()
                .enrolment = Some(self.next());
        }
        self.call(organizer, |it| async move { it.enrol(enrolments).await })
            .unwrap();
        for (who, _) in &all[..FIRST_PHONES] {
            if let Some(phone) = self.phone_for(organizer) {
                self.enrol(organizer, *who, phone);
            }
        }
    }

    /// A whole list, with new codes, moves, newcomers, leavers, and ids that go to someone else.
    pub fn import(&mut self) -> Option<()> {
        let organizer = self.organizer()?;
        self.note_starts(organizer);
        let (mut changes, mut gone, has_new_codes) = (Vec::new(), Vec::new(), self.chance(0.7));
        let mut roster = self.ledger.roster(organizer).clone();
        let names = self.ledger.names(organizer).clone();
        for (who, mut entry) in roster.clone() {
            if entry.follower.is_none() && self.chance(0.04) {
                gone.push(who);
                roster.remove(&who);
                if self.chance(0.5) {
                    changes.push(Change::Remove(entry.id));
                    continue;
                }
                let (heir, mut new) = self.newcomer();
                new.id = entry.id;
                changes.push(Change::Replace(person(&new, &names)));
                roster.insert(heir, new);
                continue;
            }
            if self.chance(0.2) {
                entry.group = GROUPS.choose(&mut self.rng)?;
            }
            if has_new_codes {
                entry.code = self.rng.random_range(1000..10_000);
            }
            changes.push(Change::Put(person(&entry, &names)));
            roster.insert(who, entry);
        }
        let (who, entry) = self.newcomer();
        changes.push(Change::Put(person(&entry, &names)));
        roster.insert(who, entry);
        let phones = Vec::from_iter(
            gone.iter()
                .filter_map(|it| self.ledger.rosters[&organizer][it].phone),
        );
        self.tell(
            "import",
            format!("organizer {organizer}, new codes {has_new_codes}, without phones {phones:?}"),
        );
        let crashed = self.crashes_during(organizer, |it| import(it, changes.clone()));
        if !crashed || !self.has_whole_list(organizer, &roster) {
            self.apply(organizer, changes);
        }
        (gone.into_iter()).for_each(|who| self.ledger.cut_off((organizer, who), now_ms()));
        *self.ledger.roster(organizer) = roster;
        Some(())
    }

    /// A first phone, a new one in place of her old, or the one that was cut off.
    pub fn join(&mut self) -> Option<()> {
        let organizer = self.organizer()?;
        let roster = self.ledger.rosters[&organizer].iter();
        let willing = roster
            .filter(|(_, it)| !it.opted_out && (it.enrolment.is_none() || it.phone.is_some()));
        let (who, entry) = willing
            .choose(&mut self.rng)
            .map(|it| (*it.0, it.1.clone()))?;
        let own = entry
            .phone
            .filter(|it| self.town.phones[*it].keeper.is_some() && self.chance(0.5));
        let phone = own.or_else(|| self.phone_for(organizer))?;
        self.enrol(organizer, who, phone);
        Some(())
    }

    /// She leaves on her phone, and carries the code to her organizer.
    pub fn leave(&mut self) -> Option<()> {
        let (organizer, who, phone) = self.someone_with_a_phone()?;
        let (id, keeper) = (
            OrganizerId(organizer as u32),
            self.town.phones[phone].keeper.as_ref()?,
        );
        let hers = keeper
            .status()
            .organizers
            .into_iter()
            .find(|it| it.id == id)
            .unwrap();
        let enrolment = hers.enrolments[0].number;
        self.note_starts(organizer);
        self.listen();
        self.tell(
            "leave",
            format!("phone {phone} leaves organizer {organizer}"),
        );
        let left = self.town.phones[phone]
            .act(|it| it.leave(id, enrolment))
            .unwrap();
        self.ledger.leave(phone, organizer);
        let codes = Vec::from_iter(left.into_iter().map(|it| it.code));
        let answers = self
            .call(organizer, |it| async move { it.accept(codes).await })
            .unwrap();
        let is_taken = answers
            .iter()
            .any(|it| matches!(it.outcome, ReplyOutcome::OptedOut { .. }));
        assert!(is_taken, "her leave is not taken: {answers:?}");
        self.ledger.cut_off((organizer, who), now_ms());
        self.ledger.roster(organizer).get_mut(&who)?.opted_out = true;
        Some(())
    }

    pub fn cut_off(&mut self) -> Option<()> {
        let (organizer, who, phone) = self.someone_with_a_phone()?;
        self.note_starts(organizer);
        self.tell(
            "cut-off",
            format!("organizer {organizer} cuts off phone {phone}"),
        );
        let ids = vec![self.ledger.roster(organizer)[&who].id.clone()];
        self.call(organizer, |it| async move { it.cut_off(ids, None).await })
            .unwrap();
        self.ledger.cut_off((organizer, who), now_ms());
        Some(())
    }

    /// An invitation and its reply, both by hand.
    pub(super) fn enrol(&mut self, organizer: usize, who: Who, phone: usize) {
        self.note_starts(organizer);
        let (entry, choice) = (
            self.ledger.roster(organizer)[&who].clone(),
            self.town.phones[phone].choice,
        );
        let (id, before) = (entry.id, entry.phone);
        self.tell(
            "join",
            format!("phone {phone} ({choice:?}) is organizer {organizer}'s {id}, after {before:?}"),
        );
        let invited = self.call(
            organizer,
            |it| async move { it.invite(vec![id], false).await },
        );
        let invitation: Invitation = invited.unwrap()[0].invitation.parse().unwrap();
        let joined = self.town.phones[phone].act(|keeper| {
            let herself = keeper
                .candidates(&invitation)
                .first()
                .map(|it| OnPhone::SameAs {
                    enrolment: it.number,
                });
            keeper.join(&invitation, herself, &mut self.rng)
        });
        let reply = vec![joined.unwrap().reply.to_string()];
        let outcome = self
            .call(organizer, |it| async move { it.accept(reply).await })
            .unwrap()
            .remove(0)
            .outcome;
        let is_taken = matches!(
            outcome,
            ReplyOutcome::Enrolled { .. } | ReplyOutcome::Replaced { .. }
        );
        assert!(is_taken, "her reply is not taken: {outcome:?}");
        let enrolment = self.next();
        self.ledger
            .enrol((organizer, who), (phone, enrolment), now_ms());
        self.joined.insert((phone, organizer));
    }

    pub(super) fn apply(&mut self, organizer: usize, changes: Vec<Change>) {
        (self.call(organizer, |it| import(it, changes))).expect("the list is taken");
    }

    /// Otherwise it must have none of it.
    fn has_whole_list(&mut self, organizer: usize, list: &Roster) -> bool {
        let listed = self.call(organizer, |agent| async move {
            let _once_any_other_has_ended = agent.begin_import().await?;
            agent
                .people(PeopleQuery {
                    limit: 10_000,
                    ..PeopleQuery::default()
                })
                .await
        });
        let has = HashSet::<_>::from_iter(listed.unwrap().people.into_iter().map(|it| it.person));
        let names = self.ledger.names(organizer).clone();
        let is = |roster: &Roster| has == roster.values().map(|it| person(it, &names)).collect();
        assert!(
            is(list) || is(&self.ledger.rosters[&organizer]),
            "the list is half imported"
        );
        is(list)
    }

    pub(super) fn newcomer(&mut self) -> (Who, Entry) {
        let who = self.next();
        let entry = Entry {
            id: format!("m{who}"),
            name: format!("Member {who}"),
            group: GROUPS.choose(&mut self.rng).unwrap(),
            code: self.rng.random_range(1000..10_000),
            reads_spanish: self.chance(0.8).then(|| self.chance(0.5)),
            is_staff: self.chance(0.25),
            enrolment: None,
            phone: None,
            opted_out: false,
            follower: None,
        };
        (who, entry)
    }

    /// A new one, or one that has only other organizers.
    fn phone_for(&mut self, organizer: usize) -> Option<usize> {
        let phones = &self.town.phones;
        let is_free =
            |it: &usize| phones[*it].keeper.is_some() && !self.joined.contains(&(*it, organizer));
        let old = (0..phones.len()).filter(is_free).choose(&mut self.rng);
        if phones.len() >= MOST_PHONES || (old.is_some() && self.chance(0.6)) {
            return old;
        }
        Some(self.town.add_phone())
    }

    fn someone_with_a_phone(&mut self) -> Option<(usize, Who, usize)> {
        let organizer = self.organizer()?;
        let roster = self.ledger.rosters[&organizer].iter();
        let enrolled =
            roster.filter_map(|(who, it)| Some((organizer, *who, it.enrolment.and(it.phone)?)));
        enrolled.choose(&mut self.rng)
    }
}

/// Whoever has lost a group has left it.
async fn import(agent: Agent, changes: Vec<Change>) -> Result<Upserted, Error> {
    let left = Answer {
        left: true,
        ..Answer::default()
    };
    import_answering(agent, changes, vec![left]).await
}

pub async fn import_answering(
    agent: Agent,
    changes: Vec<Change>,
    answers: Vec<Answer>,
) -> Result<Upserted, Error> {
    let mut import = agent.begin_import().await?;
    import.push(changes).await?;
    import.commit_answering(answers).await
}
