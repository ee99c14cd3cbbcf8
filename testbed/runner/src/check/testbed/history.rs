//! The versions of the directory so far, shared between the administrator and the observers.
//!
//! The record names a relay by its **machine**: its id at founding. A relay that replaces another
//! gets a new id and keeps the address, and so takes over the machine.

use std::sync::Arc;

use lantern_protocol::{Bucket, Directories, Directory, RelayEntry};
use parking_lot::Mutex;

use lantern_judge::page::Published;

#[derive(Clone)]
pub struct History(Arc<Mutex<Directories>>);

impl History {
    pub(super) fn new(directories: Directories) -> Self {
        Self(Arc::new(Mutex::new(directories)))
    }

    pub fn get(&self) -> Directories {
        self.0.lock().clone()
    }

    pub(super) fn set(&self, directories: Directories) {
        *self.0.lock() = directories;
    }

    pub fn machines(&self) -> usize {
        self.0.lock().latest().relays.len()
    }

    /// The newest relay in a machine.
    pub fn relay_on(&self, machine: usize) -> RelayEntry {
        let directories = self.get();
        let entries = || directories.iter().flat_map(|version| &version.relays);
        let address = entries().nth(machine).map(|first| &first.mesh_address);
        let newest = entries().rev().find(|r| Some(&r.mesh_address) == address);
        newest.expect("the machine exists").clone()
    }

    /// What pages of this version are verified against.
    pub fn published(&self, version: u32) -> Option<Published> {
        Some(published(self.0.lock().version(version)?))
    }
}

fn published(directory: &Directory) -> Published {
    let settings = &directory.settings;
    let replicas = |bucket| {
        let shard = settings
            .shard_of(Bucket(bucket))
            .expect("the bucket exists");
        let replicas = directory.replicas(shard).iter();
        replicas.map(|relay| relay.0.into()).collect()
    };
    let key = |relay: &RelayEntry| (relay.id.0.into(), relay.card.signing.0);
    Published {
        federation: directory.federation.0,
        activation: directory.activation.0,
        digest_bytes: settings.digest_bytes.into(),
        relay_keys: directory.relays.iter().map(key).collect(),
        replicas: (0..settings.buckets).map(replicas).collect(),
    }
}
