//! Alerts whose columns are as far apart as the turns of a city's rota.

use std::collections::VecDeque;

use super::*;
use crate::spacing::SLACK_PAGES;

/// She has two lanes, and so keeps two columns signed.
const LANES: usize = 2;

fn spacing(gap: u64) -> Spacing {
    Spacing {
        reach: ((LOOKBACK_PAGES - SLACK_PAGES) / gap) as usize,
        near: (lantern_protocol::feed::SPAN_PAGES / gap) as usize,
        ..Spacing::NONE
    }
}

/// Gives her a turn every `gap` pages until all is saved, and returns how many it took. The columns
/// of the turns that are `lost` are in no page.
fn turns(world: &mut World, gap: u64, lost: &[usize]) -> usize {
    world.packer.set_spacing(spacing(gap));
    let (mut waiting, mut turns) = (VecDeque::<PackedColumn>::new(), 0);
    while !world.packer.is_empty() {
        assert!(turns < 500, "it does not end");
        let is_stale = |it: &PackedColumn| !world.packer.is_current(it.id, world.time_ms);
        let (stale, current): (VecDeque<_>, _) = waiting.into_iter().partition(is_stale);
        (stale.iter().rev()).for_each(|it| world.packer.withdraw(it.id));
        waiting = current;
        let free = LANES - waiting.len();
        waiting.extend((0..free).map_while(|_| world.pack()));
        let is_turn = (world.pages.len() as u64).is_multiple_of(gap);
        turns += usize::from(is_turn);
        let mut offered = waiting.pop_front_if(|_| is_turn);
        if let Some(packed) = offered.take_if(|_| lost.contains(&turns)) {
            world.packer.missed(packed.id);
        }
        let page = world.publish(joined(offered.as_slice()));
        world.packer.handle_page(page);
        let saved = offered.map(|it| world.packer.saved(it.id, page, world.time_ms));
        for (_, token) in saved.into_iter().flatten().filter(|it| it.1 != COHORT) {
            assert!(!world.members[token as usize].inbox.is_empty());
        }
    }
    assert!(world.members.iter().all(|it| !it.inbox.is_empty()));
    turns
}

#[track_caller]
fn assert_near(taken: usize, most: usize, case: (u64, usize, usize)) {
    let is_near = (taken..=taken * 3 / 2).contains(&most);
    assert!(is_near, "{case:?}: {taken} turns, against {most}");
}

fn list(members: usize, bytes: usize) -> (World, Alert) {
    let mut world = World::of(1, members, bundled(204));
    let sent = content(1, &world.noise(bytes));
    world.push(&sent, Priority::Bulk, 0..members);
    (world, Alert::new(sent).unwrap())
}

#[test]
fn a_long_text_to_one_member_goes_once() {
    for gap in [12, 25, 49, 200] {
        for bytes in (100..4000).step_by(230) {
            let (mut world, alert) = list(1, bytes);
            let least = alert.estimated_columns(1, world.layout);
            assert_eq!(turns(&mut world, gap, &[]), least, "{gap} {bytes}");
        }
    }
}

#[test]
fn a_lost_turn_costs_a_long_text_only_that_turn() {
    for lost in [1, 2, 9] {
        let (mut world, alert) = list(1, 2500);
        let least = alert.estimated_columns(1, world.layout);
        assert_eq!(turns(&mut world, 25, &[lost]), least + 1, "{lost}");
    }
}

#[test]
fn a_list_takes_no_longer_than_its_estimate_and_not_much_less() {
    for gap in [1, 5, 25, 49, 70, 140] {
        for members in [3, 12, 45, 130] {
            for bytes in [40, 125, 160, 290, 900, 3000] {
                let (mut world, alert) = list(members, bytes);
                let most = alert.spaced_columns((members, 0), world.layout, spacing(gap));
                assert_near(turns(&mut world, gap, &[]), most, (gap, members, bytes));
            }
        }
    }
}

#[test]
fn a_standing_group_is_saved_within_its_estimate_too() {
    for gap in [16, 25, 49] {
        for members in [12, 45] {
            for bytes in [40, 125, 160, 290, 600, 900, 3000] {
                let mut world = World::of(1, members, bundled(204));
                let key = world.cohort(1, 0..members);
                let alert = Alert::new(content(1, &world.noise(bytes))).unwrap();
                world.push_cohort(&alert, &key, 0..members);
                let most = alert.spaced_columns((1, members), world.layout, spacing(gap));
                assert_near(turns(&mut world, gap, &[]), most, (gap, members, bytes));
            }
        }
    }
}

#[test]
fn a_standing_group_sees_a_short_text_before_its_own_records_go() {
    let mut world = World::of(1, 45, bundled(204));
    let key = world.cohort(1, 0..45);
    let alert = Alert::new(content(1, &world.noise(290))).unwrap();
    world.packer.set_spacing(spacing(49));
    world.push_cohort(&alert, &key, 0..45);
    for _ in 0..alert.estimated_columns(1, world.layout) {
        let packed = world.pack().unwrap();
        world.save(packed);
    }
    assert_eq!(world.shown(), 45);
}
