//! What becomes of columns once they are offered.
//!
//! A piece counts only if a page has it after the piece that it follows. A lost column and one whose fate
//! is unknown are alike: the run goes on from its last piece that counts, under a new salt.
//! A run saves its recipients only if every page that it spans had a receipt, and none had fakes.

use std::collections::BTreeSet;
use std::ops::Range;

use rand::CryptoRng;

use super::job::{BatchId, Cargo, Piece};
use super::nonces::Nonces;
use super::{Column, ColumnId, Turn, Writer};
use crate::pair::Day;
use crate::stream::seal::Cursor;
use crate::{AlertId, LOOKBACK_PAGES, Priority, Role};

/// Of the offers that have no receipt, so many of the oldest are kept, and as many of the newest.
const KEPT_OFFERS: usize = 4;

pub(super) struct Offered {
    pub column: Column,
    round: u64,
    /// When its round is taken for lost, if there is still no receipt.
    pub overdue_ms: u64,
}

impl Writer {
    /// These columns went in an offer for `round`. From `overdue_ms` on, what they hold is sealed again,
    /// though their receipt still counts if it comes.
    pub fn offered(
        &mut self,
        ids: impl IntoIterator<Item = ColumnId>,
        round: u64,
        overdue_ms: u64,
    ) {
        for id in ids {
            for columns in [&mut self.ready, &mut self.aside] {
                let taken = columns.extract_if(.., |it| it.id == id);
                self.offered.extend(taken.map(|column| Offered {
                    column,
                    round,
                    overdue_ms,
                }));
            }
        }
        let mut offers = self
            .offered
            .chunk_by(|a, b| a.round == b.round)
            .skip(KEPT_OFFERS);
        if let Some(middle) = offers
            .next()
            .map(|it| it[0].round)
            .filter(|_| offers.count() >= KEPT_OFFERS)
        {
            self.discard_offers(|round| round == middle);
        }
    }

    /// Takes the receipt of `round`, whose page starts at `page_ms`. Each column that was offered up to then is
    /// in that page, in the order of its offer, or is missed. Returns the alert and token of all who can now be shown theirs.
    pub fn settle(
        &mut self,
        round: u64,
        page: u64,
        page_ms: u64,
        is_published: impl Fn(&[u8]) -> bool,
    ) -> Vec<(AlertId, u64)> {
        let (mut saved, day) = (Vec::new(), Day::at(page_ms));
        if self.jobs.is_empty() {
            return saved;
        }
        let waiting = self.batches.iter().filter(|it| it.1.is_published());
        for id in Vec::from_iter(waiting.map(|it| *it.0)) {
            self.conclude(id, &mut saved);
        }
        self.requeue_out_of_reach(page, day);
        for Offered { column, .. } in
            Vec::from_iter(self.offered.extract_if(.., |it| it.round <= round))
        {
            let is_published = is_published(&column.bytes);
            let is_of_alert = column.pieces.iter().any(|it| it.batch.0.0.is_of_alert());
            self.alert_columns += u64::from(is_published && is_of_alert);
            for piece in column.pieces {
                // Readers try only the keys of the page's day.
                match is_published && (piece.day == day || !piece.has_records) {
                    true => self.count(piece, page, &mut saved),
                    false => self.doubt(&piece),
                }
            }
        }
        self.requeue_out_of_reach(page + 1, day);
        self.tidy();
        saved
    }

    /// A page has something in her columns that she did not offer for it. That can mislead a reader on her
    /// way back, or push out a run that waits for its rest. So each run of several columns that is out begins again.
    pub fn handle_fakes(&mut self) {
        let offered = self.offered.iter().flat_map(|it| &it.column.pieces);
        let saved = (self.batches.values()).filter_map(|it| Some(&it.saved.as_ref()?.0));
        let begun = offered.chain(saved).filter(|it| !it.is_last());
        let begun = BTreeSet::from_iter(begun.map(|it| it.batch));
        begun.into_iter().rev().for_each(|it| self.requeue(it));
        self.tidy();
    }

    /// Call it before settling the next page, if these pages' receipts were missed. They may have had fakes.
    ///
    /// A run that those could hide goes on, and saves nobody until the pages are [checked](Self::handle_checked).
    pub fn handle_gap(&mut self, missed: Range<u64>) {
        // A reader lets a run wait for its rest only once, so fakes also hide it by pushing out an early copy.
        let offered = self.offered.iter().flat_map(|it| &it.column.pieces);
        let copied = offered.filter(|it| it.cursor.as_ref().is_some_and(Cursor::has_rest));
        let saved = (self.batches.values()).filter_map(|it| Some(&it.saved.as_ref()?.0));
        let exposed = BTreeSet::from_iter(copied.chain(saved).map(|it| it.batch));
        for id in exposed {
            if let Some(batch) = self.batches.get_mut(&id).filter(|it| !it.is_published()) {
                batch.unchecked.get_or_insert(missed.clone()).end = missed.end;
            }
        }
    }

    /// Call it before settling `page`. The pages in both ranges had no fakes. Those before `all` will never
    /// be checked, and those before `recent` may take as long to check as the agent was away for.
    ///
    /// A run that spans one of those still goes on, or an agent that is often away would never finish one.
    /// But it is then [repeated](Role::Repeat), which is quicker than a long wait. A repeat gains nothing by
    /// going on, unless it has a rest: no try at that may ever fit between two absences, so it waits.
    pub fn handle_checked(&mut self, [all, recent]: [&Range<u64>; 2], page: u64) {
        let mut repeats = Vec::new();
        for (id, batch) in &mut self.batches {
            let waits = batch.unchecked.as_ref().is_some_and(|it| {
                it.start < recent.start
                    && batch.has_reached_rest()
                    && (id.0.0 == Role::Repeat || page <= it.end + LOOKBACK_PAGES)
            });
            let checked = if waits { all } else { recent };
            let is_given_up = |it: &mut Range<u64>| it.start < checked.start;
            if batch.unchecked.take_if(is_given_up).is_some() {
                batch.spans_gap = true;
                repeats.extend((id.0.0 == Role::Repeat).then_some(*id));
            }
            batch.unchecked.take_if(|it| it.end <= checked.end);
        }
        repeats.into_iter().for_each(|id| self.give_way(id, page));
    }

    /// For a simulator that plays the relays too: up to so many columns for `page`, and what they save.
    pub fn write_page(
        &mut self,
        lanes: usize,
        page: u64,
        time_ms: u64,
        rng: &mut impl CryptoRng,
    ) -> (Vec<Vec<u8>>, Vec<(AlertId, u64)>) {
        let turn = Turn {
            lanes,
            start_ms: time_ms,
            now_ms: time_ms,
        };
        self.fill(turn, rng);
        let (ids, columns): (Vec<_>, _) =
            self.ready(turn).map(|(id, it)| (id, it.to_vec())).unzip();
        self.offered(ids, page, u64::MAX);
        (columns, self.settle(page, page, time_ms, |_| true))
    }

    /// Gives up the offers that a wrong clock made in rounds after `last`, which no receipt will reach for as long as it was wrong by.
    pub fn discard_offers_after(&mut self, last: u64) {
        self.discard_offers(|round| round > last);
    }

    /// The clock has jumped so far. This process may have been resumed from a snapshot, and have offered its
    /// ready columns in another life. Runs go on under [nonces](super::nonces) which that life cannot have had.
    pub fn handle_jump(&mut self, jump_ms: u64) {
        for id in Vec::from_iter(self.batches.keys().rev().copied()) {
            let mut offered = self.offered.iter().flat_map(|it| &it.column.pieces);
            let goes_on = Nonces::outlast(jump_ms)
                || self.batches[&id].has_reached_rest()
                || self.batches[&id].is_published()
                || offered.any(|it| it.batch == id && it.is_last());
            if !goes_on {
                // The next try may have no longer, so its proof must come sooner.
                if let Some((last, page)) = &self.batches[&id].saved {
                    let (columns, page) =
                        (last.sent_bytes / self.layout.payload_bytes() / 2, *page);
                    self.job_mut(id.0).handle_given_up(columns, page);
                }
                self.requeue(id);
            }
        }
        let ready = std::mem::take(&mut self.ready);
        ready
            .iter()
            .flat_map(|it| &it.pieces)
            .for_each(|it| self.doubt(it));
        self.aside.extend(ready);
    }

    pub fn next_overdue_ms(&self, now_ms: u64) -> Option<u64> {
        self.offered
            .iter()
            .map(|it| it.overdue_ms)
            .filter(|it| *it > now_ms)
            .min()
    }

    /// The alerts, keys and marks in the offers that have no receipt, with their rounds. Some may repeat.
    pub fn unanswered(&self) -> impl Iterator<Item = (AlertId, u64)> {
        (self.offered.iter()).flat_map(|it| self.alerts_of(&it.column).map(|id| (id, it.round)))
    }

    /// Those that have a part in a column that is ready or unanswered.
    pub fn alerts_in(&self, id: ColumnId) -> impl Iterator<Item = AlertId> {
        self.columns()
            .filter(move |it| it.id == id)
            .flat_map(|it| self.alerts_of(it))
    }

    /// The tokens of those whom the columns could show an alert to: all columns, or only those that relays may have.
    pub fn could_show(&self, only_offered: bool) -> impl Iterator<Item = u64> {
        let count = if only_offered {
            self.offered.len()
        } else {
            usize::MAX
        };
        let pieces = self.columns().take(count).flat_map(|it| &it.pieces);
        let batches = BTreeSet::from_iter(pieces.filter(|it| it.could_show()).map(|it| it.batch));
        batches
            .into_iter()
            .filter_map(|it| self.batches.get(&it))
            .flat_map(|it| it.tokens())
    }

    /// The tokens of those who, since the last call, may have been shown their alert, or may yet be by a
    /// column that was missed. [`settle`](Self::settle) may have reported some of them since.
    pub fn take_unsure(&mut self) -> Vec<u64> {
        std::mem::take(&mut self.unsure)
    }

    /// How many columns with a part of an alert the receipts have shown in pages, since the last call.
    pub fn take_alert_columns(&mut self) -> u64 {
        std::mem::take(&mut self.alert_columns)
    }

    fn alerts_of(&self, column: &Column) -> impl Iterator<Item = AlertId> {
        let open = column
            .pieces
            .iter()
            .filter(|it| self.batches.contains_key(&it.batch));
        open.map(|it| self.jobs[&it.batch.0].id)
    }

    fn discard_offers(&mut self, is_chosen: impl Fn(u64) -> bool) {
        let chosen = Vec::from_iter(self.offered.extract_if(.., |it| is_chosen(it.round)));
        if !chosen.is_empty() {
            chosen
                .iter()
                .flat_map(|it| &it.column.pieces)
                .for_each(|it| self.doubt(it));
            self.tidy();
        }
    }

    /// `page` has the piece.
    fn count(&mut self, piece: Piece, page: u64, saved: &mut Vec<(AlertId, u64)>) {
        let Some(batch) = self.batches.get(&piece.batch) else {
            return;
        };
        let before = batch.saved.as_ref();
        if piece.after != before.map(|it| it.0.column) {
            return self.doubt(&piece);
        }
        let (id, first_page) = (piece.batch, before.map_or(page, |it| it.1));
        let ends = piece.is_last() && !self.jobs[&id.0].is_void;
        if !ends || batch.spans_gap || batch.unchecked.is_some() {
            self.doubt(&piece);
        }
        let columns = piece.sent_bytes.div_ceil(self.layout.payload_bytes());
        (self.batches.entry(id)).and_modify(|it| it.saved = Some((piece, first_page)));
        if ends {
            self.job_mut(id.0).handle_saved(columns, page);
            self.conclude(id, saved);
        }
    }

    /// Saves or repeats a run that pages have all of, unless it must wait for receipts.
    fn conclude(&mut self, id: BatchId, saved: &mut Vec<(AlertId, u64)>) {
        let (job, batch) = (&self.jobs[&id.0], &self.batches[&id]);
        if batch.spans_gap {
            self.repeat(id);
        } else if batch.unchecked.is_none() && !job.is_void {
            saved.extend(batch.tokens().map(|token| (job.id, token)));
            self.batches.remove(&id);
        }
    }

    /// Ends the batch, and queues its recipients behind every other alert.
    fn repeat(&mut self, id: BatchId) {
        let job = &self.jobs[&id.0];
        // Keys and marks take one column, and so span no gap.
        if let Some(batch) = self.batches.remove(&id)
            && let Cargo::Alert(alert) = job.cargo.clone()
            && !job.is_cancelled
        {
            let again = self.job(&alert, Role::Repeat, Priority::Bulk);
            again.queue.extend(batch.recipients);
        }
    }

    /// A repeat may never fit between two gaps. So its job begins again behind the others, in shorter runs.
    fn give_way(&mut self, id: BatchId, page: u64) {
        let sent_bytes = (self.batches[&id].saved.as_ref()).map_or(0, |it| it.0.sent_bytes);
        let columns = sent_bytes / self.layout.payload_bytes() / 2;
        self.requeue(id);
        let job = self.job_mut(id.0);
        let (alert, cargo, queue) = (job.id, job.cargo.clone(), std::mem::take(&mut job.queue));
        let last = self.new_job(alert, cargo, Role::Repeat, Priority::Bulk);
        last.queue = queue;
        last.handle_given_up(columns, page);
    }

    /// A page may have the piece, now or later, and it saves nobody.
    fn doubt(&mut self, piece: &Piece) {
        let batch = self
            .batches
            .get(&piece.batch)
            .filter(|_| piece.could_show());
        self.unsure
            .extend(batch.into_iter().flat_map(|it| it.tokens()));
    }

    /// Ends the runs that readers would no longer finish in this page.
    fn requeue_out_of_reach(&mut self, page: u64, day: Day) {
        let late = self.batches.iter().rev().filter_map(|(id, batch)| {
            let (last, first_page) = batch.saved.as_ref()?;
            match last.cursor.as_ref().is_none_or(Cursor::is_proved) {
                _ if day > last.day.last_of_wait() => Some((*id, batch.columns)),
                false if page > first_page + LOOKBACK_PAGES => {
                    Some((*id, last.sent_bytes / self.layout.payload_bytes() / 2))
                }
                _ => None,
            }
        });
        for (id, columns) in Vec::from_iter(late) {
            self.job_mut(id.0).handle_given_up(columns, page);
            self.requeue(id);
        }
    }

    /// Gives the batch's recipients back to their job. Its columns count for nothing from now on.
    pub(super) fn requeue(&mut self, id: BatchId) {
        let Some(batch) = self.batches.remove(&id) else {
            return;
        };
        if self
            .columns()
            .flat_map(|it| &it.pieces)
            .any(|it| it.batch == id && it.could_show())
        {
            self.unsure.extend(batch.tokens());
        }
        let job = self.job_mut(id.0);
        if !job.is_cancelled {
            batch
                .recipients
                .into_iter()
                .rev()
                .for_each(|it| job.queue.push_front(it));
        }
    }
}
