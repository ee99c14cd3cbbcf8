//! Six fronts and partners on one clock, whose frames arrive at once unless a relay is frozen.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use lantern_feed::Network;
use lantern_front::{Front, Lane, Now, Output, Partner, PhoneId, Prepared, Replica};
use lantern_protocol::{Bucket, Directories, PageNumber, RelayId, Word};
use lantern_serve::Source;
use lantern_subscription::frames::{Reply, Request};
use lantern_subscription::partner_frames::{ToFront, ToPartner};
use lantern_subscription::wire::Frame;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::{Archive, REPLICAS};

/// The replicas' first sealing keys come from it, in order.
pub const KEYS_SEED: u64 = 2;
const STEP_MS: u64 = 100;
const START_UNIX_MS: u64 = 1_800_000_000_000;

/// A connection, at the front with this index.
pub type Phone = (usize, PhoneId);

pub struct Simulation {
    pub archive: Arc<Archive>,
    pub rng: ChaCha8Rng,
    pub fronts: Vec<Front>,
    pub partners: Vec<Partner>,
    /// The pages that each relay says it has.
    pub held: Vec<Range<u64>>,
    /// Those that a relay cannot read after all.
    pub damaged: BTreeSet<(usize, u64)>,
    /// These partners do no work and say nothing.
    pub frozen: BTreeSet<usize>,
    /// These relays know that they are out of touch with the shard.
    pub stale: BTreeSet<usize>,
    /// These phones' sockets take no backlog.
    pub blocked: BTreeSet<Phone>,
    pub words: Vec<Word>,
    /// How fast each relay's time of day is.
    pub ahead_ms: [i64; REPLICAS],
    /// Each relay's memory for long shares.
    pub share_bytes: usize,
    /// How many times each relay has read a page.
    pub reads: Vec<usize>,
    /// Every frame that a partner has sent, with the sender and the front.
    pub said: Vec<(usize, usize, ToFront)>,
    inboxes: BTreeMap<Phone, Vec<Reply>>,
    now_ms: u64,
}

struct View {
    directories: Arc<Directories>,
    held: Range<u64>,
    is_current: bool,
    words: Vec<Word>,
    share_bytes: usize,
    now: Now,
}

impl Simulation {
    pub fn new(archive: Arc<Archive>, most_subscriptions: usize) -> Self {
        let partner =
            |it| Partner::new(id(it), archive.local.relays[it].clone(), most_subscriptions);
        let mut simulation = Self {
            rng: ChaCha8Rng::seed_from_u64(KEYS_SEED),
            fronts: (0..REPLICAS)
                .map(|it| Front::new(id(it), most_subscriptions))
                .collect(),
            partners: (0..REPLICAS).map(partner).collect(),
            held: vec![0..archive.end(); REPLICAS],
            archive,
            damaged: BTreeSet::new(),
            frozen: BTreeSet::new(),
            stale: BTreeSet::new(),
            blocked: BTreeSet::new(),
            words: Vec::new(),
            ahead_ms: [0; REPLICAS],
            share_bytes: usize::MAX,
            reads: vec![0; REPLICAS],
            said: Vec::new(),
            inboxes: BTreeMap::new(),
            now_ms: 10_000,
        };
        simulation.wait(STEP_MS);
        for pair in 0..REPLICAS * REPLICAS {
            simulation.link(pair / REPLICAS, pair % REPLICAS);
        }
        simulation
    }

    /// Takes the place of any link between the two.
    pub fn link(&mut self, front: usize, partner: usize) {
        let views = [front, partner].map(|it| self.view(it));
        self.fronts[front].handle_linked(id(partner), &views[0]);
        self.partners[partner].handle_linked(id(front), &views[1]);
        self.settle();
    }

    pub fn unlink(&mut self, front: usize, partner: usize) {
        self.fronts[front].handle_unlinked(id(partner));
        self.partners[partner].handle_unlinked(id(front));
    }

    pub fn connect(&mut self, front: usize, network: u32) -> Phone {
        (
            front,
            self.fronts[front].handle_phone(Bucket(0), Network(network)),
        )
    }

    /// No partner hears of it before [`Self::settle`].
    pub fn send(&mut self, (front, phone): Phone, request: Request) {
        let view = self.view(front);
        self.fronts[front].handle_request(phone, carried(&request), &view);
    }

    /// All that the phone has been sent since it last looked.
    pub fn receive(&mut self, phone: Phone) -> Vec<Reply> {
        self.settle();
        self.inboxes.remove(&phone).unwrap_or_default()
    }

    pub fn tell_partner(&mut self, front: usize, partner: usize, frame: &ToPartner) {
        let view = self.view(partner);
        self.partners[partner].handle_frame(id(front), carried(frame), &view);
    }

    pub fn tell_front(&mut self, partner: usize, front: usize, frame: &ToFront) {
        let view = self.view(front);
        self.fronts[front].handle_frame(id(partner), carried(frame), &view);
    }

    /// Makes a page, which the `behind` do not get.
    pub fn publish(&mut self, behind: &[usize]) {
        self.archive.grow();
        (0..REPLICAS)
            .filter(|it| !behind.contains(it))
            .for_each(|it| self.catch_up(it, self.archive.end()));
        self.settle();
    }

    pub fn catch_up(&mut self, relay: usize, end: u64) {
        self.held[relay].end = end;
        let view = self.view(relay);
        self.partners[relay].handle_page(Bucket(0), &view);
        self.fronts[relay].handle_page(Bucket(0), &view);
    }

    /// As a front, and as a partner.
    pub fn fills(&self, relay: usize) -> [lantern_front::limits::Fill; 2] {
        let view = self.view(relay);
        [
            self.fronts[relay].fill(&view),
            self.partners[relay].fill(&view),
        ]
    }

    pub fn unix_ms(&self) -> u64 {
        START_UNIX_MS + self.now_ms
    }

    pub fn wait(&mut self, ms: u64) {
        (0..ms / STEP_MS).for_each(|_| self.leap(STEP_MS));
    }

    /// No relay looks at the clock meanwhile.
    pub fn leap(&mut self, ms: u64) {
        self.now_ms += ms;
        for relay in 0..REPLICAS {
            let view = self.view(relay);
            self.partners[relay].handle_time(&view, &mut self.rng);
            self.fronts[relay].handle_time(&view);
        }
        self.settle();
    }

    /// Runs every job and delivers every frame.
    pub fn settle(&mut self) {
        while (0..REPLICAS).any(|it| self.deliver(it)) || (0..REPLICAS).any(|it| self.work(it)) {}
    }

    fn deliver(&mut self, relay: usize) -> bool {
        let outputs = self.fronts[relay].poll();
        let frames = if self.frozen.contains(&relay) {
            Vec::new()
        } else {
            self.partners[relay].poll()
        };
        let has_any = !outputs.is_empty() || !frames.is_empty();
        for output in outputs {
            if let Output::Fetched(phone, _) = output
                && !self.blocked.contains(&(relay, phone))
            {
                self.fronts[relay].handle_taken(phone);
            }
            match output {
                Output::Partner(partner, frame) => {
                    self.tell_partner(relay, partner.0.into(), &frame)
                }
                Output::Phone(phone, replies) | Output::Fetched(phone, replies) => {
                    self.inboxes
                        .entry((relay, phone))
                        .or_default()
                        .extend(replies.iter().map(carried));
                }
            }
        }
        for (front, frame) in frames {
            self.tell_front(relay, front.0.into(), &frame);
            self.said.push((relay, front.0.into(), frame));
        }
        has_any
    }

    fn work(&mut self, relay: usize) -> bool {
        let mut lanes = Lane::ALL
            .into_iter()
            .filter(|_| !self.frozen.contains(&relay));
        let Some(job) = lanes.find_map(|lane| self.partners[relay].take_job(lane)) else {
            return false;
        };
        let view = self.view(relay);
        let done = job.run(|bucket, page| {
            self.reads[relay] += 1;
            (view.held.contains(&page) && !self.damaged.contains(&(relay, page))).then_some(())?;
            Prepared::of(
                self.archive.read(bucket, PageNumber(page)).ok()?,
                &view.directories,
            )
            .map(Arc::new)
        });
        self.partners[relay].handle_done(done, &view);
        true
    }

    fn view(&self, relay: usize) -> View {
        View {
            directories: self.archive.directories(),
            held: self.held[relay].clone(),
            is_current: !self.stale.contains(&relay),
            words: self.words.clone(),
            share_bytes: self.share_bytes,
            now: Now {
                ms: self.now_ms,
                unix_ms: self.unix_ms().saturating_add_signed(self.ahead_ms[relay]),
            },
        }
    }
}

fn id(relay: usize) -> RelayId {
    RelayId(relay as u16)
}

fn carried<T: Frame>(frame: &T) -> T {
    T::decode(frame.encode().into()).unwrap()
}

impl Replica for View {
    fn now(&self) -> Now {
        self.now
    }

    fn directories(&self) -> &Directories {
        &self.directories
    }

    fn pages(&self, _: Bucket) -> Option<Range<u64>> {
        Some(self.held.clone())
    }

    fn is_current(&self, _: Bucket) -> bool {
        self.is_current
    }

    fn words(&self, _: Bucket) -> Vec<Word> {
        self.words.clone()
    }

    fn share_bytes(&self) -> usize {
        self.share_bytes
    }

    fn uplink_kbit(&self) -> Option<u64> {
        None
    }
}
