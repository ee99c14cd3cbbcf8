//! Alerts and their corrections, of which a phone may get any, in any order.

use lantern_notification::{Content, Notice};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use super::people::{Household, SOMEONE_ELSE, said, same_as};
use super::scenarios::verified;
use super::world::{BEGINS_MS, ORGANIZER, World};
use super::{Trial, at};
use crate::keeper::State;
use crate::report::Report;
use crate::{AlertId, Event, InboxEntry, Kind, Who};

/// Later alerts have smaller ids, so that no order by id can pass.
fn id(nth: u64) -> AlertId {
    AlertId(100 - nth)
}

fn nth(nth: u64, corrects: Option<u64>) -> Content {
    Content {
        corrects: corrects.map(id),
        ..Content::new(id(nth), Kind::Vote, BEGINS_MS + nth, "text")
    }
}

fn phone() -> (World, State) {
    let world = World::new(1, |_| {});
    let state = Trial::new(&world, 0).state;
    (world, state)
}

/// What the app is told of `content`.
fn deliver((world, state): &mut (World, State), content: Content) -> Option<Event> {
    world.send_content(content);
    world.publish(1);
    let (page, mut events) = (world.pages.last().unwrap(), Vec::new());
    let report = Report::Pages(vec![verified(world, &page.bytes)]);
    state.apply(report, at(page.saved_ms), &mut events).unwrap();
    (events.into_iter()).find(|it| matches!(it, Event::Shown(_) | Event::Silent(_)))
}

#[test]
fn all_but_the_latest_are_marked_and_a_correction_of_nothing_held_says_so() {
    for seed in 0..60 {
        let (phone, rng) = (&mut phone(), &mut StdRng::seed_from_u64(seed));
        // Agents of release 0.3.0 named any earlier alert of the thread.
        let names_any = seed % 3 == 0;
        let mut coming = Vec::from_iter((0..4).filter(|_| names_any || rng.random_bool(0.7)));
        coming.shuffle(rng);
        deliver(phone, nth(50, None));
        for (count, &next) in (1..).zip(&coming) {
            let named = (next > 0).then(|| rng.random_range(0..next) * u64::from(names_any));
            let Some(Event::Shown(told)) = deliver(phone, nth(next, named)) else {
                panic!("seed {seed}: {next} was not shown");
            };
            let (entries, held) = (phone.1.entries(at(BEGINS_MS)), &coming[..count]);
            assert!(entries.contains(&told), "seed {seed}");
            if names_any && count < 4 {
                continue;
            }
            let stands = |nth| {
                let entry = entries.iter().find(|it| it.alert.id == id(nth)).unwrap();
                (entry.corrected_by, entry.lacks_original)
            };
            assert_eq!(stands(50), (None, false));
            for &it in held {
                let latest = held.iter().copied().max().filter(|latest| *latest > it);
                let is_first_held = held.iter().all(|other| *other >= it);
                let right = (latest.map(id), it > 0 && is_first_held);
                assert_eq!(stands(it), right, "seed {seed}: {it} of {held:?}");
            }
        }
    }
}

/// A version of one alert, from an agent that takes it for her first, or that knows of version 0.
fn revised(nth: u64, sent: u64, is_plain: bool) -> Content {
    let id = |nth| AlertId(7).version(100 - nth as u16);
    Content {
        revision: Some(BEGINS_MS - 100 + nth),
        corrects: (nth > 0 && !is_plain).then(|| id(0)),
        ..Content::new(id(nth), Kind::Vote, BEGINS_MS + sent, nth.to_string())
    }
}

#[test]
fn in_any_life_of_an_inbox_the_highest_revision_alone_stands_whoever_sent_what_when() {
    for seed in 0..60 {
        let (phone, rng) = (&mut phone(), &mut StdRng::seed_from_u64(seed));
        let (mut held, mut deleted) = (std::collections::BTreeSet::new(), None);
        deliver(phone, nth(50, None));
        let is_plain: [bool; 6] = rng.random();
        for sent in 0..10 {
            let next = rng.random_range(0..6);
            let told = deliver(phone, revised(next, sent, is_plain[next as usize]));
            let is_new = Some(next) > deleted && held.insert(next);
            assert_eq!(told.is_some(), is_new, "seed {seed}");
            if is_new && rng.random_bool(0.15) {
                phone.1.delete(&[revised(next, 0, true).id]).unwrap();
                held.retain(|it| *it > next);
                deleted = Some(next);
            }
            let mut entries = phone.1.entries(at(BEGINS_MS));
            entries.retain(|it| it.alert.id != id(50) || it.corrected_by.is_some());
            assert_eq!(entries.len(), held.len(), "seed {seed}");
            for entry in entries {
                let it: u64 = entry.alert.text.parse().unwrap();
                let last = held.last().filter(|last| **last > it);
                let is_first = held.first() == Some(&it);
                let names_one = it > 0 && !is_plain[it as usize];
                assert_eq!(
                    (
                        entry.corrected_by,
                        entry.alert.corrects.is_some(),
                        entry.lacks_original
                    ),
                    (
                        last.map(|it| revised(*it, 0, true).id),
                        names_one || !is_first,
                        names_one && is_first
                    ),
                    "seed {seed}: {it} of {held:?}"
                );
            }
        }
    }
}

#[test]
fn a_muted_edit_is_announced_after_all_if_its_urgent_first_text_comes_later() {
    let phone = &mut phone();
    phone.1.preferences.muted = vec![Kind::Vote];
    let (first, edit) = (revised(0, 9, true), revised(1, 1, true));
    assert_eq!(told(deliver(phone, edit.clone())), [(edit.id, false)]);
    let (world, state) = phone;
    world.send_content(Content {
        urgent: true,
        ..first.clone()
    });
    world.publish(1);
    let (page, mut events) = (&world.pages[1], Vec::new());
    let report = Report::Pages(vec![verified(world, &page.bytes)]);
    state.apply(report, at(page.saved_ms), &mut events).unwrap();
    assert_eq!(told(events), [(first.id, true), (edit.id, true)]);
}

#[test]
fn a_correction_is_announced_if_anything_that_it_corrects_would_be() {
    let urgent = Content {
        urgent: true,
        ..nth(0, None)
    };
    let of_another_kind = Content {
        kind: Kind::Safety,
        ..nth(0, None)
    };
    for (original, announced) in [
        (urgent, true),
        (of_another_kind, true),
        (nth(0, None), false),
    ] {
        let phone = &mut phone();
        phone.1.preferences.muted = vec![Kind::Vote];
        for content in [original, nth(1, Some(0)), nth(2, Some(1))] {
            let event = deliver(phone, content).unwrap();
            assert_eq!(matches!(event, Event::Shown(_)), announced);
        }
    }
}

#[test]
fn deleting_a_correction_leaves_nothing_that_it_corrects_even_if_that_comes_later() {
    let phone = &mut phone();
    deliver(phone, nth(1, Some(0)));
    deliver(phone, nth(2, Some(0)));
    assert_eq!(phone.1.delete(&[id(2)]).unwrap(), 2);
    assert!(deliver(phone, nth(0, None)).is_none());
    let event = deliver(phone, nth(3, Some(0)));
    assert!(
        matches!(event, Some(Event::Shown(entry)) if entry.lacks_original && !entry.original_may_follow)
    );
}

/// Each of `hers` is the id in an invitation, and the answer to the phone's question. All have one name.
fn namesakes(hers: &[(u8, Option<Who>)]) -> Household {
    let mut phone = Household::new();
    for (changed_ms, (id, who)) in (1..).zip(hers) {
        let number = phone.join(Some(*id), *who).unwrap();
        phone.read(number, said(*id, Notice::Enrolled, changed_ms, "Ada"));
    }
    phone
}

#[test]
fn a_correction_finds_the_original_of_her_earlier_enrolment_and_not_another_persons() {
    for (later, is_hers) in [
        ((7, None), true),
        ((8, same_as(1)), true),
        ((8, SOMEONE_ELSE), false),
    ] {
        for has_left in [false, true] {
            let mut phone = namesakes(&[(7, None), later]);
            phone.read(1, nth(0, None));
            if has_left {
                phone.state.member.end(ORGANIZER, &[1]);
            }
            phone.read(2, nth(1, Some(0)));
            let [correction, original] = &phone.state.entries(at(BEGINS_MS))[..] else {
                panic!("both are held");
            };
            assert_eq!(original.corrected_by.is_some(), is_hers);
            assert_eq!(correction.lacks_original, !is_hers);
        }
    }
}

#[test]
fn two_people_of_one_name_stay_apart_whatever_has_ended_and_whoever_enrols_again() {
    for ids in [
        &[7, 8][..],
        &[7, 8, 7],
        &[7, 8, 8],
        &[7, 8, 7, 8],
        &[7, 8, 8, 7],
    ] {
        for ended in [&[][..], &[1], &[2], &[1, 2]] {
            for (reader, hers) in (1..).zip(ids) {
                let mut phone =
                    namesakes(&Vec::from_iter(ids.iter().map(|it| (*it, SOMEONE_ELSE))));
                (1..=2).for_each(|number| _ = phone.read(number, nth(0, None)));
                for &number in ended {
                    phone.read(
                        number,
                        said(ids[number as usize - 1], Notice::Replaced, 9, ""),
                    );
                }
                phone.read(reader, nth(1, Some(0)));
                let hers = if *hers == ids[0] { 1 } else { 2 };
                assert_eq!(phone.marked(), [hers], "{ids:?} {ended:?} {reader}");
                assert_eq!(phone.state.delete(&[id(1)]).unwrap(), 2);
                assert_eq!(phone.state.inbox.iter().len(), 1);
            }
        }
    }
}

#[test]
fn one_person_who_got_an_alert_under_two_entries_has_both_copies_marked() {
    let mut phone = namesakes(&[(7, None), (8, same_as(1))]);
    for (number, text) in [(1, "Flat 3B"), (2, "Flat 4A")] {
        phone.read(
            number,
            Content {
                text: text.into(),
                ..nth(0, None)
            },
        );
    }
    phone.read(2, nth(1, Some(0)));
    assert_eq!(
        (phone.marked().len(), phone.state.delete(&[id(1)]).unwrap()),
        (2, 3)
    );
}

#[test]
fn a_thread_runs_through_three_entries_of_one_person() {
    let mut phone = namesakes(&[(7, None), (8, same_as(1)), (9, same_as(2))]);
    for index in 0..3 {
        phone.read(index + 1, nth(index.into(), (index > 0).then_some(0)));
    }
    let entries = phone.state.entries(at(BEGINS_MS));
    let marks = entries.iter().map(|it| it.corrected_by);
    assert!(marks.eq([None, Some(id(2)), Some(id(2))]));
}

/// Whether each version was announced, in the order of the events.
fn told(events: impl IntoIterator<Item = Event>) -> Vec<(AlertId, bool)> {
    let told = |event| match event {
        Event::Shown(entry) => Some((entry.alert.id, true)),
        Event::Silent(entry) => Some((entry.alert.id, false)),
        _ => None,
    };
    events.into_iter().filter_map(told).collect()
}

#[test]
fn a_muted_correction_that_is_read_before_its_original_is_told_once_and_as_that_is() {
    for kind in [Kind::Safety, Kind::Vote] {
        let mut world = World::new(1, |_| {});
        for content in [
            Content {
                kind,
                ..nth(0, None)
            },
            nth(1, Some(0)),
            nth(2, Some(0)),
        ] {
            world.publish(5);
            world.send_content(content);
        }
        world.publish(5);
        let mut trial = Trial::new(&world, 0);
        trial.state.preferences.muted = vec![Kind::Vote];
        trial.run(&world, world.now_ms()..world.now_ms() + 5000, 0);
        let told = told(trial.events.into_iter().map(|(_, event)| event));
        assert_eq!(told, [0, 1, 2].map(|nth| (id(nth), kind == Kind::Safety)));
    }
}

#[test]
fn a_muted_correction_is_announced_after_all_if_an_urgent_original_is_published_later() {
    let phone = &mut phone();
    phone.1.preferences.muted = vec![Kind::Vote];
    assert_eq!(told(deliver(phone, nth(1, Some(0)))), [(id(1), false)]);
    let (world, state) = phone;
    world.send_content(Content {
        urgent: true,
        ..nth(0, None)
    });
    world.publish(1);
    let (page, mut events) = (&world.pages[1], Vec::new());
    let report = Report::Pages(vec![verified(world, &page.bytes)]);
    state.apply(report, at(page.saved_ms), &mut events).unwrap();
    assert_eq!(told(events), [(id(0), true), (id(1), true)]);
}

#[test]
fn a_correction_says_that_its_original_may_follow_only_while_earlier_pages_are_unread() {
    for (is_sent, is_light) in [(true, false), (false, false), (true, true), (false, true)] {
        let mut world = match is_light {
            true => World::light(1, &[3, 3], |_| {}),
            false => World::new(1, |_| {}),
        };
        world.publish(10);
        if is_sent {
            world.send_content(nth(0, None));
        }
        world.publish(700);
        world.send_content(nth(1, Some(0)));
        world.publish(1);
        let back_ms = world.now_ms();
        world.publish(50);
        world.send_content(nth(3, Some(2)));
        world.publish(10);
        let mut trial = Trial::new(&world, 0);
        trial.run(&world, BEGINS_MS..BEGINS_MS + 10_000, 0);
        trial.state.end_run();
        trial.run(&world, back_ms..world.now_ms(), 0);
        let marks = |it: &InboxEntry| (it.lacks_original, it.original_may_follow);
        let told = trial.events.iter().find_map(|(_, event)| match event {
            Event::Shown(entry) if entry.alert.id == id(1) => Some(marks(entry)),
            _ => None,
        });
        assert_eq!(told, Some((true, true)), "{is_sent} {is_light}");
        let entries = trial.state.entries(at(world.now_ms()));
        let corrections = Vec::from_iter(entries[..2].iter().map(marks));
        assert_eq!(corrections, [(true, false), (!is_sent, false)]);
    }
}
