//! The replies that a drop holds: in memory, and in one file for each day.
//!
//! A day is 24 hours in which the drop was in use. The wall clock has no say, so neither a wrong one
//! nor an outage ages a reply that no agent could fetch. After [`KEPT_DAYS`] it stays until its room is needed.

use std::collections::{HashMap, HashSet, VecDeque};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use lantern_feed::Network;
use lantern_protocol::fresh;
use lantern_protocol::reply_drop::{
    BATCH_REPLIES, Batch, CAPACITY, KEPT_DAYS, SEALED_BYTES, Sealed,
};
use rand::RngExt;

/// A mark and a reply.
const RECORD_BYTES: usize = 8 + SEALED_BYTES;
/// A network may add a reply while the free room is over this many times what it holds. So one gets a
/// ninth of the drop at most, and the last places go to those that have none.
const FREE_PER_HELD: usize = 8;
const HOUR: Duration = Duration::from_secs(3600);
/// The file that says how much of the newest day has passed.
const HOURS_FILE: &str = "hours";

pub(super) struct Shelf {
    folder: PathBuf,
    /// Newest first, and never empty.
    days: VecDeque<Day>,
    hours: u8,
    hour_began: Instant,
    /// Whether the newest file's name is known to be on the disk.
    is_name_synced: bool,
}

#[derive(Default)]
struct Day {
    /// Its file's name. Only the order of these matters.
    number: u64,
    /// In its file, with any that are damaged.
    records: usize,
    replies: Vec<(u64, Sealed)>,
    /// How many replies there are up to each mark.
    ends: HashMap<u64, usize>,
    /// Never stored, and not tied to any reply.
    by_network: HashMap<u32, usize>,
}

#[derive(Debug, PartialEq)]
pub(super) enum Refused {
    Share,
    Full,
    Disk,
}

impl Day {
    fn new(number: u64) -> Self {
        Self {
            number,
            ..Self::default()
        }
    }

    fn push(&mut self, mark: u64, sealed: Sealed) {
        self.replies.push((mark, sealed));
        self.ends.insert(mark, self.replies.len());
    }
}

impl Shelf {
    /// What cannot be read is left out, since a relay must start without it.
    pub fn open(folder: PathBuf, now: Instant) -> Self {
        let files = folder.read_dir().into_iter().flatten().flatten();
        let number = |file: fs::DirEntry| file.file_name().to_str()?.parse::<u32>().ok();
        let mut numbers = Vec::from_iter(files.filter_map(number).map(u64::from));
        numbers.sort();
        // Damage can zero a mark or repeat one. An agent that was given either would go back.
        let mut marks = HashSet::from([0]);
        let (mut days, mut unused) = (VecDeque::new(), Some(0));
        for number in numbers {
            let (mut day, bytes) = (Day::new(number), fs::read(folder.join(number.to_string())));
            // It may be readable at the next start, so nothing is written over it.
            unused = bytes.is_err().then_some(number + 1);
            for record in bytes.unwrap_or_default().as_chunks::<RECORD_BYTES>().0 {
                let mark = u64::from_be_bytes(record.as_chunks().0[0]);
                day.records += 1;
                if marks.insert(mark) {
                    day.push(mark, record.as_rchunks().1[0]);
                }
            }
            days.push_front(day);
        }
        if let Some(number) = unused {
            days.push_front(Day::new(number));
        }
        let hours = fs::read_to_string(folder.join(HOURS_FILE));
        Self {
            folder,
            days,
            hours: hours.ok().and_then(|it| it.parse().ok()).unwrap_or(0),
            hour_began: now,
            is_name_synced: false,
        }
    }

    /// Call it at each request. A longer wait for one counts as an hour.
    pub fn handle_time(&mut self, now: Instant) {
        if now < self.hour_began + HOUR {
            return;
        }
        (self.hours, self.hour_began) = ((self.hours % 24 + 1) % 24, now);
        _ = fs::write(self.folder.join(HOURS_FILE), self.hours.to_string());
        if self.hours == 0 {
            self.days.push_front(Day::new(self.days[0].number + 1));
            self.is_name_synced = false;
            // A day with no reply counts after a restart too.
            _ = self.newest_file();
            self.erase_if_empty(1 + KEPT_DAYS as usize);
        }
    }

    /// It goes by the file, which may have replies that could not be read.
    fn erase_if_empty(&mut self, age: usize) {
        if let Some(day) = self.days.get(age)
            && let path = self.folder.join(day.number.to_string())
            && path.metadata().is_ok_and(|it| it.len() == 0)
        {
            _ = fs::remove_file(path);
            self.days.remove(age);
        }
    }

    /// Returns once the reply is on the disk.
    pub fn add(&mut self, sealed: Sealed, from: Network) -> Result<(), Refused> {
        let week = || self.days.iter().take(1 + KEPT_DAYS as usize);
        let free = CAPACITY.saturating_sub(week().map(|it| it.replies.len()).sum());
        let held: usize = week().filter_map(|it| it.by_network.get(&from.0)).sum();
        if free == 0 {
            return Err(Refused::Full);
        } else if free <= held * FREE_PER_HELD {
            return Err(Refused::Share);
        }
        let mark = fresh::rng().random_range(1..=u64::MAX);
        let record = [&mark.to_be_bytes()[..], &sealed].concat();
        self.write(&record).or(Err(Refused::Disk))?;
        let day = &mut self.days[0];
        day.records += 1;
        day.push(mark, sealed);
        *day.by_network.entry(from.0).or_default() += 1;
        while self.days.iter().map(|it| it.replies.len()).sum::<usize>() > CAPACITY {
            self.erase_oldest();
        }
        Ok(())
    }

    fn erase_oldest(&mut self) {
        if let Some(day) = self.days.pop_back() {
            _ = fs::remove_file(self.folder.join(day.number.to_string()));
        }
    }

    fn newest_file(&self) -> io::Result<File> {
        fs::create_dir_all(&self.folder)?;
        File::options()
            .create(true)
            .write(true)
            .truncate(false)
            .open(self.folder.join(self.days[0].number.to_string()))
    }

    /// Writes over any part of a record that a crash or a full disk left.
    fn write(&mut self, record: &[u8]) -> io::Result<()> {
        let file = self.newest_file()?;
        file.write_all_at(record, (self.days[0].records * RECORD_BYTES) as u64)?;
        file.sync_data()?;
        if !self.is_name_synced {
            File::open(&self.folder)?.sync_all()?;
            File::open(self.folder.join(".."))?.sync_all()?;
            self.is_name_synced = true;
        }
        Ok(())
    }

    /// The replies that came after the one with this mark, or the oldest if none has it.
    pub fn after(&self, mark: u64, count: usize) -> Batch {
        let days = || self.days.iter().rev();
        let find = |(index, day): (usize, &Day)| Some((index, *day.ends.get(&mark)?));
        let (first, seen) = days().enumerate().find_map(find).unwrap_or_default();
        let later = days().skip(first).flat_map(|it| &it.replies).skip(seen);
        let mut batch = Batch {
            mark,
            replies: Vec::new(),
        };
        for (mark, sealed) in later.take(count.min(BATCH_REPLIES)) {
            batch.mark = *mark;
            batch.replies.push(*sealed);
        }
        batch
    }
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;

    /// In memory where there is such a folder, since a full drop takes 50,000 syncs.
    fn folder() -> TempDir {
        (tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir())).unwrap()
    }

    fn open(folder: &TempDir) -> Shelf {
        Shelf::open(folder.path().into(), Instant::now())
    }

    fn run(shelf: &mut Shelf, hours: usize) {
        (0..hours).for_each(|_| shelf.handle_time(shelf.hour_began + HOUR));
    }

    fn add(shelf: &mut Shelf, byte: u8) {
        shelf.add([byte; SEALED_BYTES], Network(0)).unwrap();
    }

    /// Returns how many each network added.
    fn flood(shelf: &mut Shelf) -> Vec<usize> {
        let junk = [2; SEALED_BYTES];
        let flood = |from| std::iter::from_fn(|| shelf.add(junk, Network(from)).ok()).count();
        Vec::from_iter((1..200).map(flood).take_while(|it| *it > 0))
    }

    fn after(shelf: &Shelf, mark: u64) -> Vec<u8> {
        Vec::from_iter(shelf.after(mark, 9).replies.iter().map(|it| it[0]))
    }

    #[test]
    fn replies_outlast_a_torn_write_and_restarts_until_their_room_is_needed() {
        let folder = folder();
        let mut shelf = open(&folder);
        add(&mut shelf, 1);
        run(&mut shelf, 24);
        add(&mut shelf, 2);
        let marks = [1, 2].map(|count| shelf.after(0, count).mark);
        shelf.write(&[9; 50]).unwrap();
        add(&mut open(&folder), 3);
        (1..2 * 400).for_each(|_| run(&mut open(&folder), 12));
        let mut shelf = open(&folder);
        assert_eq!(after(&shelf, 0), [1, 2, 3]);
        assert_eq!(marks.map(|it| after(&shelf, it)), [vec![2, 3], vec![3]]);
        // The week, the two days with replies, and the hours.
        let files = folder.path().read_dir().unwrap().count();
        assert_eq!(files, 1 + KEPT_DAYS as usize + 3);
        for from in 3..=CAPACITY as u32 {
            assert!(folder.path().join("0").exists());
            shelf.add([4; SEALED_BYTES], Network(from)).unwrap();
        }
        let rest = [2, 3, 4, 4, 4, 4, 4, 4, 4];
        assert_eq!([0, marks[0]].map(|it| after(&shelf, it)), [rest; 2]);
        assert!(!folder.path().join("0").exists());
    }

    #[test]
    fn neither_files_named_by_wrong_clocks_nor_a_long_pause_age_a_reply() {
        let folder = folder();
        for (byte, name) in [(1, "3"), (2, "20000"), (3, "50000")] {
            fs::write(folder.path().join(name), [byte; RECORD_BYTES]).unwrap();
        }
        let mut shelf = open(&folder);
        shelf.handle_time(shelf.hour_began + 10_000 * HOUR);
        run(&mut shelf, 48);
        add(&mut shelf, 4);
        assert_eq!(after(&open(&folder), 0), [1, 2, 3, 4]);
    }

    #[test]
    fn a_reader_gets_past_records_that_are_zeroed_or_repeated() {
        let folder = folder();
        let records = [1, 0, 2, 255, 3, 255, 0].map(|it| [it; RECORD_BYTES]);
        fs::write(folder.path().join("100"), records.as_flattened()).unwrap();
        add(&mut open(&folder), 4);
        let (shelf, mut mark, mut read) = (open(&folder), 0, Vec::new());
        for _ in 0..9 {
            let batch = shelf.after(mark, 1);
            mark = batch.mark;
            read.extend(batch.replies.iter().map(|it| it[0]));
        }
        assert_eq!(read, [1, 2, 255, 3, 4]);
    }

    #[test]
    fn a_flood_takes_a_bounded_share_and_pushes_nothing_out() {
        let folder = folder();
        let mut shelf = open(&folder);
        add(&mut shelf, 1);
        let taken = flood(&mut shelf);
        assert_eq!(taken[0], CAPACITY.div_ceil(9));
        assert!(taken.len() > 75, "{} networks filled it", taken.len());
        run(&mut shelf, 8 * 24 - 1);
        let late = [3; SEALED_BYTES];
        assert_eq!(shelf.add(late, Network(999)), Err(Refused::Full));
        assert_eq!(after(&shelf, 0)[0], 1);
        let bytes = folder.path().join("0").metadata().unwrap().len();
        assert_eq!(bytes as usize, CAPACITY * RECORD_BYTES);
        run(&mut shelf, 1);
        assert_eq!(shelf.add(late, Network(1)), Ok(()));
        assert_eq!(after(&open(&folder), 0), [3]);
    }

    #[test]
    #[should_panic(expected = "open bug: leave-outlasted")]
    fn a_reply_that_its_agent_has_not_fetched_outlasts_a_later_flood() {
        let folder = folder();
        let mut shelf = open(&folder);
        add(&mut shelf, 1);
        run(&mut shelf, 8 * 24);
        assert_eq!(after(&shelf, 0), [1]);
        flood(&mut shelf);
        assert_eq!(after(&shelf, 0)[0], 1, "open bug: leave-outlasted");
    }

    #[test]
    #[should_panic(expected = "open bug: old-replies-open-to-a-thief")]
    fn replies_do_not_outlast_their_week() {
        let folder = folder();
        let mut shelf = open(&folder);
        add(&mut shelf, 1);
        run(&mut shelf, 24);
        add(&mut shelf, 2);
        run(&mut shelf, 6 * 24);
        assert_eq!(after(&shelf, 0), [1, 2]);
        run(&mut shelf, 24);
        let left = after(&shelf, 0);
        assert_eq!(left, [2], "open bug: old-replies-open-to-a-thief");
    }

    #[test]
    fn a_reply_that_cannot_be_written_is_refused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut shelf = Shelf::open(file.path().into(), Instant::now());
        assert_eq!(shelf.add([1; SEALED_BYTES], Network(0)), Err(Refused::Disk));
        assert!(after(&shelf, 0).is_empty());
    }

    /// That device takes every write, and fails every sync.
    #[test]
    fn a_reply_that_cannot_be_synced_is_refused() {
        let folder = folder();
        std::os::unix::fs::symlink("/dev/null", folder.path().join("100")).unwrap();
        let added = open(&folder).add([1; SEALED_BYTES], Network(0));
        assert_eq!(added, Err(Refused::Disk));
    }
}
