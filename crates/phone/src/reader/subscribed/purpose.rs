//! What one subscription is for, and all of it that outlasts a sharing.

use lantern_protocol::{Hash, RelayId, Round, SignedDirectory};
use lantern_subscription::SLOTS;
use lantern_subscription::encrypted::{SLOT_COUNTS, timetable};
use lantern_subscription::frames::MAX_FETCH_PAGES;
use rand::RngExt;

use super::deadline::{Backlog, Deadlines};
use super::leg::Wants;
use super::question::Question;
use crate::consent::Way;
use crate::reader::audits::Pair;
use crate::reader::reading::Reading;
use crate::transport::Source;
use lantern_protocol::DAY_MS;

/// A backlog of more takes its two relays seconds to prepare.
const LONG_BACKLOG_PAGES: u64 = 1000;

pub(super) struct Purpose {
    pub way: Way,
    /// Among the phone's subscriptions of this way and layout.
    pub index: usize,
    /// A version with its layout.
    pub layout: SignedDirectory,
    pub wants: Wants,
    pub draw: Draw,
    pub deadlines: Deadlines,
    /// These three are for encrypted reads.
    pub question: Option<Question>,
    pub last_pair: Option<Pair>,
    /// A front that has said that her partner fails, and is to get a stand-in.
    pub stays_at: Option<RelayId>,
}

/// Decides among partners, by their places in the directory. A light subscription keeps it until it has shared,
/// so that its plan stands still. An encrypted one keeps it as long as its question: otherwise a front could end
/// one sharing after another, until she drew its accomplice.
#[derive(Clone, Copy)]
pub(super) struct Draw(pub [u32; 8]);

impl Draw {
    pub fn new(reading: &mut Reading) -> Self {
        Self(reading.rng.random())
    }

    /// Puts the replicas in the same pairs as for all who return to the bucket today, so that those share their scans.
    /// Buckets take the pairs in turn, and her coin says which of the two is the front.
    fn public(reading: &mut Reading) -> Self {
        let (directory, day) = (reading.in_force().clone(), reading.federation_ms() / DAY_MS);
        let (shard, bucket) = (reading.setup.shard, reading.setup.bucket);
        let mut replicas = Vec::from_iter(directory.replicas(shard).iter().enumerate());
        replicas.sort_by_cached_key(|(_, id)| {
            let (label, federation) = (b"lantern backlog\0", &directory.federation.0);
            let (shard, id) = (shard.0.to_be_bytes(), id.0.to_be_bytes());
            Hash::of(&[label, federation, &day.to_be_bytes(), &shard, &id]).0
        });
        let nth = directory
            .settings
            .buckets_of(shard)
            .position(|it| it == bucket);
        let turn = 2 * nth.unwrap_or(0) % replicas.len();
        replicas.rotate_left(turn);
        if reading.rng.random() {
            replicas.chunks_mut(2).for_each(<[_]>::reverse);
        }
        let mut draw = Self(Default::default());
        for (rank, (place, id)) in replicas.into_iter().enumerate() {
            reading.order.put_at(Source::Relay(*id), rank);
            draw.0[place] = rank as u32;
        }
        draw
    }
}

impl Purpose {
    pub fn new(reading: &mut Reading, (way, index): (Way, usize), layout: SignedDirectory) -> Self {
        Self {
            way,
            index,
            layout,
            wants: Wants::default(),
            draw: match way == Way::Encrypted && has_long_backlog(reading) {
                true => Draw::public(reading),
                false => Draw::new(reading),
            },
            deadlines: Deadlines::new(way),
            question: None,
            last_pair: None,
            stays_at: None,
        }
    }

    pub fn is_encrypted(&self) -> bool {
        self.way == Way::Encrypted
    }

    /// In a crowd, puts old pages in the order of their departures. Returns how many she may ask for at a time.
    pub fn sort_fetches(&mut self, reading: &Reading, backlog: &mut Backlog) -> u64 {
        if !self.deadlines.is_in_a_crowd() {
            return u64::MAX;
        }
        let (bucket, joined_ms) = (reading.setup.bucket, backlog.joined_ms(reading.now_ms()));
        let unix_ms = reading.timetable.federation_ms(joined_ms);
        let mut fetches = std::mem::take(&mut self.wants.fetches);
        fetches.sort_by_key(|it| {
            (self.wants.is_scan(it)).then(|| timetable::place_in_turn(bucket, it.start, unix_ms))
        });
        self.wants.fetches = fetches;
        timetable::BLOCKS_AHEAD * MAX_FETCH_PAGES
    }

    /// Drops a question that has had its day, and draws another pair for the next. Returns whether it did.
    pub fn retire_question(&mut self, reading: &mut Reading, holders: &SignedDirectory) -> bool {
        if (self.question.take_if(|it| it.ends_ms <= reading.now_ms())).is_none() {
            return false;
        }
        reading.order.redraw(&mut reading.rng);
        (self.draw, self.stays_at) = (Draw::new(reading), None);
        let old = self.last_pair.take();
        for (id, draw) in (holders.replicas(reading.setup.shard).iter()).zip(&mut self.draw.0) {
            if old.is_some_and(|it| it.contains(id)) {
                *draw = u32::MAX;
            }
        }
        true
    }
}

/// By the clock, since she must choose a front before any can tell her. Her choice shows the answer, so it is
/// no while relays must not learn how far the keeper had got.
fn has_long_backlog(reading: &Reading) -> bool {
    let (settings, reached) = (&reading.in_force().settings, reading.connections.reached);
    let away_ms = (reading.federation_ms()).saturating_sub(settings.round_start_ms(reached));
    !reading.setup.hides_place
        && reached > Round(0)
        && away_ms > LONG_BACKLOG_PAGES * settings.page_gap_ms()
}

/// The organizers that one subscription can be for.
pub(super) fn most_organizers(way: Way) -> usize {
    match way {
        Way::Encrypted => SLOT_COUNTS[SLOT_COUNTS.len() - 1],
        _ => SLOTS,
    }
}

/// Of the subscriptions under each layout.
pub(super) fn count(reading: &Reading, way: Way) -> usize {
    let organizers = reading.setup.choices.followed.len();
    organizers.div_ceil(most_organizers(way)).max(1)
}
