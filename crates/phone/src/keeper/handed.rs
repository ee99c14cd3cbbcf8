//! Versions of the directory that came by hand.
//!
//! One may never be published, and its number go to another. A page names only the number, so the phone
//! would check alerts against the wrong keys. Such a version is therefore *unconfirmed* until a relay has
//! served the same, and it gives way to the relays' own.

use lantern_protocol::{Directories, DirectoryError, SignedDirectory};
use serde::{Deserialize, Serialize};

use crate::chain::versions_before;
use crate::error::Error;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Handed {
    /// The first version that no relay has been seen to have.
    pub(super) unconfirmed: Option<u32>,
    /// Relays have another in the place of one that cannot give way, since it changed a key.
    pub(super) is_disputed: bool,
}

impl Handed {
    /// For a phone that cannot tell where its versions came from.
    pub fn doubt(&mut self, directories: &Directories) {
        self.unconfirmed = directories.version(2).map(|it| it.version);
    }

    /// `ours` with all of `newer`. If those are a longer rival to the phone's, they take their place.
    pub fn take(&mut self, ours: &Directories, newer: &Directories) -> Result<Directories, Error> {
        let rivals = (ours.iter().zip(newer.iter())).filter(|(ours, it)| ours.id() != it.id());
        let rival = rivals.map(|it| it.0.version).min();
        // A change of keys gives way neither to relays alone nor to a folder alone, but it does to both.
        let overruled = rival.filter(|it| self.is_disputed && !self.is_confirmed(*it));
        let mut directories = match overruled {
            Some(version) => versions_before(ours, version)?,
            None => ours.clone(),
        };
        directories.take_handed(newer)?;
        self.is_disputed &= overruled.is_none();
        Ok(directories)
    }

    /// For a change that no report of the next version made. Returns the first version that it replaced.
    pub fn note(&mut self, before: &Directories, now: &Directories) -> Option<u32> {
        let pairs = before.iter().zip(now.iter());
        let first = pairs.take_while(|(was, is)| was.id() == is.id()).count() as u32 + 1;
        if first <= now.latest().version {
            self.unconfirmed = Some(self.unconfirmed.unwrap_or(first).min(first));
        }
        (first <= before.latest().version).then_some(first)
    }

    /// Returns whether that changes anything.
    pub fn confirm(&mut self, ours: &Directories, version: u32) -> bool {
        let is_news = !self.is_confirmed(version);
        if is_news {
            self.unconfirmed = ours.version(version + 1).map(|it| it.version);
        }
        std::mem::take(&mut self.is_disputed) || is_news
    }

    pub fn is_confirmed(&self, version: u32) -> bool {
        self.unconfirmed.is_none_or(|first| version < first)
    }
}

/// `ours` with the relays' version in the place of the phone's and of any after that. `None` if those cannot give way.
pub(super) fn set_aside(
    ours: &Directories,
    rival: SignedDirectory,
) -> Result<Option<Directories>, DirectoryError> {
    let mut directories = versions_before(ours, rival.version)?;
    let keys = |it: &SignedDirectory| (it.keys().signing, it.keys().recovery);
    // Whoever has stolen a key can sign a rival to the version that replaced it.
    if keys(directories.latest()) != keys(ours.latest()) {
        return Ok(None);
    }
    directories.add(rival).map(|_| Some(directories))
}
