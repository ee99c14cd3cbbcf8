//! Encrypted reads' questions on disk: one file for each, named by its hash, with the bytes that the phone sent.
//! Their checksum is an attribute of the file, where the file system has those.
//!
//! A phone can send hers again, so nothing is synced, and any file may go. The partner checks what it
//! reads. One thread of low priority writes and deletes, and gives the room back when the disk fills.
//!
//! Whoever has the most bytes makes way, so no network can push out the questions of one that has fewer.

use std::collections::{HashMap, VecDeque};
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use lantern_feed::Network;
use lantern_front::{Again, QuestionStore};
use lantern_subscription::encrypted::{CHECKSUM_BYTES, QuestionId};
use lantern_subscription::partner_frames::MAX_FRAME_BYTES;
use parking_lot::Mutex;

use crate::shared::lower_priority;

/// A phone makes a new question at least daily.
const LIFE: Duration = Duration::from_secs(25 * 60 * 60);
/// The disk keeps this much for the logs, which take under a quarter of it in five minutes.
const SPARE_BYTES: u64 = 2 << 30;
const SPARE_FILES: u64 = 10_000;
/// While this much waits to be written, further questions wait without their bytes.
const UNWRITTEN_BYTES: usize = 128 << 20;
/// They take about 100 bytes each. A city's relay has a third as many.
const MOST_WAITING: usize = 250_000;
const REVIEW_EVERY: Duration = Duration::from_secs(5);
#[cfg(target_os = "linux")]
const CHECKSUM: &str = "user.lantern.checksum";
/// Networks count in so many groups, so that what is remembered of a question says little of an address.
const GROUPS: usize = 256;
/// Other fronts do not say whose questions they pass on. Those count as one more group.
const PASSED_ON: usize = GROUPS;
/// An upload is remembered for at least so many later ones, by when it has been opened or refused.
const UPLOADS: usize = 16_384;

pub(crate) struct Questions {
    shelf: Arc<Shelf>,
    /// The groups of the latest uploads to the relay's own front, and of those before.
    uploads: Mutex<[HashMap<QuestionId, usize>; 2]>,
    arrivals: Sender<Arrival>,
}

/// A question, its group, and how to get its bytes unless they are among the unwritten.
type Arrival = (QuestionId, usize, Option<Again>);

struct Shelf {
    folder: PathBuf,
    /// With their bytes in all.
    unwritten: Mutex<(HashMap<QuestionId, Bytes>, usize)>,
    /// The arrivals that the keeper has yet to take.
    waiting: AtomicUsize,
    files: AtomicU64,
    bytes: AtomicU64,
}

struct Keeper {
    shelf: Arc<Shelf>,
    most_bytes: u64,
    spare_bytes: u64,
    groups: Vec<Group>,
    /// Each with its bytes and its group.
    files: HashMap<QuestionId, (SystemTime, u64, usize)>,
    bytes: u64,
}

#[derive(Clone, Default)]
struct Group {
    /// One that has been written again is here twice.
    oldest_first: VecDeque<(SystemTime, QuestionId)>,
    bytes: u64,
}

/// What questions may take by default: the machine's or container's memory less 3 GiB, and at least a quarter.
pub(crate) fn default_bytes() -> usize {
    let number = |path, label| {
        let text = fs::read_to_string(path).ok()?;
        let word = text.strip_prefix(label)?.split_whitespace().next()?;
        word.parse::<usize>().ok()
    };
    let machine = number("/proc/meminfo", "MemTotal:").map(|kib| kib.saturating_mul(1024));
    let containers = [
        "/sys/fs/cgroup/memory.max",
        "/sys/fs/cgroup/memory/memory.limit_in_bytes",
    ];
    let limits = containers.into_iter().filter_map(|it| number(it, ""));
    let memory = limits.chain(machine).min().unwrap_or(2 << 30);
    memory.saturating_sub(3 << 30).max(memory / 4)
}

impl Questions {
    /// Its thread ends when it is dropped.
    pub fn open(folder: PathBuf, most_bytes: u64) -> io::Result<Self> {
        let (keeper, (arrivals, arrived)) = (Keeper::new(folder, most_bytes), channel());
        let shelf = keeper.shelf.clone();
        let thread = std::thread::Builder::new().name("keep questions".into());
        thread.spawn(move || keeper.run(arrived))?;
        Ok(Self {
            shelf,
            uploads: Mutex::default(),
            arrivals,
        })
    }

    /// Call it before the front hears of the upload.
    pub fn note_upload(&self, id: QuestionId, network: Network) {
        let [latest, earlier] = &mut *self.uploads.lock();
        if latest.len() >= UPLOADS {
            *earlier = std::mem::take(latest);
        }
        latest.insert(id, network.0 as usize % GROUPS);
    }

    /// Those on disk, and their bytes.
    pub fn counts(&self) -> (u64, u64) {
        (
            self.shelf.files.load(Relaxed),
            self.shelf.bytes.load(Relaxed),
        )
    }
}

impl QuestionStore for Questions {
    fn put(&self, id: QuestionId, bytes: Bytes, again: Again) {
        let group = self.uploads.lock().iter_mut().find_map(|it| it.remove(&id));
        let (unwritten, total) = &mut *self.shelf.unwritten.lock();
        if unwritten.contains_key(&id) || self.shelf.waiting.load(Relaxed) >= MOST_WAITING {
            return;
        }
        let again = (*total >= UNWRITTEN_BYTES).then_some(again);
        if again.is_none() {
            *total += bytes.len();
            unwritten.insert(id, bytes);
        }
        self.shelf.waiting.fetch_add(1, Relaxed);
        _ = self.arrivals.send((id, group.unwrap_or(PASSED_ON), again));
    }

    fn get(&self, id: QuestionId) -> Option<Bytes> {
        let unwritten = self.shelf.unwritten.lock().0.get(&id).cloned();
        unwritten.or_else(|| {
            let (mut bytes, checksum) = self.shelf.read(id).ok()?;
            bytes.extend(checksum.into_iter().flatten());
            Some(bytes.into())
        })
    }
}

impl Shelf {
    fn path(&self, id: QuestionId) -> PathBuf {
        self.folder.join(hex::encode(id.0))
    }

    fn read(&self, id: QuestionId) -> io::Result<(Vec<u8>, Option<[u8; CHECKSUM_BYTES]>)> {
        let file = File::open(self.path(id))?;
        let length = file.metadata()?.len().min(MAX_FRAME_BYTES as u64) as usize;
        let mut bytes = vec![0; length + CHECKSUM_BYTES];
        bytes.truncate(length);
        (&file).read_exact(&mut bytes)?;
        #[cfg(target_os = "linux")]
        if let mut checksum = [0; CHECKSUM_BYTES]
            && rustix::fs::fgetxattr(&file, CHECKSUM, &mut checksum) == Ok(CHECKSUM_BYTES)
        {
            return Ok((bytes, Some(checksum)));
        }
        Ok((bytes, None))
    }

    fn write(&self, id: QuestionId, bytes: &[u8]) -> io::Result<()> {
        let mut options = File::options();
        let options = options.write(true).create(true).truncate(true).mode(0o600);
        let mut file = options.open(self.path(id)).or_else(|_| {
            (fs::DirBuilder::new().recursive(true).mode(0o700)).create(&self.folder)?;
            options.open(self.path(id))
        })?;
        file.write_all(bytes)?;
        // This starts the writing at once. Otherwise a crowd's gigabytes would go together, ahead of a log's sync.
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).ok();
        Ok(())
    }
}

impl Keeper {
    fn new(folder: PathBuf, most_bytes: u64) -> Self {
        let shelf = Shelf {
            folder,
            unwritten: Mutex::default(),
            waiting: 0.into(),
            files: 0.into(),
            bytes: 0.into(),
        };
        Self {
            shelf: shelf.into(),
            most_bytes,
            spare_bytes: SPARE_BYTES,
            groups: vec![Group::default(); GROUPS + 1],
            files: HashMap::new(),
            bytes: 0,
        }
    }

    fn run(mut self, arrived: Receiver<Arrival>) {
        lower_priority(4);
        self.find_files(SystemTime::now());
        self.make_room(0, SystemTime::now());
        loop {
            self.shelf.files.store(self.files.len() as u64, Relaxed);
            self.shelf.bytes.store(self.bytes, Relaxed);
            match arrived.recv_timeout(REVIEW_EVERY) {
                Ok(arrival) => self.take(arrival, SystemTime::now()),
                Err(RecvTimeoutError::Timeout) => _ = self.make_room(0, SystemTime::now()),
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    /// It leaves alone whatever has no hash for a name. The rest are spread over the groups, since theirs are not stored.
    fn find_files(&mut self, now: SystemTime) {
        let found = |entry: io::Result<fs::DirEntry>| {
            let (entry, mut id) = (entry.ok()?, QuestionId([0; 32]));
            hex::decode_to_slice(entry.file_name().to_str()?, &mut id.0).ok()?;
            let facts = entry.metadata().ok()?;
            Some((facts.modified().ok()?.min(now), id, facts.len()))
        };
        let entries = fs::read_dir(&self.shelf.folder).into_iter().flatten();
        let mut files = Vec::from_iter(entries.filter_map(found));
        files.sort();
        (files.into_iter()).for_each(|(at, id, bytes)| self.note((id, id.0[0].into()), at, bytes));
    }

    fn take(&mut self, (id, group, again): Arrival, now: SystemTime) {
        self.shelf.waiting.fetch_sub(1, Relaxed);
        if let Some(again) = again {
            again().inspect(|bytes| self.store((id, group), bytes, now));
            return;
        }
        let bytes = self.shelf.unwritten.lock().0[&id].clone();
        self.store((id, group), &bytes, now);
        let (unwritten, total) = &mut *self.shelf.unwritten.lock();
        unwritten.remove(&id);
        *total -= bytes.len();
    }

    fn store(&mut self, (id, group): (QuestionId, usize), stored: &[u8], now: SystemTime) {
        if let Some((bytes, _checksum)) = stored.split_last_chunk::<CHECKSUM_BYTES>() {
            self.keep((id, group), bytes, now);
            #[cfg(target_os = "linux")]
            rustix::fs::setxattr(
                self.shelf.path(id),
                CHECKSUM,
                _checksum,
                rustix::fs::XattrFlags::empty(),
            )
            .ok();
        }
    }

    fn keep(&mut self, (id, group): (QuestionId, usize), bytes: &[u8], now: SystemTime) {
        let is_kept =
            self.files.contains_key(&id) && self.shelf.read(id).is_ok_and(|it| it.0 == bytes);
        if !self.make_room(if is_kept { 0 } else { bytes.len() as u64 }, now) || is_kept {
            return;
        }
        match self.shelf.write(id, bytes) {
            Ok(()) => self.note((id, group), now, bytes.len() as u64),
            Err(error) => {
                tracing::debug!(%error, "a question is not kept");
                self.delete(id);
            }
        }
    }

    fn note(&mut self, (id, group): (QuestionId, usize), at: SystemTime, bytes: u64) {
        self.forget(id);
        self.files.insert(id, (at, bytes, group));
        self.bytes += bytes;
        self.groups[group].bytes += bytes;
        self.groups[group].oldest_first.push_back((at, id));
    }

    fn forget(&mut self, id: QuestionId) {
        if let Some((_, bytes, group)) = self.files.remove(&id) {
            self.bytes -= bytes;
            self.groups[group].bytes -= bytes;
        }
    }

    fn delete(&mut self, id: QuestionId) {
        _ = fs::remove_file(self.shelf.path(id));
        self.forget(id);
    }

    /// Returns false if the group has none, or its oldest is not due.
    fn delete_oldest(&mut self, group: usize, is_due: impl Fn(SystemTime) -> bool) -> bool {
        let oldest = self.groups[group]
            .oldest_first
            .pop_front_if(|it| is_due(it.0));
        if let Some((at, id)) = oldest
            && self.files.get(&id).is_some_and(|it| it.0 == at)
        {
            self.delete(id);
        }
        oldest.is_some()
    }

    /// Deletes those that have expired, and the largest group's oldest until so many more bytes fit. Returns whether they do.
    fn make_room(&mut self, bytes: u64, now: SystemTime) -> bool {
        let fits = |it: &Self| it.bytes + bytes <= it.most_bytes && it.disk_has_room(bytes);
        // A clock that was set back by over a day ages them too.
        let age = |at| (now.duration_since(at)).unwrap_or_else(|early| early.duration());
        for group in 0..self.groups.len() {
            while self.delete_oldest(group, |at| age(at) >= LIFE) {}
        }
        while !fits(self) {
            let largest = (0..self.groups.len()).max_by_key(|it| self.groups[*it].bytes);
            if !largest.is_some_and(|it| self.delete_oldest(it, |_| true)) {
                return false;
            }
        }
        true
    }

    fn disk_has_room(&self, bytes: u64) -> bool {
        let mut folders = self.shelf.folder.ancestors();
        (folders.find_map(|it| rustix::fs::statvfs(it).ok())).is_some_and(|disk| {
            disk.f_bavail.saturating_mul(disk.f_frsize) >= self.spare_bytes.saturating_add(bytes)
                && (disk.f_files == 0 || disk.f_favail >= SPARE_FILES)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    fn keeper(folder: &tempfile::TempDir, most_bytes: u64) -> Keeper {
        let mut keeper = Keeper::new(folder.path().join("questions"), most_bytes);
        keeper.spare_bytes = 0;
        keeper.find_files(SystemTime::now());
        keeper
    }

    /// No thread takes its arrivals.
    fn unattended(keeper: &Keeper) -> (Questions, Receiver<Arrival>) {
        let (arrivals, arrived) = channel();
        let questions = Questions {
            shelf: keeper.shelf.clone(),
            uploads: Mutex::default(),
            arrivals,
        };
        (questions, arrived)
    }

    fn kept(keeper: &Keeper) -> Vec<u8> {
        Vec::from_iter((0..10).filter(|it| keeper.shelf.read(QuestionId([*it; 32])).is_ok()))
    }

    #[test]
    fn the_oldest_make_way_and_the_rest_expire_after_a_restart_too() {
        let (folder, now) = (tempfile::tempdir().unwrap(), SystemTime::now());
        let mut first = keeper(&folder, 300);
        (0..5).for_each(|it| first.keep((QuestionId([it; 32]), 0), &[it; 100], now));
        assert_eq!(kept(&first), [2, 3, 4]);

        let stranger = first.shelf.folder.join("notes");
        fs::write(&stranger, "not a question").unwrap();
        let mut second = keeper(&folder, 1000);
        second.keep((QuestionId([5; 32]), 0), &[5; 100], now + 24 * HOUR);
        assert_eq!((kept(&second), second.bytes), (vec![2, 3, 4, 5], 400));
        second.make_room(0, now + 26 * HOUR);
        assert_eq!((kept(&second), second.bytes), (vec![5], 100));
        assert!(stranger.exists());
    }

    #[test]
    fn neither_one_network_nor_other_fronts_can_push_out_another_networks() {
        let (folder, now) = (tempfile::tempdir().unwrap(), SystemTime::now());
        let mut keeper = keeper(&folder, 1000);
        let (questions, arrived) = unattended(&keeper);
        for nth in 0..100 {
            let (id, bytes) = (
                QuestionId([nth; 32]),
                Bytes::from(vec![nth; 100 + CHECKSUM_BYTES]),
            );
            match nth {
                0..3 => questions.note_upload(id, Network(nth.into())),
                3..50 => questions.note_upload(id, Network(99)),
                _ => {}
            }
            questions.put(id, bytes, Box::new(|| None));
            keeper.take(arrived.recv().unwrap(), now);
        }
        assert_eq!((kept(&keeper), keeper.bytes), (vec![0, 1, 2], 1000));
    }

    #[test]
    fn a_filling_disk_gets_its_room_back_and_no_more_questions() {
        let (folder, now) = (tempfile::tempdir().unwrap(), SystemTime::now());
        let mut keeper = keeper(&folder, 1000);
        keeper.keep((QuestionId([1; 32]), 0), &[1; 100], now);
        keeper.spare_bytes = u64::MAX;
        keeper.make_room(0, now);
        assert_eq!(kept(&keeper), [0; 0]);
        keeper.keep((QuestionId([2; 32]), 0), &[2; 100], now);
        assert_eq!((kept(&keeper), keeper.bytes), (vec![], 0));
    }

    #[test]
    fn a_torn_file_is_written_again_when_its_question_comes() {
        let (folder, now) = (tempfile::tempdir().unwrap(), SystemTime::now());
        let (mut keeper, id) = (keeper(&folder, 1000), QuestionId([1; 32]));
        keeper.keep((id, 0), &[1; 100], now);
        fs::write(keeper.shelf.path(id), [1; 40]).unwrap();
        keeper.keep((id, 0), &[1; 100], now + HOUR);
        keeper.make_room(0, now + LIFE);
        assert_eq!(keeper.shelf.read(id).unwrap().0, [1; 100]);
        assert_eq!(keeper.bytes, 100);
    }

    #[test]
    fn a_file_has_only_the_phones_bytes_and_gives_no_wrong_checksum() {
        let folder = tempfile::tempdir().unwrap();
        let (mut keeper, id) = (keeper(&folder, 1000), QuestionId([1; 32]));
        let (questions, arrived) = unattended(&keeper);
        questions.put(id, "question1234".into(), Box::new(|| None));
        keeper.take(arrived.recv().unwrap(), SystemTime::now());
        assert_eq!(fs::read(keeper.shelf.path(id)).unwrap(), b"question");
        let has_attributes = keeper.shelf.read(id).unwrap().1.is_some();
        let expected = ["question", "question1234"][usize::from(has_attributes)];
        assert_eq!(questions.get(id).unwrap(), expected);

        fs::remove_file(keeper.shelf.path(id)).unwrap();
        fs::write(keeper.shelf.path(id), "question").unwrap();
        assert_eq!(questions.get(id).unwrap(), "question");
    }

    #[test]
    fn a_stuck_disk_blocks_nobody_and_its_queue_is_bounded() {
        let folder = tempfile::tempdir().unwrap();
        let (questions, arrived) = unattended(&keeper(&folder, 0));
        let bytes = Bytes::from(vec![0; 1 << 20]);
        let put = |it| questions.put(QuestionId([it; 32]), bytes.clone(), Box::new(|| None));
        (0..=255).for_each(put);
        let waiting = (0..=255).filter_map(|it| questions.get(QuestionId([it; 32])));
        assert_eq!(waiting.count(), UNWRITTEN_BYTES >> 20);
        (0..MOST_WAITING).for_each(|_| put(255));
        assert_eq!(arrived.try_iter().count(), MOST_WAITING);
    }

    #[test]
    fn a_question_that_the_disk_had_no_time_for_is_stored_later() {
        let folder = tempfile::tempdir().unwrap();
        let mut keeper = keeper(&folder, 1000);
        let (questions, arrived) = unattended(&keeper);
        let large = vec![0; UNWRITTEN_BYTES].into();
        questions.put(QuestionId([0; 32]), large, Box::new(|| None));
        for (nth, is_open) in [(1, true), (2, false)] {
            let bytes = Bytes::from(vec![nth; 100]);
            let again = is_open.then(|| bytes.clone());
            questions.put(QuestionId([nth; 32]), bytes, Box::new(|| again));
        }
        (arrived.try_iter()).for_each(|it| keeper.take(it, SystemTime::now()));
        assert_eq!(kept(&keeper), [1]);
    }
}
