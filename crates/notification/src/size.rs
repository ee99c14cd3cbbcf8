//! How much of a channel an alert takes.

use crate::stream::shape::Shape;
use crate::{Alert, Layout, Spacing};

impl Alert {
    /// About how many bytes of [payload](Layout::payload_bytes) it takes in a channel, with so many records.
    pub fn stream_bytes(&self, records: usize, layout: Layout, spacing: Spacing) -> usize {
        self.shape(records, layout)
            .stream_bytes(spacing.run_columns(), layout)
    }

    /// That of one run with all of it.
    pub(crate) fn shape(&self, records: usize, layout: Layout) -> Shape {
        Shape::whole(records, self.field_bytes, self.message(layout).len())
    }
}
