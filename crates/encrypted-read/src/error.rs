use crate::{MAX_CHANNELS, MAX_ROW_BYTES};

/// Each of these depends only on sizes, and never on what a row or a ciphertext holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("encrypted reads take 1 to {MAX_CHANNELS} channels, and this layout has {0}")]
    Channels(usize),
    #[error("a row has at most {MAX_ROW_BYTES} bytes")]
    RowTooLong,
    #[error("the layout has no such channel")]
    NoSuchChannel,
    #[error("{what} has {found} bytes, and must have {expected}")]
    Length {
        what: &'static str,
        found: usize,
        expected: usize,
    },
    #[error("the question is for another bucket or layout")]
    OtherLayout,
}

impl Error {
    pub(crate) fn unless_long(
        what: &'static str,
        bytes: &[u8],
        expected: usize,
    ) -> Result<(), Self> {
        match bytes.len() {
            found if found == expected => Ok(()),
            found => Err(Self::Length {
                what,
                found,
                expected,
            }),
        }
    }
}
