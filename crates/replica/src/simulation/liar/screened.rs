//! Lies that are implausible in themselves. Once the liar is replaced, the shard is whole.

use lantern_protocol::planted::{self, Flaw};
use lantern_protocol::{Hash, RelayId, Round};

use super::leader::{DAY_ROUNDS, Liar, SIZES};
use crate::chain::{Chain, Command};
use crate::membership::{Change, Membership};
use crate::message::RaftMessage;
use crate::position::{MAX_COUNTER, Position};
use crate::simulation::checker::Violation;
use crate::simulation::liveness::stuck_by;
use crate::simulation::scenarios::{Outcome, running_among};
use crate::simulation::world::{ROUND_MS, World};

#[test]
fn tomorrows_round_is_refused_even_if_called_committed() -> Outcome {
    SIZES.into_iter().try_for_each(|replicas| {
        let mut liar = Liar::among(replicas, 1);
        liar.publish(DAY_ROUNDS, 1)?;
        liar.replace()
    })
}

#[test]
fn small_steps_do_not_walk_the_shard_into_the_future() -> Outcome {
    SIZES.into_iter().try_for_each(|replicas| {
        let mut liar = Liar::among(replicas, 1);
        (1..100).try_for_each(|step| liar.publish(6 * step, 1))?;
        liar.replace()
    })
}

#[test]
fn a_round_under_an_unknown_directory_is_refused() -> Outcome {
    SIZES.into_iter().try_for_each(|replicas| {
        let mut liar = Liar::among(replicas, 1);
        liar.publish(1, 9)?;
        liar.replace()
    })
}

#[test]
fn a_round_under_a_directory_that_is_not_yet_in_force_is_refused() -> Outcome {
    SIZES.into_iter().try_for_each(|replicas| {
        let mut liar = Liar::among(replicas, 1);
        liar.denounce(20);
        liar.publish(1, 2)?;
        liar.world.settle()
    })
}

#[test]
fn only_the_directory_decides_who_is_in_the_group() -> Outcome {
    SIZES.into_iter().try_for_each(|replicas| {
        let swap = |version, voters: &[u16]| {
            let voters = voters.iter().copied().map(RelayId).collect();
            vec![Change::BeginSwap { version, voters }, Change::FinishSwap]
        };
        let strangers = (100..200).map(|id| Change::AddLearner(RelayId(id)));
        for changes in [
            swap(1, &[0]),
            swap(u32::MAX, &[0, 1, 2, 3, 4]),
            strangers.collect(),
        ] {
            let mut liar = Liar::among(replicas, 1);
            for change in changes {
                liar.commit(Command::Membership(change))?;
            }
            liar.replace()?;
        }
        Ok(())
    })
}

#[test]
fn the_group_does_not_go_back_to_an_older_directory() {
    let first = (0..5).map(RelayId).collect();
    let mut membership = Membership::founding(2, (1..6).map(RelayId).collect());
    let change = Change::BeginSwap {
        version: 1,
        voters: first,
    };
    assert_eq!(membership.apply(&change), None);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_false_snapshot_neither_breaks_the_chain_nor_empties_the_archive() {
    for replicas in SIZES {
        let lies: [fn(&mut Chain); 8] = [
            |chain| chain.last_round = Some(Round(u64::MAX)),
            |chain| chain.heads[0] = Hash::default(),
            |chain| chain.first_page = chain.next_page,
            |chain| chain.next_page += 500,
            |chain| (chain.next_page, chain.last_round) = (0, None),
            |chain| chain.membership.voters.truncate(1),
            |chain| chain.membership.outgoing = vec![RelayId(0)],
            |chain| chain.applied.index = MAX_COUNTER - 1,
        ];
        let outcomes = lies.map(|lie| {
            let mut liar = Liar::among(replicas, 1);
            liar.send_snapshot(lie)?;
            liar.replace()
        });
        assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
    }
}

/// A log that ends in an earlier term loses elections to one that lacks its pages.
#[test]
fn a_snapshot_does_not_age_a_log() -> Outcome {
    SIZES.into_iter().try_for_each(|replicas| {
        let mut liar = Liar::among(replicas, 1);
        liar.audience = (2..replicas.into()).collect();
        liar.publish(1, 1)?;
        liar.world.run_for(100)?;
        let mut chain = liar.chain_of(2);
        chain.applied.term = 1;
        liar.say(RaftMessage::Snapshot(chain))?;
        liar.replace()
    })
}

#[test]
fn terms_cannot_be_used_up() -> Outcome {
    SIZES.into_iter().try_for_each(|replicas| {
        let today = Liar::among(replicas, 1).world.clock_of(0).wall_ms * 1_000;
        for term in [today, MAX_COUNTER - 1] {
            let mut liar = Liar::among(replicas, 1);
            liar.report.term = term;
            liar.say(RaftMessage::Heartbeat { commit: 0 })?;
            liar.replace()?;
        }
        Ok(())
    })
}

#[test]
fn starts_can_be_neither_used_up_nor_crowded_out() -> Outcome {
    SIZES.into_iter().try_for_each(|replicas| {
        let used_up: Vec<_> = (1..replicas.into()).map(|id| (id, u64::MAX)).collect();
        let crowd = (100..351).map(|id| (id, 1)).collect();
        for starts in [used_up, crowd] {
            let mut liar = Liar::among(replicas, 1);
            liar.forge_starts(starts)?;
            liar.replace()?;
        }
        Ok(())
    })
}

/// The liar fills the logs, so the round that ends the wait must pass every limit on their length.
/// The flaws stand for followers that do not hear each other's reports.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn pages_that_hide_a_directory_are_not_certified_until_a_page_names_it() -> Outcome {
    SIZES.into_iter().try_for_each(|replicas| {
        hide_a_directory(replicas, &[])?;
        hide_a_directory(replicas, &[Flaw::TakesHeldRounds, Flaw::KeepsIdleLeader])
    })
}

fn hide_a_directory(replicas: u8, flaws: &[Flaw]) -> Outcome {
    let mut liar = Liar::among(replicas, 1);
    liar.denounce(0);
    let (before, Position { index, .. }) = (liar.world.checker.pages(), liar.report.last);
    planted::with(flaws, || {
        while liar.report.last.index < index + 200 {
            liar.publish(1, 1).unwrap();
            liar.world.run_for(ROUND_MS - 20).unwrap();
        }
    });
    assert_eq!(liar.world.checker.pages(), before);
    liar.world.settle()
}

/// One of the two that are down is replaced by a relay that is off. The leader hears of that 20 s late.
fn hear_late(replicas: u8, changes_more: bool) -> Result<World, Violation> {
    let (mut world, up) = (running_among(replicas, 1), usize::from(replicas) - 2);
    (up..up + 2).for_each(|index| world.kill(index));
    world.replace(up + 1, 0);
    if changes_more {
        let plan = world.directories.latest();
        let mut next = plan.successor(plan.activation);
        next.settings.uplink_mbit = Some(999);
        let next = next.sign(&world.local.federation).unwrap();
        world.directories.add(next).unwrap();
    }
    (1..up).for_each(|index| world.spread_directories(index));
    world.run_for(20_000)?;
    world.spread_directories(0);
    Ok(world)
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_leader_that_hears_late_of_a_directory_loses_no_round_with_two_replicas_down() -> Outcome {
    for replicas in [5, 6] {
        let mut world = hear_late(replicas, true)?;
        world.publish(17, 3 * ROUND_MS)?;
        world.settle()?;
    }
    Ok(())
}

/// Its followers sign pages that name the old version, and so have held none back.
#[test]
#[should_panic(expected = "open bug: replacement-awaits-newcomer")]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn its_pages_wait_for_it_to_hear_of_a_directory_that_only_replaces_a_relay() {
    for replicas in [5, 6] {
        let mut world = hear_late(replicas, false).unwrap();
        stuck_by(
            "replacement-awaits-newcomer",
            world.publish(17, 3 * ROUND_MS),
        );
        world.settle().unwrap();
    }
}

/// Each lie is told 1,000 times in 20 s, and fits the log as it then is.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_leader_cannot_make_its_followers_sync_empty_entries_without_end() {
    for replicas in SIZES {
        let lies: [fn(&mut Liar) -> Outcome; 7] = [
            |liar| liar.commit(Command::Nothing),
            |liar| liar.commit(Command::Membership(Change::FinishSwap)),
            |liar| liar.publish(0, 1),
            |liar| {
                liar.report.term += 1;
                liar.commit(Command::Nothing)
            },
            |liar| {
                liar.report.term += 1;
                liar.say(RaftMessage::Heartbeat { commit: 0 })
            },
            |liar| {
                let mut chain = liar.chain_of(1);
                chain.applied.index += 1;
                liar.say(RaftMessage::Snapshot(chain))
            },
            |liar| liar.forge_starts([(0, liar.world.now_ms)]),
        ];
        let syncs = lies.map(|lie| {
            let mut liar = Liar::among(replicas, 1);
            liar.world.compact_every = 32;
            (1..usize::from(replicas)).for_each(|index| liar.world.kill(index));
            liar.world.start_all();
            let syncs = |liar: &Liar| liar.world.machines[1].disk.0.borrow().syncs;
            let mut counted = vec![syncs(&liar)];
            for _ in 0..5 {
                for _ in 0..200 {
                    liar.report = liar.world.machines[1].node.as_ref().unwrap().report();
                    lie(&mut liar).unwrap();
                }
                counted.push(syncs(&liar));
            }
            counted
                .array_windows()
                .map(|[before, after]| after - before)
                .max()
        });
        assert!(syncs.iter().all(|it| *it < Some(110)), "{syncs:?}");
        let mut liar = Liar::among(replicas, 1);
        let before = liar.world.machines[1].disk.0.borrow().syncs;
        (0..200).for_each(|_| liar.commit(Command::Nothing).unwrap());
        assert!(liar.world.machines[1].disk.0.borrow().syncs - before < 100);
    }
}
