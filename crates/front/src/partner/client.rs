//! What a partner holds for one front.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use foldhash::{HashMap, HashMapExt};
use lantern_protocol::{Bucket, LayoutId, RelayId};
use lantern_subscription::encrypted::QuestionId;
use lantern_subscription::partner_frames::{ShareId, Ticket};
use lantern_subscription::{KeyId, Share, Terms};

use super::answering::Asker;
use super::borrowing::Borrowing;
use super::job::{Lane, Spot, Unopened};
use super::questions::{Errand, Opening};

pub(super) struct Client {
    pub front: RelayId,
    pub shares: HashMap<ShareId, Held>,
    /// What each layout has of those.
    pub by_layout: HashMap<LayoutId, Taken>,
    /// Shares for which there was no room, and which the front has not closed.
    pub refused: BTreeSet<ShareId>,
    /// The same for those whose question was not here.
    pub unasked: BTreeSet<ShareId>,
    pub readings: HashMap<Ticket, Reading>,
    /// In order of arrival. Some may have been closed since.
    pub unopened: VecDeque<Unopened>,
    /// The same for questions.
    pub errands: VecDeque<Errand>,
    /// For each question, its opens that have yet to end, and the recalls that wait for them.
    pub opening: HashMap<QuestionId, (usize, usize)>,
    /// The memory of its questions, decoded or not.
    pub question_bytes: usize,
    /// The open questions that nothing reads, by when they became so.
    idle: BTreeMap<u64, ShareId>,
    /// Their part of the memory.
    pub idle_bytes: usize,
    /// A share under which each parked question is held.
    parked: HashMap<QuestionId, ShareId>,
    /// When it was last heard.
    pub heard_ms: u64,
    /// Fetches that are at a spot, in order of arrival. Some may have ended since.
    pub fetches: BTreeMap<Lane, VecDeque<Ticket>>,
    pub borrowing: Borrowing,
    /// Pages that are to be lent to it.
    pub loans: VecDeque<(Bucket, u64)>,
    /// Those that are still to come, each with the time at which it is refused.
    pub early_loans: Vec<((Bucket, u64), u64)>,
    /// When an honest front could have asked for all the stamps that it has had.
    pub stamped_ms: u64,
    /// Of each lane.
    pub used: [u64; Lane::ALL.len()],
}

#[derive(Clone, Copy, Default)]
pub(super) struct Taken {
    pub shares: usize,
    /// What its questions take when all are in memory.
    pub question_bytes: usize,
}

pub(super) struct Held {
    pub terms: Terms,
    /// `None` if nothing was sealed.
    pub key: Option<KeyId>,
    pub opened: Option<Opened>,
    /// `None` for a light read's share.
    pub question: Option<HeldQuestion>,
    pub tickets: Vec<Ticket>,
    /// How a question was opened, once it has been. If `opened` is `None` too, it is *parked*: it waits on disk.
    pub opening: Option<Box<Opening>>,
}

#[derive(Clone, Copy)]
pub(super) struct HeldQuestion {
    /// No other open has it.
    pub number: u64,
    pub bytes: usize,
    /// The departure of the last old block that she asked for.
    pub place_ms: Option<u64>,
    /// Its place in [`Client::idle`].
    pub idle: Option<u64>,
}

pub(super) enum Opened {
    Share(Arc<Share>),
    Question(Arc<Asker>),
}

pub(super) struct Reading {
    pub share: ShareId,
    /// A light reading's, once it is open. Every page would otherwise look it up.
    pub opened: Option<Arc<Share>>,
    pub lane: Lane,
    pub bucket: Bucket,
    /// Those that no job has taken, or for an encrypted reading, that none has answered.
    pub pages: Range<u64>,
    /// When an encrypted fetch began to wait for jobs.
    pub since_ms: u64,
    /// When its block departs, if it is of old pages.
    pub departs_ms: u64,
    /// The number of the job that has an encrypted reading.
    pub job: Option<u64>,
    /// The page that its last such job did not find.
    pub lacks: Option<u64>,
    /// Set when it first waits for a page that is not here.
    pub gives_up_ms: Option<u64>,
    /// A page that it needs was past the replica's newest, and may have come since its job looked.
    pub is_early: bool,
}

impl Reading {
    pub fn spot(&self) -> Spot {
        (self.lane, self.bucket, self.pages.start)
    }
}

impl Held {
    pub fn is_parked(&self) -> bool {
        self.opened.is_none() && self.opening.is_some()
    }
}

impl Client {
    pub fn new(front: RelayId, now_ms: u64) -> Self {
        Self {
            front,
            shares: HashMap::new(),
            by_layout: HashMap::new(),
            refused: BTreeSet::new(),
            unasked: BTreeSet::new(),
            readings: HashMap::new(),
            unopened: VecDeque::new(),
            errands: VecDeque::new(),
            opening: HashMap::new(),
            question_bytes: 0,
            idle: BTreeMap::new(),
            idle_bytes: 0,
            parked: HashMap::new(),
            heard_ms: now_ms,
            fetches: BTreeMap::new(),
            borrowing: Borrowing::default(),
            loans: VecDeque::new(),
            early_loans: Vec::new(),
            stamped_ms: 0,
            used: Default::default(),
        }
    }

    pub fn hold(&mut self, share: ShareId, held: Held) {
        let bytes = held.question.map_or(0, |it| it.bytes);
        let taken = self.by_layout.entry(held.terms.layout).or_default();
        (taken.shares, taken.question_bytes) = (taken.shares + 1, taken.question_bytes + bytes);
        self.question_bytes += bytes;
        self.refused.remove(&share);
        self.unasked.remove(&share);
        self.shares.insert(share, held);
    }

    pub fn close(&mut self, share: ShareId) {
        self.refused.remove(&share);
        self.unasked.remove(&share);
        self.end_idling(share);
        self.unpark(share);
        if let Some(held) = self.shares.remove(&share) {
            let bytes = held.question.map_or(0, |it| it.bytes);
            (self.by_layout.entry(held.terms.layout)).and_modify(|it| {
                (it.shares, it.question_bytes) = (it.shares - 1, it.question_bytes - bytes)
            });
            self.question_bytes -= bytes;
            (held.tickets.iter()).for_each(|it| _ = self.readings.remove(it));
        }
    }

    pub fn cancel(&mut self, ticket: Ticket) {
        if let Some(reading) = self.readings.remove(&ticket)
            && let Some(held) = self.shares.get_mut(&reading.share)
        {
            held.tickets.retain(|it| *it != ticket);
            self.begin_idling(reading.share);
        }
    }

    /// Does nothing unless it is an open question that nothing reads.
    pub fn begin_idling(&mut self, share: ShareId) {
        if let Some(held) = self.shares.get_mut(&share)
            && let (Some(question), Some(_), []) =
                (&mut held.question, &held.opened, &held.tickets[..])
        {
            let place = self.idle.last_key_value().map_or(0, |(last, _)| last + 1);
            self.idle.insert(*question.idle.insert(place), share);
            self.idle_bytes += question.bytes;
        }
    }

    pub fn end_idling(&mut self, share: ShareId) {
        if let Some(question) = (self.shares.get_mut(&share)).and_then(|it| it.question.as_mut())
            && let Some(place) = question.idle.take()
        {
            self.idle.remove(&place);
            self.idle_bytes -= question.bytes;
        }
    }

    /// Frees the memory of the question that was last to become idle. When a layout ends, that is one of its own.
    /// Returns false if none is idle.
    pub fn park(&mut self) -> bool {
        let Some((_, &share)) = self.idle.last_key_value() else {
            return false;
        };
        self.end_idling(share);
        let held = (self.shares.get_mut(&share)).expect("a share that is closed is not idle");
        held.opened = None;
        self.question_bytes -= held.question.map_or(0, |it| it.bytes);
        (self.parked).extend(held.opening.as_ref().map(|it| (it.question(), share)));
        true
    }

    /// Counts a parked question's memory again. Returns how to open it.
    pub fn unpark(&mut self, share: ShareId) -> Option<Box<Opening>> {
        let held = self.shares.get_mut(&share).filter(|it| it.is_parked())?;
        let opening = held.opening.take()?;
        self.question_bytes += held.question?.bytes;
        if self.parked.get(&opening.question()) == Some(&share) {
            self.parked.remove(&opening.question());
        }
        Some(opening)
    }

    pub fn parked(&self, question: QuestionId) -> Option<&Opening> {
        self.shares
            .get(self.parked.get(&question)?)?
            .opening
            .as_deref()
    }

    /// Where its oldest fetch of this kind waits.
    pub fn first_fetch(
        &mut self,
        lane: Lane,
        is_waited_at: impl Fn(&Spot) -> bool,
    ) -> Option<Spot> {
        let fetches = self.fetches.get_mut(&lane)?;
        loop {
            let spot = self.readings.get(fetches.front()?).map(Reading::spot);
            match spot.filter(|spot| spot.0 == lane && is_waited_at(spot)) {
                Some(spot) => return Some(spot),
                None => fetches.pop_front(),
            };
        }
    }

    /// Moves a reading past the page at `spot`, if it is there. Returns its share, and whether it goes on.
    pub fn advance(&mut self, ticket: Ticket, spot: Spot) -> Option<(Arc<Share>, bool)> {
        let reading = self
            .readings
            .get_mut(&ticket)
            .filter(|it| it.spot() == spot)?;
        let share = reading.opened.clone()?;
        reading.pages.start += 1;
        Some((share, !reading.pages.is_empty()))
    }

    /// Undoes that. Returns whether the reading is still there.
    pub fn rewind(&mut self, ticket: Ticket, (lane, bucket, page): Spot) -> bool {
        let reading = self.readings.get_mut(&ticket);
        let Some(reading) = reading.filter(|it| it.spot() == (lane, bucket, page + 1)) else {
            return false;
        };
        reading.pages.start = page;
        reading.gives_up_ms.take_if(|_| lane == Lane::New);
        true
    }

    /// Forgets a fetch that has no page left.
    pub fn finish(&mut self, ticket: Ticket) {
        if self
            .readings
            .get(&ticket)
            .is_some_and(|it| it.pages.is_empty())
        {
            self.cancel(ticket);
        }
    }
}
