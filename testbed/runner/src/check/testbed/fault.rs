//! What the checker can do to a cluster, and the outages that it owns up to in return.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;

use super::{Change, Testbed};
use crate::shim::{Control, Loss};
use lantern_judge::record::{Node, Outage, OutageKind};

use super::cause::{Cause, Cut};

/// An action that makes no sense, such as starting what runs, does nothing. So any two scripts mix.
#[derive(Clone, Debug, Serialize)]
pub enum Action {
    Kill(Vec<Node>),
    /// Kills all at once, and then undoes their unsynced writes.
    LosePower(Vec<Node>, Loss),
    Start(Vec<Node>),
    Pause(Vec<Node>),
    Resume(Vec<Node>),
    /// Zero puts it right again.
    Set(Vec<Node>, Control, i64),
    Cut(Cut),
    Heal(Cut),
    /// While true, the phone gets only the first half of whatever comes next.
    Halve(Node, bool),
    /// Holds back each record that it sends for this many milliseconds. Zero ends that.
    Trickle(Node, u64),
    /// Every link loses this percentage of its datagrams, which excuses nobody.
    LoseDatagrams(u32),
    Snapshot(usize),
    /// Puts the snapshot back as new files, as a restored backup does.
    Rollback(usize),
    /// Puts its contents back into the same files, as a restored disk image does.
    Rewind(usize),
    Wipe(usize),
    /// Kills a relay, and flips a bit this far through each of its data files.
    Corrupt(usize, f64),
    /// Kills whatever it replaces.
    Administer(Change),
}

impl Testbed {
    pub fn apply(&mut self, action: &Action) -> Result<()> {
        self.note(action)?;
        match action {
            Action::Kill(nodes) => self.crash(nodes, OutageKind::Killed)?,
            Action::LosePower(nodes, loss) => self.lose_power(nodes, *loss, OutageKind::Killed)?,
            Action::Start(nodes) => {
                for &node in nodes {
                    self.start(node)?;
                    self.close(&Cause::Dead(node));
                }
            }
            Action::Pause(nodes) | Action::Resume(nodes) => {
                let pause = matches!(action, Action::Pause(_));
                for &node in nodes {
                    self.pause(node, pause)?;
                    self.stall(Cause::Paused(node), node, pause);
                }
            }
            Action::Set(nodes, control, value) => {
                let right = if *control == Control::ClockOffsetS {
                    self.ahead_s as i64
                } else {
                    0
                };
                for &node in nodes {
                    self.shims[&node].set(*control, right + value)?;
                    // A phone with a wrong clock still owes its member the alerts.
                    let cause = Cause::Set(node, *control);
                    match *value != 0 && !matches!(node, Node::Phone(_)) {
                        true => self.open(cause, vec![node], OutageKind::Hindered),
                        false => self.close(&cause),
                    }
                }
            }
            Action::Cut(cut) => {
                let kind = if cut.clients {
                    OutageKind::Stalled
                } else {
                    OutageKind::Hindered
                };
                self.open(Cause::Cut(cut.clone()), cut.side.clone(), kind);
                self.rewire();
            }
            Action::Heal(cut) => {
                self.close(&Cause::Cut(cut.clone()));
                self.rewire();
            }
            Action::Halve(node, true) => self.proxy.change(|rules| _ = rules.halved.insert(*node)),
            Action::Halve(node, false) => self.proxy.change(|rules| _ = rules.halved.remove(node)),
            Action::Trickle(node, delay_ms) => self.trickle(*node, *delay_ms),
            Action::LoseDatagrams(percent) => self
                .proxy
                .change(|rules| rules.datagram_loss_percent = *percent),
            Action::Snapshot(relay) => self.snapshot(*relay)?,
            Action::Wipe(relay) => {
                self.lose_power(&[Node::Relay(*relay)], Loss::Clean, OutageKind::Wiped)?;
                self.cluster.wipe(*relay)?;
            }
            Action::Rollback(relay) => {
                self.crash(&[Node::Relay(*relay)], OutageKind::Wiped)?;
                self.cluster.wipe(*relay)?;
                self.restore(*relay)?;
            }
            Action::Rewind(relay) => {
                self.lose_power(&[Node::Relay(*relay)], Loss::Clean, OutageKind::Wiped)?;
                self.restore(*relay)?;
            }
            Action::Corrupt(relay, fraction) => {
                self.crash(&[Node::Relay(*relay)], OutageKind::Wiped)?;
                self.corrupt(*relay, *fraction)?;
            }
            Action::Administer(change) => self.administer(change)?,
        }
        Ok(())
    }

    /// Whether a fault has hold of this node.
    pub fn is_out(&self, node: Node) -> bool {
        self.open
            .iter()
            .any(|(_, index)| self.record.outages[*index].nodes.contains(&node))
    }

    /// To be called once `fed status` finds every replica voting.
    pub(super) fn end_joins(&mut self) {
        for node in self.nodes(Node::Relay) {
            self.close(&Cause::Joining(node));
        }
    }

    fn administer(&mut self, change: &Change) -> Result<()> {
        match *change {
            Change::ReplaceOrganizer(id) => self.crash(&[Node::Agent(id)], OutageKind::Killed)?,
            Change::ReplaceRelay(relay) => {
                let node = Node::Relay(relay);
                self.lose_power(&[node], Loss::Clean, OutageKind::Wiped)?;
                self.stall(Cause::Joining(node), node, true);
            }
            _ => {}
        }
        self.change(change)
    }

    fn crash(&mut self, nodes: &[Node], kind: OutageKind) -> Result<()> {
        nodes.iter().try_for_each(|&node| self.pause(node, true))?;
        for &node in nodes {
            if kind == OutageKind::Wiped {
                // That is worse than whatever it died of before.
                self.close(&Cause::Dead(node));
            }
            self.open(Cause::Dead(node), vec![node], kind);
            self.close(&Cause::Paused(node));
            self.kill(node)?;
        }
        Ok(())
    }

    fn lose_power(&mut self, nodes: &[Node], loss: Loss, kind: OutageKind) -> Result<()> {
        self.crash(nodes, kind)?;
        let mut undone = 0;
        for node in nodes {
            let (disk, memory) = (self.disk(*node), self.runtime_folder(*node));
            if memory.exists() {
                fs::remove_dir_all(memory)?;
            }
            let shim = self.shims.get_mut(node).expect("every node has a shim");
            undone += shim.journal.lose_power(&disk, loss)?;
        }
        self.note(&format!("{undone} unsynced writes undone"))
    }

    fn trickle(&mut self, node: Node, delay_ms: u64) {
        self.proxy.change(|rules| match delay_ms {
            0 => _ = rules.delays.remove(&node),
            _ => _ = rules.delays.insert(node, Duration::from_millis(delay_ms)),
        });
        self.stall(Cause::Trickling(node), node, delay_ms > 0);
    }

    fn data_files(&self, relay: usize) -> Result<Vec<PathBuf>> {
        Ok(crate::check::files_under(
            &self.disk(Node::Relay(relay)).join("data"),
        )?)
    }

    fn snapshot(&mut self, relay: usize) -> Result<()> {
        self.pause(Node::Relay(relay), true)?;
        let read = |path: PathBuf| Some((path.clone(), fs::read(path).ok()?));
        let files = self
            .data_files(relay)?
            .into_iter()
            .filter_map(read)
            .collect();
        self.snapshots.insert(relay, files);
        self.pause(
            Node::Relay(relay),
            self.open
                .iter()
                .any(|(open, _)| *open == Cause::Paused(Node::Relay(relay))),
        )
    }

    /// Touches no file that has not changed, so that the relay cannot tell by their times.
    fn restore(&self, relay: usize) -> Result<()> {
        let snapshot = &self.snapshots[&relay];
        for (path, bytes) in snapshot {
            if fs::read(path).ok().as_ref() != Some(bytes) {
                fs::create_dir_all(path.with_file_name(""))?;
                fs::write(path, bytes)?;
            }
        }
        let mut newer = self.data_files(relay)?;
        newer.retain(|path| !snapshot.contains_key(path));
        Ok(newer.iter().try_for_each(fs::remove_file)?)
    }

    fn corrupt(&self, relay: usize, fraction: f64) -> Result<()> {
        for path in self.data_files(relay)? {
            let mut bytes = fs::read(&path)?;
            let position = (bytes.len() as f64 * fraction) as usize;
            if let Some(byte) = bytes.get_mut(position) {
                *byte ^= 0x10;
                fs::write(path, bytes)?;
            }
        }
        Ok(())
    }

    fn rewire(&self) {
        let mut directions = std::collections::HashSet::new();
        for (cause, _) in &self.open {
            let Cause::Cut(cut) = cause else { continue };
            let others = self.shims.keys().filter(|node| !cut.side.contains(node));
            for &other in others.filter(|node| cut.clients || matches!(node, Node::Relay(_))) {
                directions.extend(cut.side.iter().filter(|_| cut.inward).map(|&n| (other, n)));
                directions.extend(cut.side.iter().filter(|_| cut.outward).map(|&n| (n, other)));
            }
        }
        self.proxy.change(|rules| rules.cut = directions);
    }

    fn stall(&mut self, cause: Cause, node: Node, stalled: bool) {
        match stalled {
            true => self.open(cause, vec![node], OutageKind::Stalled),
            false => self.close(&cause),
        }
    }

    fn open(&mut self, cause: Cause, nodes: Vec<Node>, kind: OutageKind) {
        if !self.open.iter().any(|(open, _)| *open == cause) {
            self.open.push((cause, self.record.outages.len()));
            let from_ms = crate::time::now_ms();
            self.record.outages.push(Outage {
                nodes,
                kind,
                from_ms,
                to_ms: u64::MAX,
            });
        }
    }

    fn close(&mut self, cause: &Cause) {
        for (_, index) in self.open.extract_if(.., |(open, _)| open == cause) {
            self.record.outages[index].to_ms = crate::time::now_ms();
        }
    }
}
