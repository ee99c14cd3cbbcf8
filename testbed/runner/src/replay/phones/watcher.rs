//! Stands in for a bucket's members who are not live phones.
//!
//! While the workload plays, a watcher is one more live phone, with no organizers, that puts each
//! verified page on disk with its time of arrival. Afterwards every member's own phone code scans
//! those pages, so that this work takes no CPU from the rounds.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, Write};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use anyhow::Result;
use lantern_phone::{Event, Member, Reads, VerifiedPage, Window};
use lantern_protocol::{Bucket, CertifiedPage, Directories};
use parking_lot::Mutex;

use super::handset::{Handset, as_shown};
use crate::replay::cues::unix_ms;
use crate::replay::record::Alert;

pub struct Watcher {
    pub handset: Handset,
    /// With the versions that came while it ran.
    directories: Mutex<Directories>,
    /// For each page: the Unix time (8 bytes), the length (8) and the page.
    spool: File,
    pub pages: AtomicU64,
}

impl Watcher {
    pub fn new(directories: &Directories, bucket: Bucket, scratch: &Path) -> Result<Self> {
        Ok(Self {
            handset: Handset::new(bucket, Reads::Stream),
            directories: Mutex::new(directories.clone()),
            spool: tempfile::tempfile_in(scratch)?,
            pages: AtomicU64::default(),
        })
    }

    pub fn note(&self, event: &Event) -> Result<()> {
        match event {
            Event::Directory(next) => _ = self.directories.lock().add(next.clone())?,
            Event::Page(page) => {
                let page = page.certified().encode();
                let fields = [unix_ms(), page.len() as u64].map(u64::to_be_bytes);
                (&self.spool).write_all(&[fields.as_flattened(), &page].concat())?;
                self.pages.fetch_add(1, Relaxed);
            }
            _ => {}
        }
        Ok(())
    }

    /// What each member's phone shows of the pages, the warm-up's included. The time is the
    /// page's arrival plus what that member's scan of it took, rounded up.
    pub fn sweep(&self, members: &mut [Member]) -> Result<Vec<Vec<(u64, Alert)>>> {
        let directories = self.directories.lock().clone();
        let mut spool = BufReader::new(&self.spool);
        spool.rewind()?;
        let mut window = Window::default();
        let mut shown = vec![Vec::new(); members.len()];
        for _ in 0..self.pages.load(Relaxed) {
            let arrived_ms = read_number(&mut spool)?;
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
