//! What is done to an agent's folder while it is not running.

use std::fs::{File, TryLockError};
use std::path::Path;

use lantern_protocol::{Directories, Identity, OrganizerId};

use super::Agent;
use crate::cohorts::Cohort;
use crate::device::{
    directories, identity, profile, replace_identity, save_directories_from, save_identity,
};
use crate::outbox::Outbox;
use crate::outbox::inherited::Inherited;
use crate::profile::{BackupMark, Profile, Route, Unreviewed};
use crate::roster::Roster;
use crate::roster::rows::Summary;
use crate::sending::budget;
use crate::store::Store;
use crate::{Error, Lock, Options, Result, now_ms};

impl Agent {
    /// Makes an agent that can start at once.
    pub fn create(
        dir: &Path,
        identity: &Identity,
        directories: &Directories,
        lock: &Lock,
    ) -> Result<()> {
        Self::init(dir, identity, lock)?;
        Self::join(dir, directories, lock)
    }

    /// Makes an agent that has a device key and no federation yet.
    pub fn init(dir: &Path, identity: &Identity, lock: &Lock) -> Result<()> {
        Store::create(dir, lock, |store| {
            store.put(0, &Summary::default())?;
            store.put(0, &Profile::default())?;
            save_identity(store, identity)
        })
    }

    /// Adds versions of the directory. The first federation that an agent is given is the only one
    /// that it will take.
    pub fn join(dir: &Path, given: &Directories, lock: &Lock) -> Result<()> {
        let store = Store::open(dir, lock)?;
        let mut known = match directories(&store) {
            Err(Error::NoDirectory) => given.clone(),
            known => known?,
        };
        let first_new =
            (known.take_handed(given)).map_err(|error| Error::Invalid(error.to_string()))?;
        let identity = identity(&store)?;
        if known
            .iter()
            .all(|version| version.organizer_with_key(&identity.public_key()).is_none())
        {
            return Err(Error::Refused(crate::Refusal::NotInDirectory));
        }
        let mut profile = Profile::load(&store)?;
        if profile.repaired_through >= first_new {
            profile.change(&store, |it| it.repaired_through = first_new - 1)?;
        }
        save_directories_from(&store, &known, first_new)
    }

    /// The device's keys, for signing a request to the administrator.
    pub fn identity(dir: &Path, lock: &Lock) -> Result<Identity> {
        identity(&Store::open(dir, lock)?)
    }

    /// Makes an agent in `dir` from a backup. It offers only cover until its [`review`] is
    /// confirmed. With `new_device`, the old device key is erased, and the agent waits for a
    /// directory that lists the new one in its place.
    ///
    /// [`review`]: Self::review
    pub fn restore(
        backup: &Path,
        dir: &Path,
        lock: &Lock,
        new_device: Option<&Identity>,
    ) -> Result<Restored> {
        Store::restore(backup, dir, lock, new_device.is_some(), |store, made_ms| {
            let (old_key, directories) = (identity(store)?.public_key(), directories(store)?);
            let roster = Roster::load(store, &directories.latest().settings, Default::default())?;
            let mut profile = profile(store, &directories, &old_key)?;
            let backup_ms = hold_for_review(store, &mut profile, made_ms)?;
            profile.change(store, |profile| {
                profile.last_backup = made_ms.map(|at_ms| BackupMark {
                    at_ms,
                    edits: roster.summary.edits,
                    removals: roster.summary.removals,
                });
            })?;
            if let Some(identity) = new_device {
                let mut inherited: Inherited = store.sound_or_default(0)?;
                inherited.share(&Outbox::load(store)?.open.numbers);
                store.put(0, &inherited)?;
                replace_identity(store, identity)?;
            }
            let entry = |id| directories.iter().rev().find_map(|it| it.organizer(id));
            Ok(Restored {
                backup_ms,
                organizer: profile.organizer,
                name: profile.organizer.and_then(entry).map(|it| it.name.clone()),
                people: roster.present().len() as u32,
            })
        })
    }

    /// A backup of an agent that is not running. If its disk is full or cannot be written, the
    /// work is done on a copy in the folder `spare`.
    pub fn backup_folder(dir: &Path, lock: &Lock, spare: &Path) -> Result<File> {
        match Store::open(dir, lock).and_then(back_up) {
            Err(Error::Storage(_) | Error::Refused(crate::Refusal::DiskFull)) => {
                let _turn = take_turn(dir);
                Store::with_copy(dir, spare, lock, back_up)
            }
            outcome => outcome,
        }
    }

    /// Fails unless `dir` has an agent that is not running.
    pub fn check_stopped(dir: &Path) -> Result<()> {
        let _turn = take_turn(dir);
        Store::check_free(dir)
    }

    /// Remembers the route in `options`, as a start would.
    pub fn set_route(dir: &Path, lock: &Lock, mut options: Options) -> Result<()> {
        prepare(&Store::open(dir, lock)?, &mut options).map(drop)
    }

    /// The store also gets a new key, which an earlier copy and its passphrase do not give.
    pub fn change_lock(dir: &Path, old: &Lock, new: &Lock) -> Result<()> {
        Store::open(dir, old)?.rekey(new).map(drop)
    }
}

fn back_up(store: Store) -> Result<File> {
    store.check_structure()?;
    store.snapshot()?.into_backup(now_ms())
}

/// A rebuild replaces the file that SQLite locks, and a look at that lock takes it. So starts and
/// looks take turns until one has the store open.
pub(super) fn take_turn(dir: &Path) -> Option<File> {
    let folder = File::open(dir).ok()?;
    if let Err(TryLockError::WouldBlock) = folder.try_lock() {
        tracing::warn!("waiting for another program to unlock the agent's folder");
        _ = folder.lock();
    }
    Some(folder)
}

/// The caller's transaction makes it one step. Returns when the state is from.
fn hold_for_review(
    store: &Store,
    profile: &mut Profile,
    state_ms: Option<u64>,
) -> Result<Option<u64>> {
    let backup_ms = (profile.unreviewed).map_or(state_ms, |earlier| earlier.backup_ms);
    profile.change(store, |profile| {
        profile.unreviewed = Some(Unreviewed { backup_ms });
        profile.backup_serial = None;
    })?;
    budget::note_gap(store, backup_ms)?;
    // This state does not know which of them have been retired since.
    store.delete::<Cohort>(0..=u32::MAX)?;
    store.leave_witness().map(|()| backup_ms)
}

/// What must be known before any relay is dialled: whether the folder was put back, and the route.
pub(super) fn prepare(store: &Store, options: &mut Options) -> Result<Profile> {
    let mut profile = Profile::load(store)?;
    let put_back = (options.witness_folder.as_deref()).map(|it| store.ask_witness(it));
    let put_back = put_back.transpose()?.flatten();
    if store.has_lost_write()? {
        store.transaction(|| hold_for_review(store, &mut profile, None))?;
    }
    if let Some(put_back) = put_back {
        store.check_not_root_for_another()?;
        store.transaction(|| hold_for_review(store, &mut profile, put_back.state_ms))?;
        if put_back.had_no_proxy {
            options.route.get_or_insert(profile.route.clone());
        }
    }
    let route = options.route.clone().unwrap_or(profile.route.clone());
    let may_have_proxy = route != Route::default() || !profile.knows_route(options.route.as_ref());
    // A full disk must not stop what was accepted.
    if let Some(folder) = &options.witness_folder
        && let Err(error) = store.keep_witness(folder, may_have_proxy)
    {
        tracing::warn!(%error, folder = %folder.display(), "no witness of the folder is kept");
    }
    // Only now, so that the witness counts it.
    if route != profile.route {
        store.sync_witness_next();
        profile.change(store, |it| it.route = route)?;
    }
    Ok(profile)
}

pub struct Restored {
    /// `None` for a backup by release 0.1 or 0.2, which does not say.
    pub backup_ms: Option<u64>,
    /// The entry in the directory that her members' phones follow, and its name.
    pub organizer: Option<OrganizerId>,
    pub name: Option<String>,
    pub people: u32,
}

#[cfg(test)]
mod tests {
    use rustix::process::geteuid;

    use super::*;

    fn new_store() -> (tempfile::TempDir, Lock) {
        let (dir, lock) = (tempfile::tempdir().unwrap(), Lock::key([1; 32]));
        Store::create(dir.path(), &lock, |_| Ok(())).unwrap();
        (dir, lock)
    }

    #[test]
    fn a_look_at_the_store_waits_for_anothers_turn() {
        let (dir, lock) = new_store();
        let held = (Store::open(dir.path(), &lock), take_turn(dir.path()));
        std::thread::scope(|scope| {
            let look = scope.spawn(|| Agent::check_stopped(dir.path()));
            std::thread::sleep(std::time::Duration::from_millis(200));
            drop(held);
            look.join().unwrap().unwrap();
        });
    }

    #[tokio::test]
    async fn a_wrong_passphrase_is_named_although_the_store_needs_a_rebuild() {
        let (dir, _) = new_store();
        let path = dir.path().join("agent.db");
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[3] ^= 1;
        std::fs::write(path, bytes).unwrap();
        let started = Agent::start(dir.path(), &Lock::key([2; 32]), Options::default()).await;
        assert!(matches!(started, Err(Error::WrongPassphrase)));
    }

    const NOBODY: u32 = 65534;

    #[test]
    fn a_store_that_the_user_may_not_open_is_named_and_not_taken_for_none_or_a_bad_disk() {
        for (folder_mode, file_mode) in [(0o000, 0o666), (0o777, 0o000)] {
            let (dir, lock) = new_store();
            let allow = |name, mode| {
                let mode = std::os::unix::fs::PermissionsExt::from_mode(mode);
                std::fs::set_permissions(dir.path().join(name), mode).unwrap();
            };
            std::fs::write(dir.path().join("endpoint.json"), "").unwrap();
            allow("endpoint.json", file_mode);
            allow("agent.db", file_mode);
            allow("", folder_mode);
            let complaints = || {
                if geteuid().is_root() {
                    rustix::thread::set_thread_uid(rustix::process::Uid::from_raw(NOBODY)).unwrap();
                }
                let client = crate::http::Client::open(dir.path()).err().unwrap();
                let store = Store::open(dir.path(), &lock).err().unwrap();
                [client.to_string(), store.to_string()]
            };
            let said = std::thread::scope(|it| it.spawn(complaints).join().unwrap());
            allow("", 0o700);
            assert!(said.iter().all(|it| it.contains("may not use")), "{said:?}");
        }
    }

    #[test]
    fn a_start_by_root_brings_no_review_on_another_users_agent() {
        let (dir, lock) = new_store();
        let start = |user: &str| {
            let mut options = Options {
                witness_folder: Some(dir.path().join(user)),
                ..Options::default()
            };
            let store = Store::open(dir.path(), &lock).unwrap();
            let profile = prepare(&store, &mut options)?;
            store
                .put(0, &profile)
                .map(|()| profile.unreviewed.is_some())
        };
        assert!(!start("her").unwrap());
        // Only root may give a file away.
        let given = std::os::unix::fs::chown(dir.path().join("agent.db"), Some(NOBODY), None);
        if given.is_ok() && geteuid().is_root() {
            assert!(matches!(start("root"), Err(Error::Conflict(_))));
        }
        assert!(!start("her").unwrap());
    }

    #[test]
    fn a_proxy_whose_write_was_lost_is_not_dialled_round() {
        let (dir, lock) = new_store();
        let store = Store::open(dir.path(), &lock).unwrap();
        let mut profile = Profile::default();
        store.put(0, &profile).unwrap();
        let old = store.sealed_rows(crate::store::Table::Profile).remove(0);
        profile.route = "127.0.0.1:9050".parse().unwrap();
        store.put(0, &profile).unwrap();
        drop(store);
        let prepared_without_it = |table: &str| {
            let db = rusqlite::Connection::open(dir.path().join("agent.db")).unwrap();
            let triggers = rusqlite::config::DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER;
            db.set_db_config(triggers, false).unwrap();
            let sql = format!("UPDATE {table} SET sealed = ? WHERE place = 8 << 32");
            db.execute(&sql, [&old]).unwrap();
            drop(db);
            let store = Store::open(dir.path(), &lock).unwrap();
            prepare(&store, &mut Options::default()).unwrap()
        };
        assert!(prepared_without_it("rows").route == profile.route);
        assert!(!prepared_without_it("spare_rows").knows_route(None));
    }
}
