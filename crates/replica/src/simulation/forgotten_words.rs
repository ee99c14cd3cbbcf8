//! A disk that is lost while it holds a word on a page under way, with no liar.

use lantern_protocol::RelayId;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::faults::Damage;
use super::network::Word;
use super::scenarios::{Outcome, running_among};
use super::{assert_each_passes, seeds};
use crate::store::Pages;

/// A bare majority has the page. One of them forgets it, and for a while hears only those that never had it.
fn forget(seed: u64) -> Outcome {
    let count = [2, 4, 5, 6][seed as usize % 4];
    let last_word = [Word::Backing, Word::Lock, Word::Signature][seed as usize % 3];
    let mut world = running_among(count as u8, seed);
    let (machines, majority) = (world.machines.len(), count / 2 + 1);
    let victim = world.rng.random_range(0..majority);
    world.proposing = false;
    world.run_for(1_000)?;
    world.back_up(victim);
    let (number, mut unaware) = (world.checker.pages(), Vec::from_iter(majority..count));
    world.network.isolate(&unaware, machines);
    world.network.unheard = (0..count)
        .flat_map(|it| [(it, last_word), (it, Word::Signature)])
        .collect();
    world.propose_now(0)?;
    world.run_for(300)?;
    let node = world.machines[victim].node.as_ref().unwrap();
    let page = node.waiting().next().unwrap();
    assert!(page.ballot.step_of(RelayId(victim as u16)).is_some());
    let round = page.committed.receipt.round;

    let damages = [Damage::Wipe, Damage::Restore, Damage::Rollback];
    let damage = *damages.choose(&mut world.rng).unwrap();
    world.damage(victim, damage);
    world.network.heal();
    unaware.push(victim);
    world.network.isolate(&unaware, machines);
    world.start(victim);
    world.proposing = true;
    world.run_for(8_000)?;
    world.network.heal();
    world.publish(8, 20_000)?;
    world
        .run_until(20_000, "the page in every archive", |world| {
            let mut pages = world.machines[..count].iter().map(|it| it.disk.get(number));
            pages.all(|it| it.is_some_and(|it| it.round == round))
        })
        .map(drop)
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_page_outlasts_the_disk_of_one_that_backed_locked_or_signed_it() {
    assert_each_passes(seeds(), forget);
}
