//! The administrator changes a running federation, with the commands of docs/administrator.md.

use std::fs;
use std::process::{Command, Stdio};

use anyhow::{Result, ensure};
use lantern_agent::{Agent, AlertDecision, Decisions, InvitationDecision, Lock};
use lantern_protocol::{CHANNEL_MEMBERS, Directory, DirectoryStore, OrganizerId, PaceFor};
use serde::Serialize;

use super::Testbed;
use super::members::PASSPHRASE;
use lantern_judge::record::Node;

/// Time for a new version to reach everyone who is running.
const NOTICE_S: u64 = 3;

#[derive(Clone, Debug, Serialize)]
pub enum Change {
    /// Doubles the first pace, or goes back to it.
    Pace,
    /// Switches between the whole pace and the light one.
    PaceFor,
    /// Gives the first organizer two more channels, which moves some of her members and all others.
    Layout,
    /// Switches the budget on or off.
    Budget,
    /// Leaves the agent running.
    Revoke(usize),
    /// Moves the store of a revoked agent that is down to a new device.
    ReplaceOrganizer(usize),
    /// Puts a new relay with an empty folder at the address of one that is down.
    ReplaceRelay(usize),
}

impl Testbed {
    /// Signs the next version of the directory, and hands it to the relays that answer.
    pub(super) fn change(&mut self, change: &Change) -> Result<()> {
        let latest = self.history.get().latest().clone();
        let listed = |id| latest.organizer(OrganizerId(id as u32)).is_some();
        let command = match *change {
            Change::PaceFor if latest.layout.is_some() => "set --pace-for whole".into(),
            Change::PaceFor if latest.settings.budget.is_some() => {
                "set --epsilon 0 --pace-for light --retention-days 1".into()
            }
            Change::PaceFor => "set --pace-for light --retention-days 1".into(),
            Change::Layout if latest.layout.is_none() => return Ok(()),
            Change::Layout => {
                self.add_channels(&latest)?;
                return self.announce(change);
            }
            Change::Pace if latest.layout.is_some() => {
                format!("set --page-seconds {}", 4 / latest.settings.page_rounds())
            }
            Change::Pace => {
                let first = self.directory().settings.pace;
                let factor = if latest.settings.pace == first { 2 } else { 1 };
                format!("set --pace {}", first * factor)
            }
            Change::Budget if latest.layout.is_some() => return Ok(()),
            Change::Budget if latest.settings.budget.is_some() => "set --epsilon 0".into(),
            Change::Budget => "set --epsilon 32".into(),
            Change::Revoke(id) if !listed(id) => return Ok(()),
            Change::ReplaceOrganizer(id) if listed(id) => return Ok(()),
            Change::Revoke(id) => {
                self.revoked.lock().insert(id);
                format!("revoke {id}")
            }
            Change::ReplaceOrganizer(id) => {
                self.new_device(id)?;
                format!("replace-organizer {id} {}/request.json", Node::Agent(id))
            }
            Change::ReplaceRelay(relay) => {
                self.new_relay(relay)?;
                let id = self.history.relay_on(relay).id;
                format!("replace-relay {id} {}/request.json", Node::Relay(relay))
            }
        };
        let delay_s = match change {
            Change::ReplaceOrganizer(_) => 0,
            _ => self.ahead_s + NOTICE_S,
        };
        self.lantern(&format!(
            "fed --dir . --offline {command} --yes --in {delay_s}"
        ))?;
        self.announce(change)
    }

    fn add_channels(&self, latest: &lantern_protocol::SignedDirectory) -> Result<()> {
        let settings = &latest.settings;
        let due = settings.round_at(crate::time::now_ms() + self.ahead_ms() + NOTICE_S * 1000);
        let mut next: Directory = latest.successor(due.max(latest.activation).next());
        *next.organizers[0].roster.get_or_insert(0) +=
            2 * CHANNEL_MEMBERS * u32::from(settings.buckets);
        (next.lay_out(settings.page_rounds() as u16, CHANNEL_MEMBERS))
            .map_err(anyhow::Error::msg)?;
        let signed = next.sign(&self.cluster.federation().federation)?;
        Ok(DirectoryStore::new(self.cluster.directories_dir()).save(&signed)?)
    }

    /// Each member whose phone asks or tells of a change of pace agrees to it.
    pub fn agree_to_paces(&self) -> Result<()> {
        for (member, pace_for) in self.screens.take_questions() {
            let way = match pace_for {
                PaceFor::Whole => "whole-pace",
                PaceFor::Light if self.options.encrypts() => "encrypted-reads",
                PaceFor::Light => "light-reads",
            };
            self.lantern(&format!("member --dir {} agree {way}", Node::Phone(member)))?;
        }
        Ok(())
    }

    fn announce(&mut self, change: &Change) -> Result<()> {
        let directories = DirectoryStore::new(self.cluster.directories_dir()).load()?;
        if let Change::ReplaceRelay(relay) = *change {
            let store = DirectoryStore::new(self.disk(Node::Relay(relay)).join("directories"));
            directories.iter().try_for_each(|one| store.save(one))?;
        }
        // One change can sign several versions.
        let budgeted = (directories.iter()).filter(|it| it.settings.budget.is_some());
        self.record.budgeted = budgeted.map(|it| it.version).collect();
        self.history.set(directories);
        // `publish` waits for relays that are paused or cut off, and the script must not.
        let mut publish = self.command("fed --dir . publish --yes");
        let mut publish =
            (self.cluster).spawn(publish.stdout(Stdio::null()).stderr(Stdio::null()))?;
        std::thread::spawn(move || publish.wait());
        Ok(())
    }

    /// Once the last change has taken effect and `fed status` finds nothing amiss, it excuses
    /// nobody any longer. Until then this fails.
    pub(super) fn complete_changes(&mut self) -> Result<()> {
        let history = self.history.get();
        let latest = history.latest().version;
        if latest == 1 {
            return Ok(());
        }
        let in_force = history
            .at_time(crate::time::now_ms() + self.ahead_ms())
            .version;
        ensure!(in_force == latest, "version {latest} is not yet in force");
        let holds = |relay| {
            let status = self.admin(relay, "/status").unwrap_or_default();
            let status: serde_json::Value = serde_json::from_str(&status).unwrap_or_default();
            status["directory"] == latest
        };
        // One relay is enough: they pass it on.
        if !(0..self.directory().relays.len()).any(holds) {
            self.lantern("fed --dir . publish --yes")?;
        }
        let mut status = self.command("fed --dir . status --relays");
        // It needs the cluster's time, and no fault has hold of a phone's shim between episodes.
        self.shims[&Node::Phone(0)].preload(&mut status);
        succeed(status)?;
        self.revoked.lock().clear();
        self.end_joins();
        Ok(())
    }

    /// The backup is the store as the agent left it, so it holds all that was accepted.
    fn new_device(&self, organizer: usize) -> Result<()> {
        let (node, old) = (Node::Agent(organizer), self.folder.join("old-device"));
        fs::rename(self.disk(node), &old)?;
        self.lantern("org --dir old-device backup old-device/backup")?;
        self.lantern(&format!(
            "org --dir {node} restore old-device/backup --new-device"
        ))?;
        tokio::runtime::Runtime::new()?.block_on(async {
            let lock = Lock::passphrase(PASSPHRASE);
            let agent = Agent::start(&self.disk(node), &lock, Default::default()).await?;
            let confirmed = agent.confirm(Decisions {
                other_alerts: Some(AlertDecision::Send),
                other_invitations: Some(InvitationDecision::Keep),
                ..Decisions::default()
            });
            let confirmed = confirmed.await;
            agent.stop().await;
            confirmed
        })?;
        Ok(fs::remove_dir_all(old)?)
    }

    fn new_relay(&self, relay: usize) -> Result<()> {
        let (node, old) = (Node::Relay(relay), self.history.relay_on(relay));
        fs::remove_dir_all(self.disk(node))?;
        self.lantern(&format!(
            "relay --dir {node} init --cooperative after-{} --mesh-address {} --public-address {}",
            old.id, old.mesh_address, old.public_address
        ))
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(&self.options.lantern);
        command
            .args(arguments.split(' '))
            .env("LANTERN_PASSPHRASE", PASSPHRASE)
            .current_dir(&self.folder);
        command
    }

    fn lantern(&self, arguments: &str) -> Result<()> {
        succeed(self.command(arguments))
    }
}

fn succeed(mut command: Command) -> Result<()> {
    let output = command.output()?;
    let printed = [output.stdout, output.stderr].concat();
    ensure!(
        output.status.success(),
        "{:?}: {}",
        command.get_args().collect::<Vec<_>>(),
        String::from_utf8_lossy(&printed)
    );
    Ok(())
}
