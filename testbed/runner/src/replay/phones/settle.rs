//! The wait after the stop, in which phones get what was saved before it.

use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;

use super::Phones;
use super::handset::Handset;
use crate::replay::cues::{POLL, page_ms, unix_ms};
use lantern_cluster::catch_interrupts;

/// How long phones go on with nothing new shown, and none catching up. The promise is 10 s.
const TIMEOUT: Duration = Duration::from_secs(15);
const LOG_EVERY: Duration = Duration::from_secs(5);

impl Phones<'_> {
    /// Waits until no phone is behind, or none shows anything more. Returns an alarm if a signal cut
    /// that short: the record is still worth having, but it must not pass for a whole run.
    pub(super) fn settle(&self) -> Result<Option<String>> {
        let interrupted = catch_interrupts()?;
        let page_gap = Duration::from_millis(page_ms(&self.stage.directory().settings));
        // A crowd that reads the past shows nothing, and all of it finishes at about one time.
        let past = Duration::from_secs(self.stage.shared.past.into()) / 8;
        let timeout = TIMEOUT + page_gap + past + self.stage.shared.sleep();
        let stop_unix_ms = unix_ms();
        let (mut shown, mut progressed, mut logged) = (0, Instant::now(), Instant::now());
        let mut fewest = usize::MAX;
        loop {
            let behind = self.behind(stop_unix_ms);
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

    /// A phone is behind until it passes the round of the stop.
    fn behind(&self, stop_unix_ms: u64) -> usize {
        let stop = self.stage.directory().settings.round_at(stop_unix_ms);
        let is_behind = |phone: &&Handset| phone.is_online() && phone.round.load(Relaxed) < stop.0;
        self.handsets().filter(is_behind).count()
    }
}
