//! What the front does by the clock and the directory: naming silent partners, ticks and the end of sharings.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use lantern_protocol::{Bucket, RelayId, feed};
use lantern_subscription::frames::{Reply, SILENT_WITHIN_MS, Trouble};
use lantern_subscription::partner_frames::Ticket;

use super::backlog::LEASE_MS;
use super::{Front, Reading, Subscription};
use crate::Replica;
use crate::limits::{self, FULL};

const WATCH_EVERY_MS: u64 = 200;
/// A partner speaks twice a second.
const UNHEARD_MS: u64 = 2000;
/// A partner that has answered anything this lately is busy, and gets the whole of [`SILENT_WITHIN_MS`].
const BUSY_MS: u64 = 500;
/// A following waits this long for a partner that it has named as silent.
const FOLLOWING_LIMIT_MS: u64 = 12_000;
/// For a fetch's turn, and then for the answers of a scan.
const FETCH_LIMIT_MS: u64 = 8000;
/// After so long without a look at the clock, it is the front that was silent.
const NAP_MS: u64 = 1500;

impl Front {
    /// The bucket has a new page.
    pub fn handle_page(&mut self, bucket: Bucket, replica: &impl Replica) {
        let settings = &replica
            .directories()
            .at_time(replica.now().unix_ms)
            .settings;
        self.overdue_at_ms
            .insert(bucket, replica.now().ms + feed::tick_after_ms(settings));
    }

    /// The relay has dropped pages of the bucket that a repair made void.
    pub fn handle_void(&mut self, bucket: Bucket, replica: &impl Replica) {
        let directory = replica.directories().latest().version;
        self.end_sharings(Trouble::Changed { directory }, |it| {
            it.terms.bucket == bucket
        });
    }

    /// Call it about ten times a second.
    pub fn handle_time(&mut self, replica: &impl Replica) {
        let now = replica.now();
        self.follow_directory(replica);
        for (phone, until_ms) in std::mem::take(&mut self.awaiting_keys) {
            self.offer_keys(phone, until_ms, replica);
        }
        self.let_phones_in(replica);
        self.pass_on_stamps(replica);
        if now.ms < self.watched_at_ms + WATCH_EVERY_MS {
            return;
        }
        if now.ms >= std::mem::replace(&mut self.watched_at_ms, now.ms) + NAP_MS {
            self.links
                .values_mut()
                .for_each(|it| it.heard_at_ms = now.ms);
            let waits = self.readings.values_mut().flat_map(|it| &mut it.since_ms);
            waits.for_each(|since_ms| *since_ms = now.ms);
        }
        self.watch_readings(replica);
        self.is_overloaded = self.finds_overload(replica);
        self.send_ticks(replica);
        self.recent.handle_time(now.ms);
        self.scans.handle_time(now.ms);
        self.begin_fetches(replica);
    }

    pub(super) fn hears(&self, relay: RelayId, now_ms: u64) -> bool {
        relay == self.me
            || self
                .links
                .get(&relay)
                .is_some_and(|it| now_ms < it.heard_at_ms + UNHEARD_MS)
    }

    /// Ends the sharings of shards that are repaired or have other replicas.
    pub(super) fn follow_directory(&mut self, replica: &impl Replica) {
        let directories = replica.directories();
        let (latest, in_force) = (
            directories.latest(),
            directories.at_time(replica.now().unix_ms),
        );
        let (known, was) =
            std::mem::replace(&mut self.versions, (latest.version, in_force.version));
        let shard = |it: &Subscription| latest.settings.shard_of(it.terms.bucket);
        for version in directories.iter().skip(known as usize) {
            for repair in &version.repairs {
                self.end_sharings(
                    Trouble::Changed {
                        directory: version.version,
                    },
                    |it| shard(it) == Some(repair.shard),
                );
            }
        }
        if let Some(was) = directories
            .version(was)
            .filter(|it| it.version != in_force.version)
        {
            let has_changed = |shard| was.replicas(shard) != in_force.replicas(shard);
            self.end_sharings(
                Trouble::Changed {
                    directory: in_force.version,
                },
                |it| shard(it).is_some_and(has_changed),
            );
        }
    }

    /// `None` if the relay is not in touch with the shard, unless a majority says that it misses no page.
    pub(super) fn tick(&self, bucket: Bucket, replica: &impl Replica) -> Option<Reply> {
        let is_current = replica.is_current(bucket);
        let next = replica.pages(bucket)?.end;
        let mut words = Vec::new();
        if self.is_overdue(bucket, replica.now().ms) {
            words = replica.words(bucket);
            words.retain(|word| word.next <= next);
            words.sort_by_key(|word| Reverse(word.clock_ms));
            words.truncate(limits::most_shares(replica));
        }
        (is_current || words.len() >= limits::most_shares(replica))
            .then_some(Reply::Tick { next, words })
    }

    /// Tells the phone of the replicas that are silent, and gives up if the reading has waited too long.
    pub(super) fn watch_reading(&mut self, ticket: Ticket, replica: &impl Replica) {
        let (Some(reading), now_ms) = (self.readings.get(&ticket), replica.now().ms) else {
            return;
        };
        let waited_ms = reading
            .since_ms
            .map_or(0, |since_ms| now_ms.saturating_sub(since_ms));
        let limit_ms = |relay| match &reading.fetch {
            Some(fetch) if !fetch.has_begun => u64::MAX,
            Some(fetch) if fetch.is_scan || self.is_busy(relay, now_ms) => FETCH_LIMIT_MS,
            Some(_) => SILENT_WITHIN_MS,
            None if self.is_busy(relay, now_ms)
                && self.is_level(relay, reading.bucket, replica) =>
            {
                SILENT_WITHIN_MS - 2 * WATCH_EVERY_MS
            }
            None => SILENT_WITHIN_MS / 2,
        };
        let silent = (reading.adding.awaited())
            .filter(|it| !self.hears(*it, now_ms) || waited_ms >= limit_ms(*it));
        let mut causes = Vec::from_iter(silent.map(|relay| (relay, Trouble::Silent)));
        causes.extend(is_left_behind(reading, replica).then_some((self.me, Trouble::Silent)));
        if let Some(fetch) = &reading.fetch {
            // No partner is blamed for a fetch that the front itself has not finished.
            if waited_ms >= FETCH_LIMIT_MS.min(limit_ms(self.me))
                && reading.adding.owed_by(self.me) < Some(fetch.end)
            {
                causes = vec![(self.me, FULL)];
            }
        }
        if !causes.is_empty() && (reading.fetch.is_some() || waited_ms >= FOLLOWING_LIMIT_MS) {
            return self.stop(ticket, &causes, replica);
        }
        let asker = (reading.phone, reading.sharing);
        causes.retain(|(relay, _)| !reading.named.contains(relay));
        for cause in causes {
            self.readings
                .entry(ticket)
                .and_modify(|it| it.named.push(cause.0));
            self.report(asker, cause);
        }
    }

    fn watch_readings(&mut self, replica: &impl Replica) {
        let now_ms = replica.now().ms;
        let heard = Vec::from_iter(
            self.links
                .keys()
                .copied()
                .filter(|it| self.hears(*it, now_ms)),
        );
        let has_lost_one = std::mem::replace(&mut self.heard, heard)
            .iter()
            .any(|it| !self.heard.contains(it));
        let is_late = |it: &Reading| {
            let least_ms = match &it.fetch {
                Some(fetch) if !fetch.has_begun => FETCH_LIMIT_MS,
                _ => SILENT_WITHIN_MS / 2,
            };
            (it.since_ms).is_some_and(|since_ms| now_ms >= since_ms + least_ms)
        };
        let doubtful = self
            .readings
            .iter()
            .filter(|(_, it)| has_lost_one || is_late(it) || is_left_behind(it, replica));
        self.overloaded.clear();
        for ticket in Vec::from_iter(doubtful.map(|(ticket, _)| *ticket)) {
            self.watch_reading(ticket, replica);
            if let Some(it) = self.readings.get(&ticket)
                && (it.fetch.as_ref()).is_some_and(|it| it.is_scan && it.has_begun)
                && it.since_ms.is_some_and(|ms| ms + LEASE_MS <= now_ms)
            {
                self.overloaded.extend(it.adding.awaited());
            }
        }
    }

    fn is_busy(&self, relay: RelayId, now_ms: u64) -> bool {
        self.links
            .get(&relay)
            .is_some_and(|it| now_ms < it.answered_at_ms + BUSY_MS)
    }

    pub(super) fn is_level(&self, relay: RelayId, bucket: Bucket, replica: &impl Replica) -> bool {
        let shard = replica.directories().latest().settings.shard_of(bucket);
        (self.links.get(&relay).zip(shard))
            .is_some_and(|(it, shard)| it.level_shards.contains(&shard))
    }

    fn is_overdue(&self, bucket: Bucket, now_ms: u64) -> bool {
        self.overdue_at_ms
            .get(&bucket)
            .is_none_or(|at_ms| *at_ms <= now_ms)
    }

    /// One in each round, to each phone that follows an overdue bucket and has all of its pages.
    fn send_ticks(&mut self, replica: &impl Replica) {
        let (now_ms, settings) = (replica.now().ms, &replica.directories().latest().settings);
        let overdue = (0..settings.buckets)
            .map(Bucket)
            .filter(|it| self.is_overdue(*it, now_ms));
        let overdue = overdue.take_while(|_| !self.readings.is_empty());
        let ticks =
            BTreeMap::from_iter(overdue.filter_map(|it| Some((it, self.tick(it, replica)?))));
        for reading in self.readings.values().take_while(|_| !ticks.is_empty()) {
            if let Some(tick @ Reply::Tick { next, .. }) = ticks.get(&reading.bucket)
                && reading.fetch.is_none()
                && reading.adding.next >= *next
                && let Some(phone) = self.phones.get_mut(&reading.phone)
                && phone.tick_at_ms <= now_ms
            {
                phone.tick_at_ms =
                    now_ms + u64::from(settings.round_ms).saturating_sub(WATCH_EVERY_MS);
                self.outputs
                    .push(super::Output::Phone(reading.phone, vec![tick.clone()]));
            }
        }
    }

    fn end_sharings(&mut self, trouble: Trouble, ends: impl Fn(&Subscription) -> bool) {
        let ended = self.subscriptions.iter().filter(|(_, it)| ends(it));
        for share in Vec::from_iter(ended.map(|(share, _)| *share)) {
            self.unsubscribe(share, Some(trouble));
        }
    }
}

/// Whether a following waits for a page that will not come here soon, as on a full disk. Partners may make
/// a page up, so their answers count only if the relay itself knows that it is out of touch.
fn is_left_behind(reading: &Reading, replica: &impl Replica) -> bool {
    reading.fetch.is_none()
        && reading.adding.is_front_behind()
        && !replica.is_current(reading.bucket)
        && (replica.pages(reading.bucket)).is_none_or(|held| held.end <= reading.adding.next)
}
