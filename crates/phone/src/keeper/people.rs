//! Who each enrolment is for, and how she stands.
//!
//! The organizer says which enrolments are one entry of her roster, by an id. The member says which
//! entries are one person. Names decide nothing, and neither does the order in which notices are read.

use lantern_notification::{Content, Era, Notice, PersonId};
use lantern_protocol::OrganizerId;
use serde::{Deserialize, Serialize};

use super::enrolment::EnrolmentState;
use super::entry::{Entry, Rank};

/// How long "enrolled" may lag behind her latest alert before the enrolment is in doubt.
const WELCOME_WITHIN_MS: u64 = 600_000;

/// The answer to "Is this Ana, or someone else?"
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Who {
    /// The person whom the enrolment with this number is for.
    SameAs { enrolment: u32 },
    /// Nobody whom the phone has with that organizer.
    SomeoneElse,
}

/// What bears on an enrolment, beside what has come under it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Outlook {
    /// The era that began with the last repair to make saved pages void, and when it began.
    pub voiding: Option<(Era, u64)>,
    /// The time of the page before the cursor.
    pub as_of_ms: u64,
}

/// An entry for each enrolment that the phone has had, in the order of their numbers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct People(Vec<Entry>);

impl People {
    /// Starts the entry of someone new.
    pub fn add(&mut self, number: u32, organizer: OrganizerId) -> &mut Entry {
        let person = self.unused_person();
        self.0.reserve_exact(1);
        self.0.push_mut(Entry::new(number, organizer, person))
    }

    /// The first enrolment for that entry of the organizer's roster.
    pub fn with_id(&self, organizer: OrganizerId, id: PersonId) -> Option<u32> {
        let hers = (self.0.iter()).find(|it| (it.organizer, it.id) == (organizer, Some(id)));
        hers.map(|it| it.number)
    }

    /// For an id that came in an invitation.
    pub fn note_id(&mut self, number: u32, id: Option<PersonId>) {
        self.change(number, |it| it.id = it.id.or(id));
    }

    /// Returns whether that changes how the enrolment stands.
    pub fn note_alert(&mut self, number: u32, sent_ms: u64) -> bool {
        let standing = |all: &Self| all.standing(number, Outlook::default());
        let before = standing(self);
        self.change(number, |it| {
            it.last_alert_ms = it.last_alert_ms.max(Some(sent_ms))
        });
        before != standing(self)
    }

    /// [`People::state`], with any doubt about "enrolled".
    pub fn standing(&self, number: u32, outlook: Outlook) -> EnrolmentState {
        let (EnrolmentState::Enrolled, Some(hers)) = (self.state(number), self.get(number)) else {
            return self.state(number);
        };
        let repair = (outlook.voiding).filter(|(era, _)| hers.heard_in < era.number());
        let restored_ms = hers.is_forgotten().then_some(hers.marked_ms);
        match repair
            .map(|(_, ms)| ms)
            .into_iter()
            .chain(restored_ms)
            .max()
        {
            Some(since_ms) if hers.missed_ms <= since_ms => EnrolmentState::Unconfirmed,
            Some(_) => EnrolmentState::Unknown,
            None if self.may_miss_mark(hers) || lacks_welcome(hers, outlook.as_of_ms) => {
                EnrolmentState::Unknown
            }
            None => EnrolmentState::Enrolled,
        }
    }

    /// Whether others on this phone have heard of a restore, she has not, and the phone may never read the
    /// mark which says that all notices have gone. That takes every page, and a mark key before the mark.
    fn may_miss_mark(&self, hers: &Entry) -> bool {
        let mut told = self.all(hers.number, Entry::has_missed_restore_of);
        told.any(|told| {
            let restored_ms = told.restored_ms();
            // Only "enrolled" has a key. One who joined after the restore may have got hers after the mark.
            let has_key = |it: &Entry| {
                it.organizer == hers.organizer
                    && matches!(it.name, Some((Rank::Numbered(_), _)))
                    && it.first_notice_ms < Some(restored_ms)
            };
            hers.missed_ms > restored_ms || !self.0.iter().any(has_key)
        })
    }

    pub fn note_missed(&mut self, until_ms: u64) {
        (self.0.iter_mut()).for_each(|it| it.missed_ms = it.missed_ms.max(until_ms));
    }

    /// Returns whether the mark was new.
    pub fn note_mark(&mut self, organizer: OrganizerId, restored_ms: u64) -> bool {
        let hers = self.0.iter_mut().filter(|it| it.organizer == organizer);
        let unmarked = hers.filter(|it| it.marked_ms < restored_ms);
        unmarked.map(|it| it.marked_ms = restored_ms).count() > 0
    }

    /// The enrolment of which the member has yet to say whether it is for the same person.
    pub fn may_be(&self, number: u32) -> Option<u32> {
        self.get(number)?.may_be
    }

    /// Returns whether it is the first thing to come under that enrolment in this era.
    pub fn note_era(&mut self, number: u32, era: Era) -> bool {
        let entry = self.0.iter_mut().find(|it| it.number == number);
        let entry = entry.filter(|it| it.heard_in < era.number());
        entry.map(|it| it.heard_in = era.number()).is_some()
    }

    /// Returns whether anything was new.
    pub fn hear(&mut self, number: u32, notice: Notice, content: &Content, sent_ms: u64) -> bool {
        let before = self.get(number).cloned();
        self.change(number, |it| it.hear(notice, content, sent_ms));
        before.as_ref() != self.get(number)
    }

    /// Adds the notices and alerts that a run has read. What the member has said stays as it is here.
    pub fn adopt(&mut self, read: Self) {
        for heard in read.0 {
            self.change(heard.number, |it| it.take(heard));
        }
    }

    /// The answer holds for all enrolments of the same entry, and takes the place of any earlier one.
    pub fn identify(&mut self, number: u32, who: Who) {
        let person = match who {
            Who::SameAs { enrolment } => self.get(enrolment).map(|it| it.person),
            Who::SomeoneElse => Some(self.unused_person()),
        };
        if let Some((person, hers)) = person.zip(self.get(number).cloned()) {
            let same = self.0.iter_mut().filter(|it| it.is_same_entry(&hers));
            same.for_each(|it| (it.person, it.may_be) = (person, None));
        }
    }

    pub fn is_same_person(&self, one: u32, other: u32) -> bool {
        let both = self.get(one).zip(self.get(other));
        one == other || both.is_some_and(|(one, other)| one.person == other.person)
    }

    /// Whether both are one person's, and the organizer has not said that they are two entries of her roster.
    pub fn may_be_same_entry(&self, one: u32, other: u32) -> bool {
        let [one_id, other_id] = [one, other].map(|it| self.get(it)?.id);
        self.is_same_person(one, other) && one_id.zip(other_id).is_none_or(|it| it.0 == it.1)
    }

    /// The enrolments that are or were for the same person, this one included.
    pub fn of_same_person(&self, number: u32) -> impl Iterator<Item = u32> {
        (self.all(number, |hers, it| hers.person == it.person)).map(|it| it.number)
    }

    /// Whether an alert for this enrolment could be taken for another's. The member is not asked who is
    /// who across organizers, so there it takes another name.
    pub fn has_others(&self, organizer: OrganizerId, number: u32) -> bool {
        let Some(hers) = self.get(number) else {
            return self.0.iter().filter(|it| it.organizer == organizer).count() > 1;
        };
        self.0.iter().any(|it| match it.organizer == organizer {
            true => !it.is_same_entry(hers),
            false => (self.name(it.number)).is_some_and(|it| Some(it) != self.name(number)),
        })
    }

    /// The first enrolment on this phone that is for the same person, with any organizer. The member is not
    /// asked who is who across organizers, so there it goes by a name that no two people of one organizer have.
    pub fn owner(&self, number: u32) -> Option<u32> {
        let name = self.name(number);
        let named = (self.0.iter()).filter(|it| name.is_some() && self.name(it.number) == name);
        let named = Vec::from_iter(named);
        let are_two = |one: &Entry, other: &Entry| {
            one.organizer == other.organizer && one.person != other.person
        };
        let has_namesakes = (named.iter()).any(|one| named.iter().any(|it| are_two(one, it)));
        let by_name = (named.first().filter(|_| !has_namesakes)).map(|it| it.number);
        let by_entry =
            || (self.of_same_person(number)).find(|it| self.may_be_same_entry(number, *it));
        by_name.or_else(by_entry)
    }

    /// Whether the phone has or had more than one person. Someone whom no organizer has named yet counts
    /// only beside others with the same organizer.
    pub fn is_shared(&self) -> bool {
        let owners = Vec::from_iter((self.0.iter()).map(|it| {
            let is_named = self.name(it.number).is_some();
            (self.owner(it.number), it.organizer, is_named)
        }));
        (owners.iter()).any(|one| {
            (owners.iter()).any(|it| one.0 != it.0 && (one.1 == it.1 || (one.2 && it.2)))
        })
    }

    /// The enrolments that are for the same entry of the roster, this one included.
    pub fn of_same_entry(&self, number: u32) -> impl Iterator<Item = u32> {
        self.all(number, Entry::is_same_entry).map(|it| it.number)
    }

    pub fn state(&self, number: u32) -> EnrolmentState {
        use EnrolmentState::*;
        let hers = self.get(number);
        let Some(hers) = hers.filter(|it| it.last_alert_ms.is_some() || it.notice.is_some()) else {
            return Waiting;
        };
        let notices = self.all(number, Entry::is_spoken_for_by);
        let notices = notices.filter_map(|it| Some((it.notice?, it.number)));
        let Some(((_, highest), carrier)) = notices.max_by_key(|((rank, _), by)| (*rank, *by))
        else {
            return Enrolled;
        };
        match (hers.notice.map(|it| it.1), highest) {
            // Her own notice is still to come, and will say whether that end was before it.
            (None, Notice::Removed | Notice::Replaced) if carrier < number => Waiting,
            (None, _) if carrier < number => Enrolled,
            (_, Notice::Enrolled) if carrier == number => Enrolled,
            (Some(Notice::Removed), _) | (None | Some(Notice::Enrolled), Notice::Removed) => {
                Removed
            }
            _ => Replaced,
        }
    }

    /// Whether anything has come under this enrolment, even its end.
    pub fn was_accepted(&self, number: u32) -> bool {
        self.state(number) != EnrolmentState::Waiting
    }

    /// Whether the organizer has said that a newer enrolment on this phone took this one's place.
    pub fn is_renewed(&self, number: u32) -> bool {
        (self.get(number)).is_some_and(|it| matches!(it.notice, Some((_, Notice::Renewed))))
    }

    /// Whether a notice has said that this enrolment was accepted. Release 0.5.0 kept no empty name.
    pub fn is_welcomed(&self, number: u32) -> bool {
        self.get(number)
            .is_some_and(|it| it.name.is_some() || matches!(it.notice, Some((_, Notice::Enrolled))))
    }

    /// As the organizer last gave it.
    pub fn name(&self, number: u32) -> Option<String> {
        let names = self.all(number, Entry::is_spoken_for_by);
        let names = names.filter_map(|it| Some((it.name.as_ref()?, it.number)));
        let ((_, name), _) = names.max_by_key(|((rank, _), by)| (*rank, *by))?;
        Some(name.clone()).filter(|it| !it.is_empty())
    }

    fn get(&self, number: u32) -> Option<&Entry> {
        let index = self.0.binary_search_by_key(&number, |it| it.number);
        index.ok().map(|index| &self.0[index])
    }

    fn all(&self, number: u32, fits: fn(&Entry, &Entry) -> bool) -> impl Iterator<Item = &Entry> {
        let hers = self.get(number);
        (self.0.iter()).filter(move |it| hers.is_some_and(|hers| fits(hers, it)))
    }

    /// Those whom the change shows to be one entry become one person, whatever the member said.
    pub fn change(&mut self, number: u32, change: impl FnOnce(&mut Entry)) {
        let Some(entry) = self.0.iter_mut().find(|it| it.number == number) else {
            return;
        };
        change(entry);
        let person = entry.person;
        let united = Vec::from_iter(self.all(number, Entry::is_same_entry).map(|it| it.person));
        let hers = self.0.iter_mut().filter(|it| united.contains(&it.person));
        hers.for_each(|it| it.person = person);
    }

    fn unused_person(&self) -> u32 {
        self.0.iter().map(|it| it.person + 1).max().unwrap_or(0)
    }
}

/// Whether only alerts have come, and none lately. The agent may have died before its notice went, and
/// without that the phone cannot read the mark of a restore. Older releases did not always send one, and
/// pruned pages may have held it.
fn lacks_welcome(entry: &Entry, as_of_ms: u64) -> bool {
    entry.id.is_some()
        && entry.notice.is_none()
        && entry.missed_ms == 0
        && (entry.last_alert_ms).is_some_and(|ms| ms + WELCOME_WITHIN_MS < as_of_ms)
}
