//! What happens next, drawn at random: a command, a fault, or time.

use lantern_federation::Change;
use lantern_federation::change::{Recovery, Tuning};
use lantern_protocol::founding::{Request, Role};
use lantern_protocol::{Card, Directories, Identity, OrganizerId, RelayId, Shard};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::administrator::Administrator;
use crate::rules::Verdict;

/// Requests come from this few keys, so that some are given twice.
const KEYS: u8 = 12;

pub fn act(life: &mut Administrator) -> Verdict {
    let held = life.folder().directories().unwrap();
    if life.mishaps.random_ratio(1, 8) {
        mishap(life)?;
    }
    match life.rng.random_range(0..100) {
        0..45 => {
            let change = change(life, &held);
            let delays = [None, None, Some(0), Some(10), Some(60), Some(86_400)];
            let (delay_s, offline) = (pick(life, &delays), life.rng.random_ratio(1, 6));
            match life.sign(change, delay_s, offline)? && life.rng.random_ratio(4, 5) {
                true => life.publish(),
                false => Ok(()),
            }
        }
        45..50 => life.publish(),
        50..53 => life.fetch(),
        53..59 => life.status().map(drop),
        59..67 => {
            let looks = pick(life, &[2, 5, 40]);
            life.rebalance(looks).map(drop)
        }
        67..71 => {
            let shard = pick(life, &[None, Some(Shard(0)), Some(Shard(0))]);
            let late_s = *[0, 0, 0, 30].choose(&mut life.mishaps).unwrap();
            life.repair(shard, late_s)
        }
        71..74 => {
            life.copy ^= 1;
            life.diary.push("use the other folder".into());
            Ok(())
        }
        74..86 => {
            let seconds = pick(life, &[2, 15, 15, 130, 90_000]);
            life.wait(seconds);
            Ok(())
        }
        _ => {
            fault(life);
            Ok(())
        }
    }
}

/// Her clock goes wrong, she grows slow, or she repairs a shard that has only lost its links.
fn mishap(life: &mut Administrator) -> Verdict {
    let rng = &mut life.mishaps;
    let error_ms = *[0, -4_000, -60_000, -900_000, 18_000_000]
        .choose(rng)
        .unwrap();
    let fetches = rng.random_bool(0.5).then(|| rng.random_range(0..12));
    let (late_s, is_split) = (*[0, 0, 30].choose(rng).unwrap(), rng.random_bool(0.5));
    life.thinks_s = *[0, 0, 40].choose(rng).unwrap();
    life.cluster().her_error_ms = error_ms;
    life.diary.push(format!("her clock is {error_ms:+} ms off"));
    if is_split {
        life.diary
            .push(format!("the relays lose their links; fetches: {fetches:?}"));
        life.cluster().is_split = true;
        life.wait(20);
        life.cluster().fetches_left = fetches;
        life.repair(Some(Shard(0)), late_s)?;
        life.cluster().fetches_left = None;
        life.cluster().is_split = false;
        life.wait(15);
    }
    Ok(())
}

/// The keys of all relays that may ask to join.
pub fn newcomers() -> impl Iterator<Item = Identity> {
    (KEYS..2 * KEYS).map(|number| Identity::from_seed(&[number; 32]))
}

fn pick<T: Copy>(life: &mut Administrator, choices: &[T]) -> T {
    *choices.choose(&mut life.rng).unwrap()
}

pub fn recover(life: &Administrator, back_to: Option<u32>) -> Change {
    Change::Recover(Recovery {
        file: life.recovery_key(),
        back_to,
        ..Recovery::default()
    })
}

fn change(life: &mut Administrator, held: &Directories) -> Change {
    let (newest, rng) = (held.latest(), &mut life.rng);
    let organizer = OrganizerId(rng.random_range(0..6));
    let relays = Vec::from_iter(newest.relays.iter().map(|it| it.id));
    let relay = *relays.choose(rng).unwrap();
    let recent = newest.version.saturating_sub(rng.random_range(0..3)).max(1);
    match rng.random_range(0..24) {
        0..2 => Change::AddOrganizers(vec![device(rng)]),
        2..6 => Change::Revoke(organizer),
        6..8 => {
            let request = device(rng);
            match newest.organizer_with_key(&request.card.signing) {
                Some(hers) if hers.id == organizer => Change::ResizeOrganizer(organizer, request),
                _ => Change::ReplaceOrganizer(organizer, request),
            }
        }
        8..10 => {
            let count = rng.random_range(1..3);
            Change::AddRelays((0..count).map(|_| machine(rng)).collect(), None)
        }
        10..12 => {
            let count = rng.random_range(1..4);
            Change::RetireRelays(relays.sample(rng, count).copied().collect())
        }
        12..14 => Change::ReplaceRelay(relay, machine(rng), None, None),
        14..17 => Change::Set(tuning(rng)),
        17..21 => Change::Withdraw(recent),
        21 => Change::RotateKey,
        22 => recover(life, None),
        _ => {
            let version = rng.random_range(1..=newest.version);
            recover(life, Some(version))
        }
    }
}

fn device(rng: &mut StdRng) -> Request {
    let role = Role::Organizer {
        name: format!("Organizer {}", rng.random_range(0..8)),
        roster: *[10, 40_000].choose(rng).unwrap(),
    };
    Request::new(role, &Identity::from_seed(&[rng.random_range(0..KEYS); 32]))
}

pub fn machine(rng: &mut StdRng) -> Request {
    let number = KEYS + rng.random_range(0..KEYS);
    let role = Role::Relay {
        cooperative: format!("Cooperative {}", rng.random_range(0..16)),
        mesh_address: format!("r{number}:1"),
        public_address: format!("r{number}:2"),
    };
    Request::new(role, &Identity::from_seed(&[number; 32]))
}

fn tuning(rng: &mut StdRng) -> Tuning {
    let mut tuning = Tuning::default();
    match rng.random_range(0..4) {
        0 => tuning.pace = Some(rng.random_range(4..40)),
        1 => tuning.peak = [20_000, 40_000].choose(rng).copied(),
        2 => tuning.epsilon = [0.0, 1.0].choose(rng).copied(),
        _ => tuning.retention_days = Some(rng.random_range(0..30)),
    }
    tuning
}

/// The last relay never dies, since the others would lose the history with it.
fn fault(life: &mut Administrator) {
    let mut cluster = life.cluster().clone();
    let (directory, rng) = (cluster.in_force().clone(), &mut life.rng);
    let up = Vec::from_iter(directory.relays.iter().filter(|it| cluster.is_up(it.id)));
    let (relay, agent) = (up.choose(rng), directory.organizers.choose(rng));
    let mut stop = |card: Card| cluster.down.insert(card.signing);
    let what = match (rng.random_range(0..12), relay, agent) {
        (0..6, Some(relay), _) if up.len() > 1 => {
            stop(relay.card);
            format!("relay {} dies", relay.id)
        }
        (6, _, Some(agent)) => {
            stop(agent.card);
            format!("organizer {} switches off", agent.id)
        }
        (7, ..) if directory.settings.replicas >= 3 => {
            let liar: RelayId = directory.shards[0][0];
            cluster.shards[0].liar = Some(liar);
            format!("relay {liar} lies")
        }
        _ => {
            let back = cluster.down.iter().copied().choose(rng);
            back.inspect(|key| _ = cluster.down.remove(key));
            let relay = back.and_then(|key| directory.relay_with_key(&key));
            format!("{:?} starts again", relay.map(|it| it.id))
        }
    };
    cluster.wait(20);
    *life.cluster() = cluster;
    life.diary.push(what);
}
