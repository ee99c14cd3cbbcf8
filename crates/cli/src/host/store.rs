//! The key that signs pushes, and the subscriptions. Browsers tie a subscription to the key, so they share a file.

use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::Result;
use rusqlite::{Connection, OptionalExtension};

use super::schedule::{Endpoint, Subscription};

/// The lock keeps out a second host, which would push to everyone twice.
const SETUP: &str = "
    PRAGMA locking_mode = EXCLUSIVE;
    PRAGMA journal_mode = TRUNCATE;
    PRAGMA journal_size_limit = 0;
    PRAGMA synchronous = FULL;
    PRAGMA secure_delete = ON;
    BEGIN EXCLUSIVE;
    CREATE TABLE IF NOT EXISTS key (pkcs8 BLOB NOT NULL) STRICT;
    CREATE TABLE IF NOT EXISTS subscriptions (
        endpoint TEXT PRIMARY KEY,
        period_s INTEGER NOT NULL CHECK (period_s > 0),
        network INTEGER NOT NULL
    ) STRICT, WITHOUT ROWID;
    COMMIT;";

pub struct Store(Connection);

impl Store {
    pub fn open(path: &Path) -> Result<Self> {
        (File::options().append(true).create(true).mode(0o600)).open(path)?;
        let connection = Connection::open(path)?;
        connection.execute_batch(SETUP)?;
        Ok(Self(connection))
    }

    pub fn key(&self, make: impl FnOnce() -> Result<Vec<u8>>) -> Result<Vec<u8>> {
        let held = (self.0).query_row("SELECT pkcs8 FROM key", [], |row| row.get(0));
        if let Some(key) = held.optional()? {
            return Ok(key);
        }
        let key = make()?;
        self.0.execute("INSERT INTO key VALUES (?)", [&key])?;
        Ok(key)
    }

    /// Gives each endpoint with its period and network.
    pub fn each(&self, mut visit: impl FnMut(String, u32, u16)) -> Result<()> {
        let mut all = (self.0).prepare("SELECT endpoint, period_s, network FROM subscriptions")?;
        let mut rows = all.query([])?;
        while let Some(row) = rows.next()? {
            visit(row.get(0)?, row.get(1)?, row.get(2)?);
        }
        Ok(())
    }

    pub fn put(&self, endpoint: &str, it: Subscription) -> Result<()> {
        let row = (endpoint, it.period_s, it.network);
        (self.0).execute("REPLACE INTO subscriptions VALUES (?, ?, ?)", row)?;
        Ok(())
    }

    pub fn delete(&mut self, endpoints: &[Endpoint]) -> Result<()> {
        let all = self.0.transaction()?;
        for endpoint in endpoints {
            all.execute(
                "DELETE FROM subscriptions WHERE endpoint = ?",
                [&**endpoint],
            )?;
        }
        Ok(all.commit()?)
    }
}
