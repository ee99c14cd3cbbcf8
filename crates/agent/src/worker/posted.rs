//! The codes that members post in the relays' drops, and what the organizer is asked about them.

use std::collections::BTreeSet;

use lantern_notification::{MemberCode, Reply, ReplyKey};
use lantern_protocol::RelayId;
use lantern_protocol::reply_drop::COPIES;

use super::Worker;
use crate::links::drops::Marks;
use crate::roster::{Desk, file_early_leaves};
use crate::{Concern, Error, Finding, Movement, Question, Refusal, device};

impl Worker {
    pub(super) fn desk(&self) -> Desk {
        Desk {
            device: self.listing.device.clone(),
            floors: self.ratchet.floors.clone(),
            now_ms: self.clock.now_ms(),
        }
    }

    pub fn reply_keys(&self) -> Result<Vec<ReplyKey>, Error> {
        device::reply_keys(&self.store, &self.listing.device)
    }

    /// After a failure the caller keeps the codes, and gives them again.
    pub fn take_posted(&mut self, codes: &[MemberCode]) -> Result<(), Error> {
        self.check_takes_posted()?;
        file_early_leaves(&self.store)?;
        let desk = self.desk();
        self.edit(|edit| codes.iter().try_for_each(|it| edit.take_posted(it, &desk)))
    }

    /// Stores these answers, so that [`Self::take_posted`] enrols no other phone on their slips.
    pub fn hold_rivals(&mut self, replies: &[Reply]) -> Result<(), Error> {
        self.check_takes_posted()?;
        let desk = self.desk();
        self.edit(|edit| replies.iter().try_for_each(|it| edit.hold_rival(it, &desk)))
    }

    /// It is refused whenever codes are, so that the next start does not show whether any were waiting.
    pub fn save_drop_marks(&mut self, marks: &Marks) -> Result<(), Error> {
        self.check_takes_posted()?;
        self.store.put(0, marks)
    }

    fn check_takes_posted(&self) -> Result<(), Error> {
        match self.listing.has_left(self.clock.wall_ms()) {
            true => Err(Error::Refused(Refusal::NotInDirectory)),
            // Until relays have been heard, this may be an old state whose slips were answered since.
            false if self.store.is_in_doubt() => Err(Error::Refused(Refusal::NeedsReview)),
            false => self.check_reviewed(),
        }
    }

    pub fn movements(&self) -> Result<Vec<Movement>, Error> {
        self.roster.movements(&self.store)
    }

    pub fn questions(&self, limit: usize) -> Result<Vec<Question>, Error> {
        self.roster.questions(&self.store, limit)
    }

    pub fn dismiss_replies(&mut self, replies: &[Reply]) -> Result<(), Error> {
        let unknown =
            || Error::Conflict("one of those replies is not waiting for a decision".into());
        self.edit(|edit| {
            (replies.iter()).try_for_each(|it| edit.dismiss(it)?.then_some(()).ok_or_else(unknown))
        })
    }

    pub fn handle_heard_drops(&mut self, relays: BTreeSet<RelayId>) {
        self.health.heard_drops = Some(relays);
    }

    /// Why codes may be waiting, here or at the relays.
    pub(super) fn held_replies(&self) -> impl Iterator<Item = Finding> {
        self.undecided_replies()
            .into_iter()
            .chain(self.unread_drops())
    }

    fn unread_drops(&self) -> Option<Finding> {
        let heard = self.health.heard_drops.as_ref()?;
        self.check_takes_posted().ok()?;
        let directory = self.listing.directories.at_time(self.clock.wall_ms());
        let (read, unread): (Vec<_>, Vec<_>) =
            (directory.working_relays()).partition(|it| heard.contains(&it.id));
        let text = format!(
            "Lantern cannot fetch members' codes from {} of {} relays, so you may not learn who has joined or left. Enter their codes by hand. Let this computer, or its proxy, reach their public addresses, such as {}.",
            unread.len(),
            unread.len() + read.len(),
            unread.first()?.public_address,
        );
        (unread.len() >= COPIES || read.is_empty())
            .then(|| Finding::new(Concern::UnreadDrops, text))
    }

    fn undecided_replies(&self) -> Option<Finding> {
        let text = "A slip was answered twice, or a phone's reply needs your decision. See Joined and left under People, or run `lantern org replies`.";
        (!self.questions(1).ok()?.is_empty()).then(|| Finding::new(Concern::Replies, text))
    }
}
