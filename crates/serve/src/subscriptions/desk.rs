//! The front and the partner, each behind a lock, with the outboxes that their frames go to.

use std::collections::HashMap;
use std::ops::{Deref, DerefMut, Range};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use lantern_front::{
    CallerId, Done, Front, Job, Lane, Now, Output, Partner, PhoneId, Replica, Slots,
};
use lantern_protocol::clock::now_ms;
use lantern_protocol::{Bucket, Directories, Identity, RelayId, Word};
use lantern_subscription::frames::Reply;
use lantern_subscription::partner_frames::ToFront;
use lantern_subscription::wire::Frame;
use parking_lot::{Condvar, Mutex};
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
use tokio::sync::oneshot;

use super::SubscriptionCounts;
use super::gate::Gates;
use super::knock::Doorsteps;
use super::outbox::Outbox;
use super::pacer::{Pacer, Rank};
use super::waiting::Hall;
use super::work::questions::{self, Questions};
use crate::shared::Shared;

pub(super) struct Desk {
    pub me: RelayId,
    pub identity: Identity,
    pub shared: Arc<Shared>,
    pub pacer: Pacer,
    pub gates: Gates,
    pub hall: Hall,
    /// When each partner last linked.
    pub linked_at_ms: Mutex<HashMap<RelayId, u64>>,
    pub doorsteps: Mutex<Doorsteps>,
    /// What encrypted reads' questions may take of memory, and of the disk.
    pub question_bytes: usize,
    pub questions: OnceLock<Arc<Questions>>,
    front: Mutex<Side<Front>>,
    partner: Mutex<Side<Partner>>,
    has_work: [Condvar; Lane::ALL.len()],
}

pub(super) struct Side<T> {
    core: T,
    pub links: HashMap<RelayId, Arc<Outbox>>,
    pub phones: Slots<PhoneId, Arc<Outbox>>,
    pub callers: HashMap<CallerId, oneshot::Sender<()>>,
}

/// The relay as it is now.
pub(super) struct Moment<'a> {
    shared: &'a Shared,
    directories: Arc<Directories>,
    question_bytes: usize,
    now: Now,
}

impl Desk {
    pub fn new(shared: Arc<Shared>, (me, identity): (RelayId, &Identity), limit: usize) -> Self {
        let question_bytes = (shared.cache.source.question_mib())
            .map_or_else(questions::default_bytes, |mib| mib.saturating_mul(1 << 20));
        let desk = Self {
            question_bytes,
            questions: OnceLock::new(),
            me,
            identity: identity.clone(),
            shared,
            pacer: Pacer::default(),
            gates: Gates::default(),
            hall: Hall::default(),
            linked_at_ms: Mutex::default(),
            doorsteps: Mutex::default(),
            front: Side::new(Front::new(me, identity.clone(), limit)).into(),
            partner: Side::new(Partner::new(me, identity.clone(), limit)).into(),
            has_work: Default::default(),
        };
        desk.tell_partner_the_time();
        desk
    }

    /// Its keys come straight from the kernel. A generator's state would give erased ones again.
    pub fn tell_partner_the_time(&self) {
        self.partner(|partner, now| partner.handle_time(now, &mut UnwrapErr(SysRng)));
    }

    pub fn moment(&self) -> Moment<'_> {
        Moment {
            shared: &self.shared,
            directories: self.shared.cache.source.directories(),
            question_bytes: self.question_bytes,
            now: Now {
                ms: self.shared.uplink.now_us() / 1000,
                unix_ms: now_ms(),
            },
        }
    }

    /// Gives the front an input, and sends what follows from it.
    pub fn front<T>(&self, input: impl FnOnce(&mut Side<Front>, &Moment) -> T) -> T {
        let mut side = self.front.lock();
        let now = self.moment();
        let result = input(&mut side, &now);
        let (side, mut last_end) = (&mut *side, None);
        // A batch's answers are all for one bucket.
        let mut end_of = |bucket| {
            last_end.take_if(|(it, _)| *it != bucket);
            let end = || (bucket, now.pages(bucket).map_or(0, |it| it.end));
            last_end.get_or_insert_with(end).1
        };
        let outputs = side.poll().into_iter().filter_map(|output| {
            Some(match output {
                Output::LetIn(caller) => {
                    _ = side.callers.remove(&caller)?.send(());
                    return None;
                }
                Output::Partner(relay, frame) => {
                    (Rank::Small, side.links.get(&relay)?, frame.encode())
                }
                Output::Question(relay, frame) => {
                    (Rank::Question, side.links.get(&relay)?, frame.encode())
                }
                Output::Fetched(phone, replies) => {
                    (Rank::Backlog, side.phones.get(&phone)?, encode(&replies))
                }
                Output::Phone(phone, replies) => {
                    let outbox = side.phones.get(&phone)?;
                    let rank = match &replies[..] {
                        [Reply::Keys { .. } | Reply::Time { .. }] => Rank::Small,
                        [Reply::Following { from, held, .. }]
                            if !outbox.has_uploaded.swap(false, Relaxed)
                                && *from < held.pages.end =>
                        {
                            Rank::Leading
                        }
                        [.., Reply::Vouched(it)]
                            if it.span.numbers().end < end_of(it.span.bucket) =>
                        {
                            Rank::Leading
                        }
                        _ => Rank::New,
                    };
                    (rank, outbox, encode(&replies))
                }
            })
        });
        self.pacer.send(outputs);
        result
    }

    /// The same for the partner.
    pub fn partner<T>(&self, input: impl FnOnce(&mut Side<Partner>, &Moment) -> T) -> T {
        self.partner_sending(Rank::Backlog, input)
    }

    /// Blocks until the lane has one. `None` once the server stops.
    pub fn next_job(&self, lane: Lane) -> Option<Job> {
        let mut partner = self.partner.lock();
        while !self.pacer.has_stopped() {
            if let Some(job) = partner.take_job(lane) {
                if partner.may_have_job(lane) {
                    self.has_work[lane as usize].notify_one();
                }
                return Some(job);
            }
            self.has_work[lane as usize].wait(&mut partner);
        }
        None
    }

    pub fn finish(&self, lane: Lane, done: Done) {
        let rank = if lane.follows() {
            Rank::New
        } else {
            Rank::Backlog
        };
        self.partner_sending(rank, |partner, now| partner.handle_done(done, now));
    }

    pub fn counts(&self) -> SubscriptionCounts {
        let (front, [phone_bytes, partner_bytes]) = (self.front.lock().counts(), self.pacer.sent());
        let now = self.moment();
        let as_front = self.front.lock().fill(&now);
        let partner = self.partner.lock();
        let as_partner = partner.fill(&now);
        let stored = self.questions.get().map(|it| it.counts());
        let (stored_questions, stored_question_bytes) = stored.unwrap_or_default();
        SubscriptionCounts {
            question_bytes: partner.question_bytes() as u64,
            stored_questions,
            stored_question_bytes,
            percent_full: as_front.percent.max(as_partner.percent),
            is_full: as_front.is_full || as_partner.is_full,
            as_front: front.subscriptions,
            as_partner: partner.shares() as u64,
            partners: front.partners,
            refusals: front.refusals + partner.refusals(),
            silences: front.silences,
            phone_bytes,
            partner_bytes,
        }
    }

    pub fn stop(&self) {
        let _no_lane_is_about_to_wait = self.partner.lock();
        self.pacer.stop();
        self.has_work.iter().for_each(|it| _ = it.notify_all());
    }

    fn partner_sending<T>(
        &self,
        rank: Rank,
        input: impl FnOnce(&mut Side<Partner>, &Moment) -> T,
    ) -> T {
        let mut side = self.partner.lock();
        let result = input(&mut side, &self.moment());
        let outputs = side.poll().into_iter().filter_map(|(front, frame)| {
            let rank = match frame {
                ToFront::Here { .. }
                | ToFront::Dropped { .. }
                | ToFront::Borrow { .. }
                | ToFront::Crowded(_)
                | ToFront::Stamped { .. } => Rank::Small,
                // The end of a reading must not pass its answers.
                ToFront::Batch(_)
                | ToFront::Halves(_)
                | ToFront::Vouchers { .. }
                | ToFront::Stopped { .. }
                | ToFront::Lent { .. }
                | ToFront::Recalled { .. } => rank,
            };
            Some((rank, side.links.get(&front)?, frame.encode()))
        });
        self.pacer.send(outputs);
        for lane in Lane::ALL.into_iter().filter(|it| side.may_have_job(*it)) {
            self.has_work[lane as usize].notify_one();
        }
        result
    }
}

fn encode(replies: &[Reply]) -> Vec<u8> {
    let mut bytes = replies.first().map_or(Vec::new(), Reply::encode);
    replies
        .iter()
        .skip(1)
        .for_each(|reply| reply.append_to(&mut bytes));
    bytes
}

impl<T> Side<T> {
    fn new(core: T) -> Self {
        Self {
            core,
            links: HashMap::new(),
            phones: Slots::default(),
            callers: HashMap::new(),
        }
    }

    /// Whether no later link to the relay has taken this one's place.
    pub fn is_link(&self, relay: RelayId, outbox: &Arc<Outbox>) -> bool {
        self.links
            .get(&relay)
            .is_some_and(|it| Arc::ptr_eq(it, outbox))
    }
}

impl<T> Deref for Side<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.core
    }
}

impl<T> DerefMut for Side<T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.core
    }
}

impl Replica for Moment<'_> {
    fn now(&self) -> Now {
        self.now
    }

    fn directories(&self) -> &Directories {
        &self.directories
    }

    fn pages(&self, bucket: Bucket) -> Option<Range<u64>> {
        self.shared.cache.source.pages(bucket).ok()
    }

    fn is_current(&self, bucket: Bucket) -> bool {
        self.shared.cache.source.is_current(bucket)
    }

    fn words(&self, bucket: Bucket) -> Vec<Word> {
        self.shared.cache.source.words(bucket)
    }

    fn uplink_kbit(&self) -> Option<u64> {
        self.shared.uplink_kbit()
    }

    fn share_bytes(&self) -> usize {
        self.shared.share_bytes
    }

    fn question_bytes(&self) -> usize {
        self.question_bytes
    }

    fn cores(&self) -> usize {
        static CORES: OnceLock<usize> = OnceLock::new();
        *CORES.get_or_init(|| std::thread::available_parallelism().map_or(1, usize::from))
    }
}
