//! A leader can put what he likes in an organizer's columns. What he could hide that way must not count as saved.

use super::forged::{Forged, day_key};
use super::*;
use crate::stream::column::{self, Back};

/// Each column that he loses has a true proof under another name, and takes a place among the runs that wait.
#[test]
fn withheld_columns_push_out_no_run_that_is_saved() {
    for holds_pages_open in [false, true] {
        let mut world = World::new(1, 1).spaced(200);
        let sent = content(1, &world.noise(250));
        world.push(&sent, Priority::Bulk, [0]);
        let withheld = Vec::from_iter((0..100).flat_map(|_| {
            let columns = world.offer(1);
            world.save(&[]);
            columns
        }));
        let first = world.offer(1);
        match holds_pages_open {
            true => _ = world.publish(&first),
            false => _ = world.save(&first),
        }
        world.publish(&withheld);
        world.writer.handle_fakes();
        if holds_pages_open {
            world.save(&first);
        }
        assert_eq!((world.drain().len(), world.have(1)), (1, 1));
    }
}

/// The writer has no receipt of the last page, and will get none.
pub fn tell_of_gap(world: &mut World) {
    let next = world.pages.len() as u64;
    world.writer.handle_gap(next.saturating_sub(1)..next);
    world
        .writer
        .handle_checked([&(next.max(1)..next + 1); 2], next);
}

/// As above, but he publishes one withheld column a page, and the writer has no receipt of those pages.
#[test]
fn a_run_outlasts_pages_with_fakes_whose_receipts_are_missed() {
    for (pages, holds_page_open) in [(63, false), (64, false), (64, true)] {
        let mut world = World::new(1, 1).spaced(200);
        let sent = content(1, &world.noise(250));
        world.push(&sent, Priority::Bulk, [0]);
        let withheld = Vec::from_iter((0..pages).map(|_| {
            let columns = world.offer(1);
            world.save(&[]);
            columns
        }));
        let first = world.offer(1);
        match holds_page_open {
            true => _ = world.publish(&first),
            false => assert_eq!(world.save(&first), []),
        }
        withheld.iter().for_each(|it| _ = world.publish(it));
        tell_of_gap(&mut world);
        if holds_page_open {
            assert_eq!(world.save(&first), []);
        }
        let is_shown = usize::from(pages < 64);
        assert_eq!((world.step().len(), world.have(1)), (0, is_shown));
        assert_eq!((world.drain().len(), world.have(1)), (1, 1));
    }
}

#[test]
fn a_run_outlasts_one_fake_that_its_salt_leads_back_to_and_whose_receipt_is_missed() {
    let mut world = World::new(3, 2);
    let sent = content(1, &world.noise(250));
    world.push(&sent, Priority::Bulk, 0..2);
    world.step();
    let second = world.offer(1);
    let fake = Columns::new(1, world.time_ms, world.layout, vec![7; 204].into());
    world.pages.push(fake.passing_for(&world.pages[0]));
    tell_of_gap(&mut world);
    assert_eq!((world.save(&second).len(), world.have(1)), (0, 0));
    assert_eq!(world.writer.take_unsure(), [0, 1]);
    assert_eq!((world.drain().len(), world.have(1)), (2, 2));
}

/// An empty page whose receipt is missed, and then so many turns.
fn turns_after_gap(world: &mut World, turns: usize) -> Vec<(AlertId, u64)> {
    world.publish(&[]);
    tell_of_gap(world);
    (0..turns).flat_map(|_| world.step()).collect()
}

#[test]
fn a_gap_before_each_turn_shows_no_text_later() {
    for spacing in [1, 200] {
        let [heard, unheard] = [false, true].map(|has_gaps| {
            let mut world = World::new(5, 20).spaced(spacing);
            for (id, priority) in [(1, Priority::Urgent), (2, Priority::Bulk)] {
                let sent = content(id, &world.noise(1500));
                world.push(&sent, priority, 0..20);
            }
            let turns = (0..200).position(|_| {
                match has_gaps {
                    true => assert_eq!(turns_after_gap(&mut world, 1), []),
                    false => _ = world.step(),
                }
                world.have(1) + world.have(2) == 40
            });
            assert_eq!(world.drain().len(), 40 * usize::from(has_gaps));
            turns.unwrap()
        });
        assert_eq!(heard, unheard);
    }
}

#[test]
fn a_list_is_saved_between_gaps_though_a_text_before_it_never_fits() {
    let mut world = World::new(6, 120);
    for (id, bytes, members) in [(1, 3000, 1), (2, 100, 120)] {
        let sent = content(id, &world.noise(bytes));
        world.push(&sent, Priority::Bulk, 0..members);
    }
    let saved = Vec::from_iter((0..30).flat_map(|_| turns_after_gap(&mut world, 6)));
    assert!(saved.iter().all(|it| it.0 == AlertId(2)));
    assert_eq!((saved.len(), world.have(1)), (120, 1));
    assert_eq!(world.drain(), [(AlertId(1), 0)]);
}

#[test]
fn a_run_across_gaps_waits_for_their_receipts_and_goes_again_only_if_one_had_fakes() {
    for had_fakes in [false, true] {
        let mut world = World::new(8, 1);
        let sent = content(1, &world.noise(1500));
        world.push(&sent, Priority::Bulk, [0]);
        while world.have(1) == 0 {
            let missed = world.pages.len() as u64;
            world.publish(&[]);
            world.writer.handle_gap(missed..missed + 1);
            world.writer.handle_checked([&(0..0); 2], missed + 1);
            assert_eq!(world.step(), []);
        }
        assert!(world.offer(1).is_empty() && world.writer.holds(sent.id));
        let next = world.pages.len() as u64;
        let checked = if had_fakes { 3..next } else { 0..next };
        world.writer.handle_checked([&checked; 2], next);
        assert_eq!(world.save(&[]).len(), usize::from(!had_fakes));
        assert_eq!(world.drain().len(), usize::from(had_fakes));
    }
}

/// Each absence's receipts have come only by her next return.
#[test]
fn a_text_is_saved_although_every_try_spans_absences_of_more_than_the_look_back() {
    let mut world = World::new(9, 1);
    let sent = content(1, &world.noise(3000));
    world.push(&sent, Priority::Bulk, [0]);
    let mut saved = Vec::new();
    for _ in 0..12 {
        let left = world.pages.len() as u64;
        (0..200).for_each(|_| _ = world.publish(&[]));
        world.writer.handle_gap(left..left + 200);
        for page in left + 200..left + 206 {
            (world.writer).handle_checked([&(0..left), &(left + 200..page + 1)], page);
            saved.extend(world.step());
        }
    }
    assert_eq!((saved, world.have(1)), (vec![(AlertId(1), 0)], 1));
}

#[test]
fn one_long_absence_delays_a_save_by_a_repeat_at_most() {
    let mut world = World::new(10, 1).spaced(200);
    let sent = content(1, &world.noise(500));
    world.push(&sent, Priority::Bulk, [0]);
    world.step();
    (1..300).for_each(|_| _ = world.publish(&[]));
    world.writer.handle_gap(1..300);
    let saved_in = (300..1000).find(|page| {
        (world.writer).handle_checked([&(0..1), &(300..page + 1)], *page);
        !world.step().is_empty()
    });
    assert!((429..440).contains(&saved_in.unwrap()), "{saved_in:?}");
}

#[test]
fn a_cancelled_alert_is_not_repeated() {
    for is_before_receipt in [false, true] {
        let mut world = World::new(7, 1);
        let sent = content(1, &world.noise(250));
        world.push(&sent, Priority::Bulk, [0]);
        world.step();
        turns_after_gap(&mut world, 0);
        let last = world.offer(1);
        if is_before_receipt {
            world.writer.cancel(sent.id);
        }
        assert_eq!(world.save(&last), []);
        assert_eq!(world.writer.holds(sent.id), !is_before_receipt);
        world.writer.cancel(sent.id);
        assert!(world.writer.is_empty());
        assert_eq!(world.writer.take_unsure(), [0]);
    }
}

/// The test chooses the run's salt, where a fellow recipient would try 2⁴⁰ fakes.
#[test]
fn a_fake_that_a_runs_first_salt_leads_back_to_hides_nothing() {
    let mut world = World::new(2, 2);
    let mut run = Forged::of_alert(&mut world, "for two", 2, 1);
    let mut fake = run.clone();
    fake.shape.message_bytes = 2000;
    let [fake] = fake.page();
    run.salt = Back::salt(&run.name, &column::digest(&fake), [0; 2]);
    run.address(&day_key(&world, 1), 1);
    let [run] = run.signed(&world.device).page();
    assert_eq!(world.shown_by(1, &[fake, run]), [content(1, "for two")]);
}

/// The leader has seen the second column's nonce, so one of the fakes could pass for the first.
#[test]
fn a_run_begins_again_after_a_page_with_fakes() {
    let mut world = World::new(3, 2);
    let sent = content(1, &world.noise(250));
    world.push(&sent, Priority::Bulk, 0..2);
    world.step();
    let second = world.offer(1);
    world.writer.handle_fakes();
    assert_eq!(world.save(&second), []);
    assert_eq!(world.writer.take_unsure().len(), 2);
    assert_eq!((world.drain().len(), world.pages.len()), (2, 4));
}

#[test]
fn fakes_and_gaps_cost_a_run_of_one_column_nothing() {
    let mut world = World::new(4, 2);
    world.push(&content(1, "short"), Priority::Bulk, 0..2);
    let column = world.offer(1);
    world.writer.handle_fakes();
    tell_of_gap(&mut world);
    assert_eq!(world.save(&column).len(), 2);
}
