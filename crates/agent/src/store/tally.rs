//! What each commit records of the whole store: its number, and a keyed sum of each table's rows.
//!
//! A row's *term* in the sum is a keyed hash of its place and its seal, so a commit subtracts the
//! old terms and adds the new. See journal/whole-store.md.

use std::collections::BTreeMap;

use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use super::vault::Vault;
use super::{file, spares, tags};

/// In no table, so that no sum covers it. It has two copies, like any row.
pub(super) const PLACE: i64 = 0;

/// A field of the file's header, which has the commit's number too, in case both copies lose it.
pub(super) const HEADER: &str = "application_id";
/// The header holds the number times this, so that a flipped bit gives none that is near.
const SCATTER: u32 = 0x9e37_79b1;
const UNSCATTER: u32 = 0x0e8b_2f51;
const NEAR: u32 = 1 << 16;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Tally {
    pub commits: u64,
    /// How many the [witness](super::witness) was told of.
    pub witnessed: u32,
    /// Some row may be missing or out of date, and the organizer has yet to be asked for a review.
    pub is_lost: bool,
    pub tables: BTreeMap<u8, u64>,
    pub index: u64,
}

impl Tally {
    /// The newest of the file's two and `known`. It is lost if the header tells of a later one.
    pub fn read(db: &Connection, vault: &Vault, known: &Self) -> rusqlite::Result<Self> {
        let copies = match spares::exist(db)? {
            true => spares::copies(db, PLACE)?,
            false => [spares::copy(db, spares::ROW_TABLES[0], PLACE)?, None],
        };
        let all = copies.iter().flatten().filter_map(|it| open(vault, it));
        let newest = all.chain([known.clone()]).max_by_key(|it| it.commits);
        let mut tally = newest.unwrap_or_default();
        let unseen = tally.commits_before(header(db)?);
        tally.is_lost |= known.is_lost || tally.commits == 0 || unseen > 0;
        tally.commits += u64::from(unseen);
        Ok(tally)
    }

    pub fn write(&self, db: &Connection, vault: &Vault) -> rusqlite::Result<()> {
        let plain = postcard::to_stdvec(self).expect("it is plain data");
        file::seal_row(db, vault, PLACE, plain)?;
        db.pragma_update(None, HEADER, self.header())
    }

    /// Takes the first copy at its word, after every row has been written afresh.
    pub fn recount(&mut self, db: &Connection, vault: &Vault) -> rusqlite::Result<()> {
        self.tables.clear();
        for table in 1..=u8::MAX {
            spares::visit(db, spares::ROW_TABLES[0], table, |place, sealed| {
                self.replace(table, None, Some(vault.term(place, sealed)));
            })?;
        }
        self.index = tags::sum(db, vault, tags::TAG_TABLES[0])?;
        Ok(())
    }

    pub fn sum(&self, table: u8) -> u64 {
        self.tables.get(&table).copied().unwrap_or(0)
    }

    pub fn replace(&mut self, table: u8, old: Option<u64>, new: Option<u64>) {
        let sum = self.tables.entry(table).or_default();
        *sum = (sum.wrapping_sub(old.unwrap_or(0))).wrapping_add(new.unwrap_or(0));
    }

    fn header(&self) -> i32 {
        (self.commits as u32).wrapping_mul(SCATTER) as i32
    }

    /// How many commits this lacks, by the header. A damaged header tells of none.
    fn commits_before(&self, header: i32) -> u32 {
        let stated = (header as u32).wrapping_mul(UNSCATTER);
        let ahead = stated.wrapping_sub(self.commits as u32);
        if ahead < NEAR { ahead } else { 0 }
    }
}

fn open(vault: &Vault, sealed: &[u8]) -> Option<Tally> {
    postcard::from_bytes(&vault.open_or_mend(&PLACE.to_be_bytes(), sealed)?).ok()
}

/// The last that was made under this key, as far as a damaged file shows.
pub(super) fn last_commit(db: &Connection, vault: &Vault) -> Option<u64> {
    let commits = |table| Some(open(vault, &spares::copy(db, table, PLACE).ok()??)?.commits);
    spares::ROW_TABLES.into_iter().filter_map(commits).max()
}

pub(super) fn header(db: &Connection) -> rusqlite::Result<i32> {
    db.pragma_query_value(None, HEADER, |row| row.get(0))
}

#[test]
fn the_header_tells_of_later_commits_and_a_flipped_bit_of_none() {
    let at = |commits| Tally {
        commits,
        ..Tally::default()
    };
    for commits in (1..2000).chain([u64::from(u32::MAX), 1 << 32]) {
        let tally = at(commits);
        assert_eq!(tally.commits_before(at(commits + 3).header()), 3);
        assert_eq!(tally.commits_before(at(commits - 1).header()), 0);
        assert!((0..32).all(|bit| tally.commits_before(tally.header() ^ 1 << bit) == 0));
    }
}
