//! What a phone needs of its backlog, to show an alert that is saved after it has come back.

use lantern_protocol::Share;
use lantern_protocol::feed::SPAN_PAGES;

use super::*;

struct Played {
    columns: usize,
    /// Those that the alert takes if its runs are as long as can be.
    least_columns: usize,
    /// Members who could not see the alert from the page that saved it and the few before.
    far: usize,
}

/// Sends one text to all, through so many `lanes`.
fn play(members: usize, bytes: usize, lanes: u16) -> Played {
    let mut world = World::new(1, members);
    world.writer.set_spacing(Spacing::of(Share::whole(lanes)));
    let (mut fresh, sent) = (world.members.clone(), content(1, &world.noise(bytes)));
    world.push(&sent, Priority::Bulk, 0..members);
    let (mut columns, mut far, mut all_saved) = (0, 0, 0);
    while !world.writer.is_empty() {
        let offer = world.offer(lanes.into());
        let saved = world.save(&offer);
        let near = &world.pages[world.pages.len().saturating_sub(1 + SPAN_PAGES as usize)..];
        for (_, token) in &saved {
            let Member { key, contact, .. } = &mut fresh[*token as usize];
            let device = world.device.verifying_key();
            let scan = |nth| contact.scan(key, &device, &near[nth], &near[..nth]);
            far += usize::from((0..near.len()).flat_map(scan).count() == 0);
        }
        columns += offer.len();
        all_saved += saved.len();
    }
    assert_eq!((all_saved, world.have(1)), (members, members));
    let least_columns = Alert::new(sent)
        .unwrap()
        .estimated_columns(members, world.layout);
    Played {
        columns,
        least_columns,
        far,
    }
}

#[test]
fn a_long_list_repeats_its_text_for_a_twentieth_more_columns() {
    let played = play(700, 90, 6);
    assert_eq!(played.far, 0);
    assert!(
        20 * played.columns <= 21 * played.least_columns,
        "{} for {}",
        played.columns,
        played.least_columns
    );
}

#[test]
fn nobody_needs_an_earlier_page_for_a_list_that_goes_through_one_lane() {
    assert_eq!(play(700, 90, 1).far, 0);
}

#[test]
fn lists_stay_within_a_lead_in_for_at_most_a_third_more_columns() {
    for (bytes, lanes) in [(10, 1), (90, 1), (250, 2), (400, 3), (700, 6)] {
        let played = play(700, bytes, lanes);
        assert_eq!(played.far, 0, "{bytes} bytes");
        assert!(
            3 * played.columns <= 4 * played.least_columns,
            "{bytes} bytes"
        );
    }
}
