//! Links on real sockets.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use lantern_link::{Acceptor, Credentials, Dialler, Link, Order, bind, encode, is_displaced};
use lantern_protocol::{Identity, PublicKey};
use tokio::net::TcpListener;
use tokio::sync::{Notify, mpsc};
use tokio::time::{sleep, timeout};

struct Relay {
    address: String,
    key: PublicKey,
    listener: TcpListener,
    acceptor: Acceptor,
}

impl Relay {
    /// Without `udp`, its datagrams' port is held by a socket that nobody reads.
    fn start(udp: bool) -> (Self, impl Sized) {
        let identity = Identity::generate(&mut rand::rng());
        let me = Credentials::new(&identity);
        let bound = std::iter::repeat_with(|| {
            let listener = bind::tcp(SocketAddr::from(([127, 0, 0, 1], 0))).unwrap();
            Some((bind::udp(listener.local_addr().unwrap()).ok()?, listener))
        });
        let (socket, listener) = bound.flatten().next().unwrap();
        let relay = Self {
            address: listener.local_addr().unwrap().to_string(),
            key: identity.public_key(),
            listener: TcpListener::from_std(listener).unwrap(),
            acceptor: match udp {
                true => Acceptor::with_udp(&me, socket.try_clone().unwrap(), None).unwrap(),
                false => Acceptor::new(&me),
            },
        };
        (relay, socket)
    }

    async fn accept(&self) -> Link {
        let (tcp, _) = self.listener.accept().await.unwrap();
        self.acceptor.accept(tcp).await.unwrap()
    }

    async fn link(&self) -> (Link, Link) {
        let dialler = dialler();
        let (near, far) = tokio::join!(dialler.connect(&self.address, self.key), self.accept());
        (near.unwrap(), far)
    }
}

fn dialler() -> Dialler {
    let me = Credentials::new(&Identity::generate(&mut rand::rng()));
    Dialler::new(&me, None, None)
}

/// Reads both ends until datagrams have taken over.
async fn settle(near: &mut Link, far: &mut Link) {
    while !(near.sender.stats().over_udp && far.sender.stats().over_udp) {
        let both =
            async { tokio::join!(near.receiver.receive::<()>(), far.receiver.receive::<()>()) };
        timeout(Duration::from_millis(10), both).await.unwrap_err();
    }
}

async fn assert_carries_a_backlog(from: &Link, to: &mut Link) {
    let message = |number: usize| Bytes::from(vec![number as u8; number.pow(3)]);
    let feed = async {
        for number in 0..100 {
            assert!((from.sender.feed(Order::Within(3), encode(&message(number)))).await);
        }
    };
    let read = async {
        for number in 0..100 {
            assert!(to.receiver.receive::<Bytes>().await.unwrap() == message(number));
        }
    };
    tokio::join!(feed, read);
    assert!(from.sender.stats().sent_bytes > 24_502_500);
}

#[tokio::test]
async fn datagrams_carry_messages_both_ways() {
    let (mut near, mut far) = Relay::start(true).0.link().await;
    settle(&mut near, &mut far).await;
    assert_carries_a_backlog(&near, &mut far).await;
    assert_carries_a_backlog(&far, &mut near).await;
    let stats = near.sender.stats();
    assert!(stats.over_udp && stats.round_trip.is_some());
}

#[tokio::test]
async fn a_message_that_may_wait_goes_with_the_next_or_at_its_time_and_not_with_an_acknowledgement()
{
    let (mut near, mut far) = Relay::start(true).0.link().await;
    settle(&mut near, &mut far).await;
    let (order, hour) = (Order::Within(0), Duration::from_secs(3600));
    near.sender.push(order, encode(&1u8));
    near.sender.push_within(hour, order, encode(&2u8));
    assert_eq!(far.receiver.receive::<u8>().await.unwrap(), 1);
    far.sender.push(order, encode(&9u8));
    assert_eq!(near.receiver.receive::<u8>().await.unwrap(), 9);
    let early = timeout(Duration::from_millis(100), far.receiver.receive::<u8>());
    early.await.unwrap_err();

    near.sender.push(order, encode(&3u8));
    (near.sender).push_within(Duration::from_millis(30), order, encode(&4u8));
    far.sender.push(order, encode(&9u8));
    for number in 2..=4 {
        assert_eq!(far.receiver.receive::<u8>().await.unwrap(), number);
    }
}

#[tokio::test]
async fn a_shortcut_that_refuses_some_messages_keeps_their_order() {
    let (mut near, mut far) = Relay::start(true).0.link().await;
    settle(&mut near, &mut far).await;
    let (heard, mut numbers) = mpsc::unbounded_channel();
    let quick = heard.clone();
    (near.receiver)
        .shortcut(move |it: u8| !it.is_multiple_of(10) && quick.send((it, true)).is_ok());
    let read = async {
        loop {
            let number = near.receiver.receive().await.unwrap();
            sleep(Duration::from_millis(2)).await;
            heard.send((number, false)).unwrap();
        }
    };
    let check = async {
        let mut taken = 0;
        for three in Vec::from_iter(0..201u8).chunks(3) {
            for number in three {
                far.sender.send(number).await.unwrap();
            }
            for number in three {
                let (got, was_taken) = numbers.recv().await.unwrap();
                assert_eq!(got, *number);
                taken += usize::from(was_taken);
            }
        }
        assert!((100..=180).contains(&taken), "{taken}");
    };
    tokio::select! {
        () = read => {}
        () = check => {}
    }
}

#[tokio::test]
async fn a_paused_dialler_answers_on_neither_path() {
    for udp in [true, false] {
        let ((relay, _unread), dialler) = (Relay::start(udp), dialler());
        let (near, mut far) =
            tokio::join!(dialler.connect(&relay.address, relay.key), relay.accept());
        let mut near = near.unwrap();
        if udp {
            settle(&mut near, &mut far).await;
        }
        let until = Instant::now() + Duration::from_millis(200);
        dialler.pause_until(until);
        far.sender.send(&1u8).await.unwrap();
        let answer = async {
            let number: u8 = near.receiver.receive().await.unwrap();
            near.sender.send(&number).await.unwrap();
        };
        let ((), answer) = tokio::join!(answer, far.receiver.receive::<u8>());
        assert!(answer.unwrap() == 1 && Instant::now() >= until);
    }
}

#[tokio::test]
async fn a_paused_dialler_holds_back_what_it_is_given_to_send() {
    let ((relay, _unread), dialler) = (Relay::start(true), dialler());
    let (near, mut far) = tokio::join!(dialler.connect(&relay.address, relay.key), relay.accept());
    let mut near = near.unwrap();
    settle(&mut near, &mut far).await;
    let until = Instant::now() + Duration::from_millis(200);
    dialler.pause_until(until);
    near.sender.send(&1u8).await.unwrap();
    assert!(far.receiver.receive::<u8>().await.unwrap() == 1 && Instant::now() >= until);
}

/// The pause begins while the link's reader is waiting, as an agent's does.
#[tokio::test]
async fn a_paused_dialler_does_not_notice_that_tcp_has_closed() {
    let ((relay, _unread), dialler) = (Relay::start(false), dialler());
    let (near, far) = tokio::join!(dialler.connect(&relay.address, relay.key), relay.accept());
    let (mut near, until) = (near.unwrap(), Instant::now() + Duration::from_millis(200));
    let close = async {
        dialler.pause_until(until);
        drop(far);
    };
    let (ended, ()) = tokio::join!(biased; near.receiver.receive::<u8>(), close);
    assert!(ended.is_err() && Instant::now() >= until);
}

#[tokio::test]
async fn stray_datagrams_get_no_answer_and_do_no_harm() {
    let (relay, _) = Relay::start(true);
    let (mut near, mut far) = relay.link().await;
    settle(&mut near, &mut far).await;
    let stranger = bind::udp(SocketAddr::from(([127, 0, 0, 1], 0))).unwrap();
    for length in (0..50).chain([1232, 65_000]) {
        stranger.send_to(&vec![1; length], &relay.address).unwrap();
    }
    assert_carries_a_backlog(&near, &mut far).await;
    assert!(near.sender.stats().over_udp);
    assert!(stranger.recv(&mut [0]).is_err());
}

#[tokio::test]
async fn tcp_carries_messages_when_udp_is_blocked() {
    let (relay, _unread) = Relay::start(false);
    let (mut near, mut far) = relay.link().await;
    assert_carries_a_backlog(&near, &mut far).await;
    assert_carries_a_backlog(&far, &mut near).await;
    assert!(!near.sender.stats().over_udp);
}

#[tokio::test]
async fn the_end_of_an_idle_link_is_noticed_with_its_cause() {
    let (relay, _) = Relay::start(true);
    for displaced in [false, true] {
        let (mut near, mut far) = relay.link().await;
        settle(&mut near, &mut far).await;
        if displaced {
            far.sender.displace();
        }
        drop(far.receiver);
        assert!(!far.sender.push(Order::Any, Bytes::new()));
        let cause = near.receiver.receive::<()>().await.unwrap_err();
        assert_eq!(is_displaced(&cause), displaced);
    }
}

#[tokio::test]
async fn a_peer_with_nothing_to_say_is_alive_and_one_that_hangs_is_not() {
    let (relay, _unread) = Relay::start(false);
    let (mut near, mut far) = relay.link().await;
    tokio::select! {
        _ = near.receiver.receive::<()>() => panic!("it answers echoes"),
        _ = timeout(Duration::from_secs(6), far.receiver.receive::<()>()) => {}
    }
    let cause = near.receiver.receive::<()>().await.unwrap_err();
    assert_eq!(cause.to_string(), "the peer has stopped answering");
}

#[tokio::test]
async fn a_link_that_ends_is_dialled_again() {
    let ((relay, _), dialler, never) = (Relay::start(true), dialler(), Notify::new());
    let (heard, mut numbers) = mpsc::unbounded_channel();
    let carry = |mut link: Link| {
        let heard = heard.clone();
        async move {
            heard
                .send(link.receiver.receive::<u8>().await.unwrap())
                .ok();
            std::io::ErrorKind::BrokenPipe.into()
        }
    };
    let accept = async {
        for number in 0..3u8 {
            let mut link = relay.accept().await;
            link.sender.send(&number).await.unwrap();
            assert_eq!(numbers.recv().await, Some(number));
        }
    };
    tokio::select! {
        never = dialler.keep_linked(&relay.address, relay.key, &never, carry) => match never {},
        () = accept => {}
    }
}
