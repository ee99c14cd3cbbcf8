//! The relay's part as a witness. It keeps the newest page of each lone replica on disk, so that it
//! can still show how far that log went after both have restarted.

use std::fs;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use lantern_protocol::{RelayId, Shard};
use parking_lot::Mutex;

use crate::Home;
use crate::versions::Versions;

#[derive(Clone)]
pub struct Witness {
    inner: Arc<Mutex<lantern_replica::Witness>>,
    versions: Versions,
    folder: PathBuf,
}

impl Witness {
    pub fn load(home: &Home, versions: Versions) -> Self {
        let (mut inner, folder) = (
            lantern_replica::Witness::default(),
            home.path().join("seen"),
        );
        let directories = versions.get();
        for shard in directories.latest().settings.all_shards() {
            if let Ok(page) = fs::read(folder.join(shard.to_string())) {
                inner.note_pages(&directories, shard, &[page.into()]);
            }
        }
        Self {
            inner: Arc::new(inner.into()),
            versions,
            folder,
        }
    }

    /// The answers to send, or `None` if the message is for a replica.
    pub fn handle(
        &self,
        shard: Shard,
        from: RelayId,
        message: &[u8],
    ) -> Option<Vec<(RelayId, Bytes)>> {
        (self.inner.lock()).handle(&self.versions.get(), shard, from, message)
    }

    /// Takes a round of a shard that the relay follows. The page certifies itself, so a write that
    /// fails or is lost leaves less to show, and nothing false.
    pub fn note_pages(&self, shard: Shard, pages: &[Bytes]) {
        let is_newest = (self.inner.lock()).note_pages(&self.versions.get(), shard, pages);
        if is_newest && let Err(error) = self.save(shard, &pages[0]) {
            tracing::debug!(%shard, %error, "cannot note the newest page");
        }
    }

    fn save(&self, shard: Shard, page: &[u8]) -> io::Result<()> {
        let next = self.folder.join("next");
        fs::create_dir_all(&self.folder)?;
        fs::write(&next, page)?;
        fs::rename(next, self.folder.join(shard.to_string()))
    }
}
