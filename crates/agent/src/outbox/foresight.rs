//! Looking at scheduled alerts ahead of their time, without holding up those that go now.

use std::collections::BTreeSet;

use super::checker::Checker;
use super::stored::Stored;

/// How many of the soonest scheduled alerts are looked at: a few milliseconds' reading.
const FORESEEN: usize = 500;
/// Fewer are, once they have this [cost](Stored::look_up_cost).
const FORESEEN_COST: u64 = 20_000;
/// How many of the roster's rows one look may read for indexes. Chores read the rest.
const FORESEEN_ROWS: usize = 10_000;
/// A longer name costs as much as several.
const USUAL_NAME_BYTES: usize = 32;

impl Stored {
    /// How many groups, people and values are looked up to find its audience and its readers.
    pub(super) fn look_up_cost(&self) -> u64 {
        let variants = self.texts.iter().flat_map(|it| &it.variants);
        let names = self.to.mix().into_iter().flat_map(|it| it.names());
        let all = names.chain(variants.flat_map(|it| &it.values));
        all.map(|it| 1 + (it.len() / USUAL_NAME_BYTES) as u64).sum()
    }
}

impl Checker<'_> {
    /// The soonest scheduled alerts whose audiences can be looked up quickly.
    pub fn foreseen(&self) -> Vec<Stored> {
        let mut rows = FORESEEN_ROWS;
        let is_indexed = |alert: &Stored| {
            let index = |field: &&str| {
                let is_whole = self.roster.index_within(self.store, field, &mut rows);
                !is_whole.unwrap_or(false)
            };
            alert.fields().into_iter().filter(index).count() == 0
        };
        self.soonest().filter(is_indexed).collect()
    }

    /// The fields that the soonest scheduled alerts need indexes of.
    pub fn foreseen_fields(&self) -> BTreeSet<String> {
        let fields = |it: Stored| Vec::from_iter(it.fields().into_iter().map(String::from));
        self.soonest().flat_map(fields).collect()
    }

    fn soonest(&self) -> impl Iterator<Item = Stored> {
        let (numbers, mut cost) = (self.outbox.starts.iter().take(FORESEEN), 0);
        let alerts = numbers.filter_map(|it| self.outbox.read(self.store, it.1).ok());
        alerts.take_while(move |it| {
            let before = cost;
            cost += it.look_up_cost();
            before < FORESEEN_COST
        })
    }
}
