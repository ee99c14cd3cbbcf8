//! Calls, replies, an agent's requests and detours' frames, sent on real links to a running relay.
//!
//! The federation has two relays, and this is the other one. After each input the relay must still
//! answer a ping.
#![no_main]

use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use bytes::Bytes;
use lantern_link::{Acceptor, Credentials, Link, Order, connect};
use lantern_protocol::{Budget, DirectoryStore};
use lantern_relay::{Call, Home, Options, Reply};
use lantern_round::ToRelay;
use serde::de::DeserializeOwned;
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, timeout};

const TIMEOUT: Duration = Duration::from_secs(20);
/// No version comes after this one, so only a pong answers.
const PING: Call = Call::Ping {
    release: lantern_protocol::Release(0, 4, 0),
    directory: u32::MAX,
};

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().enable_all().build().unwrap());
static PEER: LazyLock<Mutex<Peer>> = LazyLock::new(|| RUNTIME.block_on(Peer::start()).into());

struct Peer {
    federation: lantern_local_federation::founding::Local,
    listener: TcpListener,
    /// By kind of frame: calls, replies and requests. The relay may close any of them.
    links: [Option<Link>; 3],
    _home: TempDir,
}

impl Peer {
    async fn start() -> Self {
        // Only Rust's own `main` ignores SIGPIPE, and here libFuzzer's runs.
        let _never_read = signal(SignalKind::pipe()).unwrap();
        let bind = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (theirs, listener) = (bind().await, bind().await);
        let [a, b] = [&theirs, &listener].map(|socket| socket.local_addr().unwrap().to_string());
        let federation = lantern_fuzz::federation(&[&a, &b], Some(Budget::new(1000)));
        let folder = TempDir::new().unwrap();
        (federation.relays[0].save(&folder.path().join("identity.key"))).unwrap();
        let store = DirectoryStore::new(folder.path().join("directories"));
        store.save(&federation.directory).unwrap();
        let home = Home::new(folder.path());
        home.found(&[]).unwrap();
        let options = Options {
            public_listen: Some("127.0.0.1:0".parse().unwrap()),
            ..Options::default()
        };
        drop(theirs);
        std::thread::spawn(|| lantern_relay::run(home, options).unwrap());
        Self {
            federation,
            listener,
            links: Default::default(),
            _home: folder,
        }
    }

    async fn open(&self, kind: usize) -> std::io::Result<Link> {
        let (local, relay) = (&self.federation, &self.federation.directory.relays[0]);
        let me = Credentials::new([&local.relays[1], &local.relays[1], &local.organizers[0]][kind]);
        match kind {
            1 => {
                Acceptor::new(&me)
                    .accept(self.listener.accept().await?.0)
                    .await
            }
            _ => connect(&relay.mesh_address, &me, relay.card.signing).await,
        }
    }

    async fn send(&mut self, (kind, order): (usize, Order), frame: Bytes) {
        loop {
            if let Some(link) = &mut self.links[kind]
                && link.sender.feed(order, frame.clone()).await
            {
                return;
            }
            sleep(Duration::from_millis(1)).await;
            self.links[kind] = self.open(kind).await.ok();
        }
    }

    async fn ping(&mut self) {
        loop {
            self.send((0, Order::Within(0)), lantern_link::encode(&PING))
                .await;
            let link = self.links[0].as_mut().unwrap();
            while let Ok(reply) = link.receiver.receive().await {
                if matches!(reply, Reply::Pong { .. }) {
                    return;
                }
            }
            self.links[0] = None;
        }
    }
}

/// A frame that does not decode only ends its link, and handshakes would take all the time.
fn decodes<T: DeserializeOwned>(frame: &[u8]) -> bool {
    postcard::from_bytes::<T>(frame).is_ok()
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let Some((kind, frame)) = data.split_first() else {
        return;
    };
    let is_piped = *kind >= 240;
    let order = [Order::Within(0), Order::Piped(0)][usize::from(is_piped)];
    let kind = usize::from(kind % 3);
    if is_piped || [decodes::<Call>, decodes::<Reply>, decodes::<ToRelay>][kind](frame) {
        let mut peer = PEER.lock().unwrap();
        let exchange = async {
            peer.send((kind, order), Bytes::copy_from_slice(frame))
                .await;
            peer.ping().await;
        };
        let answered = RUNTIME.block_on(async { timeout(TIMEOUT, exchange).await });
        answered.expect("the relay must answer a ping");
    }
});
