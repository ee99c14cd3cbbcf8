//! What the front does by the clock and the directory: naming silent partners, ticks and the end of sharings.

use std::cmp::Reverse;

use lantern_protocol::{Bucket, RelayId, feed};
use lantern_subscription::frames::{Reply, SILENT_WITHIN_MS, Trouble};
use lantern_subscription::partner_frames::Ticket;

use super::backlog::LEASE_MS;
use super::{Front, Reading, Sent, Subscription};
use crate::Replica;
use crate::limits::{self, FULL, UNHEARD_MS};

const WATCH_EVERY_MS: u64 = 200;
/// A partner that has answered anything this lately is busy, and gets the whole of [`SILENT_WITHIN_MS`].
const BUSY_MS: u64 = 500;
/// A following waits this long for a partner that it has named as silent.
const FOLLOWING_LIMIT_MS: u64 = 12_000;
/// For a fetch's turn, and then for the answers of a scan.
const FETCH_LIMIT_MS: u64 = 8000;
/// The same for an encrypted scan, which may be nearly so far behind its timetable.
const RUNS_LIMIT_MS: u64 = 57_000;
/// For both together. A phone waits a little longer.
const ANY_FETCH_LIMIT_MS: u64 = 60_000;
/// After so long without a look at the clock, it is the front that was silent.
const NAP_MS: u64 = 1500;

impl Front {
    /// The bucket has a new page.
    pub fn handle_page(&mut self, bucket: Bucket, replica: &impl Replica) {
        let settings = &replica
            .directories()
            .at_time(replica.now().unix_ms)
            .settings;
        let (followed, now_ms) = (self.followed(bucket), replica.now().ms);
        followed.overdue_at_ms = now_ms + feed::tick_after_ms(settings);
        followed.note_end(replica.pages(bucket).map_or(0, |it| it.end), now_ms);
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
        self.watch_entrance(replica);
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
            self.buckets.values_mut().for_each(|it| it.forgive(now.ms));
        }
        self.watch_readings(replica);
        self.watch_questions(replica);
        self.watch_overload(replica);
        self.send_ticks(replica);
        self.recent.handle_time(now.ms);
        self.scans.handle_time(now.ms);
        self.runs.handle_time(now.ms);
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
        let limit_ms = |relay| self.patience_ms(reading, relay, replica);
        // A front that is slow itself cannot tell a partner's silence from its own.
        let is_excused =
            |relay| self.entrance.is_pressed(now_ms) && self.links.contains_key(&relay);
        let is_gone = |relay| !self.hears(relay, now_ms) && !is_excused(relay);
        let silent =
            (reading.adding.awaited()).filter(|it| is_gone(*it) || waited_ms >= limit_ms(*it));
        let mut causes = Vec::from_iter(silent.map(|relay| (relay, Trouble::Silent)));
        causes.extend(is_left_behind(reading, replica).then_some((self.me, Trouble::Silent)));
        if let Some(fetch) = &reading.fetch {
            // No partner is blamed for a fetch that the front itself has not finished.
            let is_unfinished = waited_ms >= fetch_limit_ms(reading).min(limit_ms(self.me))
                && reading.adding.owed_by(self.me) < Some(fetch.end);
            // Nor in a crowd, where fetches come last at every replica.
            let is_crowded = self.entrance.is_crowded(now_ms) || self.entrance.is_pressed(now_ms);
            let are_heard = !causes.is_empty() && causes.iter().all(|it| !is_gone(it.0));
            let is_over = causes.is_empty() && now_ms >= reading.began_ms + ANY_FETCH_LIMIT_MS;
            if is_unfinished || is_over || is_crowded && are_heard {
                causes = vec![(self.me, FULL)];
            }
        }
        if !causes.is_empty() && (reading.fetch.is_some() || waited_ms >= FOLLOWING_LIMIT_MS) {
            return self.stop(ticket, &causes, replica);
        }
        let asker = (reading.phone, reading.sharing);
        causes.retain(|(relay, _)| !reading.named.contains(relay));
        for cause in causes {
            self.reading(ticket).named.push(cause.0);
            self.report(asker, cause);
        }
    }

    /// How long a reading waits for a replica that is heard.
    fn patience_ms(&self, reading: &Reading, relay: RelayId, replica: &impl Replica) -> u64 {
        let now_ms = replica.now().ms;
        let mut holders = self.subscriptions[&reading.share].holders.iter();
        if holders.any(|it| it.relay == relay && it.sent == Sent::Forwarding) {
            let is_stuck =
                (self.links.get(&relay)).is_some_and(|it| it.forwarding.is_stuck(now_ms));
            return if is_stuck && !self.entrance.is_pressed(now_ms) {
                0
            } else {
                u64::MAX
            };
        }
        // A replica can work on questions for a good while before it has anything to say.
        let is_busy = reading.form.is_encrypted() || self.is_busy(relay, now_ms);
        match &reading.fetch {
            Some(fetch) if !fetch.has_begun => u64::MAX,
            Some(fetch) if fetch.is_scan || self.is_busy(relay, now_ms) => fetch_limit_ms(reading),
            Some(_) => SILENT_WITHIN_MS,
            // A stand-in would be no quicker, and only add to the work.
            None if self.entrance.is_pressed(now_ms) && relay != self.me => FOLLOWING_LIMIT_MS,
            None if is_busy && self.is_level(relay, reading.bucket, replica) => {
                SILENT_WITHIN_MS - 2 * WATCH_EVERY_MS
            }
            None => SILENT_WITHIN_MS / 2,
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
        self.sweep(has_lost_one, replica);
        let is_doubtful = |it| has_lost_one || is_late(it) || is_left_behind(it, replica);
        let doubtful = (self.watched.iter()).filter(|it| is_doubtful(&self.readings[it]));
        self.overloaded.clear();
        for ticket in Vec::from_iter(doubtful.copied()) {
            self.watch_reading(ticket, replica);
            if let Some(it) = self.readings.get(&ticket)
                && !it.form.is_encrypted()
                && (it.fetch.as_ref()).is_some_and(|it| it.is_scan && it.has_begun)
                && it.since_ms.is_some_and(|ms| ms + LEASE_MS <= now_ms)
            {
                self.overloaded.extend(it.adding.awaited());
            }
        }
    }

    pub(super) fn is_busy(&self, relay: RelayId, now_ms: u64) -> bool {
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
        (self.buckets.get(&bucket)).is_none_or(|it| it.overdue_at_ms <= now_ms)
    }

    /// One in each round, to each phone that follows an overdue bucket and has all of its pages.
    fn send_ticks(&mut self, replica: &impl Replica) {
        let (now_ms, settings) = (replica.now().ms, &replica.directories().latest().settings);
        for (bucket, followed) in &self.buckets {
            let is_wanted = !followed.followings.is_empty() && followed.overdue_at_ms <= now_ms;
            let Some(tick @ Reply::Tick { next, .. }) =
                is_wanted.then(|| self.tick(*bucket, replica)).flatten()
            else {
                continue;
            };
            for reading in followed
                .followings
                .iter()
                .filter_map(|it| self.readings.get(it))
            {
                if reading.adding.next >= next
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
    }

    fn end_sharings(&mut self, trouble: Trouble, ends: impl Fn(&Subscription) -> bool) {
        let ended = self.subscriptions.iter().filter(|(_, it)| ends(it));
        for share in Vec::from_iter(ended.map(|(share, _)| *share)) {
            self.unsubscribe(share, Some(trouble));
        }
    }
}

fn fetch_limit_ms(reading: &Reading) -> u64 {
    match reading.form.is_encrypted() && reading.fetch.as_ref().is_some_and(|it| it.is_scan) {
        true => RUNS_LIMIT_MS,
        false => FETCH_LIMIT_MS,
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
