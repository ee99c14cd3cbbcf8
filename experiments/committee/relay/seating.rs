//! What a relay has heard of one round's leader and committee, so that the round has one committee or none.
//!
//! With two, a relay that sat on the doomed one could send its second invite to the agents of its
//! choice, and so keep them out of the other's page.

use std::collections::BTreeMap;

use lantern_protocol::committee::Duty;
use lantern_protocol::{Directory, RelayId};

#[derive(Default)]
pub(crate) struct Seating {
    /// Whom each replica takes for the shard's leader.
    leaders: BTreeMap<RelayId, Option<RelayId>>,
    /// The first duty on which some helper has sat.
    seated: Option<Duty>,
    is_contested: bool,
}

impl Seating {
    pub fn note_leader(&mut self, replica: RelayId, leader: Option<RelayId>) {
        self.leaders.insert(replica, leader);
    }

    /// Returns whether the round now has two duties.
    pub fn note_seated(&mut self, duty: Duty) -> bool {
        self.is_contested |= *self.seated.get_or_insert(duty) != duty;
        self.is_contested
    }

    pub fn seated(&self) -> Option<Duty> {
        self.seated
    }

    /// Whether a helper may sit. It turns away a leader whom a majority of the replicas does not
    /// follow: any replica could otherwise stop every round by seating a rival.
    pub fn allows(&self, duty: &Duty, directory: &Directory) -> bool {
        let others = self.leaders.values().flatten();
        let against = others.filter(|leader| **leader != duty.seats.leader());
        !self.is_contested
            && self.seated.is_none_or(|seated| seated == *duty)
            && against.count() < directory.settings.majority()
    }
}
