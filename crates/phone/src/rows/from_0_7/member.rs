//! A block loses its dates, and each leave code learns which enrolment it ended.

use std::ops::Range;

use lantern_notification::{Contact, MarkKey, MemberKey, Notice, PersonId, Reply, Serial};
use lantern_protocol::{Hash, OrganizerId};
use serde::{Deserialize, Serialize};

use crate::rows::{Key, MEMBER, Rows, encode};

pub(crate) const OLD_MEMBER: Key = (1, 1);
const NO_ENROLMENT: u32 = 0;
const NO_SPENT_SLIPS: &[Hash] = &[];

#[derive(Serialize, Deserialize)]
pub(crate) enum OldBlocks {
    /// Releases up to 0.4.0 stored an `Option`, whose bytes are those of the first two.
    Blocked,
    ShownFrom(u64),
    /// Releases 0.5.0 and 0.6.0: the start of the one in force, and those that were lifted.
    Timed(Option<u64>, Vec<Range<u64>>),
    /// Each one's start, and its end if it was lifted.
    Listed(Vec<(OldWord, Option<OldWord>)>),
}

/// A boot, four readings of clocks, and a date.
type OldWord = (Hash, [u64; 4], Option<u64>);
/// The organizer, the person's name and the code.
pub(crate) type OldLeft = (OrganizerId, Option<String>, String);

#[derive(Deserialize)]
struct OldEnrolment {
    number: u32,
    organizer: OrganizerId,
    blocks: OldBlocks,
    secrets: (Option<(Hash, Reply)>, Contact, Option<MarkKey>),
}

#[derive(Deserialize)]
struct OldEntry {
    number: u32,
    organizer: OrganizerId,
    _identity: (u32, Option<PersonId>, Option<u64>, Option<u32>),
    _heard: (Option<u64>, Option<u64>, u32, u64, u64),
    _notice: Option<(OldRank, Notice)>,
    name: Option<(OldRank, String)>,
}

#[derive(Serialize, Deserialize)]
enum OldRank {
    Unsure(u64),
    Stamped(u64),
    Numbered(Serial),
}

impl OldBlocks {
    fn is_in_force(&self) -> bool {
        match self {
            Self::Blocked => true,
            Self::ShownFrom(_) => false,
            Self::Timed(since_ms, _) => since_ms.is_some(),
            Self::Listed(blocks) => blocks.last().is_some_and(|(_, end)| end.is_none()),
        }
    }
}

pub(super) fn convert(rows: &mut Rows) {
    if let Some(new) = rows.0.remove(&OLD_MEMBER).and_then(|it| converted(&it)) {
        rows.0.entry(MEMBER).or_insert(new.into());
    }
}

/// The people and the preferences, which end the row, keep their bytes.
fn converted(row: &[u8]) -> Option<Vec<u8>> {
    type Start = (MemberKey, u32, Vec<OldEnrolment>, Vec<OldLeft>);
    let ((key, last_number, held, left), rest) = postcard::take_from_bytes::<Start>(row).ok()?;
    let mut gone: Vec<OldEntry> = postcard::from_bytes(rest).ok()?;
    gone.retain(|entry| held.iter().all(|it| it.number != entry.number));
    let held =
        (held.into_iter()).map(|it| (it.number, it.organizer, it.blocks.is_in_force(), it.secrets));
    let (held, left) = (Vec::from_iter(held), with_enrolments(left, gone));
    let start = encode(&(key, last_number, held, left, NO_SPENT_SLIPS));
    Some([&start, rest].concat())
}

/// Only its name tells which enrolment a code ended. Those that no name decides are paired in order.
fn with_enrolments(left: Vec<OldLeft>, mut gone: Vec<OldEntry>) -> Vec<(OldLeft, u32)> {
    let mut left = Vec::from_iter(left.into_iter().map(|it| (it, NO_ENROLMENT)));
    for by_name in [true, false] {
        for ((organizer, person, _), number) in left.iter_mut().filter(|it| it.1 == NO_ENROLMENT) {
            let fits = |it: &OldEntry| {
                it.organizer == *organizer
                    && (!by_name || it.name.as_ref().map(|it| &it.1) == person.as_ref())
            };
            if let Some(index) = gone.iter().position(fits) {
                *number = gone.remove(index).number;
            }
        }
    }
    left
}

#[test]
fn only_a_block_that_was_never_lifted_is_in_force() {
    let word = [&[0; 32][..], &[1, 2, 3, 4, 0]].concat();
    for (bytes, is_in_force) in [
        (vec![0], true),
        (vec![1, 9], false),
        (vec![2, 1, 50, 1, 10, 20], true),
        (vec![2, 0, 1, 10, 20], false),
        (vec![3, 0], false),
        ([&[3, 1], &word[..], &[0]].concat(), true),
        ([&[3, 1], &word[..], &[1], &word[..]].concat(), false),
    ] {
        let (blocks, rest) = postcard::take_from_bytes::<OldBlocks>(&bytes).unwrap();
        assert_eq!((blocks.is_in_force(), rest.len()), (is_in_force, 0));
    }
}
