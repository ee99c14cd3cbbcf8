//! Everything that the phone does on the network, decided from public data alone.
//!
//! The reader is free of I/O. It is written as `async` functions, so that a dialogue reads from top
//! to bottom, but there is no runtime: [`Reader::step`] polls it once, and it reads its clock and
//! its connections without waiting. journal/stepped-reader.md says why.

mod clock;
mod congestion;
mod light;
mod lines;
mod pages;
mod rotation;
mod start;
mod timetable;
mod visit;
mod whole;

use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Waker};

use crate::error::Trouble;
use crate::options::Reads;
use crate::report::{Report, Start};
use clock::Clock;
pub(crate) use visit::Means;
use visit::{Reading, Reports};

/// One run of a reader. Dropping it ends the run and hangs up.
pub(crate) struct Reader {
    clock: Rc<Clock>,
    reports: Reports,
    task: Pin<Box<dyn Future<Output = ()>>>,
}

impl Reader {
    pub fn new(start: Start, means: Means, now_ms: u64) -> Self {
        let (clock, reports) = (Rc::<Clock>::default(), Reports::default());
        clock.now_ms.set(now_ms);
        let reading = Box::new(Reading::new(start, means, clock.clone(), reports.clone()));
        Self {
            clock,
            reports,
            task: Box::pin(reading.run()),
        }
    }

    /// Does all that can be done at `now_ms`. Returns what the keeper must hear, and when to step
    /// again if no connection has news before.
    pub fn step(&mut self, now_ms: u64) -> (Vec<Report>, u64) {
        self.clock.now_ms.set(now_ms);
        let polled = (self.task.as_mut()).poll(&mut Context::from_waker(Waker::noop()));
        assert!(polled.is_pending(), "a reader never ends by itself");
        (self.reports.take(), self.clock.wake_ms.get())
    }

    /// Wakes a dozing reader at its next step.
    pub fn push(&mut self) {
        self.clock.is_pushed.set(true);
    }
}

impl Reading {
    async fn run(mut self: Box<Self>) {
        let mut light = light::Progress::default();
        loop {
            if self.follow_repair() {
                light = light::Progress::default();
            }
            self.begin_visit().await;
            let outcome = match self.reads {
                Reads::Light(rate) => Box::pin(self.read_light(rate, &mut light)).await,
                _ => self.read_whole().await,
            };
            let outcome = match outcome {
                Err(Trouble::NeedsDirectory(version)) => self.fetch_directories(version).await,
                outcome => outcome,
            };
            if let Err(trouble) = outcome {
                self.leave(self.source, trouble).await;
            }
        }
    }
}
