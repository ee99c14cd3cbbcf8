//! Copying all that can still be read of a table whose tree may be broken.

use rusqlite::Connection;

use crate::store::vault::Vault;

/// More rows than a page of the file holds.
const PAGE_ROWS: i64 = 256;

pub(super) struct Copier<'a> {
    pub from: (&'a Connection, &'a str),
    pub to: (&'a Connection, &'a str),
    pub vault: &'a Vault,
}

/// How far a scan got.
struct Scanned {
    last: Option<i64>,
    is_complete: bool,
}

impl Copier<'_> {
    /// For a sound tree. A row that does not open is kept, so that it is reported.
    pub fn copy_all(&self) -> rusqlite::Result<()> {
        let (from, table) = self.from;
        let mut statement = from.prepare(&format!("SELECT place, sealed FROM {table}"))?;
        let mut rows = statement.query([])?;
        while let Some(row) = rows.next()? {
            self.write(row.get(0)?, row.get_ref(1)?.as_bytes().unwrap_or_default())?;
        }
        Ok(())
    }

    /// A scan ends at the damage, so leap ever further past it, and come back from the other side.
    pub fn copy_reachable(&self) -> rusqlite::Result<()> {
        let (mut reached, mut leap) = (-1i64, Some(1i64));
        while let Some(from) = leap.and_then(|it| reached.checked_add(it)) {
            let forward = self.scan(&format!("WHERE place >= {from} ORDER BY place"))?;
            let last = forward.last.filter(|it| *it >= from);
            if last.is_none() && !forward.is_complete {
                leap = leap.and_then(|it| it.checked_mul(2));
                continue;
            }
            self.copy_back_from(from)?;
            match last.filter(|_| !forward.is_complete) {
                Some(last) => (reached, leap) = (last, Some(1)),
                None => break,
            }
            self.copy_near(reached)?;
        }
        self.copy_back_from(i64::MAX)
    }

    fn copy_back_from(&self, from: i64) -> rusqlite::Result<()> {
        let back = self.scan(&format!("WHERE place <= {from} ORDER BY place DESC"))?;
        (back.last).map_or(Ok(()), |last| self.copy_near(last))
    }

    /// Part of a damaged page may be readable, row by row.
    fn copy_near(&self, place: i64) -> rusqlite::Result<()> {
        (place.saturating_sub(PAGE_ROWS)..place.saturating_add(PAGE_ROWS))
            .try_for_each(|place| self.scan(&format!("WHERE place = {place}")).map(drop))
    }

    /// Copies the rows that open or can be mended.
    fn scan(&self, which: &str) -> rusqlite::Result<Scanned> {
        let ((from, table), mut last) = (self.from, None);
        let mut statement = from.prepare(&format!("SELECT place, sealed FROM {table} {which}"))?;
        let mut rows = statement.query([])?;
        let is_complete = loop {
            let row = match rows.next() {
                Ok(Some(row)) => row,
                end => break end.is_ok(),
            };
            let place: i64 = row.get(0)?;
            let sealed = row.get_ref(1)?.as_bytes().unwrap_or_default();
            if (self.vault.open_or_mend(&place.to_be_bytes(), sealed)).is_some() {
                self.write(place, sealed)?;
                last = Some(place);
            }
        };
        Ok(Scanned { last, is_complete })
    }

    fn write(&self, place: i64, sealed: &[u8]) -> rusqlite::Result<()> {
        let (to, table) = self.to;
        let sql =
            format!("INSERT INTO {table} VALUES (?1, ?2) ON CONFLICT DO UPDATE SET sealed = ?2");
        to.prepare_cached(&sql)?.execute((place, sealed)).map(drop)
    }
}
