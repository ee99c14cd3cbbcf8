//! Joins the parts' records, writes the result, and has the judge read it back.

mod costs;
mod deliveries;
mod files;
mod logs;
mod recovery;
mod summary;
#[cfg(test)]
mod tests;
mod waits;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Result, ensure};
use lantern_judge::replay::{self, Facts};
use lantern_judge::{Rule, Run};
use lantern_phone::{Choice, Reads};

use super::meter::Load;
use super::record::{PageRow, Received, Record, Seen, Sent, add_counts};
use super::{Part, Stage};
use costs::{AgentTraffic, Cost, Uplink};
use deliveries::{Deliveries, Outcome};
use lantern_workload::{Absences, Id};
use logs::Logs;
use recovery::Recovery;
use summary::Counts;
pub use summary::Summary;
use waits::{
    Waits, is_lone, lone_by_columns, saved_online_to_shown, saved_to_shown, small_organizers, waits,
};

/// Every part's record of one run.
struct Evidence<'a> {
    stage: &'a Stage,
    start_unix_ms: u64,
    sent: Vec<Sent>,
    received: Vec<Received>,
    relays: &'a [Load],
}

/// Writes a result into `out`. `relays` is empty if nobody measured them.
pub fn merge(stage: &Stage, records: Vec<Record>, relays: &[Load], out: &Path) -> Result<Summary> {
    let evidence = Evidence::gather(stage, records, relays)?;
    let (workload, received) = (&stage.workload, &evidence.received);
    let mut deliveries = Deliveries::new(workload, &evidence.sent, received)?;
    let absences = Absences::of(workload);
    if let Some(tick) = stage.shared.tick() {
        deliveries.delay_as_dozing(received, tick.as_millis() as u64);
    }
    let mut pages: Vec<&PageRow> = received.iter().flat_map(|part| &part.pages).collect();
    pages.sort_unstable();
    files::write(out, "deliveries.csv", |out| {
        files::deliveries(out, workload, &deliveries)
    })?;
    files::write(out, "pages.csv", |out| files::pages(out, &pages))?;
    files::write(out, "timeline.csv", |out| {
        files::timeline(out, workload, &deliveries, received)
    })?;
    let verdict = replay::judge(workload, out, evidence.facts())?;
    let summary = evidence.summarize(&deliveries, &absences, &pages, verdict);
    files::write(out, "summary.json", |out| {
        Ok(serde_json::to_writer_pretty(out, &summary)?)
    })?;
    Ok(summary)
}

impl<'a> Evidence<'a> {
    fn gather(stage: &'a Stage, records: Vec<Record>, relays: &'a [Load]) -> Result<Self> {
        let mut evidence = Self {
            stage,
            start_unix_ms: records.first().map_or(0, |record| record.start_unix_ms),
            sent: Vec::new(),
            received: Vec::new(),
            relays,
        };
        let (mut organizer_parts, mut phone_parts) = (Vec::new(), Vec::new());
        for record in records {
            let same_run = record.start_unix_ms == evidence.start_unix_ms;
            ensure!(same_run, "the records have different start times");
            match record.seen {
                Seen::Organizers(sent) => {
                    organizer_parts.push(record.part);
                    evidence.sent.push(sent);
                }
                Seen::Phones(received) => {
                    phone_parts.push(record.part);
                    evidence.received.push(received);
                }
            }
        }
        for (role, mut parts) in [("organizers", organizer_parts), ("phones", phone_parts)] {
            parts.sort_unstable();
            let whole = !parts.is_empty() && parts.iter().copied().eq(Part::all(parts.len()));
            let parts: Vec<_> = parts.iter().map(Part::to_string).collect();
            ensure!(
                whole,
                "every part of the {role} needs one record; found {parts:?}"
            );
        }
        Ok(evidence)
    }

    fn facts(&self) -> Facts {
        let directory = self.stage.directory();
        let settings = &directory.settings;
        let replicas = |shard| {
            let relays = directory.replicas(shard).iter().map(|relay| relay.0.into());
            (settings.buckets_of(shard)).map(move |_| relays.clone().collect())
        };
        let members = self.received.iter().flat_map(|part| &part.members);
        let dozes = |id: &Id| matches!(self.stage.shared.reads_of(*id), Reads::Doze { .. });
        let live = members.clone().filter(|it| it.live).map(|it| it.id);
        let dozing = BTreeSet::from_iter(live.filter(dozes));
        Facts {
            dozing_members: Some(dozing).filter(|_| self.stage.shared.reads == super::Reads::Mixed),
            epsilon: (settings.budget).map_or(0.0, |budget| f64::from(budget.epsilon_milli) / 1e3),
            replicas: Some(settings.all_shards().flat_map(replicas).collect()),
            live_phones: Some(members.filter(|member| member.live).count()),
            alarms: (self.received.iter().flat_map(|part| part.alarms.clone())).collect(),
            past_pages: self.stage.past_pages(),
            phone_sleep_ms: self.stage.shared.sleep().as_millis() as u64,
        }
    }

    fn summarize(
        &self,
        deliveries: &Deliveries,
        absences: &Absences,
        pages: &[&PageRow],
        verdict: Run,
    ) -> Summary {
        let (workload, directory) = (&self.stage.workload, self.stage.directory());
        let settings = &directory.settings;
        let phone_loads = self.received.iter().map(|part| part.load);
        let duration_ms = phone_loads
            .clone()
            .map(|load| load.wall_ms)
            .max()
            .unwrap_or(0);
        let run_unix_ms = self.start_unix_ms..self.start_unix_ms.saturating_add(duration_ms);
        let logs = Logs::new(directory, pages, run_unix_ms);
        let members = self.received.iter().flat_map(|part| &part.members);
        let facts = self.facts();
        let live_phones = facts.live_phones.unwrap_or_default();
        let per_phone_s = |bytes: fn(&Received) -> u64| {
            let rate = |part| bytes(part) as f64 * 1000.0 / part.load.wall_ms.max(1) as f64;
            self.received.iter().map(rate).sum::<f64>() / live_phones.max(1) as f64
        };
        let agent_loads: Vec<Load> = self.sent.iter().map(|part| part.load).collect();
        let lanes = directory.organizers.iter().map(|entry| entry.lanes);
        let small = small_organizers(workload);
        let refusals = deliveries.refusals.iter();
        let shared = &self.stage.shared;
        let way_of = |member| match (shared.reads_of(member), shared.choice_of(member)) {
            (Reads::Poll, _) => "poll",
            (Reads::Doze { .. }, _) => "doze",
            (_, Choice::LightReads) => "light",
            (_, Choice::EncryptedReads) => "encrypted",
            _ => "stream",
        };
        let ways = BTreeSet::from_iter(members.clone().map(|it| way_of(it.id)));
        let usual_phone_ms = (self.received.iter()).map(|it| it.usual_phones * it.load.wall_ms);
        let usual_bytes: u64 = self.received.iter().map(|it| it.usual_wire_bytes).sum();
        // Each bucket has one more phone, which times its pages.
        let all_phones = live_phones + usize::from(settings.buckets);
        let live = members.clone().filter(|it| it.live).map(|it| it.id);
        let cost = |organizers| {
            shared
                .choice_of(0)
                .bytes_a_day(directory, organizers)
                .unwrap_or(1) as usize
        };
        let average_phones =
            costs::as_average_members(workload, live, settings.buckets.into(), cost);
        // Each reads every page of her bucket whole.
        let followers = BTreeSet::from_iter(workload.follows.iter().map(|it| it.0)).len();
        let followers_bytes_per_s =
            followers as f64 * lantern_protocol::costs::whole_bytes_a_day(settings) / 86_400.0;
        let agent_traffic = |&(id, [offer_bytes_per_s, receipt_bytes_per_s]): &(Id, [f64; 2])| {
            let traffic = AgentTraffic {
                members: workload.roster(id).len(),
                offer_bytes_per_s,
                receipt_bytes_per_s,
            };
            (id.to_string(), traffic)
        };
        let rates = self.sent.iter().flat_map(|part| &part.bytes_per_s);
        let has_fixed_sizes = workload.faults.is_empty() && settings.budget.is_none();
        let resized = self.sent.iter().filter(|_| has_fixed_sizes);
        Summary {
            past_pages: facts.past_pages,
            recovery: Recovery::of(
                (self.stage, facts.replicas.as_deref().unwrap_or_default()),
                (self.start_unix_ms, &self.received, self.relays),
                deliveries,
                absences,
            ),
            live_phones,
            swept_members: members.count() - live_phones,
            phone_wire_bytes_per_s: per_phone_s(|part| part.wire_bytes.iter().sum()),
            phone_received_bytes_per_s: per_phone_s(|part| part.received_bytes),
            usual_phone_wire_bytes_per_s: usual_bytes as f64 * 1000.0
                / usual_phone_ms.sum::<u64>().max(1) as f64,
            partner_bytes_per_s: costs::partner_bytes_per_s(self.relays, all_phones),
            phone_dials: self.received.iter().flat_map(|part| &part.dials).sum(),
            radio_wake_ups_per_day: 86_400.0 * per_phone_s(|part| part.radio_wake_ups),
            pace: settings.pace,
            pace_for: self.stage.shared.pace_for,
            epsilon: facts.epsilon,
            phone_sleep_ms: facts.phone_sleep_ms,
            dozing_members: facts.dozing_members,
            warm_up_ms: (self.sent.iter())
                .try_fold(0, |most, part| Some(part.warm_up_ms?.max(most))),
            reads: self.stage.shared.reads,
            seed: self.stage.shared.seed,
            start_unix_ms: self.start_unix_ms,
            duration_ms,
            counts: count(deliveries, &verdict),
            broken: broken(verdict),
            refusals: refusals
                .map(|(why, count)| (why.to_string(), *count))
                .collect(),
            alarms: facts.alarms,
            wait_all: waits((workload, absences), deliveries, |_| true),
            wait_live: waits((workload, absences), deliveries, |row| row.live),
            wait_surge_live: waits((workload, absences), deliveries, |row| {
                row.live && !is_lone(workload, row)
            }),
            wait_lone_live_by_columns: lone_by_columns((workload, absences), deliveries, settings),
            wait_lone_live: waits((workload, absences), deliveries, |row| {
                row.live && is_lone(workload, row)
            }),
            wait_urgent: waits((workload, absences), deliveries, |row| {
                row.send.is_some_and(|it| workload.sends[it].urgent) && !is_lone(workload, row)
            }),
            wait_small_organizers: waits((workload, absences), deliveries, |row| {
                let by = |send: usize| small.contains(&workload.sends[send].organizer);
                row.send.is_some_and(by) && !is_lone(workload, row)
            }),
            wait_saved: Waits::new(deliveries.offered.iter().map(|row| {
                Some(
                    row.saved_ms?
                        .saturating_sub(workload.sends[row.send?].at_ms),
                )
            })),
            saved_to_shown: saved_to_shown(deliveries, absences),
            saved_online_to_shown: saved_online_to_shown(deliveries, absences, |_| true),
            saved_online_to_shown_by_reads: BTreeMap::from_iter(ways.into_iter().map(|way| {
                let waits = saved_online_to_shown(deliveries, absences, |id| way_of(id) == way);
                (way, waits)
            })),
            rounds: logs.rounds,
            lost_rounds: logs.lost_rounds,
            unread_relays: logs.unread_relays,
            relay: (!self.relays.is_empty()).then(|| Cost::new(self.relays, self.relays.len())),
            agent: Cost::new(&agent_loads, directory.organizers.len()),
            agent_cores: agent_loads.iter().map(Load::cores).sum(),
            relay_mesh_mbit_per_s: Uplink::new(self.relays, |it| it.mesh),
            relay_mbit_per_s: Uplink::new(self.relays, |it| it.all),
            relay_full_share_mbit_per_s: costs::full_share_mbit_per_s(
                self.relays,
                average_phones,
                followers_bytes_per_s,
            ),
            relay_page_bytes_per_s: logs.held_bytes as f64 * 1000.0
                / (duration_ms.max(1) * directory.relays.len() as u64) as f64,
            agent_traffic: rates.map(agent_traffic).collect(),
            phone_memory_bytes: (phone_loads.clone().map(|load| load.peak_memory_bytes)).sum(),
            phone_cores: phone_loads.map(|load| load.cores()).sum(),
            page_bytes: logs.page_bytes,
            offer_bytes: add_up(self.sent.iter().map(|part| &part.offer_bytes)),
            offers_resized: resized.map(|part| part.offers_resized).sum(),
            receipt_bytes: add_up(self.sent.iter().map(|part| &part.receipt_bytes)),
            settings: settings.clone(),
            lanes: (workload.rosters.keys().map(|id| id.to_string()).zip(lanes)).collect(),
            replicas: facts.replicas.unwrap_or_default(),
        }
    }
}

fn count(deliveries: &Deliveries, verdict: &Run) -> Counts {
    let rows =
        |outcome| (deliveries.offered.iter()).filter(move |row| row.outcome == Some(outcome));
    let violations = |rule| verdict.violations(rule) as usize;
    let unshown = rows(Outcome::Saved).filter(|row| row.shown.is_none());
    Counts {
        notifications: deliveries.offered.len(),
        saved: rows(Outcome::Saved).count(),
        refused: rows(Outcome::Refused).count(),
        pending: rows(Outcome::Pending).count(),
        late: violations(Rule::Timely),
        out_of_reach: unshown.count() - violations(Rule::Shown),
        missing: violations(Rule::Shown),
        doubled: violations(Rule::Once),
        wrong_text: violations(Rule::Genuine),
        unasked: violations(Rule::Asked) + violations(Rule::Refused),
        conflicting_pages: violations(Rule::Agreed) + violations(Rule::Unbroken),
    }
}

/// Each rule for which `lantern check --replay` fails this result.
fn broken(verdict: Run) -> Vec<String> {
    let failed = verdict.findings.iter().filter(|one| one.violations > 0);
    let failed = failed.map(|one| format!("{} ({} of {})", one.rule, one.violations, one.cases));
    let unseen = (verdict.unseen.iter()).map(|one| format!("{} (no cases)", one.rule));
    failed.chain(unseen).collect()
}

fn add_up<'a>(parts: impl Iterator<Item = &'a BTreeMap<usize, u64>>) -> BTreeMap<usize, u64> {
    let mut all = BTreeMap::new();
    parts.for_each(|part| add_counts(&mut all, part));
    all
}
