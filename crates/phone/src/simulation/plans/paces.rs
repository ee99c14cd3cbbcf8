//! Pages that are not at the pace which the phone expects.

use lantern_notification::RATCHET_MS;
use lantern_subscription::frames::Request;

use super::*;
use crate::{Light, Reads};

#[test]
fn pages_of_a_pace_that_was_withdrawn_late_are_asked_about_and_then_read() {
    for (is_light, is_away) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = if is_light { light() } else { whole() };
        let mut trial = Trial::new(&world, 0).frugal();
        trial.read_on(&mut world, 10);
        let from_ms = world.now_ms();
        let (meanwhile, choice) = match is_light {
            true => (world.withdraw_late(to_whole, 4), Choice::WholePace),
            false => (world.withdraw_late(lay_out(5), 4), Choice::LightReads),
        };
        let after = world.alert_in(200);
        if !is_away {
            trial.run(&world, from_ms..world.now_ms(), 0);
        }
        trial.read_on(&mut world, 10);
        assert!(trial.shown_ids() == [after] && trial.status(&world).cut_off);
        trial.crash();
        trial.answer(&world, choice);
        trial.read_on(&mut world, 10);
        trial.assert_is_well(&world, &[meanwhile]);
    }
}

#[test]
fn a_move_from_the_whole_pace_silences_nobody_and_shares_no_question() {
    let cases = [5, 60].into_iter().flat_map(|it| [(it, false), (it, true)]);
    for (channels, is_away) in cases {
        let mut world = whole();
        let mut trial = Trial::new(&world, 0);
        trial.read_on(&mut world, 10);
        let (from_ms, before) = (world.now_ms(), world.alert_in(5));
        world.amend(lay_out(channels));
        let after = world.alert_in(40);
        if !is_away {
            trial.run(&world, from_ms..world.now_ms(), 0);
        }
        trial.crash();
        trial.read_on(&mut world, 10);
        trial.assert_is_well(&world, &[before, after]);
        let notice = trial.status(&world).pace.notice.unwrap();
        assert_eq!(notice.choice, Some(Choice::EncryptedReads));
        let sent = |is: fn(&Request) -> bool| trial.link.frames.iter().any(|it| is(&it.2));
        assert_eq!(sent(|it| matches!(it, Request::Ask { .. })), channels == 60);
        assert!(!sent(|it| matches!(it, Request::Subscribe { .. })));
    }
}

#[test]
fn a_backlog_that_begins_at_an_earlier_pace_than_the_phones_clock_says_is_read() {
    for (reads, pages) in [Reads::Stream, Reads::Poll]
        .into_iter()
        .flat_map(|it| [(it, 20), (it, 200)])
    {
        let (mut world, ahead_ms) = (light(), 2 * RATCHET_MS as i64);
        world.publish(10);
        world.plan(40, to_whole);
        world.publish_plans();
        let mut trial = Trial::joining(&world, 0, skewed(world.now_ms(), ahead_ms));
        (trial.phone_ahead_ms, trial.reads) = (ahead_ms, reads);
        let alert = world.alert_in(20 + pages);
        trial.read_on(&mut world, 10);
        trial.assert_is_well(&world, &[alert]);
    }
}

#[test]
fn a_clock_by_which_an_announced_pace_has_long_begun_costs_no_alert_and_is_named() {
    for is_light in [true, false] {
        let (mut world, ahead_ms) = (
            if is_light { light() } else { whole() },
            9 * RATCHET_MS as i64,
        );
        world.publish(10);
        match is_light {
            true => world.plan(300_000, to_whole),
            false => world.plan(300_000, lay_out(5)),
        }
        world.publish_plans();
        let mut trial = Trial::joining(&world, 0, skewed(world.now_ms(), ahead_ms));
        trial.phone_ahead_ms = ahead_ms;
        let alert = world.alert_in(3);
        trial.read_on(&mut world, 5);
        trial.assert_is_well(&world, &[alert]);
        assert!(trial.status(&world).clock_ahead_ms.is_some());
    }
}

#[test]
fn light_reads_alone_go_on_after_a_crash_soon_after_the_change() {
    let mut world = whole();
    let mut trial = Trial::new(&world, 0).frugal();
    world.plan(20, lay_out(5));
    world.publish_plans();
    trial.state.directories = world.directories.clone();
    trial.answer(&world, Choice::LightReads);
    trial.read_on(&mut world, 60);
    trial.crash();
    let alert = world.alert_in(200);
    trial.reads = Reads::Light(Light::default());
    trial.read_on(&mut world, 5);
    trial.assert_is_well(&world, &[alert]);
}

#[test]
fn a_phone_that_has_a_withdrawal_before_the_relays_asks_about_the_pages_that_they_make() {
    for is_light in [false, true] {
        let mut world = if is_light { light() } else { whole() };
        world.publish(10);
        match is_light {
            true => world.plan(10, to_whole),
            false => world.plan(10, lay_out(5)),
        }
        world.publish_plans();
        world.withdraw();
        world.publish(20);
        let (mut trial, record) = (Trial::new(&world, 0), Record::new(None, at(world.now_ms())));
        trial.state = State::light_reader(world.directories.clone(), world.member.clone(), record);
        let mut trial = trial.frugal();
        let alert = world.alert_in(5);
        trial.read_on(&mut world, 3);
        trial.crash();
        trial.answer(
            &world,
            if is_light {
                Choice::WholePace
            } else {
                Choice::LightReads
            },
        );
        trial.read_on(&mut world, 5);
        trial.assert_is_well(&world, &[alert]);
    }
}
