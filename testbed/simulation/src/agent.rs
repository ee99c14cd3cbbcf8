//! The agent's two cores, around an outbox in memory.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use ed25519_dalek::SigningKey;
use lantern_local_federation::founding::Local;
use lantern_notification::{Alert, AlertId, Content, Era, Kind, Layout, Pair, Priority};
use lantern_protocol::{
    Bucket, Directories, Directory, Hash, Header, OrganizerId, Page, PublicKey, RelayId, Round,
    Shard, Stretch,
};
use lantern_round::{Task, ToAgent, ToRelay};
use lantern_sending::{
    Batch, Channel, Handoff, LinkState, Links, Notice, Notification, Now, Output, Recipients,
    Sender, Source, Transport, Trouble,
};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::members::{Member, columns};
use crate::seat::Seat;

pub struct Agent {
    pub clock_ahead_ms: i64,
    /// The rounds that she has offered in.
    pub offered: Vec<Task>,
    /// How many real columns she has offered to a bucket in a round, where any.
    pub real: BTreeMap<(Bucket, Round), usize>,
    /// When each notification was sent, and when it was saved.
    pub fates: BTreeMap<Notification, (u64, Option<u64>)>,
    /// Those who may have been shown an alert that no receipt has saved for them.
    unsure: BTreeSet<Notification>,
    pub(crate) members: Vec<Member>,
    pub(crate) outgoing: Vec<(RelayId, ToRelay)>,
    disk: Disk,
    links: Links,
    sender: Sender,
    wires: Wires,
    /// One for the links and one for each bucket, so that real work moves no draw that a relay could
    /// see, and none of another bucket's.
    visible_rng: StdRng,
    secret_rngs: Vec<StdRng>,
}

/// What a restart keeps.
struct Disk {
    device: Arc<SigningKey>,
    directories: Directories,
    alerts: Vec<(Alert, Priority)>,
    cancelled: BTreeSet<u32>,
    /// All whom a column that was signed could show an alert to.
    written_ahead: BTreeSet<Notification>,
}

#[derive(Default)]
struct Wires {
    stretches: BTreeMap<RelayId, Stretch>,
    linked: Vec<RelayId>,
    relays: usize,
    round_trip_ms: u64,
}

struct Outbox<'a>(&'a Disk, &'a [Member]);

impl Source for Outbox<'_> {
    type Error = Infallible;

    fn next(&self, backlog: &mut VecDeque<Notification>) -> Result<Vec<Batch>, Infallible> {
        Ok(Vec::from_iter(backlog.pop_front().map(|it| Batch {
            alert: self.0.alerts[it.alert as usize].0.clone(),
            pairs: vec![(it.into(), self.1[it.person as usize].pair.clone())],
            fields: Vec::new(),
        })))
    }

    fn pair(&self, person: u32) -> Result<Option<Pair>, Infallible> {
        Ok(Some(self.1[person as usize].pair.clone()))
    }
}

impl Transport for Wires {
    fn is_linked(&self, relay: RelayId) -> bool {
        self.linked.contains(&relay)
    }

    fn state(&self, relay: RelayId) -> LinkState {
        LinkState {
            round_trip_ms: self.round_trip_ms,
            queued_bytes: 0,
            stretch: self.stretches.get(&relay).copied().unwrap_or_default(),
        }
    }

    fn counts(&self) -> (usize, usize) {
        (self.linked.len(), self.relays)
    }
}

impl Disk {
    fn start(&self, now: Now) -> (Links, Sender) {
        let key = PublicKey(self.device.verifying_key().to_bytes());
        let links = Links::new(key, self.directories.clone(), None, now);
        let sender = self.sender(&links, now);
        (links, sender)
    }

    fn sender(&self, links: &Links, now: Now) -> Sender {
        let (directory, handoff) = (
            self.directories.at_time(now.unix_ms),
            &links.shared().handoff,
        );
        let rng = &mut StdRng::seed_from_u64(now.steady_ms);
        Sender::new(
            (directory, &self.directories),
            &self.device,
            handoff.clone(),
            rng,
        )
    }
}

impl Agent {
    /// Her members are dealt to the buckets in turn.
    pub(crate) fn new(
        keys: &Local,
        (id, members): (usize, usize),
        now_ms: u64,
        rng: &mut StdRng,
    ) -> Self {
        let directory = &keys.directory;
        let disk = Disk {
            device: Arc::new(SigningKey::from_bytes(keys.organizers[id].seed())),
            directories: Directories::new(directory.clone()).expect("version 1"),
            alerts: Vec::new(),
            cancelled: BTreeSet::new(),
            written_ahead: BTreeSet::new(),
        };
        let enrol = |nth: usize| {
            let bucket = Bucket(nth as u16 % directory.settings.buckets);
            let organizer = (OrganizerId(id as u32), &*disk.device);
            Member::enrol(directory, organizer, bucket, now_ms, rng)
        };
        let members = (0..members).map(enrol).collect();
        let (links, sender) = disk.start(Now {
            unix_ms: now_ms,
            steady_ms: now_ms,
        });
        Self {
            clock_ahead_ms: 0,
            offered: Vec::new(),
            real: BTreeMap::new(),
            fates: BTreeMap::new(),
            unsure: BTreeSet::new(),
            members,
            outgoing: Vec::new(),
            disk,
            links,
            sender,
            wires: Wires::default(),
            visible_rng: StdRng::from_rng(rng),
            secret_rngs: Vec::from_iter(
                (0..directory.settings.buckets).map(|_| StdRng::from_rng(rng)),
            ),
        }
    }

    pub fn send(
        &mut self,
        text: &str,
        priority: Priority,
        people: impl IntoIterator<Item = u32>,
        now_ms: u64,
    ) {
        let number = self.disk.alerts.len() as u32;
        let content = Content::new(self.id(text, now_ms), Kind::Safety, now_ms, text);
        let alert = Alert::new(content).expect("a short text");
        let to = |person| Notification {
            alert: number,
            person,
        };
        (self.fates).extend(people.into_iter().map(|it| (to(it), (now_ms, None))));
        self.disk.alerts.push((alert, priority));
        self.enqueue(number);
    }

    pub fn cancel(&mut self, nth: u32, now_ms: u64) {
        let (id, now) = (self.disk.alerts[nth as usize].0.id(), self.now(now_ms));
        self.disk.cancelled.insert(nth);
        self.sender.cancel(id, now.unix_ms);
    }

    /// Those whom a correction of her `nth` alert would go to.
    pub fn may_have(&mut self, nth: u32) -> BTreeSet<u32> {
        self.unsure
            .extend(self.sender.take_unsure().into_iter().map(|it| it.1));
        let unanswered = self.sender.unanswered().into_iter().map(|it| it.1);
        let unsure = unanswered.chain(self.unsure.iter().copied());
        let unsure = unsure.filter(|it| self.disk.written_ahead.contains(it));
        let saved = self.fates.iter().filter(|it| it.1.1.is_some());
        let all = saved.map(|it| *it.0).chain(unsure);
        BTreeSet::from_iter(all.filter(|it| it.alert == nth).map(|it| it.person))
    }

    /// Whether all is saved that she has not cancelled.
    pub fn is_done(&self) -> bool {
        (self.fates.iter()).all(|it| it.1.1.is_some() || self.disk.cancelled.contains(&it.0.alert))
    }

    /// Whether all is shown that she has not cancelled.
    pub fn has_shown_all(&self) -> bool {
        let is_cancelled = |it: &Notification| self.disk.cancelled.contains(&it.alert);
        (self.fates.keys()).all(|it| self.shown(it).0.is_some() || is_cancelled(it))
    }

    /// Under a budget, has the links claim so many units.
    pub fn claim(&self, units: u64) {
        (self.links.shared().claims).fetch_add(units, Ordering::Relaxed);
    }

    /// When a notification was first shown, and how often.
    pub fn shown(&self, notification: &Notification) -> (Option<u64>, usize) {
        let id = self.disk.alerts[notification.alert as usize].0.id();
        let shown = self.members[notification.person as usize].shown.iter();
        let mut shown = shown.filter(|it| it.0 == id);
        let first = shown.next().map(|(_, at_ms)| *at_ms);
        (first, first.iter().count() + shown.count())
    }

    /// What her status would say of the links.
    pub fn troubles(&self, now_ms: u64) -> Vec<Trouble> {
        (self.links.shared().traffic.lock()).troubles(self.now(now_ms).unix_ms)
    }

    /// `Some` while she takes her link to be too thin for all her lanes.
    pub fn lanes_in_use(&self) -> Option<u16> {
        self.links.shared().traffic.lock().lanes_in_use
    }

    /// The shards that her status would call slow.
    pub fn slow_shards(&self, now_ms: u64) -> Option<Vec<Shard>> {
        (self.links.shared().traffic.lock()).slow_shards(self.now(now_ms).unix_ms)
    }

    /// How many alerts her status would call overdue.
    pub fn overdue(&self, now_ms: u64) -> usize {
        self.sender.overdue(self.now(now_ms).unix_ms).len()
    }

    /// When she would say that the last of her `nth` alert will be offered.
    pub fn expected_ms(&self, nth: usize, now_ms: u64) -> Option<u64> {
        let forecast =
            (self.sender).forecast(self.disk.alerts[nth].0.id(), self.now(now_ms).unix_ms);
        forecast.map(|it| it.offered_ms)
    }

    /// `meanwhile` is what the links' thread does while tables are being signed.
    pub(crate) fn sign(&mut self, true_ms: u64, mut meanwhile: impl FnMut(&Handoff)) {
        let now = self.now(true_ms);
        self.sender.handle_time(now);
        while self.sender.has_work(Priority::Bulk) {
            let Ok(()) = self.sender.refill(16, now.unix_ms, |refills, _| {
                for refill in refills {
                    let rng = &mut self.secret_rngs[usize::from(refill.channel().bucket.0)];
                    let Ok(packed) = refill.run(&Outbox(&self.disk, &self.members), rng);
                    (self.disk.written_ahead).extend(packed.into_iter().map(|it| it.1));
                }
                meanwhile(&self.links.shared().handoff);
                Ok::<_, Infallible>(())
            });
        }
    }

    pub fn handoff(&self) -> &Handoff {
        &self.links.shared().handoff
    }

    fn carry_out(&mut self, true_ms: u64) {
        while let Some(output) = self.links.next_output() {
            match output {
                Output::Frame(relay, frame) | Output::Offer(relay, frame) => {
                    self.outgoing.push((relay, frame));
                }
                Output::Tick => {}
                Output::Notice(notice) => self.hear(notice, true_ms),
            }
        }
    }

    pub(crate) fn hear(&mut self, notice: Notice, true_ms: u64) {
        let now = self.now(true_ms);
        match notice {
            Notice::Offered(task) => {
                (self.sender).handle_offer(task.shard(), task.round(), now);
                self.offered.push(task);
            }
            Notice::Receipt(receipt) => {
                let directories = &self.disk.directories;
                for saved in (self.sender).handle_receipt(&receipt, directories, now.unix_ms) {
                    let fate = self
                        .fates
                        .get_mut(&saved)
                        .expect("only what was sent is saved");
                    assert_eq!(fate.1.replace(true_ms), None, "{saved:?} was saved twice");
                }
            }
            Notice::Directory(next) => {
                let repaired = Vec::from_iter(next.repairs.iter().map(|it| it.shard));
                (self.disk.directories.add(next)).expect("the links have added it");
                repaired.into_iter().for_each(|it| self.repair(it, now));
            }
            Notice::Loss(loss) => self.repair(loss.shard, now),
            Notice::Outage(_) => {}
        }
    }

    /// All that was saved in the shard goes again.
    fn repair(&mut self, shard: Shard, now: Now) {
        let settings = &self.sender.directory().settings;
        for (it, fate) in &mut self.fates {
            let bucket = self.members[it.person as usize].bucket;
            fate.1.take_if(|_| settings.shard_of(bucket) == Some(shard));
        }
        self.requeue(now);
    }

    fn requeue(&mut self, now: Now) {
        self.sender = self.disk.sender(&self.links, now);
        (0..self.disk.alerts.len() as u32).for_each(|it| self.enqueue(it));
    }

    /// Reads what the links have just taken from the handoff.
    fn note_real(&mut self) {
        let settings = &self.sender.directory().settings;
        for shard in settings.all_shards() {
            if let Some((round, counts)) = self.links.shared().handoff.taken(shard) {
                let real = settings.buckets_of(shard).zip(counts).filter(|it| it.1 > 0);
                (self.real).extend(real.map(|(bucket, count)| ((bucket, round), count)));
            }
        }
    }

    fn unsaved(&self, alert: u32) -> BTreeMap<Channel, Recipients> {
        let to = |person| Notification { alert, person };
        let mut channels = BTreeMap::<_, Recipients>::new();
        for (it, _) in (self.fates.range(to(0)..to(u32::MAX))).filter(|it| it.1.1.is_none()) {
            let Member { bucket, pair, .. } = &self.members[it.person as usize];
            let settings = &self.sender.directory().settings;
            let channel = Channel {
                bucket: *bucket,
                ..self.sender.arrangement().channel(settings, pair.member())
            };
            channels.entry(channel).or_default().others.push_back(*it);
        }
        channels
    }

    fn enqueue(&mut self, number: u32) {
        if self.disk.cancelled.contains(&number) {
            return;
        }
        let (alert, priority) = &self.disk.alerts[number as usize];
        let (layout, spacing) = (
            Layout::of(&self.sender.directory().settings),
            self.sender.spacing(),
        );
        for (channel, mut recipients) in self.unsaved(number) {
            recipients.bytes[0] =
                alert.stream_bytes(recipients.others.len(), layout, spacing) as u32;
            (self.sender).enqueue((alert.id(), *priority), channel, [recipients]);
        }
    }

    /// It follows from the alert alone, so that twin runs agree on the alerts that they share.
    fn id(&self, text: &str, now_ms: u64) -> AlertId {
        let hash = Hash::of(&[text.as_bytes(), &now_ms.to_be_bytes()]);
        let first = u64::from_be_bytes(*hash.0.first_chunk().expect("32 bytes")) / 2;
        let is_free = |id: &AlertId| self.disk.alerts.iter().all(|it| it.0.id() != *id);
        (first..).map(AlertId).find(is_free).expect("ids abound")
    }

    fn now(&self, true_ms: u64) -> Now {
        Now {
            unix_ms: true_ms.saturating_add_signed(self.clock_ahead_ms),
            steady_ms: true_ms,
        }
    }
}

impl Seat for Agent {
    /// Keeps only what the real agent has on its disk.
    fn restart(&mut self, true_ms: u64) {
        (self.links, self.sender) = self.disk.start(self.now(true_ms));
        self.wires = Wires::default();
        self.unsure.extend(&self.disk.written_ahead);
        (0..self.disk.alerts.len() as u32).for_each(|it| self.enqueue(it));
    }

    fn handle_unlinked(&mut self, relay: RelayId) {
        self.links.handle_unlinked(relay);
    }

    fn handle(&mut self, from: RelayId, frame: ToAgent, round_trip_ms: u64, true_ms: u64) {
        self.wires.round_trip_ms = round_trip_ms;
        (self.links).handle_frame(from, frame, &self.wires, self.now(true_ms));
        self.carry_out(true_ms);
    }

    fn note_stretch(&mut self, relay: RelayId, stretch: Stretch) {
        self.wires.stretches.insert(relay, stretch);
    }

    fn step(&mut self, linked: &[RelayId], true_ms: u64) {
        let now = self.now(true_ms);
        let in_force = self.disk.directories.at_time(now.unix_ms);
        (self.wires.linked, self.wires.relays) = (linked.to_vec(), in_force.relays.len());
        if in_force.version != self.sender.directory().version
            && !self.sender.adopt((in_force, &self.disk.directories))
        {
            self.requeue(now);
        }
        self.sign(true_ms, |_| {});
        while self.links.poll(&self.wires, now, &mut self.visible_rng) {
            self.note_real();
            self.carry_out(true_ms);
        }
        self.carry_out(true_ms);
    }

    fn outgoing(&mut self) -> &mut Vec<(RelayId, ToRelay)> {
        &mut self.outgoing
    }

    fn handle_page(&mut self, page: &Page, (directory, era): (&Directory, Era), now_ms: u64) {
        let Header {
            bucket,
            number,
            round,
            ..
        } = page.header;
        for member in self.members.iter_mut().filter(|it| it.bucket == bucket) {
            let body = member.part_of(&page.body, directory);
            member.read(
                columns(&directory.settings, number.0, round, &body).in_era(era),
                now_ms,
            );
        }
    }
}
