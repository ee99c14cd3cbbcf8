//! The reader's connections, for the dialogues in which it asks one thing and waits for the answer.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::rc::Rc;
use std::task::Poll;

use lantern_protocol::{CertifiedPage, Directories, RelayEntry, RelayId};

use super::clock::Clock;
use crate::error::Trouble;
use crate::line::Line;
use crate::transport::{Network, Request, Source};

/// What a server gets once a slow look-up or proxy has reached it.
const AFTER_EXCUSE_MS: u64 = 3000;

/// A request fails at `at_ms`, unless bytes are still coming. Those put it off only so far, or a
/// server could hold the phone with one now and then.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Deadline {
    pub at_ms: u64,
    pub silence_ms: u64,
    pub latest_ms: u64,
}

pub(super) struct Lines {
    network: Box<dyn Network>,
    clock: Rc<Clock>,
    pub deadline: Deadline,
    /// The one whose answer is being read is last. There may be one more, to a second opinion.
    open: Vec<(Source, Line)>,
    /// Dials in a row that got no answer.
    unanswered: HashMap<RelayId, usize>,
    /// When bytes last came.
    pub heard_ms: u64,
}

impl Lines {
    pub fn new(network: Box<dyn Network>, clock: Rc<Clock>) -> Self {
        Self {
            network,
            clock,
            deadline: Deadline::default(),
            open: Vec::new(),
            unanswered: HashMap::new(),
            heard_ms: 0,
        }
    }

    /// On the open connection to `source`, or on a new one.
    pub fn send(&mut self, directories: &Directories, source: Source, request: Request<'_>) {
        let kept = self.open.iter().position(|(to, _)| *to == source);
        let kept = kept.map(|index| self.open.remove(index).1);
        let kept = kept.filter(|line| line.takes(request));
        let mut line = kept.unwrap_or_else(|| self.dial(directories, source));
        line.send(request);
        self.open.drain(..self.open.len().saturating_sub(1));
        self.open.push((source, line));
    }

    fn dial(&mut self, directories: &Directories, source: Source) -> Line {
        let relay = match source {
            Source::Cache => None,
            Source::Relay(id) => {
                let entries = listings(directories, id, self.clock.now_ms.get());
                let unanswered = self.unanswered.get(&id).copied().unwrap_or(0);
                entries.iter().copied().cycle().nth(unanswered % 2)
            }
        };
        Line::new(self.network.dial(relay))
    }

    /// Closes every connection but any to `kept`.
    pub fn hang_up(&mut self, kept: Option<Source>) {
        self.open.retain(|(to, _)| Some(*to) == kept);
    }

    pub async fn body(&mut self, max_bytes: usize) -> Result<Vec<u8>, Trouble> {
        self.wait(|line, now_ms| line.body(max_bytes, now_ms)).await
    }

    pub async fn page(&mut self, context: Option<&[u8]>) -> Result<Option<CertifiedPage>, Trouble> {
        self.wait(|line, now_ms| line.page(context, now_ms)).await
    }

    async fn wait<T>(
        &mut self,
        read: impl Fn(&mut Line, u64) -> Poll<Result<T, Trouble>>,
    ) -> Result<T, Trouble> {
        let (source, line) =
            (self.open.last_mut()).ok_or(io::Error::from(ErrorKind::NotConnected))?;
        let attempt = |now_ms| {
            // A source that always has something ready is not excused from the deadline.
            let was_in_time = now_ms
                < self
                    .deadline
                    .latest_ms
                    .max(line.excused_ms + AFTER_EXCUSE_MS);
            if let (true, Poll::Ready(outcome)) =
                (was_in_time || line.is_excused(), read(line, now_ms))
            {
                return Ok(outcome);
            }
            match self.deadline.given(line) {
                at_ms if now_ms < at_ms => Err(at_ms),
                _ => Ok(Err(io::Error::from(ErrorKind::TimedOut).into())),
            }
        };
        let outcome = self.clock.until(attempt).await;
        self.heard_ms = self.heard_ms.max(line.heard_ms);
        if let (Source::Relay(id), 0) = (source, line.heard_ms) {
            *self.unanswered.entry(*id).or_default() += 1;
        }
        outcome
    }
}

impl Deadline {
    /// When to give up, if nothing more comes.
    fn given(self, line: &Line) -> u64 {
        match line.is_excused() {
            true => u64::MAX,
            false => (line.heard_ms + self.silence_ms)
                .clamp(self.at_ms, self.latest_ms)
                .max(line.excused_ms + AFTER_EXCUSE_MS),
        }
    }
}

/// The relay as it is listed now, and then under other addresses. A wrong clock may pick the wrong
/// one first, so a phone that gets no answer tries the second too.
fn listings(directories: &Directories, id: RelayId, now_ms: u64) -> Vec<&RelayEntry> {
    let versions = (directories.current_and_coming(now_ms)).chain(directories.iter().rev());
    let mut entries: Vec<_> = versions.filter_map(|version| version.relay(id)).collect();
    entries.dedup_by_key(|entry| &entry.public_address);
    entries
}
