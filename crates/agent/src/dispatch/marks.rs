//! Marking a restore in every channel, for the phones whose enrolments it forgot.
//!
//! Marks wait until every notice is saved, or phones that are still enrolled would take fright. They then
//! go at once and ahead of all else, so that none shows what its own channel holds.
//!
//! They are repeated before relays prune them, for phones that are off for longer.

use lantern_notification::Mark;
use lantern_protocol::Bucket;
use lantern_sending::{Notification, Sender};

use crate::Result;
use crate::books::Books;
use crate::roster::{Edit, mark_key};
use crate::store::Store;

/// The alert of a mark's notification. No alert has this number, and no cohort's key.
pub(super) const MARK: u32 = (1 << 31) - 1;

/// Between repeats, however short the retention, so that marks crowd out nothing.
const LEAST_ROUNDS: u64 = 100;

/// How far one sender has got with them. The next begins again, since it may have other channels.
#[derive(Default)]
pub struct Marks {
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

    pub fn need_work(&self, books: &Books, sender: &Sender) -> bool {
        let summary = &books.roster.summary;
        let may_go = || {
            books.clock.certified().is_some()
                && summary.untold.is_empty()
                && books.outbox.counts.notices <= held_notices(books)
        };
        match self.unsaved {
            Some(unsaved) => unsaved == 0,
            None if summary.serials.is_unmarked() => may_go(),
            None => self.are_old(books, sender) == Some(true),
        }
    }

    fn are_old(&self, books: &Books, sender: &Sender) -> Option<bool> {
        let last_ms = (books.roster.summary.serials.restored_ms()?).max(self.saved_ms);
        let settings = &sender.directory().settings;
        let [then, now] =
            [last_ms, books.clock.certified()?.present_ms()].map(|it| settings.round_at(it).0);
        Some(now.saturating_sub(then) > (settings.retention_rounds? / 2).max(LEAST_ROUNDS))
    }

    pub fn step(&mut self, books: &mut Books, sender: &mut Sender) -> Result<()> {
        let mut edit = Edit::new(&mut books.roster, &books.store);
        match (self.unsaved, books.clock.certified()) {
            (Some(0), _) => {
                edit.note_marked();
                edit.commit()?;
                self.saved_ms = self.released_ms;
                self.handle_reset();
            }
            (None, Some(now)) => {
                let restored_ms = edit.date_restore(now.present_ms());
                edit.commit()?;
                self.released_ms = now.present_ms();
                self.release(&books.store, sender, restored_ms);
            }
            _ => {}
        }
        Ok(())
    }

    fn release(&mut self, store: &Store, sender: &mut Sender, restored_ms: u64) {
        let buckets = (0..sender.directory().settings.buckets).map(Bucket);
        let notification = Notification {
            alert: MARK,
            person: self.sender,
        };
        let channels = Vec::from_iter(sender.arrangement().in_buckets(buckets));
        self.unsaved = Some(channels.len());
        for channel in channels {
            let key = mark_key(store, channel.bucket);
            sender.enqueue_mark(channel, (Mark { key, restored_ms }, notification));
        }
    }
}

/// Those that cannot be sent, and so are not waited for.
fn held_notices(books: &Books) -> u64 {
    let is_notice = |number| (books.alert(number)).is_ok_and(|it| it.is_notice);
    let held = books.outbox.held.iter().filter(|it| is_notice(*it.0));
    held.map(|it| it.1.len()).sum()
}
