//! Relays on real sockets, of which the first three hold the one shard.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use lantern_local_federation::founding::{self, Local};
use lantern_protocol::{Directory, Identity, PublicKey, RelayId, Settings};
use tokio::io::{AsyncReadExt, DuplexStream, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::sleep;

use super::pipes::{Pipes, Step, WINDOW_CHUNKS, most_pipes};
use crate::endpoint::links::Endpoint;
use crate::{Acceptor, Credentials, Dialler, Link, Order, Sender, Traffic, bind, encode};

struct Mesh {
    local: Local,
    addresses: Vec<String>,
}

/// One end of a link that is being read.
struct End {
    peer: PublicKey,
    go_between: Option<PublicKey>,
    sender: Sender,
    /// The last is an error if the link failed, and not if it was dropped.
    messages: mpsc::UnboundedReceiver<io::Result<Bytes>>,
}

type Ends = mpsc::UnboundedReceiver<End>;

async fn read(mut link: Link, ends: mpsc::UnboundedSender<End>) -> io::Error {
    let (heard, messages) = mpsc::unbounded_channel();
    let end = End {
        peer: link.peer,
        go_between: link.go_between,
        sender: link.sender,
        messages,
    };
    ends.send(end).ok();
    loop {
        let message = link.receiver.receive().await;
        let has_ended = message.is_err();
        heard.send(message).ok();
        if has_ended {
            return io::ErrorKind::BrokenPipe.into();
        }
    }
}

fn keep(dialler: &Dialler, (address, key): (String, PublicKey), traffic: Traffic) -> Ends {
    let (dialler, (tell, ends)) = (dialler.clone(), mpsc::unbounded_channel());
    let carry = move |link: Link| {
        link.carry(traffic);
        read(link, tell.clone())
    };
    tokio::spawn(async move {
        dialler
            .keep_linked(&address, key, &Notify::new(), carry)
            .await
    });
    ends
}

fn listen(identity: &Identity) -> (TcpListener, Acceptor) {
    loop {
        let tcp = bind::tcp(([127, 0, 0, 1], 0).into()).unwrap();
        if let Ok(udp) = bind::udp(tcp.local_addr().unwrap()) {
            let acceptor = Acceptor::with_udp(&Credentials::new(identity), udp, None);
            return (TcpListener::from_std(tcp).unwrap(), acceptor.unwrap());
        }
    }
}

impl Mesh {
    /// With the links that relay 0 takes from the agent.
    fn start() -> (Self, Ends) {
        let settings = Settings {
            buckets: 1,
            shards: 1,
            replicas: 3,
            ..Settings::sized_for(4, 1000)
        };
        let mut local = founding::local(
            settings,
            &vec![Default::default(); 4],
            &[2],
            &mut rand::rng(),
        )
        .unwrap();
        let mut first = Directory::clone(&local.directory);
        first.shards = vec![(0..3).map(RelayId).collect()];
        local.directory = first.sign(&local.federation).unwrap();
        let listeners = Vec::from_iter(local.relays.iter().map(listen));
        let addresses = listeners
            .iter()
            .map(|it| it.0.local_addr().unwrap().to_string());
        let mesh = Self {
            addresses: addresses.collect(),
            local,
        };
        let start = |(me, listener)| mesh.start_relay(me, listener);
        let ends = Vec::from_iter(listeners.into_iter().enumerate().map(start)).remove(0);
        (mesh, ends)
    }

    fn start_relay(&self, me: usize, (listener, acceptor): (TcpListener, Acceptor)) -> Ends {
        let dialler = self.dialler(&self.local.relays[me]);
        for other in (0..4).filter(|it| *it != me) {
            keep(&dialler, self.relay(other), Traffic::Relay);
        }
        let (agent, mut go_between) = (self.local.organizers[0].public_key(), dialler.go_between());
        let (tell, ends) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            let mut handshakes = tokio::task::JoinSet::new();
            loop {
                let mut link = tokio::select! {
                    Ok((tcp, _)) = listener.accept() => {
                        let acceptor = acceptor.clone();
                        handshakes.spawn(async move { acceptor.accept(tcp).await });
                        continue;
                    }
                    Some(shaken) = handshakes.join_next() => match shaken.unwrap() {
                        Ok(link) => link,
                        Err(_) => continue,
                    },
                    link = go_between.accept() => link,
                };
                let (traffic, tell) = match link.peer == agent {
                    true => (Traffic::Agent, tell.clone()),
                    false => (Traffic::Relay, mpsc::unbounded_channel().0),
                };
                link.carry(traffic);
                go_between.serve(&mut link);
                tokio::spawn(read(link, tell));
            }
        });
        ends
    }

    fn dialler(&self, identity: &Identity) -> Dialler {
        let dialler = Dialler::new(&Credentials::new(identity), None, None);
        dialler.set_directories([&self.local.directory].into_iter());
        dialler
    }

    fn key(&self, relay: usize) -> PublicKey {
        self.local.relays[relay].public_key()
    }

    fn relay(&self, relay: usize) -> (String, PublicKey) {
        (self.addresses[relay].clone(), self.key(relay))
    }

    fn agent_linked_to(&self, relays: &[usize]) -> Dialler {
        let dialler = self.dialler(&self.local.organizers[0]);
        for relay in relays {
            keep(&dialler, self.relay(*relay), Traffic::Agent);
        }
        dialler
    }

    /// A way to a relay that carries nothing, and closes nothing, while the switch is off.
    async fn switched_path(
        &self,
        relay: usize,
        is_on: bool,
    ) -> ((String, PublicKey), watch::Sender<bool>) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, target) = (
            listener.local_addr().unwrap(),
            self.addresses[relay].clone(),
        );
        let (switch, state) = watch::channel(is_on);
        tokio::spawn(async move {
            while let Ok((mut near, _)) = listener.accept().await {
                let (mut far, mut state) =
                    (TcpStream::connect(&target).await.unwrap(), state.clone());
                tokio::spawn(async move {
                    tokio::select! {
                        biased;
                        _ = state.wait_for(|is_on| !is_on) => {}
                        _ = copy_bidirectional(&mut near, &mut far) => return,
                    }
                    std::future::pending().await
                });
            }
        });
        ((address.to_string(), self.key(relay)), switch)
    }

    async fn pipe_through_relay_1(&self, agent: &Dialler) -> DuplexStream {
        loop {
            match agent.routes.reach(&self.key(1), self.key(0)).await {
                Some(stream) => return stream,
                None => sleep(Duration::from_millis(50)).await,
            }
        }
    }
}

/// Many windows' worth, each way.
async fn assert_joined(near: &mut End, far: &mut End) {
    let message = |number: usize| Bytes::from(vec![number as u8; number.pow(3)]);
    for (from, to) in [
        (&near.sender, &mut far.messages),
        (&far.sender, &mut near.messages),
    ] {
        for number in 0..70 {
            assert!(from.feed(Order::Within(0), encode(&message(number))).await);
        }
        for number in 0..70 {
            assert!(to.recv().await.unwrap().unwrap() == message(number));
        }
    }
}

/// The dialler's end and the acceptor's, whose key is `identity`.
async fn pair(identity: &Identity) -> (Link, Link) {
    let (me, (near, far)) = (Credentials::new(identity), tokio::io::duplex(1 << 16));
    let (endpoint, tls) = (Endpoint::without_udp(&me), me.mesh_server().into());
    let dial = Link::dial(&endpoint, (&me, identity.public_key()), near, None);
    tokio::try_join!(dial, Link::accept(&endpoint, &tls, far)).unwrap()
}

#[tokio::test]
async fn a_relay_that_cannot_be_dialled_is_reached_through_another_until_the_path_heals() {
    let (mesh, mut taken) = Mesh::start();
    let (path, switch) = mesh.switched_path(0, false).await;
    let mut made = keep(&mesh.agent_linked_to(&[1]), path, Traffic::Agent);
    for go_between in [Some(mesh.key(1)), None] {
        let (mut near, mut far) = (made.recv().await.unwrap(), taken.recv().await.unwrap());
        assert_eq!([near.go_between, far.go_between], [go_between; 2]);
        assert_eq!(far.peer, mesh.local.organizers[0].public_key());
        assert_joined(&mut near, &mut far).await;
        switch.send_replace(true);
    }
}

#[tokio::test]
async fn a_link_that_falls_silent_is_replaced_before_it_is_taken_for_dead() {
    let (mesh, mut taken) = Mesh::start();
    let ((path, switch), agent) = (
        mesh.switched_path(0, true).await,
        mesh.agent_linked_to(&[1]),
    );
    let mut made = keep(&agent, path, Traffic::Agent);
    let (mut first, _) = (made.recv().await.unwrap(), taken.recv().await);
    mesh.pipe_through_relay_1(&agent).await;
    switch.send_replace(false);
    let (mut near, mut far) = (made.recv().await.unwrap(), taken.recv().await.unwrap());
    assert_eq!(near.go_between, Some(mesh.key(1)));
    assert!(first.messages.recv().await.is_none());
    assert_joined(&mut near, &mut far).await;
}

#[tokio::test]
async fn so_is_a_detour_whose_go_between_falls_silent() {
    let (mesh, _) = Mesh::start();
    let agent = mesh.agent_linked_to(&[]);
    let (direct, _off) = mesh.switched_path(0, false).await;
    // Dialled once. A link that is kept would be replaced too, at times first, and so end the detour.
    let ((address, key), switch) = mesh.switched_path(2, true).await;
    let mut to_second = agent.connect(&address, key).await.unwrap();
    agent.routes.add(&mut to_second);
    to_second.carry(Traffic::Agent);
    tokio::spawn(read(to_second, mpsc::unbounded_channel().0));
    let mut made = keep(&agent, direct, Traffic::Agent);
    let mut first = made.recv().await.unwrap();
    keep(&agent, mesh.relay(1), Traffic::Agent);
    mesh.pipe_through_relay_1(&agent).await;
    switch.send_replace(false);
    assert_eq!(made.recv().await.unwrap().go_between, Some(mesh.key(1)));
    assert!(first.messages.recv().await.is_none());
}

/// The link to the go-between is replaced too, before or after the detour.
#[tokio::test]
async fn so_is_one_whose_go_between_is_kept_linked() {
    let (mesh, _) = Mesh::start();
    let agent = mesh.agent_linked_to(&[]);
    let (direct, _off) = mesh.switched_path(0, false).await;
    let (to_second, switch) = mesh.switched_path(2, true).await;
    keep(&agent, to_second, Traffic::Agent);
    let mut made = keep(&agent, direct, Traffic::Agent);
    let mut first = made.recv().await.unwrap();
    keep(&agent, mesh.relay(1), Traffic::Agent);
    mesh.pipe_through_relay_1(&agent).await;
    switch.send_replace(false);
    assert_eq!(made.recv().await.unwrap().go_between, Some(mesh.key(1)));
    assert!(first.messages.recv().await.is_none_or(|it| it.is_err()));
}

#[tokio::test]
async fn the_relays_that_share_a_shard_with_the_target_take_turns() {
    let (mesh, _) = Mesh::start();
    let routes = mesh.agent_linked_to(&[0, 1, 2, 3]).routes;
    while (0..4).any(|relay| routes.to(&mesh.key(relay)).is_none()) {
        sleep(Duration::from_millis(50)).await;
    }
    let after = |last| routes.next_go_between(&mesh.key(0), &mesh.key(last));
    assert_eq!([1, 2].map(after), [2, 1].map(|it| Some(mesh.key(it))));
    assert_eq!(routes.next_go_between(&mesh.key(3), &mesh.key(1)), None);
}

#[tokio::test]
async fn a_go_between_keeps_one_pipe_for_a_caller_and_target_and_none_to_strangers() {
    let (mesh, _) = Mesh::start();
    let agent = mesh.agent_linked_to(&[1]);
    let mut first = mesh.pipe_through_relay_1(&agent).await;
    let second = mesh.pipe_through_relay_1(&agent).await;
    assert!(first.read_u8().await.is_err());
    let endpoint = Endpoint::without_udp(&agent.me);
    assert!(
        Link::dial(&endpoint, (&agent.me, mesh.key(0)), second, None)
            .await
            .is_ok()
    );
    for target in [
        PublicKey([7; 32]),
        mesh.key(1),
        mesh.local.organizers[0].public_key(),
    ] {
        assert!(agent.routes.reach(&mesh.key(1), target).await.is_none());
    }
}

#[tokio::test]
async fn a_go_between_cannot_answer_for_the_target() {
    let (liar, target) = (
        Identity::from_seed(&[1; 32]),
        Identity::from_seed(&[2; 32]).public_key(),
    );
    let ((mut near, mut far), me) = (pair(&liar).await, Credentials::new(&liar));
    let (endpoint, (opened, mut pipes)) = (Endpoint::without_udp(&me), mpsc::unbounded_channel());
    Pipes::on(&mut far, move |_, pipe| opened.send(pipe).unwrap());
    let pipe = Pipes::on(&mut near, |_, _| {}).open(target).unwrap();
    let _reading = [near, far].map(|it| tokio::spawn(read(it, mpsc::unbounded_channel().0)));
    let (tls, theirs) = (me.mesh_server().into(), pipes.recv().await.unwrap());
    let (dialled, _) = tokio::join!(
        Link::dial(&endpoint, (&me, target), pipe, None),
        Link::accept(&endpoint, &tls, theirs)
    );
    assert_eq!(dialled.err().unwrap().kind(), io::ErrorKind::InvalidData);
}

#[tokio::test]
async fn a_peer_can_make_a_link_hold_only_so_many_pipes_and_chunks() {
    let chunk = |bytes| Step::Chunk(vec![0; bytes].into());
    let floods: [(&dyn Fn() -> Step, _); 3] = [
        (&|| chunk(3 << 10), "the peer broke the link's protocol"),
        (&|| chunk(4 << 10), "the frame is too long"),
        (&|| Step::Credit, "the peer broke the link's protocol"),
    ];
    for (step, cause) in floods {
        let (mut near, mut far) = pair(&Identity::from_seed(&[1; 32])).await;
        let (flooder, (opened, unread)) =
            (Pipes::on(&mut near, |_, _| {}), mpsc::unbounded_channel());
        Pipes::on(&mut far, move |_, pipe| opened.send(pipe).unwrap());
        let flood = async {
            for pipe in 0..100 {
                flooder.send(pipe, Step::Open(near.peer)).await;
            }
            for _ in 0..WINDOW_CHUNKS + 3 {
                flooder.send(0, step()).await;
            }
        };
        let ((), ended) = tokio::join!(flood, far.receiver.receive::<()>());
        assert_eq!(ended.unwrap_err().to_string(), cause);
        assert_eq!(unread.len(), most_pipes(Traffic::Agent));
    }
}
