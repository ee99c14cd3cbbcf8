//! What has become of a version: which later ones correct it, and how far those have got.

use roaring::RoaringBitmap;

use super::alert::State;
use super::series::{Series, Version};
use super::stored::Stored;

impl Series {
    /// Its correction, the correction of that, and so on, whatever became of them.
    fn chain<'a>(&'a self, version: &'a Stored) -> impl Iterator<Item = &'a Version> + Clone {
        let next = |it: &Stored| self.find(it.place.next?);
        // A restore can bring a keyed id back, so the links are not trusted to end.
        std::iter::successors(next(version), move |it| next(it.row.as_ref()?))
            .take(self.versions.len())
    }

    /// Those, and then any that named it before them, the newest first.
    fn corrections<'a>(&'a self, version: &'a Stored) -> impl Iterator<Item = &'a Version> {
        let names_it = |it: &&Version| {
            (it.row.as_ref()).is_some_and(|row| row.place.corrects == Some(version.id))
        };
        (self.chain(version)).chain(self.versions.iter().rev().filter(names_it))
    }

    /// What took its place, or else its next correction that was not given up unsent.
    pub(super) fn correction<'a>(&'a self, version: &'a Stored) -> Option<&'a Version> {
        let is_replaced = version.state() == State::Replaced;
        (self.corrections(version)).find(|it| is_replaced || !it.trace.is_void())
    }

    /// Its next correction that is saved for anyone who has it, or for anyone at all if nobody does.
    pub(super) fn corrected_by<'a>(&'a self, version: &'a Stored) -> Option<&'a Version> {
        let holders = version.saved();
        self.corrections(version)
            .find(|it| match holders.is_empty() {
                true => !it.trace.saved.is_empty(),
                false => !it.trace.saved.is_disjoint(&holders),
            })
    }

    /// Its correction, that one's, and so on.
    fn later_words<'a>(&'a self, version: &'a Stored) -> impl Iterator<Item = &'a Version> {
        let next = |it: &&'a Version| self.correction(it.row.as_ref()?);
        std::iter::successors(self.correction(version), next).take(self.versions.len())
    }

    /// The last of them that was not given up unsent.
    pub(super) fn last_word<'a>(&'a self, version: &'a Stored) -> Option<&'a Version> {
        (self.later_words(version).filter(|it| !it.trace.is_void())).last()
    }

    /// The last of the corrections that have taken its place, or have corrected those.
    pub(super) fn replacement<'a>(&'a self, version: &'a Stored) -> Option<&'a Stored> {
        let later = self.later_words(version).map_while(|it| it.row.as_ref());
        later.last().filter(|_| version.state() == State::Replaced)
    }

    /// What a correction for the same people is to start from: the last word that they have, or are to
    /// get. There is none if a version for other people has taken its place.
    pub(super) fn to_correct<'a>(&'a self, version: &'a Stored) -> Option<&'a Stored> {
        let line = self.find(version.id).map(|it| it.trace.line);
        let mut newest = version;
        for later in self.later_words(version) {
            let Some(row) = &later.row else { break };
            let is_same = row.to == version.to && row.recipients() == version.recipients();
            if Some(later.trace.line) != line && !is_same {
                let is_displaced = newest.state() == State::Replaced;
                let stands = |it: &Stored| it.is_open() || it.state() == State::Saved;
                return (!is_displaced || !self.replacement(newest).is_some_and(stands))
                    .then_some(newest);
            } else if !later.trace.is_void() {
                newest = row;
            }
        }
        Some(newest)
    }

    /// Those who may have it, and for whom no later version is saved. Nobody, until one is written.
    pub(super) fn uncorrected(&self, version: &Stored) -> RoaringBitmap {
        match version.place.next {
            Some(_) => {
                (self.after(version.id)).fold(version.reached(), |rest, it| rest - &it.saved)
            }
            None => RoaringBitmap::new(),
        }
    }
}
