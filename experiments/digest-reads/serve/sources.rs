//! Who may pass fetches on to this relay, and how much each may have it hold.
//!
//! One link carries thousands of readers' fetches, so only a listed relay may open one. All of a relay's
//! links share one window, so a source that does not read its answers holds up nobody else's.

use std::collections::HashMap;
use std::sync::Arc;

use lantern_feed::Refusal;
use lantern_protocol::clock::now_ms;
use lantern_protocol::light::{Fetch, block_bytes};
use lantern_protocol::{Directories, Identity, PublicKey, Settings, Signature};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// On a link's first request: the source's key, a space, and its signature of the partner's key, in hex.
pub(crate) const SOURCE_HEADER: &str = "lantern-source";
const PURPOSE: &str = "lantern source";
/// Fetches that a partner holds at a time for one source.
pub(super) const SOURCE_FETCHES: usize = 8192;
/// A fetch and its answer that take no more, as a tick's do, need only their place.
const PLACE_BYTES: usize = 2 << 10;
/// For one source's larger fetches together.
const WIDE_BYTES: usize = 16 << 20;

pub(crate) struct Sources {
    identity: Identity,
    windows: Mutex<HashMap<PublicKey, Window>>,
}

#[derive(Clone)]
pub(crate) struct Window {
    places: Arc<Semaphore>,
    wide_bytes: Arc<Semaphore>,
}

/// A fetch's part of a window, until its answer has been sent.
pub(super) struct Held {
    _place: OwnedSemaphorePermit,
    wide: Option<OwnedSemaphorePermit>,
}

impl Sources {
    pub fn new(identity: Identity) -> Self {
        let windows = Mutex::default();
        Self { identity, windows }
    }

    /// This relay's [`SOURCE_HEADER`] for a partner. Only that partner sees it, and no other takes it.
    pub(super) fn header_for(&self, partner: &PublicKey) -> String {
        let signature = hex::encode(self.identity.sign(PURPOSE, &partner.0).0);
        format!("{} {signature}", self.identity.public_key())
    }

    /// `None` unless the header is a listed relay's, and made for this one.
    pub fn window(&self, header: &str, directories: &Directories) -> Option<Window> {
        let (key, signature) = header.split_once(' ')?;
        let key: PublicKey = key.parse().ok()?;
        let signature = Signature(hex::FromHex::from_hex(signature).ok()?);
        (directories.current_and_coming(now_ms())).find_map(|it| it.relay_with_key(&key))?;
        let window = || Window {
            places: Arc::new(Semaphore::new(SOURCE_FETCHES)),
            wide_bytes: Arc::new(Semaphore::new(WIDE_BYTES)),
        };
        (key.verifies(PURPOSE, &self.identity.public_key().0, &signature)).then(|| {
            self.windows
                .lock()
                .entry(key)
                .or_insert_with(window)
                .clone()
        })
    }
}

impl Window {
    pub(super) async fn place(&self) -> Held {
        let place = self.places.clone().acquire_owned().await;
        Held {
            _place: place.expect("it is never closed"),
            wide: None,
        }
    }

    /// A wide fetch is refused rather than kept waiting, since ticks come behind it on the link.
    pub(super) fn fit(
        &self,
        held: &mut Held,
        fetch: &Fetch,
        settings: &Settings,
    ) -> Result<(), Refusal> {
        let answer_bytes = usize::from(fetch.fetches) * block_bytes(settings, u16::MAX);
        let bytes = fetch.corrections.len() + answer_bytes;
        if bytes > PLACE_BYTES {
            let wide = self.wide_bytes.clone().try_acquire_many_owned(bytes as u32);
            held.wide = Some(wide.or(Err(Refusal::Overloaded))?);
        }
        Ok(())
    }
}
