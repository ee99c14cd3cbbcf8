//! Comparing versions of the directory that came by hand with those of the relays.
//!
//! A version names the one before it. So the newest is asked for first, and an earlier one only if the
//! relay lacks that, or has one that does not follow the phone's. One relay can confirm a version. To
//! replace it takes more than may be faulty, since whoever has the signed file of either can serve it.

use std::task::Poll;

use lantern_protocol::{Hash, SignedDirectory};

use super::backoff::Backoff;
use super::progress::Progress;
use super::reading::{Reading, directory_path};
use crate::buffered::BufferedConnection;
use crate::chain::versions_before;
use crate::error::Trouble;
use crate::report::Report;
use crate::transport::{Request, Source};

/// A version may be handed over weeks before it is published.
const RETRIES: Backoff = Backoff::new(0, 60_000, 3_600_000);
/// While pages name such a version, or none comes. Two replicas may be down.
const URGENT_RETRIES: Backoff = Backoff::new(2, 1000, 30_000);
/// What a run's first page gets, so that the relay which is asked has seen the phone already.
const FIRST_PAGE_MS: u64 = 3000;
const SILENCE_MS: u64 = 5000;
const GIVE_UP_MS: u64 = 120_000;

pub(super) struct Handed {
    asked: Option<Box<(Question, BufferedConnection)>>,
    /// Those that were asked in vain, each with the id of the rival that it served, if it did.
    tried: Vec<(Source, Option<Hash>)>,
    retries: Backoff,
    urgent_retries: Backoff,
}

#[derive(Clone, Copy)]
struct Question {
    source: Source,
    version: u32,
    as_changes: bool,
}

impl Handed {
    pub fn new() -> Self {
        Self {
            asked: None,
            tried: Vec::new(),
            retries: RETRIES,
            urgent_retries: URGENT_RETRIES,
        }
    }

    /// Takes what has come, and asks if that is due.
    pub fn go_on(&mut self, reading: &mut Reading, progress: &Progress) {
        self.listen(reading);
        if self.asked.is_some()
            || reading.unconfirmed.is_none()
            || (reading.newest().is_none()
                && !reading
                    .clock
                    .has_come(reading.setup.began_ms + FIRST_PAGE_MS))
        {
            return;
        }
        let is_urgent = reading.names_unconfirmed() || reading.is_overdue();
        let retries = if is_urgent {
            &mut self.urgent_retries
        } else {
            &mut self.retries
        };
        if !reading.clock.has_come(retries.at_ms) {
            return;
        }
        retries.note_try(reading);
        if !is_urgent || self.untried(reading, None).is_none() {
            self.tried.clear();
        }
        if let Some(source) = self.untried(reading, progress.source()) {
            let version = reading.directories.latest().version;
            self.ask(
                reading,
                Question {
                    source,
                    version,
                    as_changes: true,
                },
            );
        }
    }

    fn untried(&self, reading: &Reading, first: Option<Source>) -> Option<Source> {
        let mut sources = first.into_iter().chain(reading.replicas());
        sources.find(|source| self.tried.iter().all(|it| it.0 != *source))
    }

    fn ask(&mut self, reading: &mut Reading, question: Question) {
        let path = directory_path(question.version, question.as_changes);
        let connection = (reading.connections).send_on(
            None,
            &reading.directories,
            question.source,
            Request::Get(&path),
        );
        self.asked = Some((question, connection).into());
    }

    fn listen(&mut self, reading: &mut Reading) -> Option<()> {
        let connection = &mut self.asked.as_mut()?.1;
        let answer = connection.body(SignedDirectory::MAX_BYTES, reading.now_ms());
        let over_ms = (connection.active_ms() + SILENCE_MS).min(connection.asked_ms + GIVE_UP_MS);
        if answer.is_pending() && !reading.clock.has_come(over_ms) {
            return None;
        }
        let (question, connection) = *self.asked.take()?;
        let next = self.judge(reading, question, answer)?;
        if next.source == question.source {
            reading.connections.put_back(question.source, connection);
        }
        self.ask(reading, next);
        Some(())
    }

    /// Returns what must be asked next.
    fn judge(
        &mut self,
        reading: &mut Reading,
        question: Question,
        answer: Poll<Result<Vec<u8>, Trouble>>,
    ) -> Option<Question> {
        let Question {
            source,
            version,
            as_changes,
        } = question;
        let theirs = match answer {
            Poll::Ready(Ok(body)) => match following_ours(reading, version, body) {
                None if as_changes => {
                    return Some(Question {
                        as_changes: false,
                        ..question
                    });
                }
                theirs => theirs,
            },
            Poll::Ready(Err(Trouble::Status(404))) => None,
            _ => {
                self.tried.push((source, None));
                return None;
            }
        };
        let Some(theirs) = theirs else {
            if reading.unconfirmed? < version {
                return Some(Question {
                    source,
                    version: version - 1,
                    as_changes: true,
                });
            }
            self.tried.push((source, None));
            return None;
        };
        if theirs.id() == reading.directories.version(version)?.id() {
            reading.unconfirmed = reading
                .directories
                .version(version + 1)
                .map(|it| it.version);
            reading.report(Report::Confirmed(version));
            return None;
        }
        self.tried.push((source, Some(theirs.id())));
        let witnesses = self
            .tried
            .iter()
            .filter(|it| it.1 == Some(theirs.id()))
            .count();
        if reading.setup.cached || witnesses >= usize::from(reading.settings().replicas).div_ceil(2)
        {
            reading.report(Report::Rival(theirs));
            return None;
        }
        Some(Question {
            source: self.untried(reading, None)?,
            ..question
        })
    }
}

/// That version from a relay's answer, if the federation has signed it to follow the phone's earlier ones.
fn following_ours(reading: &Reading, version: u32, body: Vec<u8>) -> Option<SignedDirectory> {
    let mut earlier = versions_before(&reading.directories, version).ok()?;
    let theirs = reading
        .setup
        .pool
        .next_directory(&earlier, body)
        .ok()?
        .into_iter()
        .next()?;
    earlier.add(theirs.clone()).ok()?.then_some(theirs)
}
