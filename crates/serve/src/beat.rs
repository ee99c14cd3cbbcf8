//! Gathering work, so that a crowd costs less for each phone than one phone alone.
//!
//! Waking a thread, filling its caches and sending a packet cost as much for one phone as for a hundred.
//! After a quiet spell nothing waits. See journal/returning-crowds.md.

use std::io;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// A thread that watches sockets looks at them no more often than this, unless it never gets to rest.
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// Times that are at least a period apart.
pub(crate) struct Beat {
    period: Duration,
    last: Mutex<Option<Instant>>,
}

impl Beat {
    pub fn new(period: Duration) -> Self {
        let last = Mutex::default();
        Self { period, last }
    }

    /// The first from `now` on. All who ask before then get the same.
    fn next(&self, now: Instant) -> Instant {
        let mut last = self.last.lock();
        let next = match *last {
            Some(coming) if coming > now => coming,
            Some(past) => now.max(past + self.period),
            None => now,
        };
        *last.insert(next)
    }

    pub async fn wait(&self) {
        let now = Instant::now();
        if let Some(beat) = Some(self.next(now)).filter(|it| *it > now) {
            tokio::time::sleep_until(beat.into()).await;
        }
    }

    /// Blocks.
    pub fn sleep(&self) {
        let now = Instant::now();
        std::thread::sleep(self.next(now) - now);
    }
}

/// A runtime on one thread, which looks at its sockets on a beat. Dropping it ends its tasks.
pub(crate) struct Watcher {
    pub runtime: Handle,
    _stop: oneshot::Sender<()>,
}

impl Watcher {
    /// It has the priority of the thread that calls this.
    pub fn start(name: &str) -> io::Result<Self> {
        let beat = Beat::new(LOOK_EVERY);
        let runtime = Builder::new_current_thread()
            .on_thread_park(move || beat.sleep())
            .enable_all()
            .build()?;
        let (handle, (_stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
        (std::thread::Builder::new().name(name.into())).spawn(move || {
            _ = runtime.block_on(stopped);
            runtime.shutdown_background();
        })?;
        Ok(Self {
            runtime: handle,
            _stop,
        })
    }
}

#[test]
fn one_alone_does_not_wait_and_those_soon_after_go_together() {
    let (beat, start) = (Beat::new(Duration::from_millis(100)), Instant::now());
    let at = |ms| start + Duration::from_millis(ms);
    let beats = [0, 1, 99, 100, 450].map(|ms| beat.next(at(ms)));
    assert_eq!(beats, [0, 100, 100, 200, 450].map(at));
}
