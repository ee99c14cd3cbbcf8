//! Giving an alert to the sender.

use lantern_sending::Channel;

use super::Worker;
use crate::outbox::Stored;
use crate::{Error, sending};

impl Worker {
    pub(super) fn enqueue(&mut self, number: u32, alert: &Stored) -> Result<(), Error> {
        self.enqueue_in(number, alert, |_| true)
    }

    /// In those of its channels that the sender `lacks`.
    pub(super) fn enqueue_in(
        &mut self,
        number: u32,
        alert: &Stored,
        lacks: impl Fn(&Channel) -> bool,
    ) -> Result<(), Error> {
        if (alert.expires_ms).is_some_and(|it| it <= self.outbox.lapsed_ms)
            || self.dispatch.held_back.get(&number) == Some(&alert.id)
        {
            return Ok(());
        }
        let channels = self.measured(alert, self.recipients(number, alert))?;
        let members = channels
            .values()
            .flat_map(|it| it.values())
            .flat_map(|it| &it.members);
        (self.outbox.doubts).handle_cohorts(number, members.map(|it| it.person).collect());
        for (channel, texts) in channels.into_iter().filter(|it| lacks(&it.0)) {
            (self.dispatch.sender).enqueue(
                (alert.id, alert.priority()),
                channel,
                texts.into_values(),
            );
        }
        Ok(())
    }

    pub(super) fn recipients(&self, number: u32, alert: &Stored) -> sending::Channels {
        sending::recipients(
            number,
            alert,
            &self.roster,
            &self.keys.cohorts,
            self.clock.wall_ms(),
        )
    }

    /// Notes in each channel's recipients how much room they take.
    pub(super) fn measured(
        &self,
        alert: &Stored,
        mut channels: sending::Channels,
    ) -> Result<sending::Channels, Error> {
        let roster = (&self.roster, &self.store);
        sending::measure(alert, &mut channels, roster, &self.dispatch.sender)?;
        Ok(channels)
    }
}
