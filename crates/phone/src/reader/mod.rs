//! Everything that the phone does on the network, decided from public data alone.
//!
//! The reader is free of I/O. It is written as `async` functions, so that a dialogue reads from top
//! to bottom, but there is no runtime: [`Reader::step`] polls it once, and it reads its clock and
//! its connections without waiting. journal/stepped-reader.md says why.

mod backlog;
mod backoff;
mod clock;
mod connections;
mod follow;
mod held;
mod opinions;
mod order;
mod paces;
mod pages;
mod pull;
mod search;
mod start;
mod subscribed;
mod timetable;
mod visit;
mod vouched;
mod watch;
mod whole;

use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Waker};

use lantern_protocol::Directories;

use crate::consent::Way;
use crate::report::{Report, Start};
use backlog::Mixed;
use clock::Clock;
pub(crate) use visit::Resources;
use visit::{Reading, Reports};

/// One run of a reader. Dropping it ends the run and hangs up.
pub(crate) struct Reader {
    clock: Rc<Clock>,
    reports: Reports,
    task: Pin<Box<dyn Future<Output = ()>>>,
}

impl Reader {
    pub fn new(start: Start, resources: Resources, now_ms: u64) -> Self {
        let (clock, reports) = (Rc::<Clock>::default(), Reports::default());
        clock.now_ms.set(now_ms);
        clock.version.set(start.directories.latest().version);
        let reading = Box::new(Reading::new(
            start,
            resources,
            clock.clone(),
            reports.clone(),
        ));
        Self {
            clock,
            reports,
            task: Box::pin(run(reading)),
        }
    }

    /// Does all that can be done at `now_ms`. Returns what the keeper must hear, and when to step
    /// again if no connection has news before.
    pub fn step(&mut self, now_ms: u64) -> (Vec<Report>, u64) {
        self.clock.begin_step(now_ms);
        let polled = (self.task.as_mut()).poll(&mut Context::from_waker(Waker::noop()));
        assert!(polled.is_pending(), "a reader never ends by itself");
        (self.reports.take(), self.clock.wake_ms.get())
    }

    /// Wakes a dozing reader at its next step.
    pub fn push(&mut self) {
        self.clock.is_pushed.set(true);
    }

    /// If they are newer than its own, the reader starts afresh with the relays that they list.
    pub fn offer(&mut self, directories: Directories) {
        if directories.latest().version > self.clock.version.get() {
            self.clock.offered.set(Some(directories));
            self.change_network();
        }
    }

    /// The reader hangs up and draws a new order of relays.
    pub fn change_network(&mut self) {
        self.clock.has_new_network.set(true);
    }
}

async fn run(mut reading: Box<Reading>) {
    let mut held = Default::default();
    let mut mixed = Box::new(Mixed::new(&reading));
    loop {
        reading.take_offered_directories();
        let is_repaired = reading.follow_repair();
        if is_repaired {
            held = Default::default();
        }
        if is_repaired || reading.clock.has_new_network.get() {
            // No sharing, key or doubt outlasts either, or it would link the phone's addresses.
            *mixed = Mixed::new(&reading);
        }
        reading.follow_network();
        reading.order.forgive(reading.now_ms());
        match reading.way(mixed.paces.of_newest(&reading)) {
            Some(Way::Whole) => Box::pin(whole::read(&mut reading, &mut held, &mut mixed)).await,
            _ => Box::pin(follow::read(&mut reading, &mut held, &mut mixed)).await,
        }
    }
}
