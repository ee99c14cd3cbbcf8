//! Her one upload, and what her lines show of the room on her link.

use lantern_protocol::RelayId;

use super::{Line, LineId, Lines};
use crate::error::Trouble;
use crate::reader::reading::Reading;
use crate::reader::subscribed::doubts::MAY_BE_FAULTY;
use crate::reader::subscribed::patience::{HELD_MS, PATIENT_MS, PROMPT_MS};
use crate::reader::subscribed::upload::{Probe, Upload};
use crate::report::Report;

/// Of a handshake, up to its keys.
const ROUND_TRIPS: u64 = 4;
/// So many uploads of a run keep it from counting as cut off. Fronts could otherwise call for them for ever.
const REPORTED_UPLOADS: usize = 2 * (MAY_BE_FAULTY + 1);

impl Lines {
    pub fn upload(&self) -> Option<(LineId, &Upload)> {
        (self.open.iter()).find_map(|(id, line)| Some((*id, line.upload.as_ref()?)))
    }

    pub fn note_overdue_upload(&mut self) {
        let uploads = self.open.values_mut().filter_map(|it| it.upload.as_mut());
        uploads.for_each(|it| it.is_overdue = true);
    }

    /// Its front has answered.
    pub fn end_upload(&mut self, now_ms: u64) {
        let upload = self.open.values_mut().find_map(|it| it.upload.take());
        if let Some(it) = upload.filter(|it| it.is_overdue) {
            self.pipe.uploaded(now_ms - it.began_ms);
        }
        self.left_uploads = 0;
    }

    /// Another is about to begin, and she has one at most.
    pub fn leave_upload(&mut self, reading: &mut Reading) {
        if let Some((id, _)) = self.upload() {
            self.open.remove(&id);
            self.left_uploads += 1;
            reading.blame(id.source(), Trouble::Stale);
        }
        // An outage that is over must not use up her probes.
        (self.uploads, self.unanswered) = (self.uploads + 1, 0);
        self.report_upload(reading);
    }

    /// A front ticks while a slow upload moves.
    pub fn note_tick(&mut self, reading: &Reading, id: LineId) {
        let upload = self.open.get_mut(&id).and_then(|it| it.upload.as_mut());
        if upload.is_some_and(|it| it.note_move(reading.now_ms())) {
            self.report_upload(reading);
        }
    }

    fn report_upload(&self, reading: &Reading) {
        if self.uploads <= REPORTED_UPLOADS {
            reading.report(Report::Uploading);
        }
    }

    /// It took so long to say that it lacks her question.
    pub fn note_call(&mut self, id: LineId, took_ms: u64) {
        if let Some(line) = self.open.get_mut(&id) {
            (line.has_called, line.trip_ms) = (true, line.trip_ms.min(took_ms));
        }
    }

    /// Another line's single round trips do not count, since a liar could answer before he is asked.
    fn lag_ms(&self, line: &Line) -> u64 {
        let least_ms = self
            .quickest_ms
            .min(line.trip_ms.saturating_mul(ROUND_TRIPS));
        line.slowest.0.saturating_sub(least_ms)
    }

    /// Whether its line shows so much room that the upload should go there instead.
    pub fn outruns_upload(&self, reading: &Reading, relay: RelayId) -> bool {
        let line = self.with_room(relay).map(|it| it.1);
        let others = self.open.values().filter(|it| it.upload.is_none());
        let probe = Probe {
            lag_ms: line.map_or(0, |it| self.lag_ms(it)),
            is_lossy: self.timeouts > 0,
            worst_lag_ms: others.map(|it| self.lag_ms(it)).max().unwrap_or(0),
        };
        let yields_ms = (self.upload()).and_then(|it| it.1.yields_ms(probe, self.left_uploads));
        yields_ms.is_some_and(|ms| reading.clock.has_come(ms))
    }

    pub fn crawls(&self, reading: &Reading, relay: RelayId) -> bool {
        self.with_room(relay).is_some_and(|(_, line)| {
            self.lag_ms(line) > PROMPT_MS && !reading.clock.has_come(line.slowest.1 + PATIENT_MS)
        })
    }

    /// How many replicas have lately answered, but only at a crawl.
    fn crawlers(&self, reading: &Reading) -> usize {
        let is_recent = |it: &&u64| !reading.clock.has_come(**it + 2 * HELD_MS);
        self.crawled_ms.values().filter(is_recent).count()
    }

    pub(super) fn note_crawlers(&mut self, now_ms: u64) {
        for (id, line) in &self.open {
            if line.upload.as_ref().is_some_and(|it| it.is_overdue) {
                self.crawled_ms.insert(id.0, now_ms);
            } else if self.lag_ms(line) > PROMPT_MS {
                let at_ms = self.crawled_ms.entry(id.0).or_default();
                *at_ms = line.slowest.1.max(*at_ms);
            }
        }
    }

    /// On a full link every handshake takes from an upload. So once a line has crawled, she tries as many others as
    /// it takes to find an honest one beside two that are dead, and then keeps what she has.
    pub(super) fn may_probe(&self, reading: &Reading) -> bool {
        let is_uploading = self.upload().is_some();
        let shows_no_room = |(id, it): &(&LineId, &Line)| {
            it.answered.is_none() || self.crawls(reading, id.0) || is_uploading && it.has_called
        };
        let lines = Vec::from_iter(self.open.iter().filter(shows_no_room));
        let answered = lines.iter().filter(|it| it.1.answered.is_some()).count();
        (answered <= MAY_BE_FAULTY
            && lines.len() + self.timeouts + self.unanswered <= MAY_BE_FAULTY + 1)
            || self.crawlers(reading) == 0
            || self.open.values().all(|it| it.connection.heard_ms == 0)
            || reading.clock.has_come(self.dialled_ms + HELD_MS)
    }

    /// Whether her link seems to be full, or has lately. One liar cannot make it seem so.
    pub fn is_full(&self, reading: &Reading) -> bool {
        self.crawlers(reading) > 1
    }

    /// Whether it has no room for what can wait.
    pub fn is_strained(&self, reading: &Reading) -> bool {
        self.upload().is_some() || self.is_full(reading)
    }
}
