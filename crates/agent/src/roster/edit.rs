//! Changes that are made together, and seen only once they are on disk.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use lantern_notification::Notice;
use lantern_sending::Channel;
use roaring::RoaringBitmap;

use super::change::{Change, Upserted};
use super::code_log::CodeLog;
use super::cut_offs::{CutOffs, LeaveCheck};
use super::field_index::Values;
use super::held_replies::HeldReplies;
use super::index::Roster;
use super::person::{MAX_PEOPLE, Named, Others, Person};
use super::roles::Roles;
use super::rows::{Entry, FIRST_FORMER, FormerIds, FormerPhone, LostPhones, Record, Summary};
use super::uid::Uid;
use super::upsert::Renamed;
use super::{former_buckets, opt_outs};
use crate::error::{Affected, Error, Result};
use crate::names::{group_key, id_key};
use crate::store::{Store, unless_damaged};

pub struct Edit<'a> {
    pub(super) roster: &'a mut Roster,
    pub(super) store: &'a Store,
    pub(super) summary: Summary,
    /// Who was added, or is `None` for having been removed.
    ids: HashMap<String, Option<u32>>,
    added: u32,
    /// The entry before, unless it could not be read, and after.
    entries: BTreeMap<u32, (Option<Entry>, Entry)>,
    pub(super) former_phones: Vec<FormerPhone>,
    former_ids: BTreeMap<u32, FormerIds>,
    roles: Option<Roles>,
    /// Read when it is first needed.
    cut_offs: Option<CutOffs>,
    /// `None` is erased.
    pub(super) leave_checks: BTreeMap<u32, Option<LeaveCheck>>,
    /// These two are read when they are first to be changed.
    pub(super) code_log: Option<CodeLog>,
    pub(super) held: BTreeMap<u32, HeldReplies>,
    /// Of groups that are new to the roster.
    spellings: HashMap<String, String>,
    pub(super) changes: Changes,
}

/// Whom an edit bore on.
#[derive(Default)]
pub struct Changes {
    /// Their phone gets nothing more: they were removed, cut off or opted out, or have a new one.
    pub lost_phone: RoaringBitmap,
    /// Where those phones were.
    pub former_channels: BTreeMap<u32, Channel>,
    pub gained_phone: RoaringBitmap,
    /// Their name, fields or groups changed.
    pub details: RoaringBitmap,
    /// What headings stand for has changed, and with it maybe anyone's merge fields.
    pub has_new_roles: bool,
    /// Something was taken away, which an older backup would bring back.
    pub is_removal: bool,
}

impl<'a> Edit<'a> {
    pub fn new(roster: &'a mut Roster, store: &'a Store) -> Self {
        Self {
            summary: roster.summary.clone(),
            roster,
            store,
            ids: HashMap::new(),
            added: 0,
            entries: BTreeMap::new(),
            former_phones: Vec::new(),
            former_ids: BTreeMap::new(),
            roles: None,
            cut_offs: None,
            leave_checks: BTreeMap::new(),
            code_log: None,
            held: BTreeMap::new(),
            spellings: HashMap::new(),
            changes: Changes::default(),
        }
    }

    pub fn number(&self, id: &str) -> Result<u32> {
        if let Some((uid, seen)) = Uid::with_version(id) {
            let number = self.number(uid)?;
            return (self.roster.check_version(self.store, number, seen)).map(|()| number);
        }
        let number = match self.ids.get(id) {
            Some(number) => *number,
            None => self.roster.number(id).ok(),
        };
        let stays = |it: &u32| matches!(self.entries.get(it), None | Some((_, Entry::Present(_))));
        (number.filter(stays)).ok_or_else(|| Error::UnknownPerson(id.into()))
    }

    /// Whoever holds this id, who is added if nobody does, and whether she had to be.
    pub(super) fn find_or_add(&mut self, person: &Person) -> Result<(u32, bool)> {
        match self.number(&person.id) {
            Ok(number) => Ok((number, false)),
            Err(_) => Ok((self.add(person, Renamed::Same)?, true)),
        }
    }

    /// `decision` says whether she is whoever opted out under this id, where the names do not.
    fn add(&mut self, person: &Person, decision: Renamed) -> Result<u32> {
        // An import had its room checked before it was committed, and must not stop half way.
        if u64::from(self.added) >= self.roster.room() && !self.summary.importing {
            return Err(roster_full());
        }
        let (number, mut record) = (
            self.roster.end() + self.added,
            Record::new(person.id.clone()),
        );
        let namesakes = self.roster.opt_outs.namesakes(self.store, person)?;
        record.opted_out = decision == Renamed::Same && !namesakes.is_empty();
        // Any other's remains stay, in case she is added again too.
        let is_the_one = record.opted_out && namesakes.len() == 1;
        for her in namesakes.iter().filter(|it| it.has_the_name || is_the_one) {
            record.opted_out = true;
            let has_other_ids = !self.roster.opt_outs.former_ids(her.number).0.is_empty();
            if !has_other_ids && !matches!(self.entry(her.number)?, Entry::Present(_)) {
                *self.entry(her.number)? = Entry::Removed;
            }
        }
        self.added += 1;
        self.ids.insert(person.id.clone(), Some(number));
        let change = (Some(Entry::Removed), Entry::Present(record));
        self.entries.insert(number, change);
        Ok(number)
    }

    /// A change to someone who has been removed since it was decided does nothing.
    pub fn apply(&mut self, change: Change) -> Result<Upserted> {
        let number = match &change {
            Change::Put(Person { id, .. })
            | Change::Replace(Person { id, .. })
            | Change::Move { from: id, .. }
            | Change::OptOut(id)
            | Change::Remove(id) => self.number(id).ok(),
            Change::Roles(_) => None,
        };
        match (change, number) {
            (Change::Put(person), _) => {
                let (number, added) = self.find_or_add(&person)?;
                return self.describe(number, person, added);
            }
            (Change::Replace(person), holder) => {
                holder.map(|it| self.remove(it)).transpose()?;
                let number = self.add(&person, Renamed::New)?;
                self.describe(number, person, true)?;
                return Ok(Upserted {
                    added: holder.is_none().into(),
                    updated: holder.is_some().into(),
                    ..Upserted::default()
                });
            }
            (Change::Move { from, person }, Some(number)) if self.is_free(&person.id) => {
                if id_key(&from) != id_key(&person.id) {
                    let known = || self.roster.opt_outs.former_ids(number);
                    let ids = self.former_ids.entry(number).or_insert_with(known);
                    opt_outs::note_former_id(self.store, ids, &from);
                }
                self.ids
                    .extend([(from, None), (person.id.clone(), Some(number))]);
                return self.describe(number, person, false);
            }
            (Change::Roles(roles), _) => self.roles = Some(roles),
            (Change::OptOut(_), Some(number)) => self.opt_out(number, true)?,
            (Change::Remove(_), Some(number)) => self.remove(number)?,
            _ => {}
        }
        Ok(Upserted::default())
    }

    /// An id that this edit has freed is not, since the index takes changes in order of number.
    fn is_free(&self, id: &str) -> bool {
        self.number(id).is_err() && self.roster.number(id).is_err()
    }

    fn describe(&mut self, number: u32, mut person: Person, added: bool) -> Result<Upserted> {
        person.groups = self.spelled(&person.groups);
        let record = self.record(number)?;
        let is_renamed = record.pair.is_some() && record.person.name != person.name;
        let unchanged = !added && record.person == person;
        record.person = person;
        if is_renamed {
            self.tell(number)?;
        }
        if !unchanged {
            self.changes.details.insert(number);
        }
        Ok(Upserted {
            added: added.into(),
            updated: (!added && !unchanged).into(),
            unchanged: unchanged.into(),
            differing: None,
        })
    }

    fn spelled(&mut self, groups: &BTreeSet<String>) -> BTreeSet<String> {
        let spell = |name: &String| {
            let key = group_key(name);
            let respelt = self.roster.renamings.group(name).map(String::as_str);
            match (respelt.filter(|it| group_key(it) == key)).or(self.roster.spelling(&key)) {
                Some(known) => known.to_owned(),
                None => (self.spellings.entry(key).or_insert(name.trim().into())).clone(),
            }
        };
        groups.iter().map(spell).collect()
    }

    pub fn remove(&mut self, number: u32) -> Result<()> {
        self.retire_phone(number, Notice::Removed)?;
        self.leave_checks.insert(number, None);
        let (store, record) = (self.store, self.record(number)?);
        let id = record.person.id.clone();
        let is_out = record.opted_out;
        *self.entry(number)? = match is_out {
            true => opt_outs::remains(store, &record.person),
            false => Entry::Removed,
        };
        let has_former_ids = self.former_ids.contains_key(&number)
            || !self.roster.opt_outs.former_ids(number).0.is_empty();
        if has_former_ids && !is_out {
            self.former_ids.insert(number, FormerIds::default());
        }
        self.ids.insert(id, None);
        self.changes.is_removal = true;
        Ok(())
    }

    /// Opting back in gives no phone back, since it may have erased its keys.
    pub fn opt_out(&mut self, number: u32, opted_out: bool) -> Result<()> {
        let was = std::mem::replace(&mut self.record(number)?.opted_out, opted_out);
        // A leave code has left her slip open.
        if opted_out {
            self.withdraw(number)?;
        }
        if opted_out && !was {
            self.changes.is_removal = true;
            self.leave_checks.insert(number, None);
            self.retire_phone(number, Notice::Removed)?;
        }
        Ok(())
    }

    pub fn withdraw(&mut self, number: u32) -> Result<()> {
        self.changes.is_removal |= self.record(number)?.invitation.take().is_some();
        Ok(())
    }

    /// Ends these people's enrolments and invitations, and returns all who lost one.
    pub fn cut_off(&mut self, ids: &[String], others: Option<Others>) -> Result<Vec<Named>> {
        let mut numbers = self.numbers(ids)?;
        let (mut sharers, mut phones) = (Affected::default(), BTreeSet::new());
        for number in numbers.clone() {
            let record = self.record(number)?;
            let id = record.person.id.clone();
            let Some(member) = record.pair.as_ref().map(|pair| *pair.member()) else {
                continue;
            };
            if others == Some(Others::Keep) || !phones.insert(member) {
                continue;
            }
            for other in self.on_phone(&member)? {
                if numbers.insert(other) {
                    let person = &self.record(other)?.person;
                    sharers.add(&person.id, &person.name, format!("on the phone of {id}"));
                }
            }
        }
        if others.is_none() && sharers.count > 0 {
            return Err(Error::SharedPhone(sharers));
        }
        let (mut cut_off, mut members) = (Vec::new(), Vec::new());
        for number in &numbers {
            self.withdraw(number)?;
            if let Some(pair) = self.retire_phone(number, Notice::Removed)? {
                cut_off.push(self.record(number)?.person.named());
                members.push(*pair.member());
                self.leave_checks.insert(number, Some(LeaveCheck::of(pair)));
            }
        }
        let unanswered = self.roster.invited() - numbers;
        self.cut_offs()?.add(&members, unanswered);
        Ok(cut_off)
    }

    pub(super) fn cut_offs(&mut self) -> Result<&mut CutOffs> {
        if self.cut_offs.is_none() {
            self.cut_offs = self.store.sound(0)?;
        }
        Ok(self.cut_offs.get_or_insert_default())
    }

    /// Those who are enrolled with this member key.
    pub(super) fn on_phone(&mut self, member: &[u8; 32]) -> Result<Vec<u32>> {
        let mut people = Vec::new();
        let before = RoaringBitmap::from_iter(self.roster.candidates(member));
        for number in before | &self.changes.gained_phone {
            if matches!(self.entry(number)?, Entry::Present(record) if record.is_on(member)) {
                people.push(number);
            }
        }
        Ok(people)
    }

    /// Takes the entries that are known to be damaged off the roster.
    pub fn erase_damaged(&mut self) -> Result<()> {
        let end = self.roster.end();
        for number in self
            .store
            .damaged::<Entry>()
            .into_iter()
            .filter(|it| *it < end)
        {
            *self.entry(number)? = Entry::Removed;
        }
        Ok(())
    }

    /// The record as it will be written.
    pub(super) fn record(&mut self, number: u32) -> Result<&mut Record> {
        match self.entry(number)? {
            Entry::Present(record) => Ok(record),
            _ => Err(Error::Damaged("a person's entry")),
        }
    }

    /// Of an entry that has been damaged since the start, only the id and an opt-out are left.
    pub(super) fn entry(&mut self, number: u32) -> Result<&mut Entry> {
        if !self.entries.contains_key(&number) {
            let before = unless_damaged(self.store.get::<Entry>(number))?;
            let after = before.clone().unwrap_or_else(|| {
                self.changes.lost_phone.insert(number);
                self.roster.id(number).map_or(Entry::Removed, |id| {
                    Entry::Present(Record {
                        opted_out: self.roster.opt_outs.present.contains(number),
                        salt: self.roster.uid(number).salt,
                        ..Record::new(id.into())
                    })
                })
            });
            self.entries.insert(number, (before, after));
        }
        Ok(&mut self.entries.get_mut(&number).expect("it was inserted").1)
    }

    /// Counts a change outside the roster that backups should follow.
    pub fn note_other_change(&mut self, is_removal: bool) {
        self.summary.edits += 1;
        self.changes.is_removal |= is_removal;
    }

    /// Those whose details it erases. The caller's transaction must erase any copy.
    pub fn removed(&self) -> RoaringBitmap {
        let gone = (self.entries.iter()).filter(|it| !matches!(it.1.1, Entry::Present(_)));
        gone.map(|it| *it.0).collect()
    }

    /// Applies `change` to each of these people.
    pub fn each(
        &mut self,
        ids: &[String],
        change: impl Fn(&mut Self, u32) -> Result<()>,
    ) -> Result<()> {
        (self.numbers(ids)?.iter()).try_for_each(|number| change(self, number))
    }

    fn numbers(&self, ids: &[String]) -> Result<RoaringBitmap> {
        ids.iter().map(|id| self.number(id)).collect()
    }

    pub fn gives_a_phone(&self) -> bool {
        !self.changes.gained_phone.is_empty()
    }

    pub fn commit(self) -> Result<Changes> {
        self.commit_with(|| Ok(()))
    }

    /// `also` writes in the same transaction.
    pub fn commit_with(mut self, also: impl FnOnce() -> Result<()>) -> Result<Changes> {
        let removed = self.removed();
        let first_former = FIRST_FORMER + self.summary.former_phones;
        let former_phones = Vec::from_iter((first_former..).zip(self.former_phones));
        let (store, summary) = (self.store, &mut self.summary);
        summary.untold.extend(former_phones.iter().map(|it| it.0));
        summary.people = self.roster.end() + self.added;
        summary.former_phones += former_phones.len() as u32;
        summary.edits += u64::from(!self.entries.is_empty());
        summary.removals += u64::from(self.changes.is_removal);
        let people = self.entries.values().filter_map(|(_, after)| match after {
            Entry::Present(record) => Some(&record.person),
            _ => None,
        });
        let roles = self.roles.as_ref().unwrap_or(&self.roster.roles);
        let renamings = self.roster.renamings.without_reused(roles, people);
        let edited = self.entries.iter().filter_map(|it| match it {
            (number, (Some(Entry::Present(before)), Entry::Present(after))) => {
                Some((*number, &before.person, &after.person))
            }
            _ => None,
        });
        let outdated = self.roster.outdated.without_changed(edited);
        let language =
            Some(self.roster.language_to_keep()).filter(|it| *it != self.roster.language);
        store.transaction(|| {
            renamings.iter().try_for_each(|it| store.put(0, it))?;
            outdated.iter().try_for_each(|it| store.put(0, it))?;
            language.iter().try_for_each(|it| store.put(0, it))?;
            let mut entries = self.entries.iter();
            entries.try_for_each(|(number, (_, after))| store.put(*number, after))?;
            let mut phones = former_phones.iter();
            phones.try_for_each(|(number, phone)| store.put(*number, phone))?;
            (self.leave_checks.iter()).try_for_each(|(&number, check)| match check {
                Some(check) => store.put(number, check),
                None => store.delete::<LeaveCheck>(number..=number),
            })?;
            (self.cut_offs.iter()).try_for_each(|it| store.put(0, it))?;
            (self.code_log.iter()).try_for_each(|it| store.put(0, it))?;
            (self.held.iter()).try_for_each(|(number, it)| it.save(store, *number))?;
            (removed.iter()).try_for_each(|it| HeldReplies::default().save(store, it))?;
            store.put(0, summary)?;
            self.roles.iter().try_for_each(|it| store.put(0, it))?;
            for (number, ids) in &self.former_ids {
                match ids.0.is_empty() {
                    true => store.delete::<FormerIds>(*number..=*number)?,
                    false => store.put(*number, ids)?,
                }
            }
            if !self.changes.lost_phone.is_empty() {
                let lost = LostPhones(self.changes.lost_phone.clone());
                store.put(store.next_number::<LostPhones>()?, &lost)?;
                store.sync_witness_next();
                former_buckets::note(self.roster, store, &lost.0)?;
            }
            also()
        })?;
        self.roster.summary = self.summary;
        if let Some(renamings) = renamings {
            self.roster.renamings = renamings;
        }
        if let Some(outdated) = outdated {
            self.roster.outdated = outdated;
        }
        if let Some(language) = language {
            self.roster.language = language;
        }
        let lost = self.changes.lost_phone.iter();
        self.changes.former_channels = lost
            .filter_map(|it| Some((it, self.roster.channel(it)?)))
            .collect();
        if let Some(roles) = self.roles {
            self.changes.has_new_roles = roles != self.roster.roles;
            (self.roster.roles, self.roster.values) = (roles, Values::default());
        }
        for (number, ids) in &self.former_ids {
            self.roster.opt_outs.set_former_ids(*number, ids);
        }
        for (number, (before, after)) in &self.entries {
            self.roster.unindex(*number, before.as_ref());
            self.roster.index(*number, after);
        }
        for (number, phone) in &former_phones {
            self.roster.add_former_phone(*number, phone);
        }
        for (number, check) in self.leave_checks {
            check.inspect(|it| self.roster.leave_checks.add(number, it));
        }
        Ok(self.changes)
    }
}

pub(super) fn roster_full() -> Error {
    Error::Invalid(format!(
        "a roster holds at most {MAX_PEOPLE} people, those who were removed included"
    ))
}
