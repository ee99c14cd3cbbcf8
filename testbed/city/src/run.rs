//! Stepping all districts together. Nothing arrives in the tick in which it was sent, so they share
//! nothing within one.

use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, Scope, ScopedJoinHandle};

use crate::district::{District, Sent};
use crate::outcome::{Outcome, Sample, Tallies};
use crate::packet::{Packet, Packets, Post, ToRelay};
use crate::rounds::Rounds;
use crate::scenario::Scenario;
use crate::world::{TICK_MS, World};

/// A district on a thread of its own, since a phone cannot move between threads.
struct Remote<'s> {
    ticks: Sender<(u64, Vec<Packets>)>,
    sent: Receiver<Sent>,
    thread: ScopedJoinHandle<'s, Tallies>,
}

pub fn run(scenario: Scenario) -> Outcome {
    let world = &World::new(scenario);
    let size = world.scenario.size;
    let mut rounds = Rounds::new(world);
    let mut post = Post {
        batches: (0..size.threads).map(|_| Packets::new()).collect(),
        rng: world.rng(3, 0),
    };
    let (mut relays, mut seconds) = (vec![Sample::default(); size.relays.into()], Vec::new());
    let tallies = thread::scope(|scope| {
        let remotes = Vec::from_iter((1..size.threads).map(|it| Remote::start(scope, world, it)));
        let mut local = District::new(world, 0);
        let mut sent: Vec<Sent> = Vec::new();
        for now_ms in (0..=world.scenario.duration_ms).step_by(TICK_MS as usize) {
            for shard in rounds.step(now_ms, &relays) {
                for replica in world.directory().replicas(shard) {
                    let news = ToRelay::Certified(shard, world.next_page(shard) - 1);
                    post.send((now_ms, &mut 0), 1, Packet::Relay(*replica, news));
                }
            }
            let mut bags_for = |thread: usize| {
                let senders = sent
                    .iter_mut()
                    .map(|it| &mut it.batches)
                    .chain([&mut post.batches]);
                Vec::from_iter(senders.map(|batches| std::mem::take(&mut batches[thread])))
            };
            for (thread, remote) in (1..).zip(&remotes) {
                _ = remote.ticks.send((now_ms, bags_for(thread)));
            }
            sent = vec![local.step(now_ms, bags_for(0))];
            sent.extend(
                remotes
                    .iter()
                    .map(|it| it.sent.recv().expect("no district panics")),
            );
            for (relay, sample) in sent.iter().flat_map(|it| &it.samples) {
                relays[usize::from(relay.0)] = *sample;
            }
            if now_ms > 0 && now_ms.is_multiple_of(1000) {
                seconds.push(relays.clone());
            }
        }
        let threads = Vec::from_iter(remotes.into_iter().map(|remote| remote.thread));
        let mut tallies = local.finish();
        for thread in threads {
            tallies.merge(&thread.join().expect("no district panics"));
        }
        tallies
    });
    Outcome::new(world, tallies, rounds.counts, seconds)
}

impl<'s> Remote<'s> {
    fn start(scope: &'s Scope<'s, '_>, world: &'s World, thread: u16) -> Self {
        let ((ticks, ticked), (sender, sent)) = (mpsc::channel(), mpsc::channel());
        let thread = scope.spawn(move || {
            let mut district = District::new(world, thread);
            for (now_ms, batches) in ticked {
                _ = sender.send(district.step(now_ms, batches));
            }
            district.finish()
        });
        Self {
            ticks,
            sent,
            thread,
        }
    }
}
