//! How much fits in a column, and how many columns an alert takes.

use crate::columns::LOOKBACK_PAGES;
use crate::layout::Layout;
use crate::old::bundle;
use crate::old::layout::{RECORD_BYTES, SALT_BYTES, SLOT_BYTES};
use crate::old::segment::{Commitment, MAX_DATA_BYTES, Shape};
use crate::old::unvouched::VOUCHER_PAGES;
use crate::spacing::{LOADS_PER_REPEAT, Spacing};

/// The slots that a segment's marker and header take.
const FINDABLE_SLOTS: usize = 2;

/// With more bundles than this to come, the head goes before them, so that a long list starts to
/// arrive in its first round.
const BUNDLES_BEFORE_HEAD: usize = 3;

/// What is still free in a column that is being planned.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Room {
    bytes: usize,
    slots: usize,
    has_findable: bool,
    /// What the next signed segment saves by leading.
    lead_bytes: usize,
}

impl Room {
    pub const NONE: Self = Self {
        bytes: 0,
        slots: 0,
        has_findable: true,
        lead_bytes: 0,
    };

    pub fn new(layout: Layout) -> Self {
        Self {
            bytes: layout.column_bytes - SALT_BYTES,
            slots: layout.slots(),
            has_findable: false,
            lead_bytes: usize::from(layout.has_leading_segment())
                * (RECORD_BYTES - size_of::<Commitment>()),
        }
    }

    /// What is left if the next segment is to be the one that a digest shows.
    pub fn findable(self) -> Option<Self> {
        (!self.has_findable).then_some(Self {
            slots: self.slots.checked_sub(FINDABLE_SLOTS)?,
            has_findable: true,
            ..self
        })
    }

    /// How many records a segment of this shape can have.
    pub fn records(self, shape: Shape) -> usize {
        let each = SLOT_BYTES + RECORD_BYTES + shape.field_bytes;
        let bytes = (self.bytes + self.lead_bytes).saturating_sub(shape.bytes(0));
        match shape.data_bytes <= MAX_DATA_BYTES {
            true => self.slots.min(bytes / each),
            false => 0,
        }
    }

    /// The most data that a tail can have.
    pub fn tail_bytes(self) -> usize {
        let bytes = self.bytes.saturating_sub(Shape::tail(1).bytes(0) - 1);
        bytes.min(MAX_DATA_BYTES)
    }

    pub fn after(self, shape: Shape, records: usize) -> Self {
        let saved = if records > 0 { self.lead_bytes } else { 0 };
        Self {
            bytes: self.bytes + saved
                - shape.bytes(records)
                - records * (SLOT_BYTES + RECORD_BYTES),
            lead_bytes: self.lead_bytes - saved,
            slots: self.slots - records,
            ..self
        }
    }
}

/// The lengths of the tails that a message is cut into, from its end, so that the rest fits in a
/// head with one record. If `gap_bytes` is not zero, that is the first.
pub(crate) fn cuts(whole: Shape, gap_bytes: usize, layout: Layout) -> Vec<usize> {
    let empty = Room::new(layout);
    let (mut cuts, mut head) = (Vec::new(), whole);
    let mut next_bytes = Some(gap_bytes).filter(|bytes| *bytes > 0);
    while head.data_bytes > 0 && (next_bytes.is_some() || empty.records(head) == 0) {
        let bytes = next_bytes.take().unwrap_or(empty.tail_bytes());
        cuts.push(bytes.min(head.data_bytes));
        head = Shape {
            data_bytes: head.data_bytes.saturating_sub(bytes),
            linked: true,
            // A cohort may be pushed after the cut.
            extra: true,
            ..head
        };
    }
    cuts
}

/// How one alert's records are shared out between signed segments and bundles.
#[derive(Clone, Copy)]
pub(crate) struct Packing {
    layout: Layout,
    field_bytes: usize,
    has_bundles: bool,
    pub spacing: Spacing,
}

impl Packing {
    pub fn new(layout: Layout, field_bytes: usize, may_bundle: bool) -> Self {
        Self {
            layout,
            field_bytes,
            has_bundles: may_bundle && layout.has_bundles(),
            spacing: Spacing::NONE,
        }
    }

    pub fn spaced(self, spacing: Spacing) -> Self {
        Self { spacing, ..self }
    }

    /// A segment with vouchers has no fields, so a merged text has all its records in bundles.
    pub fn bundles_all(self) -> bool {
        self.has_bundles && self.field_bytes > 0
    }

    /// The shape of a segment with this much of the message, and no link.
    pub fn whole(self, data_bytes: usize) -> Shape {
        match self.bundles_all() {
            true => Shape {
                extra: true,
                ..Shape::whole(data_bytes, 0)
            },
            false => Shape::whole(data_bytes, self.field_bytes),
        }
    }

    /// The records in a full bundle.
    pub fn bundled(self) -> usize {
        bundle::capacity(self.layout, self.field_bytes)
    }

    /// The records in a full follower.
    pub fn followers(self) -> usize {
        Room::new(self.layout).records(self.whole(0).follower())
    }

    /// The vouchers that a segment of this shape can have.
    pub fn vouchers(self, shape: Shape) -> usize {
        Room::new(self.layout).records(Shape {
            extra: true,
            ..shape
        })
    }

    /// Whether the next column is a bundle, when the next signed segment has room for `next` records
    /// and `shared` of those are waiting. It is unless one more follower would finish the job, or
    /// the segment would come too long after the first bundle, or after the head if it `has_head`.
    pub fn wants_bundle(self, next: usize, has_head: bool, shared: usize, own: usize) -> bool {
        let further = self.followers() * usize::from(self.can_share_head());
        let pays = self.bundles_all() || shared + own > next + further;
        let reach = match has_head {
            true => self.spacing.reach,
            false => self.spacing.reach * (VOUCHER_PAGES / LOOKBACK_PAGES) as usize,
        };
        let is_in_time = shared == 0 || shared + 1 < reach;
        self.has_bundles && own > 0 && shared < next && pays && is_in_time
    }

    /// Whether her next column is sure to land within reach of a head.
    pub fn can_share_head(self) -> bool {
        self.spacing.reach > 0
    }

    /// Whether the head goes now, whatever [`wants_bundle`](Self::wants_bundle) says.
    pub fn opens_with_head(self, shared: usize, own: usize) -> bool {
        let is_long =
            own + shared * self.bundled() > BUNDLES_BEFORE_HEAD * self.bundled() + self.followers();
        // A merged text's head has only vouchers, so it waits for the first.
        shared == usize::from(self.bundles_all()) && is_long && self.can_share_head()
    }

    /// The columns that a message and its records take when they share none with another alert.
    pub fn columns(self, whole: Shape, shared: usize, own: usize) -> usize {
        if shared + own == 0 {
            return 0;
        }
        let (cuts, head) = self.cut(whole);
        let empty = Room::new(self.layout);
        let last_tail = cuts.last().map(|&bytes| Shape::tail(bytes));
        // A head that others link to gives up two slots for its marker and header.
        let linked = empty.findable().map_or(0, |room| room.records(head));
        match (head.data_bytes, last_tail, empty.findable()) {
            (0, Some(tail), Some(room)) => {
                let beside = room.after(tail, 0).records(head).min(shared + own);
                let (shared, own) = self.without(beside, shared, own);
                cuts.len() + self.further_columns(self.followers(), shared, own)
            }
            _ if !self.bundles_all() && self.opens_with_head(shared, own) => {
                let own = own.saturating_sub(linked);
                cuts.len() + 1 + self.further_columns(self.followers(), 0, own)
            }
            _ => cuts.len() + self.columns_from(empty.records(head), linked, shared, own),
        }
    }

    /// The columns that her spacing adds, at most, to so many of `records`, while no round is lost.
    /// Those may include some that follow a cohort's.
    pub fn repeats(self, tails: usize, head: Shape, records: usize, has_following: bool) -> usize {
        let (spacing, later) = (self.spacing, records.saturating_sub(1));
        if !spacing.is_wide(tails) {
            let each = spacing.near.max(LOADS_PER_REPEAT * (tails + 1) - tails);
            let misses = tails == 0 && (1..later).contains(&spacing.near);
            return later / each * (tails + 1) + usize::from(misses);
        }
        let follows_text = has_following && !spacing.is_exceeded(tails);
        let furthest = later + tails * usize::from(follows_text);
        let heads = match head.data_bytes > 0 && (1..furthest).contains(&spacing.reach) {
            true => later.div_ceil(spacing.reach.max(2) + self.vouchers(head)),
            false => 0,
        };
        let passes = (later + heads) / (LOADS_PER_REPEAT * tails).max(1);
        let is_late = follows_text && furthest + heads > spacing.reach;
        heads + tails * (passes + usize::from(is_late))
    }

    /// As [`columns`](Self::columns), with the [`repeats`](Self::repeats).
    pub fn spaced_columns(self, whole: Shape, shared: usize, own: usize, follow: bool) -> usize {
        let (mut once, (tails, head)) = (self.columns(whole, shared, own), self.cut(whole));
        if follow {
            // The head waits for no bundle.
            let rest = (shared + own).saturating_sub(self.vouchers(head));
            once = once.max(tails.len() + 1 + self.further_columns(self.followers(), 0, rest));
        }
        once + self.repeats(tails.len(), head, once.saturating_sub(tails.len()), follow)
    }

    /// How many segments of this shape, with so many records each, share a column.
    pub fn sharing(self, shape: Shape, records: usize) -> usize {
        let add = |it: &Room| (it.records(shape) >= records).then(|| it.after(shape, records));
        std::iter::successors(add(&Room::new(self.layout)), add).count()
    }

    /// The lengths of a message's tails, and the shape of its head.
    fn cut(self, whole: Shape) -> (Vec<usize>, Shape) {
        let cuts = cuts(whole, 0, self.layout);
        let head = Shape {
            data_bytes: whole.data_bytes - cuts.iter().sum::<usize>(),
            linked: !cuts.is_empty(),
            ..whole
        };
        (cuts, head)
    }

    /// The columns that records take, if the first signed segment has room for `next`.
    pub fn further_columns(self, next: usize, shared: usize, own: usize) -> usize {
        self.columns_from(next, next, shared, own)
    }

    /// The same, if it has room for only `linked` unless it takes all that are left.
    fn columns_from(
        self,
        mut next: usize,
        mut linked: usize,
        mut shared: usize,
        mut own: usize,
    ) -> usize {
        let mut columns = 0;
        while shared + own > 0 {
            columns += 1;
            if self.wants_bundle(next, false, shared, own) {
                (shared, own) = (shared + 1, own.saturating_sub(self.bundled().max(1)));
            } else {
                let records = if shared + own > next { linked } else { next };
                (shared, own) = self.without(records, shared, own);
                if self.can_share_head() {
                    next = self.followers();
                }
                next = next.max(1);
                linked = next;
            }
        }
        columns
    }

    /// What is left after a signed segment with room for `records`.
    fn without(self, records: usize, shared: usize, own: usize) -> (usize, usize) {
        let spare = if self.bundles_all() {
            0
        } else {
            records.saturating_sub(shared)
        };
        (shared.saturating_sub(records), own.saturating_sub(spare))
    }
}
