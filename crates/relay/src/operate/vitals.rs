//! The four things that a relay needs of its machine, judged alike before it starts and while it runs.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use lantern_protocol::clock::now_ms;
use lantern_protocol::{Certificate, CertifiedPage, Directories, Directory, RelayId};
use lantern_round::Schedule;
use parking_lot::Mutex;
use rustix::fs::statvfs;
use rustix::process::{Resource, getrlimit};
use serde::{Deserialize, Serialize};

use crate::Home;

const DAY_MS: u64 = 86_400_000;
/// Time for a volunteer to notice and get a larger disk.
const LEAST_DISK_DAYS: u64 = 7;
/// Links to agents and relays, logs, and a few thousand phones.
const LEAST_OPEN_FILES: u64 = 8192;
/// Anyone may ask for a status, and a log can have thousands of files.
const MEASURE_AGAIN: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Vitals {
    /// How far this clock is ahead of the median of the other relays that answered.
    pub clock_ahead_ms: Option<i64>,
    pub open_file_limit: u64,
    /// Of the disk that the logs will fill first. `None` if it cannot be asked.
    pub disk_free_bytes: Option<u64>,
    /// At the full pace, under the version in force or any that is planned.
    /// `None` if retention stops the logs from growing first.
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
    /// `offsets_ms` has, for each relay reached, how far its clock is ahead of this one.
    pub fn measure(
        home: &Home,
        directories: &Directories,
        me: RelayId,
        mut offsets_ms: Vec<i64>,
        log_sizes: &LogSizes,
    ) -> Self {
        offsets_ms.sort_unstable();
        let median_ms = offsets_ms.get(offsets_ms.len() / 2);
        let directory = directories.at_time(now_ms());
        let rooms = directories
            .current_and_coming(now_ms())
            .flat_map(|version| {
                let disks = disks(home, version, me, log_sizes).into_values();
                disks.map(|it| (disk_days(version, &it), it.free_bytes))
            });
        let fullest =
            rooms.min_by_key(|(days, free_bytes)| (days.unwrap_or(u64::MAX), *free_bytes));
        let (disk_days, disk_free_bytes) = fullest.unwrap_or_default();
        Self {
            clock_ahead_ms: median_ms.map(|offset_ms| offset_ms.saturating_neg()),
            open_file_limit: getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX),
            disk_free_bytes,
            disk_days,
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

/// The bytes that each log's pages took, and when.
#[derive(Default)]
pub struct LogSizes(Mutex<BTreeMap<PathBuf, (u64, Instant)>>);

impl LogSizes {
    fn of(&self, log: &Path) -> u64 {
        let mut sizes = self.0.lock();
        sizes.retain(|_, (_, at)| at.elapsed() < MEASURE_AGAIN);
        let measure = || (segment_bytes(log), Instant::now());
        sizes.entry(log.into()).or_insert_with(measure).0
    }
}

fn segment_bytes(folder: &Path) -> u64 {
    let size = |entry: std::fs::DirEntry| match (entry.metadata(), entry.path()) {
        (Ok(it), path) if it.is_dir() => segment_bytes(&path),
        (Ok(it), path) if path.extension().is_some_and(|it| it == "pages") => it.len(),
        _ => 0,
    };
    folder
        .read_dir()
        .into_iter()
        .flatten()
        .flatten()
        .map(size)
        .sum()
}

struct Disk {
    free_bytes: Option<u64>,
    /// Those whose pages go there.
    buckets: usize,
    /// What their pages take, which retention will free for later ones.
    held_bytes: u64,
}

/// Where the logs are or will be, by device. Any folder on the way may be a mount or a link.
fn disks(
    home: &Home,
    directory: &Directory,
    me: RelayId,
    log_sizes: &LogSizes,
) -> BTreeMap<Option<u64>, Disk> {
    let buckets = |shard| directory.settings.buckets_of(shard).len();
    let logs = (directory.shards_held_by(me)).map(|it| (home.shard(it), buckets(it)));
    let mut logs = Vec::from_iter(logs);
    if logs.is_empty() {
        logs.push((home.data(), 0));
    }
    let mut disks = BTreeMap::new();
    for (log, buckets) in logs {
        let folder = log.ancestors().find(|it| it.exists()).unwrap_or(&log);
        let device = folder.metadata().ok().map(|it| it.dev());
        let disk = disks.entry(device).or_insert_with(|| Disk {
            free_bytes: (statvfs(folder).ok()).map(|it| it.f_bavail.saturating_mul(it.f_frsize)),
            buckets: 0,
            held_bytes: 0,
        });
        disk.buckets += buckets;
        disk.held_bytes += log_sizes.of(&log);
    }
    disks
}

fn disk_days(directory: &Directory, disk: &Disk) -> Option<u64> {
    let settings = &directory.settings;
    let receipt_bytes = Certificate::wire_bytes(settings);
    let page_bytes = CertifiedPage::wire_bytes(settings, settings.pace) + receipt_bytes;
    let pages = (disk.free_bytes.unwrap_or(0)).checked_div((disk.buckets * page_bytes) as u64)?;
    let pages_held = disk.held_bytes / (disk.buckets * page_bytes) as u64;
    let fits = |kept: u64| {
        kept.div_ceil(settings.page_rounds())
            .saturating_sub(pages_held)
            < pages
    };
    let grows = !settings.retention_rounds.is_some_and(fits);
    let page_ms = settings.page_rounds() * u64::from(settings.round_ms);
    grows.then_some(pages.saturating_mul(page_ms) / DAY_MS)
}

#[cfg(test)]
mod tests {
    use lantern_protocol::{Identity, PaceFor, RelayEntry, Settings};

    use super::*;

    #[test]
    fn small_pages_of_the_last_pace_do_not_count_as_room_for_large_ones() {
        let key = Identity::from_seed(&[1; 32]);
        let relay = RelayEntry::new(
            RelayId(0),
            "c".into(),
            key.card(),
            "r:1".into(),
            "r:2".into(),
        );
        let mut whole = Settings::sized_for(1, 1_000);
        let small_pages = DAY_MS / u64::from(whole.round_ms);
        (whole.pace, whole.retention_rounds) = (1, Some(small_pages));
        let mut directory = Directory::first("f".into(), &key, whole, vec![relay], Vec::new());
        let mut disk = Disk {
            free_bytes: Some(130_000_000),
            buckets: 1,
            held_bytes: 0,
        };
        assert_eq!(disk_days(&directory, &disk), None);
        let small_bytes = CertifiedPage::wire_bytes(&directory.settings, 1) as u64;

        // A day of these takes over 4 GB.
        let light = &mut directory.settings;
        (light.pace_for, light.page_rounds, light.pace) = (PaceFor::Light, Some(2), 1_000);
        assert_eq!(disk_days(&directory, &disk), Some(0));
        disk.held_bytes = small_pages * small_bytes;
        assert!(disk_days(&directory, &disk).is_some());
        disk.held_bytes = 5_000_000_000;
        assert_eq!(disk_days(&directory, &disk), None);
    }
}
