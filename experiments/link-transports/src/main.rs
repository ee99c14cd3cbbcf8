//! The links' benchmark over the transports that lost. See ../../README.md.

mod load;
mod quic;
mod tcp;

use std::sync::LazyLock;

use lantern_link::Credentials;
use lantern_protocol::{Identity, PublicKey};

static KEY: LazyLock<(Credentials, PublicKey)> = LazyLock::new(|| {
    let identity = Identity::from_seed(&[1; 32]);
    (Credentials::new(&identity), identity.public_key())
});

fn main() {
    let words: Vec<String> = std::env::args().skip(1).collect();
    match words.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["tcp", controller] => load::run(tcp::Tcp(controller.into())),
        ["quinn", controller, ref options @ ..] => load::run(quic::Quic::new(controller, options)),
        _ => eprintln!("tcp cubic|bbr, or quinn cubic|bbr|fixed [prompt-acks] [twice]"),
    }
}
