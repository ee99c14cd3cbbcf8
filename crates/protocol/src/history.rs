//! Every version of one federation's directory.
//!
//! Versions are only ever added. In any round the highest one that has been activated is in force, so
//! a later version can take effect before an earlier one and make it void. Those who have not heard
//! of it disagree about what is in force, so nothing about a certified page may depend on that: the
//! version that the page names decides.

mod changes;
mod retention;

use std::sync::{Arc, OnceLock};

use bytes::Bytes;

use crate::signed::Signatures;
use crate::{
    Directory, DirectoryError, PageNumber, RelayEntry, RelayId, Repair, Round, Shard, Signature,
    SignedDirectory,
};

/// So many of the latest versions keep their files and indexes in memory.
const UNSHRUNK: usize = 4;

/// Versions 1 to the latest, without gaps. Cloning copies no directory.
#[derive(Clone, Debug)]
pub struct Directories {
    versions: Vec<SignedDirectory>,
    /// For each, the encoded changes that lead to it, once they have been needed.
    changes: Vec<Arc<OnceLock<Option<Bytes>>>>,
    most_channels: u16,
}

/// Why a page cannot be checked against the version that it names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NamingError {
    #[error("it names directory version {0}, which is not here")]
    Unknown(u32),
    #[error("it names directory version {0}, whose relays may no longer certify pages")]
    Closed(u32),
}

impl Directories {
    /// Trusts the federation key of `first`, which must be version 1.
    pub fn new(first: SignedDirectory) -> Result<Self, DirectoryError> {
        match first.version {
            1 => Ok(Self {
                most_channels: channels(&first),
                versions: vec![first],
                changes: vec![Arc::default()],
            }),
            _ => Err(DirectoryError::Missing(1)),
        }
    }

    /// Versions from 1 on, as they are parsed.
    pub fn from_versions(
        versions: impl IntoIterator<Item = Result<SignedDirectory, DirectoryError>>,
    ) -> Result<Self, DirectoryError> {
        let mut versions = versions.into_iter();
        let mut directories = Self::new(versions.next().ok_or(DirectoryError::Missing(1))??)?;
        for version in versions {
            directories.add(version?)?;
        }
        Ok(directories)
    }

    /// Reads a file that anyone may have sent. None of its JSON is parsed unless the federation
    /// signed it. Pass the result to [`Self::add`].
    pub fn verify(&self, file: Bytes) -> Result<SignedDirectory, DirectoryError> {
        let known = Signatures::claimed_by(&file).and_then(|it| self.signed_with(it));
        if let Some(known) = known.filter(|known| known.file() == file) {
            return Ok(known.clone());
        }
        let keys = self.latest().keys();
        let may_sign = Vec::from_iter([keys.signing].into_iter().chain(keys.recovery));
        let mut next = match SignedDirectory::parse_signed_by(file.clone(), &may_sign) {
            // The key before may have signed a rival to the latest version, and has no other say.
            Err(DirectoryError::NotSigned) if keys.signed_by != keys.signing => {
                SignedDirectory::parse_signed_by(file, &[keys.signed_by]).map_err(|error| {
                    match error {
                        DirectoryError::LaterFormat(_) => DirectoryError::NotSigned,
                        error => error,
                    }
                })
            }
            parsed => parsed,
        }?;
        next.share_with(self.latest());
        Ok(next)
    }

    fn signed_with(&self, whole: Signature) -> Option<&SignedDirectory> {
        self.iter().rfind(|it| it.signatures.whole() == Some(whole))
    }

    /// Adds the next version. `false` if it was already here.
    pub fn add(&mut self, mut next: SignedDirectory) -> Result<bool, DirectoryError> {
        let latest = self.latest();
        if next.federation != latest.federation {
            return Err(DirectoryError::OtherFederation);
        }
        match self.version(next.version) {
            Some(known) if known.agrees_with(&next) => return Ok(false),
            Some(_) => return Err(DirectoryError::Conflict(next.version)),
            None if next.version - 1 > latest.version => {
                return Err(DirectoryError::Missing(latest.version + 1));
            }
            None => self.check_next(&next)?,
        }
        next.share_with(self.latest());
        self.most_channels = self.most_channels.max(channels(&next));
        self.versions.push(next);
        self.changes.push(Arc::default());
        if let Some(old) = self.versions.iter_mut().nth_back(UNSHRUNK) {
            old.shrink();
        }
        Ok(true)
    }

    /// Takes the versions of a folder that the administrator has handed over. If it is a longer rival,
    /// ours were set aside and their changes made again, so they give way, unless one changed a key:
    /// an old key can sign a rival to that. Returns the first version that is new.
    pub fn take_handed(&mut self, given: &Self) -> Result<u32, DirectoryError> {
        let pairs = self.iter().zip(given.iter());
        let shared = pairs.take_while(|(a, b)| a.id() == b.id()).count();
        let keys = |it: &SignedDirectory| (it.keys().signing, it.keys().recovery);
        if shared > 0
            && given.versions.len() > self.versions.len()
            && (self.versions[shared..].iter())
                .all(|it| keys(it) == keys(&self.versions[shared - 1]))
        {
            self.versions.truncate(shared);
            self.changes.truncate(shared);
        }
        let first = self.latest().version + 1;
        (given.iter()).try_for_each(|version| self.add(version.clone()).map(drop))?;
        Ok(first)
    }

    fn check_next(&self, next: &Directory) -> Result<(), DirectoryError> {
        let (before, keys) = (self.latest().keys(), next.keys());
        let recovers = Some(keys.signed_by) == before.recovery;
        if keys.signed_by != before.signing && !recovers {
            return Err(DirectoryError::NotSigned);
        }
        if next.previous.is_some_and(|id| id != self.latest().id()) {
            return Err(DirectoryError::OtherHistory(next.version));
        }
        let replaced = self.at(next.activation);
        let rekeyed = |relay: &RelayEntry| {
            let was = replaced.relay(relay.id);
            was.is_some_and(|was| was.card.signing != relay.card.signing)
        };
        let mut shards = replaced.shards.iter().zip(&next.shards);
        let broken = if next.activation <= self.versions[0].activation {
            "a version must take effect after the first"
        } else if next.settings.fixed() != replaced.settings.fixed() {
            "buckets, shards and the round cannot change"
        } else if next.relays.iter().any(rekeyed) {
            "a relay with new keys needs a new id"
        } else if recovers {
            // It may have to undo any number of a thief's steps.
            return Ok(());
        } else if before.recovery.is_some() && keys.recovery != before.recovery {
            "only the recovery key can replace itself"
        } else if !shards.all(|(was, is)| is_one_step(was, is)) {
            "a version may replace one replica of each shard, or add or drop up to two"
        } else {
            return Ok(());
        };
        Err(DirectoryError::Invalid(broken))
    }

    /// The newest version, which may not be in force yet.
    pub fn latest(&self) -> &SignedDirectory {
        self.versions.last().expect("there is always version 1")
    }

    /// Those of the widest layout that there has been.
    pub fn most_channels(&self) -> u16 {
        self.most_channels
    }

    /// The version that a page or receipt of `round` names, which decides everything about it.
    pub fn named(&self, version: u32, round: Round) -> Result<&SignedDirectory, NamingError> {
        let named = self.version(version).ok_or(NamingError::Unknown(version))?;
        match self.at(round).oldest_named > Some(version) {
            true => Err(NamingError::Closed(version)),
            false => Ok(named),
        }
    }

    /// The same for one that is certified. A repair fixes the pages before it, whose rounds may lie far
    /// ahead, so only what was closed by then is closed to them.
    pub fn named_in(
        &self,
        shard: Shard,
        version: u32,
        round: Round,
    ) -> Result<&SignedDirectory, NamingError> {
        let later = self.repairs(shard).filter(|(by, _)| by.version > version);
        let repaired = later.map(|(by, _)| Round(by.activation.0.saturating_sub(1)));
        self.named(version, repaired.fold(round, Round::min))
    }

    /// The shard's repairs, oldest first, each with the version that made it.
    pub fn repairs(
        &self,
        shard: Shard,
    ) -> impl DoubleEndedIterator<Item = (&SignedDirectory, &Repair)> {
        self.iter().filter_map(move |directory| {
            Some((
                directory,
                directory.repairs.iter().find(|it| it.shard == shard)?,
            ))
        })
    }

    /// Whether a repair has made void the page or receipt with this number that names this version.
    pub fn is_void(&self, shard: Shard, number: PageNumber, named: u32) -> bool {
        (self.repairs(shard)).any(|(by, repair)| by.version > named && number >= repair.page)
    }

    pub fn version(&self, version: u32) -> Option<&SignedDirectory> {
        self.versions.get((version as usize).checked_sub(1)?)
    }

    /// The version in force in `round`.
    pub fn at(&self, round: Round) -> &SignedDirectory {
        let activated = self.iter().rfind(|known| known.activation <= round);
        activated.unwrap_or(&self.versions[0])
    }

    pub fn at_time(&self, unix_ms: u64) -> &SignedDirectory {
        self.at(self.latest().settings.round_at(unix_ms))
    }

    /// The version in force, and then those that will be, in that order. None is void.
    pub fn current_and_coming(
        &self,
        unix_ms: u64,
    ) -> impl DoubleEndedIterator<Item = &SignedDirectory> + Clone {
        let current = self.at_time(unix_ms);
        let later = self.versions[current.version as usize..].iter();
        let coming = later.filter(|it| self.at(it.activation).version == it.version);
        [current].into_iter().chain(coming)
    }

    pub fn iter(
        &self,
    ) -> impl DoubleEndedIterator<Item = &SignedDirectory> + ExactSizeIterator + Clone {
        self.versions.iter()
    }
}

fn channels(directory: &Directory) -> u16 {
    (directory.layout.as_ref()).map_or(0, |_| directory.settings.pace)
}

fn is_one_step(was: &[RelayId], is: &[RelayId]) -> bool {
    let joined = is.iter().filter(|relay| !was.contains(relay)).count();
    let left = was.iter().filter(|relay| !is.contains(relay)).count();
    matches!((joined, left), (1, 1) | (0..=2, 0) | (0, 0..=2))
}
