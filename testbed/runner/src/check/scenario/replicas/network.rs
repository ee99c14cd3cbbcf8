//! The phone's connections, all of which the colluders watch.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use bytes::Bytes;
use lantern_fronts::Phone;
use lantern_phone::{Connection, Network, Piece, Request, Trouble};
use lantern_protocol::RelayEntry;
use lantern_subscription::frames;
use lantern_subscription::wire::{self, Frame};

use super::town::Town;

/// Replicas that collude.
pub trait Watchers {
    fn town(&mut self) -> &mut Town;
    fn note(&mut self, what: String);
    fn request(&mut self, phone: Phone, request: frames::Request);
    fn replies(&mut self, phone: Phone) -> Vec<frames::Reply>;

    /// The body for that path, unless they withhold it.
    fn get(&mut self, _path: &str) -> Option<Bytes> {
        None
    }
}

pub struct Wire(pub Rc<RefCell<dyn Watchers>>);

struct Line {
    colluders: Rc<RefCell<dyn Watchers>>,
    phone: Phone,
    pieces: VecDeque<Piece>,
    signs: u64,
}

impl Network for Wire {
    fn dial(&mut self, relay: Option<&RelayEntry>) -> Box<dyn Connection> {
        let (relay, mut colluders) = (relay.expect("she has no cache").id, self.0.borrow_mut());
        colluders.note(format!("she dials relay {relay}"));
        Box::new(Line {
            colluders: self.0.clone(),
            phone: colluders.town().relays.connect(relay.0.into(), 0),
            pieces: VecDeque::new(),
            signs: 0,
        })
    }
}

impl Connection for Line {
    fn send(&mut self, request: Request<'_>) {
        let mut colluders = self.colluders.borrow_mut();
        match request {
            Request::Subscription(_) => {}
            Request::Frames(mut bytes) => {
                while let Some(frame) =
                    wire::framed_bytes(bytes).and_then(|it| bytes.split_off(..it))
                {
                    colluders.note(format!(
                        "she sends relay {} {} bytes of kind {}",
                        self.phone.0,
                        frame.len(),
                        frame[0]
                    ));
                    colluders.request(
                        self.phone,
                        Frame::decode(frame.to_vec().into()).expect("she sends sound frames"),
                    );
                }
            }
            other => {
                colluders.note(format!("she sends relay {} {other:?}", self.phone.0));
                let body = match other {
                    Request::Get(path) => colluders.get(path),
                    _ => None,
                };
                let piece = body.map_or(Piece::Refused(Trouble::Withheld), Piece::Bytes);
                self.pieces.extend([piece, Piece::End]);
            }
        }
    }

    fn receive(&mut self) -> Result<Option<Piece>, Trouble> {
        let replies = self.colluders.borrow_mut().replies(self.phone);
        self.signs += replies.len() as u64;
        self.pieces
            .extend(replies.iter().map(|it| Piece::Bytes(it.encode().into())));
        Ok(self.pieces.pop_front())
    }

    fn signs_of_life(&self) -> u64 {
        self.signs
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        let mut colluders = self.colluders.borrow_mut();
        colluders.note(format!("she hangs up on relay {}", self.phone.0));
        colluders.town().relays.fronts[self.phone.0].handle_hang_up(self.phone.1);
    }
}
