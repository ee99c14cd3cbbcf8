//! Whom a replica's relay must be able to reach, besides what the directory says.
//!
//! On a rota only the leader takes offers, and its pages flow with or without them. So replicas tell each
//! other which agents are linked to them, and one that lacks an agent whom the others have gives way.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lantern_protocol::{PublicKey, RelayId, Selection};

use super::state::Node;
use crate::membership::majority;
use crate::message::Body;
use crate::store::Store;

const TELL_EVERY_MS: u64 = 1_000;
/// Longer than an agent takes to link to all relays.
const LACK_MS: u64 = 5_000;
/// A replica that has followed no leader for this long after its start needs every voter.
const START_MS: u64 = 3_000;

#[derive(Default)]
pub(super) struct Reach {
    linked: Arc<BTreeSet<PublicKey>>,
    /// What each peer last said: a version of the directory, and a bit for each of its organizers.
    theirs: BTreeMap<RelayId, (u32, Vec<u8>, u64)>,
    /// Since when each agent has been linked to the others, and not to us.
    lacking: BTreeMap<PublicKey, u64>,
    due_ms: u64,
    pub needed: BTreeSet<RelayId>,
}

impl<S: Store> Node<S> {
    /// The agents that are linked to this relay.
    pub fn set_agents(&mut self, linked: Arc<BTreeSet<PublicKey>>) {
        self.reach.linked = linked;
    }

    pub(super) fn handle_agents(&mut self, from: RelayId, directory: u32, linked: Vec<u8>) {
        (self.reach.theirs).insert(from, (directory, linked, self.now.steady_ms));
    }

    pub(super) fn lacks_an_agent(&self) -> bool {
        (self.reach.lacking.values()).any(|since_ms| self.now.steady_ms - since_ms >= LACK_MS)
    }

    pub(super) fn tick_reach(&mut self) {
        if self.now.steady_ms >= self.reach.due_ms {
            self.reach.due_ms = self.now.steady_ms + TELL_EVERY_MS;
            self.compare_agents();
            self.review_needed();
        }
    }

    fn compare_agents(&mut self) {
        let now_ms = self.now.steady_ms;
        let directory = self.setup.directories.at_time(self.clock.wall_ms(self.now));
        let (version, reach) = (directory.version, &mut self.reach);
        let before = std::mem::take(&mut reach.lacking);
        if directory.selection() != Selection::Rota {
            return;
        }
        (reach.theirs).retain(|_, (_, _, at_ms)| now_ms - *at_ms < 3 * TELL_EVERY_MS);
        let voters = &self.chain.membership.voters;
        let in_touch = Vec::from_iter(
            voters
                .iter()
                .filter(|it| self.gate.reports.contains_key(it)),
        );
        let enough = in_touch.len().clamp(1, majority(voters.len()));
        let theirs = in_touch.iter().filter_map(|it| reach.theirs.get(it));
        let theirs = Vec::from_iter(theirs.filter(|it| it.0 == version).map(|it| &it.1));
        let mut linked = vec![0; directory.organizers.len().div_ceil(8)];
        for (place, entry) in directory.organizers.iter().enumerate() {
            let (key, byte, bit) = (entry.card.signing, place / 8, 1 << (place % 8));
            let has = |bits: &&&Vec<u8>| bits.get(byte).is_some_and(|it| it & bit != 0);
            if reach.linked.contains(&key) {
                linked[byte] |= bit;
            } else if theirs.iter().filter(has).count() >= enough {
                (reach.lacking).insert(key, *before.get(&key).unwrap_or(&now_ms));
            }
        }
        if !reach.linked.is_empty() {
            let directory = version;
            self.broadcast(&Body::Agents { directory, linked });
        }
    }

    /// The directory drops a replaced relay at once, which is right for one that was seized. It stays a
    /// voter until the swap, so a replica that cannot go on without it takes it back until then.
    fn review_needed(&mut self) {
        let own = self.report();
        let reports = self.gate.reports().map(|(_, it)| it).chain([&own]);
        let newest = reports.max_by_key(|it| it.commit.index).unwrap_or(&own);
        let voters = newest.membership.everyone();
        let mut voters = BTreeSet::from_iter(voters.filter(|it| newest.membership.votes(*it)));
        if self.is_following() || self.now.steady_ms - self.gate.since_ms < START_MS {
            voters.retain(|it| self.reach.needed.contains(it));
        }
        self.reach.needed = voters;
    }
}
