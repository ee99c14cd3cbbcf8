//! The threads that run the partner's jobs, and the pacer's. New pages come first, and backlogs last.

pub(super) mod questions;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::thread::{Builder, available_parallelism};

use lantern_front::limits::RECENT_PAGES;
use lantern_front::{Lane, Prepared};
use lantern_protocol::Bucket;
use parking_lot::Mutex;

use super::desk::Desk;
use crate::shared::{Shared, lower_priority};
use questions::Questions;

/// For recent pages' tables. A city's relay has 32 buckets, and 140 MB of them. Each keeps its page too.
const TABLES_BYTES: usize = 192 << 20;

/// The tables of each bucket's newest pages.
#[derive(Default)]
struct Tables {
    /// The latest version of the directory when they were made. The next may make pages void.
    version: u32,
    buckets: BTreeMap<Bucket, BTreeMap<u64, Arc<Prepared>>>,
}

/// The most threads of one lane for encrypted reads.
const MOST_CORES: usize = 16;

#[derive(Clone)]
struct Worker {
    desk: Arc<Desk>,
    tables: Arc<Mutex<Tables>>,
    lane: Lane,
    name: &'static str,
}

pub(super) fn start(desk: &Arc<Desk>) -> io::Result<()> {
    if let Some(folder) = desk.shared.cache.source.question_folder() {
        let store = Arc::new(Questions::open(folder, desk.question_bytes as u64)?);
        desk.partner(|partner, _| partner.keep_questions_in(store.clone()));
        desk.questions.get_or_init(|| store);
    }
    let tables = Arc::new(Mutex::default());
    let cores = available_parallelism().map_or(1, |it| it.get().min(MOST_CORES));
    // Each lane's threads, and how far they stand behind the front's.
    let lanes = [
        (Lane::New, "sums", 1, 0),
        (Lane::EncryptedNew, "products", cores, 1),
        (Lane::Opening, "unseal", 4, 0),
        (Lane::Asking, "questions", cores.max(4), 2),
        (Lane::Recent, "recent", 1, 2),
        (Lane::EncryptedRecent, "recent runs", cores, 4),
        (Lane::Old, "scans", 3, 4),
        (Lane::EncryptedOld, "old runs", cores, 12),
    ];
    for (lane, name, threads, niceness) in lanes {
        let worker = Worker {
            desk: desk.clone(),
            tables: tables.clone(),
            lane,
            name,
        };
        worker.spawn(niceness, threads - 1)?;
    }
    let desk = desk.clone();
    (Builder::new().name("pacer".into())).spawn(move || desk.pacer.run(&desk.shared))?;
    Ok(())
}

impl Worker {
    fn spawn(self, niceness: i32, fellows: usize) -> io::Result<()> {
        let thread = Builder::new().name(self.name.into());
        thread.spawn(move || self.run(niceness, fellows)).map(drop)
    }

    /// Its first job starts the next of its fellows, which inherits its priority. So an unused lane has one thread.
    fn run(self, niceness: i32, mut fellows: usize) {
        lower_priority(niceness);
        let Self { desk, lane, .. } = &self;
        while let Some(job) = desk.next_job(*lane) {
            if fellows > 0 && self.clone().spawn(0, fellows - 1).is_ok() {
                fellows = 0;
            }
            let done = job.run(|bucket, page| prepare(&desk.shared, &self.tables, bucket, page));
            desk.finish(*lane, done);
            if lane.fetches() {
                desk.pacer.await_room();
            }
        }
    }
}

fn prepare(
    shared: &Shared,
    tables: &Mutex<Tables>,
    bucket: Bucket,
    number: u64,
) -> Option<Arc<Prepared>> {
    let (source, directories) = (&shared.cache.source, shared.cache.source.directories());
    let (held, version) = (source.pages(bucket).ok()?, directories.latest().version);
    held.contains(&number).then_some(())?;
    if let Some(prepared) = tables.lock().get(version, bucket, number) {
        return Some(prepared);
    }
    let page = shared.cache.read(bucket, number).ok()?;
    let (bytes, prepared) = (page.len(), Arc::new(Prepared::of(page, &directories)?));
    let oldest = held.end.saturating_sub(RECENT_PAGES);
    if number >= oldest {
        tables
            .lock()
            .keep(version, (bucket, number), (prepared.clone(), bytes), oldest);
    }
    Some(prepared)
}

impl Tables {
    fn get(&mut self, version: u32, bucket: Bucket, number: u64) -> Option<Arc<Prepared>> {
        if version > self.version {
            *self = Self {
                version,
                ..Self::default()
            };
        }
        Some(self.buckets.get(&bucket)?.get(&number)?.clone())
    }

    fn keep(
        &mut self,
        version: u32,
        (bucket, number): (Bucket, u64),
        (table, bytes): (Arc<Prepared>, usize),
        oldest: u64,
    ) {
        if version != self.version {
            return;
        }
        self.buckets.entry(bucket).or_default();
        let room = (TABLES_BYTES / self.buckets.len() / bytes).max(1);
        let pages = self.buckets.entry(bucket).or_default();
        pages.insert(number, table);
        while pages.len() > room || pages.first_key_value().is_some_and(|(it, _)| *it < oldest) {
            pages.pop_first();
        }
    }
}
