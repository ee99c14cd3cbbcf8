//! One alert's way into one bucket: what is still to be offered, and what is wholly saved.
//!
//! The *head* has the start of the message and the first records. Further records link to the head,
//! and it links to the tails, if there are any. A notification is wholly saved when a reader can
//! follow the links from its record to the end. A reader looks for each segment from
//! [`LOOKBACK_PAGES`] before the page on which it learnt the link, until the end of the day after the
//! record's. Whatever is too old for that is sent again. So where her turns are far apart, each segment
//! goes after those that lead to it.
//!
//! Where it saves a column, members' records go in bundles, and signed segments hold the vouchers.

mod bundles;
mod fates;
mod load;
mod span;
mod tails;

use ed25519_dalek::VerifyingKey;
use rand::CryptoRng;

use crate::alert::Alert;
use crate::layout::Layout;
use crate::old::segment::{Name, Shape};
use crate::packed::{PackedId, Role};
use crate::pair::Day;
use crate::room::{self, Packing, Room};
use crate::seal::Plan;
use crate::spacing::{LOADS_PER_REPEAT, Spacing};
use bundles::Bundles;
pub(crate) use fates::Dropped;
use load::Queue::{self, Cohorts, Following, FollowingVouchers, Showing, ShowingVouchers};
pub(crate) use load::{Load, Recipient, SavedAt};
use load::{Queues, Textless};
use tails::Tails;

/// Splitting a message costs 36 bytes, so a gap is left empty unless it can take more than that.
const MIN_SPLIT_BYTES: usize = 48;

const ALL: &[Queue] = &[
    Cohorts,
    ShowingVouchers,
    Showing,
    FollowingVouchers,
    Following,
];
const SHOWING: &[Queue] = &[Cohorts, ShowingVouchers, Showing];
/// Each of these records stands for several members.
const SHARED: &[Queue] = &[Cohorts, ShowingVouchers, FollowingVouchers];

/// The head that new records link to. A new salt gives a head a new name, so it is never sent twice.
struct Head {
    packed: PackedId,
    name: Name,
    saved_at: Option<SavedAt>,
    /// It has a record that someone waits for, and so goes ahead of following records.
    shows: bool,
}

pub(crate) struct Group {
    pub alert: Alert,
    layout: Layout,
    packing: Packing,
    /// This much of the message is in no tail.
    head_bytes: usize,
    head: Option<Head>,
    span: Span,
    tails: Tails,
    queues: Queues,
    bundles: Bundles,
    textless: Vec<Textless>,
    loads_out: usize,
    /// Records that are queued, in a packed column, or saved without their text.
    pub unsaved: usize,
    /// Members who cannot see the alert yet, as far as is known here.
    unshown: usize,
    pub cancelled: bool,
    /// It is cancelled, and what its columns still bring counts as unsure.
    pub is_void: bool,
    /// Some copy may be published with no receipt to say so, and may complete any record that waits.
    has_strays: bool,
    /// The tokens of those who may have been shown the alert, although it is not saved for them.
    pub unsure: Vec<u64>,
}

/// What the rules in `span.rs` remember.
#[derive(Default)]
struct Span {
    /// Saved heads that new records no longer link to. Earlier ones still may.
    retired: Vec<Head>,
    /// Since the text was last sent.
    loads: usize,
    has_repeated_records: bool,
}

impl Group {
    /// An express column always has a spare copy, and each copy of a bundle needs a voucher.
    pub fn new(alert: Alert, layout: Layout, spacing: Spacing, is_express: bool) -> Self {
        Self {
            head_bytes: alert.packed_message(layout).len(),
            packing: Packing::new(layout, alert.field_bytes, !is_express).spaced(spacing),
            alert,
            layout,
            bundles: Bundles::default(),
            head: None,
            span: Span::default(),
            tails: Tails::default(),
            queues: Default::default(),
            textless: Vec::new(),
            loads_out: 0,
            unsaved: 0,
            unshown: 0,
            cancelled: false,
            is_void: false,
            has_strays: false,
            unsure: Vec::new(),
        }
    }

    pub fn set_spacing(&mut self, spacing: Spacing) {
        self.packing = self.packing.spaced(spacing);
    }

    pub fn push(&mut self, recipient: Recipient) {
        self.unsaved += 1;
        self.unshown += recipient.shows();
        self.queues.push(recipient);
    }

    /// That of what it would pack next, if anything.
    pub fn role(&self) -> Option<Role> {
        let has_tail = self.tails.queued().next().is_some();
        if self.cancelled || (self.queued() == 0 && !has_tail) {
            None
        } else if self.queues.count(SHOWING) > 0 || (has_tail && self.unshown > 0) {
            Some(Role::Show)
        } else {
            Some(Role::Follow)
        }
    }

    pub fn is_over(&self) -> bool {
        let all_saved = self.queued() == 0 && self.textless.is_empty();
        self.loads_out == 0 && (self.cancelled || all_saved)
    }

    fn queued(&self) -> usize {
        self.queues.count(ALL)
    }

    pub fn following(&self) -> usize {
        self.queues.count(&[Following])
    }

    /// About how many more columns it takes before everyone who was pushed can see the alert.
    pub fn showing_columns(&self) -> usize {
        let (shared, own) = self.pressing(true);
        let rest = match self.needs_head() {
            true => self.packing.columns(self.head_shape(), shared, own),
            false => self
                .packing
                .further_columns(self.packing.followers(), shared, own),
        };
        rest + self.tails.queued().count() * usize::from(!self.tails_give_way())
    }

    /// About how many more columns are to show the alert, and how many to follow those. A short one
    /// takes only part of a column.
    pub fn columns_left(&self) -> [f32; 2] {
        let (shown, following) = (self.pressing(true), self.pressing(false));
        let (shape, tails) = (self.head_shape(), self.tails.count());
        let columns = |(shared, own): (usize, usize), follow: bool| {
            if self.needs_head() && tails == 0 {
                return match (shared + own > 0).then(|| self.packing.sharing(shape, shared + own)) {
                    Some(sharing @ 1..) if !self.packing.bundles_all() => 1.0 / sharing as f32,
                    _ => self.packing.spaced_columns(shape, shared, own, follow) as f32,
                };
            }
            let records = match self.needs_head() {
                true => self.packing.columns(shape, shared, own),
                false => (self.packing).further_columns(self.packing.followers(), shared, own),
            };
            let repeats = self.packing.repeats(tails, shape, records, follow);
            (self.tails.queued().count() + records + repeats) as f32
        };
        let both = (shown.0 + following.0, shown.1 + following.1);
        let all = columns(both, following.1 > 0);
        let showing = match self.role() {
            Some(Role::Show) if self.packing.spacing.is_exceeded(tails) => all,
            Some(Role::Show) => columns(shown, false).min(all),
            _ => 0.0,
        };
        [showing, all - showing]
    }

    /// Whether her turns are so far apart that tails would grow too old for records that came after them.
    fn is_wide(&self) -> bool {
        self.packing.spacing.is_wide(self.tails.count())
    }

    /// Whether queued records go before queued tails. In a very long list, the first do not wait for the last.
    fn tails_give_way(&self) -> bool {
        match self.is_wide() {
            true => self.textless.len() < LOADS_PER_REPEAT * self.tails.count(),
            false => self.tails.give_way(),
        }
    }

    /// How many shared and own records are queued that show the alert, or else that follow.
    fn pressing(&self, showing: bool) -> (usize, usize) {
        let (shared, own): (&[_], _) = match showing {
            true => (&[Cohorts, ShowingVouchers], Showing),
            false => (&[FollowingVouchers], Following),
        };
        (self.queues.count(shared), self.queues.count(&[own]))
    }

    fn needs_head(&self) -> bool {
        self.head.is_none() && self.head_bytes > 0
    }

    fn head_shape(&self) -> Shape {
        let whole = self.packing.whole(self.head_bytes);
        Shape {
            linked: self.tails.link.is_some(),
            extra: whole.extra || self.queues.count(SHARED) > 0,
            ..whole
        }
    }

    /// Fills one segment from `room`. With `may_split`, a text for one member is cut to fill it.
    pub fn load(
        &mut self,
        room: &mut Room,
        may_split: bool,
        rng: &mut impl CryptoRng,
    ) -> Option<Load> {
        // After a lost round, the head may be one of following records, which goes after all texts.
        // What shows the alert must not wait for that.
        let is_behind = |head: &Head| !head.shows && head.saved_at.is_none();
        self.role()?;
        if self.queues.count(SHOWING) > 0 && self.head.as_ref().is_some_and(is_behind) {
            self.give_up_head();
        }
        if self.tails.count() == 0 && self.head.is_none() && self.span.retired.is_empty() {
            self.cut(*room, may_split, rng);
        }
        // Following records go first too, where they would surely need the whole text again.
        let can_follow = !self.packing.spacing.is_exceeded(self.tails.count());
        let pressing = match self.unshown > 0 && can_follow {
            true => SHOWING,
            false => ALL,
        };
        let is_wide = self.is_wide();
        let load = if self.tails_give_way() && self.queues.count(pressing) > 0 {
            // A text for one member may have been cut to fill this gap.
            let fills_gap = is_wide && self.unsaved == 1;
            let records = self.load_records(room);
            records.or_else(|| {
                fills_gap
                    .then(|| self.tails.load(room, is_wide))?
                    .map(Load::Tail)
            })?
        } else {
            let tail = self.tails.load(room, is_wide).map(Load::Tail);
            tail.or_else(|| self.load_records(room))?
        };
        self.tails.handle_load();
        self.loads_out += 1;
        self.span.loads += 1;
        Some(load)
    }

    /// Cuts what no head can hold into tails, from the end.
    fn cut(&mut self, room: Room, may_split: bool, rng: &mut impl CryptoRng) {
        let whole = self.head_shape();
        // With more recipients, some would need a third column, which light reads pay for.
        let splits = may_split && self.unsaved == 1 && room.records(whole) == 0;
        let gap_bytes = room.findable().map_or(0, Room::tail_bytes);
        let gap_bytes = if splits && gap_bytes >= MIN_SPLIT_BYTES {
            gap_bytes
        } else {
            0
        };
        if gap_bytes == 0 && room != Room::new(self.layout) {
            return;
        }
        for bytes in room::cuts(whole, gap_bytes, self.layout) {
            self.head_bytes -= bytes;
            let data = &self.alert.packed_message(self.layout)[self.head_bytes..][..bytes];
            self.tails.prepend(data, rng);
        }
    }

    fn load_records(&mut self, room: &mut Room) -> Option<Load> {
        let is_head = self.needs_head();
        let shape = |group: &Self| match is_head {
            true => group.head_shape(),
            false => group.head_shape().follower(),
        };
        let (shared, own) = self.pressing(self.queues.count(SHOWING) > 0);
        let opens = is_head && self.packing.opens_with_head(shared, own);
        let next = self.packing.vouchers(shape(self));
        let has_head = self.head.is_some();
        if !opens && self.packing.wants_bundle(next, has_head, shared, own) {
            return self.load_bundle(room);
        }
        self.skip_needless_cohorts(room.records(Shape {
            extra: false,
            ..shape(self)
        }));
        let shape = shape(self);
        let queues = if self.packing.bundles_all() {
            SHARED
        } else {
            ALL
        };
        let queued = self.queues.count(queues);
        let shared = is_head
            && self.packing.can_share_head()
            && room.records(shape).min(queued) < self.queued();
        let free = if shared { room.findable()? } else { *room };
        let count = Some(free.records(shape).min(queued)).filter(|count| *count > 0)?;
        *room = free.after(shape, count);
        let records = self.queues.take(queues, count);
        (records.iter().filter_map(Recipient::bundle))
            .for_each(|it| self.bundles.handle_signed(it));
        let head = self.head.as_ref().map(|head| head.name.clone());
        Some(match is_head {
            true => Load::Head { records, shared },
            false => Load::Follower { records, head },
        })
    }

    fn load_bundle(&mut self, room: &mut Room) -> Option<Load> {
        (*room == Room::new(self.layout)).then_some(())?;
        *room = Room::NONE;
        let records = (self.queues).take(&[Showing, Following], self.packing.bundled());
        Some(Load::Bundle { records })
    }

    /// A cohort's record gains nothing if its members' own would fit in the same segment.
    fn skip_needless_cohorts(&mut self, capacity: usize) {
        let members: usize = self.queues.of(Cohorts).iter().map(Recipient::shows).sum();
        let own = self.queued() - self.queues.count(&[Cohorts]);
        if members == 0 || members != self.following() || own > capacity {
            return;
        }
        self.unsaved -= std::mem::take(self.queues.of(Cohorts)).len();
        for mut recipient in std::mem::take(self.queues.of(Following)) {
            if let Recipient::Own { role, .. } = &mut recipient {
                *role = Role::Show;
            }
            self.queues.push(recipient);
        }
    }

    /// The notifications that `load` brings in `role`. Those who wait for tails share them.
    pub fn worth(&self, load: &Load, role: Role) -> f32 {
        let records = load.records();
        let shows = records.iter().map(Recipient::shows).sum();
        let brings = match (role, load) {
            (Role::Show, Load::Tail(_) | Load::Head { .. }) => self.unshown,
            (Role::Show, _) => shows,
            (_, Load::Tail(_) | Load::Head { .. }) => self.unsaved,
            _ => records
                .iter()
                .map(|it| {
                    if it.is_own() {
                        1
                    } else {
                        self.packing.bundled()
                    }
                })
                .sum(),
        };
        brings as f32 / (1 + self.tails.unsaved()) as f32
    }

    pub fn plan<'a>(&'a self, load: &'a Load, day: Day, device: &VerifyingKey) -> Plan<'a> {
        let record = |recipient: &'a Recipient| match recipient {
            Recipient::Cohort { key, .. } => (key.day_key(day, device), &[][..]),
            Recipient::Voucher { key, .. } => (key.clone(), &[][..]),
            Recipient::Own {
                ratchet, fields, ..
            } => (ratchet.key(day), &fields[..]),
        };
        let records = load.records().iter().map(record).collect();
        let (link, data) = match load {
            Load::Tail(index) => return self.tails.plan(*index),
            Load::Bundle { .. } => {
                let message = self.alert.packed_message(self.layout);
                return Plan::Bundle { records, message };
            }
            Load::Head { .. } => (
                self.tails.link.clone(),
                &self.alert.packed_message(self.layout)[..self.head_bytes],
            ),
            Load::Follower { head, .. } => {
                (head.clone().or_else(|| self.tails.link.clone()), &[][..])
            }
        };
        Plan::Signed {
            cohorts: load.records().iter().filter(|it| !it.is_own()).count(),
            records,
            link,
            data,
        }
    }
}
