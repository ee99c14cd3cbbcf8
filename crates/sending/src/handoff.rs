//! Where the columns for each shard's next offer wait: the only way that anything real reaches a link.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU32, AtomicU64};

use bytes::Bytes;
use lantern_notification::ColumnId;
use lantern_protocol::{Directories, Round, Settings, Shard};
use parking_lot::Mutex;

use crate::{Arrangement, CLOCK_TOLERANCE_MS, Portion};

/// The sender holds a shard's lock only to swap a pointer, which takes fewer tries than this. If it loses its core
/// meanwhile, the links do not wait for it, and the offer is cover.
const LOCK_TRIES: usize = 200;

/// A real column.
pub struct RealColumn {
    pub(crate) id: ColumnId,
    pub bytes: Bytes,
}

/// One channel's columns in a plan, best first. Plans that follow each other share them.
#[derive(Clone, Default)]
pub struct Lanes(pub(crate) Arc<[RealColumn]>);

/// One shard's next offer, in whichever round that is.
#[derive(Clone, Default)]
pub struct Plan {
    /// Which [`Sender`](crate::Sender) made it. Its columns' ids mean nothing to any other.
    pub(crate) generation: u64,
    pub(crate) column_bytes: u16,
    pub(crate) arrangement: Arrangement,
    /// For each channel of each bucket.
    pub channels: Vec<Lanes>,
}

/// A portion of a plan has been offered.
pub(crate) struct Taken {
    pub plan: Arc<Plan>,
    pub round: Round,
    portion: Portion,
}

/// Once a plan is taken, no other is left until the sender knows that.
enum Place {
    Empty,
    Ready(Arc<Plan>),
    Taken(Taken),
}

pub struct Handoff {
    places: Vec<Mutex<Place>>,
    /// The links' last reading of the wall clock, and the first since it last jumped.
    read_ms: AtomicU64,
    steady_since_ms: AtomicU64,
    /// The sender's last reading of the wall clock.
    sender_read_ms: AtomicU64,
    /// When the first alert that a plan may hold expires.
    expiry_ms: AtomicU64,
    /// The last version of the directory whose revocations the plans allow for.
    heeded_version: AtomicU32,
    /// The most [parts](crate::portion) that the links now offer in a page at the light pace.
    ration: AtomicU16,
    /// For each shard, whether most of its replicas said at her last offer that they are short of processor time.
    is_slow: Vec<AtomicBool>,
}

impl std::ops::Deref for Lanes {
    type Target = [RealColumn];

    fn deref(&self) -> &[RealColumn] {
        &self.0
    }
}

impl<'a> IntoIterator for &'a Lanes {
    type Item = &'a RealColumn;
    type IntoIter = std::slice::Iter<'a, RealColumn>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.iter()
    }
}

impl Taken {
    /// For each channel, the real columns that went.
    pub fn offered(&self) -> impl Iterator<Item = &[RealColumn]> {
        let channels = self.plan.channels.iter().enumerate();
        channels.map(|(nth, all)| &all[..all.len().min(self.portion.lanes_of(nth))])
    }
}

impl Handoff {
    pub fn new(settings: &Settings) -> Self {
        let places = settings.all_shards().map(|_| Mutex::new(Place::Empty));
        Self {
            places: places.collect(),
            read_ms: 0.into(),
            steady_since_ms: 0.into(),
            sender_read_ms: u64::MAX.into(),
            expiry_ms: u64::MAX.into(),
            heeded_version: u32::MAX.into(),
            ration: u16::MAX.into(),
            is_slow: settings.all_shards().map(|_| false.into()).collect(),
        }
    }

    /// `None` if her link carries them all.
    pub fn set_ration(&self, parts: Option<u16>) {
        self.ration.store(parts.unwrap_or(u16::MAX), SeqCst);
    }

    pub(crate) fn ration(&self) -> u16 {
        self.ration.load(SeqCst)
    }

    pub(crate) fn set_slow(&self, shard: Shard, is_slow: bool) {
        self.is_slow[usize::from(shard.0)].store(is_slow, SeqCst);
    }

    pub(crate) fn is_slow(&self, shard: Shard) -> bool {
        self.is_slow[usize::from(shard.0)].load(SeqCst)
    }

    /// The links read the clock many times a round, even while the sender gets no processor.
    pub fn handle_time(&self, now_ms: u64) {
        if self.read_ms.load(SeqCst).abs_diff(now_ms) > CLOCK_TOLERANCE_MS {
            self.steady_since_ms.store(now_ms, SeqCst);
        }
        self.read_ms.store(now_ms, SeqCst);
    }

    /// Whether a long time lies between these two, which the links did not see pass.
    pub(crate) fn is_jump(&self, from_ms: u64, to_ms: u64) -> bool {
        let has_seen = to_ms <= self.read_ms.load(SeqCst) + CLOCK_TOLERANCE_MS
            && self.steady_since_ms.load(SeqCst) <= from_ms;
        to_ms.saturating_sub(from_ms) > CLOCK_TOLERANCE_MS && !has_seen
    }

    /// The plans allow for any jump of the clock up to this reading.
    pub(crate) fn set_sender_read(&self, now_ms: u64) {
        self.sender_read_ms.store(now_ms, SeqCst);
    }

    /// No plan holds an alert that expires before this. `None` if none expires.
    pub fn set_expiry(&self, ms: Option<u64>) {
        self.expiry_ms.store(ms.unwrap_or(u64::MAX), SeqCst);
    }

    pub fn has_expired(&self, now_ms: u64) -> bool {
        self.expiry_ms.load(SeqCst) <= now_ms
    }

    /// No plan holds what this version of the directory revokes. `None` if no version could revoke any of it.
    pub fn set_heeded(&self, version: Option<u32>) {
        (self.heeded_version).store(version.unwrap_or(u32::MAX), SeqCst);
    }

    /// Whether the plans may hold what must no longer go, so that an offer has to be cover.
    ///
    /// After a pause the links can run before the sender does. It gets one round to act on an expiry or a
    /// revocation, so that it loses no offer while it runs.
    pub fn is_stale(&self, directories: &Directories, now_ms: u64) -> bool {
        let round_ago_ms = now_ms.saturating_sub(directories.latest().settings.round_ms.into());
        self.has_expired(round_ago_ms)
            || self.heeded_version.load(SeqCst) < directories.at_time(round_ago_ms).version
            || self.is_jump(self.sender_read_ms.load(SeqCst), now_ms)
    }

    /// For the side that relays can time. `None` if there is no plan that fits, or the sender is in
    /// the way.
    pub fn take(
        &self,
        (shard, round): (Shard, Round),
        portion: Portion,
        column_bytes: u16,
    ) -> Option<Arc<Plan>> {
        let mut place = (0..LOCK_TRIES).find_map(|_| {
            std::hint::spin_loop();
            self.places[usize::from(shard.0)].try_lock()
        })?;
        let fits =
            |it: &Plan| (it.column_bytes, it.arrangement) == (column_bytes, portion.arrangement);
        let plan = match &*place {
            Place::Ready(plan) if fits(plan) => plan.clone(),
            _ => return None,
        };
        *place = Place::Taken(Taken {
            plan: plan.clone(),
            round,
            portion,
        });
        Some(plan)
    }

    /// Leaves `plan`, unless the last has been taken: then it is out of date, and that is returned.
    pub(crate) fn leave(&self, shard: Shard, plan: Option<Arc<Plan>>) -> Option<Taken> {
        let mut place = self.places[usize::from(shard.0)].lock();
        let next = plan.filter(|_| !matches!(*place, Place::Taken(_)));
        let last = std::mem::replace(&mut *place, next.map_or(Place::Empty, Place::Ready));
        drop(place);
        match last {
            Place::Taken(taken) => Some(taken),
            Place::Empty | Place::Ready(_) => None,
        }
    }

    /// For tests of what is offered: until the sender learns that a plan was taken, its round, and how
    /// many real columns it gave each channel.
    pub fn taken(&self, shard: Shard) -> Option<(Round, Vec<usize>)> {
        let Place::Taken(it) = &*self.places[usize::from(shard.0)].lock() else {
            return None;
        };
        Some((it.round, it.offered().map(<[_]>::len).collect()))
    }

    pub(crate) fn is_taken(&self, shard: Shard) -> bool {
        matches!(*self.places[usize::from(shard.0)].lock(), Place::Taken(_))
    }
}
