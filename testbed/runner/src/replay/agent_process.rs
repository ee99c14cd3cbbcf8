//! An agent that the workload kills. It runs as `lantern org run`, so that SIGKILL takes it alone.
//!
//! Its interface tells only how many of an alert's recipients are saved. So each of them counts as
//! saved when all are.

use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use lantern_agent::{Accepted, AlertsPage, Draft};
use lantern_cluster::Family;
use lantern_workload::{FaultKind, Id, Workload};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde_json::Value;
use ureq::http::{Method, StatusCode};

use super::Stage;
use super::cues::{Clock, POLL, unix_ms};
use super::following::{self, Awaited};
use super::ledger::Ledger;
use super::roster::draft;
use crate::network::CONTROL;

pub(super) const PASSPHRASE: &str = "the passphrase of a replay";
const ASK_EVERY: Duration = Duration::from_millis(200);

pub(super) struct AgentProcess {
    pub organizer: Id,
    folder: PathBuf,
    makes_keys: bool,
    http: ureq::Agent,
    family: Family,
    child: Mutex<Option<Child>>,
}

impl AgentProcess {
    pub fn start(organizer: Id, folder: PathBuf, makes_keys: bool) -> Result<Self> {
        let process = Self {
            organizer,
            folder,
            makes_keys,
            http: crate::http::plain_client(),
            family: Family::new()?,
            child: None.into(),
        };
        process.suffer(FaultKind::Restart).map(|()| process)
    }

    pub fn relays_linked(&self) -> Option<usize> {
        let (_, status) = self.ask(Method::GET, "status", &Value::Null)?;
        Some(status["traffic"]["relays_linked"].as_u64()? as usize)
    }

    pub fn follows_her_desks(&self) -> bool {
        self.get("following")
            .is_some_and(|it| following::is_ready(&it))
    }

    /// Follows the copies that it passes on, until the stop.
    pub fn watch(
        &self,
        stage: &Stage,
        mut awaited: Awaited,
        clock: &Clock,
        ledger: &Ledger,
    ) -> Result<()> {
        let (mut open, path) = (
            Vec::new(),
            format!("alerts?limit={}", Awaited::query().limit),
        );
        while !clock.has_stopped() && awaited.count() + open.len() > 0 {
            if awaited.is_due(stage, clock)
                && let Some(page) = self.get::<AlertsPage>(&path)
            {
                for (send, accepted) in awaited.take(stage, &page.alerts) {
                    ledger.note_answer(send, Ok(accepted.clone()));
                    open.push((send, accepted));
                }
            }
            self.note_saves(&stage.workload, &mut open, ledger);
            thread::sleep(ASK_EVERY);
        }
        Ok(())
    }

    /// Returns after her last fault, or at the stop.
    pub fn play_faults(&self, workload: &Workload, clock: &Clock) -> Result<()> {
        let hers = (workload.faults.iter()).filter(|it| it.organizers.contains(&self.organizer));
        for fault in hers {
            while !clock.until(fault.at_ms).is_zero() && !clock.has_stopped() {
                thread::sleep(clock.until(fault.at_ms).min(POLL));
            }
            self.suffer(fault.fault)?;
        }
        Ok(())
    }

    /// Hands in these sends at their times, and follows them until the stop. One that gets no answer is
    /// handed in again under the same key.
    pub fn send_in_time(
        &self,
        (workload, mut queue): (&Workload, &[usize]),
        clock: &Clock,
        ledger: &Ledger,
    ) -> Result<()> {
        let mut open: Vec<(usize, Accepted)> = Vec::new();
        while !clock.has_stopped() {
            while let [index, later @ ..] = queue
                && let send = &workload.sends[*index]
                && send.at_ms <= clock.now_ms()
                && self.child.lock().is_some()
                && let draft = serde_json::to_value(Draft {
                    key: Some(index.to_string()),
                    ..draft(workload, send)
                })?
                && let Some((status, answer)) = self.ask(Method::POST, "alerts", &draft)
            {
                let answer = match status.is_success() {
                    true => Ok(serde_json::from_value(answer)?),
                    false => Err(status.to_string()),
                };
                open.extend(answer.iter().map(|it: &Accepted| (*index, it.clone())));
                ledger.note_answer(*index, answer);
                queue = later;
            }
            self.note_saves(workload, &mut open, ledger);
            thread::sleep(ASK_EVERY);
        }
        Ok(())
    }

    fn note_saves(&self, workload: &Workload, open: &mut Vec<(usize, Accepted)>, ledger: &Ledger) {
        for (index, accepted) in open.extract_if(.., |(_, it)| self.has_saved(it)) {
            let members = workload.audience(&workload.sends[index]).collect();
            let alert = (self.organizer, accepted.alert.0);
            ledger.note_saved(alert, unix_ms(), members, accepted.recipients);
        }
    }

    fn get<T: DeserializeOwned>(&self, path: &str) -> Option<T> {
        serde_json::from_value(self.ask(Method::GET, path, &Value::Null)?.1).ok()
    }

    fn has_saved(&self, accepted: &Accepted) -> bool {
        let answer = self.ask(
            Method::GET,
            &format!("alerts/{}", accepted.alert),
            &Value::Null,
        );
        answer.is_some_and(|(_, progress)| progress["saved"] == accepted.recipients)
    }

    fn ask(&self, method: Method, path: &str, body: &Value) -> Option<(StatusCode, Value)> {
        crate::http::ask_agent(&self.http, &self.folder, (method, path), body).ok()
    }

    fn suffer(&self, fault: FaultKind) -> Result<()> {
        let mut running = self.child.lock();
        match (fault, &mut *running) {
            (FaultKind::Kill, Some(child)) => {
                child.kill()?;
                child.wait()?;
                *running = None;
            }
            (FaultKind::Restart, None) => {
                let mut command = Command::new(crate::program::lantern()?);
                (command.args(["org", "run", "--listen", &format!("{CONTROL}:0")]))
                    .args(["--key-delay", if self.makes_keys { "0" } else { "never" }])
                    .arg("--dir")
                    .arg(&self.folder)
                    .env("LANTERN_PASSPHRASE", PASSPHRASE)
                    .stdin(Stdio::null())
                    .stdout(Stdio::null());
                *running = Some(
                    self.family
                        .spawn(&mut command)
                        .context("cannot start an agent")?,
                );
            }
            (FaultKind::Kill | FaultKind::Restart, _) => {}
            _ => bail!("an agent can be killed and restarted, and no more: {fault:?}"),
        }
        Ok(())
    }
}

impl Drop for AgentProcess {
    fn drop(&mut self) {
        _ = self.suffer(FaultKind::Kill);
    }
}
