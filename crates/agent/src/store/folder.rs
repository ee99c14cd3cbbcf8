//! The folder for automatic backups.
//!
//! With a stick out, its mount point is an empty folder of the same name on this computer's disk.
//! So a folder gets a label when it is chosen, and backups go only where they find one.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use super::{backup, file, staging};

const LABEL: &str = "lantern-backups.txt";
const LABEL_TEXT: &str =
    "Lantern keeps automatic backups here, and knows the folder by this file.\n";
const IS_AWAY: &str = "this is not the folder that was chosen, or its disk is out. Put the disk \
    back; to use the folder as it is now, turn automatic backups off and then on";

/// A backup as it was left.
#[derive(Clone, PartialEq, Eq)]
pub struct Written {
    path: PathBuf,
    bytes: u64,
    modified: SystemTime,
}

impl Written {
    fn at(path: PathBuf) -> io::Result<Self> {
        let file = path.metadata()?;
        Ok(Self {
            bytes: file.len(),
            modified: file.modified()?,
            path,
        })
    }

    /// `false` once it has been deleted, or its disk is out, or another is in its place.
    pub fn is_there(&self) -> bool {
        Self::at(self.path.clone()).is_ok_and(|it| it == *self)
    }
}

fn check_is_there(folder: &Path) -> io::Result<()> {
    let missing = || io::Error::other("there is no such folder; put its disk in, or make it");
    folder.try_exists()?.then_some(()).ok_or_else(missing)
}

pub fn label(folder: &Path) -> io::Result<()> {
    check_is_there(folder)?;
    if folder.join(file::NAME).exists() {
        return Err(io::Error::other(
            "it is Lantern's own folder, so they would be lost with it",
        ));
    }
    staging::save(&mut LABEL_TEXT.as_bytes(), &folder.join(LABEL), true)
}

/// It replaces a backup only if `may_replace` the time of its making, and otherwise gives `None`.
pub fn write(
    folder: &Path,
    serial: u32,
    backup: &mut File,
    may_replace: impl FnOnce(Option<u64>) -> bool,
) -> io::Result<Option<Written>> {
    check_is_there(folder)?;
    // A folder that release 0.3 chose has only its backups to show for it.
    let is_ours =
        |name: &str| name == LABEL || (name.starts_with("lantern-") && name.ends_with(".backup"));
    let mut names = folder.read_dir()?.flatten().map(|it| it.file_name());
    if !names.any(|it| it.to_str().is_some_and(is_ours)) {
        return Err(io::Error::other(IS_AWAY));
    }
    let path = folder.join(format!("lantern-{serial:08x}.backup"));
    let made_ms = || backup::made_ms(&File::open(&path).ok()?);
    if path.try_exists()? && !may_replace(made_ms()) {
        return Ok(None);
    }
    staging::save(backup, &path, true)?;
    Written::at(path).map(Some)
}

#[test]
fn a_missing_folder_is_called_that() {
    let parent = tempfile::TempDir::new().unwrap();
    let (folder, backup) = (
        parent.path().join("stick"),
        &mut tempfile::tempfile().unwrap(),
    );
    for error in [
        label(&folder).err(),
        write(&folder, 1, backup, |_| true).err(),
    ] {
        assert!(error.unwrap().to_string().contains("no such folder"));
    }
}

#[test]
fn an_agents_own_folder_is_not_chosen_for_backups() {
    let folder = tempfile::TempDir::new().unwrap();
    label(folder.path()).unwrap();
    File::create(folder.path().join("agent.db")).unwrap();
    assert!(label(folder.path()).is_err());
}
