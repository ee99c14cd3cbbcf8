//! Phones that subscribe, at the light pace.

mod consent;
mod costs;
mod crowds;
mod encrypted;
mod faults;
mod history;
mod late;
mod open;
mod paces;
mod privacy;

use std::collections::BTreeSet;
use std::ops::Range;

use lantern_protocol::{OrganizerId, RelayId};
use lantern_subscription::frames::Request;

use super::faults::{Fault, FaultPeriod};
use super::world::{BEGINS_MS, ORDINARY, World};
use super::{Trial, seeds};
use crate::Event;

const PROMISED_MS: u64 = 10_000;

/// A sharing, as the relays saw it made.
#[derive(Debug)]
struct Shared {
    at_ms: u64,
    to: RelayId,
    team: BTreeSet<RelayId>,
    is_direct: bool,
}

/// The member follows so many organizers, and there is one more.
fn following(organizers: u16) -> World {
    let mut world = World::light(1, &vec![3; usize::from(organizers) + 1], |_| {});
    (1..organizers).for_each(|id| world.follow(OrganizerId(id.into())));
    world
}

/// With an alert in every tenth.
fn publish(world: &mut World, pages: usize) {
    for _ in 0..pages / 10 {
        world.send(ORDINARY);
        world.publish(10);
    }
}

fn with_pages(organizers: u16, pages: usize) -> World {
    let mut world = following(organizers);
    publish(&mut world, pages);
    world
}

impl Trial {
    fn suffer(&mut self, relay: RelayId, fault: Fault, during: Range<u64>) {
        self.periods.push(FaultPeriod {
            relay,
            during,
            fault,
        });
    }

    fn run_to_the_last_page(&mut self, world: &World) {
        self.run(world, BEGINS_MS..world.now_ms(), 0);
    }

    fn sharings(&self) -> Vec<Shared> {
        let shared = |(at_ms, to, request): &(u64, RelayId, Request)| match request {
            Request::Subscribe {
                partners, terms, ..
            } => Some(Shared {
                at_ms: *at_ms,
                to: *to,
                team: partners.iter().map(|it| it.0).chain([*to]).collect(),
                is_direct: terms.front.is_none(),
            }),
            // An upload follows its hash, and is no new choice.
            Request::Ask {
                partner,
                bytes: None,
                ..
            } => Some(Shared {
                at_ms: *at_ms,
                to: *to,
                team: [*to, partner.0].into(),
                is_direct: false,
            }),
            _ => None,
        };
        self.link.frames.iter().filter_map(shared).collect()
    }

    /// From saved to read, for the pages that were saved in that time.
    fn longest_wait_ms(&self, world: &World, saved_ms: Range<u64>) -> u64 {
        let pages = (0..)
            .zip(&world.pages)
            .filter(|(_, it)| saved_ms.contains(&it.saved_ms));
        let waits = pages.map(|(number, it)| {
            self.read_ms
                .get(&number)
                .map_or(u64::MAX, |ms| ms - it.saved_ms)
        });
        waits.max().unwrap()
    }

    #[track_caller]
    fn assert_has_all_once(&self, world: &World) {
        let passed = self.events.iter().filter_map(|(_, event)| match event {
            Event::Page(page) => Some(page.head()),
            _ => None,
        });
        assert_eq!(passed.clone().count(), world.pages.len());
        assert!(passed.eq(world.pages.iter().map(|it| it.head)));
        let (mut shown, mut sent) = (self.shown_ids(), Vec::from_iter(world.sent.keys().copied()));
        shown.sort_by_key(|it| it.0);
        sent.sort_by_key(|it| it.0);
        assert_eq!(shown, sent);
    }
}

/// The front and the partners that a phone with this seed begins with.
fn first_team(world: &World, seed: u64) -> (RelayId, Vec<RelayId>) {
    let mut trial = Trial::new(world, seed);
    trial.run(world, BEGINS_MS..BEGINS_MS + 3000, 0);
    let Shared { to, team, .. } = trial.sharings().remove(0);
    (to, team.into_iter().filter(|it| *it != to).collect())
}

#[test]
fn a_phone_shares_once_and_then_only_listens() {
    let world = with_pages(2, 50);
    let mut trial = Trial::with_trusted_clock(&world, 0);
    trial.run_to_the_last_page(&world);
    trial.assert_has_all_once(&world);
    assert_eq!(
        (
            trial.link.dials.len(),
            trial.sharings().len(),
            trial.link.page_count
        ),
        (1, 1, 0)
    );
    assert!(trial.link.frames.iter().all(|it| it.0 < BEGINS_MS + 1000));
    assert!(trial.longest_wait_ms(&world, 0..u64::MAX) < 500);
    assert!(matches!(trial.verdicts[..], [(_, Event::Current)]));
}

#[test]
fn a_member_of_many_organizers_has_each_ones_column_from_fronts_spread_over_the_replicas() {
    for (organizers, most_at_one) in [(3, 1), (12, 1), (25, 3), (200, 17)] {
        let world = with_pages(organizers, 10);
        let mut trial = Trial::new(&world, 0);
        trial.run_to_the_last_page(&world);
        trial.assert_has_all_once(&world);
        let sharings = trial.sharings();
        assert_eq!(sharings.len(), usize::from(organizers).div_ceil(2));
        let at = |id| sharings.iter().filter(|it| it.to == RelayId(id)).count();
        assert_eq!((0..6).map(at).max(), Some(most_at_one));
        let followed = trial
            .state
            .begin_run(trial.reads, super::at(world.now_ms()))
            .choices
            .followed;
        assert_eq!(followed.len(), usize::from(organizers));
        for (_, event) in &trial.events {
            assert!(
                !matches!(event, Event::Page(page) if followed.iter().any(|it| page.lacks(*it)))
            );
        }
    }
}

#[test]
fn a_small_shard_takes_a_majority_and_never_one_share() {
    for (replicas, shares) in [(2, 2), (3, 2), (4, 3), (5, 3), (7, 4)] {
        let mut world = World::with_organizers(replicas.into(), &[3], 1, |settings| {
            super::world::pace_for_light(settings);
            settings.replicas = replicas;
        });
        publish(&mut world, 10);
        let mut trial = Trial::new(&world, 0);
        trial.run_to_the_last_page(&world);
        trial.assert_has_all_once(&world);
        assert!(matches!(&trial.sharings()[..], [only] if only.team.len() == shares));
    }
}
