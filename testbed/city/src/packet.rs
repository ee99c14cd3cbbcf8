//! What crosses the network, and the post that takes it from one thread to another.

use bytes::Bytes;
use lantern_fake_network::Conditions;
use lantern_feed::{Load, Network, Refusal, follower};
use lantern_protocol::{RelayId, Shard};
use rand::rngs::StdRng;

/// With the wait for the next tick, a round trip takes 40 to 80 ms.
pub const CONDITIONS: Conditions = Conditions {
    trip_ms: 30,
    ..Conditions::LOSSY
};

/// A connection, by its client's thread and a number that is never used again there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u16, pub u32);

pub enum Packet {
    Relay(RelayId, ToRelay),
    Client(ConnectionId, ToClient),
}

pub enum ToRelay {
    Dial(ConnectionId, Network),
    Get(ConnectionId, String),
    HangUp(ConnectionId),
    Follow(RelayId, Shard, follower::Message),
    Ping(RelayId, Load),
    /// The relay's replica has this page.
    Certified(Shard, u64),
}

pub enum ToClient {
    /// TCP's answer, which does not wait for the relay's process.
    Accepted,
    /// The end of the handshake.
    Secured,
    /// Signals and a page of a feed.
    Fed(Vec<u8>, Bytes),
    Answer(Result<Bytes, Refusal>),
    Reset,
}

/// Each with its time of arrival.
pub type Packets = Vec<(u64, Packet)>;

pub struct Post {
    /// By the thread that they are for.
    pub batches: Vec<Packets>,
    pub rng: StdRng,
}

impl Post {
    /// It arrives no sooner than `last_ms`, which keeps a connection's packets in order.
    pub fn send(&mut self, (sent_ms, last_ms): (u64, &mut u64), bytes: usize, packet: Packet) {
        *last_ms = (sent_ms + CONDITIONS.delay_ms(bytes, &mut self.rng)).max(*last_ms);
        let thread = match &packet {
            Packet::Relay(relay, _) => usize::from(relay.0) % self.batches.len(),
            Packet::Client(connection, _) => connection.0.into(),
        };
        self.batches[thread].push((*last_ms, packet));
    }
}
