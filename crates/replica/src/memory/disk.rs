//! A disk in memory that can be slow, fill up, and lose power in the middle of a write.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::rc::Rc;

use crate::certified::Certified;
use crate::store::{Image, Store, StoreError, Update};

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
    /// Time spent in syncs since the world last looked.
    pub busy_ms: u64,
    pub syncs: u64,
    pub rewritten_rounds: usize,
    /// The newest page has not been synced.
    has_hidden: bool,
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
}

impl SharedDisk {
    pub fn new(image: Image) -> Self {
        let contents = Contents::holding(image);
        let disk = Disk {
            contents,
            full: false,
            failing: None,
            sync_ms: 2,
            busy_ms: 0,
            syncs: 0,
            rewritten_rounds: 0,
            has_hidden: false,
        };
        Self(Rc::new(RefCell::new(disk)))
    }

    fn write(&self, syncs: u64, change: impl FnOnce(&mut Contents)) -> Result<(), StoreError> {
        let mut disk = self.0.borrow_mut();
        if disk.full {
            return Err(StoreError::Full);
        }
        disk.syncs += syncs;
        disk.busy_ms += syncs * disk.sync_ms;
        let failing = disk.failing.take_if(|_| syncs > 0);
        if failing != Some(false) {
            change(&mut disk.contents);
        }
        failing.map_or(Ok(()), |_| {
            Err(StoreError::Failed(io::Error::other("injected")))
        })
    }
}

impl Store for SharedDisk {
    fn append(&mut self, update: &Update) -> Result<(), StoreError> {
        self.write(1, |contents| {
            contents.previous = contents.image.clone();
            contents.image.apply(update.clone());
        })
    }

    fn rewrite(&mut self, image: &Image) -> Result<(), StoreError> {
        self.0.borrow_mut().rewritten_rounds += image.log.proposals_after(0).count();
        self.write(3, |contents| {
            contents.unsynced.clear();
            (contents.previous, contents.image) = (image.clone(), image.clone());
        })
    }

    fn put(&mut self, certified: &Certified) -> Result<(), StoreError> {
        let is_newest = certified.number.0 >= self.pages().end;
        self.0.borrow_mut().has_hidden |= is_newest;
        self.write(0, |contents| {
            contents.unsynced.push(certified.number.0);
            contents.pages.insert(certified.number.0, certified.clone());
        })
    }

    fn sync_pages(&mut self) -> Result<(), StoreError> {
        if !self.0.borrow().has_hidden {
            return Ok(());
        }
        let synced = self.write(1, |contents| contents.unsynced.clear());
        self.0.borrow_mut().has_hidden = synced.is_err();
        synced
    }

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

    fn discard_from(&mut self, number: u64) {
        let contents = &mut self.0.borrow_mut().contents;
        contents.pages.split_off(&number);
        contents.first = contents.first.min(number);
    }

    fn prune_before(&mut self, number: u64) -> Result<(), StoreError> {
        let contents = &mut self.0.borrow_mut().contents;
        contents.first = number;
        contents.pages.retain(|&kept, _| kept >= number);
        Ok(())
    }
}
