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
    staged(path, contents)?.persist_noclobber(path)?;
    File::open(folder(path))?.sync_all()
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
