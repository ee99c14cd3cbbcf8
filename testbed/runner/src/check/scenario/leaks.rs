//! The leaks that the control of `collusion` plants. Each changes the bytes of one column in a trial,
//! and no size, time or count of anything sent.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;

use super::interceptor::Flaw;

/// The bytes by which relays know a column again.
pub const START_BYTES: usize = 16;

/// Happens once each time that it is armed.
#[derive(Clone, Default)]
pub struct Leak(Arc<Mutex<Option<u64>>>);

impl Leak {
    pub fn arm(&self, from_ms: u64) {
        *self.0.lock() = Some(from_ms);
    }

    /// Whether it happens to the offer that is due at this time.
    pub fn strikes(&self, offer_ms: u64) -> bool {
        self.0
            .lock()
            .take_if(|from_ms| *from_ms < offer_ms)
            .is_some()
    }

    /// An agent uses a nonce twice, so that a column starts as the first of her last offer did.
    pub fn as_reused_nonce(&self) -> Flaw {
        let (leak, mut starts) = (self.clone(), HashMap::new());
        Box::new(move |agent, offer_ms, columns| {
            if let Some((start, rest)) = columns.split_first_chunk::<START_BYTES>()
                && let Some(last) = starts.insert(agent, *start)
                && leak.strikes(offer_ms)
            {
                *columns = [&last, rest].concat().into();
            }
        })
    }
}
