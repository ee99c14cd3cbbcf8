//! The keys to which phones seal shares. They are never stored.

use std::collections::VecDeque;
use std::sync::Arc;

use lantern_protocol::{Identity, RelayId};
use lantern_subscription::{KEY_LIFE_MS, KEY_OFFERED_MS, KeyId, SealingKey, SignedKey};
use rand::CryptoRng;

use crate::{Now, Replica};

#[derive(Default)]
pub(super) struct Keyring {
    /// Newest first, each with the time at which it was made.
    keys: VecDeque<(Now, Arc<SealingKey>)>,
}

impl Keyring {
    /// Returns whether a key was erased. Either clock ages one, since the first stands still in a suspend
    /// and the second may be set back.
    pub fn rotate(
        &mut self,
        signer: (RelayId, &Identity),
        replica: &impl Replica,
        rng: &mut impl CryptoRng,
    ) -> bool {
        let (now, count) = (replica.now(), self.keys.len());
        let age_ms =
            |made: &Now| (now.ms.saturating_sub(made.ms)).max(now.unix_ms.abs_diff(made.unix_ms));
        self.keys.retain(|(made, _)| age_ms(made) < KEY_LIFE_MS);
        let has_erased = self.keys.len() < count;
        if (self.keys.front()).is_none_or(|(made, _)| age_ms(made) >= KEY_OFFERED_MS) {
            let federation = &replica.directories().latest().federation;
            let key = SealingKey::generate(federation, signer, now.unix_ms, rng);
            self.keys.push_front((now, Arc::new(key)));
        }
        has_erased
    }

    pub fn newest(&self) -> Option<SignedKey> {
        self.keys.front().map(|(_, key)| *key.signed())
    }

    pub fn find(&self, id: KeyId) -> Option<&Arc<SealingKey>> {
        self.keys
            .iter()
            .map(|(_, key)| key)
            .find(|key| key.signed().id() == id)
    }
}
