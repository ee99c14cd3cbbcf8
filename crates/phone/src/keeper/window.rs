//! Pages and organizers' keys, prepared once for any number of members to scan.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::OnceLock;

use ed25519_dalek::VerifyingKey;
use lantern_notification::{Columns, LOOKBACK_PAGES};
use lantern_protocol::{OrganizerId, SignedDirectory};

use crate::chain::VerifiedPage;

/// The newest page and those just before it.
#[derive(Default)]
pub struct Window {
    /// Consecutive.
    pub(crate) pages: Vec<VerifiedPage>,
    pub(super) columns: Vec<Columns>,
    pub(super) devices: Devices,
}

/// Pages that came out of order, as far as new ones may need them.
#[derive(Default)]
pub(super) struct Preview {
    columns: BTreeMap<u64, Columns>,
    pub devices: Devices,
}

/// The organizers' keys in one directory. Each is decompressed when a member first needs it.
#[derive(Default)]
pub(super) struct Devices {
    directory: Option<SignedDirectory>,
    /// Every version that has been set.
    seen: Vec<SignedDirectory>,
    keys: Vec<OnceLock<Option<Box<VerifyingKey>>>>,
}

impl Window {
    /// Adds the next page. One that does not follow the last starts the window afresh.
    pub fn push(&mut self, page: VerifiedPage) {
        let number = page.header().number;
        if self
            .newest()
            .is_none_or(|newest| newest.header().number.next() != number)
        {
            self.pages.clear();
            self.columns.clear();
        } else if self.pages.len() as u64 > LOOKBACK_PAGES {
            self.pages.remove(0);
            self.columns.remove(0);
        }
        if self.columns.len() as u64 == LOOKBACK_PAGES {
            self.columns.reserve_exact(1);
        }
        self.columns.push(page.columns().clone());
        self.devices.set(page.directory());
        self.pages.push(page);
    }

    pub(crate) fn newest(&self) -> Option<&VerifiedPage> {
        self.pages.last()
    }
}

impl Preview {
    /// Returns the pages at hand in which the rest of an alert in this one may lie.
    pub fn add(&mut self, page: &VerifiedPage, passed: &Window) -> Vec<Columns> {
        let number = page.header().number.0;
        let newest = self.newest().unwrap_or(0).max(number);
        let is_near = |other: u64| other.abs_diff(number) <= LOOKBACK_PAGES;
        (self.columns).retain(|other, _| is_near(*other) || *other + LOOKBACK_PAGES >= newest);
        let others = passed.columns.iter().chain(self.columns.values());
        let near = others.filter(|it| is_near(it.number())).cloned().collect();
        self.columns.insert(number, page.columns().clone());
        self.devices.set(page.directory());
        near
    }

    pub fn newest(&self) -> Option<u64> {
        self.columns.keys().next_back().copied()
    }
}

impl Devices {
    pub fn set(&mut self, directory: &SignedDirectory) {
        if self
            .directory
            .as_ref()
            .is_none_or(|held| held.version != directory.version)
        {
            self.keys = vec![OnceLock::new(); directory.organizers.len()];
            self.directory = Some(directory.clone());
            if self.seen.iter().all(|it| it.version != directory.version) {
                self.seen.push(directory.clone());
            }
        }
    }

    /// Those of `others` in which the organizer's present key had not yet been revoked. Out of order
    /// they may be later than the page in hand, and must then have been set before.
    pub fn before_revocation<'a>(
        &self,
        id: OrganizerId,
        others: &'a [Columns],
    ) -> Cow<'a, [Columns]> {
        let key = |it: &SignedDirectory| it.organizer(id).map(|entry| entry.card.signing);
        let revokes = |it: &&SignedDirectory| {
            (self.directory.iter()).any(|own| own.version < it.version && key(own) != key(it))
        };
        let start_ms = |it: &SignedDirectory| it.settings.round_start_ms(it.activation);
        match self.seen.iter().filter(revokes).map(start_ms).min() {
            Some(ms) => others
                .iter()
                .filter(|it| it.time_ms() < ms)
                .cloned()
                .collect(),
            None => Cow::Borrowed(others),
        }
    }

    /// An organizer's name and key, unless she has been removed.
    pub fn get(&self, id: OrganizerId) -> Option<(&str, &VerifyingKey)> {
        let organizers = &self.directory.as_ref()?.organizers;
        let index = organizers
            .binary_search_by_key(&id, |entry| entry.id)
            .ok()?;
        let entry = &organizers[index];
        let decompress = || {
            VerifyingKey::from_bytes(&entry.card.signing.0)
                .ok()
                .map(Box::new)
        };
        Some((
            &entry.name,
            self.keys[index].get_or_init(decompress).as_deref()?,
        ))
    }
}
