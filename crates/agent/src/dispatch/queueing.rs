//! Giving an alert to the sender.

use lantern_sending::Recipients;
use roaring::RoaringBitmap;

use super::Dispatch;
use crate::books::Books;
use crate::outbox::Stored;
use crate::threads::pace;
use crate::{Result, sending};

const LONG_MAILING: u64 = 1_000;
const LENGTH_CLASS_BYTES: usize = 16;

impl Dispatch {
    /// For those of `people` for whom it is unsaved. The sender must not have it for them.
    pub fn enqueue_for(
        &mut self,
        books: &mut Books,
        number: u32,
        mut alert: Stored,
        people: &RoaringBitmap,
    ) -> Result<()> {
        alert.progress(|it| it.unsaved &= people);
        match alert.unsaved().is_empty() {
            true => Ok(()),
            false => self.enqueue(books, number, &alert),
        }
    }

    pub fn enqueue(&mut self, books: &mut Books, number: u32, alert: &Stored) -> Result<()> {
        if (alert.expires_ms).is_some_and(|it| (it, number) <= books.outbox.lapsed)
            || self.held_back.get(&number) == Some(&alert.id)
            || books.orphans.holds(number, alert)
        {
            return Ok(());
        }
        let channels =
            self.measured_or_alike(books, alert, self.recipients(books, number, alert))?;
        let members = (channels.iter().flat_map(|it| &it.1)).flat_map(|it| &it.1.members);
        (books.outbox.doubts).handle_cohorts(number, members.map(|it| it.person).collect());
        let (place, texts_each) = (self.place(number), alert.all_texts().count());
        for (channel, mut parts) in channels {
            pace();
            // Whole rosters wait behind each following agent.
            // Those who may have a wrong text need it sooner than those who have none.
            // Among the rest, the sum of the waits is least if the fewest bytes for each reader go first.
            parts.sort_by_key(|(part, it)| {
                let is_followers = alert.followers_text() == Some(part % texts_each);
                let bytes_each = it.bytes[0] as usize / (it.members.len() + it.others.len());
                (
                    !is_followers,
                    alert.corrected_in(*part).is_none(),
                    bytes_each,
                )
            });
            let parts = parts.into_iter().map(|(_, it)| Recipients { place, ..it });
            (self.sender).enqueue((alert.id, alert.priority()), channel, parts);
        }
        Ok(())
    }

    pub fn recipients(&self, books: &Books, number: u32, alert: &Stored) -> sending::Channels {
        let (cohorts, now_ms) = (&self.keys.cohorts, books.clock.wall_ms());
        sending::recipients(number, alert, &books.roster, cohorts, now_ms)
    }

    /// Measuring compresses the text, which is most of the work of queueing an alert to one person. So in a
    /// long mailing, the first letter of each length stands for the rest.
    fn measured_or_alike(
        &mut self,
        books: &Books,
        alert: &Stored,
        mut channels: sending::Channels,
    ) -> Result<sending::Channels> {
        if books.outbox.open.numbers.len() < LONG_MAILING {
            self.letter_bytes.clear();
            return self.measured(books, alert, channels);
        }
        if alert.unsaved().len() > 1 || alert.merge || alert.is_notice || alert.texts.is_some() {
            return self.measured(books, alert, channels);
        }
        let class = alert.text.len() / LENGTH_CLASS_BYTES;
        if let Some(&bytes) = self.letter_bytes.get(&class) {
            for (_, it) in channels.iter_mut().flat_map(|it| &mut it.1) {
                (it.bytes, it.text_bytes) = ([bytes, 0], bytes);
            }
            return Ok(channels);
        }
        let channels = self.measured(books, alert, channels)?;
        (self.letter_bytes).extend(
            channels
                .iter()
                .flat_map(|it| &it.1)
                .map(|(_, it)| (class, it.bytes[0])),
        );
        Ok(channels)
    }

    /// Notes in each channel's recipients how much room they take.
    pub fn measured(
        &self,
        books: &Books,
        alert: &Stored,
        mut channels: sending::Channels,
    ) -> Result<sending::Channels> {
        let roster = (&books.roster, &books.store);
        sending::measure(alert, &mut channels, roster, &self.sender)?;
        Ok(channels)
    }
}
