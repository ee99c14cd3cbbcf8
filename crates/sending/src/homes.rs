//! Which channels hold each alert, so that work on a small one does not grow with her channels.

use std::collections::BTreeSet;

use lantern_notification::AlertId;
use lantern_protocol::Bucket;

use crate::Channel;

#[derive(Default)]
pub(crate) struct Homes {
    all: BTreeSet<(AlertId, Channel)>,
    /// How many the last sweep left.
    swept: usize,
}

impl Homes {
    /// Each time that there are twice as many, those that no longer hold their alert are forgotten.
    pub fn add(&mut self, home: (AlertId, Channel), holds: impl Fn(&(AlertId, Channel)) -> bool) {
        if self.all.len() > 2 * self.swept {
            self.all.retain(holds);
            self.swept = self.all.len();
        }
        self.all.insert(home);
    }

    /// In order. It may have been saved in some of them.
    pub fn of(&self, alert: AlertId) -> impl Iterator<Item = Channel> {
        let from = self.all.range((alert, Channel::first(Bucket(0)))..);
        from.take_while(move |it| it.0 == alert).map(|it| it.1)
    }
}
