//! What people paste: invitations, replies, requests to join and passes. The input is also given a checksum.
#![no_main]

use base64::prelude::*;
use ed25519_dalek::SigningKey;
use lantern_notification::{Invitation, MemberCode, Reply, ReplyKey};
use lantern_protocol::founding::Request;
use lantern_protocol::reply_drop::Batch;
use lantern_protocol::{Pass, PublicKey, Release, fresh};
use sha2::{Digest, Sha256};

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    posted(data);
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

/// What a drop gives an agent, and any code that a stranger can seal to her.
fn posted(data: &[u8]) {
    let device = SigningKey::from_bytes(&[1; 32]);
    let key = ReplyKey::of(&device);
    if let Some(batch) = Batch::decode(data) {
        assert_eq!(batch.encode(), data);
        assert!(batch.replies.iter().all(|it| key.open(it).is_none()));
    }
    if let Ok(code) = postcard::from_bytes::<MemberCode>(data) {
        let sealed = code.seal(
            &PublicKey(device.verifying_key().to_bytes()),
            &mut fresh::rng(),
        );
        assert_eq!(key.open(&sealed.unwrap()), Some(code));
    }
}
