//! The reader's connections: making and keeping them, and waiting for one answer.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use lantern_protocol::{Directories, RelayEntry, RelayId, Round, SignedDirectory};

use super::clock::Clock;
use crate::buffered::BufferedConnection;
use crate::error::Trouble;
use crate::transport::{Network, Request, Source};

/// What a server gets once a slow look-up or proxy has reached it.
pub(super) const AFTER_EXCUSE_MS: u64 = 3000;
/// What an answer that is waited for gets beyond its time, while bytes keep coming.
const EXTENSION_MS: u64 = 1500;
/// What a look-up or proxy gets at least, before another relay is tried. A proxy that cannot reach a
/// relay may wait for minutes.
const LEAST_PATIENCE_MS: u64 = 2500;
/// Long enough to bridge two stalls with one page between. Each takes a relay's room for a phone.
const SPARE_MS: u64 = 8000;
const MAX_SPARES: usize = 4;
/// A relay that is only catching up asks for a shorter wait.
const FULL_RETRY: Duration = Duration::from_secs(5);
/// How long a relay's former address is still tried, so that a mistyped one strands nobody. Later it may be
/// a stranger's, and a browser, which pins no key, would tell her its bucket.
const FORMER_ADDRESS_MS: u64 = 7 * 86_400_000;

pub(super) struct Connections {
    network: Box<dyn Network>,
    clock: Rc<Clock>,
    /// Pages have shown that it has come.
    pub reached: Round,
    /// Those of the last two answers that were waited for.
    open: Vec<(Source, BufferedConnection)>,
    /// Idle ones, each with the time at which it is closed.
    spares: Vec<(Source, BufferedConnection, u64)>,
    /// Dials that got no answer.
    unanswered: HashMap<Source, usize>,
    /// Twice what the last look-up or proxy took, or was given in vain.
    patience_ms: u64,
    pub requests: u64,
}

impl Connections {
    pub fn new(network: Box<dyn Network>, clock: Rc<Clock>, reached: Round) -> Self {
        Self {
            network,
            clock,
            reached,
            open: Vec::new(),
            spares: Vec::new(),
            patience_ms: LEAST_PATIENCE_MS,
            requests: 0,
            unanswered: HashMap::new(),
        }
    }

    /// Asks, and waits for the answer. Nothing else is read meanwhile.
    pub async fn get(
        &mut self,
        directories: &Directories,
        source: Source,
        path: &str,
        allowed_ms: u64,
    ) -> Result<Vec<u8>, Trouble> {
        let kept = self.open.iter().position(|(to, _)| *to == source);
        let kept = kept.map(|index| self.open.remove(index).1);
        let mut connection = self.send_on(kept, directories, source, Request::Get(path));
        self.open.drain(..self.open.len().saturating_sub(1));
        let due_ms = self.clock.now_ms.get() + allowed_ms;
        let outcome = loop {
            let now_ms = self.clock.now_ms.get();
            if let Poll::Ready(outcome) = connection.body(SignedDirectory::MAX_BYTES, now_ms) {
                break outcome;
            }
            let over_ms = (connection.heard_ms + EXTENSION_MS)
                .clamp(due_ms, due_ms + EXTENSION_MS)
                .max(connection.excused_ms + AFTER_EXCUSE_MS);
            if self.is_stuck(&connection)
                || (!connection.is_excused() && self.clock.has_come(over_ms))
            {
                break Err(timed_out());
            }
            self.clock.next_step().await;
        };
        self.note_end(source, &connection);
        self.open.push((source, connection));
        outcome
    }

    /// On `kept` if it takes the request, or else on a spare connection or a new one.
    pub fn send_on(
        &mut self,
        kept: Option<BufferedConnection>,
        directories: &Directories,
        source: Source,
        request: Request<'_>,
    ) -> BufferedConnection {
        let spare = || {
            self.close_old_spares();
            let index = self.spares.iter().position(|(to, ..)| *to == source)?;
            Some(self.spares.remove(index).1)
        };
        let kept = kept.or_else(spare).filter(BufferedConnection::is_reusable);
        let mut connection = kept.unwrap_or_else(|| self.dial(directories, source));
        connection.send(request, self.clock.now_ms.get());
        self.requests += 1;
        connection
    }

    fn dial(&mut self, directories: &Directories, source: Source) -> BufferedConnection {
        let relay = match source {
            Source::Cache => None,
            Source::Relay(id) => {
                let entries = listings(directories, id, self.clock.now_ms.get(), self.reached);
                let unanswered = self.unanswered.get(&source).copied().unwrap_or(0);
                entries.iter().copied().cycle().nth(unanswered % 2)
            }
        };
        BufferedConnection::new(self.network.dial(relay))
    }

    /// Keeps a connection that has failed only in what it answered, to spare a handshake later.
    pub fn put_back(&mut self, source: Source, connection: BufferedConnection) {
        self.note_end(source, &connection);
        if connection.is_reusable() && self.spares.len() < MAX_SPARES {
            (self.spares).push((source, connection, self.clock.now_ms.get() + SPARE_MS));
        }
    }

    pub fn has_spare(&self, source: Source) -> bool {
        self.spare_sources().any(|to| to == source)
    }

    pub fn spare_sources(&self) -> impl Iterator<Item = Source> {
        self.spares.iter().map(|(to, ..)| *to)
    }

    pub fn close_old_spares(&mut self) {
        (self.spares).retain(|(.., until_ms)| !self.clock.has_come(*until_ms));
    }

    /// Whether it waits for a name or a proxy, and has done so for long enough.
    pub fn is_stuck(&self, connection: &BufferedConnection) -> bool {
        connection.is_excused() && self.clock.has_come(connection.asked_ms + self.patience_ms)
    }

    /// Learns how long a look-up or proxy takes.
    pub fn note_dial(&mut self, connection: &BufferedConnection) {
        let Some(took_ms) = connection.excused_ms.checked_sub(connection.asked_ms) else {
            return;
        };
        if connection.heard_ms > 0 || took_ms >= self.patience_ms {
            self.patience_ms = LEAST_PATIENCE_MS.max(2 * took_ms);
        }
    }

    pub fn note_end(&mut self, source: Source, connection: &BufferedConnection) {
        self.note_dial(connection);
        if connection.heard_ms == 0 {
            *self.unanswered.entry(source).or_default() += 1;
        }
    }

    /// Closes all that no part is using.
    pub fn hang_up(&mut self) {
        self.open.clear();
        self.spares.clear();
    }
}

/// Whether a connection that has had no answer was turned away by a relay that is out of connections.
/// One that has no room even to say so takes the connection and closes it.
pub(super) fn says_full(connection: &BufferedConnection, trouble: &Trouble) -> bool {
    match trouble {
        Trouble::Busy(wait) => *wait >= FULL_RETRY,
        Trouble::Unreachable(error) => {
            connection.heard_ms > 0 && error.kind() != ErrorKind::TimedOut
        }
        _ => false,
    }
}

pub(super) fn timed_out() -> Trouble {
    io::Error::from(ErrorKind::TimedOut).into()
}

/// The relay as it is listed now, and then under other addresses. A wrong clock may pick the wrong
/// one first, so a phone that gets no answer tries the second too.
fn listings(
    directories: &Directories,
    id: RelayId,
    now_ms: u64,
    reached: Round,
) -> Vec<&RelayEntry> {
    let reached_ms = directories.latest().settings.round_start_ms(reached);
    let oldest = directories.at_time(reached_ms.saturating_sub(FORMER_ADDRESS_MS));
    let versions = (directories.current_and_coming(now_ms)).chain(directories.iter().rev());
    let recent = versions.filter(|it| it.version >= oldest.version);
    let mut entries: Vec<_> = recent.filter_map(|version| version.relay(id)).collect();
    entries.dedup_by_key(|entry| (&entry.public_address, &entry.web_address));
    if entries.is_empty() {
        entries.extend(directories.iter().rev().find_map(|it| it.relay(id)));
    }
    entries
}
