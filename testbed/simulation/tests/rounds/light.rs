//! The light pace. Members read only their own channels.

use lantern_protocol::{Bucket, Directory, Layout, Page};
use lantern_relay_core::Output;

use super::altered::Deciding;
use super::*;

fn plan(page_rounds: u16) -> Plan {
    Plan {
        page_rounds: Some(page_rounds),
        lanes: vec![2, 1, 3, 1],
        ..Plan::default()
    }
}

fn pages(world: &World) -> &[Page] {
    &world.logs[&Bucket(0)]
}

/// The rounds from each page of the first shard to the next.
fn gaps(world: &World) -> Vec<u64> {
    let gap = |pair: &[Page]| pair[1].header.round.0 - pair[0].header.round.0;
    pages(world).windows(2).map(gap).collect()
}

#[test]
fn every_channel_has_a_column_in_every_page_and_shards_take_turns() {
    for page_rounds in [1, 2, 6] {
        let mut world = running(&plan(page_rounds), 1);
        // Whole readers fill the uplinks.
        (0..7).for_each(|relay| world.set_carried(relay, 50));
        surge(&mut world, &mut StdRng::seed_from_u64(1));
        assert!(world.drains_within(14 * u64::from(page_rounds) * ROUND_MS));
        assert_saved_is_shown(&world);
        assert!(
            gaps(&world)[1..]
                .iter()
                .all(|it| *it == u64::from(page_rounds))
        );
        for (bucket, log) in &world.logs {
            let shard = world.keys.directory.settings.shard_of(*bucket).unwrap();
            for page in &log[1..] {
                assert!(
                    (page.header.round.0 + u64::from(shard.0)).is_multiple_of(page_rounds.into())
                );
                assert_eq!(page.columns().len(), 7);
                assert_eq!(page.places.as_ref().unwrap().absent[..], [0]);
            }
        }
    }
}

#[test]
fn one_silent_agent_among_four_is_marked_absent_and_delays_pages_little() {
    let plan = Plan {
        conditions: Conditions::LOOPBACK,
        ..plan(2)
    };
    let mut world = running(&plan, 2);
    world.crash(Party::Agent(2), 1000 * ROUND_MS);
    for pause_ms in (0..4000).step_by(200) {
        world.run(pause_ms);
        let wait_ms = lone_wait_ms(&mut world, 0);
        assert!(wait_ms <= 5000, "{wait_ms} ms");
    }
    let last = pages(&world).last().unwrap();
    assert_eq!(last.places.as_ref().unwrap().absent[..], [0b011_1000]);
}

#[test]
fn a_page_that_is_lost_with_its_leader_is_made_up_within_its_period() {
    let mut world = running(&plan(6), 3);
    world.run(12 * ROUND_MS);
    let directory = world.keys.directory.clone();
    let due = directory.next_page_round(Shard(0), world.now_ms + ROUND_MS);
    world.run(directory.offer_time_ms(Shard(0), due) - 100 - world.now_ms);
    world.crash(world.leader(Shard(0)).unwrap().into(), 1000 * ROUND_MS);
    assert!(lone_wait_ms(&mut world, 0) <= 2 * ROUND_MS);
    world.run(12 * ROUND_MS);
    assert!(gaps(&world).ends_with(&[6, 7, 5, 6]), "{:?}", gaps(&world));
}

#[test]
fn nothing_is_saved_in_a_page_whose_leader_moved_her_columns() {
    for trick in 0..3 {
        let mut world = running(&plan(2), 4);
        let width = usize::from(world.keys.directory.settings.column_bytes);
        let moving = move |mut output| {
            if let Output::Propose {
                shard: Shard(0),
                pages,
                ..
            } = &mut output
            {
                let mut page = pages[0].to_vec();
                match trick {
                    // To her other channel, to another organizer's, and to another bucket.
                    0 => page[..2 * width].rotate_left(width),
                    1 => page.rotate_right(3 * width),
                    _ => page = std::mem::replace(&mut pages[1], page.into()).into(),
                }
                pages[0] = page.into();
            }
            vec![output]
        };
        world.alter(first_leader(&world), Deciding(moving));
        let (now_ms, before) = (world.now_ms, pages(&world).len());
        world.agents[0].send("Bailiffs at six", Priority::Express, [0], now_ms);
        assert!(!world.drains_within(10 * ROUND_MS), "trick {trick}");
        assert!(pages(&world).len() >= before + 4);
        world.alter(first_leader(&world), Deciding(|output| vec![output]));
        assert!(world.drains_within(10 * ROUND_MS), "trick {trick}");
        assert_saved_is_shown(&world);
        assert!(!world.has_repeated_a_column());
    }
}

fn change_pace(next: &mut Directory, rng: &mut StdRng) {
    if rng.random_ratio(1, 3) {
        next.pace_for_whole();
        next.settings.pace = 4;
        return;
    }
    next.lay_out(rng.random_range(1..=3), 1).unwrap();
    let counts = (next.organizers.iter()).map(|it| (it.id, rng.random_range(1..=4)));
    next.set_layout(Layout::new(counts).unwrap());
}

#[test]
fn changes_of_pace_and_layout_lose_nothing_while_relays_and_agents_crash() {
    for_each_seed("0..4", |seed| {
        let (mut world, rng) = (running(&plan(2), seed), &mut StdRng::seed_from_u64(seed));
        for _ in 0..6 {
            surge(&mut world, rng);
            let mut next = world.successor(rng.random_range(0..4));
            change_pace(&mut next, rng);
            world.amend(next);
            world.run(rng.random_range(0..4 * ROUND_MS));
            let party = match rng.random() {
                true => Party::Agent(rng.random_range(0..4)),
                false => world.leader(Shard(0)).unwrap_or_default().into(),
            };
            world.crash(party, rng.random_range(0..2 * ROUND_MS));
            world.run(8 * ROUND_MS);
            let last = pages(&world).last().unwrap();
            assert_eq!(last.header.directory, world.directories().latest().version);
        }
        assert!(world.drains_within(200 * ROUND_MS));
        assert_saved_is_shown(&world);
        assert!(!world.has_repeated_a_column());
    });
}

#[test]
fn notice_of_a_faster_pace_unseats_no_leader() {
    let mut world = running(&plan(6), 5);
    let mut next = world.successor(1000);
    next.pace_for_whole();
    world.amend(next);
    for _ in 0..40 {
        world.run(ROUND_MS);
        assert_eq!(world.leader(Shard(0)), Some(first_leader(&world)));
    }
    assert!(gaps(&world)[1..].iter().all(|it| *it == 6));
    assert_eq!(world.agents[0].troubles(world.now_ms), []);
}

#[test]
#[should_panic(expected = "open bug: long-round-trip-sends-nothing")]
fn an_agent_behind_a_slow_proxy_sends_beside_quick_ones() {
    let sends = |trip_ms| {
        let mut world = running(&plan(2), 1);
        world.set_far(Party::Agent(0), trip_ms);
        world.run(4 * ROUND_MS);
        world.agents[0].send("Fire", Priority::Express, [0], world.now_ms);
        world.drains_within(30 * ROUND_MS)
    };
    assert!(sends(700));
    assert!(sends(1_100), "open bug: long-round-trip-sends-nothing");
}
