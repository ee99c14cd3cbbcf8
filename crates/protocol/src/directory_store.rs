//! Directories in files.

use std::path::{Path, PathBuf};

use crate::{Directories, DirectoryError, SignedDirectory, files};

/// A folder with one file for each version.
#[derive(Clone, Debug)]
pub struct DirectoryStore(PathBuf);

impl SignedDirectory {
    pub fn read(path: &Path) -> Result<Self, DirectoryError> {
        let file = std::fs::read(path).map_err(|error| DirectoryError::Io(path.into(), error))?;
        Self::parse(file.into())
    }
}

impl DirectoryStore {
    pub fn new(folder: impl AsRef<Path>) -> Self {
        Self(folder.as_ref().into())
    }

    pub fn load(&self) -> Result<Directories, DirectoryError> {
        let later = (2..).take_while(|version| self.path(*version).exists());
        let read = |version| SignedDirectory::read(&self.path(version));
        Directories::from_versions([1].into_iter().chain(later).map(read))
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
