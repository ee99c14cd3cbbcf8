//! Noticing that the folder was put back, with no relay to ask.
//!
//! A small file outside the folder, the *witness*, follows the count of commits in the store's
//! header. A store that is behind it has lost something. Each of the two also knows when its own
//! file was made, so a copy shows as one, and a copy of the store needs a witness that is none.
//! Every copy can work out the name of the store's first witness, so it tells on older ones too.
//! See journal/bug-copied-folder.md.

use std::fs::{DirBuilder, File, Metadata};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};

use super::access::is_a_count;
use super::{Row, Store, Table, spares, unless_damaged, vault};
use crate::error::Error;

/// Row 0 of its table is the mark.
const ORIGIN: u32 = 1;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Origin {
    witness: u128,
    /// Of the store's own file.
    birth: u128,
}

impl Row for Origin {
    const TABLE: Table = Table::Mark;
}

/// All of one length, so that it is overwritten in place.
#[derive(Serialize, Deserialize)]
struct Testimony {
    commits: [u8; 4],
    has_proxy: bool,
    /// Of the witness's own file.
    birth: [u8; 16],
}

pub(super) struct Witness {
    file: File,
    path: PathBuf,
    has_proxy: bool,
}

/// A later state of the store exists, or may.
pub struct PutBack {
    /// The latest state is known to have dialled relays directly.
    pub had_no_proxy: bool,
}

impl Store {
    /// `folder` is where witnesses are kept.
    pub fn ask_witness(&self, folder: &Path) -> Result<Option<PutBack>, Error> {
        let Some(origin) = self.origin()? else {
            let was_witnessed = self.first_origin()?.path(folder).exists();
            return Ok(was_witnessed.then_some(PutBack {
                had_no_proxy: false,
            }));
        };
        let (heard, commits) = (hear(&origin.path(folder)), self.commits()?);
        let is_ahead =
            |it: &Testimony| it.commits().wrapping_sub(commits) > 0 && !it.corrects(commits);
        let is_behind = heard.as_ref().is_some_and(|(it, _)| is_ahead(it));
        let first_hand = heard.filter(|(it, birth)| it.birth == birth.to_be_bytes());
        let is_unvouched = first_hand.is_none() && origin.birth != self.birth()?;
        let had_no_proxy = first_hand.is_some_and(|(it, _)| !it.has_proxy);
        Ok((is_behind || is_unvouched).then_some(PutBack { had_no_proxy }))
    }

    /// After a restore, the old witness stays to tell on other copies, and the store gets another.
    pub fn leave_witness(&self) -> Result<(), Error> {
        let (witness, birth) = (rand::random(), self.birth()?);
        self.put(ORIGIN, &Origin { witness, birth })
    }

    /// From now on the witness is told of each commit. Without one, any copy is taken for an old one.
    pub fn keep_witness(&self, folder: &Path, has_proxy: bool) -> Result<(), Error> {
        let (known, first) = (self.origin()?, self.first_origin()?);
        let origin = Origin {
            witness: known.unwrap_or(first).witness,
            ..first
        };
        if known != Some(origin) {
            self.put(ORIGIN, &origin)?;
        }
        let (path, mut how) = (origin.path(folder), File::options());
        if let Some((testimony, _)) = hear(&path)
            && testimony.corrects(self.commits()?)
        {
            self.set_commits(testimony.commits())?;
        }
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(folder)?;
        let file = how.write(true).create(true).mode(0o600).open(&path)?;
        let _first = self.witness.set(Witness {
            file,
            path,
            has_proxy,
        });
        self.tell_witness(self.commits()?, true);
        Ok(File::open(folder)?.sync_all()?)
    }

    /// A witness that has missed a commit would vouch for an old copy, so it goes.
    pub(super) fn tell_witness(&self, commits: i32, sync: bool) {
        if let Some(witness) = self.witness.get()
            && let Err(error) = witness.write(commits, sync)
            && std::fs::remove_file(&witness.path).is_ok()
        {
            tracing::warn!(%error, "a copy of the folder will need a review");
        }
    }

    /// For a store that has never had a witness. A successor has the same tags, and another device key.
    fn first_origin(&self) -> Result<Origin, Error> {
        let device = self.read(|db| Ok(spares::best(db, &self.vault, Table::Keys.place(0))?))?;
        let tag = self.tag("witness", device.as_ref().map_or(&[], |it| &it.plain));
        Ok(Origin {
            witness: u128::from_be_bytes(tag.as_chunks().0[0]),
            birth: self.birth()?,
        })
    }

    fn origin(&self) -> Result<Option<Origin>, Error> {
        Ok(unless_damaged(self.find(ORIGIN))?.flatten())
    }

    fn birth(&self) -> Result<u128, Error> {
        Ok(birth(&self.path.metadata()?))
    }
}

impl Testimony {
    fn commits(&self) -> i32 {
        i32::from_be_bytes(self.commits)
    }

    /// Whether the store's count is this one, with a flipped bit.
    fn corrects(&self, commits: i32) -> bool {
        !is_a_count(commits) && (self.commits() ^ commits).count_ones() == 1
    }
}

impl Origin {
    fn path(&self, folder: &Path) -> PathBuf {
        folder.join(format!("{:032x}", self.witness))
    }
}

impl Witness {
    fn write(&self, commits: i32, sync: bool) -> io::Result<()> {
        let testimony = Testimony {
            commits: commits.to_be_bytes(),
            has_proxy: self.has_proxy,
            birth: birth(&self.file.metadata()?).to_be_bytes(),
        };
        let bytes = postcard::to_stdvec(&testimony).expect("it is plain data");
        self.file.write_all_at(&vault::with_checksum(bytes), 0)?;
        if sync { self.file.sync_data() } else { Ok(()) }
    }
}

/// What it says, and when its file was made.
fn hear(path: &Path) -> Option<(Testimony, u128)> {
    let bytes = std::fs::read(path).ok()?;
    let (testimony, checksum) = postcard::take_from_bytes(&bytes).ok()?;
    let is_whole = vault::with_checksum(bytes[..bytes.len() - checksum.len()].into()) == bytes;
    is_whole.then_some((testimony, birth(&path.metadata().ok()?)))
}

/// No program that copies a file can keep this.
fn birth(file: &Metadata) -> u128 {
    let since = |time: std::time::SystemTime| time.duration_since(UNIX_EPOCH).ok();
    (file.created().ok().and_then(since)).map_or(file.ino().into(), |it| it.as_nanos())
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

    #[test]
    fn a_flipped_bit_in_the_count_of_commits_is_not_taken_for_an_old_copy() {
        let dir = tempfile::tempdir().unwrap();
        let (store, witnesses) = witnessed(dir.path(), 11);
        let commits = store.commits().unwrap();
        for bit in 0..32 {
            store.set_commits(commits ^ 1 << bit).unwrap();
            assert!(store.ask_witness(&witnesses).unwrap().is_none());
            store.keep_witness(&witnesses, false).unwrap();
            assert_eq!(store.commits().unwrap(), commits);
        }
    }

    #[test]
    fn no_earlier_count_is_taken_for_a_flipped_bit() {
        let dir = tempfile::tempdir().unwrap();
        let ((store, witnesses), mut counts) = (witnessed(dir.path(), 0), Vec::new());
        for _ in 0..20 {
            counts.push(store.commits().unwrap());
            store.mark_change_of_key().unwrap();
            let latest = store.commits().unwrap();
            for earlier in &counts {
                store.set_commits(*earlier).unwrap();
                assert!(store.ask_witness(&witnesses).unwrap().is_some());
            }
            store.set_commits(latest).unwrap();
        }
    }

    #[test]
    fn a_copy_from_before_the_first_witness_is_taken_for_an_old_one() {
        let (dir, lock) = (tempfile::tempdir().unwrap(), Lock::key([1; 32]));
        let [file, witnesses] = ["agent.db", "witnesses"].map(|it| dir.path().join(it));
        Store::create(dir.path(), &lock, |_| Ok(())).unwrap();
        let copy = std::fs::read(&file).unwrap();
        let store = Store::open(dir.path(), &lock).unwrap();
        let store = store.rekey(&lock).unwrap();
        assert!(store.ask_witness(&witnesses).unwrap().is_none());
        store.keep_witness(&witnesses, false).unwrap();
        assert!(store.ask_witness(&witnesses).unwrap().is_none());
        drop(store);
        std::fs::write(file, copy).unwrap();
        let store = Store::open(dir.path(), &lock).unwrap();
        let put_back = store.ask_witness(&witnesses).unwrap();
        assert!(put_back.is_some_and(|it| !it.had_no_proxy));

        let other = dir.path().join("other");
        Store::create(&other, &lock, |_| Ok(())).unwrap();
        let other = Store::open(&other, &lock).unwrap();
        assert!(other.ask_witness(&witnesses).unwrap().is_none());
    }

    #[test]
    #[should_panic(expected = "open bug: early-copy-elsewhere")]
    fn so_is_such_a_copy_on_another_computer() {
        let (dir, lock) = (tempfile::tempdir().unwrap(), Lock::key([1; 32]));
        let [here, there] = ["here", "there"].map(|it| dir.path().join(it));
        Store::create(&here, &lock, |_| Ok(())).unwrap();
        std::fs::create_dir(&there).unwrap();
        std::fs::copy(here.join("agent.db"), there.join("agent.db")).unwrap();
        let store = Store::open(&here, &lock).unwrap();
        store.keep_witness(&here.join("witnesses"), true).unwrap();
        let copy = Store::open(&there, &lock).unwrap();
        let [is_caught_here, is_caught_there] =
            [here, there].map(|it| copy.ask_witness(&it.join("witnesses")).unwrap().is_some());
        assert!(is_caught_here);
        assert!(is_caught_there, "open bug: early-copy-elsewhere");
    }

    /// Release 0.4.0 restored a backup to a new device without giving it a witness.
    #[test]
    fn a_successor_from_before_the_first_witness_has_its_own() {
        let (dir, lock) = (tempfile::tempdir().unwrap(), Lock::key([1; 32]));
        let [old, new, witnesses] = ["old", "new", "witnesses"].map(|it| dir.path().join(it));
        Store::create(&old, &lock, |_| Ok(())).unwrap();
        std::fs::create_dir(&new).unwrap();
        std::fs::copy(old.join("agent.db"), new.join("agent.db")).unwrap();
        for (seed, folder) in [(1, old), (2, new)] {
            let store = Store::open(&folder, &lock).unwrap();
            let identity = lantern_protocol::Identity::from_seed(&[seed; 32]);
            crate::device::save_identity(&store, &identity).unwrap();
            assert!(store.ask_witness(&witnesses).unwrap().is_none());
            store.keep_witness(&witnesses, false).unwrap();
            store.delete::<Origin>(ORIGIN..=ORIGIN).unwrap();
            assert!(store.ask_witness(&witnesses).unwrap().is_some());
        }
    }
}
