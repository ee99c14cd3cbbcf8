//! Moving shards until they fit the relays, a version for each step.
//!
//! It keeps no state of its own. Each step follows from the directory in force, and is signed only
//! when the one before is complete, so it can be stopped and run again at any point.

use lantern_protocol::founding::placement;
use lantern_protocol::{Directory, RelayId, Shard};

use crate::health::{Health, awaited_successor};
use crate::survey::Survey;

/// Shards wait for a change of relays that is this near. One that is planned for later does not hold them up.
const SOON_S: u32 = 600;

#[derive(Debug, PartialEq)]
pub enum Next {
    /// No relay holds the newest version.
    Publish,
    /// For this to pass.
    Wait(String),
    /// Sign [`crate::Change::Step`], the first of this many.
    Step(usize),
    Done,
}

/// What to do now, if a step would take effect `delay_s` later.
pub fn next(survey: &Survey, delay_s: u32) -> Next {
    let newest = survey.directories.latest().version;
    if survey.is_online() {
        if survey.answered().count() > 0 && survey.holders(&survey.directories, newest) == 0 {
            return Next::Publish;
        } else if let Some(reason) = unfinished(survey, delay_s) {
            return Next::Wait(reason);
        }
    }
    let from = survey.round_in(delay_s);
    let current = &survey.directories.at(from).taking_effect(from);
    match std::iter::successors(placement::step(current), placement::step).count() {
        0 if survey.closable(current).is_none() => {
            let version = survey.in_force().version;
            let is_behind = survey.reached().is_none_or(|it| it.version < version);
            match survey.is_online() && is_behind && survey.leaves_open(current, version) {
                true => Next::Wait(format!("pages have yet to name version {version}")),
                false => Next::Done,
            }
        }
        steps => Next::Step(steps.max(1)),
    }
}

/// What must happen before shards may move again.
fn unfinished(survey: &Survey, delay_s: u32) -> Option<String> {
    let (directory, horizon) = (
        survey.in_force(),
        survey.round_in(delay_s.saturating_add(SOON_S)),
    );
    let coming = survey.directories.current_and_coming(survey.now_ms());
    let mut coming = coming.filter(|it| it.activation <= horizon);
    let relays = |it: &Directory| {
        Vec::from_iter(
            it.relays
                .iter()
                .map(|relay| (relay.id, relay.retiring, relay.joining)),
        )
    };
    let placement = |it: &Directory| (relays(it), it.shards.clone(), it.oldest_named);
    if let Some(planned) = coming.find(|it| placement(it) != placement(directory)) {
        return Some(format!("version {} is not yet in force", planned.version));
    }
    let is_gone = |relay: RelayId| survey.is_gone(relay);
    // A handover to a relay that died before it could vote never ends. The next step takes another.
    let is_stuck = |shard: Shard| {
        let replicas = directory.replicas(shard);
        let mut reports = replicas.iter().filter_map(|it| survey.replica(*it, shard));
        awaited_successor(survey, shard).is_some_and(is_gone)
            // So does a shard that can go on only by a repair, once it lists others.
            || survey.is_stranded(shard) && replicas.iter().copied().any(is_gone)
            || reports.any(|report| {
                report.keeps_up()
                    && replicas
                        .iter()
                        .any(|it| is_gone(*it) && !report.voters.contains(it))
            })
    };
    let mut health = Health::of(survey);
    (health.relays).retain(|it| directory.relay(it.relay).is_some());
    let lacking = health
        .relays
        .iter()
        .map(|relay| relay.missing_pages)
        .fold(0, u64::saturating_add);
    if lacking > 0 {
        return Some(format!("{lacking} pages are still to be copied"));
    }
    for relay in health.relays.iter().filter(|it| !is_gone(it.relay)) {
        let (id, held) = (relay.relay, survey.answer(relay.relay).into_iter());
        if let Some(problem) = &relay.problem {
            let remedy = format!("; if it is gone for good, run `lantern fed retire-relay {id}`");
            let remedy = if survey.is_silent(id) { &remedy } else { "" };
            return Some(format!("relay {id}: {problem}{remedy}"));
        }
        let mut held = held.flat_map(|answer| &answer.report.shards);
        if let Some(left) =
            held.find(|it| !directory.replicas(it.shard).contains(&id) && !is_stuck(it.shard))
        {
            return Some(format!("relay {id} is handing over shard {}", left.shard));
        }
    }
    health
        .shards
        .iter()
        .filter(|it| !is_stuck(it.shard))
        .find_map(|shard| {
            let missing = shard.missing.iter().find(|relay| !is_gone(**relay));
            match (missing, shard.stopped) {
                (_, Some(why)) => Some(format!(
                    "shard {0}: {why}; if that lasts, run `lantern fed repair {0}`",
                    shard.shard
                )),
                (relay, None) => Some(format!("relay {} is joining shard {}", relay?, shard.shard)),
            }
        })
}

#[cfg(test)]
mod tests {
    use lantern_protocol::{Directories, Identity, Round};

    use super::*;

    #[test]
    fn a_rebalance_is_not_done_before_pages_let_it_close_a_replaced_relays_version() {
        let (mut survey, key) = (
            crate::health::tests::sound_with(4, 3),
            Identity::from_seed(&[9; 32]),
        );
        let mut first = Directory::clone(survey.in_force());
        (first.federation, first.shards[0][2]) = (key.public_key(), RelayId(3));
        let first = first.sign(&key).unwrap();
        let mut second = first.successor(Round(1));
        second.shards[0][2] = RelayId(2);
        second.relays.pop();
        let second = second.sign(&key).unwrap();
        survey.directories = Directories::from_versions([first, second.clone()].map(Ok)).unwrap();
        survey.answers.remove(&RelayId(3));
        let wait = Next::Wait("pages have yet to name version 2".into());
        for (named, expected) in [(1, wait), (2, Next::Step(1))] {
            for answer in survey.answers.values_mut().flatten() {
                answer.newest = (2, second.id());
                answer.report.shards[0].page_directory = Some(named);
            }
            assert_eq!(next(&survey, 10), expected);
        }
    }
}
