//! The rounds of the shards that this relay leads.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use lantern_protocol::{Directories, PublicKey, RelayId, Round, Shard, Stretch};
use lantern_replica::Status;
use lantern_round::{Offer, Refusal, Schedule, ToAgent};

use crate::gathering::Gathering;
use crate::output::Output;
use crate::pace::Surroundings;
use crate::turns::Turns;

/// A relay that has stood still for this long may have lost its leads unawares. Its invites would draw
/// offers away from the new leaders, so it first waits [`WARY_MS`] to hear of them.
const PAUSE_MS: u64 = 750;
const WARY_MS: u64 = 300;
/// A leader that is short of time skips no more than this in a row. What it waits for may itself be
/// waiting for a round, or be kept from ending by its other shards.
const MOST_SKIPPED_PAGES: u64 = 8;

pub(crate) struct Rounds {
    me: RelayId,
    directories: Arc<Directories>,
    started_ms: u64,
    looked_ms: u64,
    /// When it last went on after a pause.
    resumed_ms: u64,
    agents: BTreeSet<PublicKey>,
    /// For each shard that it holds.
    leads: BTreeMap<Shard, Lead>,
    open: BTreeMap<(Shard, Round), Gathering>,
    outputs: VecDeque<Output>,
}

#[derive(Default)]
struct Lead {
    turns: Turns,
    /// The last round that it began or skipped.
    begun: Option<Round>,
    /// Offers to a round that has failed are not late, and the agent's status should not say so.
    failed: Option<Round>,
    /// The first round since `begun` for which it had no time.
    skipping_since: Option<Round>,
}

impl Rounds {
    pub fn new(me: RelayId, directories: Arc<Directories>, now_ms: u64) -> Self {
        Self {
            me,
            directories,
            started_ms: now_ms,
            looked_ms: now_ms,
            resumed_ms: 0,
            agents: BTreeSet::new(),
            leads: BTreeMap::new(),
            open: BTreeMap::new(),
            outputs: VecDeque::new(),
        }
    }

    pub fn handle_directories(&mut self, directories: Arc<Directories>) {
        self.directories = directories;
    }

    /// An agent that links before an offer time still gets its invite.
    pub fn handle_linked(&mut self, agent: PublicKey, now_ms: u64) {
        self.agents.insert(agent);
        let invites = (self.open.values_mut()).filter_map(|it| it.invite(agent, now_ms));
        (self.outputs).extend(invites.map(|it| Output::Agent(agent, ToAgent::Invite(it))));
    }

    pub fn handle_unlinked(&mut self, agent: &PublicKey) {
        self.agents.remove(agent);
        (self.open.values_mut()).for_each(|it| it.stop_awaiting(agent));
    }

    pub fn handle_offer(
        &mut self,
        agent: PublicKey,
        (shard, round): (Shard, Round),
        offer: Offer,
        stretch: Stretch,
    ) {
        let outcome = match (self.open.get_mut(&(shard, round)), self.leads.get(&shard)) {
            (Some(gathering), _) => gathering.handle_offer(agent, offer),
            (None, Some(lead)) if lead.failed == Some(round) => Err(Refusal::Aborted),
            // It may have been held up here, through no fault of hers.
            (None, _) if stretch > Stretch::NONE => Err(Refusal::Overloaded),
            (None, Some(lead)) if lead.begun >= Some(round) => Err(Refusal::Late),
            (None, _) => Err(Refusal::NotInvited),
        };
        if let Err(refusal) = outcome {
            let refused = ToAgent::Refused {
                shard,
                round,
                refusal,
            };
            self.outputs.push_back(Output::Agent(agent, refused));
        }
    }

    /// The replica would not take the round's pages.
    pub fn handle_refusal(&mut self, shard: Shard, round: Round) {
        if let Some(lead) = self.leads.get_mut(&shard) {
            lead.turns.handle_loss(round);
        }
    }

    /// Returns when to call it again at the latest.
    pub fn handle_time(&mut self, surroundings: &Surroundings) -> Option<u64> {
        let now_ms = surroundings.now_ms;
        // The clock may have been set back.
        self.started_ms = self.started_ms.min(now_ms);
        let pause_ms = PAUSE_MS * surroundings.stretch.factor();
        if now_ms > std::mem::replace(&mut self.looked_ms, now_ms) + pause_ms {
            self.resumed_ms = now_ms;
        }
        let wary = self.resumed_ms..self.resumed_ms + WARY_MS;
        let mut wakes = vec![wary.end];
        (self.leads).retain(|shard, _| surroundings.replicas.contains_key(shard));
        for (&shard, status) in surroundings.replicas {
            let round = self.directories.latest().next_round(shard, now_ms);
            let schedule = Schedule::of(self.directories.latest(), shard, round);
            wakes.extend([schedule.start_ms, schedule.offer_ms]);
            if status.leader != Some(self.me) {
                let lead = self.leads.entry(shard).or_default();
                (lead.turns, lead.skipping_since) = Default::default();
            } else if status.refusal.is_none()
                && (schedule.start_ms..schedule.last_start_ms).contains(&now_ms)
                && !wary.contains(&now_ms)
                && (self.has_time(round, status, surroundings) || !self.skips(shard, round))
            {
                self.begin(shard, round, surroundings);
            }
        }
        self.advance(now_ms, surroundings.lag_ms());
        wakes.extend((self.open.values()).map(|it| it.closing_ms(surroundings.lag_ms())));
        wakes.into_iter().filter(|ms| *ms > now_ms).min()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Relays that are short of time first finish what they have, but for the round just before, or the last
    /// page if that is committed and cannot be lost. A round that is never begun costs nothing, and one
    /// that is lost costs as much as a page.
    fn has_time(&self, round: Round, status: &Status, surroundings: &Surroundings) -> bool {
        let is_recent = |other: Round| other.next() >= round;
        let page_rounds = self.directories.at(round).settings.page_rounds();
        let may_overlap = status.logged_round.is_some_and(|logged| {
            is_recent(logged)
                || status.last_round == Some(logged) && logged.0 + page_rounds >= round.0
        });
        let is_clear = surroundings.backlog_ms <= Stretch::USUAL_LAG_MS
            && self.open.keys().all(|(_, other)| is_recent(*other));
        (surroundings.stretch == Stretch::NONE || is_clear)
            && status.slow_rounds <= may_overlap.into()
    }

    /// Notes that it has no time for the round, and says whether it may leave that out.
    fn skips(&mut self, shard: Shard, round: Round) -> bool {
        let most = MOST_SKIPPED_PAGES * self.directories.at(round).settings.page_rounds();
        let lead = self.leads.entry(shard).or_default();
        lead.begun == Some(round)
            || round.0.abs_diff(lead.skipping_since.get_or_insert(round).0) < most
    }

    /// Invites the round's agents, unless that is done or the round is to have no page.
    fn begin(&mut self, shard: Shard, round: Round, surroundings: &Surroundings) {
        let (directory, now_ms) = (self.directories.at(round), surroundings.now_ms);
        let lead = self.leads.entry(shard).or_default();
        if lead.begun == Some(round) {
            return;
        }
        let pace = surroundings.pace(directory, shard, round);
        if pace.rests {
            return;
        } else if pace.skips {
            lead.begun = Some(round);
            return;
        }
        let log = (&*self.directories, &surroundings.replicas[&shard]);
        let times_ms = (self.started_ms, now_ms);
        let Some(turn) = (lead.turns).begin(log, (shard, round), pace.columns, times_ms) else {
            return;
        };
        (lead.begun, lead.skipping_since) = (Some(round), None);
        let mut gathering = Gathering::new(directory, shard, turn);
        for agent in Vec::from_iter(gathering.owners().filter(|it| self.agents.contains(it))) {
            let invite = gathering.invite(agent, now_ms).map(ToAgent::Invite);
            (self.outputs).extend(invite.map(|it| Output::Agent(agent, it)));
        }
        self.open.insert((shard, round), gathering);
    }

    fn advance(&mut self, now_ms: u64, lag_ms: u64) {
        self.open.retain(|&(shard, round), gathering| {
            let version = self.directories.at(round).version;
            let Some(ending) = gathering.advance(version, (now_ms, lag_ms)) else {
                return true;
            };
            let failure = ending.as_ref().err().copied();
            if let Some(lead) = self.leads.get_mut(&shard).filter(|_| failure.is_some()) {
                lead.failed = Some(round);
                lead.turns.handle_loss(round);
            }
            let lost = Output::lost((shard, round), Refusal::Aborted);
            self.outputs.push_back(ending.unwrap_or(lost));
            let took_ms = gathering.overdue_ms(now_ms);
            self.outputs.push_back(Output::Ended {
                shard,
                round,
                took_ms,
                failure,
            });
            false
        });
    }
}
