//! What can go wrong with a cluster's files and processes.

use std::io;
use std::path::{Path, PathBuf};

use lantern_protocol::DirectoryError;

#[derive(Debug, thiserror::Error)]
pub enum ClusterError {
    #[error(transparent)]
    Directory(#[from] DirectoryError),
    #[error("cannot use {}", path.display())]
    File { path: PathBuf, source: io::Error },
    #[error("cannot open a socket or start a process")]
    System(#[from] io::Error),
    #[error("relay {relay} stopped by itself:\n{log}")]
    Exited { relay: usize, log: String },
    #[error("relay {0} served no page in time")]
    NoPages(usize),
}

pub(crate) fn file_error(path: &Path) -> impl FnOnce(io::Error) -> ClusterError {
    let path = path.to_owned();
    |source| ClusterError::File { path, source }
}
