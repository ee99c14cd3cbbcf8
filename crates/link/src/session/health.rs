//! Whether the peer is alive, and whether TCP does better than QUIC.
//!
//! Both are learnt by echoes on TCP. A message that QUIC is slow to deliver starts a race, and TCP
//! wins by making prompt round trips while the message still waits. An outage or a paused peer holds
//! up both paths alike, so it moves nothing. Every wait here stretches while either end is short of
//! processor time, since pings, races and detours would only take more of it.

use std::time::{Duration, Instant};

use lantern_protocol::Stretch;

use super::window::Tally;

/// TCP gets an echo request this often, or a NAT would forget it.
const ECHO_PERIOD: Duration = Duration::from_secs(50);
/// With three round trips, more than a lost packet takes to mend.
const LEAST_TIMEOUT: Duration = Duration::from_millis(300);
/// Between TCP's trips, so that an acknowledgement which came beside the first answer is read.
const RACE_PAUSE: Duration = Duration::from_millis(60);
/// What TCP must score to win. A trip that met no queue scores half of it, and any other 1: a full
/// queue lets short echoes through where it drops long packets, and TCP's own would fare no better.
const WINNING_SCORE: u32 = 16;
const QUEUE: Duration = Duration::from_millis(10);
/// A link is never dropped sooner after an echo, in case it was this process that had stopped.
const LEAST_ANSWER_WAIT: Duration = Duration::from_secs(2);
/// With four round trips, more than TCP takes to mend a lost echo.
const LEAST_DOUBT: Duration = Duration::from_millis(500);
/// A slow peer, or a slow path such as Tor's, gets up to this many times its [`Limits`].
const MOST_TIMES: u32 = 3;

/// After how long with nothing heard the peer is asked, and after how long it is taken for dead.
#[derive(Clone, Copy)]
pub struct Limits {
    quiet: Duration,
    silent: Duration,
}

impl Limits {
    /// A laptop that wakes or moves has lost all its links, and nothing tells it so.
    pub const AGENT: Self = Self {
        quiet: Duration::from_millis(1500),
        silent: Duration::from_secs(5),
    };
    pub const RELAY: Self = Self {
        quiet: Duration::from_secs(5),
        silent: Duration::from_secs(10),
    };
}

/// What the QUIC connection looks like, while it carries messages.
#[derive(Clone, Copy)]
pub struct QuicState {
    pub round_trip: Duration,
    pub tally: Tally,
    pub oldest_flying: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Ping,
    PreferTcp,
    Dead,
}

pub struct Health {
    pub limits: Limits,
    pub stretch: Stretch,
    heard_at: Instant,
    ping: Ping,
    echo: Echo,
    echo_sent_at: Instant,
    pub tcp_round_trip: Option<Duration>,
    quickest_echo: Duration,
    pub quic_state: Option<QuicState>,
    race: Option<Race>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Echo {
    Answered,
    Owed,
    Sent,
}

#[derive(Clone, Copy)]
enum Ping {
    Sent,
    WhenQuiet,
    At(Instant),
}

struct Race {
    stream: u64,
    /// As the race began, and then halfway to the present at each answer, so that old losses fade.
    tally: Tally,
    /// When to request the next echo.
    due: Instant,
    score: u32,
}

impl Health {
    pub fn new(now: Instant, limits: Limits) -> Self {
        Self {
            limits,
            stretch: Stretch::NONE,
            heard_at: now,
            ping: Ping::Sent,
            echo: Echo::Owed,
            echo_sent_at: now,
            tcp_round_trip: None,
            quickest_echo: Duration::MAX,
            quic_state: None,
            race: None,
        }
    }

    pub fn handle_heard(&mut self, now: Instant) {
        (self.heard_at, self.ping) = (now, Ping::WhenQuiet);
    }

    pub fn request_echo(&mut self, now: Instant) {
        if self.echo == Echo::Answered {
            (self.echo, self.echo_sent_at) = (Echo::Owed, now);
        }
    }

    pub fn owes_echo(&self) -> bool {
        self.echo == Echo::Owed
    }

    pub fn take_echo(&mut self) -> bool {
        self.owes_echo().then(|| self.echo = Echo::Sent).is_some()
    }

    pub fn handle_answer(&mut self, now: Instant) {
        if self.echo != Echo::Sent {
            return;
        }
        let (took, timeout) = (now - self.echo_sent_at, self.timeout());
        (self.echo, self.tcp_round_trip) = (Echo::Answered, Some(took));
        self.quickest_echo = self.quickest_echo.min(took);
        let met_queue = took > self.quickest_echo + self.quickest_echo / 4 + QUEUE;
        let points = if met_queue { 1 } else { WINNING_SCORE / 2 };
        if let Some((race, QuicState { tally, .. })) = self.race.as_mut().zip(self.quic_state) {
            race.tally.acked = race.tally.acked.midpoint(tally.acked);
            race.tally.lost = race.tally.lost.midpoint(tally.lost);
        }
        match &mut self.race {
            Some(race) if self.echo_sent_at < race.due => {}
            Some(race) if took < timeout => {
                (race.score, race.due) = (race.score + points, now + RACE_PAUSE)
            }
            // After an outage, quinn's own next probe may be seconds away.
            Some(race) => (race.score, race.due, self.ping) = (0, now + timeout, Ping::At(now)),
            None => {}
        }
    }

    /// Call it after sending, so that a race starts with its message.
    pub fn handle_quic_state(&mut self, now: Instant, quic_state: Option<QuicState>) {
        let acked = |quic_state: Option<QuicState>| quic_state.map(|it| it.tally.acked);
        if acked(quic_state) > acked(self.quic_state) {
            self.handle_heard(now);
        }
        self.quic_state = quic_state;
        let Some((stream, tally)) = quic_state.and_then(|it| Some((it.oldest_flying?, it.tally)))
        else {
            self.race = None;
            return;
        };
        // A long message may take its time while most packets get through.
        let is_moving = |race: &Race| {
            let (acked, lost) = (tally.acked - race.tally.acked, tally.lost - race.tally.lost);
            acked >= 4 + 3 * lost
        };
        if (self.race.as_ref()).is_none_or(|race| race.stream != stream || is_moving(race)) {
            self.race = Some(Race {
                stream,
                tally,
                due: now + self.timeout(),
                score: 0,
            });
        }
    }

    pub fn poll(&mut self, now: Instant) -> Option<Verdict> {
        if self
            .race
            .as_ref()
            .is_some_and(|race| race.score >= WINNING_SCORE)
        {
            return Some(Verdict::PreferTcp);
        }
        match self.echo {
            Echo::Answered if now >= self.echo_at() => self.request_echo(now),
            Echo::Owed | Echo::Sent if now >= self.dead_at() => return Some(Verdict::Dead),
            _ => {}
        }
        self.ping_at().filter(|at| now >= *at)?;
        self.ping = Ping::Sent;
        Some(Verdict::Ping)
    }

    pub fn next_wake(&self) -> Instant {
        let at = match self.echo {
            Echo::Answered => self.echo_at(),
            Echo::Owed | Echo::Sent => self.dead_at(),
        };
        self.ping_at().map_or(at, |ping_at| ping_at.min(at))
    }

    /// When an unanswered echo is overdue, if nothing else is heard.
    pub fn doubt_at(&self) -> Option<Instant> {
        let wait = self
            .stretched(LEAST_DOUBT)
            .max(4 * self.tcp_round_trip.unwrap_or(LEAST_DOUBT));
        (self.echo != Echo::Answered).then(|| self.heard_at.max(self.echo_sent_at) + wait)
    }

    fn timeout(&self) -> Duration {
        let least = self.stretched(LEAST_TIMEOUT);
        (self.quic_state).map_or(Duration::ZERO, |it| least.max(3 * it.round_trip))
    }

    fn stretched(&self, usual: Duration) -> Duration {
        usual * self.stretch.factor() as u32
    }

    fn quiet_at(&self) -> Instant {
        self.heard_at
            + self
                .stretched(self.limits.quiet)
                .min(MOST_TIMES * self.limits.quiet)
    }

    /// A ping is cheaper than an echo, and shows the peer a new address.
    fn ping_at(&self) -> Option<Instant> {
        self.quic_state.and(match self.ping {
            Ping::Sent => None,
            Ping::WhenQuiet => Some(self.quiet_at()),
            Ping::At(at) => Some(at),
        })
    }

    fn echo_at(&self) -> Instant {
        let at = (self.quiet_at() + self.timeout()).min(self.echo_sent_at + ECHO_PERIOD);
        self.race.as_ref().map_or(at, |race| race.due.min(at))
    }

    fn dead_at(&self) -> Instant {
        let slow = 8 * self.tcp_round_trip.unwrap_or(self.limits.silent);
        let silent = slow.max(self.stretched(self.limits.silent));
        (self.heard_at + silent.min(MOST_TIMES * self.limits.silent))
            .max(self.echo_sent_at + LEAST_ANSWER_WAIT)
    }
}
