//! Whether a list renews a field's values, and whose it then leaves [outdated](super::outdated).

use std::collections::HashMap;

use roaring::RoaringBitmap;

use super::departures::Regrouping;
use super::index::Roster;
use super::outdated::Outdated;
use super::person::{Listed, Person};
use super::renamings::Renamings;
use super::renewed::{Merging, Renewal, Renewed};
use super::uid::Uid;
use crate::names::group_key;

/// A list that changes fewer of a group's values than this is mending those people's.
const FEWEST_OF_A_GROUP: u64 = 3;

/// What a list does to the values that people have under its columns.
#[derive(Default)]
pub struct Renewals {
    columns: Vec<Column>,
    /// The column of each name that the roster has for a field.
    places: HashMap<String, Option<usize>>,
    /// The list is the roster's own export, and so a value that it repeats is no newer for that.
    is_export: bool,
    /// How many of its people have not been found on the roster.
    newcomers: u64,
}

/// Each set but `given` has only people who had a value.
#[derive(Default)]
struct Column {
    heading: String,
    /// All who have a value in the list.
    given: RoaringBitmap,
    changed: RoaringBitmap,
    repeated: RoaringBitmap,
    /// Their cell holds a spreadsheet's fault.
    unread: RoaringBitmap,
    unlisted: RoaringBitmap,
}

impl Renewals {
    pub fn new(headings: impl IntoIterator<Item = String>, people: u64, is_export: bool) -> Self {
        let column = |heading| Column {
            heading,
            ..Column::default()
        };
        Self {
            columns: headings.into_iter().map(column).collect(),
            places: HashMap::new(),
            is_export,
            newcomers: people,
        }
    }

    /// What is outdated once the list has been committed with these renamings. `roster` is from before that.
    pub(crate) fn outdated(
        &self,
        roster: &Roster,
        renamings: &Renamings,
        renewed: &mut Renewed,
        merging: impl Fn(&str) -> Merging,
    ) -> Outdated {
        let mut all = roster.outdated.under(renamings);
        for column in &self.columns {
            let key = group_key(&column.heading);
            let people = all.entry(key.clone()).or_default();
            *people -= &column.changed;
            if !self.is_export {
                *people -= &column.repeated;
            }
            let (earlier, merging) = (renewed.fields.remove(&key), merging(&key));
            let mut renewal = earlier.filter(|it| it.goes_on(&column.changed, &merging));
            let left = column.left_behind(roster);
            let of_other_sheets = renewal.as_ref().map(|it| it.among(&left) - &column.unread);
            *people |= &left - of_other_sheets.unwrap_or_default();
            let is_mending =
                column.changed.len() < FEWEST_OF_A_GROUP && left.is_empty() && self.newcomers == 0;
            if column.changed.len() > column.repeated.len() && (renewal.is_some() || !is_mending) {
                let begun = renewal.get_or_insert_with(|| Renewal {
                    given: RoaringBitmap::new(),
                    first_newcomer: roster.end(),
                    merging: Merging::default(),
                });
                begun.given |= &column.given;
                begun.given.optimize();
            }
            if let Some(it) = &mut renewal {
                it.merging = merging;
            }
            renewed.fields.extend(renewal.map(|it| (key, it)));
        }
        all.retain(|_, people| !people.is_empty());
        Outdated(all)
    }

    /// For someone on the roster who stays. `row` is what the list gives her, with the headings of the cells that
    /// it could not read, or `None` if it lacks her.
    pub fn note(&mut self, by: &Regrouping, known: &Listed, row: Option<(&Person, &[&String])>) {
        let Some(Uid { number, .. }) = Uid::parse(&known.uid) else {
            return;
        };
        self.newcomers = self.newcomers.saturating_sub(row.is_some().into());
        for column in &mut self.columns {
            if row.is_some_and(|it| it.0.fields.contains_key(&column.heading)) {
                column.given.insert(number);
            }
        }
        for (name, old) in (known.person.fields.iter()).filter(|it| !it.1.trim().is_empty()) {
            if !self.places.contains_key(name) {
                let key = group_key(by.renamings.field(name).unwrap_or(name));
                let place = (self.columns.iter()).position(|it| group_key(&it.heading) == key);
                self.places.insert(name.clone(), place);
            }
            let Some(column) = self.places[name].map(|it| &mut self.columns[it]) else {
                continue;
            };
            match row.map(|(given, unread)| (given.fields.get(&column.heading), unread)) {
                None => &mut column.unlisted,
                Some((Some(new), _)) if new.trim() == old.trim() => &mut column.repeated,
                Some((None, unread)) if unread.contains(&&column.heading) => &mut column.unread,
                Some((Some(_), _)) => &mut column.changed,
                Some((None, _)) => continue,
            }
            .insert(number);
        }
    }
}

impl Column {
    /// Those whom it leaves behind, if it renews the values of the whole roster or of one of their groups.
    fn left_behind(&self, roster: &Roster) -> RoaringBitmap {
        let mut left = RoaringBitmap::new();
        if self.changed.len() >= self.repeated.len() {
            left |= &self.unread;
        }
        if self.changed.is_empty() {
            return left;
        }
        let groups = roster.members_of_groups().map(|it| (it, FEWEST_OF_A_GROUP));
        for (people, fewest) in groups.chain([(roster.present(), 1)]) {
            let [changed, repeated, unread, unlisted] =
                [&self.changed, &self.repeated, &self.unread, &self.unlisted]
                    .map(|it| it.intersection_len(people));
            if changed >= fewest && changed > repeated && changed + repeated + unread >= unlisted {
                left |= (people & &self.unlisted) | (people & &self.unread);
            }
        }
        left
    }
}
