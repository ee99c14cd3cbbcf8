//! Alerts and their corrections, of which a phone may get any, in any order.

use lantern_notification::Content;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use super::enrolments::enrolled_as;
use super::light::light_trial;
use super::scenarios::verified;
use super::world::{BEGINS_MS, World};
use super::{Trial, at};
use crate::keeper::{EnrolmentState, State};
use crate::report::Report;
use crate::{AlertId, Event, InboxEntry, Kind};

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
        revision_ms: Some(BEGINS_MS - 100 + nth),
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

#[test]
fn a_correction_finds_the_original_of_her_earlier_enrolment_and_not_another_persons() {
    for (name, is_hers) in [("Ada", true), ("Ben", false)] {
        let phone = &mut phone();
        phone.1.member.enrolments[0].person = Some("Ada".into());
        deliver(phone, nth(0, None));
        phone.0.pair = phone.0.enrol_again();
        let mut again = phone.0.member.enrolments[1].clone();
        again.person = Some(name.into());
        phone.1.member.enrolments.push(again);
        deliver(phone, nth(1, Some(0)));
        let [correction, original] = &phone.1.entries(at(BEGINS_MS))[..] else {
            panic!("both are held");
        };
        assert_eq!(original.corrected_by.is_some(), is_hers);
        assert_eq!(correction.lacks_original, !is_hers);
    }
}

#[test]
fn whatever_her_name_a_correction_finds_an_ended_enrolments_original_unless_she_has_her_own() {
    for names in [[None, None], [Some("Ana Ruis"), Some("Ana Ruiz")]] {
        for has_own in [false, true] {
            let phone = &mut phone();
            phone.1.member.enrolments[0].person = names[0].map(String::from);
            deliver(phone, nth(0, None));
            phone.1.member.enrolments[0].state = EnrolmentState::Removed;
            phone.0.pair = phone.0.enrol_again();
            let mut again = phone.0.member.enrolments[1].clone();
            again.person = names[1].map(String::from);
            phone.1.member.enrolments.push(again);
            if has_own {
                deliver(phone, nth(0, None));
            }
            let event = deliver(phone, nth(1, Some(0)));
            assert!(matches!(event, Some(Event::Shown(it)) if !it.lacks_original));
            let entries = phone.1.entries(at(BEGINS_MS));
            let first = entries.last().unwrap();
            assert_eq!(
                (first.alert.enrolment, first.corrected_by.is_some()),
                (1, !has_own)
            );
            assert_eq!(phone.1.delete(&[id(1)]).unwrap(), 2);
        }
    }
}

#[test]
fn a_correction_for_one_of_two_people_of_one_name_leaves_the_others_copy_alone() {
    for corrected in [1, 2] {
        let phone = &mut phone();
        deliver(phone, nth(0, None));
        let earlier = phone.0.pair.clone();
        phone.0.pair = phone.0.enrol_again();
        let again = phone.0.member.enrolments[1].clone();
        phone.1.member.enrolments.push(again);
        for enrolment in &mut phone.1.member.enrolments {
            enrolment.person = Some("Ada".into());
            phone.1.inbox.name(enrolment.number, &enrolment.person);
        }
        deliver(phone, nth(0, None));
        if corrected == 1 {
            phone.0.pair = earlier;
        }
        deliver(phone, nth(1, Some(0)));
        let entries = phone.1.entries(at(BEGINS_MS));
        let marked = entries.iter().filter(|it| it.corrected_by.is_some());
        assert_eq!(
            Vec::from_iter(marked.map(|it| it.alert.enrolment)),
            [corrected]
        );
        assert_eq!((entries.len(), phone.1.delete(&[id(1)]).unwrap()), (3, 2));
    }
}

/// Enrolments 1 and 2 get an alert, and those that have `ended` are followed by so many `new` ones, all under
/// one name. Returns those whose copies a correction for `reader` marks, and how many alerts go with it.
fn corrected_among_namesakes(ended: &[usize], new: usize, reader: usize) -> (Vec<u32>, usize) {
    corrected_with_tokens(&[], ended, new, reader)
}

/// The same, where the first enrolments have been told these tokens.
fn corrected_with_tokens(
    tokens: &[u64],
    ended: &[usize],
    new: usize,
    reader: usize,
) -> (Vec<u32>, usize) {
    let phone = &mut phone();
    let mut pairs = vec![phone.0.pair.clone()];
    for nth in 1..2 + new {
        pairs.push(phone.0.enrol_again());
        let again = phone.0.member.enrolments[nth].clone();
        phone.1.member.enrolments.push(again);
    }
    (phone.1.member.enrolments.iter_mut()).for_each(|it| it.person = Some("Ada".into()));
    for (pair, token) in pairs.iter().zip(tokens) {
        phone.0.pair = pair.clone();
        deliver(phone, enrolled_as(*token, 1, "Ada"));
    }
    for pair in &pairs[..2] {
        phone.0.pair = pair.clone();
        deliver(phone, nth(0, None));
    }
    for number in ended {
        phone.1.member.enrolments[number - 1].state = EnrolmentState::Replaced;
    }
    phone.0.pair = pairs[reader - 1].clone();
    deliver(phone, nth(1, Some(0)));
    let entries = phone.1.entries(at(BEGINS_MS));
    assert_eq!(entries.len(), 3);
    let marked = entries.iter().filter(|it| it.corrected_by.is_some());
    let marked = marked.map(|it| it.alert.enrolment).collect();
    (marked, phone.1.delete(&[id(1)]).unwrap())
}

#[test]
fn two_people_of_one_name_stay_apart_when_either_enrols_again() {
    for (ended, reader, hers) in [(1, 3, 1), (1, 2, 2), (2, 3, 2), (2, 1, 1)] {
        let corrected = corrected_among_namesakes(&[ended], 1, reader);
        assert_eq!(corrected, (vec![hers], 2), "{ended} {reader}");
    }
}

#[test]
fn tokens_keep_two_people_of_one_name_apart_whatever_has_ended() {
    for tokens in [
        &[7, 8][..],
        &[7, 8, 7],
        &[7, 8, 8],
        &[7, 8, 7, 8],
        &[7, 8, 8, 7],
    ] {
        for ended in [&[][..], &[1], &[2], &[1, 2]] {
            for (reader, token) in (1..).zip(tokens) {
                let corrected = corrected_with_tokens(tokens, ended, tokens.len() - 2, reader);
                let hers = if *token == tokens[0] { 1 } else { 2 };
                assert_eq!(corrected, (vec![hers], 2), "{tokens:?} {ended:?} {reader}");
            }
        }
    }
}

#[test]
fn one_person_who_got_an_alert_under_two_enrolments_has_both_copies_marked() {
    let (mut marked, deleted) = corrected_with_tokens(&[7, 7], &[], 0, 2);
    marked.sort();
    assert_eq!((marked, deleted), (vec![1, 2], 3));
}

#[test]
fn a_thread_follows_someone_who_was_removed_and_added_again() {
    assert_eq!(corrected_with_tokens(&[7, 8, 9], &[1], 1, 3), (vec![1], 2));
}

/// Without tokens, nothing says which of the old enrolments a new one follows.
#[test]
#[should_panic(expected = "open bug: namesakes-both-enrol-again")]
fn two_people_of_one_name_stay_apart_when_both_enrol_again() {
    let (marked, _) = corrected_among_namesakes(&[1, 2], 2, 3);
    assert!(marked.contains(&1));
    assert!(marked == [1], "open bug: namesakes-both-enrol-again");
}

/// The phone is left as by one person who enrolled twice, and got the alert both times.
#[test]
#[should_panic(expected = "open bug: namesakes-both-enrol-again")]
fn two_people_of_one_name_stay_apart_when_the_first_moves_to_another_phone() {
    let (marked, _) = corrected_among_namesakes(&[1], 0, 2);
    assert!(marked.contains(&2));
    assert!(marked == [2], "open bug: namesakes-both-enrol-again");
}

#[test]
fn a_thread_runs_through_three_enrolments_of_which_the_second_had_no_name() {
    let phone = &mut phone();
    for (index, name) in [Some("Ada"), None, Some("Ada")].into_iter().enumerate() {
        if index > 0 {
            phone.1.member.enrolments[index - 1].state = EnrolmentState::Replaced;
            phone.0.pair = phone.0.enrol_again();
            let again = phone.0.member.enrolments[index].clone();
            phone.1.member.enrolments.push(again);
        }
        phone.1.member.enrolments[index].person = name.map(String::from);
        deliver(phone, nth(index as u64, (index > 0).then_some(0)));
    }
    let entries = phone.1.entries(at(BEGINS_MS));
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
        let mut world = World::new(1, |_| {});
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
        let mut trial = match is_light {
            true => light_trial(&world, 0),
            false => Trial::new(&world, 0),
        };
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
