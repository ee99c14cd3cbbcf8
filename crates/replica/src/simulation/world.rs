//! One shard's machines, each running the real [`Node`], under one seeded clock.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use lantern_local_federation::founding::{self, Local};
use lantern_protocol::{
    Directories, Directory, Places, RecordFormat, RelayId, Repair, Round, Settings, Shard,
    Signature, SignedDirectory,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::checker::{Checker, Violation};
use super::durability::unsaved_promise;
use super::network::{Network, Packet};
use crate::agreement::have_locks;
use crate::chain::Chain;
use crate::clock::Now;
use crate::memory::disk::{Contents, SharedDisk};
use crate::message::{Body, Envelope, RaftMessage, RecallRequest, SEEN_REQUEST, WitnessRequest};
use crate::node::{Node, TICK_MS};
use crate::setup::Setup;
use crate::store::{Image, Pages};
use crate::{Event, Placing, Proposal, Role, Status, Witness, last_repair};

pub const ROUND_MS: u64 = 500;
pub const DAY_MS: i64 = 86_400_000;
const SHARD: Shard = Shard(0);
const EPOCH_MS: u64 = 1_800_000_000_000;
/// Relays beyond the first replicas: two replacements, and three more that are only witnesses.
const SPARES: usize = 5;

pub struct Machine {
    pub node: Option<Node<SharedDisk>>,
    /// It runs whether or not a replica does, and forgets all when the machine is killed.
    pub witness: Witness,
    pub disk: SharedDisk,
    pub backup: Contents,
    pub directories: Directories,
    pub clock_error_ms: i64,
    /// Paused until then.
    pub busy_until_ms: u64,
    pub removed: bool,
    /// What its last process noted beside the bookmark.
    pub known_time: Option<Now>,
    /// Pages that had been served somewhere when the replica started.
    pages_at_start: u64,
    inbox: Vec<Packet>,
    tick_due_ms: u64,
    last_round: Round,
    /// `None` unless `LANTERN_SIM_TRACE` is set.
    last_traced: Option<String>,
}

pub struct World {
    pub now_ms: u64,
    pub rng: ChaCha8Rng,
    pub machines: Vec<Machine>,
    pub network: Network,
    pub checker: Checker,
    /// Every version that has been signed. A machine may know fewer.
    pub directories: Directories,
    pub proposing: bool,
    /// Machines whose rounds all fail.
    pub idle: BTreeSet<usize>,
    /// The shard settled under another leader, since its first replica had been passed over.
    pub first_waited: bool,
    /// A sound replica has taken entries back.
    pub has_retreated: bool,
    /// A hash of everything sent, to show that a seed replays.
    pub trace: crc32fast::Hasher,
    /// The signatures on a head that replicas have sent, by page number.
    pub overheard: Vec<(u64, (RelayId, Signature))>,
    pub compact_every: u64,
    /// What a disk that has been mended takes, until the shard is to settle.
    pub usual_sync_ms: u64,
    /// Where settling puts every clock, and so the time that certified rounds are held to.
    pub settled_error_ms: i64,
    pub local: Local,
}

/// A rota's round in which every column came.
pub fn proposal(directories: &Directories, round: Round, body: Bytes) -> Proposal {
    let directory = directories.at(round);
    let columns = body.len().div_ceil(directory.settings.column_bytes.into());
    Proposal {
        round,
        directory: directory.version,
        columns: vec![body],
        attestation: None,
        placing: directory.places_pages().then(|| Placing {
            places: Places::new(0, vec![false; columns]),
            is_repeated: false,
        }),
    }
}

impl World {
    /// Founds and starts a shard whose replicas are machines `0..replicas`.
    pub fn new(seed: u64, replicas: u8, retention_rounds: Option<u64>) -> Self {
        Self::founded_with(seed, replicas, retention_rounds, |_| {})
    }

    pub fn founded_with(
        seed: u64,
        replicas: u8,
        retention_rounds: Option<u64>,
        edit: impl FnOnce(&mut Directory),
    ) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut settings = Settings {
            buckets: 1,
            shards: 1,
            replicas,
            round_ms: ROUND_MS as u32,
            pace: 1,
            retention_rounds,
            ..Settings::sized_for(6, 1_000)
        };
        let format = [RecordFormat::Long, RecordFormat::Short][seed as usize / 8 % 2];
        settings.set_columns(format, settings.column_bytes);
        let addresses = vec![Default::default(); usize::from(replicas) + SPARES];
        let local = founding::local(settings, &addresses, &[1], &mut rng).unwrap();
        let mut first = (*local.directory).clone();
        first.shards = vec![(0..replicas.into()).map(RelayId).collect()];
        edit(&mut first);
        let directories = Directories::new(first.sign(&local.federation).unwrap()).unwrap();
        let machine = |index: usize| {
            let founder = index < replicas.into();
            let image = if founder {
                Image::founding(Chain::founding(&first, SHARD))
            } else {
                Image::lost()
            };
            Machine {
                node: None,
                witness: Witness::default(),
                backup: Contents::holding(image.clone()),
                disk: SharedDisk::new(image),
                directories: directories.clone(),
                clock_error_ms: 0,
                busy_until_ms: 0,
                removed: false,
                known_time: None,
                pages_at_start: 0,
                inbox: Vec::new(),
                tick_due_ms: 0,
                last_round: Round(0),
                last_traced: std::env::var("LANTERN_SIM_TRACE").ok(),
            }
        };
        let mut world = Self {
            now_ms: 0,
            machines: (0..addresses.len()).map(machine).collect(),
            network: Network::default(),
            checker: Checker::default(),
            proposing: true,
            idle: BTreeSet::new(),
            first_waited: false,
            has_retreated: false,
            overheard: Vec::new(),
            trace: crc32fast::Hasher::new(),
            compact_every: [2, 5, 32][rng.random_range(0..3)],
            usual_sync_ms: 2,
            settled_error_ms: 0,
            directories,
            local,
            rng,
        };
        world.start_all();
        world
    }

    /// The machines that the newest directory lists, most preferred first.
    pub fn listed(&self) -> Vec<usize> {
        self.directories
            .latest()
            .replicas(SHARD)
            .iter()
            .map(|id| id.0.into())
            .collect()
    }

    pub fn status(&self, index: usize) -> Option<Status> {
        self.machines[index].node.as_ref().map(Node::status)
    }

    pub fn leader(&self) -> Option<usize> {
        (0..self.machines.len())
            .find(|&index| self.status(index).is_some_and(|s| s.role == Role::Leader))
    }

    /// Starts a machine's replica if it is stopped and has ever been listed, as a relay would.
    pub fn start(&mut self, index: usize) {
        let (me, now) = (RelayId(index as u16), self.clock_of(index));
        let setup = self.setup_of(index);
        let machine = &mut self.machines[index];
        let listed = machine
            .directories
            .iter()
            .any(|known| known.replicas(SHARD).contains(&me));
        if machine.node.is_some() || machine.removed || !listed {
            return;
        }
        let image = machine.disk.0.borrow().contents.image.clone();
        let rng = ChaCha8Rng::from_rng(&mut self.rng);
        let node = (machine.node).insert(Node::new(setup, machine.disk.clone(), image, rng, now));
        if let Some(then) = machine.known_time {
            node.inherit_time(then.wall_ms + now.steady_ms - then.steady_ms);
        }
        machine.pages_at_start = self.checker.pages();
        machine.tick_due_ms = self.now_ms + self.rng.random_range(0..TICK_MS);
    }

    pub fn setup_of(&self, index: usize) -> Setup {
        Setup {
            shard: SHARD,
            me: RelayId(index as u16),
            identity: Arc::new(self.local.relays[index].clone()),
            directories: self.machines[index].directories.clone(),
            compact_every: self.compact_every,
        }
    }

    pub fn start_all(&mut self) {
        (0..self.machines.len()).for_each(|index| self.start(index));
    }

    pub fn kill(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        (machine.node, machine.busy_until_ms) = (None, 0);
        machine.disk.interrupt(|| self.rng.random());
        machine.inbox.clear();
        machine.witness = Witness::default();
    }

    /// Signs a directory that puts the next spare in `place`. No machine knows it yet.
    pub fn replace(&mut self, place: usize, after_rounds: u64) {
        self.sign(place, after_rounds, Vec::new());
    }

    /// Signs a directory that makes the pages from `first` on void, and replaces the relay in `place`.
    pub fn repair(&mut self, first: u64, place: usize) {
        let repair = self.checker.void_from(first);
        self.sign(place, 0, vec![repair]);
    }

    fn sign(&mut self, place: usize, after_rounds: u64, repairs: Vec<Repair>) {
        let latest = self.directories.latest();
        let spare = u16::from(latest.settings.replicas) + latest.version as u16 - 1;
        let now = latest
            .settings
            .round_at(EPOCH_MS + self.now_ms)
            .max(latest.activation);
        let earliest = repairs
            .iter()
            .flat_map(|it| it.last_round)
            .fold(now, Round::max);
        let mut next = latest.successor(Round(earliest.0 + 1 + after_rounds));
        (next.shards[0][place], next.repairs) = (RelayId(spare), repairs);
        self.directories
            .add(next.sign(&self.local.federation).unwrap())
            .unwrap();
    }

    pub fn spread_directories(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        let old = std::mem::replace(&mut machine.directories, self.directories.clone());
        let Some(node) = &mut machine.node else {
            return;
        };
        node.set_directories(self.directories.clone());
        if last_repair(&old, SHARD) != last_repair(&self.directories, SHARD) {
            self.kill(index);
            self.machines[index].known_time = None;
            self.start(index);
        }
    }

    /// Proposes the current round at once, out of turn.
    pub fn propose_now(&mut self, index: usize) -> Result<(), Violation> {
        self.propose(index);
        self.step(index)
    }

    pub fn run_for(&mut self, duration_ms: u64) -> Result<(), Violation> {
        let end_ms = self.now_ms + duration_ms;
        while self.now_ms < end_ms {
            while let Some(packet) = self.network.receive(self.now_ms) {
                self.receive(packet);
            }
            for index in 0..self.machines.len() {
                if self.machines[index]
                    .wakes_at_ms()
                    .is_some_and(|at_ms| at_ms <= self.now_ms)
                {
                    self.step(index)?;
                }
            }
            let wakes = self.machines.iter().filter_map(Machine::wakes_at_ms);
            let next_ms = wakes
                .chain(self.network.next_arrival_ms())
                .fold(end_ms, u64::min);
            self.now_ms = next_ms.max(self.now_ms + 1);
        }
        Ok(())
    }

    /// Whether the relay on machine `index` would keep its links to `other`.
    fn admits(&self, index: usize, other: usize) -> bool {
        let (directories, other) = (&self.machines[index].directories, RelayId(other as u16));
        let lists = |it: &SignedDirectory| it.replicas(SHARD).contains(&other);
        (directories.current_and_coming(self.clock_of(index).wall_ms)).any(lists)
            || !directories.iter().any(lists)
            || (self.status(index)).is_some_and(|it| it.needed.contains(&other))
    }

    fn receive(&mut self, packet: Packet) {
        let Packet { from, to, .. } = packet;
        if self.network.drops_replaced && !(self.admits(from, to) && self.admits(to, from)) {
            return;
        }
        let Some(machine) = self.machines.get_mut(packet.to) else {
            return;
        };
        let from = RelayId(packet.from as u16);
        match (machine.witness).handle(&machine.directories, SHARD, from, &packet.bytes) {
            Some(answers) => {
                for (to, bytes) in answers {
                    let answer = Packet {
                        from: packet.to,
                        to: to.0.into(),
                        bytes,
                    };
                    self.network.send(answer, self.now_ms, &mut self.rng);
                }
            }
            None if machine.node.is_some() => machine.inbox.push(packet),
            None => {}
        }
    }

    pub fn describe(&self) -> String {
        let describe = |(index, machine): (usize, &Machine)| match &machine.node {
            Some(node) => {
                let Status { role, refusal, .. } = node.status();
                format!("\n{index} {role:?} {refusal:?} {:?}", node.report()).replace("RelayId", "")
            }
            None => format!("\n{index} down"),
        };
        self.machines.iter().enumerate().map(describe).collect()
    }

    /// Returns how long it took.
    pub fn run_until(
        &mut self,
        limit_ms: u64,
        goal: &str,
        reached: impl Fn(&Self) -> bool,
    ) -> Result<u64, Violation> {
        let start_ms = self.now_ms;
        while !reached(self) {
            if self.now_ms - start_ms > limit_ms {
                return Err(Violation::Stuck(format!(
                    "waiting for {goal}: {}",
                    self.describe()
                )));
            }
            self.run_for(20)?;
        }
        Ok(self.now_ms - start_ms)
    }

    pub fn publish(&mut self, pages: u64, limit_ms: u64) -> Result<u64, Violation> {
        let goal = self.checker.pages() + pages;
        self.run_until(limit_ms, "new pages", |world| world.checker.pages() >= goal)
    }

    /// The first page below `end` that a machine should hold and does not.
    pub fn hole(&self, index: usize, end: u64) -> Option<u64> {
        let contents = &self.machines[index].disk.0.borrow().contents;
        let settings = &self.directories.latest().settings;
        let kept =
            (settings.retention_rounds).map_or(u64::MAX, |it| it.div_ceil(settings.page_rounds()));
        let first = contents
            .first
            .min(self.checker.pages().saturating_add(4).saturating_sub(kept));
        (first..end).find(|number| !contents.pages.contains_key(number))
    }

    /// Shows the checker everything that a machine would serve.
    pub fn read_archive(&mut self, index: usize) -> Result<(), Violation> {
        let (disk, latest_ms) = (&self.machines[index].disk, self.latest_ms());
        let mut stored = disk.pages().filter_map(|number| disk.get(number));
        stored.try_for_each(
            |page| match page.verify(&self.machines[index].directories, SHARD) {
                Some(_) => self.checker.served(&page, &self.directories, latest_ms),
                None => Err(Violation::BadPage(page.number.0, "void or not certified")),
            },
        )
    }

    fn latest_ms(&self) -> u64 {
        (EPOCH_MS + self.now_ms).saturating_add_signed(self.settled_error_ms)
    }

    pub fn clock_of(&self, index: usize) -> Now {
        let wall_ms =
            (EPOCH_MS + self.now_ms).saturating_add_signed(self.machines[index].clock_error_ms);
        Now {
            steady_ms: self.now_ms,
            wall_ms,
        }
    }

    /// Every machine offers every round by its own clock, and only a leader should take it.
    fn propose(&mut self, index: usize) {
        let now = self.clock_of(index);
        let machine = &mut self.machines[index];
        let Some(node) = &mut machine.node else {
            return;
        };
        let settings = &self.directories.latest().settings;
        machine.last_round = settings.round_at(now.wall_ms);
        let pattern = self.rng.random::<[u8; 8]>().into_iter().cycle();
        let layout = machine.directories.at(machine.last_round).layout.as_ref();
        let columns = usize::from(layout.map_or(1, |it| it.channels()));
        let body: Bytes = pattern
            .take(columns * usize::from(settings.column_bytes))
            .collect();
        if node
            .propose(
                proposal(&machine.directories, machine.last_round, body.clone()),
                now,
            )
            .is_ok()
        {
            self.checker.proposed(machine.last_round, body);
        }
    }

    fn step(&mut self, index: usize) -> Result<(), Violation> {
        let now = self.clock_of(index);
        let is_able = self.proposing && !self.idle.contains(&index);
        if is_able && self.machines[index].last_round != Round(now.wall_ms / ROUND_MS) {
            self.propose(index);
        }
        let machine = &mut self.machines[index];
        let Some(node) = &mut machine.node else {
            return Ok(());
        };
        for packet in machine.inbox.drain(..) {
            node.handle_message(RelayId(packet.from as u16), &packet.bytes, now);
        }
        if self.now_ms >= machine.tick_due_ms {
            machine.tick_due_ms = self.now_ms + TICK_MS;
            // Machine 0 plays the liar, and a replica among six may drop what only it was told.
            let disputed = node.disputed_rounds_from(RelayId(0));
            let was_sound = node.is_sound();
            node.tick(now);
            self.has_retreated |= was_sound && !node.is_sound();
            for round in disputed {
                if node.chain().last_round < Some(round) {
                    self.checker.note_deceived(index, round);
                }
            }
        }
        let mut events = Vec::new();
        let flushed = node.flush(now, &mut |event| events.push(event));
        if let Some(last) = &mut machine.last_traced
            && std::mem::replace(last, outline(node)) != *last
        {
            eprintln!("{} ms: {index} {last}", self.now_ms);
        }
        let wall_ms = node.known_time_ms();
        machine.known_time = Some(Now { wall_ms, ..now });
        machine.removed = flushed.is_ok() && node.is_removed();
        let is_void =
            last_repair(&machine.directories, SHARD) != last_repair(&self.directories, SHARD);
        if flushed.is_ok() && !is_void {
            self.checker
                .status(index, &node.status(), machine.pages_at_start);
        }
        if flushed.is_err() || machine.removed {
            self.kill(index);
        }
        events
            .into_iter()
            .try_for_each(|event| self.observe(index, event))
    }

    fn observe(&mut self, from: usize, event: Event) -> Result<(), Violation> {
        match event {
            Event::Send { to, message } => {
                self.trace.update(&message);
                let body = Envelope::decode(&message).map(|envelope| envelope.body);
                assert!(
                    body.is_some()
                        || WitnessRequest::decode(&message).is_some()
                        || RecallRequest::decode(&message).is_some()
                        || message == SEEN_REQUEST,
                    "replicas send well-formed messages"
                );
                let (mut versions, disk) = (self.directories.iter(), &self.machines[from].disk);
                let is_pledging = versions.all(|it| have_locks(it.settings.replicas.into()));
                (body.as_ref())
                    .and_then(|it| {
                        unsaved_promise(it, &disk.0.borrow().contents.image, is_pledging)
                    })
                    .map_or(Ok(()), |it| Err(Violation::Unsaved(it)))?;
                if let Some(Body::Signatures { number, signatures }) = &body {
                    (self.overheard).push((*number, (RelayId(from as u16), signatures[0])));
                }
                if let Some(Body::Raft {
                    term,
                    message: RaftMessage::Append { .. },
                }) = body
                {
                    let log = last_repair(&self.machines[from].directories, SHARD);
                    self.checker.led(log, term, RelayId(from as u16))?;
                }
                let packet = Packet {
                    from,
                    to: to.0.into(),
                    bytes: message,
                };
                self.network.send(packet, self.now_ms, &mut self.rng);
                Ok(())
            }
            Event::Certified(page) => {
                let follower = self.machines.last_mut().unwrap();
                let pages = [page.pages[0].1.clone()];
                (follower.witness).note_pages(&follower.directories, SHARD, &pages);
                self.checker
                    .served(&page, &self.directories, self.latest_ms())
            }
            other => unreachable!("a node does not emit {other:?}"),
        }
    }
}

impl Machine {
    fn wakes_at_ms(&self) -> Option<u64> {
        let due_ms = if self.inbox.is_empty() {
            (self.disk.next_done_ms()).map_or(self.tick_due_ms, |it| it.min(self.tick_due_ms))
        } else {
            0
        };
        self.node.as_ref().map(|_| due_ms.max(self.busy_until_ms))
    }
}

/// One line of the trace.
fn outline(node: &Node<SharedDisk>) -> String {
    let (status, report) = (node.status(), node.report());
    let (role, leader, term) = (status.role, status.leader.map(|it| it.0), report.term);
    let (last, commit, pages) = (report.last, report.commit.index, status.next_page);
    let lists = [status.needed, report.passed_over, status.dissenters];
    let [needed, passed_over, dissenters] =
        lists.map(|it| Vec::from_iter(it.iter().map(|id| id.0)));
    let waiting = node.waiting().map(|it| {
        let (at, digest) = (it.after.applied, it.ballot.digest.0[0]);
        format!("{} at {}.{} is {digest}", it.number(), at.term, at.index)
    });
    let waiting = Vec::from_iter(waiting);
    format!(
        "{role:?} under {leader:?} in {term}, log {}.{} to {commit}, {pages} pages, current {}, \
         needs {needed:?}, passes over {passed_over:?}, against {dissenters:?}, awaits {waiting:?}",
        last.term, last.index, status.current
    )
}
