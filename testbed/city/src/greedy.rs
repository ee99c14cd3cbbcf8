//! One client with many connections to every relay, all from one network.

use lantern_phone::{Connection, Network, Piece, Request};
use lantern_protocol::Bucket;

use crate::scenario::Greed;
use crate::wires::{Access, Shared};
use crate::world::World;

const NETWORK: lantern_feed::Network = lantern_feed::Network(u32::MAX);
/// Its connections are numbered as clients from here on.
pub const FIRST_CLIENT: usize = 1 << 30;

pub struct Greedy<'a> {
    world: &'a World,
    greed: Greed,
    connections: Vec<Box<dyn Connection>>,
}

impl<'a> Greedy<'a> {
    pub fn new(world: &'a World, wires: &Shared, (greed, each): (Greed, u32)) -> Self {
        let relays = world.directory().relays.iter().cycle();
        let count = world.directory().relays.len() * each as usize;
        let dial = |(client, relay)| {
            let mut access = Access {
                wires: wires.clone(),
                client,
                network: NETWORK,
                only: Vec::new(),
            };
            access.dial(Some(relay))
        };
        let mut greedy = Self {
            world,
            greed,
            connections: (FIRST_CLIENT..).zip(relays).take(count).map(dial).collect(),
        };
        (0..count).for_each(|index| greedy.ask(index));
        greedy
    }

    pub fn step(&mut self, client: usize) {
        let index = client - FIRST_CLIENT;
        while let Ok(Some(piece)) = self.connections[index].receive() {
            if matches!(piece, Piece::End) {
                self.ask(index);
            }
        }
    }

    fn ask(&mut self, index: usize) {
        let nth = index / self.world.directory().relays.len();
        let bucket = Bucket((nth % usize::from(self.world.settings().buckets)) as u16);
        let next = self.world.next_page(self.world.shard_of(bucket));
        let path = match self.greed {
            Greed::Streams => format!("/v1/buckets/{bucket}/feed"),
            Greed::Pulls => format!("/v1/buckets/{bucket}/pages?from={}", next.saturating_sub(4)),
        };
        self.connections[index].send(Request::Get(&path));
    }
}
