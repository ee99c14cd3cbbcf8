//! What losses, late receipts, cancels, midnights and far turns cost.

use lantern_protocol::Share;

use super::*;

/// Gives her a turn every `gap` pages until all is saved, and returns how many it took. The columns
/// of the turns that are `lost` are in no page.
fn turns(world: &mut World, gap: u64, lost: &[usize]) -> usize {
    let mut turns = 0;
    while !world.writer.is_empty() {
        assert!(turns < 500, "it does not end");
        turns += 1;
        let mut columns = world.offer(1);
        columns.retain(|_| !lost.contains(&turns));
        for (id, token) in world.save(&columns).into_iter().filter(|it| it.1 != COHORT) {
            assert!(world.members[token as usize].has(id));
        }
        (1..gap).for_each(|_| _ = world.save(&[]));
    }
    assert_eq!(world.have(1), world.members.len());
    turns
}

fn list(gap: u64, members: usize, bytes: usize) -> (World, Alert) {
    let mut world = World::new(1, members).spaced(gap);
    let sent = content(1, &world.noise(bytes));
    world.push(&sent, Priority::Bulk, 0..members);
    (world, Alert::new(sent).unwrap())
}

fn estimate(alert: &Alert, records: usize, gap: u64) -> usize {
    let (layout, spacing) = (stream(204), Spacing::of(Share::part(1, gap)));
    alert
        .stream_bytes(records, layout, spacing)
        .div_ceil(layout.payload_bytes())
}

#[test]
fn a_long_text_to_one_member_goes_once() {
    for gap in [12, 25, 49, 200] {
        for bytes in (100..4000).step_by(230) {
            let (mut world, alert) = list(gap, 1, bytes);
            let taken = turns(&mut world, gap, &[]);
            assert_eq!(taken, estimate(&alert, 1, gap), "{gap} {bytes}");
            assert!(taken <= estimate(&alert, 1, 1) * 11 / 10 + 1);
        }
    }
}

#[test]
fn a_lost_turn_costs_a_long_text_only_that_turn() {
    for lost in [1, 2, 4, 9] {
        let (mut world, alert) = list(25, 20, 2500);
        assert_eq!(
            turns(&mut world, 25, &[lost]),
            estimate(&alert, 20, 25) + 1,
            "{lost}"
        );
    }
}

#[test]
fn a_list_takes_no_longer_than_its_estimate_and_not_much_less() {
    for gap in [1, 5, 25, 49, 70, 140] {
        for (members, bytes) in [3, 12, 45, 130]
            .into_iter()
            .flat_map(|it| [40, 125, 160, 290, 900].map(|bytes| (it, bytes)))
        {
            let (mut world, alert) = list(gap, members, bytes);
            let (taken, most) = (turns(&mut world, gap, &[]), estimate(&alert, members, gap));
            assert!(
                (taken..=taken * 5 / 4).contains(&most),
                "{gap} {members} {bytes}: {taken} turns, against {most}"
            );
        }
    }
}

#[test]
fn turns_that_are_further_apart_than_the_directory_says_cost_one_run() {
    for gap in [20, 60, 200] {
        let (mut world, alert) = list(1, 8, 2500);
        assert!(
            turns(&mut world, gap, &[])
                <= estimate(&alert, 8, 200) + 1 + (LOOKBACK_PAGES / gap) as usize
        );
    }
}

#[test]
fn a_run_begins_again_only_once_its_start_has_left_the_look_back() {
    for (gap, has_receipts) in [LOOKBACK_PAGES, LOOKBACK_PAGES + 1]
        .into_iter()
        .flat_map(|it| [(it, true), (it, false)])
    {
        let (mut world, _) = list(1, 1, 280);
        world.step();
        for _ in 1..gap {
            match has_receipts {
                true => _ = world.save(&[]),
                false => _ = world.publish(&[]),
            }
        }
        world.members[0].restart();
        let in_reach = usize::from(gap == LOOKBACK_PAGES);
        assert_eq!((world.step().len(), world.shown()), (in_reach, in_reach));
        assert_eq!((world.drain().len(), world.shown()), (1 - in_reach, 1));
    }
}

#[test]
fn a_rest_is_awaited_through_storage_and_sent_again_once_readers_give_up() {
    for days in [1, 2] {
        let (mut world, _) = list(200, 1, 280);
        assert!(world.step().is_empty());
        world.time_ms += days * RATCHET_MS;
        world.members[0].restart();
        world.members[0]
            .contact
            .forget_before(Era::FIRST, world.time_ms);
        assert_eq!(world.members[0].contact.pending(), usize::from(days == 1));
        assert_eq!((world.drain().len(), world.shown()), (1, 1));
    }
}

#[test]
fn midnight_costs_a_run_only_if_it_falls_among_its_records() {
    for (before, is_sealed, more) in [
        (0, true, 1),
        (1, false, 1),
        (1, true, 2),
        (2, false, 0),
        (2, true, 0),
    ] {
        let (mut world, alert) = list(1, 20, 400);
        (0..before).for_each(|_| _ = world.step());
        let sealed = is_sealed.then(|| world.offer(1));
        world.time_ms += RATCHET_MS;
        assert!(sealed.is_none_or(|it| world.save(&it).is_empty()));
        assert_eq!((world.drain().len(), world.shown()), (20, 20));
        assert_eq!(world.pages.len(), estimate(&alert, 20, 1) + more);
    }
}

#[test]
fn an_overdue_column_goes_again_and_its_late_receipt_still_counts() {
    let (mut world, _) = list(1, 1, 20);
    let first = world.offer(1);
    assert_eq!(world.offer(1).len(), 0);
    for _ in 0..100 {
        world.time_ms += 1000;
        assert!(world.offer(1)[0] != first[0]);
    }
    assert_eq!(world.writer.unanswered().count(), 8);
    assert_eq!(
        world.writer.settle(1, 0, NOW_MS, |it| it == first[0]),
        [(AlertId(1), 0)]
    );
    assert!(world.writer.is_empty());
}

#[test]
fn those_of_a_cancelled_run_are_saved_or_unsure_only_once_its_proof_is_out() {
    for (offered, is_published, saved, unsure) in
        [(1, true, 0, 0), (2, true, 12, 0), (2, false, 0, 12)]
    {
        let (mut world, _) = list(1, 12, 100);
        world.writer.fill(world.turn(2), &mut world.rng);
        let mut columns = world.offer(offered);
        world.writer.cancel(AlertId(1));
        assert_eq!(world.writer.ready(world.turn(2)).count(), 0);
        columns.retain(|_| is_published);
        assert_eq!(
            (world.save(&columns).len(), world.writer.take_unsure().len()),
            (saved, unsure)
        );
        assert!(world.writer.is_empty());
    }
}

#[test]
fn an_urgent_alert_cuts_in_by_whole_columns() {
    let [short, long] = [1, 100].map(|bytes| {
        let (mut world, alert) = list(1, 40, 100);
        world.step();
        world.writer.fill(world.turn(3), &mut world.rng);
        let urgent = content(2, &world.noise(bytes));
        world.push(&urgent, Priority::Urgent, [39]);
        assert_eq!(world.step(), [(AlertId(2), 39)]);
        assert_eq!(
            (world.drain().len(), world.pages.len()),
            (40, estimate(&alert, 40, 1) + 1)
        );
        // One that has not begun leaves it the column too.
        world.push(&content(3, "later"), Priority::Bulk, [0]);
        world.push(&urgent, Priority::Urgent, [39]);
        let columns = world.offer(3);
        (columns.len(), world.shown_by(0, &columns[1..]))
    });
    assert_eq!(
        (&short, long),
        (&(2, vec![content(3, "later")]), short.clone())
    );
}

#[test]
fn a_ready_column_with_room_takes_in_a_later_alert() {
    let (mut world, _) = list(1, 1, 5);
    world.writer.fill(world.turn(1), &mut world.rng);
    world.push(&content(2, "too"), Priority::Bulk, [0]);
    assert_eq!(world.step().len(), 2);
}

#[test]
fn a_mark_goes_first_in_a_column_of_its_own_and_only_pauses_a_run() {
    let (mut world, alert) = list(1, 20, 100);
    let (key, restored_ms) = (MarkKey([1; 16]), 500);
    world.step();
    world
        .writer
        .push_mark(AlertId(9), 77, Mark { key, restored_ms });
    assert_eq!(world.step(), [(AlertId(9), 77)]);
    assert_eq!(
        key.scan(&world.device.verifying_key(), &world.pages[1]),
        Some(500)
    );
    assert_eq!(
        (world.drain().len(), world.pages.len()),
        (20, estimate(&alert, 20, 1) + 1)
    );
}

#[test]
fn pages_in_any_order_show_what_one_reading_in_order_does() {
    use rand::seq::SliceRandom;
    for (seed, gap) in (0..40).zip([1, 49].into_iter().cycle()) {
        let mut world = World::new(seed, 20).spaced(gap);
        let mut member = world.members[seed as usize % 20].clone();
        for id in 0..4 {
            let sent = content(id, &world.noise(300 * id as usize));
            world.push(&sent, Priority::Bulk, 0..20);
        }
        world.drain();
        let (device, pages) = (world.device.verifying_key(), &mut world.pages);
        match seed {
            ..4 => pages.reverse(),
            _ => pages.shuffle(&mut world.rng),
        }
        for (nth, page) in pages.iter().enumerate() {
            let found = member
                .contact
                .ahead(|it| it.scan(&member.key, &device, page, &pages[..nth]));
            member
                .inbox
                .extend(found.into_iter().map(Verified::into_content));
        }
        assert!((0..4).all(|id| member.has(AlertId(id))), "seed {seed}");
    }
}

#[test]
fn an_old_page_between_two_new_ones_does_not_hold_back_their_alert() {
    let mut world = World::new(1, 1);
    let mut member = world.members[0].clone();
    (0..2 * LOOKBACK_PAGES).for_each(|_| _ = world.save(&[]));
    let (sent, old) = (content(1, &world.noise(500)), world.pages.len());
    world.push(&sent, Priority::Bulk, 0..1);
    world.drain();
    let (device, pages) = (world.device.verifying_key(), &world.pages);
    let mut scan = |page, near: &[Columns]| {
        (member.contact).ahead(|it| it.scan(&member.key, &device, page, near).len())
    };
    let found =
        (old..pages.len()).map(|nth| scan(&pages[0], &[]) + scan(&pages[nth], &pages[old..nth]));
    assert_eq!(found.sum::<usize>(), 1);
}
