//! The queue from the reader to the keeper.
//!
//! The keeper's speed depends on what it finds, so the reader must not wait for it. The queue holds
//! six seconds of backlog at the reader's fastest pace, however a relay cuts that into answers.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::Duration;

use crate::clock::Moment;
use crate::report::Report;

const QUEUED_PAGES: usize = 4096;
/// The most reports that share one transaction.
const BATCH_REPORTS: usize = 256;

/// A report, and when the reader made it. The keeper goes by that time and not by its own.
pub(crate) type Stamped = (Report, Moment);

pub(crate) struct ReportSender {
    reports: Sender<Stamped>,
    taken_pages: Receiver<usize>,
    queued_pages: usize,
}

pub(crate) struct ReportReceiver {
    reports: Receiver<Stamped>,
    taken_pages: Sender<usize>,
}

pub(crate) fn handover() -> (ReportSender, ReportReceiver) {
    let (reports, taken_pages) = (mpsc::channel(), mpsc::channel());
    let sender = ReportSender {
        reports: reports.0,
        taken_pages: taken_pages.1,
        queued_pages: 0,
    };
    let receiver = ReportReceiver {
        reports: reports.1,
        taken_pages: taken_pages.0,
    };
    (sender, receiver)
}

impl ReportSender {
    /// Waits only if the queue is full. The keeper goes away only after stopping the run.
    pub fn give(&mut self, report: Report) {
        self.queued_pages += pages_in(&report);
        _ = self.reports.send((report, Moment::now()));
        self.queued_pages -= self.taken_pages.try_iter().sum::<usize>();
        while self.queued_pages > QUEUED_PAGES
            && let Ok(pages) = self.taken_pages.recv()
        {
            self.queued_pages -= pages;
        }
    }
}

impl ReportReceiver {
    /// The reports that are waiting, or else the first to come in time.
    pub fn take(&self, wait: Duration) -> Result<Vec<Stamped>, RecvTimeoutError> {
        let mut batch = vec![self.reports.recv_timeout(wait)?];
        batch.extend(self.reports.try_iter().take(BATCH_REPORTS - 1));
        let pages = batch.iter().map(|(report, _)| pages_in(report)).sum();
        _ = self.taken_pages.send(pages);
        Ok(batch)
    }
}

/// Any other report counts as a batch of backlog, which bounds those that hold digests or columns.
fn pages_in(report: &Report) -> usize {
    match report {
        Report::Pages(pages) | Report::Preview(pages) => pages.len(),
        _ => 64,
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn a_full_queue_holds_the_reader_until_the_keeper_takes_or_leaves() {
        let (mut sender, receiver) = handover();
        let reader = thread::spawn(move || (0..1000).for_each(|_| sender.give(Report::Level)));
        let mut taken = 0;
        while taken < 500 {
            let batch = receiver.take(Duration::MAX).unwrap();
            assert!(batch.len() <= QUEUED_PAGES / 64 + 1);
            taken += batch.len();
        }
        assert!(!reader.is_finished());
        drop(receiver);
        reader.join().unwrap();
    }
}
