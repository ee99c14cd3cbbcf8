//! Answers that agents and relays need for every message, worked out once for a signed directory.

use std::sync::OnceLock;

use crate::Share;
use crate::turns::Mark;

#[derive(Debug, Default)]
pub(crate) struct Index {
    /// The organizers' places, in the order of their keys. A search of the history makes one for every version.
    pub organizers: OnceLock<Vec<u32>>,
    pub turns: OnceLock<Vec<usize>>,
    pub marks: OnceLock<Vec<Mark>>,
    pub shares: OnceLock<Vec<Share>>,
}
