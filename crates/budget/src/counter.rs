//! A relay's part in the budget: its attempts at the sums, and knowing the pace.
//!
//! Call [`Counter::handle_round`] at the start of every round and the other `handle_*` methods as
//! messages arrive, and send what they return. Any message may be lost. Between rounds,
//! supply whatever [`Counter::wanted_noise`] asks for.

use std::collections::BTreeMap;

use lantern_protocol::{Directories, OrganizerId, RelayId, Round};
use rand::rngs::StdRng;
use rand::{CryptoRng, RngExt, SeedableRng};

use crate::message::{self, Peer, Ready, Share, Step};
use crate::sum::{Effect, Sum};
use crate::{Attempt, Noise, NoiseScale, Sums, Terms};

pub struct Counter {
    me: RelayId,
    rng: StdRng,
    drawn: Option<Noise>,
    last_round: Option<Round>,
    /// This relay's attempts, kept until they end so that none begins twice.
    duties: BTreeMap<Round, Sum>,
    sums: Sums,
}

#[derive(Clone, Debug)]
pub struct Outgoing {
    pub to: Recipient,
    pub bytes: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recipient {
    Relay(RelayId),
    OtherRelays,
    Agents,
}

impl Counter {
    /// This relay's own part of the noise in a sum that is still open, which an audit's attacker knows.
    pub fn own_noise(&self, attempt: Round) -> Option<i64> {
        self.duties.get(&attempt).map(|sum| sum.noise)
    }

    /// `sums` are those saved before a restart, if any.
    pub fn new(me: RelayId, sums: Sums, rng: &mut impl CryptoRng) -> Self {
        Self {
            me,
            rng: StdRng::from_rng(rng),
            drawn: None,
            last_round: None,
            duties: BTreeMap::new(),
            sums,
        }
    }

    /// The noisy sums that this relay knows. They are public.
    pub fn sums(&self) -> &Sums {
        &self.sums
    }

    /// The scale to draw at, if no noise is ready for the next sum. A relay that has none when its
    /// attempt comes sits it out.
    pub fn wanted_noise(&self, directories: &Directories, now_ms: u64) -> Option<NoiseScale> {
        let scale = NoiseScale(Terms::of(directories.at_time(now_ms))?.noise_scale());
        (self.drawn.as_ref().map(|noise| noise.scale) != Some(scale)).then_some(scale)
    }

    pub fn handle_noise(&mut self, noise: Noise) {
        self.drawn = Some(noise);
    }

    pub fn handle_round(&mut self, directories: &Directories, now_ms: u64) -> Vec<Outgoing> {
        // Dropping a sum abandons it: its shares are gone, and nobody sends them again.
        (self.duties).retain(|start, _| Terms::open_attempt(directories, *start, now_ms).is_some());
        let mut effects = Vec::new();
        for sum in self.duties.values_mut() {
            if let Some(terms) = Terms::of(directories.at(sum.attempt.start))
                && now_ms >= sum.attempt.close_ms
            {
                let attempt = sum.attempt;
                effects.extend(
                    sum.close(&terms)
                        .into_iter()
                        .map(|effect| (attempt, effect)),
                );
            }
        }
        let round = directories.latest().settings.round_at(now_ms);
        // It may have been resumed from a snapshot, and then has used this noise in another life.
        if (self.last_round.replace(round)).is_some_and(|last| round > last.next()) {
            self.drawn = None;
        }
        if let Some((terms, attempt)) = Terms::open_attempt(directories, round, now_ms) {
            effects.extend(self.begin(&terms, attempt).map(|effect| (attempt, effect)));
        }
        self.apply(directories, effects, now_ms)
    }

    pub fn handle_agent(&mut self, directories: &Directories, from: OrganizerId, bytes: &[u8]) {
        if let Some(share) = message::decode::<Share>(bytes)
            && let Some(sum) = self.duties.get_mut(&share.attempt)
            && let Some(terms) = Terms::of(directories.at(share.attempt))
        {
            sum.handle_share(&terms, from, &share);
        }
    }

    pub fn handle_relay(
        &mut self,
        directories: &Directories,
        from: RelayId,
        bytes: &[u8],
        now_ms: u64,
    ) -> Vec<Outgoing> {
        match message::decode(bytes) {
            Some(Peer::Step { attempt, step }) => {
                let effects = self.step(directories, from, attempt, step, now_ms);
                return self.apply(directories, effects, now_ms);
            }
            Some(Peer::Sums(sums)) => self.sums.merge(directories.at_time(now_ms), sums, now_ms),
            None => {}
        }
        Vec::new()
    }

    fn step(
        &mut self,
        directories: &Directories,
        from: RelayId,
        start: Round,
        step: Step,
        now_ms: u64,
    ) -> Vec<(Attempt, Effect)> {
        let Some((terms, attempt)) = Terms::open_attempt(directories, start, now_ms)
            .filter(|(_, attempt)| from != self.me && attempt.seat(from).is_some())
        else {
            return Vec::new();
        };
        // The partner's clock may be a little ahead.
        let greeting = matches!(step, Step::Hello(_)).then(|| self.begin(&terms, attempt));
        let answer = (self.duties.get_mut(&start)).and_then(|sum| sum.handle_step(&terms, step));
        let effects = greeting.flatten().into_iter().chain(answer);
        effects.map(|effect| (attempt, effect)).collect()
    }

    /// The first attempt of a period runs even if its sum is said to be known already, or an altered
    /// relay could stop all counting by announcing sums early.
    fn begin(&mut self, terms: &Terms, attempt: Attempt) -> Option<Effect> {
        let seat = attempt.seat(self.me)?;
        let needed = attempt.start == attempt.period || self.sums.get(attempt.period).is_none();
        if !needed || self.duties.contains_key(&attempt.start) {
            return None;
        }
        let noise = (self.drawn).take_if(|noise| noise.scale.0 == terms.noise_scale())?;
        let (sum, hello) = Sum::begin(attempt, seat, noise.units, self.rng.random());
        self.duties.insert(attempt.start, sum);
        Some(hello)
    }

    fn apply(
        &mut self,
        directories: &Directories,
        effects: Vec<(Attempt, Effect)>,
        now_ms: u64,
    ) -> Vec<Outgoing> {
        let mut outgoing = Vec::new();
        for (
            Attempt {
                period,
                start,
                relays,
                ..
            },
            effect,
        ) in effects
        {
            let (to, bytes) = match effect {
                Effect::ToPartner(step) => (
                    Recipient::Relay(relays[usize::from(relays[0] == self.me)]),
                    message::encode(&Peer::Step {
                        attempt: start,
                        step,
                    }),
                ),
                Effect::InviteAgents => (
                    Recipient::Agents,
                    message::encode(&Ready { attempt: start }),
                ),
                Effect::Opened(value) => {
                    (self.sums).merge(directories.at(start), [(period, value)], now_ms);
                    let sums = Peer::Sums(self.sums.iter().collect());
                    (Recipient::OtherRelays, message::encode(&sums))
                }
            };
            outgoing.push(Outgoing { to, bytes });
        }
        outgoing
    }
}
