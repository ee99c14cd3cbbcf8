//! Files that take their names only once they are whole.
//!
//! A crash leaves one behind, where it would outlast whatever is later erased. So whoever next
//! works in that folder deletes it. In a folder that others may share, one that is being made is locked.
//! SQLite cannot open a locked file on every file system. So there its files are named after a locked
//! one, with a dash and more, and stay for as long as that does.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use lantern_protocol::files::{self, PARTIAL};
use tempfile::NamedTempFile;

const JOURNAL: &str = "-journal";

pub fn stage(folder: &Path) -> io::Result<NamedTempFile> {
    let mut names = tempfile::Builder::new();
    names.prefix("").suffix(PARTIAL).tempfile_in(folder)
}

/// In the folder of `path`. If that is a partial file or is named after one, so is this.
pub(super) fn stage_beside(path: &Path) -> io::Result<NamedTempFile> {
    let folder = path.with_file_name(".");
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    if !name.contains(PARTIAL) {
        return stage(&folder);
    }
    let prefix = format!("{name}-");
    tempfile::Builder::new().prefix(&prefix).tempfile_in(folder)
}

/// Another's sweep can take the file before it is locked.
pub(super) fn stage_locked(folder: &Path) -> io::Result<NamedTempFile> {
    loop {
        let file = stage(folder)?;
        let _not_on_every_file_system = file.as_file().lock();
        if file.path().try_exists()? {
            return Ok(file);
        }
    }
}

/// What is named after a partial file, such as SQLite's journal, holds rows too, and goes after it.
pub fn sweep(folder: &Path) {
    files::sweep(folder);
    for entry in folder.read_dir().into_iter().flatten().flatten() {
        let name = entry.file_name().to_string_lossy().into_owned();
        if let Some((stem, _)) = name.split_once(&format!("{PARTIAL}-")) {
            if !folder.join(format!("{stem}{PARTIAL}")).exists() {
                let _gone_or_stuck = std::fs::remove_file(entry.path());
            }
        // Releases up to 0.4 named them as any program might.
        } else if (name.starts_with(".tmp") || name.starts_with(".snapshot-"))
            && entry.file_type().is_ok_and(|it| it.is_file())
            && let Ok(file) = File::options().read(true).write(true).open(entry.path())
            && is_store(&file)
            && file.try_lock().is_ok()
        {
            // Only the store shows whose its journal is, so here that goes first.
            let _if_any = std::fs::remove_file(folder.join(name + JOURNAL));
            let _gone_or_stuck = std::fs::remove_file(entry.path());
        }
    }
}

fn is_store(file: &File) -> bool {
    const TABLE: &[u8] = b"CREATE TABLE vault (wrapped_key";
    let mut page = Vec::new();
    let _short = file.take(4096).read_to_end(&mut page);
    page.starts_with(b"SQLite format 3\0") && page.windows(TABLE.len()).any(|it| it == TABLE)
}

/// Writes a backup or an export to `path`, for its owner alone and whole or not at all, and syncs its folder.
pub fn save(bytes: &mut impl Read, path: &Path, overwrite: bool) -> io::Result<()> {
    let folder = std::path::absolute(path)?.with_file_name("");
    // An agent's copies of its store are not locked, so only whoever has that store may sweep there.
    if super::file::find(&folder).is_err() {
        sweep(&folder);
    }
    let mut file = stage_locked(&folder)?;
    io::copy(bytes, &mut file)?;
    file.as_file().sync_all()?;
    if !overwrite {
        return files::name_new(file, path);
    }
    file.persist(path)?;
    File::open(folder)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::{Lock, Store};

    #[test]
    fn what_a_crash_left_is_deleted_and_nothing_else() {
        let dir = tempfile::tempdir().unwrap();
        let path = |name: &str| dir.path().join(name);
        Store::create(dir.path(), &Lock::key([1; 32]), |_| Ok(())).unwrap();
        std::fs::rename(path("agent.db"), path(".tmpAbCdEf")).unwrap();
        std::fs::write(path(".tmpTheirs"), "another program's").unwrap();
        let (_, crashed) = stage(dir.path()).unwrap().keep().unwrap();
        let under_way = stage(dir.path()).unwrap();
        under_way.as_file().lock().unwrap();
        save(&mut &b"new"[..], &path("new.backup"), true).unwrap();
        assert!(!crashed.exists() && !path(".tmpAbCdEf").exists());
        assert!(under_way.path().exists() && path(".tmpTheirs").exists());
    }

    #[test]
    fn a_file_that_is_saved_in_the_agents_folder_spoils_no_backup() {
        let (dir, lock) = (tempfile::tempdir().unwrap(), Lock::key([1; 32]));
        Store::create(dir.path(), &lock, |_| Ok(())).unwrap();
        let snapshot = Store::open(dir.path(), &lock).unwrap().snapshot().unwrap();
        save(&mut &b"id,name"[..], &dir.path().join("roster.csv"), true).unwrap();
        snapshot.into_backup(0).unwrap();
    }

    #[test]
    fn work_on_a_copy_in_a_shared_folder_is_swept_only_after_a_crash() {
        let [dir, stick, crashed] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let lock = Lock::key([1; 32]);
        Store::create(dir.path(), &lock, |_| Ok(())).unwrap();
        let backup = Store::with_copy(dir.path(), stick.path(), &lock, |copy| {
            sweep(stick.path());
            let snapshot = copy.snapshot()?;
            sweep(stick.path());
            for entry in stick.path().read_dir()? {
                File::create(crashed.path().join(entry?.file_name()))?;
            }
            snapshot.into_backup(0)
        });
        backup.unwrap();
        sweep(crashed.path());
        let left = [stick, crashed].map(|it| it.path().read_dir().unwrap().count());
        assert_eq!(left, [0, 0]);
    }

    #[test]
    fn a_copy_that_was_swept_and_then_written_under_its_name_is_no_backup() {
        let (dir, lock) = (tempfile::tempdir().unwrap(), Lock::key([1; 32]));
        Store::create(dir.path(), &lock, |_| Ok(())).unwrap();
        let snapshot = Store::open(dir.path(), &lock).unwrap().snapshot().unwrap();
        let mut paths = dir.path().read_dir().unwrap().map(|it| it.unwrap().path());
        let copy = (paths.find(|it| it.to_string_lossy().ends_with(PARTIAL))).unwrap();
        sweep(dir.path());
        std::fs::copy(dir.path().join("agent.db"), copy).unwrap();
        assert!(snapshot.into_backup(0).is_err());
    }

    #[test]
    fn files_that_are_saved_in_one_folder_at_once_all_get_there() {
        let dir = tempfile::tempdir().unwrap();
        let is_done = std::sync::atomic::AtomicBool::new(false);
        let failed = std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_done.load(std::sync::atomic::Ordering::Relaxed) {
                    sweep(dir.path());
                }
            });
            let saves = (0..200).map(|_| save(&mut &b"new"[..], &dir.path().join("a"), true));
            let failed = saves.filter(Result::is_err).count();
            is_done.store(true, std::sync::atomic::Ordering::Relaxed);
            failed
        });
        assert_eq!(failed, 0);
    }

    #[test]
    fn a_crash_in_a_write_to_a_partial_store_leaves_no_journal() {
        let dir = tempfile::tempdir().unwrap();
        let path = |name: &str| dir.path().join(name);
        Store::create(dir.path(), &Lock::key([1; 32]), |_| Ok(())).unwrap();
        let staged = [(); 3].map(|()| stage(dir.path()).unwrap());
        let names = staged.each_ref().map(|it| it.path().to_owned());
        let [crashed, failed, under_way] = staged;
        crashed.keep().unwrap();
        drop(failed);
        under_way.as_file().lock().unwrap();
        std::fs::copy(path("agent.db"), path(".tmpAbCdEf")).unwrap();
        std::fs::write(path(".tmpTheirs"), "another program's").unwrap();
        let files = [
            &names[..],
            &[".tmpAbCdEf", ".tmpTheirs", ".tmpGone"].map(path),
        ]
        .concat();
        let journals = files.iter().map(|it| format!("{}-journal", it.display()));
        let journals = Vec::from_iter(journals);
        (journals.iter()).for_each(|it| std::fs::write(it, "rows as they were").unwrap());
        Store::open(dir.path(), &Lock::key([1; 32])).unwrap();
        let stayed = Vec::from_iter(journals.iter().map(|it| Path::new(it).exists()));
        assert_eq!(stayed, [false, false, true, false, true, true]);
        let stayed = Vec::from_iter(files.iter().map(|it| it.exists()));
        assert_eq!(stayed, [false, false, true, false, true, false]);
    }
}
