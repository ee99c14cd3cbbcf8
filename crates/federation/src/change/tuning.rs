//! The settings that any version of the directory may change.

use std::str::FromStr;

use lantern_protocol::sizing::MIN_COLUMNS;
use lantern_protocol::{Budget, Directory, PaceFor, RelayEntry, RelayId, Settings, sizing};

use super::pacing::{Pacing, Reads};
use super::web::Web;
use crate::doubt::Remark;
use crate::error::Error;
use crate::outline::Outline;

const DAY_MS: u64 = 86_400_000;

#[derive(Clone, Debug, clap::Args, Default, PartialEq)]
pub struct Tuning {
    #[command(flatten)]
    pub pacing: Pacing,
    /// Notifications in two minutes to size the pace for [at founding: the members, up to 600000].
    #[arg(long)]
    pub peak: Option<u32>,
    #[command(flatten)]
    pub fit: Fit,
    /// One relay's uplink, where it differs from --fit-mbit, or ID=usual. Phones choose relays in
    /// proportion. It may be given many times.
    #[arg(long, value_name = "ID=MBIT_PER_S")]
    pub uplink: Vec<Uplink>,
    /// At the whole pace, the columns in a page, in place of what the peak and the uplink give.
    #[arg(long)]
    pub pace: Option<u16>,
    /// The privacy budget. Above 0, quiet days are cheaper and surges show [at founding: 0].
    #[arg(long)]
    pub epsilon: Option<f64>,
    /// Days for which relays keep pages; 0 is for ever. A change to the light pace needs an answer [at
    /// founding: 0, but it asks if that takes a relay over 10 GB a day].
    #[arg(long)]
    pub retention_days: Option<u16>,
    #[command(flatten)]
    pub web: Web,
}

#[derive(Clone, Debug, clap::Args, Default, PartialEq)]
pub struct Fit {
    /// A relay's uplink. The pace fills at most 83% of it [at founding: 1000].
    #[arg(long, value_name = "MBIT_PER_S", value_parser = clap::value_parser!(u32).range(1..))]
    pub fit_mbit: Option<u32>,
    /// The phones that the uplinks must carry [at founding: the rosters' total].
    #[arg(long)]
    pub members: Option<u64>,
}

/// An uplink, which is typed in Mbit/s.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Kbit(pub u32);

#[derive(Clone, Debug, PartialEq)]
pub struct Uplink(RelayId, Option<Kbit>);

impl FromStr for Kbit {
    type Err = &'static str;

    fn from_str(mbit: &str) -> Result<Self, Self::Err> {
        let mbit = mbit.parse().ok().filter(|it| (0.001..=1e6).contains(it));
        let kbit = mbit.map(|mbit: f64| Self((mbit * 1000.0).round() as u32));
        kbit.ok_or("an uplink is from 0.001 to 1000000 Mbit/s")
    }
}

impl FromStr for Uplink {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parts = text
            .split_once('=')
            .and_then(|(id, mbit)| Some((id.parse().ok()?, mbit)));
        match parts.ok_or("give a relay's id and its Mbit/s, as in 3=250")? {
            (relay, "usual") => Ok(Self(relay, None)),
            (relay, mbit) => Ok(Self(relay, Some(mbit.parse()?))),
        }
    }
}

fn fitting_pace(settings: &Settings, relays: &[RelayEntry], wanted: u16) -> u16 {
    let (settings, relays) = sizing::fitted(settings, relays);
    sizing::fitting_pace(&settings, relays, wanted)
}

impl Fit {
    /// Takes the largest pace up to `wanted` that fits.
    fn apply(&self, settings: &mut Settings, relays: &[RelayEntry], wanted: u16) {
        let uplink_mbit = self.fit_mbit.or(settings.uplink_mbit);
        settings.uplink_mbit = uplink_mbit.or(Some(sizing::DEFAULT_UPLINK_MBIT));
        settings.members = self.members.or(settings.members);
        let assumed = Settings {
            members: settings.members.or(Some(settings.peak.into())),
            ..settings.clone()
        };
        settings.pace = fitting_pace(&assumed, relays, wanted);
    }
}

fn assumed_members(settings: &Settings) -> Option<Remark> {
    (settings.members.is_none()).then_some(Remark::AssumedMembers(settings.peak))
}

/// Lowers the pace if it no longer fits the relays that stay.
pub fn refit(directory: &mut Directory) -> Result<(), Error> {
    keeping_proportions(directory, |settings, relays| {
        settings.pace = fitting_pace(settings, relays, settings.pace).min(settings.pace);
        Ok(())
    })
}

/// Each organizer keeps her part of the pace. At the light pace only a layout sets either.
fn keeping_proportions(
    directory: &mut Directory,
    edit: impl FnOnce(&mut Settings, &[RelayEntry]) -> Result<(), Error>,
) -> Result<(), Error> {
    let was = u32::from(directory.settings.pace);
    edit(&mut directory.settings, &directory.relays)?;
    if let Some(layout) = &directory.layout {
        directory.settings.pace = layout.channels();
        return Ok(());
    }
    let pace = directory.settings.pace;
    // Lanes that take turns are parts of the pace already, and must match those of later organizers.
    let take_turns = directory.total_lanes() > pace.into();
    for entry in &mut directory.organizers {
        let lanes = match take_turns {
            true => u32::from(entry.lanes),
            false => u32::from(entry.lanes) * u32::from(pace) / was,
        };
        entry.lanes =
            sizing::usable_lanes(&directory.settings, lanes.try_into().unwrap_or(u16::MAX));
    }
    Ok(())
}

impl Tuning {
    pub(super) fn retune(
        &self,
        directory: &mut Directory,
        outline: &mut Outline,
    ) -> Result<(), Error> {
        if *self == Self::default() {
            return Err(Error::NoSetting);
        }
        let mut plans = outline
            .effective()
            .filter(|it| it.activation > outline.from);
        if self.pacing.is_given()
            && let Some(plan) = plans.find(|it| it.settings.pace_for != directory.settings.pace_for)
        {
            return Err(Error::PacePlanned(plan.version));
        }
        if self.pacing.pace_for == Some(Reads::Whole) {
            directory.pace_for_whole();
        }
        self.web.apply(directory)?;
        self.set_uplinks(&mut directory.relays)?;
        if !self.uplink.is_empty() {
            refit(directory)?;
        }
        keeping_proportions(directory, |settings, relays| {
            if self.peak.is_some() || self.fit != Fit::default() {
                self.size(settings, relays);
                outline.remarks.extend(assumed_members(settings));
            }
            self.apply(settings)
        })?;
        if self.pacing.pace_for == Some(Reads::Light) {
            let unstated = directory.organizers.iter().filter(|it| it.roster.is_none());
            let ids = Vec::from_iter(unstated.map(|it| it.id));
            (outline.remarks).extend((!ids.is_empty()).then_some(Remark::EstimatedRosters(ids)));
        }
        self.pacing.apply(directory)
    }

    /// The light pace takes many times the disk, so whoever turns to it must say how long pages are kept.
    pub fn check_retention(&self, displaced: &Directory) -> Result<(), Error> {
        let turns_light = self.pacing.pace_for == Some(Reads::Light) && displaced.layout.is_none();
        match turns_light && self.retention_days.is_none() {
            true => Err(Error::NoRetention),
            false => Ok(()),
        }
    }

    pub(crate) fn set_uplinks(&self, relays: &mut [RelayEntry]) -> Result<(), Error> {
        for Uplink(id, uplink) in &self.uplink {
            let relay = relays.iter_mut().find(|relay| relay.id == *id);
            relay.ok_or(Error::NoSuchId)?.uplink_kbit = uplink.map(|it| it.0);
        }
        Ok(())
    }

    /// Takes the pace that the peak needs, or the largest that fits.
    pub(crate) fn size(&self, settings: &mut Settings, relays: &[RelayEntry]) {
        settings.peak = self.peak.unwrap_or(settings.peak);
        self.fit.apply(settings, relays, sizing::pace(settings));
    }

    pub(crate) fn apply(&self, settings: &mut Settings) -> Result<(), Error> {
        if let Some(pace) = self.pace {
            if self.pacing.wanted(settings) == PaceFor::Light {
                return Err(Error::PaceAtLight);
            } else if pace < MIN_COLUMNS {
                return Err(Error::Pace);
            }
            settings.pace = pace;
        }
        if let Some(epsilon) = self.epsilon {
            if epsilon != 0.0 && !(0.001..=100.0).contains(&epsilon) {
                return Err(Error::Epsilon);
            }
            settings.budget =
                (epsilon > 0.0).then(|| Budget::new((epsilon * 1000.0).round() as u32));
        }
        if let Some(days) = self.retention_days {
            let rounds = (u64::from(days) * DAY_MS).div_ceil(settings.round_ms.into());
            settings.retention_rounds = (days > 0).then_some(rounds);
        }
        Ok(())
    }
}
