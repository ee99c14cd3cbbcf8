//! What is being sent: the sender, what it has been given and has reported, and the budget's claims.
//!
//! It keeps the sender in step with the [books](crate::books), and can be made again from them. Its methods
//! come in layers: [`queueing`], then [`progress`], then [`restarts`].

pub mod keys;
mod marks;
mod progress;
mod queueing;
mod restarts;
pub mod standing;

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use lantern_notification::{AlertId, Priority};
use lantern_protocol::{Settings, fresh};
use lantern_sending::{Exposure, Handoff, Notification, Outcome, Sender};
use roaring::RoaringBitmap;

use crate::books::Books;
use crate::books::clock::{Certified, Stopwatch};
use crate::outbox::express::Allowance;
use crate::outbox::source::Source;
use crate::sending::budget::Claims;
use crate::{Result, sending};
use keys::Keys;
use marks::Marks;

/// How long it signs before the worker looks for new jobs.
const SIGNING_SLICE: Duration = Duration::from_millis(30);

pub struct Dispatch {
    pub sender: Sender,
    pub handoff: Arc<Handoff>,
    pub keys: Keys,
    pub marks: Marks,
    pub express: Allowance,
    pub claims: Claims,
    /// Units that the ledger has paid for, for the links to claim.
    paid_claims: Arc<AtomicU64>,
    /// What receipts have said that the outbox has yet to take.
    pub saved: Vec<Notification>,
    unsure: Vec<Exposure>,
    /// As in the [status](crate::Status::columns_saved).
    pub columns_saved: u64,
    pub last_column_ms: Option<u64>,
    /// The sender was given nothing, so that only cover is offered.
    pub paused: bool,
    /// Alerts whose cancel could not be written. They are kept from the sender until it is.
    pub held_back: BTreeMap<u32, AlertId>,
    /// For each merged alert, those whose text has changed while it is unsaved for them.
    pub stale_texts: BTreeMap<u32, RoaringBitmap>,
    /// The order in which the sender was first given each open alert.
    places: BTreeMap<u32, u32>,
    next_place: u32,
    /// By class of length, the bytes that one letter of a mailing has been found to take.
    letter_bytes: BTreeMap<usize, u32>,
}

impl Dispatch {
    /// It is paused.
    pub fn new(books: &Books, handoff: Arc<Handoff>, paid_claims: Arc<AtomicU64>) -> Result<Self> {
        Ok(Self {
            keys: Keys::load(books)?,
            marks: Marks::default(),
            sender: sender(books, &handoff),
            handoff,
            express: Allowance::default(),
            claims: Claims::default(),
            paid_claims,
            saved: Vec::new(),
            unsure: Vec::new(),
            columns_saved: 0,
            last_column_ms: None,
            paused: true,
            held_back: BTreeMap::new(),
            stale_texts: BTreeMap::new(),
            places: BTreeMap::new(),
            next_place: 0,
            letter_bytes: BTreeMap::new(),
        })
    }

    /// Forgets all work in progress.
    pub fn reset(&mut self, books: &Books, paused: bool) {
        self.unsure.extend(self.sender.take_unsure());
        self.sender = sender(books, &self.handoff);
        (self.paused, self.stale_texts) = (paused, BTreeMap::new());
    }

    /// An alert's place among its equals, which it keeps however often it is queued again.
    fn place(&mut self, number: u32) -> u32 {
        *self.places.entry(number).or_insert_with(|| {
            self.next_place = self.next_place.saturating_add(1);
            self.next_place
        })
    }

    pub fn handle_receipt(&mut self, books: &Books, receipt: &Outcome) {
        let (listing, now_ms) = (&books.listing, books.clock.wall_ms());
        let saved = (self.sender).handle_receipt(receipt, &listing.directories, now_ms);
        self.saved.extend(saved);
        self.unsure.extend(self.sender.take_unsure());
        let columns = self.sender.take_alert_columns();
        let start_ms = (self.sender.directory().settings).round_start_ms(receipt.round);
        self.columns_saved += columns;
        if columns > 0 {
            // One that lies ahead is by clocks that have since been put right.
            let earlier = self.last_column_ms.filter(|it| *it <= now_ms);
            self.last_column_ms = earlier.max(Some(start_ms));
        }
    }

    /// The sender finds some between receipts too.
    pub fn take_unsure(&mut self) -> Vec<Exposure> {
        [std::mem::take(&mut self.unsure), self.sender.take_unsure()].concat()
    }

    pub fn has_news(&self) -> bool {
        !self.saved.is_empty() || !self.unsure.is_empty()
    }

    /// Under a budget, pays for the alerts that have started, and lets the links claim for them.
    /// The ledger's windows never go back, and a charge to one that has ended is forgotten.
    pub fn pay_claims(&mut self, books: &Books, now: Certified) {
        let directories = (&**self.sender.directory(), &books.listing.directories);
        match (self.claims).charge(&books.store, directories, now.reached_ms()) {
            Ok(units) => _ = self.paid_claims.fetch_add(units, Ordering::Relaxed),
            Err(error) => {
                tracing::error!(%error, "the ledger was not written, so nothing is claimed")
            }
        }
    }

    pub fn round(&self) -> Duration {
        Duration::from_millis(self.settings().round_ms.into())
    }

    pub fn settings(&self) -> &Settings {
        &self.sender.directory().settings
    }

    pub fn wants_signers(&self, books: &Books) -> bool {
        !books.health.troubled && self.sender.has_work(Priority::Bulk)
    }

    /// Signs, for one slice of time, for the buckets that have work of at least this priority.
    pub fn sign(&mut self, books: &mut Books, priority: Priority, threads: usize) -> Result<()> {
        self.show_expiry(books);
        let stopwatch = Stopwatch::start();
        let layout = lantern_notification::Layout::of(self.settings());
        let source = Source::new(&mut books.store, &mut books.outbox, &books.roster, layout);
        while self.sender.has_work(priority) && stopwatch.elapsed() < SIGNING_SLICE {
            let now_ms = books.clock.wall_ms();
            sending::refill(&mut self.sender, &source, threads, now_ms)?;
        }
        Ok(())
    }

    /// Tells the links how long the plans are good for, in case the worker does not run again by then.
    fn show_expiry(&self, books: &Books) {
        let (outbox, now_ms) = (&books.outbox, books.clock.now_ms());
        let first = (outbox.expiries.range((Excluded(outbox.lapsed), Unbounded))).next();
        // A mailing is taken out in slices. If that began in time, other alerts do not wait for its end.
        let round_ago_ms = now_ms.saturating_sub(self.settings().round_ms.into());
        let least_ms = if self.handoff.has_expired(round_ago_ms) {
            0
        } else {
            now_ms
        };
        self.handoff.set_expiry(first.map(|it| it.0.max(least_ms)));
    }

    /// For work that cannot be refused. If it fails half way, the sender is made again from the store.
    pub fn attempt(
        &mut self,
        books: &mut Books,
        work: impl FnOnce(&mut Self, &mut Books) -> Result<()>,
    ) {
        let outcome = work(self, books);
        books.health.handle_step(outcome);
    }

    /// Whether another version of the directory is in force than the sender's.
    pub fn is_outdated(&self, books: &Books) -> bool {
        books.in_force().version != self.sender.directory().version
    }

    pub fn marks_need_work(&self, books: &Books) -> bool {
        !self.paused && self.marks.need_work(books, &self.sender)
    }
}

fn sender(books: &Books, handoff: &Arc<Handoff>) -> Sender {
    let (all, device) = (&books.listing.directories, &books.listing.device);
    let directory = all.at_time(books.clock.wall_ms());
    Sender::new((directory, all), device, handoff.clone(), &mut fresh::rng())
}
