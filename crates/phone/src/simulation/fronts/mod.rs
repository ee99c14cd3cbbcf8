//! Every replica's real [`Front`] and [`Partner`], with the links between them, on the simulated clock.
//!
//! A replica that dies loses its keys and links. One that [lies](lies) has its frames altered on their way.

pub mod callers;
mod collusion;
pub mod doors;
mod lies;
mod view;

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use lantern_feed::Network;
use lantern_front::{
    Front, Lane, Output, Partner, PhoneId, Prepared, QuestionStore, Replica, limits,
};
use lantern_protocol::{Hash, RelayId};
use lantern_subscription::encrypted::QuestionId;
use lantern_subscription::frames::{Reply, Request};
use lantern_subscription::partner_frames::{ToFront, ToPartner};
use parking_lot::Mutex;
use rand::rngs::StdRng;

use super::faults::Fault;
use super::replicas::Replicas;
use super::world::{BUCKET, SHARD};
use lies::Liar;
use view::{Known, View};

/// How often a relay looks at its clock. While nothing can go wrong it does so seldom, so that a day passes quickly.
const STEP_MS: u64 = 100;
const CALM_STEP_MS: u64 = 1000;
/// As in the relay.
const REDIAL_MS: u64 = 500;
const LINK_SILENCE_MS: u64 = 6000;
/// The replicas have run for this long when the first phone comes.
const HEAD_START_MS: u64 = 8000;

#[derive(Default)]
pub struct Fronts {
    /// At each, if it is not the relay's default.
    pub most_subscriptions: Option<usize>,
    /// Of the times that they sign.
    pub ahead_ms: HashMap<RelayId, i64>,
    /// How far they have got. `None` until a phone comes.
    at_ms: Option<u64>,
    known: Known,
    running: BTreeMap<RelayId, Process>,
    disks: BTreeMap<RelayId, Arc<Disk>>,
    /// By front and partner.
    links: BTreeMap<(RelayId, RelayId), Link>,
    /// By the count of dials when each was opened.
    pub calls: BTreeMap<usize, Call>,
    callers: BTreeMap<usize, callers::Caller>,
    tables: HashMap<(Hash, u32), Option<Arc<Prepared>>>,
    questions: collusion::Questions,
    has_news: bool,
}

struct Process {
    front: Front,
    partner: Partner,
    rng: StdRng,
    /// The page after its last.
    end: u64,
}

/// It outlasts its process.
#[derive(Default)]
struct Disk(Mutex<collusion::Questions>);

#[derive(Default)]
struct Link {
    to_front: VecDeque<ToFront>,
    to_partner: VecDeque<ToPartner>,
    carried_ms: u64,
}

/// A phone's connection.
pub struct Call {
    relay: RelayId,
    /// `None` until it has been upgraded.
    phone: Option<PhoneId>,
    /// Each with the time at which it arrives.
    pub requests: VecDeque<(u64, Request)>,
    pub replies: Vec<Reply>,
    pub is_reset: bool,
    liar: Liar,
}

impl Fronts {
    pub fn call(&mut self, dial: usize, relay: RelayId) -> &mut Call {
        self.calls.entry(dial).or_insert_with(|| Call {
            relay,
            phone: None,
            requests: VecDeque::new(),
            replies: Vec::new(),
            is_reset: false,
            liar: Liar::default(),
        })
    }

    fn wake(&mut self, replicas: &mut Replicas, ms: u64) {
        if self.at_ms.is_none() {
            self.step(replicas, (ms - HEAD_START_MS) / REDIAL_MS * REDIAL_MS);
        }
        self.catch_up(replicas, ms);
    }

    pub fn upgrade(&mut self, replicas: &mut Replicas, (dial, relay): (usize, RelayId), ms: u64) {
        self.wake(replicas, ms);
        let front = self.running.get_mut(&relay).map(|it| &mut it.front);
        let phone = front.map(|it| it.handle_phone(BUCKET, Network(dial as u32)));
        self.leave_queue(dial, phone);
        let call = self.call(dial, relay);
        (call.phone, call.is_reset) = (phone, phone.is_none());
    }

    pub fn hang_up(&mut self, dial: usize) {
        self.leave_queue(dial, None);
        if let Some(call) = self.calls.remove(&dial)
            && let Some((process, phone)) = self.running.get_mut(&call.relay).zip(call.phone)
        {
            process.front.handle_hang_up(phone);
        }
    }

    pub fn catch_up(&mut self, replicas: &mut Replicas, now_ms: u64) {
        while self.run(replicas, now_ms) < now_ms {}
    }

    /// Goes on until a phone has news, or else to `until_ms`. Returns that time.
    pub fn run(&mut self, replicas: &mut Replicas, until_ms: u64) -> u64 {
        while let Some(at_ms) = self.next_ms(replicas).filter(|it| *it <= until_ms) {
            self.step(replicas, at_ms);
            if std::mem::take(&mut self.has_news) {
                return at_ms;
            }
        }
        until_ms
    }

    fn next_ms(&self, replicas: &Replicas) -> Option<u64> {
        let at_ms = self.at_ms?;
        let pages = (self.running.iter()).map(|(id, it)| replicas.arrival_ms(*id, it.end));
        let gap_ms = replicas.directories.at_time(at_ms).settings.page_gap_ms();
        let is_calm = replicas.periods.is_empty() && pages.clone().all(|it| it <= at_ms + gap_ms);
        let step_ms = if is_calm { CALM_STEP_MS } else { STEP_MS };
        let faults = (replicas.periods.iter()).flat_map(|it| [it.during.start, it.during.end]);
        let calls = self.calls.values().filter(|it| it.phone.is_some());
        let awake = calls.filter(|it| !is_stopped(replicas, it.relay));
        let requests = awake.filter_map(|it| Some(it.requests.front()?.0.max(at_ms + 1)));
        (pages.chain(faults).chain(requests))
            .chain([(at_ms + 1).next_multiple_of(step_ms)])
            .filter(|it| *it > at_ms)
            .min()
    }

    fn step(&mut self, replicas: &mut Replicas, now_ms: u64) {
        (self.at_ms, replicas.at_ms) = (Some(now_ms), now_ms);
        let (replicas, directories) = (&*replicas, self.known.directories(replicas));
        let ids = BTreeSet::from_iter(directories.iter().flat_map(|it| it.replicas(SHARD)));
        let view = |id: &RelayId| (*id, View::new(replicas, &directories, *id));
        let mut views = BTreeMap::from_iter(ids.into_iter().map(view));
        views.values().for_each(|it| self.start_or_kill(it));
        views.retain(|id, _| self.running.contains_key(id) && !is_stopped(replicas, *id));
        for (id, view) in &views {
            self.process(*id).look_around(view);
        }
        self.keep_links(&views, now_ms);
        for call in self.calls.values_mut() {
            let Some((phone, view)) = call.phone.zip(views.get(&call.relay)) else {
                continue;
            };
            let come = std::iter::from_fn(|| call.requests.pop_front_if(|it| it.0 <= now_ms));
            let (requests, replies) =
                (call.liar).hear((view, &mut self.questions), come.map(|it| it.1));
            self.has_news |= !replies.is_empty();
            call.replies.extend(replies);
            let front = &mut self.running.get_mut(&call.relay).unwrap().front;
            (requests.into_iter()).for_each(|it| front.handle_request(phone, it, view));
        }
        while self.deliver(&views) || views.values().any(|it| self.work(it)) {}
    }

    fn process(&mut self, relay: RelayId) -> &mut Process {
        self.running.get_mut(&relay).unwrap()
    }

    fn start_or_kill(&mut self, view: &View) {
        let id = view.relay;
        if matches!(view.fault, Some(Fault::Dead | Fault::Cuts | Fault::Full)) {
            for call in self.calls.values_mut().filter(|it| it.relay == id) {
                if let Some((phone, process)) = call.phone.take().zip(self.running.get_mut(&id)) {
                    process.front.handle_hang_up(phone);
                    (call.is_reset, self.has_news) = (true, true);
                }
            }
        }
        if view.fault == Some(Fault::Dead) {
            self.running.remove(&id);
            self.callers.retain(|_, it| it.relay != id);
        } else if !self.running.contains_key(&id) {
            let most = self.most_subscriptions.unwrap_or(limits::SUBSCRIPTIONS);
            let mut process = Process::start(view, most);
            (process.partner).keep_questions_in(self.disks.entry(id).or_default().clone());
            self.running.insert(id, process);
        }
    }

    fn keep_links(&mut self, views: &BTreeMap<RelayId, View>, now_ms: u64) {
        let running = &mut self.running;
        self.links.retain(|&(front, partner), link| {
            if carries(views, front, partner) || front == partner {
                link.carried_ms = now_ms;
            }
            let lasts = now_ms < link.carried_ms + LINK_SILENCE_MS
                && [front, partner].iter().all(|it| running.contains_key(it));
            if !lasts {
                (running.entry(front)).and_modify(|it| it.front.handle_unlinked(partner));
                (running.entry(partner)).and_modify(|it| it.partner.handle_unlinked(front));
            }
            lasts
        });
        let fronts = views.keys().filter(|_| now_ms.is_multiple_of(REDIAL_MS));
        for (&front, &partner) in fronts.flat_map(|it| views.keys().map(move |other| (it, other))) {
            if !self.links.contains_key(&(front, partner)) && carries(views, front, partner) {
                self.links.entry((front, partner)).or_default().carried_ms = now_ms;
                (self.process(front).front).handle_linked(partner, &views[&front]);
                (self.process(partner).partner).handle_linked(front, &views[&partner]);
            }
        }
    }

    /// Returns whether a frame has arrived anywhere.
    fn deliver(&mut self, views: &BTreeMap<RelayId, View>) -> bool {
        views.values().for_each(|it| self.send(it));
        let (running, mut has_any) = (&mut self.running, false);
        for (&(front, partner), link) in &mut self.links {
            if link.to_front.len() + link.to_partner.len() > 0 && carries(views, front, partner) {
                has_any = true;
                for frame in link.to_front.drain(..) {
                    let it = running.get_mut(&front).unwrap();
                    if !lies::ignores(&views[&front], partner, &frame) {
                        it.front.handle_frame(partner, frame, &views[&front]);
                    }
                }
                for frame in link.to_partner.drain(..) {
                    let it = running.get_mut(&partner).unwrap();
                    match lies::refusal(&views[&partner], &frame) {
                        Some(refusal) => link.to_front.push_back(refusal),
                        None => it.partner.handle_frame(front, frame, &views[&partner]),
                    }
                }
            }
        }
        has_any
    }

    fn send(&mut self, view: &View) {
        let (id, process) = (view.relay, self.running.get_mut(&view.relay).unwrap());
        for (front, frame) in process.partner.poll() {
            if let Some(link) = self.links.get_mut(&(front, id)) {
                let frame = lies::by_clock(view, frame, self.ahead_ms.get(&id));
                link.to_front.extend(lies::as_partner(view, frame));
            }
        }
        for output in process.front.poll() {
            if let Output::Fetched(phone, _) = output {
                process.front.handle_taken(phone);
            }
            if let Output::Question(partner, _) = output {
                process.front.handle_forwarded(partner, view);
            }
            match output {
                Output::LetIn(caller) => {
                    let hers =
                        (self.callers.values_mut()).filter(|it| (it.relay, it.id) == (id, caller));
                    hers.for_each(|it| it.is_let_in = true);
                }
                Output::Partner(partner, frame) | Output::Question(partner, frame) => {
                    (self.links.entry((id, partner)))
                        .and_modify(|it| it.to_partner.push_back(frame));
                }
                Output::Phone(phone, replies) | Output::Fetched(phone, replies) => {
                    let mut calls = self.calls.values_mut();
                    if let Some(call) = calls.find(|it| (it.relay, it.phone) == (id, Some(phone))) {
                        for reply in replies {
                            if let (Reply::Vouched(_), Some(Fault::SpoilsRepeats(_))) =
                                (&reply, view.fault)
                            {
                                call.replies.push(call.liar.vouch_truly(
                                    view,
                                    &self.questions,
                                    reply.clone(),
                                ));
                            }
                            call.replies
                                .push(call.liar.tell((view, &self.questions), reply));
                        }
                        self.has_news = true;
                    }
                }
            }
        }
    }

    /// Returns whether there was a job.
    fn work(&mut self, view: &View) -> bool {
        let partner = &mut self.running.get_mut(&view.relay).unwrap().partner;
        let mut has_worked = false;
        while let Some(job) = Lane::ALL.into_iter().find_map(|it| partner.take_job(it)) {
            let done = job.run(|bucket, number| {
                view.pages(bucket)?.contains(&number).then_some(())?;
                let (page, directories) = (&view.replicas.pages[number as usize], view.directories);
                let prepare = || Prepared::of(page.bytes.clone(), directories).map(Arc::new);
                let table = self.tables.entry((page.head, directories.latest().version));
                table.or_insert_with(prepare).clone()
            });
            partner.handle_done(done, view);
            has_worked = true;
        }
        has_worked
    }
}

impl QuestionStore for Disk {
    fn put(&self, id: QuestionId, bytes: Bytes, _: lantern_front::Again) {
        self.0.lock().insert(id, bytes);
    }

    fn get(&self, id: QuestionId) -> Option<Bytes> {
        self.0.lock().get(&id).cloned()
    }
}

impl Process {
    fn start(view: &View, most_subscriptions: usize) -> Self {
        let (id, mut rng) = (view.relay, view.coins());
        let mut partner = Partner::new(id, view.identity(id).clone(), most_subscriptions);
        partner.handle_time(view, &mut rng);
        Self {
            front: Front::new(id, view.identity(id).clone(), most_subscriptions),
            partner,
            rng,
            end: 0,
        }
    }

    /// At its pages, and at the clock.
    fn look_around(&mut self, view: &View) {
        let end = std::mem::replace(&mut self.end, view.held.end);
        if view.held.end < end {
            self.front.handle_void(BUCKET, view);
        } else if view.held.end > end {
            self.partner.handle_page(BUCKET, view);
            self.front.handle_page(BUCKET, view);
        }
        if view.now().ms.is_multiple_of(STEP_MS) {
            self.partner.handle_time(view, &mut self.rng);
            // Other phones are being turned away too.
            (self.front).handle_turned_away((view.fault == Some(Fault::Full)).into(), view);
            self.front.handle_time(view);
        }
    }
}

fn is_stopped(replicas: &Replicas, relay: RelayId) -> bool {
    let fault = replicas.fault(relay, replicas.at_ms);
    matches!(fault, Some(Fault::Paused | Fault::Frozen))
}

/// `views` are of the replicas that run.
fn carries(views: &BTreeMap<RelayId, View>, one: RelayId, other: RelayId) -> bool {
    let reaches = |from, to| views.get(&from).is_some_and(|it| !is_cut(it.fault, to));
    views.contains_key(&one) && (one == other || reaches(one, other) && reaches(other, one))
}

fn is_cut(fault: Option<Fault>, from: RelayId) -> bool {
    match fault {
        Some(Fault::IsCutFrom(ids)) => ids >> from.0 & 1 == 1,
        other => matches!(other, Some(Fault::Cuts | Fault::HasNoPartners)),
    }
}
