//! The connections that carry subscriptions. Sharings at one replica use one, while it has room.
//!
//! A replica that is busy makes a phone wait for its keys, and no sharing is made without fresh ones. So
//! she keeps her place, in no more queues than it takes to have an honest replica's among them. While a
//! majority says that it is crowded, one is enough, once a second replica has shown that it is no quicker.

mod room;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::task::{Poll, ready};

use lantern_protocol::RelayId;
use lantern_subscription::SignedKey;
use lantern_subscription::frames::{MAX_SHARINGS, Reply, Request, SharingNumber};
use lantern_subscription::wire::Frame;

use super::crowd::Crowd;
use super::doubts::{MAY_BE_FAULTY, Teams};
use super::patience::{ENTRY_MS, HEAD_START_MS, HELD_MS, PATIENT_MS, PROMPT_MS, RECENT_MS};
use super::pipe::Pipe;
use super::upload::Upload;
use crate::buffered::BufferedConnection;
use crate::error::Trouble;
use crate::reader::audits::Pair;
use crate::reader::backoff::Backoff;
use crate::reader::batch::Batch;
use crate::reader::connections::{says_full, timed_out};
use crate::reader::reading::Reading;
use crate::transport::{self, Source};

/// For a dial without a sign of life. A replica that comes back must be dialled again within 10 s.
const UNREACHED_MS: u64 = 5500;
/// Older keys are asked for again, which also shows that the replica has room.
const KEYS_LAST_MS: u64 = 4000;
/// While a page is late, so long after each answer.
const ASK_EVERY_MS: u64 = 2000;
/// Room for those that are planned together.
const SPARE_SHARINGS: usize = 3;
/// For all dials to replicas that were out of reach or full, since a page last came on time. Three must fit in 10 s.
const REDIALS: Backoff = Backoff::new(1, 1000, 2000);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LineId(pub RelayId, u64);

pub(super) struct Line {
    pub connection: BufferedConnection,
    /// As the replica gave them: unverified.
    pub keys: Vec<SignedKey>,
    /// When they came, and how long they took. `None` until the first have.
    answered: Option<(u64, u64)>,
    /// One of them has proved to be gone.
    is_outdated: bool,
    /// The replica was out of reach until its first keys came, and no later ones have.
    is_return: bool,
    /// Its first keys get [`ENTRY_MS`].
    may_queue: bool,
    /// Since when keys have been awaited.
    asked_ms: Option<u64>,
    /// When it last showed that she waits in a crowd, or 0.
    told_ms: u64,
    /// It said then that her turn is near.
    is_near: bool,
    /// Other requests wait behind it.
    pub upload: Option<Upload>,
    /// The longest that it has taken for its keys, and when that was.
    slowest: (u64, u64),
    /// Its quickest round trip.
    trip_ms: u64,
    has_called: bool,
    used_ms: u64,
    /// The page that it last said is still to come.
    pub next: u64,
    /// The latest version of the directory that it has.
    pub directory: u32,
    /// Whether it last said that it is in touch with the shard.
    pub is_current: bool,
    /// From when that counts against other fronts.
    heeded_ms: u64,
    /// When the last reply ended.
    replied_ms: u64,
    /// When the first bytes came of what may be a fetch's answer, and its pages so far.
    burst: Option<(u64, u64)>,
    /// A reply that waits for a version of the directory.
    pub held_back: Option<Reply>,
    /// So that a replica which floods the phone cannot starve the others.
    pub batch: Batch,
    /// Those that have not ended.
    pub fetches: usize,
    sharings: Vec<SharingNumber>,
    last_number: u8,
    /// Sent together at the end of a pass.
    unsent: Vec<u8>,
}

pub(super) struct Lines {
    pub open: BTreeMap<LineId, Line>,
    dials: u64,
    redials: Backoff,
    pub pipe: Pipe,
    pub crowd: Crowd,
    /// The replicas whose last line ended before it brought any keys.
    unreached: BTreeSet<RelayId>,
    /// Those of them that were out of room.
    full: BTreeSet<RelayId>,
    dialled_ms: u64,
    /// The least that any handshake has taken.
    quickest_ms: u64,
    /// The pair that has the question for which she now seeks a front.
    pub holders: Option<Pair>,
    /// When each replica last crawled.
    crawled_ms: BTreeMap<RelayId, u64>,
    /// Lines that have been given up since a page last came on time: after a sign of life, and with none.
    timeouts: usize,
    unanswered: usize,
    /// Those that she has begun, and those that she has left since one arrived.
    uploads: usize,
    left_uploads: usize,
    /// Something in this pass waits for keys. Otherwise the phone gives up its places in queues.
    pub is_seeking: bool,
}

impl LineId {
    pub fn source(self) -> Source {
        Source::Relay(self.0)
    }
}

impl Line {
    pub fn send(&mut self, request: &Request) {
        request.append_to(&mut self.unsent);
    }

    pub fn read(
        &mut self,
        reading: &Reading,
        relay: RelayId,
        pipe: &mut Pipe,
        crowd: &mut Crowd,
    ) -> Poll<Result<Reply, Trouble>> {
        if let Some(reply) = self.held_back.take() {
            return Poll::Ready(Ok(reply));
        }
        let now_ms = reading.now_ms();
        let reply = self.connection.reply(now_ms);
        if let Some(notice) = self.connection.take_notice()
            && crowd.hear(reading, (relay, self.asked_ms.unwrap_or(now_ms)), &notice)
        {
            (self.told_ms, self.is_near) = (now_ms, notice.is_near);
        }
        if self.has_hung(reading) {
            return Poll::Ready(Err(timed_out()));
        } else if self.connection.heard_ms > self.replied_ms {
            self.burst.get_or_insert((now_ms, 0));
        }
        let reply = ready!(reply)?.ok_or(io::Error::from(ErrorKind::UnexpectedEof))?;
        let (began_ms, pages) = self.burst.take().unwrap_or((now_ms, 0));
        match &reply {
            Reply::Run(run) if !run.is_pushed => {
                self.burst = Some((began_ms, pages + run.answers.len() as u64))
            }
            Reply::Vouched(it) if !it.is_pushed => {
                self.burst = Some((began_ms, pages + it.span.pages.len() as u64))
            }
            Reply::Fetched { .. } => pipe.carried(pages, now_ms - began_ms),
            _ => {}
        }
        self.replied_ms = now_ms;
        Poll::Ready(Ok(reply))
    }

    fn has_hung(&self, reading: &Reading) -> bool {
        if let Some(upload) = &self.upload {
            return reading.clock.has_come(upload.hangs_ms());
        }
        let Some(asked_ms) = self.asked_ms.filter(|_| !self.connection.is_excused()) else {
            return false;
        };
        let since_ms = asked_ms.max(self.connection.excused_ms);
        reading
            .clock
            .has_come(match (self.answered, self.connection.heard_ms) {
                (None, 0) => since_ms + UNREACHED_MS,
                (None, _) => since_ms.max(self.told_ms) + PATIENT_MS,
                (Some(_), heard_ms) => since_ms.max(heard_ms) + PATIENT_MS,
            })
    }

    pub fn key_of(&self, relay: RelayId) -> Option<&SignedKey> {
        self.keys.iter().find(|it| it.relay == relay)
    }

    pub fn note_next(&mut self, next: u64, now_ms: u64) {
        if std::mem::replace(&mut self.next, next) < next && self.answered.is_some() {
            // When a stall ends, her own front gets that long to bring the page. Otherwise every phone whose
            // question fell in that moment would move.
            self.heeded_ms = now_ms + HEAD_START_MS;
        }
    }

    pub fn ask_for_keys(&mut self, now_ms: u64) {
        if self.asked_ms.is_none() {
            self.asked_ms = Some(now_ms);
            self.send(&Request::Keys);
        }
    }

    /// Whether its replica says that it has the pages before `next`. The newest may be on its way there.
    pub fn keeps_up(&self, next: u64) -> bool {
        self.next.saturating_add(1) >= next
    }

    pub fn awaits_keys(&self) -> bool {
        self.asked_ms.is_some()
    }

    pub fn new_sharing(&mut self) -> SharingNumber {
        let mut numbers =
            (1..=u8::MAX).map(|step| SharingNumber(self.last_number.wrapping_add(step)));
        let number =
            (numbers.find(|it| !self.sharings.contains(it))).expect("a line has few sharings");
        self.last_number = number.0;
        self.sharings.push(number);
        number
    }

    fn outdate_keys(&mut self) {
        self.is_outdated = true;
    }

    fn has_keys(&self, now_ms: u64) -> bool {
        !self.is_outdated && (self.answered).is_some_and(|(at_ms, _)| now_ms < at_ms + KEYS_LAST_MS)
    }

    /// Whether the replica has shown that it is there, and makes the phone wait for its keys.
    fn is_queued(&self) -> bool {
        (self.asked_ms).is_some_and(|asked_ms| self.connection.heard_ms >= asked_ms)
    }

    /// Whether its keys take so long that another replica should be tried too.
    fn is_slow(&self, reading: &Reading) -> bool {
        let BufferedConnection {
            heard_ms,
            excused_ms,
            ..
        } = self.connection;
        let Some(asked_ms) = self.asked_ms.filter(|_| !self.has_keys(reading.now_ms())) else {
            return false;
        };
        let since_ms = asked_ms.max(excused_ms);
        let slow_ms = match (self.connection.is_excused(), heard_ms) {
            (true, _) => asked_ms + PROMPT_MS,
            (false, 0) => since_ms + HEAD_START_MS,
            (false, _) if self.may_queue && self.answered.is_none() => since_ms + ENTRY_MS,
            (false, _) => heard_ms.clamp(since_ms, since_ms + PROMPT_MS) + PROMPT_MS,
        };
        reading.clock.has_come(slow_ms)
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        if self.upload.is_some() || self.asked_ms.is_some() {
            self.connection.abandon();
        }
    }
}

impl Lines {
    pub fn new() -> Self {
        Self {
            open: BTreeMap::new(),
            dials: 0,
            redials: REDIALS,
            pipe: Pipe::default(),
            crowd: Crowd::default(),
            unreached: BTreeSet::new(),
            full: BTreeSet::new(),
            dialled_ms: 0,
            quickest_ms: u64::MAX,
            crawled_ms: BTreeMap::new(),
            timeouts: 0,
            unanswered: 0,
            holders: None,
            uploads: 0,
            left_uploads: 0,
            is_seeking: false,
        }
    }

    fn with_room(&self, relay: RelayId) -> Option<(LineId, &Line)> {
        let mut lines = self.open.iter().map(|(id, line)| (*id, line));
        lines
            .find(|(id, line)| id.0 == relay && line.sharings.len() + SPARE_SHARINGS < MAX_SHARINGS)
    }

    /// Whether its keys are slow to come, or it may not be dialled yet.
    pub fn is_slow(&self, reading: &Reading, relay: RelayId) -> bool {
        match self.with_room(relay) {
            Some((_, line)) => line.is_slow(reading),
            None => !self.may_dial(reading, relay),
        }
    }

    pub fn end_sharing(&mut self, id: LineId, sharing: SharingNumber) {
        let Some(line) = self.open.get_mut(&id) else {
            return;
        };
        line.sharings.retain(|it| *it != sharing);
        line.send(&Request::End { sharing });
        if line.upload.as_ref().is_some_and(|it| it.sharing == sharing) {
            match line.sharings.is_empty() {
                true => drop(self.open.remove(&id)),
                false => line.upload = None,
            }
        }
    }

    /// How many replicas make the phone wait.
    pub fn queues(&self) -> usize {
        self.queued().len()
    }

    fn queued(&self) -> BTreeSet<RelayId> {
        let queued = self.open.iter().filter(|(_, line)| line.is_queued());
        queued.map(|(id, _)| id.0).collect()
    }

    /// Whether no replica has answered yet, and one is about to.
    pub fn await_first_keys(&self, reading: &Reading) -> bool {
        self.open.values().all(|it| it.answered.is_none())
            && (self.crowd.lasts(reading)
                || (self.open.values()).any(|it| it.is_queued() || !it.is_slow(reading)))
    }

    /// Not while more make it wait than can be faulty, since another would be no quicker. If it takes
    /// full ones to make up that number, a phone that has a place dials only as often as she would trade one.
    fn may_dial(&self, reading: &Reading, relay: RelayId) -> bool {
        let queued = self.queued();
        let is_crowded = !queued.is_empty() && queued.union(&self.full).count() > MAY_BE_FAULTY;
        let has_waited =
            || !self.open.is_empty() && reading.clock.has_come(self.dialled_ms + HELD_MS);
        let is_fresh = |it: &Line| {
            let dialled_ms = it.asked_ms.filter(|_| it.answered.is_none());
            dialled_ms.is_some_and(|ms| !reading.clock.has_come(ms + ENTRY_MS))
        };
        let spares_upload = || {
            self.holders.is_some_and(|it| it.contains(&relay))
                && (self.open.values()).all(|it| it.answered.is_some() && it.upload.is_none())
        };
        queued.len() <= MAY_BE_FAULTY
            && (self.may_probe(reading) || spares_upload())
            && !(self.crowd.was_lately(reading) && self.open.values().any(is_fresh))
            && (!self.crowd.holds(reading) || has_waited())
            && (!is_crowded || reading.clock.has_come(self.dialled_ms + UNREACHED_MS))
            && (!self.unreached.contains(&relay) || reading.clock.has_come(self.redials.at_ms))
    }

    /// The replicas that say that they have this page.
    pub fn witnesses(&self, reading: &Reading, page: u64) -> impl Iterator<Item = RelayId> {
        let has = move |it: &Line| it.next > page && reading.clock.has_come(it.heeded_ms);
        (self.open.iter()).filter_map(move |(id, line)| has(line).then_some(id.0))
    }

    /// Whether it has just said that it lacks this page, which another says it has.
    pub fn is_behind(&self, reading: &Reading, relay: RelayId, page: u64) -> bool {
        let lacks = |it: &Line| it.has_keys(reading.now_ms()) && it.next <= page;
        self.with_room(relay).is_some_and(|(_, line)| lacks(line))
            && self.witnesses(reading, page).next().is_some()
    }

    /// If the replicas' own answers show that no `shares` of them can serve the newest page, those
    /// that have answered, each with its next page. A replica that is slow counts as able while any of them hears it.
    /// A pair is never asked directly, so it takes a replica that has the page and hears another.
    /// A majority must have answered or be out of reach, or for a pair more than can be faulty.
    pub fn lone_holders(
        &self,
        reading: &Reading,
        replicas: &[RelayId],
        teams: Teams,
    ) -> Vec<(RelayId, u64)> {
        let shares = teams.size();
        let lines =
            (self.open.iter()).filter(|(id, it)| it.answered.is_some() && replicas.contains(&id.0));
        let lines = BTreeMap::from_iter(lines.map(|(id, line)| (id.0, line)));
        let end = lines.values().map(|it| it.next).max();
        let is_heard = |relay| lines.values().any(|it| it.key_of(relay).is_some());
        let is_able = |relay: &&RelayId| match lines.get(relay) {
            Some(line) => line.is_current || Some(line.next) == end,
            None if self.unreached.contains(relay) => false,
            None => is_heard(**relay) || !self.is_slow(reading, **relay),
        };
        let is_out_of_reach = |relay: &&RelayId| match self.with_room(**relay) {
            _ if lines.contains_key(relay) || self.full.contains(relay) => false,
            Some((_, line)) if line.connection.heard_ms > 0 => false,
            Some((_, line)) if line.is_slow(reading) => true,
            _ => self.unreached.contains(relay),
        };
        let enough = shares.max((replicas.len() / 2).min(MAY_BE_FAULTY) + 1);
        let is_stranded = lines.len() + replicas.iter().filter(is_out_of_reach).count() >= enough
            && match teams {
                Teams::Pairs => {
                    (lines.iter()).all(|(id, it)| it.keys.len() < shares || !is_able(&id))
                }
                Teams::Majorities(_) => {
                    lines.values().all(|it| it.keys.len() < shares)
                        && replicas.iter().filter(is_able).count() < shares
                }
            };
        let holders = lines.iter().filter(|_| is_stranded);
        holders.map(|(relay, line)| (*relay, line.next)).collect()
    }

    /// What the quickest replica took to give its keys. One that dawdles on purpose is overtaken.
    pub fn path_ms(&self) -> u64 {
        let answered = self.open.values().filter_map(|it| it.answered);
        answered.map(|(_, took_ms)| took_ms).min().unwrap_or(0)
    }

    /// Whether every replica that has answered dated that as the phone would have.
    pub fn bear_out_clock(&self, reading: &Reading) -> bool {
        let ahead_ms = reading.now_ms() as i64 - reading.federation_ms() as i64;
        let mut answered = self.open.values().filter(|it| it.answered.is_some());
        answered.all(|line| {
            (line.connection.lead).is_some_and(|it| (it.least_ms..=it.most_ms).contains(&ahead_ms))
        })
    }

    /// Keeps a majority asked for their keys, which come with their newest page. Any saved page is on one of them.
    pub fn watch(&mut self, reading: &mut Reading) {
        let (now_ms, mut asked) = (reading.now_ms(), BTreeSet::new());
        self.is_seeking = true;
        for (id, line) in &mut self.open {
            line.used_ms = now_ms;
            if (line.answered)
                .is_some_and(|(at_ms, _)| reading.clock.has_come(at_ms + ASK_EVERY_MS))
            {
                line.ask_for_keys(now_ms);
            }
            let counts = (line.asked_ms).is_none_or(|ms| !reading.clock.has_come(ms + PROMPT_MS));
            asked.extend(counts.then_some(id.0));
        }
        let replicas = reading.replicas();
        for source in &replicas {
            if let Source::Relay(relay) = *source
                && asked.len() <= replicas.len() / 2
                && self.open.keys().all(|it| it.0 != relay)
                && (self.open.values()).all(|it| it.answered.is_some() || it.is_slow(reading))
                && reading.clock.has_come(reading.order.record(*source).1)
                && self.may_dial(reading, relay)
            {
                self.dial(reading, relay);
                asked.insert(relay);
            }
        }
    }

    /// Whether it answers again after being out of reach. That lasts only as long as its first keys.
    pub fn is_back(&self, relay: RelayId) -> bool {
        self.with_room(relay)
            .is_some_and(|(_, line)| line.is_return)
    }

    /// Whether it offers that one's key.
    pub fn hears(&self, relay: RelayId, other: RelayId) -> bool {
        (self.with_room(relay)).is_some_and(|(_, line)| line.key_of(other).is_some())
    }

    pub fn has_line(&self, relay: RelayId) -> bool {
        self.with_room(relay).is_some()
    }

    /// Its line, if that has carried no sharing.
    pub fn unused(&self, relay: RelayId) -> Option<&Line> {
        Some(self.with_room(relay)?.1).filter(|it| it.last_number == 0)
    }

    pub fn is_unreached(&self, relay: RelayId) -> bool {
        self.unreached.contains(&relay)
    }

    /// Whether she has no line to it, and not because it is full.
    pub fn may_be_down(&self, relay: RelayId) -> bool {
        !self.has_line(relay) && !self.full.contains(&relay)
    }

    /// Whether one that has just come back offers its key.
    pub fn is_heard_after_outage(&self, relay: RelayId) -> bool {
        (self.open.values()).any(|it| it.is_return && it.key_of(relay).is_some())
    }

    pub fn dials(&self) -> u64 {
        self.dials
    }

    /// One more replica that was out of reach may be dialled at once.
    pub fn end_wait(&mut self) {
        self.redials.at_ms = 0;
    }

    /// Of those that have answered, the one that hears the most replicas.
    pub fn best_linked(&mut self) -> Option<(LineId, &mut Line)> {
        let answered = self.open.iter_mut().filter(|it| it.1.answered.is_some());
        (answered.map(|(id, line)| (*id, line))).max_by_key(|it| it.1.keys.len())
    }

    pub fn are_keys_awaited(&self) -> bool {
        self.open.values().any(Line::awaits_keys)
    }

    /// A line to `relay` that has room and fresh keys. If there is none, it sets about getting one.
    pub fn prepare(&mut self, reading: &mut Reading, relay: RelayId) -> Option<LineId> {
        let now_ms = reading.now_ms();
        let Some((id, _)) = self.with_room(relay) else {
            self.is_seeking = true;
            if self.may_dial(reading, relay) {
                self.dial(reading, relay);
            }
            return None;
        };
        let line = self.open.get_mut(&id)?;
        line.used_ms = now_ms;
        if line.has_keys(now_ms) {
            return Some(id);
        }
        self.is_seeking = true;
        line.ask_for_keys(now_ms);
        None
    }

    fn dial(&mut self, reading: &mut Reading, relay: RelayId) {
        if self.unreached.contains(&relay) {
            self.redials.note_try(reading);
        }
        (self.dials, self.dialled_ms) = (self.dials + 1, reading.now_ms());
        let (id, request) = (
            LineId(relay, self.dials),
            transport::Request::Subscription(reading.setup.bucket),
        );
        let line = Line {
            connection: (reading.connections).send_on(
                None,
                &reading.directories,
                id.source(),
                request,
            ),
            keys: Vec::new(),
            answered: None,
            is_outdated: false,
            is_return: self.unreached.contains(&relay),
            may_queue: self.unreached.contains(&relay)
                || self.open.values().all(|it| it.answered.is_none()),
            asked_ms: Some(reading.now_ms()),
            told_ms: 0,
            is_near: false,
            upload: None,
            slowest: (0, 0),
            trip_ms: u64::MAX,
            has_called: false,
            used_ms: reading.now_ms(),
            next: 0,
            directory: 0,
            is_current: false,
            heeded_ms: 0,
            replied_ms: 0,
            burst: None,
            held_back: None,
            batch: Batch::default(),
            fetches: 0,
            sharings: Vec::new(),
            last_number: 0,
            unsent: Request::Keys.encode(),
        };
        self.open.insert(id, line);
    }

    pub fn take_keys(&mut self, reading: &mut Reading, id: LineId, keys: Vec<SignedKey>) {
        if let Some(line) = self.open.get_mut(&id) {
            let now_ms = reading.now_ms();
            let took_ms =
                (line.asked_ms.take()).map_or(0, |asked_ms| now_ms - asked_ms.max(line.told_ms));
            let trips_ms = took_ms.min(now_ms - line.connection.excused_ms);
            match line.answered {
                None => self.quickest_ms = self.quickest_ms.min(trips_ms),
                Some(_) => line.trip_ms = line.trip_ms.min(trips_ms),
            }
            // A wait in the relay's queue says nothing of her link.
            if line.told_ms == 0 {
                line.slowest = line.slowest.max((trips_ms, now_ms));
            }
            (line.keys, line.answered) = (keys, Some((now_ms, took_ms)));
            (line.is_outdated, line.used_ms) = (false, now_ms);
            reading.connections.note_dial(&line.connection);
            self.full.remove(&id.0);
            line.is_return = self.unreached.remove(&id.0);
            if line.is_return {
                let lacking = (self.open.values_mut())
                    .filter(|it| !it.is_return && it.keys.iter().all(|key| key.relay != id.0));
                lacking.for_each(Line::outdate_keys);
            }
        }
    }

    /// For when one has proved to be gone. Each line is asked for them again before its next sharing.
    pub fn outdate_keys(&mut self) {
        self.open.values_mut().for_each(Line::outdate_keys);
    }

    pub fn saw_timely_page(&mut self) {
        self.redials.reset();
        (self.timeouts, self.unanswered) = (0, 0);
        // In a crowd, those that she no longer needs take other phones' places.
        let spares = self.open.values_mut().filter(|it| it.may_queue);
        spares.for_each(|it| it.used_ms = 0);
        self.crowd.leave();
        self.full.clear();
    }

    /// Hangs up, and rests the replica.
    pub fn fail(&mut self, reading: &mut Reading, id: LineId, trouble: Trouble) {
        if let Some(line) = self.open.remove(&id) {
            self.unreached.extend(line.keys.is_empty().then_some(id.0));
            match line.answered.is_none() && says_full(&line.connection, &trouble) {
                true => self.full.insert(id.0),
                false => self.full.remove(&id.0),
            };
            reading.connections.note_end(id.source(), &line.connection);
            let has_timed_out =
                matches!(&trouble, Trouble::Unreachable(it) if it.kind() == ErrorKind::TimedOut);
            // A relay too gives up on a handshake that crawls.
            let was_slow = line
                .asked_ms
                .is_some_and(|ms| reading.now_ms() > ms + PROMPT_MS);
            // A link that passes nothing, and has lost no handshake, is cut. Her upload's line outlasts that,
            // so she must be dialling when it returns.
            let is_cut =
                (self.open.values()).all(|it| Some(it.connection.heard_ms) <= line.asked_ms);
            match line.connection.heard_ms {
                _ if !has_timed_out && !was_slow => {}
                0 if is_cut && self.timeouts == 0 && self.upload().is_some() => {}
                0 => self.unanswered += 1,
                _ => self.timeouts += 1,
            }
            if line.connection.heard_ms > 0 && has_timed_out && self.upload().is_none() {
                reading.order.note_silence(id.source());
            }
            reading.blame(id.source(), trouble);
        }
    }

    /// A queue looks like a machine that lost its power just after taking the dial. So while no more may be
    /// joined, the phone keeps her best places, and trades the last for a new dial whenever it has been silent.
    fn trade_last_place(&mut self, reading: &mut Reading) {
        let queued = self.open.iter().filter(|(_, line)| line.is_queued());
        if let Some((&id, line)) = queued.max_by_key(|(id, _)| id.1)
            && self.queues() > MAY_BE_FAULTY
            && line.answered.is_none()
            && !self.crowd.lasts(reading)
            && self.may_probe(reading)
            && reading
                .clock
                .has_come(line.connection.heard_ms + UNREACHED_MS)
        {
            self.fail(reading, id, timed_out());
            // The next pass dials.
            reading.clock.has_come(reading.now_ms() + 1);
        }
    }

    /// In a crowd she needs only her best place, and each other takes one from somebody else.
    /// She keeps one that is near, in case the best is a liar's.
    fn give_up_later_places(&mut self, reading: &Reading) {
        let told = (self.open.iter()).filter(|(_, it)| it.told_ms > 0 && it.answered.is_none());
        if let Some((best, asked_ms)) = told.filter_map(|(id, it)| Some((id.1, it.asked_ms?))).min()
            && self.crowd.holds(reading)
        {
            self.open.retain(|id, it| {
                id.1 <= best
                    || it.is_near
                    || it.answered.is_some()
                    || it.asked_ms >= Some(asked_ms + HELD_MS)
            });
        }
    }

    /// Sends what the pass has asked, and closes the lines that nothing needs.
    pub fn flush(&mut self, reading: &mut Reading) {
        self.trade_last_place(reading);
        self.give_up_later_places(reading);
        self.note_crawlers(reading.now_ms());
        let is_seeking = std::mem::take(&mut self.is_seeking) || self.upload().is_some();
        self.open.retain(|id, line| {
            let stays = !line.sharings.is_empty()
                || is_seeking
                || (line.answered.is_some() && !reading.clock.has_come(line.used_ms + RECENT_MS));
            self.unreached
                .extend((!stays && line.answered.is_none()).then_some(id.0));
            stays
        });
        for line in self.open.values_mut().filter(|it| !it.unsent.is_empty()) {
            line.connection
                .send_frames(&std::mem::take(&mut line.unsent));
            reading.connections.requests += 1;
        }
    }
}
