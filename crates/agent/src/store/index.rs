//! Alerts' numbers by their ids, which recipients know and so are stored only as keyed hashes.
//!
//! It is not sealed, so nothing tells which of its two copies is right. A search asks both, and its
//! caller checks the answers against the alerts' rows.

use super::Store;
use crate::error::Error;

pub(super) const TAG_TABLES: [&str; 2] = ["alert_tags", "spare_tags"];

impl Store {
    pub fn index_alert(&self, id: u64, number: u32) -> Result<(), Error> {
        let sql = |table| format!("INSERT OR REPLACE INTO {table} VALUES (?, ?)");
        self.write_both(sql, (self.alert_tag(id), number))
    }

    pub fn unindex_alert(&self, id: u64) -> Result<(), Error> {
        let sql = |table| format!("DELETE FROM {table} WHERE tag = ?");
        self.write_both(sql, [self.alert_tag(id)])
    }

    /// What each copy gives for the id.
    pub fn alert_numbers(&self, id: u64) -> Result<Vec<u32>, Error> {
        let sql = "
            SELECT CAST(alert AS INTEGER) FROM alert_tags WHERE tag = ?1
            UNION SELECT CAST(alert AS INTEGER) FROM spare_tags WHERE tag = ?1";
        self.read(|db| {
            let mut statement = db.prepare_cached(sql)?;
            let found = statement.query_map([self.alert_tag(id)], |row| row.get(0))?;
            let found: Vec<Option<i64>> = found.collect::<Result<_, _>>()?;
            Ok(found.into_iter().flatten().map(|it| it as u32).collect())
        })
    }

    /// Gives each copy the tags that only the other has.
    pub(super) fn reconcile_index(&self) -> Result<(), Error> {
        let [first, second] = TAG_TABLES;
        let sql = |to| {
            let from = if to == first { second } else { first };
            format!("INSERT OR IGNORE INTO {to} SELECT * FROM {from}")
        };
        self.write_both(sql, [])
    }

    fn write_both(
        &self,
        sql: impl Fn(&'static str) -> String,
        values: impl rusqlite::Params + Clone,
    ) -> Result<(), Error> {
        self.write(&|db| {
            TAG_TABLES.into_iter().try_for_each(|table| {
                let mut statement = db.prepare_cached(&sql(table))?;
                statement.execute(values.clone()).map(drop)
            })
        })
    }
}
