//! What a writer has to send: a *job* for each text, and a *batch* for the recipients of each run.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::ops::Range;

use ed25519_dalek::VerifyingKey;
use rand::CryptoRng;
use rand::seq::SliceRandom;

use super::ColumnId;
use super::nonces::Nonces;
use crate::pair::{Day, DayKey, Ratchet};
use crate::stream::column::Digest;
use crate::stream::seal::Cursor;
use crate::stream::shape::{MAX_COLUMNS, MAX_PSEUDONYMS, MAX_RECORDS, Shape};
use crate::{
    Alert, AlertId, COHORT_MEMBERS, CohortKey, LOOKBACK_PAGES, Layout, Mark, Place, Priority, Role,
    Spacing,
};

/// Jobs go by role, by priority, by place, and then in order of arrival.
pub(super) type Order = (Role, Priority, (Place, u32));
pub(super) type BatchId = (Order, u64);

pub(super) struct Job {
    pub id: AlertId,
    pub cargo: Cargo,
    /// Those who are in no batch.
    pub queue: VecDeque<Recipient>,
    /// Once a run has outlasted the look-back or the time between two gaps, about the columns that the job gets in half of that.
    most_columns: usize,
    /// The page in which its last run was saved or given up.
    last_page: u64,
    /// Once a run has been [stopped](super::withdraw), the most recipients of the next.
    most_records: Option<usize>,
    pub is_cancelled: bool,
    /// Its columns save nobody.
    pub is_void: bool,
}

#[derive(Clone)]
pub(super) enum Cargo {
    Alert(Alert),
    /// With the position of the first member.
    Key(CohortKey, u8),
    Mark(Mark),
}

pub(super) struct Recipient {
    pub token: u64,
    pub to: To,
    pub fields: Box<[u8]>,
}

pub(super) enum To {
    Member(Ratchet),
    /// With the count of its members.
    Cohort(CohortKey, usize),
    /// A mark has no records.
    Channel,
}

pub(super) struct Batch {
    /// Cohorts first.
    pub recipients: Vec<Recipient>,
    /// The most that its run may take up to the end of the proof.
    pub columns: usize,
    /// The last of the pieces that pages have in order, and the page of the first.
    pub saved: Option<(Piece, u64)>,
    /// The pages that its run spans and whose receipts are still being fetched lie within these.
    pub unchecked: Option<Range<u64>>,
    /// A page whose receipt was given up may hide its run.
    pub spans_gap: bool,
    pub nonces: Nonces,
}

/// What one column has of a batch. A batch's pieces form a tree, since each may be written several times.
#[derive(Clone)]
pub(super) struct Piece {
    pub batch: BatchId,
    pub column: ColumnId,
    pub digest: Digest,
    /// The column of the piece before it.
    pub after: Option<ColumnId>,
    /// That of the keys of its run's records.
    pub day: Day,
    pub has_records: bool,
    /// The payload that it and those before it take.
    pub sent_bytes: usize,
    /// `None` for a mark.
    pub cursor: Option<Cursor>,
}

impl Job {
    pub fn new(id: AlertId, cargo: Cargo) -> Self {
        Self {
            id,
            cargo,
            queue: VecDeque::new(),
            most_columns: MAX_COLUMNS,
            last_page: 0,
            most_records: None,
            is_cancelled: false,
            is_void: false,
        }
    }

    pub fn takes(&self, alert: &Alert) -> bool {
        !self.is_cancelled
            && matches!(&self.cargo, Cargo::Alert(own) if own.address() == alert.address())
    }

    /// As [`Batch::columns`], for its next batch.
    pub fn columns(&self, spacing: Spacing, layout: Layout) -> usize {
        self.most_columns
            .min(spacing.run_columns(self.cargo.shape(1), layout))
    }

    pub fn handle_given_up(&mut self, most_columns: usize, page: u64) {
        (self.most_columns, self.last_page) = (most_columns.max(1), page);
    }

    /// One change alone is not worth a second copy of the text.
    pub fn handle_stopped(&mut self, records: usize) {
        self.most_records = Some(
            self.most_records
                .map_or(MAX_RECORDS, |_| records.div_ceil(3)),
        );
    }

    /// Each run repeats the text, so they grow again once whatever held the job up has passed.
    pub fn handle_saved(&mut self, columns: usize, page: u64) {
        let pages = page.saturating_sub(std::mem::replace(&mut self.last_page, page));
        let at_this_rate = columns as u64 * LOOKBACK_PAGES / 2 / pages.max(1);
        self.most_columns = self.most_columns.max(at_this_rate as usize);
        self.most_records = self.most_records.map(|it| MAX_RECORDS.min(2 * it));
    }

    /// Takes as many from the queue as fit a run. Each sees her place in it, which must not tell her who else is there.
    ///
    /// If the run would start at `spare_from`, and nothing else wants the room in its last column, it may be [cut early](Shape::first_of_two).
    pub fn cut(
        &mut self,
        (columns, spare_from): (usize, Option<usize>),
        layout: Layout,
        rng: &mut impl CryptoRng,
    ) -> Batch {
        let mut pseudonyms = 0;
        let is_provable = |it: &&Recipient| {
            pseudonyms += if it.is_cohort() { COHORT_MEMBERS } else { 1 };
            pseudonyms <= MAX_PSEUDONYMS
        };
        let next = (self.queue.iter()).take(self.most_records.unwrap_or(usize::MAX));
        let all = self.cargo.shape(next.take_while(is_provable).count());
        let mut count = all.most_records(columns, layout).max(1);
        if let Some(cell) = spare_from
            && count == self.queue.len()
            && all.columns(cell, layout) <= columns
            && !self.queue.iter().any(Recipient::is_cohort)
        {
            count = all.first_of_two(cell, layout);
            if count < self.queue.len() {
                self.queue.make_contiguous().shuffle(rng);
            }
        }
        let mut recipients = Vec::from_iter(self.queue.drain(..count));
        if matches!(self.cargo, Cargo::Alert(_)) {
            recipients.shuffle(rng);
        }
        recipients.sort_by_key(|it| !it.is_cohort());
        self.queue.shrink_to(2 * self.queue.len());
        Batch {
            recipients,
            columns,
            saved: None,
            unchecked: None,
            spans_gap: false,
            nonces: Nonces::default(),
        }
    }
}

impl Cargo {
    pub fn message(&self, day: Day) -> Cow<'_, [u8]> {
        match self {
            Self::Alert(alert) => alert.message().into(),
            Self::Key(key, position) => key.message(day, *position).into(),
            Self::Mark(_) => Cow::default(),
        }
    }

    /// That of one run with all of it.
    pub fn shape(&self, records: usize) -> Shape {
        match self {
            Self::Alert(alert) => alert.shape(records),
            _ => Shape::whole(records, 0, self.message(Day(0)).len()),
        }
    }

    pub fn stream_bytes(&self, records: usize, columns: usize, layout: Layout) -> usize {
        match self {
            Self::Alert(alert) => alert.shape(records).stream_bytes(columns, layout),
            _ => records.min(1) * layout.payload_bytes(),
        }
    }
}

impl Recipient {
    pub fn new(token: u64, to: To) -> Self {
        let fields = Box::default();
        Self { token, to, fields }
    }

    pub fn is_cohort(&self) -> bool {
        matches!(self.to, To::Cohort(..))
    }

    pub fn cohort_members(&self) -> usize {
        match self.to {
            To::Cohort(_, members) => members,
            _ => 0,
        }
    }

    pub fn key(&self, day: Day, device: &VerifyingKey) -> DayKey {
        match &self.to {
            To::Member(ratchet) => ratchet.key(day),
            To::Cohort(key, _) => key.day_key(day, device),
            To::Channel => unreachable!("a mark is no run"),
        }
    }
}

impl Batch {
    /// Whether pages have all of its run.
    pub fn is_published(&self) -> bool {
        self.saved.as_ref().is_some_and(|it| it.0.is_last())
    }

    /// In rising order.
    pub fn tokens(&self) -> impl Iterator<Item = u64> {
        let mut tokens = Vec::from_iter(self.recipients.iter().map(|it| it.token));
        tokens.sort_unstable();
        tokens.into_iter()
    }

    /// Whether pages have its proof, and it has a rest. Readers then wait for a day or more.
    pub fn has_reached_rest(&self) -> bool {
        let cursor = self.saved.as_ref().and_then(|it| it.0.cursor.as_ref());
        cursor.is_some_and(|it| it.is_proved() && it.has_rest())
    }
}

impl Piece {
    pub fn is_last(&self) -> bool {
        self.cursor.as_ref().is_none_or(Cursor::is_finished)
    }

    /// Whether someone may see the alert once it is published. Whoever knows the text can add a rest.
    pub fn could_show(&self) -> bool {
        self.batch.0.0.is_of_alert() && self.cursor.as_ref().is_some_and(Cursor::is_proved)
    }
}
