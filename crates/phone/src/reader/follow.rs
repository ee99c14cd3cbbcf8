//! A run while new pages are not read whole: they come by subscription, or wait for the member's word.
//!
//! Masks prove that a page is the bucket's, and not that it is the newest. So a page that is overdue
//! makes the phone [watch](super::watch) a majority, as with whole reads, unless their words explain it.

use lantern_protocol::SignedDirectory;

use super::backlog::Mixed;
use super::backoff::Backoff;
use super::held::Held;
use super::search::Search;
use super::visit::Reading;
use super::watch::Watch;
use crate::consent::Way;

/// What a phone that has just woken gives its first answer.
const WAKING_MS: u64 = 4500;
/// For a directory that no page names. All the replicas that the phone knows may have been replaced.
const LOOKS: Backoff = Backoff::new(0, 8000, 120_000);
/// The same while the phone reads no new pages, and so has no other way to hear of one.
const IDLE_LOOKS: Backoff = Backoff::new(0, 8000, 600_000);
/// A connection that idles for longer seldom outlives the routers on its way.
const LONGEST_IDLE_MS: u64 = 900_000;

struct Follower {
    watch: Watch,
    search: Option<Box<Search>>,
    /// No page counts as late before this.
    grace_ms: u64,
    looks: Backoff,
    idle_looks: Backoff,
}

/// Returns after a repair, after a change of network, or when new pages are to be read whole.
pub(super) async fn read(reading: &mut Reading, held: &mut Held, mixed: &mut Mixed) {
    (reading.opinions, reading.alive_from) = (None, None);
    reading.connections.hang_up(None);
    reading.list_sources();
    let mut follower = Follower::new(reading);
    while reading.heed_repair().is_ok() && !reading.clock.has_new_network.get() {
        let before = reading.activity();
        mixed.subscriber.time.go_on(reading);
        mixed.listen(reading, held).await;
        let version = mixed.paces.of_newest(reading);
        if reading.way(version) == Some(Way::Whole) || reading.heed_repair().is_err() {
            return mixed.subscriber.pause(reading, 0);
        }
        if mixed.subscriber.time.is_known() && reading.cursor.is_none() && reading.place().is_ok() {
            continue;
        }
        // Only a page can show the time, and the next may be a whole interval away.
        let from = held
            .top(reading)
            .saturating_sub(reading.newest.is_none().into());
        mixed.subscriber.follow(reading, version, from);
        let is_level = reading.cursor.is_some()
            && held.is_empty()
            && !held.is_contradicted
            && reading.newest.is_none_or(|it| it.number.0 < reading.next())
            && mixed.subscriber.is_level();
        let is_searching = reading.unsearched.is_some() && {
            let search = follower.search.get_or_insert_with(|| Search::new().into());
            Box::pin(search.go_on(reading, is_level, !held.is_empty())).await
        };
        if is_level
            && !is_searching
            && reading.report_if_level()
            && mixed.subscriber.versions.is_idle()
            && let Some(every) = reading.reads.dozes_for()
        {
            let every_ms = (every.as_millis() as u64).max(1);
            drop(follower);
            mixed.subscriber.pause(reading, every_ms);
            reading.connections.hang_up(None);
            if every_ms > LONGEST_IDLE_MS {
                mixed.hang_up();
            }
            reading.await_push(every_ms).await;
            follower = Follower::new(reading);
            continue;
        }
        match reading.way(version) {
            Some(_) => follower.watch(reading, held, mixed),
            None => follower.wait(reading, mixed),
        }
        mixed.ask(reading, held);
        reading.connections.close_old_spares();
        if reading.activity() == before {
            reading.clock.next_step().await;
        }
    }
}

impl Follower {
    fn new(reading: &Reading) -> Self {
        Self {
            watch: Watch::new(),
            search: None,
            grace_ms: reading.now_ms() + WAKING_MS,
            looks: LOOKS,
            idle_looks: IDLE_LOOKS,
        }
    }

    fn watch(&mut self, reading: &mut Reading, held: &Held, mixed: &mut Mixed) {
        let subscriber = &mut mixed.subscriber;
        let top = (reading.newest).map_or(held.top(reading), |it| it.number.next().0);
        let late_ms = reading.timetable.overdue_ms().max(self.grace_ms);
        let is_late = reading
            .clock
            .has_come(subscriber.vouched.put_off(reading, top, late_ms));
        // A phone with no line is dialling the replicas anyway.
        match is_late && (subscriber.has_line() || self.watch.is_on()) {
            true => self.watch.run(reading, subscriber.has_line()),
            false => self.watch.end(reading),
        }
        subscriber.note_witness(self.watch.is_ahead(reading, top).then_some(top));
        if !is_late && !held.is_contradicted {
            self.looks.reset();
        } else if reading.clock.has_come(self.looks.at_ms) {
            let is_long = held.is_contradicted || reading.clock.has_come(late_ms + 2 * WAKING_MS);
            match self.watch.behind(top) {
                // After a repair the shard goes on from an earlier page.
                Some(source) => subscriber.versions.ask(reading, source),
                None if is_long => subscriber.versions.ask_any(reading),
                None => return,
            }
            // A shard that is too small for a sharing grows only by a version that no page will show her.
            let in_force = reading.directories.at_time(reading.federation_ms());
            if lantern_subscription::shares(in_force, reading.shard).is_none() {
                self.looks.reset();
            }
            self.looks.note_try(reading);
        }
    }

    /// A later version may go back to a pace that the member has agreed to.
    fn wait(&mut self, reading: &mut Reading, mixed: &mut Mixed) {
        self.watch.end(reading);
        // To a fast clock a change has begun that is only announced.
        if !reading.timetable.has_told() && self.idle_looks.at_ms == 0 {
            mixed.subscriber.time.doubt(reading);
        }
        if reading.clock.has_come(self.idle_looks.at_ms) {
            self.idle_looks.note_try(reading);
            mixed.subscriber.versions.ask_any(reading);
        }
        let now_ms = reading.federation_ms();
        let left_ms = |it: &SignedDirectory| {
            it.settings
                .round_start_ms(it.activation)
                .saturating_sub(now_ms)
        };
        if let Some(left_ms) = reading
            .directories
            .current_and_coming(now_ms)
            .nth(1)
            .map(left_ms)
        {
            reading
                .clock
                .has_come(reading.now_ms().saturating_add(left_ms));
        }
    }
}
