//! The latest round that a shard has had, which its log forgets when it goes back.
//!
//! No version of the directory may be closed before that round, or pages that name it would stop verifying.

use std::path::{Path, PathBuf};

use lantern_protocol::{Round, files};

pub(crate) struct LatestRound {
    file: PathBuf,
    latest: Option<Round>,
    saved: Option<Round>,
}

impl LatestRound {
    pub fn in_folder(dir: &Path) -> Self {
        let file = dir.join("ahead");
        let bytes = std::fs::read(&file).unwrap_or_default();
        let saved = postcard::from_bytes(&bytes).unwrap_or_default();
        Self {
            file,
            latest: saved,
            saved,
        }
    }

    /// Only the `archived` pages tell a replica that was away, or is new. A write that fails is tried again at the next call.
    pub fn with(&mut self, last: Option<Round>, archived: Option<Round>) -> Option<Round> {
        self.latest = self.latest.max(last).max(archived);
        if self.latest > last.max(self.saved)
            && files::replace(&self.file, &crate::encoding::encode(&self.latest)).is_ok()
        {
            self.saved = self.latest;
        }
        self.latest
    }
}
