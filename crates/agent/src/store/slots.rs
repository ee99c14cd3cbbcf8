//! The store's key, sealed once for each person who may unlock it.
//!
//! A passphrase gives an X25519 key. Sealing takes only its public half, so the store can get a new
//! key while nobody is there to type. The first slot is the owner's. No slot says whose it is.

use aws_lc_rs::agreement::{self, PrivateKey, UnparsedPublicKey, X25519};
use serde::{Deserialize, Serialize};

use super::vault::{self, DAMAGED_KEY, Key, Lock, SALT_BYTES, Salt, Vault, WRAPPED_BYTES};
use crate::error::{Error, Result};

/// The salt, a one-time public key, and the sealed store key.
const BODY_BYTES: usize = WRAPPED_BYTES + 32;
/// With a checksum.
pub(super) const SLOT_BYTES: usize = BODY_BYTES + 8;

/// What it takes to seal a slot for one passphrase. It opens nothing.
#[derive(Clone, Serialize, Deserialize)]
pub struct Recipient {
    salt: Salt,
    public: [u8; 32],
}

impl Recipient {
    /// A passphrase takes 64 MiB and a moment.
    pub fn of(lock: &Lock, salt: Salt) -> Self {
        let public = public(&private(&lock.forms()[0].slot_key(&salt)));
        Self { salt, public }
    }

    pub(super) fn seal(&self, vault: &Vault) -> Vec<u8> {
        let one_time = private(&vault::random_key());
        let head = [&self.salt[..], &public(&one_time)].concat();
        let shared = agree(&one_time, &self.public, &self.public);
        let sealed = vault.sealed_by(&shared.expect("the key was made here"), &head);
        vault::with_checksum([head, sealed].concat())
    }
}

/// Otherwise the key is sealed by the owner's passphrase alone.
pub(super) fn are_in(wrapped: &[u8]) -> bool {
    wrapped.len() >= SLOT_BYTES
}

/// For a wrapped key of either form.
pub(super) fn is_whole(wrapped: &[u8]) -> bool {
    match are_in(wrapped) {
        true => wrapped.chunks(SLOT_BYTES).all(|it| checked(it).is_some()),
        false => Vault::is_whole(wrapped),
    }
}

/// Opens a wrapped key of either form.
pub(super) fn unwrap(wrapped: &[u8], lock: &Lock) -> Result<Vault> {
    let slots = match (wrapped.split_at_checked(SLOT_BYTES), lock.deputy()) {
        (None, None) => return Vault::unwrap(wrapped, lock),
        (None, Some(_)) => &[],
        (Some((owners, _)), None) => owners,
        (Some((_, deputies)), Some(_)) => deputies,
    };
    let mended = |slot| checked(slot).or_else(|| Some(vault::mend(slot, checked)?.1));
    let bodies = Vec::from_iter(slots.chunks(SLOT_BYTES).filter_map(mended));
    // Deputies share a salt, which is mixed with the name, so that a try costs one hash.
    let opened = bodies.first().and_then(|first| {
        lock.forms().iter().find_map(|form| {
            let key = private(&form.slot_key(&first[..SALT_BYTES]));
            bodies.iter().find_map(|body| open(body, &key))
        })
    });
    opened.ok_or(match bodies.len() * SLOT_BYTES == slots.len() {
        true => Error::WrongPassphrase,
        false => DAMAGED_KEY,
    })
}

impl Lock {
    pub(crate) fn opens(&self, wrapped: &[u8]) -> bool {
        unwrap(wrapped, self).is_ok()
    }
}

fn checked(slot: &[u8]) -> Option<Vec<u8>> {
    let body = slot.get(..BODY_BYTES)?;
    (vault::with_checksum(body.into()) == slot).then(|| body.into())
}

fn open(body: &[u8], key: &PrivateKey) -> Option<Vault> {
    let (head, sealed) = body.split_at(SALT_BYTES + 32);
    agree(key, &head[SALT_BYTES..], &public(key))?.open_key(head, sealed)
}

fn agree(own: &PrivateKey, other: &[u8], recipient: &[u8; 32]) -> Option<Vault> {
    let derive = |shared: &[u8]| Ok(Vault::new(vault::tag(recipient, "slot", shared).into()));
    agreement::agree(own, UnparsedPublicKey::new(&X25519, other), (), derive).ok()
}

fn private(key: &Key) -> PrivateKey {
    PrivateKey::from_private_key(&X25519, &**key).expect("any 32 bytes are a key")
}

fn public(key: &PrivateKey) -> [u8; 32] {
    let public = key.compute_public_key().expect("it is an X25519 key");
    public.as_ref().try_into().expect("it has 32 bytes")
}
