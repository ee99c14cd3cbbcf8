//! Whom a correction is for, and what it outdates.
//!
//! It goes to those who may have the original. If that is still open it stops, and those who were due
//! get the correction in its place, at its time. An alert and its corrections are a *series*, of which
//! phones keep the latest as the right one.

use lantern_notification::AlertId;
use roaring::RoaringBitmap;

use super::alert::{Draft, State};
use super::audience::Audience;
use super::check::Checker;
use super::stored::Stored;
use crate::error::Error;

/// A restore can bring a keyed id back, so the links of a series are not trusted to end.
const LONGEST_SERIES: usize = 1_000;

impl Checker<'_> {
    /// Makes `alert` a correction, and returns its audience.
    pub(super) fn correct(
        &self,
        alert: &mut Stored,
        original: &Stored,
        draft: &Draft,
    ) -> Result<RoaringBitmap, Error> {
        // If what took its place was stopped in turn, some may have the original alone.
        let latest = self.corrections(original.corrected_by).last().transpose()?;
        let stands = |it: &(u32, Stored)| it.1.state.is_open() || it.1.state == State::Saved;
        if let (State::Replaced, Some((_, later))) = (original.state, latest.filter(stands)) {
            let reason = format!(
                "the correction {} took that alert's place; correct that",
                later.id
            );
            return Err(Error::Conflict(reason));
        }
        alert.corrects = Some(original.id);
        alert.first = original.first.or(original.corrects);
        alert.after_ms = original.started_ms.unwrap_or(original.after_ms);
        // Quiet hours that let the original through must not silence what puts it right.
        alert.urgent |= original.urgent;
        let is_original = |id: &AlertId| original.ids().any(|known| known == *id);
        let follows = matches!(&draft.to, Audience::RecipientsOf(id) if is_original(id));
        if follows {
            alert.to = Audience::RecipientsOf(original.id);
        }
        if !original.state.is_open() {
            return match follows {
                true => Ok(original.reached() & self.roster.present()),
                false => self.audience(&draft.to),
            };
        }
        let due = self.audience_now(original)?;
        let audience = match follows {
            true => due.clone(),
            false => self.audience(&draft.to)?,
        };
        if !(due & self.roster.enrolled()).is_subset(&audience) {
            return Err(Error::Conflict(
                "that alert is still to go to others; correct it for all of its recipients, or \
                 cancel it first"
                    .into(),
            ));
        }
        alert.expires_ms = alert.expires_ms.or(original.expires_ms);
        if original.state == State::Scheduled {
            (alert.instead_of, alert.corrects) = (Some(original.id), original.corrects);
            (alert.send_ms, alert.waits.send) = (original.send_ms, original.waits.send);
            if follows {
                alert.to = original.to.clone();
            }
        }
        Ok(audience)
    }

    /// Puts a correction after the others of its original. One for whoever may have the original is also
    /// for those who have only one of them. Returns the latest, if it goes to all who have or await that.
    pub(super) fn join_series(
        &self,
        alert: &mut Stored,
        original: &mut Stored,
        audience: &mut RoaringBitmap,
    ) -> Result<Option<(u32, Stored)>, Error> {
        let (mut theirs, mut latest) = (RoaringBitmap::new(), None);
        for found in self.corrections(original.corrected_by) {
            let (number, later) = found?;
            alert.urgent |= later.urgent;
            alert.after_ms = alert.after_ms.max(later.started_ms.unwrap_or(0));
            theirs = match later.state.is_open() {
                true => self.audience_now(&later)?,
                false => later.reached(),
            };
            if alert.follows() {
                // On the original's row, since a scheduled correction looks there when it starts.
                original.unsure |= &theirs & &original.unsaved;
                *audience |= original.reached() & self.roster.present();
            }
            latest = Some((number, later));
        }
        Ok(latest.filter(|_| (theirs & self.roster.enrolled()).is_subset(audience)))
    }

    /// The alert `next`, what corrects it, and so on, as far as they can be read.
    fn corrections(
        &self,
        mut next: Option<AlertId>,
    ) -> impl Iterator<Item = Result<(u32, Stored), Error>> {
        let step = move || match self.outbox.find(self.store, next.take()?) {
            Err(Error::UnknownAlert | Error::Damaged(_)) => None,
            found => Some(found.inspect(|it| next = it.1.corrected_by)),
        };
        std::iter::from_fn(step).take(LONGEST_SERIES)
    }
}
