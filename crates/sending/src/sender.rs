//! All of an organizer's tables, and the plans that they leave in the handoff.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ed25519_dalek::SigningKey;
use lantern_notification::{AlertId, Packer, Priority};
use lantern_protocol::{Bucket, Directories, PublicKey, Receipt, Shard, SignedDirectory};
use rand::{CryptoRng, RngExt};

use crate::handoff::{Handoff, Plan, Taken};
use crate::queue::{Covered, KeyDelivery, Notification, Queue, Rank, Source};
use crate::table::{Coming, Published, Table};

/// How much of a round a receipt may take. The rest is for making a copy before the next offer.
const OVERDUE_TENTHS: u64 = 7;

/// Nothing here needs to survive a restart: make another, and enqueue what is unsaved.
pub struct Sender {
    directory: SignedDirectory,
    key: PublicKey,
    lanes: usize,
    generation: u64,
    handoff: Arc<Handoff>,
    /// For each bucket.
    tables: Vec<Table>,
    /// The tables that need signing, each with its most pressing need.
    needs: BTreeMap<Bucket, Priority>,
    /// When each shard next has a column whose receipt is overdue.
    overdue_ms: Vec<Option<u64>>,
    unsure: Vec<Glimpse>,
}

/// Someone who may see an alert that is not saved for her. The bucket says where a
/// [cohort](Notification::COHORT) is.
pub type Glimpse = (Bucket, Notification);

/// One table's signing, which may run on any thread.
pub struct Refill<'a> {
    bucket: Bucket,
    table: &'a mut Table,
    coming: Coming,
}

impl Refill<'_> {
    /// Returns all whom the table's columns could now show an alert to. None of the new columns is
    /// offered before [`Sender::refill`] returns.
    pub fn run<S: Source>(
        self,
        source: &S,
        rng: &mut impl CryptoRng,
    ) -> Result<Vec<Glimpse>, S::Error> {
        self.table.refill(source, self.coming, rng)?;
        Ok(Vec::from_iter(
            self.table.could_show(false).map(|it| (self.bucket, it)),
        ))
    }
}

impl Sender {
    /// Takes any earlier sender's columns out of the handoff.
    pub fn new(
        directory: SignedDirectory,
        device: &Arc<SigningKey>,
        handoff: Arc<Handoff>,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let settings = &directory.settings;
        settings
            .all_shards()
            .for_each(|shard| drop(handoff.leave(shard, None)));
        let packer = || Packer::new(device.clone(), settings.column_bytes.into());
        let tables = (0..settings.buckets).map(|_| Table::new(Queue::new(packer())));
        let mut sender = Self {
            key: PublicKey(device.verifying_key().to_bytes()),
            lanes: 0,
            generation: rng.random(),
            handoff,
            tables: tables.collect(),
            needs: BTreeMap::new(),
            overdue_ms: vec![None; settings.shards.into()],
            unsure: Vec::new(),
            directory: directory.clone(),
        };
        sender.adopt(&directory);
        sender
    }

    /// Moves to another version of the directory. `false` if its columns differ, and a new sender is needed.
    pub fn adopt(&mut self, directory: &SignedDirectory) -> bool {
        if !self.writes_for(directory) {
            return false;
        }
        self.directory = directory.clone();
        let entry = directory.organizer_with_key(&self.key);
        self.lanes = entry.map_or(0, |entry| entry.lanes.into());
        for (bucket, table) in (0..).map(Bucket).zip(&self.tables) {
            if table.queue.has_work(Rank::Key) {
                self.needs.entry(bucket).or_insert(Priority::Bulk);
            }
        }
        true
    }

    pub fn directory(&self) -> &SignedDirectory {
        &self.directory
    }

    pub fn lanes(&self) -> usize {
        self.lanes
    }

    /// Whether [`Self::refill`] has work of this priority, or of a more pressing one.
    pub fn has_work(&self, priority: Priority) -> bool {
        self.needs.values().any(|need| *need <= priority)
    }

    /// Those whom offers that have no receipt yet could show an alert to.
    pub fn unanswered(&self) -> Vec<Glimpse> {
        let tables = (0..).map(Bucket).zip(&self.tables);
        Vec::from_iter(
            tables.flat_map(|(bucket, it)| it.could_show(true).map(move |it| (bucket, it))),
        )
    }

    /// Empties the handoff, so that [`Self::unanswered`] is final. Make a new sender after this.
    pub fn close(&mut self, now_ms: u64) {
        self.lanes = 0;
        for shard in self.directory.settings.all_shards() {
            self.plan(shard, now_ms);
        }
    }

    pub fn enqueue(&mut self, bucket: Bucket, priority: Priority, notification: Notification) {
        self.queue_for(bucket, priority)
            .push(priority, notification);
    }

    /// Queues the cohorts' records, and after all that shows an alert, their members' own.
    pub fn enqueue_covered(&mut self, bucket: Bucket, priority: Priority, covered: Covered) {
        self.queue_for(bucket, priority)
            .push_covered(priority, covered);
    }

    /// It goes only in room that no alert wants.
    pub fn enqueue_key(&mut self, bucket: Bucket, delivery: KeyDelivery) {
        self.queue_for(bucket, Priority::Bulk).push_key(delivery);
    }

    fn queue_for(&mut self, bucket: Bucket, priority: Priority) -> &mut Queue {
        let need = self.needs.entry(bucket).or_insert(priority);
        *need = priority.min(*need);
        &mut self.tables[usize::from(bucket.0)].queue
    }

    /// No later offer has the alert. Backlogs skip it when they reach it, as their source says.
    pub fn cancel(&mut self, alert: AlertId, buckets: &BTreeSet<Bucket>, now_ms: u64) {
        buckets
            .iter()
            .for_each(|it| self.tables[usize::from(it.0)].cancel(alert));
        (self.shards_of(buckets))
            .into_iter()
            .for_each(|shard| self.plan(shard, now_ms));
    }

    /// Call it at least ten times a round.
    pub fn handle_time(&mut self, now_ms: u64) {
        for shard in self.directory.settings.all_shards() {
            if self.overdue_ms[usize::from(shard.0)].is_some_and(|due_ms| due_ms <= now_ms) {
                self.plan(shard, now_ms);
            }
        }
    }

    /// The other half has made an offer to the shard.
    pub fn handle_offer(&mut self, shard: Shard, now_ms: u64) {
        if self.handoff.is_taken(shard) {
            self.plan(shard, now_ms);
        }
    }

    /// For a receipt that has been verified. Returns the notifications that are now saved.
    pub fn handle_receipt(
        &mut self,
        receipt: &Receipt,
        directories: &Directories,
        now_ms: u64,
    ) -> Vec<Notification> {
        self.handle_offer(receipt.shard, now_ms);
        // Phones take the device key and the format from the version that a page names, so under any
        // other a column is published and never read.
        let named = directories.named(receipt.directory, receipt.round).ok();
        let is_read = named
            .is_some_and(|it| self.writes_for(it) && it.organizer_with_key(&self.key).is_some());
        let start_ms = self.directory.settings.round_start_ms(receipt.round);
        let mut saved = Vec::new();
        let buckets = self.directory.settings.buckets_of(receipt.shard);
        for (bucket, hashes) in buckets.zip(&receipt.buckets) {
            let (table, first) = (&mut self.tables[usize::from(bucket.0)], saved.len());
            let page = Published {
                number: receipt.number,
                round: receipt.round,
                start_ms,
                seats: receipt.seats.filter(|_| is_read),
                hashes: if is_read { hashes } else { &[] },
            };
            table.handle_receipt(&page, &mut saved);
            let cohorts = saved[first..]
                .iter()
                .filter(|it| it.person == Notification::COHORT);
            let requeued = table
                .queue
                .packer
                .take_unsure()
                .into_iter()
                .map(Notification::from);
            self.unsure
                .extend(requeued.chain(cohorts.copied()).map(|it| (bucket, it)));
        }
        self.plan(receipt.shard, now_ms);
        saved
    }

    /// Those whom the receipts since the last call may have shown an alert to, without saving it.
    pub fn take_unsure(&mut self) -> Vec<Glimpse> {
        std::mem::take(&mut self.unsure)
    }

    /// Has `sign` refill up to `most` tables: those with express work if there are any, and otherwise
    /// those whose offer is soonest. It is told which.
    pub fn refill<E>(
        &mut self,
        most: usize,
        now_ms: u64,
        sign: impl FnOnce(Vec<Refill>, Priority) -> Result<(), E>,
    ) -> Result<(), E> {
        let priority = if self.has_work(Priority::Express) {
            Priority::Express
        } else {
            Priority::Bulk
        };
        let due = self.needs.iter().filter(|(_, need)| **need <= priority);
        let mut due =
            Vec::from_iter(due.map(|(it, _)| (*it, self.coming(self.shard_of(*it), now_ms))));
        due.sort_by_key(|(_, coming)| coming.offer_ms);
        due.truncate(most);
        let (chosen, mut repacked) = (BTreeMap::from_iter(due), BTreeSet::new());
        for bucket in chosen.keys() {
            if self.tables[usize::from(bucket.0)].withdraw_for_repacking() {
                repacked.insert(*bucket);
            }
        }
        (self.shards_of(&repacked))
            .into_iter()
            .for_each(|shard| self.plan(shard, now_ms));
        let tables = (0..).map(Bucket).zip(&mut self.tables);
        let refills = tables.filter_map(|(it, table)| {
            Some(Refill {
                bucket: it,
                table,
                coming: *chosen.get(&it)?,
            })
        });
        let outcome = sign(refills.collect(), priority);
        (self.shards_of(chosen.keys()))
            .into_iter()
            .for_each(|shard| self.plan(shard, now_ms));
        outcome
    }

    /// Leaves the shard's next offer in the handoff, and notes what its tables need.
    fn plan(&mut self, shard: Shard, now_ms: u64) {
        let coming = self.coming(shard, now_ms);
        let overdue_ms = now_ms + u64::from(self.directory.settings.round_ms) * OVERDUE_TENTHS / 10;
        loop {
            let buckets = Vec::from_iter(self.tables_of(shard).iter().map(|it| it.lanes(coming)));
            let plan = buckets.iter().any(|lanes| !lanes.is_empty()).then(|| Plan {
                generation: self.generation,
                column_bytes: self.directory.settings.column_bytes,
                buckets,
            });
            let Some(Taken {
                plan,
                round,
                seats,
                lanes,
            }) = self.handoff.leave(shard, plan.map(Arc::new))
            else {
                break;
            };
            if plan.generation == self.generation {
                for (table, planned) in self.tables_of(shard).iter_mut().zip(&plan.buckets) {
                    let offered = &planned[..lanes.min(planned.len())];
                    table.handle_offer((round, seats), offered, overdue_ms);
                }
            }
        }
        let tables = self.tables_of(shard).iter();
        self.overdue_ms[usize::from(shard.0)] =
            tables.filter_map(|it| it.next_overdue_ms(now_ms)).min();
        for bucket in self.directory.settings.buckets_of(shard) {
            match self.tables[usize::from(bucket.0)].need(coming) {
                Some(need) => self.needs.insert(bucket, need),
                None => self.needs.remove(&bucket),
            };
        }
    }

    fn coming(&self, shard: Shard, now_ms: u64) -> Coming {
        let round = self.directory.next_round(shard, now_ms);
        Coming {
            lanes: self.lanes,
            start_ms: self.directory.settings.round_start_ms(round),
            offer_ms: self.directory.offer_time_ms(shard, round),
            now_ms,
        }
    }

    fn writes_for(&self, directory: &SignedDirectory) -> bool {
        let (own, its) = (&self.directory.settings, &directory.settings);
        (own.column_bytes, own.record_format) == (its.column_bytes, its.record_format)
    }

    fn tables_of(&mut self, shard: Shard) -> &mut [Table] {
        let mut buckets = self.directory.settings.buckets_of(shard);
        let count = buckets.len();
        let first = buckets.next().map_or(0, |bucket| usize::from(bucket.0));
        &mut self.tables[first..][..count]
    }

    fn shard_of(&self, bucket: Bucket) -> Shard {
        (self.directory.settings.shard_of(bucket)).expect("each table is for a bucket")
    }

    fn shards_of<'a>(&self, buckets: impl IntoIterator<Item = &'a Bucket>) -> BTreeSet<Shard> {
        buckets
            .into_iter()
            .map(|bucket| self.shard_of(*bucket))
            .collect()
    }
}
