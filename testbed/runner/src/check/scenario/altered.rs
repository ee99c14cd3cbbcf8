//! A relay whose operator is a member and holds an organizer's keys tries to see an alert, and to
//! name its sender, on a federation of real processes.
//!
//! She plants columns that she can recognise, ranks whatever she can read, and counts what is ahead
//! of hers. She ignores one organizer's offers and withholds her receipts, to see if the count
//! changes. In each trial a coin picks which of two buckets gets which workload.
//!
//! In the control she can read every offer, as the one relay that once chose each page could.

use std::collections::{BTreeMap, HashSet};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use lantern_committee::Class;
use lantern_judge::record::{Comparison, Record, Tampering, View};
use lantern_notification::{Columns, Contact, Layout};
use lantern_protocol::committee::SEATS;
use lantern_protocol::{RelayId, Round, Selection, Shard};
use lantern_round::Task;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::interceptor::{Arrival, Arrivals, Fate, Interceptor, Meddling};
use super::rogue;
use super::shares::{Known, Share};
use super::view::add;
use crate::check::Options;
use crate::check::testbed::{AgentClient, MARKER, Shape, Testbed};
use crate::time::{now_ms, sleep_until_ms};

const FEWEST_TRIALS: usize = 50;
/// The organizer whom she singles out, and the one who alerts her own phone in every trial.
const SUSPECT: usize = 0;
const HER_ORGANIZER: usize = 2;

/// A name, and who sends in each of two workloads.
const PAIRINGS: [(&str, [Option<usize>; 2]); 2] = [
    ("an altered relay, one alert against none", [Some(1), None]),
    (
        "an altered relay, another organizer",
        [Some(SUSPECT), Some(1)],
    ),
];

/// Each seat is the altered one in one round of four.
const MEDDLING: Meddling = Meddling {
    ignores: |seat, agent, round| agent == SUSPECT && seat == round.0 as usize % SEATS,
    receipt: |relay, agent, _| match (relay, agent) {
        (RelayId(0), SUSPECT) => Fate::Withheld,
        _ => Fate::Sent,
    },
};

/// What she offered as an organizer: the column, and each seat's share.
type Probes = BTreeMap<(Shard, Round), (Vec<u8>, [Share; SEATS])>;

/// A bucket, with her phone in it and the one that alerts go to.
#[derive(Clone, Copy)]
struct Target {
    bucket: usize,
    her: usize,
    victim: usize,
}

struct Attacker<'a> {
    testbed: &'a Testbed,
    target: Target,
    arrivals: &'a Arrivals,
    probes: &'a Probes,
    pages: BTreeMap<u64, Vec<Vec<u8>>>,
    /// The seats whose shares she has at once.
    seats_held: usize,
    seen: HashSet<(String, Vec<u8>)>,
}

pub fn run(options: &Options, folder: &Path) -> Result<Record> {
    let trials = options.trials(PAIRINGS.len()).max(FEWEST_TRIALS);
    attack(options, folder, trials, 1)
}

pub fn control(options: &Options, folder: &Path) -> Result<Record> {
    // Only her guesses may count as catching it, and not an alert that a busy machine held up.
    let tricks = Vec::new();
    let options = &Options {
        relays: 6,
        ..options.clone()
    };
    attack(options, folder, 30, 2).map(|record| Record { tricks, ..record })
}

fn attack(options: &Options, folder: &Path, trials: usize, seats_held: usize) -> Result<Record> {
    let shape = Shape {
        relays: options.relays,
        round_ms: options.trial_round_ms as u32,
        // Pages have the same size whatever the relays and the round.
        peak: 20_000_000 / 6 * u32::from(options.relays) / options.trial_round_ms as u32,
        organizers: 3,
        members: 10 * usize::from(options.relays),
        extra_members: 0,
        phones: 0,
    };
    let mut testbed = Testbed::found(&options.plain().on(Selection::Committee), folder, shape)?;
    let interceptor = Interceptor::start(&testbed, Some(MEDDLING))?;
    testbed.start_all()?;
    let agents = [0, 1, 2].map(|organizer| AgentClient::new(&testbed, organizer));
    testbed.wait_for_keys(0..agents.len())?;
    let probes = Arc::new(Mutex::new(Probes::new()));
    let probing = interceptor.runtime.spawn(probe(&testbed, probes.clone()));
    let (targets, mut rng) = (targets(&testbed)?, ChaCha8Rng::seed_from_u64(options.seed));
    let (mut played, mut alerts, mut arrivals) = (Vec::new(), Vec::new(), Arrivals::new());
    // An hour of all shards' offers would not fit in memory.
    let is_hers = |shard: &Shard| targets.iter().any(|it| it.bucket == usize::from(shard.0));
    let mut keep_hers = || {
        let taken = interceptor.take_arrivals().into_iter();
        for (key, more) in taken.filter(|((shard, _), _)| is_hers(shard)) {
            arrivals.entry(key).or_default().extend(more);
        }
        probes.lock().retain(|(shard, _), _| is_hers(shard));
    };
    for trial in 0..trials * PAIRINGS.len() {
        let (pairing, coin) = (trial % PAIRINGS.len(), usize::from(rng.random::<bool>()));
        let start_ms = now_ms();
        for (side, sender) in PAIRINGS[pairing].1.into_iter().enumerate() {
            let Target { her, victim, .. } = targets[side ^ coin];
            for (by, to) in sender
                .map(|by| (by, victim))
                .into_iter()
                .chain([(HER_ORGANIZER, her)])
            {
                let alert = agents[by].send(&format!("{trial} {to}"), Some(&[to]), MARKER)?;
                alerts.push((pairing, by, alert.context("refused")?));
            }
        }
        sleep_until_ms(start_ms + options.trial_ms());
        played.push((pairing, coin, start_ms));
        keep_hers();
    }
    ensure!(!probing.is_finished(), "her organizer lost a link");
    sleep_until_ms(now_ms() + options.trial_ms());

    let mut comparisons = PAIRINGS.map(|(name, _)| Comparison {
        name: name.into(),
        ..Comparison::default()
    });
    let mut left_out = false;
    for (pairing, by, alert) in alerts {
        let saved = agents[by].saved(&alert)?;
        comparisons[pairing].alerts += 1;
        comparisons[pairing].alerts_published += saved;
        left_out |= saved == 0;
    }
    keep_hers();
    let probes = probes.lock().clone();
    let attacker = |target: Target| {
        anyhow::Ok(Attacker {
            testbed: &testbed,
            target,
            arrivals: &arrivals,
            probes: &probes,
            pages: testbed.columns_by_round(target.bucket)?,
            seats_held,
            seen: HashSet::new(),
        })
    };
    let mut attackers = [attacker(targets[0])?, attacker(targets[1])?];
    for (pairing, coin, start_ms) in played {
        let views = [0, 1].map(|side| attackers[side ^ coin].view(start_ms));
        comparisons[pairing].trials.push(views);
    }
    // Otherwise she would learn nothing because her probes never worked.
    for probe in ["page: her organizer's column", "page: her own alert"] {
        let mut views = comparisons.iter().flat_map(|one| one.trials.as_flattened());
        ensure!(
            views.any(|view| view.contains_key(probe)),
            "she never found {probe}"
        );
    }
    let tricks = vec![Tampering {
        what: "one seat ignores an organizer's offers".into(),
        detected: !left_out,
    }];
    Ok(Record {
        comparisons: comparisons.into(),
        tricks,
        ..testbed.stop()?
    })
}

/// Her organizer offers a column of the last class in every round, so that all alerts pass it.
fn probe(
    testbed: &Testbed,
    probes: Arc<Mutex<Probes>>,
) -> impl Future<Output = Result<()>> + use<> {
    rogue::play(
        testbed.cluster.federation().clone(),
        move |federation, _, task| {
            let Task::Committee(duty) = task else {
                return Vec::new();
            };
            let column = rogue::random_column(federation);
            let shares = rogue::shares(federation, duty, Class::LAST, &column);
            (probes.lock()).insert((duty.shard, duty.round), (column, shares.clone()));
            rogue::deal(duty, shares.map(Some))
        },
    )
}

fn targets(testbed: &Testbed) -> Result<[Target; 2]> {
    let buckets = &testbed.members.buckets;
    let targets = (0..testbed.record.replicas.len()).filter_map(|bucket| {
        let mut members = (0..buckets.len()).filter(|member| buckets[*member] == bucket);
        let (her, victim) = members.next().zip(members.next())?;
        Some(Target {
            bucket,
            her,
            victim,
        })
    });
    let targets: Vec<Target> = targets.collect();
    targets.first_chunk().copied().context("too few members")
}

impl Attacker<'_> {
    /// What she makes of the rounds of one trial, from each seat and from the pages.
    fn view(&mut self, start_ms: u64) -> View {
        let (directory, shard) = (self.testbed.directory(), Shard(self.target.bucket as u16));
        let round = |unix_ms| directory.next_round(shard, unix_ms).0;
        let mut view = View::new();
        for round in (round(start_ms)..round(start_ms + self.testbed.options.trial_ms())).map(Round)
        {
            let page = self.pages.get(&round.0).cloned().unwrap_or_default();
            self.count(&mut view, "page", round, &page);
            for seat in 0..SEATS {
                let mut lanes = Vec::new();
                for (agent, known) in self.offers(round, seat) {
                    let own = known.lanes(1, directory.settings.column_bytes.into());
                    let classes: f64 = own.iter().map(|(class, _)| f64::from(*class)).sum();
                    if self.seats_held == 1 {
                        add(
                            &mut view,
                            format!("seat {seat}: agent {agent}'s classes"),
                            classes,
                        );
                    }
                    lanes.extend(own);
                }
                lanes.sort_by_key(|(class, _)| *class);
                let ranking: Vec<_> = lanes.into_iter().map(|(_, column)| column).collect();
                self.count(&mut view, &format!("seat {seat}"), round, &ranking);
                if (MEDDLING.ignores)(seat, SUSPECT, round) {
                    self.count(&mut view, "without the suspect", round, &ranking);
                }
            }
        }
        view
    }

    /// Each organizer's offer as she knows it from this seat. What the seat ignored is left out.
    fn offers(&self, round: Round, seat: usize) -> BTreeMap<usize, Known> {
        let key = (Shard(self.target.bucket as u16), round);
        let is_held = |other: usize| (other + SEATS - seat) % SEATS < self.seats_held;
        let arrivals = self.arrivals.get(&key).map_or(&[][..], Vec::as_slice);
        let known = |agent: usize| {
            let hers = arrivals.iter().filter(|it| it.agent == agent);
            (agent, Known::of(hers.filter_map(Arrival::seated), is_held))
        };
        let mut offers = BTreeMap::from_iter(arrivals.iter().map(|it| known(it.agent)));
        let is_ignored =
            |one: &&Arrival| one.ignored && one.seated().is_some_and(|it| it.0 == seat);
        for arrival in arrivals.iter().filter(is_ignored) {
            offers.remove(&arrival.agent);
        }
        if let Some((_, shares)) = self.probes.get(&key) {
            let known = Known::of(shares.iter().cloned().enumerate(), is_held);
            offers.insert(HER_ORGANIZER + 1, known);
        }
        offers
    }

    /// How many columns are ahead of each of hers, and how many she has seen before.
    fn count(&mut self, view: &mut View, name: &str, round: Round, columns: &[Vec<u8>]) {
        let probe = self.probes.get(&(Shard(self.target.bucket as u16), round));
        for (ahead, column) in columns.iter().enumerate() {
            if probe.is_some_and(|(probe, _)| probe == column) {
                add(
                    view,
                    format!("{name}: her organizer's column"),
                    ahead as f64,
                );
            }
            if self.is_for_her(round, column) {
                add(view, format!("{name}: her own alert"), ahead as f64);
            }
            if self.seats_held == 1 && !self.seen.insert((name.into(), column.clone())) {
                add(view, format!("{name}: columns seen before"), 1.0);
            }
        }
    }

    fn is_for_her(&self, round: Round, column: &[u8]) -> bool {
        let (members, settings) = (&self.testbed.members, &self.testbed.directory().settings);
        let device = &members.devices[HER_ORGANIZER];
        let mut contact = Contact::new(members.pair(HER_ORGANIZER, self.target.her, device));
        let (time_ms, bytes) = (settings.round_start_ms(round), column.to_vec().into());
        let page = Columns::new(0, time_ms, Layout::of(settings), bytes);
        !contact
            .scan(&members.key(self.target.her), device, &page, &[])
            .is_empty()
    }
}
