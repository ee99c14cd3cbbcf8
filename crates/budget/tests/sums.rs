//! Opening sums, with faults and with altered parties.

use lantern_protocol::{Budget, Directories, OrganizerId, RelayId, Round};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use lantern_audit::network::{Faults, Network, Packet, Relay, draw_noise};
use lantern_audit::{self as audit, Flaw, Plan, federation};
use lantern_budget::message::{self, Peer, Ready, Share, Step};
use lantern_budget::{Attempt, Claimant, Counter, Outgoing, Sums, Terms, shares};

/// So large that the noise has a scale of one unit, and a sum can be read.
const LOUD_EPSILON_MILLI: u32 = 2_000_000;

const PERIOD: Round = Round(800);

struct Fixture<'a> {
    network: Network<'a>,
    agents: Vec<Claimant>,
    attempt: Attempt,
    /// Every message delivered, for replaying.
    log: Vec<Packet>,
}

fn loud() -> Directories {
    federation(Budget::new(LOUD_EPSILON_MILLI), &[1; 4])
}

fn idle_agents(directories: &Directories) -> Vec<Claimant> {
    let organizers = directories.latest().organizers.iter();
    organizers.map(|o| Claimant::new(o.card.signing)).collect()
}

impl<'a> Fixture<'a> {
    /// The first instalments are 100, 200, 300 and 400.
    fn new(directories: &'a Directories) -> Self {
        let mut agents = idle_agents(directories);
        (1..)
            .zip(&mut agents)
            .for_each(|(n, agent)| agent.add(200 * n));
        Self {
            network: Network::new(directories, PERIOD, Faults::default(), 1),
            agents,
            attempt: Terms::of(directories.latest()).unwrap().attempt(PERIOD),
            log: Vec::new(),
        }
    }

    /// `tamper` sees each share on its way, and drops it by returning false.
    fn run(&mut self, steps: u32, mut tamper: impl FnMut(u32, RelayId, &mut Vec<u8>) -> bool) {
        for _ in 0..steps {
            self.network.step();
            let (directories, now_ms) = (self.network.directories, self.network.now_ms);
            for (id, agent) in (0..).zip(&mut self.agents) {
                let shares = agent.poll_shares(directories, now_ms, &mut self.network.rng);
                for (to, mut bytes) in shares.into_iter().flatten() {
                    if tamper(id, to, &mut bytes) {
                        self.network.send(Packet::Share(OrganizerId(id), to, bytes));
                    }
                }
            }
            while let Some(packet) = self.network.deliver() {
                if let Packet::Ready(from, to, bytes) = &packet {
                    self.agents[to.0 as usize].handle_relay(directories, *from, bytes, now_ms);
                }
                self.log.push(packet);
            }
        }
    }

    fn run_honestly(&mut self, steps: u32) {
        self.run(steps, |_, _, _| true);
    }

    #[track_caller]
    fn assert_running_relays_know(&self, expected: i64) {
        for relay in self.network.relays.iter().filter(|r| r.down_until_ms == 0) {
            let sum = relay.counter.sums().get(PERIOD).expect("a sum");
            assert!((sum - expected).abs() < 30, "{sum} is not about {expected}");
        }
    }

    fn relay(&mut self, seat: usize) -> &mut Relay {
        &mut self.network.relays[usize::from(self.attempt.relays[seat].0)]
    }

    /// Hands the second seat a step from the first.
    fn inject(&mut self, step: Step) -> Vec<Outgoing> {
        let (directories, now_ms) = (self.network.directories, self.network.now_ms);
        let (from, attempt) = (self.attempt.relays[0], self.attempt.start);
        let bytes = message::encode(&Peer::Step { attempt, step });
        (self.relay(1).counter).handle_relay(directories, from, &bytes, now_ms)
    }

    fn checks_of_first_seat(&self) -> Vec<(OrganizerId, Vec<u8>)> {
        let checks = self.log.iter().find_map(|packet| match packet {
            Packet::Peer(from, _, bytes) if *from == self.attempt.relays[0] => {
                match message::decode(bytes)? {
                    Peer::Step {
                        step: Step::Checks(checks),
                        ..
                    } => Some(checks),
                    _ => None,
                }
            }
            _ => None,
        });
        checks.unwrap()
    }
}

#[test]
fn every_relay_learns_the_sum_and_agents_send_once_in_a_period() {
    let directories = loud();
    let mut fixture = Fixture::new(&directories);
    fixture.run_honestly(32);
    fixture.assert_running_relays_know(1000);
    assert_eq!(fixture.agents[3].pending(), 400);
}

#[test]
fn shares_have_the_same_sizes_and_times_with_and_without_claims() {
    let directories = federation(Budget::new(1000), &[1, 4]);
    let traces = [0, 600_000].map(|units| {
        let mut fixture = Fixture::new(&directories);
        fixture.agents = idle_agents(&directories);
        fixture.agents[1].add(units);
        let mut trace = Vec::new();
        for step in 0..200 {
            fixture.run(1, |from, to, bytes| {
                trace.push((step, from, to, bytes.len()));
                true
            });
        }
        trace
    });
    assert_eq!(traces[0].len(), 7 * 2 * 2);
    assert_eq!(traces[0], traces[1]);
}

#[test]
fn a_share_that_reaches_one_relay_is_left_out_by_both() {
    let directories = loud();
    let mut fixture = Fixture::new(&directories);
    let lost = (3, fixture.attempt.relays[1]);
    fixture.run(8, |from, to, _| (from, to) != lost);
    fixture.assert_running_relays_know(600);
}

#[test]
fn an_organizer_cannot_claim_below_zero_or_past_her_lanes() {
    let directories = loud();
    for shift in [-1000, 5000] {
        let mut fixture = Fixture::new(&directories);
        let first = fixture.attempt.relays[0];
        fixture.run(8, |from, to, bytes| {
            if (from, to) == (0, first) {
                let mut share: Share = message::decode(bytes).unwrap();
                let digit = u64::from_le_bytes(share.input[..8].try_into().unwrap());
                let digit = u64::from(shares::to_field(shift) + digit.into());
                share.input[..8].copy_from_slice(&digit.to_le_bytes());
                *bytes = message::encode(&share);
            }
            true
        });
        fixture.assert_running_relays_know(900);
    }
}

#[test]
fn claims_wait_for_the_next_pair_while_a_relay_on_duty_is_down() {
    let directories = loud();
    let mut fixture = Fixture::new(&directories);
    fixture.relay(0).down_until_ms = u64::MAX;
    fixture.run_honestly(32);
    fixture.assert_running_relays_know(1000);
}

#[test]
fn a_sum_lost_in_a_crash_is_never_counted_again() {
    let directories = loud();
    let mut fixture = Fixture::new(&directories);
    fixture.run_honestly(4);
    fixture.relay(0).down_until_ms = u64::MAX;
    fixture.run_honestly(28);
    fixture.assert_running_relays_know(500);
}

#[test]
fn an_altered_partner_cannot_open_a_sum_twice() {
    let directories = loud();
    let mut fixture = Fixture::new(&directories);
    fixture.run_honestly(6);
    let checks = fixture.checks_of_first_seat();
    assert!(fixture.inject(Step::Hello([0; 32])).is_empty());
    assert!(
        fixture
            .inject(Step::Checks(checks[1..].to_vec()))
            .is_empty()
    );
    assert!(fixture.inject(Step::Checks(checks)).is_empty());
}

#[test]
fn an_altered_partner_cannot_single_out_an_organizer() {
    let directories = loud();
    let mut fixture = Fixture::new(&directories);
    let first = fixture.attempt.relays[0];
    fixture.run(8, |from, to, _| to != first || from == 3);
    let is_part = |packet: &Packet| {
        matches!(packet, Packet::Peer(_, _, bytes)
            if matches!(message::decode(bytes), Some(Peer::Step { step: Step::Part { .. }, .. })))
    };
    assert_eq!(fixture.checks_of_first_seat().len(), 1);
    assert!(!fixture.log.iter().any(is_part));
}

#[test]
fn a_sum_announced_early_does_not_stop_the_count() {
    let directories = loud();
    let mut fixture = Fixture::new(&directories);
    let lie = message::encode(&Peer::Sums(vec![(PERIOD, 0)]));
    for relay in &mut fixture.network.relays {
        (relay.counter).handle_relay(&directories, RelayId(0), &lie, fixture.attempt.start_ms);
    }
    fixture.run_honestly(8);
    fixture.assert_running_relays_know(1000);
}

#[test]
fn an_agent_answers_only_both_relays_on_duty_and_only_once() {
    let directories = loud();
    let attempt = Terms::of(directories.latest()).unwrap().attempt(PERIOD);
    let ready = message::encode(&Ready {
        attempt: attempt.start,
    });
    let mut rng = StdRng::seed_from_u64(1);
    let mut agent = idle_agents(&directories).remove(0);
    let mut answers = |relays: &[RelayId], at_ms| {
        (relays.iter()).for_each(|from| agent.handle_relay(&directories, *from, &ready, at_ms));
        (agent.poll_shares(&directories, attempt.share_ms, &mut rng)).is_some()
    };
    let others = Vec::from_iter((0..6).map(RelayId).filter(|id| *id != attempt.relays[1]));
    assert!(!answers(&others, attempt.start_ms));
    assert!(answers(&attempt.relays, attempt.start_ms));
    assert!(!answers(&attempt.relays, attempt.share_ms));
}

#[test]
fn pairs_rotate_over_all_relays_and_never_share_a_cooperative() {
    let mut directory = lantern_protocol::Directory::clone(loud().latest());
    directory.relays[1].cooperative = directory.relays[0].cooperative.clone();
    let terms = Terms::of(&directory).unwrap();
    let pairs = (0..2000).map(|round| terms.attempt(Round(round)).relays.map(|id| id.0));
    let pairs = std::collections::BTreeSet::from_iter(pairs);
    assert!(pairs.iter().all(|[a, b]| a != b && a + b != 1));
    assert_eq!(pairs.len(), 6 * 5 - 2);
}

#[test]
fn each_relay_adds_noise_of_the_stated_scale() {
    let directories = federation(Budget::new(1000), &[1, 4]);
    let mut fixture = Fixture::new(&directories);
    fixture.agents = idle_agents(&directories);
    let mut squares = Vec::new();
    for _ in 0..1500 {
        fixture.run_honestly(32);
        fixture.log.clear();
        let (_, sum) = fixture.relay(0).counter.sums().iter().next_back().unwrap();
        squares.push((sum as f64).powi(2));
    }
    // Two Laplace samples of scale b have a standard deviation of 2b.
    let deviation = (squares.iter().sum::<f64>() / squares.len() as f64).sqrt();
    assert!((3700.0..4300.0).contains(&deviation), "{deviation}");
}

#[test]
fn mutated_messages_never_panic() {
    let directories = loud();
    let mut fixture = Fixture::new(&directories);
    fixture.run_honestly(8);
    let mut rng = StdRng::seed_from_u64(1);
    let (me, attempt) = (fixture.attempt.relays[1], fixture.attempt);
    let mut opened = 0;
    for _ in 0..3000 {
        let mut counter = Counter::new(me, Sums::default(), &mut StdRng::seed_from_u64(2));
        let mut agent = idle_agents(&directories).remove(0);
        draw_noise(&mut counter, &directories, attempt.start_ms, &mut rng);
        let mut now_ms = attempt.start_ms;
        for packet in &fixture.log {
            let (Packet::Peer(.., bytes) | Packet::Share(.., bytes) | Packet::Ready(.., bytes)) =
                packet;
            let mut bytes = bytes.clone();
            if rng.random_bool(0.1) {
                let at = rng.random_range(0..bytes.len());
                let end = bytes.len().min(at + rng.random_range(0..10));
                bytes.splice(
                    at..end,
                    vec![rng.random::<u8>() | rng.random::<u8>(); rng.random_range(0..10)],
                );
            }
            match packet {
                Packet::Share(from, to, _) if *to == me => {
                    counter.handle_agent(&directories, *from, &bytes);
                    now_ms = attempt.close_ms;
                }
                Packet::Peer(from, to, _) if *to == me => {
                    counter.handle_round(&directories, now_ms);
                    counter.handle_relay(&directories, *from, &bytes, now_ms);
                }
                Packet::Ready(from, ..) => agent.handle_relay(&directories, *from, &bytes, now_ms),
                _ => {}
            }
        }
        agent.poll_shares(&directories, attempt.share_ms, &mut rng);
        assert!(
            counter.sums().pace(directories.latest(), Round(803))
                <= directories.latest().settings.pace
        );
        opened += counter.sums().iter().count();
    }
    assert!(
        opened > 1000,
        "the mutations must leave most runs alive: {opened}"
    );
}

#[test]
fn the_audit_passes_the_product_and_catches_repeated_claims() {
    let plan = |flaw| Plan {
        epsilon_milli: 1000,
        hours: 100,
        seed: 1,
        flaw,
    };
    let report = audit::run(&plan(None));
    assert!(report.holds() && report.sums_abandoned > 0, "{report:?}");
    assert!(!audit::run(&plan(Some(Flaw::RepeatedClaims))).holds());
}

#[test]
fn noise_that_a_snapshot_may_hold_is_drawn_again() {
    let (directories, rng) = (loud(), &mut StdRng::seed_from_u64(1));
    let terms = Terms::of(directories.latest()).unwrap();
    let start_ms = |round: u64| directories.latest().settings.round_start_ms(Round(round));
    for (last_round, is_used) in [(PERIOD.0 - 1, true), (PERIOD.0 - 2, false)] {
        let mut counter = Counter::new(terms.attempt(PERIOD).relays[0], Sums::default(), rng);
        counter.handle_round(&directories, start_ms(last_round));
        draw_noise(&mut counter, &directories, start_ms(last_round), rng);
        counter.handle_round(&directories, start_ms(PERIOD.0));
        assert_eq!(counter.own_noise(PERIOD).is_some(), is_used);
        assert!(
            counter
                .wanted_noise(&directories, start_ms(PERIOD.0))
                .is_some()
        );
    }
}
