//! Recognizing someone who opted out when she is added again, and nobody else for her.
//!
//! An opt-out belongs to an id in any spelling together with a name. Under another name the
//! organizer is asked.

use std::collections::{BTreeMap, BTreeSet};

use roaring::RoaringBitmap;

use super::names::{group_key, id_key};
use super::person::{Arrival, Person};
use super::rows::{self, Entry};
use crate::error::Error;
use crate::store::{Store, unless_damaged};

type Tag = [u8; 32];

#[derive(Default)]
pub struct OptOuts {
    pub present: RoaringBitmap,
    /// The same people, by [`id_key`].
    ids: BTreeSet<(String, u32)>,
    /// Those who were removed, by their ids' tags, with their names' if those were kept.
    removed: BTreeMap<(Tag, u32), Option<Tag>>,
}

/// Someone who opted out under the id that is being added.
pub struct Namesake {
    pub number: u32,
    /// They have one name, which is not empty.
    pub has_the_name: bool,
}

impl OptOuts {
    pub fn index(&mut self, number: u32, entry: &Entry) {
        match entry {
            Entry::Present(record) if record.opted_out => {
                self.present.insert(number);
                self.ids.insert((id_key(&record.person.id), number));
            }
            Entry::OptedOutId(id) => drop(self.removed.insert((*id, number), None)),
            Entry::OptedOut { id, name } => drop(self.removed.insert((*id, number), Some(*name))),
            Entry::Present(_) | Entry::Removed => {}
        }
    }

    /// `entry` is `None` if it could not be read.
    pub fn unindex(&mut self, number: u32, entry: Option<&Entry>) {
        let was_out = self.present.remove(number);
        match entry {
            Some(Entry::Present(record)) if was_out => {
                self.ids.remove(&(id_key(&record.person.id), number));
            }
            Some(Entry::OptedOutId(id) | Entry::OptedOut { id, .. }) => {
                self.removed.remove(&(*id, number));
            }
            Some(_) => {}
            None => self.ids.retain(|(_, owner)| *owner != number),
        }
    }

    pub fn namesakes(&self, store: &Store, person: &Person) -> Result<Vec<Namesake>, Error> {
        let mut found = Vec::new();
        if self.ids.is_empty() && self.removed.is_empty() {
            return Ok(found);
        }
        let mut note = |number, name: Option<Tag>| {
            let has_the_name =
                !person.name.is_empty() && name == Some(name_tag(store, &person.name));
            found.push(Namesake {
                number,
                has_the_name,
            });
        };
        let key = id_key(&person.id);
        for (_, number) in self.ids.range((key.clone(), 0)..=(key.clone(), u32::MAX)) {
            let record = unless_damaged(rows::record(store, *number))?;
            let name = record.map(|it| name_tag(store, &it.person.name));
            note(*number, name);
        }
        if !self.removed.is_empty() {
            for spelling in spellings(&person.id, key) {
                let id = id_tag(store, &spelling);
                for ((_, number), name) in self.removed.range((id, 0)..=(id, u32::MAX)) {
                    note(*number, *name);
                }
            }
        }
        Ok(found)
    }

    /// What adding this person would meet.
    pub fn arrival(&self, store: &Store, person: &Person) -> Result<Arrival, Error> {
        let namesakes = self.namesakes(store, person)?;
        Ok(match () {
            () if namesakes.is_empty() => Arrival::Willing,
            // Her name is asked about when she is given one.
            () if person.name.is_empty() => Arrival::OptedOut,
            () if namesakes.iter().any(|it| it.has_the_name) => Arrival::OptedOut,
            () => Arrival::Undecided,
        })
    }
}

/// All that stays of someone who opted out and is removed.
pub fn remains(store: &Store, person: &Person) -> Entry {
    Entry::OptedOut {
        id: id_tag(store, &id_key(&person.id)),
        name: name_tag(store, &person.name),
    }
}

/// An [`Entry::OptedOutId`] has the hash of an id as it was spelled, so the usual spellings are tried.
fn spellings(id: &str, key: String) -> BTreeSet<String> {
    let mut letters = key.chars();
    let first = letters.next().into_iter().flat_map(char::to_uppercase);
    let capitalized = first.chain(letters).collect();
    [id.into(), capitalized, key.to_uppercase(), key].into()
}

fn id_tag(store: &Store, id: &str) -> Tag {
    store.tag("opted out", id.as_bytes())
}

fn name_tag(store: &Store, name: &str) -> Tag {
    store.tag("opted-out name", group_key(name).as_bytes())
}
