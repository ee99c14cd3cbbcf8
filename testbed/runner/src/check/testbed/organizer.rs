//! An organizer at her agent's HTTP interface: she hands in alerts and notes every answer.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use lantern_workload::{Id, Kind};
use rand::distr::{Alphanumeric, SampleString};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use ureq::http::{Method, StatusCode};

use super::Revoked;
use super::Testbed;
use super::members::name;
use lantern_judge::record::{Node, Outcome, Recipient, Send};

use crate::time::wait_for;

/// Every text holds this, so that a search of a relay needs one pattern.
pub const MARKER: &str = "meet at the lighthouse";
/// A text that holds this is sent as a merged one.
pub const NAME: &str = "{{name}}";
const WORDS: [&str; 6] = ["vote", "إخلاء", "安全", "выселение", "\"hall\"\n", "🏮"];
/// Under a budget, keys go out at the lowest pace.
const KEYS_TIMEOUT: Duration = Duration::from_secs(300);
pub const POLL: Duration = Duration::from_millis(200);

/// One agent's interface. Its address changes whenever it restarts.
pub struct AgentClient {
    folder: PathBuf,
    http: ureq::Agent,
    organizer: usize,
    revoked: Revoked,
}

/// What an agent's receipts have shown since it started.
#[derive(Clone, Copy)]
pub struct Progress {
    /// The start of the latest round whose page has a column of an alert.
    pub last_column_ms: Option<u64>,
    /// Alerts' records for whole cohorts.
    pub cohort_records: u64,
    /// Audience keys, one for each member who was given one.
    pub keys: u64,
}

impl Testbed {
    /// Waits until these organizers' agents have delivered all their audience keys.
    pub fn wait_for_keys(&self, organizers: Range<usize>) -> Result<()> {
        self.wait_for_keys_within(KEYS_TIMEOUT, organizers)
    }

    pub fn wait_for_keys_within(&self, limit: Duration, organizers: Range<usize>) -> Result<()> {
        let mut agents = organizers.map(|organizer| AgentClient::new(self, organizer));
        agents.try_for_each(|agent| {
            wait_for(limit, || {
                let keys = &agent.status()?["audience_keys"];
                ensure!(
                    keys["settled"] == true,
                    "audience keys are not delivered: {keys}"
                );
                Ok(())
            })
        })
    }
}

impl AgentClient {
    pub fn new(testbed: &Testbed, organizer: usize) -> Self {
        Self {
            folder: testbed.disk(Node::Agent(organizer)),
            // In a shared pool her connections would push out those to relays, whose counters
            // would then be fetched later after an alert.
            http: crate::http::plain_client(),
            organizer,
            revoked: testbed.revoked.clone(),
        }
    }

    fn call(&self, method: Method, path: &str, body: &Value) -> Result<(StatusCode, Value)> {
        crate::http::ask_agent(&self.http, &self.folder, (method, path), body)
            .with_context(|| format!("asking agent {} for {path}", self.organizer))
    }

    pub fn status(&self) -> Result<Value> {
        Ok(self.call(Method::GET, "status", &Value::Null)?.1)
    }

    /// The alert's id, or nothing if it was refused. With no `members` it goes to the whole roster.
    pub fn send(&self, key: &str, members: Option<&[usize]>, text: &str) -> Result<Option<String>> {
        let people = |members: &[usize]| members.iter().map(usize::to_string).collect::<Vec<_>>();
        let to = members.map_or(
            json!("everyone"),
            |members| json!({ "people": people(members) }),
        );
        let urgent = members.is_some_and(|members| members.len() == 1);
        let draft = json!({ "key": key, "to": to, "kind": "safety", "urgent": urgent, "text": text, "merge": text.contains(NAME) });
        self.hand_in(&draft)
    }

    /// Enrols this agent with the desk's, and waits until the desk's marked alerts would reach it.
    pub fn follow(&self, desk: &Self) -> Result<()> {
        let id = format!("organizer {}", self.organizer);
        desk.post("people", &json!([{ "id": id }]))?;
        let invited = desk.post("invitations", &json!({ "ids": [id] }))?;
        let rule = json!({ "per_hour": lantern_agent::MOST_PER_HOUR });
        let given = json!({ "invitation": invited[0]["invitation"], "rule": rule });
        desk.post(
            "replies",
            &json!([self.post("following", &given)?["reply"]]),
        )?;
        wait_for(KEYS_TIMEOUT, || {
            let (_, it) = self.call(Method::GET, "following", &Value::Null)?;
            let is_ready = it["is_current"] == true && it["desks"][0]["standing"] == "active";
            ensure!(is_ready, "it does not follow the desk yet: {it}");
            Ok(())
        })
    }

    /// To her whole roster, for those who follow her to pass on.
    pub fn send_marked(&self, key: &str, text: &str) -> Result<Option<String>> {
        self.hand_in(&json!({ "key": key, "to": "everyone", "text": text, "pass_on": true }))
    }

    /// Waits until her newest alert passes that one on, and returns its id.
    pub fn copy_of(&self, alert: &str) -> Result<String> {
        let serial = alert.parse::<lantern_agent::AlertId>()?.serial();
        wait_for(KEYS_TIMEOUT, || {
            let (_, page) = self.call(Method::GET, "alerts?limit=1", &Value::Null)?;
            let newest = &page["alerts"][0];
            ensure!(
                newest["passes_on"]["serial"] == serial,
                "{alert} is not passed on"
            );
            Ok(newest["alert"].as_str().context("no id")?.to_owned())
        })
    }

    fn post(&self, path: &str, body: &Value) -> Result<Value> {
        let (status, answer) = self.call(Method::POST, path, body)?;
        ensure!(status.is_success(), "{status}: {answer}");
        Ok(answer)
    }

    fn hand_in(&self, draft: &Value) -> Result<Option<String>> {
        match self.call(Method::POST, "alerts", draft)? {
            (status, answer) if status.is_success() => {
                Ok(Some(answer["alert"].as_str().context("no id")?.to_owned()))
            }
            (StatusCode::TOO_MANY_REQUESTS | StatusCode::INSUFFICIENT_STORAGE, _) => Ok(None),
            (StatusCode::FORBIDDEN, _) if self.revoked.lock().contains(&self.organizer) => Ok(None),
            (status, answer) => bail!("{status}: {answer}"),
        }
    }

    pub fn saved(&self, alert: &str) -> Result<usize> {
        let (_, answer) = self.call(Method::GET, &format!("alerts/{alert}"), &Value::Null)?;
        Ok(answer["saved"]
            .as_u64()
            .with_context(|| answer.to_string())? as usize)
    }

    pub fn progress(&self) -> Result<Progress> {
        let status = self.status()?;
        let count = |it: &Value| it.as_u64().with_context(|| status.to_string());
        Ok(Progress {
            last_column_ms: status["last_column_ms"].as_u64(),
            cohort_records: count(&status["audience_keys"]["records_saved"])?,
            keys: count(&status["audience_keys"]["keys_saved"])?,
        })
    }

    /// Takes a member out of her groups and puts her in this one, so that cohorts need new keys.
    pub fn regroup(&self, member: usize, group: usize) -> Result<()> {
        let groups = [format!("group {group}")];
        let person = json!({ "id": member.to_string(), "name": name(member), "groups": groups });
        self.post("people", &json!([person])).map(drop)
    }

    pub fn cancel(&self, alert: &str) -> Result<()> {
        self.call(Method::POST, &format!("alerts/{alert}/cancel"), &json!({}))
            .map(drop)
    }
}

pub struct Organizer {
    pub index: usize,
    pub rng: ChaCha8Rng,
    pub sends: Vec<Send>,
    /// When more of her notifications were saved.
    pub progress_ms: Vec<u64>,
    /// Whether her agent has said that a cohort's record was saved.
    pub used_cohorts: bool,
    pub agent: AgentClient,
    buckets: Arc<Vec<usize>>,
    open: Vec<Open>,
}

/// A send that has not ended.
struct Open {
    index: usize,
    text: String,
    alert: Option<String>,
    saved: usize,
}

impl Organizer {
    pub fn new(testbed: &Testbed, organizer: usize) -> Self {
        Self {
            index: organizer,
            rng: ChaCha8Rng::seed_from_u64(testbed.options.seed ^ (organizer as u64 + 1) << 32),
            sends: Vec::new(),
            progress_ms: Vec::new(),
            used_cohorts: false,
            agent: AgentClient::new(testbed, organizer),
            buckets: testbed.members.buckets.clone(),
            open: Vec::new(),
        }
    }

    /// Notifications that are neither saved nor refused yet.
    pub fn backlog(&self) -> usize {
        let unsaved = |open: &Open| self.sends[open.index].recipients.len() - open.saved;
        self.open.iter().map(unsaved).sum()
    }

    /// Everyone in this member's bucket.
    pub fn bucket_of(&self, member: usize) -> Vec<usize> {
        let is_beside = |other: &usize| self.buckets[*other] == self.buckets[member];
        (0..self.buckets.len()).filter(is_beside).collect()
    }

    /// Writes an alert with a text of its own, for [`Organizer::tick`] to hand in.
    pub fn write(&mut self, members: impl IntoIterator<Item = usize>, text_bytes: usize) {
        self.write_after("", members, text_bytes);
    }

    /// The same, with each member's name merged into it.
    pub fn write_merged(&mut self, members: impl IntoIterator<Item = usize>, text_bytes: usize) {
        self.write_after(NAME, members, text_bytes);
    }

    fn write_after(
        &mut self,
        greeting: &str,
        members: impl IntoIterator<Item = usize>,
        text_bytes: usize,
    ) {
        let (organizer, index) = (self.index, self.sends.len());
        let mut text = format!(
            "{greeting}{MARKER}, {organizer}/{index}/{:x}",
            self.rng.random::<u32>()
        );
        while text.len() < text_bytes {
            text += WORDS.choose(&mut self.rng).expect("there are words");
            // Otherwise it would compress to nothing, and the load with it.
            text += &Alphanumeric.sample_string(&mut self.rng, 12);
        }
        let outcome = Outcome::Unanswered;
        let merged = |member| lantern_judge::sha256(text.replace(NAME, &name(member)).as_bytes());
        let recipient = |member| Recipient {
            merged_sha256: text.contains(NAME).then(|| merged(member)),
            ..Recipient::new(member as Id, Some(self.buckets[member]), outcome)
        };
        self.sends.push(Send {
            organizer: organizer as Id,
            kind: Kind::Safety,
            at_ms: crate::time::now_ms(),
            text_sha256: lantern_judge::sha256(text.as_bytes()),
            recipients: members.into_iter().map(recipient).collect(),
        });
        self.open.push(Open {
            index,
            text,
            alert: None,
            saved: 0,
        });
    }

    /// Asks once about everything open. What gets no answer is asked again under the same key.
    pub fn tick(&mut self) {
        let mut unanswered = false;
        if !self.used_cohorts
            && let Ok(status) = self.agent.status()
        {
            self.used_cohorts = status["audience_keys"]["records_saved"].as_u64() > Some(0);
        }
        for mut open in std::mem::take(&mut self.open) {
            let ended = !unanswered
                && self
                    .ask(&mut open)
                    .inspect_err(|_| unanswered = true)
                    .unwrap_or(false);
            self.open.extend((!ended).then_some(open));
        }
    }

    fn ask(&mut self, open: &mut Open) -> Result<bool> {
        let recipients = &mut self.sends[open.index].recipients;
        let outcome = if let Some(alert) = &open.alert {
            let saved = self.agent.saved(alert)?.min(recipients.len());
            self.progress_ms
                .extend((saved > open.saved).then(crate::time::now_ms));
            open.saved = saved;
            if saved == recipients.len() {
                Outcome::Saved(crate::time::now_ms())
            } else {
                Outcome::Pending
            }
        } else {
            let members: Vec<usize> = recipients
                .iter()
                .map(|recipient| recipient.member as usize)
                .collect();
            open.alert = self
                .agent
                .send(&open.index.to_string(), Some(&members), &open.text)?;
            if open.alert.is_some() {
                Outcome::Pending
            } else {
                Outcome::Refused
            }
        };
        recipients
            .iter_mut()
            .for_each(|recipient| recipient.outcome = outcome);
        Ok(outcome != Outcome::Pending)
    }
}
