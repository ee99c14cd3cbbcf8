//! Versions of the directory that came by hand.
//!
//! One may never be published, and its number go to another. A page names only the number, so the phone
//! would check alerts against the wrong keys. Such a version is therefore *unconfirmed* until a relay has
//! served the same, and it gives way to the relays' own.

use lantern_protocol::{Directories, DirectoryError, SignedDirectory};

use super::record::Gap;
use super::state::State;
use crate::chain::versions_before;
use crate::error::Error;

impl State {
    /// All of them, or none. If they are a longer rival to the phone's, they take their place.
    pub fn add_directories(&mut self, newer: &Directories) -> Result<(), Error> {
        let pairs = self.directories.iter().zip(newer.iter());
        let rival = (pairs
            .filter(|(ours, it)| ours.id() != it.id())
            .map(|it| it.0.version))
        .min();
        // A change of keys gives way neither to relays alone nor to a folder alone, but it does to both.
        let overruled = rival.filter(|it| self.record.is_disputed && !self.is_confirmed(*it));
        let mut directories = match overruled {
            Some(version) => versions_before(&self.directories, version)?,
            None => self.directories.clone(),
        };
        directories.take_handed(newer)?;
        self.record.is_disputed &= overruled.is_none();
        let before = std::mem::replace(&mut self.directories, directories);
        self.note_handed(&before);
        Ok(())
    }

    /// For a phone that cannot tell where its versions came from.
    pub fn doubt_directories(&mut self) {
        self.record.unconfirmed = self.directories.version(2).map(|it| it.version);
    }

    /// For when the directories have changed from `before`, and not by a report of the next version.
    pub(super) fn note_handed(&mut self, before: &Directories) {
        let pairs = before.iter().zip(self.directories.iter());
        let first = pairs.take_while(|(was, is)| was.id() == is.id()).count() as u32 + 1;
        if first <= self.directories.latest().version {
            self.record.unconfirmed = Some(self.record.unconfirmed.unwrap_or(first).min(first));
        }
        if first <= before.latest().version {
            self.progress.repaired = self.progress.repaired.min(first - 1);
            (self.window, self.run.preview, self.record.owed.unplanned) = Default::default();
            self.run.gap = Some(Gap::Found);
            self.read_all_again();
            self.checkpoint();
        }
    }

    pub(super) fn confirm(&mut self, version: u32) {
        self.unsaved |= std::mem::take(&mut self.record.is_disputed);
        if (self.record.unconfirmed.take_if(|first| *first <= version)).is_some() {
            self.record.unconfirmed = self.directories.version(version + 1).map(|it| it.version);
            self.unsaved = true;
        }
    }

    /// Puts the relays' version in the place of the phone's, and drops any that followed that.
    pub(super) fn set_aside_for(&mut self, rival: SignedDirectory) -> Result<(), DirectoryError> {
        let mut directories = versions_before(&self.directories, rival.version)?;
        let keys = |it: &SignedDirectory| (it.keys().signing, it.keys().recovery);
        // Whoever has stolen a key can sign a rival to the version that replaced it.
        if keys(directories.latest()) != keys(self.directories.latest()) {
            (self.record.is_disputed, self.unsaved) = (true, true);
            return Ok(());
        }
        directories.add(rival)?;
        let before = std::mem::replace(&mut self.directories, directories);
        self.note_handed(&before);
        self.record.unconfirmed = None;
        Ok(())
    }

    pub(super) fn is_confirmed(&self, version: u32) -> bool {
        self.record.unconfirmed.is_none_or(|first| version < first)
    }
}
