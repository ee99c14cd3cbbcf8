//! Who is on the simulation's network, and what they send.

use bytes::Bytes;
use lantern_fake_network::Message;
use lantern_protocol::{RelayId, Shard};
use lantern_round::{ToAgent, ToRelay};
use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Party {
    Relay(usize),
    Agent(usize),
}

impl From<RelayId> for Party {
    fn from(relay: RelayId) -> Self {
        Self::Relay(relay.0.into())
    }
}

#[derive(Clone, Debug, Serialize)]
pub enum Frame {
    Raft(Shard, Bytes),
    Budget(Bytes),
    ToRelay(ToRelay),
    ToAgent(ToAgent),
}

impl Message for Frame {
    fn bytes(&self) -> usize {
        postcard::experimental::serialized_size(self).expect("frames have sized parts")
    }

    fn keeps_order(&self) -> bool {
        matches!(
            self,
            Self::Raft(..)
                | Self::Budget(_)
                | Self::ToAgent(ToAgent::Receipt(_) | ToAgent::Published { .. })
                | Self::ToRelay(
                    ToRelay::Follow { .. } | ToRelay::Watch { .. } | ToRelay::Unfollow { .. }
                )
        )
    }
}
