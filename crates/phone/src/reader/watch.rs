//! Asking a majority of the replicas whether there is a page that the phone lacks.
//!
//! Any saved page is on one of any majority, so ticks cannot hide it for long. The connections are
//! kept and carry only heads, so a stalled shard costs its replicas no more than a few small answers.

use std::collections::HashMap;
use std::ops::Range;
use std::task::Poll;

use rand::RngExt;
use serde::Deserialize;

use super::backoff::Backoff;
use super::connections::{says_full, timed_out};
use super::reading::Reading;
use crate::buffered::BufferedConnection;
use crate::error::Trouble;
use crate::transport::{Head, Source};

const ASK_EVERY_MS: Range<u64> = 1500..2500;
/// The same for one whose own phones wait for their pages.
const ASK_LAGGING_MS: Range<u64> = 3000..4000;
/// Beside a relay that lags, one more may be faulty.
const SECOND_OPINIONS: usize = 2;
/// A replica that has not answered in this time no longer counts, and another is asked too.
const ANSWER_MS: u64 = 1200;
const GIVE_UP_MS: u64 = 6000;
/// How long a phone whose own feed works leaves a replica alone that is out of connections.
const FULL_MS: Range<u64> = 20_000..60_000;
const DIALS: Backoff = Backoff::new(5, 1000, 5000);
/// When a stall ends, the phone's own feed gets this long to bring the page. Otherwise every phone
/// whose question fell in that moment would move to a replica.
const OWN_FEED_MS: u64 = 500;

pub(super) struct Watch {
    /// Since the watch began.
    dials: Backoff,
    witnesses: Vec<Witness>,
    /// One that has been taken for a feed is not replaced before this.
    pause_ms: u64,
    full_until_ms: HashMap<Source, u64>,
}

struct Witness {
    source: Source,
    connection: BufferedConnection,
    /// `None` while a question is out.
    ask_ms: Option<u64>,
    said: Option<Said>,
    /// From when its word that there is a newer page is acted on.
    heeded_ms: u64,
}

#[derive(Clone, Copy, Deserialize)]
struct Said {
    next: u64,
    #[serde(default)]
    current: bool,
    #[serde(default)]
    lagging: bool,
    /// It is in touch with the shard, and still lacks older pages.
    #[serde(default)]
    copying: bool,
}

impl Watch {
    pub fn new() -> Self {
        Self {
            dials: DIALS,
            witnesses: Vec::new(),
            pause_ms: 0,
            full_until_ms: HashMap::new(),
        }
    }

    pub fn is_on(&self) -> bool {
        !self.witnesses.is_empty()
    }

    /// Takes the answers, and keeps a majority asked.
    pub fn run(&mut self, reading: &mut Reading, has_feed: bool) {
        self.keep_asked(reading, majority(reading), has_feed, &[]);
    }

    /// While these `feeds` bring pages late, keeps a few other replicas asked whether they would too.
    pub fn compare(&mut self, reading: &mut Reading, feeds: &[Source]) {
        self.witnesses.retain(|it| !feeds.contains(&it.source));
        self.keep_asked(reading, SECOND_OPINIONS, true, feeds);
    }

    fn keep_asked(
        &mut self,
        reading: &mut Reading,
        count: usize,
        has_feed: bool,
        except: &[Source],
    ) {
        for mut witness in std::mem::take(&mut self.witnesses) {
            match witness.listen(reading) {
                Ok(())
                    if witness
                        .ask_ms
                        .is_some_and(|at_ms| reading.clock.has_come(at_ms)) =>
                {
                    let connection =
                        reading.get_on(Some(witness.connection), witness.source, "head");
                    self.witnesses.push(Witness {
                        connection,
                        ask_ms: None,
                        ..witness
                    });
                }
                Ok(()) => self.witnesses.push(witness),
                Err(trouble) => {
                    let is_turned_away =
                        witness.said.is_none() || matches!(trouble, Trouble::Busy(_));
                    if is_turned_away && says_full(&witness.connection, &trouble) {
                        let until_ms = reading.now_ms() + reading.rng.random_range(FULL_MS);
                        self.full_until_ms.insert(witness.source, until_ms);
                    }
                    reading
                        .connections
                        .put_back(witness.source, witness.connection);
                    reading.blame(witness.source, trouble);
                }
            }
        }
        while self
            .witnesses
            .iter()
            .filter(|it| it.counts(reading))
            .count()
            < count
            && reading.clock.has_come(self.pause_ms.max(self.dials.at_ms))
        {
            self.full_until_ms
                .retain(|_, until_ms| has_feed && reading.now_ms() < *until_ms);
            let is_free = |source| {
                !except.contains(&source)
                    && !self.full_until_ms.contains_key(&source)
                    && self.witnesses.iter().all(|it| it.source != source)
            };
            let best =
                (reading.order).best(reading.now_ms(), |it| it.is_replica && is_free(it.source));
            let Some((source, _)) = best.filter(|(_, at_ms)| reading.clock.has_come(*at_ms)) else {
                break;
            };
            self.dials.note_try(reading);
            self.witnesses.push(Witness {
                source,
                connection: reading.get_on(None, source, "head"),
                ask_ms: None,
                said: None,
                heeded_ms: 0,
            });
        }
    }

    /// A replica that says it has page `top`, with its idle connection. One that lags will do only with `any`.
    pub fn take_ahead(
        &mut self,
        reading: &Reading,
        top: u64,
        any: bool,
    ) -> Option<(Source, BufferedConnection)> {
        let is_ahead = |it: &Witness| {
            it.ask_ms.is_some()
                && it.is_ahead(reading, top)
                && (any || it.said.is_some_and(|said| !said.lagging))
        };
        let witness = self
            .witnesses
            .remove(self.witnesses.iter().position(is_ahead)?);
        self.pause_ms = reading.now_ms() + ANSWER_MS;
        Some((witness.source, witness.connection))
    }

    /// Whether a majority is in touch with the shard and has nothing from `top` on.
    pub fn confirms(&self, reading: &Reading, top: u64) -> bool {
        let agrees = |it: &&Witness| {
            it.said
                .is_some_and(|said| (said.current || said.copying) && said.next <= top)
        };
        let agreeing = self
            .witnesses
            .iter()
            .filter(agrees)
            .filter(|it| it.counts(reading));
        self.is_on() && agreeing.count() >= majority(reading)
    }

    /// A replica that lacks pages which the phone has. The shard may have been repaired.
    pub fn behind(&self, top: u64) -> Option<Source> {
        let is_behind = |it: &&Witness| it.said.is_some_and(|said| said.next < top);
        self.witnesses.iter().find(is_behind).map(|it| it.source)
    }

    /// The connections stay for a while, since stalls come in runs.
    pub fn end(&mut self, reading: &mut Reading) {
        self.dials.reset();
        (self.witnesses.drain(..))
            .for_each(|it| reading.connections.put_back(it.source, it.connection));
    }
}

impl Witness {
    fn listen(&mut self, reading: &mut Reading) -> Result<(), Trouble> {
        let now_ms = reading.now_ms();
        if self.ask_ms.is_some() {
            return Ok(());
        }
        let Poll::Ready(body) = self.connection.body(Head::MAX_BYTES, now_ms) else {
            let since_ms = self.connection.asked_ms.max(self.connection.excused_ms);
            return match !self.connection.is_excused()
                && reading.clock.has_come(since_ms + GIVE_UP_MS)
            {
                true => Err(timed_out()),
                false => Ok(()),
            };
        };
        let said: Said = serde_json::from_slice(&body?).or(Err(Trouble::Malformed))?;
        if (self.said.replace(said)).is_some_and(|before| before.next < said.next) {
            self.heeded_ms = now_ms + OWN_FEED_MS;
        }
        let every_ms = if said.lagging {
            ASK_LAGGING_MS
        } else {
            ASK_EVERY_MS
        };
        self.ask_ms = Some(now_ms + reading.rng.random_range(every_ms));
        Ok(())
    }

    fn is_ahead(&self, reading: &Reading, top: u64) -> bool {
        self.said.is_some_and(|said| said.next > top) && reading.clock.has_come(self.heeded_ms)
    }

    fn counts(&self, reading: &Reading) -> bool {
        self.ask_ms.is_some() || !reading.clock.has_come(self.connection.asked_ms + ANSWER_MS)
    }
}

fn majority(reading: &Reading) -> usize {
    reading.replicas().len() / 2 + 1
}
