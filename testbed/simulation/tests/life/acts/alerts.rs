//! Sending and cancelling.

use lantern_agent::{Agent, AlertId, AlertStatus, Audience, Draft, State, Texts, Variant};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::passing::DESK;
use super::people::{COOPERATIVE, GROUPS};
use crate::ledger::{Aim, Kind, Others, Thing, Version};
use crate::life::Life;
use crate::system::now_ms;

pub const KINDS: [Kind; 3] = [Kind::Safety, Kind::Eviction, Kind::Vote];

impl Life {
    pub fn send(&mut self) -> Option<()> {
        let organizer = self.writer()?;
        let is_marked = self.is_followed(organizer) && self.chance(0.6);
        self.send_as(organizer, is_marked)
    }

    pub(super) fn send_as(&mut self, organizer: usize, is_marked: bool) -> Option<()> {
        self.note_starts(organizer);
        let index = self.ledger.versions.len();
        let (is_merged, is_scheduled) = (!is_marked && self.chance(0.5), self.chance(0.2));
        // A newcomer to a scheduled alert's group would be held for want of values.
        let aim = if is_marked && self.chance(0.7) {
            Aim::Everyone
        } else {
            self.aim(organizer, is_merged && is_scheduled)
        };
        let recipients = self.ledger.audience(organizer, &aim).count();
        (recipients > 0).then_some(())?;
        let mut version = self.new_version(organizer, None, is_merged && recipients > 8);
        if !is_scheduled {
            self.maybe_let_expire(&mut version);
        }
        (version.is_marked, version.others) = (is_marked, self.other_texts(organizer));
        version.values = is_merged.then(|| self.ledger.todays_values(organizer));
        let draft = Draft {
            key: Some(index.to_string()),
            to: self.audience(organizer, &aim),
            urgent: self.chance(0.3),
            send_in_ms: is_scheduled.then(|| self.rng.random_range(3_000..25_000)),
            ..self.draft(&version)
        };
        self.tell(
            "send",
            format!(
                "#{index} by organizer {organizer} to {aim:?}, {}",
                described(&draft)
            ),
        );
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
        self.check_mark(&accepted, index);
        let version = &mut self.ledger.versions[index];
        (version.aim, version.is_waiting) = (is_scheduled.then(|| aim.clone()), is_scheduled);
        self.ids[index] = accepted.alert;
        if !is_scheduled {
            self.ledger.start(index, &aim);
        } else if is_marked {
            self.misname_spanish(organizer);
        }
        Some(())
    }

    pub fn cancel(&mut self) -> Option<()> {
        let organizer = self.organizer()?;
        let index = self.recent_version(organizer, |_| true)?;
        self.cancel_version(index)
    }

    pub(super) fn cancel_version(&mut self, index: usize) -> Option<()> {
        let (organizer, id) = (self.ledger.versions[index].organizer, self.ids[index]);
        let status = self.status(index);
        (status.state.is_open() && status.alert == id).then_some(())?;
        self.tell("cancel", format!("#{index}"));
        let status = self
            .call(organizer, |it| async move { it.cancel(id).await })
            .unwrap();
        assert_eq!(status.state, State::Cancelled);
        let version = &mut self.ledger.versions[index];
        version.stop(now_ms());
        version.is_cancelled = true;
        if let Some(follower) = self.ledger.followers.get_mut(&organizer) {
            let is_in_copies = version.rank.0 != index;
            (follower.decided.stopped).extend(is_in_copies.then_some(version.rank.0));
        }
        self.note_if_void(&status);
        Some(())
    }

    /// The agent's word that nobody has a version is taken, and any phone that shows it proves that wrong.
    pub(super) fn note_if_void(&mut self, status: &AlertStatus) {
        let has_ended = matches!(status.state, State::Cancelled | State::Expired);
        let is_unsent = has_ended && status.saved == 0 && status.dropped == 0 && !status.unsure;
        let Some(index) = self.known(status.alert).filter(|_| is_unsent) else {
            return;
        };
        let version = &mut self.ledger.versions[index];
        if !version.is_restored && !version.is_void {
            (version.is_void, version.never_went) = (true, true);
            let kind = if version.copy_of.is_some() {
                "void copy"
            } else {
                "void"
            };
            self.tell(
                kind,
                format!("#{index} is {:?}, and never went", status.state),
            );
        }
    }

    pub(super) fn status(&mut self, index: usize) -> AlertStatus {
        let (organizer, id) = (self.ledger.versions[index].organizer, self.ids[index]);
        (self.call(organizer, |it| async move { it.alert(id).await })).unwrap()
    }

    /// One of the last few such that her agent knows of.
    pub(super) fn recent_version(
        &mut self,
        organizer: usize,
        is_such: impl Fn(&Version) -> bool,
    ) -> Option<usize> {
        self.note_starts(organizer);
        self.listen();
        let versions = self.ledger.versions.iter().enumerate().rev();
        let known =
            versions.filter(|(_, it)| it.organizer == organizer && !it.is_forgotten && is_such(it));
        Some(known.take(3).choose(&mut self.rng)?.0)
    }

    /// One whose agent runs. A desk that has followers writes more than they do.
    pub(super) fn writer(&mut self) -> Option<usize> {
        let (one, other) = (self.organizer()?, self.organizer()?);
        Some(if self.is_followed(other) { other } else { one })
    }

    pub(super) fn is_followed(&self, organizer: usize) -> bool {
        organizer == DESK && !self.ledger.followers.is_empty()
    }

    /// The next in the ledger, as a correction of `earlier` or as a new alert.
    pub(super) fn new_version(
        &mut self,
        organizer: usize,
        earlier: Option<usize>,
        is_brief: bool,
    ) -> Version {
        let index = self.ledger.versions.len();
        let text = self.text(index, is_brief);
        let keeps_kind = self.chance(0.8);
        let earlier = earlier.map(|it| &self.ledger.versions[it]);
        let series = earlier.map_or(index, |it| it.series);
        let mut version = Version::new(organizer, (series, index), text, now_ms());
        let kept = earlier.filter(|_| keeps_kind).map(|it| it.kind);
        version.kind = kept.unwrap_or(*KINDS.choose(&mut self.rng).unwrap());
        let copies = self.ledger.series(series).filter(|it| !it.1.is_forgotten);
        if let Some(original) = copies.filter_map(|it| it.1.copy_of).max() {
            version.rank = (original, index);
        }
        version
    }

    pub(super) fn maybe_let_expire(&mut self, version: &mut Version) {
        if self.chance(0.25) {
            version.due_until_ms = now_ms() + self.rng.random_range(3..25) * 1000;
            version.may_go_until_ms = version.due_until_ms;
        }
    }

    /// By a field that someone has.
    pub(super) fn other_texts(&mut self, organizer: usize) -> Others {
        let all = [Others::Spanish, Others::SpanishAndBlank, Others::Staff];
        let others = *all.choose(&mut self.rng).unwrap();
        let has_field = (self.ledger.roster(organizer).values()).any(|it| match others {
            Others::Staff => !it.is_staff,
            _ => it.reads_spanish.is_some(),
        });
        if has_field && self.chance(0.4) {
            others
        } else {
            Others::None
        }
    }

    /// With today's names.
    pub(super) fn draft(&mut self, version: &Version) -> Draft {
        let (names, merge) = (
            self.ledger.names(version.organizer),
            version.values.is_some(),
        );
        let code = names.of(Thing::CodeField);
        let merged = [" {{name}}, your code is {{", &code, "}}"].concat();
        let text = |ending| {
            [
                version.text.as_str(),
                ending,
                if merge { &merged } else { "" },
            ]
            .concat()
        };
        let variant = |value, ending| Variant {
            values: vec![value],
            text: text(ending),
        };
        let spanish = variant(names.of(Thing::Spanish), Others::IN_SPANISH);
        let (blank, language) = (
            variant(String::new(), Others::PRIVATE),
            names.of(Thing::LanguageField),
        );
        let texts = match version.others {
            Others::None => None,
            Others::Spanish => Some((language, vec![spanish])),
            Others::SpanishAndBlank => Some((language, vec![spanish, blank])),
            Others::Staff => Some((COOPERATIVE.into(), vec![blank])),
        };
        let expires_ms = Some(version.due_until_ms).filter(|it| *it < u64::MAX);
        Draft {
            text: text(""),
            texts: texts.map(|(field, variants)| Texts { field, variants }),
            kind: Some(kind(version.kind)),
            merge,
            pass_on: version.is_marked,
            expires_ms,
            never_expires: expires_ms.is_none(),
            ..Draft::default()
        }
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

    pub(super) fn audience(&mut self, organizer: usize, aim: &Aim) -> Audience {
        let names = self.ledger.names(organizer).clone();
        let id = |who| self.ledger.rosters[&organizer][who].id.clone();
        match aim {
            Aim::Everyone => Audience::Everyone,
            Aim::Group(group) => Audience::Group(names.of(Thing::Group(group))),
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

pub fn kind(kind: Kind) -> lantern_agent::Kind {
    match kind {
        Kind::Safety => lantern_agent::Kind::Safety,
        Kind::Eviction => lantern_agent::Kind::Eviction,
        Kind::Vote => lantern_agent::Kind::Vote,
    }
}

pub fn described(draft: &Draft) -> String {
    format!(
        "{:?}, {} bytes, texts by {:?}, merged {}, new values {}, marked {}, in {:?} ms, lasts {:?} ms",
        draft.kind.unwrap_or(lantern_agent::Kind::Safety),
        draft.text.len(),
        draft.texts.as_ref().map(|it| &it.field),
        draft.merge,
        draft.new_values,
        draft.pass_on,
        draft.send_in_ms,
        draft.expires_ms.map(|it| it - now_ms()),
    )
}
