//! What the costliest datagrams take from an endpoint, whose links all wait meanwhile.
//!
//!     cargo bench -p lantern-link --bench hostile

use std::hint::black_box;
use std::time::Instant;

use lantern_link::Credentials;
use lantern_link::session::{Assembly, Part, Port, Route};
use lantern_protocol::Identity;

const REPEATS: u32 = 20_000;
/// IPv4's, UDP's and QUIC's, and the tag.
const HEADER_BYTES: usize = 50;

fn report(what: &str, wire_bytes: usize, mut handle: impl FnMut(u32)) {
    let began = Instant::now();
    (0..REPEATS).for_each(&mut handle);
    let seconds = (began.elapsed() / REPEATS).as_secs_f64();
    let mbit_s = wire_bytes as f64 * 8e-6 / seconds;
    println!(
        "{what}: {:.2} µs, so {mbit_s:.0} Mbit/s fill a core",
        seconds * 1e6
    );
}

/// A stream of 16 blocks, with a gap in each and all its parity but the last part.
fn nearly_mended() -> Assembly {
    let (mut assembly, block) = (Assembly::default(), 16 * 604);
    for number in 0..16 {
        assembly
            .add_chunk(number * block + 1208, &vec![1; block - 1208])
            .unwrap();
    }
    (0..31).for_each(|number| assembly.add_part(&part(number, &[1; 604])));
    assembly
}

fn part(number: u32, bytes: &[u8]) -> Part<'_> {
    Part {
        stream: 0,
        length: 16 * 16 * 604,
        number,
        bytes,
    }
}

fn main() {
    let me = Credentials::new(&Identity::from_seed(&[1; 32]));
    let (mut port, now) = (Port::new(&me, true, 1, [0; 32]), Instant::now());
    let (peer, local) = (([192, 0, 2, 1], 7000).into(), None);
    let mut sort =
        |datagram: &[u8]| assert!(port.sort(now, Route { peer, local }, datagram).is_none());
    report("a stranger's short packet", 28 + 22, |_| sort(&[0x40; 22]));
    // Version 1, a connection id of 16 bytes, no source id, no token, and the length of the rest.
    let mut initial = [
        &[0xc0, 0, 0, 0, 1, 16][..],
        &[0; 18],
        &[0x44, 0x96],
        &[0; 1174],
    ]
    .concat();
    report("a handshake with no ticket", 28 + initial.len(), |number| {
        initial[6..10].copy_from_slice(&number.to_be_bytes());
        sort(&initial);
    });
    let mut assembly = nearly_mended();
    report(
        "a peer's parity that just fails to mend",
        HEADER_BYTES + 8,
        |_| {
            assembly.add_part(&part(40, &[]));
            assert!(assembly.take_mended().is_none());
        },
    );
    report(
        "a peer's stream with a gap in each block",
        16 * 16 * 604,
        |_| {
            let mut assembly = nearly_mended();
            assembly.add_part(&part(31, &[1; 604]));
            black_box(assembly.take_mended().unwrap());
        },
    );
}
