//! The keeper on placed pages: whose columns it scans, and what can change the reader's slots.

mod absence;
mod lives;
pub mod town;
mod word;

use lantern_notification::{Content, Notice};
use lantern_protocol::{CertifiedPage, OrganizerId, PaceFor, PageNumber};

use super::at;
use super::scenarios::verified;
use super::storage::stored_phone;
use super::world::BEGINS_MS;
use crate::report::{Report, Start};
use crate::store::Store;
use crate::{AlertId, Event, OrganizerState, Reads};
use town::{Town, subscribed};

fn slots(start: &Start) -> Vec<u32> {
    Vec::from_iter(start.choices.followed.iter().map(|it| it.0.0))
}

#[test]
fn a_column_counts_only_in_its_organizers_own_place() {
    for pace_for in [PaceFor::Whole, PaceFor::Light] {
        let mut town = Town::new(1, pace_for, &[1, 3]);
        town.send(OrganizerId(0), 0, 10);
        town.publish(1);
        let sound = CertifiedPage::decode(town.world.pages[0].bytes.clone())
            .unwrap()
            .page;
        for places in 0..sound.columns().len() {
            let (mut page, mut body) = (sound.clone(), sound.body.to_vec());
            body.rotate_right(places * usize::from(page.column_bytes));
            page.body = body.into();
            town.world.pages[0] = town.world.certify(page, BEGINS_MS);
            let events = town.read(&mut town.phone(), None);
            assert_eq!(events.len(), usize::from(places == 0));
        }
    }
}

#[test]
fn the_cursor_waits_before_a_page_that_lacks_a_channel_of_hers() {
    let mut town = Town::new(1, PaceFor::Light, &[2, 3]);
    let mut state = town.phone();
    town.publish(3);
    town.read(&mut state, Some(&[0]));
    (state.member).add_contact(OrganizerId(1), town.enrol(OrganizerId(1)));
    town.send(OrganizerId(1), 0, 10);
    town.publish(2);
    assert!(town.read(&mut state, Some(&[0])).is_empty());
    let start = state.go_back(at(BEGINS_MS)).unwrap();
    assert_eq!(
        (start.cursor.unwrap().next, slots(&start)),
        (PageNumber(3), vec![0, 1])
    );
    (state.apply(Report::WentBack, at(BEGINS_MS), &mut Vec::new())).unwrap();
    assert!(matches!(
        town.read(&mut state, Some(&[0, 1]))[..],
        [Event::Shown(_)]
    ));
}

#[test]
fn only_joining_another_organizer_disturbs_a_reader_and_only_leaving_frees_a_slot() {
    let mut town = Town::new(1, PaceFor::Light, &[1; 5]);
    (1..5).for_each(|id| _ = town.enrol(OrganizerId(id)));
    let (mut state, now) = (town.phone(), at(BEGINS_MS));
    (state.member).add_contact(OrganizerId(0), town.enrol(OrganizerId(0)));
    state
        .member
        .set_blocked(OrganizerId(1), None, true)
        .unwrap();
    state.member.leave(OrganizerId(2), None).unwrap();
    town.send_content(
        OrganizerId(3),
        0,
        Content::notice(AlertId(0), Notice::Removed, BEGINS_MS, ""),
    );
    town.publish(1);
    town.world.amend(|it| it.organizers.truncate(4));
    town.publish(1);
    town.read(&mut state, Some(&[0, 1, 2, 3, 4]));
    let standings = (state.status(at(town.world.now_ms())).organizers)
        .into_iter()
        .map(|it| it.state);
    use OrganizerState::*;
    assert_eq!(
        Vec::from_iter(standings),
        [Active, Blocked, Left, Unenrolled, Removed]
    );
    state.heed_choices();
    assert!(state.go_back(now).is_none());
    (state.apply(Report::Dropped, now, &mut Vec::new())).unwrap();
    assert_eq!(slots(&state.go_back(now).unwrap()), [0, 1, 2, 3, 4]);
    assert_eq!(slots(&state.begin_run(Reads::Stream, now)), [0, 1, 3, 4]);
}

#[test]
fn a_subscribers_look_back_is_stored_and_no_damage_to_it_passes() {
    let mut town = Town::new(1, PaceFor::Light, &[2, 3]);
    town.publish(1);
    town.publish_without(|id, _| id.0 == 0);
    let (folder, mut state) = (stored_phone(&town.world), town.phone());
    town.read(&mut state, Some(&[0, 1]));
    let store = Store::open(folder.path()).unwrap().0;
    store.save_lookback(&state.window);
    let path = folder.path().join("lookback.pages");
    let sound = std::fs::read(&path).unwrap();
    state.window = store.lookback(&state).unwrap();
    assert!(state.has_lookback());
    store.save_lookback(&state.window);
    assert_eq!(std::fs::read(&path).unwrap(), sound);
    for place in 0..sound.len() {
        let mut damaged = sound.clone();
        damaged[place] ^= 1 << (place % 8);
        std::fs::write(&path, damaged).unwrap();
        assert!(store.lookback(&state).is_none(), "{place}");
    }
}

#[test]
fn a_subscriber_is_told_of_a_fork_and_its_evidence_names_no_channel() {
    let mut town = Town::new(1, PaceFor::Light, &[2]);
    let (mut state, mut events) = (town.phone(), Vec::new());
    town.publish(2);
    town.read(&mut state, Some(&[0]));
    town.world.pages.pop();
    town.publish(2);
    let offered = verified(&town.world, &town.world.pages[2].bytes);
    let report = Report::Contradiction(subscribed(&town.world, &offered, &[0]));
    state.apply(report, at(BEGINS_MS), &mut events).unwrap();
    assert!(
        matches!(&events[..], [Event::Fork(it)] if it.held.is_empty() && it.offered.is_empty())
    );
    assert_eq!(state.status(at(BEGINS_MS)).forked_pages, [PageNumber(2)]);
}
