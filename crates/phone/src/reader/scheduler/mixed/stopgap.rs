//! Reading light pages whole while too few replicas can answer a subscription.
//!
//! That trusts nobody, but takes far more data. So it stops at what the member's word covers for the day.
//! A light reader takes encrypted answers instead, if two replicas can give them.

use std::ops::Range;

use lantern_protocol::feed::SPAN_PAGES;
use lantern_protocol::{CertifiedPage, Header, RelayId};

use crate::chain::VerifiedPage;
use crate::error::Trouble;
use crate::reader::batch::{BATCH_PAGES, Batch};
use crate::reader::progress::Progress;
use crate::reader::pull::{Pull, Sink};
use crate::reader::reading::Reading;
use crate::reader::subscribed::Subscriber;
use crate::transport::Source;

/// Replicas that have just started link to each other within this time.
const GRACE_MS: u64 = 1500;
/// Each request is paid for before it is sent, since the phone may be killed before it could count the answer.
const RUN_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub(super) struct Stopgap {
    pull: Pull,
    since_ms: Option<u64>,
    /// What has been paid for, and has not come.
    owed_bytes: u64,
}

/// Takes whole pages of any version that she has agreed to read.
struct Agreed<'a> {
    progress: &'a mut Progress,
    owed_bytes: &'a mut u64,
}

impl Stopgap {
    pub fn is_idle(&self) -> bool {
        self.pull.is_idle()
    }

    pub async fn listen(&mut self, reading: &mut Reading, progress: &mut Progress) {
        let owed_bytes = &mut self.owed_bytes;
        let sink = &mut Agreed {
            progress,
            owed_bytes,
        };
        let outcome = self.pull.read(reading, sink).await;
        let unsent_bytes = match outcome {
            Ok(()) if !self.is_idle() => return,
            Ok(()) | Err((_, Trouble::Unreachable(_) | Trouble::Busy(_) | Trouble::Status(_))) => {
                let begun_bytes = u64::from(self.pull.is_within_page()) * widest_bytes(reading);
                self.owed_bytes.saturating_sub(begun_bytes)
            }
            // The rest may have come behind a bad page.
            Err(_) => 0,
        };
        reading.refund(unsent_bytes);
        if let Err((source, trouble)) = outcome {
            reading.blame(source, trouble);
        }
    }

    /// The newest pages go first.
    pub fn ask(&mut self, reading: &mut Reading, progress: &Progress, subscriber: &mut Subscriber) {
        let holders = subscriber.lone_holders(reading);
        if holders.is_empty() || progress.is_contradicted() {
            self.since_ms = None;
            if self.is_idle() {
                self.pull.hang_up();
            }
            return;
        }
        let since_ms = *self.since_ms.get_or_insert(reading.now_ms());
        let is_rested = |it: &&(RelayId, u64)| {
            reading
                .clock
                .has_come(reading.order.record(Source::Relay(it.0)).1)
        };
        if reading.clock.has_come(since_ms + GRACE_MS)
            && self.is_idle()
            && let Some(&(relay, end)) = holders.iter().filter(is_rested).max_by_key(|it| it.1)
            && let Some(gap) = newest_gap(progress, end)
            && !subscriber.fall_back(reading)
            && let Some(pages) = pay_for(reading, gap)
        {
            self.owed_bytes = (pages.end - pages.start) * widest_bytes(reading);
            self.pull.ask_of(reading, Source::Relay(relay), pages);
        }
    }
}

fn newest_gap(progress: &Progress, end: u64) -> Option<Range<u64>> {
    let mut gaps = progress.gaps();
    // A new phone needs one page to find its first by.
    let first = if progress.is_placed() {
        0
    } else {
        end.saturating_sub(1)
    };
    gaps.push(progress.top().max(first)..end);
    (gaps.into_iter().map(|it| it.start..it.end.min(end))).rfind(|it| !it.is_empty())
}

/// As many of the last of these pages as one request takes, and the day's data allows.
fn pay_for(reading: &mut Reading, gap: Range<u64>) -> Option<Range<u64>> {
    let page_bytes = widest_bytes(reading);
    let most = (RUN_BYTES / page_bytes).clamp(SPAN_PAGES, BATCH_PAGES);
    let count = (gap.end - gap.start)
        .min(most)
        .min(reading.spare_bytes() / page_bytes);
    (count > 0).then(|| {
        reading.spend(count * page_bytes);
        gap.end - count..gap.end
    })
}

fn widest_bytes(reading: &Reading) -> u64 {
    let widest = reading.directories.most_channels();
    CertifiedPage::wire_bytes(&reading.in_force().settings, widest) as u64
}

impl Sink for Agreed<'_> {
    const TAKES_ANY_PACE: bool = true;

    fn batch(&mut self) -> &mut Batch {
        self.progress.batch()
    }

    /// Pages at the edge have not been paid for.
    fn edge(&self, _: u64) -> Option<Range<u64>> {
        None
    }

    fn skip_to(&mut self, reading: &mut Reading, _: &Header) -> Result<(), Trouble> {
        Err(reading.withheld())
    }

    fn add(
        &mut self,
        reading: &mut Reading,
        source: Source,
        page: VerifiedPage,
    ) -> Result<(), Trouble> {
        let version = page.header().directory;
        reading
            .way(version)
            .ok_or(Trouble::NeedsDirectory(version))?;
        let settings = &page.directory().settings;
        let bytes = CertifiedPage::wire_bytes(settings, settings.pace) as u64;
        *self.owed_bytes = self.owed_bytes.saturating_sub(bytes);
        if !self.progress.is_placed() && reading.newest().is_none() {
            reading.saw_page(page.header());
        }
        self.progress.add(reading, source, page)
    }
}
