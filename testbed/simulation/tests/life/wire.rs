//! The network that phones are on, which also carries what relays say to each other for their sake.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::rc::Rc;

use bytes::Bytes;
use lantern_fake_network::{Message, Network};
use lantern_feed::{Refusal, follower};
use lantern_phone::{Connection, Piece, Request, Trouble};
use lantern_protocol::{Bucket, RelayEntry, Shard};

use crate::system::now_ms;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Host {
    Relay(usize),
    Reader(usize),
}

/// The number of a reader's connection, or of a front's link to a partner. None is used twice.
pub type Line = u64;

pub enum Packet {
    Follow(Shard, follower::Message),
    ToPartner(Line, Vec<u8>),
    ToFront(Line, Vec<u8>),
    Up(Line, Up),
    Down(Line, Down),
}

pub enum Up {
    Dial,
    Get(String),
    Subscription(Bucket),
    Frames(Vec<u8>),
    Close,
}

pub enum Down {
    /// The end of a handshake, or the head of an answer.
    Head {
        date_ms: Option<u64>,
    },
    Bytes(Bytes),
    Refused(Refusal),
    End,
    Reset,
}

pub struct Wire {
    pub network: Network<Host, Packet>,
    pub lines: Line,
    ends: BTreeMap<Line, End>,
}

pub type Shared = Rc<RefCell<Wire>>;

#[derive(Default)]
struct End {
    reader: usize,
    signs_of_life: u64,
    date_ms: Option<u64>,
    pieces: VecDeque<Result<Piece, Trouble>>,
}

/// One reader's way to the relays.
pub struct Access(pub Shared, pub usize);

struct Socket {
    wire: Shared,
    line: Line,
    hosts: (Host, Host),
}

impl Message for Packet {
    fn bytes(&self) -> usize {
        match self {
            Self::Follow(_, follower::Message::Pages(all)) => all.iter().map(Bytes::len).sum(),
            Self::ToPartner(_, it) | Self::ToFront(_, it) | Self::Up(_, Up::Frames(it)) => it.len(),
            Self::Down(_, Down::Bytes(it)) => it.len(),
            _ => 64,
        }
    }

    fn keeps_order(&self) -> bool {
        true
    }
}

impl Wire {
    pub fn shared(network: Network<Host, Packet>) -> Shared {
        Rc::new(RefCell::new(Self {
            network,
            lines: 0,
            ends: BTreeMap::new(),
        }))
    }

    pub fn send(&mut self, from: Host, to: Host, packet: Packet) {
        self.network.send(now_ms(), from, to, packet);
    }

    /// Ends all that reader's connections.
    pub fn reset(&mut self, reader: usize) {
        let hers = self.ends.iter().filter(|it| it.1.reader == reader);
        for line in Vec::from_iter(hers.map(|it| *it.0)) {
            self.deliver(line, Down::Reset);
        }
    }

    /// Whether the reader still has that connection.
    pub fn deliver(&mut self, line: Line, packet: Down) -> bool {
        let Some(end) = self.ends.get_mut(&line) else {
            return false;
        };
        end.signs_of_life += u64::from(!matches!(packet, Down::Reset));
        end.pieces.push_back(match packet {
            Down::Head { date_ms } => {
                end.date_ms = date_ms;
                return true;
            }
            Down::Bytes(bytes) => Ok(Piece::Bytes(bytes)),
            Down::Refused(refusal) => {
                let (status, retry_s) = refusal.status(false);
                Ok(Piece::Refused(Trouble::of_status(
                    status,
                    retry_s.map(u64::from),
                )))
            }
            Down::End => Ok(Piece::End),
            Down::Reset => Err(io::Error::from(ErrorKind::ConnectionReset).into()),
        });
        true
    }
}

impl lantern_phone::Network for Access {
    fn dial(&mut self, relay: Option<&RelayEntry>) -> Box<dyn Connection> {
        let relay = relay.expect("there is no cache").id;
        let mut wire = self.0.borrow_mut();
        wire.lines += 1;
        let (line, hosts) = (
            wire.lines,
            (Host::Reader(self.1), Host::Relay(relay.0.into())),
        );
        wire.ends.insert(
            line,
            End {
                reader: self.1,
                ..End::default()
            },
        );
        wire.send(hosts.0, hosts.1, Packet::Up(line, Up::Dial));
        let wire = self.0.clone();
        Box::new(Socket { wire, line, hosts })
    }
}

impl Socket {
    fn end<T>(&self, look: impl FnOnce(&mut End) -> T) -> T {
        look(self.wire.borrow_mut().ends.get_mut(&self.line).unwrap())
    }

    fn write(&self, packet: Up) {
        (self.wire.borrow_mut()).send(self.hosts.0, self.hosts.1, Packet::Up(self.line, packet));
    }
}

impl Connection for Socket {
    fn send(&mut self, request: Request<'_>) {
        self.write(match request {
            Request::Get(path) => {
                self.end(|it| it.date_ms = None);
                Up::Get(path.into())
            }
            Request::Subscription(bucket) => Up::Subscription(bucket),
            Request::Frames(bytes) => Up::Frames(bytes.into()),
            Request::Post(..) => panic!("codes go by hand"),
        });
    }

    fn receive(&mut self) -> Result<Option<Piece>, Trouble> {
        self.end(|it| it.pieces.pop_front()).transpose()
    }

    fn signs_of_life(&self) -> u64 {
        self.end(|it| it.signs_of_life)
    }

    fn date_ms(&self) -> Option<u64> {
        self.end(|it| it.date_ms)
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.write(Up::Close);
        self.wire.borrow_mut().ends.remove(&self.line);
    }
}
