//! The time of the present step, and when the reader wants the next.

use std::cell::Cell;
use std::future::poll_fn;
use std::task::Poll;

#[derive(Default)]
pub(super) struct Clock {
    /// Unix time by the phone's clock at the start of the run, which never jumps afterwards.
    pub now_ms: Cell<u64>,
    /// When the reader wants its next step, unless there is news before.
    pub wake_ms: Cell<u64>,
    pub steps: Cell<u64>,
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
}
