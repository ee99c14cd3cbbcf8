//! This device, and what the federation's directories say of it.

use std::sync::Arc;

use ed25519_dalek::SigningKey;
use lantern_protocol::{Directories, Identity, OrganizerEntry, PublicKey, SignedDirectory};
use lantern_sending::Arrangement;

use crate::store::Store;
use crate::{Result, device};

pub struct Listing {
    pub key: PublicKey,
    pub device: Arc<SigningKey>,
    pub directories: Directories,
    /// A version has come that no step has seen.
    is_new: bool,
    /// A version could not be written.
    is_unsaved: bool,
    /// A receipt has shown this device to be listed, since the newest version came.
    is_proved: bool,
    /// The newest version that a receipt has named since the start.
    named: u32,
}

impl Listing {
    pub fn new(identity: &Identity, directories: Directories) -> Self {
        Self {
            key: identity.public_key(),
            device: Arc::new(SigningKey::from_bytes(identity.seed())),
            directories,
            is_new: false,
            is_unsaved: false,
            is_proved: false,
            named: 0,
        }
    }

    /// For a version from a relay.
    pub fn add(&mut self, next: SignedDirectory) {
        self.is_proved = false;
        (self.directories.add(next)).expect("the links have added the same versions");
        self.is_new = true;
    }

    pub fn is_new(&self) -> bool {
        self.is_new
    }

    pub fn is_unsaved(&self) -> bool {
        self.is_unsaved
    }

    /// Returns whether a version has come since the last call. It is in force even if it is not written.
    pub fn take_news(&mut self, store: &Store) -> bool {
        let is_new = std::mem::take(&mut self.is_new);
        self.is_unsaved |= is_new && self.save(store).is_err();
        is_new
    }

    pub fn save(&mut self, store: &Store) -> Result<()> {
        device::save_directories(store, &self.directories)?;
        self.is_unsaved = false;
        Ok(())
    }

    /// This device's entry in the directory in force at that time, or else in one to come.
    pub fn entry(&self, time_ms: u64) -> Option<&OrganizerEntry> {
        let mut versions = self.directories.current_and_coming(time_ms);
        versions.find_map(|version| version.organizer_with_key(&self.key))
    }

    /// A plan that was withdrawn or overtaken never takes effect.
    fn is_void(&self, plan: &SignedDirectory) -> bool {
        self.directories.at(plan.activation).version != plan.version
    }

    fn not_void(&self) -> impl Iterator<Item = &SignedDirectory> {
        self.directories.iter().filter(|it| !self.is_void(it))
    }

    /// If this device has had its entry back, the last version that gave that to another. A void one
    /// counts, since what made it void may have been published late. So does a void listing of this
    /// device, if it `has_taken_over`.
    pub fn last_rival(&self, has_taken_over: bool) -> Option<u32> {
        let id = self.directories.latest().organizer_with_key(&self.key)?.id;
        let is_mine = |it: &SignedDirectory| Some(it.organizer(id)?.card.signing == self.key);
        let mut own = (self.directories.iter()).filter(|it| is_mine(it) == Some(true));
        let first = own.find(|it| has_taken_over || !self.is_void(it))?;
        let rival = (self.directories.iter()).rfind(|it| is_mine(it) == Some(false))?;
        (rival.version > first.version).then_some(rival.version)
    }

    /// When this device first joined the directory, if it has by now.
    pub fn joined_ms(&self, now_ms: u64) -> Option<u64> {
        let first = (self.not_void()).find(|it| it.organizer_with_key(&self.key).is_some())?;
        Some(first.settings.round_start_ms(first.activation)).filter(|ms| *ms <= now_ms)
    }

    pub fn arrangement(&self, now_ms: u64) -> Arrangement {
        Arrangement::of(self.directories.at_time(now_ms), &self.key)
    }

    /// For a receipt that names this version.
    pub fn handle_receipt(&mut self, version: u32) {
        if version < self.named {
            return;
        }
        self.named = version;
        let entry =
            (self.directories.version(version)).and_then(|it| it.organizer_with_key(&self.key));
        self.is_proved = entry.is_some();
    }

    pub fn is_proved(&self) -> bool {
        self.is_proved
    }

    /// Whether this device has been replaced or revoked.
    pub fn has_left(&self, now_ms: u64) -> bool {
        self.joined_ms(now_ms).is_some() && self.entry(now_ms).is_none()
    }

    /// When this device next joins or leaves the directory.
    pub fn next_change_ms(&self, now_ms: u64) -> Option<u64> {
        let mut versions = self.directories.current_and_coming(now_ms);
        let is_listed = versions.next()?.organizer_with_key(&self.key).is_some();
        let next = versions.find(|it| it.organizer_with_key(&self.key).is_some() != is_listed)?;
        Some(next.settings.round_start_ms(next.activation))
    }

    pub fn has_old_records(&self, now_ms: u64) -> bool {
        self.directories.at_time(now_ms).settings.has_old_records()
    }

    /// When that ends, if it has been announced.
    pub fn up_to_date_ms(&self, now_ms: u64) -> Option<u64> {
        let mut versions = self.directories.current_and_coming(now_ms);
        let first = versions.find(|it| !it.settings.has_old_records())?;
        Some(first.settings.round_start_ms(first.activation))
    }
}
