//! Keeps the relay's folder in the hands of one user, so that a forgotten `sudo -u` is told as that.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{Access, access};
use rustix::io::Errno;
use rustix::process::geteuid;

use crate::{Error, Home};

/// Root could write here, and the relay's own user could then not use what it wrote.
pub(crate) fn check_not_root_for_another(home: &Home) -> Result<(), Error> {
    let owned = home.identity_path().metadata();
    match owned.or_else(|_| home.path().metadata()).map(|it| it.uid()) {
        Ok(owner @ 1..) if geteuid().is_root() => Err(Error::NotForRoot(home.path().into(), owner)),
        _ => Ok(()),
    }
}

/// Finds a log that this user may not write. Nothing is written to find out.
pub(crate) fn check_logs_usable(home: &Home) -> Result<(), Error> {
    check_usable(&home.data())?;
    // A disk that is mounted there has a `lost+found` of root's.
    let entries = home.data().read_dir().into_iter().flatten().flatten();
    let mut logs = entries.filter(|it| it.file_name().as_encoded_bytes().starts_with(b"shard-"));
    logs.try_for_each(|it| check_all_usable(&it.path()))
}

fn check_all_usable(path: &Path) -> Result<(), Error> {
    check_usable(path)?;
    let mut inside = path.read_dir().into_iter().flatten().flatten();
    inside.try_for_each(|it| check_all_usable(&it.path()))
}

fn check_usable(path: &Path) -> Result<(), Error> {
    match access(path, Access::READ_OK | Access::WRITE_OK) {
        Err(Errno::ACCESS) => Err(Error::Forbidden(path.into())),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, Permissions};
    use std::os::unix::fs::{PermissionsExt, chown};

    use lantern_protocol::Shard;
    use rustix::process::Uid;

    use super::*;

    const NOBODY: u32 = 65534;

    fn check_as_an_ordinary_user(home: &Home) -> Result<(), Error> {
        let home = home.clone();
        let check = move || {
            if geteuid().is_root() {
                rustix::thread::set_thread_uid(Uid::from_raw(NOBODY)).unwrap();
            }
            check_logs_usable(&home)
        };
        std::thread::spawn(check).join().unwrap()
    }

    #[test]
    fn a_log_that_the_user_may_not_write_is_named_and_lost_and_found_is_not() {
        let root = tempfile::tempdir().unwrap();
        let home = Home::new(root.path());
        let (shard, lost) = (home.shard(Shard(0)), home.data().join("lost+found"));
        let log = shard.join("log");
        let allow = |path: &Path, mode| fs::set_permissions(path, Permissions::from_mode(mode));
        for folder in [root.path(), &home.data(), &shard, &lost] {
            fs::create_dir_all(folder).unwrap();
            allow(folder, 0o777).unwrap();
        }
        fs::write(&log, "").unwrap();
        allow(&log, 0o666).and(allow(&lost, 0o555)).unwrap();
        check_as_an_ordinary_user(&home).unwrap();
        allow(&log, 0o444).unwrap();
        let outcome = check_as_an_ordinary_user(&home);
        assert!(matches!(outcome, Err(Error::Forbidden(it)) if it == log));
    }

    #[test]
    fn root_is_refused_only_in_a_folder_that_is_not_its_own() {
        let root = tempfile::tempdir().unwrap();
        let home = Home::new(root.path());
        check_not_root_for_another(&home).unwrap();
        // Only root may give a folder away.
        let is_given_away = chown(root.path(), Some(NOBODY), None).is_ok() && geteuid().is_root();
        assert_eq!(check_not_root_for_another(&home).is_err(), is_given_away);
    }
}
