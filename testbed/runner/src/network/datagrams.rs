//! The proxy's UDP. Like a router that translates addresses, it opens a socket for each flow.

use std::collections::HashMap;
use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use socket2::{SockRef, Socket};
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::sync::mpsc::{Receiver, Sender, channel};
use tokio::time::{Instant, sleep_until, timeout};

use super::wire::{Route, Transport, Wire};
use lantern_judge::record::Node;

const MAX_DATAGRAM_BYTES: usize = 1 << 16;
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// Datagrams that wait in one direction of a flow. More are dropped.
const QUEUE: usize = 4096;
/// A flow whose caller is silent for this long is forgotten.
const IDLE: Duration = Duration::from_secs(120);

/// A datagram, and when it is due.
type Held = (Instant, Vec<u8>);

/// The socket that callers dial, at any address of the loopback interface.
struct Near {
    socket: UdpSocket,
    state: UdpSocketState,
}

pub(super) fn serve(socket: Socket, wire: Wire) -> io::Result<()> {
    socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
    let state = UdpSocketState::new((&socket).into())?;
    let socket = UdpSocket::from_std(socket.into())?;
    tokio::spawn(sort_into_flows(Arc::new(Near { socket, state }), wire));
    Ok(())
}

async fn sort_into_flows(near: Arc<Near>, wire: Wire) {
    let mut flows: HashMap<(SocketAddr, IpAddr), Sender<Held>> = HashMap::new();
    let mut buffer = vec![0; MAX_DATAGRAM_BYTES];
    loop {
        let Ok((meta, dialled)) = near.receive(&mut buffer).await else {
            continue;
        };
        let Ok(route) = wire.route(dialled) else {
            continue;
        };
        let open = || {
            let (sender, queue) = channel(QUEUE);
            let caller = (meta.addr, dialled);
            tokio::spawn(flow(near.clone(), wire.clone(), route, caller, queue));
            sender
        };
        let flow = flows.entry((meta.addr, dialled)).or_insert_with(open);
        if flow.is_closed() {
            *flow = open();
        }
        for datagram in buffer[..meta.len].chunks(meta.stride.max(1)) {
            hold(&wire, flow, (route.caller, route.callee), datagram);
        }
    }
}

/// Queues a datagram for as long as the rules say, or drops it.
fn hold(wire: &Wire, queue: &Sender<Held>, direction: (Node, Node), datagram: &[u8]) {
    let rules = wire.rules.borrow();
    let lost = rand::random_ratio(rules.datagram_loss_percent, 100);
    if !lost && !rules.cut.contains(&direction) {
        let delay = rules.delays.get(&direction.0).copied();
        let _ = queue.try_send((Instant::now() + delay.unwrap_or_default(), datagram.into()));
    }
}

/// The next datagram, when it is due. Nothing once the queue has been empty for [`IDLE`].
async fn release(queue: &mut Receiver<Held>) -> Option<Vec<u8>> {
    let (due, datagram) = timeout(IDLE, queue.recv()).await.ok()??;
    // A timer would round even a past time up to the next millisecond.
    if due > Instant::now() {
        sleep_until(due).await;
    }
    Some(datagram)
}

/// A failed send or receive is a lost datagram: the other end may be down.
async fn flow(
    near: Arc<Near>,
    wire: Wire,
    route: Route,
    (source, dialled): (SocketAddr, IpAddr),
    mut outward: Receiver<Held>,
) -> Result<()> {
    let far = UdpSocket::bind((route.source, 0)).await?;
    SockRef::from(&far).set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    let (answers, mut inward) = channel(QUEUE);
    let send_on = async {
        while let Some(datagram) = release(&mut outward).await {
            wire.note((route.caller, route.callee), Transport::Udp, datagram.len());
            let _ = far.send_to(&datagram, route.target).await;
        }
    };
    let listen = async {
        let mut buffer = Vec::with_capacity(MAX_DATAGRAM_BYTES);
        while far.recv_buf(&mut buffer).await.is_ok() {
            hold(&wire, &answers, (route.callee, route.caller), &buffer);
            buffer.clear();
        }
    };
    let send_back = async {
        loop {
            if let Some(datagram) = release(&mut inward).await {
                wire.note((route.callee, route.caller), Transport::Udp, datagram.len());
                let _ = near.send(&datagram, dialled, source).await;
            }
        }
    };
    tokio::select! {
        () = send_on => Ok(()),
        () = listen => Ok(()),
        () = send_back => Ok(()),
    }
}

impl Near {
    /// One or more datagrams from one source, and the address that they were sent to.
    async fn receive(&self, buffer: &mut [u8]) -> io::Result<(RecvMeta, IpAddr)> {
        let mut meta = [RecvMeta::default()];
        let receive = || {
            let buffers = &mut [IoSliceMut::new(buffer)];
            self.state.recv((&self.socket).into(), buffers, &mut meta)
        };
        self.socket.async_io(Interest::READABLE, receive).await?;
        Ok((meta[0], meta[0].dst_ip.ok_or(io::ErrorKind::InvalidData)?))
    }

    async fn send(&self, contents: &[u8], from: IpAddr, to: SocketAddr) -> io::Result<()> {
        let transmit = Transmit {
            destination: to,
            ecn: None,
            contents,
            segment_size: None,
            src_ip: Some(from),
        };
        let send = || self.state.try_send((&self.socket).into(), &transmit);
        self.socket.async_io(Interest::WRITABLE, send).await
    }
}
