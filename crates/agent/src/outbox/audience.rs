//! Whom an alert is for. That is looked up when it is accepted, and again when it starts.

use lantern_notification::AlertId;
use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};
use crate::roster::person::check_label;

/// How many of a list of people an alert's row has in their order. The rest are only among its recipients.
const NAMED_PEOPLE: usize = 1_000;
/// A mix is kept whole in its alert's row, which is written about once a second while it goes.
const MOST_NAMES: usize = 10_000;
const MOST_FILTERS: usize = 4;
/// Of the values in a mix, or in an alert's texts. Each is compared in any spelling at every look-up.
const MOST_VALUE_BYTES: usize = 256 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Audience {
    /// Everyone who has enrolled.
    Everyone,
    /// Those of the group who have enrolled.
    Group(String),
    /// Those of them who have enrolled.
    People(Vec<String>),
    /// Those that an earlier alert was for and who are still on the roster. For a correction
    /// of that alert, those who may have it or are still due it.
    RecipientsOf(AlertId),
    Mix(Box<Mix>),
}

/// Those whom any of the first three takes in, who pass every filter, and who are not left out.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Mix {
    pub everyone: bool,
    pub groups: Vec<String>,
    pub people: Vec<String>,
    pub only: Vec<Filter>,
    pub except_groups: Vec<String>,
    pub except_people: Vec<String>,
}

/// Passes those who have one of these values. A blank stands for having none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Filter {
    pub field: String,
    pub values: Vec<String>,
}

impl Default for Audience {
    /// Nobody, so that a draft that names no audience is an error.
    fn default() -> Self {
        Self::People(Vec::new())
    }
}

impl Audience {
    /// What a draft has if it names no audience.
    pub fn is_unset(&self) -> bool {
        matches!(self, Self::People(ids) if ids.is_empty())
    }

    pub fn mix(&self) -> Option<&Mix> {
        match self {
            Self::Mix(mix) => Some(mix),
            _ => None,
        }
    }

    /// Those whom it takes in by name.
    pub fn people(&self) -> &[String] {
        match self {
            Self::People(people) => people,
            to => to.mix().map_or(&[], |it| &it.people),
        }
    }

    pub fn filters(&self) -> &[Filter] {
        self.mix().map_or(&[], |it| &it.only)
    }

    /// The same, with `rename` applied to each list of people.
    pub(super) fn renamed(&self, rename: impl Fn(&[String]) -> Vec<String>) -> Self {
        match self {
            Self::People(named) => Self::People(rename(&named[..named.len().min(NAMED_PEOPLE)])),
            Self::Mix(mix) => Self::Mix(Box::new(Mix {
                people: rename(&mix.people),
                except_people: rename(&mix.except_people),
                ..Mix::clone(mix)
            })),
            to => to.clone(),
        }
    }

    pub(super) fn check_limits(&self) -> Result<()> {
        let Some(it) = self.mix() else {
            return Ok(());
        };
        check_values(it.only.iter().flat_map(|it| &it.values))?;
        check_values(it.groups.iter().chain(&it.except_groups))?;
        let reason = match () {
            () if it.only.len() > MOST_FILTERS => {
                format!("an audience can be narrowed by at most {MOST_FILTERS} fields")
            }
            () if it.names().count() > MOST_NAMES => {
                format!("a mix can name at most {MOST_NAMES} groups, people and values")
            }
            () if !it.everyone && it.groups.is_empty() && it.people.is_empty() => {
                "say whom the alert is for: everyone, groups or people".into()
            }
            () => {
                return (it.only.iter())
                    .try_for_each(|it| check_label("a field's name", &it.field));
            }
        };
        Err(Error::Invalid(reason))
    }
}

impl Mix {
    /// Every group, person and value.
    pub(super) fn names(&self) -> impl Iterator<Item = &String> {
        let lists = [
            &self.groups,
            &self.people,
            &self.except_groups,
            &self.except_people,
        ];
        (lists
            .into_iter()
            .chain(self.only.iter().map(|it| &it.values)))
        .flatten()
    }
}

pub(super) fn check_values<'a>(values: impl Iterator<Item = &'a String>) -> Result<()> {
    match values.map(String::len).sum::<usize>() <= MOST_VALUE_BYTES {
        true => Ok(()),
        false => Err(Error::Invalid(format!(
            "the groups or values that an alert names can have at most {MOST_VALUE_BYTES} bytes together"
        ))),
    }
}

impl std::fmt::Display for Mix {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        let named = |groups: &[String], people: &[String]| {
            let groups = groups.iter().map(|it| format!("the group {it}"));
            Vec::from_iter(groups.chain(people.iter().cloned())).join(", ")
        };
        match self.everyone {
            true => write!(out, "everyone")?,
            false => write!(out, "{}", named(&self.groups, &self.people))?,
        }
        for Filter { field, values } in &self.only {
            write!(out, "; only if {field} is {}", any_of(values))?;
        }
        match named(&self.except_groups, &self.except_people).as_str() {
            "" => Ok(()),
            others => write!(out, "; except {others}"),
        }
    }
}

/// Values of a field, in words.
pub fn any_of(values: &[String]) -> String {
    let words = values.iter().map(|it| match it.trim() {
        "" => "blank",
        value => value,
    });
    Vec::from_iter(words).join(" or ")
}
