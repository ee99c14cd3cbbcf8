//! A link's session against any frames over TCP and any datagrams. quinn has fuzz targets of its own
//! for what is inside its packets.
#![no_main]

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use lantern_link::session::{LinkId, Port, Room, Route, Session, Side, TcpFrame, Uplink};
use lantern_link::{Credentials, Order};
use lantern_protocol::Identity;

const MAX_MESSAGE_BYTES: usize = 100_000;

static ME: LazyLock<Identity> = LazyLock::new(|| Identity::from_seed(&[1; 32]));
static CREDENTIALS: LazyLock<Credentials> = LazyLock::new(|| Credentials::new(&ME));

/// What to do, a number for it, some bytes, and zeros to add to them.
type Step = (u8, u16, Vec<u8>, u16);

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<Step>)| {
    let ((accepts, steps), mut now) = (input, Instant::now());
    let (peer, local) = (([192, 0, 2, 1], 7000).into(), None);
    let side = if accepts {
        Side::Acceptor
    } else {
        Side::Dialler(Some(peer))
    };
    let mut port = Port::new(&CREDENTIALS, accepts, 1, [0; 32]);
    let mut session = Session::new(now, LinkId(0), ME.public_key(), side, &Uplink::new(now));
    session.limit_messages(MAX_MESSAGE_BYTES);
    session.begin(now, true);
    for (action, number, mut bytes, padding) in steps {
        bytes.resize(bytes.len() + usize::from(padding % 1232), 0);
        match action % 5 {
            0 => {
                if let Some((_, arrival)) = port.sort(now, Route { peer, local }, &bytes) {
                    session.handle_datagram(now, &mut port, arrival);
                }
            }
            1 => {
                if let Ok(frame) = TcpFrame::parse(bytes.into()) {
                    session.handle_tcp(now, Some(&mut port), frame);
                }
            }
            2 => {
                let order = Order::Within((action / 64).into());
                session.push(now, Room::Live, order, vec![0; number.into()].into());
            }
            3 => now += Duration::from_millis(number.into()),
            _ => while session.poll_tcp(now).is_some() {},
        }
        session.poll(now, Some(&mut port), &mut |_, _| {});
        while let Ok(Some(message)) = session.poll_message() {
            assert!(message.bytes.len() <= MAX_MESSAGE_BYTES);
        }
    }
});
