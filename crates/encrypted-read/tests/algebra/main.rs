mod reading;
mod vectors;

use lantern_encrypted_read::PublicHalves;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const FEDERATION: [u8; 32] = [1; 32];
const BUCKET: u16 = 258;
const LAYOUT_ID: [u8; 16] = [3; 16];
const HEAD: [u8; 32] = [4; 32];

fn public(channels: usize) -> PublicHalves {
    PublicHalves::new(&FEDERATION, BUCKET, &LAYOUT_ID, channels).unwrap()
}

fn random(seed: u64) -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(seed)
}

fn bytes(random: &mut impl Rng, count: usize) -> Vec<u8> {
    let mut bytes = vec![0; count];
    random.fill_bytes(&mut bytes);
    bytes
}
