//! A link's session against a peer that holds its keys and sends any frames, by either path.
#![no_main]

use std::time::{Duration, Instant};

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use lantern_link::session::{Datagrams, Room, SECRET_BYTES, Session, Side, StreamFrame};
use lantern_link::{Order, Traffic};

const MAX_MESSAGE_BYTES: usize = 100_000;

/// What to do, a number for it, a frame, and zeros to add to the frame.
type Step = (u8, u16, Vec<u8>, u16);

fn seal(number: u32, mut frame: Vec<u8>) -> Vec<u8> {
    let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &[0; 16]).unwrap());
    let nonce = [[0; 4], [0; 4], number.to_be_bytes()].concat();
    let clear = &nonce[4..];
    let nonce = Nonce::try_assume_unique_for_key(&nonce).unwrap();
    (key.seal_in_place_append_tag(nonce, Aad::from(clear), &mut frame)).unwrap();
    [clear, &frame].concat()
}

libfuzzer_sys::fuzz_target!(|steps: Vec<Step>| {
    let mut now = Instant::now();
    let mut session = Session::new(&[0; SECRET_BYTES], Side::Acceptor, now);
    session.traffic = Traffic::Relay;
    session.limit_messages(MAX_MESSAGE_BYTES);
    for (action, number, mut frame, padding) in steps {
        frame.resize(frame.len() + usize::from(padding % 1232), 0);
        match action % 5 {
            0 => _ = session.handle_datagram(now, &mut seal(number.into(), frame)),
            1 => _ = StreamFrame::parse(frame.into()).map(|it| session.handle_stream(now, it)),
            2 => {
                let order = Order::Within((action / 64).into());
                session.push(Room::Live, order, vec![0; number.into()].into());
            }
            3 => now += Duration::from_millis(number.into()),
            _ => while session.poll_stream(now).is_some() {},
        }
        session.poll_datagrams(now, &mut Datagrams::default());
        assert!(session.next_wake().is_none_or(|wake| wake > now));
        while let Ok(Some(message)) = session.poll_message() {
            assert!(message.len() <= MAX_MESSAGE_BYTES);
        }
    }
});
