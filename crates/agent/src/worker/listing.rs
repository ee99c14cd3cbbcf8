//! This device, and what the federation's directories say of it.

use std::sync::Arc;

use ed25519_dalek::SigningKey;
use lantern_protocol::{Directories, Identity, OrganizerEntry, PublicKey, SignedDirectory, sizing};

use crate::store::Store;
use crate::{Error, device};

pub struct Listing {
    pub key: PublicKey,
    pub device: Arc<SigningKey>,
    pub directories: Directories,
    /// A version has come that no step has seen.
    is_new: bool,
    /// A version could not be written.
    is_unsaved: bool,
    /// The latest time at which a receipt has shown this device to be listed, since the newest version came.
    proved_ms: Option<u64>,
    /// The newest version that a relay has sent since the start. One that came by hand may be unpublished.
    published: u32,
    /// The newest version that a receipt has named since the start.
    named: u32,
}

/// The version by which this device takes its organizer's place, and the time that it names.
#[derive(Clone, Copy)]
pub struct Takeover {
    pub version: u32,
    pub planned_ms: u64,
}

impl Listing {
    pub fn new(identity: &Identity, directories: Directories) -> Self {
        Self {
            key: identity.public_key(),
            device: Arc::new(SigningKey::from_bytes(identity.seed())),
            directories,
            is_new: false,
            is_unsaved: false,
            proved_ms: None,
            published: 0,
            named: 0,
        }
    }

    /// For a version from a relay.
    pub fn add(&mut self, next: SignedDirectory) {
        (self.published, self.proved_ms) = (next.version, None);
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

    pub fn save(&mut self, store: &Store) -> Result<(), Error> {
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

    /// How this device gets its [entry](Self::entry) of that time, after the last other device to have it.
    /// A void version counts for that one, since what made it void may have been published late.
    pub fn takeover(&self, time_ms: u64) -> Option<Takeover> {
        self.takeover_from(time_ms, |_| true)
    }

    /// The same without the other devices whose time has come by neither this clock nor a receipt.
    pub fn past_takeover(&self, now_ms: u64) -> Option<Takeover> {
        let latest_ms = now_ms.max(self.proved_ms.unwrap_or(0));
        self.takeover_from(now_ms, |it| {
            it.settings.round_start_ms(it.activation) <= latest_ms
        })
    }

    fn takeover_from(
        &self,
        time_ms: u64,
        counts: impl Fn(&SignedDirectory) -> bool,
    ) -> Option<Takeover> {
        let mut versions = self.directories.current_and_coming(time_ms);
        let (listed, entry) =
            versions.find_map(|it| Some((it.version, it.organizer_with_key(&self.key)?.id)))?;
        let is_mine = |it: &SignedDirectory| Some(it.organizer(entry)?.card.signing == self.key);
        let mut earlier = self.directories.iter().take(listed as usize);
        let anothers = (earlier.rfind(|it| is_mine(it) == Some(false) && counts(it)))
            .map_or(0, |it| it.version);
        let mut later = self.directories.iter().skip(anothers as usize);
        let first = later.find(|it| is_mine(it) == Some(true) && !self.is_void(it))?;
        Some(Takeover {
            version: first.version,
            planned_ms: first.settings.round_start_ms(first.activation),
        })
    }

    pub fn is_published(&self, version: u32) -> bool {
        version <= self.published
    }

    /// When this device first joined the directory, if it has by now.
    pub fn joined_ms(&self, now_ms: u64) -> Option<u64> {
        let first = (self.not_void()).find(|it| it.organizer_with_key(&self.key).is_some())?;
        Some(first.settings.round_start_ms(first.activation)).filter(|ms| *ms <= now_ms)
    }

    /// For a receipt of the round that began at that time, which names this version.
    pub fn handle_receipt(&mut self, version: u32, round_ms: u64) {
        if version < self.named {
            return;
        }
        self.named = version;
        let entry =
            (self.directories.version(version)).and_then(|it| it.organizer_with_key(&self.key));
        self.proved_ms = entry.and(self.proved_ms.max(Some(round_ms)));
    }

    pub fn named(&self) -> u32 {
        self.named
    }

    /// The latest that a takeover can have come, once a receipt has shown that it has. A plan's time may
    /// pass after it was withdrawn, or before it is published, unless a relay had it `in_time`.
    pub fn proved_ms(&self, takeover: Takeover, in_time: Option<u32>) -> Option<u64> {
        let proved_ms = self.proved_ms.filter(|ms| *ms >= takeover.planned_ms)?;
        Some(match in_time == Some(takeover.version) {
            true => takeover.planned_ms,
            false => proved_ms,
        })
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

    /// Agents write only the current format, so alerts wait until the federation has changed to it.
    pub fn has_old_format(&self, now_ms: u64) -> bool {
        self.directories.at_time(now_ms).settings.record_format < sizing::FORMAT
    }

    /// When it did.
    pub fn upgraded_ms(&self) -> Option<u64> {
        let first = (self.not_void()).find(|it| it.settings.record_format == sizing::FORMAT)?;
        Some(first.settings.round_start_ms(first.activation))
    }
}
