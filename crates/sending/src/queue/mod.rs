//! One channel's way from backlog to packer.
//!
//! A notification waits in the backlog as two numbers. Its text and pair are looked up only when the
//! packer runs low, so memory follows the lanes, and not the roster.

mod outlook;

use std::cell::OnceCell;
use std::collections::{BTreeSet, HashMap, VecDeque};

use lantern_notification::{Alert, AlertId, CohortKey, Fields, Mark, Packer, Pair, Priority, Role};
use lantern_protocol::{Round, Share};

use crate::rank::Rank;
pub use outlook::Load;
pub(crate) use outlook::{Outlook, Place};

/// So many alerts may share a column, so that a packer has short ones to choose from for its gaps.
const CANDIDATES: usize = 8;
/// More than one packed column takes, so that a packer never runs out, and forgets a text, while more follow.
const FED_COLUMNS: usize = 3;
const FOLLOWING_RECORDS: usize = 32;
/// A key's tries are minutes apart, so one lost round would otherwise be reported for as long.
const HELD_KEY_OFFERS: u16 = 4;
/// Below that of any other job.
const MARKS_SERIAL: u64 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Notification {
    pub alert: u32,
    pub person: u32,
}

/// One message, and for each who gets it a [`Notification`] as a token, and her pair.
pub struct Batch {
    pub alert: Alert,
    pub pairs: Vec<(u64, Pair)>,
    /// For a merged alert, each one's fields. Otherwise empty.
    pub fields: Vec<Fields>,
}

/// Those in one channel who get one text of an alert.
#[derive(Default)]
pub struct Recipients {
    /// The keys of the cohorts that lie wholly among them, and how many members each adds to those
    /// before it.
    pub cohorts: Vec<(CohortKey, usize)>,
    /// Those cohorts' members.
    pub members: VecDeque<Notification>,
    pub others: VecDeque<Notification>,
    /// About how many columns show them the alert, and how many more follow.
    pub columns: [u32; 2],
}

/// One column that gives a cohort's key to its members from `position` on.
pub struct KeyDelivery {
    pub key: CohortKey,
    pub position: usize,
    /// They come back as saved, like an alert's.
    pub members: Vec<Notification>,
}

/// Where a backlog's numbers are looked up, by several signers at once.
pub trait Source {
    type Error;

    /// Takes one or more notifications from the front of `backlog`, and returns those that are to go.
    /// An alert that is the same for all must be a clone of one encoding, call after call.
    fn next(&self, backlog: &mut VecDeque<Notification>) -> Result<Vec<Batch>, Self::Error>;

    /// `None` for someone who has no phone.
    fn pair(&self, person: u32) -> Result<Option<Pair>, Self::Error>;
}

/// What the packer has yet to be given.
pub(crate) enum Backlog {
    Alert {
        priority: Priority,
        /// Those of each text, and its encoding once the packer has their cohorts.
        texts: Vec<(Recipients, Option<Alert>)>,
    },
    Key(Option<Box<KeyDelivery>>),
    /// The notification comes back as saved, like an alert's.
    Mark(Option<(Mark, Notification)>),
}

/// An alert or a key that is unsaved in this channel.
struct Job {
    serial: u64,
    backlog: Backlog,
    /// How many records it began with that show it, and how many that follow.
    size: [usize; 2],
    /// The same in columns.
    columns: [u32; 2],
    /// The first round that it was offered in since it last competed for a published page, and how
    /// many columns it has offered since.
    unanswered: Option<(Round, u16)>,
}

/// The next offer.
#[derive(Clone, Copy)]
pub(crate) struct Coming {
    pub lanes: usize,
    pub share: Share,
    /// By this machine's clock alone.
    pub next: Round,
    pub page_rounds: u64,
    /// The start of the next page's round, which decides the day's keys.
    pub start_ms: u64,
    pub offer_ms: u64,
    pub now_ms: u64,
    /// The last receipt came only after a later offer.
    pub receipts_lag: bool,
}

pub(crate) struct Queue {
    jobs: HashMap<AlertId, Job>,
    /// The jobs that have a backlog, in the order in which they go.
    due: BTreeSet<(Rank, u64, AlertId)>,
    /// How many alerts have a backlog.
    backlogs: usize,
    /// The columns of the backlogs up to each place, until a job changes.
    totals: OnceCell<Vec<(Place, f32)>>,
    serial: u64,
    pub packer: Packer,
}

impl Notification {
    /// With these bits, it stands for a record of a cohort that gets the same text as the person in the
    /// rest. Once that is saved, some may have seen the alert.
    const COHORT: u32 = 0b11 << 30;

    /// For a cohort's record, someone in its bucket who gets the same text.
    pub fn cohort_of(self) -> Option<u32> {
        (self.person >= Self::COHORT).then_some(self.person & !Self::COHORT)
    }
}

impl Recipients {
    fn feed<S: Source>(
        &mut self,
        (id, priority): (AlertId, Priority),
        text: &mut Option<Alert>,
        packer: &mut Packer,
        source: &S,
    ) -> Result<(), S::Error> {
        let (cohorts, members) = (std::mem::take(&mut self.cohorts), &mut self.members);
        while let Some(&Notification { alert, person }) = members.front()
            && (text.as_ref())
                .is_none_or(|it| packer.queued_following(it, priority) < FOLLOWING_RECORDS)
        {
            // An alert that has ended gives no batch, and so no cohort's record either.
            for batch in source.next(members)? {
                let person = person | Notification::COHORT;
                let token = Notification { alert, person }.into();
                for (key, count) in cohorts.iter().filter(|_| text.is_none()) {
                    packer.push_cohort(&batch.alert, priority, token, key, *count);
                }
                let text = text.get_or_insert_with(|| batch.alert.clone());
                packer.push_following(text, priority, batch.recipients());
            }
        }
        while !self.others.is_empty() && packer.queued_columns(id) < FED_COLUMNS {
            for batch in source.next(&mut self.others)? {
                batch.feed(packer, priority);
            }
        }
        Ok(())
    }
}

impl Backlog {
    fn rank(&self) -> Option<Rank> {
        let shows = |(it, _): &(Recipients, _)| !it.cohorts.is_empty() || !it.others.is_empty();
        match self {
            Self::Alert { priority, texts } if texts.iter().any(shows) => {
                Some(Rank::of(Role::Show, *priority))
            }
            Self::Alert { .. } => (self.len() > 0).then_some(Rank::Following),
            Self::Key(delivery) => delivery.as_ref().map(|_| Rank::Key),
            Self::Mark(mark) => mark.map(|_| Rank::Express),
        }
    }

    /// Those of an alert that show it, and those that follow.
    fn records(&self) -> [usize; 2] {
        let Self::Alert { texts, .. } = self else {
            return [0; 2];
        };
        let showing = texts
            .iter()
            .map(|(it, _)| it.cohorts.len() + it.others.len());
        let following = texts.iter().map(|(it, _)| it.members.len());
        [showing.sum(), following.sum()]
    }

    fn columns(&self) -> [u32; 2] {
        let Self::Alert { texts, .. } = self else {
            return [0; 2];
        };
        [0, 1].map(|nth| texts.iter().map(|it| it.0.columns[nth]).sum())
    }

    fn len(&self) -> usize {
        let len = |(it, _): &(Recipients, _)| it.members.len() + it.others.len();
        match self {
            Self::Alert { texts, .. } => texts.iter().map(len).sum(),
            Self::Key(delivery) => delivery.iter().len(),
            Self::Mark(mark) => mark.iter().len(),
        }
    }

    fn feed<S: Source>(
        &mut self,
        id: AlertId,
        packer: &mut Packer,
        source: &S,
    ) -> Result<(), S::Error> {
        match self {
            Self::Key(delivery) => {
                (delivery.take()).map_or(Ok(()), |it| it.feed(id, packer, source))
            }
            Self::Mark(mark) => {
                mark.take()
                    .inspect(|(mark, token)| packer.push_mark(id, (*token).into(), *mark));
                Ok(())
            }
            Self::Alert { priority, texts } => (texts.iter_mut())
                .try_for_each(|(it, text)| it.feed((id, *priority), text, packer, source)),
        }
    }
}

impl Job {
    fn place(&self, id: AlertId) -> Option<(Rank, u64, AlertId)> {
        let rank = self.backlog.rank()?;
        Some((rank, self.serial, id))
    }

    fn has_alert_backlog(&self) -> bool {
        matches!(self.backlog, Backlog::Alert { .. }) && self.backlog.rank().is_some()
    }
}

impl Queue {
    pub fn new(packer: Packer) -> Self {
        Self {
            jobs: HashMap::new(),
            due: BTreeSet::new(),
            backlogs: 0,
            totals: OnceCell::new(),
            serial: 0,
            packer,
        }
    }

    /// A key or a mark needs no id, and a mark goes first. An alert must not be in the queue already.
    pub fn push(&mut self, id: Option<AlertId>, backlog: Backlog) {
        self.serial += 1;
        let job = Job {
            serial: match backlog {
                Backlog::Mark(_) => MARKS_SERIAL,
                _ => self.serial,
            },
            size: backlog.records(),
            columns: backlog.columns(),
            backlog,
            unanswered: None,
        };
        let id = id.unwrap_or(AlertId(u64::MAX - self.serial));
        self.take(id);
        self.put(id, job);
    }

    pub fn cancel(&mut self, alert: AlertId) {
        self.packer.cancel(alert);
        self.take(alert);
    }

    /// Whether anything of the alert is queued or out.
    pub fn holds(&self, id: AlertId) -> bool {
        self.jobs.contains_key(&id)
    }

    /// Those whose text and pair have yet to be looked up.
    pub fn unread(&self, id: AlertId) -> impl Iterator<Item = Notification> {
        let texts = match self.jobs.get(&id).map(|it| &it.backlog) {
            Some(Backlog::Alert { texts, .. }) => &texts[..],
            _ => &[],
        };
        texts.iter().flat_map(|it| &it.0.others).copied()
    }

    /// Forgets the alert, if nothing of it is left.
    pub fn end_if_saved(&mut self, id: AlertId) {
        if self.jobs.get(&id).is_some_and(|it| it.backlog.len() == 0) && !self.packer.holds(id) {
            self.take(id);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.jobs.is_empty()
    }

    /// Whether some alert has more to pack.
    pub fn has_alerts(&self) -> bool {
        self.backlogs > 0 || (self.packer.next_role()).is_some_and(|it| it.0 != Role::Key)
    }

    /// A mark that has yet to be packed.
    pub fn next_mark(&self) -> Option<AlertId> {
        let unfed = self.due.first().filter(|it| it.1 == MARKS_SERIAL);
        let fed = self.packer.queued().next().filter(|it| it.1 == Role::Mark);
        unfed.map(|it| it.2).or(fed.map(|it| it.0))
    }

    /// The jobs to pack from next, if one has work at `rank` or a better one.
    pub fn next(&self, rank: Rank) -> Option<Vec<AlertId>> {
        let fed = self.packer.queued().filter_map(|(id, role, priority)| {
            Some((Rank::of(role, priority), self.jobs.get(&id)?.serial, id))
        });
        let unfed = self.due.iter().copied();
        let mut next = Vec::from_iter((fed.take(CANDIDATES)).chain(unfed.take(CANDIDATES)));
        next.sort_unstable();
        next.truncate(CANDIDATES);
        let first = next.first().map(|it| it.0).filter(|it| *it <= rank)?;
        next.retain(|it| it.0 != Rank::Key || first == Rank::Key);
        Some(Vec::from_iter(next.into_iter().map(|it| it.2)))
    }

    /// Gives the packer enough of each to fill a column. Returns whether it gave any.
    pub fn feed<S: Source>(&mut self, ids: &[AlertId], source: &S) -> Result<bool, S::Error> {
        let mut has_fed = false;
        for &id in ids {
            if let Some(mut job) = self.take(id) {
                let before = job.backlog.len();
                let fed = job.backlog.feed(id, &mut self.packer, source);
                let has_shrunk = job.backlog.len() < before;
                self.put(id, job);
                fed?;
                if has_shrunk {
                    has_fed = true;
                    self.end_if_saved(id);
                }
            }
        }
        Ok(has_fed)
    }

    pub fn handle_offer(&mut self, alerts: &[AlertId], round: Round) {
        for id in alerts {
            if let Some(job) = self.jobs.get_mut(id) {
                let (_, offers) = job.unanswered.get_or_insert((round, 0));
                *offers = offers.saturating_add(1);
            }
        }
    }

    /// A column of these has competed for a page that was published.
    pub fn handle_answer(&mut self, alerts: &[AlertId]) {
        for id in alerts {
            self.jobs.get_mut(id).map(|it| it.unanswered.take());
        }
    }

    /// The alerts whose offers have all been lost since the round `lost`.
    pub fn overdue(&self, lost: Round) -> impl Iterator<Item = AlertId> {
        let is_overdue = move |it: &Job| {
            matches!(it.backlog, Backlog::Alert { .. })
                && it.unanswered.is_some_and(|(round, _)| round <= lost)
        };
        (self.jobs.iter()).filter_map(move |(id, it)| is_overdue(it).then_some(*id))
    }

    /// How many keys have lost several offers running.
    pub fn held_keys(&self) -> usize {
        let keys = self
            .jobs
            .values()
            .filter(|it| matches!(it.backlog, Backlog::Key(_)));
        let offers = keys.filter_map(|it| Some(it.unanswered?.1));
        offers.filter(|it| *it >= HELD_KEY_OFFERS).count()
    }

    fn take(&mut self, id: AlertId) -> Option<Job> {
        let job = self.jobs.remove(&id)?;
        self.totals.take();
        job.place(id).map(|place| self.due.remove(&place));
        self.backlogs -= usize::from(job.has_alert_backlog());
        Some(job)
    }

    fn put(&mut self, id: AlertId, job: Job) {
        self.totals.take();
        self.due.extend(job.place(id));
        self.backlogs += usize::from(job.has_alert_backlog());
        self.jobs.insert(id, job);
    }
}

impl KeyDelivery {
    /// If a member has no phone now, her cohort has been retired.
    fn feed<S: Source>(self, id: AlertId, packer: &mut Packer, source: &S) -> Result<(), S::Error> {
        let pairs = self.members.iter().map(|it| source.pair(it.person));
        if let Some(pairs) = pairs.collect::<Result<Option<Vec<_>>, _>>()? {
            let tokens = self.members.into_iter().map(u64::from);
            packer.push_key(id, &self.key, self.position, tokens.zip(&pairs));
        }
        Ok(())
    }
}

impl Batch {
    fn recipients(&self) -> impl Iterator<Item = (u64, &Pair)> {
        self.pairs.iter().map(|(token, pair)| (*token, pair))
    }

    fn feed(&self, packer: &mut Packer, priority: Priority) {
        if self.fields.is_empty() {
            return packer.push(&self.alert, priority, self.recipients());
        }
        let recipients = self.recipients().zip(&self.fields);
        let recipients = recipients.map(|((token, pair), it)| (token, pair, it));
        packer.push_merged(&self.alert, priority, recipients);
    }
}

impl From<Notification> for u64 {
    fn from(notification: Notification) -> Self {
        u64::from(notification.alert) << 32 | u64::from(notification.person)
    }
}

impl From<u64> for Notification {
    fn from(token: u64) -> Self {
        Self {
            alert: (token >> 32) as u32,
            person: token as u32,
        }
    }
}
