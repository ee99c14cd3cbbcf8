//! One channel's way from backlog to packer.
//!
//! A notification waits in the backlog as two numbers. Its text and pair are looked up only when its
//! alert has a try and the packer runs low, so memory follows the lanes, and not the roster.

mod outlook;

use std::cell::OnceCell;
use std::collections::{BTreeSet, HashMap, VecDeque};

use lantern_notification::{Alert, AlertId, CohortKey, Fields, Mark, Packer, Pair, Priority, Role};
use lantern_protocol::{Bucket, PageNumber, Round, Share};

use crate::timetable::{Need, Rank, TimetableKey, Tries};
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
/// Tries are worked out for the coming round, and for the next in case no invite comes.
pub(crate) const PLANNED_ROUNDS: usize = 2;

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
    tries: Tries,
    /// In each of the planned rounds.
    planned: [u16; PLANNED_ROUNDS],
    /// The first round that it was offered in since it last competed for a published page, and how
    /// many columns it has offered since.
    unanswered: Option<(Round, u16)>,
    /// The first page that has a column of it.
    begun: Option<PageNumber>,
}

/// The next offer.
#[derive(Clone, Copy)]
pub(crate) struct Coming {
    pub lanes: usize,
    pub share: Share,
    /// Whose tries it has. `None` where every alert may always use all lanes.
    pub round: Option<Round>,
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

/// The tries of one round that columns have taken, by alert.
#[derive(Default)]
pub(crate) struct Spent {
    /// Which of the planned rounds.
    pub ahead: usize,
    tries: Vec<AlertId>,
}

pub(crate) struct Queue {
    jobs: HashMap<AlertId, Job>,
    /// The jobs that have a backlog and a try in the coming round, in the order in which they go.
    due: BTreeSet<(Rank, u64, AlertId)>,
    /// How many alerts have a backlog.
    backlogs: usize,
    /// The columns of the backlogs up to each place, until a job changes.
    totals: OnceCell<Vec<(Place, f32)>>,
    serial: u64,
    timetable_key: TimetableKey,
    /// The coming round. `None` if every job may always use all lanes.
    round: Option<Round>,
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
    /// `columns` says how many columns the alert takes with so many records that show it, and so many
    /// that follow.
    pub fn needs(
        &self,
        bucket: Bucket,
        priority: Priority,
        columns: impl Fn(usize, usize) -> usize,
    ) -> [Need; 2] {
        let showing = self.cohorts.len() + self.others.len();
        let (shown, all) = (columns(showing, 0), columns(showing, self.members.len()));
        let ranks = [Rank::of(Role::Show, priority), Rank::Following];
        [(ranks[0], shown), (ranks[1], all.saturating_sub(shown))].map(|(rank, columns)| Need {
            bucket,
            rank,
            columns: columns as u32,
        })
    }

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
    fn plan(&mut self, timetable_key: &TimetableKey, round: Option<Round>) {
        self.planned = std::array::from_fn(|ahead| match round {
            Some(round) => {
                self.tries
                    .in_round(timetable_key, Round(round.0 + ahead as u64)) as u16
            }
            None => u16::MAX,
        });
    }

    fn place(&self, id: AlertId) -> Option<(Rank, u64, AlertId)> {
        let rank = self.backlog.rank().filter(|_| self.planned[0] > 0)?;
        Some((rank, self.serial, id))
    }

    fn has_alert_backlog(&self) -> bool {
        matches!(self.backlog, Backlog::Alert { .. }) && self.backlog.rank().is_some()
    }
}

impl Queue {
    pub fn new(packer: Packer, timetable_key: TimetableKey) -> Self {
        Self {
            jobs: HashMap::new(),
            due: BTreeSet::new(),
            backlogs: 0,
            totals: OnceCell::new(),
            serial: 0,
            timetable_key,
            round: None,
            packer,
        }
    }

    /// A key or a mark needs no id, and a mark goes first. An alert must not be in the queue already.
    pub fn push(&mut self, id: Option<AlertId>, backlog: Backlog, tries: Tries) {
        self.serial += 1;
        let mut job = Job {
            serial: match backlog {
                Backlog::Mark(_) => MARKS_SERIAL,
                _ => self.serial,
            },
            size: backlog.records(),
            backlog,
            tries,
            planned: Default::default(),
            unanswered: None,
            begun: None,
        };
        job.plan(&self.timetable_key, self.round);
        let id = id.unwrap_or(AlertId(u64::MAX - self.serial));
        self.take(id);
        self.put(id, job);
    }

    /// Gives the alert other tries, if it is here.
    pub fn renew(&mut self, id: AlertId, tries: impl FnOnce() -> Tries) {
        if let Some(mut job) = self.take(id) {
            (job.tries, job.unanswered) = (tries(), None);
            job.plan(&self.timetable_key, self.round);
            self.put(id, job);
        }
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

    /// A page has a column of the alert.
    pub fn handle_saved(&mut self, id: AlertId, page: PageNumber) {
        if let Some(job) = self.jobs.get_mut(&id) {
            job.begun.get_or_insert(page);
        }
        self.end_if_saved(id);
    }

    /// The first page that has a column of one of them.
    pub fn begun(&self, alerts: &[AlertId]) -> Option<PageNumber> {
        alerts
            .iter()
            .filter_map(|id| self.jobs.get(id)?.begun)
            .min()
    }

    /// Ends the alert's tries, if nothing of it is left.
    fn end_if_saved(&mut self, id: AlertId) {
        if self.jobs.get(&id).is_some_and(|it| it.backlog.len() == 0) && !self.packer.holds(id) {
            self.take(id);
        }
    }

    pub fn handle_round(&mut self, round: Option<Round>) {
        if std::mem::replace(&mut self.round, round) != round {
            (self.jobs.values_mut()).for_each(|it| it.plan(&self.timetable_key, round));
            self.due = (self.jobs.iter().filter_map(|(id, it)| it.place(*id))).collect();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.jobs.is_empty()
    }

    /// Whether some alert has more to pack, with a try or without.
    pub fn has_alerts(&self) -> bool {
        self.backlogs > 0 || (self.packer.next_role()).is_some_and(|it| it.0 != Role::Key)
    }

    /// Takes a try of one of the alerts in a column, if any has one left.
    pub fn spend(&self, alerts: &[AlertId], spent: &mut Spent) -> bool {
        let payer = alerts.iter().find(|it| self.has_try(**it, spent));
        spent.tries.extend(payer);
        payer.is_some()
    }

    /// A mark that has yet to be packed.
    pub fn next_mark(&self) -> Option<AlertId> {
        let unfed = self.due.first().filter(|it| it.1 == MARKS_SERIAL);
        let fed = self.packer.queued().next().filter(|it| it.1 == Role::Mark);
        unfed.map(|it| it.2).or(fed.map(|it| it.0))
    }

    /// The jobs to pack from next, if one that has a try left has work at `rank` or a better one.
    pub fn next(&self, rank: Rank, spent: &Spent) -> Option<Vec<AlertId>> {
        let has_try = |it: &(Rank, u64, AlertId)| self.has_try(it.2, spent);
        let fed = self.packer.queued().filter_map(|(id, role, priority)| {
            Some((Rank::of(role, priority), self.jobs.get(&id)?.serial, id))
        });
        let unfed = self.due.iter().copied();
        let mut next = Vec::from_iter(
            (fed.filter(has_try).take(CANDIDATES)).chain(unfed.filter(has_try).take(CANDIDATES)),
        );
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

    /// The alerts whose offers have all been lost since the round `lost`, or that were due before `due`.
    pub fn overdue(&self, lost: Round, due: Round) -> impl Iterator<Item = AlertId> {
        let is_overdue = move |it: &Job| {
            let is_idle = self.round.is_some() && it.tries.last_due() < due && it.planned[0] == 0;
            matches!(it.backlog, Backlog::Alert { .. })
                && (is_idle || it.unanswered.is_some_and(|(round, _)| round <= lost))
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

    fn has_try(&self, id: AlertId, spent: &Spent) -> bool {
        let taken = || spent.tries.iter().filter(|it| **it == id).count();
        (self.jobs.get(&id)).is_some_and(|it| usize::from(it.planned[spent.ahead]) > taken())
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

impl Spent {
    pub fn in_round(ahead: usize) -> Self {
        let tries = Vec::new();
        Self { ahead, tries }
    }

    pub fn lanes(&self) -> usize {
        self.tries.len()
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
