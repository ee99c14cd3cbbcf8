//! How much room one text of an alert takes.

use lantern_notification::{Alert, Layout, Spacing};
use lantern_sending::Sender;

use crate::Error;
use crate::outbox::{self, Stored};

/// About how many people's notices fit a column.
const NOTICES_EACH_COLUMN: usize = 3;

/// About how many columns an alert takes in a channel.
pub struct Columns {
    encoded: Alert,
    is_notice: bool,
    pub layout: Layout,
    pub spacing: Spacing,
}

impl Columns {
    /// `text` is the alert's, or for a merged one its template.
    pub fn of(alert: &Stored, text: String, sender: &Sender) -> Result<Self, Error> {
        Ok(Self {
            encoded: outbox::encode(alert.content(text))?,
            is_notice: alert.is_notice,
            layout: Layout::of(&sender.directory().settings),
            spacing: sender.spacing(),
        })
    }

    pub fn of_records(&self, showing: usize, following: usize) -> usize {
        let columns = |records| (self.encoded).spaced_columns(records, self.layout, self.spacing);
        match self.is_notice {
            true => columns((showing.min(1), 0)) + showing / NOTICES_EACH_COLUMN,
            false => columns((showing, following)),
        }
    }
}
