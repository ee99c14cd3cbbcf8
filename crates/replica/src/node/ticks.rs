//! When the node's timers run. All count ticks, and waking for one costs far more than the tick.
//!
//! So a replica with nothing to do sleeps through those that it knows can send nothing, and runs them
//! when it wakes, each at its own time. Ticks that are missed in a pause are not made up: the silence was ours.
//!
//! Ticks fall on the wall clock's multiples of their length, and heartbeats and reports are brought forward
//! onto multiples of theirs. All shards then send them together, and two relays exchange one packet for all.

use super::elections::beat_ticks;
use super::reports::REPORT_EVERY_MS;
use super::state::Node;
use super::timing::{HEARTBEAT_MS, HEARTBEAT_TICKS, TICK_MS};
use crate::clock::Now;
use crate::store::Store;

/// Well within a lease, so that no election waits for a sleeper.
const LONGEST_SLEEP_MS: u64 = 400;

#[derive(Default)]
pub(super) struct Ticks {
    due_ms: u64,
    /// Ticks before this are slept through.
    wake_ms: u64,
}

impl<S: Store> Node<S> {
    /// Call it on waking, before any input.
    pub fn handle_wake(&mut self, now: Now) {
        while self.ticks.due_ms < self.ticks.wake_ms.min(now.steady_ms) {
            let steady_ms = self.ticks.due_ms.max(self.group.now.steady_ms);
            let wall_ms = now.wall_ms.saturating_sub(now.steady_ms - steady_ms);
            self.tick(Now { steady_ms, wall_ms });
            self.ticks.due_ms += TICK_MS;
        }
    }

    /// Call it after the inputs.
    pub fn handle_time(&mut self, now: Now) {
        if now.steady_ms < self.ticks.due_ms {
            return;
        }
        let nearest_ms = nearest_tick_ms(now.wall_ms);
        self.ticks.due_ms = now.steady_ms + (nearest_ms + TICK_MS).saturating_sub(now.wall_ms);
        if nearest_ms.is_multiple_of(beat_ticks(&self.group) * TICK_MS) {
            self.elections.beat_in_ticks = 1;
        }
        if nearest_ms.is_multiple_of(REPORT_EVERY_MS) {
            self.group.gate.report_due_ms = 0;
        }
        self.tick(now);
    }

    /// Call it after the flush. Returns when to wake at the latest, by the steady clock.
    pub fn next_wake_ms(&mut self) -> u64 {
        let quiet_ms = self.quiet_until_ms().saturating_sub(self.ticks.due_ms);
        self.ticks.wake_ms = self.ticks.due_ms + quiet_ms / TICK_MS * TICK_MS;
        self.ticks.wake_ms
    }

    /// The last tick before this is the first that may have something to do.
    fn quiet_until_ms(&self) -> u64 {
        let (group, now) = (&self.group, self.group.now);
        let has_heard = group.raft.raft.election_elapsed <= HEARTBEAT_TICKS;
        let is_quiet = (group.leads() || has_heard && group.leader().is_some())
            && group.successor().is_none()
            && group.raft_log().last_index() == group.chain.applied.index
            && group.pages_logged() == self.shelf.end()
            && now.steady_ms - group.last_commit_ms > 2 * TICK_MS
            && self.currency.is_following(group)
            && self.shelf.is_swept();
        let next_ms = |period_ms| {
            let since_ms = now.wall_ms.saturating_add(TICK_MS / 2) % period_ms;
            now.steady_ms + period_ms + TICK_MS - since_ms
        };
        let beat_ms = match group.leads() {
            _ if !is_quiet => return 0,
            true => (self.ticks.due_ms + self.elections.beat_in_ticks.saturating_sub(1) * TICK_MS)
                .min(next_ms(beat_ticks(group) * TICK_MS)),
            // It expects to be woken by the next heartbeat.
            false => now.steady_ms + HEARTBEAT_MS * self.elections.stretch().factor() + 2 * TICK_MS,
        };
        let report_ms = next_ms(REPORT_EVERY_MS).min(group.gate.report_due_ms + TICK_MS / 2);
        beat_ms.min(report_ms).min(now.steady_ms + LONGEST_SLEEP_MS)
    }
}

fn nearest_tick_ms(wall_ms: u64) -> u64 {
    (wall_ms + TICK_MS / 2) / TICK_MS * TICK_MS
}
