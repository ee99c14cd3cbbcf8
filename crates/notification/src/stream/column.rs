//! One column of a stream: its salt, its cells, and the signs by which a run's name finds it.
//!
//! ```text
//! salt (9) | payload, in cells of 15
//! ```
//!
//! The salt is random, unless the column goes on with a run. Then it only looks so:
//!
//! ```text
//! hash of the run's previous column (5) | masked nonce (2) | sign (2)
//! ```

use aes::cipher::{BlockCipherEncrypt, KeyInit, KeyIvInit, StreamCipher};
use aes::{Aes128Enc, Block};

use crate::symmetric::{Secret, hash, xor};

pub(crate) const SALT_BYTES: usize = 9;
pub(crate) const CELL_BYTES: usize = 15;
/// A run's first cell begins with so many bytes that its name gives.
pub(crate) const START_BYTES: usize = 3;
const BACK_BYTES: usize = 5;
/// The part of a salt that keys its column's signs.
const SEED_BYTES: usize = BACK_BYTES + size_of::<Nonce>();
const SIGN_BYTES: usize = SALT_BYTES - SEED_BYTES;

pub(crate) type Salt = [u8; SALT_BYTES];
pub(crate) type Nonce = [u8; 2];
pub(crate) type Digest = [u8; 14];
/// A run's key. It is the pad of the first recipient, who therefore needs no record.
pub(crate) type Name = Secret<CELL_BYTES>;

pub(crate) fn split(column: &[u8]) -> (&Salt, &[u8]) {
    column.split_first_chunk().expect("a column has a salt")
}

pub(crate) fn digest(column: &[u8]) -> Digest {
    hash("column", &[column])
}

/// `bytes`, zeros, and `last` at the end.
pub(crate) fn block(bytes: &[u8], last: u8) -> Block {
    let mut block = Block::default();
    block[15] = last;
    block[..bytes.len()].copy_from_slice(bytes);
    block
}

pub(crate) fn prefix<const N: usize>(bytes: &[u8]) -> [u8; N] {
    *bytes.first_chunk().expect("there are enough bytes")
}

fn encrypted(cipher: &Aes128Enc, mut block: Block) -> Block {
    cipher.encrypt_block(&mut block);
    block
}

/// What masks the run's bytes in a payload, place for place.
pub(crate) fn key_stream(name: &Name, salt: &Salt, bytes: usize) -> Vec<u8> {
    let mut stream = vec![0; bytes];
    ctr::Ctr32BE::<Aes128Enc>::new(&block(&name.0, 0), &block(salt, 0))
        .apply_keystream(&mut stream);
    stream
}

/// The payload, with the run's bytes in the clear.
pub(crate) fn unmask(name: &Name, column: &[u8]) -> Vec<u8> {
    let (salt, payload) = split(column);
    let mut plain = key_stream(name, salt, payload.len());
    xor(&mut plain, payload);
    plain
}

/// Gives each name's [`Sign`] in one column. The key is public, and only keeps a guess at a name from serving for many columns.
pub(crate) struct Signs(pub Aes128Enc);

pub(crate) struct Sign(pub Block);

impl Signs {
    pub fn new(salt: &Salt) -> Self {
        Self(Aes128Enc::new(&block(&salt[..SEED_BYTES], 0)))
    }

    pub fn of(&self, name: &Name) -> Sign {
        Sign(encrypted(&self.0, block(&name.0, 0)))
    }
}

impl Sign {
    /// Whether the column goes on with the run. One in 65,536 seems to by chance.
    pub fn goes_on(&self, salt: &Salt) -> bool {
        self.0[..SIGN_BYTES] == salt[SEED_BYTES..]
    }

    pub fn start(&self) -> [u8; START_BYTES] {
        prefix(&self.0[SIGN_BYTES..])
    }

    /// The cells at which the run seems to start.
    pub fn starts<'a>(&self, payload: &'a [u8]) -> impl Iterator<Item = usize> + use<'a> {
        let (start, cells) = (self.start(), payload.as_chunks::<CELL_BYTES>().0);
        (0..cells.len()).filter(move |it| cells[*it][..START_BYTES] == start)
    }
}

/// The salt that has this seed, and says that its column goes on with the run.
pub(crate) fn signed_salt(name: &Name, mut salt: Salt) -> Salt {
    let sign = Signs::new(&salt).of(name);
    salt[SEED_BYTES..].copy_from_slice(&sign.0[..SIGN_BYTES]);
    salt
}

/// Leads from a column to the one before it in its run, past copies and fakes.
pub(crate) struct Back {
    cipher: Aes128Enc,
    nonce: Nonce,
}

impl Back {
    fn new(name: &Name, nonce: Nonce) -> Self {
        let cipher = Aes128Enc::new(&block(&name.0, 1));
        Self { cipher, nonce }
    }

    /// That of a column which follows `previous`. Each nonce gives another.
    pub fn salt(name: &Name, previous: &Digest, nonce: Nonce) -> Salt {
        let back = Self::new(name, nonce).to(previous);
        let seed = [&back[..], &mask_nonce(name, &back, nonce), &[0; SIGN_BYTES]].concat();
        signed_salt(name, prefix(&seed))
    }

    /// The test for the column before the one with this salt.
    pub fn from(name: &Name, salt: &Salt) -> impl Fn(&Digest) -> bool + use<> {
        let back = prefix(salt);
        let it = Self::new(name, mask_nonce(name, &back, prefix(&salt[BACK_BYTES..])));
        move |previous| it.to(previous) == back
    }

    fn to(&self, previous: &Digest) -> [u8; BACK_BYTES] {
        let mut block = block(previous, 0);
        block[previous.len()..].copy_from_slice(&self.nonce);
        prefix(&encrypted(&self.cipher, block))
    }
}

fn mask_nonce(name: &Name, back: &[u8; BACK_BYTES], mut nonce: Nonce) -> Nonce {
    xor(&mut nonce, &hash::<2>("nonce", &[&name.0, back]));
    nonce
}
