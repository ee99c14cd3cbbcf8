//! Reading the roster for callers.

use std::collections::BTreeSet;

use roaring::RoaringBitmap;

use super::index::Roster;
use super::person::{Identified, Listed, Named, PeoplePage, PeopleQuery, Person, Stage};
use super::rows::{self, Record};
use crate::error::Result;
use crate::names::{group_key, search_key};
use crate::store::{Store, unless_damaged};
use crate::threads;

/// A search reads this many rows before it lets the worker do something else.
const SEARCH_SLICE: usize = 2_000;
/// A shelter's one phone may serve hundreds, and each would list all the others.
const NAMED_SHARERS: usize = 50;

impl Roster {
    pub fn person(&self, store: &Store, id: &str) -> Result<Listed> {
        let number = self.number(id)?;
        self.listed(store, number, rows::record(store, number)?)
    }

    pub fn sharers(&self, store: &Store, id: &str) -> Result<Vec<Named>> {
        let number = self.number(id)?;
        match rows::record(store, number)?.pair {
            Some(pair) => self.first_on(store, pair.member(), number, usize::MAX),
            None => Ok(Vec::new()),
        }
    }

    /// A search may return a short page that has a `next`.
    pub fn page(&self, store: &Store, query: &PeopleQuery) -> Result<PeoplePage> {
        let mut people = Vec::new();
        let (total, next) = self.search(store, query, |number, record| {
            people.push(self.listed(store, number, record)?);
            Ok(people.len() < query.limit)
        })?;
        Ok(PeoplePage {
            people,
            next,
            total,
            found: None,
        })
    }

    /// How many a search finds in one slice, and where the next begins.
    pub fn count(&self, store: &Store, query: &PeopleQuery) -> Result<(u64, Option<u32>)> {
        if query.search.is_none() {
            return Ok((self.filtered(query)?.range_cardinality(query.from..), None));
        }
        let mut found = 0;
        let (_, next) = self.search(store, query, |_, _| {
            found += 1;
            Ok(true)
        })?;
        Ok((found, next))
    }

    /// Those of these few whom a search finds. A damaged entry is passed over.
    pub fn found_among(
        &self,
        store: &Store,
        few: &RoaringBitmap,
        search: Option<&str>,
    ) -> Result<Vec<Person>> {
        let (words, mut found) = (words(search), Vec::new());
        for number in few & self.present() {
            let record = unless_damaged(rows::record(store, number))?;
            found.extend(record.map(|it| it.person).filter(|it| it.matches(&words)));
        }
        Ok(found)
    }

    /// Leaving aside its search.
    pub fn filtered(&self, query: &PeopleQuery) -> Result<RoaringBitmap> {
        let group = query.group.as_ref().map(|name| self.group(name));
        let mut matching = group.unwrap_or(Ok(self.present()))?.clone();
        let invited = query.invited.map(|_| self.invited()).unwrap_or_default();
        for (wanted, people) in [
            (query.enrolled, self.enrolled()),
            (query.opted_out, &self.opt_outs.present),
            (query.invited, &invited),
        ] {
            match wanted {
                Some(true) => matching &= people,
                Some(false) => matching -= people,
                None => {}
            }
        }
        Ok(matching)
    }

    /// Visits one slice's matches while `visit` wants more. Returns a page's `total` and `next`.
    fn search(
        &self,
        store: &Store,
        query: &PeopleQuery,
        mut visit: impl FnMut(u32, Record) -> Result<bool>,
    ) -> Result<(u64, Option<u32>)> {
        let matching = self.filtered(query)?;
        let (words, mut wants_more) = (words(query.search.as_deref()), true);
        let most = threads::slice(SEARCH_SLICE);
        for (read, number) in matching.range(query.from..).enumerate() {
            if !wants_more || read == most {
                return Ok((matching.len(), Some(number)));
            }
            if let Some(record) = unless_damaged(rows::record(store, number))?
                && record.person.matches(&words)
            {
                wants_more = visit(number, record)?;
            }
        }
        Ok((matching.len(), None))
    }

    pub(super) fn listed(&self, store: &Store, number: u32, mut record: Record) -> Result<Listed> {
        let version = self.version(store, number, &record);
        let spelling = |name: &String| self.spelling(&group_key(name)).unwrap_or(name).to_owned();
        record.person.groups = record.person.groups.iter().map(spelling).collect();
        Ok(Listed {
            uid: self.uid(number).to_string(),
            version,
            stage: match (&record.pair, &record.invitation) {
                (Some(_), _) => Stage::Enrolled,
                (None, Some(_)) => Stage::Invited,
                (None, None) => Stage::NotInvited,
            },
            has_invitation: record.invitation.is_some(),
            opted_out: record.opted_out,
            shares_phone_with: match &record.pair {
                Some(pair) => self.others_on(store, pair.member(), number)?,
                None => Vec::new(),
            },
            person: record.person,
        })
    }

    /// With the uid of whoever holds that id now.
    pub fn identified(&self, named: Named) -> Option<Identified> {
        let uid = self.uid(self.number(&named.id).ok()?).to_string();
        Some(Identified { uid, named })
    }

    /// The first few besides `number` who are enrolled on the phone that has this member key.
    pub(super) fn others_on(
        &self,
        store: &Store,
        member: &[u8; 32],
        number: u32,
    ) -> Result<Vec<Named>> {
        self.first_on(store, member, number, NAMED_SHARERS)
    }

    pub(super) fn first_on(
        &self,
        store: &Store,
        member: &[u8; 32],
        number: u32,
        most: usize,
    ) -> Result<Vec<Named>> {
        let mut others = Vec::new();
        let candidates = self.candidates(member).filter(|other| *other != number);
        for other in candidates.take(most) {
            let record = unless_damaged(rows::record(store, other))?;
            others.extend(
                record
                    .filter(|it| it.is_on(member))
                    .map(|it| it.person.named()),
            );
        }
        Ok(others)
    }
}

fn words(search: Option<&str>) -> BTreeSet<String> {
    let search = search_key(search.unwrap_or_default());
    let words = search.split([' ', ',']).filter(|it| !it.is_empty());
    words.map(String::from).collect()
}
