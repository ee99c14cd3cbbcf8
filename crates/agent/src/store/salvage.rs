//! Rebuilding a file whose own structure is damaged, from every row that can still be reached.

use std::path::Path;

use rusqlite::Connection;

use super::{Lock, Store, file, staging};
use crate::error::Error;

/// More rows than a page of the file holds.
const PAGE_ROWS: i64 = 256;

impl Store {
    /// The rebuilt store takes the old one's place only if `adjust` accepts it.
    pub fn salvage(
        dir: &Path,
        lock: &Lock,
        adjust: impl FnOnce(&Self) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (old, copy) = (Self::open(dir, lock)?, staging::stage(dir)?);
        let new = Self::migrated(file::connect(copy.path())?, copy.path(), old.vault.clone())?;
        new.transaction(|| {
            (new.db).execute("INSERT INTO vault VALUES (?)", [old.wrapped_key()?])?;
            // A scan ends at the damage, so come at it from both sides, and then row by row.
            for order in ["ASC", "DESC"] {
                let last = old.copy_rows(&new, &format!("ORDER BY place {order}"))?;
                for place in last
                    .into_iter()
                    .flat_map(|it| it - PAGE_ROWS..it + PAGE_ROWS)
                {
                    old.copy_rows(&new, &format!("WHERE place = {place}"))?;
                }
                copy_tags(&old.db, &new.db, order)?;
            }
            adjust(&new)
        })?;
        drop(new);
        copy.persist(file::find(dir)?).map_err(|it| it.error)?;
        Ok(std::fs::File::open(dir)?.sync_all()?)
    }

    /// Copies the rows that open, as far as they can be read. Returns the last one's place.
    fn copy_rows(&self, to: &Self, which: &str) -> Result<Option<i64>, Error> {
        let mut statement = self
            .db
            .prepare(&format!("SELECT place, sealed FROM rows {which}"))?;
        let (mut rows, mut last) = (statement.query([])?, None);
        while let Ok(Some(row)) = rows.next() {
            let place: i64 = row.get(0)?;
            let sealed = row.get_ref(1)?.as_bytes().unwrap_or_default();
            if self
                .vault
                .open_or_mend(&place.to_be_bytes(), sealed)
                .is_some()
            {
                file::write_row(&to.db, place, sealed)?;
                last = Some(place);
            }
        }
        Ok(last)
    }
}

fn copy_tags(from: &Connection, to: &Connection, order: &str) -> Result<(), Error> {
    let mut statement = from.prepare(&format!("SELECT * FROM alert_tags ORDER BY tag {order}"))?;
    let tags = statement.query_map([], |row| <(Vec<u8>, i64)>::try_from(row))?;
    for tag in tags.map_while(Result::ok) {
        to.execute("INSERT OR IGNORE INTO alert_tags VALUES (?, ?)", tag)?;
    }
    Ok(())
}
