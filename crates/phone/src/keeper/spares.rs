//! Second enrolments that the member has no use for.
//!
//! Once she has answered a second slip, its pair may take the first one's place at any time. Erasing its keys
//! would then cut her off, and its leave code would opt her out. So it is kept, and only warns no more.

use lantern_protocol::OrganizerId;

use super::enrolment::EnrolmentState::{Enrolled, Waiting};
use super::state::State;

impl State {
    /// If this enrolment waits, the earlier one of hers whose place it would take.
    pub(super) fn renewed_by(&self, organizer: OrganizerId, number: u32) -> Option<u32> {
        let (people, mut all) = (
            &self.member.people,
            self.member.with(organizer).map(|it| it.number),
        );
        all.clone()
            .find(|it| *it == number && people.state(number) == Waiting)?;
        all.find(|&it| {
            it < number
                && people.may_be_same_entry(it, number)
                && matches!(people.state(it), Enrolled | Waiting)
        })
    }

    pub(super) fn is_put_aside(&self, organizer: OrganizerId, number: u32) -> bool {
        self.spares.contains(&number) && self.renewed_by(organizer, number).is_some()
    }
}
