//! The store's formats, each made from the one before.
//!
//! A step works on bytes and not on today's types, so that it stays right as they change.

mod alerts;
mod from_0_5;
mod from_0_6;
mod from_0_7;
mod from_0_8;
mod frozen;
mod people;
mod roles;
mod rows;
mod series;
mod whole;

use std::sync::Arc;

use roaring::RoaringBitmap;
use rusqlite::{Connection, OptionalExtension, Transaction};
use rusqlite_migration::{HookResult, M, Migrations};

use super::spares;
use super::vault::{self, Vault};
use crate::error::{Error, Result};
use frozen::{ALERTS, PEOPLE};
use rows::rewrite;

pub(super) const LATEST: u32 = 15;
const FORMAT_1: &str = "
    CREATE TABLE vault (wrapped_key BLOB NOT NULL);
    CREATE TABLE rows (place INTEGER PRIMARY KEY, sealed BLOB NOT NULL);
    CREATE TABLE alert_tags (tag BLOB PRIMARY KEY, alert INTEGER NOT NULL) WITHOUT ROWID;
    CREATE TABLE open_alerts (alert INTEGER PRIMARY KEY);";
/// The next start fills it.
const FORMAT_9: &str =
    "CREATE TABLE spare_tags (tag BLOB PRIMARY KEY, alert INTEGER NOT NULL) WITHOUT ROWID";

/// Fails unless this release knows it.
///
/// Releases with one copy of the number wrote only 1, 2 and 5. Any other that is one bit from one of
/// those is that one, damaged. Taken at its word, it would have the wrong steps rewrite every row.
/// Likewise, 14 and 15 are one bit from each other, and each from three formats whose stores say what
/// they are in their second copy.
pub fn format(db: &Connection) -> Result<u32> {
    let stated = match (stated_format(db)?, spares::noted_format(db)) {
        (14, Some(real @ (6 | 10 | 12 | -15))) | (15, Some(real @ (7 | 11 | 13 | -14))) => {
            return Ok(real.unsigned_abs());
        }
        (stated, _) => stated,
    };
    match (stated, spares::exist(db)?) {
        (0, _) | (3, false) => Err(Error::Unreadable),
        (9, false) => Ok(1),
        (5, false) if db.table_exists(None, "open_alerts")? => Ok(1),
        (6 | 10, false) => Ok(2),
        (4 | 7, false) => Ok(5),
        (13, false) if !db.table_exists(None, "spare_tags")? => Ok(5),
        (known @ 1..=LATEST, _) => Ok(known),
        (later, _) => Err(Error::UnknownFormat(later)),
    }
}

fn stated_format(db: &Connection) -> rusqlite::Result<u32> {
    db.pragma_query_value(None, "user_version", |row| row.get(0))
}

pub fn apply(db: &mut Connection, vault: &Arc<Vault>) -> Result<()> {
    let stated = stated_format(db)?;
    if (1..=LATEST).contains(&stated) && format(db)? != stated {
        db.pragma_update(None, "user_version", format(db)?)?;
    }
    apply_through(db, vault, LATEST)
}

pub fn apply_through(db: &mut Connection, vault: &Arc<Vault>, format: u32) -> Result<()> {
    let hook = |step: fn(&Transaction, &Vault) -> HookResult| {
        let vault = vault.clone();
        move |db: &Transaction| step(db, &vault)
    };
    let steps = vec![
        M::up(FORMAT_1),
        M::up_with_hook("DROP TABLE open_alerts", hook(to_format_2)),
        M::up_with_hook("", hook(to_format_3)),
        M::up_with_hook("", hook(people::give_uids)),
        M::up_with_hook("", hook(to_format_5)),
        M::up_with_hook("", hook(roles::drop_copies)),
        M::up_with_hook("", hook(alerts::give_waits)),
        M::up_with_hook("", hook(series::gather)),
        M::up(FORMAT_9),
        M::up_with_hook("", hook(to_format_10)),
        M::up_with_hook("", hook(to_format_11)),
        M::up_with_hook("", hook(from_0_5::convert)),
        M::up_with_hook("", hook(from_0_6::convert)),
        M::up_with_hook("", hook(from_0_7::convert)),
        M::up_with_hook("", hook(from_0_8::convert)),
    ];
    let outcome = Migrations::new(steps).to_version(db, format as usize);
    outcome.map_err(|error| match error {
        rusqlite_migration::Error::RusqliteError { err, .. } => err.into(),
        error => Error::Storage(error.to_string()),
    })
}

/// The wrapped key gains a checksum. People gain two fields and alerts nine, and in postcard each
/// one's default is a zero byte. The list of open alerts is made again from their rows.
fn to_format_2(db: &Transaction, vault: &Vault) -> HookResult {
    let wrapped = db.query_row("SELECT * FROM vault", [], |row| row.get(0));
    if let Some(wrapped) = wrapped.optional()? {
        let checked = [vault::with_checksum(wrapped)];
        db.execute("UPDATE vault SET wrapped_key = ?", checked)?;
    }
    let padded = |plain: &[u8], zeros: usize| [plain, &vec![0; zeros]].concat();
    // A single zero is someone who was removed.
    rewrite(db, vault, PEOPLE, |_, it| {
        (it != [0]).then(|| padded(it, 2))
    })?;
    rewrite(db, vault, ALERTS, |_, it| Some(padded(it, 9)))
}

/// An alert's mark that others may have it becomes the set of them: all for whom it is unsaved, if it
/// was marked or may be under way. It gains two fields at the end.
fn to_format_3(db: &Transaction, vault: &Vault) -> HookResult {
    #[derive(serde::Serialize, serde::Deserialize)]
    enum To {
        Everyone,
        Group(String),
        People(Vec<String>),
        RecipientsOf(String),
    }
    type Text = (String, [u8; 16], To, u32, bool, String, bool);
    type Start = (
        Text,
        u64,
        Option<u64>,
        Option<String>,
        u32,
        bool,
        Option<u64>,
    );
    type Middle = (
        Vec<String>,
        bool,
        [Option<String>; 2],
        [Option<u64>; 2],
        u64,
    );
    let (scheduled, queued, now_ms) = (0, 1, crate::now_ms());
    rewrite(db, vault, ALERTS, |_, plain| {
        type Old = (Start, [RoaringBitmap; 2], Middle, bool, Option<String>);
        let (start, people, middle, is_marked, sent_by): Old = postcard::from_bytes(plain).ok()?;
        let (send_ms, state) = (start.1, start.4);
        let is_unsure = is_marked || state == queued || (state == scheduled && send_ms <= now_ms);
        let unsure = Some(people[1].clone()).filter(|_| is_unsure);
        let new = (
            start,
            people,
            middle,
            unsure.unwrap_or_default(),
            sent_by,
            [0u8; 2],
        );
        postcard::to_stdvec(&new).ok()
    })
}

/// Alerts gain four fields at the end, for mixed audiences and several texts. Each is empty.
fn to_format_5(db: &Transaction, vault: &Vault) -> HookResult {
    rewrite(db, vault, ALERTS, |_, it| Some([it, &[0; 4]].concat()))
}

/// Alerts gain their former fields at the end, which are two empty lists.
fn to_format_10(db: &Transaction, vault: &Vault) -> HookResult {
    rewrite(db, vault, ALERTS, |_, it| Some([it, &[0; 2]].concat()))
}

/// Alerts gain the bearers of their groups and values at the end, which are an empty list.
fn to_format_11(db: &Transaction, vault: &Vault) -> HookResult {
    rewrite(db, vault, ALERTS, |_, it| Some([it, &[0]].concat()))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The length of an alert of 500 bytes from a store of format `real` that says `stated`.
    fn converted(real: u32, stated: u32) -> Result<usize, Error> {
        let (mut db, place) = (Connection::open_in_memory().unwrap(), ALERTS << 32);
        let vault = Arc::new(Vault::generate());
        apply_through(&mut db, &vault, real).unwrap();
        let sealed = vault.seal(&place.to_be_bytes(), vec![0; 500]);
        crate::store::file::write_row(&db, place, &sealed).unwrap();
        db.pragma_update(None, "user_version", stated).unwrap();
        apply(&mut db, &vault)?;
        Ok(spares::copy(&db, "rows", place).unwrap().unwrap().len())
    }

    #[test]
    fn a_flipped_bit_in_an_older_stores_format_changes_none_of_its_steps() {
        let converted = |stated| converted(5, stated).unwrap();
        assert_eq!([4, 7, 13].map(converted), [converted(5); 3]);
    }

    /// The format of a store with two copies of it, once `damage` is done.
    fn format_after(real: u32, damage: &str) -> u32 {
        let mut db = Connection::open_in_memory().unwrap();
        apply_through(&mut db, &Vault::generate().into(), real).unwrap();
        db.execute("INSERT INTO vault VALUES (x'00')", []).unwrap();
        spares::complete(&db).unwrap();
        db.execute_batch(damage).unwrap();
        format(&db).unwrap()
    }

    #[test]
    fn a_flipped_bit_between_two_formats_is_put_right_in_either_copy() {
        for (real, stated) in [(12, 14), (15, 14), (11, 15), (13, 15), (14, 15)] {
            let damage = format!("PRAGMA user_version = {stated}");
            assert_eq!(format_after(real, &damage), real);
        }
        for bit in 0..7 {
            let flip = format!("(format | {0}) - (format & {0})", 1 << bit);
            let damage = format!("UPDATE spare_vault SET format = {flip}");
            assert_eq!([14, 15].map(|it| format_after(it, &damage)), [14, 15]);
        }
    }

    #[test]
    fn one_that_cannot_be_put_right_is_refused() {
        for (real, stated) in [(1, 3), (2, 3), (5, 1), (5, 21)] {
            assert!(converted(real, stated).is_err(), "{real} as {stated}");
        }
    }

    #[test]
    fn a_store_of_format_1_that_says_5_is_converted_rightly() {
        assert_eq!(converted(1, 5).unwrap(), converted(1, 1).unwrap());
    }
}
