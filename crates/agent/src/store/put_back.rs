//! Noticing that the folder was put back, with no relay to ask.
//!
//! A small file outside the folder, the *witness*, follows the count of commits in the store's
//! tally. A store that is behind it has lost something, and one whose witness is gone may have. Each
//! of the two also knows when its own file was made, so a copy shows as one, and a copy of the store
//! needs a witness that is none. See journal/bugs/copied-folder.md.

use std::fs::{DirBuilder, File};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::witness::{Testimony, Witness, birth, hear};
use super::{Store, row};
use crate::error::{Error, Result};

/// Row 0 of its table is the mark.
const ORIGIN: u32 = 1;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Origin {
    witness: u128,
    /// Of the store's own file.
    birth: u128,
}

row!(Origin, Mark);

/// A later state of the store exists, or may.
pub struct PutBack {
    /// The latest state is known to have dialled relays directly.
    pub had_no_proxy: bool,
    /// When this state was last changed, if it is known to be a copy.
    pub state_ms: Option<u64>,
}

impl Store {
    /// `folder` is where witnesses are kept.
    pub fn ask_witness(&self, folder: &Path) -> Result<Option<PutBack>> {
        let Some(origin) = self.origin()? else {
            // Releases before 0.5.0 kept no witness, so nothing tells their store from an old copy.
            return Ok(Some(PutBack {
                had_no_proxy: false,
                state_ms: None,
            }));
        };
        let (heard, commits) = (hear(&origin.path(folder)), self.witnessed()?);
        let is_ahead = |it: &Testimony| it.commits().wrapping_sub(commits).cast_signed() > 0;
        let is_behind = heard.as_ref().is_some_and(|(it, _)| is_ahead(it));
        let first_hand = heard.filter(|(it, birth)| it.birth == birth.to_be_bytes());
        let is_copy = origin.birth != self.birth()?;
        let is_unvouched = first_hand.is_none() && (is_copy || commits > 0);
        let put_back = PutBack {
            had_no_proxy: first_hand.is_some_and(|(it, _)| !it.has_proxy),
            state_ms: self.marked_ms()?.filter(|_| is_behind || is_copy),
        };
        Ok((is_behind || is_unvouched).then_some(put_back))
    }

    /// Root has witnesses of its own, so it would bring a review on another user's sound store.
    pub fn check_not_root_for_another(&self) -> Result<()> {
        match self.path.metadata()?.uid() {
            owner @ 1.. if rustix::process::geteuid().is_root() => Err(Error::Conflict(format!(
                "{} belongs to user {owner}, and root cannot tell whether it is an old copy; run this \
                 as that user, or give the folder to root with `chown -R`",
                self.path.display()
            ))),
            _ => Ok(()),
        }
    }

    /// A new store names its witness. After a restore, the old witness stays to tell on other
    /// copies, and the store gets another.
    pub fn leave_witness(&self) -> Result<()> {
        let (witness, birth) = (rand::random(), self.birth()?);
        self.put(ORIGIN, &Origin { witness, birth })?;
        self.proof.borrow_mut().tally.witnessed = 0;
        Ok(())
    }

    /// From now on the witness is told of each commit. Without one, any copy is taken for an old one.
    pub fn keep_witness(&self, folder: &Path, has_proxy: bool) -> Result<()> {
        let known: Origin = self.get(ORIGIN)?;
        let origin = Origin {
            birth: self.birth()?,
            ..known
        };
        if known != origin {
            self.put(ORIGIN, &origin)?;
        }
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(folder)?;
        let witness = Witness::open(origin.path(folder), has_proxy)?;
        (self.witness.get_or_init(|| witness)).tell(self.witnessed()?, true);
        Ok(File::open(folder)?.sync_all()?)
    }

    fn witnessed(&self) -> Result<u32> {
        self.read_tally()?;
        Ok(self.proof.borrow().tally.witnessed)
    }

    fn origin(&self) -> Result<Option<Origin>> {
        self.sound(ORIGIN)
    }

    fn birth(&self) -> Result<u128> {
        Ok(birth(&self.path.metadata()?))
    }
}

impl Origin {
    fn path(&self, folder: &Path) -> PathBuf {
        folder.join(format!("{:032x}", self.witness))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Lock;

    /// A store that has had so many witnessed commits, and its witnesses' folder.
    fn witnessed(dir: &Path, commits: usize) -> (Store, PathBuf) {
        let (lock, witnesses) = (Lock::key([1; 32]), dir.join("witnesses"));
        Store::create(dir, &lock, |_| Ok(())).unwrap();
        let store = Store::open(dir, &lock).unwrap();
        store.keep_witness(&witnesses, false).unwrap();
        (0..commits).for_each(|_| store.mark_change_of_key().unwrap());
        (store, witnesses)
    }

    fn is_doubted(dir: &Path, witnesses: &Path) -> bool {
        let store = Store::open(dir, &Lock::key([1; 32])).unwrap();
        store.ask_witness(witnesses).unwrap().is_some() || store.has_lost_write().unwrap()
    }

    #[test]
    fn a_flipped_bit_in_the_count_of_commits_is_not_taken_for_an_old_copy() {
        let dir = tempfile::tempdir().unwrap();
        let (witnesses, path) = (witnessed(dir.path(), 11).1, dir.path().join("agent.db"));
        let sound = std::fs::read(&path).unwrap();
        for bit in 0..32 {
            let mut bytes = sound.clone();
            bytes[68 + bit / 8] ^= 1 << (bit % 8);
            std::fs::write(&path, bytes).unwrap();
            assert!(!is_doubted(dir.path(), &witnesses));
        }
    }

    #[test]
    fn every_earlier_state_is_an_old_one_whatever_is_done_to_it_unwitnessed() {
        let dir = tempfile::tempdir().unwrap();
        let ((store, witnesses), path) = (witnessed(dir.path(), 0), dir.path().join("agent.db"));
        let copies = [(); 5].map(|()| {
            let copy = std::fs::read(&path).unwrap();
            store.mark_change_of_key().map(|()| copy).unwrap()
        });
        drop(store);
        assert!(!is_doubted(dir.path(), &witnesses));
        for copy in copies {
            std::fs::write(&path, copy).unwrap();
            let store = Store::open(dir.path(), &Lock::key([1; 32])).unwrap();
            (0..6).for_each(|_| store.mark_change_of_key().unwrap());
            drop(store);
            assert!(is_doubted(dir.path(), &witnesses));
        }
    }

    #[test]
    fn a_copy_from_before_the_first_witness_is_taken_for_an_old_one_here_and_elsewhere() {
        let (dir, lock) = (tempfile::tempdir().unwrap(), Lock::key([1; 32]));
        let [here, there] = ["here", "there"].map(|it| dir.path().join(it));
        Store::create(&here, &lock, |_| Ok(())).unwrap();
        std::fs::create_dir(&there).unwrap();
        std::fs::copy(here.join("agent.db"), there.join("agent.db")).unwrap();
        let witnesses = here.join("witnesses");
        let store = Store::open(&here, &lock).unwrap().rekey(&lock).unwrap();
        assert!(store.ask_witness(&witnesses).unwrap().is_none());
        store.keep_witness(&witnesses, true).unwrap();
        store.mark_change_of_key().unwrap();
        drop(store);
        assert!(!is_doubted(&here, &witnesses));
        assert!(is_doubted(&there, &witnesses) && is_doubted(&there, &there.join("witnesses")));
        std::fs::copy(there.join("agent.db"), here.join("agent.db")).unwrap();
        assert!(is_doubted(&here, &witnesses));
    }

    #[test]
    fn a_store_that_names_no_witness_is_doubted_and_dials_nobody() {
        let dir = tempfile::tempdir().unwrap();
        let (store, witnesses) = witnessed(dir.path(), 0);
        store.delete::<Origin>(ORIGIN..=ORIGIN).unwrap();
        let put_back = store.ask_witness(&witnesses).unwrap();
        assert!(put_back.is_some_and(|it| !it.had_no_proxy && it.state_ms.is_none()));
    }

    /// A limit that the threat model states. The last state is, bit for bit, what a snapshot brings back later.
    #[test]
    fn a_store_whose_witness_had_no_room_is_doubted_since_nothing_tells_it_from_an_old_one() {
        let (dir, lock) = (tempfile::tempdir().unwrap(), Lock::key([1; 32]));
        let witnesses = dir.path().join("witnesses");
        Store::create(dir.path(), &lock, |_| Ok(())).unwrap();
        let store = Store::open(dir.path(), &lock).unwrap();
        let path = store.origin().unwrap().unwrap().path(&witnesses);
        std::fs::create_dir(&witnesses).unwrap();
        // As on a full disk, the file opens and takes no bytes.
        std::os::unix::fs::symlink("/dev/full", path).unwrap();
        let _unkept = store.keep_witness(&witnesses, false);
        store.mark_change_of_key().unwrap();
        drop(store);
        // Or a witness that was left would be read for ever.
        std::fs::remove_dir_all(&witnesses).unwrap();
        assert!(is_doubted(dir.path(), &witnesses));
    }

    #[test]
    fn a_witness_that_missed_a_commit_is_made_again_at_the_next() {
        let dir = tempfile::tempdir().unwrap();
        let ((store, witnesses), path) = (witnessed(dir.path(), 1), dir.path().join("agent.db"));
        let witness = store.witness.get().unwrap();
        witness.file.set(Some(File::open(&witness.path).unwrap()));
        store.mark_change_of_key().unwrap();
        assert!(!witness.path.exists());
        let copy = std::fs::read(&path).unwrap();
        store.mark_change_of_key().unwrap();
        drop(store);
        assert!(!is_doubted(dir.path(), &witnesses));
        std::fs::write(&path, copy).unwrap();
        assert!(is_doubted(dir.path(), &witnesses));
    }

    #[test]
    fn a_store_whose_witness_is_gone_is_doubted_once() {
        let dir = tempfile::tempdir().unwrap();
        let witnesses = witnessed(dir.path(), 1).1;
        std::fs::remove_dir_all(&witnesses).unwrap();
        assert!(is_doubted(dir.path(), &witnesses));
        let store = Store::open(dir.path(), &Lock::key([1; 32])).unwrap();
        store.transaction(|| store.leave_witness()).unwrap();
        drop(store);
        assert!(!is_doubted(dir.path(), &witnesses));
    }
}
