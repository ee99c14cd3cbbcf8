//! The scheduled alerts that another device has too, and may have sent, edited or cancelled.

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::store::row;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Inherited {
    pub numbers: RoaringBitmap,
    /// When a receipt first showed that this device had the other's place.
    pub takeover_ms: Option<u64>,
    /// The newest version of the directory that is known to give that place to another.
    pub rival: u32,
}

row!(Inherited, Inherited);

impl Inherited {
    /// Another device has these, and the organizer's place until the next receipt.
    pub fn share(&mut self, open: &RoaringBitmap) {
        if self.takeover_ms.take().is_some() {
            self.numbers.clear();
        }
        self.numbers |= open;
    }

    pub fn awaits_takeover(&self) -> bool {
        self.takeover_ms.is_none() && !self.numbers.is_empty()
    }

    /// Whether an alert with this number and this time fell due before the takeover.
    pub fn was_overdue(&self, number: u32, send_ms: u64) -> bool {
        self.numbers.contains(number) && Some(send_ms) <= self.takeover_ms
    }
}
