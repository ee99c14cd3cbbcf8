//! Bringing the folder and the relays to the same versions.

use std::collections::BTreeMap;

use lantern_protocol::{Card, Directories, PublicKey, RelayEntry, RelayId, Round};

use crate::doubt::{Consent, Doubt};
use crate::error::Error;
use crate::folder::Folder;
use crate::network::{self, Network, Unheard};
use crate::survey::{self, Survey};
use crate::timeline::Timeline;
use crate::{harm, notice, repair};

/// A notice starts only when phones can hear of it. Some of it may go on carrying the version here.
const LEAST_NOTICE_PERCENT: u32 = 50;

/// How the folder's versions stand to those that a survey ended with.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Stale {
    #[error("the relays hold version {0}, which this folder lacks; run `lantern fed fetch`")]
    Behind(u32),
    #[error("{}", Error::Rival(*.0))]
    Rival(u32),
}

/// What the folder held before a fetch, if anything, and what it holds now.
pub struct Fetched {
    pub held: Option<Directories>,
    pub holds: Directories,
}

/// The first version that the relays hold and the folder does not.
pub fn parting(folder: &Directories, relays: &Directories) -> Option<u32> {
    Some(survey::common(folder, relays) + 1).filter(|it| relays.version(*it).is_some())
}

pub fn staleness(folder: &Directories, relays: &Directories) -> Option<Stale> {
    parting(folder, relays).map(|version| match folder.version(version) {
        None => Stale::Behind(relays.latest().version),
        Some(_) => Stale::Rival(version),
    })
}

/// Fails if the folder has rivals to the relays' versions.
pub fn survey(held: &Directories, network: &dyn Network) -> Result<Survey, Error> {
    let survey = Survey::take(held.clone(), network);
    match staleness(held, &survey.directories) {
        Some(Stale::Rival(version)) => Err(Error::Rival(version)),
        Some(Stale::Behind(_)) | None => Ok(survey),
    }
}

/// The survey by which to publish, once `ask` has accepted all doubts. If that takes time, the
/// relays are looked at again.
pub fn agree<E: From<Error>>(
    held: &Directories,
    network: &dyn Network,
    mut ask: impl FnMut(&[Doubt]) -> Result<(), E>,
) -> Result<Survey, E> {
    let mut consent = Consent::default();
    loop {
        let survey = survey(held, network)?;
        if !consent.obtain(&doubts(&survey), network, &mut ask)? {
            repair::check_unpublished(&survey, network)?;
            return Ok(survey);
        }
    }
}

/// What the versions that no relay holds would spoil, as things are now. They may have been signed
/// offline, or long ago.
fn doubts(survey: &Survey) -> Vec<Doubt> {
    let (directories, now) = (&survey.directories, survey.round());
    let Some(published) = survey.published() else {
        return Vec::new();
    };
    let (before, after) = (
        Timeline::up_to(directories, published),
        Timeline::of(directories),
    );
    // A recovery has asked about the keys that were shut out before its time.
    let mut new = after
        .0
        .array_windows()
        .filter(|[_, it]| it.version > published);
    let recovery = new.find(|[last, next]| last.keys().recovery == Some(next.keys().signed_by));
    let asked = recovery.map(|[_, it]| before.shut_out(Round(it.activation.0.saturating_sub(1))));
    let shut_out = &before.shut_out(now) - &asked.unwrap_or_default();
    let returning = harm::returning_key(&after, now, |_| shut_out.clone());
    Vec::from_iter(
        returning
            .into_iter()
            .chain(harm::stopped_shards(survey, &before, &after))
            .chain(notice::too_short(
                survey,
                &before,
                &after,
                LEAST_NOTICE_PERCENT,
            )),
    )
}

/// Sends the relays that answered what they lack. Says for each relay whether it has it all now.
pub fn publish(survey: &Survey, network: &dyn Network) -> BTreeMap<RelayId, Result<(), Unheard>> {
    let (directories, mut relays) = (&survey.directories, survey.relays());
    relays.retain(|relay| survey.answer(relay.id).is_some());
    // The newest always goes, so that a relay with a rival to it says so.
    let held = survey.answered().map(|answer| answer.newest.0);
    let held = held.fold(directories.latest().version - 1, u32::min);
    let taken = network::each(network, &relays, |relay| {
        (directories.iter().skip(held as usize)).try_for_each(|it| relay.publish(it))
    });
    let silent = (survey.answers.iter()).filter_map(|(id, it)| Some((*id, it.as_ref().err()?)));
    let mut outcomes = BTreeMap::from_iter(silent.map(|(id, why)| (id, Err(why.clone()))));
    for (relay, outcome) in relays.iter().zip(taken) {
        // A relay that is about to move has been tried at both addresses.
        if outcome.is_ok() || !outcomes.contains_key(&relay.id) {
            outcomes.insert(relay.id, outcome);
        }
    }
    outcomes
}

/// Makes the folder's versions the relays', and sets its rivals aside. `from` is the address and key
/// of a relay to ask first.
pub fn fetch(
    folder: &Folder,
    network: &dyn Network,
    from: Option<(String, PublicKey)>,
) -> Result<Fetched, Error> {
    let (_lock, held) = (folder.lock()?, folder.directories());
    let (start, held) = match (from, held) {
        (Some((address, signing)), held) => {
            let card = Card::from(signing);
            let relay = RelayEntry::new(RelayId(0), String::new(), card, String::new(), address);
            let fetched = survey::history(&mut *network.dial(&relay), held.as_ref().ok())?;
            (fetched, held.ok())
        }
        (None, Ok(held)) => (held.clone(), Some(held)),
        (None, Err(error)) => return Err(Error::NoRelayKnown(error.into())),
    };
    let survey = Survey::take(start, network);
    if survey.answered().count() == 0 {
        return Err(Error::NoRelayAnswered);
    }
    let first = (held.as_ref()).map_or(Some(1), |held| parting(held, &survey.directories));
    if let Some(first) = first {
        folder.store_from(first, &survey.directories)?;
    }
    if survey.published() == Some(survey.directories.latest().version) {
        folder.store_runs(&survey.directories)?;
    }
    Ok(Fetched {
        held,
        holds: survey.directories,
    })
}
