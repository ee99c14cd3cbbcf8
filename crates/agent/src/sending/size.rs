//! How much of a channel's stream one text of an alert takes.

use std::collections::HashMap;

use lantern_notification::{Alert, Layout, Spacing};

/// It remembers its answers, since thousands of channels have about as many recipients each.
pub struct Size {
    alert: Alert,
    layout: Layout,
    spacing: Spacing,
    known: HashMap<usize, usize>,
}

impl Size {
    pub fn new(alert: Alert, (layout, spacing): (Layout, Spacing)) -> Self {
        Self {
            alert,
            layout,
            spacing,
            known: HashMap::new(),
        }
    }

    pub fn bytes(&mut self, records: usize) -> usize {
        let bytes = || self.alert.stream_bytes(records, self.layout, self.spacing);
        *self.known.entry(records).or_insert_with(bytes)
    }
}
