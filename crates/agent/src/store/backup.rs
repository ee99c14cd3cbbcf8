//! Backups: a checked copy of the database, and then a trailer that vouches for every byte of it.
//!
//! The trailer is the time, a SHA-256 of all before it, a keyed hash of that, and a label. The
//! plain hash tells damage from a wrong passphrase. Releases 0.1 and 0.2 wrote no trailer.

use std::fs::{File, OpenOptions};
use std::io::{self, Read, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use sha2::{Digest, Sha256};
use tempfile::{NamedTempFile, TempPath};

use super::copying::Copy;
use super::slots::SLOT_BYTES;
use super::tally::Tally;
use super::vault::Vault;
use super::{Lock, Store, file, staging};
use crate::error::{Error, Refusal, Result};

const LABEL: &[u8; 16] = b"lantern backup 2";
const TRAILER_BYTES: usize = 8 + 32 + 32 + LABEL.len();
const DAMAGED: Error = Error::BadBackup("it is damaged; use another");
const NOT_A_BACKUP: Error = Error::BadBackup(
    "it is cut short, or is not a backup; a copy of agent.db will not do, but `lantern org backup` \
     makes one from a whole folder",
);

/// A consistent copy of the database, which can be made into a backup on another thread.
pub struct Snapshot {
    place: Place,
    /// It may hold pieces of rows that were erased while it was made.
    needs_compaction: bool,
    vault: Arc<Vault>,
    tally: Tally,
}

/// A snapshot that is being made.
pub struct Copying {
    begun: Option<Box<(Copy, Place)>>,
    /// If the store's own disk takes no copy, memory may, or the folder for temporary files.
    other_folders: Vec<PathBuf>,
    first_error: Option<Error>,
}

struct Place {
    copy: NamedTempFile,
    /// SQLite leaves it behind on a full disk.
    _journal: TempPath,
    /// In a folder that others share, what keeps the copy from their sweeps.
    _locked: Option<NamedTempFile>,
}

impl Default for Copying {
    fn default() -> Self {
        Self {
            begun: None,
            other_folders: vec![std::env::temp_dir(), "/dev/shm".into()],
            first_error: None,
        }
    }
}

struct Trailer {
    made_ms: u64,
    digest: [u8; 32],
    tag: [u8; 32],
}

impl Store {
    /// All at once, for a store that nothing else waits for.
    pub fn snapshot(&self) -> Result<Snapshot> {
        let mut copying = Copying::default();
        loop {
            if let Some(snapshot) = self.copy_slice(&mut copying)? {
                return Ok(snapshot);
            }
        }
    }

    /// The last slice gives the store as it is at that moment.
    pub fn copy_slice(&self, copying: &mut Copying) -> Result<Option<Snapshot>> {
        let outcome = self.try_slice(copying).or_else(|error| {
            let first = copying.first_error.get_or_insert(error);
            match copying.other_folders.is_empty() {
                true => Err(first.clone()),
                false => Ok(None),
            }
        });
        self.forget_dropped_copies();
        outcome
    }

    /// Until then, every write is noted for them.
    pub fn forget_dropped_copies(&self) {
        let _left_until_the_next_start = self.watchers.sweep(&self.db);
    }

    fn try_slice(&self, copying: &mut Copying) -> Result<Option<Snapshot>> {
        let (mut copy, place) = match copying.begun.take() {
            Some(begun) => *begun,
            None => {
                let folder = copying
                    .other_folders
                    .pop_if(|_| copying.first_error.is_some());
                let place = self.place_in(folder)?;
                (
                    Copy::begin(&self.db, &self.watchers, place.copy.path())?,
                    place,
                )
            }
        };
        self.read_tally()?;
        if !copy.step(&self.db)? {
            copying.begun = Some((copy, place).into());
            return Ok(None);
        }
        Ok(Some(Snapshot {
            place,
            needs_compaction: copy.has_replaced_rows(),
            vault: self.vault.clone(),
            tally: self.proof.borrow().tally.clone(),
        }))
    }

    /// In the store's own folder, or a shared one.
    fn place_in(&self, shared: Option<PathBuf>) -> Result<Place> {
        shared.as_deref().inspect(|it| staging::sweep(it));
        let locked = shared.map(|it| staging::stage_locked(&it)).transpose()?;
        let copy = staging::stage_beside(locked.as_ref().map_or(&self.path, |it| it.path()))?;
        let mut journal = copy.path().as_os_str().to_owned();
        journal.push("-journal");
        Ok(Place {
            copy,
            _journal: TempPath::try_from_path(journal)?,
            _locked: locked,
        })
    }

    /// Gives `work` a copy of the store of `dir`, which is made in `folder` and then deleted.
    /// Opening may have to undo a commit or migrate, so it too needs a disk that can be written.
    pub fn with_copy<T>(
        dir: &Path,
        folder: &Path,
        lock: &Lock,
        work: impl FnOnce(Self) -> Result<T>,
    ) -> Result<T> {
        if let Err(error @ Error::AlreadyRunning) = Self::check_free(dir) {
            return Err(error);
        }
        let failed = |reason: &str| {
            let folder = folder.display();
            Error::Storage(format!(
                "working on a copy in {folder} failed too: {reason}"
            ))
        };
        let copy = file::copy(dir, folder).map_err(Error::from);
        match copy.and_then(|(copy, _side_files)| work(Self::open_file(&copy, lock)?)) {
            Err(Error::Refused(Refusal::DiskFull)) => Err(failed(
                "that disk needs room for up to four times the size of agent.db",
            )),
            Err(Error::Storage(reason)) => Err(failed(&reason)),
            outcome => outcome,
        }
    }

    /// Makes a store in `dir` that holds exactly the backup, and what `adjust` then writes. It is
    /// told when the backup was made, if the backup says. Any failure leaves nothing there.
    pub fn restore<T>(
        backup: &Path,
        dir: &Path,
        lock: &Lock,
        rekey: bool,
        adjust: impl FnOnce(&Self, Option<u64>) -> Result<T>,
    ) -> Result<T> {
        let restored = file::install(dir, |path| {
            let trailer = unpack(backup, path)?;
            let store = Self::open_file(path, lock)?;
            let is_forged = |it: &Trailer| it.tag != store.vault.tag("backup", &it.digest);
            store.check_structure()?;
            if trailer.as_ref().is_some_and(is_forged) || !store.ruined_places()?.is_empty() {
                return Err(DAMAGED);
            }
            store.reconcile()?;
            store.suspend_deputies()?;
            let rekey = rekey || store.keyholders()?.is_key_due;
            let store = if rekey { store.rekey(lock)? } else { store };
            store.transaction(|| adjust(&store, trailer.map(|it| it.made_ms)))
        });
        restored.map_err(|error| match error {
            Error::Damaged(_) | Error::Unreadable => DAMAGED,
            error => error,
        })
    }
}

#[cfg(test)]
impl Store {
    pub fn triggers_of_copies(&self) -> u32 {
        let sql = "SELECT count(*) FROM temp.sqlite_schema WHERE type = 'trigger'";
        self.db.query_row(sql, [], |row| row.get(0)).unwrap()
    }
}

impl Snapshot {
    /// The backup, in a file that has no name. Fails if it could not be restored.
    pub fn into_backup(self, made_ms: u64) -> Result<File> {
        let path = self.place.copy.path();
        let copy = Store::as_it_is(file::connect(path)?, path, self.vault.clone());
        // The file may have lost a commit since the store last read it.
        copy.proof.borrow_mut().tally = self.tally;
        if !copy.ruined_places()?.is_empty() || !copy.has_whole_index()? || copy.has_lost_write()? {
            return Err(damage_unresolved());
        }
        // Only the owner's passphrase opens a backup.
        let sql = "UPDATE vault SET wrapped_key = substr(wrapped_key, 1, ?1)
            WHERE length(wrapped_key) > ?1";
        copy.db.execute(sql, [SLOT_BYTES as u32])?;
        if self.needs_compaction {
            copy.compact()?;
        }
        drop(copy);
        // SQLite went by its name, so this fails if that is now another file's.
        let mut file = self.place.copy.reopen()?;
        file.seek(io::SeekFrom::End(0))?;
        file.write_all(&made_ms.to_be_bytes())?;
        file.rewind()?;
        let digest = digest(&file)?;
        file.write_all(&[&digest[..], &self.vault.tag("backup", &digest), LABEL].concat())?;
        file.rewind()?;
        Ok(file)
    }
}

pub fn damage_unresolved() -> Error {
    let advice = "the store is damaged; restore an older backup, or run `lantern org repair` first";
    Error::Conflict(advice.into())
}

/// When the backup in this file says that it was made.
pub fn made_ms(file: &File) -> Option<u64> {
    let mut end = [0; TRAILER_BYTES];
    let start = file.metadata().ok()?.len().checked_sub(end.len() as u64)?;
    file.read_exact_at(&mut end, start).ok()?;
    (end.ends_with(LABEL)).then(|| u64::from_be_bytes(end.as_chunks().0[0]))
}

/// Copies the database in a backup to `path`.
fn unpack(backup: &Path, path: &Path) -> Result<Option<Trailer>> {
    let mut copy = OpenOptions::new().read(true).write(true).open(path)?;
    let length = io::copy(&mut File::open(backup)?, &mut copy)?;
    let (mut header, mut end) = ([0; 100], [0; TRAILER_BYTES]);
    copy.read_exact_at(&mut header, 0).or(Err(NOT_A_BACKUP))?;
    let database_bytes = length - TRAILER_BYTES as u64;
    copy.read_exact_at(&mut end, database_bytes)?;
    if !end.ends_with(LABEL) {
        // sqlite.org/fileformat2.html. The live database of those releases had versions 2 and 2.
        let pages = u32::from_be_bytes(header.as_chunks().0[7]);
        let is_old_backup = header.starts_with(b"SQLite format 3\0\x10\0\x01\x01")
            && header[60..64] == 1u32.to_be_bytes()
            && length == u64::from(pages) * 4096;
        return is_old_backup.then_some(None).ok_or(NOT_A_BACKUP);
    }
    let (hashes, _) = end[8..].as_chunks();
    let trailer = Trailer {
        made_ms: u64::from_be_bytes(end.as_chunks().0[0]),
        digest: hashes[0],
        tag: hashes[1],
    };
    copy.rewind()?;
    if digest((&copy).take(database_bytes + 8))? != trailer.digest {
        return Err(DAMAGED);
    }
    copy.set_len(database_bytes)?;
    Ok(Some(trailer))
}

fn digest(mut bytes: impl Read) -> io::Result<[u8; 32]> {
    let (mut hash, mut buffer) = (Sha256::new(), vec![0; 1 << 16]);
    loop {
        match bytes.read(&mut buffer)? {
            0 => return Ok(hash.finalize().into()),
            length => hash.update(&buffer[..length]),
        }
    }
}
