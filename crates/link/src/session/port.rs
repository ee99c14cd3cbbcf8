//! quinn's endpoint for one UDP socket, which says whose each datagram is.
//!
//! A handshake is taken only with a ticket that a link has sent over TCP, once, and only from that
//! link's key. Nothing else that reaches the socket gets an answer.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashMapExt};
use lantern_protocol::PublicKey;
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, Connection, ConnectionEvent, ConnectionHandle, ConnectionId,
    DatagramEvent, Endpoint, EndpointConfig, EndpointEvent, Incoming, RandomConnectionIdGenerator,
    ServerConfig, TransportConfig,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::frame::Ticket;
use super::kinds::{MAX_DATAGRAM_BYTES, Traffic};
use super::window::Window;
use crate::Credentials;

/// Every packet carries one, and a relay has some thousands.
const CONNECTION_ID_BYTES: usize = 4;
/// Within a burst, so that the window opens before it ends.
const PACKETS_PER_ACK: u32 = 16;
/// One acknowledgement covers an offer whose packets come this far apart. A lost tail waits for it too.
const ACK_DELAY: Duration = Duration::from_millis(12);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// Where a peer is, and which of this host's addresses it sends to.
#[derive(Clone, Copy, Debug)]
pub struct Route {
    pub peer: SocketAddr,
    pub local: Option<IpAddr>,
}

/// A datagram for [`Session::handle_datagram`](super::Session::handle_datagram).
pub struct Arrival(pub(super) Kind);

impl Arrival {
    /// A handshake must be answered or ignored, and never just dropped.
    pub fn may_wait(&self) -> bool {
        matches!(self.0, Kind::Packet(_))
    }
}

pub(super) enum Kind {
    Packet(ConnectionEvent),
    Handshake(Incoming),
}

pub struct Port {
    pub(super) endpoint: Endpoint,
    me: Credentials,
    links: HashMap<ConnectionHandle, LinkId>,
    tickets: HashMap<Ticket, LinkId>,
    pub(super) rng: StdRng,
    /// For datagrams on their way out.
    pub(super) buffer: Vec<u8>,
    /// How many datagrams the socket takes in one call.
    pub(super) most_segments: usize,
}

impl Port {
    pub fn new(me: &Credentials, accepts: bool, most_segments: usize, seed: [u8; 32]) -> Self {
        let mut config = EndpointConfig::default();
        config.cid_generator(|| Box::new(RandomConnectionIdGenerator::new(CONNECTION_ID_BYTES)));
        let server = accepts.then(|| Arc::new(server_config(me.mesh_server())));
        let mut rng = StdRng::from_seed(seed);
        Self {
            endpoint: Endpoint::new(config.into(), server, false, Some(rng.random())),
            me: me.clone(),
            links: HashMap::new(),
            tickets: HashMap::new(),
            rng,
            buffer: Vec::new(),
            most_segments,
        }
    }

    pub fn sort(
        &mut self,
        now: Instant,
        from: Route,
        datagram: &[u8],
    ) -> Option<(LinkId, Arrival)> {
        self.buffer.clear();
        let (Route { peer, local }, unsent) = (from, &mut self.buffer);
        match (self.endpoint).handle(now, peer, local, None, datagram.into(), unsent)? {
            DatagramEvent::ConnectionEvent(handle, event) => {
                Some((*self.links.get(&handle)?, Arrival(Kind::Packet(event))))
            }
            DatagramEvent::NewConnection(incoming) => {
                let ticket = Ticket::try_from(&incoming.orig_dst_cid()[..]).ok();
                let Some(link) = ticket.and_then(|ticket| self.tickets.remove(&ticket)) else {
                    self.endpoint.ignore(incoming);
                    return None;
                };
                Some((link, Arrival(Kind::Handshake(incoming))))
            }
            DatagramEvent::Response(_) => None,
        }
    }

    pub(super) fn issue(&mut self, link: LinkId) -> Ticket {
        let ticket = self.rng.random();
        self.tickets.insert(ticket, link);
        ticket
    }

    pub(super) fn withdraw(&mut self, ticket: &Ticket) {
        self.tickets.remove(ticket);
    }

    pub(super) fn connect(
        &mut self,
        now: Instant,
        (link, peer): (LinkId, PublicKey),
        (address, ticket): (SocketAddr, Ticket),
        transport: TransportConfig,
    ) -> Option<(ConnectionHandle, Connection)> {
        let tls = QuicClientConfig::try_from(self.me.client(peer)).expect("it has AES-128");
        let mut config = ClientConfig::new(Arc::new(tls));
        config.transport_config(transport.into());
        config.initial_dst_cid_provider(Arc::new(move || ConnectionId::new(&ticket)));
        let made = self
            .endpoint
            .connect(now, config, address, crate::tls::NAME)
            .ok()?;
        self.links.insert(made.0, link);
        Some(made)
    }

    pub(super) fn accept(
        &mut self,
        now: Instant,
        (link, peer): (LinkId, PublicKey),
        incoming: Incoming,
        transport: TransportConfig,
    ) -> Option<(ConnectionHandle, Connection)> {
        let mut config = server_config(self.me.server_for(peer));
        config.transport_config(transport.into());
        let (config, unsent) = (Some(config.into()), &mut self.buffer);
        let made = self.endpoint.accept(incoming, now, unsent, config).ok()?;
        self.links.insert(made.0, link);
        Some(made)
    }

    pub(super) fn forget(&mut self, handle: ConnectionHandle) {
        self.links.remove(&handle);
        self.endpoint.handle_event(handle, EndpointEvent::drained());
    }
}

fn server_config(tls: Arc<rustls::ServerConfig>) -> ServerConfig {
    let tls = QuicServerConfig::try_from(tls).expect("it has AES-128");
    ServerConfig::with_crypto(Arc::new(tls))
}

/// An agent is asked to acknowledge at once. What she gets is mostly single packets, far apart, so a
/// delay would save her few bytes and cost her a timer for each.
pub(super) fn transport(
    traffic: Traffic,
    peer_is_agent: bool,
    round_trip: Duration,
    window: &Window,
) -> TransportConfig {
    let mut acks = AckFrequencyConfig::default();
    acks.ack_eliciting_threshold(
        if peer_is_agent {
            0
        } else {
            PACKETS_PER_ACK - 1
        }
        .into(),
    )
    .max_ack_delay(Some(ACK_DELAY));
    let window_bytes = traffic.queue_bytes() as u32;
    let mut config = TransportConfig::default();
    config
        .congestion_controller_factory(Arc::new(window.clone()))
        .ack_frequency_config(Some(acks))
        .initial_rtt(round_trip)
        .initial_mtu(MAX_DATAGRAM_BYTES as u16)
        .min_mtu(MAX_DATAGRAM_BYTES as u16)
        .mtu_discovery_config(None)
        .max_idle_timeout(None)
        .allow_spin(false)
        .max_concurrent_bidi_streams(0u32.into())
        .max_concurrent_uni_streams(traffic.streams().into())
        .receive_window(window_bytes.into())
        .stream_receive_window((window_bytes / 4).into())
        .datagram_receive_buffer_size(None);
    config
}
