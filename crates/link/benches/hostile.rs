//! What strangers' datagrams take from an endpoint, whose links all wait meanwhile.
//!
//!     cargo bench -p lantern-link --bench hostile

use std::time::Instant;

use lantern_link::Credentials;
use lantern_link::session::{Port, Route};
use lantern_protocol::Identity;

const REPEATS: u32 = 20_000;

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
}
