//! The settings that any version of the directory may change.

use lantern_protocol::committee::MIN_COLUMNS;
use lantern_protocol::{Budget, Directory, RecordFormat, RelayId, Selection, Settings, sizing};

use crate::doubt::{Doubt, Remark};
use crate::error::Error;
use crate::outline::Outline;

const DAY_MS: u64 = 86_400_000;

#[derive(Clone, Debug, clap::Args, Default, PartialEq)]
pub struct Tuning {
    /// Notifications in two minutes to size the pace for [at founding: the members, up to 600000].
    #[arg(long)]
    pub peak: Option<u32>,
    #[command(flatten)]
    pub fit: Fit,
    /// Columns in a page, in place of what the peak and the uplink give.
    #[arg(long)]
    pub pace: Option<u16>,
    /// How a page's columns are chosen [at founding: auto, which is a committee from five cooperatives up].
    #[arg(long)]
    pub selection: Option<Chosen>,
    /// The privacy budget. Above 0, quiet days are cheaper and surges show [at founding: 0].
    #[arg(long)]
    pub epsilon: Option<f64>,
    /// Days for which relays keep pages; 0 is for ever [at founding: 0].
    #[arg(long)]
    pub retention_days: Option<u16>,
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

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Chosen {
    Auto,
    Committee,
    Rota,
}

impl Fit {
    /// Takes the largest pace up to `wanted` that fits.
    fn apply(&self, settings: &mut Settings, relays: usize, wanted: u16) {
        let uplink_mbit = self.fit_mbit.or(settings.uplink_mbit);
        settings.uplink_mbit = uplink_mbit.or(Some(sizing::DEFAULT_UPLINK_MBIT));
        settings.members = self.members.or(settings.members);
        let assumed = Settings {
            members: settings.members.or(Some(settings.peak.into())),
            ..settings.clone()
        };
        settings.pace = sizing::fitting_pace(&assumed, relays, wanted);
    }

    /// Moves a federation of an earlier release to short records.
    pub(super) fn upgrade(
        &self,
        directory: &mut Directory,
        outline: &mut Outline,
    ) -> Result<(), Error> {
        if let Some(plan) = outline.effective().rfind(|it| it.activation > outline.from) {
            return Err(Error::PlannedBeforeUpgrade(plan.version));
        }
        if directory.settings.record_format != RecordFormat::Long {
            return Err(Error::Upgraded);
        }
        let is_old = |relay: &RelayId| {
            (outline.survey.answer(*relay)).is_some_and(|it| it.report.is_of_an_old_release())
        };
        let old = Vec::from_iter(outline.survey.answers.keys().copied().filter(is_old));
        outline
            .doubts
            .extend((!old.is_empty()).then_some(Doubt::OldRelays(old)));
        self.shorten(directory)?;
        outline.remarks.extend(assumed_members(&directory.settings));
        Ok(())
    }

    pub(super) fn shorten(&self, directory: &mut Directory) -> Result<(), Error> {
        keeping_shares(directory, |settings, relays| {
            settings.shorten_records();
            self.apply(settings, relays, settings.pace);
            settings.budget = settings.budget.map(|it| Budget::new(it.epsilon_milli));
            Ok(())
        })
    }
}

fn assumed_members(settings: &Settings) -> Option<Remark> {
    (settings.members.is_none()).then_some(Remark::AssumedMembers(settings.peak))
}

/// Lowers the pace if it no longer fits the relays that stay.
pub fn refit(directory: &mut Directory) -> Result<(), Error> {
    keeping_shares(directory, |settings, relays| {
        settings.pace = sizing::fitting_pace(settings, relays, settings.pace).min(settings.pace);
        Ok(())
    })
}

/// Each organizer keeps her share of the pace, since the directory does not hold roster sizes.
fn keeping_shares(
    directory: &mut Directory,
    edit: impl FnOnce(&mut Settings, usize) -> Result<(), Error>,
) -> Result<(), Error> {
    let was = u32::from(directory.settings.pace);
    let staying = directory.relays.iter().filter(|relay| !relay.retiring);
    edit(&mut directory.settings, staying.count())?;
    for entry in &mut directory.organizers {
        let lanes = u32::from(entry.lanes) * u32::from(directory.settings.pace) / was;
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
        keeping_shares(directory, |settings, relays| {
            if self.peak.is_some() || self.fit != Fit::default() {
                self.size(settings, relays);
                outline.remarks.extend(assumed_members(settings));
            }
            self.apply(settings)
        })
    }

    /// Takes the pace that the peak needs, or the largest that fits.
    pub(crate) fn size(&self, settings: &mut Settings, relays: usize) {
        settings.peak = self.peak.unwrap_or(settings.peak);
        self.fit.apply(settings, relays, sizing::pace(settings));
    }

    pub(crate) fn apply(&self, settings: &mut Settings) -> Result<(), Error> {
        if let Some(pace) = self.pace {
            if pace < MIN_COLUMNS {
                return Err(Error::Pace);
            }
            settings.pace = pace;
        }
        settings.selection = match self.selection {
            None => settings.selection,
            Some(Chosen::Auto) => None,
            Some(Chosen::Committee) => Some(Selection::Committee),
            Some(Chosen::Rota) => Some(Selection::Rota),
        };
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
