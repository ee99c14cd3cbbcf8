//! What time it is, by the replicas' clocks.
//!
//! Without it, a front that lags could pass for current. So more replicas must agree than may be faulty.
//! Her front passes on their signed times, and only if that fails does she ask each for a dated answer. The keeper
//! is told at once if the clock is fast, and otherwise when a verified page has come on time by that reckoning.

use std::cmp::Reverse;
use std::task::{Poll, ready};

use lantern_protocol::Header;

use crate::buffered::{BufferedConnection, Lead};
use crate::reader::backoff::Backoff;
use crate::reader::reading::Reading;
use crate::reader::subscribed::{MAY_BE_FAULTY, PATIENT_MS, Subscriber};
use crate::report::Report;
use crate::transport::{Head, Source};

/// What a replica gets before another is asked too.
const ANSWER_MS: u64 = 1000;
/// Unless its machine has taken the connection.
const GIVE_UP_MS: u64 = 6000;
/// Dates are in whole seconds, and take a while to come.
const AGREE_WITHIN_MS: i64 = 3000;
/// While the time is not known.
const RETRIES: Backoff = Backoff::new(0, 2000, 5000);
/// Once it is, late pages and old keys are more likely the relays' fault.
const RECHECKS: Backoff = Backoff::new(0, 60_000, 3_600_000);

pub(in crate::reader) struct ByDates {
    question: Option<Question>,
    is_known: bool,
    retries: Backoff,
    rechecks: Backoff,
}

struct Question {
    has_asked_front: bool,
    asked: Vec<(Source, BufferedConnection)>,
    /// The next is last.
    unasked: Vec<Source>,
    /// Of the phone's clock over each replica's, in rising order.
    errors_ms: Vec<i64>,
    needed: usize,
}

impl ByDates {
    pub fn new(reading: &Reading) -> Self {
        Self {
            question: None,
            is_known: reading.setup.cached
                || (reading.timetable.trusts_clock() && !reading.timetable.is_in_doubt()),
            retries: RETRIES,
            rechecks: RECHECKS,
        }
    }

    pub fn is_known(&self) -> bool {
        self.is_known && self.question.is_none()
    }

    pub fn is_asking(&self) -> bool {
        self.question.is_some()
    }

    /// For when something does not fit the clock.
    pub fn doubt(&mut self, reading: &mut Reading) {
        if self.is_known() && !reading.setup.cached && reading.now_ms() >= self.rechecks.at_ms {
            self.rechecks.note_try(reading);
            self.question = Some(Question::new(reading));
        }
    }

    pub fn go_on(&mut self, reading: &mut Reading, subscriber: &mut Subscriber) {
        if !self.is_known && self.question.is_none() && reading.clock.has_come(self.retries.at_ms) {
            self.question = Some(Question::new(reading));
            // This pass may yet dial that line.
            reading.clock.has_come(reading.now_ms() + 1);
        } else if let Some(Poll::Ready(error_ms)) = self
            .question
            .as_mut()
            .map(|it| it.go_on(reading, subscriber))
        {
            self.question = None;
            self.retries.note_try(reading);
            if let Some(error_ms) = error_ms {
                let by_page_ms =
                    (reading.newest()).map(|it| reading.schedule(&it).age_ms(reading.now_ms()));
                reading
                    .timetable
                    .set_error(error_ms.min(by_page_ms.unwrap_or(i64::MAX)));
                self.is_known = true;
                reading.timetable.trust_clock();
                self.tell(reading);
                if reading.timetable.seems_fast() && !reading.timetable.has_told() {
                    let federation_ms = reading.federation_ms();
                    reading.report(Report::Time { federation_ms });
                }
            }
        }
    }

    /// Notes a verified page that is newer than any before. Returns whether it came on time.
    pub fn saw(&self, reading: &mut Reading, header: &Header) -> bool {
        let is_on_time = reading.saw_page(header);
        self.tell(reading);
        is_on_time
    }

    fn tell(&self, reading: &mut Reading) {
        let now_ms = reading.now_ms();
        if self.is_known() && !reading.is_overdue() && reading.timetable.tell(now_ms, true) {
            let federation_ms = reading.federation_ms();
            reading.report(Report::Time { federation_ms });
        }
    }
}

impl Question {
    fn new(reading: &Reading) -> Self {
        let replicas = reading.replicas();
        Self {
            has_asked_front: false,
            asked: Vec::new(),
            errors_ms: Vec::new(),
            needed: usize::from(reading.settings().replicas).div_ceil(2),
            unasked: replicas.into_iter().rev().collect(),
        }
    }

    /// The clock's error, or `None` if too few replicas agree on it.
    fn go_on(&mut self, reading: &mut Reading, subscriber: &mut Subscriber) -> Poll<Option<i64>> {
        if !self.has_asked_front {
            let leads = ready!(subscriber.poll_clocks(reading));
            let mut errors_ms = Vec::from_iter(leads.into_iter().map(error_ms));
            errors_ms.sort_unstable();
            let agreed = agreed(&errors_ms);
            // A front could leave out all clocks but its own.
            if agreed.len() >= self.needed.max(2) {
                return Poll::Ready(Some(middle(agreed)));
            }
            // Its partners are only slow, and she asks it again soon.
            if subscriber.was_in_crowd(reading) {
                return Poll::Ready(None);
            }
            self.has_asked_front = true;
        }
        // Alerts need the first line more.
        if subscriber.is_queued(reading) && self.asked.is_empty() {
            return Poll::Pending;
        }
        self.ask_each(reading)
    }

    fn ask_each(&mut self, reading: &mut Reading) -> Poll<Option<i64>> {
        for (source, mut connection) in std::mem::take(&mut self.asked) {
            let answer = connection.body(Head::MAX_BYTES, reading.now_ms());
            let limit_ms = if connection.heard_ms > 0 {
                PATIENT_MS
            } else {
                GIVE_UP_MS
            };
            let over_ms = connection.asked_ms.max(connection.excused_ms) + limit_ms;
            if answer.is_pending() && (connection.is_excused() || !reading.clock.has_come(over_ms))
            {
                self.asked.push((source, connection));
                continue;
            } else if let Poll::Ready(Ok(_)) = answer {
                self.errors_ms.push(connection.lead.map_or(0, error_ms));
                self.errors_ms.sort_unstable();
            }
            reading.connections.note_end(source, &connection);
        }
        let agreed = agreed(&self.errors_ms);
        let is_hope =
            |it: &&(_, BufferedConnection)| !reading.clock.has_come(it.1.asked_ms + ANSWER_MS);
        let hopes = self.asked.iter().filter(is_hope).count();
        // One clock does not outweigh the phone's own while another can be heard.
        let is_alone = matches!(self.errors_ms[..], [only] if only.abs() > AGREE_WITHIN_MS)
            && hopes + self.unasked.len() > 0;
        let needed = self.needed.max(1 + usize::from(is_alone));
        if agreed.len() >= needed {
            return Poll::Ready(Some(middle(agreed)));
        }
        let queued = self.asked.iter().filter(|it| it.1.heard_ms > 0).count();
        for _ in (agreed.len() + hopes..needed).filter(|_| queued <= MAY_BE_FAULTY) {
            let next = self.unasked.pop();
            (self.asked).extend(next.map(|source| (source, reading.get_on(None, source, "head"))));
        }
        match self.asked.is_empty() {
            true => Poll::Ready(None),
            false => Poll::Pending,
        }
    }
}

/// The most of these rising errors that are near each other.
fn agreed(errors_ms: &[i64]) -> &[i64] {
    let near = |first: usize| {
        let later = &errors_ms[first..];
        &later[..later.partition_point(|it| *it <= later[0] + AGREE_WITHIN_MS)]
    };
    (0..errors_ms.len())
        .map(near)
        .max_by_key(|it| (it.len(), Reverse(it[0].abs())))
        .unwrap_or_default()
}

fn middle(agreed: &[i64]) -> i64 {
    agreed[(agreed.len() - 1) / 2]
}

/// A clock is right unless the date shows that it is not.
fn error_ms(lead: Lead) -> i64 {
    match (lead.least_ms..=lead.most_ms).contains(&0) {
        true => 0,
        false => lead.most_ms,
    }
}
