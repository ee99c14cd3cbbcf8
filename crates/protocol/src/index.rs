//! Answers that agents and relays need for every message, worked out once for a signed directory.

use std::collections::VecDeque;
use std::sync::{Mutex, OnceLock};

use crate::turns::Mark;
use crate::{Round, Selection, Share};

#[derive(Debug, Default)]
pub(crate) struct Index {
    pub selection: OnceLock<Selection>,
    /// The organizers' places, in the order of their keys. A search of the history makes one for every version.
    pub organizers: OnceLock<Vec<u32>>,
    /// For the rounds that were last new.
    pub shuffles: Mutex<VecDeque<(Round, Vec<usize>)>>,
    pub turns: OnceLock<Vec<usize>>,
    pub marks: OnceLock<Vec<Mark>>,
    pub shares: OnceLock<Vec<Share>>,
}
