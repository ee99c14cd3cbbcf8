//! Marking a restore in every channel, for the phones whose enrolments it forgot.
//!
//! Marks wait until every notice is saved, or phones that are still enrolled would take fright. They then
//! go at once and ahead of all else, so that none shows what its own channel holds.
//!
//! They are repeated before relays prune them, for phones that are off for longer.

use lantern_notification::Mark;
use lantern_protocol::Bucket;
use lantern_sending::Notification;

use super::Worker;
use crate::Error;
use crate::roster::{Edit, mark_key};

/// The alert of a mark's notification. No alert has this number, and no cohort's key.
pub(super) const MARK: u32 = (1 << 31) - 1;

/// Between repeats, however short the retention, so that marks crowd out nothing.
const LEAST_ROUNDS: u64 = 100;

/// How far one sender has got with them. The next begins again, since it may have other channels.
#[derive(Default)]
pub(super) struct Marks {
    /// Counts the senders, and stands in a mark's notification for a person.
    sender: u32,
    /// `None` until the sender has been given them.
    unsaved: Option<usize>,
    /// When those were given to it.
    released_ms: u64,
    /// The same for the last that were all saved, since the agent started.
    saved_ms: u64,
}

impl Marks {
    pub fn handle_reset(&mut self) {
        (self.sender, self.unsaved) = (self.sender + 1, None);
    }

    pub fn handle_saved(&mut self, saved: &[Notification]) {
        let own = saved.iter().filter(|it| it.person == self.sender).count();
        self.unsaved = self.unsaved.map(|it| it.saturating_sub(own));
    }
}

impl Worker {
    pub(super) fn marks_need_work(&self) -> bool {
        let summary = &self.roster.summary;
        let may_go = || {
            self.clock.certified().is_some()
                && summary.untold.is_empty()
                && self.outbox.counts.notices <= self.held_notices()
        };
        !self.dispatch.paused
            && match self.marks.unsaved {
                Some(unsaved) => unsaved == 0,
                None if summary.serials.is_unmarked() => may_go(),
                None => self.marks_are_old() == Some(true),
            }
    }

    fn marks_are_old(&self) -> Option<bool> {
        let last_ms = (self.roster.summary.serials.restored_ms()?).max(self.marks.saved_ms);
        let settings = &self.dispatch.sender.directory().settings;
        let [then, now] =
            [last_ms, self.clock.certified()?.present_ms()].map(|it| settings.round_at(it).0);
        Some(now.saturating_sub(then) > (settings.retention_rounds? / 2).max(LEAST_ROUNDS))
    }

    pub(super) fn step_marks(&mut self) -> Result<(), Error> {
        let mut edit = Edit::new(&mut self.roster, &self.store);
        match (self.marks.unsaved, self.clock.certified()) {
            (Some(0), _) => {
                edit.note_marked();
                edit.commit_with(|| Ok(()))?;
                self.marks.saved_ms = self.marks.released_ms;
                self.marks.handle_reset();
            }
            (None, Some(now)) => {
                let restored_ms = edit.date_restore(now.present_ms());
                edit.commit_with(|| Ok(()))?;
                self.marks.released_ms = now.present_ms();
                self.release_marks(restored_ms);
            }
            _ => {}
        }
        Ok(())
    }

    /// Those that cannot be sent, and so are not waited for.
    fn held_notices(&self) -> u64 {
        let is_notice =
            |number| (self.outbox.read(&self.store, number)).is_ok_and(|it| it.is_notice);
        let held = self.outbox.held.iter().filter(|it| is_notice(*it.0));
        held.map(|it| it.1.len()).sum()
    }

    fn release_marks(&mut self, restored_ms: u64) {
        let sender = &mut self.dispatch.sender;
        let buckets = (0..sender.directory().settings.buckets).map(Bucket);
        let notification = Notification {
            alert: MARK,
            person: self.marks.sender,
        };
        let channels = Vec::from_iter(sender.arrangement().in_buckets(buckets));
        self.marks.unsaved = Some(channels.len());
        for channel in channels {
            let key = mark_key(&self.store, channel.bucket);
            sender.enqueue_mark(channel, (Mark { key, restored_ms }, notification));
        }
    }
}
