//! A second copy of every row and of the wrapped key, in tables of their own.
//!
//! It shares no page with the first but the file's header, and triggers write it in the same commit.
//! Seals tell which of two copies is right. See journal/bug-flipped-bit.md. If both open and
//! differ, the disk has lost a write, and nothing tells which is newer: see journal/bug-lost-write.md.

use rusqlite::{Connection, OptionalExtension};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::vault::{self, Vault};
use super::{Row, Store, Table, file, unless_damaged};
use crate::error::Error;

pub(super) const ROW_TABLES: [&str; 2] = ["rows", "spare_rows"];

const SCHEMA: &str = "
    CREATE TABLE spare_rows (place INTEGER PRIMARY KEY, sealed BLOB NOT NULL);
    CREATE TABLE spare_vault (wrapped_key BLOB NOT NULL, format INTEGER NOT NULL);
    CREATE TRIGGER row_added AFTER INSERT ON rows BEGIN
        INSERT INTO spare_rows VALUES (new.place, new.sealed) ON CONFLICT DO UPDATE SET sealed = new.sealed; END;
    CREATE TRIGGER row_changed AFTER UPDATE ON rows BEGIN
        INSERT INTO spare_rows VALUES (new.place, new.sealed) ON CONFLICT DO UPDATE SET sealed = new.sealed; END;
    CREATE TRIGGER row_deleted AFTER DELETE ON rows BEGIN
        DELETE FROM spare_rows WHERE place = old.place; END;
    CREATE TRIGGER key_added AFTER INSERT ON vault BEGIN
        INSERT INTO spare_vault VALUES (new.wrapped_key, 0); END;
    CREATE TRIGGER key_changed AFTER UPDATE ON vault BEGIN
        UPDATE spare_vault SET wrapped_key = new.wrapped_key; END;
    INSERT INTO spare_rows SELECT * FROM rows;
    INSERT INTO spare_vault SELECT wrapped_key, 0 FROM vault;";

/// A row that opens, as it should be stored.
pub(super) struct Sound {
    pub sealed: Vec<u8>,
    pub plain: Zeroizing<Vec<u8>>,
}

/// Rows 0 to 2 of its table are those of marks and the witness.
const LOST_WRITE: u32 = 3;

/// Some row may be older than it should be, and the organizer has yet to be asked for a review.
#[derive(Serialize, Deserialize)]
struct LostWrite;

impl Row for LostWrite {
    const TABLE: Table = Table::Mark;
}

pub(super) fn exist(db: &Connection) -> rusqlite::Result<bool> {
    let sql = "SELECT count(*) > 0 FROM sqlite_schema WHERE type = 'trigger'";
    db.query_row(sql, [], |row| row.get(0))
}

/// Makes them if the store has none yet, and notes its format there.
pub(super) fn complete(db: &Connection) -> rusqlite::Result<()> {
    let transaction = db.unchecked_transaction()?;
    if !exist(db)? {
        db.execute_batch(SCHEMA)?;
    }
    let format: u32 = db.pragma_query_value(None, "user_version", |row| row.get(0))?;
    db.execute(
        "UPDATE spare_vault SET format = ?1 WHERE format != ?1",
        [format],
    )?;
    transaction.commit()
}

/// The second copy of the format's number.
pub(super) fn format(db: &Connection) -> Option<u32> {
    (db.query_row("SELECT format FROM spare_vault", [], |row| row.get(0))).ok()
}

/// As one of the [`ROW_TABLES`] holds it.
pub(super) fn copy(db: &Connection, table: &str, place: i64) -> rusqlite::Result<Option<Vec<u8>>> {
    let mut statement =
        db.prepare_cached(&format!("SELECT sealed FROM {table} WHERE place = ?"))?;
    let bytes = |row: &rusqlite::Row| Ok(row.get_ref(0)?.as_bytes().unwrap_or_default().to_vec());
    statement.query_row([place], bytes).optional()
}

/// The first of these that opens, or else the first that can be mended.
pub(super) fn choose(vault: &Vault, place: i64, copies: &[Option<Vec<u8>>]) -> Option<Sound> {
    let open = |sealed: &[u8]| vault.open(&place.to_be_bytes(), sealed);
    let whole = (copies.iter().flatten()).find_map(|it| Some((it.clone(), open(it)?)));
    let mended = || copies.iter().flatten().find_map(|it| vault::mend(it, open));
    let (sealed, plain) = whole.or_else(mended)?;
    Some(Sound { sealed, plain })
}

pub(super) fn best(db: &Connection, vault: &Vault, place: i64) -> rusqlite::Result<Option<Sound>> {
    let [first, second] = ROW_TABLES.map(|table| copy(db, table, place));
    Ok(choose(vault, place, &[first?, second?]))
}

/// Whether all that is here is a row whose number was damaged, which the other copy has elsewhere.
pub(super) fn is_misplaced(db: &Connection, vault: &Vault, place: i64) -> rusqlite::Result<bool> {
    let [first, second] = ROW_TABLES.map(|table| copy(db, table, place));
    let (sealed, other) = match (first?, second?) {
        (Some(sealed), None) => (sealed, ROW_TABLES[1]),
        (None, Some(sealed)) => (sealed, ROW_TABLES[0]),
        _ => return Ok(false),
    };
    let sql = format!("SELECT place FROM {other} WHERE sealed = ?");
    let home: Option<i64> = db.query_row(&sql, [&sealed], |row| row.get(0)).optional()?;
    Ok(home.is_some_and(|it| it != place && vault.open(&it.to_be_bytes(), &sealed).is_some()))
}

impl Store {
    /// Whether both copies of the row open, and differ.
    pub(super) fn is_disputed(&self, place: i64) -> rusqlite::Result<bool> {
        let [first, second] = ROW_TABLES.map(|table| copy(&self.db, table, place));
        let open = |it: Option<Vec<u8>>| self.vault.open(&place.to_be_bytes(), &it?);
        Ok(open(first?)
            .zip(open(second?))
            .is_some_and(|it| it.0 != it.1))
    }

    /// For a row that is acted on before [`Self::reconcile`].
    pub fn compare_copies<R: Row>(&self, number: u32) -> Result<(), Error> {
        match self.read(|_| Ok(self.is_disputed(R::TABLE.place(number))?))? {
            true => self.note_lost_write(),
            false => Ok(()),
        }
    }

    /// Fails if the copies have come to disagree since they were reconciled, so that they are again.
    pub(super) fn check_spare(&self, place: i64, sealed: &[u8]) -> Result<(), Error> {
        let is_disputed = self.is_reconciled.get()
            && copy(&self.db, ROW_TABLES[1], place)?.is_some_and(|it| it != sealed)
            && self.is_disputed(place)?;
        match is_disputed {
            true => Err(Error::Storage("the disk has lost a write".into())),
            false => Ok(()),
        }
    }

    pub(super) fn note_lost_write(&self) -> Result<(), Error> {
        self.put(LOST_WRITE, &LostWrite)
    }

    pub fn has_lost_write(&self) -> Result<bool, Error> {
        Ok(unless_damaged(self.find::<LostWrite>(LOST_WRITE))?.is_none_or(|it| it.is_some()))
    }

    /// Once a review has been asked for.
    pub fn forget_lost_write(&self) -> Result<(), Error> {
        self.delete::<LostWrite>(LOST_WRITE..=LOST_WRITE)
    }

    /// Each place comes with whether only one copy has a row there.
    pub(super) fn differing(&self) -> Result<Vec<(i64, bool)>, Error> {
        let sql = "
            SELECT place, other.place IS NULL FROM rows LEFT JOIN spare_rows AS other USING (place)
                WHERE rows.sealed IS NOT other.sealed
            UNION ALL SELECT place, true FROM spare_rows WHERE place NOT IN (SELECT place FROM rows)";
        self.read(|db| {
            let mut statement = db.prepare(sql)?;
            let rows = statement.query_map([], |row| row.try_into())?;
            Ok(rows.collect::<Result<_, _>>()?)
        })
    }

    /// A row that only one copy has, and that opens, was either added
    /// or deleted by a lost write, unless the other copy has it under a damaged place.
    pub(super) fn show_lost_write(&self, differing: &[(i64, bool)]) -> rusqlite::Result<bool> {
        let mut unexplained = 0;
        for &(place, is_alone) in differing {
            if is_alone {
                unexplained += best(&self.db, &self.vault, place)?.map_or(-1, |_| 1);
            } else if self.is_disputed(place)? {
                return Ok(true);
            }
        }
        Ok(unexplained > 0)
    }

    /// Makes the two copies agree, and says whether that changed anything. It reads the whole file.
    /// A lost write is noted first, since this leaves no sign of it.
    pub fn reconcile(&self) -> Result<bool, Error> {
        let differing = self.differing()?;
        let is_lost = self.read(|_| Ok(self.show_lost_write(&differing)?))?;
        if is_lost {
            self.note_lost_write()?;
        }
        // Searches ask both copies, so a full disk can leave it for another start.
        let _unwritten = self.reconcile_index();
        let mut is_changed = false;
        for (place, is_alone) in differing {
            let written = match self.read(|db| Ok(best(db, &self.vault, place)?))? {
                Some(sound) => self.write(&|db| file::write_row(db, place, &sound.sealed)),
                // Its place is what was damaged, and the row is mended where it belongs.
                None if is_alone => self.write(&|db| file::delete_row(db, place)),
                None => continue,
            };
            // On a full disk each read falls back on the other copy, if only one opens.
            is_changed |= written.is_ok();
            if is_lost {
                written?;
            }
        }
        if is_changed {
            self.damaged.take();
        }
        if is_changed && !is_lost {
            self.note_mended();
        }
        self.is_reconciled.set(true);
        Ok(is_changed)
    }
}
