//! Times a relay that has been restarted, by what it says of its shards.

use std::net::SocketAddr;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::Value;

const ASK_EVERY: Duration = Duration::from_millis(200);

/// Times from its start. What has not happened is `None`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Restart {
    /// Until it had the newest pages of all its shards.
    pub current_ms: Option<u64>,
    /// Until it had all older ones too.
    pub whole_ms: Option<u64>,
}

/// Asks the admin listener at this address until the relay is whole, or the result is dropped.
pub(super) fn watch(admin: SocketAddr, shards: usize) -> Arc<Mutex<Restart>> {
    let (result, started) = (Arc::<Mutex<Restart>>::default(), Instant::now());
    let (restart, http) = (result.clone(), crate::http::plain_client());
    let ask = move || {
        let answer = http.get(format!("http://{admin}/status")).call().ok()?;
        let mut status: Value = serde_json::from_reader(answer.into_body().as_reader()).ok()?;
        let held: Vec<Value> = serde_json::from_value(status["shards"].take()).ok()?;
        (held.len() >= shards && held.iter().all(|it| it["current"] == true)).then_some(held)
    };
    thread::spawn(move || {
        while Arc::strong_count(&restart) > 1 && restart.lock().whole_ms.is_none() {
            if let Some(held) = ask() {
                let (mut restart, now_ms) = (restart.lock(), started.elapsed().as_millis() as u64);
                restart.current_ms.get_or_insert(now_ms);
                restart.whole_ms = held
                    .iter()
                    .all(|it| it["missing_pages"] == 0)
                    .then_some(now_ms);
            }
            thread::sleep(ASK_EVERY);
        }
    });
    result
}
