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

/// As above, but he publishes one withheld column a page, and the writer has no receipt of those pages.
/// Returns how many were saved, and how many were shown the alert.
fn after_unheard_pages_with_fakes(pages: usize) -> (usize, usize) {
    let mut world = World::new(1, 1).spaced(200);
    let sent = content(1, &world.noise(250));
    world.push(&sent, Priority::Bulk, [0]);
    let withheld = Vec::from_iter((0..pages).map(|_| {
        let columns = world.offer(1);
        world.save(&[]);
        columns
    }));
    assert_eq!(world.step(), []);
    withheld.iter().for_each(|it| _ = world.publish(it));
    (world.drain().len(), world.have(1))
}

#[test]
fn a_run_outlasts_63_pages_with_fakes_whose_receipts_are_missed() {
    assert_eq!(after_unheard_pages_with_fakes(63), (1, 1));
}

#[test]
#[should_panic(expected = "open bug: fakes-without-receipts")]
fn a_run_outlasts_64_pages_with_fakes_whose_receipts_are_missed() {
    let (saved, shown) = after_unheard_pages_with_fakes(64);
    assert_eq!(saved, 1);
    assert_eq!(shown, 1, "open bug: fakes-without-receipts");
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
fn fakes_cost_a_run_of_one_column_nothing() {
    let mut world = World::new(4, 2);
    world.push(&content(1, "short"), Priority::Bulk, 0..2);
    let column = world.offer(1);
    world.writer.handle_fakes();
    assert_eq!(world.save(&column).len(), 2);
}
