//! Looking names up with the system's resolver, which may be slow and cannot be interrupted.
//!
//! A process has at most one look-up running for each name. Only the first is waited for: later
//! callers get the last answer at once, while a newer one is fetched behind them.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use itertools::Itertools;
use parking_lot::Mutex;

/// Short, so that a relay that has moved is found again within a few attempts.
const FRESH_FOR: Duration = Duration::from_secs(5);

pub(super) type Answer = io::Result<Vec<SocketAddr>>;
type Resolver = dyn Fn(&str) -> Answer + Send + Sync;

pub(super) static SYSTEM: LazyLock<Arc<Names>> = LazyLock::new(Names::of_system);

pub(super) struct Names {
    resolver: Box<Resolver>,
    entries: Mutex<HashMap<String, Entry>>,
}

#[derive(Default)]
struct Entry {
    known: Option<(Vec<SocketAddr>, Instant)>,
    asking: bool,
    waiting: Vec<Box<dyn FnOnce(Answer) + Send>>,
}

impl Names {
    pub fn new(resolver: impl Fn(&str) -> Answer + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self {
            resolver: Box::new(resolver),
            entries: Mutex::default(),
        })
    }

    pub fn of_system() -> Arc<Self> {
        Self::new(|name| Ok(name.to_socket_addrs()?.collect()))
    }

    /// Gives `then` the addresses in the order in which to try them, now or from another thread.
    pub fn look_up(self: &Arc<Self>, address: &str, then: impl FnOnce(Answer) + Send + 'static) {
        if let Ok(literal) = address.parse() {
            return then(Ok(vec![literal]));
        }
        let mut entries = self.entries.lock();
        let entry = entries.entry(address.into()).or_default();
        let fresh = (entry.known.as_ref()).is_some_and(|(_, at)| at.elapsed() < FRESH_FOR);
        if !fresh && !entry.asking {
            let (names, address) = (self.clone(), address.to_owned());
            match std::thread::Builder::new().spawn(move || names.ask(&address)) {
                Ok(_) => entry.asking = true,
                Err(error) => return then(Err(error)),
            }
        }
        match &entry.known {
            Some((addresses, _)) => then(Ok(addresses.clone())),
            None => entry.waiting.push(Box::new(then)),
        }
    }

    fn ask(&self, address: &str) {
        let answer = (self.resolver)(address).map(alternate_families);
        let mut entries = self.entries.lock();
        let entry = entries.entry(address.into()).or_default();
        entry.asking = false;
        if let Ok(addresses) = &answer {
            entry.known = Some((addresses.clone(), Instant::now()));
        }
        for then in entry.waiting.drain(..) {
            then(match &answer {
                Ok(addresses) => Ok(addresses.clone()),
                Err(error) => Err(io::Error::new(error.kind(), error.to_string())),
            });
        }
    }
}

/// RFC 8305, section 4.
fn alternate_families(addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
    let preferred = addresses.first().map(SocketAddr::is_ipv6);
    let (first, second): (Vec<_>, Vec<_>) =
        (addresses.into_iter()).partition(|address| Some(address.is_ipv6()) == preferred);
    first.into_iter().interleave(second).collect()
}
