//! Values that a list has [left behind](super::renewals), as when the next vote's codes come for everyone but two.
//!
//! The two keep what they had, but no alert merges it until it changes, or a list gives it again.

use std::collections::{BTreeMap, BTreeSet};

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::person::Person;
use super::renamings::Renamings;
use super::roles::field;
use crate::names::group_key;
use crate::store::row;

/// Whose value is outdated, by the field's key.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Outdated(pub(super) BTreeMap<String, RoaringBitmap>);

row!(Outdated, Outdated);

impl Outdated {
    pub(super) fn under(&self, renamings: &Renamings) -> BTreeMap<String, RoaringBitmap> {
        let mut all = BTreeMap::<_, RoaringBitmap>::new();
        for (key, people) in &self.0 {
            let today = group_key(renamings.field(key).unwrap_or(key));
            *all.entry(today).or_default() |= people;
        }
        all
    }

    /// Whose value of a field was not outdated `before` these renamings, and is now. The field has its old name.
    pub fn since(&self, before: &Self, renamings: &Renamings, field: &str) -> RoaringBitmap {
        let key = group_key(renamings.field(field).map_or(field, |it| it));
        let now = self.0.get(&key).cloned().unwrap_or_default();
        now - before.under(renamings).remove(&key).unwrap_or_default()
    }

    /// The same without the values that these edits change, if they change any.
    pub(super) fn without_changed<'a>(
        &self,
        edits: impl Iterator<Item = (u32, &'a Person, &'a Person)>,
    ) -> Option<Self> {
        let mut rest = None;
        for (number, before, after) in edits.take_while(|_| !self.0.is_empty()) {
            for key in self.keys_of(number) {
                // While a field is being renamed, she has nothing under the new name.
                let old = field(before, key);
                if !old.is_empty() && old != field(after, key) {
                    let rest: &mut Self = rest.get_or_insert_with(|| self.clone());
                    rest.0.get_mut(key).map(|it| it.remove(number));
                }
            }
        }
        (rest.iter_mut()).for_each(|it| it.0.retain(|_, people| !people.is_empty()));
        rest
    }

    fn keys_of(&self, person: u32) -> impl Iterator<Item = &String> {
        let hers = self.0.iter().filter(move |it| it.1.contains(person));
        hers.map(|it| it.0)
    }

    /// Her details as an alert may take them, if some are outdated.
    pub fn taken_from(&self, number: u32, person: &Person) -> Option<Person> {
        let keys = BTreeSet::from_iter(self.keys_of(number));
        (!keys.is_empty()).then(|| {
            let mut rest = person.clone();
            let outdated = (rest.fields.iter_mut()).filter(|it| keys.contains(&group_key(it.0)));
            outdated.for_each(|it| it.1.clear());
            rest
        })
    }
}
