//! The agent's one database: numbered rows, each sealed by itself.
//!
//! Without the passphrase the file shows how many rows there are, and their lengths. Everything
//! else, times included, is inside the seals. Each commit also writes a [tally] of all rows, by which
//! the store [proves](proof) itself whole. A row that does not open is damage: it is mended from its
//! second copy or if one bit is wrong, and otherwise noted, so that the caller can go on without it.
//!
//! Its methods come in layers, each of which uses only those before it: [`access`], [`mending`], [`rows`],
//! those for the store's own rows, [`opening`], [`rekey`], and last [`backup`] and [`salvage`]. Only
//! [`opening`] and [`salvage`] know of [`migrations`], which know only the file.

mod access;
pub mod backup;
#[cfg(test)]
pub mod bad_disk;
mod copying;
mod file;
pub mod folder;
mod index;
pub mod keyholders;
mod lineage;
mod mark;
mod mending;
mod migrations;
mod opening;
mod proof;
mod put_back;
mod rekey;
mod rows;
mod salvage;
mod sealed;
mod slots;
mod spares;
pub mod staging;
mod stamp;
mod table;
mod tags;
mod tally;
mod vault;
mod witness;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rusqlite::Connection;

use crate::error::{Error, Result};
pub(crate) use rows::unless_damaged;
pub(crate) use sealed::SealedRows;
pub use slots::Recipient;
pub use stamp::{Stamp, Stamps};
pub(crate) use table::{Row, Table, row};
pub use vault::Lock;
use vault::Vault;

pub(crate) struct Store {
    db: Connection,
    fault: RefCell<Option<Error>>,
    /// While a transaction is open: SQLite's count of changes before it, or what has spoilt it.
    open: RefCell<Option<Result<u64>>>,
    /// What can be read may not outlast a power cut.
    is_unsynced: Cell<bool>,
    syncs_witness: Cell<bool>,
    commits: Cell<u64>,
    write_failure: RefCell<Option<Error>>,
    watchers: copying::Watchers,
    path: PathBuf,
    vault: Arc<Vault>,
    lineage: lineage::Lineage,
    /// Of a change of key that may or may not have been committed.
    unsettled: Option<lineage::NewKey>,
    witness: OnceCell<witness::Witness>,
    /// The places of rows that were wanted, and were missing or did not open.
    damaged: RefCell<BTreeSet<i64>>,
    mended: Cell<u64>,
    /// The places of rows that are mended at each read, and have yet to be written.
    to_mend: RefCell<BTreeSet<i64>>,
    proof: RefCell<proof::Proof>,
    /// Only while the agent runs.
    stamps: Option<Arc<Stamps>>,
}

impl Store {
    fn as_it_is(db: Connection, path: &Path, vault: Arc<Vault>) -> Self {
        Self {
            db,
            fault: Default::default(),
            open: Default::default(),
            is_unsynced: Default::default(),
            syncs_witness: Default::default(),
            commits: Default::default(),
            write_failure: Default::default(),
            watchers: Default::default(),
            path: path.into(),
            vault,
            lineage: Default::default(),
            unsettled: None,
            witness: OnceCell::new(),
            damaged: RefCell::default(),
            mended: Cell::new(0),
            to_mend: RefCell::default(),
            proof: RefCell::default(),
            stamps: None,
        }
    }
}
