//! Which columns the next offer has, and their sealing.

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::CryptoRng;
use sha2::Digest;

use super::job::{BatchId, Cargo, Order, Piece};
use super::{Column, ColumnId, Turn, Writer};
use crate::pair::Day;
use crate::stream::column::{self, CELL_BYTES, SALT_BYTES, prefix};
use crate::stream::proof::Commitment;
use crate::stream::seal::{Cursor, Draft};
use crate::stream::shape::Shape;
use crate::symmetric::{Secret, hash, hasher, mask};
use crate::{Priority, Role};

/// Stands for the batch that a job will cut next.
const UNCUT: u64 = u64::MAX;

/// For each batch that has begun, the piece that its next follows.
type Heads<'a> = BTreeMap<BatchId, &'a Piece>;

/// A piece that is about to be sealed.
struct Planned {
    batch: BatchId,
    cell: usize,
    end: usize,
    step: Step,
}

enum Step {
    Start(Shape),
    GoOn(Box<Piece>),
}

impl Writer {
    /// What to offer, in this order. Any number of the first may go.
    pub fn ready(&self, turn: Turn) -> impl Iterator<Item = (ColumnId, &Bytes)> {
        self.ready[..self.heads(turn).1]
            .iter()
            .map(|it| (it.id, &it.bytes))
    }

    /// How pressing a [`fill`](Self::fill) is, if it has anything to do.
    pub fn need(&self, turn: Turn) -> Option<Priority> {
        let (heads, current) = self.heads(turn);
        let is_wanted = |next: &BatchId| {
            current < turn.lanes || self.first_to_give_way(current, *next).is_some()
        };
        match self.unsent(&heads).next().filter(is_wanted) {
            Some(((Role::Mark | Role::Show, priority, _), _)) => Some(priority),
            Some(_) => Some(Priority::Bulk),
            None => {
                (current < self.ready.len() || !self.aside.is_empty()).then_some(Priority::Bulk)
            }
        }
    }

    /// Seals what the next offer lacks. Ready columns that it replaces may still be reported as
    /// [`offered`](Self::offered), until the next call.
    pub fn fill(&mut self, turn: Turn, rng: &mut impl CryptoRng) {
        self.aside.clear();
        let (heads, day) = (self.heads(turn).0, Day::at(turn.start_ms));
        let is_stuck = |it: &&Piece| {
            (it.day != day && it.cursor.as_ref().is_some_and(Cursor::has_records_left))
                || self.batches[&it.batch].nonces.are_spent()
        };
        for id in Vec::from_iter(
            heads
                .into_values()
                .rev()
                .filter(is_stuck)
                .map(|it| it.batch),
        ) {
            self.requeue(id);
        }
        let (heads, current) = self.heads(turn);
        let gives_way =
            (self.unsent(&heads).next()).and_then(|it| self.first_to_give_way(current, it));
        self.aside = self.ready.split_off(gives_way.unwrap_or(current));
        while self.ready.len() < turn.lanes
            && let Some((planned, has_room)) = self.plan(turn, rng)
        {
            let column = self.seal(planned, has_room, turn, rng);
            self.ready.push(column);
        }
        self.tidy();
    }

    /// As far as pages have them, or offers that are not overdue at `now_ms`. A lost round leaves no
    /// receipt, so a batch goes back to its first piece that is overdue.
    pub(super) fn offered_heads(&self, now_ms: u64) -> Heads<'_> {
        let saved = (self.batches.iter()).filter_map(|(id, it)| Some((*id, &it.saved.as_ref()?.0)));
        let mut heads = Heads::from_iter(saved);
        let awaited = self.offered.iter().filter(|it| now_ms < it.overdue_ms);
        for piece in awaited.flat_map(|it| &it.column.pieces) {
            if self.is_next(&heads, piece) {
                heads.insert(piece.batch, piece);
            }
        }
        heads
    }

    /// With the ready columns, as far as they can still go, and the count of those.
    fn heads(&self, turn: Turn) -> (Heads<'_>, usize) {
        let (mut heads, mut current) = (self.offered_heads(turn.now_ms), 0);
        for column in self.ready.iter().take(turn.lanes) {
            let is_wanted =
                |it: &Piece| self.is_next(&heads, it) && !self.jobs[&it.batch.0].is_cancelled;
            if column.day != Day::at(turn.start_ms) || !column.pieces.iter().all(is_wanted) {
                break;
            }
            heads.extend(column.pieces.iter().map(|it| (it.batch, it)));
            current += 1;
        }
        (heads, current)
    }

    fn is_next(&self, heads: &Heads, piece: &Piece) -> bool {
        self.batches.contains_key(&piece.batch)
            && piece.after == heads.get(&piece.batch).map(|it| it.column)
    }

    /// The batches that have more to send, in the order in which they go.
    fn unsent(&self, heads: &Heads) -> impl Iterator<Item = BatchId> {
        let jobs = self.jobs.iter().filter(|it| !it.1.is_cancelled);
        let all = jobs.flat_map(|(order, job)| {
            let uncut = job.queue.front().map(|_| (*order, UNCUT));
            self.batches_of(*order).map(|it| *it.0).chain(uncut)
        });
        all.filter(|id| !heads.get(id).is_some_and(|it| it.is_last()))
    }

    /// The first of so many ready columns that `next` should go before, or in.
    fn first_to_give_way(&self, current: usize, next: BatchId) -> Option<usize> {
        let ready = &self.ready[..current];
        let last = |it: &Column| it.pieces[it.pieces.len() - 1].batch;
        let mut first = ready.iter().take_while(|it| last(it) <= next).count();
        if (ready[..first].last()).is_some_and(|it| it.has_room && may_share(last(it).0, next.0))
            && ready.get(first).is_none_or(|it| next < it.pieces[0].batch)
        {
            first -= 1;
        }
        (first < current).then_some(first)
    }

    /// The pieces of the next column, and whether it [has room](Column::has_room).
    fn plan(&mut self, turn: Turn, rng: &mut impl CryptoRng) -> Option<(Vec<Planned>, bool)> {
        let (mut planned, layout) = (Vec::<Planned>::new(), self.layout);
        let has_room = loop {
            let last = planned.last().map(|it| it.batch);
            let cell = planned.last().map_or(0, |it| it.end.div_ceil(CELL_BYTES));
            if cell >= layout.cells() {
                break false;
            }
            let heads = self.heads(turn).0;
            let next = self.unsent(&heads).find(|it| Some(*it) > last);
            let Some(batch) = next.filter(|next| last.is_none_or(|it| may_share(it.0, next.0)))
            else {
                break true;
            };
            let (end, step) = match heads
                .get(&batch)
                .and_then(|it| Some((*it, it.cursor.as_ref()?)))
            {
                Some(_) if cell > 0 => break false,
                Some((head, cursor)) => (cursor.next_end(layout), Step::GoOn(head.clone().into())),
                None if batch.1 == UNCUT => {
                    // Several columns of one turn come in one page, so nobody would gain.
                    let is_spare = turn.lanes == 1 && self.unsent(&heads).last() == Some(batch);
                    self.cut(batch.0, is_spare.then_some(cell), rng);
                    continue;
                }
                None => match self.shape(batch, cell) {
                    Some(it) => (
                        it.advance(&mut Default::default(), cell, layout).end,
                        Step::Start(it),
                    ),
                    None => break false,
                },
            };
            planned.push(Planned {
                batch,
                cell,
                end,
                step,
            });
        };
        (!planned.is_empty()).then_some((planned, has_room))
    }

    fn cut(&mut self, order: Order, spare_from: Option<usize>, rng: &mut impl CryptoRng) {
        let (columns, layout) = (
            self.jobs[&order].columns(self.spacing, self.layout),
            self.layout,
        );
        let batch = self.job_mut(order).cut((columns, spare_from), layout, rng);
        self.serial += 1;
        self.batches.insert((order, self.serial), batch);
    }

    /// That of the batch's run, if it can start at `cell`. It always can at 0.
    fn shape(&self, id: BatchId, cell: usize) -> Option<Shape> {
        let batch = &self.batches[&id];
        let whole = Shape {
            cohorts: batch.recipients.partition_point(|it| it.is_cohort()),
            ..self.jobs[&id.0].cargo.shape(batch.recipients.len())
        };
        (whole.within(batch.columns, cell, self.layout)).filter(|it| *it == whole || cell == 0)
    }

    fn seal(
        &mut self,
        planned: Vec<Planned>,
        has_room: bool,
        turn: Turn,
        rng: &mut impl CryptoRng,
    ) -> Column {
        self.serial += 1;
        let (id, day, layout) = (ColumnId(self.serial), Day::at(turn.start_ms), self.layout);
        let (bytes, cursors) = match self.jobs[&planned[0].batch.0].cargo {
            Cargo::Mark(mark) => (mark.seal(&self.device, layout, rng), vec![None]),
            _ => self.seal_runs(&planned, turn, rng),
        };
        let digest = column::digest(&bytes);
        let piece = |(it, cursor): (Planned, _)| {
            let before = match it.step {
                Step::Start(_) => None,
                Step::GoOn(head) => Some(head),
            };
            let before = before.as_deref();
            Piece {
                batch: it.batch,
                column: id,
                digest,
                after: before.map(|it| it.column),
                day: before.map_or(day, |it| it.day),
                has_records: before
                    .and_then(|it| it.cursor.as_ref())
                    .is_none_or(Cursor::has_records_left),
                sent_bytes: before.map_or(0, |it| it.sent_bytes) + it.end - it.cell * CELL_BYTES,
                cursor,
            }
        };
        let pieces = planned.into_iter().zip(cursors).map(piece).collect();
        Column {
            id,
            bytes: bytes.into(),
            day,
            pieces,
            has_room,
        }
    }

    fn seal_runs(
        &mut self,
        planned: &[Planned],
        turn: Turn,
        rng: &mut impl CryptoRng,
    ) -> (Vec<u8>, Vec<Option<Cursor>>) {
        let (seed, day) = (self.seed(planned, turn, rng), Day::at(turn.start_ms));
        let mut bytes = vec![0; self.layout.column_bytes];
        mask(&Secret(hash("filler", &[&seed.0])), &[0; 8], &mut bytes);
        let (mut salt, mut commitment) = (prefix(&bytes), None);
        match &planned[0].step {
            Step::Start(shape) if shape.leads(0, self.layout) => {
                salt = commitment
                    .insert(Commitment::new(&self.device, &seed))
                    .salt();
            }
            Step::Start(_) => {}
            Step::GoOn(head) => {
                if let Some((cursor, batch)) =
                    head.cursor.as_ref().zip(self.batches.get_mut(&head.batch))
                {
                    let nonce = || batch.nonces.draw(&self.device, &head.digest, turn.now_ms);
                    salt = cursor.next_salt(&head.digest, salt, nonce);
                }
            }
        }
        let (start, payload) = bytes.split_at_mut(SALT_BYTES);
        start.copy_from_slice(&salt);
        let (device, layout) = (&*self.device, self.layout);
        let mut draft = Draft {
            device,
            layout,
            salt,
            commitment,
            payload,
        };
        let write = |it: &Planned| {
            let recipients = &self.batches[&it.batch].recipients;
            let key = |record: usize| recipients[record].key(day, device.as_ref());
            let mut cursor = match &it.step {
                Step::GoOn(head) => head.cursor.clone()?,
                Step::Start(shape) => {
                    let message = self.jobs[&it.batch.0].cargo.message(day);
                    Cursor::new((&draft, it.cell), (*shape, &message), key, |it| {
                        &recipients[it].fields
                    })
                }
            };
            cursor.write((&mut draft, it.cell), key, rng);
            Some(cursor)
        };
        let cursors = planned.iter().map(write).collect();
        (bytes, cursors)
    }

    /// A key for the column's salt, filler and commitment. It depends on all that the column holds, so that a
    /// generator that repeats itself does not give two different columns the same pads or nonce.
    fn seed(&self, planned: &[Planned], turn: Turn, rng: &mut impl CryptoRng) -> Secret<32> {
        let (random, day) = (Secret::<32>::generate(rng), Day::at(turn.start_ms));
        let numbers =
            [self.serial, turn.start_ms, self.layout.column_bytes as u64].map(u64::to_be_bytes);
        let mut hasher = hasher(
            "seed",
            &[self.device.as_bytes(), &random.0, numbers.as_flattened()],
        );
        for it in planned {
            match &it.step {
                Step::GoOn(head) => hasher.update(head.digest),
                Step::Start(shape) => {
                    hasher.update(shape.encode());
                    let message = self.jobs[&it.batch.0].cargo.message(day);
                    hasher.update(hash::<32>("message", &[&message]));
                    for recipient in &self.batches[&it.batch].recipients {
                        hasher.update(recipient.key(day, self.device.as_ref().as_ref()).0.0);
                        hasher.update(&recipient.fields);
                    }
                }
            }
        }
        Secret(prefix(&hasher.finalize()))
    }
}

/// Where a run starts shows its recipients about how long the one before it was. So what cuts in leaves the rest of its column to its equals.
fn may_share(before: Order, next: Order) -> bool {
    before.0.is_of_alert() && next.0.is_of_alert() && [Priority::Bulk, next.1].contains(&before.1)
}
