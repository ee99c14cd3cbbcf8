//! Replicas' signed word that phones queue for them, which lets a phone keep to one queue.
//!
//! A relay that makes her wait looks like one that has hung, and its own word could be a lie. So it passes on
//! its fellows' too. It does so before the TLS handshake, which is what a crowd waits for.

use bytes::Bytes;
use lantern_protocol::{Identity, PublicKey, RelayId, Signature};

use crate::wire::{self, Field, Malformed};

const PURPOSE: &str = "lantern crowded";
/// The TLS server name of a phone that has come to subscribe, and takes notices while she waits.
pub const QUEUE_NAME: &str = "queue.invalid";
/// In the answer to her upgrade with `?keys=1`, if the relay has taken that for her first request for keys.
pub const KEYS_HEADER: &str = "lantern-keys";
/// No word holds a phone for longer.
pub const MOST_CROWDED_MS: u32 = 20_000;
/// A notice is framed as a TLS record of application data, which no handshake begins with.
const RECORD: [u8; 3] = [23, 3, 3];

/// When its clock showed `clock_ms`, this relay expected to keep newcomers waiting for `lasts_ms` more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Crowded {
    pub relay: RelayId,
    pub clock_ms: u64,
    pub lasts_ms: u32,
    /// For a caller from a network that has nobody else in the queue. Networks take turns, so no caller waits less.
    pub least_wait_ms: u32,
    pub signature: Signature,
}

/// What a relay tells a phone that waits, or that it turns away. Nothing in it is verified.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Notice {
    pub words: Vec<Crowded>,
    /// This relay expects to let her in within a few seconds.
    pub is_near: bool,
}

wire::fields!(Crowded {
    relay,
    clock_ms,
    lasts_ms,
    least_wait_ms,
    signature
});
wire::fields!(Notice { words, is_near });

impl Crowded {
    pub fn sign(
        (relay, identity): (RelayId, &Identity),
        clock_ms: u64,
        lasts_ms: u32,
        least_wait_ms: u32,
    ) -> Self {
        Self {
            relay,
            clock_ms,
            lasts_ms,
            least_wait_ms,
            signature: identity.sign(PURPOSE, &message(clock_ms, lasts_ms, least_wait_ms)),
        }
    }

    pub fn verifies(&self, signer: &PublicKey) -> bool {
        let message = message(self.clock_ms, self.lasts_ms, self.least_wait_ms);
        signer.verifies(PURPOSE, &message, &self.signature)
    }
}

impl Notice {
    pub fn encode(&self) -> Vec<u8> {
        let mut body = Vec::new();
        self.put(&mut body);
        [&RECORD[..], &(body.len() as u16).to_be_bytes(), &body].concat()
    }

    /// Whether the bytes that start with this one are a notice.
    pub fn begins_with(first: u8) -> bool {
        first == RECORD[0]
    }

    /// Takes the first off these bytes, once all of it has come.
    pub fn take(bytes: &mut Vec<u8>) -> Result<Option<Self>, Malformed> {
        let Some((&[.., high, low], rest)) = bytes.split_first_chunk::<5>() else {
            return Ok(None);
        };
        let length = u16::from_be_bytes([high, low]).into();
        let Some(mut body) = rest.get(..length).map(Bytes::copy_from_slice) else {
            return Ok(None);
        };
        *bytes = rest[length..].to_vec();
        let notice = Field::take(&mut body)?;
        body.is_empty().then_some(Some(notice)).ok_or(Malformed)
    }
}

fn message(clock_ms: u64, lasts_ms: u32, least_wait_ms: u32) -> Vec<u8> {
    [
        &clock_ms.to_be_bytes()[..],
        &lasts_ms.to_be_bytes(),
        &least_wait_ms.to_be_bytes(),
    ]
    .concat()
}
