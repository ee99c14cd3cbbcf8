//! Undoing what was decided while this machine's clock and the relays' were ahead together.

use std::collections::BTreeMap;
use std::ops::Range;

use lantern_protocol::Shard;
use lantern_sending::CLOCK_TOLERANCE_MS;

use crate::books::Books;
use crate::dispatch::Dispatch;
use crate::outbox::Stored;
use crate::{Result, State};

/// The time of each shard's last receipt.
#[derive(Default)]
pub struct ShardTimes {
    last_ms: BTreeMap<Shard, u64>,
    /// The latest time that a receipt and this machine's clock have both reached.
    agreed_ms: Option<u64>,
    /// The time to which one has gone back, until that has been dealt with.
    pub back_to_ms: Option<u64>,
}

impl ShardTimes {
    pub fn note_shard_time(&mut self, books: &mut Books, shard: Shard, ms: u64) {
        // A shard that has stopped gives an old receipt first, so this machine's clock must agree.
        let now_ms = ms.max(books.clock.wall_ms());
        let agreed_ms = (self.agreed_ms).or_else(|| latest_stored_ms(books));
        let was_ahead = agreed_ms > Some(now_ms + CLOCK_TOLERANCE_MS);
        self.agreed_ms =
            (agreed_ms.filter(|_| !was_ahead)).max(Some(ms.min(books.clock.wall_ms())));
        let has_gone_back = self.last_ms.insert(shard, ms) > Some(ms);
        if was_ahead || has_gone_back {
            self.back_to_ms = Some(now_ms);
            books.clock.handle_repair();
        }
    }

    pub fn follow_going_back(&mut self, dispatch: &mut Dispatch, books: &mut Books) -> Result<()> {
        let false_ms = 0..self.back_to_ms.unwrap_or(u64::MAX);
        dispatch.settle(books)?;
        let undone = undo_false_times(books, &[false_ms]);
        dispatch.attempt(books, Dispatch::requeue);
        undone.map(|()| self.back_to_ms = None)
    }
}

/// The latest time that receipts have borne out, by the last expiry and the newest open alerts.
fn latest_stored_ms(books: &Books) -> Option<u64> {
    const NEWEST: usize = 256;
    let newest = books.outbox.open.numbers.iter().rev().take(NEWEST);
    let proved = newest.filter_map(|it| books.alert(it).ok()?.waits.proved_ms());
    proved
        .chain(books.outbox.lately.expired.map(|it| it.1))
        .max()
}

/// Each range ends at the true time.
pub fn undo_false_times(books: &mut Books, times_ms: &[Range<u64>]) -> Result<()> {
    undo_early_expiries(books, times_ms.last().map(|it| it.end))?;
    doubt_waits(books, times_ms)?;
    books.flush()
}

/// An alert that has expired before its time did so by false clocks. One that she has corrected since stays as it is.
fn undo_early_expiries(books: &mut Books, true_ms: Option<u64>) -> Result<()> {
    let is_early = |it: &Stored| {
        it.state() == State::Expired && it.expires_ms > true_ms && it.place.next.is_none()
    };
    let mut early = Vec::new();
    books.flush()?;
    books.store.each(|number, alert: Stored| {
        if alert.expires_ms > true_ms {
            books.outbox.lately.expired.take_if(|it| it.0 == number);
        }
        early.extend(is_early(&alert).then_some(number));
    })?;
    for number in early {
        let alert = books.changed(number, |alert| alert.end = None)?;
        books.outbox.doubts.handle_reopened(number, &alert);
    }
    Ok(())
}

/// Pages may have borne out a clock that was as wrong as they were.
fn doubt_waits(books: &mut Books, times_ms: &[Range<u64>]) -> Result<()> {
    let now = books.clock.basis().setting;
    for number in books.outbox.open.numbers.clone() {
        let Some(mut waits) = books.sound_alert(number)?.map(|it| it.waits) else {
            continue;
        };
        if times_ms.iter().any(|it| waits.doubt(it, now)) {
            books.change(number, |it| it.waits = waits)?;
        }
    }
    books.outbox.followed = None;
    Ok(())
}
