//! From a draft to an alert: whom it is for, when it goes, and whether it breaks a rule.

use lantern_notification::AlertId;
use roaring::RoaringBitmap;

use super::alert::State;
use super::checker::Checker;
use super::correction::check_seen;
use super::kept::View;
use super::revision::Revision;
use super::stored::{Origin, Stored};
use super::submission::{Example, Merges, Submission};
use super::texts::{self, check_text};
use super::waits::{Basis, Waits};
use crate::error::Error;

/// The start of the year 9000. A later time is a mistake, and far later ones cannot be encoded.
const LATEST_MS: u64 = 221_845_392_000_000;
/// March 1973. An earlier time is in seconds, or is a wait.
const EARLIEST_MS: u64 = 100_000_000_000;
/// Merges that one step tries: about ten milliseconds' work.
const MERGE_SLICE: usize = 2_000;
/// A text with more merge fields than this counts as several merges.
const USUAL_FIELDS: usize = 8;

/// A draft that breaks no rule. Its alert is scheduled, if only for now, and may be for nobody.
pub struct Checked {
    pub alert: Stored,
    /// The alert that it corrects or edits, and that one's number.
    pub original: Option<(u32, Stored)>,
    /// The versions that a correction stops or corrects, its original among them.
    pub outdated: Vec<(u32, Stored)>,
    /// It is an edit that leaves the texts alone, and so does not pass the versions that were written since.
    pub keeps_rank: bool,
    /// As in a [preview](crate::Preview::plan).
    pub plan: String,
    pub not_enrolled: RoaringBitmap,
    /// Of each text, by number.
    pub examples: Vec<Example>,
}

impl Checker<'_> {
    pub fn check(&self, submission: Submission) -> Result<Checked, Error> {
        let (mut alert, original, audience) = self.plan(&submission)?;
        let outdated = match (&original, submission.edits) {
            (Some((number, it)), None) => self.outdated((*number, it), (&alert, &audience))?,
            _ => Vec::new(),
        };
        check_limits(&alert)?;
        let recipients = &audience & self.roster.enrolled();
        if let Some(texts) = &alert.texts
            && !self.roster.has_field(self.store, &texts.field)?
        {
            let reason = format!("nobody on the roster has the field {:?}", texts.field);
            return Err(Error::Invalid(reason));
        }
        let readers = self.readers(alert.texts.as_ref(), &recipients)?;
        alert.replan(|it| (it.expected, it.readers) = (recipients, readers));
        if self.is_due(&alert) {
            self.note_left_out(&mut alert)?;
        }
        let view = self.view(&submission)?;
        let holds = |it: &Merges| it.hold(self.outbox.details_stamp, alert.recipients());
        let mut merges = Some(submission.merges).filter(holds).unwrap_or_default();
        let edited = original.as_ref().filter(|_| submission.edits.is_some());
        if alert.merge {
            merges.try_on(
                (self.store, &self.roster.roles),
                &view,
                alert.all_texts(),
                alert.readers(),
                alert.recipients(),
            )?;
        }
        let plan = alert.readers().plan(alert.recipients(), merges.hash);
        if submission.draft.confirm.is_some_and(|it| it != plan) {
            let reason = "whom it would go to, or what they would read, has changed since the preview; look at that again";
            return Err(Error::Conflict(reason.into()));
        }
        if merges.failed.count > 0 {
            return Err(Error::Unmergeable(merges.failed));
        }
        let mut keeps_rank = false;
        if let Some((_, old)) = edited.filter(|it| it.1.all_texts().eq(alert.all_texts()))
            && self
                .outbox
                .series_of(self.store, old)?
                .after(old.id)
                .any(|it| !it.is_void())
        {
            (alert.revision, keeps_rank) = (old.revision, true);
        }
        let example =
            |(number, text): (usize, &str)| merges.examples.remove(&number).unwrap_or(text.into());
        Ok(Checked {
            not_enrolled: audience - alert.recipients(),
            examples: alert.all_texts().enumerate().map(example).collect(),
            alert,
            original,
            outdated,
            keeps_rank,
            plan,
        })
    }

    /// Indexes one more slice of a field, or tries one more slice of merges. A failure only ends the
    /// trying: [`check`](Self::check) meets it again, and reports it unless the draft is a repeat.
    pub fn try_ahead(&self, submission: &mut Submission) {
        if let Some(field) = submission.unindexed.last() {
            let field = self.roster.renamings.field(field).unwrap_or(field);
            if self.roster.index_ahead(self.store, field).unwrap_or(true) {
                submission.unindexed.pop();
            }
            return;
        }
        let audience = |it: &Submission| self.plan(it).map(|plan| plan.2).unwrap_or_default();
        let ahead = (submission.ahead.take()).unwrap_or_else(|| audience(submission));
        let draft = &submission.draft;
        let fields =
            texts::all(draft.texts.as_ref(), &draft.text).map(|it| it.matches("{{").count());
        let merges = MERGE_SLICE * USUAL_FIELDS / fields.fold(USUAL_FIELDS, usize::max);
        let slice: RoaringBitmap = ahead.iter().take(merges.max(1)).collect();
        let recipients = &slice & self.roster.enrolled();
        let (variants, own) = (self.texts_of(draft), self.text_of(draft, &draft.text));
        let view = self.view(submission);
        let merges = &mut submission.merges;
        merges.stamp.get_or_insert(self.outbox.details_stamp);
        let tried = self
            .readers(variants.as_ref(), &recipients)
            .and_then(|readers| {
                let (roster, texts) = (
                    (self.store, &self.roster.roles),
                    texts::all(variants.as_ref(), &own),
                );
                merges.try_on(roster, &view?, texts, &readers, &recipients)
            });
        submission.ahead = Some(tried.map(|()| ahead - slice).unwrap_or_default());
    }

    /// An edit or a correction has the editions of its series. If there are any, its original's audience comes too.
    fn view(&self, submission: &Submission) -> Result<(View, RoaringBitmap), Error> {
        let original = submission.edits.or(submission.draft.corrects);
        let Some(id) = original.filter(|_| submission.draft.merge) else {
            return Ok(Default::default());
        };
        let (number, original) = self.outbox.find(self.store, id)?;
        let series = original.place.series.unwrap_or(number);
        let view = View::load(self.store, series, submission.edits.and(Some(number)))?;
        let earlier = match view.editions.closed.is_empty() && view.editions.awaited.is_empty() {
            true => RoaringBitmap::new(),
            false => self.audience_now(&original)?,
        };
        Ok((view, earlier))
    }

    /// The alert with no recipients yet, its original, and its audience, enrolled or not.
    fn plan(&self, submission: &Submission) -> Result<Plan, Error> {
        let draft = &submission.draft;
        draft.check_limits()?;
        let send_ms = self.time("send", draft.send_ms, draft.send_in_ms)?;
        let fingerprint = self.fingerprint(draft);
        let original = submission.edits.or(draft.corrects);
        let original = original
            .map(|id| self.find_original(id, submission))
            .transpose()?;
        let inherited = original.as_ref().filter(|_| draft.kind.is_none());
        let mut alert = Stored {
            // An id may become another's.
            to: (self.by_todays_names(&draft.to)).renamed(|ids| self.roster.uids(ids)),
            texts: self.texts_of(draft),
            kind: inherited.map_or(draft.own_kind(), |it| it.1.kind),
            urgent: draft.urgent,
            merge: draft.merge,
            expires_ms: self.time("expires", draft.expires_ms, draft.expires_in_ms)?,
            origin: Origin {
                login: submission.sent_by.clone(),
                key: (draft.key.as_ref()).map(|it| (self.key_id(it), fingerprint)),
                ..Origin::default()
            },
            waits: Waits {
                send: Some(self.basis),
                expires: draft.expires_in_ms.and(Some(self.basis)),
            },
            ..Stored::new(
                self.new_id(&fingerprint),
                self.text_of(draft, &draft.text),
                self.now_ms,
            )
        };
        if draft.key.is_some() {
            // After a restore, phones drop the same draft as a repeat, and show any other.
            alert.id = AlertId(u64::from_be_bytes(fingerprint.as_chunks().0[0]));
        }
        alert.revision = Revision::first(self.store, alert.id);
        if let Some((number, earlier)) = &original {
            self.revise(
                &mut alert,
                &self.outbox.series(self.store, *number, earlier)?,
            )?;
            self.inherit_left_out(&mut alert, earlier);
        }
        let audience = match &original {
            Some((_, earlier)) if submission.edits.is_some() => {
                self.edit(&mut alert, earlier, submission)?
            }
            Some((number, it)) => self.correct(&mut alert, (*number, it), submission)?,
            None => self.audience(&draft.to, &alert.left_out)?,
        };
        if let Some(send_ms) = send_ms {
            (alert.send_ms, alert.waits.send) = (send_ms, draft.send_in_ms.and(Some(self.basis)));
        }
        if self.reached_ms.is_some_and(|it| alert.send_ms < it) {
            (alert.send_ms, alert.waits.send) = (self.now_ms, Some(self.basis));
        }
        Ok((alert, original, audience))
    }

    /// A wait is over by any clock, but only receipts can say that a time has come.
    pub fn is_due(&self, alert: &Stored) -> bool {
        let own_ms = alert
            .waits
            .send
            .filter(Basis::is_unproved)
            .map(|_| self.now_ms);
        let is_proved = !self.basis.is_unproved() && alert.send_ms <= self.now_ms;
        is_proved || Some(alert.send_ms) <= own_ms.max(self.reached_ms)
    }

    fn time(
        &self,
        what: &str,
        at_ms: Option<u64>,
        in_ms: Option<u64>,
    ) -> Result<Option<u64>, Error> {
        if at_ms.is_some() && in_ms.is_some() {
            let reason = format!("give {what}_ms or {what}_in_ms, and not both");
            return Err(Error::Invalid(reason));
        }
        if at_ms.is_some_and(|it| (1..EARLIEST_MS).contains(&it)) {
            let reason = format!(
                "{what}_ms is decades ago; give Unix milliseconds, or a wait as {what}_in_ms"
            );
            return Err(Error::Invalid(reason));
        }
        Ok(at_ms.or(in_ms.map(|wait_ms| wait_ms.saturating_add(self.now_ms))))
    }

    /// Makes `alert` take the row of a scheduled one, and returns its audience.
    fn edit(
        &self,
        alert: &mut Stored,
        old: &Stored,
        submission: &Submission,
    ) -> Result<RoaringBitmap, Error> {
        let draft = &submission.draft;
        if old.state() != State::Scheduled {
            let reason = "only a scheduled alert can be edited; correct this one instead";
            return Err(Error::Conflict(reason.into()));
        }
        check_seen(&self.outbox.series_of(self.store, old)?, old, submission)?;
        (alert.origin.key, alert.origin.stale_ids) = (old.origin.key, old.own_ids().collect());
        alert.origin.last_edit = Some(self.fingerprint(draft));
        (alert.send_ms, alert.waits.send) = (old.send_ms, old.waits.send);
        let is_unsaid = alert.expires_ms.is_none() && !draft.never_expires;
        if is_unsaid || (draft.expires_ms.is_some() && draft.expires_ms == old.expires_ms) {
            (alert.expires_ms, alert.waits.expires) = (old.expires_ms, old.waits.expires);
        }
        alert.place = old.place.clone();
        alert.place.next = None;
        alert.urgent |= old.urgent && old.place.corrects.is_some();
        if !draft.to.is_unset() && self.by_todays_names(&draft.to) != self.worded(old) {
            (alert.place.line, alert.place.follows) = (None, false);
            return self.edited_audience(&draft.to, alert, old);
        }
        alert.to = old.to.clone();
        self.audience_now(old)
    }
}

type Plan = (Stored, Option<(u32, Stored)>, RoaringBitmap);

fn check_limits(alert: &Stored) -> Result<(), Error> {
    let invalid = |reason: &str| Err(Error::Invalid(reason.into()));
    check_text("the text", &alert.text)?;
    if (alert.expires_ms).is_some_and(|expires_ms| expires_ms <= alert.send_ms) {
        return invalid("the alert would expire before it is sent");
    }
    if alert.expires_ms.unwrap_or(alert.send_ms) > LATEST_MS {
        return invalid("a time is too far ahead; times are in Unix milliseconds");
    }
    Ok(())
}
