//! The organizers who follow a desk: how they come to, and which of the workload's copies each alert of theirs is.
//!
//! A desk and its followers may be in different processes, so invitations and replies pass as files.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use lantern_agent::{
    Accepted, Agent, AlertStatus, AlertsQuery, Following, MOST_PER_HOUR, Person, Rule, Standing,
};
use lantern_protocol::files;
use lantern_workload::{Id, LANGUAGE};
use tokio::runtime::Handle;

use super::Stage;
use super::cues::Clock;
use super::ledger::Ledger;

/// Another process may still be enrolling its rosters.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(900);
/// It bears on when the run ends, and on no time that is measured.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Enrols each of these agents with her desks, and each of their followers with them.
pub fn enrol(stage: &Stage, agents: &[(Id, &Agent)], runtime: &Handle) -> Result<()> {
    let agent = |id: Id| agents.iter().find(|it| it.0 == id).map(|it| it.1);
    let follows = || stage.workload.follows.iter().copied();
    let of_desks = || follows().filter_map(|it| Some((it, agent(it.1)?)));
    for (follow, desk) in of_desks() {
        let id = format!("organizer {}", follow.0);
        let person = Person {
            id: id.clone(),
            ..Person::default()
        };
        runtime.block_on(desk.upsert(vec![person]))?;
        let invited = runtime.block_on(desk.invite(vec![id], false))?.remove(0);
        let path = file(stage, follow, "invitation");
        files::replace(&path, invited.invitation.as_bytes())?;
    }
    for (follow, follower) in follows().filter_map(|it| Some((it, agent(it.0)?))) {
        let has_languages = runtime.block_on(follower.fields())?;
        let rule = Rule {
            per_hour: MOST_PER_HOUR,
            language_field: has_languages.into_iter().find(|it| it == LANGUAGE),
            ..Rule::default()
        };
        let invitation = take(file(stage, follow, "invitation"))?;
        let desk = runtime.block_on(follower.follow(invitation, rule))?;
        let reply = desk.reply.context("a follower made no reply")?;
        files::replace(&file(stage, follow, "reply"), reply.as_bytes())?;
    }
    for (follow, desk) in of_desks() {
        runtime.block_on(desk.accept(vec![take(file(stage, follow, "reply"))?]))?;
    }
    Ok(())
}

fn file(stage: &Stage, (organizer, desk): (Id, Id), what: &str) -> PathBuf {
    stage
        .root
        .join(format!("{organizer}-follows-{desk}.{what}"))
}

fn take(path: PathBuf) -> Result<String> {
    let code = lantern_cluster::within(HANDOVER_TIMEOUT, || fs::read_to_string(&path).ok());
    let code = code.with_context(|| {
        let path = path.display();
        format!(
            "no part wrote {path}; with follows.csv, all organizers must share the stage's folder"
        )
    })?;
    fs::remove_file(path)?;
    Ok(code)
}

pub fn is_ready(following: &Following) -> bool {
    let mut desks = following.desks.iter();
    following.desks.is_empty()
        || (following.is_current && desks.all(|it| it.standing == Standing::Active))
}

/// The copies that the workload expects of one organizer, and that her outbox has yet to show.
pub struct Awaited {
    /// Their places among the sends, in time order.
    sends: Vec<usize>,
    matched: Vec<Accepted>,
}

impl Awaited {
    pub fn new(stage: &Stage, organizer: Id) -> Self {
        let all = &stage.workload.sends;
        let is_hers = |it: &usize| all[*it].organizer == organizer && all[*it].desk.is_some();
        let mut sends = Vec::from_iter((0..all.len()).filter(is_hers));
        sends.sort_by_key(|it| all[*it].at_ms);
        let matched = Vec::new();
        Self { sends, matched }
    }

    pub fn count(&self) -> usize {
        self.sends.len()
    }

    pub fn is_due(&self, stage: &Stage, clock: &Clock) -> bool {
        (self.sends.first()).is_some_and(|it| stage.workload.sends[*it].at_ms <= clock.now_ms())
    }

    pub fn query() -> AlertsQuery {
        AlertsQuery {
            limit: 10_000,
            ..AlertsQuery::default()
        }
    }

    /// `alerts` are newest first. A second copy matches nothing, so phones that show it count as unasked.
    pub fn take(&mut self, stage: &Stage, alerts: &[AlertStatus]) -> Vec<(usize, Accepted)> {
        let mut found = Vec::new();
        for alert in alerts.iter().rev() {
            let desk = (alert.passes_on).and_then(|it| stage.workload.organizer_at(it.writer().0));
            let is_it = |it: &usize| {
                let send = &stage.workload.sends[*it];
                send.desk == desk && send.text == alert.text
            };
            if self.matched.iter().all(|it| it.alert != alert.alert)
                && let Some(place) = self.sends.iter().position(is_it)
            {
                let accepted = Accepted {
                    alert: alert.alert,
                    recipients: alert.recipients,
                    repeat: false,
                    was_saved: None,
                    unreached: Vec::new(),
                    pass_on: false,
                    languages_passed_on: Vec::new(),
                };
                self.matched.push(accepted.clone());
                found.push((self.sends.remove(place), accepted));
            }
        }
        found
    }

    /// Notes each copy as her agent makes it.
    pub async fn watch(
        mut self,
        stage: Arc<Stage>,
        agent: Agent,
        clock: Clock,
        ledger: Arc<Ledger>,
    ) {
        while self.count() > 0 {
            tokio::time::sleep(LOOK_EVERY).await;
            if self.is_due(&stage, &clock)
                && let Ok(page) = agent.alerts(Self::query()).await
            {
                for (send, accepted) in self.take(&stage, &page.alerts) {
                    ledger.note_answer(send, Ok(accepted));
                }
            }
        }
    }
}
