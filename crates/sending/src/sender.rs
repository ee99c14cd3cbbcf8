//! All of an organizer's tables, and the plans that they leave in the handoff.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ed25519_dalek::SigningKey;
use lantern_notification::{AlertId, Era, Layout, Packer, Priority, Spacing};
use lantern_protocol::planted::Flaw;
use lantern_protocol::{
    Bucket, Directories, PublicKey, Receipt, Round, Selection, Shard, Share, SignedDirectory,
};
use rand::{CryptoRng, RngExt};

use crate::handoff::{Handoff, Plan, Taken};
use crate::queue::{
    Backlog, Coming, KeyDelivery, Notification, PLANNED_ROUNDS, Queue, Recipients, Source,
};
use crate::table::{Published, Table};
use crate::timetable::{Rank, TimetableKey, Timetables, Tries};
use crate::traffic::{leaves_out, outage_ms};
use crate::{CLOCK_TOLERANCE_MS, Now};

/// How much of a round a receipt may take. The rest is for making a copy before the next offer.
const OVERDUE_TENTHS: u64 = 7;
/// An alert this long past its due time has its tries a quarter of a minute apart.
const IDLE_MS: u64 = 120_000;

/// When an alert will go, if rounds run and pages have room.
#[derive(Clone, Copy, Debug)]
pub struct Forecast {
    /// About when the last of it will be offered.
    pub offered_ms: u64,
    /// Renewing it would make that much sooner.
    pub is_slowed: bool,
}

/// Nothing here needs to survive a restart: make another, and enqueue what is unsaved with the
/// timetables that it had.
pub struct Sender {
    directory: SignedDirectory,
    key: PublicKey,
    lanes: usize,
    share: Share,
    spacing: Spacing,
    generation: u64,
    handoff: Arc<Handoff>,
    /// For each bucket.
    tables: Vec<Table>,
    /// The tables that need signing, each with its most pressing need.
    needs: BTreeMap<Bucket, Priority>,
    /// When each shard next has a column whose receipt is overdue.
    overdue_ms: Vec<Option<u64>>,
    unsure: Vec<Exposure>,
    /// For each shard that has unsaved work, the round that its plans begin with.
    planned: Vec<Option<Round>>,
    /// Each shard's last offer, and when it was heard of by the steady clock.
    offers: Vec<Option<(Round, u64)>>,
    /// How far the wall clock was last ahead of the steady one.
    wall_lead_ms: u64,
    /// The wall clock at that reading.
    read_ms: Option<u64>,
    /// Each shard's.
    eras: Vec<Era>,
}

/// Someone who may see an alert that is not saved for her. The bucket says where a
/// [cohort](Notification::cohort_of) is.
pub type Exposure = (Bucket, Notification);

/// One table's signing, which may run on any thread.
pub struct Refill<'a> {
    bucket: Bucket,
    table: &'a mut Table,
    coming: Coming,
}

impl Refill<'_> {
    pub fn bucket(&self) -> Bucket {
        self.bucket
    }

    /// Returns all whom the table's columns could now show an alert to. None of the new columns is
    /// offered before [`Sender::refill`] returns.
    pub fn run<S: Source>(
        self,
        source: &S,
        rng: &mut impl CryptoRng,
    ) -> Result<Vec<Exposure>, S::Error> {
        self.table.refill(source, self.coming, rng)?;
        Ok(Vec::from_iter(
            self.table.could_show(false).map(|it| (self.bucket, it)),
        ))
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
        let settings = &directory.settings;
        settings
            .all_shards()
            .for_each(|shard| drop(handoff.leave(shard, Vec::new())));
        let era = |shard| Era::of(directories, directory.version, shard);
        let eras = Vec::from_iter(settings.all_shards().map(era));
        let timetable_key = TimetableKey::new(device, directory);
        let table = |era| {
            let packer = Packer::new(device.clone(), Layout::of(settings)).in_era(era);
            Table::new(Queue::new(packer, timetable_key.clone()))
        };
        let tables = (settings.all_shards().zip(eras.clone()))
            .flat_map(|(shard, era)| settings.buckets_of(shard).map(move |_| table(era)));
        let mut sender = Self {
            key: PublicKey(device.verifying_key().to_bytes()),
            lanes: 0,
            share: Share::whole(1),
            spacing: Spacing::NONE,
            generation: rng.random(),
            handoff,
            tables: tables.collect(),
            needs: BTreeMap::new(),
            overdue_ms: vec![None; settings.shards.into()],
            unsure: Vec::new(),
            planned: vec![None; settings.shards.into()],
            offers: vec![None; settings.shards.into()],
            wall_lead_ms: 0,
            read_ms: None,
            directory: directory.clone(),
            eras,
        };
        sender.adopt((directory, directories));
        sender
    }

    /// Moves to another version of the directory. `false` if its columns or keys differ, and a new sender is needed.
    pub fn adopt(&mut self, (directory, directories): (&SignedDirectory, &Directories)) -> bool {
        let mut shards = directory.settings.all_shards();
        if !shards.all(|shard| self.writes_for((directory, directories), shard)) {
            return false;
        }
        self.directory = directory.clone();
        let entry = directory.organizer_with_key(&self.key);
        self.lanes = entry.map_or(0, |entry| directory.counted_lanes(entry.lanes).into());
        self.share = directory.share(&self.key);
        self.spacing = match directory.selection() {
            Selection::Rota => Spacing::of(self.share),
            Selection::Committee => Spacing::NONE,
        };
        for (bucket, table) in (0..).map(Bucket).zip(&mut self.tables) {
            table.queue.packer.set_spacing(self.spacing);
            if !table.queue.is_empty() {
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

    /// What her alerts are packed for.
    pub fn spacing(&self) -> Spacing {
        self.spacing
    }

    /// About how many of her columns would go before a new one of this rank, if one alert were `gone`.
    pub fn ahead(&self, bucket: Bucket, rank: Rank, gone: AlertId) -> usize {
        self.tables[usize::from(bucket.0)].ahead(rank, gone)
    }

    /// Whether [`Self::refill`] has work of this priority, or of a more pressing one.
    pub fn has_work(&self, priority: Priority) -> bool {
        self.needs.values().any(|need| *need <= priority)
    }

    /// Those whom offers that have no receipt yet could show an alert to.
    pub fn unanswered(&self) -> Vec<Exposure> {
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

    /// Cohorts' records go first, and their members' own after all that shows an alert.
    pub fn enqueue(
        &mut self,
        (alert, priority): (AlertId, Priority),
        bucket: Bucket,
        texts: impl IntoIterator<Item = Recipients>,
        timetables: &Timetables,
    ) {
        let tries = timetables.tries(&self.directory, bucket);
        let texts = texts.into_iter().map(|it| (it, None)).collect();
        let backlog = Backlog::Alert { priority, texts };
        (self.queue_for(bucket, priority)).push(Some(alert), backlog, tries);
    }

    /// It goes only in room that no alert wants.
    pub fn enqueue_key(&mut self, bucket: Bucket, delivery: KeyDelivery, tries: Tries) {
        let backlog = Backlog::Key(Some(delivery.into()));
        (self.queue_for(bucket, Priority::Bulk)).push(None, backlog, tries);
    }

    /// What is unsaved of the alert goes by new timetables. Only the organizer may ask for this.
    pub fn renew(&mut self, alert: AlertId, timetables: &Timetables, now_ms: u64) {
        self.renew_all([(alert, timetables)], now_ms);
    }

    pub fn renew_all<'a>(
        &mut self,
        alerts: impl IntoIterator<Item = (AlertId, &'a Timetables)>,
        now_ms: u64,
    ) {
        for (alert, timetables) in alerts {
            for (bucket, table) in (0..).map(Bucket).zip(&mut self.tables) {
                (table.queue).renew(alert, || timetables.tries(&self.directory, bucket));
            }
        }
        (self.directory.settings.all_shards()).for_each(|shard| self.plan(shard, now_ms));
    }

    /// `None` once nothing of the alert is left.
    pub fn forecast(&self, alert: AlertId, now_ms: u64) -> Option<Forecast> {
        let times_ms = |(bucket, table): (Bucket, &Table)| {
            let shard = self.shard_of(bucket);
            let outlook = table.outlook(alert, self.coming(shard, now_ms))?;
            Some(
                [outlook.by_tries, outlook.at_best]
                    .map(|it| self.directory.offer_time_ms(shard, it)),
            )
        };
        let times_ms = ((0..).map(Bucket).zip(&self.tables)).filter_map(times_ms);
        let [offered_ms, best_ms] = times_ms.reduce(|a, b| [a[0].max(b[0]), a[1].max(b[1])])?;
        Some(Forecast {
            offered_ms,
            is_slowed: offered_ms > best_ms + outage_ms(&self.directory),
        })
    }

    /// The alerts that the relays are holding up, or that an outage has left with few tries.
    ///
    /// A leader can lose just the pages that hold its operator's alert, and so keep that as a probe of
    /// the organizer's lanes. As its tries thin out, no stall would show.
    pub fn overdue(&self, now_ms: u64) -> BTreeSet<AlertId> {
        let before = |ms: u64| self.directory.settings.round_at(now_ms.saturating_sub(ms));
        let (lost, due) = (before(outage_ms(&self.directory)), before(IDLE_MS));
        let tables = self.tables.iter();
        tables.flat_map(|it| it.queue.overdue(lost, due)).collect()
    }

    /// How many columns of keys the relays keep losing. One would do as a probe as well as an alert.
    pub fn held_keys(&self) -> usize {
        self.tables.iter().map(|it| it.queue.held_keys()).sum()
    }

    fn queue_for(&mut self, bucket: Bucket, priority: Priority) -> &mut Queue {
        let need = self.needs.entry(bucket).or_insert(priority);
        *need = priority.min(*need);
        &mut self.tables[usize::from(bucket.0)].queue
    }

    /// No later offer has the alert.
    pub fn cancel(&mut self, alert: AlertId, now_ms: u64) {
        let tables = (0..).map(Bucket).zip(&self.tables);
        let buckets = tables.filter(|it| it.1.queue.holds(alert)).map(|it| it.0);
        self.cancel_in(alert, &buckets.collect(), now_ms);
    }

    fn cancel_in(&mut self, alert: AlertId, buckets: &BTreeSet<Bucket>, now_ms: u64) {
        buckets
            .iter()
            .for_each(|it| self.tables[usize::from(it.0)].cancel(alert));
        (self.shards_of(buckets))
            .into_iter()
            .for_each(|shard| self.plan(shard, now_ms));
    }

    /// Cancels the alert in these buckets so that it can be enqueued afresh. What has been offered
    /// saves it for nobody.
    pub fn abandon(&mut self, alert: AlertId, buckets: &BTreeSet<Bucket>, now_ms: u64) {
        for bucket in buckets {
            self.tables[usize::from(bucket.0)]
                .queue
                .packer
                .abandon(alert);
        }
        self.cancel_in(alert, buckets, now_ms);
    }

    /// Those in the bucket whose text has yet to be made.
    pub fn unread(&self, alert: AlertId, bucket: Bucket) -> impl Iterator<Item = Notification> {
        self.tables[usize::from(bucket.0)].queue.unread(alert)
    }

    /// Call it at least ten times a round.
    pub fn handle_time(&mut self, now: Now) {
        let now_ms = self.read(now);
        for shard in self.directory.settings.all_shards() {
            let nth = usize::from(shard.0);
            if self.overdue_ms[nth].is_some_and(|due_ms| due_ms <= now_ms)
                || self.planned[nth].is_some_and(|it| it != self.coming_round(shard, now_ms))
            {
                self.plan(shard, now_ms);
            }
        }
    }

    /// The other half has made an offer to the shard.
    pub fn handle_offer(&mut self, shard: Shard, round: Round, now: Now) {
        let now_ms = self.read(now);
        self.offers[usize::from(shard.0)] = Some((round, now.steady_ms));
        if self.planned[usize::from(shard.0)].is_some() || self.handoff.is_taken(shard) {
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
        if self.handoff.is_taken(receipt.shard) {
            self.plan(receipt.shard, now_ms);
        }
        // Phones take the device key, the format and the era from the version that a page names, so under any
        // other a column is published and never read.
        let named = directories.named(receipt.directory, receipt.round).ok();
        let is_read = named.is_some_and(|it| {
            self.writes_for((it, directories), receipt.shard)
                && it.organizer_with_key(&self.key).is_some()
        });
        let start_ms = self.directory.settings.round_start_ms(receipt.round);
        // Neither an old receipt nor a slow clock can by itself make an offer seem to be from the future.
        let last =
            (self.directory.settings).round_at(start_ms.max(now_ms) + 2 * CLOCK_TOLERANCE_MS);
        let has_left_her_out = leaves_out(receipt, directories, &self.key);
        let (mut saved, unread) = (Vec::new(), Default::default());
        let buckets = self.directory.settings.buckets_of(receipt.shard);
        for (bucket, hashes) in buckets.zip(&receipt.buckets) {
            let (table, first) = (&mut self.tables[usize::from(bucket.0)], saved.len());
            let page = Published {
                number: receipt.number,
                round: receipt.round,
                start_ms,
                seats: receipt.seats.filter(|_| is_read),
                hashes: if is_read { hashes } else { &unread },
                key: receipt.key,
                has_left_her_out,
            };
            table.handle_receipt(&page, &mut saved);
            table.discard_offers_after(last.next());
            let cohorts = saved[first..].iter().filter(|it| it.cohort_of().is_some());
            self.unsure.extend(cohorts.map(|it| (bucket, *it)));
        }
        self.plan(receipt.shard, now_ms);
        saved
    }

    /// Those who, since the last call, may have been shown an alert that is not saved for them, or may
    /// be by a column that no receipt will account for.
    pub fn take_unsure(&mut self) -> Vec<Exposure> {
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
        let (chosen, mut withdrawn) = (BTreeMap::from_iter(due), BTreeSet::new());
        for (bucket, coming) in &chosen {
            if self.tables[usize::from(bucket.0)].withdraw(*coming) {
                withdrawn.insert(*bucket);
            }
        }
        (self.shards_of(&withdrawn))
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
        (self.tables_of(shard).iter_mut()).for_each(|it| it.queue.handle_round(coming.round));
        let round = self.coming_round(shard, now_ms);
        loop {
            let plans = self.plans(shard, round, coming);
            let Some(Taken {
                plan,
                round,
                seats,
                lanes,
                ..
            }) = self.handoff.leave(shard, plans)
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
        let has_work = self.tables_of(shard).iter().any(|it| !it.queue.is_empty());
        self.planned[usize::from(shard.0)] = has_work.then_some(round);
        let tables = self.tables_of(shard).iter();
        self.overdue_ms[usize::from(shard.0)] =
            tables.filter_map(|it| it.next_overdue_ms(now_ms)).min();
        for bucket in self.directory.settings.buckets_of(shard) {
            let table = &mut self.tables[usize::from(bucket.0)];
            let unsure = table.queue.packer.take_unsure().into_iter();
            self.unsure.extend(unsure.map(|it| (bucket, it.into())));
            match table.need(coming) {
                Some(need) => self.needs.insert(bucket, need),
                None => self.needs.remove(&bucket),
            };
        }
    }

    /// On a rota nothing competes, so one plan does for any round.
    fn plans(&mut self, shard: Shard, round: Round, coming: Coming) -> Vec<Arc<Plan>> {
        let is_rota = self.directory.selection() == Selection::Rota;
        let (generation, column_bytes) = (self.generation, self.directory.settings.column_bytes);
        let tables = self.tables_of(shard);
        let plans = (0..if is_rota { 1 } else { PLANNED_ROUNDS }).map(|ahead| Plan {
            generation,
            column_bytes,
            round: (!is_rota).then_some(Round(round.0 + ahead as u64)),
            buckets: Vec::from_iter(tables.iter().map(|it| it.lanes(coming, ahead))),
        });
        let plans = plans.filter(|it| it.buckets.iter().any(|lanes| !lanes.is_empty()));
        plans.map(Arc::new).collect()
    }

    /// The round to sign for. It counts from the last offer, since this machine's clock may be off by
    /// several rounds. A wrong guess costs that round, and never moves a try.
    fn coming_round(&self, shard: Shard, now_ms: u64) -> Round {
        let round_ms = u64::from(self.directory.settings.round_ms);
        let by_clock = self.directory.next_round(shard, now_ms);
        self.offers[usize::from(shard.0)].map_or(by_clock, |(last, heard_ms)| {
            let steady_ms = now_ms.wrapping_sub(self.wall_lead_ms);
            let since_ms = steady_ms.wrapping_sub(heard_ms).cast_signed().max(0) as u64;
            let closed = (since_ms + round_ms / 4) / round_ms;
            Round(last.0 + closed.max(1))
        })
    }

    fn coming(&self, shard: Shard, now_ms: u64) -> Coming {
        let round = self.directory.next_round(shard, now_ms);
        let has_timetables = self.directory.selection() == Selection::Committee
            && !Flaw::TriesEveryRound.is_planted();
        Coming {
            lanes: self.lanes,
            share: self.share,
            next: round,
            round: has_timetables.then(|| self.coming_round(shard, now_ms)),
            start_ms: self.directory.settings.round_start_ms(round),
            offer_ms: self.directory.offer_time_ms(shard, round),
            now_ms,
        }
    }

    fn read(&mut self, now: Now) -> u64 {
        self.wall_lead_ms = now.unix_ms.wrapping_sub(now.steady_ms);
        let last_ms = self.read_ms.replace(now.unix_ms);
        // She may have been resumed from a snapshot, and then has offered these bytes in another life.
        let has_jumped = |last_ms: u64| {
            now.unix_ms > last_ms + CLOCK_TOLERANCE_MS
                && !self.handoff.has_seen(last_ms, now.unix_ms)
        };
        if last_ms.is_some_and(has_jumped) {
            self.tables.iter_mut().for_each(Table::discard_ready);
            for shard in self.directory.settings.all_shards() {
                self.plan(shard, now.unix_ms);
            }
        }
        now.unix_ms
    }

    fn writes_for(
        &self,
        (directory, directories): (&SignedDirectory, &Directories),
        shard: Shard,
    ) -> bool {
        let (own, its) = (&self.directory.settings, &directory.settings);
        (own.column_bytes, own.record_format) == (its.column_bytes, its.record_format)
            && self.eras[usize::from(shard.0)] == Era::of(directories, directory.version, shard)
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
