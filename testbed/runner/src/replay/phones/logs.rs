//! Pulls every replica's log at the end, as any reader could.

use std::thread;
use std::time::{Duration, Instant};

use lantern_phone::Client;
use lantern_protocol::{Directory, PageNumber, RelayEntry};

use super::watcher::Watcher;
use crate::replay::record::PageRow;

/// A relay that gives no new page for this long is left out from there on: it is down, paused, cut
/// off or far behind.
const TIMEOUT: Duration = Duration::from_secs(10);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(500);
const PAGES_AT_ONCE: u64 = 64;

/// Reads each bucket as far as its watcher got, so that healthy replicas give equal logs
/// although they go on publishing. The watcher gets the pages that it lacks.
pub fn pull(directory: &Directory, watchers: &[Watcher]) -> Vec<PageRow> {
    thread::scope(|scope| {
        let pull = |relay| scope.spawn(move || pull_relay(directory, relay, watchers));
        let pulls: Vec<_> = directory.relays.iter().map(pull).collect();
        let rows = pulls
            .into_iter()
            .map(|pull| pull.join().expect("a pull does not panic"));
        rows.flatten().collect()
    })
}

fn pull_relay(directory: &Directory, relay: &RelayEntry, watchers: &[Watcher]) -> Vec<PageRow> {
    let holds = |bucket| {
        let shard = directory.settings.shard_of(bucket);
        shard.is_some_and(|shard| directory.replicas(shard).contains(&relay.id))
    };
    let held =
        (watchers.iter()).filter(|it| holds(it.handset.bucket) && !it.pages_passed().is_empty());
    let mut wanted: Vec<_> = held.map(|it| (it, it.pages_passed())).collect();
    let mut client = Client::new(relay, REQUEST_TIMEOUT);
    let mut rows = Vec::new();
    let mut progressed = Instant::now();
    while !wanted.is_empty() && progressed.elapsed() < TIMEOUT {
        let before = rows.len();
        wanted.retain_mut(|(watcher, numbers)| {
            let bucket = watcher.handset.bucket;
            if progressed.elapsed() >= TIMEOUT {
                return true;
            }
            let count = PAGES_AT_ONCE.min(numbers.end - numbers.start);
            for page in (client.pages(bucket, PageNumber(numbers.start), count)).unwrap_or_default()
            {
                let head = page.page.head(directory);
                watcher.keep(&page, head);
                rows.push(PageRow {
                    relay: relay.id,
                    bucket,
                    page: page.page.header.number.0,
                    round: page.page.header.round.0,
                    bytes: page.encode().len(),
                    sha256: head.0,
                    directory: page.page.header.directory,
                });
                numbers.start += 1;
                progressed = Instant::now();
            }
            !numbers.is_empty()
        });
        if rows.len() == before {
            thread::sleep(RETRY_AFTER);
        }
    }
    rows
}
