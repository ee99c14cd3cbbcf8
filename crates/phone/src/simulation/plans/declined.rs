//! Pages that wait for the member's word, while later ones are read.

use lantern_notification::RATCHET_MS;
use lantern_protocol::RelayId;

use super::*;
use crate::simulation::faults::{Fault, FaultPeriod};
use crate::simulation::world::SHARD;

/// A light reader who has been away through 200 pages at the whole pace, and over a midnight. Returns their alert.
fn undecided(mut world: World) -> (World, Trial, AlertId) {
    let mut trial = Trial::new(&world, 0);
    trial.read_on(&mut world, 10);
    let declined = world.withdraw_late(to_whole, 200);
    world.publish(10);
    trial.read_on(&mut world, 5);
    (world, trial, declined)
}

#[test]
fn later_alerts_come_for_days_without_her_answer_and_the_others_when_she_gives_it() {
    let (mut world, mut trial, declined) = undecided(light());
    for crashes in [false, true, false] {
        world.round.0 += RATCHET_MS / 2000;
        let later = world.alert_in(200);
        trial.read_on(&mut world, 5);
        if crashes {
            trial.crash();
        }
        let status = trial.status(&world);
        assert!(trial.has_shown(later) && status.cut_off && !status.overflowed);
        assert!(status.pace.question.is_some_and(|it| it.has_ended));
        assert!(status.as_of_ms < Some(world.pages[world.sent[&declined].page.unwrap()].saved_ms));
    }
    assert!(!trial.has_shown(declined) && trial.link.page_count < 15);
    trial.answer(&world, Choice::WholePace);
    trial.read_on(&mut world, 5);
    trial.assert_is_well(&world, &[declined]);
    assert_eq!(trial.shown().len(), 4);
    assert!(trial.state.member.first_day_ms() > Some(world.now_ms() - RATCHET_MS));
}

#[test]
fn once_relays_have_pruned_them_they_count_as_missed_and_she_is_no_longer_asked() {
    for is_away in [false, true] {
        let (mut world, mut trial, _) =
            undecided(World::light(1, &[3], |it| it.retention_rounds = Some(600)));
        match is_away {
            true => world.publish(400),
            false => trial.read_on(&mut world, 400),
        }
        trial.first_held = world.first_kept_at(world.now_ms());
        trial.read_on(&mut world, 5);
        trial.assert_is_well(&world, &[]);
        let unread = (0..world.pages.len() as u64).filter(|it| !trial.read_ms.contains_key(it));
        assert_eq!(trial.status(&world).pruned_pages, unread.count() as u64);
    }
}

#[test]
fn no_relay_can_hold_up_a_backlog_by_naming_a_pace_that_was_withdrawn_in_time() {
    for liar in (0..6).map(RelayId) {
        let mut world = light();
        let mut trial = Trial::new(&world, 0);
        let alert = world.alert_in(20);
        world.plan(10, to_whole);
        world.withdraw();
        world.publish_plans();
        world.publish(200);
        trial.periods.push(FaultPeriod {
            relay: liar,
            during: 0..u64::MAX,
            fault: Fault::NamesVersionOfBacklog(2),
        });
        trial.read_on(&mut world, 3);
        let status = trial.status(&world);
        assert!(trial.has_shown(alert) && !status.cut_off && status.pace.question.is_none());
    }
}

#[test]
fn a_phone_behind_a_cache_asks_about_light_pages_and_gets_them_by_either_remedy() {
    for (has_ended, leaves_cache) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = if has_ended { light() } else { whole() };
        let mut trial = Trial::with_trusted_clock(&world, 0);
        trial.state.consent = Consent::up_to(6_000_000);
        let first = world.alert_in(20);
        match has_ended {
            true => world.amend(to_whole),
            false => world.amend(lay_out(5)),
        }
        let second = world.alert_in(200);
        trial.link.cache = Some(world.local.directory.replicas(SHARD)[0]);
        trial.read_on(&mut world, 20);
        assert_eq!(trial.shown_ids(), [if has_ended { second } else { first }]);
        assert!(
            trial
                .status(&world)
                .pace
                .question
                .is_some_and(|it| it.behind_cache)
        );
        match leaves_cache {
            true => trial.link.cache = None,
            false => trial.answer(&world, Choice::WholeReads),
        }
        trial.read_on(&mut world, 20);
        trial.assert_is_well(&world, &[first, second]);
    }
}
