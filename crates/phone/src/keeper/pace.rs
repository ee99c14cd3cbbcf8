//! The member's word on each pace, and all else of her choosing that the reader goes by.

use super::state::{Gap, State};
use crate::consent::{Choice, Way};
use crate::error::Error;
use crate::report::Choices;

impl State {
    pub fn agree(&mut self, choice: Choice) -> Result<(), Error> {
        self.consent = (self.consent.with(choice, &self.directories)).ok_or(Error::NoSuchPace)?;
        Ok(())
    }

    /// An organizer whom she has left keeps her slot until the run ends, so that the moment does not show.
    pub(super) fn choices(&self) -> Choices {
        let mut followed = self.run.choices.followed.clone();
        followed.extend(self.member.followed(self.directories.latest()));
        followed.sort();
        followed.dedup();
        let consent = self.consent;
        Choices { followed, consent }
    }

    /// Call it between a change by the member and the next report. If the reader must read otherwise,
    /// its reports are dropped from here on, and [`State::go_back`] has another begin at the cursor.
    pub fn heed_choices(&mut self) {
        let (directories, told) = (&self.directories, &self.run.choices);
        let mut unread = directories.current_and_coming(self.progress.as_of_ms.unwrap_or(0));
        let lacks_slot =
            (self.member.followed(directories.latest())).any(|it| !told.followed.contains(&it));
        let differs = |version: &_| {
            let way = self.consent.way(directories, version);
            way != told.way(directories, version) || (lacks_slot && way == Some(Way::Subscription))
        };
        if (lacks_slot || told.consent != self.consent)
            && !self.is_between_readers()
            && unread.any(|it| differs(it))
        {
            // In a backlog the keeper lags by as much as it has found.
            self.run.hides_place |= lacks_slot && !self.run.level && self.run.newest_ms.is_some();
            self.run.gap = Some(Gap::Found);
        }
    }

    pub(super) fn is_between_readers(&self) -> bool {
        matches!(self.run.gap, Some(Gap::Found | Gap::Asked))
    }
}
