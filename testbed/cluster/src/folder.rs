//! The folders of a federation whose keys are all in one place.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use lantern_local_federation::founding::Local;
use lantern_protocol::DirectoryStore;

use crate::error::{ClusterError, file_error};

pub fn directories(root: &Path) -> PathBuf {
    root.join("directories")
}

pub fn relay(root: &Path, relay: usize) -> PathBuf {
    root.join(format!("relay-{relay}"))
}

/// Writes the directory and its key as `lantern fed` keeps them, and for each relay a folder with its key and the directory.
pub fn write(root: &Path, federation: &Local) -> Result<(), ClusterError> {
    DirectoryStore::new(directories(root)).save(&federation.directory)?;
    (federation.federation.save(&root.join("federation.key"))).map_err(file_error(root))?;
    for (index, identity) in federation.relays.iter().enumerate() {
        let dir = relay(root, index);
        (identity.save(&dir.join("identity.key"))).map_err(file_error(&dir))?;
        DirectoryStore::new(directories(&dir)).save(&federation.directory)?;
    }
    Ok(())
}

/// Has every relay create its empty logs. They cannot be moved afterwards: a relay takes copied
/// logs for a lost disk.
pub(super) fn found_logs(lantern: &Path, root: &Path, relays: usize) -> Result<(), ClusterError> {
    let found = |index| {
        let mut command = Command::new(lantern);
        command
            .args(["relay", "found", "--dir"])
            .arg(relay(root, index));
        command.stdout(Stdio::null()).stderr(Stdio::piped());
        command.spawn().map_err(file_error(lantern))
    };
    let founders: Vec<_> = (0..relays).map(found).collect::<Result<_, _>>()?;
    for (relay, founder) in founders.into_iter().enumerate() {
        let output = founder.wait_with_output().map_err(file_error(lantern))?;
        if !output.status.success() {
            let log = String::from_utf8_lossy(&output.stderr).into_owned();
            return Err(ClusterError::Exited { relay, log });
        }
    }
    Ok(())
}
