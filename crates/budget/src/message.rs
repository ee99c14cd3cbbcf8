//! The budget's messages. They travel as opaque bytes on authenticated links, and each names its
//! attempt by the round in which that starts.

use lantern_protocol::{OrganizerId, Round};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Relay to agent: this relay is on duty, and has just heard from its partner.
#[derive(Serialize, Deserialize)]
pub struct Ready {
    pub attempt: Round,
}

/// Agent to relay. Its size depends on the organizer's lanes and the relay's seat, and no more.
#[derive(Serialize, Deserialize)]
pub struct Share {
    pub attempt: Round,
    pub nonce: [u8; 16],
    pub input: Vec<u8>,
}

/// Relay to relay.
#[derive(Serialize, Deserialize)]
pub enum Peer {
    /// To the partner on duty.
    Step { attempt: Round, step: Step },
    /// To everyone: the recent noisy sums, by the first round of their period.
    Sums(Vec<(Round, i64)>),
}

/// Each relay on duty sends the other these three, once each and in this order.
#[derive(Serialize, Deserialize)]
pub enum Step {
    /// Half of the key that checks the range proofs.
    Hello([u8; 32]),
    /// The sender's half of the check of every share that it holds.
    Checks(Vec<(OrganizerId, Vec<u8>)>),
    /// The sender's share of the sum over `counted`, with its noise added.
    Part {
        counted: Vec<OrganizerId>,
        value: u64,
    },
}

pub fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("a message holds only numbers and lists")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes).ok()
}
