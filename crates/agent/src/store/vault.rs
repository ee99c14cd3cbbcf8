//! Encryption at rest. A random store key seals every row, and the passphrase seals the store key.

use argon2::{Algorithm, Argon2, Params, Version};
use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::{hkdf, hmac};
use lantern_protocol::fresh;
use rand::RngExt;
use sha2::{Digest, Sha256};
use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;

use crate::error::{Error, Result};
use crate::threads::pace;

/// The second recommended option of RFC 9106, section 4.
const ARGON2_MEMORY_KIB: u32 = 64 * 1024;
const ARGON2_PASSES: u32 = 3;
const ARGON2_PARALLELISM: u32 = 4;
const MIN_PASSPHRASE_CHARS: usize = 8;
/// A terminal takes a line of 4,095 bytes, and a character may need four.
const MAX_PASSPHRASE_CHARS: usize = 1000;
pub(super) const SALT_BYTES: usize = 16;
/// The salt, and the store key with its tag and nonce.
pub(super) const WRAPPED_BYTES: usize = SALT_BYTES + 32 + SEAL_BYTES;
/// What follows a sealed row's own bytes: its tag and its nonce.
const SEAL_BYTES: usize = 16 + NONCE_LEN;
/// Any person, and any alert to a few. The trials for a row this long take about 0.1 s.
const MAX_MENDED_BYTES: usize = 5000;

pub(super) const DAMAGED_KEY: Error = Error::Damaged("the key that the passphrase opens");

pub(super) type Key = Zeroizing<[u8; 32]>;
pub(super) type Salt = [u8; SALT_BYTES];

/// What opens an agent's store.
#[derive(Clone)]
pub struct Lock {
    secret: Secret,
    /// Her name, as names are compared. `None` for the owner.
    deputy: Option<String>,
}

#[derive(Clone)]
enum Secret {
    Passphrase(Zeroizing<String>),
    Key(Key),
}

impl Lock {
    fn new(secret: Secret) -> Self {
        let deputy = None;
        Self { secret, deputy }
    }

    /// A person's passphrase, stretched with Argon2id.
    pub fn passphrase(passphrase: &str) -> Self {
        Self::new(Secret::Passphrase(passphrase.to_owned().into()))
    }

    /// A passphrase that is being chosen.
    pub fn new_passphrase(passphrase: &str) -> Result<Self> {
        Err(Error::Invalid(match passphrase.nfc().count() {
            ..MIN_PASSPHRASE_CHARS => {
                format!("a passphrase needs at least {MIN_PASSPHRASE_CHARS} characters")
            }
            length if length > MAX_PASSPHRASE_CHARS => {
                format!("a passphrase has at most {MAX_PASSPHRASE_CHARS} characters")
            }
            _ if passphrase.contains(char::is_control) => {
                "a passphrase cannot hold a line break, a tab or another control character, \
                 since it could not be typed to log in"
                    .into()
            }
            _ => return Ok(Self::passphrase(passphrase)),
        }))
    }

    /// A uniformly random key, which needs no stretching.
    pub fn key(key: [u8; 32]) -> Self {
        Self::new(Secret::Key(key.into()))
    }

    /// A value that this lock [`opens`](Self::opens), and that guards nothing.
    pub(crate) fn verifier(&self) -> Vec<u8> {
        Vault::generate().wrap(self)
    }

    /// The same passphrase, as that deputy's.
    pub(crate) fn of_deputy(self, name: &str) -> Self {
        let deputy = Some(crate::name_key(name));
        Self { deputy, ..self }
    }

    pub(crate) fn deputy(&self) -> Option<&str> {
        self.deputy.as_deref()
    }

    /// Keyboards differ in whether an accent is part of its letter. The composed form comes first,
    /// and seals. Releases up to 0.3 sealed with whichever was typed.
    pub(super) fn forms(&self) -> Vec<Self> {
        let Secret::Passphrase(typed) = &self.secret else {
            return vec![self.clone()];
        };
        let forms = [
            typed.nfc().collect(),
            typed.to_string(),
            typed.nfd().collect(),
        ];
        let mut forms = Vec::from(forms.map(Zeroizing::<String>::new));
        forms.dedup();
        Vec::from_iter(forms.into_iter().map(|it| Self {
            secret: Secret::Passphrase(it),
            deputy: self.deputy.clone(),
        }))
    }

    /// The secret key of her [slot](super::slots).
    pub(super) fn slot_key(&self, salt: &[u8]) -> Key {
        let salt = Sha256::digest([salt, self.deputy().unwrap_or_default().as_bytes()].concat());
        self.vault(&salt).tag("slot key", &salt).into()
    }

    fn vault(&self, salt: &[u8]) -> Vault {
        match &self.secret {
            Secret::Key(key) => Vault::new(key.clone()),
            Secret::Passphrase(passphrase) => {
                let mut key = Key::default();
                let params =
                    Params::new(ARGON2_MEMORY_KIB, ARGON2_PASSES, ARGON2_PARALLELISM, None)
                        .expect("the parameters are in range");
                Argon2::new(Algorithm::Argon2id, Version::V0x13, params)
                    .hash_password_into(passphrase.as_bytes(), salt, &mut *key)
                    .expect("the salt and key lengths are in range");
                Vault::new(key)
            }
        }
    }
}

/// Seals rows with AES-GCM-SIV, whose random nonces stay safe past the 2^32 seals that years of
/// ratcheting a long roster can reach.
pub(crate) struct Vault {
    key: Key,
    rows: LessSafeKey,
    tag_key: Key,
    terms: hmac::Key,
}

impl Vault {
    pub fn generate() -> Self {
        Self::new(random_key())
    }

    pub(super) fn new(key: Key) -> Self {
        let root = hkdf::Salt::new(hkdf::HKDF_SHA256, b"lantern agent store").extract(&*key);
        let rows = root.expand(&[b"rows"], &AES_256_GCM_SIV);
        let tags = root.expand(&[b"tags"], hmac::HMAC_SHA256);
        let mut tag_key = Key::default();
        (tags.and_then(|it| it.fill(&mut *tag_key))).expect("one block of output");
        Self {
            key,
            rows: LessSafeKey::new(UnboundKey::from(rows.expect("one block of output"))),
            terms: hmac::Key::new(hmac::HMAC_SHA256, &tag(&tag_key, "sum", &[])),
            tag_key,
        }
    }

    /// The store key, sealed under `lock`.
    pub fn wrap(&self, lock: &Lock) -> Vec<u8> {
        self.wrap_exactly(&lock.forms()[0])
    }

    fn wrap_exactly(&self, lock: &Lock) -> Vec<u8> {
        let salt: Salt = fresh::rng().random();
        with_checksum([&salt, &self.sealed_by(&lock.vault(&salt), &salt)[..]].concat())
    }

    pub(super) fn sealed_by(&self, other: &Self, place: &[u8]) -> Vec<u8> {
        other.seal(place, self.key.to_vec())
    }

    /// Opens what was [sealed by](Self::sealed_by) this one.
    pub(super) fn open_key(&self, place: &[u8], sealed: &[u8]) -> Option<Self> {
        let key: [u8; 32] = self.open(place, sealed)?[..].try_into().ok()?;
        Some(Self::new(key.into()))
    }

    pub fn is_whole(wrapped: &[u8]) -> bool {
        (wrapped.get(..WRAPPED_BYTES)).is_some_and(|body| with_checksum(body.into()) == wrapped)
    }

    pub fn unwrap(wrapped: &[u8], lock: &Lock) -> Result<Self> {
        let checked = |bytes: &[u8]| {
            let body = bytes.get(..WRAPPED_BYTES)?.to_vec();
            // Format 1 has no checksum, and its key is needed to migrate it.
            (body == bytes || with_checksum(body.clone()) == bytes).then_some(body)
        };
        let wrapped = checked(wrapped).or_else(|| Some(mend(wrapped, checked)?.1));
        let wrapped = wrapped.ok_or(DAMAGED_KEY)?;
        let (salt, sealed) = wrapped.split_at(SALT_BYTES);
        let vault = (lock.forms().iter()).find_map(|it| it.vault(salt).open_key(salt, sealed));
        vault.ok_or(Error::WrongPassphrase)
    }

    /// Encrypts in place. The result opens only at `place`, so rows cannot be swapped.
    pub fn seal(&self, place: &[u8], mut bytes: Vec<u8>) -> Vec<u8> {
        pace();
        let nonce: [u8; NONCE_LEN] = fresh::rng().random();
        let unique = Nonce::assume_unique_for_key(nonce);
        let tag = self
            .rows
            .seal_in_place_separate_tag(unique, Aad::from(place), &mut bytes)
            .expect("a row is far shorter than the cipher's limit");
        bytes.extend(tag.as_ref().iter().chain(&nonce));
        bytes
    }

    pub fn open(&self, place: &[u8], sealed: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        pace();
        let (sealed, nonce) = sealed.split_last_chunk::<NONCE_LEN>()?;
        let mut bytes = Zeroizing::new(sealed.to_vec());
        let nonce = Nonce::assume_unique_for_key(*nonce);
        let opened = self.rows.open_in_place(nonce, Aad::from(place), &mut bytes);
        let length = opened.ok()?.len();
        bytes.truncate(length);
        Some(bytes)
    }

    pub fn open_or_mend(&self, place: &[u8], sealed: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
        let open = |sealed: &[u8]| self.open(place, sealed);
        open(sealed).or_else(|| Some(mend(sealed, open)?.1))
    }

    /// What a row adds to its table's sum. Its seal stands for the rest, which opens under no other.
    pub fn term(&self, place: i64, sealed: &[u8]) -> u64 {
        pace();
        let seal = &sealed[sealed.len().saturating_sub(SEAL_BYTES)..];
        let mut input = [0; size_of::<i64>() + SEAL_BYTES];
        input[..size_of::<i64>()].copy_from_slice(&place.to_be_bytes());
        input[size_of::<i64>()..][..seal.len()].copy_from_slice(seal);
        u64::from_be_bytes(hmac::sign(&self.terms, &input).as_ref().as_chunks().0[0])
    }

    pub fn tag(&self, purpose: &str, value: &[u8]) -> [u8; 32] {
        tag(&self.tag_key, purpose, value)
    }

    pub fn tag_key(&self) -> &Key {
        &self.tag_key
    }
}

pub fn random_key() -> Key {
    fresh::rng().random::<[u8; 32]>().into()
}

/// A keyed hash, for finding a row by a value without storing the value in the clear.
pub fn tag(key: &[u8; 32], purpose: &str, value: &[u8]) -> [u8; 32] {
    let mut context = hmac::Context::with_key(&hmac::Key::new(hmac::HMAC_SHA256, key));
    context.update(purpose.as_bytes());
    context.update(&[0]);
    context.update(value);
    let tag = context.sign();
    tag.as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

/// So that damage is not taken for a wrong passphrase.
pub fn with_checksum(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(&Sha256::digest(&bytes)[..8]);
    bytes
}

/// The bytes one flipped bit away that `open` accepts, and what it gives for them.
pub fn mend<T>(damaged: &[u8], open: impl Fn(&[u8]) -> Option<T>) -> Option<(Vec<u8>, T)> {
    let mut bytes = Some(damaged)
        .filter(|it| it.len() <= MAX_MENDED_BYTES)?
        .to_vec();
    for bit in 0..bytes.len() * 8 {
        bytes[bit / 8] ^= 1 << (bit % 8);
        if let Some(opened) = open(&bytes) {
            return Some((bytes, opened));
        }
        bytes[bit / 8] ^= 1 << (bit % 8);
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accents_open_a_store_however_they_are_typed_or_were_sealed() {
        let [composed, mixed, decomposed] = [
            "café crème",
            "café cre\u{300}me",
            "cafe\u{301} cre\u{300}me",
        ]
        .map(Lock::passphrase);
        let vault = Vault::generate();
        assert!(composed.opens(&vault.wrap(&mixed)));
        assert!(decomposed.opens(&vault.wrap(&composed)));
        assert!(composed.opens(&vault.wrap_exactly(&decomposed)));
        assert!(mixed.opens(&vault.wrap_exactly(&mixed)));
        assert!(!Lock::passphrase("cafe creme").opens(&vault.wrap(&composed)));
    }

    #[test]
    fn a_passphrase_that_could_not_be_typed_again_is_not_taken() {
        let is_taken = |it: &str| Lock::new_passphrase(it).is_ok();
        assert!(is_taken(&"𝄞".repeat(1000)) && !is_taken(&"a".repeat(1001)));
        assert!(!is_taken(&"e\u{301}".repeat(7)) && !is_taken("long enough\r"));
    }
}
