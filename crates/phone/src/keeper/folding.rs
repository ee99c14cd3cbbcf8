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
    fn twins<'a>(
        &'a self,
        people: &'a People,
        alert: &'a Alert,
    ) -> impl Iterator<Item = &'a Alert> {
        let is_corrected = |it| !self.corrections(people, it).is_empty();
        let from = (alert.origin(), (OrganizerId(0), 0, AlertId(0)));
        (self.origins.range(from..))
            .take_while(move |it| it.0 == from.0)
            .filter_map(|it| self.get(&it.1))
            .filter(move |it| {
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
            let came_since =
                |it: &Alert| !self.is_repeat(it) && it.published_ms > twin.published_ms;
            !is_unheard(&twin.identity()) && !self.corrected(people, alert).any(came_since)
        };
        let is_repeat = firsts.iter().any(stands_for_it);
        let repeats = match is_repeat {
            true => vec![alert.identity()],
            false => Vec::from_iter(firsts.into_iter().map(Alert::identity)),
        };
        self.repeats.extend(repeats);
        is_repeat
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
