//! The keys that a partner shares with readers.
//!
//! A key is a hash of its ticket and a secret that is only ever in memory, so a reader costs its
//! partner nothing to keep. Secrets are replaced, so seizing a relay opens only its last few hours.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Instant;

use lantern_feed::Refusal;
use lantern_protocol::Hash;
use lantern_protocol::fresh;
use lantern_protocol::light::{Key, Ticket};
use parking_lot::Mutex;
use rand::RngExt;
use zeroize::Zeroizing;

/// A ticket lasts from one to two of these. Phones get a new one within the first.
const EPOCH_S: u64 = 2 * 3600;

pub(super) struct Tickets {
    started: Instant,
    /// With their epochs.
    secrets: Mutex<Vec<(u64, Zeroizing<[u8; 32]>)>>,
    in_use: Mutex<HashSet<Ticket>>,
}

/// A ticket serves one fetch at a time, as a connection does.
pub(super) struct InUse(Arc<Tickets>, Ticket);

impl Default for Tickets {
    fn default() -> Self {
        Self {
            started: Instant::now(),
            secrets: Mutex::default(),
            in_use: Mutex::default(),
        }
    }
}

impl Tickets {
    /// Its first half is random, and its second shows that this relay made it.
    pub fn issue(&self) -> (Ticket, Key) {
        let mut secrets = self.secrets.lock();
        let epoch = self.expire(&mut secrets);
        if secrets.last().is_none_or(|(latest, _)| *latest != epoch) {
            secrets.push((epoch, Zeroizing::new(fresh::rng().random())));
        }
        derive(
            &secrets[secrets.len() - 1].1,
            &fresh::rng().random::<[u8; 8]>(),
        )
    }

    pub fn redeem(self: &Arc<Self>, ticket: Ticket) -> Result<(Key, InUse), Refusal> {
        let mut secrets = self.secrets.lock();
        self.expire(&mut secrets);
        let mut issued = secrets
            .iter()
            .rev()
            .map(|(_, it)| derive(it, &ticket.0[..8]));
        let (_, key) = (issued.find(|(issued, _)| *issued == ticket))
            .ok_or_else(|| Refusal::BadRequest("the ticket has expired".into()))?;
        match self.in_use.lock().insert(ticket) {
            true => Ok((key, InUse(self.clone(), ticket))),
            false => Err(Refusal::Overloaded),
        }
    }

    /// Returns the present epoch.
    fn expire(&self, secrets: &mut Vec<(u64, Zeroizing<[u8; 32]>)>) -> u64 {
        let now = self.started.elapsed().as_secs() / EPOCH_S;
        secrets.retain(|(epoch, _)| epoch + 1 >= now);
        now
    }
}

fn derive(secret: &[u8; 32], random: &[u8]) -> (Ticket, Key) {
    let hash = Hash::of(&[b"lantern ticket\0", secret, random]).0;
    let (mut ticket, key) = (hash.as_chunks().0[0], hash.as_chunks().0[1]);
    ticket[..random.len()].copy_from_slice(random);
    (Ticket(ticket), Key(key))
}

impl Drop for InUse {
    fn drop(&mut self) {
        self.0.in_use.lock().remove(&self.1);
    }
}
