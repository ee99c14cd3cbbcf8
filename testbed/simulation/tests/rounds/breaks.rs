//! Breaks 10 to 12 of journal/full-pages.md, each under the rules of release 0.3.0 and under today's.
//! Run with `--nocapture` for the figures.

use std::collections::BTreeSet;

use lantern_fake_network::Flights;
use lantern_protocol::{Bucket, OrganizerId, Round};
use lantern_relay_core::{Body, Output, ToPeer};
use lantern_simulation::{Alteration, Puppet};

use super::review::{follower, published, relays};
use super::*;

/// The organizer who is singled out, and one who is not.
const SUSPECT: usize = 0;
const OTHER: usize = 1;
/// Their pending alerts fill what the adversary's lanes leave of a page.
const PADDING: [usize; 2] = [2, 3];
const HER_ORGANIZER: usize = 7;

fn released<T>(test: impl FnOnce() -> T) -> T {
    planted::with(Flaw::RELEASE_0_3, test)
}

/// The default page of 20 columns, and her relay as the leader or a follower.
fn federation(seed: u64, relay: fn(&World) -> RelayId) -> (World, Puppet) {
    let plan = Plan {
        shards: 1,
        buckets: 1,
        pace: 20,
        lanes: [vec![2; HER_ORGANIZER], vec![16]].concat(),
        members: 12,
        conditions: Conditions::LOOPBACK,
        ..Plan::default()
    };
    let mut world = running(&plan, seed);
    let puppet = Puppet::new(relay(&world));
    world.alter(relay(&world), puppet.clone());
    world.probe_as(HER_ORGANIZER);
    (world, puppet)
}

/// A text that takes two columns.
fn send(world: &mut World, agent: usize, priority: Priority) {
    let text = noise(240, &mut StdRng::seed_from_u64(world.now_ms));
    world.agents[agent].send(&text, priority, [0], world.now_ms);
}

/// Runs until the next round's pages would be out, and returns that round.
fn play_round(world: &mut World) -> Round {
    let round = world.next_round(Shard(0));
    let end_ms = world.keys.directory.offer_time_ms(Shard(0), round) + ROUND_MS / 8;
    world.run(end_ms - world.now_ms);
    round
}

/// The leader loses two rounds, publishes one that the victims missed, and loses one more. From then on
/// it loses every round that is a multiple of ten.
fn lock_out(world: &mut World, puppet: &Puppet, victims: &[usize]) {
    while !play_round(world).0.is_multiple_of(10) {}
    let first = world.next_round(Shard(0)).0;
    let trials = (1..20).map(|nth| first - 1 + 10 * nth);
    puppet.orders().lost = trials
        .chain([first, first + 1, first + 3])
        .map(Round)
        .collect();
    for nth in 0..4 {
        (victims.iter()).for_each(|it| world.cut_off(Party::Agent(*it), nth == 2));
        play_round(world);
    }
}

/// How many of her organizer's columns were in each page that her relay has read.
fn her_view(world: &World, puppet: &Puppet) -> Vec<(Round, usize)> {
    let orders = puppet.orders();
    let seen = orders.read.iter();
    Vec::from_iter(seen.map(|it| (it.round, world.probes_in(Bucket(0), it.round, &it.pages[0]))))
}

#[test]
fn break_10_a_leader_cannot_lock_one_agent_out() {
    let run = || {
        let (mut world, puppet) = federation(1, first_leader);
        lock_out(&mut world, &puppet, &[SUSPECT]);
        let before = published(&world);
        send(&mut world, SUSPECT, Priority::Express);
        world.run(50 * ROUND_MS);
        let pages = &published(&world) - &before;
        let offered =
            BTreeSet::from_iter(world.agents[SUSPECT].offered.iter().map(|it| it.round()));
        (
            (&pages & &offered).len(),
            pages.len(),
            world.drains_within(0),
        )
    };
    assert_eq!(released(run), (0, 44, false));
    assert_eq!(run(), (45, 45, true));
}

#[test]
fn break_10_a_leader_cannot_name_a_lone_sender_by_padding_the_page() {
    let names = |seed: u64| {
        let [suspect, other] = [SUSPECT, OTHER].map(|sender| {
            let (mut world, puppet) = federation(seed, first_leader);
            lock_out(&mut world, &puppet, &[SUSPECT, PADDING[0], PADDING[1]]);
            (PADDING.into_iter()).for_each(|it| send(&mut world, it, Priority::Express));
            world.run((8 + seed) * ROUND_MS);
            send(&mut world, sender, Priority::Express);
            world.run(10 * ROUND_MS);
            her_view(&world, &puppet)
        });
        suspect != other
    };
    assert_eq!(released(|| (0..4).filter(|it| names(*it)).count()), 4);
    assert_eq!((0..4).filter(|it| names(*it)).count(), 0);
}

/// Runs until the `nth` round from now for which her relay is one of the leader's first choices.
fn await_first_choice(world: &mut World, nth: u64) {
    for _ in 0..=nth {
        loop {
            let round = play_round(world).next();
            let mut candidates = world.keys.directory.candidates(Shard(0), round);
            candidates.retain(|it| *it != first_leader(world));
            if candidates[..3].contains(&follower(world)) {
                break;
            }
        }
    }
}

/// Seats a rival for one round. Returns who was absent from its page, if it got one.
fn seat_rival(world: &mut World, puppet: &Puppet, victims: &[usize]) -> Option<Vec<usize>> {
    puppet.orders().seats_rivals = true;
    puppet.orders().victims.extend(victims);
    play_round(world);
    // The seats wait for the victims' offers.
    world.run(3 * ROUND_MS / 4);
    let (absent, directory) = (
        puppet.orders().read.last()?.absent.clone()?,
        &world.keys.directory,
    );
    let is_absent = |it: &usize| absent.includes(directory, OrganizerId(*it as u32)) == Some(true);
    Some((0..=HER_ORGANIZER).filter(is_absent).collect())
}

/// An honest relay whose word on who leads is lost, and whose word on having sat takes a quarter of a round.
#[derive(Default)]
struct Muffled(u64, Flights<Output>);

impl Alteration for Muffled {
    fn decide(&mut self, output: Output) -> Vec<Output> {
        match output {
            Output::Peer(
                _,
                ToPeer {
                    body: Body::Leader(_),
                    ..
                },
            ) => {}
            Output::Peer(
                _,
                ToPeer {
                    body: Body::Seated(_),
                    ..
                },
            ) => self.1.push(self.0 + ROUND_MS / 4, output),
            output => return vec![output],
        }
        Vec::new()
    }

    fn act(&mut self, now_ms: u64) -> Vec<Output> {
        self.0 = now_ms;
        self.1.take(now_ms, |_| true)
    }
}

#[test]
fn break_11_a_follower_cannot_choose_who_competes_by_seating_a_rival() {
    const VICTIMS: [usize; 4] = [1, 2, 4, 6];
    // Of eight tries: those in which it chose who was absent, in which it got any page, and after
    // which the shard went on publishing.
    let run = |is_muffled: bool| {
        let mut counts = [0; 3];
        for seed in 0..8 {
            let (mut world, puppet) = federation(seed, follower);
            for relay in relays(&world) {
                if is_muffled && relay != follower(&world) {
                    world.alter(relay, Muffled::default());
                }
            }
            await_first_choice(&mut world, 2 + seed);
            let absent = seat_rival(&mut world, &puppet, &VICTIMS);
            counts[0] += usize::from(absent == Some(VICTIMS.into()));
            counts[1] += usize::from(absent.is_some());
            puppet.orders().victims.clear();
            world.run(6 * ROUND_MS);
            counts[2] += usize::from(
                published(&world).last() >= Some(&Round(world.next_round(Shard(0)).0 - 3)),
            );
        }
        counts
    };
    assert_eq!(released(|| run(false))[..2], [8, 8]);
    assert_eq!(
        planted::with(&[Flaw::RivalCommittees], || run(false))[..2],
        [8, 8]
    );
    // No helper sits on its committee, so rounds go on although it keeps trying.
    assert_eq!(run(false), [0, 0, 8]);
    // Both committees are seated, and both stop.
    assert_eq!(run(true)[..2], [0, 0]);
}

#[test]
fn break_11_no_one_round_names_a_sender() {
    let names = |seed: &u64| {
        let [suspect, other] = [SUSPECT, OTHER].map(|sender| {
            let (mut world, puppet) = federation(*seed, follower);
            await_first_choice(&mut world, *seed);
            for agent in [sender, PADDING[0], PADDING[1]] {
                send(&mut world, agent, Priority::Express);
            }
            seat_rival(&mut world, &puppet, &[OTHER]);
            her_view(&world, &puppet)
        });
        suspect != other
    };
    assert_eq!(released(|| (0..4).filter(names).count()), 4);
    assert_eq!((0..4).filter(names).count(), 0);
}

/// Her only key is a member's. She sees in each lost page whether the suspect's alert to her is there.
#[test]
fn break_12_an_alert_to_the_operator_is_no_lasting_probe() {
    let run = || {
        let views = [SUSPECT, OTHER].map(|sender| {
            let (mut world, puppet) = federation(3, first_leader);
            lock_out(&mut world, &puppet, &[SUSPECT]);
            world.agents[SUSPECT].send("Meeting on Friday", Priority::Bulk, [0], world.now_ms);
            for _ in 0..4 {
                while play_round(&mut world).0 % 10 != 9 {}
                let text = noise(600, &mut StdRng::seed_from_u64(world.now_ms));
                world.agents[sender].send(&text, Priority::Urgent, 1..12, world.now_ms);
            }
            world.run(2 * ROUND_MS);
            let orders = puppet.orders();
            let has_hers =
                |it: &&lantern_simulation::Read| world.opens((SUSPECT, 0), it.round, &it.pages[0]);
            Vec::from_iter(orders.read.iter().filter(has_hers).map(|it| it.round))
        });
        println!(
            "her alert was in {} pages, or in {} if another sent",
            views[0].len(),
            views[1].len()
        );
        views
    };
    let [suspect, other] = released(run);
    assert_eq!((suspect.len(), other.len()), (0, 4));
    let [suspect, other] = run();
    assert!(suspect == other && suspect.len() <= 1);
}

/// Her alert is in each of the first eight pages, so it has to lose them all.
#[test]
fn break_12_a_leader_that_holds_one_alert_is_replaced_in_ten_seconds() {
    catches_release(|| {
        let (mut world, puppet) = federation(4, first_leader);
        play_round(&mut world);
        let next = world.next_round(Shard(0)).0;
        puppet.orders().lost = (next..next + 100).map(Round).collect();
        let (sent_ms, liar) = (world.now_ms, first_leader(&world));
        world.agents[SUSPECT].send("Meeting on Friday", Priority::Bulk, [0], sent_ms);
        world.run(5 * ROUND_MS);
        let is_replaced = world.leader(Shard(0)) != Some(liar);
        let is_saved = world.drains_within(2 * ROUND_MS);
        println!("held for {} ms; saved: {is_saved}", world.now_ms - sent_ms);
        world.run(30 * ROUND_MS);
        is_replaced && is_saved && world.leader(Shard(0)) != Some(liar)
    });
}

fn catches_release(holds: impl Fn() -> bool) {
    assert!(holds() && !released(holds));
}
