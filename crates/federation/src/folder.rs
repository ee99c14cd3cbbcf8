//! The administrator's files: the signing key and the signed directories.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use lantern_protocol::{Directories, DirectoryStore, Identity, Pass, PublicKey, files};

use crate::error::Error;
use crate::survey::Reached;

pub struct Folder(PathBuf);

impl Folder {
    pub fn new(path: PathBuf) -> Self {
        Self(path)
    }

    /// Makes the signing key.
    pub fn init(&self) -> Result<PublicKey, Error> {
        match self.key_path().exists() {
            true => Err(Error::HasKey(self.key_path())),
            false => Ok(new_key(&self.key_path())?.public_key()),
        }
    }

    /// Held from reading the versions to writing the next, so that two commands sign no rivals.
    pub(crate) fn lock(&self) -> Result<File, Error> {
        let lock = || {
            fs::create_dir_all(&self.0)?;
            let folder = File::open(&self.0)?;
            folder.lock().map(|()| folder)
        };
        lock().map_err(self.failed())
    }

    pub(crate) fn key(&self) -> Result<Identity, Error> {
        Identity::load(&self.key_path()).map_err(|error| Error::NoKey(self.key_path(), error))
    }

    /// The key that the directory asks for. A rotation that was cut short, or that the relays never
    /// took, has left it under its own name.
    pub(crate) fn signing_key(&self, wanted: PublicKey) -> Result<Identity, Error> {
        if let Ok(key) = Identity::load(&self.spare_path(wanted)) {
            self.make_current(&key).map_err(self.failed())?;
        }
        match Identity::load(&self.key_path()) {
            Ok(key) if key.public_key() == wanted => Ok(key),
            Ok(_) => Err(Error::KeyReplaced(self.key_path(), wanted)),
            Err(error) => Err(Error::KeyLost(self.key_path(), error)),
        }
    }

    /// A key that becomes `federation.key` once a version names it.
    pub(crate) fn spare_key(&self) -> Result<Identity, Error> {
        let key = Identity::generate(&mut rand::rng());
        (key.save(&self.spare_path(key.public_key()))).map_err(self.failed())?;
        Ok(key)
    }

    fn make_current(&self, key: &Identity) -> io::Result<()> {
        if let Ok(old) = self.key() {
            fs::rename(self.key_path(), self.spare_path(old.public_key()))?;
        }
        fs::rename(self.spare_path(key.public_key()), self.key_path())?;
        File::open(&self.0)?.sync_all()
    }

    /// From the signing key, or from the file that is carried to a machine without it.
    pub fn pass(&self) -> Option<Pass> {
        let stored = || {
            fs::read_to_string(self.pass_path())
                .ok()?
                .trim()
                .parse()
                .ok()
        };
        self.key().ok().map(|key| Pass::new(&key)).or_else(stored)
    }

    pub(crate) fn store_pass(&self, key: &Identity) -> Result<(), Error> {
        let line = format!("{}\n", Pass::new(key));
        files::replace(&self.pass_path(), line.as_bytes()).map_err(self.failed())
    }

    pub(crate) fn reached(&self) -> Option<Reached> {
        serde_json::from_slice(&fs::read(self.reached_path()).ok()?).ok()
    }

    /// The first note of a version is the best, since it has the earliest round.
    pub(crate) fn store_reached(&self, reached: &Reached) -> io::Result<()> {
        match self.reached().is_some_and(|it| it.id == reached.id) {
            true => Ok(()),
            false => files::replace(&self.reached_path(), &serde_json::to_vec(reached)?),
        }
    }

    pub fn directories(&self) -> Result<Directories, Error> {
        self.store().load().map_err(Error::NoDirectories)
    }

    /// Makes the files from version `first` on those of `directories`, and sets others aside.
    ///
    /// Loading stops at the first gap, so `first` goes last: after a crash there are all or none.
    pub(crate) fn store_from(&self, first: u32, directories: &Directories) -> Result<(), Error> {
        self.set_aside_from(first).map_err(self.failed())?;
        for directory in directories.iter().skip(first as usize - 1).rev() {
            self.store().save(directory)?;
            make_public(&self.path(directory.version)).map_err(self.failed())?;
        }
        Ok(())
    }

    /// Writes those that are missing or differ. Without one, a new phone fetches whole files.
    ///
    /// She takes back an unpublished version by deleting its file, so no run may have such a version.
    pub fn store_runs(&self, published: &Directories) -> Result<(), Error> {
        for first in 2..=published.latest().version {
            let path = self.store().run_path(first);
            if let Some(run) = published.run_from(first)
                && !fs::read(&path).is_ok_and(|it| it == run)
            {
                let written = files::replace(&path, &run).and_then(|()| make_public(&path));
                written.map_err(self.failed())?;
            }
        }
        Ok(())
    }

    /// Sets aside every version after these.
    pub fn set_aside_after(&self, kept: &Directories) -> Result<(), Error> {
        self.store_from(kept.latest().version + 1, kept)
    }

    fn set_aside_from(&self, first: u32) -> io::Result<()> {
        let (mut present, mut runs) = (Vec::new(), Vec::new());
        for file in fs::read_dir(self.0.join("directories"))
            .into_iter()
            .flatten()
        {
            let path = file?.path();
            let name = path.file_name().and_then(|it| it.to_str()?.split_once('.'));
            match name.map(|(number, kind)| (number.parse::<u32>(), kind)) {
                Some((Ok(version), "directory")) if version >= first => present.push(version),
                Some((Ok(from), "changes")) if Directories::run_span(from).end > first => {
                    runs.push(path);
                }
                _ => {}
            }
        }
        if !present.is_empty() {
            runs.iter().try_for_each(fs::remove_file)?;
        }
        present.sort_unstable();
        for version in present {
            let aside = self.0.join(format!("set-aside/{version}.directory"));
            files::replace(&aside, &fs::read(self.path(version))?)?;
            fs::remove_file(self.path(version))?;
        }
        Ok(())
    }

    fn failed(&self) -> impl Fn(io::Error) -> Error {
        |error| Error::File(self.0.clone(), error)
    }

    pub fn path(&self, version: u32) -> PathBuf {
        self.store().path(version)
    }

    pub fn key_path(&self) -> PathBuf {
        self.0.join("federation.key")
    }

    fn reached_path(&self) -> PathBuf {
        self.0.join("reached.json")
    }

    fn pass_path(&self) -> PathBuf {
        self.0.join("status.pass")
    }

    fn spare_path(&self, key: PublicKey) -> PathBuf {
        self.0.join(format!("{key}.key"))
    }

    fn store(&self) -> DirectoryStore {
        DirectoryStore::new(self.0.join("directories"))
    }
}

/// A copy made with sudo must still be readable by the relay's user. FAT has no modes to set.
fn make_public(path: &Path) -> io::Result<()> {
    use io::ErrorKind::{PermissionDenied, Unsupported};
    match fs::set_permissions(path, Permissions::from_mode(0o644)) {
        Err(error) if matches!(error.kind(), PermissionDenied | Unsupported) => Ok(()),
        outcome => outcome,
    }
}

/// Makes a key in a file that must not exist.
pub fn new_key(path: &Path) -> Result<Identity, Error> {
    let key = Identity::generate(&mut rand::rng());
    let saved = key.save(path).map(|()| key);
    saved.map_err(|error| Error::File(path.into(), error))
}
