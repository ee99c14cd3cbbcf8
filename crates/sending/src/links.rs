//! The half of an agent that relays can see: which frames she sends, to whom, and when.
//!
//! It never waits for the [`Sender`](crate::Sender). It takes columns from the [`Handoff`] and reports
//! through [`Notice`]s, and does both whether or not anything is real.
//!
//! Call the `handle` methods as things happen, [`Links::poll`] by [`Links::wait_ms`], and
//! [`Links::next_output`] after each until it has no more.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use lantern_budget::Claimant;
use lantern_protocol::planted::Flaw;
use lantern_protocol::{
    CertifiedReceipt, Columns, Directories, Hash, PublicKey, RelayId, Release, Round, Settings,
    Shard, SignedDirectory, Stretch,
};
use lantern_round::{Invite, Offer, Refusal, Schedule, Task, ToAgent, ToRelay};
use parking_lot::Mutex;
use postcard::experimental::serialized_size;
use rand::CryptoRng;

use crate::follow::is_genuine;
use crate::followers::stretch_of;
use crate::portion::Ration;
use crate::recall::Recalls;
use crate::testimony::Testimony;
use crate::traffic::{Outage, Traffic, count, outage_ms};
use crate::turns::{Fate, Turn};
use crate::{
    Arrangement, Assignment, CLOCK_TOLERANCE_MS, Evidence, Follower, Followers, Handoff, Invites,
    Loss, Now, Outcome, Portion, Published, Rejection,
};

/// An offer is dropped if its link has yet to send this many like it.
const QUEUED_OFFERS: usize = 4;
/// Receipts' sources and the budget's shares are looked at this many times in a round.
const TICKS: u32 = 8;

/// What the transport knows of its links.
pub trait Transport {
    fn is_linked(&self, relay: RelayId) -> bool;
    fn state(&self, relay: RelayId) -> LinkState;
    /// How many relays are linked, and how many should be.
    fn counts(&self) -> (usize, usize);
    /// How many of those that are linked are reached only through another.
    fn detours(&self) -> usize {
        0
    }
}

#[derive(Clone, Copy, Default)]
pub struct LinkState {
    pub round_trip_ms: u64,
    /// What the relay is not known to have.
    pub queued_bytes: usize,
    /// How slow the relay says that it is.
    pub stretch: Stretch,
}

pub enum Output {
    /// In order with all but offers. It is lost if the link is down or far behind.
    Frame(RelayId, ToRelay),
    Offer(RelayId, ToRelay),
    Notice(Notice),
    /// The time for whatever else goes by the clock, such as dialling.
    Tick,
}

/// For the half that knows what is real. If that is far behind, any but a directory or a loss may be dropped.
/// That costs repeats: a column whose receipt is missed is made again.
pub enum Notice {
    Offered(Task),
    /// Certified by a majority.
    Receipt(Outcome),
    /// The next version.
    Directory(SignedDirectory),
    Loss(Loss),
    Outage(Outage),
}

/// What the two halves share.
pub struct Shared {
    pub handoff: Arc<Handoff>,
    /// Under a budget, units that the ledger has paid for and the links have yet to collect.
    pub claims: Arc<AtomicU64>,
    /// As it was at the last tick.
    pub traffic: Mutex<Traffic>,
    /// Set once it is known whether links must go through a proxy.
    pub may_dial: AtomicBool,
}

pub struct Links {
    key: PublicKey,
    directories: Directories,
    shared: Arc<Shared>,
    /// The links' own copy, so that they never wait for a reader of the shared one.
    traffic: Traffic,
    invites: Invites,
    ration: Ration,
    followers: Followers,
    recalls: Recalls,
    testimony: Testimony,
    claimant: Claimant,
    /// Offers that wait for their time, oldest first.
    made: VecDeque<Made>,
    /// When the offers that fell due together began to be made.
    making_since_ms: Option<u64>,
    tick_due_ms: u64,
    /// After a pause, the frames that she hears until then may have waited through it.
    waking_until_ms: u64,
    /// When an invite or a receipt last showed the relays' time.
    timed_ms: u64,
    outputs: VecDeque<Output>,
}

struct Made {
    assignment: Assignment,
    offer: Offer,
    due_ms: u64,
}

impl Links {
    /// `offered_ms` is when she last offered before this start.
    pub fn new(
        key: PublicKey,
        directories: Directories,
        offered_ms: Option<u64>,
        now: Now,
    ) -> Self {
        let directory = directories.at_time(now.unix_ms);
        let settings = &directory.settings;
        let mut traffic = Traffic::new(settings.shards, outage_ms(directory), now.unix_ms);
        traffic.follow(directory);
        traffic.last_offer_ms = offered_ms;
        Self {
            key,
            shared: Arc::new(Shared {
                handoff: Handoff::new(settings).into(),
                claims: Arc::default(),
                traffic: traffic.clone().into(),
                may_dial: false.into(),
            }),
            traffic,
            invites: Invites::new(key, settings.shards),
            ration: Ration::new(settings, now.steady_ms),
            followers: Followers::new(settings, key),
            recalls: Recalls::new(settings, &key),
            testimony: Testimony::default(),
            claimant: Claimant::new(key),
            made: VecDeque::new(),
            making_since_ms: None,
            tick_due_ms: now.steady_ms,
            waking_until_ms: 0,
            timed_ms: 0,
            outputs: VecDeque::new(),
            directories,
        }
    }

    /// Call first, with what [`Self::take_evidence`] last gave before this start.
    pub fn remember(&mut self, evidence: Evidence) {
        self.testimony = Testimony::starting_from(evidence, &self.directories);
    }

    /// What to keep on disk, if that has changed.
    pub fn take_evidence(&mut self) -> Option<Evidence> {
        self.testimony.take_evidence()
    }

    pub fn shared(&self) -> &Arc<Shared> {
        &self.shared
    }

    pub fn traffic(&self) -> &Traffic {
        &self.traffic
    }

    pub fn directories(&self) -> &Directories {
        &self.directories
    }

    pub fn handle_linked(&mut self, relay: RelayId) {
        let hello = ToRelay::Hello {
            directory: self.directories.latest().version,
            release: Release::this(),
        };
        self.outputs.push_back(Output::Frame(relay, hello));
    }

    pub fn handle_unlinked(&mut self, relay: RelayId) {
        self.invites.handle_loss(relay);
        self.ration.limit.handle_unlinked(relay);
        self.testimony.handle_unlinked(relay);
        (self.followers).handle_loss(relay, &self.directories.latest().settings);
    }

    /// The relay has taken a newer link with this agent's key, so another copy is running.
    pub fn handle_displaced(&mut self, relay: RelayId, now: Now) {
        self.traffic.displaced.insert(relay, now.unix_ms);
    }

    pub fn handle_frame(
        &mut self,
        relay: RelayId,
        frame: ToAgent,
        transport: &impl Transport,
        now: Now,
    ) {
        match frame {
            ToAgent::Invite(invite) => {
                // A slow relay's stalls are in the round trip, and would make its invite seem too late to answer.
                let link = transport.state(relay);
                let round_trip_ms = link.round_trip_ms / link.stretch.factor();
                self.handle_invite((relay, round_trip_ms), invite, now);
            }
            ToAgent::Refused {
                shard,
                round,
                refusal,
            } => self.handle_refusal(relay, (shard, round), refusal),
            ToAgent::Receipt(receipt) => self.handle_receipt(relay, receipt, now),
            ToAgent::Recalled(receipt) => self.handle_recalled(&receipt, transport, now),
            ToAgent::Published { shard, number } => {
                if let Some(follower) = self.followers.of(shard) {
                    let settings = &self.directories.at_time(now.unix_ms).settings;
                    follower.handle_published(number, relay, settings, now.steady_ms);
                }
            }
            ToAgent::Directory(passed) => self.handle_directory(passed),
            ToAgent::CannotFollow { shard, refusal } => {
                count(&mut self.traffic.receipts_refused, refusal.to_string());
                if refusal == Refusal::CatchingUp {
                    self.testimony.handle_catching_up(shard);
                }
                if let Some(follower) = self.followers.of(shard) {
                    follower.handle_loss(relay, &self.directories.latest().settings);
                }
            }
            ToAgent::Budget(ready) => {
                (self.claimant).handle_relay(&self.directories, relay, &ready, now.unix_ms);
            }
            ToAgent::Welcome { .. } => {}
        }
    }

    /// How long until [`Self::poll`] has something to do.
    pub fn wait_ms(&self, now: Now) -> u64 {
        let making_ms = (self.invites.next_due_ms()).map(|it| it.saturating_sub(now.unix_ms));
        let due_ms = (self.made.front()).map_or(u64::MAX, |it| it.due_ms);
        let due_ms = due_ms.min(self.ration.limit.look_due_ms());
        let steady_ms = due_ms.min(self.tick_due_ms).saturating_sub(now.steady_ms);
        steady_ms.min(making_ms.unwrap_or(u64::MAX))
    }

    /// Releases the offers whose time has come, or else makes one, or else ticks. While it returns
    /// `true`, take the outputs and call it again with a new reading of the clocks. So an offer that is
    /// due never waits behind the making of many.
    pub fn poll(&mut self, transport: &impl Transport, now: Now, rng: &mut impl CryptoRng) -> bool {
        if let Some(made) = self.made.pop_front_if(|it| it.due_ms <= now.steady_ms) {
            self.making_since_ms = None;
            self.release(made, transport, now);
            return true;
        }
        if let Some(assignment) = self.invites.poll(&self.directories, now.unix_ms) {
            let (shard, is_linked) = (assignment.task.shard(), |it| transport.is_linked(it));
            let links = (is_linked, |it| transport.state(it).stretch);
            let is_slow = stretch_of(&assignment.directory, shard, links) > Stretch::NONE;
            self.shared.handoff.set_slow(shard, is_slow);
            self.make(assignment, now, rng);
            return true;
        }
        self.making_since_ms = None;
        if now.steady_ms >= self.tick_due_ms {
            self.note_pause(now);
            self.tick_due_ms = now.steady_ms + u64::from(self.settings().round_ms / TICKS);
            self.shared.handoff.handle_time(now.unix_ms);
            self.tick(transport, now, rng);
            self.recall(transport, now);
            self.outputs.push_back(Output::Tick);
        }
        if now.steady_ms >= self.ration.limit.look_due_ms() {
            (self.ration.limit).look(transport, now.steady_ms, self.tick_due_ms);
        }
        false
    }

    /// Whether the last [`Self::poll`] made an offer, which is the one step whose time depends on what is real.
    pub fn is_making(&self) -> bool {
        self.making_since_ms.is_some()
    }

    pub fn next_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    fn note_pause(&mut self, now: Now) {
        let tick_ms = u64::from(self.settings().round_ms / TICKS);
        if now.steady_ms > self.tick_due_ms + u64::from(TICKS) * tick_ms {
            self.waking_until_ms = now.steady_ms + 2 * tick_ms;
        }
    }

    fn handle_invite(&mut self, from: (RelayId, u64), invite: Invite, now: Now) {
        self.note_pause(now);
        // The time that such an invite says is left means nothing, so her own clock decides.
        let (shard, round) = (invite.task.shard(), invite.task.round());
        if now.steady_ms < self.waking_until_ms
            && Schedule::of(self.directories.at(round), shard, round).last_close_ms < now.unix_ms
        {
            return;
        }
        self.invites.set_early(self.ration.early_quarters(from.0));
        let taken = (self.invites).handle_invite(from, invite, &self.directories, now.unix_ms);
        self.timed_ms = now.steady_ms;
        if let Err(rejection) = taken {
            let traffic = &mut self.traffic;
            traffic.clock_is_off |= rejection == Rejection::Untimely;
            count(&mut traffic.invites_rejected, rejection.to_string());
        }
    }

    fn handle_refusal(&mut self, from: RelayId, (shard, round): (Shard, Round), refusal: Refusal) {
        let traffic = &mut self.traffic;
        if let Some(shard) = traffic.shards.get_mut(usize::from(shard.0)) {
            shard.note_refusal(round, from, refusal.to_string());
        }
        count(&mut traffic.offers_refused, refusal.to_string());
    }

    fn handle_receipt(&mut self, relay: RelayId, certified: CertifiedReceipt, now: Now) {
        let shard = certified.receipt.shard;
        let is_first = || self.directories.latest().replicas(shard)[0] == relay;
        let is_heard = !Flaw::HearsOneReplica.is_planted() || is_first();
        let is_next = (self.followers.of(shard).filter(|_| is_heard)).is_some_and(|it| {
            it.handle_receipt(&certified, relay, &self.directories, now.steady_ms)
        });
        let receipt = &certified.receipt;
        if is_next && let Some(named) = self.directories.version(receipt.directory) {
            let fate = self.invites.handle_receipt(&certified, named);
            let bytes = serialized_size(&certified).expect("receipts have sized parts");
            let has_fakes = !matches!(fate, Some(Fate::Published(_)))
                && self.held_of_hers(&certified).is_some();
            let recall = self.recalls.of(shard).expect("it has a follower");
            recall.named = receipt.directory;
            let [checked, checked_lately] = recall.handle_newest(receipt, has_fakes);
            let (published, is_left_out) = match fate {
                Some(Fate::Published(columns)) => (Published(columns), Some(false)),
                fate => (Published::NOTHING, fate.map(|_| true)),
            };
            let start_ms = self.settings().round_start_ms(receipt.round);
            let traffic = &mut self.traffic;
            count(&mut traffic.receipt_sizes, bytes);
            // Her next turn on a rota may be minutes away.
            traffic.clock_is_off &= start_ms.abs_diff(now.unix_ms) > CLOCK_TOLERANCE_MS;
            self.timed_ms = now.steady_ms;
            traffic.note_receipt(shard, now.unix_ms);
            if let Some(is_left_out) = is_left_out {
                traffic.note_turn(shard, is_left_out.then_some(start_ms));
            }
            let outcome = Outcome {
                shard,
                number: receipt.number,
                round: receipt.round,
                directory: receipt.directory,
                published,
                has_fakes,
                checked,
                checked_lately,
            };
            (self.outputs).push_back(Output::Notice(Notice::Receipt(outcome)));
            self.testimony.handle_receipt(certified, now.steady_ms);
        }
    }

    fn handle_recalled(
        &mut self,
        certified: &CertifiedReceipt,
        transport: &impl Transport,
        now: Now,
    ) {
        let receipt = &certified.receipt;
        let is_lacking =
            (self.recalls.of(receipt.shard)).is_some_and(|it| it.lacks(receipt.number));
        let is_wanted = is_lacking || self.testimony.wants(receipt);
        if !is_wanted || !is_genuine(certified, &self.directories, &self.key) {
            return;
        }
        self.testimony.handle_recalled(receipt);
        if is_lacking {
            let held = self.held_of_hers(certified);
            let page = (receipt.shard, receipt.number, receipt.round);
            self.recalls.handle_recalled(page, held, now.steady_ms);
            self.recall(transport, now);
        }
    }

    /// New receipts have a crowded link to themselves.
    fn recall(&mut self, transport: &impl Transport, now: Now) {
        let directory = self.directories.at_time(now.unix_ms);
        let may_ask = |relay| transport.is_linked(relay) && !self.followers.is_crowded();
        let requests = self.recalls.poll(directory, may_ask, now.steady_ms);
        (self.outputs).extend((requests.into_iter()).map(|(relay, it)| Output::Frame(relay, it)));
    }

    /// The hash of what the pages hold in her columns. `None` if all are absent.
    fn held_of_hers(&self, certified: &CertifiedReceipt) -> Option<Hash> {
        let receipt = &certified.receipt;
        let directory = self.directories.version(receipt.directory)?;
        let id = directory.organizer_with_key(&self.key)?.id;
        let nothing = Columns::default().hash(directory, receipt.shard, id);
        certified.own_offer().filter(|it| *it != nothing)
    }

    fn handle_directory(&mut self, passed: Bytes) {
        let added =
            (self.directories.verify_passed(passed)).and_then(|next| self.directories.add(next));
        if added.is_ok_and(|is_new| is_new) {
            for repair in &self.directories.latest().repairs {
                self.followers.of(repair.shard).map(Follower::handle_repair);
            }
            self.testimony.drop_void(&self.directories);
            let next = self.directories.latest().clone();
            (self.outputs).push_back(Output::Notice(Notice::Directory(next)));
        }
    }

    /// An offer is made a little early, and released by the clock.
    fn make(&mut self, assignment: Assignment, now: Now, rng: &mut impl CryptoRng) {
        let task = assignment.task;
        let since_ms = *self.making_since_ms.get_or_insert(now.steady_ms);
        let portion = match assignment.is_trial {
            true => Portion::least(Arrangement::of(&assignment.directory, &self.key)),
            false => self.ration.portion(&assignment, &self.key),
        };
        let handoff = &*self.shared.handoff;
        handoff.set_ration(self.ration.parts());
        let is_cover = assignment.is_trial || handoff.is_stale(&self.directories, now.unix_ms);
        let offer = assignment.offer(portion, (!is_cover).then_some(handoff), rng);
        let is_slow = Flaw::SlowWhenBusy.is_planted() && self.shared.handoff.is_taken(task.shard());
        let due_ms = since_ms + (Assignment::MAKING.as_millis() as u64 * (1 + u64::from(is_slow)));
        self.made.push_back(Made {
            assignment,
            offer,
            due_ms,
        });
    }

    fn release(
        &mut self,
        Made {
            assignment, offer, ..
        }: Made,
        transport: &impl Transport,
        now: Now,
    ) {
        let (task, directory, relay) = (assignment.task, &assignment.directory, assignment.inviter);
        let (shard, round) = (task.shard(), task.round());
        if let Some(turn) = Turn::of((relay, &offer), (directory, shard), &self.key) {
            if let Some(recall) = self.recalls.of(shard) {
                let named = self.directories.version(recall.named);
                recall.handle_offer(
                    round,
                    [Some(turn.hash), named.and_then(|it| turn.hash_under(it))],
                );
            }
            match assignment.is_trial {
                true => self.invites.handle_trial((shard, round), turn),
                false => self.invites.handle_turn((shard, round), turn),
            }
        }
        let frame = ToRelay::Offer {
            shard,
            round,
            offer,
        };
        if assignment.is_trial {
            return self.outputs.push_back(Output::Offer(relay, frame));
        }
        let bytes = serialized_size(&frame).expect("offers have sized parts");
        // Queues are measured in offers, and one for a very thin link may be empty.
        let settings = &directory.settings;
        let least = settings.buckets_of(shard).len() * usize::from(settings.column_bytes);
        // A slow relay is late to acknowledge her other frames too.
        let link = transport.state(relay);
        if link.queued_bytes <= QUEUED_OFFERS * link.stretch.factor() as usize * bytes.max(least) {
            (self.ration.limit).handle_offer((relay, link), bytes, settings, now.steady_ms);
            self.outputs.push_back(Output::Offer(relay, frame));
        }
        if let Some(follower) = self.followers.of(shard) {
            follower.handle_offer(round);
        }
        (self.outputs).push_back(Output::Notice(Notice::Offered(task)));
        let traffic = &mut self.traffic;
        traffic.lanes_in_use = self.ration.columns();
        traffic.note_offer_size((shard, assignment.lanes), bytes);
        traffic.note_shard_offer((shard, round), relay, now.unix_ms);
        let outage = traffic.note_offer(now.unix_ms);
        (self.outputs).extend(outage.map(|it| Output::Notice(Notice::Outage(it))));
    }

    fn tick(&mut self, transport: &impl Transport, now: Now, rng: &mut impl CryptoRng) {
        let directory = self.directories.at_time(now.unix_ms);
        let is_linked = |relay| transport.is_linked(relay);
        let stretch = |relay| transport.state(relay).stretch;
        let requests = (self.followers).poll(directory, (is_linked, stretch), now.steady_ms, rng);
        // A replica answers one request at a time, and the recalls begin with the one before.
        let choice = usize::from(self.key.0[0]) + 1;
        let shown = (self.testimony).poll(directory, (is_linked, choice), now.steady_ms);
        let losses = self.testimony.take_losses().into_iter();
        (self.outputs).extend(losses.map(|it| Output::Notice(Notice::Loss(it))));
        (self.claimant).add(self.shared.claims.swap(0, Ordering::Relaxed));
        let shares = (self.claimant).poll_shares(&self.directories, now.unix_ms, rng);
        let shares = shares.into_iter().flatten();
        let shares = shares.map(|(relay, share)| (relay, ToRelay::Budget(share.into())));
        let frames = requests.into_iter().chain(shown).chain(shares);
        (self.outputs).extend(frames.map(|(relay, frame)| Output::Frame(relay, frame)));
        let traffic = &mut self.traffic;
        traffic.note_links(transport.counts(), now.unix_ms);
        traffic.detours = transport.detours();
        traffic.note_silence(now.steady_ms.saturating_sub(self.timed_ms));
        traffic.follow(directory);
        if let Some(mut shared) = self.shared.traffic.try_lock() {
            shared.clone_from(traffic);
        }
    }

    /// Only for what no version may change.
    fn settings(&self) -> &Settings {
        &self.directories.latest().settings
    }
}
