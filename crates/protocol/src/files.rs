//! Small files that must survive a power cut whole or not at all.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use tempfile::NamedTempFile;

/// Ends the name of a file until it is whole.
pub const PARTIAL: &str = ".lantern-partial";

/// Writes `path` atomically and durably, readable by its owner alone.
pub fn replace(path: &Path, contents: &[u8]) -> io::Result<()> {
    staged(path, contents)?.persist(path)?;
    File::open(folder(path))?.sync_all()
}

/// Like [`replace`], but fails if `path` exists, so that no key is ever overwritten.
pub fn create(path: &Path, contents: &[u8]) -> io::Result<()> {
    name_new(staged(path, contents)?, path)
}

/// Gives a whole, synced file the name `path` durably, unless that exists.
pub fn name_new(file: NamedTempFile, path: &Path) -> io::Result<()> {
    match file.persist_noclobber(path) {
        Ok(_) => {}
        Err(it) if it.error.kind() == io::ErrorKind::AlreadyExists => return Err(it.error),
        Err(it) => name_by_plain_rename(it.file, path)?,
    }
    File::open(folder(path))?.sync_all()
}

/// For file systems such as FAT through FUSE, which have neither hard links nor a rename that refuses
/// to replace. An empty file takes the name first, and a crash just then leaves it there.
fn name_by_plain_rename(file: NamedTempFile, path: &Path) -> io::Result<()> {
    File::create_new(path)?;
    let renamed = file.persist(path).map(drop).map_err(|it| it.error);
    renamed.inspect_err(|_| _ = std::fs::remove_file(path))
}

/// Deletes the partial files that crashes left. One that is being written is locked, and stays.
pub fn sweep(folder: &Path) {
    for entry in folder.read_dir().into_iter().flatten().flatten() {
        if entry.file_name().to_string_lossy().ends_with(PARTIAL)
            && entry.file_type().is_ok_and(|it| it.is_file())
            && let Ok(file) = File::options().write(true).open(entry.path())
            && file.try_lock().is_ok()
        {
            let _gone_or_stuck = std::fs::remove_file(entry.path());
        }
    }
}

fn staged(path: &Path, contents: &[u8]) -> io::Result<NamedTempFile> {
    std::fs::create_dir_all(folder(path))?;
    let mut names = tempfile::Builder::new();
    let mut file = names.suffix(PARTIAL).tempfile_in(folder(path))?;
    let _not_on_every_file_system = file.as_file().try_lock();
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    Ok(file)
}

fn folder(path: &Path) -> &Path {
    path.parent()
        .filter(|parent| !parent.as_os_str().is_empty())
        .unwrap_or(Path::new("."))
}

#[test]
fn a_sweep_takes_what_a_crash_left_and_nothing_else() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("file");
    replace(&path, b"whole").unwrap();
    let (file, crashed) = staged(&path, b"part").unwrap().keep().unwrap();
    file.unlock().unwrap();
    let under_way = staged(&path, b"part").unwrap();
    sweep(folder.path());
    assert!(!crashed.exists() && under_way.path().exists() && path.exists());
}

#[test]
fn a_plain_rename_takes_only_a_free_name() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("key");
    let name = |contents| name_by_plain_rename(staged(&path, contents).unwrap(), &path);
    name(b"first").unwrap();
    assert_eq!(
        name(b"other").unwrap_err().kind(),
        io::ErrorKind::AlreadyExists
    );
    assert_eq!(std::fs::read(&path).unwrap(), b"first");
    assert_eq!(folder.path().read_dir().unwrap().count(), 1);
}
