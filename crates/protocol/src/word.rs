//! A replica's signed word that its shard has no newer page.
//!
//! Every saved page is on one of any majority of the replicas. So a majority's words tell a phone what
//! asking them would, and any relay can pass them on.

use serde::{Deserialize, Serialize};

use crate::{Directories, Identity, RelayId, Settings, Shard, Signature};

const PURPOSE: &str = "no newer page";
/// For the way from a replica through a relay's queue to a phone.
const TRAVEL_MS: u64 = 1500;

/// At `clock_ms`, by its own clock, `replica` had no page from `next` on. At the whole pace it was
/// in touch with its shard too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Word {
    pub replica: RelayId,
    pub next: u64,
    pub clock_ms: u64,
    pub signature: Signature,
}

impl Word {
    pub fn sign(
        (replica, identity): (RelayId, &Identity),
        (directories, shard): (&Directories, Shard),
        next: u64,
        clock_ms: u64,
    ) -> Self {
        Self {
            replica,
            next,
            clock_ms,
            signature: identity.sign(PURPOSE, &statement(directories, shard, next, clock_ms)),
        }
    }

    /// Whether it is from one of the shard's replicas, under the directory in force at its time.
    pub fn verifies(&self, directories: &Directories, shard: Shard) -> bool {
        let directory = directories.at_time(self.clock_ms);
        let statement = statement(directories, shard, self.next, self.clock_ms);
        directory.replicas(shard).contains(&self.replica)
            && (directory.relay(self.replica))
                .is_some_and(|it| (it.card.signing).verifies(PURPOSE, &statement, &self.signature))
    }

    /// How long after its time a phone relies on a word. A relay passes one on within a round, and
    /// the next a round later.
    pub fn lasts_ms(settings: &Settings) -> u64 {
        2 * u64::from(settings.round_ms) + TRAVEL_MS
    }
}

fn statement(directories: &Directories, shard: Shard, next: u64, clock_ms: u64) -> Vec<u8> {
    let id = directories.at_time(clock_ms).id();
    [
        &id.0[..],
        &shard.0.to_be_bytes(),
        &next.to_be_bytes(),
        &clock_ms.to_be_bytes(),
    ]
    .concat()
}
