//! Getting every shard's pages to every relay, so that any relay can serve any bucket.
//!
//! Each follower has a usual **source** among the shard's replicas, which sends it each page unasked.
//! The other replicas send the page's number. A follower that hears of a page and does not get it asks
//! one of them. Replicas keep no subscriptions, so a link that restarts loses nothing but time.
//!
//! At the light pace only replicas hold a bucket. The others hear only the pages' numbers.
//!
//! Pages certify themselves, and a follower verifies each as a phone would. It neither votes nor
//! stores. Call [`Follower::handle_time`] after any input and at the time that it returns.

mod followed;
mod message;
mod span;
#[cfg(test)]
mod tests;
mod words;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use lantern_protocol::{Directories, Directory, Identity, RelayId, Round, Shard, Word, feed};

use followed::{Followed, MAX_WANTED, Step};
pub use message::{Message, Output};
use span::Verified;
use words::Words;

/// A replica that certifies a page this many rounds late is catching up, and only says its number.
const FRESH_ROUNDS: u64 = 3;
/// A clock that is set back by less only delays the timers by as much.
const CLOCK_STEP_MS: u64 = 500;
/// One follower may ask for this many of a shard's pages in each round, and this many at once.
const WANTED_PER_ROUND: u64 = 4;
const WANTED_AT_ONCE: u64 = 3 * MAX_WANTED;

pub struct Follower {
    me: RelayId,
    directories: Arc<Directories>,
    followed: BTreeMap<Shard, Followed>,
    held: BTreeMap<Shard, Held>,
    words: Words,
    /// The wall clock at the last look.
    looked_ms: u64,
    outputs: VecDeque<Output>,
}

/// A shard of which this relay is a replica.
#[derive(Default)]
struct Held {
    announced_at_ms: u64,
    /// When each follower will have paid off what it has asked for.
    wanted_until_ms: BTreeMap<RelayId, u64>,
}

impl Follower {
    pub fn new(me: RelayId, directories: Arc<Directories>) -> Self {
        Self {
            me,
            directories,
            followed: BTreeMap::new(),
            held: BTreeMap::new(),
            words: Words::default(),
            looked_ms: 0,
            outputs: VecDeque::new(),
        }
    }

    /// Whether a majority of the shard's replicas have lately confirmed that no page is missing here.
    pub fn is_current(&self, shard: Shard, now_ms: u64) -> bool {
        let settings = &self.directories.at_time(now_ms).settings;
        let since_ms = now_ms.saturating_sub(2 * feed::tick_after_ms(settings));
        (self
            .followed
            .get(&shard)
            .filter(|_| settings.pace_for.is_whole()))
        .is_some_and(|it| !it.is_forked && it.confirmations(since_ms) >= settings.majority())
    }

    /// One past the newest page that it has of a shard that it follows, or at the light pace has heard of.
    pub fn next_page(&self, shard: Shard) -> Option<u64> {
        let followed = self.followed.get(&shard)?;
        match is_followed(self.directories.at_time(self.looked_ms)) {
            true => followed.next_page(),
            false => followed.next_heard_of(),
        }
    }

    /// The shards of which two histories have been certified, since their last repair.
    pub fn forked(&self) -> impl Iterator<Item = Shard> {
        let forked = self.followed.iter().filter(|(_, it)| it.is_forked);
        forked.map(|(shard, _)| *shard)
    }

    pub fn handle_directories(&mut self, directories: Arc<Directories>) {
        let known = self.directories.latest().version;
        let is_repaired = |shard: &Shard, _: &mut Followed| {
            (directories.repairs(*shard)).any(|(by, _)| by.version > known)
        };
        if directories.latest().version > known {
            let repaired = self.followed.extract_if(.., is_repaired);
            (self.outputs).extend(repaired.map(|(shard, _)| Output::Void(shard)));
        }
        self.directories = directories;
    }

    /// This relay's replica has certified these pages.
    pub fn handle_certified(
        &mut self,
        shard: Shard,
        (number, round): (u64, Round),
        pages: Vec<Bytes>,
        now_ms: u64,
    ) {
        let directory = self.directories.at_time(now_ms);
        if directory.settings.round_at(now_ms).0 > round.0.saturating_add(FRESH_ROUNDS) {
            return;
        }
        self.held.entry(shard).or_default().announced_at_ms = now_ms;
        let is_sent = is_followed(directory) && is_followed(self.directories.at(round));
        for follower in followers(directory, shard).filter(|relay| *relay != self.me) {
            let message = match is_sent && source(directory, shard, follower) == self.me {
                true => Message::Pages(pages.clone()),
                false => Message::Has { next: number + 1 },
            };
            self.outputs
                .push_back(Output::Send(follower, shard, message));
        }
    }

    pub fn handle_message(&mut self, from: RelayId, shard: Shard, message: Message, now_ms: u64) {
        let directories = self.directories.clone();
        let directory = directories.at_time(now_ms);
        if shard.0 >= directory.settings.shards {
            return;
        }
        let replicas = directory.replicas(shard);
        let is_news = replicas.contains(&from) && !replicas.contains(&self.me);
        match message {
            Message::Want(numbers) => self.handle_want(from, shard, numbers, now_ms),
            Message::Word(word) if word.replica == from => {
                self.words.add(&directories, shard, word)
            }
            Message::Has { next } if is_news => {
                self.followed
                    .entry(shard)
                    .or_default()
                    .handle_has(from, next, now_ms);
            }
            Message::Pages(pages) if is_news && is_followed(directory) => {
                let mut step = step(directory, shard, self.me, now_ms, &mut self.outputs);
                if let Some(pages) = Verified::new(&directories, shard, pages)
                    && is_followed(directories.at(pages.round))
                {
                    self.followed
                        .entry(shard)
                        .or_default()
                        .handle_pages(from, pages, &mut step);
                }
            }
            _ => {}
        }
    }

    /// `next_held` is where this relay's replica of a shard ends, if it has one that can say.
    pub fn handle_time(&mut self, next_held: impl Fn(Shard) -> Option<u64>, now_ms: u64) -> u64 {
        if now_ms + CLOCK_STEP_MS < std::mem::replace(&mut self.looked_ms, now_ms) {
            self.followed.values_mut().for_each(Followed::forget_times);
            (self.held.values_mut()).for_each(|it| it.wanted_until_ms.clear());
        }
        let directory = self.directories.at_time(now_ms);
        let quiet_ms = feed::tick_after_ms(&directory.settings);
        let mut wake_ms = now_ms + quiet_ms;
        for shard in directory.shards_held_by(self.me) {
            self.followed.remove(&shard);
            let held = self.held.entry(shard).or_default();
            if now_ms.abs_diff(held.announced_at_ms) >= quiet_ms {
                held.announced_at_ms = now_ms;
                let has = next_held(shard).map(|next| Message::Has { next });
                let to = |relay| Some(Output::Send(relay, shard, has.clone()?));
                self.outputs
                    .extend(followers(directory, shard).filter_map(to));
            }
            wake_ms = wake_ms.min(held.announced_at_ms + quiet_ms);
        }
        for (shard, followed) in &mut self.followed {
            let mut step = step(directory, *shard, self.me, now_ms, &mut self.outputs);
            match is_followed(directory) {
                true => wake_ms = wake_ms.min(followed.handle_time(&mut step).unwrap_or(wake_ms)),
                false => followed.drop_pages(&mut step),
            }
        }
        wake_ms
    }

    /// Gives this relay's word for its quiet shards. `next_held` is where its replica ends, and whether that
    /// is in touch with the shard. Call it with [`Self::handle_time`]. Returns when to call again.
    pub fn vouch(
        &mut self,
        identity: &Identity,
        next_held: impl Fn(Shard) -> Option<(u64, bool)>,
        now_ms: u64,
    ) -> Option<u64> {
        let directory = self.directories.at_time(now_ms);
        for shard in directory.shards_held_by(self.me) {
            // A subscriber who asked it herself would go by its newest page alone.
            if let Some((next, is_current)) = next_held(shard)
                && (is_current || !is_followed(directory))
                && self
                    .words
                    .is_due((shard, next), &directory.settings, now_ms)
            {
                let word = Word::sign(
                    (self.me, identity),
                    (&self.directories, shard),
                    next,
                    now_ms,
                );
                self.words.add(&self.directories, shard, word);
                let serves = |id| is_followed(directory) || directory.replicas(shard).contains(id);
                let others =
                    (directory.relays.iter()).filter(|it| it.id != self.me && serves(&it.id));
                (self.outputs)
                    .extend(others.map(|it| Output::Send(it.id, shard, Message::Word(word))));
            }
        }
        self.words.next_due_ms(now_ms)
    }

    /// The replicas' words that still last, if they are a majority's.
    pub fn words(&self, shard: Shard, now_ms: u64) -> Vec<Word> {
        (self.words).of(shard, &self.directories.at_time(now_ms).settings, now_ms)
    }

    pub fn poll(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// The answers go ahead of phones, so no relay may have many.
    fn handle_want(&mut self, from: RelayId, shard: Shard, numbers: Range<u64>, now_ms: u64) {
        let page_ms = u64::from(self.directories.latest().settings.round_ms) / WANTED_PER_ROUND;
        let (Some(held), count @ 1..=MAX_WANTED) = (
            self.held.get_mut(&shard),
            numbers.end.saturating_sub(numbers.start),
        ) else {
            return;
        };
        let until_ms = held.wanted_until_ms.entry(from).or_default();
        let then_ms = now_ms.max(*until_ms) + count * page_ms;
        if then_ms <= now_ms + WANTED_AT_ONCE * page_ms {
            *until_ms = then_ms;
            self.outputs.push_back(Output::Read(from, shard, numbers));
        }
    }
}

/// Whether pages under this version go to relays that are not their replicas.
pub fn is_followed(directory: &Directory) -> bool {
    directory.settings.pace_for.is_whole()
}

fn followers(directory: &Directory, shard: Shard) -> impl Iterator<Item = RelayId> {
    let relays = directory.relays.iter().map(|relay| relay.id);
    relays.filter(move |relay| !directory.replicas(shard).contains(relay))
}

fn source(directory: &Directory, shard: Shard, follower: RelayId) -> RelayId {
    let replicas = directory.replicas(shard);
    replicas[(usize::from(follower.0) + usize::from(shard.0)) % replicas.len()]
}

fn step<'a>(
    directory: &Directory,
    shard: Shard,
    me: RelayId,
    now_ms: u64,
    outputs: &'a mut VecDeque<Output>,
) -> Step<'a> {
    Step {
        shard,
        source: source(directory, shard, me),
        page_gap_ms: directory.settings.page_gap_ms(),
        now_ms,
        outputs,
    }
}
