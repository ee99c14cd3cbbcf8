//! Rounds from before a laptop's revocation that reach replicas after it.

use bytes::Bytes;
use lantern_protocol::Identity;
use rand::RngExt;

use super::leader::Liar;
use super::stalls::idle;
use crate::chain::{Command, Proposal};
use crate::simulation::checker::Violation;
use crate::simulation::faults::Damage;
use crate::simulation::scenarios::{Outcome, running_among};
use crate::simulation::world::{ROUND_MS, World};
use crate::simulation::{assert_each_passes, seeds};

impl World {
    /// Gives the organizer a new device.
    fn revoke(&mut self) {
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

/// A limit that docs/threat-model.md states. Its followers hear the same as when an honest leader has
/// saved those rounds with replicas that have died since.
#[test]
fn rounds_that_a_majority_may_have_had_in_time_are_published_after_a_revocation() {
    assert_eq!(published_late(partitioned(3), &[], true), 8);
    assert_eq!(published_late(partitioned(5), &[], true), 8);
    for (replicas, down) in [(4, 3..4), (6, 4..6)] {
        let mut liar = Liar::among(replicas, 1);
        down.for_each(|index| liar.world.kill(index));
        assert_eq!(published_late(liar, &[1], false), 8);
    }
}

#[test]
fn an_honest_leader_gives_up_a_round_that_a_bare_majority_will_not_take() -> Outcome {
    for replicas in [4_u8, 6] {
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
fn revoke_amid_faults(seed: u64, damage: Damage) -> Result<World, Violation> {
    let replicas = [4, 6][seed as usize % 2];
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

fn goes_on(seed: u64, damage: Damage) -> Outcome {
    let mut world = revoke_amid_faults(seed, damage)?;
    world.publish(4, 30_000)?;
    world.settle()
}

#[test]
fn a_majority_goes_on_whatever_is_cut_or_restarted_around_revocations() {
    assert_each_passes(seeds(), |seed| {
        goes_on(seed, [Damage::Wipe, Damage::Restore][seed as usize / 2 % 2])
    });
}

#[test]
fn a_certificate_stands_in_for_a_second_holder_that_was_rolled_back() -> Outcome {
    goes_on(2, Damage::Rollback)
}

/// The round's second holder may have forgotten it unawares. The shard then waits for the third, or drops
/// a round that had no certificate.
#[test]
fn a_rollback_around_a_revocation_loses_no_certified_page() {
    assert_each_passes(seeds(), |seed| {
        let mut world = revoke_amid_faults(seed, Damage::Rollback)?;
        world.run_for(30_000)?;
        match world.settle() {
            // The checker gets this far only if the certified pages are one whole chain.
            Err(Violation::LostRound(_)) => Ok(()),
            outcome => outcome,
        }
    });
}
