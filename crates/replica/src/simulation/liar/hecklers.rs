//! A liar that does not lead, and tries to keep others from leading or from coming back.

use lantern_protocol::RelayId;
use rand::RngExt;

use super::leader::{Liar, SIZES};
use crate::Role;
use crate::chain::Command;
use crate::message::{Body, RaftMessage};
use crate::position::Position;
use crate::recovery::Report;
use crate::simulation::checker::Violation;
use crate::simulation::scenarios::Outcome;
use crate::simulation::{assert_each_passes, seeds};

/// It need not lead for these: it answers in a later term, stands in one, or says that the others have restarted.
const HECKLES: [fn(&mut Liar) -> Outcome; 3] = [
    |liar| {
        liar.say(RaftMessage::Appended {
            index: 0,
            commit: 0,
        })
    },
    stand,
    |liar| {
        let count = liar.world.now_ms;
        liar.forge_starts((1..6).map(|id| (id, count)))
    },
];

fn stand(liar: &mut Liar) -> Outcome {
    liar.say(RaftMessage::Canvass {
        trial: false,
        handover: true,
        last: liar.report.last,
        commit: Position::default(),
    })
}

/// The pages that come while it does so four times a second.
fn heckle(liar: &mut Liar, lie: fn(&mut Liar) -> Outcome, for_ms: u64) -> Result<u64, Violation> {
    let before = liar.world.checker.pages();
    liar.world.proposing = true;
    for _ in 0..for_ms / 250 {
        liar.learn_of_restarts();
        liar.report.term += 2;
        lie(liar)?;
        liar.world.run_for(230)?;
    }
    Ok(liar.world.checker.pages() - before)
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn pages_go_on_while_a_follower_keeps_unseating_leaders() {
    let more: [fn(&mut Liar) -> Outcome; 4] = [
        |liar| liar.forge_starts([(0, liar.world.now_ms)]),
        |liar| liar.say(RaftMessage::Heartbeat { commit: 0 }),
        // To one replica at a time, so that no other sees who began it.
        |liar| {
            liar.audience = vec![liar.world.rng.random_range(1..6)];
            stand(liar)
        },
        // In the term of the true leader.
        |liar| {
            liar.report = liar.world.machines[1].node.as_ref().unwrap().report();
            liar.say(RaftMessage::TakeOver)?;
            liar.commit(Command::Nothing)
        },
    ];
    let pages = |lie| heckle(&mut Liar::among(6, 1), lie, 60_000).unwrap();
    let pages = Vec::from_iter(HECKLES.into_iter().chain(more).map(pages));
    println!("pages in 120 rounds: {pages:?}");
    assert!(pages.iter().all(|it| *it >= 60), "{pages:?}");
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_liar_that_has_stopped_its_shard_is_cut_off_by_its_replacement() {
    let cut_off = |replicas, within_ms, seed: u64| {
        let mut liar = Liar::among(replicas, seed);
        let lie = HECKLES[seed as usize % 3];
        liar.world.network.drops_replaced = true;
        heckle(&mut liar, lie, 10_000)?;
        liar.denounce(0);
        heckle(&mut liar, lie, within_ms)?;
        match heckle(&mut liar, lie, 20_000)? {
            38.. => liar.world.settle(),
            _ => Err(Violation::Stuck(liar.world.describe())),
        }
    };
    assert_each_passes(seeds(), |seed| {
        cut_off(SIZES[seed as usize % 2], 20_000, seed)
    });
    // With no vote to spare, three of four first try whether it helps to take it back.
    assert_each_passes(seeds(), |seed| cut_off(4, 30_000, seed));
}

#[test]
fn false_reports_keep_nobody_at_the_gate_or_from_being_current() {
    let lies: [fn(&mut Report); 3] = [
        |it| (it.last.term, it.last.index) = (1_000, 1_000),
        |it| it.pages_archived += 1_000,
        |it| (it.commit.index, it.membership.voters) = (1_000, (9..15).map(RelayId).collect()),
    ];
    assert_each_passes(0..3, |case| {
        let mut liar = Liar::among(6, case);
        liar.world.proposing = true;
        lies[case as usize](&mut liar.report);
        for step in 0..100 {
            if step == 30 {
                liar.world.cut_power(3);
                liar.world.start(3);
            }
            liar.world.run_for(10)?;
            liar.learn_of_restarts();
            let (report, wants_reply) = (liar.report.clone(), false);
            liar.send(Body::Report {
                report,
                wants_reply,
            })?;
            liar.world.run_for(70)?;
        }
        for status in (1..6).filter_map(|index| liar.world.status(index)) {
            assert!(status.current && status.role != Role::Recovering, "{case}");
        }
        Ok(())
    });
}
