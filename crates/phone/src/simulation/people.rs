//! Who each enrolment is for: the question at a join, and notices that are read in any order.

use ed25519_dalek::SigningKey;
use lantern_notification::Notice::{Enrolled, Removed, Renewed, Replaced};
use lantern_notification::{
    Content, Invitation, InvitationSecret, MarkKey, Notice, Pair, PersonId, Serial, Standing,
};

use super::channels::town::subscribed;
use super::scenarios::verified;
use super::world::{BEGINS_MS, ORGANIZER, World};
use super::{Trial, at};
use crate::keeper::State;
use crate::report::Report;
use crate::{AlertId, EnrolmentState, Error, Event, Kind, OrganizerState, OrganizerStatus, Who};

/// A phone that starts with no enrolment.
pub(super) struct Household {
    pub world: World,
    pub state: State,
    /// The organizer's, from enrolment 1 on.
    pairs: Vec<Pair>,
}

pub(super) const MARK_KEY: MarkKey = MarkKey([6; 16]);
pub(super) const SOMEONE_ELSE: Option<Who> = Some(Who::SomeoneElse);

pub(super) fn same_as(enrolment: u32) -> Option<Who> {
    Some(Who::SameAs { enrolment })
}

pub(super) fn notice(id: u8, notice: Notice, serial: Serial, name: &str) -> Content {
    let person = PersonId([id; 8]);
    let mark_key = (notice == Notice::Enrolled).then_some(MARK_KEY);
    Content {
        standing: Some(Standing {
            person,
            serial,
            mark_key,
        }),
        ..Content::notice(AlertId(0), notice, BEGINS_MS, name)
    }
}

pub(super) fn said(id: u8, what: Notice, changed_ms: u64, name: &str) -> Content {
    let serial = Serial {
        restored_ms: 0,
        changed_ms,
    };
    notice(id, what, serial, name)
}

/// As from a restored agent whose clock is far behind.
fn restored(mut content: Content) -> Content {
    let serial = &mut content.standing.as_mut().unwrap().serial;
    (serial.restored_ms, serial.changed_ms) = (1, 0);
    content
}

pub(super) fn alert(id: u64, text: &str) -> Content {
    Content::new(AlertId(id), Kind::Vote, BEGINS_MS + id, text)
}

pub(super) fn correction(id: u64, of: u64) -> Content {
    Content {
        corrects: Some(AlertId(of)),
        ..alert(id, "Sorry")
    }
}

impl Household {
    pub fn new() -> Self {
        Self::of(World::new(1, |_| {}))
    }

    /// At the light pace it subscribes.
    pub fn of(mut world: World) -> Self {
        let key = lantern_notification::MemberKey::generate(&mut world.rng);
        world.member = crate::Member::new(key);
        let state = Trial::new(&world, 0).state;
        let pairs = Vec::new();
        Self {
            world,
            state,
            pairs,
        }
    }

    pub fn slip(&mut self, id: Option<u8>) -> (InvitationSecret, Invitation) {
        let federation = self.world.local.directory.federation.0;
        let secret =
            InvitationSecret::generate(ORGANIZER, federation, BEGINS_MS, &mut self.world.rng);
        let terms = secret.invitation().clone();
        let printed = id.map_or(terms.clone(), |id| terms.for_person(PersonId([id; 8])));
        (secret, printed)
    }

    /// With no `id`, the invitation is an older release's. Returns the enrolment's number.
    pub fn join(&mut self, id: Option<u8>, who: Option<Who>) -> Result<u32, Error> {
        let (secret, slip) = self.slip(id);
        let joined = (self.state).join(&slip, who, at(BEGINS_MS), &mut self.world.rng)?;
        let device = SigningKey::from_bytes(self.world.local.organizers[0].seed());
        self.pairs
            .push(secret.accept(&joined.reply, &device).unwrap());
        Ok(self.pairs.len() as u32)
    }

    fn with(joins: &[(Option<u8>, Option<Who>)]) -> Self {
        let mut phone = Self::new();
        (joins.iter()).for_each(|(id, who)| _ = phone.join(*id, *who).unwrap());
        phone
    }

    /// Returns the events but for pages.
    pub fn read(&mut self, enrolment: u32, content: Content) -> Vec<Event> {
        // No page is much older than what it holds.
        let settings = &self.world.local.directory.settings;
        self.world.round = self.world.round.max(settings.round_at(content.sent_ms));
        self.read_as_stamped(enrolment, content)
    }

    /// As from an agent whose clock may be fast.
    pub fn read_as_stamped(&mut self, enrolment: u32, content: Content) -> Vec<Event> {
        self.world.pair = self.pairs[enrolment as usize - 1].clone();
        self.world.send_content(content);
        self.read_page()
    }

    pub fn read_page(&mut self) -> Vec<Event> {
        let (world, mut events) = (&mut self.world, Vec::new());
        world.publish(1);
        let page = world.pages.last().unwrap();
        let whole = verified(world, &page.bytes);
        let own = (whole.directory().layout.as_ref()).map(|_| subscribed(world, &whole, &[0, 1]));
        let report = Report::Pages(vec![own.unwrap_or(whole)]);
        (self.state.apply(report, at(page.saved_ms), &mut events)).unwrap();
        events.retain(|it| !matches!(it, Event::Page(_)));
        events
    }

    pub fn status(&self) -> OrganizerStatus {
        self.state.status(at(BEGINS_MS)).organizers.remove(0)
    }

    /// The enrolments of which an app must warn.
    pub fn warnings(&self) -> Vec<u32> {
        let status = self.status();
        let idle = (status.enrolments.iter()).filter(|it| it.state != EnrolmentState::Enrolled);
        Vec::from_iter(
            idle.map(|it| it.number)
                .filter(|it| !status.superseded.contains(it)),
        )
    }

    pub fn marked(&self) -> Vec<u32> {
        let entries = self.state.entries(at(BEGINS_MS)).into_iter();
        Vec::from_iter(entries.filter_map(|it| it.corrected_by.and(Some(it.alert.enrolment))))
    }
}

/// Checks a phone that has read `history`, in each rotation and backwards. Reading it again is no news.
pub(super) fn in_any_order(
    joins: &[(Option<u8>, Option<Who>)],
    history: &[(u32, Content)],
    check: impl Fn(Household),
) {
    let mut history = history.to_vec();
    for turn in 0..2 * history.len() {
        let mut phone = Household::with(joins);
        for (enrolment, content) in &history {
            phone.read(*enrolment, content.clone());
        }
        for (enrolment, content) in &history {
            let sent_ms = content.sent_ms + 60_000;
            let events = phone.read(
                *enrolment,
                Content {
                    sent_ms,
                    ..content.clone()
                },
            );
            assert!(events.is_empty(), "{events:?}");
        }
        check(phone);
        history.rotate_left(1);
        if turn + 1 == history.len() {
            history.reverse();
        }
    }
}

const ANA_TWICE: [(Option<u8>, Option<Who>); 2] = [(Some(7), None); 2];

#[test]
fn a_join_needs_an_answer_only_if_its_id_is_new_and_the_phone_has_others() {
    let mut phone = Household::with(&ANA_TWICE);
    phone.read(2, said(7, Enrolled, 1, "Ana"));
    for id in [Some(8), None] {
        let before = phone.status();
        assert!(matches!(phone.join(id, None), Err(Error::WhoIsIt)));
        assert!(matches!(
            phone.join(id, same_as(9)),
            Err(Error::NoSuchEnrolment(_, 9))
        ));
        assert_eq!(phone.status(), before);
        let slip = phone.slip(id).1;
        let asked = phone.state.member.candidates(&slip).into_iter();
        assert!(
            asked
                .map(|it| (it.number, it.person))
                .eq([(2, Some("Ana".into()))])
        );
    }
    phone.join(Some(8), SOMEONE_ELSE).unwrap();
    // The organizer's word outweighs an answer that nobody asked for.
    phone.join(Some(8), same_as(1)).unwrap();
    let same_as = phone.status().enrolments.into_iter().map(|it| it.same_as);
    assert!(same_as.eq([None, Some(1), None, Some(3)]));
}

#[test]
fn an_old_invitation_that_is_printed_again_with_an_id_enrols_once() {
    let mut phone = Household::new();
    let old = phone.slip(None).1;
    let [first, again] = [old.clone(), old.for_person(PersonId([7; 8]))].map(|it| {
        phone
            .state
            .join(&it, None, at(BEGINS_MS), &mut phone.world.rng)
            .unwrap()
    });
    assert_eq!((again.repeat, again.reply), (true, first.reply));
    phone.join(Some(7), None).unwrap();
}

#[test]
fn enrolling_again_on_this_phone_is_never_announced_as_an_end() {
    let (renewed, enrolled) = (
        (1, said(7, Renewed, 2, "")),
        (2, said(7, Enrolled, 3, "Ana")),
    );
    for history in [[renewed.clone(), enrolled.clone()], [enrolled, renewed]] {
        let mut phone = Household::with(&ANA_TWICE);
        phone.read(1, said(7, Enrolled, 1, "Ana"));
        let events = Vec::from_iter(history.into_iter().flat_map(|(to, it)| phone.read(to, it)));
        assert!(matches!(&events[..], [Event::Enrolment { enrolment, .. }]
            if (enrolment.number, enrolment.state) == (2, EnrolmentState::Enrolled)));
        assert!(phone.warnings().is_empty());
    }
}

#[test]
fn her_next_enrolment_is_announced_although_an_alert_came_before_its_notice() {
    let mut phone = Household::with(&ANA_TWICE);
    phone.read(1, said(7, Enrolled, 1, "Ana"));
    phone.read(2, alert(100, "First"));
    let events = phone.read(2, said(7, Enrolled, 3, "Ana"));
    assert!(matches!(&events[..], [Event::Enrolment { enrolment, .. }] if enrolment.number == 2));
}

#[test]
fn a_name_that_is_read_after_her_removal_does_not_announce_that_again() {
    let mut phone = Household::with(&ANA_TWICE[..1]);
    assert_eq!(phone.read(1, said(7, Removed, 2, "")).len(), 1);
    assert!(phone.read(1, said(7, Enrolled, 1, "Ana")).is_empty());
    assert_eq!(phone.status().enrolments[0].person.as_deref(), Some("Ana"));
}

#[test]
fn a_phone_that_lacks_her_newer_enrolment_does_not_go_on_saying_enrolled() {
    for leaves_first in [true, false] {
        let mut phone = Household::with(&ANA_TWICE);
        phone.read(1, said(7, Enrolled, 1, "Ana"));
        if !leaves_first {
            phone.read(2, said(7, Enrolled, 3, "Ana"));
        }
        phone.state.member.end(ORGANIZER, &[2]);
        if leaves_first {
            assert_eq!(phone.read(1, said(7, Renewed, 2, "")).len(), 1);
        }
        assert_eq!(
            (phone.status().state, phone.warnings()),
            (OrganizerState::Unenrolled, vec![1])
        );
    }
}

/// She enrolled twice, and a restore brought back the first enrolment, which then gets `last`.
fn back_at_the_first(last: Content, check: impl Fn(Household)) {
    let history = [
        (1, said(7, Enrolled, 1, "Ana")),
        (1, said(7, Renewed, 2, "")),
        (2, said(7, Enrolled, 3, "Ana")),
        (1, restored(last)),
    ];
    in_any_order(&ANA_TWICE, &history, check);
}

#[test]
fn an_end_of_an_enrolment_that_a_restore_brought_back_ends_her_next() {
    for end in [Removed, Replaced] {
        back_at_the_first(said(7, end, 0, ""), |phone| {
            assert_eq!(phone.status().state, OrganizerState::Unenrolled);
        });
    }
}

#[test]
fn a_new_name_for_an_enrolment_that_a_restore_brought_back_is_shown() {
    back_at_the_first(said(7, Enrolled, 0, "Obi"), |phone| {
        let names = phone
            .status()
            .enrolments
            .into_iter()
            .map(|it| it.person.unwrap());
        assert!(names.eq(["Obi"; 2]) && phone.warnings().is_empty());
    });
}

#[test]
fn an_end_that_is_sent_late_leaves_her_next_enrolment_alone() {
    for end in [Removed, Replaced, Renewed] {
        let history = [
            (1, said(7, Enrolled, 1, "Ana")),
            (2, said(7, Enrolled, 3, "Ana")),
            (
                1,
                Content {
                    sent_ms: BEGINS_MS + 9,
                    ..said(7, end, 2, "")
                },
            ),
        ];
        in_any_order(&ANA_TWICE, &history, |phone| {
            let status = phone.status();
            assert_eq!(
                (status.state, status.superseded),
                (OrganizerState::Active, vec![1])
            );
        });
    }
}

#[test]
fn two_ends_of_one_enrolment_are_no_news_when_they_are_read_again() {
    let history = [
        (1, said(7, Enrolled, 1, "Ana")),
        (1, said(7, Removed, 2, "")),
        (1, restored(said(7, Replaced, 0, ""))),
    ];
    in_any_order(&ANA_TWICE[..1], &history, |phone| {
        assert_eq!(phone.status().enrolments[0].state, EnrolmentState::Replaced);
    });
}

/// She was added again, came back from another phone, or had a duplicate entry. Or that is a namesake.
#[test]
fn a_second_entry_hides_the_warning_for_the_first_only_if_she_says_that_it_is_hers() {
    for (names, end) in [
        (["Ana"; 2], Removed),
        (["Ana"; 2], Replaced),
        ([""; 2], Removed),
        (["Ana", "Obi"], Removed),
    ] {
        for (who, warnings) in [(same_as(1), &[][..]), (SOMEONE_ELSE, &[1])] {
            let history = [
                (1, said(7, Enrolled, 1, names[0])),
                (1, said(7, end, 3, "")),
                (2, said(8, Enrolled, 2, names[0])),
                (2, said(8, Enrolled, 4, names[1])),
            ];
            in_any_order(&[(Some(7), None), (Some(8), who)], &history, |phone| {
                assert_eq!(phone.warnings(), warnings, "{names:?} {end:?}");
            });
        }
    }
}

#[test]
fn an_entry_that_a_restore_may_have_forgotten_does_not_hide_the_end_of_her_next() {
    let (first, end) = (said(7, Enrolled, 1, "Ana"), said(8, Removed, 3, ""));
    for (history, state) in [
        (
            [first.clone(), restored(end.clone())],
            OrganizerState::Unenrolled,
        ),
        // These are duplicate entries, of which the first is known to last.
        ([first.clone(), end.clone()], OrganizerState::Active),
        ([restored(first), restored(end)], OrganizerState::Active),
    ] {
        let history = Vec::from_iter((1..).zip(history));
        in_any_order(
            &[(Some(7), None), (Some(8), same_as(1))],
            &history,
            |phone| {
                let is_active = state == OrganizerState::Active;
                assert_eq!(
                    (phone.status().state, phone.warnings().is_empty()),
                    (state, is_active)
                );
            },
        );
    }
}

#[test]
fn someone_who_left_her_removed_enrolment_and_is_added_again_has_no_warning() {
    let mut phone = Household::with(&ANA_TWICE);
    phone.read(1, said(7, Renewed, 2, ""));
    phone.read(2, said(7, Removed, 4, ""));
    phone.state.member.end(ORGANIZER, &[2]);
    phone.join(Some(8), same_as(1)).unwrap();
    phone.read(3, said(8, Enrolled, 1, "Ana"));
    assert_eq!(phone.status().superseded, [1]);
}

#[test]
fn an_alert_that_is_sent_again_to_her_next_enrolment_is_shown_once_even_before_its_notice() {
    for (id, who, text, shown) in [
        (7, None, "First", 0),
        (7, None, "Under her new name", 0),
        (8, same_as(1), "First", 0),
        (8, same_as(1), "For her other flat", 1),
        (8, SOMEONE_ELSE, "First", 1),
    ] {
        let mut phone = Household::with(&[(Some(7), None), (Some(id), who)]);
        assert_eq!(phone.read(1, alert(100, "First")).len(), 1);
        assert_eq!(
            phone.read(2, alert(100, text)).len(),
            shown,
            "{id} {who:?} {text}"
        );
    }
}

#[test]
fn what_she_deleted_does_not_come_back_under_her_next_enrolment() {
    let mut phone = Household::with(&ANA_TWICE);
    let version = |nth: u16| Content {
        id: AlertId(5).version(nth),
        revision: Some(BEGINS_MS + u64::from(nth)),
        ..alert(5, "Text")
    };
    phone.read(1, version(2));
    phone.state.delete(&[version(2).id]).unwrap();
    assert!(phone.read(2, version(2)).is_empty() && phone.read(2, version(1)).is_empty());
}

/// Their first enrolments are from before there were ids or tokens.
#[test]
fn two_people_of_one_name_stay_apart_when_both_enrol_again() {
    for (reader, hers) in [(1, 1), (2, 2), (3, 2), (4, 1)] {
        let mut phone = Household::with(&[(None, None), (None, SOMEONE_ELSE)]);
        for old in [1, 2] {
            phone.read(old, Content::notice(AlertId(0), Enrolled, 1, "Ada"));
            phone.read(old, alert(100, "First"));
            phone.read(old, Content::notice(AlertId(0), Replaced, 2, ""));
        }
        phone.join(Some(8), same_as(2)).unwrap();
        phone.join(Some(7), same_as(1)).unwrap();
        phone.read(reader, correction(101, 100));
        assert_eq!(phone.marked(), [hers]);
        assert_eq!(phone.state.delete(&[AlertId(101)]).unwrap(), 2);
    }
}

#[test]
fn an_old_enrolment_follows_her_new_name_and_her_removal_once_she_says_that_it_is_hers() {
    for is_told_of_its_end in [true, false] {
        let mut phone = Household::with(&[(None, None), (Some(7), same_as(1))]);
        phone.read(1, Content::notice(AlertId(0), Enrolled, 1, "Ana Riuz"));
        if is_told_of_its_end {
            phone.read(1, Content::notice(AlertId(0), Replaced, 2, ""));
        }
        phone.read(2, said(7, Enrolled, 1, "Ana Ruiz"));
        assert_eq!(
            phone.status().enrolments[0].person.as_deref(),
            Some("Ana Ruiz")
        );
        assert!(phone.warnings().is_empty());
        phone.read(2, said(7, Removed, 2, ""));
        assert_eq!(phone.status().state, OrganizerState::Unenrolled);
    }
}

#[test]
fn a_wrong_answer_is_put_right_by_the_organizers_notice_or_by_the_member() {
    let mut phone =
        Household::with(&[(None, None), (Some(7), SOMEONE_ELSE), (Some(8), same_as(2))]);
    phone.read(1, alert(100, "First"));
    phone.read(1, said(7, Renewed, 1, ""));
    phone.read(2, said(7, Enrolled, 2, "Ana"));
    phone.read(2, correction(101, 100));
    assert_eq!(phone.marked(), [1]);

    phone.read(3, said(8, Removed, 1, ""));
    assert!(phone.warnings().is_empty());
    (phone.state.member.identify(ORGANIZER, 3, Who::SomeoneElse)).unwrap();
    assert_eq!(phone.warnings(), [3]);
}

#[test]
fn leaving_a_spare_enrolment_neither_opts_her_out_nor_erases_keys_that_may_yet_be_used() {
    for is_accepted in [true, false] {
        let mut phone = Household::with(&[(Some(7), None), (Some(7), None)]);
        phone.read(1, said(7, Enrolled, 1, "Ana"));
        assert!(phone.state.leave(ORGANIZER, Some(2)).unwrap().is_empty());
        let stored = crate::rows::Rows::of(&phone.state, 0).state().unwrap();
        phone.state.adopt(stored);
        assert_eq!(phone.warnings(), [0; 0]);
        assert_eq!(phone.status().state, crate::OrganizerState::Active);
        if is_accepted {
            let events = phone.read(2, alert(5, "Hearing"));
            assert!(events.iter().any(|it| matches!(it, Event::Shown(_))));
        } else {
            assert_eq!(phone.state.leave(ORGANIZER, Some(1)).unwrap().len(), 2);
        }
    }
}

#[test]
fn an_enrolment_that_waits_counts_until_the_same_person_has_a_later_one() {
    for (who, state) in [
        (SOMEONE_ELSE, OrganizerState::Waiting),
        (same_as(1), OrganizerState::Active),
    ] {
        let mut phone = Household::with(&[(Some(7), None), (Some(8), who)]);
        phone.read(2, said(8, Enrolled, 1, "Cy"));
        assert_eq!(phone.status().state, state);
    }
}
