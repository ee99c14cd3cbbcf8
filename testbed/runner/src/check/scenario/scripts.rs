//! The faults, each as a script of timed actions that ends with everything put right.

use lantern_protocol::PaceFor;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::check::testbed::Action::{self, *};
use crate::check::testbed::{Change, Cut as Side};
use crate::shim::{Control, Loss};
use lantern_judge::record::Node;

/// Longer than the 10 s of the first promise, so that waiting a fault out cannot pass.
const HOLD_MS: u64 = 13_000;
const DAY_S: i64 = crate::check::testbed::DAY_S as i64;

/// Actions and their times. A script's time 0 is a moment at which the agents offer to its shard.
pub type Script = Vec<(u64, Action)>;

/// Whom a script may aim at.
pub struct Aim {
    /// The replicas of one shard, its leader first.
    pub replicas: Vec<usize>,
    pub relays: Vec<Node>,
    pub agents: Vec<Node>,
    pub phones: Vec<Node>,
    pub round_ms: u64,
    pub rng: ChaCha8Rng,
}

pub struct Fault {
    pub name: &'static str,
    /// Two faults that destroy synced data can together destroy every copy, so they never mix.
    pub destroys: bool,
    pub script: fn(&mut Aim) -> Script,
}

const fn fault(name: &'static str, script: fn(&mut Aim) -> Script) -> Fault {
    Fault {
        name,
        destroys: false,
        script,
    }
}

const fn destroying(name: &'static str, script: fn(&mut Aim) -> Script) -> Fault {
    Fault {
        name,
        destroys: true,
        script,
    }
}

pub const FAULTS: &[Fault] = &[
    fault("kill-leader", |aim| {
        down(aim.in_commit(), aim.minority(), HOLD_MS)
    }),
    fault("kill-replica", |aim| down(0, aim.second(), HOLD_MS)),
    fault("pause-leader", |aim| {
        paused(aim.in_commit(), aim.minority())
    }),
    fault("pause-replica", |aim| paused(0, aim.second())),
    fault("cut-leader", |aim| {
        cut(aim.in_commit(), side(aim.minority()))
    }),
    fault("deaf-leader", |aim| {
        cut(
            aim.in_commit(),
            Side {
                outward: false,
                ..side(aim.first(1))
            },
        )
    }),
    fault("mute-leader", |aim| {
        cut(
            aim.in_commit(),
            Side {
                inward: false,
                ..side(aim.first(1))
            },
        )
    }),
    fault("mute-replica", |aim| {
        let second = side(aim.second());
        cut(
            0,
            Side {
                inward: false,
                ..second
            },
        )
    }),
    fault("cut-from-all", |aim| {
        cut(
            aim.in_commit(),
            Side {
                clients: true,
                ..side(aim.minority())
            },
        )
    }),
    fault("flapping", flapping),
    fault("trickling", trickling),
    fault("udp-blocked", |aim| datagrams_lost(aim, 100)),
    fault("udp-lossy", |aim| datagrams_lost(aim, 20)),
    fault("slow-disk", |aim| {
        set(aim.minority(), Control::SyncDelayMs, 3_000)
    }),
    fault("full-disk", |aim| set(aim.minority(), Control::DiskFull, 1)),
    fault("all-disks-full", |aim| {
        set(aim.relays.clone(), Control::DiskFull, 1)
    }),
    fault("agent-disk-full", |aim| {
        set(aim.agents[..1].to_vec(), Control::DiskFull, 1)
    }),
    fault("start-on-full-disk", start_on_full_disk),
    fault("clocks-seconds-off", |aim| clocks(aim, 5)),
    fault("clocks-a-day-ahead", |aim| clocks(aim, DAY_S)),
    fault("clocks-a-day-behind", |aim| clocks(aim, -DAY_S)),
    fault("torn-write", |aim| power(aim.minority(), Loss::Torn, aim)),
    fault("garbage-write", |aim| {
        power(aim.minority(), Loss::Garbage, aim)
    }),
    fault("agents-lose-power", |aim| {
        power(aim.agents.clone(), Loss::Torn, aim)
    }),
    fault("kill-agents", |aim| {
        down(aim.in_commit(), aim.agents.clone(), 1_000)
    }),
    fault("pause-agents", |aim| {
        paused(aim.in_commit(), aim.agents.clone())
    }),
    fault("cut-agents", |aim| {
        let agents = Side {
            clients: true,
            ..side(aim.agents.clone())
        };
        cut(aim.in_commit(), agents)
    }),
    fault("late-receipts", late_receipts),
    fault("phones-in-mid-page", phones_in_mid_page),
    fault("phones-away", |aim| paused(0, aim.phones.clone())),
    fault("rolling-restart", rolling_restart),
    fault("half-down", |aim| {
        down(aim.in_commit(), aim.half(), HOLD_MS)
    }),
    fault("all-killed", |aim| {
        down(aim.in_commit(), aim.relays.clone(), 2_000)
    }),
    fault("all-lose-power", |aim| {
        power(aim.everyone(), Loss::Torn, aim)
    }),
    fault("restart-with-two-down", restart_with_two_down),
    fault("new-pace", |aim| unheard(aim, Change::Pace)),
    fault("new-budget", |aim| unheard(aim, Change::Budget)),
    fault("new-layout", |aim| unheard(aim, Change::Layout)),
    fault("other-pace-and-back", other_pace_and_back),
    fault("silent-pairs", silent_pairs),
    fault("stolen-laptop", stolen_laptop),
    destroying("replace-relay", replace_relay),
    destroying("corrupt-record", corrupt_record),
    destroying("corrupt-after-reboot", |aim| {
        let reboot = (0, LosePower(aim.first(1), Loss::Clean));
        [vec![reboot], corrupt_record(aim)].concat()
    }),
    destroying("empty-disk", |aim| forgetful(aim, Wipe, 2)),
    destroying("old-disk", |aim| forgetful(aim, Rollback, 2)),
    // A rollback that leaves no trace must be the only bad disk while replicas are silent.
    destroying("old-image", |aim| forgetful(aim, Rewind, 1)),
];

impl Fault {
    /// Whether a federation that is founded at this pace can suffer it.
    pub fn applies(&self, pace_for: PaceFor) -> bool {
        match self.name {
            "new-budget" => pace_for == PaceFor::Whole,
            "new-layout" | "silent-pairs" => pace_for == PaceFor::Light,
            _ => true,
        }
    }
}

impl Aim {
    /// A moment between the offers and the receipt.
    fn in_commit(&mut self) -> u64 {
        self.rng.random_range(1..30)
    }

    fn first(&self, count: usize) -> Vec<Node> {
        self.replicas[..count]
            .iter()
            .map(|&relay| Node::Relay(relay))
            .collect()
    }

    /// A replica that does not lead.
    fn second(&self) -> Vec<Node> {
        self.first(2).split_off(1)
    }

    /// How many replicas may be down.
    fn spare(&self) -> usize {
        (self.replicas.len() - 1) / 2
    }

    /// That many, from the leader on. With more down, promise 1 would set no deadline.
    fn minority(&self) -> Vec<Node> {
        self.first(self.spare())
    }

    fn half(&mut self) -> Vec<Node> {
        use rand::seq::IndexedRandom;
        self.relays
            .sample(&mut self.rng, self.relays.len() / 2)
            .copied()
            .collect()
    }

    fn everyone(&self) -> Vec<Node> {
        [&self.relays[..], &self.agents, &self.phones].concat()
    }
}

fn down(at_ms: u64, nodes: Vec<Node>, for_ms: u64) -> Script {
    vec![(at_ms, Kill(nodes.clone())), (for_ms, Start(nodes))]
}

fn paused(at_ms: u64, nodes: Vec<Node>) -> Script {
    vec![(at_ms, Pause(nodes.clone())), (HOLD_MS, Resume(nodes))]
}

fn side(side: Vec<Node>) -> Side {
    Side {
        side,
        inward: true,
        outward: true,
        clients: false,
    }
}

fn cut(at_ms: u64, side: Side) -> Script {
    vec![(at_ms, Cut(side.clone())), (HOLD_MS, Heal(side))]
}

fn set(nodes: Vec<Node>, control: Control, value: i64) -> Script {
    vec![
        (0, Set(nodes.clone(), control, value)),
        (HOLD_MS, Set(nodes, control, 0)),
    ]
}

fn datagrams_lost(aim: &mut Aim, percent: u32) -> Script {
    vec![
        (aim.in_commit(), LoseDatagrams(percent)),
        (HOLD_MS, LoseDatagrams(0)),
    ]
}

fn flapping(aim: &mut Aim) -> Script {
    let (mut script, mut at_ms) = (Vec::new(), 0);
    while at_ms < HOLD_MS {
        let side = side(aim.minority()[aim.rng.random_range(0..aim.spare())..].to_vec());
        script.push((at_ms, Cut(side.clone())));
        at_ms += aim.rng.random_range(200..2_000);
        script.push((at_ms, Heal(side)));
        at_ms += aim.rng.random_range(100..1_000);
    }
    script
}

/// Agents hear nothing for a round or two at a time, so they plan and offer with receipts outstanding.
fn late_receipts(aim: &mut Aim) -> Script {
    let deaf = Side {
        outward: false,
        clients: true,
        ..side(aim.agents.clone())
    };
    let (mut script, mut at_ms) = (Vec::new(), aim.in_commit());
    while at_ms < HOLD_MS {
        script.push((at_ms, Cut(deaf.clone())));
        at_ms += aim.rng.random_range(aim.round_ms / 2..2 * aim.round_ms);
        script.push((at_ms, Heal(deaf.clone())));
        at_ms += aim.rng.random_range(aim.round_ms / 4..aim.round_ms);
    }
    script
}

fn start_on_full_disk(aim: &mut Aim) -> Script {
    let nodes = [&aim.minority(), &aim.agents[..1]].concat();
    [
        set(nodes.clone(), Control::DiskFull, 1),
        down(1_000, nodes, 2_000),
    ]
    .concat()
}

/// A minority keeps sending, ever further behind, for long enough that a phone must leave it.
fn trickling(aim: &mut Aim) -> Script {
    let slowed = |relay| {
        [
            (0, Trickle(relay, 2 * aim.round_ms)),
            (2 * HOLD_MS, Trickle(relay, 0)),
        ]
    };
    aim.minority().into_iter().flat_map(slowed).collect()
}

fn clocks(aim: &mut Aim, offset_s: i64) -> Script {
    let nodes = [&aim.first(1), &aim.agents[..1], &aim.phones[..2]].concat();
    let second = set(aim.second(), Control::ClockOffsetS, -offset_s);
    [set(nodes, Control::ClockOffsetS, offset_s), second].concat()
}

/// Syncs are slowed first, so that the power fails while many writes are waiting for theirs.
fn power(nodes: Vec<Node>, loss: Loss, aim: &mut Aim) -> Script {
    let at_ms = aim.round_ms + aim.rng.random_range(20..700);
    vec![
        (0, Set(nodes.clone(), Control::SyncDelayMs, 300)),
        (at_ms, LosePower(nodes.clone(), loss)),
        (at_ms, Set(nodes.clone(), Control::SyncDelayMs, 0)),
        (at_ms + 2_000, Start(nodes)),
    ]
}

fn phones_in_mid_page(aim: &mut Aim) -> Script {
    let mut script = down(2 * aim.round_ms, aim.phones.clone(), 3 * aim.round_ms);
    for &phone in &aim.phones {
        script.extend([
            (0, Halve(phone, true)),
            (2 * aim.round_ms, Halve(phone, false)),
        ]);
    }
    script
}

fn rolling_restart(aim: &mut Aim) -> Script {
    let step_ms = 2 * HOLD_MS / aim.relays.len() as u64;
    let restart = |(step, &relay): (usize, &Node)| {
        let at_ms = step as u64 * step_ms;
        down(at_ms, vec![relay], at_ms + 300)
    };
    aim.relays.iter().enumerate().flat_map(restart).collect()
}

/// As many are down as may be. Another restarts, and must make a majority with those that are left.
fn restart_with_two_down(aim: &mut Aim) -> Script {
    let another = aim.first(aim.spare() + 1).split_off(aim.spare());
    [
        down(0, aim.minority(), 4_000 + HOLD_MS),
        down(3_000 + aim.in_commit(), another, 4_000),
    ]
    .concat()
}

/// The directory changes while the leader, an agent and a phone are down and cannot hear of it.
fn unheard(aim: &mut Aim, change: Change) -> Script {
    let absent = [&aim.first(1), &aim.agents[1..2], &aim.phones[2..3]].concat();
    let mut script = down(0, absent, HOLD_MS);
    script.push((aim.in_commit(), Administer(change)));
    script
}

/// One phone more is away through both changes, and comes back to a backlog of both paces.
fn other_pace_and_back(aim: &mut Aim) -> Script {
    let there = unheard(aim, Change::PaceFor);
    let back = later(HOLD_MS + 12_000, there.clone());
    let away = down(0, aim.phones[3..4].to_vec(), 2 * HOLD_MS + 12_000);
    [there, back, away].concat()
}

/// Each minority in turn says nothing and closes nothing, so a phone loses her front and every partner.
fn silent_pairs(aim: &mut Aim) -> Script {
    let replicas = aim.first(aim.replicas.len());
    let turns = (0..).zip(replicas.chunks(aim.spare()));
    Vec::from_iter(
        turns.flat_map(|(turn, silent)| {
            later(turn * HOLD_MS, paused(aim.in_commit(), silent.to_vec()))
        }),
    )
}

fn later(by_ms: u64, script: Script) -> Script {
    Vec::from_iter(
        script
            .into_iter()
            .map(|(at_ms, action)| (at_ms + by_ms, action)),
    )
}

/// An agent with a full outbox is revoked and runs on. Then its store moves to a new device.
fn stolen_laptop(aim: &mut Aim) -> Script {
    vec![
        (aim.in_commit(), Administer(Change::Revoke(0))),
        (HOLD_MS, Administer(Change::ReplaceOrganizer(0))),
        (HOLD_MS, Start(aim.agents[..1].to_vec())),
    ]
}

/// The leader is seized, and its successor starts after the new directory has taken effect.
fn replace_relay(aim: &mut Aim) -> Script {
    let seized = Change::ReplaceRelay(aim.replicas[0]);
    vec![
        (aim.in_commit(), Administer(seized)),
        (HOLD_MS, Start(aim.first(1))),
    ]
}

fn corrupt_record(aim: &mut Aim) -> Script {
    let share = aim.rng.random_range(0.05..1.0);
    vec![
        (aim.in_commit(), Corrupt(aim.replicas[0], share)),
        (1_000, Start(aim.first(1))),
    ]
}

/// The sequence in which textbook Raft loses a saved entry. A minority is cut off, so new entries
/// are on a bare majority. As many of those go down and the rest, up to `most`, forget them. Those that
/// forgot now make a majority with those that never knew.
fn forgetful(aim: &mut Aim, forget: fn(usize) -> Action, most: usize) -> Script {
    let (holders, count, spare) = (aim.minority(), aim.replicas.len(), aim.spare());
    let behind = side(aim.first(count).split_off(count - spare));
    let forgetful = aim.replicas[spare..count - spare].iter().take(most);
    let each = |at_ms, action: fn(usize) -> Action| {
        Vec::from_iter(forgetful.clone().map(|it| (at_ms, action(*it))))
    };
    [
        each(0, Snapshot),
        vec![(0, Cut(behind.clone())), (8_000, Kill(holders.clone()))],
        each(8_000, forget),
        vec![(8_000, Heal(behind))],
        each(8_000, |it| Start(vec![Node::Relay(it)])),
        vec![(8_000 + HOLD_MS, Start(holders))],
    ]
    .concat()
}
