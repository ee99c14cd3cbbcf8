//! The queue from the reader to the keeper.
//!
//! The keeper's speed depends on what it finds, so the reader never waits for it. If the queue is full,
//! what the reader has read is dropped, and is read again: by a new reader, once the
//! keeper has got to the gap.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::Duration;

use crate::chain::VerifiedPage;
use crate::clock::Moment;
use crate::report::Report;

/// By default that is seven hours of whole reads, or 20 s of a backlog.
const QUEUED_BYTES: usize = 64 << 20;
/// About what anything takes in memory beside its contents.
const OVERHEAD_BYTES: usize = 512;
/// The most reports that share one transaction. With fewer, a slow disk could not follow a backlog.
const BATCH_REPORTS: usize = 4096;

/// A report, and when the reader made it. The keeper goes by that time and not by its own.
pub(crate) type Stamped = (Report, Moment);

pub(crate) struct ReportSender {
    reports: Sender<Stamped>,
    queued_bytes: Arc<AtomicUsize>,
    is_dropping: bool,
}

pub(crate) struct ReportReceiver {
    reports: Receiver<Stamped>,
    queued_bytes: Arc<AtomicUsize>,
}

pub(crate) fn handover() -> (ReportSender, ReportReceiver) {
    let (reports, queued_bytes) = (mpsc::channel(), Arc::default());
    let sender = ReportSender {
        reports: reports.0,
        queued_bytes: Arc::clone(&queued_bytes),
        is_dropping: false,
    };
    let receiver = ReportReceiver {
        reports: reports.1,
        queued_bytes,
    };
    (sender, receiver)
}

impl ReportSender {
    pub fn give(&mut self, report: Report) {
        // These come once, and the keeper could not go on without them.
        let is_vital = matches!(
            report,
            Report::Placed(..) | Report::Level | Report::Directory(_) | Report::ReadAgain(..)
        );
        if matches!(report, Report::WentBack) {
            self.is_dropping = false;
            self.send(report);
        } else if is_vital {
            self.send(report);
        } else if self.queued_bytes.load(Ordering::Relaxed) < QUEUED_BYTES {
            self.is_dropping = false;
            self.send(report);
        } else if !std::mem::replace(&mut self.is_dropping, true) {
            self.send(Report::Dropped);
        }
    }

    /// The keeper goes away only after stopping the run.
    fn send(&self, report: Report) {
        self.queued_bytes
            .fetch_add(bytes_of(&report), Ordering::Relaxed);
        _ = self.reports.send((report, Moment::now()));
    }
}

impl ReportReceiver {
    /// The reports that are waiting, or else the first to come in time.
    pub fn take(&self, wait: Duration) -> Result<Vec<Stamped>, RecvTimeoutError> {
        let mut batch = vec![self.reports.recv_timeout(wait)?];
        batch.extend(self.reports.try_iter().take(BATCH_REPORTS - 1));
        let bytes = batch.iter().map(|(report, _)| bytes_of(report)).sum();
        self.queued_bytes.fetch_sub(bytes, Ordering::Relaxed);
        Ok(batch)
    }
}

fn bytes_of(report: &Report) -> usize {
    let contents = match report {
        Report::Pages(pages) | Report::Preview(pages) => {
            pages.iter().map(VerifiedPage::bytes).sum()
        }
        Report::Contradiction(page) | Report::Searched(page) => page.bytes(),
        _ => 0,
    };
    contents + OVERHEAD_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_never_waits_and_the_keeper_learns_where_reports_were_dropped() {
        let (mut sender, receiver) = handover();
        let room = QUEUED_BYTES / OVERHEAD_BYTES;
        (0..2 * room as u64).for_each(|federation_ms| sender.give(Report::Time { federation_ms }));
        sender.give(Report::Level);
        let batches = std::iter::from_fn(|| receiver.take(Duration::ZERO).ok());
        let reports = Vec::from_iter(batches.flatten().map(|(report, _)| report));
        assert!(matches!(reports[room..], [Report::Dropped, Report::Level]));
        sender.give(Report::Time { federation_ms: 0 });
        assert!(receiver.take(Duration::ZERO).is_ok());
    }
}
