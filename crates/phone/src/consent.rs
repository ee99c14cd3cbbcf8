//! What the member has agreed to. A phone never starts to trust a majority, or to read many times
//! more data, without her word. Nor does it stop to ask while some way does neither.

mod choice;
pub(crate) mod release_0_6;
mod spare;
mod unasked;

use lantern_protocol::{Directories, Directory, PaceFor, Round, Shard, SignedDirectory};
use lantern_subscription::ReadingTerms;
use serde::{Deserialize, Serialize};

pub use choice::Choice;
pub(crate) use spare::Spent;

/// The cooperatives that an encrypted read takes: one answers, and another vouches.
pub(crate) const VOUCHING: usize = 2;

/// How a phone gets a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Way {
    Whole,
    /// By a question that is shared among a majority of the replicas.
    Subscription,
    /// By a subscription whose question is encrypted.
    Encrypted,
}

impl Way {
    pub fn is_subscribed(self) -> bool {
        self != Self::Whole
    }
}

/// Her word holds for the terms that she was shown, until the pace changes again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Consent {
    light: Option<AtLight>,
    /// She reads at a whole pace that began by this round.
    whole: Option<Round>,
    /// Her last run asked for light reads, which the whole pace does not have.
    pub wants_light: bool,
    /// She reads its pages whole all the same.
    forgoes_light: bool,
    /// Her last run read from a cache and nothing else, and a cache answers no subscription.
    pub behind_cache: bool,
    pub spent: Spent,
    /// How many her data is reckoned for. See [`Consent::following`].
    #[serde(skip)]
    organizers: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct AtLight {
    way: Way,
    /// It holds for a light pace that began by this round.
    began: Round,
    /// The fewest colluders and the most data. Whatever her way, the data is that of one light subscription.
    terms: ReadingTerms,
    shard: Shard,
    /// The version that was in force as she answered. The pages from before it are only so many, and
    /// her answer is for their data too.
    answered_under: u32,
}

impl AtLight {
    /// For one who chose whole reads before any light pace was announced. It covers no data.
    const WHOLE_UNSEEN: Self = Self {
        way: Way::Whole,
        began: Round(0),
        terms: ReadingTerms {
            colluders: usize::MAX,
            bytes_a_day: 0,
        },
        shard: Shard(0),
        answered_under: 0,
    };
}

/// What she had before her as she answered.
#[derive(Clone, Copy)]
pub(crate) struct Shown<'a> {
    /// The version whose pace she was told of. It may have ended, or be void.
    pub about: &'a Directory,
    pub in_force: &'a Directory,
    pub shard: Shard,
}

impl Consent {
    /// For a phone with nobody to ask.
    pub const ALWAYS: Self = Self {
        light: Some(AtLight {
            way: Way::Subscription,
            began: Round(u64::MAX),
            terms: ReadingTerms {
                colluders: 0,
                bytes_a_day: u64::MAX,
            },
            shard: Shard(0),
            answered_under: 0,
        }),
        whole: Some(Round(u64::MAX)),
        wants_light: false,
        forgoes_light: true,
        behind_cache: false,
        spent: Spent::NOTHING,
        organizers: 0,
    };

    /// For a member of so many organizers, who was told at each join what data they take together.
    pub fn following(self, organizers: usize) -> Self {
        Self { organizers, ..self }
    }

    /// The same, for one that trusts no relay at any pace.
    pub fn always_whole() -> Self {
        let mut consent = Self::ALWAYS;
        (consent.light.iter_mut()).for_each(|it| it.way = Way::Whole);
        consent
    }

    /// A word for every pace that covers light reads of twice so much data, and no other way at the light pace.
    #[cfg(test)]
    pub fn up_to(bytes_a_day: u64) -> Self {
        let mut consent = Self::ALWAYS;
        (consent.light.iter_mut()).for_each(|it| it.terms.bytes_a_day = bytes_a_day);
        consent
    }

    /// Joining is her word for `choice`, at what a new phone's status tells her: the pace in force, the next one,
    /// and light pages from before them.
    pub fn on_joining(
        choice: Choice,
        directories: &Directories,
        shard: Shard,
        now_ms: u64,
    ) -> Self {
        let in_force = directories.at_time(now_ms);
        let last_light = (directories.current_and_coming(0))
            .rfind(|it| it.version <= in_force.version && it.layout.is_some());
        let told = [last_light, next_change(directories, shard, now_ms)];
        let light = told.into_iter().flatten().filter(|it| it.layout.is_some());
        light.fold(Self::default(), |consent, about| {
            let shown = Shown {
                about,
                in_force,
                shard,
            };
            consent.with(choice, directories, shown)
        })
    }

    /// How she reads the pages that name `version`, as far as their pace and their data go. `None` until
    /// she has said. Who may get shares for them is for [`Consent::trusts`].
    pub fn way(self, directories: &Directories, version: &Directory) -> Option<Way> {
        (self.named_way(directories, version))
            .or_else(|| self.unasked_way(directories, version, version))
    }

    /// The same, if her word names it.
    fn named_way(self, directories: &Directories, version: &Directory) -> Option<Way> {
        let began = || pace_start(directories, version);
        match (version.settings.pace_for, self.light) {
            (PaceFor::Light, None) => None,
            (PaceFor::Light, Some(light)) => {
                let offered = ReadingTerms::of(version, version, light.shard)?;
                let is_covered = version.version < light.answered_under
                    || (light.terms.cover(offered.trusting_nobody()) && began() <= light.began);
                Choice::of(light.way, version).bytes_a_day(version, 1)?;
                (is_covered && !(light.way.is_subscribed() && self.behind_cache))
                    .then_some(light.way)
            }
            (PaceFor::Whole, _) if self.waits_for_light() => None,
            (PaceFor::Whole, Some(light)) if light.way.is_subscribed() => {
                (Some(began()) <= self.whole.max(Some(light.began))).then_some(Way::Whole)
            }
            // It costs her no more than before.
            (PaceFor::Whole, _) => Some(Way::Whole),
        }
    }

    /// Whether her question may be shared among the replicas of `holders`, for whichever pages.
    pub fn trusts(self, holders: &Directory) -> bool {
        let sharing = self.light.filter(|it| it.way == Way::Subscription);
        sharing.is_some_and(|it| {
            it.terms.cover(ReadingTerms {
                colluders: holders.colluders(it.shard),
                ..it.terms
            })
        })
    }

    /// Both together: how she reads those pages while `in_force` is.
    pub fn way_among(
        self,
        directories: &Directories,
        version: &Directory,
        in_force: &Directory,
    ) -> Option<Way> {
        (self.named_way_among(directories, version, in_force))
            .or_else(|| self.unasked_way(directories, version, holders(version, in_force)))
    }

    /// The same, if her word names it.
    pub fn named_way_among(
        self,
        directories: &Directories,
        version: &Directory,
        in_force: &Directory,
    ) -> Option<Way> {
        let holders = holders(version, in_force);
        self.named_way(directories, version)
            .filter(|way| match way {
                Way::Whole => true,
                Way::Subscription => self.trusts(holders),
                Way::Encrypted => self
                    .light
                    .is_some_and(|it| holders.colluders(it.shard) >= VOUCHING),
            })
    }

    /// With her answer. A choice for the light pace, where none was shown, changes only her way.
    pub fn with(mut self, choice: Choice, directories: &Directories, shown: Shown) -> Self {
        self.forgoes_light |= choice != Choice::LightReads;
        let offered = ReadingTerms::of(
            shown.about,
            holders(shown.about, shown.in_force),
            shown.shard,
        );
        // One who has read whole until now is not asked about a return that is already announced.
        if choice == Choice::WholePace || self.subscribed().is_none() {
            let last = (directories.current_and_coming(0)).rfind(|it| it.layout.is_none());
            let asked = offered.is_none().then_some(shown.about);
            for version in last.map(|it| &**it).into_iter().chain(asked) {
                self.whole = self.whole.max(Some(pace_start(directories, version)));
            }
        }
        let way = match choice {
            Choice::WholePace => return self,
            Choice::LightReads => Way::Subscription,
            Choice::EncryptedReads => Way::Encrypted,
            Choice::WholeReads => Way::Whole,
        };
        let began = pace_start(directories, shown.about);
        self.light = match offered {
            None => match self.light.filter(|it| *it != AtLight::WHOLE_UNSEEN) {
                Some(earlier) => Some(AtLight { way, ..earlier }),
                None => (way == Way::Whole).then_some(AtLight::WHOLE_UNSEEN),
            },
            Some(offered) => Some(AtLight {
                way,
                began: self.light.map_or(began, |it| it.began.max(began)),
                terms: self.terms_with(way, offered, directories, shown),
                shard: shown.shard,
                answered_under: (self.light.map_or(0, |it| it.answered_under))
                    .max(shown.in_force.version),
            }),
        };
        self
    }

    /// Her earlier word stands for those versions, in force or announced, that it covered. The rest of
    /// it lapses, so one who once bore with weak terms is asked before they come back.
    fn terms_with(
        mut self,
        way: Way,
        mut terms: ReadingTerms,
        directories: &Directories,
        Shown {
            in_force, shard, ..
        }: Shown,
    ) -> ReadingTerms {
        self.behind_cache = false;
        let since_ms = in_force.settings.round_start_ms(in_force.activation);
        for version in directories.current_and_coming(since_ms) {
            if let Some(agreed) = self.named_way_among(directories, version, in_force)
                && let Some(kept) = ReadingTerms::of(version, version, shard)
                && let Some(earlier) = self.light
            {
                let bytes_a_day = kept.bytes_a_day.min(earlier.terms.bytes_a_day);
                terms.bytes_a_day = terms.bytes_a_day.max(bytes_a_day);
                if agreed == Way::Subscription {
                    terms.colluders = terms.colluders.min(kept.colluders);
                }
            }
        }
        match way {
            Way::Subscription => terms,
            Way::Whole | Way::Encrypted => terms.trusting_nobody(),
        }
    }

    fn waits_for_light(self) -> bool {
        self.wants_light && !self.forgoes_light
    }

    fn subscribed(self) -> Option<AtLight> {
        self.light.filter(|it| it.way.is_subscribed())
    }
}

/// The version whose replicas get the shares for pages that name `version`. A backlog's go to today's.
pub(crate) fn holders<'a>(version: &'a Directory, in_force: &'a Directory) -> &'a Directory {
    std::cmp::max_by_key(version, in_force, |it| it.version)
}

/// The first announced version with another pace, or other terms.
pub(crate) fn next_change(
    directories: &Directories,
    shard: Shard,
    now_ms: u64,
) -> Option<&SignedDirectory> {
    let terms = |it| ReadingTerms::of(it, it, shard);
    let now = terms(directories.at_time(now_ms));
    (directories.current_and_coming(now_ms)).find(|it| terms(it) != now)
}

fn pace_start(directories: &Directories, version: &Directory) -> Round {
    start(directories, version, |it| it.settings.pace_for)
}

/// The round since which that setting has been as it is in `version`.
pub(crate) fn start<T: PartialEq>(
    directories: &Directories,
    version: &Directory,
    setting: impl Fn(&Directory) -> T,
) -> Round {
    let mut start = version.activation;
    for before in directories.iter().take(version.version as usize).rev() {
        // Any other was withdrawn.
        if before.activation < start {
            if setting(before) != setting(version) {
                break;
            }
            start = before.activation;
        }
    }
    start
}
