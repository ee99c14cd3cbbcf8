//! The agent's send path, on an outbox in memory.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;

use ed25519_dalek::SigningKey;
use lantern_notification::{Alert, AlertId, Content, Kind, Pair, Priority};
use lantern_protocol::founding::Local;
use lantern_protocol::{Bucket, Directories, OrganizerId, Receipt, RelayId, Round, Shard};
use lantern_round::{Task, ToAgent, ToRelay};
use lantern_sending::{Batch, Followers, Handoff, Invites, Notification, Sender, Source};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::members::Member;

/// A bug planted around the send path, to show that a test would notice it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A relay's word that a round failed is taken for a signed page without her columns.
    BelievesAborts,
    /// Each invite is taken for that of two helpers.
    TrustsOneHelper,
    /// Only this replica's receipts are heard.
    HearsOneReplica(RelayId),
    /// Offers go a step later while anything is unsaved.
    SlowWhenBusy,
}

pub struct Agent {
    pub flaw: Option<Flaw>,
    pub clock_ahead_ms: i64,
    /// The rounds that she has offered in.
    pub offered: Vec<Task>,
    /// When each notification was sent, and when it was saved.
    pub fates: BTreeMap<Notification, (u64, Option<u64>)>,
    pub(crate) members: Vec<Member>,
    pub(crate) outgoing: Vec<(RelayId, ToRelay)>,
    alerts: Vec<(Alert, Priority)>,
    directories: Arc<Directories>,
    device: Arc<SigningKey>,
    handoff: Arc<Handoff>,
    sender: Sender,
    invites: Invites,
    followers: Followers,
    /// One for each half, so that real work moves no draw that a relay could see.
    visible_rng: StdRng,
    secret_rng: StdRng,
}

struct Outbox<'a>(&'a [(Alert, Priority)], &'a [Member]);

impl Source for Outbox<'_> {
    type Error = Infallible;

    fn next(&self, backlog: &mut VecDeque<Notification>) -> Result<Vec<Batch>, Infallible> {
        Ok(Vec::from_iter(backlog.pop_front().map(|it| Batch {
            alert: self.0[it.alert as usize].0.clone(),
            pairs: vec![(it.into(), self.1[it.person as usize].pair.clone())],
            fields: Vec::new(),
        })))
    }

    fn pair(&self, person: u32) -> Result<Option<Pair>, Infallible> {
        Ok(Some(self.1[person as usize].pair.clone()))
    }
}

impl Agent {
    /// Her members are dealt to the buckets in turn.
    pub(crate) fn new(
        keys: &Local,
        directories: Arc<Directories>,
        (id, members): (usize, usize),
        now_ms: u64,
        rng: &mut StdRng,
    ) -> Self {
        let (directory, identity) = (&keys.directory, &keys.organizers[id]);
        let device = Arc::new(SigningKey::from_bytes(identity.seed()));
        let handoff = Arc::new(Handoff::new(&directory.settings));
        let enrol = |nth: usize| {
            let bucket = Bucket(nth as u16 % directory.settings.buckets);
            Member::enrol(
                directory,
                (OrganizerId(id as u32), &device),
                bucket,
                now_ms,
                rng,
            )
        };
        Self {
            flaw: None,
            clock_ahead_ms: 0,
            offered: Vec::new(),
            fates: BTreeMap::new(),
            members: (0..members).map(enrol).collect(),
            outgoing: Vec::new(),
            alerts: Vec::new(),
            directories,
            sender: Sender::new(directory.clone(), &device, handoff.clone(), rng),
            device,
            handoff,
            invites: Invites::new(identity.public_key(), directory.settings.shards, Round(0)),
            followers: Followers::new(&directory.settings),
            visible_rng: StdRng::from_rng(rng),
            secret_rng: StdRng::from_rng(rng),
        }
    }

    pub fn send(
        &mut self,
        text: &str,
        priority: Priority,
        people: impl IntoIterator<Item = u32>,
        now_ms: u64,
    ) {
        let alert = self.alerts.len() as u32;
        let content = Content::new(AlertId(alert.into()), Kind::Safety, now_ms, text);
        self.alerts
            .push((Alert::new(content).expect("a short text"), priority));
        for notification in people
            .into_iter()
            .map(|person| Notification { alert, person })
        {
            self.fates.insert(notification, (now_ms, None));
            self.enqueue(notification);
        }
    }

    /// When a notification was first shown, and how often.
    pub fn shown(&self, notification: &Notification) -> (Option<u64>, usize) {
        let shown = self.members[notification.person as usize].shown.iter();
        let mut shown = shown.filter(|(id, _)| id.0 == u64::from(notification.alert));
        let first = shown.next().map(|(_, at_ms)| *at_ms);
        (first, first.iter().count() + shown.count())
    }

    /// Keeps only what the real agent has on its disk.
    pub(crate) fn restart(&mut self) {
        let (directory, rng) = (self.directories.latest(), &mut self.secret_rng);
        self.sender = Sender::new(directory.clone(), &self.device, self.handoff.clone(), rng);
        let key = lantern_protocol::PublicKey(self.device.verifying_key().to_bytes());
        self.invites = Invites::new(key, directory.settings.shards, self.invites.last_answered());
        self.followers = Followers::new(&directory.settings);
        let unsaved = self.fates.iter().filter(|(_, fate)| fate.1.is_none());
        Vec::from_iter(unsaved.map(|(it, _)| *it))
            .into_iter()
            .for_each(|it| self.enqueue(it));
    }

    pub(crate) fn handle_unlinked(&mut self, relay: RelayId) {
        let settings = &self.directories.latest().settings;
        self.followers.handle_loss(relay, settings);
    }

    pub(crate) fn handle(
        &mut self,
        from: RelayId,
        frame: ToAgent,
        round_trip_ms: u64,
        true_ms: u64,
    ) {
        let now_ms = true_ms.saturating_add_signed(self.clock_ahead_ms);
        let directories = self.directories.clone();
        match frame {
            ToAgent::Invite(invite) => {
                let mut inviters = vec![from];
                if let (Some(Flaw::TrustsOneHelper), Task::Committee(duty)) =
                    (self.flaw, invite.task)
                {
                    inviters.extend(duty.seats.helpers());
                }
                for from in inviters {
                    _ = (self.invites).handle_invite(
                        (from, round_trip_ms),
                        invite,
                        &directories,
                        now_ms,
                    );
                }
            }
            ToAgent::Receipt(_) if matches!(self.flaw, Some(Flaw::HearsOneReplica(it)) if it != from) =>
                {}
            ToAgent::Published { shard, number } => {
                let follower = self.followers.of(shard).expect("a shard");
                follower.handle_published(number, from, &directories, true_ms);
                self.restore_credit(shard);
            }
            ToAgent::Receipt(certified) => {
                let follower = self.followers.of(certified.receipt.shard).expect("a shard");
                if follower.handle_receipt(&certified, from, &directories, true_ms) {
                    self.settle(&certified.receipt, now_ms, true_ms);
                }
                self.restore_credit(certified.receipt.shard);
            }
            ToAgent::Refused {
                shard,
                round,
                refusal,
            } if refusal.ends_round() => {
                let offered = self
                    .offered
                    .iter()
                    .rfind(|it| (it.shard(), it.round()) == (shard, round));
                if let (Some(Flaw::BelievesAborts), Some(Task::Committee(duty))) =
                    (self.flaw, offered)
                {
                    let buckets = directories.latest().settings.buckets_of(shard);
                    let receipt = Receipt {
                        shard,
                        number: Default::default(),
                        round,
                        previous_round: round,
                        directory: duty.directory,
                        buckets: buckets.map(|_| Vec::new()).collect(),
                        seats: Some(duty.seats),
                        absent: None,
                    };
                    self.settle(&receipt, now_ms, true_ms);
                    self.invites.handle_shared(shard, round);
                }
            }
            _ => {}
        }
    }

    pub(crate) fn step(&mut self, linked: &[RelayId], true_ms: u64) {
        let now_ms = true_ms.saturating_add_signed(self.clock_ahead_ms);
        let (directory, outbox) = (
            self.directories.latest(),
            Outbox(&self.alerts, &self.members),
        );
        self.sender.handle_time(now_ms);
        while self.sender.has_work(Priority::Bulk) {
            let mut signer = StdRng::from_rng(&mut self.secret_rng);
            let Ok(()) = self.sender.refill(16, now_ms, |refills, _| {
                refills
                    .into_iter()
                    .try_for_each(|it| it.run(&outbox, &mut signer).map(drop))
            });
        }
        let is_slow =
            self.flaw == Some(Flaw::SlowWhenBusy) && self.fates.values().any(|it| it.1.is_none());
        while let Some(assignment) = self
            .invites
            .poll(&self.directories, now_ms - 10 * u64::from(is_slow))
        {
            let task = *assignment.task();
            self.outgoing
                .extend(assignment.offers(u16::MAX, &self.handoff, &mut self.visible_rng));
            self.followers
                .of(task.shard())
                .expect("a shard")
                .handle_offer(task.round());
            self.sender.handle_offer(task.shard(), now_ms);
            self.offered.push(task);
        }
        let (is_linked, rng) = (|relay| linked.contains(&relay), &mut self.visible_rng);
        (self.outgoing).extend(self.followers.poll(directory, is_linked, true_ms, rng));
    }

    fn restore_credit(&mut self, shard: Shard) {
        let settings = &self.directories.latest().settings;
        if let Some(round) = self
            .followers
            .of(shard)
            .expect("a shard")
            .shared_round(settings)
        {
            self.invites.handle_shared(shard, round);
        }
    }

    fn enqueue(&mut self, it: Notification) {
        let (bucket, priority) = (
            self.members[it.person as usize].bucket,
            self.alerts[it.alert as usize].1,
        );
        self.sender.enqueue(bucket, priority, it);
    }

    fn settle(&mut self, receipt: &Receipt, now_ms: u64, true_ms: u64) {
        self.invites.handle_receipt(receipt);
        for saved in (self.sender).handle_receipt(receipt, &self.directories, now_ms) {
            let fate = self
                .fates
                .get_mut(&saved)
                .expect("only what was sent is saved");
            assert_eq!(fate.1.replace(true_ms), None, "{saved:?} was saved twice");
        }
    }
}
