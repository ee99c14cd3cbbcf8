//! All that a suspended reader waits on: the time of its present step, and a push.

use std::cell::Cell;
use std::future::poll_fn;
use std::task::Poll;

#[derive(Default)]
pub(super) struct Clock {
    /// Unix time by the phone's clock at the start of the run, which never jumps afterwards.
    pub now_ms: Cell<u64>,
    /// When the reader wants its next step, unless there is news before.
    pub wake_ms: Cell<u64>,
    pub is_pushed: Cell<bool>,
}

impl Clock {
    /// Tries `attempt` at every step until it gives something. Otherwise it says when to try again.
    pub async fn until<T>(&self, mut attempt: impl FnMut(u64) -> Result<T, u64>) -> T {
        poll_fn(|_| match attempt(self.now_ms.get()) {
            Ok(outcome) => Poll::Ready(outcome),
            Err(again_ms) => {
                self.wake_ms.set(again_ms);
                Poll::Pending
            }
        })
        .await
    }

    pub async fn sleep_until(&self, at_ms: u64) {
        (self.until(|now_ms| (now_ms >= at_ms).then_some(()).ok_or(at_ms))).await;
    }

    /// Sleeps until `at_ms` or a push.
    pub async fn doze_until(&self, at_ms: u64) {
        let is_over = |now_ms| self.is_pushed.take() || now_ms >= at_ms;
        (self.until(|now_ms| is_over(now_ms).then_some(()).ok_or(at_ms))).await;
    }
}
