//! The light pace: large rounds, a page in only some of them, and changes of pace.

use bytes::Bytes;
use lantern_protocol::{Directory, Layout, OrganizerId, Places, RecordFormat, Round, Shard};

use super::faults::{Clocks, Damage, run_in};
use super::scenarios::Outcome;
use super::world::{ROUND_MS, World, proposal};
use super::{assert_each_passes, seeds};
use crate::store::Pages;
use crate::{Proposal, Refusal};

/// As large as a city's round of one shard.
const CITY_CHANNELS: u16 = 3240;

const LONG_RETENTION: u64 = 120;

fn lay_out(directory: &mut Directory, page_rounds: u16, channels: u16) {
    (directory.settings).set_columns(RecordFormat::Revised, 204);
    directory.lay_out(page_rounds, 1).unwrap();
    directory.set_layout(Layout::new([(OrganizerId(0), channels)]).unwrap());
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn fault_schedules_with_large_rounds_lose_nothing_and_end_healthy() {
    let seeds = seeds();
    assert_each_passes(
        seeds.start..seeds.end - (seeds.end - seeds.start) * 3 / 4,
        |seed| {
            let replicas = [6, 4, 2, 3][seed as usize % 4];
            let retention_rounds = seed.is_multiple_of(5).then_some(24);
            let light = |it: &mut _| lay_out(it, 2, CITY_CHANNELS);
            run_in(
                World::founded_with(seed, replicas, retention_rounds, light),
                Clocks::Minority,
            )
            .map(drop)
        },
    );
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_city_s_rounds_take_little_memory_and_are_seldom_written_to_the_log_again() -> Outcome {
    let mut world = World::founded_with(1, 2, None, |it| lay_out(it, 2, CITY_CHANNELS));
    world.compact_every = 32;
    (0..2).for_each(|index| world.kill(index));
    world.start_all();
    for _ in 0..80 {
        world.publish(1, 30_000)?;
        assert!(world.machines[1].node.as_ref().unwrap().logged_bytes() < 4 << 20);
        let stored = &world.machines[1].disk.0.borrow().contents.image.log;
        assert!(stored.after(0).len() <= 40);
    }
    assert!((1..=10).contains(&world.machines[1].disk.0.borrow().rewritten_rounds));
    Ok(())
}

#[test]
fn one_slow_uplink_does_not_slow_a_copy_from_fast_peers() -> Outcome {
    const PAGES: u64 = 100;
    let mut world = World::founded_with(1, 6, None, |it| {
        lay_out(it, 2, 100);
        it.settings.uplink_mbit = Some(1_000);
        it.relays[1].uplink_kbit = Some(2_000);
    });
    world.publish(PAGES, 200_000)?;
    world.damage(4, Damage::Wipe);
    world.start(4);
    world.run_until(8_000, "its pages", |it| it.hole(4, PAGES).is_none())?;
    Ok(())
}

/// Each of four followers gives 4% of its gigabit.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_wiped_disk_fetches_a_city_s_pages_from_all_followers_at_once_and_costs_no_page() -> Outcome {
    const PAGES: u64 = 150;
    let mut world = World::founded_with(1, 6, None, |it| {
        lay_out(it, 2, CITY_CHANNELS);
        it.settings.uplink_mbit = Some(1_000);
    });
    world.publish(PAGES, 200_000)?;
    let bits = 8 * PAGES * world.machines[0].disk.get(9).unwrap().bytes() as u64;
    world.damage(4, Damage::Wipe);
    world.start(4);
    world.run_until(5_000, "new pages", |it| it.status(4).unwrap().keeps_up())?;
    let before = world.checker.pages();
    let took_ms = world.run_until(60_000, "old ones", |it| it.hole(4, PAGES).is_none())?;
    let mbit = bits / took_ms / 1_000;
    assert!((140..180).contains(&mbit), "{mbit} Mbit/s");
    assert!(world.checker.pages() - before >= took_ms / (2 * ROUND_MS));
    Ok(())
}

/// The leader's log must not have moved on by the time that the snapshot's last page has been fetched.
#[test]
fn a_wiped_disk_rejoins_although_a_snapshot_takes_longer_than_a_page() {
    let mut world = World::founded_with(1, 4, None, |it| lay_out(it, 1, CITY_CHANNELS));
    world.network.trip_ms = Some(250);
    world.publish(20, 30_000).unwrap();
    world.damage(3, Damage::Wipe);
    world.start(3);
    let is_back = |it: &World| it.status(3).unwrap().current;
    world.run_until(30_000, "it", is_back).unwrap();
}

#[test]
fn the_pages_that_are_kept_span_the_retention_through_changes_of_pace() -> Outcome {
    const RETENTION: u64 = 60;
    let mut world = World::founded_with(2, 4, Some(RETENTION), |it| lay_out(it, 2, 3));
    for page_rounds in [2, 0, 6, 2, 0] {
        world.amend(|next| match page_rounds {
            0 => {
                next.pace_for_whole();
                next.settings.pace = 1;
            }
            _ => lay_out(next, page_rounds, page_rounds),
        });
        // It comes back to a snapshot, which it must find plausible.
        world.kill(3);
        for _ in 0..2 * RETENTION {
            world.run_for(ROUND_MS)?;
            let disk = &world.machines[0].disk;
            let rounds = Vec::from_iter(disk.pages().filter_map(|it| Some(disk.get(it)?.round.0)));
            if disk.pages().start > 0 {
                let span = rounds[rounds.len() - 1] - rounds[0];
                assert!(span.abs_diff(RETENTION) <= 6, "{span} rounds: {rounds:?}");
            }
        }
        world.start(3);
        world.run_until(10_000, "catching up", |it| it.status(3).unwrap().current)?;
        assert!(world.machines[3].disk.pages().start > 0);
    }
    Ok(())
}

/// Slower pages are planned after so many rounds, and published 40 rounds late.
fn slowed_late(after_rounds: u64, page_rounds: u16) -> World {
    let mut world = World::founded_with(2, 4, Some(LONG_RETENTION), |it| lay_out(it, 2, 3));
    world.run_for((after_rounds + 40) * ROUND_MS).unwrap();
    world.amend(|next| {
        next.activation.0 -= 40;
        lay_out(next, page_rounds, 3);
    });
    world
}

/// The rounds from a machine's oldest page to its newest, once it has pruned any.
fn span(world: &World, index: usize) -> Option<u64> {
    let disk = &world.machines[index].disk;
    let round = |number| Some(disk.get(number)?.round.0);
    let pages = Some(disk.pages()).filter(|it| it.start > 0)?;
    Some(round(pages.end - 1)? - round(pages.start)?)
}

#[test]
fn slower_pages_that_are_published_late_do_not_shorten_the_retention() -> Outcome {
    for (after_rounds, page_rounds) in [(150, 6), (20, 6), (150, 3)] {
        let mut world = slowed_late(after_rounds, page_rounds);
        for round in 0..2 * LONG_RETENTION {
            if round % 50 == 20 {
                world.cut_power(1);
                world.start(1);
            }
            world.run_for(ROUND_MS)?;
            for span in (0..2).filter_map(|it| span(&world, it)) {
                assert!(span.abs_diff(LONG_RETENTION) <= 6, "{span} after {round}");
            }
        }
        assert!(span(&world, 0).and(span(&world, 1)).is_some());
    }
    Ok(())
}

#[test]
fn nor_do_they_on_a_disk_that_is_still_copying_the_oldest() -> Outcome {
    let mut world = slowed_late(150, 6);
    world.damage(1, Damage::Wipe);
    world.run_for(20 * ROUND_MS)?;
    world.start(1);
    world.run_for(40 * ROUND_MS)?;
    assert!(span(&world, 1).unwrap() + 6 >= LONG_RETENTION);
    Ok(())
}

#[test]
fn a_round_of_the_wrong_shape_or_a_second_in_a_period_is_refused() -> Outcome {
    let mut world = World::founded_with(3, 2, None, |it| {
        lay_out(it, 2, 2);
        it.set_layout(Layout::new([(OrganizerId(0), 2), (OrganizerId(7), 1)]).unwrap());
    });
    world.run_until(10_000, "a leader", |it| it.leader().is_some())?;
    world.run_for(1000)?;
    let (leader, directories) = (world.leader().unwrap(), world.directories.clone());
    let now = world.clock_of(leader);
    let due = directories.latest().next_page_round(Shard(0), now.wall_ms);
    let round = |round: Round, columns: &[u8], turn: u32, absent: &'static [u8]| {
        let body = Bytes::from_iter(columns.iter().flat_map(|it| [*it; 204]));
        let mut proposal = proposal(&directories, round, body);
        proposal.placing.as_mut().unwrap().places = Places {
            turn,
            absent: absent.into(),
        };
        proposal
    };
    let sound = round(due, &[1, 0, 0], 0, &[0b110]);
    let node = world.machines[leader].node.as_mut().unwrap();
    for malformed in [
        Proposal {
            placing: None,
            ..sound.clone()
        },
        round(due, &[1, 0], 0, &[0b10]),
        round(due, &[1, 0, 0], 1, &[0b110]),
        round(due, &[1, 1, 0], 0, &[0b110]),
        round(due, &[1, 0, 1], 0, &[0b010]),
        round(due, &[1, 0, 0], 0, &[0b1110]),
        round(due, &[1, 0, 0], 0, &[0b110, 0]),
        round(due, &[0, 0, 0], 0, &[]),
    ] {
        assert!(!(node.chain()).admits(&malformed, directories.latest(), Shard(0)));
        assert_eq!(node.propose(malformed, now), Err(Refusal::Malformed));
    }
    let second = Proposal {
        round: due.next(),
        ..sound.clone()
    };
    let mut chain = node.chain().clone();
    let mut publish = |it: &crate::Proposal| {
        chain
            .publish(
                &crate::chain::Command::Publish(it.clone()),
                directories.latest(),
                Shard(0),
                9,
            )
            .is_some()
    };
    assert!(publish(&sound) && !publish(&second));
    assert_eq!(node.propose(sound, now), Ok(()));
    assert_eq!(node.propose(second, now), Err(Refusal::StaleRound));
    Ok(())
}
