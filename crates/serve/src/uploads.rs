//! Directories on their way in.
//!
//! Anyone may post one, and it cannot be verified until it is whole. So uploads share a little memory
//! of their own, and when that is full the oldest of the network with the most gives way. So one address
//! can neither block the administrator's upload nor push it out.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use lantern_feed::{Network, Refusal};
use lantern_protocol::SignedDirectory;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::lobby::gives_way;
use crate::source::Source;

const ROOM_BYTES: usize = 3 * SignedDirectory::MAX_BYTES;
const UPLOAD_LIMIT: Duration = Duration::from_secs(30);

pub(crate) struct Uploads {
    source: Arc<dyn Source>,
    files: Mutex<Files>,
    /// One is verified at a time, which leaves the other blocking threads to readers.
    verifying: Arc<Semaphore>,
}

#[derive(Default)]
struct Files {
    /// Oldest first.
    partial: BTreeMap<u64, (Network, Vec<u8>)>,
    begun: u64,
    /// Their capacity together.
    bytes: usize,
}

/// One entry of [`Files`], which goes when this is dropped.
struct Upload<'a> {
    files: &'a Mutex<Files>,
    id: u64,
}

impl Uploads {
    pub fn new(source: Arc<dyn Source>) -> Self {
        Self {
            source,
            files: Mutex::default(),
            verifying: Arc::new(Semaphore::new(1)),
        }
    }

    pub async fn accept(&self, body: Incoming, from: Network) -> Result<(), Refusal> {
        let upload = Upload::begin(&self.files, from);
        let too_slow = |_| Refusal::BadRequest("the upload took too long".into());
        timeout(UPLOAD_LIMIT, upload.receive(body))
            .await
            .map_err(too_slow)??;
        let permit = self.verifying.clone().acquire_owned().await;
        let file = self
            .files
            .lock()
            .remove(upload.id)
            .ok_or(Refusal::Overloaded)?;
        let source = self.source.clone();
        let verify = move || {
            let _permit = permit;
            source.accept_directory(file.into())
        };
        let outcome = tokio::task::spawn_blocking(verify).await;
        outcome
            .or(Err(Refusal::Overloaded))?
            .map_err(Refusal::BadRequest)
    }
}

impl<'a> Upload<'a> {
    fn begin(files: &'a Mutex<Files>, from: Network) -> Self {
        let mut all = files.lock();
        all.begun += 1;
        let id = all.begun;
        all.partial.insert(id, (from, Vec::new()));
        Self { files, id }
    }

    async fn receive(&self, body: Incoming) -> Result<(), Refusal> {
        let mut body = Limited::new(body, SignedDirectory::MAX_BYTES);
        while let Some(frame) = body.frame().await {
            let frame = frame.map_err(|error| Refusal::BadRequest(error.to_string()))?;
            let data = frame.into_data().unwrap_or_default();
            (self.files.lock().extend(self.id, &data)).ok_or(Refusal::Overloaded)?;
        }
        Ok(())
    }
}

impl Drop for Upload<'_> {
    fn drop(&mut self) {
        self.files.lock().remove(self.id);
    }
}

impl Files {
    /// `None` if the upload has had to give way.
    fn extend(&mut self, id: u64, data: &[u8]) -> Option<()> {
        let (_, file) = self.partial.get_mut(&id)?;
        let before = file.capacity();
        file.reserve_exact((file.len() + data.len()).next_power_of_two() - file.len());
        file.extend_from_slice(data);
        self.bytes += file.capacity() - before;
        while self.bytes > ROOM_BYTES {
            self.make_room()?;
        }
        Some(())
    }

    /// Frees much at once, so that a flood of tiny uploads is not counted again for each.
    fn make_room(&mut self) -> Option<()> {
        let mut holdings = (self.partial.values()).map(|(from, file)| (*from, file.capacity()));
        let (largest, _) = holdings.nth(gives_way(holdings.clone())?)?;
        self.partial.retain(|_, (from, file)| {
            let stays = *from != largest || self.bytes <= ROOM_BYTES - ROOM_BYTES / 16;
            self.bytes -= if stays { 0 } else { file.capacity() };
            stays
        });
        Some(())
    }

    fn remove(&mut self, id: u64) -> Option<Vec<u8>> {
        let (_, file) = self.partial.remove(&id)?;
        self.bytes -= file.capacity();
        Some(file)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_address_pushes_out_only_its_own_uploads() {
        let (files, long) = (Mutex::default(), vec![0; SignedDirectory::MAX_BYTES]);
        let hers = Upload::begin(&files, Network(0));
        files.lock().extend(hers.id, b"first");
        let flood = [(); 5].map(|()| Upload::begin(&files, Network(1)));
        for upload in &flood {
            files.lock().extend(upload.id, &long);
            assert!(files.lock().bytes <= ROOM_BYTES);
        }
        assert_eq!(files.lock().remove(hers.id).unwrap(), b"first");
    }
}
