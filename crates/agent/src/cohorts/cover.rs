//! Which cohorts' records show a text to those who are to get it.
//!
//! A cohort is used only if all of it gets the text, since each member can open its record. Cohorts of
//! different groups may overlap: a phone shows an alert once, however many records bring it.

use lantern_notification::CohortKey;
use lantern_sending::Channel;

use super::{Cohort, Cohorts, LIFETIME_MS, Label};

/// A cohort's record takes the room of an own record, which serves one.
const LEAST_GAIN: usize = 2;

impl Cohorts {
    /// Few cohorts of `channel` that lie wholly within `people` and reach most of them, each with
    /// the members whom no earlier one reaches. Those are taken out of `people`, who are in rising order.
    pub fn cover(
        &self,
        channel: Channel,
        people: &mut Vec<u32>,
        now_ms: u64,
    ) -> Vec<(&Cohort, Vec<u32>)> {
        let place = |member: &u32| people.binary_search(member).ok();
        let mut usable = Vec::from_iter(self.in_channel(channel).filter(|it| {
            it.is_delivered()
                && now_ms < it.made_ms + LIFETIME_MS
                && it.members.iter().all(|member| place(member).is_some())
        }));
        // An audience's cohorts never overlap, so the widest audience goes first, and whole.
        let mut sizes = std::collections::BTreeMap::<Label, usize>::new();
        for cohort in usable.iter().filter(|it| !it.is_outgoing) {
            *sizes.entry(cohort.label).or_default() += cohort.members.len();
        }
        usable.sort_by_key(|it| {
            std::cmp::Reverse((sizes.get(&it.label).copied(), it.label, it.members.len()))
        });
        let (mut chosen, mut is_reached) = (Vec::new(), vec![false; people.len()]);
        for cohort in usable {
            let places = cohort.members.iter().filter_map(place);
            let gained = Vec::from_iter(places.filter(|it| !is_reached[*it]));
            if gained.len() >= LEAST_GAIN {
                gained.iter().for_each(|it| is_reached[*it] = true);
                chosen.push((cohort, gained.into_iter().map(|it| people[it]).collect()));
            }
        }
        let mut is_reached = is_reached.into_iter();
        people.retain(|_| is_reached.next() == Some(false));
        chosen
    }

    /// `false` once its cohort is retired, or has moved on to another day's key.
    pub fn has_key(&self, channel: Channel, key: &CohortKey) -> bool {
        self.in_channel(channel).any(|it| it.key == *key)
    }

    fn in_channel(&self, channel: Channel) -> impl Iterator<Item = &Cohort> {
        let all = (channel, 0, 0)..=(channel, Label::MAX, u32::MAX);
        self.index.range(all).map(|(.., it)| &self.cohorts[it])
    }
}
