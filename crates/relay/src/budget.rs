//! The budget's newest sums, for the status and across restarts. At ε = 0 there are none.

use std::path::PathBuf;

use lantern_budget::Sums;
use lantern_protocol::files;
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use crate::Home;

const SUMS_FORMAT: u8 = 1;

#[derive(Clone)]
pub struct SavedSums {
    path: PathBuf,
    newest: watch::Sender<Sums>,
}

impl SavedSums {
    /// Without them the relay learns the sums from the others, so a missing or damaged file is no error.
    pub fn load(home: &Home) -> Self {
        let path = home.path().join("sums");
        let sums = match postcard::from_bytes(&std::fs::read(&path).unwrap_or_default()) {
            Ok((SUMS_FORMAT, sums)) => sums,
            _ => Sums::default(),
        };
        let newest = watch::Sender::new(sums);
        Self { path, newest }
    }

    pub fn get(&self) -> Sums {
        self.newest.borrow().clone()
    }

    pub fn set(&self, sums: Sums) {
        self.newest.send_replace(sums);
    }

    /// Saves the sums whenever they change. It has its own task so that a slow disk delays no sum.
    pub async fn keep(self) {
        let mut changes = self.newest.subscribe();
        while changes.changed().await.is_ok() {
            let file = postcard::to_stdvec(&(SUMS_FORMAT, self.get())).expect("sums are numbers");
            let path = self.path.clone();
            if let Ok(Err(error)) = spawn_blocking(move || files::replace(&path, &file)).await {
                tracing::warn!(%error, "could not save the noisy sums");
            }
        }
    }
}
