//! Which of a draft's merged values come from earlier versions, and which from today's roster.

use std::collections::BTreeSet;

use roaring::RoaringBitmap;

use super::audience::Audience;
use super::checker::Checker;
use super::merge::{self, Template};
use super::merges::Sources;
use super::snapshot::Snapshot;
use super::stored::Stored;
use super::submission::Submission;
use super::texts::{self};
use crate::error::{Error, Result};

/// A snapshot takes in so many more people than it needs, in case its alert is later for them too.
const SPARE_PEOPLE: u64 = 5_000;

impl Checker<'_> {
    /// Whether a draft with braces is for a series that has been merged, so that braces would take the place of each
    /// reader's value. If it says not to merge, that holds unless all that it has in braces are the series' fields.
    pub fn merges_unasked(&self, submission: &Submission) -> Result<bool> {
        let draft = &submission.draft;
        let Some(id) = submission.edits.or(draft.corrects) else {
            return Ok(false);
        };
        let original = self.outbox.find(self.store, id)?;
        let old = &original.1;
        // An edit can turn merging off, and must not turn it on for braces that were meant as they stand.
        let had_braces = old.all_texts().any(|it| it.contains("{{"));
        if submission.edits.is_some() && (old.place.corrects.is_none() || had_braces) {
            return Ok(false);
        }
        let (kept, unknown) = self.inheritance(submission, Some(&original))?;
        let series = self.outbox.series_of(self.store, old)?;
        let rows = series.counting().flat_map(|it| &it.row).chain([old]);
        let merged = Vec::from_iter(rows.filter(|it| it.merge));
        if !draft.is_literal {
            return Ok(!merged.is_empty() || kept != Snapshot::default());
        }
        let fields = merged.iter().flat_map(|it| it.merged_fields());
        let fields = BTreeSet::from_iter(fields.chain(unknown.iter().map(String::as_str)));
        let is_its = |field: &&str| {
            kept.has(field) || fields.iter().any(|it| merge::is_same_field(it, field))
        };
        let mut written = texts::all(draft.texts.as_ref(), &draft.text).map(Template::parse);
        Ok(written.all(|it| it.is_ok_and(|it| it.fields.iter().all(is_its))))
    }

    /// For the `alert` that a draft makes, whose `audience` need not have enrolled.
    pub(super) fn sources(
        &self,
        submission: &Submission,
        (alert, original): (&Stored, Option<&(u32, Stored)>),
        audience: &RoaringBitmap,
    ) -> Result<Sources> {
        let (kept, unknown) = self.inheritance(submission, original)?;
        let needed = match self.is_due(alert) {
            true => &(audience & self.roster.enrolled()),
            false => audience,
        };
        let draft = &submission.draft;
        let written = texts::all(draft.texts.as_ref(), &draft.text).flat_map(Template::parse);
        let new_name = |old: &str| self.roster.renamings.field(old);
        let reworded = Vec::from_iter(written.flat_map(|it| it.fields).filter_map(new_name));
        let mut fresh = Vec::new();
        for field in alert.merged_fields() {
            let is_unknown = unknown.iter().any(|it| merge::is_same_field(it, field));
            let is_reworded = reworded.iter().any(|it| *it == field);
            let is_fresh = match kept.has(field) {
                _ if draft.new_values => true,
                true if kept.is_ambiguous(field, is_reworded, needed) => {
                    return Err(two_columns(field));
                }
                false if is_unknown => return Err(no_snapshot(field)),
                false => true,
                // If nothing has changed, someone whom it adds has today what she had then.
                true => {
                    !is_unknown
                        && kept.is_current(field, self.outbox.details_stamp)
                        && !kept.lacking(field, needed).is_empty()
                }
            };
            fresh.extend(is_fresh.then(|| field.to_owned()));
        }
        // A correction's values must not stand for those of people whom it is not for.
        let is_open_ended = matches!(alert.to, Audience::Group(_) | Audience::Mix(_))
            && alert.place.corrects.is_none();
        let wider = is_open_ended.then(|| self.roster.present()).into_iter();
        let mut wider = wider.chain([audience]);
        let people = wider.find(|it| it.len() <= needed.len() + SPARE_PEOPLE);
        let people = match fresh.is_empty() || submission.is_preview {
            true => RoaringBitmap::new(),
            false => people.unwrap_or(needed).clone(),
        };
        Ok(Sources {
            kept,
            fresh,
            people,
        })
    }

    /// The values that an edit or a correction takes over, and the fields that earlier versions merged with no
    /// snapshot. A correction has each person's newest, but for those of versions that were given up unsent.
    fn inheritance(
        &self,
        submission: &Submission,
        original: Option<&(u32, Stored)>,
    ) -> Result<(Snapshot, Vec<String>)> {
        let (mut kept, mut unknown) = (Snapshot::default(), Vec::new());
        let Some((number, original)) = original else {
            return Ok((kept, unknown));
        };
        let series = self.outbox.series(self.store, *number, original)?;
        // If all were given up, it is the alert as she first confirmed it.
        let only = match submission.edits {
            Some(_) => Some(*number),
            None if series.latest().is_some() => None,
            None => (series.versions.iter().find(|it| it.row.is_some())).map(|it| it.number),
        };
        let (mut seen, mut unsent) = (BTreeSet::new(), BTreeSet::new());
        for version in &series.versions {
            let is_needed = only.is_none_or(|it| it == version.number);
            let Some(row) = version.row.as_ref().filter(|_| is_needed) else {
                continue;
            };
            let own = Snapshot::load(self.store, version.number)?;
            let new = Vec::from_iter(own.marks(None).into_iter().filter(|it| seen.insert(*it)));
            if only.is_none() && version.trace.is_void() {
                unsent.extend(new);
                continue;
            }
            // A version that was written meanwhile has those layers too, though it may merge nothing from them.
            unsent = &unsent - &own.marks(Some(&row.merged_fields()));
            let erased = own.unrecorded_by_erased().map(String::as_str);
            for field in erased.chain(own.unrecorded(row)) {
                let today = self.roster.renamings.field(field);
                unknown.push(today.map_or(field, |it| it).into());
            }
            kept.join(own);
        }
        kept.overrule(&unsent);
        Ok((kept, unknown))
    }
}

fn no_snapshot(field: &str) -> Error {
    Error::Conflict(format!(
        "that alert has no record of its values for {{{{{field}}}}}, and the roster may have others by now; if today's are right, say to use them (new_values, or --new-values)"
    ))
}

fn two_columns(field: &str) -> Error {
    Error::Conflict(format!(
        "two columns have been called {{{{{field}}}}} since that alert was confirmed, so its values could be mixed up; if today's are right, say to use them (new_values, or --new-values)"
    ))
}
