//! The notices that were saved in the last week, so that a repair can have them sent again.
//!
//! Only a former phone's keys can tell it anything, so they are kept that long, with no name.

use std::ops::ControlFlow;

use lantern_notification::RATCHET_MS;
use lantern_protocol::Bucket;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::edit::Edit;
use super::rows::FormerPhone;
use crate::error::Error;
use crate::store::{Row, Store, Table};

const KEPT_MS: u64 = 7 * RATCHET_MS;

/// One batch of notices.
#[derive(Serialize, Deserialize)]
pub(super) struct Told {
    pub at_ms: u64,
    pub people: RoaringBitmap,
    pub phones: Vec<FormerPhone>,
}

impl Row for Told {
    const TABLE: Table = Table::Told;
}

/// Erases what is a week old, and the rest's keys from before `keep_from_ms`. Returns whether any
/// key was erased.
pub fn age(store: &Store, now_ms: u64, keep_from_ms: u64) -> Result<bool, Error> {
    let is_old = |it: &Told| it.at_ms + KEPT_MS <= now_ms;
    let has_old_keys = |it: &FormerPhone| it.pair.first_day_ms() < keep_from_ms;
    let due = batches(store, |it| is_old(it) || it.phones.iter().any(has_old_keys))?;
    let has_keys = due.iter().any(|it| !it.1.phones.is_empty());
    store.transaction(|| {
        due.into_iter().try_for_each(|(number, mut told)| {
            (told.phones.iter_mut()).for_each(|it| it.pair.forget_before(keep_from_ms));
            match is_old(&told) {
                true => store.delete::<Told>(number..=number),
                false => store.put(number, &told),
            }
        })
    })?;
    Ok(has_keys)
}

impl Edit<'_> {
    /// Those in these buckets who were told since that time are owed their notices again.
    pub fn tell_again(mut self, buckets: &[Bucket], since_ms: u64) -> Result<(), Error> {
        let (store, mut void) = (self.store, batches(self.store, |it| it.at_ms >= since_ms)?);
        for (_, told) in &mut void {
            let roster = &*self.roster;
            let is_there = |it: &u32| roster.bucket(*it).is_some_and(|it| buckets.contains(&it));
            (self.summary.untold).extend(told.people.iter().filter(is_there));
            let is_there = |it: &mut FormerPhone| buckets.contains(&roster.bucket_of(it));
            (self.former_phones).extend(told.phones.extract_if(.., is_there));
        }
        let write = || void.iter().try_for_each(|it| store.put(it.0, &it.1));
        self.commit_with(write).map(drop)
    }
}

fn batches(store: &Store, is_wanted: impl Fn(&Told) -> bool) -> Result<Vec<(u32, Told)>, Error> {
    let mut found = Vec::new();
    store.scan(0, |number, told: Option<Told>| {
        found.extend(told.filter(&is_wanted).map(|it| (number, it)));
        ControlFlow::Continue(())
    })?;
    Ok(found)
}
