//! Those who opted out, and whom a file may bring back under a new id, as with a new email address.

use std::collections::HashMap;
use std::hash::BuildHasher;

use lantern_agent::{Agent, Named, PeopleQuery, Person, name_key, search_key};

use super::likeness::contact_key;
use super::roster::SLICE;
use super::{Error, List};

#[derive(Default)]
pub struct Leavers {
    people: Vec<Named>,
    /// An index in `people`, by the hash of each of her marks.
    marks: HashMap<u64, usize>,
}

#[derive(Hash)]
enum Mark {
    /// Its words, in the alphabet's order and without accents.
    Name(Vec<String>),
    /// The same, less one word, such as a second surname.
    ShortName(Vec<String>),
    Contact(String),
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
                    let (name, short) = names(&person.name);
                    let names = (name.map(Mark::Name).into_iter())
                        .chain(short.into_iter().map(Mark::ShortName));
                    leavers.add(list, person, names)?;
                }
            }
        }
        // A long list has many namesakes, so its own rows count only by an address or a phone number.
        for entry in list.opted_out() {
            leavers.add(list, entry?.person, [].into_iter())?;
        }
        Ok(leavers)
    }

    fn add(
        &mut self,
        list: &List,
        mut person: Person,
        names: impl Iterator<Item = Mark>,
    ) -> Result<(), Error> {
        person.fields.retain(|field, _| !list.is_shared(field));
        for mark in names.chain(contacts(&person)) {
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
        let (name, short) = names(&person.name);
        let whole = name
            .into_iter()
            .flat_map(|it| [Mark::Name(it.clone()), Mark::ShortName(it)]);
        let marks = whole
            .chain(short.into_iter().map(Mark::Name))
            .chain(contacts(person));
        let found = marks.filter_map(|it| self.marks.get(&self.marks.hasher().hash_one(it)));
        found
            .map(|it| &self.people[*it])
            .find(|it| it.id != person.id)
    }
}

/// Its words, and each way to leave out one of three to five.
fn names(name: &str) -> (Option<Vec<String>>, Vec<Vec<String>>) {
    let key = search_key(name);
    let words = key.split([' ', ',', '-', '.']).filter(|it| !it.is_empty());
    let mut words = Vec::from_iter(words.map(String::from));
    words.sort();
    let places = (0..words.len()).filter(|_| (3..=5).contains(&words.len()));
    let short = places
        .map(|it| [&words[..it], &words[it + 1..]].concat())
        .collect();
    (Some(words).filter(|it| !it.is_empty()), short)
}

fn contacts(person: &Person) -> impl Iterator<Item = Mark> {
    let values = [&person.id].into_iter().chain(person.fields.values());
    values.filter_map(|it| contact_key(it).map(Mark::Contact))
}
