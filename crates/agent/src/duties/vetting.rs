//! Holding a list of changes to the roster against the alerts that are still to go, and against rules and tokens.

use roaring::RoaringBitmap;

use crate::books::Books;
use crate::error::NamedBy;
use crate::following::Follower;
use crate::outbox::snapshot::differences::{Differences, Unsent};
use crate::roster::departures::Watched;
use crate::roster::import::Slice;
use crate::roster::{Roster, rows};
use crate::store::unless_damaged;
use crate::threads;
use crate::{Answer, Change, Person, Regrouping, Result, Roles, tokens};

/// People whom one step reads: about ten milliseconds' work.
const OTHERS_SLICE: usize = 2_000;

/// Takes the staged slices through a [`Regrouping`], and then anyone else on whom that bears.
pub struct Vetting {
    pub regrouping: Regrouping,
    pub differences: Differences,
    /// As the slices have them, if they change any.
    roles: Option<Roles>,
    next_slice: u32,
    /// Those whose details the slices replace, or whom they remove.
    listed: RoaringBitmap,
    next_other: Option<u32>,
}

impl Vetting {
    pub fn new(books: &Books, follower: &Follower, answers: &[Answer]) -> Result<Self> {
        Ok(Self {
            differences: Differences::new(books.checker().unsent()?, answers)?,
            regrouping: regrouping(books, follower, answers)?,
            roles: None,
            next_slice: 0,
            listed: RoaringBitmap::new(),
            next_other: Some(0),
        })
    }

    /// It starts again if more is named or merged than was.
    pub fn watch(&mut self, watched: Watched, unsent: Vec<Unsent>) {
        if !self.differences.watch(unsent) || !self.regrouping.watched.covers(&watched) {
            self.regrouping.watched = watched;
            self.restart();
        }
    }

    fn restart(&mut self) {
        self.regrouping.restart();
        self.differences.restart();
        self.listed.clear();
        (self.next_slice, self.next_other) = (0, Some(0));
    }

    fn is_idle(&self) -> bool {
        self.regrouping.is_idle() && self.differences.alerts.is_empty()
    }

    fn note(&mut self, roster: &Roster, number: u32, before: Person, after: &Person) {
        if !self.differences.alerts.is_empty() {
            let after = self.regrouping.after.expand(after.clone());
            let (renamings, before) = (&self.regrouping.renamings, roster.roles.expand(before));
            self.differences.note(renamings, number, &before, &after);
        }
    }

    /// Does one slice, and returns whether nothing is left.
    pub fn step(&mut self, books: &Books) -> Result<bool> {
        let (roster, store) = (&books.roster, &books.store);
        if self.is_idle() {
            return Ok(true);
        }
        let number = self.next_slice;
        if let Some(Slice(mut changes)) = store.find(number)? {
            self.next_slice += 1;
            if self.follow(books, &mut changes)? {
                store.put(number, &Slice(changes))?;
            }
            return Ok(false);
        }
        let Some(from) = self
            .next_other
            .filter(|_| self.regrouping.reaches_everyone())
        else {
            return Ok(true);
        };
        let (mut others, mut changes) = (roster.present().range(from..), Vec::new());
        for other in RoaringBitmap::from_iter(others.by_ref().take(threads::slice(OTHERS_SLICE)))
            - &self.listed
        {
            if let Some(record) = unless_damaged(rows::record(store, other))? {
                let mut after = record.person.clone();
                self.regrouping.follow(&record.person, &mut after)?;
                if after != record.person {
                    self.note(roster, other, record.person, &after);
                    changes.push(Change::Put(after));
                }
            }
        }
        self.differences.settle(store)?;
        self.next_other = others.next();
        if from == 0 && self.regrouping.after != *self.roles.as_ref().unwrap_or(&roster.roles) {
            changes.push(Change::Roles(self.regrouping.after.clone()));
        }
        if !changes.is_empty() {
            store.put(number, &Slice(changes))?;
            self.next_slice += 1;
        }
        Ok(false)
    }

    /// Returns whether a renaming has altered any of them.
    pub fn follow(&mut self, books: &Books, changes: &mut [Change]) -> Result<bool> {
        let (roster, store) = (&books.roster, &books.store);
        if self.is_idle() {
            return Ok(false);
        }
        let mut is_altered = false;
        for change in changes {
            let (holder, is_same, after) = match change {
                Change::Put(person) => (roster.number(&person.id), true, Some(person)),
                Change::Move { from, person } => (roster.number(from), true, Some(person)),
                Change::Replace(person) => (roster.number(&person.id), false, Some(person)),
                Change::Remove(id) => (roster.number(id), false, None),
                Change::Roles(roles) if self.roles.is_none() => {
                    self.regrouping.set_roles(roles.clone());
                    self.roles = Some(roles.clone());
                    self.restart();
                    return Ok(is_altered);
                }
                Change::Roles(_) | Change::OptOut(_) => continue,
            };
            let holder = holder.ok();
            // Otherwise her id may be another's by now.
            let first = holder.filter(|it| self.listed.insert(*it));
            let Some(after) = after else {
                continue;
            };
            let record = holder.filter(|_| is_same);
            let record = record.map(|it| unless_damaged(rows::record(store, it)));
            let before = record.transpose()?.flatten().map(|it| it.person);
            let given = Person::clone(after);
            (self.regrouping).follow(before.as_ref().unwrap_or(&Person::default()), after)?;
            if let Some((number, before)) = first.zip(before) {
                self.note(roster, number, before, after);
            }
            is_altered |= *after != given;
        }
        self.differences.settle(store)?;
        Ok(is_altered)
    }
}

pub fn regrouping(books: &Books, follower: &Follower, answers: &[Answer]) -> Result<Regrouping> {
    let watched = watched(books, follower)?;
    Regrouping::new(&books.roster, &books.store, watched, answers)
}

/// All that scheduled alerts, rules and tokens name.
pub fn watched(books: &Books, follower: &Follower) -> Result<Watched> {
    let mut watched = books.checker().watched()?;
    for mut rule in follower.rules().values().cloned() {
        rule.language_field = (rule.language_field).or_else(|| books.roster.language_field());
        watched.add(&mut rule, NamedBy::Rule, None);
    }
    for (_, mut row) in tokens::all(&books.store)? {
        watched.add(&mut row.token.may, NamedBy::Token, None);
    }
    Ok(watched)
}
