//! Each token becomes a person, and so does each enrolment that has none.

use std::collections::BTreeMap;

use lantern_notification::{Contact, MemberKey, Notice, Reply};
use lantern_protocol::{Hash, OrganizerId};
use serde::Deserialize;

use crate::keeper::{EnrolmentState, People, Rank};
use crate::rows::from_0_7::member::{OLD_MEMBER as MEMBER, OldBlocks, OldLeft};
use crate::rows::{Key, Rows, encode};

const OLD_MEMBER: Key = (1, 0);
const TOKENS: Key = (12, 0);

const NO_MARK_KEY: Option<()> = None;

#[derive(Deserialize)]
struct OldMember {
    key: MemberKey,
    last_number: u32,
    enrolments: Vec<OldEnrolment>,
    left: Vec<OldLeft>,
}

#[derive(Deserialize)]
struct OldEnrolment {
    number: u32,
    organizer: OrganizerId,
    blocks: OldBlocks,
    state: EnrolmentState,
    name: Option<String>,
    /// When the latest notice was sent.
    notice_ms: Option<u64>,
    answer: Option<(Hash, Reply)>,
    contact: Contact,
}

type Tokens = BTreeMap<u32, Option<u64>>;

pub(super) fn convert(rows: &mut Rows) {
    let tokens: Tokens = rows.get(TOKENS).unwrap_or_default();
    rows.0.remove(&TOKENS);
    let Some(row) = rows.0.remove(&OLD_MEMBER) else {
        return;
    };
    let Ok((old, preferences)) = postcard::take_from_bytes::<OldMember>(&row) else {
        return;
    };
    let people = people(&old.enrolments, &tokens);
    let kept = |it: OldEnrolment| {
        (
            it.number,
            it.organizer,
            it.blocks,
            it.answer,
            it.contact,
            NO_MARK_KEY,
        )
    };
    let enrolments = Vec::from_iter(old.enrolments.into_iter().map(kept));
    let member = encode(&(old.key, old.last_number, enrolments, old.left, people));
    rows.0
        .insert(MEMBER, [&member, preferences].concat().into());
}

fn people(enrolments: &[OldEnrolment], tokens: &Tokens) -> People {
    let token_of = |it: &OldEnrolment| tokens.get(&it.number).copied().flatten();
    let mut people = People::default();
    for old in enrolments {
        let token = token_of(old);
        let is_hers = |it: &&OldEnrolment| {
            it.number == old.number
                || (token.is_some() && (it.organizer, token_of(it)) == (old.organizer, token))
        };
        let notice = match old.state {
            EnrolmentState::Waiting | EnrolmentState::Unconfirmed | EnrolmentState::Unknown => None,
            EnrolmentState::Enrolled => old.notice_ms.and(Some(Notice::Enrolled)),
            EnrolmentState::Removed => Some(Notice::Removed),
            EnrolmentState::Replaced => Some(Notice::Replaced),
        };
        // That release passed news on to her latest enrolment without its stamp, so with equal
        // stamps that one goes on deciding.
        let stamps = enrolments.iter().filter(is_hers).map(|it| it.notice_ms);
        let sent_ms = stamps.max().flatten().unwrap_or(0);
        let rank = |notice| Rank::of_old_notice(notice, token.is_some(), sent_ms);
        // That release went by the name. With no token, she may also have been renamed unseen.
        let later = enrolments.iter().filter(|it| {
            (it.organizer, it.state) == (old.organizer, EnrolmentState::Enrolled)
                && it.number > old.number
                && (it.name == old.name || token.is_none())
        });
        let may_be = later.max_by_key(|it| it.name == old.name);
        let has_ended = notice.is_some_and(|it| it != Notice::Enrolled);
        people.add(old.number, old.organizer);
        people.change(old.number, |entry| {
            entry.token = token;
            entry.may_be = may_be.filter(|_| has_ended).map(|it| it.number);
            entry.last_alert_ms = (old.state == EnrolmentState::Enrolled).then_some(0);
            entry.first_notice_ms = old.notice_ms;
            entry.notice = notice.map(|it| (rank(it), it));
            entry.name = (old.name.clone()).map(|it| (rank(Notice::Enrolled), it));
        });
    }
    people
}

#[test]
fn each_enrolment_stands_as_it_did_and_only_tokens_join_them() {
    use EnrolmentState::*;
    let key = MemberKey::from_seed([1; 32]);
    let device = ed25519_dalek::SigningKey::from_bytes(&[2; 32]).verifying_key();
    let pair = lantern_notification::Pair::from_shared_secret(&[3; 32], key.public(), &device, 0);
    // Each with its name, stamp and token, and then the first that is the same person's.
    let old = [
        // A restore brought it back, and her new name came through it.
        (Replaced, Some("Obi"), Some(9u64), Some(7u64), 1),
        (Enrolled, Some("Obi"), Some(2), Some(7), 1),
        (Removed, Some("Obi"), Some(3), Some(8), 3),
        (Replaced, Some("Obi"), Some(4), None, 4),
        (Enrolled, None, None, None, 5),
        (Waiting, None, None, None, 6),
        (Enrolled, Some("Obi"), Some(5), Some(9), 7),
        (Removed, Some("Obi"), Some(6), Some(10), 8),
        (Replaced, Some("Ana Riuz"), Some(7), None, 9),
        // The roster has no name for her.
        (Enrolled, None, Some(8), Some(12), 10),
        (Enrolled, Some("Ana Ruiz"), Some(8), Some(11), 11),
    ];
    let numbered = || (1u32..).zip(old);
    let enrolments = Vec::from_iter(numbered().map(|(number, (state, name, ms, ..))| {
        let (answer, contact) = (None::<u8>, Contact::new(pair.clone()));
        (
            number,
            0u32,
            OldBlocks::ShownFrom(0),
            state,
            name,
            ms,
            answer,
            contact,
        )
    }));
    let preferences = crate::Preferences {
        keep_ms: Some(5),
        ..Default::default()
    };
    let tokens = Tokens::from_iter(numbered().map(|(number, it)| (number, it.3)));
    let member = encode(&(&key, 11u32, enrolments, Vec::<OldLeft>::new(), &preferences));
    let mut rows = Rows([(OLD_MEMBER, member), (TOKENS, encode(&tokens))].into());
    convert(&mut rows);
    let rows = crate::rows::from_0_7::convert(rows);
    let (mut member, kept): (crate::Member, crate::Preferences) =
        rows.get(crate::rows::MEMBER).unwrap();
    assert_eq!((rows.0.len(), kept.keep_ms), (1, Some(5)));
    for (number, (state, name, stamp, _, first)) in numbered() {
        let people = &member.people;
        assert_eq!(people.is_welcomed(number), stamp.is_some());
        assert_eq!(
            (people.state(number), people.name(number).as_deref()),
            (state, name)
        );
        assert_eq!(
            (1..).find(|it| people.is_same_person(*it, number)),
            Some(first)
        );
        assert_eq!(member.enrolments[number as usize - 1].contact.pair(), &pair);
    }
    // Only the member can say whether a later enrolment is hers.
    let questions = |member: &crate::Member| {
        let idle = (member.enrolments.iter()).filter(|it| member.reaching(it).next().is_none());
        Vec::from_iter(idle.filter_map(|it| Some((it.number, member.status_of(it).may_be?))))
    };
    assert_eq!(questions(&member), [(3, 7), (4, 7), (9, 11)]);
    member.people.identify(3, crate::Who::SomeoneElse);
    (member.people).identify(7, crate::Who::SameAs { enrolment: 4 });
    assert_eq!(questions(&member), [(9, 11)]);
}
