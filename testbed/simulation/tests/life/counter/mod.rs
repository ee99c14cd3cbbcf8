//! A relay's side towards readers: its real follower, dispatcher, front and partner, from a start to a crash.
//!
//! Its uplink and processor have no limit. `city` and `fronts` have those that do.

mod requests;
mod shelf;
mod subscriptions;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use lantern_feed::follower::{self, Message, is_followed};
use lantern_feed::{Conditions, Dispatcher, Network, Outlook, Output, StreamId, Waiter};
use lantern_front::{Front, Partner, PhoneId, limits};
use lantern_protocol::{Bucket, Directories, Identity, PageNumber, RelayId, Shard, fresh};
use lantern_replica::Certified;
use lantern_simulation::START_MS;
use lantern_subscription::wire::Frame;

use crate::system::now_ms;
use crate::wire::{Down, Host, Line, Packet, Up};
use shelf::{Replicas, Shelf};
pub use subscriptions::Questions;

const REVIEW_MS: u64 = 100;

pub struct Counter {
    pub outgoing: Vec<(Host, Packet)>,
    identity: Identity,
    shelf: Shelf,
    dispatcher: Dispatcher<NoWaiter>,
    front: Front,
    partner: Partner,
    callers: BTreeMap<Line, Caller>,
    partners: BTreeMap<RelayId, Option<Line>>,
    fronts: BTreeMap<RelayId, Option<Line>>,
}

struct Caller {
    reader: usize,
    in_use: Use,
}

#[derive(Clone, Copy, PartialEq)]
enum Use {
    Idle,
    /// This page, until that time.
    Awaits(Bucket, u64, u64),
    Feed(StreamId),
    Subscribes(PhoneId),
}

enum NoWaiter {}

impl Waiter for NoWaiter {
    fn is_gone(&self) -> bool {
        match *self {}
    }
}

impl Caller {
    fn network(&self) -> Network {
        Network(self.reader as u32)
    }
}

impl Counter {
    pub fn start(
        (me, identity): (RelayId, &Identity),
        directories: &Arc<Directories>,
        questions: Arc<Questions>,
    ) -> Self {
        let shelf = Shelf::new(me, directories.clone());
        let mut partner = Partner::new(me, identity.clone(), limits::SUBSCRIPTIONS);
        partner.keep_questions_in(questions);
        partner.handle_time(&shelf, &mut fresh::rng());
        Self {
            outgoing: Vec::new(),
            identity: identity.clone(),
            shelf,
            dispatcher: Dispatcher::new(&conditions(directories), now_us()),
            front: Front::new(me, identity.clone(), limits::SUBSCRIPTIONS),
            partner,
            callers: BTreeMap::new(),
            partners: BTreeMap::new(),
            fronts: BTreeMap::new(),
        }
    }

    /// Comes first in each step.
    pub fn look_at(&mut self, replicas: &Replicas, directories: &Arc<Directories>) {
        if !Arc::ptr_eq(directories, &self.shelf.directories) {
            self.shelf.directories = directories.clone();
            self.shelf.follower.handle_directories(directories.clone());
        }
        self.shelf.look_at(replicas);
    }

    pub fn handle_certified(&mut self, shard: Shard, certified: &Certified) {
        let pages = Vec::from_iter(certified.pages.iter().map(|it| it.1.clone()));
        let place = (certified.number.0, certified.round);
        (self.shelf.follower).handle_certified(shard, place, pages.clone(), now_ms());
        self.publish(shard, place.0, pages);
    }

    pub fn handle(&mut self, from: Host, packet: Packet, replicas: &Replicas) {
        let (Host::Relay(index) | Host::Reader(index)) = from;
        let relay = RelayId(index as u16);
        match packet {
            Packet::Follow(shard, message) => {
                (self.shelf.follower).handle_message(relay, shard, message, now_ms())
            }
            Packet::ToPartner(line, frame) if self.fronts.get(&relay) == Some(&Some(line)) => {
                (self.partner).handle_frame(
                    relay,
                    Frame::decode(frame.into()).unwrap(),
                    &self.shelf,
                )
            }
            Packet::ToFront(line, frame) if self.partners.get(&relay) == Some(&Some(line)) => {
                (self.front).handle_frame(relay, Frame::decode(frame.into()).unwrap(), &self.shelf)
            }
            Packet::Up(line, Up::Dial) => {
                let (reader, in_use) = (index, Use::Idle);
                self.callers.insert(line, Caller { reader, in_use });
                self.tell(line, Down::Head { date_ms: None });
            }
            Packet::Up(line, Up::Close) => self.forget(line),
            Packet::Up(line, _) if !self.callers.contains_key(&line) => {
                self.outgoing.push((from, Packet::Down(line, Down::Reset)))
            }
            Packet::Up(line, Up::Get(target)) => self.get(line, &target, replicas),
            Packet::Up(line, Up::Subscription(bucket)) => self.subscribe(line, bucket),
            Packet::Up(line, Up::Frames(bytes)) => self.hear_frames(line, &bytes),
            _ => {}
        }
    }

    /// Its readers are not told.
    pub fn forget_callers(&mut self) {
        Vec::from_iter(self.callers.keys().copied())
            .into_iter()
            .for_each(|it| self.forget(it));
    }

    pub fn step(&mut self, replicas: &Replicas) {
        if now_ms().is_multiple_of(REVIEW_MS) {
            self.shelf.run_follower(&self.identity);
            let conditions = conditions(&self.shelf.directories);
            (self.dispatcher).handle_time(&conditions, &self.shelf, now_us());
            self.partner.handle_time(&self.shelf, &mut fresh::rng());
            self.front.handle_time(&self.shelf);
        }
        while let Some(output) = self.shelf.follower.poll() {
            self.carry_out(output, replicas);
        }
        self.end_waits();
        while let Some(output) = self.dispatcher.poll(&self.shelf, now_us()) {
            match output {
                Output::Write(id, signals, page) => {
                    let bytes = [&signals[..], &page].concat();
                    self.tell_user(Use::Feed(id), Down::Bytes(bytes.into()))
                }
                Output::End(id) => self.tell_user(Use::Feed(id), Down::Reset),
            }
        }
        self.serve_subscriptions(replicas);
    }

    fn carry_out(&mut self, output: follower::Output, replicas: &Replicas) {
        let mut send = |to: RelayId, shard, message| {
            (self.outgoing).push((Host::Relay(to.0.into()), Packet::Follow(shard, message)))
        };
        match output {
            follower::Output::Send(to, shard, message) => send(to, shard, message),
            follower::Output::Read(to, shard, numbers) => {
                let read = |it| replicas.get(&shard)?.certified(PageNumber(it));
                let held = numbers.rev().filter_map(read);
                for it in held.take_while(|it| is_followed(self.shelf.directories.at(it.round))) {
                    send(
                        to,
                        shard,
                        Message::Pages(it.pages.into_iter().map(|it| it.1).collect()),
                    );
                }
            }
            follower::Output::Publish(shard, number, pages) => self.publish(shard, number, pages),
            follower::Output::Void(shard) => {
                for bucket in self.shelf.directories.latest().settings.buckets_of(shard) {
                    self.shelf.recent.remove(&bucket);
                    self.dispatcher.handle_void(bucket);
                    self.front.handle_void(bucket, &self.shelf);
                }
            }
        }
    }

    fn publish(&mut self, shard: Shard, number: u64, pages: Vec<Bytes>) {
        let buckets = self.shelf.directories.latest().settings.buckets_of(shard);
        for (bucket, page) in buckets.zip(pages) {
            if self.shelf.put(bucket, number, page) {
                self.dispatcher.handle_page(bucket, &self.shelf, now_us());
                self.partner.handle_page(bucket, &self.shelf);
                self.front.handle_page(bucket, &self.shelf);
            }
        }
    }

    fn forget(&mut self, line: Line) {
        match self.callers.remove(&line).map(|it| it.in_use) {
            Some(Use::Feed(id)) => self.dispatcher.handle_closed(id),
            Some(Use::Subscribes(phone)) => self.front.handle_hang_up(phone),
            _ => {}
        }
    }

    fn set_use(&mut self, line: Line, in_use: Use) {
        self.callers.get_mut(&line).unwrap().in_use = in_use;
    }

    fn tell(&mut self, line: Line, packet: Down) {
        let reader = Host::Reader(self.callers[&line].reader);
        self.outgoing.push((reader, Packet::Down(line, packet)));
    }

    fn tell_user(&mut self, in_use: Use, packet: Down) {
        if let Some((line, _)) = self.callers.iter().find(|it| it.1.in_use == in_use) {
            self.tell(*line, packet);
        }
    }
}

fn conditions(directories: &Directories) -> Conditions<'_> {
    Conditions {
        settings: &directories.at_time(now_ms()).settings,
        uplink_kbit: None,
        outlook: Outlook::default(),
    }
}

fn now_us() -> u64 {
    1000 * (now_ms() - START_MS)
}
