//! A block that begins and ends while the phone is off, and whose alert comes in the backlog.

use self::Step::*;
use super::interrupted::pages;
use super::repaired_clocks::{DAY, repair, restarted, world};
use super::world::{ORDINARY, ORGANIZER, World};
use super::{Trial, at};
use crate::clock::Moment;
use crate::keeper::State;
use crate::report::Report;
use crate::rows::Rows;

/// The phone reads five pages and goes off, and `mishap` befalls the relays. With all clocks right she then
/// blocks, an alert is saved, and she unblocks. Returns how many alerts she has once the phone has caught up.
fn shown_after(mishap: impl FnOnce(&mut World)) -> usize {
    let (mut world, events) = (world(), &mut Vec::new());
    let mut state = Trial::new(&world, 0).state;
    let time = |world: &World| Report::Time {
        federation_ms: world.now_ms(),
    };
    for report in [time(&world), pages(&world, 0..5)] {
        state.apply(report, at(world.now_ms()), events).unwrap();
    }
    let mut state = restarted(state);
    mishap(&mut world);

    world.publish(5);
    (state.set_blocked(ORGANIZER, true, at(world.now_ms()))).unwrap();
    world.publish(5);
    world.send(ORDINARY);
    world.publish(5);
    (state.set_blocked(ORGANIZER, false, at(world.now_ms()))).unwrap();
    world.publish(5);

    let (mut state, end) = (restarted(state), world.pages.len());
    let directory = Report::Directory(world.directories.latest().clone());
    for report in [directory, time(&world), pages(&world, 5..end), time(&world)] {
        state.apply(report, at(world.now_ms()), events).unwrap();
    }
    assert_eq!(state.next_page().map(|it| it.0), Some(end as u64));
    state.entries(at(world.now_ms())).len()
}

#[test]
fn an_alert_in_the_backlog_is_skipped_if_it_was_saved_during_a_block() {
    assert_eq!(shown_after(|_| {}), 0);
}

#[test]
fn so_it_is_if_the_relays_clocks_were_ahead_before_the_block() {
    let shown = shown_after(|world| {
        world.round.0 += 60;
        world.publish(2);
        world.round.0 -= 60;
    });
    assert_eq!(shown, 0);
}

#[test]
fn so_it_is_if_the_shard_was_repaired_before_the_block() {
    let shown = shown_after(|world| repair(world, 0));
    assert_eq!(shown, 0);
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Block,
    Unblock,
    Alert,
    /// The phone runs for a moment.
    Read,
    /// The relays' clocks move by so many minutes.
    Skew(i64),
    /// No page is made for so many.
    Stop(u64),
}

/// One run, which gets the newest pages first.
fn catch_up(state: &mut State, world: &World, now: Moment) {
    let (first, end) = (
        state.next_page().unwrap_or_default().0 as usize,
        world.pages.len(),
    );
    let previews = (first..end)
        .rev()
        .take(8)
        .map(|it| match pages(world, it..it + 1) {
            Report::Pages(page) => Report::Preview(page),
            _ => unreachable!(),
        });
    let federation_ms = world.now_ms();
    for report in previews.chain([Report::Time { federation_ms }, pages(world, first..end)]) {
        state.apply(report, now, &mut Vec::new()).unwrap();
    }
    state.end_run();
    *state = Rows::of(state, 0).state().unwrap();
}

/// Whether she has the alert, if all this happens while her phone is off, with three pages after each step.
fn is_shown_after(steps: &[Step], is_rebooted: bool, minutes_later: usize) -> bool {
    let mut world = world();
    let mut state = Trial::new(&world, 0).state;
    // No shard goes back over midnight.
    world.publish(95);
    catch_up(&mut state, &world, at(world.now_ms()));
    let now = |world: &World, ahead: i64| {
        let mut now = at(world.now_ms().strict_sub_signed(ahead * 60_000));
        now.boot.0[0] ^= u8::from(is_rebooted);
        now
    };
    let mut ahead = 0;
    for (index, step) in steps.iter().enumerate() {
        match *step {
            Block | Unblock => {
                (state.set_blocked(ORGANIZER, *step == Block, now(&world, ahead))).unwrap()
            }
            Read => catch_up(&mut state, &world, now(&world, ahead)),
            Alert => _ = world.send(ORDINARY),
            Skew(by) => (world.round.0, ahead) = (world.round.0.strict_add_signed(by), ahead + by),
            Stop(minutes) => world.round.0 += minutes,
        }
        if !steps[index..]
            .iter()
            .take(2)
            .any(|it| matches!(it, Stop(_)))
        {
            world.publish(3);
        }
    }
    world.publish(minutes_later as _);
    catch_up(&mut state, &world, now(&world, ahead));
    assert!(state.unjudged.is_empty(), "{steps:?}");
    state.inbox.iter().len() == 1
}

/// Each way to put `extra` among `steps`, with both in their own order.
fn merges(steps: &[Step], extra: &[Step]) -> Vec<Vec<Step>> {
    if steps.is_empty() || extra.is_empty() {
        return vec![[steps, extra].concat()];
    }
    let led_by = |(one, other): (&[Step], &[Step])| {
        let rests = merges(&one[1..], other).into_iter();
        Vec::from_iter(rests.map(|rest| [&one[..1], &rest].concat()))
    };
    [(steps, extra), (extra, steps)].map(led_by).concat()
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn no_alert_from_outside_a_block_is_lost_whenever_the_relays_clocks_go_wrong() {
    for words in [
        &[Alert, Block][..],
        &[Alert, Block, Unblock],
        &[Block, Unblock, Alert],
    ] {
        for by in [60, 7, -7, -60] {
            let mishaps = [
                &[Skew(by)][..],
                &[Skew(by), Skew(-by)],
                &[Skew(by), Read, Skew(-by)],
            ];
            for steps in mishaps.iter().flat_map(|it| merges(words, it)) {
                for (is_rebooted, later) in [(false, 1), (true, 1), (false, 70)] {
                    let is_shown = is_shown_after(&steps, is_rebooted, later);
                    assert!(is_shown, "{steps:?} {is_rebooted} {later}");
                }
            }
        }
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_block_holds_whenever_the_relays_clocks_were_ahead_and_mended() {
    for words in [&[Block, Alert][..], &[Block, Alert, Unblock]] {
        let mishaps = [&[Skew(60), Skew(-60)][..], &[Skew(60), Read, Skew(-60)]];
        for steps in mishaps.iter().flat_map(|it| merges(words, it)) {
            // Such a phone cannot yet tell whose clock is wrong.
            let is_read_early = steps
                .iter()
                .skip_while(|it| **it != Alert)
                .any(|it| *it == Read);
            assert!(
                is_read_early || !is_shown_after(&steps, false, 1),
                "{steps:?}"
            );
        }
    }
}

#[test]
fn a_block_that_begins_while_the_shard_waits_for_a_false_time_hides_no_earlier_alert() {
    let [ahead, mended] = [1, -1].map(|sign| Skew(sign * DAY as i64));
    let steps = [ahead, Alert, mended, Stop(30), Block, Stop(DAY - 30)];
    assert!(is_shown_after(&steps, false, 9));
}

/// Its pages have the same dates as those of the outage over midnight below.
#[test]
fn nor_does_it_if_that_time_is_only_half_an_hour_ahead() {
    let evening = [Stop(60 * 24 - 110), Read, Read];
    let wait = [
        Skew(30),
        Stop(0),
        Alert,
        Skew(-30),
        Stop(12),
        Block,
        Stop(18),
    ];
    assert!(is_shown_after(&[&evening[..], &wait].concat(), false, 9));
}

#[test]
fn a_block_that_begins_in_an_outage_holds() {
    let steps = [Stop(5), Block, Stop(5), Alert];
    assert!(!is_shown_after(&steps, false, 9));
}

#[test]
#[should_panic(expected = "open bug: midnight-outage-undoes-block")]
fn a_block_that_begins_in_an_outage_over_midnight_holds() {
    // Her phone reads twelve minutes before that hour, and then no page is made for thirty.
    let [by_day, over_midnight] = [23, 24].map(|hour| {
        let evening = [Stop(60 * hour - 110), Read, Read];
        let outage = [Stop(15), Block, Stop(15), Alert];
        is_shown_after(&[&evening[..], &outage].concat(), false, 9)
    });
    assert!(!by_day);
    assert!(!over_midnight, "open bug: midnight-outage-undoes-block");
}
