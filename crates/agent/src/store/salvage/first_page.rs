//! The page of the header and the schema, of which the file has no second copy.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rusqlite::Connection;
use tempfile::NamedTempFile;

use crate::error::{Error, Result};
use crate::store::file::sound_table;
use crate::store::opening::{ONE_SCHEMA, check_first_page};
use crate::store::vault::Vault;
use crate::store::{Store, file, spares, staging};

/// The file as it is, or a copy with a new first page. A wrong header can make all others seem broken.
pub(super) fn most_readable(path: &Path) -> Result<(Connection, Option<NamedTempFile>)> {
    let as_it_is = match file::connect(path).and_then(|db| check_first_page(&db).map(|()| db)) {
        Ok(db) if sound_table(&db).is_some() => return Ok((db, None)),
        Err(error @ Error::AlreadyRunning) => return Err(error),
        doubtful => doubtful,
    };
    let copy = with_new_first_page(path)?;
    let db = file::connect(copy.path())?;
    let is_better = as_it_is.is_err() || sound_table(&db).is_some();
    match spares::format(&db).filter(|it| is_better && ONE_SCHEMA.contains(it)) {
        Some(format) => {
            db.pragma_update(None, "user_version", format)?;
            Ok((db, Some(copy)))
        }
        None => Ok((as_it_is?, None)),
    }
}

/// A copy of the file with the first page of an empty store. Every store's tables begin on the same
/// pages, once it has been compacted.
fn with_new_first_page(path: &Path) -> Result<NamedTempFile> {
    let copy = staging::stage(&path.with_file_name("."))?;
    let (db, vault) = (file::connect(copy.path())?, Vault::generate().into());
    Store::with_key(db, copy.path(), vault, &[])?.compact()?;
    let (old, mut page) = (File::open(path)?, [0; 4096]);
    copy.as_file().read_exact_at(&mut page, 0)?;
    // sqlite.org/fileformat2.html: with no count of pages the file's length is used.
    page[28..32].fill(0);
    let _counter_lost = old.read_exact_at(&mut page[68..72], 68);
    copy.as_file().write_all_at(&page, 0)?;
    for at in (4096..old.metadata()?.len()).step_by(page.len()) {
        if old.read_exact_at(&mut page, at).is_err() {
            page.fill(0);
        }
        copy.as_file().write_all_at(&page, at)?;
    }
    Ok(copy)
}
