//! Taking the cursor past pages that cannot be read: pruned ones, and those that wait for the member's word.
//!
//! A relay's word or the directory's plan only starts this. Certified headers decide, and a [`Survey`] fetches them.

use lantern_protocol::Header;

use crate::reader::edge::Proof;
use crate::reader::paces::{Hint, Paces};
use crate::reader::progress::Progress;
use crate::reader::reading::Reading;
use crate::reader::subscribed::Claimant;
use crate::reader::survey::Survey;
use crate::transport::Source;

#[derive(Default)]
pub(super) struct Skips {
    pub survey: Survey,
    /// The first page that is said to be kept, until pages have shown whether that can be true.
    pub edge: Option<(u64, Teller)>,
}

/// Who has said something of a page.
#[derive(Clone, Copy)]
pub(super) enum Teller {
    Asked(Source),
    Subscribed(Claimant),
}

pub(super) enum Step {
    /// Nothing is to be skipped.
    Rest,
    /// The cursor has moved.
    Again,
    /// This page's header is needed.
    Survey(u64),
    /// The page at the cursor can be read after all.
    Readable(Hint),
    /// No page bears out that word on pruning.
    Withheld(Teller),
}

impl Skips {
    pub fn hear_edge(&mut self, first: u64, source: Source) {
        self.edge.take_if(|(edge, _)| *edge < first);
        self.edge.get_or_insert((first, Teller::Asked(source)));
    }

    pub fn step(&mut self, reading: &Reading, progress: &mut Progress, paces: &Paces) -> Step {
        let claims = [
            progress.take_claimed_edge(),
            self.survey.take_claimed_edge(),
        ];
        for (first, source) in claims.into_iter().flatten() {
            self.hear_edge(first, source);
        }
        self.edge.take_if(|(first, _)| *first <= progress.next());
        let page = self.edge.map_or(progress.next(), |(first, _)| first);
        // While new pages wait for her too, she has her question, and nothing lies beyond.
        let is_barred = progress.is_placed()
            && progress.from(page).is_some_and(|it| it.number.0 > page)
            && reading
                .way(paces.of_page(reading, progress, page))
                .is_none();
        let held = progress.from(page).filter(|it| it.number.0 == page);
        match (self.edge, held.or(self.survey.get(page).map(|it| it.1))) {
            (Some((_, teller)), Some(oldest)) => {
                self.past_pruned(reading, progress, oldest, teller)
            }
            _ if !is_barred => Step::Rest,
            (Some(_), None) => Step::Survey(page),
            (None, _) => self.past_declined(reading, progress),
        }
    }

    fn past_pruned(
        &mut self,
        reading: &Reading,
        progress: &mut Progress,
        oldest: Header,
        teller: Teller,
    ) -> Step {
        match reading.prove_pruned_before(&oldest, self.survey.from(oldest.number.0)) {
            Proof::Needs(page) => Step::Survey(page),
            Proof::Holds => {
                progress.skip_pruned(reading, &oldest);
                Step::Again
            }
            Proof::Fails => {
                self.edge = None;
                Step::Withheld(teller)
            }
        }
    }

    /// No page names an older version than the one before it, so two headers speak for all pages between them.
    fn past_declined(&self, reading: &Reading, progress: &mut Progress) -> Step {
        let (page, is_barred) = (progress.next(), |version| reading.way(version).is_none());
        let oldest = match (self.survey.get(page), progress.passed()) {
            (Some((source, first)), _) if !is_barred(first.directory) => {
                let version = first.directory;
                return Step::Readable(Hint { version, source });
            }
            (Some((_, first)), _) if progress.begins_earlier(reading, &first) => {
                return Step::Again;
            }
            (Some((_, first)), _) => first.directory,
            (None, Some(passed)) if is_barred(passed) => passed,
            (None, _) => return Step::Survey(page),
        };
        let barred =
            (self.survey.from(page)).take_while(|it| (oldest..=it.directory).all(is_barred));
        if let Some(last) = barred.filter(|it| it.directory >= oldest).last() {
            progress.skip_declined(reading, &last);
            return Step::Again;
        }
        let later = self.survey.from(page).take(1).chain(progress.from(page));
        Step::Survey(page.midpoint(later.map(|it| it.number.0).min().unwrap_or(page)))
    }
}
