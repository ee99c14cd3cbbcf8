//! Shards that grow and shrink through every size, while replicas fail.

use lantern_protocol::RelayId;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::faults::Damage::{Restore, Rollback, Wipe};
use super::scenarios::{Outcome, running_among};
use super::world::{ROUND_MS, World};
use super::{assert_each_passes, seeds};
use crate::memory::disk::Contents;
use crate::store::Image;

impl World {
    /// Lists these machines from the next round on. One that comes back has deleted its copy.
    pub fn resize(&mut self, listed: &[usize]) {
        for &index in listed {
            let machine = &mut self.machines[index];
            if std::mem::take(&mut machine.removed) {
                machine.disk.0.borrow_mut().contents = Contents::holding(Image::lost());
            }
        }
        let ids = Vec::from_iter(listed.iter().map(|it| RelayId(*it as u16)));
        self.amend(|next| (next.settings.replicas, next.shards) = (ids.len() as u8, vec![ids]));
        self.start_all();
        self.proposing = true;
    }
}

#[test]
fn a_shard_goes_from_each_size_to_each_next_without_a_gap() -> Outcome {
    for from in 1..=6_usize {
        for to in (2..=6).filter(|to| (1..=2).contains(&from.abs_diff(*to))) {
            let mut world = running_among(from as u8, 1);
            // A shard that shrinks loses its leader.
            let first = from.saturating_sub(to);
            world.resize(&Vec::from_iter(first..first + to));
            world.publish(20, 23 * ROUND_MS)?;
            world.settle()?;
        }
    }
    Ok(())
}

/// Takes five steps of any kind. During each, links are cut, replicas restart, and one disk goes back.
fn wander(seed: u64, revokes: bool) -> Outcome {
    let mut world = running_among(1 + seed as u8 % 6, seed);
    world.network.drops_replaced = (seed / 6).is_multiple_of(2);
    let count = world.machines.len();
    for _ in 0..5 {
        let before = world.listed();
        before.iter().for_each(|&index| world.back_up(index));
        let size = (before.len().saturating_sub(2).max(2))..=(before.len() + 2).min(6);
        let size = world.rng.random_range(size);
        let mut listed = before.clone();
        let mut others = Vec::from_iter((0..count).filter(|it| !before.contains(it)));
        listed.shuffle(&mut world.rng);
        others.shuffle(&mut world.rng);
        listed.truncate(size - usize::from(size == before.len() && !others.is_empty()));
        listed.extend(&others[..size - listed.len()]);
        world.resize(&listed);

        let involved = [&before[..], &listed].concat();
        let damage_at = world.rng.random_range(0..8);
        for fault in 0..6 {
            let wait_ms = world.rng.random_range(0..1_500);
            world.run_for(wait_ms)?;
            let target = *involved.choose(&mut world.rng).unwrap();
            // A lone replica's disk is the only copy.
            if fault == damage_at && before.len() > 1 {
                world.read_archive(target)?;
                let damages = match before.contains(&target) {
                    true => &[Wipe, Restore, Rollback][..],
                    false => &[Wipe],
                };
                let damage = *damages.choose(&mut world.rng).unwrap();
                world.damage(target, damage);
            }
            match world.rng.random_range(0..6) {
                0 => world.kill(target),
                1 => world.cut_power(target),
                2 => world.network.isolate(&[target], count),
                3 => world.network.heal(),
                _ => world.start_all(),
            }
            if revokes && world.rng.random() {
                world.revoke();
            }
        }
        world.settle()?;
    }
    Ok(())
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn shards_lose_nothing_on_any_way_through_the_sizes() {
    assert_each_passes(seeds(), |seed| wander(seed, false));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn nor_if_laptops_are_revoked_on_the_way() {
    assert_each_passes(seeds(), |seed| wander(seed, true));
}
