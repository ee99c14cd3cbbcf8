//! What relays tell each other about a round.

use bytes::Bytes;
use lantern_committee::Message;
use lantern_protocol::committee::{Attestation, SignedDuty};
use lantern_protocol::{RelayId, Round, Shard};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ToPeer {
    pub shard: Shard,
    pub round: Round,
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    /// From the leader to each candidate. One that agrees on the time and the directory answers.
    Probe {
        directory: u32,
    },
    Ready(Ready),
    /// From the leader to the three that it picked.
    Seat(SignedDuty),
    Committee(Message),
    /// From each replica to the candidates: whom it takes for the shard's leader.
    Leader(Option<RelayId>),
    /// From a helper, as it sits, to the candidates and the replicas.
    Seated(SignedDuty),
    /// From a leader that has lost the lead to its successor: each bucket's page.
    Chosen(Vec<Bytes>, Box<Attestation>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ready {
    /// That are linked to the candidate.
    pub agents: u32,
    /// The fewest that it will choose for a page.
    pub columns: u16,
    /// How long after the offer time its rounds have lately ended.
    pub took_ms: u32,
    /// For how much longer it would take a seat.
    pub left_ms: u32,
    /// It would leave the round out, for the sake of the uplinks or of its processor.
    pub skips: bool,
}
