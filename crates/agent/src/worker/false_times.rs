//! Undoing what was decided while this machine's clock and the relays' were ahead together.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use lantern_protocol::Shard;
use lantern_sending::CLOCK_TOLERANCE_MS;

use super::Worker;
use crate::outbox::Stored;
use crate::store::unless_damaged;
use crate::{Error, State};

/// The time of each shard's last receipt.
#[derive(Default)]
pub struct ShardTimes {
    last_ms: BTreeMap<Shard, u64>,
    /// The latest time that a receipt and this machine's clock have both reached.
    agreed_ms: Option<u64>,
    /// The time to which one has gone back, until that has been dealt with.
    pub back_to_ms: Option<u64>,
}

impl Worker {
    pub(super) fn note_shard_time(&mut self, shard: Shard, ms: u64) {
        // A shard that has stopped gives an old receipt first, so this machine's clock must agree.
        let now_ms = ms.max(self.clock.wall_ms());
        let agreed_ms = (self.shard_times.agreed_ms).or_else(|| self.latest_stored_ms());
        let was_ahead = agreed_ms > Some(now_ms + CLOCK_TOLERANCE_MS);
        self.shard_times.agreed_ms =
            (agreed_ms.filter(|_| !was_ahead)).max(Some(ms.min(self.clock.wall_ms())));
        let has_gone_back = self.shard_times.last_ms.insert(shard, ms) > Some(ms);
        if was_ahead || has_gone_back {
            self.shard_times.back_to_ms = Some(now_ms);
            self.clock.handle_repair();
        }
    }

    /// The latest time that receipts have borne out, by the last expiry and the newest open alerts.
    fn latest_stored_ms(&self) -> Option<u64> {
        const NEWEST: usize = 256;
        let newest = self.outbox.open.numbers.iter().rev().take(NEWEST);
        let proved =
            newest.filter_map(|it| self.outbox.read(&self.store, it).ok()?.waits.proved_ms());
        proved
            .chain(self.outbox.lately.expired.map(|it| it.1))
            .max()
    }

    pub(super) fn follow_going_back(&mut self) -> Result<(), Error> {
        let false_ms = 0..self.shard_times.back_to_ms.unwrap_or(u64::MAX);
        self.settle()?;
        let undone = self.undo_false_times(&[false_ms]);
        self.attempt(Self::requeue);
        undone.map(|()| self.shard_times.back_to_ms = None)
    }

    /// Each range ends at the true time.
    pub(super) fn undo_false_times(&mut self, times_ms: &[Range<u64>]) -> Result<(), Error> {
        self.undo_early_expiries(times_ms.last().map(|it| it.end))?;
        self.doubt_waits(times_ms)?;
        self.outbox.flush(&self.store)
    }

    /// An alert that has expired before its time did so by false clocks. One that she has corrected since stays as it is.
    fn undo_early_expiries(&mut self, true_ms: Option<u64>) -> Result<(), Error> {
        let is_early = |it: &Stored| {
            it.state() == State::Expired && it.expires_ms > true_ms && it.place.next.is_none()
        };
        let mut early = Vec::new();
        self.outbox.flush(&self.store)?;
        self.store.scan(0, |number, alert: Option<Stored>| {
            if alert.as_ref().is_some_and(|it| it.expires_ms > true_ms) {
                self.outbox.lately.expired.take_if(|it| it.0 == number);
            }
            early.extend(alert.filter(is_early).map(|_| number));
            ControlFlow::Continue(())
        })?;
        for number in early {
            let alert = self.outbox.change(&self.store, number, |alert| {
                alert.end = None;
                alert.clone()
            })?;
            self.outbox.doubts.handle_reopened(number, &alert);
        }
        Ok(())
    }

    /// Pages may have borne out a clock that was as wrong as they were.
    fn doubt_waits(&mut self, times_ms: &[Range<u64>]) -> Result<(), Error> {
        let now = self.clock.basis().setting;
        for number in self.outbox.open.numbers.clone() {
            let Some(mut waits) =
                unless_damaged(self.outbox.read(&self.store, number))?.map(|it| it.waits)
            else {
                continue;
            };
            if times_ms.iter().any(|it| waits.doubt(it, now)) {
                self.outbox
                    .change(&self.store, number, |it| it.waits = waits)?;
            }
        }
        self.outbox.followed = None;
        Ok(())
    }
}
