//! One alert that comes by way of several organizers.
//!
//! Two alerts are *twins* if different organizers say that they are one writer's same alert, and nothing that
//! the member would act on differs. The second to come is a *repeat*: it makes no sound, and is listed under the
//! first. Nobody can hide another's alert that way. A twin that is blocked counts for nothing, and one that its
//! organizer corrects lets go of every repeat that is not corrected too.

use lantern_notification::AlertId;
use lantern_protocol::OrganizerId;

use super::alert::{Alert, Identity};
use super::inbox::Inbox;
use super::people::People;

impl Inbox {
    /// Every version and copy of the same writer's alert.
    fn of_origin(&self, alert: &Alert) -> impl Iterator<Item = &Alert> + use<'_> {
        let from = (alert.origin(), (OrganizerId(0), 0, AlertId(0)));
        (self.origins.range(from..))
            .take_while(move |it| it.0 == from.0)
            .filter_map(|it| self.get(&it.1))
    }

    fn twins<'a>(
        &'a self,
        people: &'a People,
        alert: &'a Alert,
    ) -> impl Iterator<Item = &'a Alert> {
        let is_corrected = |it| !self.corrections(people, it).is_empty();
        self.of_origin(alert).filter(move |it| {
            it.says_the_same_as(alert)
                && !self.is_blocked(it)
                && !self.is_blocked(alert)
                && is_corrected(it) == is_corrected(alert)
        })
    }

    pub(super) fn is_repeat(&self, alert: &Alert) -> bool {
        self.repeats.contains(&alert.identity())
    }

    /// Returns whether a new alert is a repeat. If she must hear of it all the same, its twins become the
    /// repeats. `is_unheard` says which alerts made no sound, if this one would.
    pub(super) fn fold(
        &mut self,
        people: &People,
        alert: &Alert,
        is_unheard: impl Fn(&Identity) -> bool,
    ) -> bool {
        let firsts = Vec::from_iter(self.twins(people, alert).filter(|it| !self.is_repeat(it)));
        // The last that she heard must not be a text that this corrects.
        let stands_for_it = |twin: &&Alert| {
            let corrected = self.corrected(people, alert).map(|it| it.published_ms);
            let is_last = match corrected.max() {
                Some(last_ms) => last_ms <= twin.published_ms,
                // She may have heard it, and deleted it.
                None => alert.corrects.is_none() || twin.corrects.is_some(),
            };
            is_last && !is_unheard(&twin.identity())
        };
        let is_repeat = firsts.iter().any(stands_for_it);
        let repeats = match is_repeat {
            true => vec![alert.identity()],
            false => Vec::from_iter(firsts.into_iter().map(Alert::identity)),
        };
        self.repeats.extend(repeats);
        is_repeat
    }

    /// For a new alert. If it is an organizer's own correction of a copy, a repeat of that copy is now the
    /// only one that stands, and is returned. The writer's correction outdates the repeats too.
    pub(super) fn unfold(&mut self, people: &People, alert: &Alert) -> Vec<Identity> {
        let copies = self.corrected(people, alert).filter(|it| {
            alert.passed_on.is_none()
                && it.passed_on.is_some()
                && !self.is_repeat(it)
                && self.corrections(people, it).is_empty()
        });
        let heirs = copies.filter_map(|it| self.folded_into(people, it).next());
        let heirs = heirs.filter(|it| !self.is_outdated_elsewhere(people, it));
        let heirs = Vec::from_iter(heirs.map(Alert::identity));
        heirs.iter().for_each(|it| _ = self.repeats.remove(it));
        heirs
    }

    /// Whether the writer's last correction has come by another way, and has other words.
    fn is_outdated_elsewhere(&self, people: &People, alert: &Alert) -> bool {
        self.of_origin(alert).any(|it| {
            it.corrects.is_some()
                && it.text != alert.text
                && self.corrections(people, it).is_empty()
        })
    }

    /// The alert under which a repeat is listed. People who share the phone each keep their own.
    pub(super) fn listed_under<'a>(
        &'a self,
        people: &'a People,
        alert: &'a Alert,
    ) -> Option<&'a Alert> {
        let is_shared = |it: &Alert| people.has_others(it.organizer, it.enrolment);
        let is_hers = |it: &Alert| {
            people.owner(it.enrolment) == people.owner(alert.enrolment)
                || !(is_shared(it) || is_shared(alert))
        };
        self.is_repeat(alert).then_some(())?;
        (self.twins(people, alert)).find(|it| !self.is_repeat(it) && is_hers(it))
    }

    pub(super) fn folded_into<'a>(
        &'a self,
        people: &'a People,
        alert: &'a Alert,
    ) -> impl Iterator<Item = &'a Alert> {
        let is_under = move |it| {
            (self.listed_under(people, it)).is_some_and(|it| it.identity() == alert.identity())
        };
        self.twins(people, alert).filter(move |it| is_under(it))
    }
}
