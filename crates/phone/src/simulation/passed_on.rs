//! One desk's alert that comes by way of two organizers.

use lantern_notification::{Content, Credit, Languages, Passing};
use lantern_protocol::{OrganizerId, PaceFor};

use super::at;
use super::channels::town::Town;
use super::world::BEGINS_MS;
use crate::keeper::State;
use crate::rows::Rows;
use crate::{AlertId, Event, InboxEntry, Kind};

const NORTH: OrganizerId = OrganizerId(0);
const SOUTH: OrganizerId = OrganizerId(1);
const DESK: OrganizerId = OrganizerId(2);
const WRITTEN: AlertId = AlertId(0x5eed);

struct Member {
    town: Town,
    state: State,
}

/// A version of the desk's alert, as that organizer sends it.
fn copy(by: OrganizerId, version: u16, text: &str) -> Content {
    let id = match by {
        DESK => WRITTEN,
        _ => AlertId(u64::from(by.0) + 1),
    };
    Content {
        revision: Some((1 << 45) + u64::from(version)),
        corrects: version.checked_sub(1).map(|it| id.version(it)),
        passing: match by {
            DESK => Passing::Own,
            _ => Passing::PassedOn(Credit::of(DESK, WRITTEN).unwrap()),
        },
        ..Content::new(id.version(version), Kind::Safety, BEGINS_MS, text)
    }
}

impl Member {
    fn new() -> Self {
        let mut town = Town::new(1, PaceFor::Light, &[1, 1, 1]);
        [SOUTH, DESK].into_iter().for_each(|it| _ = town.enrol(it));
        let state = town.phone();
        Self { town, state }
    }

    /// Whether the phone rings. Its state then goes through storage.
    fn gets(&mut self, by: OrganizerId, content: Content) -> bool {
        self.town.send_content(by, 0, content);
        self.town.publish(1);
        let events = self.town.read(&mut self.state, None);
        let stored = Rows::of(&self.state, 1).state().unwrap();
        let listed = |it: &State| Vec::from_iter(it.entries(at(BEGINS_MS)));
        assert_eq!(listed(&stored).len(), listed(&self.state).len());
        events.iter().any(|it| matches!(it, Event::Shown(_)))
    }

    fn rings(&mut self, by: OrganizerId, version: u16, text: &str) -> bool {
        self.gets(by, copy(by, version, text))
    }

    fn entries(&self) -> Vec<InboxEntry> {
        self.state.entries(at(BEGINS_MS))
    }

    /// Each entry as its text, a star if it is corrected, and its organizers.
    fn listed(&self) -> Vec<String> {
        let line = |it: InboxEntry| {
            let others = it.also_from.iter().map(|it| format!("+{}", it.organizer.0));
            let star = it.corrected_by.map_or("", |_| "*");
            let (text, first) = (&it.alert.text, it.alert.organizer.0);
            format!("{text}{star} {first}{}", String::from_iter(others))
        };
        let mut lines = Vec::from_iter(self.entries().into_iter().map(line));
        lines.sort();
        lines
    }
}

#[test]
fn two_copies_ring_once_and_so_do_their_corrections() {
    let mut member = Member::new();
    assert!(member.rings(NORTH, 0, "Flood"));
    assert!(!member.rings(SOUTH, 0, "Flood"));
    assert_eq!(member.listed(), ["Flood 0+1"]);
    let passed_on = member.entries()[0].alert.passed_on.clone().unwrap();
    let name = member.town.world.local.directory.organizers[2].name.clone();
    assert_eq!(
        (passed_on.writer, passed_on.writer_name),
        (DESK, Some(name))
    );

    assert!(member.rings(SOUTH, 1, "Clear"));
    assert!(!member.rings(NORTH, 1, "Clear"));
    assert_eq!(member.listed(), ["Clear 1+0", "Flood* 0+1"]);
    let correction = member
        .entries()
        .into_iter()
        .find(|it| it.alert.text == "Clear");
    let deleted = member.state.delete(&[correction.unwrap().alert.entry_id()]);
    assert_eq!((deleted.unwrap(), member.listed()), (4, vec![]));
}

#[test]
fn a_copy_folds_under_the_writers_own_alert_but_one_to_pass_on_is_never_folded() {
    let mut member = Member::new();
    assert!(member.rings(DESK, 0, "Flood"));
    assert!(!member.rings(NORTH, 0, "Flood"));
    assert_eq!(member.listed(), ["Flood 2+0"]);

    let mut follower = Member::new();
    let marked = Content {
        passing: Passing::Marked(Languages::default()),
        ..copy(DESK, 0, "Flood")
    };
    assert!(follower.rings(NORTH, 0, "Flood") && follower.gets(DESK, marked));
    assert_eq!(follower.listed(), ["Flood 0", "Flood 2"]);
}

#[test]
fn a_copy_stays_folded_if_another_handle_stores_before_the_run_has() {
    let mut member = Member::new();
    assert!(member.rings(NORTH, 0, "Flood"));
    let stored = Rows::of(&member.state, 1).state().unwrap();
    assert!(!member.rings(SOUTH, 0, "Flood"));
    member.state.adopt(stored);
    assert_eq!(member.listed(), ["Flood 0+1"]);
}

#[test]
fn any_difference_keeps_two_copies_apart() {
    let changes: [fn(&mut Content); 7] = [
        |it| it.text.push('!'),
        |it| it.kind = Kind::Vote,
        |it| it.urgent = true,
        |it| it.expires_ms = Some(2 * BEGINS_MS),
        |it| it.passing = Passing::Own,
        |it| it.passing = Passing::PassedOn(Credit::of(NORTH, WRITTEN).unwrap()),
        // The desk repeats its warning another day.
        |it| it.passing = Passing::PassedOn(Credit::of(DESK, AlertId(7)).unwrap()),
    ];
    for change in changes {
        let (mut member, mut second) = (Member::new(), copy(SOUTH, 0, "Flood"));
        change(&mut second);
        assert!(member.rings(NORTH, 0, "Flood") && member.gets(SOUTH, second));
        assert_eq!(member.listed().len(), 2);
    }
}

#[test]
fn one_organizers_correction_takes_nothing_from_anothers_copy() {
    let mut member = Member::new();
    assert!(member.rings(NORTH, 0, "Flood") && !member.rings(SOUTH, 0, "Flood"));
    assert!(member.rings(NORTH, 1, "Hoax"));
    assert_eq!(member.listed(), ["Flood 1", "Flood* 0", "Hoax 0"]);
}

#[test]
fn a_copy_that_comes_after_anothers_correction_rings_and_so_does_its_own() {
    let mut member = Member::new();
    assert!(member.rings(NORTH, 0, "Flood") && member.rings(NORTH, 1, "Clear"));
    assert!(member.rings(SOUTH, 0, "Flood") && member.rings(SOUTH, 1, "Clear"));
    assert_eq!(member.listed(), ["Clear 1+0", "Flood* 0", "Flood* 1"]);
}

#[test]
fn a_copy_that_was_blocked_or_silent_does_not_stand_for_another() {
    let mut member = Member::new();
    (member.state.member.set_blocked(NORTH, None, true)).unwrap();
    assert!(!member.rings(NORTH, 0, "Flood") && member.rings(SOUTH, 0, "Flood"));
    assert_eq!(member.listed(), ["Flood 1"]);
    assert_eq!(member.state.blocked_entries(at(BEGINS_MS)).len(), 1);

    let mut member = Member::new();
    member.state.preferences.muted = vec![Kind::Safety];
    assert!(!member.rings(NORTH, 0, "Flood"));
    member.state.preferences.muted.clear();
    assert!(member.rings(SOUTH, 0, "Flood"));
    assert_eq!(member.listed(), ["Flood 1+0"]);
}

#[test]
fn a_copy_rings_if_the_one_that_stood_for_it_is_corrected_before_she_hears_of_it() {
    let mut member = Member::new();
    let mut hers = copy(NORTH, 1, "Not our street");
    hers.passing = Passing::Own;
    let [first, second] = [NORTH, SOUTH].map(|by| (by, copy(by, 0, "Flood")));
    for (by, content) in [first, second, (NORTH, hers)] {
        member.town.send_content(by, 0, content);
        member.town.publish(1);
    }
    let mut events = member.town.read(&mut member.state, None);
    member.state.renew_entries(&mut events, at(BEGINS_MS));
    assert_eq!(member.listed(), ["Flood 1", "Flood* 0", "Not our street 0"]);
    let stands = |it: &InboxEntry| it.alert.text == "Flood" && it.corrected_by.is_none();
    let warns = |it: &Event| matches!(it, Event::Shown(entry) if stands(entry));
    let has_rung = events.iter().any(warns);
    assert!(has_rung);
}

#[test]
fn a_copy_that_was_announced_in_silence_rings_then_too_but_not_for_the_writers_correction() {
    for (passing, rings) in [(Passing::Own, 1), (copy(NORTH, 1, "").passing, 0)] {
        let mut member = Member::new();
        assert!(member.rings(NORTH, 0, "Flood") && !member.rings(SOUTH, 0, "Flood"));
        let correction = Content {
            passing,
            ..copy(NORTH, 1, "Not here")
        };
        member.town.send_content(NORTH, 0, correction);
        member.town.publish(1);
        let events = member.town.read(&mut member.state, None);
        let warns = |it: &&Event| matches!(it, Event::Shown(it) if it.alert.text == "Flood");
        assert_eq!(events.iter().filter(warns).count(), rings);
    }
}

#[test]
fn a_warning_that_returns_after_an_all_clear_rings_again() {
    for deletes in [false, true] {
        let mut member = Member::new();
        assert!(member.rings(NORTH, 0, "Leave"));
        assert!(!member.rings(DESK, 0, "Leave") && !member.rings(SOUTH, 0, "Leave"));
        assert!(member.rings(DESK, 1, "Clear") && !member.rings(SOUTH, 1, "Clear"));
        if deletes {
            let clear = member
                .entries()
                .into_iter()
                .find(|it| it.alert.text == "Clear");
            member
                .state
                .delete(&[clear.unwrap().alert.entry_id()])
                .unwrap();
        }
        assert!(member.rings(SOUTH, 2, "Leave"));
        assert!(member.listed().contains(&"Leave 1+0".into()));
    }
}

#[test]
fn a_copy_that_the_writer_has_put_right_does_not_ring_for_an_organizers_own_correction() {
    let mut member = Member::new();
    assert!(member.rings(NORTH, 0, "Leave") && !member.rings(SOUTH, 0, "Leave"));
    assert!(member.rings(DESK, 1, "Clear"));
    let mut hers = copy(NORTH, 1, "Not here");
    hers.passing = Passing::Own;
    member.town.send_content(NORTH, 0, hers);
    member.town.publish(1);
    let events = member.town.read(&mut member.state, None);
    assert!(
        !events
            .iter()
            .any(|it| matches!(it, Event::Shown(it) if it.alert.text == "Leave"))
    );
}

#[test]
fn a_copy_that_a_restored_agent_sends_again_in_another_language_is_a_repeat() {
    let mut member = Member::new();
    assert!(member.rings(NORTH, 1, "Vayan a la escuela"));
    for (raised_by, rings) in [(1 << 20, false), (1, true)] {
        let mut again = copy(NORTH, 1, "Go to the school");
        again.revision = again.revision.map(|it| it + raised_by);
        assert_eq!(member.gets(NORTH, again), rings);
    }
}
