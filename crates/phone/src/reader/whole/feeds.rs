//! Whom to dial for new pages, and when.
//!
//! The phone has one feed, and never gives it up for a guess. When that one is silent it dials the
//! next relay too, and then the next, and keeps whichever first brings a page.

use std::ops::Range;

use lantern_protocol::feed::{self, MAX_NEWEST};
use rand::RngExt;

use super::feed::Feed;
use super::rush::Rush;
use super::timeouts::Timeouts;
use crate::buffered::BufferedConnection;
use crate::error::Trouble;
use crate::options::Reads;
use crate::reader::backoff::Backoff;
use crate::reader::connections::{says_full, timed_out};
use crate::reader::order::Listed;
use crate::reader::progress::Progress;
use crate::reader::reading::Reading;
use crate::transport::Source;

/// What a dial has to itself before the next is made too. It doubles from the third.
const HEAD_START_MS: u64 = 700;
/// The same once it has given a sign of life, so that a relay which is busy with handshakes is not
/// sent more of them.
const HANDSHAKE_MS: u64 = 2500;
/// For the first dial after a feed has failed, when a page is already late. Two lost packets cost more.
const URGENT_HANDSHAKE_MS: u64 = 1000;
/// A dial that has not answered by then is given up.
const GIVE_UP_MS: u64 = 10_000;
const MAX_DIALS: usize = 4;
/// For dials that fail, since the phone's own network may be down.
const FAILURES: Backoff = Backoff::new(2, 300, 3000);
/// For relays that answer and have nothing new. The shard is stalled, so the phone tours slowly.
const TOUR: Backoff = Backoff::new(1, 10_000, 80_000);
/// Between tries of a relay that is earlier in the order. Nine in ten come within a minute.
const DRIFT_MS: Range<u64> = 20_000..80_000;
/// A relay that fails this soon after it answered is not drifted back to for a while.
const FLAPS_WITHIN_MS: u64 = 20_000;

/// What a new feed is for.
#[derive(Clone, Copy, Default)]
pub(super) struct Aim {
    /// Every second dial is to a replica, since only they may be left.
    pub seeks_replica: bool,
    /// It is asked for so many pages, and for no backlog.
    pub only_newest: Option<u64>,
    /// It must bring a page at once, to show the time.
    pub checks_clock: bool,
}

pub(super) struct Feeds {
    /// Oldest first.
    pub open: Vec<Feed>,
    pub timeouts: Timeouts,
    /// Since a feed last brought a page or a tick.
    failures: Backoff,
    /// Since the last new page.
    tour: Backoff,
    /// Being asked again on a connection that was kept. That costs little, so it holds up no dial.
    retried: Vec<Source>,
    /// Since the last new page.
    rush: Rush,
    woke_ms: u64,
    drift_ms: u64,
    /// The feed is to be replaced, though it works.
    must_move: bool,
    was_last_a_replica: bool,
    has_had_answer: bool,
    /// Whether a new page has come since the phone woke.
    has_read: bool,
}

impl Feeds {
    pub fn new(reading: &mut Reading) -> Self {
        Self {
            open: Vec::new(),
            timeouts: Timeouts::default(),
            failures: FAILURES,
            tour: TOUR,
            retried: Vec::new(),
            rush: Rush::default(),
            woke_ms: reading.now_ms(),
            drift_ms: reading.now_ms() + reading.rng.random_range(DRIFT_MS),
            must_move: false,
            was_last_a_replica: false,
            has_had_answer: false,
            has_read: false,
        }
    }

    pub fn answered(&self) -> impl Iterator<Item = &Feed> {
        self.open.iter().filter(|feed| feed.next.is_some())
    }

    pub fn has_read(&self) -> bool {
        self.has_read
    }

    /// Has the feed replaced once another has answered. Returns false if that was so already.
    pub fn replace(&mut self) -> bool {
        !std::mem::replace(&mut self.must_move, true)
    }

    pub fn is_first_answer(&mut self) -> bool {
        !std::mem::replace(&mut self.has_had_answer, true)
    }

    /// Whether a phone that has just woken is still shaking hands with a relay that is alive.
    pub fn are_connecting(&self, reading: &Reading) -> bool {
        let is_alive = |feed: &Feed| {
            feed.connection().heard_ms > 0 && !reading.clock.has_come(self.silent_ms(feed, reading))
        };
        !self.has_had_answer && self.open.iter().any(is_alive)
    }

    /// Whether a feed that is to take over may still answer soon.
    pub fn await_successor(&self, reading: &Reading) -> bool {
        (self.open.iter())
            .any(|it| it.is_successor && !reading.clock.has_come(self.silent_ms(it, reading)))
    }

    /// Whether a feed is busy with pages, however late they are.
    pub fn are_sending_pages(&self, reading: &Reading) -> bool {
        let is_silent = |feed| reading.clock.has_come(self.silent_ms(feed, reading));
        (self.answered()).any(|feed| {
            feed.is_sending_pages() && !is_silent(feed) && !feed.would_have_ticked(reading)
        })
    }

    /// Whether a feed still brings pages or ticks.
    pub fn is_one_alive(&self, reading: &Reading) -> bool {
        (self.answered()).any(|feed| reading.now_ms() < self.silent_ms(feed, reading))
    }

    pub fn fail(&mut self, reading: &mut Reading, feed: Feed, trouble: Trouble) {
        if feed.next.is_none()
            && says_full(feed.connection(), &trouble)
            && self.is_one_alive(reading)
        {
            self.tour.note_try(reading);
        }
        // A poll is refused only after its head is answered.
        let is_refused_again = self.retried.contains(&feed.source) && feed.is_new(reading);
        if !self.is_retry(&feed) && !is_refused_again {
            self.failures.note_try(reading);
        }
        self.rush.note_failure(reading, feed.source);
        leave(reading, feed, trouble);
    }

    /// `feed`, which is not among those open, has just answered. Returns it unless it is of no use.
    pub fn started(&mut self, reading: &mut Reading, feed: Feed, top: u64) -> Option<Feed> {
        let next = feed.next.unwrap_or(0);
        (self.timeouts)
            .saw_handshake(reading.now_ms() - feed.opened_ms.max(feed.connection().excused_ms));
        // The old feed went on during a slow handshake, and is now nearer the newest page than this one.
        let is_outrun =
            feed.repeats(top) > next.saturating_sub(top).max(1) && self.is_one_alive(reading);
        // It may be about to get the newest page.
        if feed.is_successor && (next.saturating_add(1) < top || is_outrun) {
            self.fail(reading, feed, Trouble::Stale);
            return None;
        } else if feed.is_successor {
            for old in self.open.drain(..) {
                if self.must_move {
                    (reading.order).failed(
                        old.source,
                        &Trouble::Stale,
                        reading.now_ms(),
                        &mut reading.rng,
                    );
                }
                old.close(reading);
            }
            self.must_move = false;
            return Some(feed);
        }
        self.must_move = false;
        if next <= top {
            self.tour.note_try(reading);
        }
        let heard_ms = self.answered().map(|it| it.connection().heard_ms).max();
        self.leave_others(reading, |other| match other.next {
            None => other.opened_ms < feed.opened_ms || other.connection().heard_ms == 0,
            Some(_) => Some(other.connection().heard_ms) < heard_ms,
        });
        Some(feed)
    }

    /// `feed`, which is not among those open, has ticked, so those that were silent before are dead.
    pub fn ticked(&mut self, reading: &mut Reading, feed: &Feed) {
        self.failures.reset();
        self.leave_others(reading, |other| {
            other.next.is_some() && other.connection().heard_ms < feed.opened_ms
        });
    }

    /// `feed`, which is not among those open, has brought a page that is newer than any before.
    pub fn won(&mut self, reading: &mut Reading, feed: &Feed, is_timely: bool) {
        let is_rival = |other: &Feed| !other.is_successor && (is_timely || other.next <= feed.next);
        if self.has_read
            && (self.open.iter()).any(|it| is_rival(it) && it.opened_ms > feed.opened_ms)
        {
            self.timeouts.raised_false_alarm();
        }
        let is_later = |other: &mut Feed| is_rival(other) && other.opened_ms >= feed.opened_ms;
        (self.open.extract_if(.., is_later)).for_each(|later| later.close(reading));
        self.leave_others(reading, is_rival);
        self.timeouts.saw_page(is_timely);
        reading.order.forgive(reading.now_ms());
        self.failures.reset();
        self.tour.reset();
        (self.has_read, self.rush) = (true, Rush::default());
    }

    fn leave_others(&mut self, reading: &mut Reading, is_left: impl Fn(&Feed) -> bool) {
        for feed in Vec::from_iter(self.open.extract_if(.., |feed| is_left(feed))) {
            let is_heard = feed.next.is_some() && feed.signal_ms + HANDSHAKE_MS > reading.now_ms();
            leave(
                reading,
                feed,
                if is_heard {
                    Trouble::Stale
                } else {
                    timed_out()
                },
            );
        }
    }

    /// `must_tour` is whether pages are long overdue, and no majority of the replicas explains it.
    pub fn dial_if_due(
        &mut self,
        reading: &mut Reading,
        progress: &Progress,
        aim: Aim,
        must_tour: bool,
    ) {
        let has_hung = |feed: &Feed| {
            let (connection, is_dial) = (
                feed.connection(),
                feed.next.is_none() && !feed.connection().is_excused(),
            );
            is_dial
                && reading
                    .clock
                    .has_come(feed.opened_ms.max(connection.excused_ms) + GIVE_UP_MS)
        };
        if let Some(index) = self.open.iter().position(has_hung) {
            let feed = self.open.remove(index);
            self.fail(reading, feed, timed_out());
        }
        self.retry_if_due(reading, progress, aim);
        let is_refused = aim.seeks_replica && self.has_read && self.failures.at_ms > 0;
        if is_refused && let Some(source) = self.rush.next(reading, &self.open) {
            self.dial(reading, progress, aim, (source, None));
        }
        let is_hope = |feed: &&Feed| !must_tour || feed.next.is_none() || feed.is_new(reading);
        let hopes = (self.open.iter().filter(is_hope)).filter(|feed| !self.is_retry(feed));
        let silent_ms = hopes
            .map(|feed| self.silent_ms(feed, reading))
            .max()
            .unwrap_or(0);
        let tour_ms = self.answered().next().map_or(0, |_| self.tour.at_ms);
        if reading
            .clock
            .has_come(silent_ms.max(tour_ms).max(self.failures.at_ms))
        {
            self.dial_next(reading, progress, aim, false);
        } else if self.open.iter().all(|feed| feed.next.is_some()) {
            self.replace_if_due(reading, progress, aim);
        } else if self.must_move && self.has_stuck_successor(reading) {
            self.dial_next(reading, progress, aim, true);
        }
    }

    /// A relay that has just started refuses until it has caught up. When all have, handshakes are
    /// scarce, so a phone without a feed goes back to the one that it has already made.
    fn retry_if_due(&mut self, reading: &mut Reading, progress: &Progress, aim: Aim) {
        let is_open = |source| self.open.iter().any(|feed| feed.source == source);
        self.retried.retain(|source| is_open(*source));
        let is_kept = |it: Listed| reading.connections.has_spare(it.source) && !is_open(it.source);
        if self.answered().next().is_none()
            && let Some((source, at_ms)) = reading.order.best(reading.now_ms(), is_kept)
            && reading.clock.has_come(at_ms)
        {
            self.retried.push(source);
            self.dial(reading, progress, aim, (source, None));
        }
    }

    fn is_retry(&self, feed: &Feed) -> bool {
        feed.next.is_none() && self.retried.contains(&feed.source)
    }

    fn has_stuck_successor(&self, reading: &Reading) -> bool {
        let dials = self.open.iter().filter(|feed| feed.next.is_none());
        let silent_ms = dials.map(|feed| self.silent_ms(feed, reading)).max();
        reading
            .clock
            .has_come(silent_ms.unwrap_or(0).max(self.failures.at_ms))
    }

    fn replace_if_due(&mut self, reading: &mut Reading, progress: &Progress, aim: Aim) {
        if self.must_move && reading.clock.has_come(self.failures.at_ms) {
            self.dial_next(reading, progress, aim, true);
        } else if reading.clock.has_come(self.drift_ms) {
            self.drift_ms = reading.now_ms() + reading.rng.random_range(DRIFT_MS);
            reading.list_sources();
            if let [feed] = &self.open[..]
                && !reading.is_overdue()
                && !self.timeouts.is_congested()
                && let Some(better) = reading.order.better(feed.source, reading.now_ms())
            {
                self.dial(reading, progress, aim, (better, None))
                    .is_successor = true;
            }
        }
    }

    fn dial_next(
        &mut self,
        reading: &mut Reading,
        progress: &Progress,
        aim: Aim,
        is_successor: bool,
    ) {
        reading.list_sources();
        let is_free = |source| self.open.iter().all(|feed| feed.source != source);
        let (order, now_ms) = (&reading.order, reading.now_ms());
        // More dials would only lengthen the replicas' queues, when all relays have just started.
        let is_queued = |it: &&Feed| it.next.is_none() && it.connection().heard_ms > 0;
        let queued = Vec::from_iter(self.open.iter().filter(is_queued).map(|it| it.source));
        let has_replica =
            queued.len() > 1 && order.replicas(now_ms).iter().any(|it| queued.contains(it));
        let replica =
            (order.best(now_ms, |it| it.is_replica && is_free(it.source))).filter(|(_, at_ms)| {
                aim.seeks_replica && !self.was_last_a_replica && !has_replica && *at_ms <= now_ms
            });
        let best = replica.or_else(|| order.best(now_ms, |it| is_free(it.source)));
        let dials = self.open.iter().filter(|feed| feed.next.is_none()).count();
        match best.filter(|_| dials < MAX_DIALS) {
            Some((source, at_ms)) if reading.clock.has_come(at_ms) => {
                self.was_last_a_replica = replica.is_some();
                self.dial(reading, progress, aim, (source, None))
                    .is_successor = is_successor;
            }
            Some(_) => {}
            None if is_successor => self.must_move = dials > 0,
            None => {
                let oldest_dial = self.open.iter().position(|feed| feed.next.is_none());
                let index = oldest_dial.filter(|_| dials >= MAX_DIALS).unwrap_or(0);
                // With one source there is no other to try, so it keeps all the time that it may need.
                if self.open[index].next.is_some() || dials > 1 {
                    let feed = self.open.remove(index);
                    self.fail(reading, feed, timed_out());
                    self.dial_next(reading, progress, aim, false);
                }
            }
        }
    }

    pub fn dial(
        &mut self,
        reading: &mut Reading,
        progress: &Progress,
        aim: Aim,
        to: (Source, Option<BufferedConnection>),
    ) -> &mut Feed {
        let dozes_on_cache = reading.setup.cached && reading.setup.reads.dozes_for().is_some();
        let polls =
            reading.setup.reads == Reads::Poll || dozes_on_cache || progress.is_contradicted();
        let request = self.request(reading, progress, aim);
        self.open.push_mut(Feed::open(reading, to, request, polls))
    }

    fn request(&self, reading: &Reading, progress: &Progress, aim: Aim) -> feed::Request {
        let dozes = reading.setup.reads.dozes_for().is_some();
        if let Some(newest) = aim.only_newest {
            return feed::Request {
                from: None,
                newest,
                back: 0..0,
                dozes,
            };
        }
        let (settings, top) = (reading.settings(), progress.top());
        let round = (reading.newest().map(|page| page.round.next())).or(progress.first_round());
        let now = settings.round_at(reading.timetable.federation_ms(reading.now_ms()));
        let lacking = round.map_or(u64::MAX, |round| now.0.saturating_sub(round.0));
        let has_start = progress.is_placed() || progress.is_ahead();
        // Only a page can show the time, and the next may be a whole interval away.
        let gap_rounds = settings.page_gap_ms() / u64::from(settings.round_ms);
        let again =
            u64::from(aim.checks_clock && lacking <= gap_rounds && !progress.is_contradicted());
        let awake_ms = reading.now_ms() - self.woke_ms;
        feed::Request {
            from: has_start.then_some(top.saturating_sub(again)),
            // These go ahead of other phones' backlogs, so a phone that was away takes only those
            // that may have been saved since it woke.
            newest: match has_start && (self.has_read || lacking < MAX_NEWEST) {
                true => MAX_NEWEST,
                false => MAX_NEWEST.min(1 + awake_ms.div_ceil(settings.page_gap_ms())),
            },
            back: progress.gaps().pop().unwrap_or_default(),
            dozes,
        }
    }

    /// When the phone stops counting on this feed, unless more comes.
    fn silent_ms(&self, feed: &Feed, reading: &Reading) -> u64 {
        let dials = self.open.iter().filter(|feed| feed.next.is_none()).count();
        let connection = feed.connection();
        let more_ms = self.timeouts.more_silence_ms();
        let is_urgent = self.has_read && !feed.is_successor && more_ms < HEAD_START_MS;
        match (feed.next, connection.heard_ms) {
            // A look-up or a proxy may be slow for one relay alone.
            (None, _) if connection.is_excused() => feed.opened_ms + HANDSHAKE_MS * dials as u64,
            (None, 0) if !feed.is_successor && !self.timeouts.is_link_thin() => {
                connection.active_ms() + (HEAD_START_MS << u32::from(dials > 2))
            }
            (None, _) if dials == 1 && is_urgent => connection.active_ms() + URGENT_HANDSHAKE_MS,
            (None, _) => connection.active_ms() + HANDSHAKE_MS * dials.min(2) as u64 + more_ms,
            (Some(_), _) => {
                connection.active_ms() + feed.usual_silence_ms(reading.settings()) + more_ms
            }
        }
    }
}

fn leave(reading: &mut Reading, feed: Feed, trouble: Trouble) {
    let now_ms = reading.now_ms();
    if feed.next.is_some() && now_ms < feed.opened_ms + FLAPS_WITHIN_MS {
        reading.order.shun(feed.source, now_ms, &mut reading.rng);
    }
    reading.blame(feed.source, trouble);
    feed.close(reading);
}
