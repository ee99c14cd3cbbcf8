//! A sign, which outlasts a crash, that alerts were offered before the store had who may have them.
//!
//! A full disk must not stop an accepted alert, and takes no write. But a file can be deleted from it.
//! So an empty file says that the store is ahead of the offers, and without it nobody is ruled out.

use std::fs::File;
use std::io::ErrorKind;

use crate::error::Result;
use crate::store::Store;

const SIGN: &str = "written-ahead";

#[derive(Default)]
pub struct Behind {
    /// The sign was missing at the start, and the open alerts have yet to be doubted.
    pub at_start: bool,
    is_missing: bool,
}

impl Behind {
    pub(super) fn load(store: &Store) -> Self {
        let is_missing = !store.folder().join(SIGN).exists();
        Self {
            at_start: is_missing,
            is_missing,
        }
    }

    /// All that memory knows is on disk. If this fails, the next flush tries again.
    pub(super) fn handle_flush(&mut self, store: &Store) {
        if self.is_missing && !self.at_start {
            self.is_missing = File::create(store.folder().join(SIGN)).is_err();
        }
    }

    /// Memory knows more than the disk will take.
    pub(super) fn remove_sign(&mut self, store: &Store) -> Result<()> {
        if self.is_missing {
            return Ok(());
        }
        let folder = store.folder();
        match std::fs::remove_file(folder.join(SIGN)) {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
            _ => self.is_missing = true,
        }
        // Without this only a power cut could bring the sign back, so it does not hold the alert.
        let _unsynced = File::open(folder).and_then(|it| it.sync_all());
        Ok(())
    }
}
