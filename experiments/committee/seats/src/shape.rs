//! The public sizes of one round, which follow from the directory and the duty.

use std::collections::BTreeMap;
use std::ops::Range;

use lantern_protocol::committee::Duty;
use lantern_protocol::{Directory, Hash, OrganizerId};

use crate::planted::{self, Bug};
use crate::ring::Residues;

pub(crate) struct Shape {
    pub duty: Hash,
    pub buckets: usize,
    /// In each page.
    pub columns: usize,
    pub column_bytes: usize,
    /// Each organizer's lanes among all. A lane keeps its place whoever else offers, so seats that
    /// disagree about that never put one mask on two secrets.
    pub lanes_of: BTreeMap<OrganizerId, Range<usize>>,
    pub lanes: usize,
    /// The least p for which p(p + 1) is above every place.
    pub wheel: usize,
}

impl Shape {
    pub fn new(directory: &Directory, duty: &Duty) -> Self {
        let mut lanes = 0;
        let lanes_of = BTreeMap::from_iter(directory.organizers.iter().map(|entry| {
            let first = lanes;
            lanes += usize::from(match planted::has(Bug::UncutLanes) {
                true => entry.lanes,
                false => duty.lanes(entry.lanes),
            });
            (entry.id, first..lanes)
        }));
        let columns = usize::from(duty.columns);
        let wheel = (2..).find(|p| p * (p + 1) > lanes.max(columns));
        Self {
            duty: duty.hash(),
            buckets: directory.settings.buckets_of(duty.shard).len(),
            columns,
            column_bytes: directory.settings.column_bytes.into(),
            lanes_of,
            lanes,
            wheel: wheel.expect("the search has no end"),
        }
    }

    /// The ring in which places are counted.
    pub fn places(&self) -> Residues {
        let modulus = i16::try_from(self.wheel * (self.wheel + 1));
        Residues(modulus.expect("the directory bounds the lanes and the pace") as u16)
    }

    /// Several times what one seat has to send another in a round.
    pub fn most_bytes(&self) -> usize {
        let row_bytes = self.column_bytes + self.columns + 512;
        8 * (self.buckets * (self.lanes + self.columns) * row_bytes)
    }
}
