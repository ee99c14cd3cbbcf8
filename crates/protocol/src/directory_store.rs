//! Directories in files.

use std::io;
use std::path::{Path, PathBuf};

use crate::{Directories, DirectoryError, SignedDirectory, files};

/// A folder with one file for each version.
#[derive(Clone, Debug)]
pub struct DirectoryStore(PathBuf);

impl SignedDirectory {
    pub fn read(path: &Path) -> Result<Self, DirectoryError> {
        let file = std::fs::read(path).map_err(|error| DirectoryError::Io(path.into(), error))?;
        // Whatever release wrote it, a file that a power cut has left blank is damaged.
        if file.iter().all(|byte| *byte == 0) {
            let blank = io::Error::other("the file is empty; get a fresh copy");
            return Err(DirectoryError::Io(path.into(), blank));
        }
        Self::parse(file.into()).map_err(|error| in_file(path, error))
    }
}

fn in_file(path: &Path, error: DirectoryError) -> DirectoryError {
    match error {
        // The file is sound, and callers act on this one.
        DirectoryError::LaterFormat(_) => error,
        _ => DirectoryError::Io(path.into(), io::Error::other(error)),
    }
}

impl DirectoryStore {
    pub fn new(folder: impl AsRef<Path>) -> Self {
        Self(folder.as_ref().into())
    }

    pub fn load(&self) -> Result<Directories, DirectoryError> {
        let mut directories = self.take(1, Directories::new)?;
        for version in (2..).take_while(|version| self.path(*version).exists()) {
            self.take(version, |it| directories.add(it))?;
        }
        Ok(directories)
    }

    /// Reads a version and passes it to `check`. Any error names the file.
    fn take<T>(
        &self,
        version: u32,
        check: impl FnOnce(SignedDirectory) -> Result<T, DirectoryError>,
    ) -> Result<T, DirectoryError> {
        let path = self.path(version);
        check(SignedDirectory::read(&path)?).map_err(|error| in_file(&path, error))
    }

    /// Writes one version durably. Add it to [`Directories`] first, which checks it.
    pub fn save(&self, directory: &SignedDirectory) -> Result<(), DirectoryError> {
        let path = self.path(directory.version);
        files::replace(&path, &directory.file()).map_err(|error| DirectoryError::Io(path, error))
    }

    /// Where the administrator's folder has [the run](Directories::run_from) from a version, for new phones.
    pub fn run_path(&self, first: u32) -> PathBuf {
        self.0.join(format!("{first}.changes"))
    }

    pub fn path(&self, version: u32) -> PathBuf {
        self.0.join(format!("{version}.directory"))
    }
}

#[test]
fn a_bad_file_is_named() {
    let folder = tempfile::tempdir().unwrap();
    let store = DirectoryStore::new(folder.path());
    for (contents, cause) in [
        (&b""[..], "empty"),
        (&[0; 512], "empty"),
        (b"<html>", "not a Lantern"),
    ] {
        std::fs::write(store.path(1), contents).unwrap();
        let said = store.load().err().unwrap().to_string();
        assert!(
            said.contains("1.directory") && said.contains(cause),
            "{said}"
        );
    }
}
