//! The network between one phone and the simulated relays. Times are true ones.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::io;
use std::rc::Rc;

use bytes::Bytes;
use lantern_protocol::{Directories, RelayEntry, RelayId};
use lantern_subscription::crowding::Notice;
use lantern_subscription::frames;
use lantern_subscription::wire::{self, Frame};

use super::faults::Fault;
use super::fronts::Fronts;
use super::fronts::callers::{Showing, forged_notice, true_notice};
use super::fronts::doors::Doors;
use super::replicas::{Answer, Part, ROUND_TRIP_MS, Replicas};
use super::uplink::{Cargo, Uplink};
use crate::error::Trouble;
use crate::transport::{self, Connection, Network, Piece};

const TLS_RECORD_BYTES: usize = 22;
const SYN_ACK_BYTES: usize = 60;
const HANDSHAKE_BYTES: usize = 1940;
/// With the request that follows it.
const HELLO_BYTES: u64 = 1700;
const REQUEST_BYTES: u64 = 150;
const SUBSCRIPTION: &str = "/v1/buckets/0/subscription";
const SEGMENT_BYTES: usize = 1448;
const FEIGNS_EVERY_MS: u64 = 1500;

thread_local! {
    /// Some phone of this test has sent an encrypted question.
    pub static HAS_ASKED: Cell<bool> = const { Cell::new(false) };
}

/// The phone's part of the relays' uplinks, which is the same at all of them.
#[derive(Default)]
pub struct Link {
    /// `None` for no limit.
    pub bytes_per_s: Option<u64>,
    /// When that limit ends, for what is on its way too.
    pub clears_ms: Option<u64>,
    /// The same for frames from the phone, and when the last will have left.
    pub up_bytes_per_s: Option<u64>,
    pub sent_ms: u64,
    /// In place of that rate. It carries dials and requests too.
    pub uplink: Option<Uplink>,
    /// Added to every round trip.
    pub detour_ms: u64,
    /// A proxy takes this long to reach a relay, and does not say that one is silent.
    pub proxy_ms: Option<u64>,
    /// The relay whose answers a cache passes on, if the phone reads from one.
    pub cache: Option<RelayId>,
    /// Of those whose clocks are wrong.
    pub relays_ahead_ms: HashMap<RelayId, i64>,
    /// As in [`Replicas`].
    pub prunes: bool,
    pub notice_ms: u64,
    pub rivals: HashMap<RelayId, Directories>,
    /// If relays can fill up. A phone that waits for its turn is not woken for that.
    pub doors: Option<Doors>,
    /// Full replicas make it seem that all are crowded.
    pub forges_notices: bool,
    /// All replicas sign that they are crowded, and these show their words.
    pub shows_crowd: HashMap<RelayId, Showing>,
    /// These take an upload and never answer it. Those that are `true` tick as if it moved.
    pub swallowers: HashMap<RelayId, bool>,
    pub carried_bytes: u64,
    /// From the phone.
    pub sent_bytes: u64,
    /// What it has said about subscriptions, when and to whom.
    pub frames: Vec<(u64, RelayId, frames::Request)>,
    /// The connection of each, by the count of dials when it was opened.
    pub frame_dials: Vec<usize>,
    /// Whole pages that reached the phone.
    pub page_count: usize,
    /// The relay that sent each of those, and when.
    pub senders: Vec<(u64, RelayId)>,
    /// When each connection was opened, and to whom.
    pub dials: Vec<(u64, RelayId)>,
    pub hang_ups: usize,
    /// Where a browser would have opened them.
    pub web_addresses: Vec<String>,
    /// If it is `Some`, the dials for heads in the second after the first page are counted here instead.
    /// They ask for opinions of the time.
    pub opinions: Option<usize>,
}

/// What a relay saw.
#[derive(Debug, PartialEq)]
pub struct Request {
    pub at_ms: u64,
    pub relay: RelayId,
    pub path: String,
}

pub struct Wires {
    pub replicas: Replicas,
    pub fronts: Fronts,
    pub link: Link,
    pub requests: Vec<Request>,
    pub now_ms: u64,
    /// The one that is dialling, where several share these.
    pub phone: usize,
    /// When a connection that the reader waits on next has news.
    pub news_ms: u64,
    pub busy_until_ms: u64,
}

#[derive(Clone)]
pub struct Simulated(pub Rc<RefCell<Wires>>);

struct Wire {
    wires: Simulated,
    relay: RelayId,
    /// The request on its way, and when it arrives.
    asked: Option<(u64, String)>,
    answer: Answer,
    dial: usize,
    is_admitted: bool,
    is_upgraded: bool,
    /// When the segment that is crossing the link will have come.
    segment_ms: Option<u64>,
    received_bytes: u64,
    date_ms: Option<u64>,
    notice: Option<Notice>,
    /// It gets no other notice before this.
    told_ms: u64,
    /// The pieces of an upload that had arrived at its last tick.
    pieces: u64,
    /// When its relay next ticks for one that it has swallowed.
    swallowed_ms: Option<u64>,
}

impl Network for Simulated {
    fn dial(&mut self, relay: Option<&RelayEntry>) -> Box<dyn Connection> {
        let wires = &mut *self.0.borrow_mut();
        (wires.link.web_addresses).extend(relay.and_then(|it| it.web_address.clone()));
        let relay = relay.map(|it| it.id).or(wires.link.cache).unwrap();
        wires.link.dials.push((wires.now_ms, relay));
        wires.link.sent_bytes += HELLO_BYTES;
        let dial = wires.link.dials.len();
        (wires.link.uplink.iter_mut()).for_each(|it| it.dial(dial, wires.phone, wires.now_ms));
        Box::new(Wire {
            wires: self.clone(),
            relay,
            asked: None,
            answer: Answer::new(),
            dial,
            is_admitted: false,
            is_upgraded: false,
            segment_ms: None,
            received_bytes: 0,
            date_ms: None,
            notice: None,
            told_ms: 0,
            pieces: 0,
            swallowed_ms: None,
        })
    }
}

impl Wires {
    /// Lets time pass until the phone has news, or else to `wake_ms`. Returns that time.
    pub fn wait(&mut self, wake_ms: u64) -> u64 {
        self.run_uplink();
        let until_ms = std::mem::replace(&mut self.news_ms, u64::MAX).min(wake_ms);
        self.fronts.run(&mut self.replicas, until_ms)
    }

    fn run_uplink(&mut self) {
        let Some(uplink) = &mut self.link.uplink else {
            return;
        };
        let (frames, next_ms) = (uplink.run(self.now_ms), uplink.next_ms());
        // The phone looks at once at what the next round brings.
        self.has_come(next_ms);
        for (dial, at_ms, request) in frames {
            let call = self.fronts.call(dial, self.link.dials[dial - 1].1);
            call.requests.push_back((at_ms + ROUND_TRIP_MS, request));
        }
    }

    /// Whether the time has come. If not, the reader is woken then.
    fn has_come(&mut self, at_ms: u64) -> bool {
        if at_ms > self.now_ms {
            self.news_ms = self.news_ms.min(at_ms);
        }
        at_ms <= self.now_ms
    }

    /// When a segment that is sent now has crossed the link.
    fn carry(&mut self, bytes: usize) -> u64 {
        self.link.carried_bytes += bytes as u64;
        let rate = self.link.bytes_per_s;
        let takes_ms = rate.map_or(0, |rate| (1000 * bytes as u64).div_ceil(rate));
        let clears_ms = self.link.clears_ms.unwrap_or(u64::MAX).max(self.now_ms);
        self.busy_until_ms = (self.busy_until_ms.max(self.now_ms) + takes_ms).min(clears_ms);
        self.busy_until_ms
    }
}

impl Drop for Wire {
    fn drop(&mut self) {
        let wires = &mut *self.wires.0.borrow_mut();
        let unsent_ms = self.segment_ms.unwrap_or(0).saturating_sub(wires.now_ms);
        wires.busy_until_ms -= unsent_ms;
        wires.fronts.hang_up(self.dial);
        wires.link.hang_ups += 1;
        (wires.link.uplink.iter_mut()).for_each(|it| it.hang_up(self.dial));
        (wires.link.doors.iter_mut()).for_each(|it| it.hang_up(self.relay, self.dial));
    }
}

impl Connection for Wire {
    fn send(&mut self, request: transport::Request<'_>) {
        let wires = &mut *self.wires.0.borrow_mut();
        self.date_ms = None;
        let path = match request {
            transport::Request::Get(path) => path.to_owned(),
            transport::Request::Post(..) => panic!("a phone posts nothing"),
            transport::Request::Subscription(_) => SUBSCRIPTION.to_owned(),
            transport::Request::Frames(mut bytes) => {
                wires.link.sent_bytes += (bytes.len() + TLS_RECORD_BYTES) as u64;
                let open_ms = self.asked.as_ref().map_or(0, |it| it.0);
                let left_ms = wires.link.up_bytes_per_s.map_or(wires.now_ms, |rate| {
                    wires.link.sent_ms.max(wires.now_ms) + 1000 * bytes.len() as u64 / rate
                });
                wires.link.sent_ms = left_ms;
                let at_ms = open_ms.max(left_ms) + ROUND_TRIP_MS + wires.link.detour_ms;
                wires.has_come(at_ms);
                while let Some(length) = wire::framed_bytes(bytes) {
                    let frame = Bytes::copy_from_slice(bytes.split_off(..length).unwrap());
                    let request = frames::Request::decode(frame).unwrap();
                    HAS_ASKED
                        .set(HAS_ASKED.get() || matches!(request, frames::Request::Ask { .. }));
                    wires
                        .link
                        .frames
                        .push((wires.now_ms, self.relay, request.clone()));
                    wires.link.frame_dials.push(self.dial);
                    if let (frames::Request::Ask { bytes: Some(_), .. }, Some(&ticks)) =
                        (&request, wires.link.swallowers.get(&self.relay))
                    {
                        self.swallowed_ms = Some(if ticks { at_ms } else { u64::MAX });
                    }
                    if self.swallowed_ms.is_some() {
                        continue;
                    } else if let Some(uplink) = &mut wires.link.uplink {
                        uplink.write(
                            self.dial,
                            (length as u64, Cargo::Frame(request)),
                            wires.now_ms,
                        );
                    } else {
                        let call = wires.fronts.call(self.dial, self.relay);
                        call.requests.push_back((at_ms, request));
                    }
                }
                return;
            }
        };
        let is_first = self.received_bytes == 0
            && (wires.link.senders.first()).is_some_and(|(at_ms, _)| wires.now_ms < at_ms + 1000);
        if let Some(opinions) =
            (wires.link.opinions.as_mut()).filter(|_| is_first && path.ends_with("head"))
        {
            *opinions += 1;
            wires.link.dials.pop();
        }
        wires.requests.push(Request {
            at_ms: wires.now_ms,
            relay: self.relay,
            path: path.clone(),
        });
        let proxy_ms = wires.link.proxy_ms.filter(|_| self.received_bytes == 0);
        // For TCP, TLS and the upgrade.
        let round_trips = if path == SUBSCRIPTION { 3 } else { 1 };
        let at_ms = wires.now_ms
            + round_trips * (ROUND_TRIP_MS + wires.link.detour_ms)
            + proxy_ms.unwrap_or(0);
        wires.has_come(at_ms);
        self.asked = Some((at_ms, path));
        if let Some(uplink) = &mut wires.link.uplink {
            let bytes = if self.received_bytes == 0 {
                HELLO_BYTES
            } else {
                REQUEST_BYTES
            };
            uplink.write(self.dial, (bytes, Cargo::Request), wires.now_ms);
        }
    }

    fn receive(&mut self) -> Result<Option<Piece>, Trouble> {
        let wires = &mut *self.wires.0.borrow_mut();
        wires.run_uplink();
        if let (Some((at_ms, _)), Some(uplink)) = (&mut self.asked, &wires.link.uplink) {
            let [reached_ms, asked_ms] = [uplink.reached_ms(self.dial), uplink.asked_ms(self.dial)];
            if reached_ms.is_some_and(|ms| wires.has_come(ms + ROUND_TRIP_MS)) {
                self.received_bytes = self.received_bytes.max(SYN_ACK_BYTES as u64);
            }
            match asked_ms {
                Some(ms) => *at_ms = (*at_ms).max(ms + ROUND_TRIP_MS),
                None => return Ok(None),
            }
        }
        if let (Some((at_ms, path)), Some(doors)) = (&mut self.asked, &mut wires.link.doors)
            && !self.is_admitted
            && *at_ms <= wires.now_ms
            && wires.replicas.fault(self.relay, wires.now_ms).is_none()
        {
            (*at_ms, self.received_bytes) = (wires.now_ms, SYN_ACK_BYTES as u64);
            let (fronts, replicas, now_ms) = (&mut wires.fronts, &mut wires.replicas, wires.now_ms);
            let (queues, has_place) = (path == SUBSCRIPTION, doors.admit(self.relay, self.dial));
            self.is_admitted = has_place
                && (!queues || fronts.queue(replicas, (self.dial, self.relay), now_ms))
                && doors.shake_hands(self.relay, self.dial, now_ms);
            if queues
                && !self.is_admitted
                && self.told_ms <= now_ms
                && let Some((mut notice, again_ms)) =
                    fronts.notice(replicas, (self.relay, !has_place), now_ms)
            {
                notice.is_near = fronts.is_near(self.dial);
                (self.notice, self.told_ms) = (Some(notice), now_ms + again_ms);
            }
            if !has_place {
                return Err(io::Error::from(io::ErrorKind::ConnectionReset).into());
            } else if !self.is_admitted {
                return Ok(None);
            }
        }
        if let Some((at_ms, path)) = self.asked.take_if(|(at_ms, ..)| wires.has_come(*at_ms)) {
            self.answer = wires.replicas.answer(self.relay, &path, at_ms);
            if path == SUBSCRIPTION
                && !self
                    .answer
                    .iter()
                    .any(|it| matches!(it.1, Part::Refused(_)))
            {
                self.is_upgraded = self
                    .answer
                    .pop_back_if(|it| matches!(it.1, Part::End))
                    .is_some();
            }
            if path == SUBSCRIPTION && wires.replicas.fault(self.relay, at_ms) == Some(Fault::Full)
            {
                let notice =
                    (wires.fronts).notice(&mut wires.replicas, (self.relay, true), wires.now_ms);
                self.notice = match wires.link.forges_notices {
                    true => Some(forged_notice(&wires.replicas, at_ms)),
                    false => notice.map(|it| it.0),
                };
            }
            if self.is_upgraded {
                wires.fronts.ahead_ms = wires.link.relays_ahead_ms.clone();
                (wires.fronts).upgrade(&mut wires.replicas, (self.dial, self.relay), wires.now_ms);
            }
            let is_heard = !matches!(self.answer[0].1, Part::Silence | Part::Fails(_));
            let ahead_ms = wires.link.relays_ahead_ms.get(&self.relay).unwrap_or(&0);
            let date_ms = at_ms.saturating_add_signed(*ahead_ms) / 1000 * 1000;
            self.date_ms = is_heard.then_some(date_ms);
            if is_heard && self.received_bytes == 0 {
                (self.answer).push_front((at_ms, Part::Overhead(HANDSHAKE_BYTES)));
                (self.answer).push_front((at_ms, Part::Overhead(SYN_ACK_BYTES)));
            }
        }
        if self.is_upgraded {
            wires.fronts.catch_up(&mut wires.replicas, wires.now_ms);
            let pieces = (wires.link.uplink.as_ref()).map_or(0, |it| it.pieces(self.dial));
            let has_moved = std::mem::replace(&mut self.pieces, pieces) < pieces
                && wires.replicas.fault(self.relay, wires.now_ms).is_none();
            let feigns = self.swallowed_ms.is_some_and(|ms| wires.has_come(ms));
            if feigns {
                self.swallowed_ms = Some(wires.now_ms + FEIGNS_EVERY_MS);
                wires.has_come(wires.now_ms + FEIGNS_EVERY_MS);
            }
            let call = wires.fronts.call(self.dial, self.relay);
            let words = Vec::new();
            (call.replies)
                .extend((has_moved || feigns).then_some(frames::Reply::Tick { next: 0, words }));
            let records = (call.replies.drain(..)).flat_map(|it| {
                [
                    Part::Overhead(TLS_RECORD_BYTES),
                    Part::Bytes(it.encode().into()),
                ]
            });
            let reset = call
                .is_reset
                .then_some(Part::Fails(io::ErrorKind::ConnectionReset));
            (self.answer).extend(records.chain(reset).map(|it| (wires.now_ms, it)));
        }
        while let Some((at_ms, part)) = self.answer.front_mut() {
            *at_ms = (wires.link.uplink.as_ref()).map_or(*at_ms, |it| it.after_cut_ms(*at_ms));
            if !wires.has_come(*at_ms) {
                break;
            }
            let left = match part {
                Part::Silence => break,
                Part::Overhead(bytes) => *bytes,
                Part::Bytes(bytes) | Part::Page(bytes) => bytes.len(),
                _ => 0,
            };
            if left == 0 {
                match self.answer.pop_front().map(|(_, part)| part) {
                    Some(Part::Fails(kind)) => return Err(io::Error::from(kind).into()),
                    Some(Part::Refused(trouble)) => return Ok(Some(Piece::Refused(trouble))),
                    Some(Part::End) => return Ok(Some(Piece::End)),
                    _ => continue,
                }
            }
            let segment = left.min(SEGMENT_BYTES);
            let segment_ms = *self.segment_ms.get_or_insert_with(|| wires.carry(segment));
            if !wires.has_come(segment_ms) {
                break;
            }
            self.segment_ms = None;
            self.received_bytes += segment as u64;
            if matches!(part, Part::Page(_)) && segment == left {
                wires.link.page_count += 1;
                wires.link.senders.push((wires.now_ms, self.relay));
            }
            match part {
                Part::Overhead(bytes) => *bytes -= segment,
                Part::Bytes(bytes) | Part::Page(bytes) => {
                    return Ok(Some(Piece::Bytes(Bytes::split_to(bytes, segment))));
                }
                _ => {}
            }
        }
        Ok(None)
    }

    fn signs_of_life(&self) -> u64 {
        self.received_bytes
    }

    fn date_ms(&self) -> Option<u64> {
        self.date_ms
    }

    fn take_notice(&mut self) -> Option<Notice> {
        let wires = self.wires.0.borrow();
        match wires.link.shows_crowd.get(&self.relay) {
            Some(showing) => Some(true_notice(&wires.replicas, *showing, wires.now_ms)),
            None => self.notice.take(),
        }
    }

    fn abandon(&mut self) {
        let link = &mut self.wires.0.borrow_mut().link;
        link.uplink.iter_mut().for_each(|it| it.reset(self.dial));
    }

    fn is_excused(&self) -> bool {
        self.wires.0.borrow().link.proxy_ms.is_some() && self.received_bytes == 0
    }
}
