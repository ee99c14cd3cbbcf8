//! The bundles in which a member has found a record, until their vouchers come.

use std::collections::HashMap;

use ed25519_dalek::VerifyingKey;
use serde::{Deserialize, Serialize};

use crate::columns::Columns;
use crate::holder::Holder;
use crate::old::bundle::Claimed;
use crate::old::open::{self, Vouched};
use crate::old::pending::MAX_PENDING;
use crate::pair::{Day, DayKey};
use crate::symmetric::Salt;

/// How long after a bundle a reader is sure to wait for its voucher. Fellow recipients can make false
/// bundles that only the lack of a voucher tells apart, so nothing is dropped sooner, and this
/// bounds what a reader holds.
pub(crate) const VOUCHER_PAGES: u64 = 512;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Bundle {
    pub key: DayKey,
    pub salt: Salt,
    pub slot: u8,
    fields: Option<Vec<u8>>,
    pub day: Day,
    /// Anyone can publish copies, so the organizer may count on any page from the first to the last.
    pub first_page: u64,
    last_page: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Unvouched(Vec<Bundle>);

impl Bundle {
    pub fn new(claimed: Claimed, day: Day, page: u64) -> Self {
        Self {
            key: claimed.key,
            salt: claimed.salt,
            slot: claimed.slot as u8,
            fields: claimed.fields,
            day,
            first_page: page,
            last_page: page,
        }
    }

    /// At most one of the bundles that open in a place is the organizer's.
    fn place(&self) -> (Salt, u8) {
        (self.salt, self.slot)
    }

    /// What the organizer vouches for in `page`, if the voucher is there.
    pub fn vouched(&self, device: &VerifyingKey, page: &Columns) -> Option<Vouched> {
        let holder = Holder::new(self.key.clone(), Some(self.slot));
        let matches = page.tags().matches(&holder.tag_key).into_iter();
        let mut vouched =
            matches
                .filter(|_| page.layout.has_bundles())
                .find_map(|(index, slot)| {
                    open::record(&holder, device, page.layout, page.column(index), slot)
                })?;
        vouched.fields = self.fields.clone();
        Some(vouched)
    }
}

impl Unvouched {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn hold(&mut self, bundle: Bundle) {
        if self.0.len() >= MAX_PENDING {
            self.drop_overdue(bundle.last_page);
        }
        let is_same = |it: &&mut Bundle| it.key.0 == bundle.key.0 && it.slot == bundle.slot;
        match self.0.iter_mut().find(is_same) {
            Some(held) => {
                held.first_page = held.first_page.min(bundle.first_page);
                held.last_page = held.last_page.max(bundle.last_page);
            }
            None => self.0.push(bundle),
        }
    }

    /// The earliest in each place stay, since a reader with a backlog may have `page` long before
    /// those that follow them. False ones are made from a true one, so they come later.
    fn drop_overdue(&mut self, page: u64) {
        let mut earliest = HashMap::new();
        for bundle in &self.0 {
            let first = earliest.entry(bundle.place()).or_insert(u64::MAX);
            *first = bundle.first_page.min(*first);
        }
        self.0.retain(|it| {
            it.first_page == earliest[&it.place()]
                || page <= it.last_page.saturating_add(VOUCHER_PAGES)
        });
    }

    /// The others in the place of one that is vouched for are false.
    pub fn drop_rivals(&mut self, vouched: &Bundle) {
        self.0.retain(|it| it.place() != vouched.place());
    }

    /// Takes out those whose vouchers are in `page`.
    pub fn take_vouched(
        &mut self,
        device: &VerifyingKey,
        page: &Columns,
    ) -> Vec<(Bundle, Vouched)> {
        let mut taken = Vec::new();
        for bundle in std::mem::take(&mut self.0) {
            match bundle.vouched(device, page) {
                Some(vouched) => taken.push((bundle, vouched)),
                None => self.0.push(bundle),
            }
        }
        taken
    }

    pub fn forget_before(&mut self, today: Day) {
        self.0.retain(|it| it.day.last_of_wait() >= today);
    }
}
