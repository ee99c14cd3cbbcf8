//! The worker's end of the send path: the sender, what it has reported, and the budget's claims.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use lantern_notification::AlertId;
use lantern_protocol::fresh;
use lantern_sending::{Exposure, Handoff, Notification, Outcome, Sender};
use roaring::RoaringBitmap;

use super::clock::Certified;
use super::listing::Listing;
use crate::outbox::express::Allowance;
use crate::sending::budget::Claims;
use crate::store::Store;

pub struct Dispatch {
    pub sender: Sender,
    pub handoff: Arc<Handoff>,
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
    pub places: BTreeMap<u32, u32>,
    next_place: u32,
    /// By class of length, the bytes that one letter of a mailing has been found to take.
    pub letter_bytes: BTreeMap<usize, u32>,
}

impl Dispatch {
    /// It is paused.
    pub fn new(
        listing: &Listing,
        (handoff, paid_claims): (Arc<Handoff>, Arc<AtomicU64>),
        now_ms: u64,
    ) -> Self {
        Self {
            sender: sender(listing, &handoff, now_ms),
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
        }
    }

    /// Forgets all work in progress.
    pub fn reset(&mut self, listing: &Listing, paused: bool, now_ms: u64) {
        self.unsure.extend(self.sender.take_unsure());
        self.sender = sender(listing, &self.handoff, now_ms);
        (self.paused, self.stale_texts) = (paused, BTreeMap::new());
    }

    /// An alert's place among its equals, which it keeps however often it is queued again.
    pub fn place(&mut self, number: u32) -> u32 {
        *self.places.entry(number).or_insert_with(|| {
            self.next_place = self.next_place.saturating_add(1);
            self.next_place
        })
    }

    pub fn handle_receipt(&mut self, receipt: &Outcome, listing: &Listing, now_ms: u64) {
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
    pub fn pay_claims(&mut self, store: &Store, listing: &Listing, now: Certified) {
        let directories = (&**self.sender.directory(), &listing.directories);
        match (self.claims).charge(store, directories, now.reached_ms()) {
            Ok(units) => _ = self.paid_claims.fetch_add(units, Ordering::Relaxed),
            Err(error) => {
                tracing::error!(%error, "the ledger was not written, so nothing is claimed")
            }
        }
    }
}

fn sender(listing: &Listing, handoff: &Arc<Handoff>, now_ms: u64) -> Sender {
    let directory = listing.directories.at_time(now_ms);
    Sender::new(
        (directory, &listing.directories),
        &listing.device,
        handoff.clone(),
        &mut fresh::rng(),
    )
}
