//! Whom an alert is for. That is looked up when it is accepted, and again when it starts.

use lantern_notification::AlertId;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::alert::State;
use super::check::Checker;
use super::stored::Stored;
use crate::error::Error;
use crate::roster::person::check_label;

/// How many of a list of people an alert's status names.
const NAMED_PEOPLE: usize = 3;
/// A mix is kept whole in its alert's row, which is written about once a second while it goes.
const MOST_NAMES: usize = 10_000;
const MOST_FILTERS: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Audience {
    /// Everyone who has enrolled.
    Everyone,
    /// Those of the group who have enrolled.
    Group(String),
    /// Each must have enrolled.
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
    /// Each must have enrolled.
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

impl Audience {
    pub fn mix(&self) -> Option<&Mix> {
        match self {
            Self::Mix(mix) => Some(mix),
            _ => None,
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

    pub(super) fn check_limits(&self) -> Result<(), Error> {
        let Some(it) = self.mix() else {
            return Ok(());
        };
        let lists = [&it.groups, &it.people, &it.except_groups, &it.except_people];
        let lists = lists.into_iter().chain(it.only.iter().map(|it| &it.values));
        let reason = match () {
            () if it.only.len() > MOST_FILTERS => {
                format!("an audience can be narrowed by at most {MOST_FILTERS} fields")
            }
            () if lists.map(Vec::len).sum::<usize>() > MOST_NAMES => {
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

impl Checker<'_> {
    /// For a draft, in which a name that leads to nobody is a mistake.
    pub(super) fn audience(&self, to: &Audience) -> Result<RoaringBitmap, Error> {
        let roster = self.roster;
        match to {
            Audience::Everyone => Ok(roster.present().clone()),
            Audience::Group(name) => roster.group(name).cloned(),
            Audience::People(ids) => ids.iter().map(|id| roster.enrolled_number(id)).collect(),
            Audience::RecipientsOf(earlier) => {
                let (_, earlier) = self.outbox.find(self.store, *earlier)?;
                Ok(earlier.recipients & roster.present())
            }
            Audience::Mix(mix) => {
                let mut groups = mix.groups.iter().chain(&mix.except_groups);
                groups.try_for_each(|it| roster.group(it).map(drop))?;
                (mix.people.iter()).try_for_each(|it| roster.enrolled_number(it).map(drop))?;
                (mix.except_people.iter()).try_for_each(|it| roster.number(it).map(drop))?;
                match self.unheld_values(mix)?.first() {
                    Some(it) => Err(Error::Invalid(format!("nobody on the roster has {it}"))),
                    None => self.mixed(mix, None),
                }
            }
        }
    }

    /// Whom an open alert is for, enrolled or not. That is decided when it starts.
    pub fn audience_now(&self, alert: &Stored) -> Result<RoaringBitmap, Error> {
        let audience = match &alert.to {
            _ if alert.state != State::Scheduled => Ok(alert.recipients.clone()),
            Audience::People(_) => Ok(alert.recipients.clone()),
            Audience::RecipientsOf(id) if alert.corrects == Some(*id) => {
                let original = self.outbox.find(self.store, *id);
                original.map(|(_, original)| match original.state {
                    State::Replaced => original.recipients,
                    _ => original.reached(),
                })
            }
            Audience::Mix(mix) => self.mixed(mix, alert.excepted.as_ref()),
            to => self.audience(to),
        };
        Ok(match audience {
            Err(Error::UnknownGroup(_)) => RoaringBitmap::new(),
            // The earlier alert has been erased.
            Err(Error::UnknownAlert | Error::Damaged(_)) => alert.recipients.clone(),
            audience => audience?,
        } & self.roster.present())
    }

    fn mixed(&self, mix: &Mix, excepted: Option<&RoaringBitmap>) -> Result<RoaringBitmap, Error> {
        let mut people = self.taken_in(mix) - self.excepted(mix, excepted);
        for Filter { field, values } in &mix.only {
            people &= self.roster.holders(self.store, field, values)?;
        }
        Ok(people)
    }

    /// Before any filter, and before anyone is left out.
    pub fn taken_in(&self, mix: &Mix) -> RoaringBitmap {
        match mix.everyone {
            true => self.roster.present().clone(),
            false => self.named(&mix.groups, &mix.people),
        }
    }

    /// Renaming a group must not let its members in. So if one is gone, all stay out who were
    /// left out `earlier`, when the alert was accepted.
    pub fn excepted(&self, mix: &Mix, earlier: Option<&RoaringBitmap>) -> RoaringBitmap {
        let now = self.named(&mix.except_groups, &mix.except_people);
        let is_gone = |name: &String| self.roster.group(name).is_err();
        match earlier.filter(|_| mix.except_groups.iter().any(is_gone)) {
            Some(earlier) => now | earlier,
            None => now,
        }
    }

    fn named(&self, groups: &[String], people: &[String]) -> RoaringBitmap {
        let people = people.iter().filter_map(|it| self.roster.number(it).ok());
        let groups = groups.iter().filter_map(|it| self.roster.group(it).ok());
        groups.fold(people.collect(), |all, group| all | group)
    }

    /// What an alert names that nobody on the roster has any more, in words.
    pub fn missing(&self, alert: &Stored) -> Result<Vec<String>, Error> {
        let mut missing = Vec::new();
        if let Some(mix) = alert.to.mix() {
            let groups = mix.groups.iter().chain(&mix.except_groups);
            let gone = groups.filter(|it| self.roster.group(it).is_err());
            missing.extend(gone.map(|name| format!("the group {name:?}")));
            missing.extend(self.unheld_values(mix)?);
        }
        if let Some(texts) = &alert.texts
            && !self.roster.has_field(self.store, &texts.field)?
        {
            missing.push(format!("the field {:?}", texts.field));
        }
        Ok(missing)
    }

    fn unheld_values(&self, mix: &Mix) -> Result<Vec<String>, Error> {
        let mut unheld = Vec::new();
        for Filter { field, values } in &mix.only {
            if !self.roster.has_field(self.store, field)? {
                unheld.push(format!("the field {field:?}"));
                continue;
            }
            for value in values.chunks(1).filter(|it| !it[0].trim().is_empty()) {
                if self.roster.holders(self.store, field, value)?.is_empty() {
                    unheld.push(format!("{:?} under {field:?}", value[0]));
                }
            }
        }
        Ok(unheld)
    }
}
