//! Making a draft the newest version of a [series](super::series), and what that outdates.
//!
//! If the version that it names is still open, that stops, and those who were due get the correction in
//! its place, at its time. So does any other open version that is for nobody else.

use lantern_notification::AlertId;
use roaring::RoaringBitmap;

use super::alert::State;
use super::audience::Audience;
use super::checker::Checker;
use super::series::{Series, Trace};
use super::stored::{Place, Stored};
use super::submission::Submission;
use crate::error::{Error, Result};

/// Every version is read for each correction.
const LONGEST_SERIES: usize = 1_000;

impl Checker<'_> {
    /// Makes `alert` a correction, and returns its audience.
    pub(super) fn correct(
        &self,
        alert: &mut Stored,
        (number, original): (u32, &Stored),
        submission: &Submission,
    ) -> Result<RoaringBitmap> {
        let series = self.outbox.series(self.store, number, original)?;
        check_correctable(&series, original, submission)?;
        if let Some(copy) = &submission.copy {
            if !matches!(submission.draft.to, Audience::RecipientsOf(_)) {
                return self.begin_again(alert, &series, &submission.draft.to);
            }
            let due = self.still_due(&series)?;
            return Ok(self.correct_all(alert, (&series, original.id), copy, due));
        }
        let draft = &submission.draft;
        let is_original = |id: &AlertId| original.ids().any(|known| known == *id);
        let follows = matches!(&draft.to, Audience::RecipientsOf(id) if is_original(id));
        let line = Some(original.place.line.unwrap_or(number));
        alert.place.corrects = Some(original.id);
        if draft.kind.is_none() {
            alert.kind = series.to_correct(original).unwrap_or(original).kind;
        }
        // Quiet hours that let a wrong text through must not silence what puts it right.
        let is_urgent = |it: &Trace| it.urgent && !it.is_void();
        let is_void = series.latest().is_some() && series.counting().all(|it| it.number != number);
        alert.urgent |= match is_void {
            true => series.traces().any(is_urgent),
            false => original.urgent || series.after(original.id).any(is_urgent),
        };
        alert.place.series = Some(series.number);
        if original.is_open() && alert.expires_ms.is_none() && !draft.never_expires {
            (alert.expires_ms, alert.waits.expires) = (original.expires_ms, original.waits.expires);
        }
        if original.state() == State::Scheduled {
            (alert.send_ms, alert.waits.send) = (original.send_ms, original.waits.send);
            alert.place = Place {
                series: Some(series.number),
                line: line.filter(|_| follows),
                follows: follows && original.place.follows,
                due: original.place.due.clone(),
                corrects: Some(original.id),
                next: None,
            };
            if follows {
                alert.to = original.to.clone();
            }
        } else if follows {
            alert.to = Audience::RecipientsOf(original.id);
            (alert.place.line, alert.place.follows) = (line, true);
        }
        if alert.follows() {
            alert.place.due = self.still_due(&series)? & series.meant(line);
            return Ok(series.owed(&alert.place) & self.roster.present());
        }
        if follows {
            return self.audience_now(original);
        }
        if draft.key.is_some() && !draft.new_key && draft.written_ms.is_none() {
            self.check_keys_are_known(&series)?;
        }
        let audience = self.audience(&draft.to, &alert.left_out)?;
        if original.is_open() && !self.covers((alert, &audience), original)? {
            return Err(Error::Conflict(
                "that alert is still to go to others; correct it for all of its recipients, or \
                 cancel it first"
                    .into(),
            ));
        }
        if original.state() == State::Queued {
            alert.place.due = original.recipients().clone();
        }
        Ok(audience)
    }

    /// Those to whom a version is still to go, whatever they have.
    fn still_due(&self, series: &Series) -> Result<RoaringBitmap> {
        let mut due = RoaringBitmap::new();
        for version in series.versions.iter().flat_map(|it| &it.row) {
            due |= match version.state() {
                State::Scheduled if version.place.follows => version.place.due.clone(),
                State::Scheduled | State::Queued => self.audience_now(version)?,
                _ => continue,
            };
        }
        Ok(due)
    }

    /// Whether a correction's `audience` has all who are due a version, or may have one that has ended.
    fn covers(
        &self,
        (correction, audience): (&Stored, &RoaringBitmap),
        version: &Stored,
    ) -> Result<bool> {
        let theirs = match version.is_open() {
            true => self.audience_now(version)?,
            false => version.reached(),
        };
        // Someone who has no phone may have one by the time that it starts. But a correction for those who
        // have the alert can never reach the rest of their group, who would get only the outdated text.
        let is_for_holders = correction.follows() && !theirs.is_disjoint(audience);
        let reachable = match (version.state(), &version.to) {
            (State::Scheduled, Audience::People(_)) => self.roster.willing(),
            (State::Scheduled, _) if !is_for_holders => self.roster.willing(),
            (State::Scheduled, Audience::Mix(mix)) => {
                (self.named(&[], &mix.people) & self.roster.willing()) | self.roster.enrolled()
            }
            _ => self.roster.enrolled().clone(),
        };
        Ok((theirs & reachable).is_subset(audience))
    }

    /// The versions that a correction stops or is now the correction of, with their numbers.
    pub(super) fn outdated(
        &self,
        (number, original): (u32, &Stored),
        correction: (&Stored, &RoaringBitmap),
    ) -> Result<Vec<(u32, Stored)>> {
        let (series, mut outdated) = (
            self.outbox.series(self.store, number, original)?,
            Vec::new(),
        );
        for version in &series.versions {
            let Some(row) = &version.row else {
                continue;
            };
            let is_standing = row.is_open() || series.correction(row).is_none();
            if version.number == number || (is_standing && self.covers(correction, row)?) {
                outdated.push((version.number, row.clone()));
            }
        }
        Ok(outdated)
    }

    /// Each edit gives a new id, so whoever names an earlier one may not have seen what she would act on.
    /// Once the alert has gone, the edit's own author may still correct it by that, unless she says that she
    /// has not seen the edit.
    pub(super) fn find_original(&self, id: AlertId, by: &Submission) -> Result<(u32, Stored)> {
        let (number, alert) = self.outbox.find(self.store, id)?;
        let is_hers = alert.state() != State::Scheduled
            && alert.origin.login == by.sent_by
            && by.draft.seen.is_none_or(|it| it == alert.id);
        match alert.id == id || is_hers {
            true => Ok((number, alert)),
            false => Err(unseen("changed", alert.id, &alert.origin.login)),
        }
    }

    /// Fails if an edit or a correction is still to go in its place.
    pub fn find_cancellable(&self, id: AlertId) -> Result<(u32, Stored)> {
        let (number, alert) = self.outbox.find(self.store, id)?;
        if alert.id != id && alert.is_open() {
            return Err(unseen("changed", alert.id, &alert.origin.login));
        }
        let series = self.outbox.series_of(self.store, &alert)?;
        match series.replacement(&alert).filter(|it| it.is_open()) {
            Some(it) => Err(unseen("corrected", it.id, &it.origin.login)),
            None => Ok((number, alert)),
        }
    }
}

fn check_correctable(series: &Series, original: &Stored, submission: &Submission) -> Result<()> {
    // If what took its place was stopped in turn, some may have the original alone.
    let stands = |it: &&Stored| it.is_open() || it.state() == State::Saved;
    if let Some(later) = series.replacement(original).filter(stands) {
        let reason = format!(
            "the correction {} took that alert's place; correct that",
            later.id
        );
        return Err(Error::Conflict(reason));
    }
    if series.versions.len() >= LONGEST_SERIES {
        let reason = format!("a series can have {LONGEST_SERIES} versions; send a new alert");
        return Err(Error::Invalid(reason));
    }
    check_seen(series, original, submission)
}

/// Fails if the series has a newer version than the draft's author knows of.
pub(super) fn check_seen(
    series: &Series,
    original: &Stored,
    submission: &Submission,
) -> Result<()> {
    let Some((latest, row)) = series
        .latest()
        .and_then(|it| Some((it.trace.id, it.row.as_ref()?)))
    else {
        return Ok(());
    };
    // She knows what she wrote herself, unless she says how far she has seen. A copy is the desk's writing.
    let seen = submission.draft.seen;
    let is_hers =
        seen.is_none() && row.credit().is_none() && row.origin.login == submission.sent_by;
    let is_seen = |id: AlertId| id == latest || series.after(latest).any(|it| it.id == id);
    match is_hers || is_seen(original.id) || seen.is_some_and(is_seen) {
        true => Ok(()),
        false => Err(unseen("corrected", latest, &row.origin.login)),
    }
}

fn unseen(what: &str, now: AlertId, by: &Option<String>) -> Error {
    let by = by.as_ref().map(|it| format!(" by {it}"));
    Error::Conflict(format!(
        "that alert has since been {what}{}, and is now {now}; look at it again first",
        by.unwrap_or_default()
    ))
}
