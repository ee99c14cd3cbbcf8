//! The folder in which a relay keeps its key, the directory's versions and its logs.

use std::fs::{File, TryLockError};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use lantern_protocol::clock::now_ms;
use lantern_protocol::founding::{Request, Role};
use lantern_protocol::{
    Directories, DirectoryStore, Identity, PublicKey, RelayEntry, Shard, SignedDirectory, files,
    fresh,
};
use rustix::fs::{Access, access};

use crate::Error;

#[derive(Clone, Debug)]
pub struct Home(PathBuf);

impl Home {
    pub fn new(folder: impl Into<PathBuf>) -> Self {
        Self(folder.into())
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Makes the relay's key, unless it has one, and writes a signed request to be listed. Returns
    /// the key and the request's path.
    pub fn init(&self, role: Role) -> Result<(PublicKey, PathBuf), Error> {
        if !self.identity_path().exists() {
            self.save_identity(&Identity::generate(&mut fresh::rng()))?;
        }
        let identity = self.identity()?;
        let path = self.0.join("request.json");
        let request = Request::new(role, &identity).to_file();
        match files::replace(&path, request.as_bytes()) {
            Ok(()) => Ok((identity.public_key(), path)),
            Err(error) => Err(Error::File(path, error)),
        }
    }

    /// Copies the key and the directories, to back them up or to restore them. Logs are left out on
    /// purpose: the other replicas have them, and newer.
    pub fn copy_identity_to(&self, other: &Home) -> Result<(), Error> {
        let (identity, directories) = (self.identity()?, self.directories()?);
        if !other.identity_path().exists() {
            other.save_identity(&identity)?;
        }
        if other.identity()?.public_key() != identity.public_key() {
            return Err(Error::OtherIdentity(other.0.clone()));
        }
        let store = other.store();
        let first = directories.version(1).map(SignedDirectory::id);
        if SignedDirectory::read(&store.path(1)).is_ok_and(|theirs| Some(theirs.id()) != first) {
            return Err(Error::OtherFederation(other.0.clone()));
        }
        other.check_logs(&directories)?;
        Ok(directories.iter().try_for_each(|each| store.save(each))?)
    }

    /// The directories on disk, and this relay's entry in them.
    pub fn listing(&self) -> Result<(Directories, RelayEntry), Error> {
        let identity = self.identity()?;
        let directories = self.directories()?;
        let entry = listed(&directories, &identity)?.clone();
        Ok((directories, entry))
    }

    /// Logs that a trial left in the folder must not pass for this federation's.
    pub fn check_logs(&self, directories: &Directories) -> Result<(), Error> {
        let mut shards = directories.latest().settings.all_shards();
        shards.try_for_each(|shard| {
            lantern_replica::check_folder(&self.shard(shard), directories, shard)
                .map_err(|error| Error::Replica(shard, error))
        })
    }

    /// A relay that cannot store the next version would miss a revocation. Nothing is written to
    /// find out, since a relay with a full disk must still start and serve its pages.
    pub fn check_directories_writable(&self) -> Result<(), Error> {
        let folder = self.directories_path();
        access(&folder, Access::WRITE_OK | Access::EXEC_OK)
            .map_err(|error| Error::DirectoriesReadOnly(folder, error.into()))
    }

    /// Creates empty logs for a new federation, as its first version has them. This is a step of its
    /// own because a relay that starts without logs must assume that it lost them. It catches
    /// up in that way with the shards that have `begun`.
    pub fn found(&self, begun: &[Shard]) -> Result<(), Error> {
        let _lock = self.lock()?;
        let (directories, me) = self.listing()?;
        self.check_logs(&directories)?;
        let directory = directories.version(1).expect("there is always version 1");
        let mut logs = directory.settings.all_shards().map(|s| self.shard(s));
        if let Some(log) = logs.find(|log| log.exists()) {
            return Err(Error::AlreadyFounded(log));
        }
        if directory.relay(me.id).is_none() {
            return Err(Error::PastFounding);
        }
        let mut new = directory
            .shards_held_by(me.id)
            .filter(|it| !begun.contains(it));
        new.try_for_each(|shard| {
            lantern_replica::found(&self.shard(shard), directory, shard)
                .map_err(|error| Error::Replica(shard, error))
        })
    }

    pub(crate) fn identity(&self) -> Result<Identity, Error> {
        let path = self.identity_path();
        Identity::load(&path).map_err(|error| match error.kind() {
            ErrorKind::PermissionDenied => Error::Forbidden(path),
            _ => Error::NoIdentity(path, error),
        })
    }

    pub(crate) fn directories(&self) -> Result<Directories, Error> {
        let store = self.store();
        match store.path(1).exists() {
            true => Ok(store.load()?),
            false => Err(Error::NoDirectory(store.path(1))),
        }
    }

    pub(crate) fn store(&self) -> DirectoryStore {
        DirectoryStore::new(self.directories_path())
    }

    pub(crate) fn shard(&self, shard: Shard) -> PathBuf {
        self.data().join(format!("shard-{shard}"))
    }

    pub(crate) fn data(&self) -> PathBuf {
        self.0.join("data")
    }

    /// Two processes on one log would each vote.
    pub(crate) fn lock(&self) -> Result<File, Error> {
        let failed = |error| Error::File(self.0.clone(), error);
        let folder = File::open(&self.0).map_err(failed)?;
        match folder.try_lock() {
            Ok(()) => {
                files::sweep(&self.0);
                Ok(folder)
            }
            Err(TryLockError::WouldBlock) => Err(Error::InUse(self.0.clone())),
            Err(TryLockError::Error(error)) => Err(failed(error)),
        }
    }

    fn save_identity(&self, identity: &Identity) -> Result<(), Error> {
        let path = self.identity_path();
        identity
            .save(&path)
            .map_err(|error| Error::File(path, error))
    }

    fn directories_path(&self) -> PathBuf {
        self.0.join("directories")
    }

    pub(crate) fn identity_path(&self) -> PathBuf {
        self.0.join("identity.key")
    }
}

/// This relay's entry in the version in force, or else in the next that has one, or else in the last.
pub(crate) fn listed<'a>(
    directories: &'a Directories,
    identity: &Identity,
) -> Result<&'a RelayEntry, Error> {
    let key = identity.public_key();
    let mut versions = (directories.current_and_coming(now_ms())).chain(directories.iter().rev());
    (versions.find_map(|directory| directory.relay_with_key(&key))).ok_or(Error::NotListed)
}

#[cfg(test)]
mod tests {
    use std::fs::{self, Permissions};
    use std::os::unix::fs::PermissionsExt;

    use rustix::process::{Uid, getuid};

    use super::*;

    #[test]
    fn a_start_deletes_the_partial_files_that_a_crash_left() {
        let root = tempfile::tempdir().unwrap();
        let left = root.path().join(format!(".tmpAbCdEf{}", files::PARTIAL));
        fs::write(&left, "part").unwrap();
        Home::new(root.path()).lock().unwrap();
        assert!(!left.exists());
    }

    #[test]
    fn a_directories_folder_that_cannot_be_written_is_refused() {
        let root = tempfile::tempdir().unwrap();
        let home = Home::new(root.path());
        fs::create_dir(home.directories_path()).unwrap();
        home.check_directories_writable().unwrap();
        fs::set_permissions(home.directories_path(), Permissions::from_mode(0o555)).unwrap();
        let as_an_ordinary_user = move || {
            if getuid().is_root() {
                rustix::thread::set_thread_uid(Uid::from_raw(65534)).unwrap();
            }
            home.check_directories_writable()
        };
        let outcome = std::thread::spawn(as_an_ordinary_user).join().unwrap();
        assert!(matches!(outcome, Err(Error::DirectoriesReadOnly(..))));
    }
}
