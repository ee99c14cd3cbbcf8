//! From a draft to an alert: whom it is for, when it goes, and whether it breaks a rule.

use lantern_notification::AlertId;
use roaring::RoaringBitmap;

use super::alert::State;
use super::audience::Audience;
use super::checker::Checker;
use super::correction::check_seen;
use super::merges::{Example, Merges};
use super::passing::names_given;
use super::revision::Revision;
use super::series::Series;
use super::stored::{Origin, Stored};
use super::submission::Submission;
use super::texts::{self, check_text};
use super::unreached::Unreached;
use super::waits::{Basis, Waits};
use crate::error::{Error, Result};
use crate::threads;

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
    pub unreached: Vec<Unreached>,
    /// Of each text, by number.
    pub examples: Vec<Example>,
    pub merges: Merges,
}

impl Checker<'_> {
    pub fn check(&self, submission: Submission) -> Result<Checked> {
        let (mut alert, original, audience) = self.plan(&submission)?;
        let outdated = match (&original, submission.edits) {
            (Some((number, it)), None) => self.outdated((*number, it), (&alert, &audience))?,
            _ => Vec::new(),
        };
        check_limits(&alert)?;
        let recipients = &audience & self.roster.enrolled();
        // A marked alert's languages are for other rosters too, and hers may have none.
        let texts = alert.texts.as_ref().filter(|_| !alert.carries_languages());
        texts.map_or(Ok(()), |it| self.check_field(&it.field))?;
        // An edit or a correction that takes over its original's audience answers for that.
        let to = &submission.draft.to;
        let is_taken_over = to.is_unset() || matches!(to, Audience::RecipientsOf(_));
        let inherited = original
            .as_ref()
            .filter(|it| is_taken_over && it.1.to == alert.to);
        let inherited = inherited.map(|it| self.worded(&it.1));
        // A long list takes a tenth of a second to look up again.
        let is_whole_list = matches!(to, Audience::People(ids) if ids.len() as u64 == recipients.len())
            && original.is_none()
            && submission.copy.is_none();
        let unreached = match is_whole_list {
            true => Vec::new(),
            false => self.unreached(
                inherited.as_ref().unwrap_or(to),
                &alert.left_out,
                &recipients,
            )?,
        };
        if let Some(missing) = alert
            .to
            .mix()
            .map(|it| self.unknown_names(it))
            .transpose()?
        {
            alert.replan(|it| it.missing = missing);
        }
        let readers = self.readers_of(&alert, &recipients)?;
        alert.replan(|it| (it.expected, it.readers) = (recipients, readers));
        if self.is_due(&alert) {
            self.note_left_out(&mut alert)?;
        }
        let sources = self.sources(&submission, (&alert, original.as_ref()), &audience)?;
        let (stamp, recipients) = (self.outbox.details_stamp, alert.recipients());
        let mut merges = submission.merges.resume(sources, stamp, recipients);
        let edited = original.as_ref().filter(|_| submission.edits.is_some());
        if alert.merge {
            let (texts, rest) = (
                (alert.all_texts(), alert.readers()),
                merges.rest(recipients),
            );
            merges.try_on((self.store, self.roster), texts, &rest, recipients)?;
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
            unreached,
            examples: alert.all_texts().enumerate().map(example).collect(),
            merges,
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
        let ahead = (submission.ahead.take())
            .unwrap_or_else(|| self.begin_merges(submission).unwrap_or_default());
        let draft = &submission.draft;
        let fields =
            texts::all(draft.texts.as_ref(), &draft.text).map(|it| it.matches("{{").count());
        let merges =
            threads::slice(MERGE_SLICE) * USUAL_FIELDS / fields.fold(USUAL_FIELDS, usize::max);
        let slice: RoaringBitmap = ahead.iter().take(merges.max(1)).collect();
        let recipients = &slice & self.roster.enrolled();
        let (variants, own) = (self.texts_of(draft), self.text_of(draft, &draft.text));
        let tried = self
            .readers(variants.as_ref(), &recipients)
            .and_then(|readers| {
                let texts = (texts::all(variants.as_ref(), &own), &readers);
                (submission.merges).try_on((self.store, self.roster), texts, &slice, &recipients)
            });
        if tried.is_err() {
            submission.merges = Merges::default();
        }
        submission.ahead = Some(tried.map(|()| ahead - slice).unwrap_or_default());
    }

    /// Returns whose entries are to be read.
    fn begin_merges(&self, submission: &mut Submission) -> Result<RoaringBitmap> {
        let (alert, original, audience) = self.plan(submission)?;
        let sources = self.sources(submission, (&alert, original.as_ref()), &audience)?;
        submission.merges = Merges::new(sources, self.outbox.details_stamp);
        Ok(submission.merges.rest(&(audience & self.roster.enrolled())))
    }

    /// The alert with no recipients yet, its original, and its audience, enrolled or not.
    fn plan(&self, submission: &Submission) -> Result<Plan> {
        let draft = &submission.draft;
        draft.check_limits()?;
        let send_ms = self.time("send", draft.send_ms, draft.send_in_ms)?;
        if draft.written_ms.is_some_and(|it| it < EARLIEST_MS) {
            let reason = "written_ms is decades ago; give Unix milliseconds";
            return Err(Error::Invalid(reason.into()));
        }
        let fingerprint = self.fingerprint(draft);
        let original = submission.edits.or(draft.corrects);
        let original = original
            .map(|id| self.find_original(id, submission))
            .transpose()?;
        let edited = original.as_ref().zip(draft.texts.as_ref());
        let rejoined = edited.and_then(|(earlier, texts)| self.rejoined(&earlier.1, texts));
        let rejoined = rejoined.map(|it| crate::Draft {
            texts: Some(it),
            ..draft.clone()
        });
        let draft = rejoined.as_ref().unwrap_or(draft);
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
        let mut series = Series::default();
        if let Some((number, earlier)) = &original {
            series = self.outbox.series(self.store, *number, earlier)?;
            self.revise(&mut alert, &series, draft.written_ms)?;
            self.inherit_left_out(&mut alert, earlier);
        }
        alert.authorship = self.authorship(&series, submission)?;
        if let Some(copy) = &submission.copy {
            self.make_copy(&mut alert, &series, copy)?;
        }
        let audience = match &original {
            Some((_, earlier)) if submission.edits.is_some() => {
                self.edit(&mut alert, earlier, submission)?
            }
            Some((number, it)) => self.correct(&mut alert, (*number, it), submission)?,
            None => match submission.copy.as_ref().map(|it| &it.earlier.holders) {
                // Every version that they have has been erased.
                Some(holders) if !holders.is_empty() => holders.clone(),
                _ => self.audience(&draft.to, &alert.left_out)?,
            },
        };
        alert.keep_values(draft.texts.as_ref());
        alert.pass_on_as(names_given(&series, draft.texts.as_ref()));
        alert.check_mark()?;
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

    fn time(&self, what: &str, at_ms: Option<u64>, in_ms: Option<u64>) -> Result<Option<u64>> {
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
    ) -> Result<RoaringBitmap> {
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
            return self.audience(&draft.to, &alert.left_out);
        }
        alert.to = old.to.clone();
        self.audience_now(old)
    }
}

type Plan = (Stored, Option<(u32, Stored)>, RoaringBitmap);

fn check_limits(alert: &Stored) -> Result<()> {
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
