//! Genuine columns with the input XORed over them, so that a member's scan finds her record.
#![no_main]

use std::sync::Arc;

use ed25519_dalek::SigningKey;
use lantern_fuzz::FEDERATION;
use lantern_notification::*;
use rand::SeedableRng;

libfuzzer_sys::fuzz_target!(|input: (u8, u8, &[u8])| {
    let (words, copies, noise) = input;
    let layout = Layout::of(&FEDERATION.directory.settings);
    let (member, device) = (
        MemberKey::from_seed([1; 32]),
        SigningKey::from_bytes(&[2; 32]),
    );
    let public = device.verifying_key();
    let pair = Pair::from_shared_secret(&[3; 32], member.public(), &public, 0);
    let text: String = (0..words)
        .map(|word| format!("{word} "))
        .collect::<String>()
        + "!";
    let (id, kind) = (AlertId(1), Kind::Vote);
    let content = Content {
        id,
        kind,
        urgent: false,
        notice: None,
        standing: None,
        passing: Default::default(),
        outranks: Vec::from_iter(0..u16::from(copies / 32)),
        revision: None,
        sent_ms: 0,
        expires_ms: None,
        corrects: None,
        text,
    };
    let mut writer = Writer::new(Arc::new(device.clone()), layout);
    writer.push(
        &Alert::new(content.clone()).unwrap(),
        Priority::Bulk,
        (0..=u64::from(copies % 32)).map(|token| (token, &pair)),
    );
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(0);
    let mut page = writer.write_page(99, 0, 0, &mut rng).0.concat();
    let (key, restored_ms) = (MarkKey([1; 16]), 500);
    if copies % 2 == 1 {
        page.splice(
            ..0,
            Mark { key, restored_ms }.seal(&device, layout, &mut rng),
        );
    }
    page.iter_mut()
        .zip(noise)
        .for_each(|(byte, noise)| *byte ^= noise);
    let page = Columns::new(0, 1000, layout, page.into());
    assert!(key.scan(&public, &page).is_none_or(|it| it == restored_ms));
    for verified in Contact::new(pair).scan(&member, &public, &page, &[]) {
        assert_eq!(*verified.content(), content);
    }
});
