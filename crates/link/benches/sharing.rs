//! Links that always have more to send, beside one flow of the kernel's CUBIC. See benches/sharing.sh.
//!
//!     sharing receive agent|relay SECONDS
//!     sharing send agent|relay ADDRESS LINKS MESSAGE_BYTES

use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use lantern_link::{Acceptor, Credentials, Dialler, Link, Order, Traffic, bind, encode};
use lantern_protocol::Identity;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket};
use tokio::time::sleep;

const LINK_PORT: u16 = 7400;
const FLOW_PORT: u16 = 7401;
/// For the links to move to QUIC, and to use up what they may send as a burst.
const SETTLING: Duration = Duration::from_secs(3);
const WARM_UP: Duration = Duration::from_secs(15);

/// What the links have delivered, and what the flow has.
static RECEIVED_BYTES: [AtomicUsize; 2] = [const { AtomicUsize::new(0) }; 2];

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let identity = Identity::from_seed(&[1; 32]);
    let traffic = |name| match name {
        "relay" => Traffic::Relay,
        _ => Traffic::Agent,
    };
    let number = |word: &str| word.parse::<usize>().unwrap();
    match words.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["receive", kind, seconds] => receive(&identity, traffic(kind), number(seconds)).await,
        ["send", kind, host, links, bytes] => {
            let dialler = Dialler::new(&Credentials::new(&identity), None, None);
            let address = format!("{host}:{LINK_PORT}");
            for _ in 0..number(links) {
                let link = dialler
                    .connect(&address, identity.public_key())
                    .await
                    .unwrap();
                link.carry(traffic(kind));
                tokio::spawn(feed(link, encode(&Bytes::from(vec![0; number(bytes)]))));
            }
            flow(SocketAddr::new(host.parse().unwrap(), FLOW_PORT)).await;
        }
        _ => eprintln!("benches/sharing.sh runs this"),
    }
}

async fn feed(mut link: Link, message: Bytes) {
    let feed = async {
        sleep(SETTLING).await;
        while link.sender.feed(Order::Within(0), message.clone()).await {}
    };
    tokio::select! {
        () = feed => {}
        _ = link.receiver.receive::<()>() => {}
    }
}

async fn flow(to: SocketAddr) {
    let socket = TcpSocket::new_v4().unwrap();
    #[cfg(target_os = "linux")]
    (socket2::SockRef::from(&socket).set_tcp_congestion(b"cubic")).unwrap();
    sleep(SETTLING).await;
    let mut stream = socket.connect(to).await.unwrap();
    while stream.write_all(&[0; 1 << 16]).await.is_ok() {}
}

async fn receive(identity: &Identity, traffic: Traffic, seconds: usize) {
    let at = |port| SocketAddr::from(([0; 4], port));
    let [links, flows] =
        [LINK_PORT, FLOW_PORT].map(|it| TcpListener::from_std(bind::tcp(at(it)).unwrap()).unwrap());
    let udp = bind::udp(at(LINK_PORT)).unwrap();
    let acceptor = Acceptor::with_udp(&Credentials::new(identity), udp, None).unwrap();
    let (accepted, mut senders) = tokio::sync::mpsc::unbounded_channel();
    tokio::spawn(async move {
        while let Ok((tcp, _)) = links.accept().await {
            let mut link = acceptor.accept(tcp).await.unwrap();
            link.carry(traffic);
            accepted.send(link.sender).ok();
            tokio::spawn(async move {
                while let Ok(message) = link.receiver.receive::<Bytes>().await {
                    RECEIVED_BYTES[0].fetch_add(message.len(), Relaxed);
                }
            });
        }
    });
    tokio::spawn(async move {
        let (mut stream, mut buffer) = (flows.accept().await.unwrap().0, vec![0; 1 << 16]);
        while let Ok(length @ 1..) = stream.read(&mut buffer).await {
            RECEIVED_BYTES[1].fetch_add(length, Relaxed);
        }
    });
    sleep(WARM_UP).await;
    RECEIVED_BYTES.iter().for_each(|it| it.store(0, Relaxed));
    sleep(Duration::from_secs(seconds as u64)).await;
    let mbit_s = |bytes: &AtomicUsize| bytes.load(Relaxed) as f64 * 8e-6 / seconds as f64;
    let [links, flow] = RECEIVED_BYTES.each_ref().map(mbit_s);
    let senders = std::iter::from_fn(|| senders.try_recv().ok());
    let over_udp = senders.filter(|it| it.stats().over_udp).count();
    let fraction = 100.0 * flow / (links + flow);
    println!("links {links:.2} Mbit/s ({over_udp} on QUIC), CUBIC {flow:.2}: {fraction:.0}%");
}
