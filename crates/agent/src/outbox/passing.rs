//! What leaves a desk with an alert that she marks.
//!
//! Following agents get a marked alert as one more of its texts, which carries the other languages.
//! Everyone else gets an ordinary alert in her own language.

use std::collections::BTreeSet;

use lantern_notification::{MAX_TEXT_BYTES, Variant};
use roaring::RoaringBitmap;

use super::checker::Checker;
use super::series::{Held, Series, Travels};
use super::stored::{Authorship, Stored};
use super::submission::Submission;
use super::texts::{Texts, names_in};
use crate::error::{Error, Result};
use crate::names::languages::names_languages;
use crate::names::{group_key, value_key};

impl Checker<'_> {
    /// Whose words a new version has, and whether followers are to pass them on.
    pub(super) fn authorship(
        &self,
        series: &Series,
        submission: &Submission,
    ) -> Result<Authorship> {
        let (draft, travels) = (&submission.draft, self.travels(series));
        let is_bound = travels.with_followers != Held::No;
        let is_anothers = draft.passes_on.is_some() || travels.is_anothers;
        Err(Error::Invalid(match (draft.pass_on, draft.passes_on) {
            (false, Some(credit)) => return Ok(Authorship::PassedOn(credit)),
            (true, credit) if credit.is_some() || (is_anothers && !is_bound) => "an alert that has been passed on is never passed on again, and nor is your correction of it; write a new alert for those who follow you",
            (false, None) if !is_bound => return Ok(Authorship::Own),
            (false, None) if submission.edits.is_some() => "followers may have passed an earlier version on, so its corrections are passed on too; keep the mark, or cancel this and write a new alert",
            // To guess would leak a private note, or leave their members with the wrong text.
            (false, None) if travels.with_followers == Held::Perhaps => {
                let reason = "no receipt shows whether followers have that alert, which is marked to be passed on; mark this correction too, or write a new alert, and cancel that one if it is still being sent";
                return Err(Error::Conflict(reason.into()));
            }
            _ => {
                return Ok(match is_by_language(series, submission) {
                    true => Authorship::Marked,
                    false => Authorship::MarkedAlone,
                });
            }
        }.into()))
    }

    /// Whether a follower may hold a marked version, so that a correction must reach her members too.
    pub(super) fn is_with_followers(&self, series: &Series) -> bool {
        self.travels(series).with_followers != Held::No
    }

    /// A language that has been renamed has one text under all its names. If an edit gives it a new text under
    /// only some of them, returns the texts with the other names moved there too.
    pub(super) fn rejoined(&self, earlier: &Stored, texts: &Texts) -> Option<Texts> {
        let (Authorship::MarkedAs(given), Some(old)) = (&earlier.authorship, &earlier.texts) else {
            return None;
        };
        let today = |name: &str| {
            let new = (self.roster.renamings).value(&self.roster.roles, &old.field, name);
            value_key(new.map_or(name, |it| it))
        };
        let mut all = texts.clone();
        for (given, own) in given.iter().zip(&old.variants) {
            for added in own.values.iter().filter(|it| !given.contains(it)) {
                let language = today(added);
                let is_its = |name: &String| {
                    today(name) == language
                        && own.values.iter().any(|it| value_key(it) == value_key(name))
                };
                let (kept, mut reworded): (Vec<_>, Vec<_>) = (all.variants.iter_mut())
                    .filter(|it| it.values.iter().any(is_its))
                    .partition(|it| it.text == own.text);
                if let [new] = &mut reworded[..] {
                    for it in kept {
                        new.values.extend(it.values.extract_if(.., |it| is_its(it)));
                    }
                }
            }
        }
        all.variants.retain(|it| !it.values.is_empty());
        (all != *texts).then_some(all)
    }

    fn travels(&self, series: &Series) -> Travels {
        let rows = (series.versions.iter()).filter_map(|it| Some((it.row.as_ref()?, &it.trace)));
        rows.fold(series.erased, |all, (row, trace)| {
            all.with(row, &trace.holders, self.roster.followers())
        })
    }
}

/// Whether the draft's other texts are languages. That goes by the name that she gave their field, since
/// whoever keeps the roster can rename it. An edit has today's name, and so keeps what was settled before,
/// unless it adds a value under a name that does not speak of languages.
fn is_by_language(series: &Series, submission: &Submission) -> bool {
    let Some(Texts { field, variants }) = &submission.draft.texts else {
        return true;
    };
    let has_it = |it: &&Stored| {
        it.texts
            .iter()
            .any(|it| group_key(&it.field) == group_key(field))
    };
    let rows = series.versions.iter().flat_map(|it| &it.row);
    match rows.filter(has_it).rfind(|it| it.is_marked()) {
        Some(earlier) => {
            let known = names_in(earlier.texts.as_ref()).concat();
            let known = BTreeSet::from_iter(known.iter().map(|it| value_key(it)));
            let mut values = variants.iter().flat_map(|it| &it.values);
            earlier.carries_languages()
                && (names_languages(field) || values.all(|it| known.contains(&value_key(it))))
        }
        None => names_languages(field),
    }
}

/// For each of the draft's other texts, the names under which followers get it.
///
/// An edit or a correction often starts from an earlier version's texts, with the names that renamings have
/// added to hers. Those still stay with her own roster.
pub(super) fn names_given(series: &Series, texts: Option<&Texts>) -> Vec<Vec<String>> {
    let keys = |names: &[String]| BTreeSet::from_iter(names.iter().map(|it| value_key(it)));
    let mut all = names_in(texts);
    for earlier in series.versions.iter().flat_map(|it| &it.row) {
        let Authorship::MarkedAs(given) = &earlier.authorship else {
            continue;
        };
        for (given, own) in given.iter().zip(names_in(earlier.texts.as_ref())) {
            let (given, own) = (keys(given), keys(&own));
            for names in all.iter_mut().filter(|it| !keys(it).is_disjoint(&given)) {
                names.retain(|it| given.contains(&value_key(it)) || !own.contains(&value_key(it)));
            }
        }
    }
    all
}

impl Stored {
    /// Who gets each of the texts that she wrote. Following agents count under the one for everyone else.
    pub fn readers_as_written(&self) -> Vec<RoaringBitmap> {
        let mut parts = self.readers().split(self.recipients());
        if let Some(number) = self.followers_text().filter(|it| it + 1 < parts.len()) {
            let followers = parts.remove(number);
            parts[number] |= followers;
        }
        parts
    }

    pub fn languages_passed_on(&self) -> Vec<String> {
        let variants = self.languages().variants.into_iter();
        variants.flat_map(|it| it.values).collect()
    }

    /// Followers get its languages under these names, whatever her own roster calls them.
    pub(super) fn pass_on_as(&mut self, names: Vec<Vec<String>>) {
        if self.carries_languages() && names != self.names_passed_on() {
            self.authorship = Authorship::MarkedAs(names);
        }
    }

    /// Languages keep the names that they were `given`, since other rosters still have those. For her own
    /// roster each gains its new name, unless another text has that.
    pub(super) fn keep_values(&mut self, given: Option<&Texts>) {
        let given = given.filter(|_| self.carries_languages());
        let Some((texts, given)) = self.texts.as_mut().zip(given) else {
            return;
        };
        let values = given.variants.iter().flat_map(|it| &it.values);
        let mut taken = BTreeSet::from_iter(values.map(|it| value_key(it)));
        for (Variant { values, .. }, given) in texts.variants.iter_mut().zip(&given.variants) {
            values.retain(|it| taken.insert(value_key(it)));
            values.extend_from_slice(&given.values);
        }
    }

    pub(super) fn check_mark(&self) -> Result<()> {
        if !self.is_marked() {
            return Ok(());
        }
        Err(Error::Invalid(match self.languages().bytes_with(&self.text) {
            _ if self.merge => "an alert to pass on, or a correction of one, cannot have merged fields, since other organizers send it to people who are not on your roster; write one text for all".into(),
            ..=MAX_TEXT_BYTES => return Ok(()),
            bytes => format!(
                "an alert to pass on carries all its languages, which have {bytes} bytes together, and the limit is {MAX_TEXT_BYTES}"
            ),
        }))
    }
}
