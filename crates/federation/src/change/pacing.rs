//! Whom the pace is sized for, and how often pages come at the light pace.

use lantern_protocol::{Directory, PaceFor, Settings};

use crate::error::Error;
use crate::light_pace;
use crate::members::Members;

const USUAL_PAGE_MS: u32 = 4000;
const LONGEST_PAGE_S: f64 = 60.0;

#[derive(Clone, Debug, clap::Args, Default, PartialEq)]
pub struct Pacing {
    /// Whom the pace is sized for. A change has a week's notice, in which phones ask their members
    /// [at founding: light, unless the other options or the relays rule it out].
    #[arg(long)]
    pub pace_for: Option<Reads>,
    /// At the light pace, the time between two pages: a whole number of rounds. Costs fall, and waits
    /// grow, in proportion [at first: 4].
    #[arg(long, value_name = "SECONDS")]
    pub page_seconds: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Reads {
    /// Each phone reads its whole bucket, and trusts nobody for privacy.
    Whole,
    /// Each phone reads only its organizers' channels, by an encrypted question. Alerts are far quicker,
    /// and relays need more disk and memory.
    Light,
}

impl From<Reads> for PaceFor {
    fn from(reads: Reads) -> Self {
        match reads {
            Reads::Whole => Self::Whole,
            Reads::Light => Self::Light,
        }
    }
}

impl Pacing {
    pub fn is_given(&self) -> bool {
        *self != Self::default()
    }

    /// The pace that these settings would have.
    pub(crate) fn wanted(&self, settings: &Settings) -> PaceFor {
        self.pace_for.map_or(settings.pace_for, PaceFor::from)
    }

    /// Whether phones would have to ask their members.
    pub(crate) fn needs(&self, members: &Members, was: &Directory) -> bool {
        let mut next = was.clone();
        self.wanted(&was.settings) != was.settings.pace_for
            || self.apply(&mut next).is_ok() && !members.asked_by(&next).is_empty()
    }

    /// Naming the light pace draws a layout, even if there is one.
    pub(crate) fn apply(&self, directory: &mut Directory) -> Result<(), Error> {
        if self.wanted(&directory.settings) == PaceFor::Whole {
            directory.pace_for_whole();
            return (self.page_seconds).map_or(Ok(()), |_| Err(Error::PageSecondsAtWhole));
        }
        light_pace::check_settings(directory)?;
        let rounds = self.page_rounds(&directory.settings)?;
        match self.pace_for {
            Some(_) => light_pace::lay_out(directory, rounds)?,
            None => directory.settings.page_rounds = Some(rounds),
        }
        Ok(())
    }

    fn page_rounds(&self, settings: &Settings) -> Result<u16, Error> {
        let Some(seconds) = self.page_seconds else {
            return Ok(usual_page_rounds(settings));
        };
        let round_s = f64::from(settings.round_ms) / 1000.0;
        let rounds = (seconds / round_s).round();
        let is_whole = (rounds * round_s - seconds).abs() < 1e-6;
        match is_whole && rounds >= 1.0 && seconds <= LONGEST_PAGE_S {
            true => Ok(rounds as u16),
            false => Err(Error::PageSeconds(round_s, LONGEST_PAGE_S)),
        }
    }
}

/// Those that the settings have, or else the fewest that make the usual time.
fn usual_page_rounds(settings: &Settings) -> u16 {
    (settings.page_rounds).unwrap_or(USUAL_PAGE_MS.div_ceil(settings.round_ms) as u16)
}

/// The federation at the whole pace and at the light one. One of the two is `directory`.
pub fn both_paces(directory: &Directory) -> Result<[Directory; 2], Error> {
    let [mut whole, mut light] = [directory; 2].map(Directory::clone);
    whole.pace_for_whole();
    if light.layout.is_none() {
        light.settings.budget = None;
        light_pace::lay_out(&mut light, usual_page_rounds(&directory.settings))?;
    }
    Ok([whole, light])
}
