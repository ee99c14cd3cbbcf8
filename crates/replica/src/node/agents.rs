//! Which agents are linked to each replica.
//!
//! Only the leader takes offers, and its pages flow with or without them. So replicas tell each other
//! which agents they have, and one that lacks an agent whom the others have gives way.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lantern_protocol::{PublicKey, RelayId, Selection};

use super::group::Group;
use super::outbox::Outbox;
use crate::message::Body;

const TELL_EVERY_MS: u64 = 1_000;
/// Longer than an agent takes to link to all relays.
const LACK_MS: u64 = 5_000;

#[derive(Default)]
pub(super) struct Agents {
    linked: Arc<BTreeSet<PublicKey>>,
    /// What each peer last said: a version of the directory, and a bit for each of its organizers.
    theirs: BTreeMap<RelayId, (u32, Vec<u8>, u64)>,
    /// Since when each agent has been linked to the others, and not to us.
    lacking: BTreeMap<PublicKey, u64>,
    due_ms: u64,
}

fn is_set(bits: &[u8], place: usize) -> bool {
    (bits.get(place / 8)).is_some_and(|it| it >> (place % 8) & 1 == 1)
}

impl Agents {
    pub fn set_linked(&mut self, linked: Arc<BTreeSet<PublicKey>>) {
        self.linked = linked;
    }

    pub fn handle(&mut self, from: RelayId, directory: u32, linked: Vec<u8>, now_ms: u64) {
        self.theirs.insert(from, (directory, linked, now_ms));
    }

    pub fn lacks_one(&self, group: &Group) -> bool {
        (self.lacking.values()).any(|since_ms| group.now.steady_ms - since_ms >= LACK_MS)
    }

    /// Whether `relay` has every agent that we have. One that has just started would cost the others their turns.
    pub fn are_all_at(&self, group: &Group, relay: RelayId) -> bool {
        let directory = group.in_force();
        let theirs = (self.theirs.get(&relay)).filter(|it| it.0 == directory.version);
        let mut ours = (self.linked.iter()).filter_map(|it| directory.place_in_list(it));
        directory.selection() != Selection::Rota
            || ours.all(|place| theirs.is_some_and(|it| is_set(&it.1, place)))
    }

    pub fn tick(&mut self, group: &Group, outbox: &mut Outbox) {
        let now_ms = group.now.steady_ms;
        if now_ms < self.due_ms || group.in_force().selection() != Selection::Rota {
            return;
        }
        self.due_ms = now_ms + TELL_EVERY_MS;
        let (organizers, directory) = (&group.in_force().organizers, group.in_force().version);
        let before = std::mem::take(&mut self.lacking);
        (self.theirs).retain(|_, (_, _, at_ms)| now_ms - *at_ms < 3 * TELL_EVERY_MS);
        let voters = &group.chain.membership.voters;
        let is_in_touch = |it: &&RelayId| group.gate.report_of(**it).is_some();
        let in_touch = Vec::from_iter(voters.iter().filter(is_in_touch));
        // Those out of touch may have her too.
        let unheard = voters.len().saturating_sub(in_touch.len() + 1);
        let enough = group.majority().saturating_sub(unheard).max(1);
        let theirs = in_touch.iter().filter_map(|it| self.theirs.get(it));
        let theirs = Vec::from_iter(theirs.filter(|it| it.0 == directory).map(|it| &it.1));
        let mut linked = vec![0; organizers.len().div_ceil(8)];
        for (place, entry) in organizers.iter().enumerate() {
            let key = entry.card.signing;
            if self.linked.contains(&key) {
                linked[place / 8] |= 1 << (place % 8);
            } else if theirs.iter().filter(|it| is_set(it, place)).count() >= enough {
                (self.lacking).insert(key, *before.get(&key).unwrap_or(&now_ms));
            }
        }
        if !self.linked.is_empty() {
            outbox.broadcast(group, &Body::Agents { directory, linked });
        }
    }
}
