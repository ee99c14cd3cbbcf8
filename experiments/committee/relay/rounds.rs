//! A relay's part in every shard's rounds, as a leader, a helper or a replica that says who leads.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use lantern_committee::{Message, Seat};
use lantern_protocol::committee::{Duty, SignedDuty};
use lantern_protocol::planted::Flaw;
use lantern_protocol::{Directories, Identity, PublicKey, RelayId, Round, Selection, Shard};
use lantern_round::{Offer, Refusal, Schedule, ToAgent};
use rand::CryptoRng;

use crate::leader::{Leader, Move};
use crate::message::{Body, Ready, ToPeer};
use crate::output::Output;
use crate::pace::Surroundings;
use crate::proposals::Proposals;
use crate::rota::Rota;
use crate::seating::Seating;
use crate::sitting::{Sitting, Work};
use crate::slowness::Slowness;
use crate::throttle::Throttle;

/// Before a seat has sent anything, another can send it only a key, a hash and an abort.
const EARLY_MESSAGES: usize = 3;

/// Replicas name their leader two rounds ahead, before any leader can seat a helper. The third round
/// allows for their clocks.
const SEATING_ROUNDS: u64 = 3;

/// A relay that has stood still for this long may have lost its leads unawares. Its invites would draw
/// offers away from the new leaders, so on a rota it first waits this long to hear of them.
const PAUSE_MS: u64 = 750;
const WARY_MS: u64 = 300;

pub(crate) struct Rounds {
    me: RelayId,
    identity: Arc<Identity>,
    directories: Arc<Directories>,
    started_ms: u64,
    looked_ms: u64,
    /// When it last went on after a pause.
    resumed_ms: u64,
    agents: BTreeSet<PublicKey>,
    leaders: BTreeMap<Shard, Leader>,
    /// For each shard held, the next round and the leader, as last told to the candidates.
    named: BTreeMap<Shard, (Round, Option<RelayId>)>,
    seatings: BTreeMap<(Shard, Round), Seating>,
    proposals: Proposals,
    promises: BTreeMap<(Shard, Round), Promise>,
    sittings: BTreeMap<(Shard, Round), Sitting>,
    /// A relay sits on one committee for a shard and round, whatever leaders say.
    last_seated: BTreeMap<Shard, Round>,
    /// Offers to a round that has failed are not late: agents would take that for a thin link.
    last_failed: BTreeMap<Shard, Round>,
    slowness: Slowness,
    throttle: Throttle,
    outputs: VecDeque<Output>,
}

/// This relay has told a leader that it can help.
#[derive(Default)]
struct Promise {
    columns: u16,
    /// From seats that heard of the duty first.
    early: Vec<(RelayId, Message)>,
    /// A leader that could seat a helper too late for an offer could then deny it, and so leave it out.
    offers: BTreeMap<PublicKey, Offer>,
}

impl Rounds {
    pub fn new(
        me: RelayId,
        identity: Arc<Identity>,
        directories: Arc<Directories>,
        now_ms: u64,
    ) -> Self {
        Self {
            me,
            identity,
            directories,
            started_ms: now_ms,
            looked_ms: now_ms,
            resumed_ms: 0,
            agents: BTreeSet::new(),
            leaders: BTreeMap::new(),
            named: BTreeMap::new(),
            seatings: BTreeMap::new(),
            proposals: Proposals::default(),
            promises: BTreeMap::new(),
            sittings: BTreeMap::new(),
            last_seated: BTreeMap::new(),
            last_failed: BTreeMap::new(),
            slowness: Slowness::default(),
            throttle: Throttle::default(),
            outputs: VecDeque::new(),
        }
    }

    pub fn handle_directories(&mut self, directories: Arc<Directories>) {
        self.directories = directories;
    }

    /// An agent that links before an offer time still gets its invite.
    pub fn handle_linked(&mut self, agent: PublicKey, now_ms: u64) {
        self.agents.insert(agent);
        let invites = self
            .sittings
            .values_mut()
            .filter_map(|it| it.admit(&agent, now_ms));
        (self.outputs).extend(invites.map(|it| Output::Agent(agent, ToAgent::Invite(it))));
    }

    pub fn handle_unlinked(&mut self, agent: &PublicKey) {
        self.agents.remove(agent);
        self.sittings
            .values_mut()
            .for_each(|it| it.stop_awaiting(agent));
    }

    pub fn handle_offer(&mut self, agent: PublicKey, shard: Shard, round: Round, offer: Offer) {
        let has_sat = self.last_seated.get(&shard) >= Some(&round);
        let outcome = match self.sittings.get_mut(&(shard, round)) {
            Some(sitting) => sitting.handle_offer(&agent, offer),
            None if self.last_failed.get(&shard) == Some(&round) => Err(Refusal::Aborted),
            None if has_sat => Err(Refusal::Late),
            None => (self.promises.get_mut(&(shard, round)))
                .map(|promise| _ = promise.offers.entry(agent).or_insert(offer))
                .ok_or(Refusal::NotInvited),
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
        if let Some(leader) = self.leaders.get_mut(&shard) {
            leader.turns.handle_loss(round);
        }
    }

    /// The link to `relay` has ended, and messages may have been lost with it.
    pub fn handle_peer_down(&mut self, relay: RelayId) {
        (self.sittings.values_mut()).for_each(|it| it.handle_peer(relay, Message::Abort));
    }

    pub fn handle_peer(
        &mut self,
        from: RelayId,
        message: ToPeer,
        surroundings: &Surroundings,
        rng: &mut impl CryptoRng,
    ) {
        let (ToPeer { shard, round, body }, now_ms) = (message, surroundings.now_ms);
        let directories = self.directories.clone();
        let (directory, key) = (directories.at(round), (shard, round));
        if !is_near(&directories, key, now_ms) {
            return;
        }
        let is_replica = directory.replicas(shard).contains(&from);
        let is_this_round = |it: &SignedDuty| (it.duty.shard, it.duty.round) == key;
        match body {
            Body::Probe { directory: version } if is_replica && version == directory.version => {
                self.answer_probe(from, key, surroundings);
            }
            Body::Ready(ready) => {
                if let Some(leader) = self.leaders.get_mut(&shard) {
                    leader.handle_ready(from, round, ready, now_ms);
                }
            }
            Body::Leader(leader) if is_replica => {
                (self.seatings.entry(key).or_default()).note_leader(from, leader);
            }
            Body::Seat(signed) if is_this_round(&signed) && signed.duty.seats.leader() == from => {
                self.handle_seat(signed, now_ms, rng);
            }
            // Only a helper's word shows that a duty has a committee. A replica could sign one that has none.
            Body::Seated(signed)
                if is_this_round(&signed) && signed.duty.seats.helpers().contains(&from) =>
            {
                let is_new = self.seatings.get(&key).and_then(Seating::seated) != Some(signed.duty);
                if is_new && signed.verify(directory).is_ok() {
                    self.note_seated(signed.duty);
                }
            }
            Body::Committee(message) => {
                if let Some(sitting) = self.sittings.get_mut(&key) {
                    if let Some(leader) = sitting.find_crawling(from, now_ms) {
                        self.throttle.note_crawling(leader);
                    }
                    sitting.handle_peer(from, message);
                } else if let Some(Promise { early, .. }) = self.promises.get_mut(&key)
                    && message.may_come_first()
                    && early.iter().filter(|(sender, _)| *sender == from).count() < EARLY_MESSAGES
                {
                    early.push((from, message));
                }
            }
            Body::Chosen(pages, attestation)
                if attestation.seats.leader() == from
                    && surroundings.replicas.contains_key(&shard)
                    && attestation.verify(directory, shard, round, &pages).is_ok() =>
            {
                self.proposals.hold(key, pages, attestation);
            }
            _ => {}
        }
    }

    /// Returns when to call it again at the latest.
    pub fn handle_time(
        &mut self,
        surroundings: &Surroundings,
        rng: &mut impl CryptoRng,
    ) -> Option<u64> {
        let (now_ms, directories) = (surroundings.now_ms, self.directories.clone());
        // A clock that has been set back must not keep this relay out until it gets there again.
        self.started_ms = self.started_ms.min(now_ms);
        let far_ahead = Round(directories.latest().settings.round_at(now_ms).0 + 4);
        self.last_seated.retain(|_, round| *round < far_ahead);
        (self.throttle).handle_time(directories.latest().settings.round_at(now_ms).0);
        if now_ms > std::mem::replace(&mut self.looked_ms, now_ms) + PAUSE_MS {
            self.resumed_ms = now_ms;
        }
        let wary = self.resumed_ms..self.resumed_ms + WARY_MS;
        let is_wary =
            wary.contains(&now_ms) && directories.at_time(now_ms).selection() == Selection::Rota;
        let mut wakes = Vec::from_iter(is_wary.then_some(wary.end));
        (self.leaders).retain(|shard, _| surroundings.replicas.contains_key(shard));
        for (&shard, status) in surroundings.replicas {
            let round = directories.latest().next_round(shard, now_ms);
            self.name_leader((shard, round), status.leader);
            wakes.push(directories.latest().offer_time_ms(shard, round));
            // The last leader's committee may still be at work, and a second would stop it.
            let seated = self.seatings.get(&(shard, round)).and_then(Seating::seated);
            if let Some(leader) = self.leaders.get_mut(&shard)
                && status.leader != Some(self.me)
            {
                leader.turns = Default::default();
            }
            if status.refusal.is_some() {
                continue;
            }
            let leader = (self.leaders.entry(shard)).or_insert_with(|| Leader::new(self.me, shard));
            // The throttle takes some rounds to act, and more work now would sink what is under way.
            let mut own = self.sittings.range((shard, Round(0))..(shard, round));
            leader.unfinished = Vec::from_iter(
                own.clone()
                    .filter_map(|(key, it)| Some((key.1, it.seats()?))),
            );
            let is_behind = own.any(|(_, it)| it.is_crawling()) && !Flaw::Unthrottled.is_planted();
            let moves = match seated.is_some() || is_behind || is_wary {
                true => Vec::new(),
                false => leader.handle_time(
                    &directories,
                    surroundings,
                    (self.agents.len(), self.started_ms),
                ),
            };
            wakes.extend(leader.next_wake_ms(directories.latest(), now_ms));
            (moves.into_iter()).for_each(|next| self.make(shard, next, now_ms, rng));
        }
        (self.seatings).retain(|key, _| is_near(&directories, *key, now_ms));
        self.promises.retain(|(shard, round), _| {
            let schedule = Schedule::of(directories.latest(), *shard, *round);
            (schedule.earliest_ms()..schedule.offer_ms).contains(&now_ms)
        });
        self.sittings.retain(|(shard, round), sitting| {
            let now = (directories.at(*round).version, now_ms);
            let Some(ending) = sitting.advance(now, (&mut self.outputs, &mut self.proposals))
            else {
                wakes.extend(sitting.next_wake_ms(now_ms));
                return true;
            };
            if ending.suspects.is_none() {
                let round_ms = u64::from(directories.latest().settings.round_ms);
                (self.throttle).note_finished(ending.took_ms < round_ms * 5 / 8);
            }
            if sitting.is_helping() {
                self.slowness.note(ending.took_ms, now_ms);
            }
            self.last_failed
                .extend(ending.has_failed.then_some((*shard, *round)));
            match (self.leaders.get_mut(shard), ending.suspects) {
                (Some(leader), Some(seats)) => leader.handle_failure(*round, seats),
                (Some(leader), None) if ending.has_failed => leader.turns.handle_loss(*round),
                _ => {}
            }
            false
        });
        let would_overtake = |(shard, round)| {
            let mut earlier = self.sittings.range((shard, Round(0))..(shard, round));
            earlier.any(|(_, it)| now_ms < it.busy_until_ms())
        };
        (self.proposals).release(
            self.me,
            (&directories, surroundings),
            would_overtake,
            &mut self.outputs,
        );
        wakes.into_iter().min()
    }

    pub fn kept_up_percent(&self) -> u64 {
        self.throttle.percent()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    fn name_leader(&mut self, (shard, round): (Shard, Round), leader: Option<RelayId>) {
        let before = self.named.insert(shard, (round, leader));
        for key in [(shard, round), (shard, round.next())] {
            let is_told =
                |(next, named): (Round, _)| named == leader && [next, next.next()].contains(&key.1);
            let directory = self.directories.at(key.1);
            if before.is_some_and(is_told) || directory.selection() != Selection::Committee {
                continue;
            }
            for relay in directory.candidates(shard, key.1) {
                match relay == self.me {
                    true => (self.seatings.entry(key).or_default()).note_leader(relay, leader),
                    false => {
                        (self.outputs).push_back(Output::tell(relay, key, Body::Leader(leader)))
                    }
                }
            }
        }
    }

    fn answer_probe(
        &mut self,
        leader: RelayId,
        (shard, round): (Shard, Round),
        surroundings: &Surroundings,
    ) {
        let (directory, now_ms) = (self.directories.at(round), surroundings.now_ms);
        let schedule = Schedule::of(directory, shard, round);
        // A relay that has restarted may have sat on a round that had begun by then.
        let timely = (schedule.earliest_ms()..last_seat_ms(&schedule)).contains(&now_ms)
            && schedule.earliest_ms() >= self.started_ms;
        if !timely
            || directory.selection() != Selection::Committee
            || self.last_seated.get(&shard) >= Some(&round)
            || !directory.candidates(shard, round).contains(&self.me)
        {
            return;
        }
        let pace = surroundings.pace(directory, shard, round);
        let promise = (self.promises.entry((shard, round))).or_insert_with(|| Promise {
            columns: pace.columns,
            ..Promise::default()
        });
        let overdue_ms = self.sittings.values().map(|it| it.overdue_ms(now_ms)).max();
        let usual_ms = self.slowness.usual_ms(now_ms, directory.settings.round_ms);
        let body = Body::Ready(Ready {
            agents: self.agents.len() as u32,
            columns: promise.columns,
            took_ms: usual_ms.max(overdue_ms.unwrap_or(0)) as u32,
            left_ms: (last_seat_ms(&schedule) - now_ms) as u32,
            skips: pace.skips,
        });
        (self.outputs).push_back(Output::tell(leader, (shard, round), body));
    }

    fn handle_seat(&mut self, signed: SignedDuty, now_ms: u64, rng: &mut impl CryptoRng) {
        let (duty, directories) = (signed.duty, self.directories.clone());
        let (directory, key) = (directories.at(duty.round), (duty.shard, duty.round));
        let is_allowed = |seating: &Seating| seating.allows(&duty, directory);
        let may_sit = (self.promises.get(&key)).is_some_and(|it| duty.columns >= it.columns)
            && self.last_seated.get(&duty.shard) < Some(&duty.round)
            && duty.seats.helpers().contains(&self.me)
            && (self.seatings.get(&key).is_none_or(is_allowed)
                || Flaw::RivalCommittees.is_planted())
            && signed.verify(directory).is_ok();
        if !may_sit {
            return;
        }
        let (told, body) =
            if now_ms < last_seat_ms(&Schedule::of(directory, duty.shard, duty.round)) {
                self.sit(duty, now_ms, rng);
                if Flaw::RivalCommittees.is_planted() {
                    return;
                }
                let mut told = BTreeSet::from_iter(directory.candidates(duty.shard, duty.round));
                told.extend(directory.replicas(duty.shard));
                (told, Body::Seated(signed))
            } else {
                // The other seats need not wait for the round to expire.
                self.promises.remove(&key);
                (duty.seats.0.into(), Body::Committee(Message::Abort))
            };
        let others = told.into_iter().filter(|relay| *relay != self.me);
        (self.outputs).extend(others.map(|relay| Output::tell(relay, key, body.clone())));
    }

    fn note_seated(&mut self, duty: Duty) {
        let key = (duty.shard, duty.round);
        if self.seatings.entry(key).or_default().note_seated(duty)
            && let Some(sitting) = self.sittings.get_mut(&key)
        {
            sitting.stop_for_rival();
        }
    }

    fn make(&mut self, shard: Shard, next: Move, now_ms: u64, rng: &mut impl CryptoRng) {
        match next {
            Move::Probe(relay, round) => {
                let directory = self.directories.at(round).version;
                let probe = Output::tell(relay, (shard, round), Body::Probe { directory });
                self.outputs.push_back(probe);
            }
            Move::Seat(duty) if self.last_seated.get(&shard) >= Some(&duty.round) => {}
            Move::Seat(duty) => {
                let signed = duty.sign(&self.identity);
                let seat = |helper: &RelayId| {
                    Output::tell(*helper, (shard, duty.round), Body::Seat(signed))
                };
                self.outputs.extend(duty.seats.helpers().iter().map(seat));
                self.sit(duty, now_ms, rng);
            }
            Move::Rota(turn) => {
                let rota = Rota::new(self.directories.at(turn.round), shard, turn);
                self.last_seated.insert(shard, turn.round);
                self.begin(shard, turn.round, Work::Rota(rota.into()), now_ms);
            }
        }
    }

    fn sit(&mut self, duty: Duty, now_ms: u64, rng: &mut impl CryptoRng) {
        let Duty { shard, round, .. } = duty;
        let promise = self.promises.remove(&(shard, round)).unwrap_or_default();
        self.last_seated.insert(shard, round);
        self.note_seated(duty);
        let me = (self.me, self.identity.clone());
        let mut seat = Seat::new(self.directories.at(round), duty, me, rng);
        for (from, message) in promise.early {
            seat.handle_message(from, message);
        }
        self.begin(shard, round, Work::Seat(seat.into()), now_ms);
        for (agent, offer) in promise.offers {
            self.handle_offer(agent, shard, round, offer);
        }
    }

    fn begin(&mut self, shard: Shard, round: Round, work: Work, now_ms: u64) {
        let mut sitting = Sitting::new(
            self.directories.at(round).clone(),
            self.me,
            (shard, round),
            work,
        );
        for agent in &self.agents {
            let invite = sitting.admit(agent, now_ms).map(ToAgent::Invite);
            self.outputs
                .extend(invite.map(|invite| Output::Agent(*agent, invite)));
        }
        self.sittings.insert((shard, round), sitting);
    }
}

/// Whether the round is under way or soon will be. Nothing is kept of any other.
fn is_near(directories: &Directories, (shard, round): (Shard, Round), now_ms: u64) -> bool {
    let directory = directories.latest();
    let next = directory.next_round(shard, now_ms).0;
    shard.0 < directory.settings.shards && next.abs_diff(round.0) <= SEATING_ROUNDS
}

fn last_seat_ms(schedule: &Schedule) -> u64 {
    match Flaw::RivalCommittees.is_planted() {
        true => schedule.offer_ms,
        false => schedule.last_seat_ms,
    }
}
