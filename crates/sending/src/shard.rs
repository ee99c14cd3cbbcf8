//! Her channels in one shard, and the plan that they leave in the handoff for its next offer.

use std::collections::BTreeSet;
use std::sync::Arc;

use lantern_notification::{Era, Priority, Turn};
use lantern_protocol::{PageNumber, Round, Shard, SignedDirectory};

use crate::backlog::Notification;
use crate::channel::Channel;
use crate::handoff::{Handoff, Lanes, Plan, RealColumn, Taken};
use crate::outcome::{Outcome, Published};
use crate::pace::Pace;
use crate::queue::Queue;
use crate::time::CLOCK_TOLERANCE_MS;

/// Receipts that trail offers by more pages than this were held up by a stall, which is no guide to the next.
const MOST_LAG_PAGES: u64 = 2;
/// How much of a round a receipt may take. The rest is for sealing again, since a lost page is made up in
/// the next round at either pace.
const OVERDUE_TENTHS: u64 = 7;

/// Someone who may see an alert that is not saved for her. The channel says where a
/// [cohort](Notification::cohort_of) is.
pub type Exposure = (Channel, Notification);

/// What all her shards go by.
pub(crate) struct Terms {
    pub directory: SignedDirectory,
    /// Its arrangement never changes.
    pub pace: Pace,
    pub handoff: Arc<Handoff>,
    pub generation: u64,
}

pub(crate) struct ShardQueues {
    pub shard: Shard,
    pub era: Era,
    /// In order.
    pub queues: Vec<(Channel, Queue)>,
    /// The numbers of those that need sealing, the most pressing first.
    pub needs: BTreeSet<(Priority, usize)>,
    pub unsure: Vec<Exposure>,
    pub alert_columns: u64,
    /// The last one, with the round that it was made for. `None` while nothing is sealed or out.
    plan: Option<(Arc<Plan>, Round)>,
    /// When it next has a column whose receipt is overdue.
    overdue_ms: Option<u64>,
    last_offer: Round,
    /// The one after the last receipt's. The links skip some receipts, and others are dropped on their way here.
    next_page: Option<PageNumber>,
    /// How far her offers had gone past the last receipt's round when that came.
    lag_rounds: u64,
}

impl Terms {
    /// The shard's next offer, by this machine's clock.
    pub fn turn(&self, shard: Shard, now_ms: u64) -> Turn {
        let round = self.directory.next_page_round(shard, now_ms);
        Turn {
            lanes: self.pace.lanes,
            start_ms: self.directory.settings.round_start_ms(round),
            now_ms,
        }
    }

    pub fn next_offer_ms(&self, shard: Shard, now_ms: u64) -> u64 {
        (self.directory).offer_time_ms(shard, self.directory.next_page_round(shard, now_ms))
    }
}

impl ShardQueues {
    pub fn new(shard: Shard, era: Era, queues: Vec<(Channel, Queue)>) -> Self {
        Self {
            shard,
            era,
            queues,
            needs: BTreeSet::new(),
            unsure: Vec::new(),
            alert_columns: 0,
            plan: None,
            overdue_ms: None,
            last_offer: Round::default(),
            next_page: None,
            lag_rounds: 0,
        }
    }

    pub fn handle_time(&mut self, terms: &Terms, now_ms: u64) {
        let is_old = |it: &(_, Round)| it.1 != terms.directory.next_page_round(self.shard, now_ms);
        if self.overdue_ms.is_some_and(|it| it <= now_ms) || self.plan.as_ref().is_some_and(is_old)
        {
            self.plan_all(terms, now_ms);
        }
    }

    pub fn handle_offer(&mut self, round: Round, terms: &Terms, now_ms: u64) {
        self.last_offer = round;
        self.collect_taken(terms, now_ms);
    }

    /// Returns the notifications that are saved, now that phones can read what is `published`.
    pub fn handle_receipt(
        &mut self,
        (outcome, published): (&Outcome, &Published),
        terms: &Terms,
        now_ms: u64,
    ) -> Vec<Notification> {
        self.collect_taken(terms, now_ms);
        let (settings, mut saved) = (&terms.directory.settings, Vec::new());
        let lag = self.last_offer.0.saturating_sub(outcome.round.0);
        self.lag_rounds = if lag <= MOST_LAG_PAGES * settings.page_rounds() {
            lag
        } else {
            0
        };
        let expected = self.next_page.replace(outcome.number.next());
        let missed = expected.unwrap_or_default().0..outcome.number.0;
        if self.plan.is_none() {
            return saved;
        }
        let start_ms = settings.round_start_ms(outcome.round);
        // Neither an old receipt nor a slow clock can by itself make an offer seem to be from the future.
        let last = settings.round_at(start_ms.max(now_ms) + 2 * CLOCK_TOLERANCE_MS);
        let (page, each) = (
            (outcome.round, outcome.number.0, start_ms),
            usize::from(terms.pace.arrangement.channels()),
        );
        for (nth, (channel, queue)) in self
            .queues
            .iter_mut()
            .enumerate()
            .filter(|it| !it.1.1.is_empty())
        {
            if !missed.is_empty() {
                queue.writer.handle_gap(missed.clone());
            }
            (queue.writer).handle_checked(
                [&outcome.checked, &outcome.checked_lately],
                outcome.number.0,
            );
            if outcome.has_fakes {
                queue.writer.handle_fakes();
            }
            for it in queue.handle_receipt(page, |column| published.includes(nth / each, column)) {
                self.unsure.extend(it.cohort_of().map(|_| (*channel, it)));
                saved.push(it);
            }
            self.alert_columns += queue.writer.take_alert_columns();
            queue.writer.discard_offers_after(last.next().0);
        }
        self.plan_all(terms, now_ms);
        saved
    }

    pub fn plan_all(&mut self, terms: &Terms, now_ms: u64) {
        self.overdue_ms = None;
        self.needs.clear();
        self.plan = None;
        self.plan(0..self.queues.len(), terms, now_ms);
        if self.queues.iter().all(|it| it.1.is_empty()) {
            self.plan = None;
        }
    }

    /// Leaves the next offer in the handoff, after a change to these queues alone. A shard may have
    /// thousands, of which a few are sealed at a time.
    pub fn plan(&mut self, changed: impl IntoIterator<Item = usize>, terms: &Terms, now_ms: u64) {
        let turn = terms.turn(self.shard, now_ms);
        let (plan, _) = self.plan.get_or_insert_with(|| {
            let plan = Plan {
                generation: terms.generation,
                column_bytes: terms.directory.settings.column_bytes,
                arrangement: terms.pace.arrangement,
                channels: vec![Lanes::default(); self.queues.len()],
            };
            (
                plan.into(),
                terms.directory.next_page_round(self.shard, now_ms),
            )
        });
        let planned = &mut Arc::make_mut(plan).channels;
        for nth in changed {
            let (channel, queue) = &mut self.queues[nth];
            let tokens = queue.writer.take_unsure().into_iter();
            self.unsure.extend(tokens.map(|it| (*channel, it.into())));
            for priority in [Priority::Express, Priority::Urgent, Priority::Bulk] {
                self.needs.remove(&(priority, nth));
            }
            if queue.is_empty() && planned[nth].is_empty() {
                continue;
            }
            let ready = queue.writer.ready(turn).map(|(id, bytes)| RealColumn {
                id,
                bytes: bytes.clone(),
            });
            planned[nth] = Lanes(ready.collect());
            self.needs.extend(queue.need(turn).map(|it| (it, nth)));
            let overdue_ms = queue.writer.next_overdue_ms(now_ms);
            self.overdue_ms = self.overdue_ms.into_iter().chain(overdue_ms).min();
        }
        let has_columns = planned.iter().any(|it| !it.is_empty());
        if let Some(taken) = terms
            .handoff
            .leave(self.shard, has_columns.then(|| plan.clone()))
        {
            self.handle_taken(&taken, terms, now_ms);
            self.plan_all(terms, now_ms);
        }
    }

    pub fn collect_taken(&mut self, terms: &Terms, now_ms: u64) {
        if terms.handoff.is_taken(self.shard) {
            self.plan([], terms, now_ms);
        }
    }

    fn handle_taken(&mut self, taken: &Taken, terms: &Terms, now_ms: u64) {
        if taken.plan.generation != terms.generation {
            return;
        }
        let settings = &terms.directory.settings;
        // A slow shard's receipt often comes after the next offer, which a repeat would waste.
        let slow_rounds = u64::from(terms.handoff.is_slow(self.shard)) * settings.page_rounds();
        let tenths = 10 * self.lag_rounds.max(slow_rounds) + OVERDUE_TENTHS;
        let overdue_ms = now_ms + u64::from(settings.round_ms) * tenths / 10;
        let offered = self.queues.iter_mut().zip(taken.offered());
        for ((_, queue), columns) in offered.filter(|it| !it.1.is_empty()) {
            queue.handle_offer(columns.iter().map(|it| it.id), taken.round, overdue_ms);
        }
    }
}
