//! Everything that depends on what is real: the roster, the outbox and the signing.
//!
//! One task owns it all and works in short steps on low-priority threads, so nothing here needs a
//! lock and nothing here can hold up an offer. Its parts know nothing of it, and take the time as an
//! argument. The worker reads the clock as a piece of work begins, and keeps the parts in step.

mod backups;
mod clock;
mod deadlines;
mod dispatch;
mod erasing;
mod false_times;
mod forecast;
mod former_logins;
mod handover;
mod health;
mod intake;
mod keys;
mod listing;
mod marks;
mod people;
mod permission;
mod posted;
mod preview;
mod prints;
mod progress;
mod queueing;
mod regroup;
mod reload;
mod repair;
mod restarts;
mod room;
mod schedule;
mod standing;
mod status;
#[cfg(test)]
mod tests;
mod upkeep;
mod uptime;
mod whole;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use lantern_notification::Priority;
use lantern_protocol::{Directories, Identity, Settings};
use lantern_sending::Handoff;
use tokio::sync::oneshot;

use crate::links::Notice;
use crate::outbox::Outbox;
use crate::outbox::inherited::Inherited;
use crate::outbox::source::Source;
use crate::profile::Profile;
use crate::roster::{Ratchet, Roster, import};
use crate::store::{Store, unless_damaged};
use crate::{Error, Options, Upserted, device, sending};
use backups::Backups;
use clock::{Clock, Stopwatch};
use dispatch::Dispatch;
use erasing::{Compaction, Erasing};
use false_times::ShardTimes;
use former_logins::Orphans;
use health::Health;
use keys::Keys;
use listing::Listing;
use marks::Marks;
use prints::Prints;
pub use prints::{Print, TakenBack, once_each};
pub use schedule::{Job, Queues, queues};

/// How long the worker signs before it looks for new jobs.
const SIGNING_SLICE: Duration = Duration::from_millis(30);

type Chore = fn(&mut Worker) -> Result<(), Error>;

/// Who waits for the import that is being applied, and its counts so far.
type ImportWaiter = (oneshot::Sender<Result<Upserted, Error>>, Upserted);

#[derive(Default)]
struct Upkeep {
    backups: Backups,
    erasing: Erasing,
    compaction: Compaction,
}

pub struct Worker {
    store: Store,
    options: Options,
    clock: Clock,
    shard_times: ShardTimes,
    health: Health,
    listing: Listing,
    profile: Profile,
    inherited: Inherited,
    orphans: Orphans,
    roster: Roster,
    ratchet: Ratchet,
    prints: Prints,
    /// Of the import that is staged.
    vetting: Option<import::Vetting>,
    import_waiter: Option<ImportWaiter>,
    /// Jobs that wait for the roster to be whole.
    waiting: Vec<Job>,
    keys: Keys,
    marks: Marks,
    outbox: Outbox,
    dispatch: Dispatch,
    upkeep: Upkeep,
}

impl Worker {
    /// Blocks on the disk. Nothing is sent until [`Worker::begin`] has read the outbox.
    pub fn open(
        store: Store,
        identity: &Identity,
        directories: Directories,
        shared: (Arc<Handoff>, Arc<AtomicU64>),
        options: Options,
    ) -> Result<Self, Error> {
        let (listing, clock) = (Listing::new(identity, directories), Clock::new());
        let arrangement = listing.arrangement(clock.wall_ms());
        let roster = Roster::load(&store, &listing.directories.latest().settings, arrangement)?;
        Ok(Self {
            health: Health::new(clock.instant()),
            profile: device::profile(&store, &listing.directories, &listing.key)?,
            inherited: Inherited::default(),
            orphans: Orphans::default(),
            shard_times: ShardTimes::default(),
            ratchet: Ratchet::load(&store)?,
            prints: Prints::default(),
            vetting: None,
            import_waiter: None,
            waiting: Vec::new(),
            keys: Keys::load(&store, &roster, clock.instant())?,
            marks: Marks::default(),
            outbox: Outbox::default(),
            dispatch: Dispatch::new(&listing, shared, clock.wall_ms()),
            upkeep: Default::default(),
            roster,
            store,
            options,
            clock,
            listing,
        })
    }

    /// Checks the store and reads the outbox, which take longer when there is more to send.
    pub fn begin(&mut self) -> Result<(), Error> {
        self.store.check_structure()?;
        self.store.reconcile()?;
        self.inherited = Inherited::load(&self.store)?;
        self.outbox = Outbox::load(&self.store)?;
        self.load_orphans()?;
        self.recall_uptime()?;
        // These writes can wait, so that a full disk does not stop what was accepted.
        let _unwritten = import::discard(&self.roster, &self.store);
        for number in &self.outbox.open.numbers {
            let Some(alert) = unless_damaged(self.outbox.read(&self.store, number))? else {
                continue;
            };
            self.outbox.doubts.handle_forgotten(number, &alert);
            for id in alert.ids().filter(|_| !alert.is_notice) {
                if self.store.alert_number(id.0)? != Some(number) {
                    let _unwritten = self.store.index_alert(id.0, number);
                }
            }
        }
        let _unwritten = self.store.write_mended();
        self.health.begun = true;
        self.follow_lost_write()?;
        self.requeue()?;
        if self.outbox.counts.queued > 0 {
            self.upkeep.compaction.postpone(&self.clock);
        }
        self.note_return()
    }

    /// Most notices are about cover, and end here without a change of thread.
    pub fn hear(&mut self, notice: Notice) {
        self.clock.read();
        match notice {
            Notice::Offered(it) => {
                self.dispatch
                    .sender
                    .handle_offer(it.shard(), it.round(), self.clock.now())
            }
            Notice::Receipt(receipt) => {
                let certified_ms = self.settings().round_start_ms(receipt.round);
                self.clock
                    .expect_receipts_every(self.settings().page_gap_ms());
                self.note_shard_time(receipt.shard, certified_ms);
                self.clock.handle_receipt(certified_ms);
                self.listing.handle_receipt(receipt.directory);
                self.outbox.doubts.handle_receipt();
                let (directories, now_ms) = (&self.listing.directories, self.clock.wall_ms());
                let risen = self.ratchet.handle_receipt(&receipt, directories, now_ms);
                self.keys.handle_risen_floors(risen);
                (self.dispatch).handle_receipt(&receipt, &self.listing, self.clock.wall_ms());
            }
            Notice::Directory(next) => self.listing.add(next),
            Notice::Outage(outage) => self.health.outages.push(outage),
        }
    }

    /// Whether a step is due with no job to prompt it.
    pub fn has_work(&self) -> bool {
        let now = self.clock.instant();
        if !self.waiting.is_empty() && !self.is_applying() {
            return true;
        }
        if self.check_sound().is_err() {
            return self.clock.has_reached(self.health.reload_at);
        }
        let flush_due = self.health.flush_is_due(now);
        if self.health.troubled || !self.health.begun {
            return flush_due;
        }
        self.dispatch.has_news()
            || (self.dispatch.claims.are_unpaid() && self.clock.certified().is_some())
            || !self.health.outages.is_empty()
            || self.listing.is_new()
            || self.dispatch.sender.has_work(Priority::Express)
            || self.has_deadlines()
            || self.outbox.doubts.is_due(self.round(), now)
            || self.has_stale_texts()
            || self
                .listing
                .directories
                .at_time(self.clock.wall_ms())
                .version
                != self.dispatch.sender.directory().version
            || self.stamps_need_work()
            || self.next_chore().is_some()
            || (flush_due
                && (self.outbox.holds_rows()
                    || !self.dispatch.held_back.is_empty()
                    || self.keys.is_unwritten()
                    || self.store.write_failure().is_some()
                    || self.health.store_error.is_some()))
    }

    /// The most pressing piece of work that no alert waits for.
    fn next_chore(&self) -> Option<Chore> {
        let (is_idle, clock, upkeep) = (!self.wants_signers(), &self.clock, &self.upkeep);
        let makes_keys = self.options.key_delay.is_some() && !self.dispatch.paused;
        Some(match () {
            () if self.health.store_error.is_some() => return None,
            () if self.listing.is_unsaved() => |it| it.listing.save(&it.store),
            () if self.too_soon() != self.outbox.too_soon => Self::requeue,
            () if self.has_unread_repairs() => Self::follow_repairs,
            () if self.shard_times.back_to_ms.is_some() => Self::follow_going_back,
            () if self.roster.summary.importing => Self::apply_import,
            () if self.owes_notices() => Self::queue_notices,
            () if self.marks_need_work() => Self::step_marks,
            () if self.keys.has_old_keys() => Self::forget_keys,
            () if makes_keys && self.keys.cohorts.has_due(clock.wall_ms()) => Self::release_keys,
            () if makes_keys && self.keys.plan_is_due(self.round(), clock.instant()) => {
                Self::plan_cohorts
            }
            () if is_idle && clock.is_unremembered() => Self::keep_uptime,
            () if is_idle && self.ratchet.is_due() => Self::step_ratchet,
            () if is_idle && upkeep.erasing.is_due(&self.profile, clock) => Self::erase_old_alerts,
            () if is_idle && upkeep.compaction.is_due(clock) => Self::compact,
            () if is_idle && upkeep.backups.is_due(&self.profile, clock) => Self::back_up,
            () if is_idle && self.roster.is_indexing() => |it| it.roster.go_on_indexing(&it.store),
            () => return None,
        })
    }

    fn forget_keys(&mut self) -> Result<(), Error> {
        self.keys.forget_old_keys(&self.ratchet);
        Ok(())
    }

    fn release_keys(&mut self) -> Result<(), Error> {
        let (delay, now_ms) = (
            self.options.key_delay.unwrap_or_default(),
            self.clock.wall_ms(),
        );
        self.keys.release(&mut self.dispatch.sender, delay, now_ms);
        Ok(())
    }

    fn plan_cohorts(&mut self) -> Result<(), Error> {
        self.keys.plan(&self.roster, &self.store, &self.clock)
    }

    fn wants_signers(&self) -> bool {
        !self.health.troubled && self.dispatch.sender.has_work(Priority::Bulk)
    }

    fn sign_bulk(&mut self, threads: usize) {
        self.clock.read();
        if self.wants_signers() {
            self.attempt(|worker| worker.sign(Priority::Bulk, threads));
        }
    }

    fn flush(&mut self) {
        if self.check_sound().is_err() {
            return;
        }
        self.cancel_held_back();
        let flushed = (self.outbox.flush(&self.store)).and_then(|()| self.keys.flush(&self.store));
        let _unwritten = self.store.write_mended();
        if flushed.is_ok() && self.store.write_failure().is_some() {
            let _still_failing = self.store.try_writing();
        }
        self.health.handle_flush(flushed, self.clock.instant());
        self.do_chore();
    }

    fn do_chore(&mut self) {
        if self.health.store_error.is_some() {
            self.upkeep.backups.drop_copy();
        }
        self.store.forget_dropped_copies();
        if let Some(chore) = self.next_chore().filter(|_| self.health.begun) {
            let outcome = chore(self);
            self.health.handle_chore(outcome);
        }
    }

    fn attempt(&mut self, work: impl FnOnce(&mut Self) -> Result<(), Error>) {
        let outcome = work(self);
        self.health.handle_step(outcome);
    }

    /// Signs, for one slice of time, for the buckets that have work of at least this priority.
    fn sign(&mut self, priority: Priority, threads: usize) -> Result<(), Error> {
        let stopwatch = Stopwatch::start();
        let layout = lantern_notification::Layout::of(self.settings());
        let source = Source::new(&mut self.store, &mut self.outbox, &self.roster, layout);
        while self.dispatch.sender.has_work(priority) && stopwatch.elapsed() < SIGNING_SLICE {
            sending::refill(
                &mut self.dispatch.sender,
                &source,
                threads,
                self.clock.wall_ms(),
            )?;
        }
        Ok(())
    }

    fn work(&mut self) -> Result<(), Error> {
        if !self.health.begun {
            return Ok(());
        }
        let has_new_directory = self.listing.take_news(&self.store);
        if has_new_directory || self.health.troubled {
            self.note_return()?;
        }
        self.health.write_outages(&self.store);
        self.attempt(Self::settle);
        self.follow_stamps()?;
        let in_force = self.listing.directories.at_time(self.clock.wall_ms());
        let outdated = in_force.version != self.dispatch.sender.directory().version;
        let was_unlisted = self.dispatch.sender.pace().lanes == 0;
        if self.health.troubled
            || ((outdated || has_new_directory) && self.dispatch.paused != self.must_pause())
            || (outdated
                && (was_unlisted
                    || !self
                        .dispatch
                        .sender
                        .adopt((in_force, &self.listing.directories))))
        {
            self.requeue()?;
        }
        self.remake_stale_texts()?;
        self.meet_deadlines()?;
        self.sign(Priority::Express, 1)?;
        self.do_chore();
        Ok(())
    }

    fn round(&self) -> Duration {
        Duration::from_millis(self.settings().round_ms.into())
    }

    fn settings(&self) -> &Settings {
        &self.dispatch.sender.directory().settings
    }

    pub fn directories(&self) -> Directories {
        self.listing.directories.clone()
    }
}
