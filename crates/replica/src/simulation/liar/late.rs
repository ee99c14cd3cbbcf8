//! Rounds from before a laptop's revocation that reach replicas after it.

use bytes::Bytes;
use lantern_protocol::{Identity, RelayId};
use rand::RngExt;

use super::leader::Liar;
use super::stalls::idle;
use crate::chain::Command;
use crate::message::{Body, RaftMessage};
use crate::proposal::Proposal;
use crate::simulation::checker::Violation;
use crate::simulation::faults::Damage;
use crate::simulation::scenarios::{Outcome, running_among};
use crate::simulation::world::{ROUND_MS, World};
use crate::simulation::{assert_each_passes, seeds};

impl World {
    /// Gives the organizer a new device.
    pub fn revoke(&mut self) {
        let card = Identity::generate(&mut self.rng).card().signing.into();
        self.amend(|next| next.organizers[0].card = card);
    }
}

/// How many of eight rounds are published, which the liar gives to all only after a revocation. In time it
/// gave `early` of its followers those, or if `is_forged`, other rounds in their places.
fn published_late(mut liar: Liar, early: &[usize], is_forged: bool) -> u64 {
    let (before, last, all) = (
        liar.world.checker.pages(),
        liar.report.last,
        liar.audience.clone(),
    );
    let width = liar.world.directories.latest().settings.column_bytes.into();
    let mut held = Vec::new();
    for _ in 0..8 {
        let timely = liar.proposal(0, 1, Bytes::new());
        let forged = liar.proposal(0, 1, vec![1; width].into());
        liar.audience = early.to_vec();
        liar.append(Command::Publish(timely.clone()), 0).unwrap();
        held.push(Command::Publish(if is_forged { forged } else { timely }));
        liar.audience.clone_from(&all);
        idle(&mut liar, ROUND_MS);
    }
    liar.world.revoke();
    idle(&mut liar, 3_500);
    // A round of the new version after them, so that nothing holds their signatures back.
    held.push(Command::Publish(liar.proposal(0, 2, Bytes::new())));
    for _ in 0..2 {
        liar.report.last = last;
        (held.iter()).for_each(|it| liar.commit(it.clone()).unwrap());
        liar.world.network.heal();
        liar.world.start_all();
        idle(&mut liar, 1_500);
    }
    idle(&mut liar, 3_000);
    (liar.world.checker.pages() - before).saturating_sub(1)
}

fn partitioned(replicas: u8) -> Liar {
    let (mut liar, count) = (Liar::among(replicas, 1), usize::from(replicas));
    let pairs = (1..count).flat_map(|from| (1..count).map(move |to| (from, to)));
    liar.world.network.cut.extend(pairs);
    liar
}

#[test]
fn rounds_held_past_a_revocation_are_refused_by_four_or_six_that_cannot_hear_each_other() {
    for replicas in [4, 6] {
        assert_eq!(published_late(partitioned(replicas), &[], false), 0);
    }
}

/// Too few lack the rounds, or seem to, for a majority's reports to show that they are held back.
#[test]
fn they_are_not_even_logged_while_others_are_down_or_were_given_decoys() {
    for (replicas, down, decoyed) in [(4, &[3][..], &[][..]), (6, &[4, 5], &[]), (6, &[], &[1, 2])]
    {
        let mut liar = Liar::among(replicas, 1);
        down.iter().for_each(|index| liar.world.kill(*index));
        let last = liar.report.last;
        let timely = liar.proposal(0, 1, Bytes::new());
        let forged = Proposal {
            columns: vec![
                vec![1; liar.world.directories.latest().settings.column_bytes.into()].into(),
            ],
            ..timely.clone()
        };
        let all = std::mem::replace(&mut liar.audience, decoyed.to_vec());
        liar.append(Command::Publish(timely), 0).unwrap();
        liar.audience = all;
        liar.world.revoke();
        idle(&mut liar, 3_800);
        liar.report.last = last;
        liar.append(Command::Publish(forged), 0).unwrap();
        for index in (1..replicas.into()).filter(|it| !down.contains(it) && !decoyed.contains(it)) {
            assert_eq!(
                liar.world.machines[index]
                    .node
                    .as_ref()
                    .unwrap()
                    .report()
                    .last,
                last
            );
        }
    }
}

/// Whether replica 1 logs a late round that the liar alone has, after `unsettle` has sent it to the gate.
fn is_taken_at_the_gate(replicas: u8, down: usize, unsettle: fn(&mut Liar)) -> bool {
    let (mut liar, count) = (Liar::among(replicas, 1), usize::from(replicas));
    (count - down..count).for_each(|index| liar.world.kill(index));
    let (last, forged) = (liar.report.last, liar.proposal(0, 1, Bytes::new()));
    liar.world.revoke();
    idle(&mut liar, 3_800);
    liar.report.last.index += 1;
    let report = liar.report.clone();
    unsettle(&mut liar);
    for _ in 0..50 {
        liar.learn_of_restarts();
        let (report, wants_reply) = (report.clone(), false);
        liar.send(Body::Report {
            report,
            wants_reply,
        })
        .unwrap();
        liar.report.last = last;
        liar.append(Command::Publish(forged.clone()), 0).unwrap();
        idle(&mut liar, 100);
    }
    let node = liar.world.machines[1].node.as_ref().unwrap();
    node.report().pages_logged > report.pages_logged
}

fn reboot(liar: &mut Liar) {
    liar.world.cut_power(1);
    liar.world.start(1);
}

/// No round is saved without the follower, so it knows that one which it lacks was not.
#[test]
fn one_of_two_refuses_a_late_round_that_it_never_had() {
    assert!(!is_taken_at_the_gate(2, 0, |_| {}));
}

#[test]
fn a_liar_gains_nothing_by_sending_a_replica_to_the_gate() {
    let says_it_restarted = |liar: &mut Liar| {
        (liar.envelope.incarnations).forge(&liar.world.setup_of(1), RelayId(1), liar.world.now_ms);
        liar.say(RaftMessage::Alive).unwrap();
    };
    assert!(!is_taken_at_the_gate(2, 0, says_it_restarted));
    assert!(!is_taken_at_the_gate(4, 1, says_it_restarted));
    assert!(!is_taken_at_the_gate(6, 2, says_it_restarted));
}

#[test]
fn a_replica_that_reboots_refuses_a_late_round_that_cannot_have_been_saved() {
    assert!(!is_taken_at_the_gate(4, 0, reboot));
    assert!(!is_taken_at_the_gate(6, 1, reboot));
}

/// It hears the same as when it has saved the round with those that are down, and its disk has been rolled back.
fn refuses_a_forged_round_after_a_reboot(replicas: u8, down: usize) {
    let is_taken = is_taken_at_the_gate(replicas, down, reboot);
    assert!(!is_taken, "open bug: backdated-rounds");
}

/// Its followers hear the same as when an honest leader has saved those rounds with replicas that have died since.
fn publishes_no_forged_round_when_cut_apart(replicas: u8) {
    let published = published_late(partitioned(replicas), &[], true);
    assert_eq!(published, 0, "open bug: backdated-rounds");
}

fn publishes_no_round_that_one_follower_had_in_time(replicas: u8, down: &[usize]) {
    let mut liar = Liar::among(replicas, 1);
    down.iter().for_each(|index| liar.world.kill(*index));
    let published = published_late(liar, &[1], false);
    assert_eq!(published, 0, "open bug: backdated-rounds");
}

#[test]
#[should_panic(expected = "open bug: backdated-rounds")]
fn one_of_two_that_reboots_refuses_a_forged_round() {
    refuses_a_forged_round_after_a_reboot(2, 0);
}

#[test]
#[should_panic(expected = "open bug: backdated-rounds")]
fn one_of_four_that_reboots_refuses_a_forged_round_while_one_is_down() {
    refuses_a_forged_round_after_a_reboot(4, 1);
}

#[test]
#[should_panic(expected = "open bug: backdated-rounds")]
fn one_of_six_that_reboots_refuses_a_forged_round_while_two_are_down() {
    refuses_a_forged_round_after_a_reboot(6, 2);
}

#[test]
#[should_panic(expected = "open bug: backdated-rounds")]
fn three_that_are_cut_apart_publish_no_forged_round() {
    publishes_no_forged_round_when_cut_apart(3);
}

#[test]
#[should_panic(expected = "open bug: backdated-rounds")]
fn five_that_are_cut_apart_publish_no_forged_round() {
    publishes_no_forged_round_when_cut_apart(5);
}

#[test]
#[should_panic(expected = "open bug: backdated-rounds")]
fn three_of_four_publish_no_held_round() {
    publishes_no_round_that_one_follower_had_in_time(4, &[3]);
}

#[test]
#[should_panic(expected = "open bug: backdated-rounds")]
fn four_of_six_publish_no_held_round() {
    publishes_no_round_that_one_follower_had_in_time(6, &[4, 5]);
}

#[test]
fn an_honest_leader_gives_up_a_round_that_a_bare_majority_will_not_take() -> Outcome {
    for replicas in [2_u8, 4, 6] {
        let (mut world, up) = (running_among(replicas, 1), usize::from(replicas / 2 + 1));
        (up..replicas.into()).for_each(|index| world.kill(index));
        let count = world.machines.len();
        (0..up).for_each(|index| world.network.isolate(&[index], count));
        world.run_for(2 * ROUND_MS)?;
        world.revoke();
        world.run_for(10_000)?;
        world.network.heal();
        world.publish(4, 15_000)?;
        world.settle()?;
    }
    Ok(())
}

/// Links are cut and replicas restart around revocations, and one disk may go back. Then a minority stays down.
fn revoke_amid_faults(replicas: usize, seed: u64, damage: Damage) -> Result<World, Violation> {
    let mut world = running_among(replicas as u8, seed);
    let count = world.machines.len();
    let damage_at = world.rng.random_range(0..24);
    for fault in 0..16 {
        let (target, wait_ms) = (
            world.rng.random_range(0..replicas),
            world.rng.random_range(0..2_500),
        );
        if fault == damage_at {
            world.read_archive(target)?;
            world.damage(target, damage);
        }
        match world.rng.random_range(0..9) {
            0 => world.kill(target),
            1 => world.cut_power(target),
            2 | 3 => world.network.isolate(&[target], count),
            4 => world.network.heal(),
            5 => world.start_all(),
            6 => world.machines[target].busy_until_ms = world.now_ms + 4_000,
            _ => world.revoke(),
        }
        world.run_for(wait_ms)?;
    }
    world.network.heal();
    world.start_all();
    let first_down = world.rng.random_range(0..replicas);
    (0..replicas / 2 - 1).for_each(|it| world.kill((first_down + it) % replicas));
    Ok(world)
}

fn goes_on_among(replicas: usize, seed: u64, damage: Damage) -> Outcome {
    let mut world = revoke_amid_faults(replicas, seed, damage)?;
    world.publish(4, 30_000)?;
    world.settle()
}

fn goes_on(seed: u64, damage: Damage) -> Outcome {
    goes_on_among([4, 6][seed as usize % 2], seed, damage)
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn two_go_on_whatever_is_cut_or_restarted_around_revocations() {
    let damages = [Damage::Wipe, Damage::Restore, Damage::Rollback];
    assert_each_passes(seeds(), |seed| {
        goes_on_among(2, seed, damages[seed as usize % 3])
    });
}

/// The directory lists an even number, but the rounds were committed by a majority of the odd number before.
#[test]
fn rounds_with_one_holder_left_are_taken_while_a_shard_changes_to_an_even_size() -> Outcome {
    for (from, to, behind, dead) in [(1, 2, &[1][..], &[][..]), (3, 4, &[2, 3], &[1])] {
        let mut world = running_among(from, 1);
        let (count, now) = (world.machines.len(), world.now_ms);
        // The newcomer passes the gate before its version is in force.
        world.amend(|next| {
            next.activation.0 += 30;
            (next.settings.replicas, next.shards) =
                (to, vec![(0..to.into()).map(RelayId).collect()]);
        });
        world.start_all();
        world.run_for(10_000)?;
        (behind.iter()).for_each(|index| world.network.isolate(&[*index], count));
        world.run_for(now + 17_000 - world.now_ms)?;
        world.revoke();
        world.run_for(5_000)?;
        dead.iter().for_each(|index| world.kill(*index));
        world.network.heal();
        world.publish(8, 30_000)?;
        world.settle()?;
    }
    Ok(())
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_majority_goes_on_whatever_is_cut_or_restarted_around_revocations() {
    assert_each_passes(seeds(), |seed| {
        goes_on(seed, [Damage::Wipe, Damage::Restore][seed as usize / 2 % 2])
    });
}

#[test]
fn a_certificate_stands_in_for_a_second_holder_that_was_rolled_back() -> Outcome {
    goes_on(2, Damage::Rollback)
}

/// The round's only second holder in reach may have forgotten it unawares.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_rollback_around_a_revocation_loses_no_round_and_stops_no_majority() {
    assert_each_passes(seeds(), |seed| goes_on(seed, Damage::Rollback));
    // A leader that does not know of the commit, and six replicas.
    assert_eq!(
        [386, 577].map(|seed| goes_on(seed, Damage::Rollback)),
        [Ok(()), Ok(())]
    );
}
