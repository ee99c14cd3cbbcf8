//! The one table of a database.

use rusqlite::{Connection, params};

use crate::rows::{MANIFEST, Rows, checksum};

pub(super) const SCHEMA: &str = "
    CREATE TABLE rows (
        kind INTEGER NOT NULL, number INTEGER NOT NULL, checksum INTEGER NOT NULL, value BLOB NOT NULL,
        PRIMARY KEY (kind, number)
    ) WITHOUT ROWID;";

/// Adds the rows whose checksums hold to `rows`, as far as the table can be read.
pub(super) fn read(
    connection: &Connection,
    only_manifest: bool,
    rows: &mut Rows,
) -> rusqlite::Result<()> {
    let query = "SELECT kind, number, checksum, value FROM rows WHERE kind <= ?";
    let mut statement = connection.prepare(query)?;
    let mut found = statement.query([if only_manifest { MANIFEST.0 } else { i64::MAX }])?;
    while let Some(row) = found.next()? {
        if let Ok((kind, number, stored, value)) = <(i64, i64, u32, Vec<u8>)>::try_from(row)
            && stored == checksum((kind, number), &value)
        {
            rows.0.insert((kind, number), value.into());
        }
    }
    Ok(())
}

/// Makes the table hold `rows`, and leaves nothing in the file of what it held.
///
/// SQLite leaves copies of the rows that it moves between pages, and blanks only pages that it frees.
pub(super) fn write_afresh(connection: &Connection, rows: &Rows) -> rusqlite::Result<()> {
    connection.execute("DELETE FROM rows", [])?;
    write(connection, &Rows::default(), rows)
}

/// Turns a table that holds `old` into one that holds `new`.
pub(super) fn write(connection: &Connection, old: &Rows, new: &Rows) -> rusqlite::Result<()> {
    if new.erase_part_of(old) {
        return write_afresh(connection, new);
    }
    let mut put = connection.prepare("REPLACE INTO rows VALUES (?, ?, ?, ?)")?;
    for (key, value) in new
        .0
        .iter()
        .filter(|(key, value)| old.0.get(key) != Some(value))
    {
        put.execute(params![key.0, key.1, checksum(*key, value), &value[..]])?;
    }
    Ok(())
}
