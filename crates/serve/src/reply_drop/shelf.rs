//! The replies that a drop holds: in memory, and in one file for each day.
//!
//! Nothing is pushed out before its time. Nothing is synced either, since that would let strangers
//! hold up the logs on the same disk, and other relays have the same reply.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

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

pub(super) struct Shelf {
    folder: PathBuf,
    today: u64,
    days: BTreeMap<u64, Day>,
}

#[derive(Default)]
struct Day {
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
    fn push(&mut self, mark: u64, sealed: Sealed) {
        self.replies.push((mark, sealed));
        // A power cut can leave zeros, and 0 asks for everything.
        self.ends
            .extend((mark != 0).then_some((mark, self.replies.len())));
    }
}

impl Shelf {
    /// What cannot be read is left out, since a relay must start without it.
    pub fn open(folder: PathBuf, today: u64) -> Self {
        let read = |file: fs::DirEntry| {
            let (number, mut day) = (file.file_name().to_str()?.parse().ok()?, Day::default());
            for record in fs::read(file.path()).ok()?.as_chunks::<RECORD_BYTES>().0 {
                day.push(
                    u64::from_be_bytes(*record.first_chunk()?),
                    *record.last_chunk()?,
                );
            }
            Some((number, day))
        };
        let files = folder.read_dir().into_iter().flatten().flatten();
        let days = files.filter_map(read).collect();
        let mut shelf = Self {
            folder,
            today,
            days,
        };
        shelf.turn_to(today);
        shelf
    }

    /// Erases old days, and those that a wrong clock put far ahead.
    pub fn turn_to(&mut self, today: u64) {
        self.today = today;
        for (day, _) in self
            .days
            .extract_if(.., |day, _| day.abs_diff(today) > KEPT_DAYS)
        {
            _ = fs::remove_file(self.folder.join(day.to_string()));
        }
    }

    pub fn add(&mut self, sealed: Sealed, from: Network) -> Result<(), Refused> {
        let free = CAPACITY.saturating_sub(self.days.values().map(|it| it.replies.len()).sum());
        let held: usize = self
            .days
            .values()
            .filter_map(|it| it.by_network.get(&from.0))
            .sum();
        if free == 0 {
            return Err(Refused::Full);
        } else if free <= held * FREE_PER_HELD {
            return Err(Refused::Share);
        }
        // A clock that is set back must not put a reply before a mark that has been given out.
        let number = self.days.keys().copied().fold(self.today, u64::max);
        let index = self.days.get(&number).map_or(0, |it| it.replies.len());
        let mark = fresh::rng().random_range(1..=u64::MAX);
        let record = [&mark.to_be_bytes()[..], &sealed].concat();
        self.write(number, index, &record).or(Err(Refused::Disk))?;
        let day = self.days.entry(number).or_default();
        day.push(mark, sealed);
        *day.by_network.entry(from.0).or_default() += 1;
        Ok(())
    }

    /// Writes over any part of a record that a crash or a full disk left.
    fn write(&self, day: u64, index: usize, record: &[u8]) -> io::Result<()> {
        fs::create_dir_all(&self.folder)?;
        let path = self.folder.join(day.to_string());
        let file = File::options()
            .create(true)
            .write(true)
            .truncate(false)
            .open(path)?;
        file.write_all_at(record, (index * RECORD_BYTES) as u64)
    }

    /// The replies that came after the one with this mark, or the oldest if none has it.
    pub fn after(&self, mark: u64, count: usize) -> Batch {
        let find = |(number, day): (&u64, &Day)| Some((*number, *day.ends.get(&mark)?));
        let (first, seen) = self.days.iter().find_map(find).unwrap_or_default();
        let later = self
            .days
            .range(first..)
            .flat_map(|it| &it.1.replies)
            .skip(seen);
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
    use super::*;

    fn add(shelf: &mut Shelf, byte: u8) {
        shelf.add([byte; SEALED_BYTES], Network(0)).unwrap();
    }

    fn after(shelf: &Shelf, mark: u64) -> Vec<u8> {
        shelf
            .after(mark, 9)
            .replies
            .iter()
            .map(|it| it[0])
            .collect()
    }

    #[test]
    fn replies_outlast_a_torn_write_and_a_clock_set_back_but_not_their_week() {
        let folder = tempfile::tempdir().unwrap();
        let mut shelf = Shelf::open(folder.path().into(), 100);
        add(&mut shelf, 1);
        shelf.turn_to(101);
        add(&mut shelf, 2);
        let marks = [1, 2].map(|count| shelf.after(0, count).mark);
        shelf.write(101, 1, &[9; 50]).unwrap();
        add(&mut Shelf::open(folder.path().into(), 100), 3);
        let mut shelf = Shelf::open(folder.path().into(), 107);
        assert_eq!(after(&shelf, 0), [1, 2, 3]);
        assert_eq!(marks.map(|it| after(&shelf, it)), [vec![2, 3], vec![3]]);
        shelf.turn_to(108);
        assert_eq!([0, marks[0]].map(|it| after(&shelf, it)), [[2, 3]; 2]);
        assert_eq!(folder.path().read_dir().unwrap().count(), 1);
    }

    #[test]
    fn a_flood_takes_a_bounded_share_and_pushes_nothing_out() {
        let folder = tempfile::tempdir().unwrap();
        let mut shelf = Shelf::open(folder.path().into(), 100);
        add(&mut shelf, 1);
        let junk = [2; SEALED_BYTES];
        let flood = |from| std::iter::from_fn(|| shelf.add(junk, Network(from)).ok()).count();
        let taken = Vec::from_iter((1..200).map(flood).take_while(|it| *it > 0));
        assert_eq!(taken[0], CAPACITY.div_ceil(9));
        assert!(taken.len() > 75, "{} networks filled it", taken.len());
        assert_eq!(shelf.add(junk, Network(999)), Err(Refused::Full));
        assert_eq!(after(&shelf, 0)[0], 1);
        let bytes = folder.path().join("100").metadata().unwrap().len();
        assert_eq!(bytes as usize, CAPACITY * RECORD_BYTES);
        shelf.turn_to(108);
        assert_eq!(shelf.add(junk, Network(1)), Ok(()));
    }

    #[test]
    fn a_reply_that_cannot_be_written_is_refused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut shelf = Shelf::open(file.path().into(), 100);
        assert_eq!(shelf.add([1; SEALED_BYTES], Network(0)), Err(Refused::Disk));
        assert!(after(&shelf, 0).is_empty());
    }
}
