//! An organizer's computer: the product's agent on a real store, and its links.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use lantern_agent::{Agent, Event, Lock, Options, SimulatedAgent};
use lantern_local_federation::founding::Local;
use lantern_protocol::{Directories, RelayId, Stretch};
use lantern_round::{ToAgent, ToRelay};
use lantern_sending::{LinkState, Transport};
use lantern_simulation::Seat;
use tokio::sync::mpsc;

/// Short, so that audience keys are in use within a life.
const KEY_DELAY: Duration = Duration::from_secs(4);

pub struct Desk {
    /// `None` from a crash to the next start.
    pub running: Option<SimulatedAgent>,
    pub events: mpsc::UnboundedReceiver<Event>,
    options: Options,
    disk: PathBuf,
    wires: Wires,
    outgoing: Vec<(RelayId, ToRelay)>,
}

#[derive(Default)]
struct Wires {
    linked: BTreeMap<RelayId, Stretch>,
    dialled: usize,
    round_trip_ms: u64,
}

impl Desk {
    pub fn new(keys: &Local, organizer: usize, disks: &Path) -> Self {
        let (sender, events) = mpsc::unbounded_channel();
        let mut desk = Self {
            running: None,
            events,
            options: Options {
                events: Some(sender),
                key_delay: Some(KEY_DELAY),
                fetches_drops: false,
                ..Options::default()
            },
            disk: disks.join(organizer.to_string()),
            wires: Wires::default(),
            outgoing: Vec::new(),
        };
        std::fs::create_dir(&desk.disk).unwrap();
        let directories = Directories::new(keys.directory.clone()).unwrap();
        Agent::create(
            &desk.folder(),
            &keys.organizers[organizer],
            &directories,
            &lock(),
        )
        .unwrap();
        desk.start();
        desk
    }

    pub fn agent(&self) -> Agent {
        self.running.as_ref().expect("it runs").agent()
    }

    pub fn backup_file(&self) -> PathBuf {
        self.disk.join("backup")
    }

    /// The folder is lost, and made again from the backup.
    pub fn restore(&mut self) {
        self.running = None;
        std::fs::remove_dir_all(self.folder()).unwrap();
        Agent::restore(&self.backup_file(), &self.folder(), &lock(), None).unwrap();
    }

    fn folder(&self) -> PathBuf {
        self.disk.join("agent")
    }

    fn start(&mut self) {
        (self.running, self.wires) = Default::default();
        let opened = SimulatedAgent::open(&self.folder(), &lock(), self.options.clone());
        self.running = Some(opened.expect("the agent starts"));
    }
}

fn lock() -> Lock {
    Lock::key([9; 32])
}

impl Seat for Desk {
    fn restart(&mut self, _: u64) {
        self.start();
    }

    fn handle_unlinked(&mut self, relay: RelayId) {
        if let Some(agent) = self.wires.linked.remove(&relay).and(self.running.as_mut()) {
            agent.handle_unlinked(relay);
        }
    }

    fn handle(&mut self, from: RelayId, frame: ToAgent, round_trip_ms: u64, _: u64) {
        self.wires.round_trip_ms = round_trip_ms;
        if let Some(agent) = self.running.as_mut().filter(|_| self.wires.is_linked(from)) {
            agent.handle_frame(from, frame, &self.wires);
        }
    }

    fn note_stretch(&mut self, relay: RelayId, stretch: Stretch) {
        (self.wires.linked.entry(relay)).and_modify(|it| *it = stretch);
    }

    fn step(&mut self, reachable: &[RelayId], now_ms: u64) {
        let agent = self.running.as_mut().expect("it runs");
        let versions = (agent.dials().into_iter()).flat_map(|it| it.current_and_coming(now_ms));
        let mut dialled = Vec::from_iter(versions.flat_map(|it| &it.relays).map(|it| it.id));
        dialled.sort();
        dialled.dedup();
        self.wires.dialled = dialled.len();
        dialled.retain(|it| reachable.contains(it));
        for (relay, _) in (self.wires.linked).extract_if(.., |it, _| !dialled.contains(it)) {
            agent.handle_unlinked(relay);
        }
        for relay in dialled {
            self.wires.linked.entry(relay).or_insert_with(|| {
                agent.handle_linked(relay);
                Stretch::NONE
            });
        }
        self.outgoing.extend(agent.poll(&self.wires));
        agent.work();
    }

    fn outgoing(&mut self) -> &mut Vec<(RelayId, ToRelay)> {
        self.outgoing.retain(|it| self.wires.is_linked(it.0));
        &mut self.outgoing
    }
}

impl Transport for Wires {
    fn is_linked(&self, relay: RelayId) -> bool {
        self.linked.contains_key(&relay)
    }

    fn state(&self, relay: RelayId) -> LinkState {
        LinkState {
            round_trip_ms: self.round_trip_ms,
            queued_bytes: 0,
            stretch: self.linked.get(&relay).copied().unwrap_or_default(),
        }
    }

    fn counts(&self) -> (usize, usize) {
        (self.linked.len(), self.dialled)
    }
}
