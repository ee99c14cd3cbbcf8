//! The machine's wall clock, which no shim shifts, and waiting for a condition.

use std::thread::sleep;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow};

pub fn now_us() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

pub fn now_ms() -> u64 {
    now_us() / 1000
}

pub fn sleep_until_ms(unix_ms: u64) {
    sleep(Duration::from_micros(
        (unix_ms * 1000).saturating_sub(now_us()),
    ));
}

/// Tries until it succeeds, and gives the last error once `limit` has passed.
pub fn wait_for<T>(limit: Duration, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let mut last = Err(anyhow!("never tried"));
    lantern_cluster::within(limit, || {
        last = attempt();
        last.is_ok().then_some(())
    });
    last.with_context(|| format!("after {} s", limit.as_secs()))
}
