//! One bucket's signed columns, and what has become of each.
//!
//! | A column is | When | Next |
//! | --- | --- | --- |
//! | ready | It has bytes that no relay can have seen | Offered |
//! | offered | Its round has no receipt yet | One of the three below |
//! | saved | A receipt has its hash | It leaves the table |
//! | passed over | The committee that got it chose a page without it | Ready, with the same bytes |
//! | unknown | A receipt has gone past its round in any other way | Back to the packer |
//!
//! A ready column goes only on a try of one of its alerts.
//!
//! **Bytes that a relay may have seen are never offered again.** Otherwise a leader could lose a page
//! on purpose, and know the columns that come back for real ones.

use bytes::Bytes;
use lantern_notification::{AlertId, DraftId, Priority};
use lantern_protocol::committee::Seats;
use lantern_protocol::{PageHashes, PageNumber, ReceiptKey, Round};
use rand::CryptoRng;

use crate::class::Claim;
use crate::handoff::RealColumn;
use crate::queue::{Coming, Notification, Outlook, Queue, Source, Spent};
use crate::timetable::Rank;

/// With this many offers for each lane unanswered, nothing more is signed.
const MOST_UNANSWERED: usize = 8;
/// For express and urgent alerts, which must be ready when a stall ends: an hour of one's tries.
const MOST_UNANSWERED_PRESSING: usize = 1024;

pub(crate) struct Table {
    pub queue: Queue,
    /// In the order in which they should go.
    columns: Vec<Column>,
}

struct Column {
    draft: DraftId,
    alerts: Vec<AlertId>,
    rank: Rank,
    claim: Claim,
    /// It was drafted from all that there was, so later work may fit in too.
    has_room: bool,
    ready: Option<Bytes>,
    /// It is about to go back to the packer, and must not be offered.
    is_withdrawn: bool,
    offered: Vec<Offered>,
}

struct Offered {
    round: Round,
    /// `None` on a rota.
    seats: Option<Seats>,
    bytes: Bytes,
    /// When its round is taken for lost, if there is still no receipt.
    overdue_ms: u64,
}

/// What a receipt says of one bucket.
pub(crate) struct Published<'a> {
    pub number: PageNumber,
    pub round: Round,
    pub start_ms: u64,
    pub seats: Option<Seats>,
    pub hashes: &'a PageHashes,
    pub key: Option<ReceiptKey>,
    pub has_left_her_out: bool,
}

impl Column {
    fn is_waiting(&self) -> bool {
        self.ready.is_some() && !self.is_withdrawn
    }

    /// Express columns go oldest first, so that none can tell by its wait of one that was sent later.
    fn order(&self) -> (Rank, Option<u64>) {
        let is_express = self.rank == Rank::Express;
        (self.rank, is_express.then_some(self.claim.since_ms))
    }

    fn overdue_ms(&self) -> Option<u64> {
        self.offered.last().map(|it| it.overdue_ms)
    }
}

impl Table {
    pub fn new(queue: Queue) -> Self {
        Self {
            queue,
            columns: Vec::new(),
        }
    }

    /// What to offer in the coming round, or so many rounds after it, best first.
    pub fn lanes(&self, coming: Coming, ahead: usize) -> Vec<RealColumn> {
        let sound = |it: &&Column| it.is_waiting() && self.is_current(it, coming);
        let (columns, spent) = (self.columns.iter(), &mut Spent::in_round(ahead));
        let columns = columns.filter(|it| sound(it) && self.queue.spend(&it.alerts, spent));
        let columns = columns.take(coming.lanes);
        let mut lanes = Vec::from_iter(columns.filter_map(|it| {
            Some(RealColumn {
                class: (it.claim).class(coming.offer_ms, self.queue.has_begun(&it.alerts)),
                draft: it.draft,
                bytes: it.ready.clone()?,
            })
        }));
        // The lanes keep their classes, and an earlier column never loses to a later one.
        let mut classes = Vec::from_iter(lanes.iter().map(|lane| lane.class));
        classes.sort_unstable();
        (lanes.iter_mut().zip(classes)).for_each(|(lane, class)| lane.class = class);
        lanes
    }

    pub fn handle_offer(
        &mut self,
        (round, seats): (Round, Option<Seats>),
        lanes: &[RealColumn],
        overdue_ms: u64,
    ) {
        for RealColumn { draft, bytes, .. } in lanes {
            if let Some(column) = self.columns.iter_mut().find(|it| it.draft == *draft) {
                column.ready.take_if(|ready| ready == bytes);
                self.queue.handle_offer(&column.alerts, round);
                let bytes = bytes.clone();
                column.offered.push(Offered {
                    round,
                    seats,
                    bytes,
                    overdue_ms,
                });
            }
        }
    }

    /// Adds to `saved` the notifications that a phone can now show.
    pub fn handle_receipt(&mut self, page: &Published, saved: &mut Vec<Notification>) {
        let (packer, mut advanced, mut passed) = (&mut self.queue.packer, Vec::new(), Vec::new());
        self.columns.retain_mut(|column| {
            for offered in column.offered.extract_if(.., |it| it.round <= page.round) {
                if page.hashes.includes(page.key, &offered.bytes) {
                    let tokens = packer.saved(column.draft, page.number.0, page.start_ms);
                    saved.extend(tokens.into_iter().map(|(_, it)| Notification::from(it)));
                    advanced.append(&mut column.alerts);
                    return false;
                }
                let chose = offered.round == page.round && offered.seats == page.seats;
                if chose && page.seats.is_some() {
                    column.ready.get_or_insert(offered.bytes);
                    passed.extend(column.alerts.iter().filter(|_| !page.has_left_her_out));
                }
            }
            true
        });
        self.queue.handle_answer(&passed);
        self.queue.handle_answer(&advanced);
        (advanced.into_iter()).for_each(|it| self.queue.handle_saved(it));
    }

    /// Those whom the columns could show an alert to: all columns, or only those that await receipts.
    pub fn could_show(&self, only_offered: bool) -> impl Iterator<Item = Notification> {
        let columns =
            (self.columns.iter()).filter(move |it| !(only_offered && it.offered.is_empty()));
        let tokens = columns.flat_map(|it| self.queue.packer.could_show(it.draft));
        tokens.map(Notification::from)
    }

    pub fn outlook(&self, alert: AlertId, coming: Coming) -> Option<Outlook> {
        let signed = self.columns.iter().filter(|it| it.alerts.contains(&alert));
        self.queue.outlook(alert, signed.count(), coming)
    }

    pub fn next_overdue_ms(&self, now_ms: u64) -> Option<u64> {
        let times_ms = self.columns.iter().filter_map(Column::overdue_ms);
        times_ms.filter(|time_ms| *time_ms > now_ms).min()
    }

    /// Has every column that waits signed again.
    pub fn discard_ready(&mut self) {
        self.columns.iter_mut().for_each(|it| it.ready = None);
    }

    pub fn cancel(&mut self, alert: AlertId) {
        self.queue.cancel(alert);
    }

    /// The most pressing priority for which [`Self::refill`] has something to do.
    pub fn need(&self, coming: Coming) -> Option<Priority> {
        let is_due = |it: &&Column| {
            let is_unsound = it.is_withdrawn || it.ready.is_none() || !self.is_current(it, coming);
            (it.offered.is_empty() && is_unsound)
                || (self.wants_copy(it, coming) && self.is_current(it, coming))
        };
        let mending = self.columns.iter().filter(is_due).map(|it| it.rank);
        let drafting = self.wanted(coming).map(|(rank, _)| rank);
        let repacking = self.first_to_repack().map(|_| Rank::Following);
        mending
            .chain(drafting)
            .chain(repacking)
            .min()
            .map(Rank::priority)
    }

    /// Withdraws a column that has room for work that came after it, and those that follow it. They
    /// must be out of the handoff before [`Self::refill`] takes them apart.
    pub fn withdraw_for_repacking(&mut self) -> bool {
        let first = self.first_to_repack();
        let columns = self.columns.iter_mut().skip(first.unwrap_or(usize::MAX));
        columns.for_each(|it| it.is_withdrawn = it.offered.is_empty());
        first.is_some()
    }

    /// Signs what the next offer lacks.
    pub fn refill<S: Source>(
        &mut self,
        source: &S,
        coming: Coming,
        rng: &mut impl CryptoRng,
    ) -> Result<(), S::Error> {
        self.queue.handle_round(coming.round);
        self.take_back(coming);
        for nth in 0..self.columns.len() {
            self.columns[nth].is_withdrawn = false;
            if self.wants_copy(&self.columns[nth], coming) {
                let column = &mut self.columns[nth];
                let copy = self.queue.packer.resalt(column.draft, coming.start_ms, rng);
                column.ready = copy.map(Bytes::from);
            }
        }
        self.take_back(coming);
        while let Some((_, ids)) = self.wanted(coming) {
            if self.queue.feed(&ids, source)? {
                continue;
            }
            let (packer, may_go) = (&mut self.queue.packer, |id| ids.contains(&id));
            let Some(draft) = packer.draft_among(may_go, coming.start_ms, rng) else {
                break;
            };
            let rank = Rank::of(draft.role, draft.priority);
            let column = Column {
                draft: draft.id,
                rank,
                claim: Claim::of(&draft),
                has_room: rank != Rank::Key && !self.queue.has_alerts(),
                alerts: draft.alerts,
                ready: Some(draft.column.into()),
                is_withdrawn: false,
                offered: Vec::new(),
            };
            let place = (self.columns).partition_point(|it| it.order() <= column.order());
            self.columns.insert(place, column);
        }
        Ok(())
    }

    /// The one way back to the packer. Taking one draft back can outdate another.
    fn take_back(&mut self, coming: Coming) {
        let is_spent = |table: &Self, it: &Column| {
            it.offered.is_empty() && !(it.is_waiting() && table.is_current(it, coming))
        };
        while let Some(last) = self.columns.iter().rposition(|it| is_spent(self, it)) {
            self.queue.packer.missed(self.columns.remove(last).draft);
        }
    }

    fn is_current(&self, column: &Column, coming: Coming) -> bool {
        self.queue.packer.is_current(column.draft, coming.start_ms)
    }

    /// A lost round leaves no receipt, and the next one's comes too late for the next offer. So a fresh
    /// copy of an express column stands by, and of another once it is overdue and nothing else waits.
    /// Otherwise a leader that lost every other round would never publish it. At worst a phone drops a
    /// repeat. A relay's word that a round failed counts for nothing, or it could steer one chosen agent.
    fn wants_copy(&self, column: &Column, coming: Coming) -> bool {
        let is_overdue = || {
            column.rank != Rank::Key
                && column.overdue_ms() <= Some(coming.now_ms)
                && self.queue.next(column.rank, &Spent::default()).is_none()
        };
        column.ready.is_none()
            && !column.offered.is_empty()
            && (column.rank == Rank::Express || is_overdue())
            && self.may_sign(column.rank, coming)
    }

    fn may_sign(&self, rank: Rank, coming: Coming) -> bool {
        let as_good = self.columns.iter().take_while(|it| it.rank <= rank);
        let most = match rank {
            Rank::Express | Rank::Urgent => MOST_UNANSWERED_PRESSING,
            Rank::Text | Rank::Following | Rank::Key => MOST_UNANSWERED * coming.lanes,
        };
        as_good.map(|it| it.offered.len()).sum::<usize>() < most
    }

    /// The best rank that has a lane, a try and something to carry, and the alerts to draft it from.
    fn wanted(&self, coming: Coming) -> Option<(Rank, Vec<AlertId>)> {
        let mut spent = Spent::default();
        for rank in Rank::ALL.into_iter().filter(|_| !self.queue.is_empty()) {
            for column in (self.columns.iter()).filter(|it| it.rank == rank && it.is_waiting()) {
                self.queue.spend(&column.alerts, &mut spent);
                (spent.lanes() < coming.lanes).then_some(())?;
            }
            if let Some(ids) = self.queue.next(rank, &spent) {
                let may_sign = spent.lanes() < coming.lanes && self.may_sign(rank, coming);
                return may_sign.then_some((rank, ids));
            }
        }
        None
    }

    fn first_to_repack(&self) -> Option<usize> {
        let is_free =
            |it: &Column| it.offered.is_empty() && ![Rank::Express, Rank::Key].contains(&it.rank);
        let first = self
            .columns
            .iter()
            .position(|it| is_free(it) && it.has_room)?;
        let has_later = self.columns[first + 1..].iter().any(is_free);
        (has_later || self.queue.has_alerts()).then_some(first)
    }
}
