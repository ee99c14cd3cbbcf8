//! Why a file cannot be imported.

use std::collections::TryReserveError;

use super::limits::{MAX_COLUMNS, MAX_FILE_BYTES};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the file is too large: the limit is {0}; import it in parts")]
    TooLarge(String),
    #[error("{0}")]
    Unreadable(String),
    /// An option, which the message names, settles it.
    #[error("{0}")]
    Ambiguous(String),
    #[error("row {0}: {1}; correct it, or choose to skip bad rows")]
    BadRow(u32, String),
    #[error("{0}; choose whether to keep such rows as people or to skip them")]
    DoubtfulRows(String),
    #[error(transparent)]
    Agent(#[from] lantern_agent::Error),
}

impl From<TryReserveError> for Error {
    fn from(_: TryReserveError) -> Self {
        Self::TooLarge("the memory that the agent has left".into())
    }
}

impl Error {
    pub fn file_too_large() -> Self {
        Self::TooLarge(format!("{} MiB", MAX_FILE_BYTES >> 20))
    }

    pub(super) fn too_many_columns() -> Self {
        Self::TooLarge(format!("{MAX_COLUMNS} columns"))
    }
}

/// A value from the file, cut to fit in a message.
pub(super) fn quote(value: &str) -> String {
    format!("\u{201c}{value:.60}\u{201d}")
}
