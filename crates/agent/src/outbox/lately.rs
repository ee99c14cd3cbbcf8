//! The alerts that ended last. Alerts are numbered as they are made, which may be long before.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::store::row;

const KEPT: usize = 20;

/// Any of its alerts may have been erased since.
#[derive(Default, Serialize, Deserialize)]
pub struct Lately {
    /// The latest first.
    pub ended: VecDeque<u32>,
    /// The latest that had nobody left to go to, and when it ended.
    pub unaddressed: Option<(u32, u64)>,
    /// The latest that expired before it was saved for everyone, and when it ended.
    pub expired: Option<(u32, u64)>,
}

row!(Lately, Lately);

impl Lately {
    pub fn handle_end(&mut self, number: u32) {
        self.ended.push_front(number);
        self.ended.truncate(KEPT);
    }
}
