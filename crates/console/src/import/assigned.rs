//! The organizer's choices, now and when she last imported this list, as they are put over the
//! guesses. Those for another list decide nothing, and can only raise a question.

use std::collections::BTreeSet;

use lantern_agent::{Roles, group_key};

use super::headings::same;
use super::layout::list_headings;
use super::options::Choices;
use super::{Column, Error, Role, quote};

/// Where a column's role comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    Guessed,
    Remembered,
    Chosen,
}

pub struct Assigned<'a> {
    pub columns: &'a mut [Column],
    pub names: Vec<usize>,
    pub sources: Vec<Source>,
}

/// What a list is known by.
pub fn keys<'a>(columns: impl IntoIterator<Item = &'a Column>) -> BTreeSet<String> {
    columns
        .into_iter()
        .map(|it| group_key(&it.heading))
        .collect()
}

/// The question, if she gave this heading another role in any list than is guessed for it here. A
/// list that was imported before has had its questions, except about opt-outs that she named since.
pub fn contest(column: &Column, is_known: bool, roles: &Roles) -> Option<&'static str> {
    let key = group_key(&column.heading);
    let mut others = roles.lists.for_heading(&key);
    others.find_map(|role| match role {
        _ if role == column.role || column.role == Role::Id => None,
        Role::OptOut => Some("had opt-outs in another list"),
        _ if is_known => None,
        Role::Name => Some("had names in another list"),
        Role::Groups => Some("had groups in another list"),
        Role::Field => Some("was a detail to keep in another list"),
        Role::Skip => Some("was left out of another list"),
        Role::Id | Role::Undecided => None,
    })
}

impl Assigned<'_> {
    /// A list that was imported before is read as it was then.
    pub fn remember(&mut self, roles: &Roles) {
        let mut has_names = false;
        for choice in roles.lists.of(&keys(&*self.columns)).unwrap_or_default() {
            let is_it = |it: &Column| group_key(&it.heading) == choice.key;
            let Some(index) = self.columns.iter().position(is_it) else {
                continue;
            };
            let is_first_name =
                choice.role == Role::Name && !std::mem::replace(&mut has_names, true);
            if is_first_name || choice.role == Role::Id {
                self.clear(choice.role);
            }
            self.set(index, choice.role, Source::Remembered);
        }
    }

    /// Naming one column for names or groups takes that role from the others. If she named it only
    /// because it was contested, she may not have meant that, so these are questions too,
    /// unless she settled them in just that way when they last stood side by side.
    pub fn fellows_of_answers(&self, is_known: bool, choices: Choices) -> Vec<usize> {
        let options = choices.options;
        let is_among =
            |it: &Column, named: &[String]| named.iter().any(|name| same(&it.heading, name));
        let is_answer = |named: &[String]| {
            let mut hers = self.columns.iter().filter(|it| is_among(it, named));
            hers.any(|it| contest(it, is_known, choices.roles).is_some())
        };
        let was_settled = |fellow: &Column, named: &[String]| {
            let hers = self.columns.iter().filter(|it| is_among(it, named));
            let (hers, key) = (keys(hers), group_key(&fellow.heading));
            let all = &hers | &[key.clone()].into();
            choices.roles.lists.latest_with(&all).is_some_and(|then| {
                let role = |key: &String| then.iter().find(|it| it.key == *key).map(|it| it.role);
                hers.iter().all(|it| role(it) == Some(fellow.role))
                    && role(&key).is_none_or(|it| it == Role::Field)
            })
        };
        let sets = [(Role::Name, &options.name), (Role::Groups, &options.groups)];
        let loses_role = |it: &Column| {
            (sets.iter()).any(|(role, named)| {
                it.role == *role && is_answer(named) && !was_settled(it, named)
            })
        };
        let named = [
            &options.field,
            &options.skip,
            &options.opt_out,
            &options.groups,
            &options.name,
            options.id.as_slice(),
        ];
        let is_fellow = |it: &Column| loses_role(it) && !named.iter().any(|all| is_among(it, all));
        Vec::from_iter((0..self.columns.len()).filter(|it| is_fellow(&self.columns[*it])))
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
                    Source::Chosen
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
