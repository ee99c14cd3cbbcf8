//! Everything that depends on what is real: the roster, the outbox and the signing.
//!
//! One task owns it all and works in short steps on low-priority threads, so nothing here needs a
//! lock and nothing here can hold up an offer.

mod clock;
mod intake;
mod keys;
mod people;
mod permission;
mod progress;
mod repair;
mod schedule;
mod status;
#[cfg(test)]
mod tests;
mod timetables;
mod upkeep;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use ed25519_dalek::SigningKey;
use lantern_notification::Priority;
use lantern_protocol::{Directories, Identity, PublicKey, Settings, fresh};
use lantern_sending::{Handoff, Notification, Sender};

use crate::links::Notice;
use crate::outbox::source::Source;
use crate::outbox::{Outbox, express};
use crate::profile::Profile;
use crate::roster::{Ratchet, Roster, import};
use crate::sending::budget::Claims;
use crate::store::{Row, Store, Table, unless_damaged};
use crate::{Error, Options, Outage, device, now_ms, sending};
pub use schedule::{Job, Queues, queues};

/// How long the worker signs before it looks for new jobs.
const SIGNING_SLICE: Duration = Duration::from_millis(30);
/// How often progress is written.
const FLUSH_INTERVAL: Duration = Duration::from_millis(1000);
const KEPT_OUTAGES: u32 = 100;

impl Row for Outage {
    const TABLE: Table = Table::Outages;
}

type Chore = fn(&mut Worker) -> Result<(), Error>;

pub struct Worker {
    store: Store,
    options: Options,
    key: PublicKey,
    device: Arc<SigningKey>,
    directories: Directories,
    profile: Profile,
    clock: clock::Clock,
    roster: Roster,
    ratchet: Ratchet,
    keys: keys::Keys,
    import_waiter: Option<people::ImportWaiter>,
    outbox: Outbox,
    express: express::Allowance,
    claims: Claims,
    backups: upkeep::Backups,
    erasing: upkeep::Erasing,
    compaction: upkeep::Compaction,
    sender: Sender,
    handoff: Arc<Handoff>,
    /// Units that the ledger has paid for, for the links to claim.
    paid_claims: Arc<AtomicU64>,
    /// What the links have reported that needs the disk.
    saved: Vec<Notification>,
    unsure: Vec<lantern_sending::Glimpse>,
    outages: Vec<Outage>,
    has_new_directory: bool,
    flushed: Instant,
    /// A step failed half way, so the sender must be made again from the store.
    troubled: bool,
    /// The outbox has been read.
    begun: bool,
    /// The sender was given nothing, so that only cover is offered.
    paused: bool,
    /// Someone's details have changed while a merged text for her is unsaved.
    stale_texts: bool,
    /// The store's latest failure. Chores wait until the next flush has cleared it.
    store_error: Option<Error>,
    /// A version of the directory has yet to be written.
    unsaved_directory: bool,
}

impl Worker {
    /// Blocks on the disk. Nothing is sent until [`Worker::begin`] has read the outbox.
    pub fn open(
        store: Store,
        identity: &Identity,
        directories: Directories,
        (handoff, paid_claims): (Arc<Handoff>, Arc<AtomicU64>),
        options: Options,
    ) -> Result<Self, Error> {
        let (key, device) = (
            identity.public_key(),
            Arc::new(SigningKey::from_bytes(identity.seed())),
        );
        Ok(Self {
            profile: device::profile(&store, &directories, &key)?,
            roster: Roster::load(&store, &directories.latest().settings)?,
            keys: keys::Keys::load(&store)?,
            sender: Sender::new(
                directories.at_time(now_ms()).clone(),
                &device,
                handoff.clone(),
                &mut fresh::rng(),
            ),
            store,
            options,
            key,
            device,
            directories,
            clock: Default::default(),
            ratchet: Default::default(),
            import_waiter: None,
            outbox: Outbox::default(),
            backups: Default::default(),
            erasing: Default::default(),
            compaction: Default::default(),
            express: Default::default(),
            claims: Claims::default(),
            handoff,
            paid_claims,
            saved: Vec::new(),
            unsure: Vec::new(),
            outages: Vec::new(),
            has_new_directory: false,
            flushed: Instant::now(),
            troubled: false,
            begun: false,
            paused: true,
            stale_texts: false,
            store_error: None,
            unsaved_directory: false,
        })
    }

    /// Checks the store and reads the outbox, which take longer when there is more to send.
    pub fn begin(&mut self) -> Result<(), Error> {
        self.store.check_structure()?;
        self.outbox = Outbox::load(&self.store, now_ms())?;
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
        self.begun = true;
        self.requeue()
    }

    /// Most notices are about cover, and end here without a change of thread.
    pub fn hear(&mut self, notice: Notice) {
        match notice {
            Notice::Offered(it) => self
                .sender
                .handle_offer(it.shard(), it.round(), clock::read()),
            Notice::Receipt(receipt) => {
                let certified_ms = self.settings().round_start_ms(receipt.round);
                self.clock.handle_receipt(certified_ms);
                self.outbox.doubts.handle_receipt();
                self.ratchet.handle_receipt(certified_ms, now_ms());
                let saved = (self.sender).handle_receipt(&receipt, &self.directories, now_ms());
                self.saved.extend(saved);
                self.unsure.extend(self.sender.take_unsure());
            }
            Notice::Directory(next) => {
                let added = self.directories.add(next);
                added.expect("the links have added the same versions");
                self.has_new_directory = true;
            }
            Notice::Outage(outage) => self.outages.push(outage),
        }
    }

    /// Whether a step is due with no job to prompt it.
    pub fn has_work(&self) -> bool {
        let (now, flush_due) = (Instant::now(), self.flushed.elapsed() >= FLUSH_INTERVAL);
        if self.troubled || !self.begun {
            return flush_due;
        }
        !self.saved.is_empty()
            || !self.unsure.is_empty()
            || !self.outages.is_empty()
            || self.has_new_directory
            || self.sender.has_work(Priority::Express)
            || self.due().next().is_some()
            || self.outbox.doubts.is_due(self.round(), now)
            || self.must_requeue()
            || self.directories.at_time(now_ms()).version != self.sender.directory().version
            || self.stamps_need_work()
            || self.next_chore().is_some()
            || (flush_due
                && (self.outbox.holds_rows()
                    || self.keys.is_unwritten()
                    || self.store_error.is_some()))
    }

    fn must_requeue(&self) -> bool {
        self.troubled || (self.stale_texts && !self.roster.summary.importing)
    }

    /// The most pressing piece of work that no alert waits for.
    fn next_chore(&self) -> Option<Chore> {
        let is_idle = !self.wants_signers();
        Some(match () {
            () if self.store_error.is_some() => return None,
            () if self.unsaved_directory => Self::save_directories,
            () if self.has_unread_repairs() => Self::follow_repairs,
            () if self.roster.summary.importing => Self::apply_import,
            () if self.owes_notices() => Self::queue_notices,
            () if self.keys_are_due() => Self::tend_keys,
            () if is_idle && self.ratchet.is_due() => Self::step_ratchet,
            () if is_idle && self.erasing_is_due() => Self::erase_old_alerts,
            () if is_idle && self.compaction_is_due() => Self::compact,
            () if is_idle && self.backup_is_due() => Self::back_up,
            () => return None,
        })
    }

    fn wants_signers(&self) -> bool {
        !self.troubled && self.sender.has_work(Priority::Bulk)
    }

    /// Does the jobs, and all else that is due but bulk signing.
    pub fn step(&mut self, jobs: Vec<Job>) {
        let (mut drafts, mut senders, mut calls) = (Vec::new(), Vec::new(), Vec::new());
        for job in jobs {
            match job {
                Job::Send(more, sender) => {
                    senders.push((more.len(), sender));
                    drafts.extend(more);
                }
                Job::Call(call) => calls.push(call),
            }
        }
        let mut outcomes = self.accept(drafts).into_iter();
        for (count, sender) in senders {
            let _gone = sender.send(outcomes.by_ref().take(count).collect());
        }
        self.attempt(Self::work);
        match (self.claims).charge(&self.store, self.sender.directory(), now_ms()) {
            Ok(units) => _ = self.paid_claims.fetch_add(units, Ordering::Relaxed),
            Err(error) => {
                tracing::error!(%error, "the ledger was not written, so nothing is claimed")
            }
        }
        calls.into_iter().for_each(|call| call(self));
        if self.flushed.elapsed() >= FLUSH_INTERVAL {
            self.flush();
        }
    }

    fn sign_bulk(&mut self, threads: usize) {
        if self.wants_signers() {
            self.attempt(|worker| worker.sign(Priority::Bulk, threads));
        }
    }

    fn flush(&mut self) {
        self.flushed = Instant::now();
        (self.outbox.booked).forget_past(self.sender.directory(), now_ms());
        let flushed = self
            .outbox
            .flush(&self.store)
            .and_then(|()| self.keys.flush(&self.store));
        if !self.troubled {
            self.store_error = None;
        }
        if let Err(error) = flushed {
            tracing::error!(%error, "progress is not being written, so a restart will resend");
            self.store_error = Some(error);
        }
        self.do_chore();
    }

    fn do_chore(&mut self) {
        if let Some(chore) = self.next_chore().filter(|_| self.begun)
            && let Err(error) = chore(self)
        {
            tracing::error!(%error, "a write failed, and will be tried again");
            self.store_error = Some(error);
        }
    }

    fn attempt(&mut self, work: impl FnOnce(&mut Self) -> Result<(), Error>) {
        if let Err(error) = work(self) {
            tracing::error!(%error, "alerts wait until the store works again");
            (self.troubled, self.store_error) = (true, Some(error));
        }
    }

    /// Signs, for one slice of time, for the buckets that have work of at least this priority.
    fn sign(&mut self, priority: Priority, threads: usize) -> Result<(), Error> {
        let started = Instant::now();
        let column_bytes = self.settings().column_bytes.into();
        let source = Source::new(
            &mut self.store,
            &mut self.outbox,
            &self.roster,
            column_bytes,
        );
        while self.sender.has_work(priority) && started.elapsed() < SIGNING_SLICE {
            sending::refill(&mut self.sender, &source, threads)?;
        }
        Ok(())
    }

    fn work(&mut self) -> Result<(), Error> {
        if !self.begun {
            return Ok(());
        }
        let has_new_directory = std::mem::take(&mut self.has_new_directory);
        if has_new_directory {
            self.unsaved_directory = self.save_directories().is_err();
        }
        for outage in std::mem::take(&mut self.outages) {
            if let Err(error) = self.record(outage) {
                tracing::error!(%error, "an outage was not written");
            }
        }
        self.attempt(Self::settle);
        self.follow_stamps()?;
        let in_force = self.directories.at_time(now_ms());
        let outdated = in_force.version != self.sender.directory().version;
        if self.must_requeue()
            || ((outdated || has_new_directory) && self.paused != self.must_pause())
            || (outdated && !self.sender.adopt(in_force))
        {
            self.requeue()?;
        }
        self.meet_deadlines()?;
        self.sign(Priority::Express, 1)?;
        self.do_chore();
        Ok(())
    }

    fn save_directories(&mut self) -> Result<(), Error> {
        device::save_directories(&self.store, &self.directories)?;
        self.unsaved_directory = false;
        Ok(())
    }

    fn record(&self, outage: Outage) -> Result<(), Error> {
        let number = self.store.next_number::<Outage>()?;
        self.store.transaction(|| {
            self.store.put(number, &outage)?;
            number
                .checked_sub(KEPT_OUTAGES)
                .map_or(Ok(()), |old| self.store.delete::<Outage>(old..=old))
        })
    }

    fn round(&self) -> Duration {
        Duration::from_millis(self.settings().round_ms.into())
    }

    fn settings(&self) -> &Settings {
        &self.sender.directory().settings
    }

    pub fn directories(&self) -> Directories {
        self.directories.clone()
    }
}
