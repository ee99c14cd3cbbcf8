//! Answers that agents and relays need for every message, worked out once for a signed directory.

use std::collections::{HashMap, VecDeque};
use std::sync::{Mutex, OnceLock};

use crate::turns::Mark;
use crate::{PublicKey, Round, Selection, Share};

#[derive(Debug)]
pub(crate) struct Index {
    pub selection: Selection,
    /// Each key's place among the organizers.
    pub organizers: HashMap<PublicKey, usize>,
    /// For the rounds that were last new.
    pub shuffles: Mutex<VecDeque<(Round, Vec<usize>)>>,
    pub turns: OnceLock<Vec<usize>>,
    pub marks: OnceLock<Vec<Mark>>,
    pub shares: OnceLock<Vec<Share>>,
}

impl Index {
    pub fn new(selection: Selection, keys: impl Iterator<Item = PublicKey>) -> Self {
        Self {
            selection,
            organizers: keys.zip(0..).collect(),
            shuffles: Mutex::default(),
            turns: OnceLock::new(),
            marks: OnceLock::new(),
            shares: OnceLock::new(),
        }
    }
}
