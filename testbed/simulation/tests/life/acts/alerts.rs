//! Sending, editing, correcting and cancelling.

use lantern_agent::{Agent, AlertId, Audience, Draft, Error, State};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::passing::DESK;
use super::people::GROUPS;
use crate::ledger::{Aim, Version};
use crate::life::Life;
use crate::system::now_ms;

impl Life {
    pub fn send(&mut self) -> Option<()> {
        let organizer = self.organizer()?;
        self.note_starts(organizer);
        let index = self.ledger.versions.len();
        let is_marked = organizer == DESK && !self.followers.is_empty() && self.chance(0.6);
        let (is_merged, is_scheduled) = (!is_marked && self.chance(0.4), self.chance(0.2));
        // A newcomer to a scheduled alert's group would be held for want of values.
        let aim = if is_marked && self.chance(0.7) {
            Aim::Everyone
        } else {
            self.aim(organizer, is_merged && is_scheduled)
        };
        let recipients = self.ledger.audience(organizer, &aim).count();
        (recipients > 0).then_some(())?;
        let mut version = Version::new(
            organizer,
            index,
            self.text(index, is_merged && recipients > 8),
        );
        version.is_marked = is_marked;
        version.values = is_merged.then(|| self.ledger.todays_values(organizer));
        let draft = Draft {
            key: Some(index.to_string()),
            to: self.audience(organizer, &aim),
            urgent: self.chance(0.3),
            send_in_ms: is_scheduled.then(|| self.rng.random_range(3_000..25_000)),
            ..draft(&version)
        };
        let (bytes, wait_ms) = (draft.text.len(), draft.send_in_ms);
        self.tell("send", format!("#{index} by organizer {organizer} to {aim:?}, {bytes} bytes, merged {is_merged}, marked {is_marked}, in {wait_ms:?} ms"));
        let send = |it: Agent| {
            let draft = draft.clone();
            async move { it.send(draft).await }
        };
        // Followers may add versions while her computer is down.
        self.ledger.versions.push(version);
        self.ids.push(AlertId(0));
        self.crashes_during(organizer, send);
        let accepted = self.call(organizer, send).unwrap();
        assert_eq!(
            accepted.recipients, recipients as u64,
            "#{index} has other recipients"
        );
        let version = &mut self.ledger.versions[index];
        (version.aim, version.is_waiting) = (is_scheduled.then(|| aim.clone()), is_scheduled);
        self.ids[index] = accepted.alert;
        if !is_scheduled {
            self.ledger.start(index, &aim);
        }
        Some(())
    }

    /// One that is still scheduled is edited.
    pub fn correct(&mut self) -> Option<()> {
        let (organizer, chosen) = self.recent_version()?;
        let (id, index) = (self.ids[chosen], self.ledger.versions.len());
        let status = self
            .call(organizer, |it| async move { it.alert(id).await })
            .unwrap();
        let id = status.to_correct?;
        let earlier = self
            .ids
            .iter()
            .position(|it| *it == id)
            .expect("a version that was accepted");
        let original = &self.ledger.versions[earlier];
        let is_brief = original.values.is_some() && original.claims.len() > 8;
        let (text, new_values) = (self.text(index, is_brief), self.chance(0.3));
        let original = &self.ledger.versions[earlier];
        let mut version = Version::new(organizer, original.series, text);
        version.is_marked = original.is_marked;
        version.values = original.values.as_ref().map(|_| match new_values {
            true => self.ledger.todays_values(organizer),
            false => self.ledger.confirmed_values(original.series),
        });
        let mut draft = draft(&version);
        draft.new_values = new_values && draft.merge;
        let (is_edit, aim) = (original.is_waiting, original.aim.clone());
        let details = format!("#{index} for #{earlier}, new values {}", draft.new_values);
        self.tell(if is_edit { "edit" } else { "correction" }, details);
        if is_edit {
            let accepted = self.call(organizer, |it| async move { it.edit(id, draft).await });
            // An edit would hide that members have the old text, so she is told to correct it.
            if self.ledger.versions[earlier].went_unrecorded
                && matches!(accepted, Err(Error::Conflict(_)))
            {
                return None;
            }
            self.ids
                .push(self.unless_for_nobody(accepted, earlier)?.alert);
            self.ledger.versions[earlier].stop(now_ms());
            (version.aim, version.is_waiting) = (aim, true);
            self.ledger.versions.push(version);
        } else {
            (draft.corrects, draft.to) = (Some(id), Audience::RecipientsOf(id));
            let accepted = self.call(organizer, |it| async move { it.send(draft).await });
            self.ids
                .push(self.unless_for_nobody(accepted, earlier)?.alert);
            self.ledger.versions.push(version);
            self.ledger.correct(index, now_ms());
        }
        Some(())
    }

    pub fn cancel(&mut self) -> Option<()> {
        let (organizer, index) = self.recent_version()?;
        let id = self.ids[index];
        let status = self
            .call(organizer, |it| async move { it.alert(id).await })
            .unwrap();
        (status.state.is_open() && status.alert == id).then_some(())?;
        self.tell("cancel", format!("#{index}"));
        let status = self
            .call(organizer, |it| async move { it.cancel(id).await })
            .unwrap();
        assert_eq!(status.state, State::Cancelled);
        self.ledger.versions[index].stop(now_ms());
        self.ledger.versions[index].is_cancelled = true;
        Some(())
    }

    /// A version may be refused only if nobody is sure to need it.
    fn unless_for_nobody<T>(&self, accepted: Result<T, Error>, earlier: usize) -> Option<T> {
        let refused = |error: &Error| assert!(!self.ledger.is_needed(earlier), "refused: {error}");
        accepted.inspect_err(refused).ok()
    }

    /// One of the last few that an organizer's agent knows of.
    fn recent_version(&mut self) -> Option<(usize, usize)> {
        let organizer = self.organizer()?;
        self.note_starts(organizer);
        self.listen();
        let versions = self.ledger.versions.iter().enumerate().rev();
        let known = versions.filter(|it| {
            it.1.organizer == organizer && !it.1.is_forgotten && it.1.copy_of.is_none()
        });
        Some((organizer, known.take(3).choose(&mut self.rng)?.0))
    }

    fn aim(&mut self, organizer: usize, is_list: bool) -> Aim {
        match self.rng.random_range(0..3) {
            0 if !is_list => Aim::Everyone,
            1 if !is_list => Aim::Group(GROUPS.choose(&mut self.rng).unwrap()),
            _ => {
                let roster = self.ledger.rosters[&organizer].iter();
                let played = roster.filter(|it| it.1.phone.is_some()).map(|it| *it.0);
                let count = self.rng.random_range(1..=4);
                Aim::These(played.sample(&mut self.rng, count).into_iter().collect())
            }
        }
    }

    fn audience(&self, organizer: usize, aim: &Aim) -> Audience {
        let id = |who| self.ledger.rosters[&organizer][who].id.clone();
        match aim {
            Aim::Everyone => Audience::Everyone,
            Aim::Group(group) => Audience::Group(group.to_string()),
            Aim::These(people) => Audience::People(people.iter().map(id).collect()),
        }
    }

    /// Some need several columns. One that is merged for a crowd must be brief, or it would take an hour.
    fn text(&mut self, index: usize, is_brief: bool) -> String {
        let bytes = if is_brief {
            8
        } else {
            *[8, 60, 60, 500].choose(&mut self.rng).unwrap()
        };
        let noise = String::from_iter((0..bytes).map(|_| self.rng.random_range('a'..='z')));
        format!("#{index} {noise}")
    }
}

fn draft(version: &Version) -> Draft {
    let merge = version.values.is_some();
    Draft {
        text: version.text.clone() + if merge { Version::MERGED } else { "" },
        merge,
        pass_on: version.is_marked,
        ..Draft::default()
    }
}
