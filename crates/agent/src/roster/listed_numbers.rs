//! The numbers that imported lists have had for ids. One that the organizer only typed may be a flat's,
//! and match a member's by chance.

use std::hash::{Hash, Hasher};

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

/// Higher numbers do not meet by chance. All the lower ones together take 128 KiB.
const HIGHEST: u32 = 999_999;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedNumbers(RoaringBitmap);

impl ListedNumbers {
    pub fn add(&mut self, id: &str) {
        self.0.extend(number(id));
    }

    /// Whether the id is such a number, and no list has had it.
    pub fn lacks(&self, id: &str) -> bool {
        number(id).is_some_and(|it| !self.0.contains(it))
    }
}

impl Hash for ListedNumbers {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.iter().for_each(|it| it.hash(state));
    }
}

/// Of an id that has no letters.
fn number(id: &str) -> Option<u32> {
    let digits = String::from_iter(id.matches(char::is_alphanumeric));
    digits.parse().ok().filter(|it| *it <= HIGHEST)
}
