//! Making all of an agent's links at once on a thin connection, as when an outage ends.
//!
//! Their handshakes together would overflow its queue. And a SYN that waited for the network gives its
//! socket a first round trip of seconds, so that TCP would take as long to resend what was dropped.
//! journal/thin-links.md has the measurements.

use std::io;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

/// A handshake is about 1 KB each way, so this holds them to about 0.4 Mbit/s.
const GAP: Duration = Duration::from_millis(20);
/// Well inside the time for which a relay waits for a handshake.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// A connection that took longer is replaced, if another takes no longer.
const PROMPT: Duration = Duration::from_millis(300);
const REPLACEMENTS: usize = 2;

/// When the next handshake may begin.
pub(super) struct Stagger(Mutex<Instant>);

impl Stagger {
    pub fn new() -> Self {
        Self(Instant::now().into())
    }

    /// A connection whose handshake may begin now. Only a peer that answers takes a turn.
    pub async fn connect<S, F: Future<Output = io::Result<S>>>(
        &self,
        dial: impl Fn() -> F,
        discard: impl FnOnce(S),
    ) -> io::Result<S> {
        let began = Instant::now();
        let first = dial().await?;
        let was_slow = began.elapsed() > PROMPT;
        sleep_until(self.book()).await;
        for _ in 0..REPLACEMENTS * usize::from(was_slow) {
            if let Ok(Ok(second)) = timeout(PROMPT, dial()).await {
                discard(first);
                return Ok(second);
            }
        }
        Ok(first)
    }

    fn book(&self) -> Instant {
        let (now, mut next) = (Instant::now(), self.0.lock());
        let turn = (*next).clamp(now, now + LONGEST_WAIT);
        *next = turn + GAP;
        turn
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// Which attempt is kept when they take so long, and when it is ready.
    async fn kept(stagger: &Stagger, attempts_ms: &[u64]) -> (usize, u128) {
        let (began, count) = (Instant::now(), Cell::new(0));
        let dial = || async {
            let nth = count.replace(count.get() + 1);
            sleep(Duration::from_millis(attempts_ms[nth])).await;
            Ok(nth)
        };
        let nth = stagger.connect(dial, drop).await.unwrap();
        (nth, began.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn handshakes_take_turns_but_none_waits_until_its_relay_gives_up() {
        let stagger = Stagger::new();
        let all = join_all((0..200).map(|_| kept(&stagger, &[10]))).await;
        let mut ready_ms = Vec::from_iter(all.into_iter().map(|it| it.1));
        ready_ms.sort_unstable();
        assert_eq!([0, 1, 47, 199].map(|it| ready_ms[it]), [10, 30, 950, 2010]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_that_waited_is_replaced_unless_the_path_is_just_long() {
        let stagger = Stagger::new();
        assert_eq!(kept(&stagger, &[2000, 10]).await, (1, 2010));
        assert_eq!(kept(&stagger, &[2000, 1000, 10]).await, (2, 2310));
        assert_eq!(kept(&stagger, &[600, 600, 600]).await, (0, 1200));
    }
}
