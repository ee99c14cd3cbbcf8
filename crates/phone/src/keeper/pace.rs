//! The member's word on each pace.

use std::collections::BTreeSet;

use lantern_protocol::{Directories, Directory, OrganizerId, Shard, SignedDirectory, costs};
use lantern_subscription::ReadingTerms;
pub use lantern_subscription::encrypted::Cost as EncryptedTerms;
use serde::{Deserialize, Serialize};

use super::member::Member;
use super::owed::Owed;
use crate::consent::{self, Choice, Consent, Shown, VOUCHING, Way};
use crate::error::Error;

/// How the phone reads, and what the member has yet to say.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct PaceStatus {
    pub now: Pace,
    /// If another pace is announced, or other terms for this one.
    pub next: Option<Pace>,
    /// One that the phone has yet to read at, and that she has not agreed to. Put it before her,
    /// and give her answer to `agree`.
    pub question: Option<Pace>,
    /// One whose `choice` the phone has made for her, since that trusts no relay for privacy and her word
    /// covers its data. Tell her. Nothing waits for an answer, but any ends the notice.
    pub notice: Option<Pace>,
    /// At the whole pace, an earlier light one whose pages the phone may still get by subscription.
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
    /// With her present organizers. `None` at the whole pace.
    pub encrypted: Option<EncryptedTerms>,
    /// This is the light pace, and the last run read from a cache, which cannot answer a subscription.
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

/// The terms of the light pace that she may have read last. They are the best since her last answer, or
/// since a question was put to her.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Offer {
    terms: ReadingTerms,
    is_question: bool,
}

impl PaceStatus {
    /// Whether alerts wait at the relays for her answer.
    pub fn is_undecided(&self) -> bool {
        self.question.is_some_and(|it| it.has_begun)
    }
}

/// The federation's paces, as they bear on this phone at one moment.
#[derive(Clone, Copy)]
pub(crate) struct Paces<'a> {
    pub(super) directories: &'a Directories,
    pub(super) consent: Consent,
    /// One whom she is about to follow too.
    pub(super) joining: Option<OrganizerId>,
    pub(super) member: &'a Member,
    pub(super) owed: &'a Owed,
    pub(super) now_ms: u64,
    /// The time up to which the phone has read.
    pub(super) as_of_ms: u64,
}

impl Paces<'_> {
    /// With `joining`, as it will be once she follows that organizer too.
    pub fn status(&self, joining: Option<OrganizerId>) -> PaceStatus {
        Self { joining, ..*self }.describe()
    }

    fn describe(&self) -> PaceStatus {
        let next = consent::next_change(self.directories, self.shard(), self.now_ms);
        let in_force = self.in_force();
        let earlier = (self.unread()).filter(|it| {
            in_force.layout.is_none()
                && it.version < in_force.version
                && self.way(it).is_some_and(Way::is_subscribed)
        });
        let pace = |version| self.pace(version);
        PaceStatus {
            now: pace(in_force),
            next: next.map(pace),
            question: self.question().map(pace),
            notice: self.notice().map(pace),
            earlier: earlier.last().map(pace),
        }
    }

    /// At the pace in force.
    #[cfg(unix)]
    pub fn has_agreed_to_subscribe(&self) -> bool {
        let in_force = self.in_force();
        let named = (self.consent).named_way_among(self.directories, in_force, in_force);
        named.is_some_and(Way::is_subscribed)
    }

    /// Until a pace begins that she has not agreed to.
    pub(super) fn decided_for_ms(&self) -> u64 {
        let begins_ms = self.unanswered().map(|it| self.pace_begins_ms(it));
        begins_ms.map_or(u64::MAX, |ms| ms.saturating_sub(self.now_ms))
    }

    /// The question and the notice.
    pub(super) fn to_tell(self) -> [Option<Pace>; 2] {
        [self.question(), self.notice()].map(|it| Some(self.pace(it?)))
    }

    pub(super) fn may_read_declined(&self) -> bool {
        let way = |number| self.way(self.directories.version(number)?);
        self.owed.declined_versions().any(|it| way(it).is_some())
    }

    fn notice(&self) -> Option<&SignedDirectory> {
        let in_force = self.in_force();
        [in_force].into_iter().chain(self.unread()).find(|it| {
            let named = (self.consent).named_way_among(self.directories, it, in_force);
            named.is_none() && self.way(it).is_some()
        })
    }

    /// The pace in force comes first, since new alerts wait for that answer alone.
    fn question(&self) -> Option<&SignedDirectory> {
        let in_force = self.in_force();
        let is_open = self.way(in_force).is_none();
        is_open.then_some(in_force).or_else(|| self.unanswered())
    }

    fn unanswered(&self) -> Option<&SignedDirectory> {
        self.unread().find(|it| self.way(it).is_none())
    }

    /// The versions that pages which the phone has yet to read may name, oldest first.
    fn unread(&self) -> impl Iterator<Item = &SignedDirectory> {
        let read_ms = self.as_of_ms.min(self.now_ms);
        (self.owed.versions(self.directories)).chain(self.directories.current_and_coming(read_ms))
    }

    fn in_force(&self) -> &SignedDirectory {
        self.directories.at_time(self.now_ms)
    }

    fn way(&self, version: &Directory) -> Option<Way> {
        (self.consent.following(self.organizers())).way_among(
            self.directories,
            version,
            self.in_force(),
        )
    }

    fn organizers(&self) -> usize {
        let followed = self.member.enrolments.iter().map(|it| it.organizer);
        BTreeSet::from_iter(followed.chain(self.joining)).len()
    }

    fn shard(&self) -> Shard {
        self.member.shard(self.directories)
    }

    fn pace_begins_ms(&self, version: &SignedDirectory) -> u64 {
        // All that her word is about.
        let terms = |it: &Directory| ReadingTerms::of(it, it, self.shard());
        (version.settings).round_start_ms(consent::start(self.directories, version, terms))
    }

    fn pace(&self, version: &SignedDirectory) -> Pace {
        let (settings, from_ms) = (&version.settings, self.pace_begins_ms(version));
        let organizers = self.organizers();
        let light_bytes = Choice::LightReads.bytes_a_day(version, organizers);
        let shard = self.shard();
        let holders = consent::holders(version, self.in_force());
        Pace {
            from_ms,
            has_begun: from_ms <= self.now_ms,
            has_ended: version.version < self.in_force().version
                && from_ms != self.pace_begins_ms(self.in_force()),
            choice: self.way(version).map(|it| Choice::of(it, version)),
            whole_bytes_a_day: costs::whole_bytes_a_day(settings) as u64,
            light: light_bytes.map(|bytes_a_day| LightTerms {
                bytes_a_day,
                colluders: holders.colluders(shard) as u32,
                replicas: holders.replicas(shard).len() as u32,
                relays: holders.relays.len() as u32,
            }),
            encrypted: EncryptedTerms::of(version, organizers)
                .filter(|_| holders.colluders(shard) >= VOUCHING),
            behind_cache: self.consent.behind_cache && version.layout.is_some(),
        }
    }

    /// What an answer at the light pace would agree to, unless she may still have `earlier` in mind.
    pub(super) fn offer(&self, earlier: Option<Offer>) -> Option<Offer> {
        let is_question = self.question().or(self.notice()).is_some();
        // A question that was withdrawn may still get its answer, after another has taken its place.
        if !is_question && earlier.is_some_and(|it| it.is_question) {
            return earlier;
        }
        let about = self.about(Choice::LightReads)?;
        let holders = consent::holders(about, self.in_force());
        let now = Offer {
            terms: ReadingTerms::of(about, holders, self.shard())?,
            is_question,
        };
        let is_in_mind = |it: &Offer| {
            it.is_question == now.is_question
                && (it.terms.colluders > now.terms.colluders
                    || it.terms.bytes_a_day < now.terms.bytes_a_day)
        };
        earlier.filter(is_in_mind).or(Some(now))
    }

    /// An answer is for one pace that [`Paces::status`] shows, and for no change that lies behind it.
    fn about(&self, choice: Choice) -> Option<&SignedDirectory> {
        let (directories, in_force) = (self.directories, self.in_force());
        let next = consent::next_change(directories, self.shard(), self.now_ms);
        let shown = [self.question(), self.notice(), Some(in_force), next];
        let others = directories.current_and_coming(0).rev();
        (shown.into_iter().flatten().chain(others))
            .find(|it| it.layout.is_none() == (choice == Choice::WholePace))
            .or(matches!(choice, Choice::WholeReads | Choice::EncryptedReads).then_some(in_force))
    }

    /// Her word with this answer, if the terms are no worse than those that she may have `read`.
    pub(super) fn answered(&self, choice: Choice, read: Option<Offer>) -> Result<Consent, Error> {
        if let Some((read, now)) = read.zip(self.offer(None)) {
            let is_covered = match choice {
                Choice::WholePace => true,
                Choice::LightReads => read.terms.cover(now.terms),
                _ => read.terms.cover(now.terms.trusting_nobody()),
            };
            is_covered.then_some(()).ok_or(Error::TermsChanged)?;
        }
        let shown = Shown {
            about: self.about(choice).ok_or(Error::NoSuchPace)?,
            in_force: self.in_force(),
            shard: self.shard(),
        };
        Ok(self.consent.with(choice, self.directories, shown))
    }
}
