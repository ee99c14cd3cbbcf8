//! Which invites the agent answers, and when. Nothing here can see the outbox.

use std::collections::{BTreeMap, BTreeSet};

use lantern_protocol::{
    CertifiedReceipt, Directories, Directory, PublicKey, RelayId, Round, Shard, SignedDirectory,
};
use lantern_round::{Invite, Schedule, Task};

use crate::time::CLOCK_TOLERANCE_MS;
use crate::traffic::outage_ms;
use crate::turns::{Fate, Turn, Turns};
use crate::{Arrangement, Assignment};

/// She answers no round this far past one that is running, whatever errors of the clock are tolerated.
const FALSE_ROUND_MS: u64 = 60_000;
/// A lost page is made up in a later round. Without a bound, a replica could have her upload in every one.
const MOST_OFFERS_A_PAGE: u8 = 3;
/// A replica that is [passed over](Turns::passes_over) may have come to lead. It gets so many offers of cover
/// to show that, after each of her turns with another.
const MOST_TRIALS: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error("the invite is for no lanes, or names the wrong version of the directory")]
    Malformed,
    #[error("the relay is no replica of the shard")]
    WrongRole,
    #[error("the relay has already invited the agent to this round")]
    Repeated,
    #[error("the round is far from this machine's clock")]
    Untimely,
    #[error("the round is far from this machine's clock, and no receipt bears it out")]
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
    pending: BTreeMap<(Shard, Round), Vec<Pending>>,
    /// When each of those is due.
    due: BTreeSet<(u64, Shard, Round)>,
    early_quarters: u64,
}

#[derive(Clone)]
struct ShardState {
    /// The last round that has been answered since the start.
    answered: Round,
    /// The round in which that one's page was due, and how many offers she has made for it.
    page: (Round, u8),
    /// That of the newest receipt.
    newest: Option<Round>,
    /// The last relay to invite her while it was listed as a replica.
    leader: Option<RelayId>,
    turns: Turns,
    /// Who has had each trial since her last turn, and the last such offer.
    tried: Vec<RelayId>,
    trial: Option<(Round, Turn)>,
}

struct Pending {
    task: Task,
    inviters: Vec<RelayId>,
    /// When to start on the offer, by each inviter's clock and by the agent's. In rising order.
    estimates_ms: Vec<u64>,
    is_trial: bool,
}

impl Pending {
    /// The lower median, which neither one relay nor the agent's own clock can make late.
    fn due_ms(&self) -> u64 {
        self.estimates_ms[(self.estimates_ms.len() - 1) / 2]
    }
}

impl Invites {
    pub fn new(key: PublicKey, shards: u16) -> Self {
        let state = ShardState {
            answered: Round::default(),
            page: Default::default(),
            newest: None,
            leader: None,
            turns: Turns::default(),
            tried: Vec::new(),
            trial: None,
        };
        Self {
            key,
            shards: vec![state; shards.into()],
            pending: BTreeMap::new(),
            due: BTreeSet::new(),
            early_quarters: 0,
        }
    }

    /// On a thin link an offer takes long to pass, so she starts it so many quarters of a round early.
    pub(crate) fn set_early(&mut self, quarters: u64) {
        self.early_quarters = quarters;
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
            let next_ms =
                |it| directory.offer_time_ms(shard, it) + directory.settings.page_gap_ms();
            let is_borne_out = |it| offer_ms.abs_diff(next_ms(it)) <= CLOCK_TOLERANCE_MS;
            // Only the leader invites, so the second word is the shard's newest receipt.
            return Err(match state.newest.is_some_and(is_borne_out) {
                true => Rejection::Untimely,
                false => Rejection::Misdated,
            });
        }
        let state = &mut self.shards[usize::from(shard.0)];
        let is_replica = directory.replicas(shard).contains(&from);
        let mut is_trial = false;
        if state.newest < Some(round)
            && is_replica
            && check_task(directory, &task, &self.key).is_ok()
        {
            state.turns.handle_invite(from, round);
            is_trial = (state.turns).passes_over(from, round, outage_ms(directory) / round_ms);
        }
        let rivals = self.pending.get(&(shard, round));
        if is_trial {
            if rivals.is_some()
                || state.tried.iter().filter(|it| **it == from).count() >= MOST_TRIALS
            {
                return Err(Rejection::PassedOver);
            }
            state.tried.push(from);
        } else if let Some(trial) = rivals.filter(|it| is_replica && it[0].is_trial) {
            self.due.remove(&(trial[0].due_ms(), shard, round));
            self.pending.remove(&(shard, round));
        }
        // Only since the start: a restart seals every column afresh, so a second offer is more random bytes.
        if covers(state.answered, round, directory) {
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
        if is_replica {
            state.leader = Some(from);
        } else if !(state.caretakers(directories, shard, directory)).contains(&from) {
            return Err(Rejection::WrongRole);
        }
        if known.is_none() {
            check_task(directory, &task, &self.key)?;
        }
        let lead_ms = Assignment::MAKING.as_millis() as u64 + self.early_quarters * round_ms / 4;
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
                is_trial,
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

    /// The link to `relay` has ended. If it led, its successor may still ask for the round's offer.
    pub fn handle_loss(&mut self, relay: RelayId) {
        self.pending.retain(|&(shard, round), rivals| {
            due_ms(rivals).map(|it| self.due.remove(&(it, shard, round)));
            rivals.retain_mut(|it| {
                it.inviters.retain(|inviter| *inviter != relay);
                !it.inviters.is_empty()
            });
            self.due.extend(due_ms(rivals).map(|it| (it, shard, round)));
            !rivals.is_empty()
        });
    }

    /// She has sent this offer.
    pub(crate) fn handle_turn(&mut self, (shard, round): (Shard, Round), turn: Turn) {
        (self.shards[usize::from(shard.0)].turns).handle_offer(round, turn);
    }

    /// The same for a trial, which counts as a turn only if it is published.
    pub(crate) fn handle_trial(&mut self, (shard, round): (Shard, Round), turn: Turn) {
        self.shards[usize::from(shard.0)].trial = Some((round, turn));
    }

    /// For a receipt that has been verified under the version that it names. If it settles an offer, says how.
    pub fn handle_receipt(
        &mut self,
        certified: &CertifiedReceipt,
        named: &Directory,
    ) -> Option<Fate> {
        let receipt = &certified.receipt;
        let state = &mut self.shards[usize::from(receipt.shard.0)];
        state.newest = Some(receipt.round);
        if let Some((round, trial)) = state.trial.take_if(|it| it.0 == receipt.round)
            && trial
                .hash_under(named)
                .is_some_and(|it| certified.own_offer() == Some(it))
        {
            state.turns.handle_offer(round, trial);
        }
        state.turns.handle_receipt(certified, named)
    }

    /// When [`Self::poll`] next has something.
    pub fn next_due_ms(&self) -> Option<u64> {
        self.due.first().map(|(due_ms, ..)| *due_ms)
    }

    /// The next round to offer in now. Those that have closed are skipped.
    pub fn poll(&mut self, directories: &Directories, now_ms: u64) -> Option<Assignment> {
        let directory = directories.latest();
        loop {
            self.next_due_ms().filter(|due_ms| *due_ms <= now_ms)?;
            let (_, shard, round) = self.due.pop_first()?;
            let rivals = self.pending.remove(&(shard, round))?;
            if !is_open(directory, (shard, round), &rivals, now_ms) {
                continue;
            }
            let state = &mut self.shards[usize::from(shard.0)];
            let chosen = rivals.into_iter().min_by_key(|it| it.task);
            if let Some(chosen) = chosen.filter(|_| !covers(state.answered, round, directory)) {
                let directory = directories.at(round);
                // A trial takes nothing from the leader.
                if !chosen.is_trial {
                    state.answered = round;
                    state.tried.clear();
                    let due = directory.page_due(shard, round);
                    state.page = (
                        due,
                        1 + state.page.1.min(MOST_OFFERS_A_PAGE - 1)
                            * u8::from(state.page.0 == due),
                    );
                }
                let Ok(lanes) = check_task(directory, &chosen.task, &self.key) else {
                    continue;
                };
                return Some(Assignment {
                    task: chosen.task,
                    directory: directory.clone(),
                    inviter: *chosen.inviters.last().expect("someone invited her"),
                    lanes,
                    is_trial: chosen.is_trial,
                });
            }
        }
    }
}

impl ShardState {
    /// When a shard moves to replicas that are all new, in one step or several, the old ones lead until
    /// those have copied the archive. Their invites count until one of the new has invited her.
    fn caretakers<'a>(
        &self,
        directories: &'a Directories,
        shard: Shard,
        directory: &Directory,
    ) -> &'a [RelayId] {
        let listed = directory.replicas(shard);
        if self.leader.is_some_and(|it| listed.contains(&it)) {
            return &[];
        }
        let earlier = directories
            .iter()
            .rev()
            .skip_while(|it| it.version >= directory.version);
        let in_force = |it: &&SignedDirectory| directories.at(it.activation).version == it.version;
        (earlier
            .take_while(|it| Some(it.version) >= directory.oldest_named)
            .filter(in_force))
        .map(|it| it.replicas(shard))
        .find(|before| before.iter().all(|it| !listed.contains(it)))
        .unwrap_or_default()
    }
}

/// Whether she is done with `round`, having answered up to `last`. If that is far past it, it was taken
/// while her clock and a relay's were both ahead, and would silence her for as long as they were wrong by.
fn covers(last: Round, round: Round, directory: &Directory) -> bool {
    let reach = FALSE_ROUND_MS / u64::from(directory.settings.round_ms) + 2;
    (last.0.checked_sub(round.0)).is_some_and(|ahead| ahead <= reach)
}

fn due_ms(rivals: &[Pending]) -> Option<u64> {
    rivals.iter().map(Pending::due_ms).min()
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

/// Returns how many of her lanes the task is for.
fn check_task(directory: &SignedDirectory, task: &Task, key: &PublicKey) -> Result<u16, Rejection> {
    let lanes = task.lanes;
    if lanes == 0 || task.directory != directory.version {
        return Err(Rejection::Malformed);
    }
    if Arrangement::of(directory, key).awaits_layout() {
        return Err(Rejection::NoChannel);
    }
    let entry = directory.organizer_with_key(key);
    Ok(lanes.min(entry.ok_or(Rejection::NotListed)?.lanes))
}
