//! Parity, apart from any connection.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::session::{Assembly, Part, parity};

#[test]
fn parity_gives_the_stream_or_nothing_and_always_mends_one_packet() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    for _ in 0..1000 {
        let length = rng.random_range(1..30_000u32);
        let stream: Vec<u8> = (0..length).map(|_| rng.random()).collect();
        let (mut assembly, mut offset, mut lost) = (Assembly::default(), 0, 0);
        for (number, bytes) in parity::parts(&stream, 0) {
            assembly.add_part(&Part {
                stream: 0,
                length,
                number,
                bytes: &bytes,
            });
        }
        while offset < stream.len() {
            let end = stream.len().min(offset + rng.random_range(1..=1208));
            match rng.random_ratio(1, 12) {
                true => lost += 1,
                false => assembly.add_chunk(offset, &stream[offset..end]).unwrap(),
            }
            offset = end;
        }
        match assembly.take_mended() {
            Some(mended) => assert!(mended == stream && assembly.take().is_none()),
            None => assert!(lost > 1),
        }
    }
}
