//! The people who share a phone, as the member sees them and acts for them.
//!
//! A person may have had many enrolments, and a phone many people. This is the one place that groups
//! them, so that the list which an app shows and the enrolments which a button changes always agree.
//! Two entries of a roster stay two even if they are said to be one person, since that may be wrong.

use std::cmp::Reverse;

use lantern_protocol::OrganizerId;

use super::enrolment::{Enrolment, EnrolmentState, EnrolmentStatus};
use super::member::{Left, Member};
use crate::error::Error;

/// Those who have joined one organizer.
pub(crate) struct Household<'a> {
    member: &'a Member,
    organizer: OrganizerId,
}

impl<'a> Household<'a> {
    pub fn of(member: &'a Member, organizer: OrganizerId) -> Self {
        Self { member, organizer }
    }

    /// Each by the enrolment that says how she stands: one that gets alerts, or else the first that
    /// waits, or else the last that ended.
    pub fn people(&self) -> Vec<&'a Enrolment> {
        let (member, people) = (self.member, &self.member.people);
        let mut all = Vec::from_iter(member.with(self.organizer));
        all.retain(|it| !member.is_superseded(it));
        all.sort_by_key(|it| match people.state(it.number) {
            EnrolmentState::Enrolled => (0, Reverse(it.number)),
            EnrolmentState::Waiting => (1, Reverse(0)),
            _ => (2, Reverse(it.number)),
        });
        let mut chosen = Vec::<&Enrolment>::new();
        for it in all {
            if !(chosen.iter()).any(|other| people.may_be_same_entry(other.number, it.number)) {
                chosen.push(it);
            }
        }
        chosen.sort_by_key(|it| people.of_same_entry(it.number).next());
        chosen
    }

    /// The same, where `same_as` is an earlier one of these whom the member has said that she is.
    pub fn statuses(&self, of: impl Fn(&Enrolment) -> EnrolmentStatus) -> Vec<EnrolmentStatus> {
        let mut all = Vec::<EnrolmentStatus>::new();
        for mut hers in self.people().into_iter().map(of) {
            let is_same = |it: &&EnrolmentStatus| {
                it.person != hers.person
                    && self.member.people.is_same_person(it.number, hers.number)
            };
            hers.same_as = all.iter().find(is_same).map(|it| it.number);
            all.push(hers);
        }
        all
    }

    /// An act that names nobody is refused unless there is just one person whom it can be for.
    pub fn check_named(&self, named: Option<u32>) -> Result<(), Error> {
        let people = self.statuses(|it| self.member.status_of(it));
        match named {
            None if people.len() > 1 => Err(Error::ForWhom(people)),
            _ => Ok(()),
        }
    }

    /// The enrolments of the person whom `only` is for, or everyone's.
    pub fn enrolments(&self, only: Option<u32>) -> Result<Vec<u32>, Error> {
        let mut all = Vec::from_iter(self.member.with(self.organizer).map(|it| it.number));
        match only {
            None if all.is_empty() => return Err(Error::NotJoined(self.organizer)),
            None => {}
            Some(hers) if !all.contains(&hers) => {
                return Err(Error::NoSuchEnrolment(self.organizer, hers));
            }
            Some(hers) => all.retain(|it| self.member.people.may_be_same_entry(hers, *it)),
        }
        Ok(all)
    }

    /// The enrolments that the organizer has ended, and that are hidden behind another.
    pub fn outlived(&self) -> Vec<u32> {
        let is_outlived = |it: &&Enrolment| {
            self.member.people.state(it.number) != EnrolmentState::Waiting
                && self.member.is_superseded(it)
        };
        let outlived = self.member.with(self.organizer).filter(is_outlived);
        outlived.map(|it| it.number).collect()
    }
}

impl Member {
    /// Erases the secrets of the person whom enrolment `only` is for, or of everyone who has joined the organizer.
    pub(crate) fn leave(&mut self, id: OrganizerId, only: Option<u32>) -> Result<Vec<Left>, Error> {
        let household = Household::of(self, id);
        let (numbers, outlived) = (household.enrolments(only)?, household.outlived());
        let left = self.end(id, &numbers);
        // Those that were hidden behind hers go too. The organizer has ended them, so they need no code.
        let still = Household::of(self, id).outlived();
        self.erase(|number| outlived.contains(&number) && !still.contains(&number));
        Ok(left)
    }

    /// For the person whom enrolment `only` is for, or for everyone who has joined the organizer.
    pub(crate) fn set_blocked(
        &mut self,
        id: OrganizerId,
        only: Option<u32>,
        blocked: bool,
    ) -> Result<(), Error> {
        let numbers = Household::of(self, id).enrolments(only)?;
        let hers = (self.enrolments.iter_mut()).filter(|it| numbers.contains(&it.number));
        hers.for_each(|it| it.blocked = blocked);
        Ok(())
    }

    /// If this enrolment waits, the earlier one of hers whose place it would take. She may have no use for it, but its
    /// pair may take that place at any time. Erasing its keys would then cut her off, and its leave code would opt
    /// her out. So such a *spare* is kept, and only warns no more.
    pub(super) fn renewed_by(&self, organizer: OrganizerId, number: u32) -> Option<u32> {
        use EnrolmentState::{Enrolled, Waiting};
        let (people, mut all) = (&self.people, self.with(organizer).map(|it| it.number));
        (all.clone()).find(|it| *it == number && people.state(number) == Waiting)?;
        all.find(|&it| {
            it < number
                && people.may_be_same_entry(it, number)
                && matches!(people.state(it), Enrolled | Waiting)
        })
    }
}
