//! Several people on one phone, what organizers say of them, and what the member chooses.

use lantern_notification::{Content, InvitationSecret, Notice};

use super::storage::{read, stored_phone};
use super::world::{BEGINS_MS, ORGANIZER, World};
use super::{Trial, at};
use crate::keeper::{Record, State};
use crate::store::Store;
use crate::{AlertId, EnrolmentState, Event, Kind, Light, Member, OrganizerState, Reads, Who};

fn alert(id: u64, kind: Kind, text: &str) -> Content {
    Content::new(AlertId(id), kind, BEGINS_MS, text)
}

fn notice(notice: Notice, sent_ms: u64, name: &str) -> Content {
    Content::notice(AlertId(sent_ms), notice, sent_ms, name)
}

pub(super) fn enrolled_as(token: u64, sent_ms: u64, name: &str) -> Content {
    Content {
        corrects: Some(AlertId(token)),
        ..notice(Notice::Enrolled, sent_ms, name)
    }
}

#[test]
fn two_people_on_one_phone_each_get_their_own_text_once_and_by_name() {
    let mut world = World::new(1, |_| {});
    let pairs = [world.pair.clone(), world.enrol_again()];
    for (pair, name) in pairs.into_iter().zip(["Ada", "Ben"]) {
        world.pair = pair;
        let hearing = alert(7, Kind::Eviction, &format!("{name}'s hearing"));
        for content in [hearing.clone(), notice(Notice::Enrolled, 1, name), hearing] {
            world.send_content(content);
            world.publish(1);
        }
    }
    let mut trial = Trial::new(&world, 0);
    trial.run_through(&world);
    let entries = trial.state.entries(at(world.now_ms()));
    let said = |it: &crate::InboxEntry| format!("{:?}: {}", it.alert.person, it.alert.text);
    assert_eq!(
        entries.iter().map(said).collect::<Vec<_>>(),
        [
            "Some(\"Ben\"): Ben's hearing",
            "Some(\"Ada\"): Ada's hearing"
        ]
    );
    assert!(entries.iter().all(|entry| entry.shared));
}

#[test]
fn the_latest_notice_stands_in_whatever_order_they_come() {
    let mut world = World::new(1, |_| {});
    for content in [
        notice(Notice::Removed, 2, ""),
        notice(Notice::Enrolled, 1, "Ada"),
    ] {
        world.send_content(content);
        world.publish(1);
    }
    let mut trial = Trial::new(&world, 0);
    trial.run(&world, BEGINS_MS..world.now_ms(), 0);
    let status = trial.state.status(at(world.now_ms()));
    let (organizer, enrolment) = (&status.organizers[0], &status.organizers[0].enrolments[0]);
    assert_eq!(organizer.state, OrganizerState::Unenrolled);
    assert_eq!(enrolment.state, EnrolmentState::Removed);
    assert_eq!(enrolment.person.as_deref(), Some("Ada"));
    assert_eq!(
        (status.alerts, status.cut_off, status.is_healthy()),
        (0, false, false)
    );
}

#[test]
fn joining_waits_for_acceptance_lifts_a_block_and_enrols_once_for_each_invitation() {
    let mut world = World::new(1, |_| {});
    let (federation, rng) = (world.local.directory.federation.0, &mut world.rng);
    let [first, second] =
        [(); 2].map(|()| InvitationSecret::generate(ORGANIZER, federation, BEGINS_MS, rng));
    let member = Member::new(lantern_notification::MemberKey::generate(rng));
    let mut state = State::light_reader(world.directories.clone(), member, Record::default());
    let mut join = |state: &mut State, secret: &InvitationSecret| {
        state
            .join(
                secret.invitation(),
                Some(Who::SomeoneElse),
                at(BEGINS_MS),
                rng,
            )
            .unwrap()
    };
    let state_of = |state: &State| state.status(at(BEGINS_MS)).organizers[0].state;

    let (joined, again) = (join(&mut state, &first), join(&mut state, &first));
    assert_eq!(
        (joined.repeat, again.repeat, joined.reply),
        (false, true, again.reply)
    );
    assert_eq!(state_of(&state), OrganizerState::Waiting);
    state.member.set_blocked(ORGANIZER, None, true).unwrap();
    assert!(!join(&mut state, &second).unblocked);
    assert!(join(&mut state, &first).unblocked);
    assert!(state.member.enrolments.iter().all(|it| !it.blocked));

    assert_eq!(state.member.leave(ORGANIZER, Some(2)).unwrap().len(), 1);
    assert_eq!(state_of(&state), OrganizerState::Waiting);
    state.member.leave(ORGANIZER, None).unwrap();
    assert_eq!(state_of(&state), OrganizerState::Left);
}

#[test]
fn a_member_who_has_left_asks_for_what_she_did_before_and_shows_nothing() {
    let world = World::busy(0, 60, 0.2);
    let [stayed, left] = [false, true].map(|leaves| {
        let mut trial = Trial::new(&world, 0);
        if leaves {
            trial.state.member.leave(ORGANIZER, None).unwrap();
        }
        trial.run_through(&world);
        trial
    });
    assert_eq!(stayed.requests, left.requests);
    assert!(!stayed.shown().is_empty() && left.shown().is_empty());
}

#[test]
fn a_phone_with_two_organizers_says_so_once_when_one_is_revoked() {
    let mut world = World::new(1, |_| {});
    let other = lantern_protocol::OrganizerId(1);
    let card = lantern_protocol::Identity::generate(&mut world.rng).card();
    world.amend(|directory| {
        let mut entry = directory.organizers[0].clone();
        (entry.id, entry.name, entry.card) = (other, "Other".into(), card);
        directory.organizers.push(entry);
    });
    world.first_directory = world.directories.clone();
    world.member.add_contact(other, world.pair.clone());
    world.publish(5);
    world.amend(|directory| directory.organizers.truncate(1));
    world.publish(5);
    world.amend(|directory| directory.name.push('!'));
    world.publish(5);
    let mut trial = Trial::new(&world, 0);
    trial.run(&world, BEGINS_MS..world.now_ms(), 0);
    let revoked = trial.events.iter().filter_map(|(_, event)| match event {
        Event::Revoked { organizer_name, .. } => Some(organizer_name),
        _ => None,
    });
    assert!(revoked.eq(["Other"]));
    assert!(!trial.state.status(at(world.now_ms())).is_healthy());
    trial.state.member.leave(other, None).unwrap();
    assert!(trial.state.status(at(world.now_ms())).is_healthy());
}

#[test]
fn urgent_alerts_pass_a_mute_and_quiet_hours() {
    let mut world = World::new(1, |_| {});
    let urgent = Content {
        urgent: true,
        ..alert(3, Kind::Vote, "Now")
    };
    for content in [
        alert(1, Kind::Vote, "a"),
        alert(2, Kind::Safety, "b"),
        urgent,
    ] {
        world.send_content(content);
        world.publish(1);
    }
    let now = jiff::Timestamp::from_millisecond(BEGINS_MS as i64).unwrap();
    let hour = now.to_zoned(jiff::tz::TimeZone::UTC).hour();
    let quiet = format!("{hour}:00-{}:00", (hour + 2) % 24).parse().ok();
    for (muted, quiet_hours, announced) in
        [(vec![Kind::Vote], None, &[2, 3][..]), (vec![], quiet, &[3])]
    {
        let mut trial = Trial::new(&world, 0);
        (
            trial.state.preferences.muted,
            trial.state.preferences.quiet_hours,
        ) = (muted, quiet_hours);
        trial.run_through(&world);
        assert!(trial.shown_ids().iter().map(|id| &id.0).eq(announced));
        let is_silent = |(_, event): &&(_, Event)| matches!(event, Event::Silent(_));
        assert_eq!(
            trial.events.iter().filter(is_silent).count(),
            3 - announced.len()
        );
        assert_eq!(trial.state.inbox.iter().len(), 3);
    }
}

#[test]
fn alerts_are_deleted_on_time_and_not_by_a_fast_clock() {
    let mut world = World::new(1, |_| {});
    world.send(100);
    world.publish(5);
    let mut trial = Trial::new(&world, 0);
    trial.state.preferences.keep_ms = Some(60_000);
    trial.run(&world, BEGINS_MS..world.now_ms(), 0);
    for (now, kept) in [
        (super::skewed(world.now_ms(), 86_400_000), 1),
        (at(BEGINS_MS + 65_000), 0),
    ] {
        trial.state.delete_old_alerts(now);
        assert_eq!(trial.state.inbox.iter().len(), kept);
    }
}

#[test]
fn a_phone_learns_that_it_was_cut_off_under_a_slow_clock_or_while_it_blocks_the_organizer() {
    for reads in [Reads::Stream, Reads::Light(Light::default())] {
        for (removed_ms, blocked) in [(1, false), (3, true)] {
            let mut world = World::read_by(reads, |_| {});
            for content in [
                notice(Notice::Enrolled, 2, "Ada"),
                alert(7, Kind::Vote, "At six"),
                notice(Notice::Removed, removed_ms, ""),
                notice(Notice::Enrolled, 2, "Ada"),
            ] {
                world.send_content(content);
                world.publish(5);
            }

            let (mut trial, end) = (Trial::new(&world, 0), at(world.now_ms()));
            trial.reads = reads;
            (trial.state.member.set_blocked(ORGANIZER, None, blocked)).unwrap();
            trial.run(&world, BEGINS_MS..world.now_ms(), 0);
            trial
                .state
                .member
                .set_blocked(ORGANIZER, None, false)
                .unwrap();
            let status = trial.state.status(end);
            assert_eq!(status.organizers[0].state, OrganizerState::Unenrolled);
            assert_eq!(status.alerts, usize::from(!blocked));
        }
    }
}

#[test]
fn a_new_name_goes_to_the_enrolments_with_her_token_and_to_no_namesake() {
    let mut world = World::new(1, |_| {});
    let pairs = [world.pair.clone(), world.enrol_again(), world.enrol_again()];
    for (pair, content) in [
        (0, enrolled_as(7, 1, "Ana Riuz")),
        (1, enrolled_as(8, 2, "Ana Ruiz")),
        (0, notice(Notice::Replaced, 3, "")),
        (1, notice(Notice::Replaced, 4, "")),
        (2, enrolled_as(7, 5, "Ana Ruiz")),
        (2, enrolled_as(7, 6, "Ana Obi")),
    ] {
        world.pair = pairs[pair].clone();
        world.send_content(content);
        world.publish(1);
    }
    let folder = stored_phone(&world);
    read(folder.path(), &world, 0..world.pages.len(), |_| {});
    let status = (Store::open(folder.path()).unwrap().1).status(at(world.now_ms()));
    let names = status.organizers[0].enrolments.iter();
    let names = Vec::from_iter(names.filter_map(|it| it.person.as_deref()));
    assert_eq!(names, ["Ana Obi", "Ana Ruiz", "Ana Obi"]);
}

/// The enrolments that need no warning, when one with token 7 has ended and another has followed.
fn superseded(first: Option<&str>, end: Notice, (token, name): (u64, &str)) -> Vec<u32> {
    let mut world = World::new(1, |_| {});
    let later = world.enrol_again();
    let enrolled = first.map(|name| enrolled_as(7, 1, name));
    for content in enrolled.into_iter().chain([notice(end, 2, "")]) {
        world.send_content(content);
    }
    world.pair = later;
    world.send_content(enrolled_as(token, 3, name));
    world.publish(3);
    let mut trial = Trial::new(&world, 0);
    trial.run_through(&world);
    let status = trial.state.status(at(world.now_ms()));
    status.organizers[0].superseded.clone()
}

#[test]
fn an_ended_enrolment_needs_no_warning_only_if_the_same_person_has_enrolled_again() {
    use Notice::{Removed, Replaced};
    for (first, end, (token, name), is_superseded) in [
        (Some(""), Replaced, (8, "Ben"), false),
        (Some(""), Replaced, (8, ""), false),
        (Some(""), Removed, (8, ""), false),
        (Some("Ana"), Replaced, (8, "Ana"), false),
        (Some("Ana"), Removed, (8, "Ben"), false),
        (Some(""), Replaced, (7, ""), true),
        (Some("Ana"), Replaced, (7, "Anna"), true),
        (Some("Ana"), Removed, (7, "Anna"), true),
        // Only the member can say whether these are hers.
        (Some("Ana"), Removed, (8, "Ana"), false),
        (None, Replaced, (7, "Ana"), false),
    ] {
        assert_eq!(
            superseded(first, end, (token, name)),
            Vec::from_iter(is_superseded.then_some(1)),
            "{first:?} {end:?} {token} {name}"
        );
    }
}

#[test]
fn a_phone_that_loses_any_one_row_still_carries_its_codes() {
    let mut state = Trial::new(&World::new(1, |_| {}), 0).state;
    state.postbag.set_by_hand(true);
    let whole = crate::rows::Rows::of(&state, 0);
    for key in whole.0.keys() {
        let mut rows = whole.clone();
        rows.0.remove(key);
        let posts = rows.state().is_ok_and(|it| !it.postbag.is_by_hand());
        assert!(!posts, "{key:?}");
    }
}

#[test]
fn leaving_by_hand_takes_back_her_unposted_reply_and_no_other() {
    let mut world = World::new(1, |_| {});
    let (federation, rng) = (world.local.directory.federation.0, &mut world.rng);
    let member = Member::new(lantern_notification::MemberKey::generate(rng));
    let mut state = State::light_reader(world.directories.clone(), member, Record::default());
    let (who, now) = (Some(Who::SomeoneElse), at(BEGINS_MS));
    for _ in 0..2 {
        let slip = InvitationSecret::generate(ORGANIZER, federation, BEGINS_MS, rng);
        state.join(slip.invitation(), who, now, rng).unwrap();
    }
    let hers = state.member.enrolments[0].number;
    state.postbag.set_by_hand(true);
    state.leave(ORGANIZER, Some(hers)).unwrap();
    state.postbag.set_by_hand(false);
    assert_eq!(state.postings().len(), 1);
    assert_eq!(state.begin_posting(|_| true, now, rng).len(), 1);
}
