//! The connections that carry subscriptions. Sharings at one replica use one, while it has room.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::task::{Poll, ready};

use lantern_protocol::RelayId;
use lantern_subscription::SignedKey;
use lantern_subscription::frames::{MAX_SHARINGS, Reply, Request, SharingNumber};
use lantern_subscription::wire::Frame;

use crate::buffered::BufferedConnection;
use crate::error::Trouble;
use crate::reader::backoff::Backoff;
use crate::reader::batch::Batch;
use crate::reader::connections::timed_out;
use crate::reader::reading::Reading;
use crate::transport::{self, Source};

/// What a dial has to itself before another replica is tried too.
const HEAD_START_MS: u64 = 700;
/// The same after each sign of life, and for a look-up or a proxy.
const HANDSHAKE_MS: u64 = 1500;
/// Without a sign of life, and with one. A replica that comes back must be dialled again within 10 s.
const GIVE_UP_MS: [u64; 2] = [5500, 10_000];
/// Older keys are asked for again, which also shows that the connection still works.
const KEYS_LAST_MS: u64 = 10_000;
/// How long one without a sharing is kept.
const SPARE_MS: u64 = 8000;
/// Room for those that are planned together.
const SPARE_SHARINGS: usize = 3;
/// For dials that fail, since the phone's own network may be down.
const FAILURES: Backoff = Backoff::new(3, 300, 1000);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LineId(pub RelayId, u64);

pub(super) struct Line {
    pub connection: BufferedConnection,
    /// As the replica gave them: unverified.
    pub keys: Vec<SignedKey>,
    /// When they came. `None` while they are asked for.
    keys_ms: Option<u64>,
    /// The replica was out of reach until those came.
    is_return: bool,
    asked_ms: u64,
    used_ms: u64,
    /// The page that it last said is still to come.
    pub next: u64,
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
    failures: Backoff,
    /// The replicas whose last line failed before it brought any keys.
    unreached: BTreeSet<RelayId>,
    /// Those that have answered again since a sharing was last planned.
    pub returned: Vec<RelayId>,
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

    pub fn read(&mut self, reading: &Reading) -> Poll<Result<Reply, Trouble>> {
        if let Some(reply) = self.held_back.take() {
            return Poll::Ready(Ok(reply));
        }
        let reply = self.connection.reply(reading.now_ms());
        let limit_ms = GIVE_UP_MS[usize::from(self.connection.heard_ms > 0)];
        let has_hung = self.keys_ms.is_none()
            && !self.connection.is_excused()
            && (reading.clock).has_come(self.asked_ms.max(self.connection.excused_ms) + limit_ms);
        if has_hung {
            return Poll::Ready(Err(timed_out()));
        }
        Poll::Ready(ready!(reply)?.ok_or(io::Error::from(ErrorKind::UnexpectedEof).into()))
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

    pub fn end_sharing(&mut self, sharing: SharingNumber) {
        self.sharings.retain(|it| *it != sharing);
        self.send(&Request::End { sharing });
    }

    fn outdate_keys(&mut self) {
        self.keys_ms = self.keys_ms.and(Some(0));
    }

    fn has_keys(&self, now_ms: u64) -> bool {
        self.keys_ms
            .is_some_and(|at_ms| now_ms < at_ms + KEYS_LAST_MS)
    }

    /// Whether its keys take so long that another replica should be tried too.
    fn is_slow(&self, reading: &Reading) -> bool {
        let BufferedConnection {
            heard_ms,
            excused_ms,
            ..
        } = self.connection;
        let since_ms = self.asked_ms.max(excused_ms);
        let slow_ms = match (self.connection.is_excused(), heard_ms) {
            (true, _) => self.asked_ms + HANDSHAKE_MS,
            (false, 0) => since_ms + HEAD_START_MS,
            (false, _) => heard_ms.clamp(since_ms, since_ms + HANDSHAKE_MS) + HANDSHAKE_MS,
        };
        self.keys_ms.is_none() && reading.clock.has_come(slow_ms)
    }
}

impl Lines {
    pub fn new() -> Self {
        Self {
            open: BTreeMap::new(),
            dials: 0,
            failures: FAILURES,
            unreached: BTreeSet::new(),
            returned: Vec::new(),
        }
    }

    fn with_room(&self, relay: RelayId) -> Option<(LineId, &Line)> {
        let mut lines = self.open.iter().map(|(id, line)| (*id, line));
        lines
            .find(|(id, line)| id.0 == relay && line.sharings.len() + SPARE_SHARINGS < MAX_SHARINGS)
    }

    pub fn is_slow(&self, reading: &Reading, relay: RelayId) -> bool {
        self.with_room(relay)
            .is_some_and(|(_, line)| line.is_slow(reading))
    }

    /// Whether it answers again after being out of reach. That lasts only as long as its first keys.
    pub fn is_back(&self, relay: RelayId) -> bool {
        self.with_room(relay)
            .is_some_and(|(_, line)| line.is_return)
    }

    pub fn are_keys_awaited(&self) -> bool {
        self.open.values().any(|it| it.keys_ms.is_none())
    }

    /// A line to `relay` that has room and fresh keys. If there is none, it sets about getting one.
    pub fn prepare(&mut self, reading: &mut Reading, relay: RelayId) -> Option<LineId> {
        let now_ms = reading.now_ms();
        let Some((id, _)) = self.with_room(relay) else {
            if reading.clock.has_come(self.failures.at_ms) {
                self.dial(reading, relay);
            }
            return None;
        };
        let line = self.open.get_mut(&id)?;
        line.used_ms = now_ms;
        if !line.has_keys(now_ms) && line.keys_ms.take().is_some() {
            line.asked_ms = now_ms;
            line.send(&Request::Keys);
        }
        line.keys_ms.map(|_| id)
    }

    fn dial(&mut self, reading: &mut Reading, relay: RelayId) {
        self.dials += 1;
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
            keys_ms: None,
            is_return: false,
            asked_ms: reading.now_ms(),
            used_ms: reading.now_ms(),
            next: 0,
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
            (line.keys, line.keys_ms) = (keys, Some(reading.now_ms()));
            line.used_ms = reading.now_ms();
            reading.connections.note_dial(&line.connection);
            line.is_return = self.unreached.remove(&id.0);
            self.failures.reset();
            if line.is_return {
                self.returned.push(id.0);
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

    /// Hangs up, and rests the replica.
    pub fn fail(&mut self, reading: &mut Reading, id: LineId, trouble: Trouble) {
        if let Some(line) = self.open.remove(&id) {
            self.unreached.extend(line.keys.is_empty().then_some(id.0));
            self.failures.note_try(reading);
            reading.connections.note_end(id.source(), &line.connection);
            reading.blame(id.source(), trouble);
        }
    }

    /// Sends what the pass has asked, and closes the lines that nothing needs.
    pub fn flush(&mut self, reading: &mut Reading) {
        self.open.retain(|_, line| {
            !line.sharings.is_empty()
                || line.keys_ms.is_none()
                || !reading.clock.has_come(line.used_ms + SPARE_MS)
        });
        for line in self.open.values_mut().filter(|it| !it.unsent.is_empty()) {
            line.connection
                .send_frames(&std::mem::take(&mut line.unsent));
            reading.connections.requests += 1;
        }
    }
}
