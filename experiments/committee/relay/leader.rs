//! Starting one shard's rounds: finding three helpers, or moving the rota on.
//!
//! A leader seats only helpers whom the duty would reach in time, going by how long their answers took.
//! Relays that are short of processor time answer late, so rounds are then left out before any work
//! is spent on them, and those that begin can finish.

use lantern_protocol::committee::{Duty, HELPERS, Seats};
use lantern_protocol::{Directories, Directory, RelayId, Round, Selection, Shard};
use lantern_round::Schedule;

use crate::message::Ready;
use crate::pace::{Pace, Surroundings};
use crate::turns::{Turn, Turns};

/// A candidate that reaches fewer than nine tenths of the agents that the leader does has just
/// restarted or is cut off.
const REACH_TENTHS: usize = 9;
/// For this many rounds after a committee fails or crawls, its helpers come after other candidates. Nothing says
/// which was at fault, but one that spoils every round is then seldom seated.
const SUSPECT_ROUNDS: u64 = 256;

pub(crate) struct Leader {
    me: RelayId,
    shard: Shard,
    /// The last round that it began.
    begun: Option<Round>,
    probe: Option<Probe>,
    /// The last round left little time to seat its helpers, so the next starts early.
    is_hurried: bool,
    /// Its committees that have lately failed.
    failures: Vec<(Round, Seats)>,
    /// Earlier committees that are still at work. They count as failed meanwhile, or a helper that holds
    /// its messages would spoil the next rounds too before the first had expired.
    pub unfinished: Vec<(Round, Seats)>,
    pub turns: Turns,
}

pub(crate) enum Move {
    Probe(RelayId, Round),
    Seat(Duty),
    Rota(Turn),
}

struct Probe {
    round: Round,
    sent_ms: u64,
    /// When to make do with the answers so far.
    due_ms: u64,
    /// First choice first.
    answers: Vec<(RelayId, Option<Answer>)>,
}

#[derive(Clone, Copy)]
struct Answer {
    ready: Ready,
    /// The last moment at which to send it the duty. It rests on no other relay's clock.
    last_ms: u64,
}

impl Leader {
    pub fn new(me: RelayId, shard: Shard) -> Self {
        Self {
            me,
            shard,
            begun: None,
            probe: None,
            is_hurried: false,
            failures: Vec::new(),
            unfinished: Vec::new(),
            turns: Turns::default(),
        }
    }

    pub fn handle_ready(&mut self, from: RelayId, round: Round, ready: Ready, now_ms: u64) {
        let Some(probe) = self.probe.as_mut().filter(|probe| probe.round == round) else {
            return;
        };
        // The duty may take half a round trip longer than the probe did.
        let margin_ms = now_ms.saturating_sub(probe.sent_ms) / 2;
        let last_ms = (probe.sent_ms + u64::from(ready.left_ms)).saturating_sub(margin_ms);
        if let Some((_, answer)) = probe.answers.iter_mut().find(|it| it.0 == from) {
            *answer = Some(Answer { ready, last_ms });
        }
    }

    pub fn handle_failure(&mut self, round: Round, seats: Seats) {
        (self.failures).retain(|(failed, _)| round.0.abs_diff(failed.0) < SUSPECT_ROUNDS);
        self.failures.push((round, seats));
    }

    /// Call it while the replica can commit. `agents` are those linked to this relay, which has run since `started_ms`.
    pub fn handle_time(
        &mut self,
        directories: &Directories,
        surroundings: &Surroundings,
        (agents, started_ms): (usize, u64),
    ) -> Vec<Move> {
        let now_ms = surroundings.now_ms;
        let round = directories.latest().next_round(self.shard, now_ms);
        let directory = directories.at(round);
        let schedule = Schedule::of(directory, self.shard, round);
        self.is_hurried |= self.probe.take_if(|probe| probe.round != round).is_some();
        let is_done = self.begun == Some(round) && self.probe.is_none();
        if is_done || !(self.start_ms(&schedule)..schedule.last_start_ms).contains(&now_ms) {
            return Vec::new();
        }
        let pace = surroundings.pace(directory, self.shard, round);
        if pace.rests {
            return Vec::new();
        }
        let is_new = self.begun != Some(round);
        match directory.selection() {
            Selection::Rota if pace.skips || !is_new => {
                self.begun = Some(round);
                Vec::new()
            }
            Selection::Rota => {
                let log = (directories, &surroundings.replicas[&self.shard]);
                let times_ms = (started_ms, now_ms);
                let turn = (self.turns).begin(log, (self.shard, round), pace.columns, times_ms);
                self.begun = turn.map(|it| it.round).or(self.begun);
                Vec::from_iter(turn.map(Move::Rota))
            }
            Selection::Committee if is_new => {
                self.begun = Some(round);
                self.probe(directory, round, &schedule, now_ms)
            }
            Selection::Committee => {
                let duty = self.choose(directory, &schedule, (agents, pace), now_ms);
                Vec::from_iter(duty.map(Move::Seat))
            }
        }
    }

    pub fn next_wake_ms(&self, directory: &Directory, now_ms: u64) -> Option<u64> {
        let round = directory.next_round(self.shard, now_ms);
        let starts =
            [round, round.next()].map(|it| self.start_ms(&Schedule::of(directory, self.shard, it)));
        let deadlines = starts
            .into_iter()
            .chain(self.probe.as_ref().map(|it| it.due_ms));
        deadlines.filter(|deadline_ms| *deadline_ms > now_ms).min()
    }

    /// Starting early has a price: a helper that dies then more often sits on two rounds at once.
    fn start_ms(&self, schedule: &Schedule) -> u64 {
        match self.is_hurried {
            true => schedule.early_start_ms,
            false => schedule.start_ms,
        }
    }

    fn probe(
        &mut self,
        directory: &Directory,
        round: Round,
        schedule: &Schedule,
        now_ms: u64,
    ) -> Vec<Move> {
        let mut candidates = directory.candidates(self.shard, round);
        candidates.retain(|relay| directory.are_independent(self.me, *relay));
        self.probe = Some(Probe {
            round,
            sent_ms: now_ms,
            // Even a late start leaves half the time to the answers, since the duty takes no longer.
            // The first three to answer might be those that spoilt the last rounds.
            due_ms: (now_ms + schedule.eighth_ms).min(now_ms.midpoint(schedule.last_seat_ms)),
            answers: candidates.iter().map(|relay| (*relay, None)).collect(),
        });
        let probes = candidates.into_iter();
        probes.map(|relay| Move::Probe(relay, round)).collect()
    }

    fn choose(
        &mut self,
        directory: &Directory,
        schedule: &Schedule,
        (agents, pace): (usize, Pace),
        now_ms: u64,
    ) -> Option<Duty> {
        let probe = self.probe.as_ref().filter(|it| it.has_waited(now_ms))?;
        let (round, own) = (probe.round, (agents, pace.columns, schedule.eighth_ms));
        (self.failures).retain(|(failed, _)| round.0.abs_diff(failed.0) < SUSPECT_ROUNDS);
        let suspects = [&self.failures[..], &self.unfinished].concat();
        let helpers = probe.best(directory, own, &suspects, now_ms)?;
        let head_start_ms = schedule.start_ms.saturating_sub(probe.sent_ms);
        let is_tight =
            |it: &(_, Answer)| it.1.last_ms < now_ms + head_start_ms + schedule.eighth_ms;
        self.is_hurried = helpers.iter().any(is_tight);
        if self.probe.take()?.skips(pace.skips) {
            return None;
        }
        let [a, b, c] = helpers.map(|(helper, _)| helper);
        let columns = helpers.iter().map(|(_, it)| it.ready.columns);
        Some(Duty {
            shard: self.shard,
            round,
            directory: directory.version,
            seats: Seats([self.me, a, b, c]),
            columns: columns.fold(pace.columns, u16::max),
        })
    }
}

impl Probe {
    fn has_waited(&self, now_ms: u64) -> bool {
        now_ms >= self.due_ms || self.answers.iter().all(|(_, answer)| answer.is_some())
    }

    fn answered(&self) -> impl Iterator<Item = (RelayId, Answer)> {
        (self.answers.iter()).filter_map(|(relay, it)| Some((*relay, (*it)?)))
    }

    /// Whether most say so, of at least four. One candidate's word then neither skips a round nor keeps it.
    fn skips(&self, own: bool) -> bool {
        let votes = Vec::from_iter(self.answered().map(|it| it.1.ready.skips).chain([own]));
        2 * votes.iter().filter(|skips| **skips).count() > votes.len()
    }

    /// The first three that reach the agents, have not failed, keep up, and agree on the pace. Passing one over is only
    /// ever a preference: what they say of themselves may be false.
    fn best(
        &self,
        directory: &Directory,
        (agents, columns, slack_ms): (usize, u16, u64),
        suspects: &[(Round, Seats)],
        now_ms: u64,
    ) -> Option<[(RelayId, Answer); HELPERS]> {
        let can_sit =
            |it: &Answer| it.ready.columns <= directory.settings.pace && now_ms < it.last_ms;
        let mut answers = Vec::from_iter(self.answered().filter(|it| can_sit(&it.1)));
        let mut times = Vec::from_iter(answers.iter().map(|it| u64::from(it.1.ready.took_ms)));
        times.sort_unstable();
        let slow_ms = 2 * times.get(times.len() / 2)? + slack_ms;
        let enough = (agents * REACH_TENTHS).div_ceil(10);
        answers.sort_by_key(|(relay, Answer { ready, .. })| {
            let failed = suspects.iter().filter(|(_, seats)| seats.0.contains(relay));
            // The last round's committee is often at work still, with nothing amiss.
            let overdue = failed
                .clone()
                .filter(|(round, _)| round.next() < self.round);
            let unreached = enough.saturating_sub(ready.agents as usize);
            (
                unreached,
                overdue.count(),
                u64::from(ready.took_ms) > slow_ms,
                ready.columns.max(columns),
                failed.count(),
            )
        });
        answers.first_chunk().copied()
    }
}
