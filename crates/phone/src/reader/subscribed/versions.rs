//! Fetching newer directories while subscriptions read on, so that no relay can hold them up by naming one.

use std::collections::VecDeque;
use std::task::Poll;

use lantern_protocol::SignedDirectory;
use rand::seq::IndexedRandom;

use super::patience::{HELD_MS, RECENT_MS};
use crate::buffered::BufferedConnection;
use crate::error::Trouble;
use crate::reader::connections::timed_out;
use crate::reader::reading::Reading;
use crate::transport::{Request, Source};

const LOOK_EVERY_MS: u64 = 12 * 3_600_000;
/// One look goes on to so many other relays while none can be reached.
const SPARE_RELAYS: usize = 7;

#[derive(Default)]
pub(in crate::reader) struct Versions {
    asked: Vec<Asked>,
    /// When any relay is next asked, in case one has hidden an announced change.
    look_ms: Option<u64>,
    /// The relay that the last look has got to, and its spares.
    tour: VecDeque<Source>,
}

struct Asked {
    source: Source,
    connection: BufferedConnection,
    version: u32,
    as_changes: bool,
    /// The source has said that it has a later version, or has just given one.
    is_named: bool,
}

impl Versions {
    fn is_asking(&self, source: Source) -> bool {
        self.asked.iter().any(|it| it.source == source)
    }

    pub fn is_idle(&self) -> bool {
        self.asked.is_empty()
    }

    pub fn ask_any(&mut self, reading: &mut Reading) {
        let relays = &reading.directories.latest().relays;
        let drawn = relays.sample(&mut reading.rng, 1 + SPARE_RELAYS);
        let drawn = drawn.filter(|_| !reading.setup.cached);
        self.tour = drawn.map(|it| Source::Relay(it.id)).collect();
        // Those that have failed come last.
        (self.tour.make_contiguous()).sort_by_key(|it| reading.order.record(*it).0);
        self.look(reading, *self.tour.front().unwrap_or(&Source::Cache));
    }

    /// Gives up a look that no relay has answered yet.
    pub fn end_look(&mut self) {
        let reached = self.tour.drain(..).next();
        (self.asked)
            .retain(|it| Some(it.source) != reached || it.is_named || it.connection.lead.is_some());
    }

    /// For all that the phone lacks, one after another.
    pub fn ask(&mut self, reading: &mut Reading, source: Source) {
        self.look(reading, source);
        (self.asked.iter_mut()).for_each(|it| it.is_named |= it.source == source);
    }

    fn look(&mut self, reading: &mut Reading, source: Source) {
        if !self.is_asking(source) {
            self.request(reading, (source, None), true);
        }
    }

    fn request(
        &mut self,
        reading: &mut Reading,
        (source, kept): (Source, Option<BufferedConnection>),
        as_changes: bool,
    ) {
        let version = reading.directories.latest().version + 1;
        let is_named = kept.is_some();
        let path = reading.next_directory_path(as_changes);
        let connection =
            (reading.connections).send_on(kept, &reading.directories, source, Request::Get(&path));
        self.asked.push(Asked {
            source,
            connection,
            version,
            as_changes,
            is_named,
        });
    }

    /// Takes what has come, and returns the sources that have failed or have no more.
    pub fn listen(&mut self, reading: &mut Reading) -> Vec<(Source, Trouble)> {
        // A change that is planned may have been withdrawn since the last run.
        let is_planned = || {
            reading
                .directories
                .current_and_coming(reading.federation_ms())
                .count()
                > 1
        };
        let is_due = self
            .look_ms
            .map_or_else(is_planned, |at_ms| at_ms <= reading.now_ms());
        if is_due {
            self.ask_any(reading);
        }
        if is_due || self.look_ms.is_none() {
            self.look_ms = Some(reading.now_ms() + LOOK_EVERY_MS);
        }
        let mut failed = Vec::new();
        for mut asked in std::mem::take(&mut self.asked) {
            let Poll::Ready(answer) = asked.listen(reading) else {
                self.asked.push(asked);
                continue;
            };
            let is_taken = match asked.version > reading.directories.latest().version {
                true => reading.take_directory(answer, asked.as_changes),
                false => Ok(true),
            };
            match is_taken {
                Ok(is_taken) => {
                    self.request(reading, (asked.source, Some(asked.connection)), is_taken)
                }
                Err(trouble) => failed.push((asked.source, trouble)),
            }
        }
        let is_unreached = |(source, trouble): &(Source, Trouble)| {
            self.tour.front() == Some(source) && matches!(trouble, Trouble::Unreachable(_))
        };
        if failed.iter().any(is_unreached) {
            self.tour.pop_front();
            if let Some(&next) = self.tour.front() {
                self.look(reading, next);
            }
        } else if self.is_idle() {
            self.tour.clear();
        }
        failed
    }
}

impl Asked {
    fn listen(&mut self, reading: &Reading) -> Poll<Result<Vec<u8>, Trouble>> {
        let connection = &mut self.connection;
        let answer = connection.body(SignedDirectory::MAX_BYTES, reading.now_ms());
        let over_ms = (connection.active_ms() + RECENT_MS).min(connection.asked_ms + 2 * HELD_MS);
        match answer.is_pending() && reading.clock.has_come(over_ms) {
            true => Poll::Ready(Err(timed_out())),
            false => answer,
        }
    }
}
