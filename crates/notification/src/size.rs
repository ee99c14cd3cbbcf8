//! How much of a channel an alert takes.

use crate::stream::shape::Shape;
use crate::{Alert, Layout, Spacing};

impl Alert {
    /// About how many bytes of [payload](Layout::payload_bytes) it takes in a channel, with so many records.
    pub fn stream_bytes(&self, records: usize, layout: Layout, spacing: Spacing) -> usize {
        self.shape(records)
            .stream_bytes(spacing.run_columns(self.shape(1), layout), layout)
    }

    /// The columns that it takes by itself, in a channel with so many of its recipients and near turns.
    pub fn estimated_columns(&self, recipients: usize, layout: Layout) -> usize {
        let bytes = self.stream_bytes(recipients, layout, Spacing::NONE);
        bytes.div_ceil(layout.payload_bytes())
    }

    /// That of one run with all of it.
    pub(crate) fn shape(&self, records: usize) -> Shape {
        Shape::whole(records, self.field_bytes, self.message().len())
    }
}
