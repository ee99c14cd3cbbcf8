//! What people paste: invitations, replies, requests to join and passes. The input is also given a checksum.
#![no_main]

use base64::prelude::*;
use lantern_notification::{Invitation, Reply};
use lantern_protocol::founding::Request;
use lantern_protocol::{Pass, Release};
use sha2::{Digest, Sha256};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let checksum = Sha256::digest([b"lantern1 checksum\0", data].concat());
    for text in [
        String::from_utf8_lossy(data).into_owned(),
        BASE64_URL_SAFE_NO_PAD.encode([data, &checksum[..4]].concat()),
    ] {
        let _ = format!("lantern:invitation:{text}").parse::<Invitation>();
        let _ = format!("lantern:reply:{text}").parse::<Reply>();
        let _ = lantern_notification::find_codes(&format!("lantern:leave:{text}"));
        let _ = Request::parse(&text);
        let _ = (text.parse::<Pass>(), text.parse::<Release>());
    }
});
