//! The half of an agent that knows what is real: a queue for each of her channels, by shard.

use std::collections::BTreeSet;
use std::sync::Arc;

use ed25519_dalek::SigningKey;
use lantern_notification::{
    AlertId, CohortKey, Era, Layout, Mark, Priority, Spacing, Turn, Writer,
};
use lantern_protocol::{Directories, PublicKey, Round, Shard, SignedDirectory};
use rand::{CryptoRng, RngExt};

use crate::backlog::{KeyDelivery, Notification, Recipients, Source};
use crate::homes::Homes;
use crate::portion::channel_share;
use crate::queue::{Load, Queue};
use crate::shard::{Exposure, ShardQueues, Terms};
use crate::traffic::outage_ms;
use crate::{Arrangement, Channel, Handoff, Now, Outcome, Pace, Published};

/// Nothing here needs to survive a restart: make another, and enqueue what is unsaved.
pub struct Sender {
    key: PublicKey,
    terms: Terms,
    spacing: Spacing,
    shards: Vec<ShardQueues>,
    homes: Homes,
    /// The wall clock's last reading.
    read_ms: Option<u64>,
}

/// One channel's sealing, which may run on any thread.
pub struct Refill<'a> {
    channel: Channel,
    queue: &'a mut Queue,
    turn: Turn,
}

/// When an alert will go, if rounds run and nothing is queued ahead of it meanwhile.
#[derive(Clone, Copy, Debug)]
pub struct Forecast {
    /// About when the last of it will be offered.
    pub offered_ms: u64,
    /// That of the channel which takes longest.
    pub load: Load,
}

impl Refill<'_> {
    pub fn channel(&self) -> Channel {
        self.channel
    }

    /// Those whom [`Self::run`] will look up first.
    pub fn upcoming(&self) -> impl Iterator<Item = &Notification> {
        self.queue.upcoming(self.turn)
    }

    /// Returns all whom the channel's columns could now show an alert to. None of the new columns is
    /// offered before [`Sender::refill`] returns.
    pub fn run<S: Source>(
        self,
        source: &S,
        rng: &mut impl CryptoRng,
    ) -> Result<Vec<Exposure>, S::Error> {
        self.queue.refill(source, self.turn, rng)?;
        let tokens = self.queue.writer.could_show(false);
        Ok(tokens.map(|it| (self.channel, it.into())).collect())
    }
}

impl Sender {
    /// Writes for `directory`, which is one of `directories`. Takes any earlier sender's columns out of the handoff.
    pub fn new(
        (directory, directories): (&SignedDirectory, &Directories),
        device: &Arc<SigningKey>,
        handoff: Arc<Handoff>,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let (settings, key) = (
            &directory.settings,
            PublicKey(device.verifying_key().to_bytes()),
        );
        let (pace, layout) = (Pace::of(directory, &key), Layout::of(settings));
        let shards = settings.all_shards().map(|shard| {
            drop(handoff.leave(shard, None));
            let era = Era::of(directories, directory.version, shard);
            let queue = || {
                Queue::new(
                    Writer::new(device.clone(), layout).in_era(era),
                    layout.payload_bytes(),
                )
            };
            let channels = pace.arrangement.in_buckets(settings.buckets_of(shard));
            ShardQueues::new(shard, era, channels.map(|it| (it, queue())).collect())
        });
        let mut sender = Self {
            key,
            shards: shards.collect(),
            terms: Terms {
                directory: directory.clone(),
                pace,
                handoff,
                generation: rng.random(),
            },
            spacing: Spacing::NONE,
            homes: Default::default(),
            read_ms: None,
        };
        sender.follow_pace();
        sender
    }

    /// Moves to another version of the directory. `false` if its columns, keys or channels differ, and a
    /// new sender is needed.
    pub fn adopt(&mut self, (directory, directories): (&SignedDirectory, &Directories)) -> bool {
        if !(self.shards.iter()).all(|it| self.writes_for((directory, directories), it)) {
            return false;
        }
        self.terms.directory = directory.clone();
        self.follow_pace();
        for shard in &mut self.shards {
            let busy = shard
                .queues
                .iter()
                .enumerate()
                .filter(|it| !it.1.1.is_empty());
            shard.needs.extend(busy.map(|it| (Priority::Bulk, it.0)));
        }
        true
    }

    pub fn directory(&self) -> &SignedDirectory {
        &self.terms.directory
    }

    /// By the directory, and by what her link carries.
    pub fn pace(&self) -> Pace {
        self.terms.pace
    }

    pub fn arrangement(&self) -> Arrangement {
        self.terms.pace.arrangement
    }

    /// The most that all her channels in a bucket have in one page.
    pub fn columns(&self) -> usize {
        self.terms.pace.lanes * usize::from(self.arrangement().channels())
    }

    /// What her alerts are written for.
    pub fn spacing(&self) -> Spacing {
        self.spacing
    }

    /// The alert must not be in the channel already. Cohorts' members' own records go after all that shows an alert.
    ///
    /// So in a backlog small cohorts are not used. They would gain little, and double the backlog with copies
    /// that save nobody.
    pub fn enqueue(
        &mut self,
        (alert, priority): (AlertId, Priority),
        channel: Channel,
        texts: impl IntoIterator<Item = Recipients>,
    ) {
        let (texts, lanes) = (Vec::from_iter(texts), self.terms.pace.lanes);
        (self.queue_for(channel, priority)).push_alert((alert, priority), texts, lanes);
        let mut homes = std::mem::take(&mut self.homes);
        homes.add((alert, channel), |&(id, at)| self.queue(at).holds(id));
        self.homes = homes;
    }

    /// It goes only in room that no alert wants.
    pub fn enqueue_key(&mut self, channel: Channel, delivery: KeyDelivery) {
        self.queue_for(channel, Priority::Bulk).push_key(delivery);
    }

    /// It goes ahead of all else, so that its time shows nothing of what the channel holds. The
    /// notification comes back as saved, like an alert's.
    pub fn enqueue_mark(&mut self, channel: Channel, (mark, token): (Mark, Notification)) {
        (self.queue_for(channel, Priority::Express)).push_mark(mark, token);
    }

    /// No later offer has the alert.
    pub fn cancel(&mut self, alert: AlertId, now_ms: u64) {
        let channels = (self.homes.of(alert)).filter(|it| self.queue(*it).holds(alert));
        self.change(Vec::from_iter(channels), now_ms, |it| it.cancel(alert));
    }

    /// Cancels the alert in these channels so that it can be enqueued afresh. What has been offered
    /// saves it for nobody.
    pub fn abandon(&mut self, alert: AlertId, channels: &BTreeSet<Channel>, now_ms: u64) {
        self.change(channels.iter().copied(), now_ms, |it| {
            it.writer.abandon(alert);
            it.cancel(alert);
        });
    }

    /// The same for some people's own records only. The alert goes on for the rest, and keeps its place.
    /// If one of its [cohorts](Self::cohorts) has such a person, abandon it instead.
    pub fn withdraw(
        &mut self,
        alert: AlertId,
        channels: &BTreeSet<Channel>,
        is_gone: impl Fn(u32) -> bool,
        now_ms: u64,
    ) {
        let channels = channels.iter().copied();
        self.change(channels, now_ms, |it| it.withdraw(alert, &is_gone));
    }

    /// The keys of the cohorts in the channel whose records of the alert are not saved yet.
    pub fn cohorts(&self, alert: AlertId, channel: Channel) -> impl Iterator<Item = &CohortKey> {
        self.queue(channel).cohorts(alert)
    }

    /// Empties the handoff, so that [`Self::unanswered`] is final. Make a new sender after this.
    pub fn close(&mut self, now_ms: u64) {
        self.terms.pace.lanes = 0;
        (self.shards.iter_mut()).for_each(|it| it.plan_all(&self.terms, now_ms));
    }

    /// Whether [`Self::refill`] has work of this priority, or of a more pressing one.
    pub fn has_work(&self, priority: Priority) -> bool {
        (self.shards.iter()).any(|it| it.needs.first().is_some_and(|need| need.0 <= priority))
    }

    /// Has `seal` refill up to `most` channels: those with express work if there are any, and otherwise
    /// those whose offer is soonest. It is told which.
    pub fn refill<E>(
        &mut self,
        most: usize,
        now_ms: u64,
        seal: impl FnOnce(Vec<Refill>, Priority) -> Result<(), E>,
    ) -> Result<(), E> {
        let priority = match self.has_work(Priority::Express) {
            true => Priority::Express,
            false => Priority::Bulk,
        };
        let mut needy = Vec::from_iter(self.shards.iter_mut().filter(|it| !it.needs.is_empty()));
        needy.sort_by_cached_key(|it| self.terms.next_offer_ms(it.shard, now_ms));
        let (mut refills, mut chosen) = (Vec::new(), Vec::new());
        for shard in needy {
            let due = shard.needs.iter().take_while(|it| it.0 <= priority);
            let due = BTreeSet::from_iter(due.map(|it| it.1).take(most - refills.len()));
            let (mut queues, mut passed) = (shard.queues.iter_mut(), 0);
            for nth in due {
                let next = queues.nth(nth - std::mem::replace(&mut passed, nth + 1));
                let (channel, queue) = next.expect("each need is a queue's");
                let (channel, turn) = (*channel, self.terms.turn(shard.shard, now_ms));
                refills.push(Refill {
                    channel,
                    queue,
                    turn,
                });
                chosen.push(channel);
            }
        }
        let outcome = seal(refills, priority);
        self.change(chosen, now_ms, |_| {});
        outcome
    }

    /// Call it at least ten times a round.
    pub fn handle_time(&mut self, now: Now) {
        let now_ms = self.read(now);
        if self.terms.pace.share != self.present_pace().share {
            self.follow_pace();
        }
        (self.shards.iter_mut()).for_each(|it| it.handle_time(&self.terms, now_ms));
    }

    /// The other half has made an offer to the shard.
    pub fn handle_offer(&mut self, shard: Shard, round: Round, now: Now) {
        let now_ms = self.read(now);
        self.shards[usize::from(shard.0)].handle_offer(round, &self.terms, now_ms);
    }

    /// Returns the notifications that are now saved.
    pub fn handle_receipt(
        &mut self,
        outcome: &Outcome,
        directories: &Directories,
        now_ms: u64,
    ) -> Vec<Notification> {
        let (nth, nothing) = (usize::from(outcome.shard.0), Published::NOTHING);
        // Phones take the device key, the format, the era and their channels from the version that a page
        // names, so under any other a column is published and never read.
        let named = directories.named(outcome.directory, outcome.round).ok();
        let is_read = named.is_some_and(|it| {
            self.writes_for((it, directories), &self.shards[nth])
                && it.organizer_with_key(&self.key).is_some()
        });
        let published = if is_read {
            &outcome.published
        } else {
            &nothing
        };
        self.shards[nth].handle_receipt((outcome, published), &self.terms, now_ms)
    }

    /// Those who, since the last call, may have been shown an alert that is not saved for them, or may
    /// be by a column that no receipt will account for.
    pub fn take_unsure(&mut self) -> Vec<Exposure> {
        (self.shards.iter_mut())
            .flat_map(|it| std::mem::take(&mut it.unsure))
            .collect()
    }

    /// How many columns with a part of an alert have been saved since the last call.
    pub fn take_alert_columns(&mut self) -> u64 {
        (self.shards.iter_mut())
            .map(|it| std::mem::take(&mut it.alert_columns))
            .sum()
    }

    /// Those whom offers that have no receipt yet could show an alert to.
    pub fn unanswered(&self) -> Vec<Exposure> {
        let each = self
            .queues()
            .map(|(at, it)| it.writer.could_show(true).map(|it| (*at, it.into())));
        each.flatten().collect()
    }

    /// Those in the channel whose text has yet to be made.
    pub fn unread(&self, alert: AlertId, channel: Channel) -> impl Iterator<Item = Notification> {
        self.queue(channel).unread(alert)
    }

    /// `None` once nothing of the alert is left.
    pub fn forecast(&self, alert: AlertId, now_ms: u64) -> Option<Forecast> {
        let each = self.homes.of(alert).filter_map(|channel| {
            let load = self.queue(channel).load(alert)?;
            let shard = self.shards[self.place(channel).0].shard;
            let offered_ms = self.terms.next_offer_ms(shard, now_ms)
                + self.terms.pace.after_next_page_ms(load.own + load.ahead);
            Some(Forecast { offered_ms, load })
        });
        each.max_by_key(|it| it.offered_ms)
    }

    /// That of a new alert with these texts, if another were `gone`.
    pub fn load_of_new(
        &self,
        channel: Channel,
        alert: (Priority, &[Recipients]),
        gone: AlertId,
    ) -> Load {
        (self.queue(channel)).load_of_new(alert, self.terms.pace.lanes, gone)
    }

    /// The alerts that the relays are holding up.
    ///
    /// A leader can lose just the pages that hold its operator's alert, and so keep that as a probe of
    /// the organizer's lanes. No stall would show.
    pub fn overdue(&self, now_ms: u64) -> BTreeSet<AlertId> {
        let directory = self.directory();
        let since = directory
            .settings
            .round_at(now_ms.saturating_sub(outage_ms(directory)));
        self.queues().flat_map(|it| it.1.overdue(since)).collect()
    }

    /// How many columns of keys the relays keep losing. One would do as a probe as well as an alert.
    pub fn held_keys(&self) -> usize {
        self.queues().map(|it| it.1.held_keys()).sum()
    }

    /// A device that has left the directory keeps its channels, for the receipts that are still to come.
    fn present_pace(&self) -> Pace {
        let mut pace = Pace::of(self.directory(), &self.key);
        pace.arrangement = self.arrangement();
        if pace.arrangement != Arrangement::Whole {
            pace.share = channel_share(pace.arrangement, self.terms.handoff.ration());
        }
        pace
    }

    fn follow_pace(&mut self) {
        self.terms.pace = self.present_pace();
        self.spacing = Spacing::of(self.terms.pace.share);
        if self.terms.pace.arrangement != Arrangement::Whole {
            self.spacing = self.spacing.without_lead_ins();
        }
        let queues = self.shards.iter_mut().flat_map(|it| &mut it.queues);
        queues.for_each(|it| it.1.writer.set_spacing(self.spacing));
    }

    fn read(&mut self, now: Now) -> u64 {
        let last_ms = self.read_ms.replace(now.unix_ms);
        // She may have been resumed from a snapshot, and then has offered these bytes in another life.
        let has_jumped = |&last_ms: &u64| self.terms.handoff.is_jump(last_ms, now.unix_ms);
        if let Some(jump_ms) = last_ms.filter(has_jumped).map(|it| now.unix_ms - it) {
            for shard in &mut self.shards {
                shard.collect_taken(&self.terms, now.unix_ms);
                (shard.queues.iter_mut()).for_each(|it| it.1.writer.handle_jump(jump_ms));
                shard.plan_all(&self.terms, now.unix_ms);
            }
        }
        self.terms.handoff.set_sender_read(now.unix_ms);
        now.unix_ms
    }

    fn writes_for(
        &self,
        (directory, directories): (&SignedDirectory, &Directories),
        shard: &ShardQueues,
    ) -> bool {
        let (own, its) = (&self.directory().settings, &directory.settings);
        (own.column_bytes, own.record_format) == (its.column_bytes, its.record_format)
            && shard.era == Era::of(directories, directory.version, shard.shard)
            && (directory.organizer_with_key(&self.key).is_none()
                || self.arrangement() == Arrangement::of(directory, &self.key))
    }

    /// Also brings the handoff up to date. Each shard's channels should come together.
    fn change(
        &mut self,
        channels: impl IntoIterator<Item = Channel>,
        now_ms: u64,
        change: impl Fn(&mut Queue),
    ) {
        let places = Vec::from_iter(channels.into_iter().map(|it| self.place(it)));
        for run in places.chunk_by(|a, b| a.0 == b.0) {
            let shard = &mut self.shards[run[0].0];
            run.iter().for_each(|it| change(&mut shard.queues[it.1].1));
            shard.plan(run.iter().map(|it| it.1), &self.terms, now_ms);
        }
    }

    fn queues(&self) -> impl Iterator<Item = &(Channel, Queue)> {
        self.shards.iter().flat_map(|it| &it.queues)
    }

    fn queue(&self, channel: Channel) -> &Queue {
        let (shard, nth) = self.place(channel);
        &self.shards[shard].queues[nth].1
    }

    /// For new work of this priority.
    fn queue_for(&mut self, channel: Channel, priority: Priority) -> &mut Queue {
        let (shard, nth) = self.place(channel);
        self.shards[shard].needs.insert((priority, nth));
        &mut self.shards[shard].queues[nth].1
    }

    /// The number of the channel's shard, and of its queue there.
    fn place(&self, channel: Channel) -> (usize, usize) {
        let shard = self.directory().settings.shard_of(channel.bucket);
        let shard = usize::from(shard.expect("each channel is in a bucket").0);
        let [index, first] =
            [channel, self.shards[shard].queues[0].0].map(|it| self.arrangement().index(it));
        (shard, index - first)
    }
}
