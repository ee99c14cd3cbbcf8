//! The wait after the stop, in which phones get what was saved before it.

use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use lantern_phone::Reads;

use super::Phones;
use super::handset::Handset;
use crate::replay::cues::{POLL, page_ms, unix_ms};
use lantern_cluster::catch_interrupts;
use lantern_workload::Id;

/// How long phones go on with nothing new shown, and none catching up. The promise is 10 s.
const TIMEOUT: Duration = Duration::from_secs(15);
/// Light readers also get the time to fetch this many columns, which the longest text fills.
const TIMEOUT_COLUMNS: u32 = 16;
const LOG_EVERY: Duration = Duration::from_secs(5);

impl Phones<'_> {
    /// Waits until no phone is behind, or none shows anything more. Returns an alarm if a signal cut
    /// that short: the record is still worth having, but it must not pass for a whole run.
    pub(super) fn settle(&self) -> Result<Option<String>> {
        let interrupted = catch_interrupts()?;
        let light = self.stage.shared.light();
        let fetching = light.map(|light| light.tick * TIMEOUT_COLUMNS / u32::from(light.columns));
        let page_gap = Duration::from_millis(page_ms(&self.stage.directory().settings));
        // A crowd that reads the past shows nothing, and all of it finishes at about one time.
        let past = Duration::from_secs(self.stage.shared.past.into()) / 8;
        let timeout = TIMEOUT + page_gap + past + fetching.unwrap_or(self.stage.shared.sleep());
        let (stop_unix_ms, expected) = (unix_ms(), self.expected());
        let (mut shown, mut progressed, mut logged) = (0, Instant::now(), Instant::now());
        let mut fewest = usize::MAX;
        loop {
            let behind = self.behind(stop_unix_ms, &expected);
            if behind < fewest {
                (fewest, progressed) = (behind, Instant::now());
            }
            let left = timeout.saturating_sub(progressed.elapsed());
            if behind == 0 || left.is_zero() {
                return Ok(None);
            } else if interrupted.load(Relaxed) {
                return Ok(Some(format!("stopped with {behind} phones still reading")));
            } else if logged.elapsed() >= LOG_EVERY {
                logged = Instant::now();
                tracing::info!(
                    "waiting for {behind} phones, for {} s unless more is shown; Ctrl-C ends the wait",
                    left.as_secs()
                );
            }
            thread::sleep(POLL);
            let now = self.live.values().map(|phone| phone.shown.lock().len());
            let now: usize = now.sum();
            if now > shown {
                (shown, progressed) = (now, Instant::now());
            }
        }
    }

    /// How many notifications the workload sends to each live phone.
    fn expected(&self) -> HashMap<Id, usize> {
        let workload = &self.stage.workload;
        let mut expected: HashMap<Id, usize> = self.live.keys().map(|id| (*id, 0)).collect();
        for member in (workload.sends.iter()).flat_map(|send| workload.audience(send)) {
            expected.entry(member).and_modify(|count| *count += 1);
        }
        expected
    }

    /// A phone is behind until it passes the round of the stop. A reader of digests passes no pages.
    /// It is behind until it has shown all that was sent to it, or until it says that it is current
    /// so long after the stop that it would count as cut off if it lacked anything from before.
    fn behind(&self, stop_unix_ms: u64, expected: &HashMap<Id, usize>) -> usize {
        let settings = &self.stage.directory().settings;
        let lacks_pages =
            |phone: &Handset| phone.round.load(Relaxed) < settings.round_at(stop_unix_ms).0;
        let since_stop = Duration::from_millis(unix_ms().saturating_sub(stop_unix_ms));
        let page_gap = Duration::from_millis(settings.page_gap_ms());
        let is_behind = |(id, phone): &(&Id, &Handset)| match phone.reads {
            _ if !phone.is_online() => false,
            Reads::Stream | Reads::Poll | Reads::Doze { .. } => lacks_pages(phone),
            Reads::Light(light) => {
                let vouches =
                    since_stop > TIMEOUT + page_gap + light.tick && phone.current.load(Relaxed);
                !vouches && phone.shown.lock().len() < expected[id]
            }
        };
        let watchers = self.watchers.iter().map(|watcher| &watcher.handset);
        watchers.filter(|phone| lacks_pages(phone)).count()
            + self.live.iter().filter(is_behind).count()
    }
}
