//! One noisy sum between two relays and two agents, in which chosen messages are altered.
//!
//! Random bytes never name the right attempt or pass a range proof, so most edits are masks over an
//! honest message. Invitations, shares, checks, parts and sums all pass through them.
#![no_main]

use std::collections::VecDeque;
use std::sync::LazyLock;

use lantern_budget::{Claimant, Counter, Outgoing, Recipient, Sums};
use lantern_protocol::{Budget, Directories, OrganizerId, RelayId, Round};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

const PERIOD: Round = Round(800);
const STEPS_PER_ROUND: u64 = 4;
/// An honest sum takes twelve.
const MESSAGES: u8 = 16;

static DIRECTORIES: LazyLock<Directories> = LazyLock::new(|| {
    let local = lantern_fuzz::federation(&["relay.invalid:1"; 2], Some(Budget::new(1000)));
    Directories::new(local.directory).unwrap()
});

/// Which message, how many of its bytes to keep if not all, and a mask that may lengthen it.
type Edit = (u8, Option<u8>, Vec<u8>);

struct World {
    relays: [Counter; 2],
    agents: Vec<Claimant>,
    edits: Vec<Edit>,
    sent: u8,
    rng: ChaCha8Rng,
}

impl World {
    fn new(edits: Vec<Edit>) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        let relays = [0, 1].map(|id| {
            let mut relay = Counter::new(RelayId(id), Sums::default(), &mut rng);
            let scale = relay.wanted_noise(&DIRECTORIES, 0).unwrap();
            relay.handle_noise(scale.draw(&mut rng));
            relay
        });
        let organizers = DIRECTORIES.latest().organizers.iter();
        let mut agents: Vec<_> = organizers.map(|o| Claimant::new(o.card.signing)).collect();
        agents[0].add(1000);
        Self {
            relays,
            agents,
            edits,
            sent: 0,
            rng,
        }
    }

    fn alter(&mut self, mut bytes: Vec<u8>) -> Vec<u8> {
        for (_, keep, mask) in (self.edits.iter()).filter(|edit| edit.0 % MESSAGES == self.sent) {
            bytes.truncate(keep.map_or(usize::MAX, usize::from));
            bytes.resize(bytes.len().max(mask.len()), 0);
            bytes
                .iter_mut()
                .zip(mask)
                .for_each(|(byte, mask)| *byte ^= mask);
        }
        self.sent += 1;
        bytes
    }

    fn start_round(&mut self, now_ms: u64) {
        let mut queue = VecDeque::new();
        for (from, relay) in (0..).zip(&mut self.relays) {
            let outgoing = relay.handle_round(&DIRECTORIES, now_ms);
            queue.extend(outgoing.into_iter().map(|message| (from, message)));
        }
        while let Some((from, Outgoing { to, bytes })) = queue.pop_front() {
            let (bytes, other) = (self.alter(bytes), 1 - from);
            if to == Recipient::Agents {
                for agent in &mut self.agents {
                    agent.handle_relay(&DIRECTORIES, RelayId(from), &bytes, now_ms);
                }
            } else {
                let relay = &mut self.relays[usize::from(other)];
                let answers = relay.handle_relay(&DIRECTORIES, RelayId(from), &bytes, now_ms);
                queue.extend(answers.into_iter().map(|message| (other, message)));
            }
        }
    }

    fn send_shares(&mut self, now_ms: u64) {
        for id in 0..self.agents.len() {
            let shares = self.agents[id].poll_shares(&DIRECTORIES, now_ms, &mut self.rng);
            for (to, bytes) in shares.into_iter().flatten() {
                let (from, bytes) = (OrganizerId(id as u32), self.alter(bytes));
                self.relays[usize::from(to.0)].handle_agent(&DIRECTORIES, from, &bytes);
            }
        }
    }
}

libfuzzer_sys::fuzz_target!(|edits: Vec<Edit>| {
    let directory = DIRECTORIES.latest();
    let settings = &directory.settings;
    let mut world = World::new(edits);
    for step in 0..2 * STEPS_PER_ROUND {
        let now_ms =
            settings.round_start_ms(PERIOD) + step * u64::from(settings.round_ms) / STEPS_PER_ROUND;
        if step % STEPS_PER_ROUND == 0 {
            world.start_round(now_ms);
        }
        world.send_shares(now_ms);
    }
    for sums in world.relays.iter().map(Counter::sums) {
        assert!(sums.get(PERIOD).is_some() || !world.edits.is_empty());
        assert!(sums.pace(directory, Round(PERIOD.0 + 2)) <= settings.pace);
    }
});
