//! The thread that drives the relay's [`Follower`], so that verifying pages never delays a round.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, thread};

use bytes::Bytes;
use lantern_feed::Follower;
use lantern_feed::follower::{Message, Output, is_followed};
use lantern_protocol::clock::now_ms;
use lantern_protocol::{CertifiedPage, Identity, PageNumber, RelayId, Round, Shard, Word};
use lantern_serve::Server;
use parking_lot::RwLock;

use crate::message::Call;
use crate::peers::Peers;
use crate::versions::Versions;
use crate::witness::Witness;

/// Several rounds of every shard. What does not fit is lost, and asked for again.
const INPUT_QUEUE: usize = 4096;
const READ_QUEUE: usize = 256;
/// How soon a new directory, or replicas that have fallen silent, are noticed.
const LONGEST_SLEEP_MS: u64 = 200;

/// Takes the follower's inputs, and holds what it last found. Nothing here waits.
#[derive(Clone)]
pub struct Following {
    inputs: SyncSender<Input>,
    found: Arc<RwLock<Found>>,
}

#[derive(Default)]
struct Found {
    current: BTreeSet<Shard>,
    forked: Vec<Shard>,
    next_pages: BTreeMap<Shard, Option<u64>>,
    words: BTreeMap<Shard, Vec<Word>>,
}

enum Input {
    Peer(RelayId, Shard, Message),
    Certified(Shard, (u64, Round), Vec<Bytes>),
}

/// The thread's end, until the server that it publishes to has started.
pub struct Inputs(Receiver<Input>, Arc<RwLock<Found>>);

#[derive(Clone)]
pub struct Handles {
    pub me: RelayId,
    pub identity: Arc<Identity>,
    pub versions: Versions,
    pub peers: Peers,
    pub witness: Witness,
    /// Weak, so that stopping the relay ends the phones' streams.
    pub server: Weak<Server>,
}

type Read = (RelayId, Shard, Range<u64>);

impl Following {
    pub fn new() -> (Self, Inputs) {
        let ((inputs, queue), found) = (mpsc::sync_channel(INPUT_QUEUE), Arc::default());
        let inputs_end = Inputs(queue, Arc::clone(&found));
        (Self { inputs, found }, inputs_end)
    }

    pub fn handle_peer(&self, from: RelayId, shard: Shard, message: Message) {
        _ = self.inputs.try_send(Input::Peer(from, shard, message));
    }

    pub fn handle_certified(&self, shard: Shard, place: (u64, Round), pages: Vec<Bytes>) {
        _ = self.inputs.try_send(Input::Certified(shard, place, pages));
    }

    pub fn is_current(&self, shard: Shard) -> bool {
        self.found.read().current.contains(&shard)
    }

    pub fn words(&self, shard: Shard) -> Vec<Word> {
        self.found
            .read()
            .words
            .get(&shard)
            .cloned()
            .unwrap_or_default()
    }

    pub fn next_page(&self, shard: Shard) -> Option<u64> {
        *self.found.read().next_pages.get(&shard)?
    }

    pub fn current_shards(&self) -> usize {
        self.found.read().current.len()
    }

    pub fn forked(&self) -> Vec<Shard> {
        self.found.read().forked.clone()
    }
}

impl Found {
    fn update(&mut self, follower: &Follower, shards: BTreeSet<Shard>, now_ms: u64) {
        for shard in shards {
            self.next_pages.insert(shard, follower.next_page(shard));
            match follower.is_current(shard, now_ms) {
                true => self.current.insert(shard),
                false => self.current.remove(&shard),
            };
            match follower.words(shard, now_ms) {
                words if words.is_empty() => self.words.remove(&shard),
                words => self.words.insert(shard, words),
            };
        }
        self.forked = follower.forked().collect();
    }
}

impl Inputs {
    /// `next_held` says where the relay's replica of a shard ends, and whether it is current.
    pub fn start(
        self,
        handles: Handles,
        next_held: impl Fn(Shard) -> Option<(u64, bool)> + Send + 'static,
    ) -> io::Result<()> {
        let ((reads, queue), readers) = (mpsc::sync_channel(READ_QUEUE), handles.clone());
        let named = |name: &str| thread::Builder::new().name(name.into());
        named("follower-reads").spawn(move || queue.iter().for_each(|it| _ = readers.read(it)))?;
        named("follower").spawn(move || self.run(&handles, &reads, next_held))?;
        Ok(())
    }

    fn run(
        self,
        handles: &Handles,
        reads: &SyncSender<Read>,
        next_held: impl Fn(Shard) -> Option<(u64, bool)>,
    ) -> Option<()> {
        let mut follower = Follower::new(handles.me, handles.versions.get());
        let (mut changed, mut reviewed_ms) = (BTreeSet::new(), 0);
        loop {
            let wake_ms = follower.handle_time(|it| Some(next_held(it)?.0), now_ms());
            let word_ms = follower.vouch(&handles.identity, &next_held, now_ms());
            let wake_ms = wake_ms.min(word_ms.unwrap_or(wake_ms));
            while let Some(output) = follower.poll() {
                if let Output::Send(_, shard, Message::Word(_)) = output {
                    changed.insert(shard);
                }
                handles.carry_out(output, reads)?;
            }
            let now = now_ms();
            if now.abs_diff(reviewed_ms) >= LONGEST_SLEEP_MS {
                changed.extend(handles.versions.get().latest().settings.all_shards());
                reviewed_ms = now;
            }
            (self.1.write()).update(&follower, std::mem::take(&mut changed), now);
            let sleep_ms = wake_ms
                .min(reviewed_ms + LONGEST_SLEEP_MS)
                .saturating_sub(now);
            let first = match self.0.recv_timeout(Duration::from_millis(sleep_ms)) {
                Err(RecvTimeoutError::Disconnected) => return None,
                first => first.ok(),
            };
            follower.handle_directories(handles.versions.get());
            // All that has come is heard first, so that no page which waits here is asked for.
            for input in first.into_iter().chain(self.0.try_iter().take(INPUT_QUEUE)) {
                match input {
                    Input::Peer(from, shard, message) => {
                        changed.insert(shard);
                        follower.handle_message(from, shard, message, now_ms())
                    }
                    Input::Certified(shard, place, pages) => {
                        follower.handle_certified(shard, place, pages, now_ms())
                    }
                }
            }
        }
    }
}

impl Handles {
    /// `None` once the server has stopped.
    fn carry_out(&self, output: Output, reads: &SyncSender<Read>) -> Option<()> {
        let buckets = |shard| self.versions.get().latest().settings.buckets_of(shard);
        match output {
            Output::Send(to, shard, message) => self.peers.send(to, &Call::Follow(shard, message)),
            Output::Read(to, shard, numbers) => _ = reads.try_send((to, shard, numbers)),
            Output::Publish(shard, number, pages) => {
                let server = self.server.upgrade()?;
                self.witness.note_pages(shard, &pages);
                for (bucket, page) in buckets(shard).zip(pages) {
                    server.publish(bucket, PageNumber(number), page);
                }
            }
            Output::Void(shard) => self.server.upgrade()?.forget(buckets(shard)),
        }
        Some(())
    }

    fn read(&self, (to, shard, numbers): Read) -> Option<()> {
        let server = self.server.upgrade()?;
        let directories = self.versions.get();
        let buckets = directories.latest().settings.buckets_of(shard);
        for number in numbers.rev().map(PageNumber) {
            let mut pages = buckets
                .clone()
                .map(|bucket| server.read(bucket, number))
                .peekable();
            if let Some(Ok(first)) = pages.peek() {
                let round = CertifiedPage::decode(first.clone()).ok()?.page.header.round;
                is_followed(directories.at(round)).then_some(())?;
            }
            if let Ok(pages) = pages.collect() {
                (self.peers).send(to, &Call::Follow(shard, Message::Pages(pages)));
            }
        }
        Some(())
    }
}
