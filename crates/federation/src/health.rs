//! How near each shard is to stopping or to losing pages, and who cannot take part.

use std::collections::HashSet;

use lantern_feed::load;
use lantern_protocol::founding::placement;
use lantern_protocol::{Directory, RelayId, Round, Settings, Shard};
use serde::Serialize;

use crate::browsers::{self, WebHealth};
use crate::contact::{self, OrganizerHealth};
use crate::error::Error;
use crate::folder::Folder;
use crate::network::{Network, ReplicaReport};
use crate::survey::Survey;
use crate::sync;

/// 1 is for a mesh that needs attention, and 2 for a mistake in the arguments.
const EXIT_STOPPED: u8 = 3;
const EXIT_CANNOT_SEND: u8 = 4;
const NO_SUCCESSOR: &str = "its replicas have restarted, and wait for a successor that is down; start it, \
    or replace it with `lantern fed replace-relay`; failing that, and only if no disk was restored or damaged, \
    run `lantern fed retire-relay` and then `lantern fed rebalance`";
const NO_DISKS: &str = "most of its replicas have empty or copied disks, so saved pages may be lost; \
    run `lantern fed repair`";
const NO_VOTERS: &str = "it has no majority without relays that are leaving and do not answer; start \
    them, or if they are gone for good, give their places to others with `lantern fed replace-relay` or \
    `lantern fed rebalance`, and run `lantern fed repair --without ID`";
/// A shard has stopped once it has missed this many pages in a row, over at least this long. An
/// election costs less.
const STOPPED_PAGES: u64 = 5;
const STOPPED_MS: u64 = 10_000;
/// Replicas that lose power together end at most this many pages apart.
const LEVEL_PAGES: u64 = 4;

#[derive(Serialize)]
pub struct Health {
    /// Those of no one relay or shard.
    pub problems: Vec<String>,
    pub relays: Vec<RelayHealth>,
    pub shards: Vec<ShardHealth>,
    pub web: WebHealth,
    /// How many more relays, largest first, could be lost before the pace falls.
    pub spare_relays: Option<usize>,
    /// `None` without the federation's pass.
    pub organizers: Option<Vec<OrganizerHealth>>,
    /// How many organizers can send nothing. Without the pass, how many at least.
    pub cannot_send: usize,
    pub has_old_records: bool,
    /// The even number of replicas that a rebalance would give shards, if they have an odd one.
    pub safer_replicas: Option<u8>,
}

#[derive(Serialize)]
pub struct RelayHealth {
    pub relay: RelayId,
    pub answers: bool,
    pub release: Option<String>,
    /// With this machine, or else with another relay.
    pub last_contact_ms: Option<u64>,
    pub problem: Option<String>,
    /// The part of its uplink's room that its phones take at the full pace, or of its limit on subscriptions
    /// if that is more.
    pub fill: Option<f64>,
    /// It has no room for their subscriptions. As a `problem`, that would hold up the rebalance that relieves it.
    pub turns_phones_away: bool,
    /// The relays that it reaches only through another.
    pub detours: usize,
    /// Of all its shards together.
    pub missing_pages: u64,
    pub disk_free_bytes: Option<u64>,
    /// Until its disk is full. `None` also if retention stops the logs from growing first.
    pub disk_days: Option<u64>,
    /// What the relay tells its own volunteer.
    pub warnings: Vec<String>,
}

#[derive(Serialize)]
pub struct ShardHealth {
    pub shard: Shard,
    pub leader: Option<RelayId>,
    pub pages: u64,
    /// Replicas that are down, lack pages or do not yet vote.
    pub missing: Vec<RelayId>,
    /// How many more relays can fail before the shard stops. Negative if it has.
    pub margin: i32,
    /// Why it makes no pages.
    pub stopped: Option<&'static str>,
}

impl Health {
    pub fn of(survey: &Survey) -> Self {
        let mut relays = Vec::from_iter(survey.relays().iter().map(|relay| relay.id));
        relays.dedup();
        let shards = survey.in_force().settings.all_shards();
        let working = survey.in_force().working_relays();
        let loads = Vec::from_iter(working.filter_map(|it| survey.answer(it.id)?.report.load));
        Self {
            spare_relays: (!loads.is_empty()).then(|| load::spare_relays(&loads)),
            problems: Vec::new(),
            web: WebHealth::default(),
            organizers: None,
            cannot_send: 0,
            has_old_records: false,
            safer_replicas: Some(placement::wanted_replicas(survey.in_force()))
                .filter(|it| it.is_multiple_of(2) && survey.in_force().settings.replicas % 2 == 1),
            relays: Vec::from_iter(relays.into_iter().map(|relay| relay_health(survey, relay))),
            shards: Vec::from_iter(shards.map(|shard| shard_health(survey, shard))),
        }
    }

    /// Asks the relays, also about the folder's versions and the organizers.
    pub fn take(folder: &Folder, network: &dyn Network) -> Result<Self, Error> {
        let held = folder.directories()?;
        let survey = Survey::take(held.clone(), network);
        let mut health = Self::of(&survey);
        let stale = sync::staleness(&held, &survey.directories);
        health.problems.extend(stale.map(|stale| stale.to_string()));
        let (web, problems) = browsers::visit(&survey, network);
        health.web = web;
        health.problems.extend(problems);
        // The folder may be on a disk that cannot be written.
        _ = survey.reached().map(|it| folder.store_reached(&it));
        let are_rounds_held = health.shards.iter().any(|it| it.stopped.is_none());
        let ask = |pass| contact::organizers(&survey, network, &pass, are_rounds_held);
        health.organizers = folder.pass().and_then(ask);
        let directory = survey.in_force();
        health.has_old_records = directory.settings.has_old_records();
        health.cannot_send = match &health.organizers {
            Some(organizers) => organizers.iter().filter(|it| it.problem.is_some()).count(),
            None => {
                let linked = survey.answered().map(|it| it.report.agents).max();
                let linked = linked.filter(|_| !health.has_old_records);
                (directory.organizers.len()).saturating_sub(linked.unwrap_or(0))
            }
        };
        Ok(health)
    }

    /// As if every organizer could send.
    pub fn relays_exit_code(&self) -> u8 {
        let degraded = !self.problems.is_empty()
            || self.relays.iter().any(|relay| relay.problem.is_some())
            || self.relays.iter().any(|relay| relay.turns_phones_away)
            || self.shards.iter().any(|shard| !shard.missing.is_empty());
        match self.shards.iter().any(|shard| shard.stopped.is_some()) {
            true => EXIT_STOPPED,
            false => degraded.into(),
        }
    }

    pub fn exit_code(&self) -> u8 {
        match self.relays_exit_code() {
            0 if self.cannot_send > 0 => EXIT_CANNOT_SEND,
            code => code,
        }
    }
}

fn relay_health(survey: &Survey, relay: RelayId) -> RelayHealth {
    let report = survey.answer(relay).map(|answer| &answer.report);
    let replicas = report.iter().flat_map(|report| &report.shards);
    let missing_pages = replicas
        .map(|it| it.missing_pages)
        .fold(0, u64::saturating_add);
    let warnings = report.iter().flat_map(|report| &report.problems);
    let heard = contact::relay(survey, relay);
    let last_release = || Some(heard?.release?.to_string());
    RelayHealth {
        relay,
        answers: report.is_some(),
        release: report
            .map(|report| report.release.clone())
            .or_else(last_release),
        last_contact_ms: report
            .map(|_| survey.now_ms())
            .or(heard.map(|it| it.heard_ms)),
        problem: problem(survey, relay).or_else(|| {
            (missing_pages > 0)
                .then(|| format!("it lacks {missing_pages} pages, and is copying them"))
        }),
        fill: report.and_then(|it| {
            let subscribed = it.subscriptions.percent_full as f64 / 100.0;
            Some(it.load?.in_full().fill().max(subscribed))
        }),
        detours: report.map_or(0, |it| it.detours),
        turns_phones_away: report
            .is_some_and(|it| it.subscriptions.is_full || it.lacks_connections),
        missing_pages,
        disk_free_bytes: report.and_then(|it| it.disk_free_bytes),
        disk_days: report.and_then(|it| it.disk_days),
        warnings: Vec::from_iter(warnings.cloned()),
    }
}

fn problem(survey: &Survey, relay: RelayId) -> Option<String> {
    let answer = match survey.answers.get(&relay)? {
        Ok(answer) => answer,
        Err(error)
            if survey
                .in_force()
                .relay(relay)
                .is_some_and(|it| it.retiring || !it.joining) =>
        {
            return Some(error.to_string());
        }
        Err(error) => {
            return Some(format!("it is about to join, and must be started: {error}"));
        }
    };
    let (held, newest) = (answer.newest.0, survey.directories.latest().version);
    if let Some(replica) = answer
        .report
        .shards
        .iter()
        .find(|it| !it.dissenters.is_empty())
    {
        Some(format!(
            "in shard {}, relay {} has committed other pages than this one, so a replica has lied; \
             run `lantern fed repair`",
            replica.shard, replica.dissenters[0]
        ))
    } else if let Some(replica) = answer.report.shards.iter().find(|it| it.lost_pages > 0) {
        Some(format!(
            "its disk is old, and lacks {} published pages of shard {1}; unless its volunteer has the \
             newer disk, run `lantern fed repair {1}`",
            replica.lost_pages, replica.shard
        ))
    } else if let Some(replica) = (answer.report.shards.iter()).find(|it| it.forgotten.is_some()) {
        Some(format!(
            "an agent has shown it a saved page that shard {0} has lost, and phones that read that page \
             get no more alerts; run `lantern fed repair {0}`",
            replica.shard
        ))
    } else if let Some(shard) = answer.report.forked.first() {
        Some(format!(
            "it has seen two certified histories of shard {shard}, so a replica has lied; run \
             `lantern fed repair {shard}`"
        ))
    } else if !answer.agrees(&survey.directories) {
        Some(format!(
            "it holds another version {held} than the other relays; its volunteer must stop it and \
             replace its directories folder with theirs"
        ))
    } else if held < newest {
        Some(format!(
            "it lacks directory version {newest}; run `lantern fed publish`"
        ))
    } else {
        let why =
            "it answers here, but no other relay hears it; check its release and its mesh port";
        contact::is_cut_off(survey, relay).then(|| why.into())
    }
}

pub fn shard_health(survey: &Survey, shard: Shard) -> ShardHealth {
    let directory: &Directory = survey.in_force();
    let (replicas, majority) = (directory.replicas(shard), directory.settings.majority());
    let current = |relay: &RelayId| survey.replica(*relay, shard).filter(|it| it.keeps_up());
    let following: Vec<&ReplicaReport> = replicas.iter().filter_map(current).collect();

    let mut reports = replicas.iter().filter_map(|it| survey.replica(*it, shard));
    let stopped = if following.len() < majority
        && following
            .iter()
            .any(|it| goes_on_with_former_relays(survey, it))
    {
        None
    } else if following.len() < majority && reports.any(|it| it.awaits_repair) {
        Some(NO_DISKS)
    } else if awaited_successor(survey, shard).is_some() {
        Some(NO_SUCCESSOR)
    } else if following.len() < majority && survey.is_stranded(shard) {
        Some(NO_VOTERS)
    } else if following.len() < majority {
        Some("no majority of its replicas is current")
    } else if is_ahead(survey, shard, survey.round()) {
        Some(
            "its last pages are from the future; check the relays' clocks, and run `lantern fed repair`",
        )
    } else {
        has_stalled(survey, &following).then_some("it makes no pages; see its leader's log")
    };
    // Without a majority nobody can be current, and those that only wait for the rest are not to blame.
    let reports = replicas.iter().filter_map(|it| survey.replica(*it, shard));
    let newest = reports.map(|it| it.next_page).max().unwrap_or(0);
    let only_waits = |relay: RelayId, it: &ReplicaReport| {
        let is_level = it.is_sound() && newest - it.next_page <= LEVEL_PAGES;
        let lacks_majority = stopped.is_some() && following.len() < majority;
        lacks_majority && is_level && !contact::is_cut_off(survey, relay)
    };
    let is_whole = |relay: &RelayId| {
        survey.replica(*relay, shard).is_some_and(|it| {
            let is_swapping_in = !it.outgoing.is_empty() && !it.outgoing.contains(relay);
            let votes = it.voters.contains(relay) && !is_swapping_in;
            (it.keeps_up() || only_waits(*relay, it)) && votes && it.missing_pages == 0
        })
    };
    let missing = Vec::from_iter(replicas.iter().copied().filter(|relay| !is_whole(relay)));
    let margin = (replicas.len() - missing.len()) as i32 - majority as i32;
    ShardHealth {
        shard,
        leader: following.iter().find_map(|replica| replica.leader),
        pages: (following.iter().map(|it| it.next_page).max()).unwrap_or(newest),
        missing,
        margin: stopped.map_or(margin.max(0), |_| margin.min(-1)),
        stopped,
    }
}

/// A silent replica without a vote, if two of three voters have restarted. For all that they can show,
/// their disks are from before a swap that gave it the log. So they wait while the shard lists it.
///
/// `None` beside a disk that looks lost: a step would not end that wait, and might list only that replica.
pub(crate) fn awaited_successor(survey: &Survey, shard: Shard) -> Option<RelayId> {
    let report = |relay: &RelayId| survey.replica(*relay, shard);
    let reports = Vec::from_iter(survey.answers.keys().filter_map(report));
    let voters = (reports.iter()).flat_map(|it| it.voters.iter().chain(&it.outgoing));
    let voters: HashSet<RelayId> = voters.copied().collect();
    let restarted = voters.iter().filter_map(report).filter(|it| !it.is_sound());
    let newest = reports.iter().map(|it| it.next_page).max()?;
    let is_level =
        |it: &ReplicaReport| !it.voters.is_empty() && newest - it.next_page <= LEVEL_PAGES;
    let waits = voters.len() == 3
        && restarted.clone().all(is_level)
        && restarted.count() >= 2
        && !voters.iter().any(|it| survey.is_silent(*it));
    let mut listed = survey.in_force().replicas(shard).iter().copied();
    listed.find(|it| waits && survey.is_silent(*it) && !voters.contains(it))
}

/// Whether a majority of the replicas has a round from so long after `now` that it stops the shard.
pub(crate) fn is_ahead(survey: &Survey, shard: Shard, now: Round) -> bool {
    let (directory, settings) = (survey.in_force(), &survey.in_force().settings);
    let latest = settings.round_at(settings.round_start_ms(now) + allowed_ms(settings));
    let reports = directory
        .replicas(shard)
        .iter()
        .filter_map(|it| survey.replica(*it, shard));
    reports.filter(|it| it.last_round > Some(latest)).count() >= settings.majority()
}

fn allowed_ms(settings: &Settings) -> u64 {
    STOPPED_MS.max(STOPPED_PAGES * settings.page_gap_ms())
}

/// Whether no majority of `following`, which is one itself, has seen a round lately.
fn has_stalled(survey: &Survey, following: &[&ReplicaReport]) -> bool {
    let fresh = following.iter().filter(|it| is_fresh(survey, it));
    fresh.count() < survey.in_force().settings.majority()
}

/// Whether the shard has had a round lately, and has not lost most of its voters since.
pub(crate) fn goes_on(survey: &Survey, shard: Shard) -> bool {
    let mut reports = (survey.answers.keys()).filter_map(|it| survey.replica(*it, shard));
    reports.any(|it| {
        let silent = it.voters.iter().filter(|it| survey.is_silent(**it));
        is_fresh(survey, it) && 2 * silent.count() < it.voters.len()
    })
}

fn is_fresh(survey: &Survey, replica: &ReplicaReport) -> bool {
    let settings = &survey.in_force().settings;
    let allowed_ms = allowed_ms(settings);
    let oldest = settings.round_at(survey.began_ms().saturating_sub(allowed_ms));
    // A round from the future, made while clocks were ahead, blocks all before it.
    let lately = oldest..=settings.round_at(survey.now_ms() + allowed_ms);
    replica.last_round.is_some_and(|it| lately.contains(&it))
}

/// Whether a current replica's new pages are signed by an earlier list, as while a newcomer is late.
fn goes_on_with_former_relays(survey: &Survey, replica: &ReplicaReport) -> bool {
    let (in_force, shard) = (survey.in_force(), replica.shard);
    let named = (replica.page_directory).and_then(|it| survey.directories.version(it));
    is_fresh(survey, replica)
        && named.is_some_and(|it| {
            it.replicas(shard) != in_force.replicas(shard) && it.differs_only_in_relays(in_force)
        })
}

#[cfg(test)]
pub(crate) mod tests {
    use lantern_local_federation::founding;
    use lantern_protocol::Directories;
    use lantern_protocol::clock::now_ms;
    use serde_json::json;

    use super::*;
    use crate::network::Unheard;
    use crate::survey::Answer;

    /// What sound relays would answer. Relays 0 to 2 hold the one shard.
    fn sound(relays: u16) -> Survey {
        sound_with(relays, 3)
    }

    pub(crate) fn sound_with(relays: u16, replicas: u8) -> Survey {
        let voters = Vec::from_iter((0..replicas.into()).map(RelayId));
        let addresses = Vec::from_iter((0..relays).map(|n| (format!("r{n}:1"), format!("r{n}:2"))));
        let settings = Settings {
            shards: 1,
            replicas,
            ..Settings::sized_for(relays, 1000)
        };
        let local = founding::local(settings, &addresses, &[2], &mut rand::rng()).unwrap();
        let mut first = Directory::clone(&local.directory);
        first.shards = vec![voters.clone()];
        let first = first.sign(&local.federation).unwrap();
        let mut survey = Survey::offline(Directories::new(first.clone()).unwrap(), now_ms());
        for relay in 0..relays {
            let replica = json!({
                "shard": 0, "current": true, "next_page": 9, "voters": voters, "missing_pages": 0,
                "last_round": first.settings.round_at(now_ms()),
            });
            let shards = Vec::from_iter((relay < replicas.into()).then_some(replica));
            let heard = json!({"heard_ms": now_ms(), "release": [0, 8, 0]});
            let peers = Vec::from_iter((0..relays).map(|it| (it, &heard)));
            let report = json!({"release": "", "peers": peers, "clock_ms": 0, "shards": shards, "problems": []});
            let answer = Answer {
                report: serde_json::from_value(report).unwrap(),
                ahead_ms: 0,
                newest: (1, first.id()),
            };
            survey.answers.insert(RelayId(relay), Ok(answer));
        }
        survey
    }

    fn replica(survey: &mut Survey, relay: u16) -> &mut ReplicaReport {
        let answer = survey.answers.get_mut(&RelayId(relay)).unwrap();
        &mut answer.as_mut().unwrap().report.shards[0]
    }

    fn verdict(survey: &Survey) -> (u8, i32) {
        let health = Health::of(survey);
        (health.exit_code(), health.shards[0].margin)
    }

    #[test]
    fn a_replica_that_lacks_old_pages_is_no_margin() {
        let mut survey = sound(6);
        assert_eq!(verdict(&survey), (0, 1));
        replica(&mut survey, 1).missing_pages = 800;
        assert_eq!(verdict(&survey), (1, 0));
        let problem = Health::of(&survey).relays.remove(1).problem;
        assert!(problem.unwrap().contains("lacks 800 pages"));
    }

    #[test]
    fn a_full_relay_shows_in_the_exit_code_and_holds_up_no_rebalance() {
        let mut survey = sound(6);
        let answer = survey.answers.get_mut(&RelayId(0)).unwrap();
        let report = &mut answer.as_mut().unwrap().report;
        let full = json!({"percent_full": 75, "is_full": true});
        report.subscriptions = serde_json::from_value(full).unwrap();
        report.load = Some(Default::default());
        assert_eq!(verdict(&survey), (1, 1));
        let relay = Health::of(&survey).relays.remove(0);
        assert_eq!((relay.fill, relay.problem), (Some(0.75), None));
    }

    #[test]
    fn relays_that_hold_no_shard_do_not_count_towards_the_margin() {
        let mut survey = sound(5);
        (survey.answers).extend([3, 4].map(|it| (RelayId(it), Err(Unheard("down".into())))));
        assert_eq!(verdict(&survey), (1, 1));
    }

    #[test]
    fn replicas_that_only_wait_for_a_majority_are_not_missing() {
        let mut survey = sound_with(8, 6);
        for relay in 0..3 {
            let report = json!({
                "shard": 0, "current": false, "next_page": 9, "voters": [0, 1, 2, 3, 4, 5],
                "missing_pages": 0,
            });
            *replica(&mut survey, relay) = serde_json::from_value(report).unwrap();
            (survey.answers).insert(RelayId(relay + 3), Err(Unheard("down".into())));
        }
        let missing = |survey: &Survey| shard_health(survey, Shard(0)).missing;
        assert_eq!(missing(&survey), [3, 4, 5].map(RelayId));
        assert_eq!(verdict(&survey), (3, -1));
        assert_eq!(shard_health(&survey, Shard(0)).pages, 9);
        replica(&mut survey, 1).next_page = 2;
        assert_eq!(missing(&survey), [1, 3, 4, 5].map(RelayId));
    }

    #[test]
    fn a_shard_whose_replicas_are_all_well_but_make_no_pages_has_stopped() {
        let mut survey = sound(6);
        for relay in 0..2 {
            let last = &mut replica(&mut survey, relay).last_round;
            *last = last.map(|round| Round(round.0 - 10));
        }
        assert_eq!(verdict(&survey), (3, -1));
    }

    #[test]
    fn a_shard_whose_last_round_is_in_the_future_has_stopped() {
        let mut survey = sound(6);
        for relay in 0..3 {
            let last = &mut replica(&mut survey, relay).last_round;
            *last = last.map(|round| Round(round.0 + 1800));
        }
        assert_eq!(verdict(&survey), (3, -1));
    }

    #[test]
    fn a_step_ends_the_wait_for_a_successor_only_after_mere_reboots() {
        let awaited = |role: &str, next_page: u64, voters: &[u16]| {
            let mut survey = sound_with(5, 5);
            let down = Err(Unheard("down".into()));
            survey.answers.insert(RelayId(4), down);
            let old: &[u16] = &[0, 1, 2];
            let others = ["recovering", "follower", "learner"].map(|role| (role, 9, old));
            let all = [(role, next_page, voters)].into_iter().chain(others);
            for (relay, (role, next_page, voters)) in (0..).zip(all) {
                let report = json!({
                    "shard": 0, "current": false, "role": role, "next_page": next_page, "voters": voters,
                    "missing_pages": 0,
                });
                *replica(&mut survey, relay) = serde_json::from_value(report).unwrap();
            }
            awaited_successor(&survey, Shard(0))
        };
        assert_eq!(awaited("recovering", 8, &[0, 1, 2]), Some(RelayId(4)));
        assert_eq!(awaited("follower", 9, &[0, 1, 2]), None);
        assert_eq!(awaited("recovering", 9, &[]), None);
        assert_eq!(awaited("recovering", 2, &[0, 1, 2]), None);
        assert_eq!(awaited("recovering", 9, &[0, 1, 2, 3, 4]), None);
    }

    #[test]
    fn a_follower_that_has_seen_a_fork_is_a_problem() {
        let mut survey = sound(6);
        let follower = survey.answers.get_mut(&RelayId(5)).unwrap();
        follower.as_mut().unwrap().report.forked = vec![Shard(0)];
        assert!(problem(&survey, RelayId(5)).unwrap().contains("repair 0"));
        assert_eq!(verdict(&survey).0, 1);
    }

    #[test]
    fn a_replica_that_names_a_dissenter_is_a_problem() {
        let mut survey = sound(6);
        replica(&mut survey, 0).dissenters = vec![RelayId(2)];
        assert!(
            problem(&survey, RelayId(0))
                .unwrap()
                .starts_with("in shard 0, relay 2 ")
        );
        assert_eq!(verdict(&survey).0, 1);
    }

    #[test]
    #[should_panic(expected = "open bug: status-ignores-relays-problems")]
    fn a_relay_that_says_that_its_disk_is_full_is_not_well() {
        let mut survey = sound(6);
        let report = &mut survey
            .answers
            .get_mut(&RelayId(0))
            .unwrap()
            .as_mut()
            .unwrap()
            .report;
        (report.disk_days, report.problems) = (Some(0), vec!["the disk is full today".into()]);
        assert!(
            verdict(&survey).0 != 0,
            "open bug: status-ignores-relays-problems"
        );
    }
}
