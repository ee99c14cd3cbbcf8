//! The UDP socket that an endpoint's links share. A burst to one peer is one system call.

use std::collections::VecDeque;
use std::io::{self, IoSliceMut};
use std::net::SocketAddr;

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use tokio::io::Interest;
use tokio::net::UdpSocket;

use crate::session::{MAX_DATAGRAM_BYTES, Route};

/// The kernel joins one peer's datagrams up to this length.
const JOINED_BYTES: usize = 64 << 10;
/// What one system call may send, with room for headers.
const MOST_SEGMENTS: usize = 60_000 / MAX_DATAGRAM_BYTES;
const READS_PER_CALL: usize = 16;
/// Every agent's offer arrives at once. Linux grants at most `net.core.rmem_max`.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;
/// Past this, a datagram that the kernel has no room for is lost.
const HELD_BYTES: usize = 4 << 20;
/// UDP's with IPv6's, and with IPv4's.
const HEADER_BYTES: [usize; 2] = [48, 28];

pub struct Socket {
    udp: UdpSocket,
    state: UdpSocketState,
    is_ipv6: bool,
}

/// Runs of datagrams that wait for room in the kernel, as when a receipt goes to every agent.
#[derive(Default)]
pub struct Held {
    runs: VecDeque<(Route, Vec<u8>, usize)>,
    bytes: usize,
}

impl Held {
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }
}

impl Socket {
    pub fn new(udp: std::net::UdpSocket) -> io::Result<Self> {
        let state = UdpSocketState::new((&udp).into())?;
        let _smaller_will_do = state.set_recv_buffer_size((&udp).into(), RECEIVE_BUFFER_BYTES);
        Ok(Self {
            is_ipv6: udp.local_addr()?.is_ipv6(),
            udp: UdpSocket::from_std(udp)?,
            state,
        })
    }

    /// The peer's address as this socket names it.
    pub fn address_of(&self, peer: SocketAddr) -> SocketAddr {
        match peer {
            SocketAddr::V4(v4) if self.is_ipv6 => (v4.ip().to_ipv6_mapped(), v4.port()).into(),
            _ => peer,
        }
    }

    pub fn most_segments(&self) -> usize {
        self.state.max_gso_segments().min(MOST_SEGMENTS)
    }

    /// Never waits. Returns the bytes on the wire.
    pub fn send(&self, transmit: &quinn_proto::Transmit, run: &[u8], held: &mut Held) -> usize {
        let (peer, local) = (transmit.destination, transmit.src_ip);
        let (route, length) = (
            Route { peer, local },
            transmit.segment_size.unwrap_or(run.len()),
        );
        let sent = held.is_empty() && self.transmit(route, run, length).is_ok();
        if !sent && held.bytes < HELD_BYTES {
            held.bytes += run.len();
            held.runs.push_back((route, run.to_vec(), length));
        }
        let is_ipv4 = peer.ip().to_canonical().is_ipv4();
        run.len() + run.len().div_ceil(length) * HEADER_BYTES[usize::from(is_ipv4)]
    }

    pub async fn writable(&self) {
        self.udp.writable().await.ok();
    }

    pub fn send_held(&self, held: &mut Held) {
        while let Some((route, run, length)) = held.runs.front()
            && (self.udp)
                .try_io(Interest::WRITABLE, || self.transmit(*route, run, *length))
                .is_ok()
        {
            held.bytes -= run.len();
            held.runs.pop_front();
        }
    }

    /// Fails only if the kernel has no room. Any other error is a lost datagram.
    fn transmit(&self, route: Route, run: &[u8], length: usize) -> io::Result<()> {
        let transmit = Transmit {
            destination: route.peer,
            ecn: None,
            contents: run,
            segment_size: (run.len() > length).then_some(length),
            src_ip: route.local,
        };
        if run.len() > length && self.most_segments() == 1 {
            // The device has turned out to take no runs.
            return (run.chunks(length)).try_for_each(|it| self.transmit(route, it, length));
        }
        match self.state.try_send((&self.udp).into(), &transmit) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Err(error),
            _ => Ok(()),
        }
    }

    pub async fn readable(&self) {
        self.udp.readable().await.ok();
    }

    /// Gives `handle` each run of datagrams that has arrived, with their length, up to a limit.
    /// Returns whether more may be waiting.
    pub fn receive(&self, mut handle: impl FnMut(Route, &[u8], usize)) -> bool {
        thread_local! {
            static BUFFER: std::cell::RefCell<Vec<u8>> = vec![0; READS_PER_CALL * JOINED_BYTES].into();
        }
        let read = |buffer: &mut Vec<u8>| {
            let mut chunks = buffer.chunks_mut(JOINED_BYTES).map(IoSliceMut::new);
            let mut slices = [(); READS_PER_CALL].map(|()| chunks.next().expect("enough chunks"));
            let mut metas = [RecvMeta::default(); READS_PER_CALL];
            let count = (self.state).recv((&self.udp).into(), &mut slices, &mut metas)?;
            for (slice, meta) in slices.iter().zip(metas).take(count) {
                let (peer, local) = (meta.addr, meta.dst_ip);
                handle(Route { peer, local }, &slice[..meta.len], meta.stride);
            }
            // A short read has emptied the socket, which saves asking again.
            match count < READS_PER_CALL.min(quinn_udp::BATCH_SIZE) {
                true => Err(io::ErrorKind::WouldBlock.into()),
                false => Ok(()),
            }
        };
        let outcome = (self.udp).try_io(Interest::READABLE, || BUFFER.with_borrow_mut(read));
        outcome.is_ok()
    }
}
