//! Stands in for a bucket's members who are not live phones.
//!
//! While the workload plays, a watcher is one more live phone, with no organizers, that notes each
//! page's time of arrival. Afterwards every member's own phone code scans her own columns of those
//! pages, so that this work takes no CPU from the rounds. A watcher that subscribes gets the whole
//! pages only then, by their heads.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, Write};
use std::ops::Range;
use std::path::Path;
use std::time::Instant;

use anyhow::Result;
use lantern_phone::{Event, Member, VerifiedPage, Window};
use lantern_protocol::{CertifiedPage, Directories, Hash};
use parking_lot::Mutex;

use super::handset::{Handset, as_shown};
use crate::replay::cues::unix_ms;
use crate::replay::record::Alert;

pub struct Watcher {
    pub handset: Handset,
    /// With the versions that came while it ran.
    directories: Mutex<Directories>,
    pages: Mutex<Pages>,
}

struct Pages {
    /// The Unix time and head of each page that the cursor passed.
    arrivals: Vec<(u64, Hash)>,
    /// The first of those, each after its length (8 bytes).
    spool: File,
    spooled: usize,
}

impl Watcher {
    pub fn new(directories: &Directories, handset: Handset, scratch: &Path) -> Result<Self> {
        Ok(Self {
            handset,
            directories: Mutex::new(directories.clone()),
            pages: Mutex::new(Pages {
                arrivals: Vec::new(),
                spool: tempfile::tempfile_in(scratch)?,
                spooled: 0,
            }),
        })
    }

    pub fn pages_passed(&self) -> Range<u64> {
        let first = self.handset.first_page;
        first..first + self.pages.lock().arrivals.len() as u64
    }

    pub fn note(&self, event: &Event) -> Result<()> {
        match event {
            Event::Directory(next) => _ = self.directories.lock().add(next.clone())?,
            Event::Page(page) => {
                self.pages.lock().arrivals.push((unix_ms(), page.head()));
                page.whole().inspect(|whole| self.keep(whole, page.head()));
            }
            _ => {}
        }
        Ok(())
    }

    /// Spools the page if it is the next one that the cursor passed.
    pub fn keep(&self, page: &CertifiedPage, head: Hash) {
        let mut pages = self.pages.lock();
        if (pages.arrivals.get(pages.spooled)).is_some_and(|next| next.1 == head) {
            let page = page.encode();
            let length = (page.len() as u64).to_be_bytes();
            match pages.spool.write_all(&[&length[..], &page].concat()) {
                Ok(()) => pages.spooled += 1,
                Err(error) => self.handset.alarm(error),
            }
        }
    }

    /// What each member's phone shows of the pages, the warm-up's included. The time is the
    /// page's arrival plus what that member's scan of it took, rounded up.
    pub fn sweep(&self, members: &mut [Member]) -> Result<Vec<Vec<(u64, Alert)>>> {
        let directories = self.directories.lock().clone();
        let pages = self.pages.lock();
        if pages.spooled < pages.arrivals.len() {
            (self.handset).alarm(format!(
                "no replica served its page {} whole",
                pages.spooled
            ));
        }
        let mut spool = BufReader::new(&pages.spool);
        spool.rewind()?;
        let mut window = Window::default();
        let mut shown = vec![Vec::new(); members.len()];
        for (arrived_ms, _) in &pages.arrivals[..pages.spooled] {
            let mut page = vec![0; read_number(&mut spool)? as usize];
            spool.read_exact(&mut page)?;
            let page = CertifiedPage::decode(page.into())?;
            window.push(VerifiedPage::new(&directories, self.handset.bucket, page)?);
            for (member, shown) in members.iter_mut().zip(&mut shown) {
                let started = Instant::now();
                for alert in member.scan(&window) {
                    let at_ms = arrived_ms + started.elapsed().as_millis() as u64 + 1;
                    shown.push((at_ms, as_shown(&alert)));
                }
            }
        }
        Ok(shown)
    }
}

fn read_number(spool: &mut impl Read) -> io::Result<u64> {
    let mut bytes = [0; 8];
    spool.read_exact(&mut bytes)?;
    Ok(u64::from_be_bytes(bytes))
}
