//! The member's word on each pace, and all else of her choosing that the reader goes by.

use std::collections::BTreeSet;

use lantern_protocol::{Directory, OrganizerId, PaceFor, Shard, SignedDirectory, costs};
use lantern_subscription::{ReadingTerms, SLOTS};
use serde::Serialize;

use super::event::Event;
use super::record::Gap;
use super::state::{State, shard_of};
use crate::clock::Moment;
use crate::consent::{self, Choice, Shown, Way};
use crate::error::Error;
use crate::report::Choices;

/// How the phone reads, and what the member has yet to say.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct PaceStatus {
    pub now: Pace,
    /// If another pace is announced, or other terms for this one.
    pub next: Option<Pace>,
    /// One that the phone has yet to read at, and that she has not agreed to. Put it before her,
    /// and give her answer to `agree`.
    pub question: Option<Pace>,
    /// At the whole pace, an earlier light one whose pages the phone may still get by light reads.
    pub earlier: Option<Pace>,
}

/// One of the federation's paces, as it bears on this phone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Pace {
    pub from_ms: u64,
    pub has_begun: bool,
    /// Another has taken its place, so only pages of the backlog are at this pace. Later ones do not wait for her answer.
    pub has_ended: bool,
    /// `None` while she is undecided.
    pub choice: Option<Choice>,
    /// What reading the whole bucket takes. That trusts nobody.
    pub whole_bytes_a_day: u64,
    /// `None` at the whole pace.
    pub light: Option<LightTerms>,
    /// This is the light pace, and the last run read from a cache, which cannot serve light reads.
    pub behind_cache: bool,
}

/// What light reads cost and trust.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct LightTerms {
    /// With her present organizers.
    pub bytes_a_day: u64,
    /// So many of her bucket's replicas, acting together, learn which organizers she follows.
    pub colluders: u32,
    pub replicas: u32,
    /// In the whole federation.
    pub relays: u32,
}

impl PaceStatus {
    /// Whether alerts wait at the relays for her answer.
    pub fn is_undecided(&self) -> bool {
        self.question.is_some_and(|it| it.has_begun)
    }
}

impl State {
    /// With `joining`, as it will be once she follows that organizer too.
    pub fn pace_status(&self, joining: Option<OrganizerId>, now: Moment) -> PaceStatus {
        let next = consent::next_change(&self.directories, self.her_shard(), self.time_ms(now));
        let in_force = self.version_at(now);
        let earlier = (self.unread(now)).filter(|it| {
            in_force.layout.is_none()
                && it.version < in_force.version
                && self.way(it, now) == Some(Way::Subscription)
        });
        let pace = |version| self.pace(version, joining, now);
        PaceStatus {
            now: pace(in_force),
            next: next.map(pace),
            question: self.question(now).map(pace),
            earlier: earlier.last().map(pace),
        }
    }

    /// Until a pace begins that she has not agreed to.
    pub(super) fn decided_for_ms(&self, now: Moment) -> u64 {
        let begins_ms = self.unanswered(now).map(|it| self.pace_begins_ms(it));
        begins_ms.map_or(u64::MAX, |ms| ms.saturating_sub(self.time_ms(now)))
    }

    /// Each run asks, and asks again when the terms change or come into force.
    pub fn pace_question(&mut self, now: Moment) -> Option<Event> {
        let question = self.question(now).map(|it| self.pace(it, None, now));
        let is_news = std::mem::replace(&mut self.run.asked, question) != question;
        question.filter(|_| is_news).map(Event::PaceQuestion)
    }

    /// The pace in force comes first, since new alerts wait for that answer alone.
    fn question(&self, now: Moment) -> Option<&SignedDirectory> {
        let in_force = self.version_at(now);
        let is_open = self.way(in_force, now).is_none();
        is_open.then_some(in_force).or_else(|| self.unanswered(now))
    }

    fn unanswered(&self, now: Moment) -> Option<&SignedDirectory> {
        self.unread(now).find(|it| self.way(it, now).is_none())
    }

    /// The versions that pages which the phone has yet to read may name, oldest first.
    fn unread(&self, now: Moment) -> impl Iterator<Item = &SignedDirectory> {
        let read_ms = self.as_of_ms().unwrap_or(0).min(self.time_ms(now));
        (self.declined_versions()).chain(self.directories.current_and_coming(read_ms))
    }

    fn version_at(&self, now: Moment) -> &SignedDirectory {
        self.directories.at_time(self.time_ms(now))
    }

    pub(super) fn way(&self, version: &Directory, now: Moment) -> Option<Way> {
        (self.consent).way_among(&self.directories, version, self.version_at(now))
    }

    fn her_shard(&self) -> Shard {
        shard_of(&self.member, &self.directories)
    }

    /// All that her word is about.
    fn terms(&self, version: &Directory) -> Option<ReadingTerms> {
        ReadingTerms::of(version, version, self.her_shard())
    }

    fn pace_begins_ms(&self, version: &SignedDirectory) -> u64 {
        (version.settings).round_start_ms(consent::start(&self.directories, version, |it| {
            self.terms(it)
        }))
    }

    fn pace(&self, version: &SignedDirectory, joining: Option<OrganizerId>, now: Moment) -> Pace {
        let (settings, from_ms) = (&version.settings, self.pace_begins_ms(version));
        let organizers = self.member.enrolments.iter().map(|it| it.organizer);
        let subscriptions = BTreeSet::from_iter(organizers.chain(joining))
            .len()
            .div_ceil(SLOTS);
        let shard =
            (settings.shard_of(self.bucket())).filter(|_| settings.pace_for == PaceFor::Light);
        let choice = |way| match (settings.pace_for, way) {
            (PaceFor::Whole, _) => Choice::WholePace,
            (PaceFor::Light, Way::Subscription) => Choice::LightReads,
            (PaceFor::Light, Way::Whole) => Choice::WholeReads,
        };
        let holders = consent::holders(version, self.version_at(now));
        Pace {
            from_ms,
            has_begun: from_ms <= self.time_ms(now),
            has_ended: version.version < self.version_at(now).version
                && from_ms != self.pace_begins_ms(self.version_at(now)),
            choice: self.way(version, now).map(choice),
            whole_bytes_a_day: costs::whole_bytes_a_day(settings) as u64,
            light: shard.map(|shard| LightTerms {
                bytes_a_day: costs::phone_bytes_a_day(settings) as u64
                    * subscriptions.max(1) as u64,
                colluders: holders.colluders(shard) as u32,
                replicas: holders.replicas(shard).len() as u32,
                relays: holders.relays.len() as u32,
            }),
            behind_cache: self.consent.behind_cache && shard.is_some(),
        }
    }

    /// Her answer is for one pace that [`State::pace_status`] shows, and for no change that lies behind it.
    pub fn answer(&mut self, choice: Choice, now: Moment) -> Result<(), Error> {
        let (directories, in_force, shard) =
            (&self.directories, self.version_at(now), self.her_shard());
        let next = consent::next_change(directories, shard, self.time_ms(now));
        let shown = [self.question(now), Some(in_force), next];
        let others = directories.current_and_coming(0).rev();
        let about = (shown.into_iter().flatten().chain(others))
            .find(|it| it.layout.is_none() == (choice == Choice::WholePace))
            .or((choice == Choice::WholeReads).then_some(in_force))
            .ok_or(Error::NoSuchPace)?;
        let shown = Shown {
            about,
            in_force,
            shard,
        };
        self.consent = self.consent.with(choice, directories, shown);
        Ok(())
    }

    /// An organizer whom she has left keeps her slot until the run ends, so that the moment does not show.
    pub(super) fn choices(&self) -> Choices {
        let mut followed = self.run.choices.followed.clone();
        followed.extend(self.member.followed(self.directories.latest()));
        followed.sort();
        followed.dedup();
        let consent = self.consent;
        Choices { followed, consent }
    }

    /// Call it between a change by the member and the next report. If the reader must read otherwise,
    /// its reports are dropped from here on, and [`State::go_back`] has another begin at the cursor.
    pub fn heed_choices(&mut self) {
        let (directories, told) = (&self.directories, &self.run.choices);
        let planned = directories.current_and_coming(self.progress.as_of_ms.unwrap_or(0));
        let lacks_slot =
            (self.member.followed(directories.latest())).any(|it| !told.followed.contains(&it));
        let differs = |version: &Directory| {
            let way = self.consent.way(directories, version);
            way != told.consent.way(directories, version)
                || self.consent.trusts(version) != told.consent.trusts(version)
                || (lacks_slot && way == Some(Way::Subscription))
        };
        if (lacks_slot || told.consent != self.consent)
            && !self.is_between_readers()
            && planned
                .chain(self.declined_versions())
                .any(|it| differs(it))
        {
            // In a backlog the keeper lags by as much as it has found.
            self.run.hides_place |= lacks_slot && !self.run.level && self.run.newest_ms.is_some();
            self.run.gap = Some(Gap::Found);
        }
    }

    pub(super) fn is_between_readers(&self) -> bool {
        matches!(self.run.gap, Some(Gap::Found | Gap::Asked))
    }
}
