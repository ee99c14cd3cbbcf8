//! The threads that run the partner's jobs, and the pacer's. All have a higher priority than whole reads.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::thread::Builder;

use lantern_front::limits::RECENT_PAGES;
use lantern_front::{Lane, Prepared};
use lantern_protocol::Bucket;
use parking_lot::Mutex;

use super::desk::Desk;
use crate::shared::{Shared, lower_priority};

/// For recent pages' tables. A city's relay has 32 buckets, and 140 MB of them. Each keeps its page too.
const TABLES_BYTES: usize = 192 << 20;

/// The tables of each bucket's newest pages.
#[derive(Default)]
struct Tables {
    /// The latest version of the directory when they were made. The next may make pages void.
    version: u32,
    buckets: BTreeMap<Bucket, BTreeMap<u64, Arc<Prepared>>>,
}

pub(super) fn start(desk: &Arc<Desk>) -> io::Result<()> {
    let tables = Arc::new(Mutex::default());
    let threads = [
        (Lane::New, "sums", 0),
        (Lane::Opening, "unseal", 0),
        (Lane::Opening, "unseal", 0),
        (Lane::Opening, "unseal", 0),
        (Lane::Opening, "unseal", 0),
        (Lane::Recent, "recent", 2),
        (Lane::Old, "scans", 4),
        (Lane::Old, "scans", 4),
        (Lane::Old, "scans", 4),
    ];
    for (lane, name, niceness) in threads {
        let (desk, tables) = (desk.clone(), tables.clone());
        Builder::new().name(name.into()).spawn(move || {
            lower_priority(niceness);
            while let Some(job) = desk.next_job(lane) {
                desk.finish(
                    lane,
                    job.run(|bucket, page| prepare(&desk.shared, &tables, bucket, page)),
                );
                if matches!(lane, Lane::Recent | Lane::Old) {
                    desk.pacer.await_room();
                }
            }
        })?;
    }
    let desk = desk.clone();
    (Builder::new().name("pacer".into())).spawn(move || desk.pacer.run(&desk.shared))?;
    Ok(())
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
