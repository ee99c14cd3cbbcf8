//! The agent's side of a sum.
//!
//! Whether and when an agent sends shares depends on the clock and on the relays, never on its
//! claims. A unit leaves `pending` as it goes into a share and nothing puts it back, whatever any
//! relay says afterwards. `pending` is in memory only, so no restart or restored disk repeats it.

use std::collections::BTreeMap;

use lantern_protocol::{Directories, PublicKey, RelayId, Round};
use rand::CryptoRng;

use crate::Terms;
use crate::message::{self, Ready};
use crate::shares::Range;

pub struct Claimant {
    device: PublicKey,
    pending: u64,
    /// Attempts whose time to send is still ahead.
    invited: BTreeMap<Round, Invited>,
}

struct Invited {
    share_ms: u64,
    /// Which seats have said that they are ready.
    ready: [bool; 2],
}

impl Claimant {
    pub fn new(device: PublicKey) -> Self {
        Self {
            device,
            pending: 0,
            invited: BTreeMap::new(),
        }
    }

    /// Queues what [`crate::Ledger::charge`] returned, once the ledger is durable.
    pub fn add(&mut self, units: u64) {
        self.pending = self.pending.saturating_add(units);
    }

    /// Units that have not gone into a share yet.
    pub fn pending(&self) -> u64 {
        self.pending
    }

    /// Ignores anything but a timely `Ready` from a relay that the directory puts on duty.
    pub fn handle_relay(
        &mut self,
        directories: &Directories,
        from: RelayId,
        bytes: &[u8],
        now_ms: u64,
    ) {
        if let Some(Ready { attempt }) = message::decode(bytes)
            && let Some((_, attempt)) = Terms::open_attempt(directories, attempt, now_ms)
            && let Some(seat) = attempt.seat(from)
            && now_ms < attempt.share_ms
        {
            let invited = self.invited.entry(attempt.start).or_insert(Invited {
                share_ms: attempt.share_ms,
                ready: [false; 2],
            });
            invited.ready[seat] = true;
        }
    }

    /// The two shares that are due, if both relays are ready; otherwise the claims keep. Call it on
    /// a clock that ticks at least four times in a round.
    pub fn poll_shares(
        &mut self,
        directories: &Directories,
        now_ms: u64,
        rng: &mut impl CryptoRng,
    ) -> Option<[(RelayId, Vec<u8>); 2]> {
        let due =
            (self.invited.first_entry()).filter(|attempt| attempt.get().share_ms <= now_ms)?;
        let (start, Invited { ready, .. }) = due.remove_entry();
        let (terms, attempt) = Terms::open_attempt(directories, start, now_ms)?;
        let lanes = terms.directory.organizer_with_key(&self.device)?.lanes;
        if ready != [true; 2] || now_ms >= attempt.close_ms {
            return None;
        }
        let units = terms.instalment(self.pending, lanes);
        self.pending -= units;
        let shares = Range::new(&terms, start, lanes).split(units, rng);
        Some([0, 1].map(|seat| (attempt.relays[seat], message::encode(&shares[seat]))))
    }
}
