//! The next versions of the directory, before they are signed.

use lantern_protocol::{Directories, Directory, Identity, Keys};

use crate::change::{Change, ORDINARY_DELAY_S};
use crate::doubt::{Doubt, Remark};
use crate::error::Error;
use crate::survey::Survey;
use crate::timeline::Timeline;
use crate::{bridge, browsers, harm, light_pace, members, notice, request, uplinks};

pub struct Amendment {
    /// Signed ahead of the others, so that phones hear of those in time. They change nothing.
    pub heralds: Vec<Directory>,
    /// The first makes the change. The others are the plans that still follow it.
    pub versions: Vec<Directory>,
    pub doubts: Vec<Doubt>,
    pub remarks: Vec<Remark>,
    pub(crate) change: Change,
}

/// Who signs an amendment.
pub(crate) struct Signers {
    /// Signs the first version.
    pub first: Identity,
    /// Signs the others, and whatever comes after.
    pub signing: Identity,
    /// Named by the first version, if the keys change.
    pub keys: Option<Keys>,
}

impl Amendment {
    /// For `change` to take effect `delay_s` from now, or after its usual delay.
    pub fn new(survey: &Survey, change: Change, delay_s: Option<u32>) -> Result<Self, Error> {
        let (mut versions, mut outline) = change.draft(survey, delay_s)?;
        if let Change::Set(tuning) = &change {
            tuning.check_retention(survey.directories.at(outline.from))?;
        }
        if versions.iter().any(|it| it.settings.has_old_records()) {
            return Err(Error::OldRecords);
        }
        let start = survey.round().min(versions[0].activation);
        let mut closed = survey.directories.at(start).oldest_named;
        for next in &mut versions {
            closed = closed.max(next.oldest_named).max(survey.closable(next));
            next.oldest_named = closed;
        }
        let (before, mut after) = (
            Timeline::of(&survey.directories),
            Timeline::of(&survey.directories),
        );
        after.0.extend(&versions);
        for next in &versions {
            // A fault that is there already must not stop a revocation.
            if check_stayers(before.at(next.activation)).is_ok() {
                check_stayers(next)?;
            }
        }
        (outline.doubts).extend(judge_light_pace(&change, &before, &versions)?);
        (outline.doubts).extend(notice::too_short(survey, &before, &after, 100));
        // These two say for themselves which revocations they undo.
        if !matches!(change, Change::Withdraw(_) | Change::Recover(_)) {
            let from = versions[0].activation;
            (outline.doubts).extend(harm::returning_key(&after, from, |it| before.shut_out(it)));
        }
        let pairs = versions
            .iter()
            .map(|it| (Some(before.at(it.activation)), it));
        // Relays may be gone whatever she signs, so only these can be refused.
        let is_chosen = matches!(
            change,
            Change::Set(_) | Change::AddOrganizers(_) | Change::ResizeOrganizer(..)
        );
        if is_chosen {
            uplinks::check(pairs.clone())?;
        }
        (outline.doubts).extend(uplinks::overfull(pairs));
        let stopped = harm::stopped_shards(survey, &before, &after);
        let unbridged = || bridge::stopped_shards(&versions[0], change.changes_keys(), survey);
        (outline.doubts).extend(stopped.or_else(unbridged));
        let displaced = before.at(versions[0].activation);
        (outline.doubts).extend(browsers::newly_cut_off(displaced, &versions[0]));
        let asks = !members::newly_asked(&before, &after, survey.round()).is_empty();
        (outline.remarks).extend(asks.then_some(Remark::MembersAreAsked));
        let moves_shards = matches!(change, Change::Step | Change::ReplaceRelay(..));
        let has_notice = versions[0].activation > survey.round_in(ORDINARY_DELAY_S);
        let heralds = match is_chosen || (moves_shards && has_notice) {
            true => notice::heralds(survey, &versions, asks),
            false => Vec::new(),
        };
        Ok(Self {
            heralds,
            versions,
            doubts: outline.doubts,
            remarks: outline.remarks,
            change,
        })
    }

    /// The survey's versions, with all of the amendment's added.
    pub(crate) fn sign(&self, survey: &Survey, by: &Signers) -> Result<Directories, Error> {
        let before = &survey.directories;
        // A repair names its replicas outright, and keys pass on from the first version.
        let may_bridge = by.keys.is_none() && !self.change.moves_shards();
        let add_bridge = |directories: &mut Directories, next: &Directory| {
            if let Some(bridge) = bridge::before(next, survey).filter(|_| may_bridge)
                && directories.at(next.activation).shards == next.shards
            {
                let bridge = directories.latest().successor_with(bridge);
                // One that is too long a step back must not stop a revocation.
                _ = bridge.sign(&by.first).and_then(|it| directories.add(it));
            }
        };
        let (first, plans) = self.versions.split_first().expect("there is a change");
        let mut directories = before.clone();
        for herald in &self.heralds {
            add_bridge(&mut directories, herald);
            let next = directories.latest().successor_with(herald.clone());
            add(&mut directories, next, &by.first)?;
        }
        add_bridge(&mut directories, first);
        let mut next = directories.latest().successor_with(first.clone());
        next.keys = by.keys.or(next.keys);
        add(&mut directories, next, &by.first)?;
        for plan in plans {
            add_bridge(&mut directories, plan);
            let next = directories.latest().successor_with(plan.clone());
            let planned = before.at(plan.activation).version;
            add(&mut directories, next, &by.signing)
                .map_err(|error| Error::InPlan(planned, error.into()))?;
        }
        Ok(directories)
    }
}

/// Refuses versions that break the light pace's rules, and asks about those that weaken it.
fn judge_light_pace(
    change: &Change,
    before: &Timeline,
    versions: &[Directory],
) -> Result<Option<Doubt>, Error> {
    let (mut doubt, mut last) = (None, None);
    for next in versions {
        let displaced = before.at(next.activation);
        let promised = last
            .filter(|_| displaced.layout.is_none())
            .unwrap_or(displaced);
        let checked = light_pace::check(next).and_then(|()| match change {
            Change::Revoke(_) | Change::Repair(..) | Change::Recover(_) => Ok(()),
            _ => light_pace::check_stayers(Some(promised), next),
        });
        checked.map_err(|error| match last {
            Some(_) => Error::InPlan(displaced.version, error.into()),
            None => error,
        })?;
        doubt = doubt.or(light_pace::fewer_colluders(promised, next));
        last = Some(next);
    }
    Ok(doubt)
}

/// Refuses a version from which no rebalance could end.
fn check_stayers(directory: &Directory) -> Result<(), Error> {
    let staying = directory.relays.iter().filter(|relay| !relay.retiring);
    let cooperatives = Vec::from_iter(staying.map(|relay| &relay.cooperative));
    let are_one = cooperatives
        .array_windows()
        .all(|[one, other]| one == other);
    match cooperatives.len() {
        0 | 1 => Err(Error::TooFewRelays),
        _ if are_one && directory.settings.budget.is_some() => Err(Error::BudgetNeedsTwo),
        _ => Ok(()),
    }
}

fn add(directories: &mut Directories, next: Directory, signer: &Identity) -> Result<(), Error> {
    let displaced = directories.at(next.activation);
    request::check_addresses(&next, &displaced.relays)?;
    directories.add(next.sign(signer)?)?;
    Ok(())
}
