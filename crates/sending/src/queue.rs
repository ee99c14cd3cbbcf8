//! One channel: its writer, and the backlogs that wait for that.
//!
//! The writer alone knows what becomes of each column. This feeds it, and counts what is ahead of an alert.

mod waves;

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use lantern_notification::{
    AlertId, CohortKey, ColumnId, Mark, Place, Priority, Role, Turn, Writer,
};
use lantern_protocol::Round;
use rand::CryptoRng;

use crate::backlog::{Backlog, KeyDelivery, Notification, Recipients, SEAM_BYTES, Source};
use waves::{Waves, priority_of};

/// One lost round is no cause for a report.
const HELD_KEY_OFFERS: u16 = 4;
/// The writer knows marks by this id, and keys by those just below it.
const MARK_ID: AlertId = AlertId(u64::MAX);

/// The order of service.
type Rank = (Role, Priority);
/// The number counts arrivals, from 1.
type Order = (Rank, (Place, u32));

const FIRST: (Place, u32) = (Place { wave: 0, nth: 0 }, 0);
const LAST: (Place, u32) = (Place::LAST, u32::MAX);

/// The columns that must go in one channel for an alert to have gone there.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    pub own: u64,
    /// Those of her other alerts that go first.
    pub ahead: u64,
}

pub(crate) struct Queue {
    pub writer: Writer,
    payload_bytes: usize,
    jobs: BTreeMap<Order, Box<Job>>,
    places: BTreeSet<(AlertId, Order)>,
    /// The bytes of the jobs up to each place, until one changes.
    totals: OnceCell<Vec<(Order, usize)>>,
    serial: u64,
    waves: Waves,
    /// For what has been offered since a page last had any of it: the first such round, and the count of columns.
    unpublished: BTreeMap<AlertId, (Round, u16)>,
}

struct Job {
    id: AlertId,
    backlog: Backlog,
    /// What it began with.
    bytes: usize,
    records: usize,
}

impl Job {
    fn bytes_left(&self) -> usize {
        (self.bytes * self.backlog.records()).div_ceil(self.records)
    }
}

impl Queue {
    pub fn new(writer: Writer, payload_bytes: usize) -> Self {
        Self {
            writer,
            payload_bytes,
            jobs: BTreeMap::new(),
            places: BTreeSet::new(),
            totals: OnceCell::new(),
            serial: 0,
            waves: Waves::default(),
            unpublished: BTreeMap::new(),
        }
    }

    /// All of an alert's texts go by the longest, so that they stay in the caller's order.
    pub fn push_alert(
        &mut self,
        (id, priority): (AlertId, Priority),
        texts: Vec<Recipients>,
        lanes: usize,
    ) {
        let priority = priority_of(priority, self.text_columns(&texts), lanes);
        let wave = self.wave_of(priority, &texts);
        if self.last_wave(priority, u32::MAX) > wave {
            self.waves.handle_passing(self.showing_columns(&texts));
        }
        for mut text in texts {
            if text.has_small_cohorts() && self.has_equal_waiting((id, priority)) {
                text.dissolve_cohorts();
            }
            let place = Place {
                wave,
                nth: text.place,
            };
            (text.into_backlogs()).for_each(|it| self.push((id, priority, place), it));
        }
    }

    fn push(
        &mut self,
        (id, priority, place): (AlertId, Priority, Place),
        (backlog, bytes): (Backlog, u32),
    ) {
        self.serial += 1;
        let (place, records, bytes) = (
            ((backlog.role(), priority), (place, self.serial as u32)),
            backlog.records(),
            bytes as usize,
        );
        if records > 0 {
            self.jobs.insert(
                place,
                Job {
                    id,
                    backlog,
                    bytes,
                    records,
                }
                .into(),
            );
            self.places.insert((id, place));
            self.totals.take();
        }
    }

    /// No alert waits for a key, so its bytes are not counted.
    pub fn push_key(&mut self, delivery: KeyDelivery) {
        let id = AlertId(MARK_ID.0 - 1 - self.serial);
        self.push(
            (id, Priority::Bulk, Place::default()),
            (Backlog::Key(Some(delivery.into())), 0),
        );
    }

    pub fn push_mark(&mut self, mark: Mark, token: Notification) {
        self.writer.push_mark(MARK_ID, token.into(), mark);
    }

    pub fn cancel(&mut self, id: AlertId) {
        self.writer.cancel(id);
        self.unpublished.remove(&id);
        for place in Vec::from_iter(self.places_of(id)) {
            self.remove(id, place);
        }
    }

    pub fn withdraw(&mut self, id: AlertId, is_gone: impl Fn(u32) -> bool) {
        (self.writer).withdraw(id, |it| is_gone(Notification::from(it).person));
        self.totals.take();
        for place in Vec::from_iter(self.places_of(id)) {
            let job = self.jobs.get_mut(&place).expect("each place has a job");
            job.backlog.retain(|it| !is_gone(it.person));
            if job.backlog.records() == 0 {
                self.remove(id, place);
            }
        }
        if !self.holds(id) {
            self.unpublished.remove(&id);
        }
    }

    /// The keys of the cohorts whose records of the alert are not saved yet.
    pub fn cohorts(&self, id: AlertId) -> impl Iterator<Item = &CohortKey> {
        let waiting = self.places_of(id).map(|it| &self.jobs[&it].backlog);
        (waiting.flat_map(Backlog::cohorts)).chain(self.writer.cohorts(id))
    }

    /// Whether anything of the alert is queued or out.
    pub fn holds(&self, id: AlertId) -> bool {
        self.places_of(id).next().is_some() || self.writer.holds(id)
    }

    /// Whether another alert of this priority has yet to be shown.
    fn has_equal_waiting(&self, (id, priority): (AlertId, Priority)) -> bool {
        let rank = (Role::Show, priority);
        let mut jobs = self.jobs.range((rank, FIRST)..=(rank, LAST));
        jobs.any(|it| it.1.id != id) || self.fed().any(|it| it.0 != id && it.1.0 == rank)
    }

    pub fn is_empty(&self) -> bool {
        self.jobs.is_empty() && self.writer.is_empty()
    }

    /// Those in no cohort whose text and pair have yet to be looked up.
    pub fn unread(&self, id: AlertId) -> impl Iterator<Item = Notification> {
        let others = self
            .places_of(id)
            .filter_map(|it| match &self.jobs[&it].backlog {
                Backlog::Showing { others, .. } => Some(others),
                _ => None,
            });
        others.flatten().copied()
    }

    /// Those who will be looked up first in a refill, in order. It may stop after any of them.
    pub fn upcoming(&self, turn: Turn) -> impl Iterator<Item = &Notification> {
        let backlog = self.next_to_feed(turn).map(|it| &self.jobs[&it].backlog);
        let people = backlog.and_then(|it| match it {
            Backlog::Showing { others: all, .. } | Backlog::Following(all) => Some(all),
            Backlog::Key(_) => None,
        });
        people.into_iter().flatten()
    }

    /// The most pressing priority for which [`Self::refill`] has something to do.
    pub fn need(&self, turn: Turn) -> Option<Priority> {
        let feeding = self.next_to_feed(turn).map(|(rank, _)| match rank {
            (Role::Show, priority) => priority,
            _ => Priority::Bulk,
        });
        feeding.into_iter().chain(self.writer.need(turn)).min()
    }

    /// Seals what the next offer lacks.
    pub fn refill<S: Source>(
        &mut self,
        source: &S,
        turn: Turn,
        rng: &mut impl CryptoRng,
    ) -> Result<(), S::Error> {
        while let Some(place @ ((_, priority), (at, _))) = self.next_to_feed(turn) {
            self.totals.take();
            let job = self.jobs.get_mut(&place).expect("it is the first");
            let id = job.id;
            let feed = |writer: &mut Writer| job.backlog.feed((id, priority), writer, source);
            self.writer.at_place(at, feed)?;
            if job.backlog.records() == 0 {
                self.remove(id, place);
            }
        }
        self.writer.fill(turn, rng);
        Ok(())
    }

    pub fn handle_offer(
        &mut self,
        columns: impl Iterator<Item = ColumnId> + Clone,
        round: Round,
        overdue_ms: u64,
    ) {
        for id in columns.clone().flat_map(|it| self.writer.alerts_in(it)) {
            let (_, count) = self.unpublished.entry(id).or_insert((round, 0));
            *count = count.saturating_add(1);
        }
        self.writer.offered(columns, round.0, overdue_ms);
    }

    /// Returns the notifications that a phone can now show.
    pub fn handle_receipt(
        &mut self,
        (round, page, start_ms): (Round, u64, u64),
        includes: impl Fn(&[u8]) -> bool,
    ) -> impl Iterator<Item = Notification> {
        let theirs = self.writer.unanswered().filter(|it| it.1 == round.0);
        let (theirs, is_published) = (Vec::from_iter(theirs.map(|it| it.0)), OnceCell::new());
        let includes = |column: &[u8]| includes(column) && *is_published.get_or_init(|| true);
        let saved = self.writer.settle(round.0, page, start_ms, includes);
        let has_advanced = |id| is_published.get().is_some() && theirs.contains(&id);
        (self.unpublished).retain(|id, _| self.writer.holds(*id) && !has_advanced(*id));
        saved.into_iter().map(|(_, token)| token.into())
    }

    /// The alerts whose offers have all been lost since that round.
    pub fn overdue(&self, since: Round) -> impl Iterator<Item = AlertId> {
        let lost = self.unpublished.iter().filter(move |it| it.1.0 <= since);
        lost.map(|it| *it.0)
            .filter(|id| *id != MARK_ID && !self.is_key(*id))
    }

    /// How many keys have lost several offers running.
    pub fn held_keys(&self) -> usize {
        let held = self
            .unpublished
            .iter()
            .filter(|it| it.1.1 >= HELD_KEY_OFFERS);
        held.filter(|it| self.is_key(*it.0)).count()
    }

    /// What is left of the alert to offer, and at least a column. `None` if it is not here.
    pub fn load(&self, id: AlertId) -> Option<Load> {
        self.holds(id).then_some(())?;
        let mut fed = Vec::from_iter(self.fed());
        let last_fed = fed.iter().rposition(|it| it.0 == id);
        let last = (last_fed.map(|it| fed[it].1)).max(self.places_of(id).last());
        let Some(last) = last else {
            return Some(Load { own: 1, ahead: 0 });
        };
        if let (Some(nth), (_, (_, 0))) = (last_fed, last) {
            fed.truncate(nth + 1);
        }
        let own = fed.iter().filter(|it| it.0 == id).map(|it| it.2);
        let own = own
            .chain(self.places_of(id).map(|it| self.jobs[&it].bytes_left()))
            .sum();
        Some(self.in_columns(own, self.bytes_through(last, fed)))
    }

    /// The same for a new alert with these texts, if another were `gone`.
    pub fn load_of_new(
        &self,
        (priority, texts): (Priority, &[Recipients]),
        lanes: usize,
        gone: AlertId,
    ) -> Load {
        let priority = priority_of(priority, self.text_columns(texts), lanes);
        let ranks = [Role::Show, Role::Follow].map(|it| (it, priority));
        let bytes = [0, 1].map(|nth| texts.iter().map(|it| it.bytes[nth] as usize).sum::<usize>());
        let new = Vec::from_iter(ranks.into_iter().zip(bytes).filter(|it| it.1 > 0));
        let place = Place {
            wave: self.wave_of(priority, texts),
            ..Place::LAST
        };
        let Some(last) = new.iter().map(|it| (it.0, (place, u32::MAX))).max() else {
            return Load::default();
        };
        let mut all = self.bytes_through(last, self.fed().filter(|it| it.0 != gone));
        for place in self.places_of(gone).filter(|it| *it <= last) {
            *all.entry(place.0).or_default() -= self.jobs[&place].bytes_left() + SEAM_BYTES;
        }
        (new.iter()).for_each(|(rank, bytes)| *all.entry(*rank).or_default() += bytes + SEAM_BYTES);
        self.in_columns(new.iter().map(|it| it.1).sum(), all)
    }

    /// By rank, those of the jobs up to `last`, and of what the writer has been `fed` up to there.
    fn bytes_through(
        &self,
        last: Order,
        fed: impl IntoIterator<Item = (AlertId, Order, usize)>,
    ) -> BTreeMap<Rank, usize> {
        let totals = self.totals.get_or_init(|| {
            let mut sum = 0;
            Vec::from_iter(self.jobs.iter().map(|(place, job)| {
                sum += job.bytes_left() + SEAM_BYTES;
                (*place, sum)
            }))
        });
        let (mut rest, mut all) = (
            &totals[..totals.partition_point(|it| it.0 <= last)],
            BTreeMap::new(),
        );
        while let Some(&((rank, _), sum)) = rest.last() {
            rest = &rest[..rest.partition_point(|it| it.0.0 < rank)];
            all.insert(rank, sum - rest.last().map_or(0, |it| it.1));
        }
        for (_, (rank, _), bytes) in fed.into_iter().filter(|it| it.1 <= last) {
            *all.entry(rank).or_default() += bytes + SEAM_BYTES;
        }
        all
    }

    /// What cuts in ahead of bulk alerts takes whole columns.
    fn in_columns(&self, own: usize, all: BTreeMap<Rank, usize>) -> Load {
        let all = (all
            .into_iter()
            .map(|(rank, bytes)| (rank, bytes.saturating_sub(SEAM_BYTES))))
        .fold(0, |sum, ((_, priority), bytes)| match priority {
            Priority::Bulk => sum + bytes,
            _ => (sum + bytes).next_multiple_of(self.payload_bytes),
        });
        let [own, all] = [own, all].map(|it| it.div_ceil(self.payload_bytes).max(1) as u64);
        Load {
            own,
            ahead: all.saturating_sub(own),
        }
    }

    fn is_key(&self, id: AlertId) -> bool {
        (MARK_ID.0 - self.serial..MARK_ID.0).contains(&id.0)
    }

    /// That of a new alert. It passes only those that have the patience for all of it, records included.
    fn wave_of(&self, priority: Priority, texts: &[Recipients]) -> u32 {
        let wave = self.waves.next(self.text_columns(texts));
        let reach = wave.saturating_add(self.showing_columns(texts) as u32);
        wave.max(self.last_wave(priority, reach))
    }

    /// The latest that has an alert to show, up to `most`.
    fn last_wave(&self, priority: Priority, most: u32) -> u32 {
        let (rank, last) = (
            (Role::Show, priority),
            (
                Place {
                    wave: most,
                    ..Place::LAST
                },
                u32::MAX,
            ),
        );
        let among = (rank, FIRST)..=(rank, last);
        let fed = self.fed().map(|it| it.1).filter(|it| among.contains(it));
        let queued = self.jobs.range(among.clone()).next_back().map(|it| *it.0);
        fed.chain(queued)
            .map(|(_, (place, _))| place.wave)
            .max()
            .unwrap_or(0)
    }

    fn showing_columns(&self, texts: &[Recipients]) -> usize {
        let bytes: usize = texts.iter().map(|it| it.bytes[0] as usize).sum();
        bytes.div_ceil(self.payload_bytes)
    }

    fn text_columns(&self, texts: &[Recipients]) -> usize {
        let longest = texts.iter().map(|it| it.text_bytes as usize).max();
        longest.unwrap_or(0).div_ceil(self.payload_bytes)
    }

    /// What the writer has goes before all that waits in the same place.
    fn fed(&self) -> impl Iterator<Item = (AlertId, Order, usize)> {
        (self.writer.queued())
            .map(|(id, role, priority, place, bytes)| (id, ((role, priority), (place, 0)), bytes))
    }

    fn next_to_feed(&self, turn: Turn) -> Option<Order> {
        let place @ ((role, priority), (at, _)) = *self.jobs.keys().next()?;
        (self.writer.has_room_at((role, priority, at), turn.lanes)).then_some(place)
    }

    fn places_of(&self, id: AlertId) -> impl Iterator<Item = Order> {
        let from = self
            .places
            .range((id, ((Role::Mark, Priority::Express), FIRST))..);
        from.take_while(move |it| it.0 == id).map(|it| it.1)
    }

    fn remove(&mut self, id: AlertId, place: Order) {
        self.jobs.remove(&place);
        self.places.remove(&(id, place));
        self.totals.take();
        // An emptied tree keeps its root, and an agent has thousands of channels.
        if self.jobs.is_empty() {
            (self.jobs, self.places) = Default::default();
        }
    }
}
