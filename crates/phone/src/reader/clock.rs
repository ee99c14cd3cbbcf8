//! All that a suspended reader waits on: the time of its present step, and the app's signals.

use std::cell::Cell;
use std::future::poll_fn;
use std::task::Poll;

use lantern_protocol::Directories;

#[derive(Default)]
pub(super) struct Clock {
    /// Unix time by the phone's clock at the start of the run, which never jumps afterwards.
    pub now_ms: Cell<u64>,
    /// When the reader wants its next step, unless there is news before.
    pub wake_ms: Cell<u64>,
    pub steps: Cell<u64>,
    pub is_pushed: Cell<bool>,
    pub has_new_network: Cell<bool>,
    /// The newest version of the directory that the reader has.
    pub version: Cell<u32>,
    /// Newer ones, which came by hand.
    pub offered: Cell<Option<Directories>>,
}

impl Clock {
    pub fn begin_step(&self, now_ms: u64) {
        self.now_ms.set(now_ms);
        self.wake_ms.set(u64::MAX);
        self.steps.update(|steps| steps + 1);
    }

    /// If it has not, the reader asks for a step at that time.
    pub fn has_come(&self, at_ms: u64) -> bool {
        let has_come = at_ms <= self.now_ms.get();
        if !has_come {
            self.wake_ms.update(|wake_ms| wake_ms.min(at_ms));
        }
        has_come
    }

    pub async fn next_step(&self) {
        let steps = self.steps.get();
        poll_fn(|_| match self.steps.get() > steps {
            true => Poll::Ready(()),
            false => Poll::Pending,
        })
        .await;
    }

    /// Sleeps until `at_ms` or a push.
    pub async fn doze_until(&self, at_ms: u64) {
        while !self.is_pushed.take() && !self.has_come(at_ms) {
            self.next_step().await;
        }
    }
}
