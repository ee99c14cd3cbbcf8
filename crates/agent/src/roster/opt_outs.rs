//! Recognizing someone who opted out when she is added again, and nobody else for her.
//!
//! An opt-out belongs to any id that she has had, in any spelling, together with a name. Under
//! another name the organizer is asked.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use roaring::RoaringBitmap;

use super::person::{Arrival, Person};
use super::rows::{self, Entry, FormerIds};
use super::spellings;
use crate::error::Result;
use crate::likeness::Likeness;
use crate::names::{id_key, name_key};
use crate::store::{Store, unless_damaged};

type Tag = [u8; 32];

const MOST_FORMER_IDS: usize = 16;

#[derive(Default)]
pub struct OptOuts {
    pub present: RoaringBitmap,
    /// The same people, by [`id_key`].
    ids: BTreeSet<(String, u32)>,
    /// Those who were removed, by their ids' tags, with their names' if those were kept.
    removed: BTreeMap<(Tag, u32), Option<Tag>>,
    /// The same people's names, by number, and how many have each. `None` is a name that was not kept.
    names: HashMap<u32, Option<Tag>>,
    name_counts: HashMap<Option<Tag>, u32>,
    /// The hashes of the same people's likenesses, with their numbers.
    likenesses: BTreeSet<([u8; 8], u32)>,
    /// Of everyone whose id has changed, since she may opt out later.
    former_ids: HashMap<u32, FormerIds>,
    former_holders: BTreeSet<(Tag, u32)>,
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
            Entry::OptedOutId(id) => self.add_remains(*id, number, None),
            Entry::OptedOutName { id, name } => self.add_remains(*id, number, Some(*name)),
            Entry::OptedOut {
                id,
                name,
                likenesses,
            } => {
                self.add_remains(*id, number, Some(*name));
                self.likenesses
                    .extend(likenesses.iter().map(|it| (*it, number)));
            }
            Entry::Present(_) | Entry::Removed => {}
        }
    }

    fn add_remains(&mut self, id: Tag, number: u32, name: Option<Tag>) {
        self.removed.insert((id, number), name);
        self.names.insert(number, name);
        *self.name_counts.entry(name).or_default() += 1;
    }

    pub fn former_ids(&self, number: u32) -> FormerIds {
        self.former_ids.get(&number).cloned().unwrap_or_default()
    }

    pub fn set_former_ids(&mut self, number: u32, ids: &FormerIds) {
        for id in self.former_ids.remove(&number).unwrap_or_default().0 {
            self.former_holders.remove(&(id, number));
        }
        (self.former_holders).extend(ids.0.iter().map(|id| (*id, number)));
        (self.former_ids).extend((!ids.0.is_empty()).then(|| (number, ids.clone())));
    }

    /// `entry` is `None` if it could not be read.
    pub fn unindex(&mut self, number: u32, entry: Option<&Entry>) {
        let was_out = self.present.remove(number);
        match entry {
            Some(Entry::Present(record)) if was_out => {
                self.ids.remove(&(id_key(&record.person.id), number));
            }
            Some(
                Entry::OptedOutId(id) | Entry::OptedOutName { id, .. } | Entry::OptedOut { id, .. },
            ) => {
                if let Some(Entry::OptedOut { likenesses, .. }) = entry {
                    likenesses
                        .iter()
                        .for_each(|it| _ = self.likenesses.remove(&(*it, number)));
                }
                self.removed.remove(&(*id, number));
                if let Some(name) = self.names.remove(&number) {
                    self.name_counts.entry(name).and_modify(|it| *it -= 1);
                }
            }
            Some(_) => {}
            None => self.ids.retain(|(_, owner)| *owner != number),
        }
    }

    pub fn namesakes(&self, store: &Store, person: &Person) -> Result<Vec<Namesake>> {
        if self.ids.is_empty() && self.removed.is_empty() {
            return Ok(Vec::new());
        }
        let (key, hers) = (id_key(&person.id), Some(name_tag(store, &person.name)));
        let (id, present) = (
            id_tag(store, &key),
            (key.clone(), 0)..=(key.clone(), u32::MAX),
        );
        let mut numbers = BTreeSet::from_iter(self.ids.range(present).map(|it| it.1));
        numbers.extend((self.former_holders.range((id, 0)..=(id, u32::MAX))).map(|it| it.1));
        let has_remains = |name| self.name_counts.get(name).is_some_and(|it| *it > 0);
        let mut tried = BTreeSet::from([key, name_key(&person.id)]);
        if has_remains(&None) {
            tried.extend(spellings::cased(&person.id));
        }
        if has_remains(&hers) && !person.name.is_empty() {
            tried.extend(spellings::spaced(&person.id));
        }
        for id in tried.iter().map(|it| id_tag(store, it)) {
            numbers.extend((self.removed.range((id, 0)..=(id, u32::MAX))).map(|it| it.0.1));
        }
        let mut found = Vec::new();
        for number in numbers {
            let name = match self.names.get(&number) {
                Some(name) => *name,
                None if self.present.contains(number) => {
                    let record = unless_damaged(rows::record(store, number))?;
                    record.map(|it| name_tag(store, &it.person.name))
                }
                None => continue,
            };
            found.push(Namesake {
                number,
                has_the_name: !person.name.is_empty() && name == hers,
            });
        }
        Ok(found)
    }

    /// What adding this person would meet.
    pub fn arrival(&self, store: &Store, person: &Person) -> Result<Arrival> {
        let namesakes = self.namesakes(store, person)?;
        let has_remains = || {
            let count = self.name_counts.get(&Some(name_tag(store, &person.name)));
            let is_left = |it| {
                self.likenesses
                    .range((it, 0)..=(it, u32::MAX))
                    .next()
                    .is_some()
            };
            !person.name.is_empty() && count.is_some_and(|it| *it > 0)
                || Likeness::sought_by(person).any(|it| is_left(likeness_tag(store, &it)))
        };
        Ok(match () {
            () if namesakes.is_empty() && !self.removed.is_empty() && has_remains() => {
                Arrival::Namesake
            }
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
        likenesses: Vec::from_iter(Likeness::left_by(person).map(|it| likeness_tag(store, &it))),
    }
}

pub fn note_former_id(store: &Store, ids: &mut FormerIds, id: &str) {
    let tag = id_tag(store, &id_key(id));
    ids.0.retain(|it| *it != tag);
    ids.0.insert(0, tag);
    ids.0.truncate(MOST_FORMER_IDS);
}

fn id_tag(store: &Store, id: &str) -> Tag {
    store.tag("opted out", id.as_bytes())
}

fn name_tag(store: &Store, name: &str) -> Tag {
    store.tag("opted-out name", name_key(name).as_bytes())
}

fn likeness_tag(store: &Store, likeness: &Likeness) -> [u8; 8] {
    let (purpose, value) = likeness.hashed();
    let tag = store.tag(purpose, value.as_bytes());
    *tag.first_chunk().expect("a tag is longer")
}
