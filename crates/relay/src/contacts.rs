//! When this relay last heard from each agent and each other relay.
//!
//! Only the last contact is kept, and only for keys that the directory lists. It outlives a restart,
//! because an agent's folder is often put back after the power cut that also stopped the relays.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use lantern_protocol::clock::now_ms;
use lantern_protocol::{LastContact, PublicKey, Release, Round, Shard, files};
use lantern_round::Schedule;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::Home;
use crate::versions::Versions;

const FORMAT: u8 = 1;
const SAVE_PERIOD: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Entry {
    contact: LastContact,
    stamp: Option<[u8; 32]>,
}

#[derive(Clone)]
pub struct Contacts {
    by_key: Arc<Mutex<BTreeMap<PublicKey, Entry>>>,
    versions: Versions,
    path: PathBuf,
}

impl Contacts {
    /// A file that is missing or damaged is a relay that has heard from nobody yet.
    pub fn load(home: &Home, versions: Versions) -> Self {
        let path = home.path().join("contacts");
        let by_key = match postcard::from_bytes(&std::fs::read(&path).unwrap_or_default()) {
            Ok((FORMAT, by_key)) => by_key,
            _ => BTreeMap::new(),
        };
        Self {
            by_key: Arc::new(Mutex::new(by_key)),
            versions,
            path,
        }
    }

    pub fn get(&self, key: &PublicKey) -> Option<LastContact> {
        Some(self.by_key.lock().get(key)?.contact)
    }

    pub fn stamp(&self, key: &PublicKey) -> Option<[u8; 32]> {
        self.by_key.lock().get(key)?.stamp
    }

    pub fn note_stamp(&self, key: PublicKey, stamp: [u8; 32]) {
        self.by_key.lock().entry(key).or_default().stamp = Some(stamp);
    }

    /// A new link may be another release's, and an old one ends before it says which.
    pub fn note_link(&self, key: PublicKey) {
        self.note(key, |contact| contact.release = None);
    }

    pub fn note_release(&self, key: PublicKey, release: Release) {
        self.note(key, |contact| contact.release = Some(release));
    }

    /// An offer that no round could take is only a sign of life.
    pub fn note_offer(&self, key: PublicKey, shard: Shard, round: Round) {
        let schedule = Schedule::of(self.versions.get().latest(), shard, round);
        let is_in_time = (schedule.earliest_ms()..=schedule.last_close_ms).contains(&now_ms());
        let round = is_in_time.then_some(round);
        self.note(key, |it| it.last_offer = it.last_offer.max(round));
    }

    pub fn note_alive(&self, key: PublicKey) {
        self.note(key, |_| {});
    }

    pub async fn keep_saved(self) {
        loop {
            sleep(SAVE_PERIOD).await;
            let contacts = self.clone();
            spawn_blocking(move || contacts.save()).await.ok();
        }
    }

    /// Blocks on the disk.
    pub fn save(&self) {
        let versions = self.versions.get();
        let is_listed = |key: &PublicKey| {
            (versions.current_and_coming(now_ms()))
                .any(|it| it.organizer_with_key(key).is_some() || it.relay_with_key(key).is_some())
        };
        let by_key = {
            let mut by_key = self.by_key.lock();
            by_key.retain(|key, _| is_listed(key));
            by_key.clone()
        };
        let file = postcard::to_stdvec(&(FORMAT, by_key)).expect("contacts are numbers");
        if let Err(error) = files::replace(&self.path, &file) {
            tracing::debug!(%error, "could not save the contacts");
        }
    }

    fn note(&self, key: PublicKey, change: impl FnOnce(&mut LastContact)) {
        let mut by_key = self.by_key.lock();
        let contact = &mut by_key.entry(key).or_default().contact;
        contact.heard_ms = now_ms();
        change(contact);
    }
}
