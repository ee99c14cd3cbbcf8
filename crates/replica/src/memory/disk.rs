//! A disk in memory that can be slow, fill up, and lose power in the middle of a write.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::rc::Rc;

use crate::certified::Certified;
use crate::store::{Done, Image, Job, Lane, Pages, Store, StoreError};

/// What survives a crash, and what a backup copies.
#[derive(Clone)]
pub struct Contents {
    pub image: Image,
    /// The image before its last append, which is what a torn or corrupt log reads back as.
    pub previous: Image,
    pub pages: BTreeMap<u64, Certified>,
    /// Pages that a power cut may take.
    pub unsynced: Vec<u64>,
    pub first: u64,
}

pub struct Disk {
    pub contents: Contents,
    pub full: bool,
    /// The next sync fails, with its data written (`true`) or not.
    pub failing: Option<bool>,
    pub sync_ms: u64,
    pub syncs: u64,
    pub rewritten_rounds: usize,
    /// The jobs under way, and when each will be done.
    running: BTreeMap<Lane, (Job, u64)>,
}

#[derive(Clone)]
pub struct SharedDisk(pub Rc<RefCell<Disk>>);

impl Contents {
    pub fn holding(image: Image) -> Self {
        Self {
            previous: image.clone(),
            image,
            pages: BTreeMap::new(),
            unsynced: Vec::new(),
            first: 0,
        }
    }

    /// All of a write but its sync.
    fn write(&mut self, job: Job) {
        match job {
            Job::Append(update) => {
                self.previous = self.image.clone();
                self.image.apply(update);
            }
            Job::Rewrite(image) => (self.previous, self.image) = (*image.clone(), *image),
            Job::Shelve {
                pages,
                prune_before,
            } => {
                self.unsynced.extend(pages.iter().map(|it| it.number.0));
                (self.pages).extend(pages.into_iter().map(|it| (it.number.0, it)));
                self.first = self.first.max(prune_before);
                self.pages = self.pages.split_off(&self.first);
            }
            Job::Read(_) => {}
        }
    }
}

impl SharedDisk {
    pub fn new(image: Image) -> Self {
        let contents = Contents::holding(image);
        let disk = Disk {
            contents,
            full: false,
            failing: None,
            sync_ms: 2,
            syncs: 0,
            rewritten_rounds: 0,
            running: BTreeMap::new(),
        };
        Self(Rc::new(RefCell::new(disk)))
    }

    #[cfg(test)]
    pub fn next_done_ms(&self) -> Option<u64> {
        self.0.borrow().running.values().map(|it| it.1).min()
    }

    /// The process has died. `got_through` says of each write under way whether it was made.
    pub fn interrupt(&self, mut got_through: impl FnMut() -> bool) {
        let disk = &mut *self.0.borrow_mut();
        for (job, _) in std::mem::take(&mut disk.running).into_values() {
            if !disk.full && got_through() {
                disk.contents.write(job);
            }
        }
    }
}

impl Store for SharedDisk {
    fn archive(&self) -> &impl Pages {
        self
    }

    fn start(&mut self, job: Job, now_ms: u64) {
        let mut disk = self.0.borrow_mut();
        let syncs = if disk.full { 0 } else { job.syncs() };
        let done_ms = now_ms + syncs * disk.sync_ms;
        disk.syncs += syncs;
        if let Job::Rewrite(image) = &job {
            disk.rewritten_rounds += image.log.proposals_after(0).count();
        }
        let earlier = disk.running.insert(job.lane(), (job, done_ms));
        assert!(earlier.is_none(), "a lane does one job at a time");
    }

    fn finish(&mut self, lane: Lane, now_ms: u64) -> Option<Result<Done, StoreError>> {
        (self.0.borrow().running.get(&lane)?.1 <= now_ms).then_some(())?;
        let (job, _) = self.0.borrow_mut().running.remove(&lane)?;
        if let Job::Read(read) = job {
            return Some(Ok(Done::Read(read.run(self))));
        }
        let mut disk = self.0.borrow_mut();
        if disk.full {
            return Some(Err(StoreError::Full));
        }
        if disk.failing != Some(false) {
            disk.contents.write(job);
        }
        Some(match (disk.failing.take(), lane) {
            (Some(_), _) => Err(StoreError::Failed(io::Error::other("injected"))),
            (None, Lane::Log) => Ok(Done::Logged),
            (None, _) => {
                disk.contents.unsynced.clear();
                Ok(Done::Shelved)
            }
        })
    }

    fn discard_from(&mut self, number: u64) {
        let contents = &mut self.0.borrow_mut().contents;
        contents.pages.split_off(&number);
        contents.first = contents.first.min(number);
    }
}

impl Pages for SharedDisk {
    fn get(&self, number: u64) -> Option<Certified> {
        self.0.borrow().contents.pages.get(&number).cloned()
    }

    fn check(&self, number: u64) -> Option<usize> {
        Some(self.0.borrow().contents.pages.get(&number)?.bytes())
    }

    fn absent(&self, numbers: Range<u64>) -> Vec<u64> {
        numbers
            .filter(|&number| self.check(number).is_none())
            .collect()
    }

    fn pages(&self) -> Range<u64> {
        let contents = &self.0.borrow().contents;
        let end = contents
            .pages
            .last_key_value()
            .map_or(0, |(number, _)| number + 1);
        contents.first..end.max(contents.first)
    }
}
