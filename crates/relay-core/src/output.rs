//! What the core asks of its shell.

use bytes::Bytes;
use lantern_budget::{NoiseScale, Sums};
use lantern_protocol::{PublicKey, RelayId, Round, Shard, Stretch};
use lantern_replica::Placing;
use lantern_round::{Refusal, ToAgent};

pub enum Output {
    Agent(PublicKey, ToAgent),
    Agents(ToAgent),
    /// A message of the privacy budget. These keep their order.
    Budget(RelayId, Bytes),
    /// For this relay's replica. Answer a refusal with [`Input::Refused`](crate::Input::Refused).
    Propose {
        shard: Shard,
        round: Round,
        /// The version under which the round ran.
        directory: u32,
        pages: Vec<Bytes>,
        placing: Placing,
    },
    /// Answer with [`Input::Noise`](crate::Input::Noise). Draw it on another thread, since the time
    /// that it takes tells its size.
    Draw(NoiseScale),
    /// The budget's sums have changed. They are public, and should outlast a restart.
    Sums(Sums),
    /// The relay's own has changed. Pass it on to the links and the replicas.
    Stretch(Stretch),
    /// For the operator: a round that this relay led has ended so long after its offer time.
    Ended {
        shard: Shard,
        round: Round,
        took_ms: u64,
        failure: Option<&'static str>,
    },
}

impl Output {
    /// Tells every agent that the round leaves no page.
    pub(crate) fn lost((shard, round): (Shard, Round), refusal: Refusal) -> Self {
        Self::Agents(ToAgent::Refused {
            shard,
            round,
            refusal,
        })
    }
}
