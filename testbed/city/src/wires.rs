//! The clients' ends of their connections.

use std::cell::RefCell;
use std::collections::{HashMap, VecDeque};
use std::io::{self, ErrorKind};
use std::rc::Rc;

use lantern_phone::{Connection, Network, Piece, Request, Trouble};
use lantern_protocol::{RelayEntry, RelayId};

use crate::packet::{ConnectionId, Packet, Post, ToClient, ToRelay};

/// All of one thread's.
pub struct Wires {
    pub now_ms: u64,
    pub post: Post,
    pub dials: u32,
    thread: u16,
    ends: HashMap<ConnectionId, End>,
}

pub type Shared = Rc<RefCell<Wires>>;

struct End {
    client: usize,
    relay: RelayId,
    is_secured: bool,
    /// A request that waits for the handshake.
    unsent: Option<ToRelay>,
    last_ms: u64,
    signs_of_life: u64,
    pieces: VecDeque<Result<Piece, Trouble>>,
}

/// One client's way to the relays.
pub struct Access {
    pub wires: Shared,
    pub client: usize,
    pub network: lantern_feed::Network,
    /// If there are any, a dial of another relay reaches one of these.
    pub only: Vec<RelayId>,
}

struct Wire(Shared, ConnectionId);

impl Wires {
    pub fn shared(thread: u16, post: Post) -> Shared {
        Rc::new(RefCell::new(Self {
            now_ms: 0,
            post,
            dials: 0,
            thread,
            ends: HashMap::new(),
        }))
    }

    /// Returns the client that has news, unless it has hung up.
    pub fn deliver(&mut self, connection: ConnectionId, packet: ToClient) -> Option<usize> {
        let end = self.ends.get_mut(&connection)?;
        let client = end.client;
        end.signs_of_life += 1;
        match packet {
            ToClient::Accepted => {}
            ToClient::Secured => {
                end.is_secured = true;
                if let Some(request) = end.unsent.take() {
                    self.send(connection, request);
                }
            }
            ToClient::Fed(signals, page) => {
                let parts = [signals.into(), page].into_iter();
                let parts = parts.filter(|part: &bytes::Bytes| !part.is_empty());
                end.pieces.extend(parts.map(|part| Ok(Piece::Bytes(part))));
            }
            ToClient::Answer(answer) => {
                let piece = answer.map(Piece::Bytes).unwrap_or_else(|refusal| {
                    let (status, retry_s) = refusal.status(true);
                    Piece::Refused(Trouble::of_status(status, retry_s.map(u64::from)))
                });
                end.pieces.extend([Ok(piece), Ok(Piece::End)]);
            }
            ToClient::Reset => {
                end.signs_of_life -= 1;
                (end.pieces).push_back(Err(io::Error::from(ErrorKind::ConnectionReset).into()));
            }
        }
        Some(client)
    }

    fn end(&mut self, connection: ConnectionId) -> &mut End {
        self.ends
            .get_mut(&connection)
            .expect("it is held by a wire")
    }

    fn send(&mut self, connection: ConnectionId, packet: ToRelay) {
        let end = self
            .ends
            .get_mut(&connection)
            .expect("it is held by a wire");
        let packet = Packet::Relay(end.relay, packet);
        self.post.send((self.now_ms, &mut end.last_ms), 1, packet);
    }
}

impl Network for Access {
    fn dial(&mut self, relay: Option<&RelayEntry>) -> Box<dyn Connection> {
        let mut relay = relay.expect("the city has no cache").id;
        if !self.only.is_empty() && !self.only.contains(&relay) {
            relay = self.only[(usize::from(relay.0) + self.client) % self.only.len()];
        }
        let wires = &mut *self.wires.borrow_mut();
        wires.dials += 1;
        let connection = ConnectionId(wires.thread, wires.dials);
        let end = End {
            client: self.client,
            relay,
            is_secured: false,
            unsent: None,
            last_ms: 0,
            signs_of_life: 0,
            pieces: VecDeque::new(),
        };
        wires.ends.insert(connection, end);
        wires.send(connection, ToRelay::Dial(connection, self.network));
        Box::new(Wire(self.wires.clone(), connection))
    }
}

impl Connection for Wire {
    fn send(&mut self, request: Request<'_>) {
        let (wires, connection) = (&mut *self.0.borrow_mut(), self.1);
        let request = match request {
            Request::Get(path) => ToRelay::Get(connection, path.to_owned()),
            Request::Post(..) => panic!("phones post nothing"),
            Request::Subscription(_) | Request::Frames(_) => {
                panic!("this city is paced for whole reads")
            }
        };
        match wires.end(connection).is_secured {
            true => wires.send(connection, request),
            false => wires.end(connection).unsent = Some(request),
        }
    }

    fn receive(&mut self) -> Result<Option<Piece>, Trouble> {
        self.0
            .borrow_mut()
            .end(self.1)
            .pieces
            .pop_front()
            .transpose()
    }

    fn signs_of_life(&self) -> u64 {
        self.0.borrow_mut().end(self.1).signs_of_life
    }
}

impl Drop for Wire {
    fn drop(&mut self) {
        let wires = &mut *self.0.borrow_mut();
        wires.send(self.1, ToRelay::HangUp(self.1));
        wires.ends.remove(&self.1);
    }
}
