//! The first tally. An older store has no sum, so it is whole if its two copies agree.

use std::collections::BTreeSet;

use rusqlite::Connection;

use crate::store::spares::{self, ROW_TABLES};
use crate::store::tags::{self, TAG_TABLES};
use crate::store::tally::{self, Tally};
use crate::store::{file, vault::Vault};

/// Release 0.5.0 noted a lost write in a row of its own.
const LOST_WRITE: i64 = 20 << 32 | 3;

/// Mends the first copy, which is all that the other steps read. Returns whether a write was lost.
pub(super) fn mend(db: &Connection, vault: &Vault) -> rusqlite::Result<bool> {
    let mut is_lost = spares::exist(db)? && settle_differences(db, vault)?;
    let mut mended = Vec::new();
    for table in 1..=u8::MAX {
        spares::visit(db, ROW_TABLES[0], table, |place, sealed| {
            if vault.open(&place.to_be_bytes(), sealed).is_none() {
                mended
                    .extend(spares::choose(vault, place, &[Some(sealed.into())]).zip(Some(place)));
            }
        })?;
    }
    (mended.iter()).try_for_each(|(sound, place)| file::write_row(db, *place, &sound.sealed))?;
    is_lost |= db.execute("DELETE FROM rows WHERE place = ?", [LOST_WRITE])? > 0;
    tags::unite(db)?;
    let [first, second] = TAG_TABLES.map(|it| tags::sum(db, vault, it));
    Ok(is_lost || first? != second?)
}

/// A write was lost if two copies open and differ, or if only one has a row, unless the other has
/// that under a damaged number.
fn settle_differences(db: &Connection, vault: &Vault) -> rusqlite::Result<bool> {
    let (mut is_lost, mut alone, mut misplaced) = (false, BTreeSet::new(), BTreeSet::new());
    for place in spares::differing(db)? {
        let copies = spares::copies(db, place)?;
        let open = |it: &Vec<u8>| vault.open(&place.to_be_bytes(), it);
        is_lost |= copies.iter().flatten().filter_map(open).count() == 2;
        match (spares::choose(vault, place, &copies), copies) {
            (Some(sound), copies) => {
                file::write_row(db, place, &sound.sealed)?;
                alone.extend(copies.contains(&None).then_some(sound.sealed));
            }
            (None, [Some(sealed), None] | [None, Some(sealed)]) => {
                file::delete_rows(db, place..=place)?;
                misplaced.insert(sealed);
            }
            (None, _) => {}
        }
    }
    Ok(is_lost || !alone.is_subset(&misplaced))
}

/// Comes after every other step, and vouches for whatever they wrote.
pub(super) fn sum_up(db: &Connection, vault: &Vault, is_lost: bool) -> rusqlite::Result<()> {
    let mut tally = Tally {
        commits: 1,
        // The header had that count, and one more bit.
        witnessed: tally::header(db)? as u32 & !1,
        is_lost,
        ..Tally::default()
    };
    tally.recount(db, vault)?;
    tally.write(db, vault)?;
    match spares::exist(db)? {
        true => spares::note_format(db, 12),
        false => Ok(()),
    }
}
