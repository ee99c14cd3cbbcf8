//! An organizer's stream in one channel.

mod fates;
mod job;
mod nonces;
mod plan;
mod withdraw;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use ed25519_dalek::SigningKey;

use crate::cohort::KEY_MESSAGE_BYTES;
use crate::layout::WIDTHS;
use crate::pair::Day;
use crate::stream::shape::{MAX_RECORDS, Shape};
use crate::{
    Alert, AlertId, COHORT_MEMBERS, CohortKey, Era, Fields, Layout, Mark, Pair, Place, Priority,
    Role, Spacing,
};
use fates::Offered;
use job::{Batch, BatchId, Cargo, Job, Order, Piece, Recipient, To};

/// The next offer.
#[derive(Clone, Copy, Debug)]
pub struct Turn {
    /// The most columns that it can have.
    pub lanes: usize,
    /// The start of its page's round, which decides the day's keys.
    pub start_ms: u64,
    pub now_ms: u64,
}

/// Names a column among one writer's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ColumnId(u64);

struct Column {
    id: ColumnId,
    bytes: Bytes,
    day: Day,
    /// In order, and never none.
    pieces: Vec<Piece>,
    /// Nothing was there to follow its last piece, so later work may fit in too.
    has_room: bool,
}

/// Turns alerts into columns, and receipts into saved notifications. It alone knows each column's fate.
///
/// [`push`](Self::push) alerts, [`fill`](Self::fill) the next offer, and say which of the [`ready`](Self::ready)
/// columns were [`offered`](Self::offered). Then [`settle`](Self::settle) them by each receipt. Nothing here needs to
/// survive a restart: push the unsaved recipients again.
///
/// **Bytes that a relay may have seen are never offered again.** Otherwise a leader could lose a page on
/// purpose, and know the columns that come back for real ones.
pub struct Writer {
    device: Arc<SigningKey>,
    layout: Layout,
    era: Era,
    spacing: Spacing,
    jobs: BTreeMap<Order, Job>,
    /// Each has its job.
    batches: BTreeMap<BatchId, Batch>,
    /// Those that have no receipt yet, oldest first.
    offered: Vec<Offered>,
    ready: Vec<Column>,
    /// They were ready until the last fill, and may have been taken meanwhile.
    aside: Vec<Column>,
    serial: u64,
    /// That of what is being pushed.
    place: Place,
    unsure: Vec<u64>,
    alert_columns: u64,
}

impl Writer {
    /// # Panics
    ///
    /// If the layout has a width that no valid directory has.
    pub fn new(device: Arc<SigningKey>, layout: Layout) -> Self {
        assert!(
            WIDTHS.contains(&layout.column_bytes),
            "unusable column width"
        );
        Self {
            device,
            layout,
            era: Era::FIRST,
            spacing: Spacing::NONE,
            jobs: BTreeMap::new(),
            batches: BTreeMap::new(),
            offered: Vec::new(),
            ready: Vec::new(),
            aside: Vec::new(),
            serial: 0,
            place: Place::default(),
            unsure: Vec::new(),
            alert_columns: 0,
        }
    }

    /// For a federation that may have been upgraded or repaired. Call it before anything is queued.
    pub fn in_era(self, era: Era) -> Self {
        Self { era, ..self }
    }

    /// Her turns are this far apart from now on.
    pub fn set_spacing(&mut self, spacing: Spacing) {
        self.spacing = spacing;
    }

    /// What `push` queues goes ahead of its equals that have a later `place`. All else has the first.
    pub fn at_place<T>(&mut self, place: Place, push: impl FnOnce(&mut Self) -> T) -> T {
        self.place = place;
        let outcome = push(self);
        self.place = Place::default();
        outcome
    }

    /// Queues `alert` for recipients in this channel, each named by a token of the caller's choice.
    /// They share a run with those for whom a clone of it is still queued.
    pub fn push<'a>(
        &mut self,
        alert: &Alert,
        priority: Priority,
        recipients: impl IntoIterator<Item = (u64, &'a Pair)>,
    ) {
        assert_eq!(alert.field_bytes, 0, "a merged text needs fields");
        let members = self.members(recipients);
        self.job(alert, Role::Show, priority).queue.extend(members);
    }

    /// Queues one record for a cohort whose `members` are all recipients, and all have its key. It
    /// saves nobody: each of them must then be given to [`push_following`](Self::push_following).
    /// Its `token` comes back once they can see the alert, unless their own records take its place.
    pub fn push_cohort(
        &mut self,
        alert: &Alert,
        priority: Priority,
        token: u64,
        key: &CohortKey,
        members: usize,
    ) {
        assert_eq!(
            alert.field_bytes, 0,
            "a cohort's record shows no merged text"
        );
        let cohort = Recipient::new(token, To::Cohort(key.clone(), members));
        let queue = &mut self.job(alert, Role::Show, priority).queue;
        queue.insert(queue.iter().take_while(|it| it.is_cohort()).count(), cohort);
    }

    /// As [`push`](Self::push), for members of a cohort that was pushed. Their records go after all that shows an alert.
    pub fn push_following<'a>(
        &mut self,
        alert: &Alert,
        priority: Priority,
        recipients: impl IntoIterator<Item = (u64, &'a Pair)>,
    ) {
        assert_eq!(alert.field_bytes, 0, "a merged text needs fields");
        let (members, layout) = (self.members(recipients), self.layout);
        let showing = self.job(alert, Role::Show, priority);
        let others = showing.queue.iter().filter(|it| !it.is_cohort()).count();
        let in_cohorts: usize = showing.queue.iter().map(Recipient::cohort_members).sum();
        let all = alert.shape((others + members.len()).max(1));
        // If their own records fit one column with the text, the cohorts' would gain nothing.
        if in_cohorts > 0 && in_cohorts == members.len() && all.within(1, 0, layout) == Some(all) {
            showing.queue.retain(|it| !it.is_cohort());
            showing.queue.extend(members);
        } else {
            self.job(alert, Role::Follow, priority)
                .queue
                .extend(members);
        }
    }

    /// As [`push`](Self::push), for a merged alert that [`takes`](Alert::takes) each one's fields.
    pub fn push_merged<'a>(
        &mut self,
        alert: &Alert,
        priority: Priority,
        recipients: impl IntoIterator<Item = (u64, &'a Pair, &'a Fields)>,
    ) {
        let own = |(token, pair, fields): (u64, &Pair, &Fields)| {
            let padded = fields
                .padded(alert.field_bytes)
                .filter(|_| alert.takes(fields, self.layout));
            Recipient {
                fields: padded.expect("the alert takes the fields"),
                ..self.member((token, pair))
            }
        };
        let members = Vec::from_iter(recipients.into_iter().map(own));
        self.job(alert, Role::Show, priority).queue.extend(members);
    }

    /// The most members that one column can give a key to.
    pub fn key_column_members(layout: Layout) -> usize {
        Shape::whole(COHORT_MEMBERS, 0, KEY_MESSAGE_BYTES).most_in_a_column(layout)
    }

    /// Queues one column that gives `key` to the cohort's members from `position` on. It holds
    /// nothing else, and goes only when no alert is queued. `id` stands for an alert's in
    /// [`settle`](Self::settle), and is never sent.
    pub fn push_key<'a>(
        &mut self,
        id: AlertId,
        key: &CohortKey,
        position: usize,
        members: impl IntoIterator<Item = (u64, &'a Pair)>,
    ) {
        let members = self.members(members);
        let most =
            Self::key_column_members(self.layout).min(COHORT_MEMBERS.saturating_sub(position));
        assert!(
            (1..=most).contains(&members.len()),
            "the members fit a column and a cohort"
        );
        let cargo = Cargo::Key(key.clone(), position as u8);
        self.new_job(id, cargo, Role::Key, Priority::Bulk)
            .queue
            .extend(members);
    }

    /// Queues one column that holds only `mark`, and goes before any other. `id` is as for a key.
    pub fn push_mark(&mut self, id: AlertId, token: u64, mark: Mark) {
        let job = self.new_job(id, Cargo::Mark(mark), Role::Mark, Priority::Express);
        job.queue.push_back(Recipient::new(token, To::Channel));
    }

    /// No later offer has the alert. Columns that are already out still report what they save.
    pub fn cancel(&mut self, id: AlertId) {
        for job in self.jobs.values_mut().filter(|it| it.id == id) {
            job.is_cancelled = true;
            job.queue.clear();
        }
        self.tidy();
    }

    /// Cancels the alert so that it can be pushed afresh. Columns that are already out save it for
    /// nobody, since they may be for a phone that she no longer has.
    pub fn abandon(&mut self, id: AlertId) {
        (self.jobs.values_mut().filter(|it| it.id == id)).for_each(|it| it.is_void = true);
        self.cancel(id);
    }

    /// Whether nothing is queued, and no column that is out matters.
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty() && self.jobs.values().all(|it| it.queue.is_empty())
    }

    /// Whether any of the alert, key or mark is queued or may yet be saved.
    pub fn holds(&self, id: AlertId) -> bool {
        (self.jobs.iter()).any(|(order, it)| it.id == id && !it.is_void && self.is_open(*order))
    }

    /// Whether more of this rank should be pushed before the next fill. Each run repeats its text, so
    /// the last alert is wanted up to a full run.
    pub fn has_room(&self, role: Role, priority: Priority, lanes: usize) -> bool {
        self.has_room_at((role, priority, Place::LAST), lanes)
    }

    /// The same for what has this [place](Self::at_place).
    pub fn has_room_at(
        &self,
        (role, priority, place): (Role, Priority, Place),
        lanes: usize,
    ) -> bool {
        let last = order((role, priority, place), u64::MAX);
        let as_good = self.unoffered().take_while(|it| it.0 <= last);
        let mut as_good = Vec::from_iter(as_good);
        let is_short = |it: &mut (Order, _)| {
            (it.0.0, it.0.1) == (role, priority)
                && self.jobs[&it.0].queue.len() < MAX_RECORDS + lanes * self.layout.cells()
        };
        as_good.pop_if(is_short);
        as_good.iter().map(|it| it.1).sum::<usize>() < lanes * self.layout.payload_bytes()
    }

    /// About how many bytes of payload have yet to be offered, in the order in which they go. An alert may come several times.
    pub fn queued(&self) -> impl Iterator<Item = (AlertId, Role, Priority, Place, usize)> {
        self.unoffered()
            .map(|(order, bytes)| (self.jobs[&order].id, order.0, order.1, order.2.0, bytes))
    }

    fn unoffered(&self) -> impl Iterator<Item = (Order, usize)> {
        let heads = self.offered_heads(0);
        let jobs = self.jobs.iter().map(move |(order, job)| {
            let bytes = |records, columns| job.cargo.stream_bytes(records, columns, self.layout);
            let left = self
                .batches_of(*order)
                .map(|(id, batch)| match heads.get(id) {
                    Some(head) if head.is_last() => 0,
                    head => (bytes(batch.recipients.len(), batch.columns))
                        .saturating_sub(head.map_or(0, |it| it.sent_bytes))
                        .max(1),
                });
            (
                *order,
                left.sum::<usize>()
                    + bytes(job.queue.len(), job.columns(self.spacing, self.layout)),
            )
        });
        jobs.filter(|it| it.1 > 0)
    }

    fn member(&self, (token, pair): (u64, &Pair)) -> Recipient {
        let mut pair = pair.clone();
        let bound = pair.bind_as_organizer(&self.device);
        bound.expect("enrolment refuses member keys of small order");
        Recipient::new(token, To::Member(pair.ratchet_in(self.era)))
    }

    fn members<'a>(&self, all: impl IntoIterator<Item = (u64, &'a Pair)>) -> Vec<Recipient> {
        all.into_iter().map(|it| self.member(it)).collect()
    }

    fn job(&mut self, alert: &Alert, role: Role, priority: Priority) -> &mut Job {
        let [first, last] = [(Place::default(), 0), (Place::LAST, u32::MAX)];
        let mut alike = (self.jobs).range((role, priority, first)..=(role, priority, last));
        match alike.rfind(|it| it.1.takes(alert)).map(|it| *it.0) {
            Some(order) => self.job_mut(order),
            None => self.new_job(alert.id(), Cargo::Alert(alert.clone()), role, priority),
        }
    }

    fn new_job(&mut self, id: AlertId, cargo: Cargo, role: Role, priority: Priority) -> &mut Job {
        self.serial += 1;
        self.jobs
            .entry(order((role, priority, self.place), self.serial))
            .or_insert(Job::new(id, cargo))
    }

    fn job_mut(&mut self, order: Order) -> &mut Job {
        self.jobs
            .get_mut(&order)
            .expect("a job outlives its batches")
    }

    fn batches_of(&self, order: Order) -> impl Iterator<Item = (&BatchId, &Batch)> {
        self.batches.range((order, 0)..=(order, u64::MAX))
    }

    fn is_open(&self, order: Order) -> bool {
        !self.jobs[&order].queue.is_empty() || self.batches_of(order).next().is_some()
    }

    fn columns(&self) -> impl Iterator<Item = &Column> {
        let offered = self.offered.iter().map(|it| &it.column);
        offered.chain(&self.ready).chain(&self.aside)
    }

    /// Drops the cancelled batches that no column has, and the jobs that are over.
    fn tidy(&mut self) {
        let is_out = |id: &BatchId| {
            self.columns()
                .flat_map(|it| &it.pieces)
                .any(|it| it.batch == *id)
        };
        let ended = (self.batches.keys()).filter(|id| self.jobs[&id.0].is_cancelled && !is_out(id));
        for id in Vec::from_iter(ended.copied()) {
            self.batches.remove(&id);
        }
        for order in Vec::from_iter(self.jobs.keys().copied().filter(|it| !self.is_open(*it))) {
            self.jobs.remove(&order);
        }
        if self.jobs.is_empty() {
            // An agent has thousands of writers, which are mostly idle.
            (
                self.jobs,
                self.batches,
                self.offered,
                self.ready,
                self.aside,
            ) = Default::default();
        }
    }
}

fn order((role, priority, place): (Role, Priority, Place), serial: u64) -> Order {
    (role, priority, (place, serial as u32))
}
