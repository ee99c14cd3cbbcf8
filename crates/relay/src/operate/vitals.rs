//! The four things that a relay needs of its machine, judged alike before it starts and while it runs.

use std::io;
use std::path::Path;

use lantern_protocol::{CertifiedPage, Directory, PageHashes, RelayId};
use lantern_round::Schedule;
use rustix::process::{Resource, getrlimit};
use serde::{Deserialize, Serialize};

const DAY_MS: u64 = 86_400_000;
/// Time for a volunteer to notice and get a larger disk.
const LEAST_DISK_DAYS: u64 = 7;
/// Links to agents and relays, logs, and a few thousand phones.
const LEAST_OPEN_FILES: u64 = 8192;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Vitals {
    /// How far this clock is ahead of the median of the other relays that answered.
    pub clock_ahead_ms: Option<i64>,
    pub open_file_limit: u64,
    /// `None` if the disk cannot be asked.
    pub disk_free_bytes: Option<u64>,
    /// At the full pace. `None` if retention stops the logs from growing first.
    pub disk_days: Option<u64>,
    pub relays_reached: usize,
    pub other_relays: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Finding {
    pub check: &'static str,
    pub ok: bool,
    /// What was found and, if it is not ok, what to do.
    pub detail: String,
}

impl Vitals {
    /// `offsets_ms` has, for each relay reached, how far its clock is ahead of this one. `pages_held`
    /// is the length of the shortest log.
    pub fn measure(
        folder: &Path,
        directory: &Directory,
        me: RelayId,
        mut offsets_ms: Vec<i64>,
        pages_held: u64,
    ) -> Self {
        offsets_ms.sort_unstable();
        let median_ms = offsets_ms.get(offsets_ms.len() / 2);
        let disk_free_bytes = free_bytes(folder).ok();
        Self {
            clock_ahead_ms: median_ms.map(|offset_ms| offset_ms.saturating_neg()),
            open_file_limit: getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX),
            disk_free_bytes,
            disk_days: disk_days(directory, me, disk_free_bytes.unwrap_or(0), pages_held),
            relays_reached: offsets_ms.len(),
            other_relays: directory.relays.iter().filter(|r| r.id != me).count(),
        }
    }

    pub fn findings(&self, directory: &Directory) -> [Finding; 4] {
        let tolerance_ms = Schedule::clock_tolerance_ms(directory);
        let clock = match self.clock_ahead_ms {
            Some(ms) => format!("this clock is {ms:+} ms from the other relays'"),
            None => "no other relay answered, so the clock is unchecked".into(),
        };
        let disk = match self.disk_days {
            Some(days) => format!("the disk is full in {days} days"),
            None => "the disk has room for all that retention keeps".into(),
        };
        let (reached, others) = (self.relays_reached, self.other_relays);
        [
            finding(
                "clock",
                (self.clock_ahead_ms).is_none_or(|ms| ms.unsigned_abs() <= tolerance_ms),
                clock,
                "run an NTP client such as chrony",
            ),
            finding(
                "open files",
                self.open_file_limit >= LEAST_OPEN_FILES,
                format!("the limit on open files is {}", self.open_file_limit),
                "raise the hard limit: every phone needs one",
            ),
            finding(
                "disk",
                self.disk_days.is_none_or(|days| days >= LEAST_DISK_DAYS),
                disk,
                "add space, or ask the administrator to set a retention",
            ),
            finding(
                "peers",
                2 * reached >= others,
                format!("{reached} of {others} other relays answer"),
                "check the network and the firewall",
            ),
        ]
    }
}

fn finding(check: &'static str, ok: bool, found: String, remedy: &str) -> Finding {
    let detail = if ok {
        found
    } else {
        format!("{found}; {remedy}")
    };
    Finding { check, ok, detail }
}

fn free_bytes(folder: &Path) -> io::Result<u64> {
    let disk = rustix::fs::statvfs(folder)?;
    Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
}

fn disk_days(directory: &Directory, me: RelayId, free_bytes: u64, pages_held: u64) -> Option<u64> {
    let settings = &directory.settings;
    let receipt_bytes = PageHashes::wire_bytes(settings, directory.selection(), settings.pace);
    let page_bytes = CertifiedPage::wire_bytes(settings, settings.pace) + receipt_bytes;
    let shards = directory.shards_held_by(me);
    let buckets: usize = shards.map(|shard| settings.buckets_of(shard).len()).sum();
    let rounds = free_bytes.checked_div((buckets * page_bytes) as u64)?;
    let fits = |kept: u64| kept.saturating_sub(pages_held) < rounds;
    let grows = !settings.retention_rounds.is_some_and(fits);
    grows.then_some(rounds.saturating_mul(settings.round_ms.into()) / DAY_MS)
}
