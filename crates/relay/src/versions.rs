//! The versions of the directory that the relay holds.

use std::sync::Arc;

use lantern_protocol::{Directories, SignedDirectory};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::{Error, Home, room};

#[derive(Clone)]
pub struct Versions {
    held: watch::Sender<Arc<Directories>>,
    /// Locked from checking a version to announcing it.
    home: Arc<Mutex<Home>>,
}

impl Versions {
    pub fn load(home: &Home) -> Result<Self, Error> {
        let directories = home.directories()?;
        home.check_directories_writable()?;
        room::set_aside(home.path(), directories.latest().bytes().len());
        Ok(Self {
            held: watch::Sender::new(Arc::new(directories)),
            home: Arc::new(home.clone().into()),
        })
    }

    pub fn get(&self) -> Arc<Directories> {
        self.held.borrow().clone()
    }

    pub fn watch(&self) -> watch::Receiver<Arc<Directories>> {
        self.held.subscribe()
    }

    /// Stores the next version before anything acts on it. Blocks on the disk.
    pub fn accept(&self, next: SignedDirectory) -> Result<(), Error> {
        let home = self.home.lock();
        let mut directories = Directories::clone(&self.get());
        if directories.add(next.clone())? {
            let (store, bytes) = (home.store(), next.bytes());
            store.save(&next).or_else(|error| {
                room::store(home.path(), &store.path(next.version), bytes).or(Err(error))
            })?;
            tracing::info!(version = next.version, activation = %next.activation, "new directory");
            self.held.send_replace(Arc::new(directories));
            room::set_aside(home.path(), bytes.len());
        }
        Ok(())
    }
}
