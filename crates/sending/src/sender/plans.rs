//! From tables to the handoff: which to sign first, and the plan for each shard's next offer.

use std::sync::Arc;

use lantern_notification::Priority;
use lantern_protocol::Shard;
use rand::CryptoRng;

use super::{Exposure, Sender};
use crate::Channel;
use crate::handoff::{Plan, Taken};
use crate::queue::{Coming, Source};
use crate::table::Table;

/// How much of the time between pages a receipt may take. The rest is for making a copy before the next offer.
const OVERDUE_TENTHS: u64 = 7;

/// One table's signing, which may run on any thread.
pub struct Refill<'a> {
    channel: Channel,
    table: &'a mut Table,
    coming: Coming,
}

impl Refill<'_> {
    pub fn channel(&self) -> Channel {
        self.channel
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
            self.table.could_show(false).map(|it| (self.channel, it)),
        ))
    }
}

impl Sender {
    /// Whether [`Self::refill`] has work of this priority, or of a more pressing one.
    pub fn has_work(&self, priority: Priority) -> bool {
        (self.shards.iter()).any(|it| it.needs.first().is_some_and(|need| need.0 <= priority))
    }

    /// Has `sign` refill up to `most` tables: those with express work if there are any, and otherwise
    /// those whose offer is soonest. It is told which.
    pub fn refill<E>(
        &mut self,
        most: usize,
        now_ms: u64,
        sign: impl FnOnce(Vec<Refill>, Priority) -> Result<(), E>,
    ) -> Result<(), E> {
        let priority = match self.has_work(Priority::Express) {
            true => Priority::Express,
            false => Priority::Bulk,
        };
        let mut chosen = self.soonest(priority, now_ms, most);
        chosen.sort_by_key(|it| it.0);
        chosen.dedup_by_key(|it| it.0);
        let mut withdrawn = Vec::new();
        for &(channel, coming) in &chosen {
            withdrawn.extend(self.table_mut(channel).withdraw(coming).then_some(channel));
        }
        self.plan_channels(withdrawn, now_ms);
        let (mut tables, mut passed) = (self.tables.iter_mut(), 0);
        let refills = chosen.iter().map(|&(channel, coming)| {
            let index = self.arrangement.index(channel);
            let table = tables.nth(index - std::mem::replace(&mut passed, index + 1));
            Refill {
                channel,
                table: table.expect("each channel has a table"),
                coming,
            }
        });
        let outcome = sign(refills.collect(), priority);
        self.plan_channels(chosen.into_iter().map(|it| it.0), now_ms);
        outcome
    }

    /// A channel may come twice.
    fn soonest(&self, priority: Priority, now_ms: u64, most: usize) -> Vec<(Channel, Coming)> {
        let shards = self.directory.settings.all_shards().zip(&self.shards);
        let needy = shards.filter(|it| !it.1.needs.is_empty());
        let mut needy = Vec::from_iter(needy.map(|it| (&it.1.needs, self.coming(it.0, now_ms))));
        needy.sort_by_key(|(_, coming)| coming.offer_ms);
        let due = needy.into_iter().flat_map(|(needs, coming)| {
            let due = needs.iter().take_while(move |it| it.0 <= priority);
            due.map(move |it| (it.1, coming))
        });
        due.take(most).collect()
    }

    pub(super) fn plan_all(&mut self, now_ms: u64) {
        (self.directory.settings.all_shards()).for_each(|shard| self.plan(shard, now_ms));
    }

    /// After a change to these channels alone, which are in order.
    pub(super) fn plan_channels(
        &mut self,
        channels: impl IntoIterator<Item = Channel>,
        now_ms: u64,
    ) {
        let channels = Vec::from_iter(channels.into_iter().map(|it| (self.shard_of(it), it)));
        for run in channels.chunk_by(|a, b| a.0 == b.0) {
            self.amend(run[0].0, run.iter().map(|it| it.1), now_ms);
        }
    }

    /// A shard may have thousands of her channels, of which a few are signed at a time.
    fn amend(&mut self, shard: Shard, channels: impl Iterator<Item = Channel>, now_ms: u64) {
        let (coming, first) = (self.coming(shard, now_ms), self.tables_of(shard).start);
        let state = &mut self.shards[usize::from(shard.0)];
        let Some(mut plan) = state.plan.take() else {
            return self.plan(shard, now_ms);
        };
        let planned = &mut Arc::make_mut(&mut plan).channels;
        for channel in channels {
            let index = self.arrangement.index(channel);
            let table = &mut self.tables[index];
            planned[index - first] = table.lanes(coming);
            state.overdue_ms = (state
                .overdue_ms
                .into_iter()
                .chain(table.next_overdue_ms(now_ms)))
            .min();
            for priority in [Priority::Express, Priority::Urgent, Priority::Bulk] {
                state.needs.remove(&(priority, channel));
            }
            state
                .needs
                .extend(need((channel, table), coming, &mut self.unsure));
        }
        state.planned.get_or_insert(coming.next);
        if let Some(taken) = self
            .handoff
            .leave(shard, with_columns(state.plan.insert(plan)))
        {
            self.handle_taken(shard, &taken, now_ms);
            self.plan(shard, now_ms);
        }
    }

    /// Leaves the shard's next offer in the handoff, and notes what its tables need.
    pub(super) fn plan(&mut self, shard: Shard, now_ms: u64) {
        let (coming, tables) = (self.coming(shard, now_ms), self.tables_of(shard));
        loop {
            let channels = self.tables[tables.clone()]
                .iter()
                .map(|it| it.lanes(coming));
            let plan = self.shards[usize::from(shard.0)]
                .plan
                .insert(Arc::new(Plan {
                    generation: self.generation,
                    column_bytes: self.directory.settings.column_bytes,
                    arrangement: self.arrangement,
                    channels: channels.collect(),
                }));
            let Some(taken) = self.handoff.leave(shard, with_columns(plan)) else {
                break;
            };
            self.handle_taken(shard, &taken, now_ms);
        }
        let channels = self.channels_of(shard);
        let (state, tables) = (
            &mut self.shards[usize::from(shard.0)],
            &mut self.tables[tables],
        );
        state.planned = tables
            .iter()
            .any(|it| !it.queue.is_empty())
            .then_some(coming.next);
        state.overdue_ms = tables
            .iter()
            .filter_map(|it| it.next_overdue_ms(now_ms))
            .min();
        let needs = channels
            .zip(tables)
            .filter_map(|it| need(it, coming, &mut self.unsure));
        state.needs = needs.collect();
    }

    fn handle_taken(&mut self, shard: Shard, taken: &Taken, now_ms: u64) {
        if taken.plan.generation != self.generation {
            return;
        }
        let (settings, tables) = (&self.directory.settings, self.tables_of(shard));
        let tenths = 10 * self.shards[usize::from(shard.0)].lag_rounds
            + OVERDUE_TENTHS * settings.page_rounds();
        let overdue_ms = now_ms + u64::from(settings.round_ms) * tenths / 10;
        let planned = self.tables[tables].iter_mut().zip(taken.offered());
        for (table, offered) in planned {
            table.handle_offer(taken.round, offered, overdue_ms);
        }
    }

    pub(super) fn coming(&self, shard: Shard, now_ms: u64) -> Coming {
        let round = self.directory.next_page_round(shard, now_ms);
        Coming {
            lanes: self.lanes,
            share: self.share,
            next: round,
            page_rounds: self.directory.settings.page_rounds(),
            start_ms: self.directory.settings.round_start_ms(round),
            offer_ms: self.directory.offer_time_ms(shard, round),
            now_ms,
            receipts_lag: self.shards[usize::from(shard.0)].lag_rounds > 0,
        }
    }
}

fn with_columns(plan: &Arc<Plan>) -> Option<Arc<Plan>> {
    (plan.channels.iter().any(|lanes| !lanes.is_empty())).then(|| plan.clone())
}

/// The table's most pressing need. Those whom it has become unsure of are added to `unsure`.
fn need(
    (channel, table): (Channel, &mut Table),
    coming: Coming,
    unsure: &mut Vec<Exposure>,
) -> Option<(Priority, Channel)> {
    let tokens = table.queue.packer.take_unsure().into_iter();
    unsure.extend(tokens.map(|it| (channel, it.into())));
    Some((table.need(coming)?, channel))
}
