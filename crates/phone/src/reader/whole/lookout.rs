//! Asking whether there is a newer directory, while no page comes that could name one.
//!
//! Relays that have all been replaced may know of their successors, and have no more pages. The
//! question holds up nothing else, since in an outage the relay may never answer it.

use std::task::Poll;

use lantern_protocol::SignedDirectory;
use rand::seq::IteratorRandom;

use super::feeds::Feeds;
use crate::buffered::BufferedConnection;
use crate::error::Trouble;
use crate::reader::backoff::Backoff;
use crate::reader::reading::{LATER_FORMAT, Reading};
use crate::transport::{Request, Source};

/// For a directory that no page names.
pub(super) const LOOKS: Backoff = Backoff::new(0, 8000, 120_000);
const GIVE_UP_MS: u64 = 30_000;

pub(super) struct Lookout {
    asked: Option<Box<(Source, BufferedConnection)>>,
    tries: Backoff,
    /// When the next page was first late. A relay that answers and then refuses does not put it off.
    late_ms: Option<u64>,
}

impl Lookout {
    pub fn new() -> Self {
        Self {
            asked: None,
            tries: LOOKS,
            late_ms: None,
        }
    }

    /// The waits between questions stay as long, since stalls come in runs.
    pub fn note_page(&mut self) {
        (self.asked, self.late_ms) = (None, None);
    }

    /// Whether the next page has been late, even if it has been given more time since.
    pub fn is_on(&self) -> bool {
        self.late_ms.is_some()
    }

    /// Call it while the next page is late. After `wait_ms` it asks a relay to which it has a
    /// connection, and so none that is down. With no connection it asks one of the [`outsiders`].
    pub fn ask_if_due(&mut self, reading: &mut Reading, feeds: &Feeds, wait_ms: u64) {
        let outsiders = outsiders(reading);
        // Her shard may have moved while she was away.
        let is_deserted = !outsiders.is_empty() && !feeds.has_read();
        let wait_ms = if is_deserted { 0 } else { wait_ms };
        let first_ms = *self.late_ms.get_or_insert(reading.now_ms()) + wait_ms;
        if self.asked.is_some() || !reading.clock.has_come(self.tries.at_ms.max(first_ms)) {
            return;
        }
        let fed = feeds.answered().map(|feed| feed.source);
        let reached = fed.chain(reading.connections.spare_sources());
        let reached = reached.choose(&mut reading.rng);
        if let Some(source) = reached.or_else(|| outsiders.into_iter().choose(&mut reading.rng)) {
            let path = reading.next_directory_path(true);
            let connection = (reading.connections).send_on(
                None,
                &reading.directories,
                source,
                Request::Get(&path),
            );
            self.asked = Some((source, connection).into());
            self.tries.note_try(reading);
        }
    }

    /// The source, once it has said that it has a newer version.
    pub fn listen(&mut self, reading: &mut Reading, feeds: &Feeds) -> Option<Source> {
        let connection = &mut self.asked.as_mut()?.1;
        let answer = connection.body(SignedDirectory::MAX_BYTES, reading.now_ms());
        if answer.is_pending() && !reading.clock.has_come(connection.asked_ms + GIVE_UP_MS) {
            return None;
        }
        let (source, connection) = *self.asked.take()?;
        let has_newer = matches!(
            answer,
            Poll::Ready(Ok(_) | Err(Trouble::Status(LATER_FORMAT)))
        );
        if has_newer || feeds.answered().next().is_none() {
            reading.connections.put_back(source, connection);
        }
        has_newer.then_some(source)
    }
}

/// The relays that do not hold her bucket, once all that do have failed. At the light pace feeds go
/// only to replicas, so nothing else would tell her that her shard has moved.
fn outsiders(reading: &Reading) -> Vec<Source> {
    if reading.setup.cached || reading.in_force().settings.pace_for.is_whole() {
        return Vec::new();
    }
    let replicas = reading.replicas();
    let have_failed = replicas.iter().all(|it| reading.order.record(*it).0);
    (reading.directories.latest().relays.iter())
        .map(|it| Source::Relay(it.id))
        .filter(|it| have_failed && !replicas.contains(it))
        .collect()
}
