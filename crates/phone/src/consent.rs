//! What the member has agreed to. A phone never starts to trust a majority, or to read many times
//! more data, without her word.

use lantern_protocol::{Directories, Directory, PaceFor, Round};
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
    /// How she reads at a light pace that began by this round.
    light: Option<(Round, Way)>,
    /// She reads at a whole pace that began by this round.
    whole: Option<Round>,
}

impl Consent {
    /// For a phone with nobody to ask.
    pub const ALWAYS: Self = Self {
        light: Some((Round(u64::MAX), Way::Subscription)),
        whole: Some(Round(u64::MAX)),
    };

    /// Joining a federation is her word for its pace, and for any change that it has announced.
    pub fn on_joining(directories: &Directories) -> Self {
        Self {
            light: last_start(directories, PaceFor::Light).map(|it| (it, Way::Subscription)),
            whole: last_start(directories, PaceFor::Whole),
        }
    }

    /// How she reads the pages that name `version`. `None` until she has said.
    pub fn way(self, directories: &Directories, version: &Directory) -> Option<Way> {
        let began = || start(directories, version);
        match (version.settings.pace_for, self.light) {
            (PaceFor::Light, light) => light.filter(|it| began() <= it.0).map(|it| it.1),
            (PaceFor::Whole, Some((light, Way::Subscription))) => {
                (Some(began()) <= self.whole.max(Some(light))).then_some(Way::Whole)
            }
            // It costs her no more than before.
            (PaceFor::Whole, _) => Some(Way::Whole),
        }
    }

    /// `None` if the federation has never had that pace, nor announced it.
    pub fn with(self, choice: Choice, directories: &Directories) -> Option<Self> {
        let last_whole = last_start(directories, PaceFor::Whole);
        let way = match choice {
            Choice::WholePace => {
                let whole = Some(self.whole.max(last_whole)?);
                return Some(Self { whole, ..self });
            }
            Choice::LightReads => Way::Subscription,
            Choice::WholeReads => Way::Whole,
        };
        let light = (self.light.map(|it| it.0)).max(last_start(directories, PaceFor::Light))?;
        // One who has read whole until now is not asked about a return that is already announced.
        let had_subscribed = self.light.is_some_and(|it| it.1 == Way::Subscription);
        Some(Self {
            light: Some((light, way)),
            whole: self.whole.max(last_whole.filter(|_| !had_subscribed)),
        })
    }
}

/// The round since which the federation has had this version's pace without a break.
fn start<'a>(directories: &'a Directories, mut version: &'a Directory) -> Round {
    while version.version > 1 {
        let before = directories.at(Round(version.activation.0 - 1));
        if before.settings.pace_for != version.settings.pace_for {
            break;
        }
        version = before;
    }
    version.activation
}

/// A version that was withdrawn does not count.
fn last_start(directories: &Directories, pace_for: PaceFor) -> Option<Round> {
    let last = (directories.current_and_coming(0)).rfind(|it| it.settings.pace_for == pace_for)?;
    Some(start(directories, last))
}
