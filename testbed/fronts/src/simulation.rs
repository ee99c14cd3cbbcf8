//! Six fronts and partners on one clock, whose frames arrive at once unless a relay is frozen.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use lantern_feed::Network;
use lantern_front::{
    CallerId, Front, Lane, Now, Output, Partner, PhoneId, Prepared, QuestionStore, Replica,
};
use lantern_protocol::{Bucket, Directories, PageNumber, RelayId, Word};
use lantern_serve::Source;
use lantern_subscription::crowding::Notice;
use lantern_subscription::encrypted::QuestionId;
use lantern_subscription::frames::{Reply, Request, SharingNumber};
use lantern_subscription::partner_frames::{ToFront, ToPartner};
use lantern_subscription::wire::Frame;
use parking_lot::Mutex;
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
    /// These relays have none to give yet.
    pub recovering: BTreeSet<usize>,
    /// Those that a relay cannot read after all.
    pub damaged: BTreeSet<(usize, u64)>,
    /// These partners do no work and say nothing.
    pub frozen: BTreeSet<usize>,
    /// These partners talk, but run only so many more jobs.
    pub rations: BTreeMap<usize, usize>,
    /// These relays know that they are out of touch with the shard.
    pub stale: BTreeSet<usize>,
    /// These phones' sockets take no backlog.
    pub blocked: BTreeSet<Phone>,
    /// The links to these partners take no questions.
    pub clogged: BTreeSet<usize>,
    /// The questions that wait for those, with the front and the partner.
    pub unwritten: Vec<(usize, usize, ToPartner)>,
    /// How many questions have gone from one relay to another.
    pub forwarded: usize,
    pub words: Vec<Word>,
    /// How fast each relay's time of day is.
    pub ahead_ms: [i64; REPLICAS],
    /// Each relay's memory for long shares.
    pub share_bytes: usize,
    pub uplink_kbit: Option<u64>,
    /// How many times each relay has read a page.
    pub reads: Vec<usize>,
    /// Every frame that a partner has sent, with the sender and the front.
    pub said: Vec<(usize, usize, ToFront)>,
    /// The callers that each front has let in.
    pub let_in: Vec<(usize, CallerId)>,
    inboxes: BTreeMap<Phone, Vec<Reply>>,
    now_ms: u64,
}

/// One relay's disk.
#[derive(Default)]
struct Questions(Mutex<BTreeMap<QuestionId, Bytes>>);

struct View {
    directories: Arc<Directories>,
    held: Range<u64>,
    is_recovering: bool,
    is_current: bool,
    words: Vec<Word>,
    share_bytes: usize,
    uplink_kbit: Option<u64>,
    now: Now,
}

impl Simulation {
    pub fn new(archive: Arc<Archive>, most_subscriptions: usize) -> Self {
        let partner = |it| {
            let mut partner =
                Partner::new(id(it), archive.local.relays[it].clone(), most_subscriptions);
            partner.keep_questions_in(Arc::new(Questions::default()));
            partner
        };
        let mut simulation = Self {
            rng: ChaCha8Rng::seed_from_u64(KEYS_SEED),
            fronts: (0..REPLICAS)
                .map(|it| Front::new(id(it), archive.local.relays[it].clone(), most_subscriptions))
                .collect(),
            partners: (0..REPLICAS).map(partner).collect(),
            held: vec![0..archive.end(); REPLICAS],
            archive,
            recovering: BTreeSet::new(),
            damaged: BTreeSet::new(),
            frozen: BTreeSet::new(),
            rations: BTreeMap::new(),
            stale: BTreeSet::new(),
            blocked: BTreeSet::new(),
            clogged: BTreeSet::new(),
            unwritten: Vec::new(),
            forwarded: 0,
            words: Vec::new(),
            ahead_ms: [0; REPLICAS],
            share_bytes: usize::MAX,
            uplink_kbit: None,
            reads: vec![0; REPLICAS],
            said: Vec::new(),
            let_in: Vec::new(),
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
        self.unwritten.retain(|it| (it.0, it.1) != (front, partner));
        self.fronts[front].handle_linked(id(partner), &views[0]);
        self.partners[partner].handle_linked(id(front), &views[1]);
        self.settle();
    }

    pub fn unlink(&mut self, front: usize, partner: usize) {
        self.unwritten.retain(|it| (it.0, it.1) != (front, partner));
        self.fronts[front].handle_unlinked(id(partner));
        self.partners[partner].handle_unlinked(id(front));
    }

    pub fn connect(&mut self, front: usize, network: u32) -> Phone {
        (
            front,
            self.fronts[front].handle_phone(Bucket(0), Network(network)),
        )
    }

    pub fn call(&mut self, front: usize, network: u32) -> CallerId {
        let view = self.view(front);
        self.fronts[front].handle_caller(Network(network), &view)
    }

    /// The relay begins a handshake, with this caller or with a phone that did not queue.
    pub fn shake_hands(&mut self, front: usize, caller: Option<CallerId>) {
        let view = self.view(front);
        self.fronts[front].handle_handshake(&view);
        if let Some(caller) = caller {
            self.fronts[front].handle_greeted(caller, &view);
        }
    }

    pub fn notice(&self, front: usize) -> Option<(Notice, u64)> {
        self.fronts[front].notice(&self.view(front))
    }

    /// No partner hears of it before [`Self::settle`].
    pub fn send(&mut self, (front, phone): Phone, request: Request) {
        let view = self.view(front);
        self.fronts[front].handle_request(phone, carried(&request), &view);
    }

    pub fn cost(&self, (front, phone): Phone, request: &Request) -> lantern_front::Cost {
        self.fronts[front].cost(phone, request, &self.view(front))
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

    pub fn write_question(&mut self, (front, partner, frame): (usize, usize, ToPartner)) {
        let view = self.view(front);
        self.forwarded += 1;
        self.tell_partner(front, partner, &frame);
        self.fronts[front].handle_forwarded(id(partner), &view);
    }

    /// Whether the front has room for so many more bytes of her question.
    pub fn upload(&mut self, (front, phone): Phone, bytes: usize) -> bool {
        let view = self.view(front);
        self.fronts[front].handle_upload((phone, SharingNumber(0)), bytes, &view)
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
                Output::LetIn(caller) => self.let_in.push((relay, caller)),
                Output::Partner(partner, frame) => {
                    self.tell_partner(relay, partner.0.into(), &frame)
                }
                Output::Question(partner, frame) if self.clogged.contains(&partner.0.into()) => {
                    self.unwritten.push((relay, partner.0.into(), frame))
                }
                Output::Question(partner, frame) => {
                    self.write_question((relay, partner.0.into(), frame))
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
            .filter(|_| !self.frozen.contains(&relay) && self.rations.get(&relay) != Some(&0));
        let Some(job) = lanes.find_map(|lane| self.partners[relay].take_job(lane)) else {
            return false;
        };
        self.rations.entry(relay).and_modify(|it| *it -= 1);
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
            is_recovering: self.recovering.contains(&relay),
            is_current: !self.stale.contains(&relay),
            words: self.words.clone(),
            share_bytes: self.share_bytes,
            uplink_kbit: self.uplink_kbit,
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

impl QuestionStore for Questions {
    fn put(&self, id: QuestionId, bytes: Bytes, _: lantern_front::Again) {
        self.0.lock().insert(id, bytes);
    }

    fn get(&self, id: QuestionId) -> Option<Bytes> {
        self.0.lock().get(&id).cloned()
    }
}

impl Replica for View {
    fn now(&self) -> Now {
        self.now
    }

    fn directories(&self) -> &Directories {
        &self.directories
    }

    fn pages(&self, _: Bucket) -> Option<Range<u64>> {
        (!self.is_recovering).then(|| self.held.clone())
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
        self.uplink_kbit
    }
}
