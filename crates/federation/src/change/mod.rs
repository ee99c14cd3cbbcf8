//! Every change to a running federation, and what it does to the directory.

mod organizers;
mod pacing;
mod recovery;
mod relays;
mod tuning;
mod undated;
mod web;

use std::path::PathBuf;

use lantern_protocol::founding::Request;
use lantern_protocol::{Directories, Directory, OrganizerId, RelayId};
pub use pacing::{Pacing, Reads, both_paces};
pub use recovery::Recovery;
pub use tuning::{Fit, Kbit, Tuning};
pub use web::Address;

use crate::doubt::Doubt;
use crate::error::Error;
use crate::members::Members;
use crate::network::Network;
use crate::outline::Outline;
use crate::repair::{self, Mending, Scope};
use crate::survey::Survey;
use crate::timeline::Timeline;
use crate::{browsers, notice, plan};

/// Time to carry a version to a machine that is online, and publish it.
pub(crate) const ORDINARY_DELAY_S: u32 = 120;
/// For what must not wait. A version that is published late takes effect as it arrives.
pub(crate) const SHORT_DELAY_S: u32 = 10;

#[derive(Clone, Debug)]
pub enum Change {
    AddOrganizers(Vec<Request>),
    Revoke(OrganizerId),
    /// Gives her another device, at once and for good.
    ReplaceOrganizer(OrganizerId, Request),
    ResizeOrganizer(OrganizerId, Request),
    AddRelays(Vec<Request>, Option<Kbit>),
    RetireRelays(Vec<RelayId>),
    ReplaceRelay(RelayId, Request, Option<Kbit>, Option<Address>),
    Set(Tuning),
    /// One step of a rebalance.
    Step,
    /// What she asked for, and what was found.
    Repair(Scope, Vec<Mending>),
    Withdraw(u32),
    RotateKey,
    NameRecoveryKey {
        /// Where the new key is made.
        file: PathBuf,
        /// The recovery key that it replaces.
        present: Option<PathBuf>,
    },
    Recover(Recovery),
}

impl Change {
    /// Seconds until it takes effect, unless the administrator says otherwise or it waits for [a layout](notice::next_layout).
    pub fn usual_delay_s(&self, survey: &Survey) -> u32 {
        let soon = survey.directories.at(survey.round_in(ORDINARY_DELAY_S));
        let members = || Members::at(&Timeline::of(&survey.directories), soon.activation);
        let is_light = soon.layout.is_some();
        match self {
            Self::Set(it) if it.pacing.needs(&members(), soon) => notice::PACE_S,
            Self::Set(it) if is_light && it.pacing.is_given() => notice::LAYOUT_S,
            Self::AddOrganizers(_) | Self::ResizeOrganizer(..) if is_light => notice::LAYOUT_S,
            Self::Revoke(_) | Self::Withdraw(_) | Self::Recover(_) => SHORT_DELAY_S,
            Self::Step | Self::Repair(..) => SHORT_DELAY_S,
            Self::ReplaceOrganizer(..) => 0,
            _ => ORDINARY_DELAY_S,
        }
    }

    pub(crate) fn moves_shards(&self) -> bool {
        matches!(self, Self::ReplaceRelay(..) | Self::Step | Self::Repair(..))
    }

    pub(crate) fn changes_keys(&self) -> bool {
        matches!(
            self,
            Self::RotateKey | Self::NameRecoveryKey { .. } | Self::Recover(_)
        )
    }

    /// The same change, for the relays as they are now.
    pub(crate) fn renewed(self, survey: &Survey, network: &dyn Network) -> Result<Self, Error> {
        let Self::Repair(scope, before) = self else {
            return Ok(self);
        };
        match repair::examine(survey, network, &scope)? {
            now if now.is_empty() => Err(Error::GoesOn(before[0].repair.shard)),
            now => Ok(Self::Repair(scope, now)),
        }
    }

    /// The version that would make the change, before anyone has judged it.
    pub fn preview(&self, survey: &Survey, delay_s: Option<u32>) -> Result<Directory, Error> {
        Ok(self.draft(survey, delay_s)?.0.swap_remove(0))
    }

    /// What the next versions are to say, in order.
    pub(crate) fn draft<'a>(
        &self,
        survey: &'a Survey,
        delay_s: Option<u32>,
    ) -> Result<(Vec<Directory>, Outline<'a>), Error> {
        let mut outline = Outline::new(survey, delay_s.unwrap_or(self.usual_delay_s(survey)));
        let sizes_one = matches!(self, Self::AddOrganizers(_) | Self::ResizeOrganizer(..));
        if sizes_one && delay_s.is_none() && self.usual_delay_s(survey) == notice::LAYOUT_S {
            outline.from = notice::next_layout(survey);
        }
        let mut versions = self.versions(&mut outline)?;
        let noticed = survey
            .round_in(notice::LAYOUT_S)
            .max(versions[0].activation);
        let lasting = versions.partition_point(|it| it.activation <= noticed) - 1;
        let lacks_one = |it: &Directory| {
            it.organizers
                .iter()
                .any(|her| it.channels(her.id) == Some(0))
        };
        let from = match self {
            Self::AddOrganizers(_) | Self::ResizeOrganizer(..) => {
                Some(delay_s.map_or(noticed, |_| outline.from))
            }
            Self::Set(tuning) => tuning.pacing.pace_for.map(|_| outline.from),
            Self::Withdraw(_) => Some(noticed),
            // These may list someone again whom a layout has left out since her revocation.
            Self::ReplaceOrganizer(..) | Self::Recover(_) => {
                versions[lasting..].iter().any(lacks_one).then_some(noticed)
            }
            _ => None,
        };
        if let Some(from) = from {
            let previous = survey.directories.at(versions[0].activation);
            notice::lay_out_from(from, previous, &mut versions)?;
        }
        Ok((versions, outline))
    }

    /// The change and the plans after it, with the layouts that those had.
    fn versions(&self, outline: &mut Outline) -> Result<Vec<Directory>, Error> {
        let directories = outline.directories();
        if let Self::Repair(_, mendings) = self {
            if outline.from > outline.survey.round_in(SHORT_DELAY_S) {
                return Err(Error::SlowRepair {
                    most_s: SHORT_DELAY_S,
                });
            }
            outline.from = repair::earliest(mendings).max(outline.from);
        }
        let is_urgent = outline.from <= outline.survey.round_in(SHORT_DELAY_S);
        if matches!(self, Self::ReplaceOrganizer(..)) {
            if !is_urgent {
                return Err(Error::PlannedDevice);
            }
            outline.from = outline.survey.round_in(0);
        }
        if let Self::Revoke(id) | Self::ReplaceOrganizer(id, _) = self {
            undated::bring_forward(outline, *id);
        }
        // Two moves in one round would be one step too long to sign again, after a revocation.
        while self.moves_shards() && directories.at(outline.from).activation == outline.from {
            outline.from = outline.from.next();
        }
        let mut next = directories.at(outline.from).taking_effect(outline.from);
        match self {
            Self::AddOrganizers(requests) => organizers::add(&mut next, requests, outline)?,
            Self::Revoke(id) => organizers::revoke(&mut next, *id, outline)?,
            Self::ReplaceOrganizer(id, request) => {
                return organizers::replace(next, *id, request, outline);
            }
            Self::ResizeOrganizer(id, request) => organizers::resize(&mut next, *id, request)?,
            Self::AddRelays(requests, uplink) => {
                relays::add(&mut next, requests, *uplink, outline)?
            }
            Self::RetireRelays(ids) => relays::retire(&mut next, ids, outline)?,
            Self::ReplaceRelay(id, request, uplink, web_address) => {
                relays::replace(&mut next, *id, (request, *uplink), outline)?;
                let mut relays = next.relays.iter_mut();
                if let Some((relay, address)) = relays
                    .find(|it| it.card == request.card)
                    .zip(web_address.as_ref())
                {
                    relay.web_address.clone_from(&address.0);
                }
            }
            Self::Set(tuning) => tuning.retune(&mut next, outline)?,
            Self::Step => relays::step(&mut next, outline)?,
            Self::Repair(_, mendings) => repair::mend(&mut next, mendings, outline),
            Self::RotateKey | Self::NameRecoveryKey { .. } => {}
            Self::Withdraw(version) => {
                if is_irrevocable(directories, *version) {
                    return Err(Error::Irrevocable(*version));
                }
                let round = directories.version(*version).map(|it| it.activation);
                if let Some(id) = round.and_then(|it| organizers::replaced_in(directories, it)) {
                    return Err(Error::DeviceIsFinal(*version, id));
                }
                let now = outline.survey.round();
                let versions = plan::withdraw(directories, now, outline.from, *version)?;
                let round = round.expect("it is planned");
                let displaced = Timeline::up_to(directories, *version - 1).at(round);
                let bundled = Doubt::Bundled(*version, displaced.version);
                (outline.doubts).extend((displaced.activation == round).then_some(bundled));
                return Ok(versions);
            }
            Self::Recover(recovery) => return recovery.versions(outline),
        }
        let before = directories.at(next.activation);
        (outline.remarks).extend(browsers::newcomers_unserved(before, &next));
        Ok(plan::followed_by_plans(directories, next))
    }
}

/// Keys and repairs hold once their version is known, whatever is in force.
fn is_irrevocable(directories: &Directories, version: u32) -> bool {
    let keys = |it: &Directory| (it.keys().signing, it.keys().recovery);
    let pair = (directories.version(version.saturating_sub(1))).zip(directories.version(version));
    pair.is_some_and(|(before, it)| keys(before) != keys(it) || !it.repairs.is_empty())
}
