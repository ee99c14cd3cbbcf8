//! Pages and organizers' keys, prepared once for any number of members to scan.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use ed25519_dalek::VerifyingKey;
use lantern_notification::LOOKBACK_PAGES;
use lantern_protocol::{OrganizerId, PageNumber, SignedDirectory};

use crate::chain::VerifiedPage;

/// The newest page and those just before it.
#[derive(Default)]
pub struct Window {
    /// Consecutive.
    pub(crate) pages: Vec<VerifiedPage>,
    pub(super) devices: Devices,
}

/// Pages that came out of order, as far as new ones may need them.
#[derive(Default)]
pub(super) struct Preview {
    pages: BTreeMap<u64, VerifiedPage>,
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
        } else if self.pages.len() as u64 > LOOKBACK_PAGES {
            self.pages.remove(0);
        }
        self.devices.set(page.directory());
        self.pages.push(page);
    }

    pub(crate) fn newest(&self) -> Option<&VerifiedPage> {
        self.pages.last()
    }
}

impl Preview {
    pub fn add(&mut self, page: &VerifiedPage) {
        let number = page.header().number.0;
        let newest = self.newest().unwrap_or(0).max(number);
        (self.pages).retain(|other, _| {
            other.abs_diff(number) <= LOOKBACK_PAGES || *other + LOOKBACK_PAGES >= newest
        });
        self.pages.insert(number, page.clone());
        self.devices.set(page.directory());
    }

    /// The other pages at hand in which the rest of an alert in this one may lie.
    pub fn near<'a>(
        &'a self,
        page: PageNumber,
        passed: &'a Window,
    ) -> impl Iterator<Item = &'a VerifiedPage> + Clone {
        let others = passed.pages.iter().chain(self.pages.values());
        others
            .filter(move |it| (1..=LOOKBACK_PAGES).contains(&it.header().number.0.abs_diff(page.0)))
    }

    pub fn newest(&self) -> Option<u64> {
        self.pages.keys().next_back().copied()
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

    /// When the organizer's present key was revoked, if a later version has been set before.
    pub fn revoked_ms(&self, id: OrganizerId) -> Option<u64> {
        let key = |it: &SignedDirectory| it.organizer(id).map(|entry| entry.card.signing);
        let revokes = |it: &&SignedDirectory| {
            (self.directory.iter()).any(|own| own.version < it.version && key(own) != key(it))
        };
        let start_ms = |it: &SignedDirectory| it.settings.round_start_ms(it.activation);
        self.seen.iter().filter(revokes).map(start_ms).min()
    }

    pub fn directory(&self) -> Option<&SignedDirectory> {
        self.directory.as_ref()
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
