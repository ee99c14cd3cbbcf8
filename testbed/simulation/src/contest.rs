//! One bucket's real senders and readers, around a model of the rota.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use lantern_local_federation::founding;
use lantern_notification::{Columns, Layout};
use lantern_protocol::feed::SPAN_PAGES;
use lantern_protocol::{PageNumber, Round, Settings, Shard, SignedDirectory};
use lantern_round::Task;
use lantern_sending::{Arrangement, Handoff, Notice, Outcome, Portion, Published};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::agent::Agent;
use crate::seat::Seat;
use crate::world::START_MS;

const STEP_MS: u64 = 100;
/// From an offer to its page on a phone, and to its receipt if that is not late.
const LAG_MS: u64 = 400;
/// The links have fetched a skipped receipt so many pages later.
const RECALL_PAGES: u64 = 3;

/// The chance of each thing that can go wrong.
#[derive(Clone, Copy, Debug, Default)]
pub struct Mishaps {
    pub lost_round: f64,
    /// For each column that a lost round's leader saw, that it turns up in some later page.
    pub stray: f64,
    /// For each agent and round, that her offer is not counted.
    pub late_offer: f64,
    /// For each agent and receipt. A late one holds up those behind it.
    pub late_receipt: f64,
    pub skipped_receipt: f64,
    pub repeated_receipt: f64,
    /// A late receipt is later by up to this much.
    pub lateness_ms: u64,
    /// For each agent and round, that she has had no processor since the last, and signs as she offers.
    pub starved: f64,
}

pub struct Contest {
    pub now_ms: u64,
    pub agents: Vec<Agent>,
    pub mishaps: Mishaps,
    /// The real columns in each round's page, or `None` if the round was lost.
    pub rounds: Vec<Option<usize>>,
    /// The rounds from one of an organizer's turns to the next.
    cycle: u64,
    directory: SignedDirectory,
    pages: Vec<Columns>,
    strays: Vec<Bytes>,
    /// For each agent, the receipts that are on their way, and when they arrive.
    receipts: Vec<VecDeque<(u64, Outcome)>>,
    starved: Vec<bool>,
    rng: StdRng,
    /// It is apart, so that a seed loses the same rounds whatever the agents do.
    losses: StdRng,
}

impl Contest {
    /// Each organizer has so many lanes, so many members in the bucket, and one turn in `cycle` rounds.
    pub fn new(cycle: u64, pace: u16, organizers: &[(u16, usize)], seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let settings = Settings {
            shards: 1,
            buckets: 1,
            pace,
            ..Settings::sized_for(7, 1000)
        };
        let addresses = Vec::from_iter((0..7).map(|n| (format!("r{n}:1"), format!("r{n}:2"))));
        let lanes = Vec::from_iter(organizers.iter().map(|it| it.0));
        let keys = founding::local(settings, &addresses, &lanes, &mut rng).expect("a sound plan");
        let agent = |(id, (_, members)): (usize, &(u16, usize))| {
            Agent::new(&keys, (id, *members), START_MS, &mut rng)
        };
        Self {
            now_ms: START_MS,
            agents: organizers.iter().enumerate().map(agent).collect(),
            mishaps: Mishaps::default(),
            rounds: Vec::new(),
            cycle,
            directory: keys.directory,
            pages: Vec::new(),
            strays: Vec::new(),
            receipts: vec![VecDeque::new(); organizers.len()],
            starved: vec![false; organizers.len()],
            losses: StdRng::from_rng(&mut rng),
            rng,
        }
    }

    /// She keeps only what is on her disk, and never hears the receipts that were on their way.
    pub fn restart(&mut self, agent: usize) {
        self.agents[agent].restart(self.now_ms);
        self.receipts[agent].clear();
    }

    /// For each notification that was shown more than once: how often, and whether a phone that came back
    /// just as it was first shown lacked its text by one page.
    pub fn repeats(&self) -> Vec<(usize, bool)> {
        let mut repeats = Vec::new();
        for member in self.agents.iter().flat_map(|it| &it.members) {
            for id in BTreeSet::from_iter(member.shown.iter().map(|it| it.0)) {
                let times = member.shown.iter().filter(|it| it.0 == id).count();
                let is_near_miss = |last: usize| {
                    let is_shown = |span: u64| {
                        let pages = &self.pages[last.saturating_sub(span as usize)..=last];
                        member.first_finds(id, pages).is_some()
                    };
                    !is_shown(SPAN_PAGES) && is_shown(SPAN_PAGES + 1)
                };
                if times > 1 {
                    repeats.push((
                        times,
                        member
                            .first_finds(id, &self.pages)
                            .is_some_and(is_near_miss),
                    ));
                }
            }
        }
        repeats
    }

    pub fn run(&mut self, for_ms: u64) {
        (0..for_ms / STEP_MS).for_each(|_| self.step());
    }

    fn step(&mut self) {
        let round = self.directory.next_round(Shard(0), self.now_ms);
        self.now_ms += STEP_MS;
        let (now_ms, settings) = (self.now_ms, &self.directory.settings);
        let is_offer = self.directory.next_round(Shard(0), now_ms) != round;
        let task = Task {
            shard: Shard(0),
            round,
            directory: self.directory.version,
            lanes: settings.pace,
        };
        let take = |handoff: &Handoff| {
            let place = (Shard(0), round);
            handoff.take(
                place,
                Portion::all(Arrangement::Whole, u16::MAX),
                settings.column_bytes,
            )
        };
        let mut offered = Vec::new();
        for (nth, agent) in self.agents.iter_mut().enumerate() {
            let is_turn = (round.0 + nth as u64).is_multiple_of(self.cycle);
            let (mut plan, is_offer) = (None, is_offer && is_turn);
            if is_offer && !self.starved[nth] {
                plan = take(agent.handoff());
            }
            if is_offer || !self.starved[nth] {
                while let Some((_, it)) = self.receipts[nth].pop_front_if(|it| it.0 <= now_ms) {
                    agent.hear(Notice::Receipt(it), now_ms);
                }
                let is_racing = is_offer && self.starved[nth];
                agent.sign(now_ms - u64::from(is_racing) * STEP_MS, |handoff| {
                    plan = plan.take().or_else(|| is_racing.then(|| take(handoff))?);
                });
            }
            if is_offer {
                let plan = plan.or_else(|| self.starved[nth].then(|| take(agent.handoff()))?);
                agent.hear(Notice::Offered(task), now_ms);
                let lanes = plan.iter().flat_map(|it| &it.channels[0]);
                let counts = !self.rng.random_bool(self.mishaps.late_offer);
                offered.extend(lanes.filter(|_| counts).map(|it| it.bytes.clone()));
                self.starved[nth] = self.rng.random_bool(self.mishaps.starved);
            }
        }
        if is_offer {
            self.choose(round, offered);
        }
    }

    fn choose(&mut self, round: Round, mut offered: Vec<Bytes>) {
        let rng = &mut self.rng;
        let strays = Vec::from_iter(self.strays.extract_if(.., |_| rng.random_bool(0.2)));
        // Her own columns keep their order, and a leader can put what it likes in the places of others.
        for stray in strays {
            offered.insert(rng.random_range(0..=offered.len()), stray);
        }
        let chosen = offered
            .into_iter()
            .take(self.directory.settings.pace.into());
        if self.losses.random_bool(self.mishaps.lost_round) {
            (self.strays).extend(chosen.filter(|_| rng.random_bool(self.mishaps.stray)));
            return self.rounds.push(None);
        }
        self.publish(round, &Vec::from_iter(chosen));
    }

    fn publish(&mut self, round: Round, columns: &[Bytes]) {
        let (settings, number) = (&self.directory.settings, self.pages.len() as u64);
        let (start_ms, layout) = (settings.round_start_ms(round), Layout::of(settings));
        let page = Columns::new(number, start_ms, layout, columns.concat().into());
        for member in self.agents.iter_mut().flat_map(|it| &mut it.members) {
            member.read(page.clone(), self.now_ms + LAG_MS);
        }
        self.pages.push(page);
        self.rounds.push(Some(columns.len()));
        let receipt = Outcome {
            shard: Shard(0),
            number: PageNumber(number),
            round,
            directory: self.directory.version,
            published: Published(vec![columns.concat().into()]),
            has_fakes: false,
            checked: 0..number.saturating_sub(RECALL_PAGES),
            checked_lately: 0..number.saturating_sub(RECALL_PAGES),
        };
        let (mishaps, rng) = (self.mishaps, &mut self.rng);
        for receipts in &mut self.receipts {
            let is_late = rng.random_bool(mishaps.late_receipt);
            let late_ms = u64::from(is_late) * rng.random_range(0..=mishaps.lateness_ms);
            let copies = usize::from(!rng.random_bool(mishaps.skipped_receipt))
                + usize::from(rng.random_bool(mishaps.repeated_receipt));
            let arrival = (self.now_ms + LAG_MS + late_ms, receipt.clone());
            receipts.extend(std::iter::repeat_n(arrival, copies));
        }
    }
}
