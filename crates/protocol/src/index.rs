//! Answers that agents and relays need for every message, worked out once for a signed directory.

use std::collections::{HashMap, VecDeque};
use std::sync::{Mutex, OnceLock};

use crate::turns::Mark;
use crate::{PublicKey, Round, Selection, Share};

#[derive(Debug, Default)]
pub(crate) struct Index {
    pub selection: OnceLock<Selection>,
    /// Each key's place among the organizers.
    pub organizers: OnceLock<HashMap<PublicKey, usize>>,
    /// For the rounds that were last new.
    pub shuffles: Mutex<VecDeque<(Round, Vec<usize>)>>,
    pub turns: OnceLock<Vec<usize>>,
    pub marks: OnceLock<Vec<Mark>>,
    pub shares: OnceLock<Vec<Share>>,
}
