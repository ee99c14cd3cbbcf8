//! What the member has agreed to. A phone never starts to trust a majority, or to read many times
//! more data, without her word.

use lantern_protocol::{Directories, Directory, PaceFor, Round, Shard, SignedDirectory};
use serde::{Deserialize, Serialize};

/// How a phone gets a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Way {
    Whole,
    Subscription,
}

/// A way of reading that a member can agree to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Choice {
    /// The only way at the whole pace. It trusts nobody.
    WholePace,
    /// Only her own channels at the light pace. A majority of her replicas could learn which they are.
    LightReads,
    /// All channels at the light pace. It trusts nobody, and takes far more data.
    WholeReads,
}

/// Her word holds for the changes of pace that she could know of when she gave it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Consent {
    light: Option<AtLight>,
    /// She reads at a whole pace that began by this round.
    whole: Option<Round>,
    /// Her last run asked for light reads, which the whole pace does not have.
    pub wants_light: bool,
    /// She reads its pages whole all the same.
    forgoes_light: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct AtLight {
    way: Way,
    /// It holds for a light pace that began by this round.
    began: Round,
    known: Known,
}

/// The last version at the light pace that she knew of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Known {
    activation: Round,
    page_rounds: u64,
    shard: Shard,
    colluders: usize,
}

impl AtLight {
    /// A later version may at most halve the time between pages, and must take as many colluders.
    fn covers(self, version: &Directory) -> bool {
        let known = self.known;
        version.activation <= known.activation
            || (known.page_rounds <= 2 * version.settings.page_rounds()
                && (self.way == Way::Whole || known.colluders <= version.colluders(known.shard)))
    }
}

impl Consent {
    /// For a phone with nobody to ask.
    pub const ALWAYS: Self = Self {
        light: Some(AtLight {
            way: Way::Subscription,
            began: Round(u64::MAX),
            known: Known {
                activation: Round(u64::MAX),
                page_rounds: 0,
                shard: Shard(0),
                colluders: 0,
            },
        }),
        whole: Some(Round(u64::MAX)),
        wants_light: false,
        forgoes_light: true,
    };

    /// Joining a federation is her word for its pace, and for any change that it has announced.
    pub fn on_joining(directories: &Directories, shard: Shard) -> Self {
        (Self::default().with(Choice::LightReads, directories, shard)).unwrap_or_default()
    }

    /// How she reads the pages that name `version`. `None` until she has said.
    pub fn way(self, directories: &Directories, version: &Directory) -> Option<Way> {
        let began = || start(directories, version, |it| it.settings.pace_for);
        match (version.settings.pace_for, self.light) {
            (PaceFor::Light, light) => {
                (light.filter(|it| it.covers(version) && began() <= it.began)).map(|it| it.way)
            }
            (PaceFor::Whole, _) if self.wants_light && !self.forgoes_light => None,
            (PaceFor::Whole, Some(light)) if light.way == Way::Subscription => {
                (Some(began()) <= self.whole.max(Some(light.began))).then_some(Way::Whole)
            }
            // It costs her no more than before.
            (PaceFor::Whole, _) => Some(Way::Whole),
        }
    }

    /// `None` if the federation has never offered that, nor announced it.
    pub fn with(mut self, choice: Choice, directories: &Directories, shard: Shard) -> Option<Self> {
        self.forgoes_light |= choice != Choice::LightReads;
        // A version that was withdrawn does not count.
        let last = |pace_for| {
            (directories.current_and_coming(0)).rfind(|it| it.settings.pace_for == pace_for)
        };
        let began =
            |version: &SignedDirectory| start(directories, version, |it| it.settings.pace_for);
        let whole = self.whole.max(last(PaceFor::Whole).map(began));
        let way = match choice {
            Choice::WholePace => return whole.map(|_| Self { whole, ..self }),
            Choice::LightReads => Way::Subscription,
            Choice::WholeReads => Way::Whole,
        };
        let Some(last) = last(PaceFor::Light) else {
            let light = self.light.map(|it| AtLight { way, ..it });
            return (way == Way::Whole || light.is_some()).then_some(Self { light, ..self });
        };
        let known = Known {
            activation: last.activation,
            page_rounds: last.settings.page_rounds(),
            shard,
            colluders: last.colluders(shard),
        };
        let light = Some(AtLight {
            way,
            began: (self.light).map_or(began(last), |it| it.began.max(began(last))),
            known: (self
                .light
                .map(|it| it.known)
                .filter(|it| it.activation > known.activation))
            .unwrap_or(known),
        });
        Some(
            match self.light.is_some_and(|it| it.way == Way::Subscription) {
                true => Self { light, ..self },
                // One who has read whole until now is not asked about a return that is already announced.
                false => Self {
                    light,
                    whole,
                    ..self
                },
            },
        )
    }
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
