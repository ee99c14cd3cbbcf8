//! Opening encrypted subscriptions, with one decoded copy of each question, and giving questions back.
//!
//! When memory is short, a question that nothing reads is *parked*, and its next reading opens it again from the disk.
//! So a phone's questions for two layouts take the memory of one.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use lantern_encrypted_read::Shape;
use lantern_protocol::answer::row_bytes;
use lantern_protocol::{Bucket, LayoutId};
use lantern_subscription::encrypted::{Question, QuestionId, SLOT_COUNTS, Seed};
use lantern_subscription::frames::Trouble;
use lantern_subscription::partner_frames::{ShareId, ToFront};
use lantern_subscription::{Sealed, SealingKey, Terms};

use super::answering::{Asker, Decoded, Ground};
use super::client::{Client, Held, HeldQuestion, Opened};
use super::job::{Job, Lane, LinkId, Work};
use super::{Partner, blocks};
use crate::Replica;
use crate::limits::{FULL, OPEN_US};

const ERRANDS_IN_A_JOB: usize = 16;

/// Where questions outlast their subscriptions and a restart, so that a phone sends hers only once.
/// Any may be lost, since she can send it again. Only jobs call this.
pub trait QuestionStore: Send + Sync {
    /// It must not block. With no room for the bytes now, it can have them `again` later.
    fn put(&self, id: QuestionId, bytes: Bytes, again: Again);
    /// It may block, and may give damaged bytes.
    fn get(&self, id: QuestionId) -> Option<Bytes>;
}

/// Makes a question's stored bytes anew while it is in memory, and does not keep it there.
pub type Again = Box<dyn FnOnce() -> Option<Bytes> + Send>;

pub(super) type Store = Option<Arc<dyn QuestionStore>>;

#[derive(Default)]
pub(super) struct Questions {
    store: Store,
    grounds: HashMap<(Bucket, LayoutId), Weak<Ground>>,
    decoded: HashMap<QuestionId, Weak<Decoded>>,
    opens: u64,
}

/// The fields of an `OpenQuestion`.
pub(super) struct Offer {
    pub terms: Terms,
    pub question: QuestionId,
    pub slots: usize,
    pub seed: Option<Sealed>,
    pub bytes: Option<Bytes>,
}

pub(super) enum Errand {
    Open(Box<Opening>),
    Recall(QuestionId, Option<Arc<Decoded>>),
    /// The same for one that is parked.
    RecallStored(QuestionId, Arc<Ground>),
}

pub(super) struct Opening {
    share: ShareId,
    number: u64,
    offer: Offer,
    key: Option<Arc<SealingKey>>,
    ground: Arc<Ground>,
    decoded: Option<Arc<Decoded>>,
    /// Its share had gone when a job took it.
    is_closed: bool,
}

pub(super) enum Finished {
    Opened(Box<Opening>, Result<Asker, Trouble>),
    Recalled(QuestionId, Option<Bytes>),
}

impl Questions {
    pub fn sweep(&mut self) {
        self.grounds.retain(|_, it| it.strong_count() > 0);
        self.decoded.retain(|_, it| it.strong_count() > 0);
    }

    fn find(&self, id: QuestionId) -> Option<Arc<Decoded>> {
        self.decoded.get(&id)?.upgrade()
    }
}

impl Partner {
    /// Without a store, it knows only the questions that are open.
    pub fn keep_questions_in(&mut self, store: Arc<dyn QuestionStore>) {
        self.questions.store = Some(store);
    }

    /// The memory that counts against [`Replica::question_bytes`].
    pub fn question_bytes(&self) -> usize {
        self.clients.values().map(|it| it.question_bytes).sum()
    }

    pub(super) fn open_question(
        &mut self,
        (link, share): (LinkId, ShareId),
        offer: Offer,
        replica: &impl Replica,
    ) -> Result<(), Trouble> {
        let (is_own, terms) = (self.clients[&link].front == self.me, offer.terms);
        let seed_bytes = offer.seed.as_ref().map(|it| it.ciphertext.len());
        if terms.front.is_none()
            || seed_bytes != (!is_own).then_some(Sealed::SEED_BYTES)
            || !SLOT_COUNTS.contains(&offer.slots)
        {
            return Err(Trouble::Invalid);
        }
        let key_id = offer.seed.as_ref().map(|it| it.key);
        let (key, directory) = self.admit((link, share), terms, (key_id, true), replica)?;
        let shape = Shape::new(directory.settings.pace.into()).or(Err(Trouble::Invalid))?;
        if (offer.bytes.as_ref()).is_some_and(|it| it.len() != offer.slots * shape.question_bytes())
        {
            return Err(Trouble::Invalid);
        }

        let questions = &mut self.questions;
        let kept = (questions.grounds.entry((terms.bucket, terms.layout))).or_default();
        let ground = (kept.upgrade()).unwrap_or_else(|| Ground::new(directory, terms.bucket));
        *kept = Arc::downgrade(&ground);
        let decoded =
            (questions.find(offer.question)).filter(|it| Arc::ptr_eq(&it.ground, &ground));
        questions.opens += 1;
        let (number, client) = (questions.opens, self.client(link));
        // Each open counts in full, since each is answered in full.
        let bytes = offer.slots * shape.question_memory_bytes();
        let held = Held {
            terms,
            key: key_id,
            opened: None,
            question: Some(HeldQuestion {
                number,
                bytes,
                place_ms: None,
                idle: None,
            }),
            tickets: Vec::new(),
            opening: None,
        };
        client.hold(share, held);
        client.begin_opening(Box::new(Opening {
            share,
            number,
            offer,
            key,
            ground,
            decoded,
            is_closed: false,
        }));
        self.make_room(link, replica);
        Ok(())
    }

    /// Opens a question again if it is parked, for a reading that has come.
    pub(super) fn unpark(
        &mut self,
        (link, share): (LinkId, ShareId),
        replica: &impl Replica,
    ) -> Result<(), Trouble> {
        let client = &self.clients[&link];
        if !client.shares[&share].is_parked() {
            return Ok(());
        }
        if !self.has_room_to_unpark(replica) {
            return Err(FULL);
        }
        self.charge(client.front, OPEN_US, replica.now().ms)?;
        let client = self.client(link);
        if let Some(opening) = client.unpark(share) {
            client.begin_opening(opening);
        }
        self.make_room(link, replica);
        Ok(())
    }

    /// Parks questions until the rest fit. Those of the front that needs the room go first.
    fn make_room(&mut self, link: LinkId, replica: &impl Replica) {
        while self.question_bytes() > replica.question_bytes()
            && (self.client(link).park() || self.clients.values_mut().any(Client::park))
        {}
    }

    /// It waits for a question that the front has only just brought.
    pub(super) fn recall(&mut self, link: LinkId, question: QuestionId) {
        let (decoded, client) = (self.questions.find(question), self.client(link));
        match client.opening.get_mut(&question) {
            Some((_, recalls)) if decoded.is_none() => *recalls += 1,
            _ => {
                let errand = match client.parked(question) {
                    Some(it) => Errand::RecallStored(question, it.ground.clone()),
                    None => Errand::Recall(question, decoded),
                };
                client.errands.push_front(errand)
            }
        }
    }

    pub(super) fn take_errands(&mut self) -> Option<Job> {
        let waiting = (self.clients.iter_mut()).filter(|(_, it)| !it.errands.is_empty());
        let (link, client) = waiting.min_by_key(|(_, it)| it.used[Lane::Asking as usize])?;
        let count = ERRANDS_IN_A_JOB.min(client.errands.len());
        client.take_turn(Lane::Asking, &mut self.turn, count as u64);
        let mut errands = Vec::from_iter(client.errands.drain(..count));
        for errand in &mut errands {
            if let Errand::Open(opening) = errand {
                opening.is_closed = !opening.is_awaited_by(client);
            }
        }
        let store = self.questions.store.clone();
        Some(Job(Work::Errands(*link, errands, store)))
    }

    pub(super) fn take_finished(&mut self, link: LinkId, errand: Finished, replica: &impl Replica) {
        let Some(client) = self.clients.get_mut(&link) else {
            return;
        };
        let (mut opening, asker) = match errand {
            Finished::Opened(opening, asker) => (opening, asker),
            Finished::Recalled(question, bytes) => {
                let frame = ToFront::Recalled { question, bytes };
                return self.outputs.push((client.front, frame));
            }
        };
        let (share, id) = (opening.share, opening.offer.question);
        let is_awaited = opening.is_awaited_by(client);
        client.question_bytes -= opening.offer.bytes.take().map_or(0, |it| it.len());
        opening.decoded = None;
        let (opens, recalls) = client.opening.remove(&id).unwrap_or_default();
        (client.opening).extend((opens > 1).then(|| (id, (opens - 1, 0))));
        match asker {
            _ if !is_awaited => {}
            Err(trouble) => self.drop_share(link, share, trouble),
            Ok(mut asker) => {
                (client.shares.entry(share)).and_modify(|it| it.opening = Some(opening));
                asker.decoded = self.questions.find(id).unwrap_or(asker.decoded);
                (self.questions.decoded).insert(id, Arc::downgrade(&asker.decoded));
                self.begin((link, share), Opened::Question(asker.into()), replica);
            }
        }
        (0..recalls).for_each(|_| self.recall(link, id));
    }
}

/// Their seeds are unsealed together, since eight may take no longer than one.
pub(super) fn run(errands: Vec<Errand>, store: &Store) -> Vec<Finished> {
    // glibc would grow the thread's heap by one system call for each question. It keeps what is freed, so this
    // one does for a whole job.
    std::hint::black_box(Vec::<u8>::with_capacity(1 << 20));
    let sealed = Vec::from_iter(errands.iter().filter_map(|it| match it {
        Errand::Open(opening) => Some((opening, opening.seal()?)),
        Errand::Recall(..) | Errand::RecallStored(..) => None,
    }));
    let seeds = SealingKey::open_all(&Vec::from_iter(sealed.iter().map(|it| it.1)), |nth, it| {
        let Opening { ground, offer, .. } = &**sealed[nth].0;
        Seed::of(&it, &ground.directory.federation, &offer.terms).ok_or(Trouble::Unopened)
    });
    let mut seeds = seeds.into_iter();
    let finish = |errand| match errand {
        Errand::Recall(id, decoded) => {
            let bytes = decoded.and_then(|it| it.question.encode(it.ground.basis()?));
            Finished::Recalled(id, bytes)
        }
        Errand::RecallStored(id, ground) => {
            let stored = store.as_ref().and_then(|it| it.get(id)).zip(ground.basis());
            let bytes =
                stored.and_then(|(it, basis)| Question::from_stored(basis, id, &it)?.encode(basis));
            Finished::Recalled(id, bytes)
        }
        Errand::Open(opening) => {
            let seed = opening.seal().and_then(|_| seeds.next()).transpose();
            let asker = seed.and_then(|seed| opening.open(seed, store));
            Finished::Opened(opening, asker)
        }
    };
    errands.into_iter().map(finish).collect()
}

impl Client {
    fn begin_opening(&mut self, opening: Box<Opening>) {
        // These count until their job ends, even if the share is closed before.
        self.question_bytes += opening.offer.bytes.as_ref().map_or(0, Bytes::len);
        self.opening.entry(opening.question()).or_default().0 += 1;
        self.errands.push_back(Errand::Open(opening));
    }
}

impl Opening {
    pub fn question(&self) -> QuestionId {
        self.offer.question
    }

    /// A front may have given its share's name to another meanwhile.
    fn is_awaited_by(&self, client: &Client) -> bool {
        let held = client.shares.get(&self.share).and_then(|it| it.question);
        held.is_some_and(|it| it.number == self.number)
    }

    /// A hash costs a stranger nothing, and the limits count only what she holds. Bytes are kept all the same.
    fn is_wanted(&self) -> bool {
        !self.is_closed || self.offer.bytes.is_some()
    }

    fn seal(&self) -> Option<(&SealingKey, &Sealed)> {
        let seal = self.key.as_deref().zip(self.offer.seed.as_ref());
        seal.filter(|_| self.is_wanted())
    }

    fn open(&self, seed: Option<Seed>, store: &Store) -> Result<Asker, Trouble> {
        if !self.is_wanted() {
            return Err(Trouble::Unasked);
        }
        let row_bytes = row_bytes(&self.ground.directory.settings);
        let asker = Asker {
            seed,
            decoded: self.decode(store)?,
            longest: blocks::longest(row_bytes, self.offer.slots),
        };
        (asker.slots() == self.offer.slots)
            .then_some(asker)
            .ok_or(Trouble::Invalid)
    }

    fn decode(&self, store: &Store) -> Result<Arc<Decoded>, Trouble> {
        let (id, ground) = (self.offer.question, self.ground.clone());
        let basis = self.ground.basis().ok_or(Trouble::Invalid)?;
        let decoded = |question| Arc::new(Decoded { question, ground });
        let Some(bytes) = &self.offer.bytes else {
            let stored = || Question::from_stored(basis, id, &store.as_ref()?.get(id)?);
            let found = self.decoded.clone().or_else(|| stored().map(decoded));
            return found.ok_or(Trouble::Unasked);
        };
        let question = Question::decode(basis, bytes).filter(|it| it.id() == id);
        let question = question.ok_or(Trouble::Invalid)?;
        let decoded = self.decoded.clone().unwrap_or_else(|| decoded(question));
        if let Some(store) = store {
            let held = Arc::downgrade(&decoded);
            let again = move || {
                let Decoded { question, ground } = &*held.upgrade()?;
                let basis = ground.basis()?;
                Some(question.to_stored(basis, &question.encode(basis)?))
            };
            let stored = decoded.question.to_stored(basis, bytes);
            store.put(id, stored, Box::new(again));
        }
        Ok(decoded)
    }
}
