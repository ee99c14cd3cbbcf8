//! What a phone does while a subscription's page is late, or new pages wait for the member's word.
//!
//! Masks prove that a page is the bucket's, and not that it is the newest. So a page that is overdue
//! makes the phone ask a majority, on lines that can then carry a sharing, unless their words explain it.

use lantern_protocol::{Header, SignedDirectory};

use super::patience::{PATIENT_MS, PROMPT_MS};
use super::subscriber::Subscriber;
use crate::reader::backoff::Backoff;
use crate::reader::progress::Progress;
use crate::reader::reading::Reading;
use crate::reader::time::by_dates::ByDates;

/// What a phone that has just woken, or found a replica again, gives its first answer.
const WAKING_MS: u64 = 4500;
/// For a directory that no page names. All the replicas that the phone knows may have been replaced.
const LOOKS: Backoff = Backoff::new(0, 8000, 120_000);
/// The same while the phone reads no new pages, and so has no other way to hear of one.
const IDLE_LOOKS: Backoff = Backoff::new(0, 8000, 600_000);

pub(in crate::reader) struct Vigil {
    /// Since when it has had a line.
    line_ms: Option<u64>,
    /// No page counts as late before this.
    grace_ms: u64,
    /// A phone that had no line asks no other replica before this.
    watch_ms: u64,
    /// The newest page when the phone woke.
    woke_with: Option<Header>,
    looks: Backoff,
    idle_looks: Backoff,
}

impl Vigil {
    pub fn new(reading: &Reading) -> Self {
        Self {
            line_ms: None,
            grace_ms: reading.now_ms() + WAKING_MS,
            watch_ms: 0,
            woke_with: reading.newest(),
            looks: LOOKS,
            idle_looks: IDLE_LOOKS,
        }
    }

    pub fn watch(
        &mut self,
        reading: &mut Reading,
        progress: &Progress,
        subscriber: &mut Subscriber,
    ) {
        let top = (reading.newest()).map_or(progress.top(), |it| it.number.next().0);
        let has_line = subscriber.has_line();
        self.line_ms.take_if(|_| !has_line);
        if has_line && self.line_ms.is_none() {
            self.line_ms = Some(reading.now_ms());
            self.watch_ms = reading.now_ms() + WAKING_MS + subscriber.path_ms();
            if self.looks.at_ms > 0 {
                subscriber.versions.end_look();
            }
        }
        // No front could bring a page before her question has arrived.
        if subscriber.is_uploading() {
            self.watch_ms = self.watch_ms.max(reading.now_ms() + PROMPT_MS);
        }
        let late_ms = reading.timetable.overdue_ms().max(self.grace_ms);
        let is_late = reading
            .clock
            .has_come(subscriber.vouched.put_off(reading, top, late_ms));
        // A phone with no line is dialling the replicas anyway. After an outage, so are all the others.
        let watches = is_late && has_line && reading.clock.has_come(self.watch_ms);
        subscriber.watch(reading, watches.then_some(top));
        if !is_late && !progress.is_contradicted() {
            self.looks.reset();
        } else if (progress.is_contradicted() || !subscriber.was_in_crowd(reading))
            && reading.clock.has_come(self.looks.at_ms)
        {
            // Her shard may have moved while she was away.
            let is_deserted = reading.newest() == self.woke_with
                && reading
                    .replicas()
                    .iter()
                    .all(|it| reading.order.record(*it).0);
            // A replica that has the phone in its queue will name the latest version.
            let wait_ms = (PATIENT_MS * subscriber.queues() as u64).max(2 * WAKING_MS);
            let is_long = is_deserted
                || progress.is_contradicted()
                || reading
                    .clock
                    .has_come((late_ms + wait_ms).max(self.watch_ms.min(late_ms + PATIENT_MS)));
            // So has one that has just answered, and its first page is about to come.
            let is_served =
                (self.line_ms).is_some_and(|ms| !reading.clock.has_come(ms + WAKING_MS));
            if !is_long || is_served && !is_deserted {
                return;
            }
            subscriber.versions.ask_any(reading);
            // A shard that is too small for a sharing grows only by a version that no page will show her.
            let in_force = reading.directories.at_time(reading.federation_ms());
            if lantern_subscription::shares(in_force, reading.setup.shard).is_none() {
                self.looks.reset();
            }
            self.looks.note_try(reading);
        }
    }

    /// A later version may go back to a pace that the member has agreed to.
    pub fn wait(&mut self, reading: &mut Reading, time: &mut ByDates, subscriber: &mut Subscriber) {
        subscriber.watch(reading, None);
        // To a fast clock a change has begun that is only announced.
        if !reading.timetable.has_told() && self.idle_looks.at_ms == 0 {
            time.doubt(reading);
        }
        if reading.clock.has_come(self.idle_looks.at_ms) {
            self.idle_looks.note_try(reading);
            subscriber.versions.ask_any(reading);
        }
        let now_ms = reading.federation_ms();
        let left_ms = |it: &SignedDirectory| {
            it.settings
                .round_start_ms(it.activation)
                .saturating_sub(now_ms)
        };
        if let Some(left_ms) = reading
            .directories
            .current_and_coming(now_ms)
            .nth(1)
            .map(left_ms)
        {
            reading
                .clock
                .has_come(reading.now_ms().saturating_add(left_ms));
        }
    }
}
