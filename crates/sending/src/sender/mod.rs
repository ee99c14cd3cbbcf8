//! All of an organizer's tables, one for each channel, and the plans that they leave in the handoff.

mod forecast;
mod homes;
mod plans;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use ed25519_dalek::SigningKey;
use lantern_notification::{AlertId, Era, Layout, Mark, Packer, Priority, Spacing};
use lantern_protocol::{Directories, PublicKey, Round, Shard, Share, SignedDirectory};
use rand::{CryptoRng, RngExt};

use crate::handoff::{Handoff, Plan};
use crate::portion::channel_share;
use crate::queue::{Backlog, KeyDelivery, Notification, Queue, Recipients};
use crate::table::{Page, Table};
use crate::{Arrangement, CLOCK_TOLERANCE_MS, Channel, Now, Outcome, Pace, Published};
pub use forecast::Forecast;
use homes::Homes;
pub use plans::Refill;

/// Receipts that trail offers by more pages than this were held up by a stall, which is no guide to the next.
const MOST_LAG_PAGES: u64 = 2;

/// Nothing here needs to survive a restart: make another, and enqueue what is unsaved.
pub struct Sender {
    directory: SignedDirectory,
    key: PublicKey,
    /// It never changes.
    arrangement: Arrangement,
    /// The most columns that a channel has in one page, and its turns.
    lanes: usize,
    share: Share,
    spacing: Spacing,
    generation: u64,
    handoff: Arc<Handoff>,
    /// For each channel.
    tables: Vec<Table>,
    shards: Vec<ShardState>,
    homes: Homes,
    unsure: Vec<Exposure>,
    /// The wall clock's last reading.
    read_ms: Option<u64>,
}

struct ShardState {
    era: Era,
    /// The tables that need signing, the most pressing first.
    needs: BTreeSet<(Priority, Channel)>,
    /// When it next has a column whose receipt is overdue.
    overdue_ms: Option<u64>,
    /// If it has unsaved work, the round that its plan was made for.
    planned: Option<Round>,
    /// The last plan that was made.
    plan: Option<Arc<Plan>>,
    /// The round of the last offer.
    offer: Option<Round>,
    /// How far her offers had gone past the last receipt's round when that came.
    lag_rounds: u64,
}

/// Someone who may see an alert that is not saved for her. The channel says where a
/// [cohort](Notification::cohort_of) is.
pub type Exposure = (Channel, Notification);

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
        let arrangement = Arrangement::of(directory, &key);
        let (mut shards, mut tables) = (Vec::new(), Vec::new());
        for shard in settings.all_shards() {
            drop(handoff.leave(shard, None));
            let era = Era::of(directories, directory.version, shard);
            tables.extend(arrangement.in_buckets(settings.buckets_of(shard)).map(|_| {
                let packer = Packer::new(device.clone(), Layout::of(settings)).in_era(era);
                Table::new(Queue::new(packer))
            }));
            shards.push(ShardState {
                era,
                needs: BTreeSet::new(),
                overdue_ms: None,
                planned: None,
                plan: None,
                offer: None,
                lag_rounds: 0,
            });
        }
        let mut sender = Self {
            directory: directory.clone(),
            key,
            arrangement,
            lanes: 0,
            share: Share::whole(1),
            spacing: Spacing::NONE,
            generation: rng.random(),
            handoff,
            tables,
            shards,
            homes: Homes::default(),
            unsure: Vec::new(),
            read_ms: None,
        };
        sender.adopt((directory, directories));
        sender
    }

    /// Moves to another version of the directory. `false` if its columns, keys or channels differ, and a
    /// new sender is needed.
    pub fn adopt(&mut self, (directory, directories): (&SignedDirectory, &Directories)) -> bool {
        let mut shards = directory.settings.all_shards();
        if !shards.all(|shard| self.writes_for((directory, directories), shard)) {
            return false;
        }
        self.directory = directory.clone();
        self.lanes = Pace::of(directory, &self.key).lanes;
        self.follow_share();
        for shard in directory.settings.all_shards() {
            let channels = self
                .channels_of(shard)
                .zip(&self.tables[self.tables_of(shard)]);
            let busy = channels.filter(|it| !it.1.queue.is_empty());
            (self.shards[usize::from(shard.0)].needs).extend(busy.map(|it| (Priority::Bulk, it.0)));
        }
        true
    }

    /// A channel's turns, by the directory and by what her link carries.
    fn present_share(&self) -> Share {
        match self.arrangement {
            Arrangement::Whole => self.directory.share(&self.key),
            light => channel_share(light, self.handoff.ration()),
        }
    }

    fn follow_share(&mut self) {
        self.share = self.present_share();
        self.spacing = match self.arrangement {
            Arrangement::Whole => Spacing::of(self.share),
            Arrangement::Light { .. } => Spacing::for_light_reads(self.share),
        };
        (self.tables.iter_mut()).for_each(|it| it.queue.packer.set_spacing(self.spacing));
    }

    pub fn directory(&self) -> &SignedDirectory {
        &self.directory
    }

    pub fn arrangement(&self) -> Arrangement {
        self.arrangement
    }

    /// The most columns that one channel has in a page. It is 0 while she has no place in any.
    pub fn lanes(&self) -> usize {
        self.lanes
    }

    /// The same for all her channels in a bucket.
    pub fn columns(&self) -> usize {
        self.lanes * usize::from(self.arrangement.channels())
    }

    /// What her alerts are packed for.
    pub fn spacing(&self) -> Spacing {
        self.spacing
    }

    /// Those whom offers that have no receipt yet could show an alert to.
    pub fn unanswered(&self) -> Vec<Exposure> {
        let channels = (self.directory.settings.all_shards()).flat_map(|it| self.channels_of(it));
        let tables = channels.zip(&self.tables);
        Vec::from_iter(tables.flat_map(|(at, it)| it.could_show(true).map(move |it| (at, it))))
    }

    /// Empties the handoff, so that [`Self::unanswered`] is final. Make a new sender after this.
    pub fn close(&mut self, now_ms: u64) {
        self.lanes = 0;
        self.plan_all(now_ms);
    }

    /// Cohorts' records go first, and their members' own after all that shows an alert.
    pub fn enqueue(
        &mut self,
        (alert, priority): (AlertId, Priority),
        channel: Channel,
        texts: impl IntoIterator<Item = Recipients>,
    ) {
        let texts = texts.into_iter().map(|it| (it, None)).collect();
        let backlog = Backlog::Alert { priority, texts };
        (self.queue_for(channel, priority)).push(Some(alert), backlog);
        let holds = |&(id, at): &_| self.tables[self.arrangement.index(at)].queue.holds(id);
        self.homes.add((alert, channel), holds);
    }

    /// It goes only in room that no alert wants.
    pub fn enqueue_key(&mut self, channel: Channel, delivery: KeyDelivery) {
        let backlog = Backlog::Key(Some(delivery.into()));
        (self.queue_for(channel, Priority::Bulk)).push(None, backlog);
    }

    /// It goes ahead of all else, so that its time shows nothing of what the channel holds.
    pub fn enqueue_mark(&mut self, channel: Channel, mark: (Mark, Notification)) {
        (self.queue_for(channel, Priority::Express)).push(None, Backlog::Mark(Some(mark)));
    }

    fn queue_for(&mut self, channel: Channel, priority: Priority) -> &mut Queue {
        let shard = usize::from(self.shard_of(channel).0);
        self.shards[shard].needs.insert((priority, channel));
        &mut self.table_mut(channel).queue
    }

    /// No later offer has the alert.
    pub fn cancel(&mut self, alert: AlertId, now_ms: u64) {
        let channels = (self.homes.of(alert)).filter(|it| self.table(*it).queue.holds(alert));
        self.cancel_in(alert, &channels.collect(), now_ms);
    }

    fn cancel_in(&mut self, alert: AlertId, channels: &BTreeSet<Channel>, now_ms: u64) {
        (channels.iter()).for_each(|it| self.table_mut(*it).cancel(alert));
        self.plan_channels(channels.iter().copied(), now_ms);
    }

    /// Cancels the alert in these channels so that it can be enqueued afresh. What has been offered
    /// saves it for nobody.
    pub fn abandon(&mut self, alert: AlertId, channels: &BTreeSet<Channel>, now_ms: u64) {
        (channels.iter()).for_each(|it| self.table_mut(*it).queue.packer.abandon(alert));
        self.cancel_in(alert, channels, now_ms);
    }

    /// Those in the channel whose text has yet to be made.
    pub fn unread(&self, alert: AlertId, channel: Channel) -> impl Iterator<Item = Notification> {
        self.table(channel).queue.unread(alert)
    }

    /// Call it at least ten times a round.
    pub fn handle_time(&mut self, now: Now) {
        let now_ms = self.read(now);
        if self.share != self.present_share() {
            self.follow_share();
        }
        for shard in self.directory.settings.all_shards() {
            let state = &self.shards[usize::from(shard.0)];
            if state.overdue_ms.is_some_and(|due_ms| due_ms <= now_ms)
                || (state.planned)
                    .is_some_and(|it| it != self.directory.next_page_round(shard, now_ms))
            {
                self.plan(shard, now_ms);
            }
        }
    }

    /// The other half has made an offer to the shard.
    pub fn handle_offer(&mut self, shard: Shard, round: Round, now: Now) {
        let now_ms = self.read(now);
        let state = &mut self.shards[usize::from(shard.0)];
        state.offer = Some(round);
        if state.planned.is_some() || self.handoff.is_taken(shard) {
            self.plan(shard, now_ms);
        }
    }

    /// Returns the notifications that are now saved.
    pub fn handle_receipt(
        &mut self,
        outcome: &Outcome,
        directories: &Directories,
        now_ms: u64,
    ) -> Vec<Notification> {
        let (shard, round) = (outcome.shard, outcome.round);
        if self.handoff.is_taken(shard) {
            self.plan(shard, now_ms);
        }
        self.note_lag(outcome);
        // Phones take the device key, the format, the era and their channels from the version that a page
        // names, so under any other a column is published and never read.
        let named = directories.named(outcome.directory, round).ok();
        let is_read = named.is_some_and(|it| {
            self.writes_for((it, directories), shard) && it.organizer_with_key(&self.key).is_some()
        });
        let settings = &self.directory.settings;
        let start_ms = settings.round_start_ms(round);
        // Neither an old receipt nor a slow clock can by itself make an offer seem to be from the future.
        let last = settings.round_at(start_ms.max(now_ms) + 2 * CLOCK_TOLERANCE_MS);
        let (mut saved, tables, unread) = (Vec::new(), self.tables_of(shard), Published::NOTHING);
        let channels = self.channels_of(shard).zip(&mut self.tables[tables]);
        for (nth, (channel, table)) in channels.enumerate() {
            let first = saved.len();
            let page = Page {
                number: outcome.number,
                round,
                start_ms,
                published: if is_read { &outcome.published } else { &unread },
                bucket: nth / usize::from(self.arrangement.channels()),
            };
            table.handle_receipt(&page, &mut saved);
            table.discard_offers_after(last.next());
            let cohorts = saved[first..].iter().filter(|it| it.cohort_of().is_some());
            self.unsure.extend(cohorts.map(|it| (channel, *it)));
        }
        self.plan(shard, now_ms);
        saved
    }

    fn note_lag(&mut self, outcome: &Outcome) {
        let state = &mut self.shards[usize::from(outcome.shard.0)];
        let lag = (state.offer).map_or(0, |last| last.0.saturating_sub(outcome.round.0));
        let is_usual = lag <= MOST_LAG_PAGES * self.directory.settings.page_rounds();
        state.lag_rounds = if is_usual { lag } else { 0 };
    }

    /// Those who, since the last call, may have been shown an alert that is not saved for them, or may
    /// be by a column that no receipt will account for.
    pub fn take_unsure(&mut self) -> Vec<Exposure> {
        std::mem::take(&mut self.unsure)
    }

    fn read(&mut self, now: Now) -> u64 {
        let last_ms = self.read_ms.replace(now.unix_ms);
        // She may have been resumed from a snapshot, and then has offered these bytes in another life.
        let has_jumped = |last_ms: u64| {
            now.unix_ms > last_ms + CLOCK_TOLERANCE_MS
                && !self.handoff.has_seen(last_ms, now.unix_ms)
        };
        if last_ms.is_some_and(has_jumped) {
            self.tables.iter_mut().for_each(Table::discard_ready);
            self.plan_all(now.unix_ms);
        }
        now.unix_ms
    }

    /// A device that has left the directory keeps its tables for the receipts that are still to come.
    fn writes_for(
        &self,
        (directory, directories): (&SignedDirectory, &Directories),
        shard: Shard,
    ) -> bool {
        let (own, its) = (&self.directory.settings, &directory.settings);
        (own.column_bytes, own.record_format) == (its.column_bytes, its.record_format)
            && self.shards[usize::from(shard.0)].era
                == Era::of(directories, directory.version, shard)
            && (directory.organizer_with_key(&self.key).is_none()
                || self.arrangement == Arrangement::of(directory, &self.key))
    }

    fn table(&self, channel: Channel) -> &Table {
        &self.tables[self.arrangement.index(channel)]
    }

    fn table_mut(&mut self, channel: Channel) -> &mut Table {
        &mut self.tables[self.arrangement.index(channel)]
    }

    fn channels_of(&self, shard: Shard) -> impl Iterator<Item = Channel> + use<> {
        (self.arrangement).in_buckets(self.directory.settings.buckets_of(shard))
    }

    /// Where the tables of those channels are.
    fn tables_of(&self, shard: Shard) -> Range<usize> {
        let buckets = self.directory.settings.buckets_of(shard).len();
        let first = (self.channels_of(shard).next()).map_or(0, |it| self.arrangement.index(it));
        first..first + buckets * usize::from(self.arrangement.channels())
    }

    fn shard_of(&self, channel: Channel) -> Shard {
        (self.directory.settings.shard_of(channel.bucket)).expect("each channel is in a bucket")
    }
}
