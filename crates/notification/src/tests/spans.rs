//! What a phone needs of its backlog, to show an alert that is saved after it has come back.

use lantern_protocol::feed::SPAN_PAGES;

use super::*;

struct Played {
    columns: usize,
    /// Members who could not see the alert from the page that saved it and the few before.
    far: usize,
}

/// Sends one text to all, through so many `lanes`. Columns wait out the pages that are `closed`.
fn play(members: usize, bytes: usize, lanes: usize, closed: impl Fn(u64) -> bool) -> Played {
    let mut world = World::of(1, members, bundled(204));
    let (fresh, text) = (world.members.clone(), world.noise(bytes));
    world.push(&content(1, &text), Priority::Bulk, 0..members);
    let (mut waiting, mut played, mut saved) = (Vec::new(), Played { columns: 0, far: 0 }, 0);
    while !world.packer.is_empty() {
        let number = world.pages.len() as u64;
        let is_stale = |it: &mut PackedColumn| !world.packer.is_current(it.id, world.time_ms);
        for stale in Vec::from_iter(waiting.extract_if(.., is_stale)) {
            world.packer.withdraw(stale.id);
        }
        let free = lanes - waiting.len();
        waiting.extend((0..free).map_while(|_| world.pack()));
        let packed_columns = Vec::from_iter(waiting.extract_if(.., |_| !closed(number)));
        world.publish(joined(&packed_columns));
        played.columns += packed_columns.len();
        world.packer.handle_page(number);
        let near = &world.pages[number.saturating_sub(SPAN_PAGES) as usize..];
        for packed in packed_columns {
            for (_, token) in world.packer.saved(packed.id, number, world.time_ms) {
                let Member { key, contact, .. } = &mut fresh[token as usize].clone();
                let device = world.device.verifying_key();
                let scan = |nth| contact.scan(key, &device, &near[nth], &near[..nth]);
                played.far += usize::from((0..near.len()).flat_map(scan).count() == 0);
                saved += 1;
            }
        }
    }
    assert_eq!(saved, members);
    played
}

fn least_columns(members: usize, bytes: usize) -> usize {
    let text = World::of(1, 0, bundled(204)).noise(bytes);
    let alert = Alert::new(content(1, &text)).unwrap();
    alert.estimated_columns(members, bundled(204))
}

#[test]
fn a_long_list_repeats_its_text_for_a_twentieth_more_columns() {
    let played = play(700, 90, 6, |_| false);
    assert_eq!(played.far, 0);
    assert!(20 * played.columns <= 21 * least_columns(700, 90));
}

/// Publishes a head and eight bundles, and leaves their vouchers' column out for four pages.
fn with_late_vouchers() -> (World, PackedColumn) {
    let mut world = World::of(1, 99, bundled(204));
    let text = world.noise(90);
    world.push(&content(1, &text), Priority::Bulk, 0..99);
    let mut packed_columns = world.pack_all();
    let (vouchers, head) = (packed_columns.pop().unwrap(), packed_columns.remove(0));
    world.save(head);
    (1..SPAN_PAGES).for_each(|_| _ = world.publish(Vec::new()));
    let page = world.publish(joined(&packed_columns));
    assert!(world.packer.is_current(vouchers.id, world.time_ms));
    world.packer.handle_page(page);
    (packed_columns.iter()).for_each(|it| _ = world.packer.saved(it.id, page, world.time_ms));
    (world, vouchers)
}

#[test]
fn a_voucher_that_was_signed_under_two_heads_counts_only_once_the_second_is_saved() {
    let (mut world, vouchers) = with_late_vouchers();
    assert!(!world.packer.is_current(vouchers.id, world.time_ms));
    world.packer.missed(vouchers.id);
    let mut packed_columns = world.pack_all();
    assert_eq!(packed_columns.len(), 2);
    assert_eq!(world.save(packed_columns.remove(1)), []);
    assert!(!world.save(packed_columns.remove(0)).is_empty());
    world.drain();
    assert!(world.packer.is_empty() && world.members.iter().all(|it| !it.inbox.is_empty()));
}

#[test]
fn records_that_were_passed_over_for_too_long_go_again_with_their_text() {
    let played = play(7, 90, 1, |page| (1..=SPAN_PAGES).contains(&page));
    assert_eq!(played.far, 0);
    assert!(played.columns > least_columns(7, 90));
}

#[test]
fn an_alert_whose_columns_are_all_far_apart_ends_soon_all_the_same() {
    for (members, bytes) in [(9, 90), (300, 90), (300, 400)] {
        let played = play(members, bytes, 1, |page| page % 10 > 0);
        let least = least_columns(members, bytes);
        assert!(
            played.far > 0 && played.columns <= 1 + least * 3 / 2,
            "{} for {least}",
            played.columns
        );
    }
}
