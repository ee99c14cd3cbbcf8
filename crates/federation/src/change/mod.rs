//! Every change to a running federation, and what it does to the directory.

mod organizers;
mod recovery;
mod relays;
mod tuning;

use std::path::PathBuf;

use lantern_protocol::founding::{Request, placement};
use lantern_protocol::{Directory, OrganizerId, RelayId};
pub use recovery::Recovery;
pub use tuning::{Chosen, Fit, Tuning};

use crate::error::Error;
use crate::outline::Outline;
use crate::plan;
use crate::repair::{self, Mending};

/// Time to carry a version to a machine that is online, and publish it.
const ORDINARY_DELAY_S: u32 = 120;
/// For what must not wait. A version that is published late takes effect as it arrives.
pub const SHORT_DELAY_S: u32 = 10;

#[derive(Clone, Debug)]
pub enum Change {
    AddOrganizer(Request),
    Revoke(OrganizerId),
    ReplaceOrganizer(OrganizerId, Request),
    AddRelays(Vec<Request>),
    RetireRelays(Vec<RelayId>),
    ReplaceRelay(RelayId, Request),
    Set(Tuning),
    /// To short records.
    Upgrade(Fit),
    /// One step of a rebalance.
    Step,
    Repair(Vec<Mending>),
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
    /// Seconds until it takes effect, unless the administrator says otherwise.
    pub fn usual_delay_s(&self) -> u32 {
        match self {
            Self::Revoke(_) | Self::Withdraw(_) | Self::Recover(_) => SHORT_DELAY_S,
            Self::Step | Self::Repair(_) => SHORT_DELAY_S,
            _ => ORDINARY_DELAY_S,
        }
    }

    /// What the next versions are to say, in order.
    pub(crate) fn versions(&self, outline: &mut Outline) -> Result<Vec<Directory>, Error> {
        let directories = outline.directories();
        if let Self::Repair(mendings) = self {
            outline.from = repair::earliest(mendings).max(outline.from);
        }
        let mut next = directories.at(outline.from).taking_effect(outline.from);
        match self {
            Self::AddOrganizer(request) => organizers::add(&mut next, request, outline)?,
            Self::Revoke(id) => organizers::revoke(&mut next, *id, outline)?,
            Self::ReplaceOrganizer(id, request) => {
                organizers::replace(&mut next, *id, request, outline)?
            }
            Self::AddRelays(requests) => relays::add(&mut next, requests, outline)?,
            Self::RetireRelays(ids) => relays::retire(&mut next, ids)?,
            Self::ReplaceRelay(id, request) => relays::replace(&mut next, *id, request, outline)?,
            Self::Set(tuning) => tuning.retune(&mut next, outline)?,
            Self::Upgrade(fit) => fit.upgrade(&mut next, outline)?,
            Self::Step => next = placement::step(&next).unwrap_or(next),
            Self::Repair(mendings) => repair::mend(&mut next, mendings, outline),
            Self::RotateKey | Self::NameRecoveryKey { .. } => {}
            Self::Withdraw(version) => {
                let now = outline.survey.round();
                return plan::withdraw(directories, now, outline.from, *version);
            }
            Self::Recover(recovery) => return recovery.versions(outline),
        }
        Ok(plan::followed_by_plans(directories, next))
    }
}
