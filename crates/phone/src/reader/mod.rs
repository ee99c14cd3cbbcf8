//! Everything that the phone does on the network, decided from public data alone.
//!
//! The reader is free of I/O. It is written as `async` functions, so that a dialogue reads from top
//! to bottom, but there is no runtime: [`Reader::step`] polls it once, and it reads its clock and
//! its connections without waiting. journal/stepped-reader.md says why.
//!
//! | Part | Owns |
//! | --- | --- |
//! | [`scheduler`] | The loop, and which source is asked for which pages |
//! | [`progress`] | The cursor, and the pages that came ahead of it |
//! | [`whole`], [`subscribed`], [`pull`] | The sources: feeds, subscriptions, and runs of pages from one relay |
//! | [`auditor`] | The whole pages that encrypted answers are compared with |
//! | [`survey`] | Headers that show where a pace or a retention ended |
//! | [`time`] | What time it is in the federation |
//! | [`reading`] | What all of them are given: the directory, the relays and the coins |

mod auditor;
pub(crate) mod audits;
mod backoff;
mod batch;
mod birth;
mod clock;
mod connections;
mod edge;
mod handed;
mod order;
mod paces;
mod progress;
mod pull;
mod reading;
mod repairs;
mod scheduler;
mod search;
mod signals;
mod subscribed;
mod survey;
mod time;
mod vouched;
mod watch;
mod whole;

use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Waker};

use lantern_protocol::Directories;

use crate::report::{Choices, Report, Start};
use clock::Clock;
use progress::Progress;
pub(crate) use reading::Resources;
use reading::{Reading, Reports};
use scheduler::Scheduler;
use search::Search;
use signals::Signals;

/// The longest that a reader goes on beside the next. Her other choices wait meanwhile.
const HANDOVER_MS: u64 = 60_000;

/// One run of a reader. Dropping it ends the run and hangs up.
pub(crate) struct Reader {
    clock: Rc<Clock>,
    reports: Reports,
    signals: Rc<Signals>,
    /// The newest version of the directory that it has.
    version: u32,
    /// Those that it began with. `None` if it goes back for pages.
    choices: Option<Choices>,
    /// It has yet to tell the keeper that it has replaced another.
    takes_over: bool,
    has_been_level: bool,
    handover: Option<Box<Handover>>,
    task: Pin<Box<dyn Future<Output = ()>>>,
}

/// The keeper is between readers, and only previews the old one's pages. The new one brings them again.
struct Handover {
    old: Reader,
    /// The new one's reports.
    held: Vec<Report>,
    ends_ms: u64,
}

impl Reader {
    pub fn new(start: Start, resources: Resources, now_ms: u64) -> Self {
        let (clock, reports) = (Rc::<Clock>::default(), Reports::default());
        clock.now_ms.set(now_ms);
        let (signals, version) = (Rc::<Signals>::default(), start.directories.latest().version);
        let choices = (!start.goes_back).then(|| start.choices.clone());
        let (progress, search) = (
            Progress::new(&start),
            start.unsearched.clone().map(Search::new),
        );
        let past_ms = progress.past_ms(&start.directories);
        let reading = Reading::new(start, resources, past_ms, clock.clone(), reports.clone());
        let scheduler = Box::new(Scheduler::new(reading, progress, search, signals.clone()));
        Self {
            clock,
            reports,
            signals,
            version,
            choices,
            takes_over: false,
            has_been_level: false,
            handover: None,
            task: Box::pin(scheduler.run()),
        }
    }

    /// Replaces this reader, and tells the keeper so. After a join it first reads on until `next` has a page, since
    /// a new question may take long to upload.
    pub fn hand_over(&mut self, next: Self) {
        let mut old = std::mem::replace(self, next);
        self.takes_over = true;
        let (had, has) = (old.choices.take(), &self.choices);
        let has_joined = (had.zip(has.as_ref())).is_some_and(|(had, has)| has.adds_to(&had));
        if has_joined && old.has_been_level {
            let ends_ms = self.clock.now_ms.get() + HANDOVER_MS;
            let held = Vec::new();
            self.handover = Some(Handover { old, held, ends_ms }.into());
        }
    }

    /// Does all that can be done at `now_ms`. Returns what the keeper must hear, and when to step
    /// again if no connection has news before.
    pub fn step(&mut self, now_ms: u64) -> (Vec<Report>, u64) {
        self.clock.begin_step(now_ms);
        let polled = (self.task.as_mut()).poll(&mut Context::from_waker(Waker::noop()));
        assert!(polled.is_pending(), "a reader never ends by itself");
        let mut reports = self.reports.take();
        for report in &reports {
            self.has_been_level |= matches!(report, Report::Level);
            if let Report::Directory(directory) = report {
                self.version = directory.version;
            }
        }
        if let Some(mut handover) = self.handover.take() {
            handover.held.append(&mut reports);
            if !handover.held.iter().any(Report::has_pages)
                && !self.clock.has_come(handover.ends_ms)
            {
                let (mut reports, wake_ms) = handover.old.step(now_ms);
                reports.retain(Report::has_pages);
                self.handover = Some(handover);
                return (reports, wake_ms.min(self.clock.wake_ms.get()));
            }
            reports = handover.held;
        }
        if std::mem::take(&mut self.takes_over) {
            reports.insert(0, Report::WentBack);
        }
        (reports, self.clock.wake_ms.get())
    }

    /// Wakes a dozing reader at its next step.
    pub fn push(&mut self) {
        self.signals.is_pushed.set(true);
    }

    /// If they are newer than its own, the reader starts afresh with the relays that they list.
    pub fn offer(&mut self, directories: Directories) {
        if directories.latest().version > self.version {
            self.signals.offered.set(Some(directories));
            self.change_network();
        }
    }

    /// The reader hangs up and draws a new order of relays.
    pub fn change_network(&mut self) {
        self.signals.has_new_network.set(true);
        self.handover.iter_mut().for_each(|it| it.ends_ms = 0);
    }
}
