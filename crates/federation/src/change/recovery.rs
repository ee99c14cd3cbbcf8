//! Taking the federation back with the recovery key.
//!
//! Nothing says which versions the thief signed. So a recovery drops whatever could let someone in,
//! and keeps whatever shuts a device out, until the administrator names it.

use std::collections::BTreeSet;
use std::path::PathBuf;

use lantern_protocol::{Directory, OrganizerEntry, OrganizerId, RelayEntry, Round};

use crate::doubt::{Doubt, Remark};
use crate::error::Error;
use crate::notice;
use crate::outline::Outline;
use crate::timeline::Timeline;

#[derive(Clone, Debug, Default, clap::Args)]
pub struct Recovery {
    pub file: PathBuf,
    /// Undo all that was signed after this version, except that revoked devices stay shut out.
    #[arg(long, value_name = "VERSION")]
    pub back_to: Option<u32>,
    /// Organizers whose devices the thief has shut out, or planned to.
    #[arg(long, value_name = "ID", num_args = 1..)]
    pub list_again: Vec<OrganizerId>,
    /// Leave the relays and their shards as they are now.
    #[arg(long, requires = "back_to")]
    pub keep_relays: bool,
}

impl Recovery {
    pub(super) fn versions(&self, outline: &mut Outline) -> Result<Vec<Directory>, Error> {
        let (survey, directories) = (outline.survey, outline.directories());
        let (current, all) = (survey.in_force(), Timeline::of(directories));
        let last = self.back_to.unwrap_or(current.version);
        directories.version(last).ok_or(Error::NoSuchVersion)?;
        let trusted = Timeline::up_to(directories, last);
        // The thief's plans become void only if this takes effect no later than they do.
        let plans = directories.current_and_coming(survey.now_ms()).skip(1);
        let from = (plans.clone().map(|it| it.activation)).fold(outline.from, Ord::min);
        (outline.remarks).extend(plans.map(|plan| Remark::PlanDropped(plan.version)));

        let restored = trusted.at(survey.round());
        if self
            .list_again
            .iter()
            .any(|id| restored.organizer(*id).is_none())
        {
            return Err(Error::NoSuchId);
        }
        if self.back_to.is_some() && restored.settings.has_old_records() {
            return Err(Error::BackToOldRecords(restored.version));
        }
        let mut first = restored.taking_effect(from);
        self.keep_replicas(&mut first, current, outline);
        keep_pace(&mut first, current, outline);

        let doubtful = Vec::from_iter(directories.iter().skip(last as usize).map(|it| {
            let displaced = Timeline::up_to(directories, it.version - 1).at(it.activation);
            [displaced, it]
        }));
        let mut revocations = Vec::new();
        for entry in (restored.organizers.iter()).filter(|it| !self.list_again.contains(&it.id)) {
            let rounds = [&all, &trusted].map(|it| revocation(it, entry, restored.activation));
            let signed = removal(&doubtful, entry);
            if let Some(round) = rounds.into_iter().flatten().chain(signed).min() {
                revocations.push((entry.id, round.max(from)));
                let (id, name, back_to) = (entry.id, entry.name.clone(), restored.version);
                outline.remarks.push(Remark::KeptOut { id, name, back_to });
            }
        }
        let rounds = BTreeSet::from_iter(revocations.iter().map(|it| it.1).chain([from]));
        let version = |round: Round| {
            let mut next = first.taking_effect(round);
            (next.organizers).retain(|it| {
                !revocations
                    .iter()
                    .any(|(id, at)| *id == it.id && *at <= round)
            });
            next
        };
        Ok(rounds.into_iter().map(version).collect())
    }

    /// Pages have moved on to other replicas, whoever signed for it.
    fn keep_replicas(&self, next: &mut Directory, current: &Directory, outline: &mut Outline) {
        let is_as_now = |relay: &RelayEntry| {
            let place = |it: &RelayEntry| {
                (
                    it.card.signing,
                    it.mesh_address.clone(),
                    it.public_address.clone(),
                    it.cooperative.clone(),
                )
            };
            current
                .relay(relay.id)
                .is_some_and(|now| place(now) == place(relay))
        };
        let changed = next
            .relays
            .iter()
            .filter(|it| !is_as_now(it))
            .map(|it| it.id);
        let holders = current.shards.iter().flatten().copied();
        let differing =
            BTreeSet::from_iter(changed.chain(holders.filter(|id| next.relay(*id).is_none())));
        if self.keep_relays {
            next.relays = current.taking_effect(next.activation).relays;
        }
        if self.keep_relays || differing.is_empty() {
            next.shards.clone_from(&current.shards);
            next.settings.replicas = current.settings.replicas;
            for relay in &mut next.relays {
                let now = current.relay(relay.id).expect("none differs");
                relay.joining = now.joining && (relay.retiring || !now.retiring);
            }
        } else {
            (outline.doubts).push(Doubt::RelaysGoBack(differing.into_iter().collect()));
        }
    }
}

/// Phones have agreed to the pace in force and subscribed to its layout, whoever signed for them. Only
/// relays that could not keep the light pace private take a federation back to the whole one at once.
fn keep_pace(next: &mut Directory, current: &Directory, outline: &mut Outline) {
    if !notice::have_same_pages(next, current) && next.fewest_colluders() > 1 {
        match current.layout.clone() {
            Some(layout) => {
                next.set_layout(layout);
                (next.settings.page_rounds, next.settings.budget) =
                    (current.settings.page_rounds, None);
            }
            None => next.pace_for_whole(),
        }
        outline.remarks.push(Remark::PaceKept);
    }
}

/// The first round, from `since` on, in which the device is not listed.
fn revocation(timeline: &Timeline, device: &OrganizerEntry, since: Round) -> Option<Round> {
    let lacks =
        |round: &Round| (timeline.at(*round).organizer_with_key(&device.card.signing)).is_none();
    timeline.moments(since).into_iter().find(lacks)
}

/// The first round for which one of these steps took the device off the list. A void one counts, since
/// it may be the thief who withdrew it.
fn removal(steps: &[[&Directory; 2]], device: &OrganizerEntry) -> Option<Round> {
    let lists = |it: &Directory| it.organizer_with_key(&device.card.signing).is_some();
    let removals = steps.iter().filter(|[was, is]| lists(was) && !lists(is));
    removals.map(|[_, is]| is.activation).min()
}
