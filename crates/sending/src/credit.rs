//! The rule of release 0.3.0 that timetables replaced, as a [planted flaw](Flaw::Credit).
//!
//! A leader got three offers past the last page that an agent offered to, and then one round in ten. So
//! by choosing which rounds to lose, it could keep one agent out while the others offered.

use std::collections::BTreeMap;

use lantern_protocol::committee::Seats;
use lantern_protocol::planted::Flaw;
use lantern_protocol::{Receipt, RelayId, Round};

const UNANSWERED_OFFERS: usize = 3;
const TRIAL_ROUNDS: u64 = 10;
const REMEMBERED_OFFERS: usize = 8;

/// For each leader of a shard, her last offers to it since the last one that earned credit. It stays
/// empty unless the flaw is planted.
#[derive(Clone, Default)]
pub(crate) struct Credit(BTreeMap<RelayId, Vec<Answer>>);

#[derive(Clone)]
struct Answer {
    round: Round,
    seats: Seats,
    has_receipt: bool,
}

impl Credit {
    pub fn allows(&self, leader: RelayId, round: Round) -> bool {
        (self.0.get(&leader)).is_none_or(|it| it.len() < UNANSWERED_OFFERS)
            || round.0.is_multiple_of(TRIAL_ROUNDS)
    }

    pub fn handle_offer(&mut self, round: Round, seats: Seats) {
        if Flaw::Credit.is_planted() {
            let (offers, has_receipt) = (self.0.entry(seats.leader()).or_default(), false);
            let answer = Answer {
                round,
                seats,
                has_receipt,
            };
            offers.insert(0, answer);
            offers.truncate(REMEMBERED_OFFERS);
        }
    }

    pub fn handle_receipt(&mut self, receipt: &Receipt) {
        for it in self.0.values_mut().flatten() {
            it.has_receipt |= (it.round, Some(it.seats)) == (receipt.round, receipt.seats);
        }
    }

    /// Two replicas have the receipts up to this round.
    pub fn handle_shared(&mut self, shared: Round) {
        let earning = (self.0.values().flatten()).filter(|it| it.has_receipt && it.round <= shared);
        let newest = earning.map(|it| it.round).max();
        (self.0.values_mut()).for_each(|all| all.retain(|it| Some(it.round) > newest));
    }
}
