//! Real servers, linked over TLS on this machine.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use lantern_fronts::{
    Archive, Asker, Connection, REPLICAS, Subscriber, dial, listeners, request, serve,
};
use lantern_phone::{self as phone, Network, Piece};
use lantern_protocol::{Bucket, Identity, RelayEntry, RelayId};
use lantern_serve::{Limits, Server, Source};
use lantern_subscription::SignedKey;
use lantern_subscription::crowding::{Crowded, Notice};
use lantern_subscription::frames::{Reply, Request, SharingNumber, Trouble};
use lantern_subscription::wire::{Frame, framed_bytes};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_tungstenite::tungstenite::Message;

const BUCKET: Bucket = Bucket(0);

struct Servers {
    archive: Arc<Archive>,
    running: Vec<Option<Server>>,
}

struct Member {
    connection: Connection,
    subscriber: Subscriber,
    keys: Vec<SignedKey>,
}

fn run(limits: Limits, test: impl AsyncFnOnce(&mut Servers)) {
    let (listeners, addresses) = listeners();
    let mut archive = Archive::new(&addresses, 1, 543);
    archive.signs = true;
    let archive = Arc::new(archive);
    // Each port stays taken to the end, so that no server dials another test's.
    let start = |relay: usize| {
        serve(
            &archive,
            relay,
            listeners[relay].try_clone().unwrap(),
            limits,
        )
        .unwrap()
    };
    let mut servers = Servers {
        running: (0..REPLICAS).map(|it| Some(start(it))).collect(),
        archive,
    };
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build();
    let test = async { tokio::time::timeout(Duration::from_secs(120), test(&mut servers)).await };
    runtime.unwrap().block_on(test).unwrap();
}

async fn until(condition: impl Fn() -> bool) {
    while !condition() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

impl Servers {
    fn publish(&self) {
        let number = self.archive.grow();
        for server in self.running.iter().flatten() {
            server.publish(BUCKET, number, self.archive.read(BUCKET, number).unwrap());
        }
    }

    fn get(&self, relay: usize) -> &Server {
        self.running[relay].as_ref().unwrap()
    }

    /// With relay 0 as her front and the next three as partners, from the page to come.
    async fn follower(&self) -> Member {
        let (archive, rng) = (&self.archive, &mut rand::rng());
        let mut connection = Connection::open(archive, 0, BUCKET).await.unwrap();
        let keys = connection.keys(REPLICAS).await.unwrap();
        let mut subscriber = Subscriber::new(archive, 0, (BUCKET, Some(RelayId(0))), rng);
        let requests = [
            subscriber.subscribe(archive, &keys[..4], rng),
            subscriber.follow(archive.end()),
        ];
        connection.send(&requests).await.unwrap();
        while !matches!(connection.receive().await.unwrap(), Reply::Following { .. }) {}
        Member {
            connection,
            subscriber,
            keys,
        }
    }
}

impl Member {
    /// Asks again for what `fetches` leave out, since a busy machine can make a partner late.
    async fn pages(&mut self, archive: &Archive, fetches: &[Range<u64>], count: usize) -> Vec<u64> {
        let mut pages = Vec::new();
        while pages.len() < count {
            let reply = self.connection.receive().await.unwrap();
            pages.extend(self.subscriber.check(archive, &reply));
            if let Reply::Fetched { answered, .. } = reply
                && let Some(asked) = fetches.iter().find(|it| it.contains(&answered.start))
                && answered.end < asked.end
            {
                let rest = self.subscriber.fetch(answered.end..asked.end);
                self.connection.send(&[rest]).await.unwrap();
            }
        }
        pages.sort();
        pages
    }
}

#[test]
fn an_upgrade_that_asks_for_keys_gets_them_with_no_further_request() {
    run(Limits::default(), async |servers| {
        let mut stream = dial(&servers.archive, 0).await.unwrap();
        let head = request(&mut stream, "/v1/buckets/0/subscription?keys=1", "").await;
        assert!(head.unwrap().contains("\r\nlantern-keys: 1\r\n"));
        let mut frame = Vec::new();
        while framed_bytes(&frame) != Some(frame.len()) {
            frame.push(stream.read_u8().await.unwrap());
        }
        let reply = Reply::decode(frame.into());
        assert!(matches!(reply, Ok(Reply::Keys { .. })));
    });
}

#[test]
fn a_phone_follows_and_fetches_and_its_shares_end_with_its_connection() {
    run(Limits::default(), async |servers| {
        (0..200).for_each(|_| servers.publish());
        let mut member = servers.follower().await;
        let backlog = [128..200, 0..128];
        let fetches = backlog.clone().map(|it| member.subscriber.fetch(it));
        member.connection.send(&fetches).await.unwrap();
        (0..2).for_each(|_| servers.publish());
        assert_eq!(
            member.pages(&servers.archive, &backlog, 202).await,
            Vec::from_iter(0..202)
        );
        let [front, partner] = [0, 1].map(|it| servers.get(it).subscriptions());
        assert_eq!((front.as_front, partner.as_partner), (1, 1));
        assert!(front.phone_bytes > 202 * 447 && partner.partner_bytes > 202 * 430);
        drop(member);
        until(|| servers.get(1).subscriptions().as_partner == 0).await;
    });
}

#[test]
fn a_question_reaches_its_partner_and_then_another_by_its_hash() {
    run(Limits::default(), async |servers| {
        let (archive, rng) = (&servers.archive, &mut rand::rng());
        let mut connection = Connection::open(archive, 0, BUCKET).await.unwrap();
        let keys = connection.keys(REPLICAS).await.unwrap();
        let mut asker = Asker::new(archive, BUCKET, 16, rng);
        for number in [1, 2] {
            let (sharing, from) = (SharingNumber(number), archive.end());
            let ask = asker.ask(
                archive,
                (number, RelayId(0)),
                &keys[usize::from(number)],
                rng,
            );
            let follow = Request::Follow {
                sharing,
                from,
                newest: 1,
            };
            connection.send(&[ask, follow]).await.unwrap();
            asker.forget_bytes();
            servers.publish();
            while asker.check(archive, &connection.receive().await.unwrap()) != [from] {}
            assert_eq!(servers.get(number.into()).subscriptions().as_partner, 1);
        }
    });
}

#[test]
fn a_question_that_comes_slowly_is_seen_to_move_and_then_answered() {
    run(Limits::default(), async |servers| {
        let (archive, rng) = (&servers.archive, &mut rand::rng());
        let mut connection = Connection::open(archive, 0, BUCKET).await.unwrap();
        let keys = connection.keys(REPLICAS).await.unwrap();
        let mut asker = Asker::new(archive, BUCKET, 16, rng);
        let ask = asker.ask(archive, (1, RelayId(0)), &keys[1], rng).encode();
        let mut rest = &ask[..];
        let reply = loop {
            let piece = rest
                .split_off(..4096)
                .expect("a tick before the last piece");
            connection.0.write_all(piece).await.unwrap();
            let reply = tokio::time::timeout(Duration::from_millis(600), connection.receive());
            if let Ok(reply) = reply.await {
                break reply.unwrap();
            }
        };
        assert!(matches!(reply, Reply::Tick { .. }), "{reply:?}");
        connection.0.write_all(rest).await.unwrap();
        let (sharing, from) = (SharingNumber(1), archive.end());
        let follow = Request::Follow {
            sharing,
            from,
            newest: 1,
        };
        connection.send(&[follow]).await.unwrap();
        servers.publish();
        while asker.check(archive, &connection.receive().await.unwrap()) != [from] {}
    });
}

#[test]
fn a_phone_of_many_questions_may_start_each_with_several_pages() {
    run(Limits::default(), async |servers| {
        (0..4).for_each(|_| servers.publish());
        let (archive, rng) = (&servers.archive, &mut rand::rng());
        let mut connection = Connection::open(archive, 0, BUCKET).await.unwrap();
        let keys = connection.keys(REPLICAS).await.unwrap();
        let mut asker = Asker::new(archive, BUCKET, 16, rng);
        let requests = (0..16).flat_map(|number| {
            let ask = asker.ask(archive, (number, RelayId(0)), &keys[1], rng);
            [
                ask,
                Request::Follow {
                    sharing: SharingNumber(number),
                    from: 0,
                    newest: 4,
                },
            ]
        });
        connection.send(&Vec::from_iter(requests)).await.unwrap();
        until(|| servers.get(0).subscriptions().phone_bytes > 64 * 6464).await;
        let mut answers = 0;
        while answers < 64 {
            answers += u32::from(matches!(
                connection.receive().await.unwrap(),
                Reply::Vouched(_)
            ));
        }
    });
}

#[test]
fn a_partner_that_stops_is_named_and_replaced() {
    run(Limits::default(), async |servers| {
        let mut member = servers.follower().await;
        servers.running[2] = None;
        while !matches!(
            member.connection.receive().await.unwrap(),
            Reply::Trouble {
                relay: RelayId(2),
                trouble: Trouble::Silent,
                ..
            }
        ) {}
        servers.publish();
        let sealed = member
            .subscriber
            .seal(&servers.archive, 2, &member.keys[5], &mut rand::rng());
        let replace = Request::Replace {
            sharing: member.subscriber.number,
            old: RelayId(2),
            new: RelayId(5),
            sealed,
        };
        member.connection.send(&[replace]).await.unwrap();
        assert_eq!(member.pages(&servers.archive, &[], 1).await, [0]);
    });
}

#[test]
fn a_websocket_carries_the_same_frames() {
    run(Limits::default(), async |servers| {
        (0..20).for_each(|_| servers.publish());
        let (
            archive,
            Member {
                mut subscriber,
                keys,
                ..
            },
        ) = (&servers.archive, servers.follower().await);
        let (url, stream) = (
            "wss://lantern/v1/buckets/0/subscription",
            dial(archive, 0).await.unwrap(),
        );
        let (mut socket, _) = tokio_tungstenite::client_async(url, stream).await.unwrap();
        for request in [
            subscriber.subscribe(archive, &keys[..4], &mut rand::rng()),
            subscriber.fetch(0..20),
        ] {
            socket
                .send(Message::binary(request.encode()))
                .await
                .unwrap();
        }
        let (mut bytes, mut pages) = (Vec::new(), Vec::new());
        while pages.len() < 20 {
            match framed_bytes(&bytes).filter(|length| *length <= bytes.len()) {
                Some(length) => {
                    let reply = Reply::decode(bytes.drain(..length).collect()).unwrap();
                    pages.extend(subscriber.check(archive, &reply));
                    if let Reply::Fetched { answered, .. } = reply
                        && answered.end < 20
                    {
                        let rest = subscriber.fetch(answered.end..20).encode();
                        socket.send(Message::binary(rest)).await.unwrap();
                    }
                }
                None => bytes.extend(socket.next().await.unwrap().unwrap().into_data()),
            }
        }
        assert_eq!(pages, Vec::from_iter(0..20));
    });
}

#[test]
fn only_a_replicas_signature_for_this_front_makes_a_link() {
    run(Limits::default(), async |servers| {
        let (relays, stranger) = (&servers.archive.local.relays, Identity::from_seed(&[9; 32]));
        let status = async |signer: &Identity, front: usize| {
            let signature = signer.sign("partner of this front", &relays[front].public_key().0);
            let header = format!("lantern-partner: 1 {}\r\n", hex::encode(signature.0));
            let mut stream = dial(&servers.archive, 0).await.unwrap();
            request(&mut stream, "/v1/partner", &header).await.unwrap()[9..12].to_string()
        };
        for (signer, front) in [(&stranger, 0), (&relays[2], 0), (&relays[1], 2)] {
            assert_eq!(status(signer, front).await, "404");
        }
        // The real one may just have linked.
        while status(&relays[1], 0).await != "101" {}
    });
}

#[test]
fn a_malformed_or_oversized_frame_ends_the_connection() {
    run(Limits::default(), async |servers| {
        for frame in [[99, 0, 0, 0], [2, 0, 32, 0], [9, 0, 0, 0], [9, 6, 0, 0]] {
            let Connection(mut stream) =
                Connection::open(&servers.archive, 0, BUCKET).await.unwrap();
            stream
                .write_all(&[&frame[..], &Request::Keys.encode()].concat())
                .await
                .unwrap();
            assert!(stream.read_u8().await.is_err());
        }
    });
}

#[test]
fn a_light_reader_is_served_while_whole_readers_are_owed_minutes_of_the_uplink() {
    let limits = Limits {
        uplink_bits_per_s: Some(100_000),
        ..Limits::default()
    };
    run(limits, async |servers| {
        let (mut member, mut feeds) = (servers.follower().await, Vec::new());
        for _ in 0..8 {
            feeds.push(dial(&servers.archive, 0).await.unwrap());
            request(feeds.last_mut().unwrap(), "/v1/buckets/0/feed", "")
                .await
                .unwrap();
        }
        for page in 0..10 {
            servers.publish();
            assert_eq!(member.pages(&servers.archive, &[], 1).await, [page]);
        }
        let whole_pages_sent = servers.get(0).stats().counts.served_bytes / 110_000;
        assert!(
            whole_pages_sent < 8,
            "her tenth page came before every feed's first"
        );
    });
}

#[test]
fn whole_pages_that_memory_has_no_room_for_are_refused() {
    run(
        Limits {
            room_kib: 64,
            ..Limits::default()
        },
        async |servers| {
            servers.publish();
            let mut stream = dial(&servers.archive, 0).await.unwrap();
            let head = request(&mut stream, "/v1/buckets/0/pages?from=0", "")
                .await
                .unwrap();
            assert!(head.starts_with("HTTP/1.1 503"), "{head}");
        },
    );
}

#[test]
fn partners_need_no_place_of_a_phones_even_to_shake_hands() {
    let limits = Limits {
        connections: 0,
        ..Limits::default()
    };
    run(limits, async |servers| {
        until(|| (0..REPLICAS).all(|it| servers.get(it).subscriptions().partners == 5)).await;
    });
}

#[test]
fn partners_reach_a_front_whose_connections_are_all_taken() {
    let limits = Limits {
        connections: 1,
        ..Limits::default()
    };
    run(limits, async |servers| {
        until(|| (0..REPLICAS).all(|it| servers.get(it).subscriptions().partners == 5)).await;
        let mut member = servers.follower().await;
        servers.publish();
        assert_eq!(member.pages(&servers.archive, &[], 1).await, [0]);
    });
}

/// What a phone's own socket first gets when she dials to subscribe, with the last notice before it.
async fn dial_as_phone(relay: &RelayEntry) -> (Result<Piece, phone::Trouble>, Option<Notice>) {
    let (events, control) = (phone::EventLoop::new().unwrap(), phone::Control::default());
    let mut connection = phone::Sockets::new(&events, 0, &control).dial(Some(relay));
    connection.send(phone::Request::Subscription(BUCKET));
    connection.send(phone::Request::Frames(&Request::Keys.encode()));
    loop {
        match connection.receive().transpose() {
            Some(piece) => return (piece, connection.take_notice()),
            None => tokio::time::sleep(Duration::from_millis(10)).await,
        }
    }
}

#[test]
fn full_relays_pass_on_each_others_word_before_any_handshake() {
    let limits = Limits {
        connections: 0,
        ..Limits::default()
    };
    run(limits, async |servers| {
        let relays = &servers.archive.local.directory.relays;
        for relay in relays.iter().cycle() {
            if let (Err(phone::Trouble::Busy(_)), Some(Notice { words, is_near })) =
                dial_as_phone(relay).await
                && words.len() == REPLICAS
            {
                let signer = |it: &Crowded| &relays[usize::from(it.relay.0)].card.signing;
                assert!(!is_near);
                return assert!(words.iter().all(|it| it.verifies(signer(it))));
            }
        }
    });
}

/// Only the phone's own socket reads notices, so no simulation can show this.
#[test]
#[should_panic(expected = "open bug: forged-notice-turns-away")]
fn a_phone_does_not_take_a_relay_for_full_on_the_word_of_someone_with_no_key() {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build();
    let (heard, _) = runtime.unwrap().block_on(async {
        let on_her_path = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let archive = Archive::new(&Default::default(), 1, 20);
        let mut relay = archive.local.directory.relays[0].clone();
        relay.public_address = on_her_path.local_addr().unwrap().to_string();
        tokio::spawn(async move {
            let (mut phone, _) = on_her_path.accept().await?;
            let (words, is_near) = (Vec::new(), false);
            phone.write_all(&Notice { words, is_near }.encode()).await?;
            phone.shutdown().await?;
            tokio::io::copy(&mut phone, &mut tokio::io::sink()).await
        });
        dial_as_phone(&relay).await
    });
    assert!(
        !matches!(heard, Err(phone::Trouble::Busy(_))),
        "open bug: forged-notice-turns-away"
    );
}

#[test]
fn a_phones_handshake_goes_on_after_notices_however_they_are_cut() {
    run(Limits::default(), async |servers| {
        let mut relay = servers.archive.local.directory.relays[0].clone();
        let proxy = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = std::mem::replace(
            &mut relay.public_address,
            proxy.local_addr().unwrap().to_string(),
        );
        let signer = (relay.id, &servers.archive.local.relays[0]);
        let notices = [1, 2].map(|ms| Notice {
            words: vec![Crowded::sign(signer, ms, 5000, 500)],
            is_near: true,
        });
        let bytes = Vec::from_iter(notices.iter().flat_map(Notice::encode));
        tokio::spawn(async move {
            let (mut phone, _) = proxy.accept().await?;
            for piece in [&bytes[..3], &bytes[3..100], &bytes[100..]] {
                phone.write_all(piece).await?;
                tokio::time::sleep(Duration::from_millis(30)).await;
            }
            let mut relay = tokio::net::TcpStream::connect(address).await?;
            tokio::io::copy_bidirectional(&mut phone, &mut relay).await
        });
        let (piece, notice) = dial_as_phone(&relay).await;
        assert!(matches!(piece, Ok(Piece::Bytes(_))), "{piece:?}");
        assert_eq!(notice.as_ref(), notices.last());
    });
}

#[test]
fn the_threads_that_serve_subscribers_go_before_those_that_shake_hands() {
    let niceness = |stat: &str| {
        stat.rsplit(") ")
            .next()?
            .split(' ')
            .nth(16)?
            .parse::<i32>()
            .ok()
    };
    let own = niceness(&std::fs::read_to_string("/proc/thread-self/stat").unwrap());
    run(Limits::default(), async |servers| {
        let mut member = servers.follower().await;
        servers.publish();
        member.pages(&servers.archive, &[], 1).await;
        let threads = std::fs::read_dir("/proc/self/task").unwrap().flatten();
        let stats =
            Vec::from_iter(threads.flat_map(|it| std::fs::read_to_string(it.path().join("stat"))));
        for name in [
            "(front)",
            "(partners)",
            "(sums)",
            "(unseal)",
            "(pacer)",
            "(door)",
        ] {
            let stat = stats.iter().find(|it| it.contains(name)).unwrap();
            assert_eq!(niceness(stat).unwrap(), own.unwrap(), "{name}");
        }
    });
}
