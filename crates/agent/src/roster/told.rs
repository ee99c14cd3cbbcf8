//! The notices that were saved in the last week, so that a repair can have them sent again.
//!
//! Only a former phone's keys can tell it anything, so they are kept that long, with no name.

use lantern_notification::RATCHET_MS;
use lantern_protocol::Bucket;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::edit::Edit;
use super::floors::Floors;
use super::former_buckets;
use super::index::Roster;
use super::rows::{FIRST_FORMER, FormerPhone};
use crate::error::Result;
use crate::store::{Store, row};

const KEPT_MS: u64 = 7 * RATCHET_MS;

/// One batch of notices.
#[derive(Serialize, Deserialize)]
struct Told {
    pub at_ms: u64,
    pub people: RoaringBitmap,
    pub phones: Vec<FormerPhone>,
}

row!(Told, Told);

/// Erases what is a week old, and the rest's keys from below `floors`. Returns whether any key was erased.
pub fn age((roster, store): (&Roster, &Store), now_ms: u64, floors: &Floors) -> Result<bool> {
    let (all, mut has_erased) = (store.select(Some::<Told>)?, false);
    store.transaction(|| {
        for (number, mut told) in all {
            let erase =
                |it: &mut FormerPhone| floors.apply(roster.bucket_of(&it.pair), &mut it.pair);
            if told.at_ms + KEPT_MS <= now_ms {
                has_erased |= !told.phones.is_empty();
                store.delete::<Told>(number..=number)?;
            } else if told.phones.iter_mut().map(erase).filter(|it| *it).count() > 0 {
                has_erased = true;
                store.put(number, &told)?;
            }
        }
        former_buckets::age(store, now_ms, KEPT_MS)
    })?;
    Ok(has_erased)
}

impl Edit<'_> {
    /// Those in these buckets who were told since that time are owed their notices again. So is everyone
    /// there who is enrolled, if saved pages are void: a phone cannot know that it has not missed its end.
    pub fn tell_again(
        mut self,
        buckets: &[Bucket],
        since_ms: u64,
        are_pages_void: bool,
    ) -> Result<()> {
        let roster = &*self.roster;
        let is_there = |it: &u32| roster.bucket(*it).is_some_and(|it| buckets.contains(&it));
        if are_pages_void {
            (self.summary.untold).extend(roster.enrolled().iter().filter(is_there));
        }
        self.summary.serials.mark_again();
        let store = self.store;
        let mut void = store.select(|it: Told| (it.at_ms >= since_ms).then_some(it))?;
        for (_, told) in &mut void {
            (self.summary.untold).extend(told.people.iter().filter(is_there));
            let is_there = |it: &mut FormerPhone| buckets.contains(&roster.bucket_of(&it.pair));
            (self.former_phones).extend(told.phones.extract_if(.., is_there));
        }
        let write = || void.iter().try_for_each(|it| store.put(it.0, &it.1));
        self.commit_with(write).map(drop)
    }
}

impl Roster {
    /// Takes the former phones among `told` off the roster, and leaves a note of all.
    pub fn note_told(&mut self, store: &Store, told: &RoaringBitmap, at_ms: u64) -> Result<()> {
        store.transaction(|| {
            let (people, mut phones) = (told.range(..FIRST_FORMER).collect(), Vec::new());
            for number in told.range(FIRST_FORMER..) {
                phones.extend(store.sound(number)?);
                store.delete::<FormerPhone>(number..=number)?;
            }
            let batch = Told {
                at_ms,
                people,
                phones,
            };
            store.put(store.next_number::<Told>()?, &batch)
        })?;
        for number in told.range(FIRST_FORMER..) {
            self.former_phones.remove(&number);
        }
        Ok(())
    }
}
