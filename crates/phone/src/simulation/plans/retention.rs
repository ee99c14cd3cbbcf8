//! Pages that were pruned when the plan says that they were not.

use super::*;
use crate::simulation::faults::{Fault, FaultPeriod};

const KEPT_ROUNDS: u64 = 600;

impl World {
    /// The oldest page that replicas still have then.
    pub(super) fn first_kept_at(&self, at_ms: u64) -> u64 {
        let first = |it: &crate::simulation::world::Published| {
            let page = lantern_protocol::CertifiedPage::decode(it.bytes.clone())
                .unwrap()
                .page
                .header;
            let named = self.directories.version(page.directory).unwrap();
            (page.number.next().0).saturating_sub(self.directories.kept_pages(named, page.round))
        };
        self.pages
            .iter()
            .filter(|it| it.saved_ms < at_ms)
            .map(first)
            .max()
            .unwrap_or(0)
    }
}

/// The phone has read ten pages, and a longer retention is signed just before any is pruned.
fn away(mut world: World) -> (World, Trial, usize) {
    world.publish(1);
    world.amend(keeping(Some(KEPT_ROUNDS)));
    let mut trial = Trial::new(&world, 0);
    trial.read_on(&mut world, 10);
    let pages = (KEPT_ROUNDS / world.in_force().settings.page_rounds()) as usize;
    world.publish(100);
    (world, trial, pages - 120)
}

fn assert_has_what_is_kept(mut world: World, mut trial: Trial, kept: AlertId) {
    trial.first_held = world.first_kept_at(world.now_ms());
    trial.read_on(&mut world, 10);
    trial.assert_is_well(&world, &[kept]);
    assert_eq!(trial.status(&world).pruned_pages, trial.first_held - 11);
}

#[test]
fn a_phone_gets_what_is_kept_though_a_longer_retention_was_published_late() {
    for world in [whole(), light()] {
        let (mut world, trial, pages) = away(world);
        let kept = world.alert_in(pages);
        world.plan(1, keeping(None));
        world.publish(70);
        world.publish_plans();
        world.publish(400);
        assert_has_what_is_kept(world, trial, kept);
    }
}

#[test]
fn so_it_does_if_slower_pages_were() {
    let (mut world, trial, pages) = away(light());
    let kept = world.alert_in(pages);
    world.plan(1, every(4));
    world.publish(60);
    world.publish_plans();
    world.publish(1);
    assert_has_what_is_kept(world, trial, kept);
}

#[test]
fn so_it_does_if_a_short_retention_was_withdrawn_late() {
    for mut world in [whole(), light()] {
        let mut trial = Trial::new(&world, 0);
        trial.read_on(&mut world, 11);
        world.publish(500);
        let kept = world.alert_in(200);
        world.withdraw_late(keeping(Some(KEPT_ROUNDS)), 3);
        world.publish(300);
        assert_has_what_is_kept(world, trial, kept);
    }
}

#[test]
fn no_relay_can_pass_off_a_retention_that_ended_in_time_as_one_that_ended_late() {
    for (is_light, liar) in (0..12).map(|it| (it < 6, lantern_protocol::RelayId(it % 6))) {
        let (mut world, mut trial, pages) = away(if is_light { light() } else { whole() });
        let kept = world.alert_in(pages);
        world.amend(keeping(None));
        world.publish(700);
        let mut all_lie = Trial::new(&world, 0);
        all_lie.first_held = 150;
        all_lie.read_on(&mut world, 10);
        assert!(all_lie.status(&world).pruned_pages == 0 && !all_lie.accusations().is_empty());
        trial.periods.push(FaultPeriod {
            relay: liar,
            during: 0..u64::MAX,
            fault: Fault::ClaimsPruning,
        });
        trial.read_on(&mut world, 20);
        assert!(trial.has_shown(kept) && trial.status(&world).pruned_pages == 0);
    }
}

#[test]
fn the_oldest_page_that_is_kept_may_be_at_another_pace_than_the_cursor() {
    for is_light in [false, true] {
        let (mut world, mut trial, _) = away(if is_light { light() } else { whole() });
        trial.state.consent = crate::consent::Consent::ALWAYS;
        match is_light {
            true => world.amend(to_whole),
            false => world.amend(lay_out(5)),
        }
        world.publish(500);
        let kept = world.alert_in(200);
        assert_has_what_is_kept(world, trial, kept);
    }
}
