//! The reading half of the phone with which an agent follows desks.
//!
//! It never waits for the worker, and is told nothing of what the pages held. What the worker leaves
//! for it, it takes only as a step of its own clock begins, so that the worker's load does not show.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::{Builder, sleep};
use std::time::{Duration, Instant};

use lantern_link::dial::Proxy;
use lantern_phone::{Attempt, Control, Courier, EventLoop, Network, ReaderHalf, Sockets};
use lantern_protocol::fresh;
use lantern_sending::Shared;
use parking_lot::Mutex;
use rand::Rng;
use tokio::sync::Notify;

use crate::now_ms;

const STEP_MS: u64 = 1000;
/// Half an hour of a city's pages. More is dropped, and read again.
const QUEUED_BYTES: usize = 64 << 20;

/// What passes between the reader and the worker.
#[derive(Default)]
pub struct Line {
    exchange: Mutex<Exchange>,
    for_worker: Notify,
    for_reader: Notify,
}

#[derive(Default)]
struct Exchange {
    /// The start of the next reader, or `Some(None)` if there is to be none.
    order: Option<Option<Vec<u8>>>,
    /// Nothing more is wanted of the present reader.
    is_muted: bool,
    is_closed: bool,
    parcels: VecDeque<Parcel>,
    queued_bytes: usize,
    to_post: Vec<Attempt>,
    posted: Vec<Attempt>,
}

pub struct Parcel {
    /// `None` stands for reports that there was no room for.
    pub reports: Option<Vec<u8>>,
    pub made_ms: u64,
}

impl Line {
    /// Ends the present run, and begins another if there is a `start`.
    pub fn restart(&self, start: Option<Vec<u8>>) {
        let mut it = self.exchange.lock();
        (it.order, it.is_muted, it.queued_bytes) = (Some(start), true, 0);
        it.parcels.clear();
        self.for_reader.notify_one();
    }

    /// Within a run.
    pub fn go_back(&self, start: Vec<u8>) {
        self.exchange.lock().order = Some(Some(start));
    }

    pub fn close(&self) {
        self.exchange.lock().is_closed = true;
        self.for_reader.notify_one();
    }

    /// Asks what is `due` only once the last posts have been taken.
    pub fn post(&self, due: impl FnOnce() -> Vec<Attempt>) {
        let is_free = self.exchange.lock().to_post.is_empty();
        if let Some(attempts) = is_free.then(due).filter(|it| !it.is_empty()) {
            self.exchange.lock().to_post = attempts;
            self.for_reader.notify_one();
        }
    }

    pub fn take_posted(&self) -> Vec<Attempt> {
        std::mem::take(&mut self.exchange.lock().posted)
    }

    pub fn take_parcel(&self) -> Option<Parcel> {
        let mut it = self.exchange.lock();
        let parcel = it.parcels.pop_front()?;
        it.queued_bytes -= parcel.reports.as_ref().map_or(0, Vec::len);
        Some(parcel)
    }

    pub fn has_parcels(&self) -> bool {
        !self.exchange.lock().parcels.is_empty()
    }

    /// Returns when a parcel may have come.
    pub async fn news(&self) {
        self.for_worker.notified().await;
    }

    /// The keeper cannot do without a reader's first reports.
    fn give(&self, reports: Vec<u8>, is_first: bool, made_ms: u64) {
        let mut it = self.exchange.lock();
        let reports = Some(reports).filter(|_| is_first || it.queued_bytes < QUEUED_BYTES);
        let is_in_gap = (it.parcels.back()).is_some_and(|it| it.reports.is_none());
        if !it.is_muted && (reports.is_some() || !is_in_gap) {
            it.queued_bytes += reports.as_ref().map_or(0, Vec::len);
            it.parcels.push_back(Parcel { reports, made_ms });
            self.for_worker.notify_one();
        }
    }
}

/// The reader's end of a line. It has no thread, clock or socket of its own.
pub struct Reading {
    line: Arc<Line>,
    /// With whether it has yet to report.
    reader: Option<(ReaderHalf, bool)>,
    next_step_ms: u64,
}

impl Reading {
    pub fn new(line: Arc<Line>) -> Self {
        Self {
            line,
            reader: None,
            next_step_ms: 0,
        }
    }

    /// Does all that can be done, and returns when to step again if no connection has news before.
    /// `now_ms` is Unix time that does not jump, and `wall_ms` the machine's clock.
    pub fn step(
        &mut self,
        (now_ms, wall_ms): (u64, u64),
        new_run: impl FnOnce() -> (Box<dyn Network>, Box<dyn Rng>),
    ) -> u64 {
        if now_ms >= self.next_step_ms {
            self.next_step_ms = (now_ms + 1).next_multiple_of(STEP_MS);
            let order = {
                let mut it = self.line.exchange.lock();
                it.is_muted = false;
                it.order.take()
            };
            if let Some(start) = order {
                self.reader = start.map(|start| {
                    let (network, rng) = new_run();
                    (ReaderHalf::new(&start, network, rng, now_ms), true)
                });
            }
        }
        let Some((reader, is_new)) = &mut self.reader else {
            return self.next_step_ms;
        };
        let (reports, wake_ms) = reader.step(now_ms);
        if let Some(reports) = reports {
            self.line.give(reports, std::mem::take(is_new), wall_ms);
        }
        wake_ms.min(self.next_step_ms)
    }
}

/// Gives the reader a thread once it has work. That has the priority of the runtime that this is on.
pub async fn run(line: Arc<Line>, proxy: Option<Proxy>, links: Arc<Shared>) {
    line.for_reader.notified().await;
    while !line.exchange.lock().is_closed {
        let (line, proxy, links) = (line.clone(), proxy.clone(), links.clone());
        let spawned = EventLoop::new().and_then(|events| {
            let thread = Builder::new().name("agent-reader".into());
            thread.spawn(move || read(&line, events, proxy, &links))
        });
        let Err(error) = spawned else { return };
        tracing::error!(%error, "following cannot begin, and will be tried again");
        tokio::time::sleep(Duration::from_millis(STEP_MS)).await;
    }
}

fn read(line: &Arc<Line>, mut events: EventLoop, proxy: Option<Proxy>, links: &Shared) {
    let (control, mut courier) = (Control::default(), Courier::default());
    control.set_proxy(proxy);
    let sockets = Sockets::new(&events, 0, &control);
    let (mut reading, began, began_ms) = (Reading::new(line.clone()), Instant::now(), now_ms());
    let steady_ms = || began_ms + began.elapsed().as_millis() as u64;
    while !line.exchange.lock().is_closed {
        if !links.may_dial.load(Ordering::Relaxed) {
            sleep(Duration::from_millis(STEP_MS));
            continue;
        }
        if let Some(over) = courier.collect() {
            let mut exchange = line.exchange.lock();
            exchange.posted.extend(over);
            courier.send(std::mem::take(&mut exchange.to_post), &control);
        }
        let new_run = || (Box::new(sockets.clone()) as _, Box::new(fresh::rng()) as _);
        let wake_ms = reading.step((steady_ms(), now_ms()), new_run);
        let wait = Duration::from_millis(wake_ms.saturating_sub(steady_ms()));
        if events.wait(wait).is_err() {
            sleep(wait);
        }
    }
    control.stop();
}

#[test]
fn a_reader_never_waits_and_the_worker_learns_where_reports_were_dropped() {
    let line = Line::default();
    let taken = || {
        let parcels = std::iter::from_fn(|| line.take_parcel());
        Vec::from_iter(parcels.map(|it| it.reports.map(|it| it.len())))
    };
    for (bytes, is_first) in [(QUEUED_BYTES, false), (1, false), (2, false), (3, true)] {
        line.give(vec![0; bytes], is_first, 0);
    }
    assert_eq!(taken(), [Some(QUEUED_BYTES), None, Some(3)]);
    line.give(vec![0; 4], false, 0);
    assert_eq!(taken(), [Some(4)]);
    line.give(vec![0; 5], false, 0);
    line.restart(None);
    line.give(vec![0; 6], true, 0);
    assert_eq!(taken(), []);
}
