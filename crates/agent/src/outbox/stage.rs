//! What is known of an alert's people before it starts, and what from then on.

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::texts::Readers;
use super::threads::Threads;

/// An alert to no more people than this is written ahead as it starts, which costs no sync.
const FEW_PEOPLE: u64 = 16;

/// An alert that ends stays in the stage that it had reached.
#[derive(Clone, Serialize, Deserialize)]
pub enum Stage {
    Planned(Plan),
    Started(Delivery),
}

/// The last look at the roster. Another is taken at the start, unless a list is half applied then.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Plan {
    /// For a plain list of people, all who were named, enrolled or not.
    pub expected: RoaringBitmap,
    pub readers: Readers,
    /// What it names that was gone.
    pub missing: Vec<String>,
    /// Those to whom another copy of the store may have sent it.
    pub doubted: RoaringBitmap,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Delivery {
    pub started_ms: u64,
    pub first_saved_ms: Option<u64>,
    pub express: bool,
    pub recipients: RoaringBitmap,
    pub unsaved: RoaringBitmap,
    /// Those in `unsaved` who may have it all the same.
    pub unsure: RoaringBitmap,
    /// Those who are not among its recipients, and may have it.
    pub former: RoaringBitmap,
    /// How many lost their phone before it was saved for them.
    pub dropped: u64,
    pub readers: Readers,
    pub threads: Threads,
    /// What it names that was gone when it started.
    pub missing: Vec<String>,
    /// The tags of the keyed corrections that were for her before this.
    pub outranks: Threads<Vec<u16>>,
}

impl Plan {
    pub(super) fn start(self, started_ms: u64) -> Delivery {
        Delivery {
            started_ms,
            first_saved_ms: None,
            express: false,
            unsaved: self.expected.clone(),
            unsure: match self.expected.len() <= FEW_PEOPLE {
                true => self.expected.clone(),
                false => &self.doubted & &self.expected,
            },
            former: self.doubted - &self.expected,
            recipients: self.expected,
            dropped: 0,
            readers: self.readers,
            threads: Threads::default(),
            outranks: Threads::default(),
            missing: self.missing,
        }
    }
}

impl Delivery {
    /// These have no phone any more. `shown` are those of them who may have had it.
    pub fn drop_people(&mut self, gone: &RoaringBitmap, shown: RoaringBitmap) {
        self.leave_out(gone, shown);
        self.dropped += gone.len();
    }

    /// It is not to go to these after all. `shown` are those of them who may have it.
    pub fn leave_out(&mut self, people: &RoaringBitmap, shown: RoaringBitmap) {
        self.former |= shown;
        self.recipients -= people;
        self.unsaved -= people;
        self.unsure -= people;
    }

    /// The pages that saved it for these may be void.
    pub fn unsave(&mut self, people: &RoaringBitmap) {
        self.unsure |= people;
        self.unsaved |= people;
        self.express = false;
        (self.first_saved_ms).take_if(|_| self.unsaved == self.recipients);
    }
}
