//! Which invites the agent answers, and when. Nothing here can see the outbox.

use std::collections::{BTreeMap, BTreeSet};

use lantern_protocol::committee::DutyError;
use lantern_protocol::planted::Flaw;
use lantern_protocol::{
    CertifiedReceipt, Directories, Directory, PublicKey, RelayId, Round, Selection, Shard,
    SignedDirectory,
};
use lantern_round::{Invite, Schedule, Task};

use crate::credit::Credit;
use crate::traffic::outage_ms;
use crate::turns::{Fate, Turn, Turns};
use crate::{Arrangement, Assignment};

/// How far the agent's clock may be from the relays' before it stops offering.
pub const CLOCK_TOLERANCE_MS: u64 = 10_000;
/// One of two helpers is honest, and has invited every agent alike. On one relay's word, an agent
/// could be drawn away from the committee that all the others offer to.
const HELPERS_NEEDED: usize = 2;
/// No lease reaches this far past a round that is running, whatever errors of the clock are tolerated.
const FALSE_ROUND_MS: u64 = 60_000;
/// A lost page is made up in a later round. Without a bound, a replica could have her upload in every one.
const MOST_OFFERS_A_PAGE: u8 = 3;
/// How often the invites that no second helper has confirmed are looked through.
const SWEEP_MS: u64 = 250;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error(transparent)]
    Duty(#[from] DutyError),
    #[error("the relay has no such role in the round")]
    WrongRole,
    #[error("the relay has already invited the agent to this round")]
    Repeated,
    #[error("the round is far from this machine's clock")]
    Untimely,
    #[error("the round is far from this machine's clock, and no other relay's is")]
    Misdated,
    #[error("the directory does not list this device")]
    NotListed,
    #[error("the layout has no channel of this organizer's")]
    NoChannel,
    #[error("the agent has made enough offers for this page")]
    TooOften,
    #[error("the relay has published none of the agent's last offers, and another invites her")]
    PassedOver,
}

pub struct Invites {
    key: PublicKey,
    shards: Vec<ShardState>,
    /// She may have answered up to this round before she started.
    lease: Round,
    pending: BTreeMap<(Shard, Round), Vec<Pending>>,
    /// When each of those is due, if it has been confirmed.
    due: BTreeSet<(u64, Shard, Round)>,
    swept_ms: u64,
    is_early: bool,
    /// The relays that have named rounds far from her clock since she last answered one.
    untimely: BTreeSet<RelayId>,
}

#[derive(Clone)]
struct ShardState {
    /// The last round that has been answered since the start.
    answered: Round,
    /// The round in which that one's page was due, and how many offers she has made for it.
    page: (Round, u8),
    /// Those of the newest receipt.
    leader: Option<RelayId>,
    newest: Option<Round>,
    /// The version under which a relay that it lists for the task last invited her.
    invited_under: u32,
    credit: Credit,
    turns: Turns,
}

struct Pending {
    task: Task,
    inviters: Vec<RelayId>,
    /// When to start on the offer, by each inviter's clock and by the agent's. In rising order.
    estimates_ms: Vec<u64>,
}

impl Pending {
    /// The lower median, which neither one relay nor the agent's own clock can make late.
    fn due_ms(&self) -> Option<u64> {
        let is_confirmed = self.inviters.len() >= HELPERS_NEEDED
            || self.leader().is_none()
            || Flaw::TrustsOneHelper.is_planted();
        is_confirmed.then(|| self.estimates_ms[(self.estimates_ms.len() - 1) / 2])
    }

    fn leader(&self) -> Option<RelayId> {
        match self.task {
            Task::Committee(duty) => Some(duty.seats.leader()),
            Task::Rota { .. } => None,
        }
    }
}

impl Invites {
    pub fn new(key: PublicKey, shards: u16, lease: Round) -> Self {
        let state = ShardState {
            answered: Round::default(),
            page: Default::default(),
            leader: None,
            newest: None,
            invited_under: 0,
            credit: Credit::default(),
            turns: Turns::default(),
        };
        Self {
            key,
            shards: vec![state; shards.into()],
            lease,
            pending: BTreeMap::new(),
            due: BTreeSet::new(),
            swept_ms: 0,
            is_early: false,
            untimely: BTreeSet::new(),
        }
    }

    /// On a thin link an offer takes long to pass, so she starts it half a round early.
    pub(crate) fn set_early(&mut self, is_early: bool) {
        self.is_early = is_early;
    }

    pub fn last_answered(&self) -> Round {
        let answered = self.shards.iter().map(|shard| shard.answered);
        answered.fold(self.lease, Round::max)
    }

    /// `from` is who the link proved it to be, and `round_trip_ms` that link's.
    pub fn handle_invite(
        &mut self,
        (from, round_trip_ms): (RelayId, u64),
        Invite { task, wait_ms }: Invite,
        directories: &Directories,
        now_ms: u64,
    ) -> Result<(), Rejection> {
        let (shard, round) = (task.shard(), task.round());
        let directory = directories.at(round);
        let state = self
            .shards
            .get(usize::from(shard.0))
            .ok_or(Rejection::WrongRole)?;
        let offer_ms = directory.offer_time_ms(shard, round);
        let round_ms = u64::from(directory.settings.round_ms);
        if offer_ms.abs_diff(now_ms) > CLOCK_TOLERANCE_MS + round_ms {
            // Her clock would be blamed for all that is wrong, so one relay's word is not enough.
            self.untimely.insert(from);
            let next_ms =
                |it| directory.offer_time_ms(shard, it) + directory.settings.page_gap_ms();
            let is_borne_out = |it| offer_ms.abs_diff(next_ms(it)) <= CLOCK_TOLERANCE_MS;
            // On a rota only the leader invites, so the second word is the shard's newest receipt.
            let is_sure = match directory.selection() {
                Selection::Committee => self.untimely.len() >= HELPERS_NEEDED,
                Selection::Rota => state.newest.is_some_and(is_borne_out),
            };
            return Err(match is_sure {
                true => Rejection::Untimely,
                false => Rejection::Misdated,
            });
        }
        let state = &mut self.shards[usize::from(shard.0)];
        if matches!(task, Task::Rota { .. })
            && state.newest < Some(round)
            && check_role(directory, &task, from).is_ok()
            && check_task(directory, &task, &self.key).is_ok()
        {
            state.turns.handle_invite(from, round);
            if (state.turns).passes_over(from, round, outage_ms(directory) / round_ms) {
                return Err(Rejection::PassedOver);
            }
        }
        // Two offers for one round would show a committee what is real. A rota's leader gets only more
        // random bytes, so there a restart costs no turn.
        let is_leased = matches!(task, Task::Committee(_)) && covers(self.lease, round, directory);
        // The third helper's invite may well come after the offer.
        if is_leased || covers(state.answered, round, directory) {
            return Ok(());
        }
        if state.page == (directory.page_due(shard, round), MOST_OFFERS_A_PAGE) {
            return Err(Rejection::TooOften);
        }
        let rivals = self
            .pending
            .get(&(shard, round))
            .map_or(&[][..], Vec::as_slice);
        if rivals.iter().any(|it| it.inviters.contains(&from)) {
            return Err(Rejection::Repeated);
        }
        let known = rivals.iter().position(|it| it.task == task);
        let is_caretaker = matches!(task, Task::Rota { .. })
            && state
                .caretakers(directories, shard, directory)
                .contains(&from);
        if !is_caretaker {
            check_role(directory, &task, from)?;
            self.shards[usize::from(shard.0)].invited_under = directory.version;
        }
        if known.is_none() {
            check_task(directory, &task, &self.key)?;
        }
        let lead_ms =
            Assignment::MAKING.as_millis() as u64 + u64::from(self.is_early) * round_ms / 2;
        let start = |arrival_ms: u64, trip_ms: u64| {
            arrival_ms.saturating_sub(lead_ms + trip_ms.min(round_ms / 2))
        };
        let rivals = self.pending.entry((shard, round)).or_default();
        due_ms(rivals).map(|it| self.due.remove(&(it, shard, round)));
        let place = known.unwrap_or_else(|| {
            let estimates_ms = vec![start(offer_ms, round_trip_ms / 2)];
            rivals.push(Pending {
                task,
                inviters: Vec::new(),
                estimates_ms,
            });
            rivals.len() - 1
        });
        let Pending {
            inviters,
            estimates_ms,
            ..
        } = &mut rivals[place];
        inviters.push(from);
        estimates_ms.push(start(
            now_ms + u64::from(wait_ms).min(round_ms),
            round_trip_ms,
        ));
        estimates_ms.sort_unstable();
        self.due.extend(due_ms(rivals).map(|it| (it, shard, round)));
        Ok(())
    }

    /// The link to `relay` has ended. If it led a rota, its successor may still ask for the round's offer.
    pub fn handle_loss(&mut self, relay: RelayId) {
        self.pending.retain(|&(shard, round), rivals| {
            due_ms(rivals).map(|it| self.due.remove(&(it, shard, round)));
            rivals.retain_mut(|it| {
                let is_rota = it.leader().is_none();
                it.inviters.retain(|inviter| !is_rota || *inviter != relay);
                !it.inviters.is_empty()
            });
            self.due.extend(due_ms(rivals).map(|it| (it, shard, round)));
            !rivals.is_empty()
        });
    }

    /// She has sent this offer on a rota.
    pub(crate) fn handle_turn(&mut self, (shard, round): (Shard, Round), turn: Turn) {
        (self.shards[usize::from(shard.0)].turns).handle_offer(round, turn);
    }

    /// For a receipt that has been verified. If it settles an offer on a rota, says how.
    pub fn handle_receipt(&mut self, certified: &CertifiedReceipt) -> Option<Fate> {
        let receipt = &certified.receipt;
        let state = &mut self.shards[usize::from(receipt.shard.0)];
        state.leader = receipt.seats.map(|seats| seats.leader());
        state.newest = Some(receipt.round);
        state.credit.handle_receipt(receipt);
        state.turns.handle_receipt(certified)
    }

    /// For a [`Follower::shared_round`](crate::Follower::shared_round).
    pub fn handle_shared(&mut self, shard: Shard, shared: Round) {
        (self.shards[usize::from(shard.0)].credit).handle_shared(shared);
    }

    /// When [`Self::poll`] next has something.
    pub fn next_due_ms(&self) -> Option<u64> {
        self.due.first().map(|(due_ms, ..)| *due_ms)
    }

    /// The next round to offer in now. Those that have closed are skipped.
    pub fn poll(&mut self, directories: &Directories, now_ms: u64) -> Option<Assignment> {
        let directory = directories.latest();
        if now_ms.abs_diff(self.swept_ms) >= SWEEP_MS {
            self.sweep(directory, now_ms);
        }
        loop {
            self.next_due_ms().filter(|due_ms| *due_ms <= now_ms)?;
            let (_, shard, round) = self.due.pop_first()?;
            let rivals = self.pending.remove(&(shard, round))?;
            if !is_open(directory, (shard, round), &rivals, now_ms) {
                continue;
            }
            let state = &mut self.shards[usize::from(shard.0)];
            if let Some(chosen) = state.choose(round, rivals, directory) {
                self.untimely.clear();
                let directory = directories.at(round);
                let due = directory.page_due(shard, round);
                state.page = (
                    due,
                    1 + state.page.1.min(MOST_OFFERS_A_PAGE - 1) * u8::from(state.page.0 == due),
                );
                let Some(entry) = directory.organizer_with_key(&self.key) else {
                    continue;
                };
                let lanes = match chosen.task {
                    Task::Committee(duty) if duty.directory == directory.version => {
                        duty.lanes(entry.lanes)
                    }
                    Task::Rota {
                        lanes,
                        directory: version,
                        ..
                    } if version == directory.version => lanes.min(entry.lanes),
                    _ => continue,
                };
                return Some(Assignment {
                    task: chosen.task,
                    directory: directory.clone(),
                    inviter: *chosen.inviters.last().expect("someone invited her"),
                    lanes,
                });
            }
        }
    }

    fn sweep(&mut self, directory: &Directory, now_ms: u64) {
        self.swept_ms = now_ms;
        let is_closed = |key: &_, rivals: &mut Vec<_>| !is_open(directory, *key, rivals, now_ms);
        for ((shard, round), rivals) in self.pending.extract_if(.., is_closed) {
            due_ms(&rivals).map(|it| self.due.remove(&(it, shard, round)));
        }
    }
}

impl ShardState {
    /// When a rota's shard moves to replicas that are all new, the old ones lead until those have copied
    /// the archive. Their invites count until one of the new has invited her.
    fn caretakers<'a>(
        &self,
        directories: &'a Directories,
        shard: Shard,
        directory: &Directory,
    ) -> &'a [RelayId] {
        let listed = directory.replicas(shard);
        let earlier = directories
            .iter()
            .rev()
            .skip_while(|it| it.version >= directory.version);
        let in_force = |it: &&SignedDirectory| directories.at(it.activation).version == it.version;
        (earlier
            .take_while(|it| it.version >= self.invited_under)
            .filter(in_force))
        .map(|it| it.replicas(shard))
        .find(|before| *before != listed)
        .filter(|before| before.iter().all(|it| !listed.contains(it)))
        .filter(|_| directory.selection() == Selection::Rota)
        .unwrap_or_default()
    }

    /// All agents that have heard the same choose the same.
    fn choose(
        &mut self,
        round: Round,
        rivals: Vec<Pending>,
        directory: &Directory,
    ) -> Option<Pending> {
        (!covers(self.answered, round, directory)).then_some(())?;
        let has_credit = |leader| self.credit.allows(leader, round);
        let fit = |it: &Pending| it.due_ms().is_some() && it.leader().is_none_or(has_credit);
        let preference = |it: &Pending| (it.leader() != self.leader, it.task);
        let chosen = rivals.into_iter().filter(fit).min_by_key(preference)?;
        self.answered = round;
        if let Task::Committee(duty) = chosen.task {
            self.credit.handle_offer(round, duty.seats);
        }
        Some(chosen)
    }
}

/// Whether she is done with `round`, having answered up to `last`. If that is far past it, it was taken
/// while her clock and a relay's were both ahead, and would silence her for as long as they were wrong by.
fn covers(last: Round, round: Round, directory: &Directory) -> bool {
    let reach = FALSE_ROUND_MS / u64::from(directory.settings.round_ms) + 2;
    (last.0.checked_sub(round.0)).is_some_and(|ahead| ahead <= reach)
}

fn due_ms(rivals: &[Pending]) -> Option<u64> {
    rivals.iter().filter_map(Pending::due_ms).min()
}

fn is_open(
    directory: &Directory,
    (shard, round): (Shard, Round),
    rivals: &[Pending],
    now_ms: u64,
) -> bool {
    let schedule = Schedule::of(directory, shard, round);
    let opened_ms = now_ms.saturating_sub(schedule.last_close_ms - schedule.offer_ms);
    let is_near =
        schedule.offer_ms.abs_diff(now_ms) <= 2 * CLOCK_TOLERANCE_MS + 8 * schedule.eighth_ms;
    is_near && (rivals.iter()).any(|it| it.estimates_ms.last() > Some(&opened_ms))
}

fn check_role(directory: &SignedDirectory, task: &Task, from: RelayId) -> Result<(), Rejection> {
    let inviters = match (task, directory.selection()) {
        (Task::Committee(duty), Selection::Committee) => duty.seats.helpers(),
        (Task::Rota { shard, .. }, Selection::Rota) => directory.replicas(*shard),
        _ => &[],
    };
    inviters
        .contains(&from)
        .then_some(())
        .ok_or(Rejection::WrongRole)
}

fn check_task(directory: &SignedDirectory, task: &Task, key: &PublicKey) -> Result<(), Rejection> {
    match task {
        Task::Committee(duty) => {
            duty.check_among(directory, &directory.candidates(duty.shard, duty.round))?
        }
        Task::Rota { lanes: 0, .. } => return Err(DutyError::WrongSize.into()),
        Task::Rota {
            directory: version, ..
        } if *version == directory.version => {}
        Task::Rota { .. } => return Err(DutyError::WrongDirectory.into()),
    }
    if Arrangement::of(directory, key).awaits_layout() {
        return Err(Rejection::NoChannel);
    }
    directory
        .organizer_with_key(key)
        .map(drop)
        .ok_or(Rejection::NotListed)
}
