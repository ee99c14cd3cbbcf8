//! Cuts an audience into as few cohorts as it takes, and changes as few as it can when people come and go.

use std::collections::BTreeSet;

use lantern_notification::{COHORT_MEMBERS, CohortKey};
use lantern_sending::Channel;
use rand::CryptoRng;
use rand::seq::SliceRandom;

use super::{Cohort, Cohorts, LAST_RENEWAL_MS, Label, RENEWAL_MS, bits, exponential};

/// One member's own record is as short as a cohort's.
const LEAST_MEMBERS: usize = 2;

impl Cohorts {
    /// Retires the cohorts of audiences that are gone.
    pub fn keep_audiences(&mut self, labels: &BTreeSet<Label>) {
        self.retire_if(|cohort| !labels.contains(&cohort.label));
    }

    /// Brings the cohorts of one audience in one channel into line with `people`, who are in rising order.
    pub fn plan(
        &mut self,
        channel: Channel,
        label: Label,
        people: &[u32],
        now_ms: u64,
        rng: &mut impl CryptoRng,
    ) {
        let (mut pool, mut delivered) = self.sort_out(channel, label, people);
        // Those due for renewal, and then the smallest while they fit in what is left of a cohort.
        delivered.sort_by_key(|it| {
            (
                self.cohorts[it].renew_ms > now_ms,
                self.cohorts[it].members.len(),
            )
        });
        let (mut replaced, mut must) = (Vec::new(), !pool.is_empty());
        for number in delivered {
            let cohort = &self.cohorts[&number];
            let spare = pool.len().max(1).next_multiple_of(COHORT_MEMBERS) - pool.len();
            if cohort.renew_ms > now_ms && cohort.members.len() > spare {
                break;
            }
            must |= cohort.renew_ms <= now_ms || !replaced.is_empty();
            pool.extend(&cohort.members);
            replaced.push(number);
        }
        if !must {
            return;
        }
        for number in replaced {
            self.cohorts
                .entry(number)
                .and_modify(|it| it.is_outgoing = true);
        }
        // A member sees her position, which must not say when she enrolled.
        pool.shuffle(rng);
        for members in pool
            .chunks(COHORT_MEMBERS)
            .filter(|it| it.len() >= LEAST_MEMBERS)
        {
            let cohort = Cohort {
                bucket: channel.bucket,
                nth: channel.nth,
                label,
                key: CohortKey::generate(label, now_ms, rng),
                members: members.to_vec(),
                made_ms: now_ms,
                renew_ms: now_ms + exponential(RENEWAL_MS, rng).min(LAST_RENEWAL_MS),
                undelivered: bits(members.len()),
                is_outgoing: false,
            };
            self.unscheduled.insert(self.next_number);
            self.restore(self.next_number, cohort);
        }
    }

    /// Retires each cohort that has a stranger or has been replaced. Returns the people who are in
    /// no lasting one, and the lasting ones that are delivered.
    fn sort_out(&mut self, channel: Channel, label: Label, people: &[u32]) -> (Vec<u32>, Vec<u32>) {
        #[derive(Clone, Copy, PartialEq)]
        enum Has {
            Nothing,
            Promise,
            Key,
        }
        let (mut has, mut delivered) = (vec![Has::Nothing; people.len()], Vec::new());
        let numbers = self
            .index
            .range((channel, label, 0)..=(channel, label, u32::MAX));
        // The newest first, since they replace the older.
        for number in Vec::from_iter(numbers.rev().map(|(.., number)| *number)) {
            let cohort = &self.cohorts[&number];
            let places = cohort
                .members
                .iter()
                .map(|it| people.binary_search(it).ok());
            let Some(places) = places.collect::<Option<Vec<usize>>>() else {
                self.retire(number);
                continue;
            };
            let any = |state: Has| places.iter().any(|place| has[*place] == state);
            if any(Has::Promise) {
                continue;
            }
            if any(Has::Key) {
                self.retire(number);
                continue;
            }
            let state = if cohort.is_delivered() {
                Has::Key
            } else {
                Has::Promise
            };
            places.iter().for_each(|place| has[*place] = state);
            delivered.extend((state == Has::Key).then_some(number));
            self.cohorts
                .entry(number)
                .and_modify(|it| it.is_outgoing = false);
        }
        let pool = people
            .iter()
            .zip(has)
            .filter(|(_, has)| *has == Has::Nothing);
        (pool.map(|(person, _)| *person).collect(), delivered)
    }
}
