//! Where the phones were that people have lately lost.
//!
//! A repair voids some buckets' pages. What was saved for someone was saved in the bucket of the phone that
//! she had then, and by the time of the repair she may have another, or none.

use lantern_protocol::Bucket;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::index::Roster;
use crate::error::Result;
use crate::store::{Store, row};

/// Those of one edit.
#[derive(Serialize, Deserialize)]
struct FormerBuckets {
    /// Set by the first [`age`], since only that has a time which receipts bear out.
    since_ms: Option<u64>,
    people: Vec<(u32, Bucket)>,
}

row!(FormerBuckets, FormerBuckets);

/// Call it while the roster still has the phones.
pub(super) fn note(roster: &Roster, store: &Store, lost: &RoaringBitmap) -> Result<()> {
    let people = lost.iter().filter_map(|it| Some((it, roster.bucket(it)?)));
    let row = FormerBuckets {
        since_ms: None,
        people: people.collect(),
    };
    store.put(store.next_number::<FormerBuckets>()?, &row)
}

/// Erases what has been kept for `kept_ms`.
pub(super) fn age(store: &Store, now_ms: u64, kept_ms: u64) -> Result<()> {
    let all = store.select(Some::<FormerBuckets>)?;
    all.into_iter()
        .try_for_each(|(number, row)| match row.since_ms {
            Some(ms) if ms + kept_ms <= now_ms => store.delete::<FormerBuckets>(number..=number),
            Some(_) => Ok(()),
            None => {
                let since_ms = Some(now_ms);
                store.put(number, &FormerBuckets { since_ms, ..row })
            }
        })
}

/// The people who have lost a phone that may have been in one of these buckets. That includes all who have
/// no phone, unless theirs is known to have been elsewhere.
pub fn may_have_left(roster: &Roster, store: &Store, buckets: &[Bucket]) -> Result<RoaringBitmap> {
    let mut unknown = RoaringBitmap::from_iter(0..roster.end()) - roster.enrolled();
    let mut there = RoaringBitmap::new();
    for (person, bucket) in (store.all::<FormerBuckets>()?.into_iter()).flat_map(|it| it.people) {
        unknown.remove(person);
        there.extend(buckets.contains(&bucket).then_some(person));
    }
    Ok(there | unknown)
}
