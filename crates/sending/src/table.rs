//! One channel's signed columns: which to sign, and which to offer.
//!
//!  While a receipt is missing, nobody knows
//! whether its round was lost. A column that is needless in one of the two cases is a *spare*, and
//! takes only room that no other wants. journal/lost-rounds.md has the measurements.

use lantern_notification::{AlertId, PackedId, Priority, Role};
use lantern_protocol::{PageNumber, Round};
use rand::CryptoRng;

use crate::Published;
use crate::column::{Column, Offer, Salted, State};
use crate::handoff::{Lanes, RealColumn};
use crate::queue::{Coming, Notification, Outlook, Place, Queue, Source};
use crate::rank::Rank;

/// With this many offers for each lane unanswered, nothing more is signed.
const MOST_UNANSWERED: usize = 8;
/// For express and urgent alerts, which must be ready when a stall ends: an hour of one's tries.
const MOST_UNANSWERED_PRESSING: usize = 1024;
/// After this many losses a column's copies are spares no more, or a leader that lost every other round
/// could keep it out of full pages.
const MOST_SPARED_LOSSES: u8 = 2;

pub(crate) struct Table {
    pub queue: Queue,
    /// In the order in which they should go.
    columns: Vec<Column>,
}

/// What a receipt says of one bucket.
pub(crate) struct Page<'a> {
    pub number: PageNumber,
    pub round: Round,
    pub start_ms: u64,
    pub published: &'a Published,
    /// The bucket's place in its shard.
    pub bucket: usize,
}

impl Table {
    pub fn new(queue: Queue) -> Self {
        Self {
            queue,
            columns: Vec::new(),
        }
    }

    /// What to offer next, best first.
    pub fn lanes(&self, coming: Coming) -> Lanes {
        if self.columns.is_empty() {
            return Lanes::default();
        }
        let mut waiting = Vec::from_iter(self.waiting(coming));
        waiting.sort_by_cached_key(|it| (it.rank, self.is_spare(it)));
        let lanes = waiting.into_iter().take(coming.lanes).filter_map(|it| {
            let copy = it.ready()?;
            Some(RealColumn {
                packed: copy.id,
                bytes: copy.bytes.clone(),
            })
        });
        Lanes(lanes.collect())
    }

    pub fn handle_offer(&mut self, round: Round, lanes: &[RealColumn], overdue_ms: u64) {
        let is_taken = |it: &&mut Salted| lanes.iter().any(|lane| lane.packed == it.id);
        for column in &mut self.columns {
            if let Some(copy) = column.copies.iter_mut().find(is_taken) {
                copy.state = State::Offered(Offer { round, overdue_ms });
                self.queue.handle_offer(&column.alerts, round);
            }
        }
    }

    /// Adds to `saved` the notifications that a phone can now show.
    pub fn handle_receipt(&mut self, page: &Page, saved: &mut Vec<Notification>) {
        let (packer, mut published) = (&mut self.queue.packer, Vec::new());
        packer.handle_page(page.number.0);
        // From the back, so that what returns to the packer keeps its order.
        for column in self.columns.iter_mut().rev() {
            let mut found = None;
            column.copies.retain_mut(|copy| {
                if copy.offer().is_none_or(|it| it.round > page.round) {
                    return true;
                }
                if page.published.includes(page.bucket, &copy.bytes) {
                    found = Some(copy.id);
                } else {
                    packer.missed(copy.id);
                    column.losses = column.losses.saturating_add(1);
                    return false;
                }
                true
            });
            if let Some(id) = found {
                published.push((id, std::mem::take(&mut column.alerts)));
                column.copies.clear();
            }
        }
        self.columns.retain(|it| !it.copies.is_empty());
        for (id, _) in published.iter().rev() {
            let tokens = packer.saved(*id, page.number.0, page.start_ms);
            saved.extend(tokens.into_iter().map(|(_, it)| Notification::from(it)));
        }
        let advanced = Vec::from_iter(published.into_iter().flat_map(|it| it.1));
        self.queue.handle_answer(&advanced);
        (advanced.into_iter()).for_each(|it| self.queue.end_if_saved(it));
    }

    /// Those whom the columns could show an alert to: all columns, or only those that relays may have.
    pub fn could_show(&self, only_offered: bool) -> impl Iterator<Item = Notification> {
        let is_out = |it: &Salted| it.offer().is_some() || it.state == State::Spoilt;
        let columns = self.columns.iter();
        let columns = columns.filter(move |it| !only_offered || it.copies.iter().any(is_out));
        let tokens = columns.flat_map(|it| self.queue.packer.could_show(it.id()));
        tokens.map(Notification::from)
    }

    /// `None` if the alert is not here.
    pub fn outlook(&self, alert: AlertId, coming: Coming) -> Option<Outlook> {
        self.queue.place(Rank::Key, &[alert])?;
        let (last, own) = self.left(alert);
        let all = last.map_or(0.0, |last| self.up_to(last));
        let [own, all] = [own, all].map(|it| (it.ceil() as usize).max(1));
        Some(Outlook::of(own, all, coming))
    }

    /// About how many columns would go before a new one of this rank, if one alert were `gone`.
    pub fn ahead(&self, rank: Rank, gone: AlertId) -> usize {
        let last = (rank, u64::MAX);
        let gone = self.unoffered(gone);
        let gone: f32 = gone.filter(|it| it.0 <= last).map(|it| it.1).sum();
        (self.up_to(last) - gone).round() as usize
    }

    /// The place of the alert's last column that is still to be offered, and how many there are.
    fn left(&self, alert: AlertId) -> (Option<Place>, f32) {
        let add = |(last, sum): (Option<Place>, f32), (place, columns)| {
            (last.max(Some(place)), sum + columns)
        };
        self.unoffered(alert).fold((None, 0.0), add)
    }

    fn unoffered(&self, alert: AlertId) -> impl Iterator<Item = (Place, f32)> {
        let signed = self.signed().filter(move |it| it.1.contains(&alert));
        (signed.map(|it| (it.0, 1.0))).chain(self.queue.unsigned(alert))
    }

    fn up_to(&self, last: Place) -> f32 {
        self.signed().filter(|it| it.0 <= last).count() as f32 + self.queue.unsigned_up_to(last)
    }

    /// The columns that have yet to be offered, with their alerts.
    fn signed(&self) -> impl Iterator<Item = (Place, &[AlertId])> {
        let columns = self.columns.iter().filter(|it| !it.is_offered());
        columns.filter_map(|it| Some((self.queue.place(it.rank, &it.alerts)?, &it.alerts[..])))
    }

    pub fn next_overdue_ms(&self, now_ms: u64) -> Option<u64> {
        let times_ms = self.columns.iter().filter_map(Column::overdue_ms);
        times_ms.filter(|time_ms| *time_ms > now_ms).min()
    }

    /// Has every column that waits signed again.
    pub fn discard_ready(&mut self) {
        (self.columns.iter_mut()).for_each(|it| _ = it.set_aside(State::Spoilt));
    }

    /// Gives up the offers that a wrong clock made in rounds after `last`, which no receipt will reach
    /// for as long as it was wrong by.
    pub fn discard_offers_after(&mut self, last: Round) {
        for copy in self.columns.iter_mut().flat_map(|it| &mut it.copies) {
            if copy.offer().is_some_and(|it| it.round > last) {
                copy.state = State::Spoilt;
            }
        }
    }

    pub fn cancel(&mut self, alert: AlertId) {
        self.queue.cancel(alert);
    }

    /// The most pressing priority for which [`Self::refill`] has something to do.
    pub fn need(&self, coming: Coming) -> Option<Priority> {
        let is_due = |it: &&Column| {
            it.copies.iter().any(Salted::is_leaving)
                || self.is_stale(it, coming)
                || self.wants_copy(it, coming)
        };
        let mending = self.columns.iter().filter(is_due).map(|it| it.rank);
        let packing = self.wanted(coming).map(|(rank, _)| rank);
        let repacking = self.first_to_repack().map(|_| Rank::Following);
        mending
            .chain(packing)
            .chain(repacking)
            .min()
            .map(Rank::priority)
    }

    /// Withdraws what is stale, a column that has room for work that came after it, and those that
    /// follow that one. If there are any, they must be out of the handoff before [`Self::refill`].
    pub fn withdraw(&mut self, coming: Coming) -> bool {
        let (first, mut has_withdrawn) = (self.first_to_repack().unwrap_or(usize::MAX), false);
        for nth in 0..self.columns.len() {
            let column = &self.columns[nth];
            if self.is_stale(column, coming) || (nth >= first && !column.is_offered()) {
                has_withdrawn |= self.columns[nth].set_aside(State::Withdrawn);
            }
        }
        has_withdrawn
    }

    /// Signs what the next offer lacks.
    pub fn refill<S: Source>(
        &mut self,
        source: &S,
        coming: Coming,
        rng: &mut impl CryptoRng,
    ) -> Result<(), S::Error> {
        (self.columns.iter_mut().rev()).for_each(|it| it.take_back(&mut self.queue.packer));
        self.columns.retain(|it| !it.copies.is_empty());
        // That can outdate others, which the links may be taking now. They go back in the next refill.
        if self.columns.iter().any(|it| self.is_stale(it, coming)) {
            return Ok(());
        }
        for nth in 0..self.columns.len() {
            if self.wants_copy(&self.columns[nth], coming) {
                let column = &mut self.columns[nth];
                let copy = self.queue.packer.resalt(column.id(), coming.start_ms, rng);
                column.copies.extend(copy.map(Salted::new));
            }
        }
        while let Some((_, ids)) = self.wanted(coming) {
            if self.queue.feed(&ids, source)? {
                continue;
            }
            let (packer, may_go) = (&mut self.queue.packer, |id| ids.contains(&id));
            let Some(packed) = packer.pack_among(may_go, coming.start_ms, rng) else {
                break;
            };
            let column = Column::new(packed, !self.queue.has_alerts());
            let place = (self.columns).partition_point(|it| it.order() <= column.order());
            self.columns.insert(place, column);
        }
        Ok(())
    }

    fn is_current(&self, column: &Column, coming: Coming) -> bool {
        self.queue.packer.is_current(column.id(), coming.start_ms)
    }

    fn is_stale(&self, column: &Column, coming: Coming) -> bool {
        column.ready().is_some() && !self.is_current(column, coming)
    }

    fn waiting(&self, coming: Coming) -> impl Iterator<Item = &Column> {
        (self.columns.iter()).filter(move |it| {
            it.ready().is_some()
                && self.is_current(it, coming)
                && it.alerts.iter().any(|id| self.queue.holds(*id))
        })
    }

    /// Whether its first copy is unanswered, or a head or a bundle that it is no use without. A mark
    /// is never one, or those in other channels could see it give way to an alert.
    fn is_spare(&self, column: &Column) -> bool {
        let is_unanswered = |id: PackedId| {
            (self.columns.iter()).any(|it| it.id() == id && it.copies[0].offer().is_some())
        };
        let is_copy = column.copies[0].offer().is_some() && column.losses < MOST_SPARED_LOSSES;
        column.role != Role::Mark
            && (is_copy || self.queue.packer.awaited(column.id()).any(is_unanswered))
    }

    /// A lost round leaves no receipt, and the next one's comes too late for the next offer. So a fresh
    /// copy of an express column stands by, and of another once it is overdue and nothing else waits.
    /// Otherwise a leader that lost every other round would never publish it. At worst a phone drops a
    /// repeat. A relay's word that a round failed counts for nothing, or it could steer one chosen agent.
    ///
    /// While receipts come later than the next offer anyway, a missing one is no sign of a loss, and no
    /// copy stands by. On a rota, what waits for an overdue column does not hold up its copy.
    ///
    /// A column that refers to an unsaved one has no copy: if it was lost, so most likely was the other.
    fn wants_copy(&self, column: &Column, coming: Coming) -> bool {
        let awaits_it = |it: &Column| {
            self.queue
                .packer
                .awaited(it.id())
                .any(|id| id == column.id())
        };
        let is_pressing = || {
            column.rank == Rank::Express
                || self.queue.next(column.rank).is_none()
                || self.waiting(coming).any(awaits_it)
        };
        let is_overdue = || {
            column.rank != Rank::Key && column.overdue_ms() <= Some(coming.now_ms) && is_pressing()
        };
        column.copies.iter().all(|it| it.offer().is_some())
            && ((column.rank == Rank::Express && !coming.receipts_lag) || is_overdue())
            && self.is_current(column, coming)
            && self.queue.packer.awaited(column.id()).next().is_none()
            && self.may_sign(column.rank, coming)
    }

    fn may_sign(&self, rank: Rank, coming: Coming) -> bool {
        let as_good = self.columns.iter().take_while(|it| it.rank <= rank);
        let most = match rank {
            Rank::Express | Rank::Urgent => MOST_UNANSWERED_PRESSING,
            Rank::Text | Rank::Following | Rank::Key => MOST_UNANSWERED * coming.lanes,
        };
        as_good.map(|it| it.offers().count()).sum::<usize>() < most
    }

    /// The best rank that has a lane and something to carry, and the alerts to pack it from.
    fn wanted(&self, coming: Coming) -> Option<(Rank, Vec<AlertId>)> {
        // It takes the lane of a column that is signed already.
        if let Some(mark) = self.queue.next_mark().filter(|_| coming.lanes > 0) {
            return Some((Rank::Express, vec![mark]));
        }
        let mut taken = 0;
        for rank in Rank::ALL.into_iter().filter(|_| !self.queue.is_empty()) {
            let waiting = self.waiting(coming).filter(|it| it.rank == rank);
            let (spares, others) = waiting.partition::<Vec<_>, _>(|it| self.is_spare(it));
            taken += others.len();
            (taken < coming.lanes).then_some(())?;
            if let Some(ids) = self.queue.next(rank) {
                return self.may_sign(rank, coming).then_some((rank, ids));
            }
            taken += spares.len();
        }
        None
    }

    fn first_to_repack(&self) -> Option<usize> {
        let is_free =
            |it: &Column| !it.is_offered() && ![Rank::Express, Rank::Key].contains(&it.rank);
        let first = self
            .columns
            .iter()
            .position(|it| is_free(it) && it.has_room)?;
        let has_later = self.columns[first + 1..].iter().any(is_free);
        (has_later || self.queue.has_alerts()).then_some(first)
    }
}
