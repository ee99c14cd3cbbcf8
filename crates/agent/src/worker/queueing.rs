//! Giving an alert to the sender.

use lantern_sending::Recipients;
use roaring::RoaringBitmap;

use super::Worker;
use crate::outbox::Stored;
use crate::{Error, sending};

const LONG_MAILING: u64 = 1_000;
const LENGTH_CLASS_BYTES: usize = 16;

impl Worker {
    /// For those of `people` for whom it is unsaved. The sender must not have it for them.
    pub(super) fn enqueue_for(
        &mut self,
        number: u32,
        mut alert: Stored,
        people: &RoaringBitmap,
    ) -> Result<(), Error> {
        alert.progress(|it| it.unsaved &= people);
        match alert.unsaved().is_empty() {
            true => Ok(()),
            false => self.enqueue(number, &alert),
        }
    }

    pub(super) fn enqueue(&mut self, number: u32, alert: &Stored) -> Result<(), Error> {
        if (alert.expires_ms).is_some_and(|it| (it, number) <= self.outbox.lapsed)
            || self.dispatch.held_back.get(&number) == Some(&alert.id)
            || self.is_orphan(number, alert)
        {
            return Ok(());
        }
        let channels = self.measured_or_alike(alert, self.recipients(number, alert))?;
        let members = channels
            .values()
            .flat_map(|it| it.values())
            .flat_map(|it| &it.members);
        (self.outbox.doubts).handle_cohorts(number, members.map(|it| it.person).collect());
        let place = self.dispatch.place(number);
        for (channel, texts) in channels {
            let mut parts = Vec::from_iter(texts);
            // Those who may have a wrong text need it sooner than those who have none.
            parts.sort_by_key(|it| alert.corrected_in(it.0).is_none());
            let parts = parts.into_iter().map(|(_, it)| Recipients { place, ..it });
            (self.dispatch.sender).enqueue((alert.id, alert.priority()), channel, parts);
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

    /// Measuring compresses the text, which is most of the work of queueing an alert to one person. So in a
    /// long mailing, the first letter of each length stands for the rest.
    fn measured_or_alike(
        &mut self,
        alert: &Stored,
        mut channels: sending::Channels,
    ) -> Result<sending::Channels, Error> {
        if self.outbox.open.numbers.len() < LONG_MAILING {
            self.dispatch.letter_bytes.clear();
            return self.measured(alert, channels);
        }
        if alert.unsaved().len() > 1 || alert.merge || alert.is_notice || alert.texts.is_some() {
            return self.measured(alert, channels);
        }
        let class = alert.text.len() / LENGTH_CLASS_BYTES;
        if let Some(&bytes) = self.dispatch.letter_bytes.get(&class) {
            (channels.values_mut().flatten()).for_each(|(_, it)| it.bytes = [bytes, 0]);
            return Ok(channels);
        }
        let channels = self.measured(alert, channels)?;
        (self.dispatch.letter_bytes).extend(
            channels
                .values()
                .flatten()
                .map(|(_, it)| (class, it.bytes[0])),
        );
        Ok(channels)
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
