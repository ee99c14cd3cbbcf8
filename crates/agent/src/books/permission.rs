//! Whether the agent may send: it must be listed where its phones look, and not be fresh from a
//! backup, or an older copy of its folder, that its organizer has yet to review.

use lantern_protocol::OrganizerId;

use super::Books;
use crate::outbox::Stored;
use crate::outbox::series::Version;
use crate::{Error, Refusal, Result, State};

impl Books {
    pub fn check_reviewed(&self) -> Result<()> {
        (self.profile.unreviewed).map_or(Ok(()), |_| Err(Error::Refused(Refusal::NeedsReview)))
    }

    pub fn check_may_send(&self, time_ms: u64) -> Result<OrganizerId> {
        self.check_reviewed()?;
        let entry = self.listing.entry(time_ms);
        let listed = entry.ok_or(Error::Refused(Refusal::NotInDirectory))?.id;
        match self.profile.organizer {
            Some(expected) if expected != listed && self.roster.has_followers() => {
                Err(Error::Refused(Refusal::WrongEntry { expected, listed }))
            }
            _ => Ok(listed),
        }
    }

    /// Whether only cover is to be offered. A device that is not listed offers nothing anyway.
    pub fn must_pause(&self) -> bool {
        let refusal = self.check_may_send(self.clock.wall_ms()).err();
        self.listing.has_old_records(self.clock.wall_ms())
            || self.store.is_in_doubt()
            || refusal.is_some_and(|it| !matches!(it, Error::Refused(Refusal::NotInDirectory)))
    }

    pub fn knows_route(&self) -> bool {
        self.profile.knows_route(self.options.route.as_ref())
    }

    /// Whether the old device may yet send this alert.
    pub fn is_unsettled(&self, number: u32, alert: &Stored) -> bool {
        self.inherited.awaits_takeover()
            && self.inherited.numbers.contains(number)
            && alert.started_ms().is_none()
    }

    /// Fails while the device that the backup came from may send a version of the alert. An edit, or a
    /// correction in its place, would go to today's audience and forget who may have the old text.
    pub fn check_is_hers(&self, number: u32, alert: &Stored) -> Result<()> {
        let is_unsettled =
            |it: &Version| (it.row.iter()).any(|row| self.is_unsettled(it.number, row));
        let series = self.outbox.series(&self.store, number, alert)?;
        let reason = if series.versions.iter().any(is_unsettled) {
            "until this device has taken over, the old one may send that alert, or a correction of it, as it was; change it then, or cancel it on both and write a new one"
        } else if alert.state() == State::Scheduled && !alert.reached().is_empty() {
            "that alert may have gone out as it was, from the device that the backup came from; cancel it, and then correct it"
        } else {
            return Ok(());
        };
        Err(Error::Conflict(reason.into()))
    }
}
