//! Lets a busy event loop gather its packets, as a network card's interrupt moderation does.
//!
//! A relay's packets come in bursts, a fraction of a millisecond apart, and waking for each costs
//! about as much as handling it.

use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// What a message may wait. A round makes about a dozen trips, and has a second to spare.
const PERIOD: Duration = Duration::from_millis(3);

/// For a runtime to call before it waits for I/O, which it then does at most once in a period.
pub fn before_parking() -> impl Fn() + Send + Sync {
    let last = Mutex::new(Instant::now());
    move || {
        let mut last = last.lock();
        thread::sleep(PERIOD.saturating_sub(last.elapsed()));
        *last = Instant::now();
    }
}
