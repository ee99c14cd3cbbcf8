//! Those who opted out, and whom a file may bring back under a new id, as with a new email address.

use std::collections::HashMap;
use std::hash::BuildHasher;

use lantern_agent::{Agent, Likeness, Named, PeopleQuery, Person, name_key};

use super::roster::SLICE;
use super::{Error, List};

#[derive(Default)]
pub struct Leavers {
    people: Vec<Named>,
    /// An index in `people`, by the hash of each of her marks.
    marks: HashMap<u64, usize>,
}

impl Leavers {
    /// Someone whose own row is in the file is no other row's, unless her id is only an address.
    pub async fn of(agent: &Agent, list: &List) -> Result<Self, Error> {
        let (mut leavers, mut next) = (Self::default(), Some(0));
        while let Some(from) = next {
            let query = PeopleQuery {
                from,
                limit: SLICE,
                opted_out: Some(true),
                ..PeopleQuery::default()
            };
            let page = agent.people(query).await?;
            next = page.next;
            for person in page.people.into_iter().map(|it| it.person) {
                let row = list.find(&person.id).map(|it| list.entry(it)).transpose()?;
                let is_hers =
                    |name: &str| name.is_empty() || name_key(name) == name_key(&person.name);
                if person.id.contains('@') || !row.is_some_and(|it| is_hers(&it.person.name)) {
                    leavers.add(list, person, true)?;
                }
            }
        }
        // A long list has many namesakes, so its own rows count only by an address or a phone number.
        for entry in list.opted_out() {
            leavers.add(list, entry?.person, false)?;
        }
        Ok(leavers)
    }

    fn add(&mut self, list: &List, person: Person, by_name: bool) -> Result<(), Error> {
        let person = list.own_part(person);
        for mark in
            Likeness::left_by(&person).filter(|it| by_name || matches!(it, Likeness::Contact(_)))
        {
            self.marks.try_reserve(1)?;
            let hash = self.marks.hasher().hash_one(mark);
            self.marks.insert(hash, self.people.len());
        }
        let Person { id, name, .. } = person;
        self.people.push(Named { id, name });
        Ok(())
    }

    /// One of them who has this person's name, address or phone number, under another id.
    pub fn like(&self, person: &Person) -> Option<&Named> {
        self.people.first()?;
        let marks = Likeness::sought_by(person);
        let found = marks.filter_map(|it| self.marks.get(&self.marks.hasher().hash_one(it)));
        found
            .map(|it| &self.people[*it])
            .find(|it| it.id != person.id)
    }
}
