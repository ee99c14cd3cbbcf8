//! A relay's ends of its connections, its uplink and its processor.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::rc::{Rc, Weak};

use bytes::Bytes;
use lantern_fake_network::Flights;
use lantern_feed::route::{self, AWAITED_GAPS, Ask, Plan, RESPONSE_HEAD_BYTES, RUN_BYTES};
use lantern_feed::{
    Allowance, Class, Conditions, Dispatcher, HANDSHAKE_BYTES, Network, Outlook, Output, Pages,
    Refusal, StreamId, Waiter,
};
use lantern_protocol::feed::{self, MAX_NEWEST, Signal};
use lantern_protocol::{Bucket, RelayId, egress};

use super::link::Link;
use super::memory::Memory;
use super::processor::{ANSWER_US, CORES, HANDSHAKE_US, Processor, WRITE_US};
use crate::outcome::Sample;
use crate::packet::{CONDITIONS, ConnectionId, Packet, Post, ToClient};
use crate::scenario::Part;
use crate::world::World;

const SYN_ACK_BYTES: usize = 74;

pub struct Serving<'a> {
    world: &'a World,
    me: RelayId,
    pub memory: Memory<'a>,
    pub dispatcher: Dispatcher<Waiting>,
    link: Link,
    ends: HashMap<ConnectionId, End>,
    streams: HashMap<StreamId, ConnectionId>,
    /// Requests for a page that is about to be published, and when each ends.
    polls: BTreeMap<(Bucket, u64, ConnectionId), u64>,
    poll_limits: Flights<(Bucket, u64, ConnectionId)>,
    /// Handshakes whose first flight is on its way.
    hellos: Flights<ConnectionId>,
    processor: Processor,
    /// They have their turn on the uplink, and wait for a worker.
    granted: VecDeque<Waiting>,
    sample: Sample,
}

struct End {
    allowance: Allowance,
    stream: Option<StreamId>,
    dialled_ms: u64,
    /// Until the end of its handshake, which comes with the first request.
    waited_ms: Option<u64>,
    last_ms: u64,
    is_open: Rc<()>,
}

pub struct Waiting {
    packet: Packet,
    bytes: usize,
    is_open: Weak<()>,
}

impl Waiter for Waiting {
    fn is_gone(&self) -> bool {
        self.is_open.strong_count() == 0
    }
}

impl<'a> Serving<'a> {
    pub fn new(world: &'a World, me: RelayId, now_ms: u64) -> Self {
        let conditions = Conditions {
            settings: world.settings(),
            uplink_kbit: Some(world.uplink_kbit(me)),
            outlook: Outlook::default(),
        };
        Self {
            world,
            me,
            memory: Memory::new(world, me),
            dispatcher: Dispatcher::new(&conditions, 1000 * now_ms),
            link: Link::new(world.uplink_kbit(me)),
            ends: HashMap::new(),
            streams: HashMap::new(),
            polls: BTreeMap::new(),
            poll_limits: Flights::default(),
            hellos: Flights::default(),
            processor: Processor::default(),
            granted: VecDeque::new(),
            sample: Sample::default(),
        }
    }

    pub fn handle_dial(
        &mut self,
        connection: ConnectionId,
        mut network: Network,
        now_ms: u64,
        post: &mut Post,
    ) {
        if self.world.scenario.lacks(Part::Fairness) {
            network = Network(connection.1 << 6 | u32::from(connection.0));
        }
        let end = End {
            allowance: Allowance::new(network),
            stream: None,
            dialled_ms: now_ms,
            waited_ms: None,
            last_ms: 0,
            is_open: Rc::default(),
        };
        self.ends.insert(connection, end);
        self.send(connection, ToClient::Accepted, SYN_ACK_BYTES, now_ms, post);
        self.hellos
            .push(now_ms + 2 * CONDITIONS.trip_ms, connection);
    }

    pub fn handle_get(
        &mut self,
        connection: ConnectionId,
        target: &str,
        now_ms: u64,
        post: &mut Post,
    ) {
        let Some(end) = self.ends.get_mut(&connection) else {
            return post.send(
                (now_ms, &mut 0),
                1,
                Packet::Client(connection, ToClient::Reset),
            );
        };
        end.waited_ms.get_or_insert(now_ms - end.dialled_ms);
        if let Err(refusal) = self.route(connection, target, now_ms, post) {
            self.answer(connection, Err(refusal), Class::Newest, now_ms);
        }
    }

    pub fn handle_hang_up(&mut self, connection: ConnectionId) {
        if let Some(id) = self.ends.remove(&connection).and_then(|end| end.stream) {
            self.streams.remove(&id);
            self.dispatcher.handle_closed(id);
        }
    }

    pub fn handle_page(&mut self, bucket: Bucket, now_ms: u64) {
        (self.dispatcher).handle_page(bucket, &self.memory, 1000 * now_ms);
        let published = (bucket, 0, ConnectionId(0, 0))
            ..(bucket, self.memory.held(bucket).end, ConnectionId(0, 0));
        for (poll, limit_ms) in self.polls.range_mut(published) {
            *limit_ms = now_ms;
            self.poll_limits.push(now_ms, *poll);
        }
    }

    /// Returns when they have left.
    pub fn send_to_mesh(&mut self, wire_bytes: usize, now_ms: u64) -> u64 {
        self.sample.mesh_bytes += wire_bytes as u64;
        self.dispatcher.handle_mesh(wire_bytes, 1000 * now_ms);
        self.link.carry(wire_bytes, now_ms)
    }

    pub fn step(&mut self, now_ms: u64, post: &mut Post) {
        let scenario = &self.world.scenario;
        let starved =
            (scenario.starved).filter(|it| self.me.0 < it.0 && now_ms >= scenario.surge.0);
        (self.processor).begin_tick(starved.map_or(CORES, |it| it.1), scenario.scale());
        while let Some(connection) = self.hellos.pop(now_ms) {
            if let Some(end) = self.ends.get(&connection) {
                let (network, waiting) = (
                    end.allowance.network,
                    end.waiting(connection, ToClient::Secured, HANDSHAKE_BYTES),
                );
                let granted = (self.dispatcher).handle_handshake(network, waiting, 1000 * now_ms);
                self.granted.extend(granted);
            }
        }
        while let Some(poll @ (bucket, number, connection)) = self.poll_limits.pop(now_ms) {
            if self
                .polls
                .get(&poll)
                .is_some_and(|limit_ms| *limit_ms <= now_ms)
            {
                self.polls.remove(&poll);
                let page = self.memory.page(bucket, number).ok_or(Refusal::NOT_YET);
                self.answer(connection, page, Class::Newest, now_ms);
            }
        }
        while self.processor.writer_us > 0.0
            && let Some(output) = self.dispatcher.poll(&self.memory, 1000 * now_ms)
        {
            match output {
                Output::Write(id, signals, page) => self.write(id, signals, page, now_ms, post),
                Output::End(id) => {
                    if let Some(connection) = self.streams.remove(&id) {
                        self.send(connection, ToClient::Reset, SYN_ACK_BYTES, now_ms, post);
                    }
                }
                Output::Grant(waiting) => self.granted.push_back(waiting),
            }
        }
        while self.processor.workers_us > 0.0
            && let Some(waiting) = self.granted.pop_front()
        {
            self.grant(waiting, now_ms, post);
        }
    }

    pub fn sample(&mut self) -> Sample {
        Sample {
            load: self.dispatcher.load(),
            feeds: self.streams.len() as u32,
            connections: self.ends.len() as u32,
            wire_bytes: std::mem::take(&mut self.link.wire_bytes),
            ..std::mem::take(&mut self.sample)
        }
    }

    pub fn reset_all(self, now_ms: u64, post: &mut Post) {
        for (connection, mut end) in BTreeMap::from_iter(self.ends) {
            post.send(
                (now_ms, &mut end.last_ms),
                1,
                Packet::Client(connection, ToClient::Reset),
            );
        }
    }

    fn route(
        &mut self,
        connection: ConnectionId,
        target: &str,
        now_ms: u64,
        post: &mut Post,
    ) -> Result<(), Refusal> {
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let ["", "v1", "buckets", bucket, ref rest @ ..] = Vec::from_iter(path.split('/'))[..]
        else {
            return Err(Refusal::NotFound("there is no newer directory"));
        };
        let (bucket, ask) = (route::number(bucket)?, Ask::parse(rest, query)?);
        let plan = self
            .memory
            .servable(bucket)?
            .plan(ask.expect("a whole reader's request"))?;
        let (body, class) = match plan {
            Plan::Feed(request, wanted) => {
                self.refuse_backlog(Class::of_age(wanted.end.saturating_sub(wanted.start)))?;
                self.memory.recall(bucket, wanted);
                self.feed(connection, bucket, &request, now_ms, post);
                return Ok(());
            }
            Plan::Await(number) => {
                let limit_ms = now_ms + AWAITED_GAPS * self.world.settings().page_gap_ms();
                self.polls.insert((bucket, number, connection), limit_ms);
                self.poll_limits
                    .push(limit_ms, (bucket, number, connection));
                return Ok(());
            }
            Plan::Page(number, class) => (self.world.page(bucket, number), class),
            Plan::Pages(numbers, class) => {
                self.refuse_backlog(class)?;
                let (run_bytes, mut run) = (
                    RUN_BYTES.min(self.dispatcher.longest_run(class)),
                    Vec::new(),
                );
                for number in numbers {
                    run.extend_from_slice(&self.world.page(bucket, number));
                    if run.len() >= run_bytes {
                        break;
                    }
                }
                (run.into(), class)
            }
            Plan::Head(head) => (serde_json::json!(head).to_string().into(), Class::Newest),
            Plan::Stream { .. } => panic!("phones read feeds"),
        };
        self.answer(connection, Ok(body), class, now_ms);
        Ok(())
    }

    fn refuse_backlog(&self, class: Class) -> Result<(), Refusal> {
        let is_backlog = matches!(class, Class::Recent | Class::Old);
        let is_full = self.dispatcher.counts().owed_bytes > 125 * self.world.uplink_kbit(self.me);
        match self.world.scenario.lacks(Part::Queueing) && is_backlog && is_full {
            true => Err(Refusal::CatchingUp),
            false => Ok(()),
        }
    }

    fn feed(
        &mut self,
        connection: ConnectionId,
        bucket: Bucket,
        request: &feed::Request,
        now_ms: u64,
        post: &mut Post,
    ) {
        let (place, held) = (
            (bucket, self.ends[&connection].allowance.network),
            self.memory.held(bucket),
        );
        let is_behind = |from: &u64| held.contains(from) && from + MAX_NEWEST < held.end;
        let id = match request.from.filter(is_behind) {
            Some(from) if self.world.scenario.lacks(Part::NewestFirst) => {
                let start = Signal::Start {
                    first: from,
                    next: held.end,
                };
                let packet = ToClient::Fed(start.encode(), Bytes::new());
                self.send(connection, packet, RESPONSE_HEAD_BYTES, now_ms, post);
                (self.dispatcher).handle_stream(
                    place,
                    (from, u64::MAX),
                    &self.memory,
                    1000 * now_ms,
                )
            }
            _ => (self.dispatcher).handle_feed(
                place,
                (request, self.ends[&connection].waited_ms.unwrap_or(0)),
                &self.memory,
                1000 * now_ms,
            ),
        };
        self.streams.insert(id, connection);
        self.ends
            .entry(connection)
            .and_modify(|end| end.stream = Some(id));
    }

    fn answer(
        &mut self,
        connection: ConnectionId,
        answer: Result<Bytes, Refusal>,
        class: Class,
        now_ms: u64,
    ) {
        if let Some(end) = self.ends.get_mut(&connection) {
            let bytes = RESPONSE_HEAD_BYTES + answer.as_ref().map_or(0, Bytes::len);
            let waiting = end.waiting(connection, ToClient::Answer(answer), bytes);
            let granted = (self.dispatcher).handle_answer(
                &mut end.allowance,
                (class, bytes),
                waiting,
                1000 * now_ms,
            );
            self.granted.extend(granted);
        }
    }

    fn grant(&mut self, waiting: Waiting, now_ms: u64, post: &mut Post) {
        let is_handshake = matches!(waiting.packet, Packet::Client(_, ToClient::Secured));
        self.dispatcher.handle_handshakes_begun(is_handshake.into());
        if waiting.is_gone() {
            return;
        }
        self.sample.handshakes += u32::from(is_handshake);
        self.processor.workers_us -= if is_handshake {
            HANDSHAKE_US
        } else {
            ANSWER_US
        };
        let wire_bytes = egress::with_packets(waiting.bytes);
        match waiting.packet {
            Packet::Client(to, packet) => self.send(to, packet, wire_bytes, now_ms, post),
            packet => post.send(
                (self.link.carry(wire_bytes, now_ms), &mut 0),
                wire_bytes,
                packet,
            ),
        }
    }

    fn write(&mut self, id: StreamId, signals: Vec<u8>, page: Bytes, now_ms: u64, post: &mut Post) {
        let is_tick = signals.starts_with(&Signal::Tick { next: 0 }.encode()[..1]);
        if !(is_tick && self.world.scenario.lacks(Part::Ticks)) {
            self.processor.writer_us -= WRITE_US;
            let wire_bytes = egress::with_packets(signals.len() + page.len());
            self.send(
                self.streams[&id],
                ToClient::Fed(signals, page),
                wire_bytes,
                now_ms,
                post,
            );
        }
    }

    fn send(
        &mut self,
        connection: ConnectionId,
        packet: ToClient,
        wire_bytes: usize,
        now_ms: u64,
        post: &mut Post,
    ) {
        let sent_ms = self.link.carry(wire_bytes, now_ms);
        if let Some(end) = self.ends.get_mut(&connection) {
            post.send(
                (sent_ms, &mut end.last_ms),
                wire_bytes,
                Packet::Client(connection, packet),
            );
        }
    }
}

impl End {
    fn waiting(&self, connection: ConnectionId, packet: ToClient, bytes: usize) -> Waiting {
        Waiting {
            packet: Packet::Client(connection, packet),
            bytes,
            is_open: Rc::downgrade(&self.is_open),
        }
    }
}
