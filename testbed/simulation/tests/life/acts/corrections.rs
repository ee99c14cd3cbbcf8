//! Edits and corrections, of her own alerts and of the desk's.

use lantern_agent::{Accepted, Audience, Draft, Error};

use super::alerts::described;
use crate::ledger::{Aim, Fact, Others, Version};
use crate::life::Life;
use crate::system::now_ms;

/// Longer than a life.
const HOUR_MS: u64 = 3_600_000;

impl Life {
    pub fn correct(&mut self) -> Option<()> {
        let organizer = self.writer()?;
        self.correct_as(organizer)
    }

    pub(super) fn correct_as(&mut self, organizer: usize) -> Option<()> {
        let chosen = self.recent_version(organizer, |it| it.copy_of.is_none())?;
        let earlier = self.version_to_correct(chosen)?;
        self.write_after(earlier).map(drop)
    }

    /// A follower corrects or cancels what her agent has passed on. She cannot mark her correction.
    pub fn correct_copy(&mut self) -> Option<()> {
        let follower = self.follower()?;
        let chosen = self.recent_version(follower, |it| it.copy_of.is_some())?;
        if self.chance(0.5) && self.cancel_version(chosen).is_some() {
            return Some(());
        }
        let earlier = self.version_to_correct(chosen)?;
        let marked = Draft {
            text: "Pass this on again".into(),
            pass_on: true,
            ..Draft::default()
        };
        let refused = self.send_correction(earlier, marked);
        assert!(
            refused.is_err(),
            "a correction of copy #{earlier} is marked"
        );
        self.write_after(earlier).map(drop)
    }

    /// She writes a correction, and changes her mind before it has gone.
    pub fn think_again(&mut self) -> Option<()> {
        let organizer = self.writer()?;
        let chosen = self.recent_version(organizer, |it| it.copy_of.is_none() && !it.is_waiting)?;
        let earlier = self.version_to_correct(chosen)?;
        let series = self.ledger.versions[earlier].series;
        let known = self.ledger.series(series).filter(|it| !it.1.is_forgotten);
        let known = Vec::from_iter(known.map(|it| it.0));
        if known.iter().any(|it| self.status(*it).state.is_open()) {
            let index = self.write_after(earlier)?;
            return self.cancel_version(index);
        }
        let (version, mut draft) = self.next_correction(earlier, 0.7);
        draft.send_in_ms = Some(HOUR_MS);
        let later = self.ledger.versions.len();
        self.tell(
            "later correction",
            format!("#{later} for #{earlier}, {}", described(&draft)),
        );
        let accepted = self.send_correction(earlier, draft);
        self.note_version(version, accepted, earlier)?;
        if self.chance(0.4) {
            return self.send_at_once(later);
        }
        self.cancel_version(later);
        let named = if self.chance(0.5) { later } else { earlier };
        self.write_after(named).map(drop)
    }

    /// The answer must say what followers get.
    pub(super) fn check_mark(&self, accepted: &Accepted, index: usize) {
        let version = &self.ledger.versions[index];
        let has_languages = version.is_marked && version.others.passed_on() != Others::None;
        assert_eq!(
            (accepted.pass_on, !accepted.languages_passed_on.is_empty()),
            (version.is_marked, has_languages),
            "the answer for #{index} misstates what followers get"
        );
    }

    /// An edit of a scheduled correction, which keeps its values.
    fn send_at_once(&mut self, later: usize) -> Option<()> {
        let (mut version, _) = self.next_correction(later, 0.0);
        let edited = &self.ledger.versions[later];
        (version.is_marked, version.values) = (edited.is_marked, edited.values.clone());
        let draft = Draft {
            send_in_ms: Some(0),
            ..self.draft(&version)
        };
        let (id, index) = (self.ids[later], self.ledger.versions.len());
        self.tell(
            "edited correction",
            format!("#{index} for #{later}, {}", described(&draft)),
        );
        let accepted = self.call(
            version.organizer,
            |it| async move { it.edit(id, draft).await },
        );
        self.note_version(version, Ok(accepted.expect("the edit is taken")), later)?;
        let edited = &mut self.ledger.versions[later];
        (edited.is_void, edited.never_went) = (true, true);
        self.ledger.correct(index, now_ms());
        Some(())
    }

    /// One that is still scheduled is edited or replaced. Returns the new version.
    fn write_after(&mut self, earlier: usize) -> Option<usize> {
        let (mut version, mut draft) = self.next_correction(earlier, 0.3);
        let (id, index) = (self.ids[earlier], self.ledger.versions.len());
        let (organizer, original) = (version.organizer, &self.ledger.versions[earlier]);
        if !original.is_waiting {
            self.maybe_let_expire(&mut version);
            let is_wider = version.values.is_none()
                && self.chance(if version.rank.0 == index { 0.15 } else { 0.6 });
            draft = Draft {
                new_values: draft.new_values,
                ..self.draft(&version)
            };
            if is_wider {
                (draft.to, version.is_wider) = (Audience::Everyone, true);
            }
            self.tell(
                "correction",
                format!(
                    "#{index} for #{earlier}, wider {is_wider}, {}",
                    described(&draft)
                ),
            );
            let accepted = self.send_correction(earlier, draft);
            self.note_version(version, accepted, earlier)?;
            self.ledger.correct(index, now_ms());
            if is_wider {
                self.ledger.start(index, &Aim::Everyone);
            }
            return Some(index);
        }
        (version.aim, version.is_waiting) = (original.aim.clone(), true);
        let went_unrecorded = original.went_unrecorded;
        let is_edit = original.is_restored || self.chance(0.5);
        let details = format!("#{index} for #{earlier}, {}", described(&draft));
        self.tell(if is_edit { "edit" } else { "replacement" }, details);
        let accepted = match is_edit {
            true => self.call(organizer, |it| async move { it.edit(id, draft).await }),
            false => self.send_correction(earlier, draft),
        };
        // An edit would hide that members have the old text, so she is told to correct it.
        if went_unrecorded && matches!(accepted, Err(Error::Conflict(_))) {
            return None;
        }
        self.note_version(version, accepted, earlier)?;
        self.ledger.versions[earlier].stop(now_ms());
        Some(index)
    }

    /// She may or may not mark it, whatever she did before.
    fn next_correction(&mut self, earlier: usize, odds_of_new_values: f64) -> (Version, Draft) {
        let original = &self.ledger.versions[earlier];
        let (organizer, series) = (original.organizer, original.series);
        let (is_merged, was_marked) = (original.values.is_some(), original.is_marked);
        let is_crowd = self.ledger.series(series).any(|it| it.1.claims.len() > 8);
        let mut version = self.new_version(organizer, Some(earlier), is_merged && is_crowd);
        version.others = self.other_texts(organizer);
        version.is_marked = self.is_followed(organizer)
            && !is_merged
            && self.chance(if was_marked { 0.5 } else { 0.3 });
        let new_values = is_merged && self.chance(odds_of_new_values);
        version.values = is_merged.then(|| match new_values {
            true => self.ledger.todays_values(organizer),
            false => self.ledger.confirmed_values(series),
        });
        let draft = Draft {
            new_values,
            ..self.draft(&version)
        };
        (version, draft)
    }

    fn send_correction(&mut self, earlier: usize, mut draft: Draft) -> Result<Accepted, Error> {
        let (organizer, id) = (self.ledger.versions[earlier].organizer, self.ids[earlier]);
        draft.corrects = Some(id);
        if draft.to != Audience::Everyone {
            draft.to = Audience::RecipientsOf(id);
        }
        self.call(organizer, |it| async move { it.send(draft).await })
    }

    /// A version may be refused only if nobody is sure to need it, or for want of a mark. The agent's word on a
    /// mark is taken only where the ledger cannot tell whether a follower has a marked version.
    fn note_version(
        &mut self,
        mut version: Version,
        accepted: Result<Accepted, Error>,
        earlier: usize,
    ) -> Option<()> {
        let is_in_doubt = !version.is_marked && self.ledger.may_doubt_mark(version.series);
        let refused = |error: &Error| {
            let asks_for_mark = is_in_doubt && error.to_string().contains("mark this correction");
            assert!(
                asks_for_mark || !self.ledger.is_needed(earlier),
                "refused: {error}"
            );
        };
        let (accepted, index) = (accepted.inspect_err(refused).ok()?, self.ids.len());
        if accepted.pass_on && !version.is_marked {
            let marked = self.ledger.series(version.series);
            let marked = marked.filter(|it| it.1.is_marked && !it.1.is_forgotten);
            let marked = Vec::from_iter(marked.map(|it| it.0));
            assert!(
                marked.into_iter().any(|it| self.status(it).saved > 0),
                "#{index} takes the mark of a version that is saved for nobody"
            );
        }
        version.is_marked |= match self.ledger.inherits_mark(version.series) {
            Fact::Impossible => false,
            Fact::Possible => accepted.pass_on,
            Fact::Sure => true,
        };
        self.ids.push(accepted.alert);
        self.ledger.versions.push(version);
        self.check_mark(&accepted, index);
        Some(())
    }

    /// The version that her agent offers for a correction. Where the versions are for different people or by
    /// different writers, she starts from the last that counts, since she means it for all of them.
    fn version_to_correct(&mut self, mut chosen: usize) -> Option<usize> {
        let series = || self.ledger.series(self.ledger.versions[chosen].series);
        if series().any(|it| it.1.is_wider || it.1.copy_of.is_some()) {
            let counting = series().filter(|it| !it.1.is_forgotten && !it.1.is_void);
            chosen = counting
                .max_by_key(|it| it.1.rank)
                .map_or(chosen, |it| it.0);
        }
        let id = self.status(chosen).to_correct?;
        let index = self.ids.iter().position(|it| *it == id);
        Some(index.expect("a version that was accepted"))
    }
}
