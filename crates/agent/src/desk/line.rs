//! One batch's way from backlog to shelf.
//!
//! A notification waits in its bucket's backlog as two numbers, moves to the packer when that runs
//! low, and is signed only when the shelf has room. Memory and CPU follow the lanes, not the surge.

use std::collections::VecDeque;

use lantern_notification::{Alert, Packer, Priority};
use lantern_protocol::{Batch, ColumnHash, Shard};
use parking_lot::Mutex;
use rand::Rng;

use super::outbox::{self, Outbox};
use super::roster::{self, Roster};
use crate::merge::merge;
use crate::shelf::{Prepared, Shelves};
use crate::store::Store;
use crate::{Error, State};

const PRIORITIES: [Priority; 3] = [Priority::Express, Priority::Urgent, Priority::Bulk];
/// Beyond two rounds' lanes, so that a packer has short alerts to choose from for a column's gaps.
const SPARE_COLUMNS: usize = 8;
/// The most recipients that go to a packer at once. Each costs ten times the memory there.
const FED_RECIPIENTS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Notification {
    pub alert: u32,
    pub person: u32,
}

pub struct Queue {
    /// For each priority.
    pub backlog: [VecDeque<Notification>; 3],
    pub packer: Packer,
}

/// One batch's buckets.
pub struct Line {
    pub shard: Shard,
    /// The batch's place among its shard's.
    pub shelf: usize,
    pub batch: Batch,
    pub queues: Vec<Queue>,
    /// The most pressing work that has come or returned since the shelf was last stocked.
    pub news: Option<Priority>,
}

/// Where a backlog's numbers are looked up, by several signers at once.
pub struct Source<'a> {
    pub rows: Mutex<(&'a mut Store, &'a mut Outbox)>,
    pub roster: &'a Roster,
}

/// What a shelf is to be stocked for.
pub struct Order {
    pub lanes: usize,
    pub column_bytes: usize,
    pub time_ms: u64,
    pub generation: u64,
}

impl Queue {
    fn is_hungry(&self) -> bool {
        self.packer.queued_columns(Priority::Bulk) == 0
            && self.backlog.iter().any(|it| !it.is_empty())
    }

    pub fn is_idle(&self) -> bool {
        self.packer.is_empty() && self.backlog.iter().all(VecDeque::is_empty)
    }

    /// Gives the packer enough of each priority to fill the lanes with full columns.
    fn feed(&mut self, source: &Source, lanes: usize) -> Result<(), Error> {
        for (backlog, priority) in self.backlog.iter_mut().zip(PRIORITIES) {
            while let Some(first) = backlog.front().copied()
                && self.packer.queued_columns(priority) < 2 * lanes + SPARE_COLUMNS
            {
                let Some((alert, shared)) = source.alert(first)? else {
                    backlog.pop_front();
                    continue;
                };
                let run = backlog.iter().take(if shared { FED_RECIPIENTS } else { 1 });
                let count = run.take_while(|each| each.alert == first.alert).count();
                let recipient =
                    |each: Notification| Some((each.into(), source.roster.member(each.person)?.1));
                self.packer.push(
                    &alert,
                    priority,
                    backlog.drain(..count).filter_map(recipient),
                );
            }
            if backlog.is_empty() {
                backlog.shrink_to_fit();
            }
        }
        Ok(())
    }
}

impl Source<'_> {
    /// What to send, and whether it is the same for all recipients. `None` if the alert has ended.
    fn alert(&self, notification: Notification) -> Result<Option<(Alert, bool)>, Error> {
        let mut rows = self.rows.lock();
        let (store, outbox) = &mut *rows;
        let stored = outbox.get(store, notification.alert)?;
        if stored.state != State::Queued {
            return Ok(None);
        }
        if !stored.merge && stored.recipients.len() > FED_RECIPIENTS as u64 {
            return Ok(Some((outbox.encoded(store, notification.alert)?, true)));
        }
        let (mut content, shared) = (stored.content(), !stored.merge);
        if stored.merge {
            // A merge that an edit to the person has since broken sends the text as written.
            let person = roster::record(store, notification.person)?.person;
            content.text = merge(&content.text, &person).unwrap_or(content.text);
        }
        // Compressing a text takes longer than signing it.
        drop(rows);
        Ok(Some((outbox::encode(content)?, shared)))
    }
}

impl Line {
    /// Stocks the shelf, as far as the backlog goes.
    pub fn restock(
        &mut self,
        source: &Source,
        shelves: &Shelves,
        news: Priority,
        order: &Order,
    ) -> Result<(), Error> {
        loop {
            self.queues
                .iter_mut()
                .try_for_each(|queue| queue.feed(source, order.lanes))?;
            if !self.fill(shelves, news, order) {
                return Ok(());
            }
        }
    }

    /// Adds parcels one by one, so that an offer in the meantime takes what is ready. `true` if the
    /// packers ran dry with room on the shelf, and need feeding again.
    fn fill(&mut self, shelves: &Shelves, news: Priority, order: &Order) -> bool {
        let Some(last_lane) = order.lanes.checked_sub(1) else {
            return false;
        };
        loop {
            let to_beat = shelves.lock(self.shard).shelves[self.shelf]
                .get(last_lane)
                .map(|parcel| parcel.priority);
            let pressing = |queue: &Queue| queue.packer.queued_columns(news) > 0;
            if to_beat.is_some_and(|worst| worst <= news || !self.queues.iter().any(pressing)) {
                return false;
            }
            let Some(parcel) = self.draft(order) else {
                return self.queues.iter().any(|queue| queue.is_hungry());
            };
            let displaced = {
                let shelf = &mut shelves.lock(self.shard).shelves[self.shelf];
                shelf.insert(
                    shelf.partition_point(|other| other.priority <= parcel.priority),
                    parcel,
                );
                shelf.split_off(order.lanes.min(shelf.len()))
            };
            displaced
                .into_iter()
                .for_each(|parcel| self.take_back(parcel));
        }
    }

    fn draft(&mut self, order: &Order) -> Option<Prepared> {
        let rng = &mut rand::rng();
        let drafts = self
            .queues
            .iter_mut()
            .map(|queue| queue.packer.draft(order.time_ms, rng));
        let drafts: Vec<_> = drafts.collect();
        let priority = drafts.iter().flatten().map(|draft| draft.priority).min()?;
        let mut columns = vec![0; drafts.len() * order.column_bytes];
        let mut contents = Vec::new();
        for (column, draft) in columns.chunks_mut(order.column_bytes).zip(drafts) {
            match &draft {
                Some(draft) => column.copy_from_slice(&draft.column),
                None => rng.fill_bytes(column),
            }
            contents.push((ColumnHash::of(column), draft.map(|draft| draft.id)));
        }
        Some(Prepared {
            batch: self.batch,
            generation: order.generation,
            priority,
            slot: None,
            columns,
            contents,
        })
    }

    pub fn take_back(&mut self, parcel: Prepared) {
        for (queue, (_, draft)) in self.queues.iter_mut().zip(parcel.contents) {
            draft.inspect(|id| queue.packer.missed(*id));
        }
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
