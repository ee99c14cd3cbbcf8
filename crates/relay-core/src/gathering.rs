//! One round at its leader: whom it invites, when offers close, and the pages that they make.
//!
//! Every column has a fixed owner, whatever it holds, so the leader chooses nothing.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use lantern_protocol::{Columns, Places, PublicKey, Shard, SignedDirectory};
use lantern_replica::Placing;
use lantern_round::{Invite, Offer, Refusal, Schedule, Task};

use crate::output::Output;
use crate::turns::Turn;

/// At the usual closing time, up to one offer in this many may be left behind. With more missing the
/// delay is probably not the agents' fault, and a late round is better than an empty one.
const STRAGGLER_DIVISOR: usize = 10;

pub(crate) struct Gathering {
    directory: SignedDirectory,
    shard: Shard,
    turn: Turn,
    schedule: Schedule,
    /// Each agent's columns of the page.
    owners: BTreeMap<PublicKey, Vec<usize>>,
    /// Those who were invited, and have neither answered nor lost their link.
    awaited: BTreeSet<PublicKey>,
    offers: BTreeMap<PublicKey, Columns>,
    /// Since when only stragglers have been missing.
    nearly_full_ms: Option<u64>,
    /// Since when half of the offers have been there.
    half_full_ms: Option<u64>,
}

impl Gathering {
    pub fn new(directory: &SignedDirectory, shard: Shard, turn: Turn) -> Self {
        let owners = directory.owners(turn.first, turn.columns).into_iter();
        let key = |listed: usize| directory.organizers[listed].card.signing;
        Self {
            directory: directory.clone(),
            shard,
            turn,
            schedule: Schedule::of(directory, shard, turn.round),
            owners: owners.map(|(listed, hers)| (key(listed), hers)).collect(),
            awaited: BTreeSet::new(),
            offers: BTreeMap::new(),
            nearly_full_ms: None,
            half_full_ms: None,
        }
    }

    pub fn owners(&self) -> impl Iterator<Item = PublicKey> {
        self.owners.keys().copied()
    }

    /// `None` if she has no column in the page, or the offer time has passed.
    pub fn invite(&mut self, agent: PublicKey, now_ms: u64) -> Option<Invite> {
        let wait_ms = (self.schedule.offer_ms.checked_sub(now_ms)).filter(|ms| *ms > 0)?;
        let task = Task {
            shard: self.shard,
            round: self.turn.round,
            directory: self.directory.version,
            lanes: self.owners.get(&agent)?.len() as u16,
        };
        self.awaited.insert(agent);
        let wait_ms = wait_ms.try_into().unwrap_or(u16::MAX);
        Some(Invite { task, wait_ms })
    }

    pub fn stop_awaiting(&mut self, agent: &PublicKey) {
        self.awaited.remove(agent);
    }

    /// An agent may fill fewer columns than she has.
    pub fn handle_offer(&mut self, agent: PublicKey, offer: Offer) -> Result<(), Refusal> {
        let owned = self.owners.get(&agent).ok_or(Refusal::NotInvited)?;
        let settings = &self.directory.settings;
        self.awaited.remove(&agent);
        let columns = match offer {
            Offer::Columns(bytes) => Columns::first(bytes, settings, self.shard),
            Offer::Channels(columns) => columns,
        };
        if !columns.fits(settings, self.shard, owned.len()) {
            return Err(Refusal::Malformed);
        }
        if self.offers.contains_key(&agent) {
            return Err(Refusal::Repeated);
        }
        self.offers.insert(agent, columns);
        Ok(())
    }

    /// Once the round has ended, its proposal or why it has none. `version` is of the directory that
    /// governs the round, as far as is known now.
    pub fn advance(
        &mut self,
        version: u32,
        (now_ms, lag_ms): (u64, u64),
    ) -> Option<Result<Output, &'static str>> {
        let (offers, missing) = (self.offers.len(), self.awaited.len());
        let is_nearly_full = offers > 0 && missing * STRAGGLER_DIVISOR <= missing + offers;
        self.nearly_full_ms = is_nearly_full.then(|| self.nearly_full_ms.unwrap_or(now_ms));
        self.half_full_ms = (offers >= missing.max(1)).then(|| self.half_full_ms.unwrap_or(now_ms));
        // The clock can also jump back.
        if !(self.schedule.earliest_ms()..self.schedule.expiry_ms).contains(&now_ms) {
            Some(Err("it ran out of time"))
        } else if version != self.directory.version {
            // The log would refuse it, and the next round can make it up if that is known now.
            Some(Err("the directory changed"))
        } else {
            (now_ms >= self.closing_ms(lag_ms)).then(|| Ok(self.proposal()))
        }
    }

    pub fn overdue_ms(&self, now_ms: u64) -> u64 {
        (now_ms.min(self.schedule.expiry_ms)).saturating_sub(self.schedule.offer_ms)
    }

    /// Stragglers get their time from the other offers' arrival too, or a leader whose clock is ahead
    /// would leave them out. They get the relay's own `lag_ms` as well, for as long as the round could still
    /// be published.
    pub fn closing_ms(&self, lag_ms: u64) -> u64 {
        let schedule = &self.schedule;
        let nearly_ms = self.nearly_full_ms.map(|ms| ms + schedule.eighth_ms);
        // At the light pace an agent who is left out has her next turn in the next page, and one who is
        // waited for delays every page.
        let half_ms = self
            .half_full_ms
            .filter(|_| self.directory.layout.is_some());
        let half_ms = half_ms.map(|ms| ms + 2 * schedule.eighth_ms);
        let usual_ms = match nearly_ms.into_iter().chain(half_ms).min() {
            _ if self.awaited.is_empty() => return schedule.offer_ms,
            Some(ms) => ms.clamp(schedule.close_ms, schedule.last_close_ms),
            None => schedule.last_close_ms,
        };
        (usual_ms + lag_ms).min(schedule.slow_close_ms)
    }

    fn proposal(&self) -> Output {
        let (settings, turn) = (&self.directory.settings, self.turn);
        let width = usize::from(settings.column_bytes);
        let empty = |bucket| (bucket, vec![0; turn.columns * width]);
        let mut pages = BTreeMap::from_iter(settings.buckets_of(self.shard).map(empty));
        let mut absent = vec![true; turn.columns];
        for (agent, offer) in &self.offers {
            let hers = &self.owners[agent];
            for ((bucket, place), bytes) in offer.each(settings, self.shard) {
                let column = hers[usize::from(place)];
                let page = pages.get_mut(&bucket).expect("a bucket of this shard");
                page[column * width..][..width].copy_from_slice(bytes);
                absent[column] = false;
            }
        }
        Output::Propose {
            shard: self.shard,
            round: turn.round,
            directory: self.directory.version,
            pages: pages.into_values().map(Bytes::from).collect(),
            placing: Placing {
                places: Places::new(turn.first, absent),
                is_repeated: turn.is_taken_over && !self.awaited.is_empty()
                    || turn.is_early && self.offers.len() < self.owners.len(),
            },
        }
    }
}
