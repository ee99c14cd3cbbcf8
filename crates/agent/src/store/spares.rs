//! A second copy of every row and of the wrapped key, in tables of their own.
//!
//! It shares no page with the first but the file's header, and triggers write it in the same commit.
//! The [proof](super::proof) tells which of two copies is right.

use rusqlite::{Connection, OptionalExtension};
use zeroize::Zeroizing;

use super::vault::{self, Vault};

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
    note_format(db, format)?;
    transaction.commit()
}

/// From 14 on it is negated, so that no flipped bit makes it look like an older store's.
pub(super) fn note_format(db: &Connection, format: u32) -> rusqlite::Result<()> {
    let format = i64::from(format) * if format < 14 { 1 } else { -1 };
    let sql = "UPDATE spare_vault SET format = ?1 WHERE format != ?1";
    db.execute(sql, [format]).map(drop)
}

/// The second copy of the format's number.
pub(super) fn format(db: &Connection) -> Option<u32> {
    (db.query_row("SELECT abs(format) FROM spare_vault", [], |row| row.get(0))).ok()
}

/// The same with [its sign](note_format).
pub(super) fn noted_format(db: &Connection) -> Option<i32> {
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

pub(super) fn copies(db: &Connection, place: i64) -> rusqlite::Result<[Option<Vec<u8>>; 2]> {
    let [first, second] = ROW_TABLES.map(|table| copy(db, table, place));
    Ok([first?, second?])
}

/// The places and bytes of a table's rows, as one of the [`ROW_TABLES`] holds them.
pub(super) fn visit(
    db: &Connection,
    copy: &str,
    table: u8,
    mut visit: impl FnMut(i64, &[u8]),
) -> rusqlite::Result<()> {
    let sql = format!("SELECT place, sealed FROM {copy} WHERE place BETWEEN ? AND ?");
    let (mut statement, places) = (
        db.prepare_cached(&sql)?,
        super::table::places(table, 0..=u32::MAX),
    );
    let mut rows = statement.query([places.start(), places.end()])?;
    while let Some(row) = rows.next()? {
        // A broken tree can give others too.
        if let Some(place) = Some(row.get(0)?).filter(|it| places.contains(it)) {
            visit(place, row.get_ref(1)?.as_bytes().unwrap_or_default());
        }
    }
    Ok(())
}

/// The places at which the two copies are not the same.
pub(super) fn differing(db: &Connection) -> rusqlite::Result<Vec<i64>> {
    let sql = "
        SELECT place FROM rows LEFT JOIN spare_rows AS other USING (place)
            WHERE rows.sealed IS NOT other.sealed
        UNION ALL SELECT place FROM spare_rows WHERE place NOT IN (SELECT place FROM rows)";
    db.prepare(sql)?.query_map([], |row| row.get(0))?.collect()
}
