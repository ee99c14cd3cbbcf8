//! A relay's account of itself. It is public, so that the administrator can see each shard's margin.
//!
//! Organizers' contacts are the exception: they go only to the holder of the federation's [`Pass`].

use std::sync::{Arc, OnceLock, Weak};

use lantern_feed::Load;
use lantern_link::WebCertificate;
use lantern_protocol::clock::now_ms;
use lantern_protocol::{LastContact, Pass, PublicKey, RelayId, Round, Settings, Shard};
use lantern_serve::{Server, SubscriptionCounts};
use prometheus_client::metrics::gauge::Gauge;
use serde::{Deserialize, Serialize};

use super::browsers::{self, Visits};
use super::vitals::{LogSizes, Vitals};
use crate::Home;
use crate::budget::SavedSums;
use crate::contacts::Contacts;
use crate::following::Following;
use crate::peers::Peers;
use crate::shards::{Held, Shards};
use crate::versions::Versions;

const FULL: &str = "it turns phones away, having no room for their subscriptions; raise \
    `--max-subscriptions`, `--max-share-mib`, `--max-question-mib` or `--uplink-mbit` as far as this \
    machine allows, or else tell the administrator";
const NO_CONNECTIONS: &str = "it turns phones away, having no connections left for them; raise \
    `--max-phones` or the limit on open files, or else tell the administrator";

/// A shard has stopped once it has missed so many pages, over longer than two changes of leader take.
const STOPPED_PAGES: u64 = 10;
const STOPPED_MS: u64 = 60_000;

/// What a status is read from.
pub(crate) struct Monitor {
    pub me: RelayId,
    pub home: Home,
    pub versions: Versions,
    pub peers: Peers,
    pub shards: Shards,
    pub sums: SavedSums,
    pub following: Following,
    /// Set once the server, which reads this status, has started.
    pub server: OnceLock<Weak<Server>>,
    pub contacts: Contacts,
    pub agents: Gauge,
    pub log_sizes: LogSizes,
    pub web_certificate: Option<Arc<WebCertificate>>,
    pub has_web_via: bool,
    /// Set once the server has started, since a visit is to that.
    pub visits: OnceLock<Visits>,
}

impl Monitor {
    /// The contact of each organizer's key that has had one. None if the pass is another key's.
    pub fn organizers(&self, pass: &Pass) -> Option<Vec<(PublicKey, LastContact)>> {
        let directories = self.versions.get();
        let federation = directories.latest().keys().signing;
        let organizers = directories.at_time(now_ms()).organizers.iter();
        let known = organizers
            .filter_map(|it| Some((it.card.signing, self.contacts.get(&it.card.signing)?)));
        pass.is_from(&federation).then(|| known.collect())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub relay: RelayId,
    pub release: String,
    pub clock_ms: u64,
    /// The newest version held, which may not be in force yet.
    pub directory: u32,
    pub agents: u64,
    /// The other relays that this one has ever heard from.
    pub peers: Vec<(RelayId, LastContact)>,
    /// The relays that it reaches only through another.
    pub detours: usize,
    /// Under a budget, the recent sums that set the pace, by the round that starts their period.
    pub noisy_sums: Vec<(Round, i64)>,
    #[serde(flatten)]
    pub vitals: Vitals,
    pub shards: Vec<ShardStatus>,
    /// The other shards of which it has the newest pages.
    pub shards_followed: usize,
    /// Those of them of which it has seen two certified histories.
    pub forked: Vec<Shard>,
    pub load: Load,
    pub subscriptions: SubscriptionCounts,
    pub lacks_connections: bool,
    /// Its web address does not lead to it from its own machine, so it visits that by another way.
    #[serde(default)]
    pub has_web_via: bool,
    /// What is wrong and what to do about it. Empty when the relay is healthy.
    pub problems: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardStatus {
    pub shard: Shard,
    #[serde(flatten)]
    pub replica: lantern_replica::Status,
}

impl Status {
    pub(crate) fn of(monitor: &Monitor) -> Self {
        let directories = monitor.versions.get();
        let in_force = directories.at_time(now_ms());
        let held = monitor.shards.all();
        let vitals = Vitals::measure(
            &monitor.home,
            &directories,
            monitor.me,
            monitor.peers.clock_offsets_ms(in_force),
            &monitor.log_sizes,
        );

        let failed = vitals
            .findings(in_force)
            .into_iter()
            .filter(|found| !found.ok);
        let mut problems: Vec<String> = failed.map(|found| found.detail).collect();
        let mut coming = directories.current_and_coming(now_ms());
        if coming.all(|directory| directory.relay(monitor.me).is_none()) {
            problems.push("the directory no longer lists this relay".into());
        }
        if in_force.settings.has_old_records() {
            problems.push(lantern_protocol::old::UPGRADE_STEP.into());
        }
        let unstarted = in_force
            .shards_held_by(monitor.me)
            .filter(|shard| !held.contains_key(shard));
        problems.extend(unstarted.map(|shard| format!("shard {shard}: starting")));
        for (shard, held) in &held {
            let is_listed = in_force.replicas(*shard).contains(&monitor.me);
            let found = shard_problems(held, is_listed, &in_force.settings).into_iter();
            problems.extend(found.map(|problem| format!("shard {shard}: {problem}")));
        }

        problems.extend(monitor.following.forked().iter().map(|shard| {
            format!("shard {shard}: two histories have been certified, so a replica has lied; tell the administrator")
        }));

        let server = monitor.server.get().and_then(Weak::upgrade);
        let lacks_connections = server.as_ref().is_some_and(|it| it.lacks_connections());
        problems.extend(lacks_connections.then(|| NO_CONNECTIONS.into()));
        let (load, subscriptions) = server
            .map(|it| (it.load(), it.subscriptions()))
            .unwrap_or_default();
        problems.extend(uplink_problem(&load));
        let web = (monitor.web_certificate.iter()).flat_map(|it| browsers::problems(it, now_ms()));
        problems.extend(web.chain(monitor.visits.get().and_then(Visits::problem)));
        problems.extend(subscriptions.is_full.then(|| FULL.into()));
        let shards = held.iter().map(|(shard, held)| ShardStatus {
            shard: *shard,
            replica: held.replica.status(),
        });
        let peers = (in_force.relays.iter())
            .filter_map(|it| Some((it.id, monitor.contacts.get(&it.card.signing)?)));
        Self {
            relay: monitor.me,
            release: env!("CARGO_PKG_VERSION").into(),
            clock_ms: now_ms(),
            directory: directories.latest().version,
            agents: monitor.agents.get() as u64,
            peers: peers.collect(),
            detours: monitor.peers.by_detour(),
            noisy_sums: monitor.sums.get().iter().collect(),
            vitals,
            shards: shards.collect(),
            shards_followed: monitor.following.current_shards(),
            forked: monitor.following.forked(),
            load,
            subscriptions,
            lacks_connections,
            has_web_via: monitor.has_web_via,
            problems,
        }
    }
}

/// Phones that fill the rest of the link are no problem of this relay's: they move, or the pace falls.
fn uplink_problem(load: &Load) -> Option<String> {
    let (mesh, uplink) = (
        f64::from(load.mesh_kbit) / 1e3,
        f64::from(load.uplink_kbit?) / 1e3,
    );
    (mesh >= 0.95 * uplink).then(|| {
        format!("the mesh takes {mesh:.1} of this uplink's {uplink:.1} Mbit/s, so phones get almost nothing; get a faster link, or correct `--uplink-mbit`")
    })
}

/// A shard that the relay is yet to take on, or is handing over, is not expected to be whole.
fn shard_problems(held: &Held, is_listed: bool, settings: &Settings) -> Vec<String> {
    let status = held.replica.status();
    let mut problems = Vec::new();
    let stuck = status
        .refusal
        .filter(|it| *it == lantern_replica::Refusal::Stuck);
    problems.extend(stuck.map(|it| it.to_string()));
    if is_listed {
        problems.extend(
            held.problem()
                .filter(|_| stuck.is_none())
                .map(|it| it.to_string()),
        );
        let last = status.last_round.filter(|_| problems.is_empty());
        problems.extend(
            last.and_then(|it| stall(it, settings, now_ms()))
                .map(String::from),
        );
        if let missing @ 1.. = status.missing_pages {
            problems.push(format!(
                "{missing} pages are missing here, and are being fetched from the other replicas"
            ));
        }
    }
    if status.lost_pages > 0 {
        problems.push(format!(
            "this disk is old: it lacks {} pages that were published, and no other relay keeps them all; \
             put the newer disk back, or else tell the administrator to repair the shard",
            status.lost_pages
        ));
    }
    if status.awaits_repair {
        problems.push("most of its replicas have lost their disks; tell the administrator to repair the shard".into());
    }
    problems.extend(status.forgotten.map(|it| {
        format!(
            "its replicas have gone on without saved page {}; tell the administrator to repair the shard",
            it.page
        )
    }));
    problems.extend(status.dissenters.iter().map(|relay| {
        format!(
            "relay {relay} has committed other pages, so a replica has lied; tell the administrator"
        )
    }));
    problems
}

/// A replica can be current in a shard that makes no pages.
fn stall(last: Round, settings: &Settings, now_ms: u64) -> Option<&'static str> {
    let last_ms = settings.round_start_ms(last);
    let allowed_ms = STOPPED_MS.max(STOPPED_PAGES * settings.page_gap_ms());
    (last_ms.abs_diff(now_ms) > allowed_ms).then_some(match last_ms > now_ms {
        true => "its last page is from the future; if this clock is right, tell the administrator",
        false => "it has stopped making pages; tell the administrator",
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_uplink_that_the_mesh_alone_fills_is_a_problem() {
        let load = |uplink_kbit| Load {
            uplink_kbit,
            mesh_kbit: 860,
            phones_kbit: 5_000,
            ..Load::default()
        };
        let problem = uplink_problem(&load(Some(500))).unwrap();
        assert!(problem.starts_with("the mesh takes 0.9 of this uplink's 0.5 Mbit/s"));
        assert_eq!(uplink_problem(&load(Some(1_000))), None);
        assert_eq!(uplink_problem(&load(None)), None);
    }
}
