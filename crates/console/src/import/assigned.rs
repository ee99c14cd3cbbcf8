//! The organizer's choices, now and at earlier imports, as they are put over the guesses.

use std::collections::BTreeSet;

use lantern_agent::{Choice, group_key};

use super::headings::same;
use super::layout::list_headings;
use super::options::Choices;
use super::{Column, Error, Role, quote};

/// Where a column's role comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    Guessed,
    /// She chose for another list, and this one has reason to mean something else.
    Contested,
    /// She gave its usual role to another column.
    Implied,
    Remembered,
    Chosen,
}

pub struct Assigned<'a> {
    pub columns: &'a mut [Column],
    pub names: Vec<usize>,
    pub sources: Vec<Source>,
}

/// What a list is known by.
pub fn keys(columns: &[Column]) -> BTreeSet<String> {
    columns.iter().map(|it| group_key(&it.heading)).collect()
}

impl Assigned<'_> {
    /// A list that was imported before is read as it was then. A new one takes what she last chose
    /// for each heading, unless that is in doubt. No list passes over a column of opt-outs unasked.
    pub fn remember(&mut self, Choices { roles, fields, .. }: Choices) {
        let keys = keys(self.columns);
        let own = roles.lists.of(&keys);
        let is_own = |key: &str| own.is_some_and(|all| all.iter().any(|it| it.key == key));
        let mut others = roles.lists.latest(&keys);
        others.retain(|it| match it.role {
            Role::Id => false,
            Role::OptOut => !is_own(&it.key),
            _ => own.is_none(),
        });
        let is_named_otherwise = self.names.iter().any(|index| {
            let key = group_key(&self.columns[*index].heading);
            !others.iter().any(|it| it.key == key)
        });
        let is_contested = |choice: &Choice| {
            let is_field = || fields.iter().any(|it| group_key(it) == choice.key);
            match choice.role {
                Role::Field => false,
                Role::Name | Role::Groups
                    if roles.find(&choice.key).is_some_and(|it| it.is_field) =>
                {
                    true
                }
                Role::Name => is_named_otherwise,
                Role::Groups => false,
                _ => is_field(),
            }
        };
        let own = own.into_iter().flatten().map(|it| (it, true));
        let mut has_names = false;
        for (choice, is_own) in own.chain(others.iter().map(|it| (*it, false))) {
            let is_it = |it: &Column| group_key(&it.heading) == choice.key;
            let Some(index) = self.columns.iter().position(is_it) else {
                continue;
            };
            // A file that has nothing else to tell people apart by needs its guess.
            if !is_own && self.columns[index].role == Role::Id {
                continue;
            }
            if !is_own && is_contested(choice) && self.columns[index].role != choice.role {
                self.sources[index] = Source::Contested;
                continue;
            }
            let is_first_name =
                choice.role == Role::Name && !std::mem::replace(&mut has_names, true);
            if is_first_name || choice.role == Role::Id {
                self.clear(choice.role);
            }
            let source = if choice.is_implied {
                Source::Implied
            } else {
                Source::Remembered
            };
            self.set(index, choice.role, source);
        }
    }

    pub fn choose(&mut self, Choices { options, .. }: Choices) -> Result<(), Error> {
        let chosen = [
            (Role::Field, &options.field[..]),
            (Role::Skip, &options.skip),
            (Role::OptOut, &options.opt_out),
            (Role::Groups, &options.groups),
            (Role::Name, &options.name),
            (Role::Id, options.id.as_slice()),
        ];
        for (role, wanted) in chosen.into_iter().filter(|it| !it.1.is_empty()) {
            if matches!(role, Role::Id | Role::Name | Role::Groups) {
                self.clear(role);
            }
            for heading in wanted {
                let is_it = |it: &Column| same(&it.heading, heading);
                let Some(index) = self.columns.iter().position(is_it) else {
                    let (heading, all) = (quote(heading), list_headings(self.columns));
                    return Err(Error::Ambiguous(format!(
                        "no column is headed {heading}; choose from {all}"
                    )));
                };
                self.set(index, role, Source::Chosen);
            }
        }
        Ok(())
    }

    /// She has given this role to other columns.
    fn clear(&mut self, role: Role) {
        for (column, source) in self.columns.iter_mut().zip(&mut self.sources) {
            if column.role == role {
                column.role = Role::Field;
                *source = if role == Role::Groups {
                    Source::Implied
                } else {
                    Source::Guessed
                };
            }
        }
        self.names.retain(|_| role != Role::Name);
    }

    fn set(&mut self, index: usize, role: Role, source: Source) {
        (self.columns[index].role, self.sources[index]) = (role, source);
        self.names.retain(|it| *it != index || role == Role::Id);
        self.names.extend((role == Role::Name).then_some(index));
    }
}
