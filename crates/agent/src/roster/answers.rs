//! What the organizer says of a change to groups, fields and values, and the renamings that follow from it.

use serde::{Deserialize, Serialize};

use super::index::Roster;
use super::person::check_label;
use super::renamings::Renamings;
use crate::error::{Error, Result};
use crate::names::label::Label;
use crate::names::{group_key, value_key};
use crate::store::Store;

/// What the organizer says of a group, a field or a value. If it names none, it holds for all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Answer {
    pub group: Option<String>,
    pub field: Option<String>,
    pub value: Option<String>,
    pub renamed_to: Option<String>,
    /// Those who lose it, and do not get its new name, have left it.
    pub left: bool,
    /// Alerts that are still to go take none of its new values, and a list's new column is not this field.
    pub keep: bool,
    /// They take its new values, where they had the old ones.
    pub take_new: bool,
}

/// A list of answers as one parameter of a query, which holds it as JSON.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Answers(pub Vec<Answer>);

impl Answers {
    pub fn to_query(&self) -> String {
        serde_urlencoded::to_string([("answers", self)]).expect("it is one text")
    }
}

impl TryFrom<String> for Answers {
    type Error = serde_json::Error;

    fn try_from(json: String) -> Result<Self, Self::Error> {
        serde_json::from_str(&json).map(Self)
    }
}

impl From<Answers> for String {
    fn from(answers: Answers) -> Self {
        serde_json::to_string(&answers.0).expect("answers are plain data")
    }
}

impl Answer {
    pub(super) fn label(&self) -> Result<Option<Label>> {
        let label = match (self.group.clone(), self.field.clone(), self.value.clone()) {
            (Some(group), None, None) => Label::Group { group },
            (None, Some(field), Some(value)) => Label::Value { field, value },
            (None, Some(field), None) => Label::Field { field },
            (None, None, None) if self.renamed_to.is_none() => return Ok(None),
            _ => {
                let reason = "an answer is about a group, a field, or a field and a value";
                return Err(Error::Invalid(reason.into()));
            }
        };
        Ok(Some(label))
    }
}

/// Fails unless someone has each old name or something [names](super::naming) it, and each new one can be had.
pub(super) fn renamings(
    roster: &Roster,
    store: &Store,
    answers: &[Answer],
    is_named: impl Fn(&Label) -> bool,
) -> Result<Renamings> {
    let mut all = Renamings::default();
    for answer in answers {
        let (Some(label), Some(new)) = (answer.label()?, &answer.renamed_to) else {
            continue;
        };
        let was_named = is_named(&label);
        let label = match label {
            Label::Value { field, value }
                if roster.roles.is_groups(&group_key(&field)) && roster.group(&value).is_ok() =>
            {
                Label::Group { group: value }
            }
            label => label,
        };
        let refusal = |why: &str| Err(Error::Invalid(format!("{label} {why}")));
        if !was_named && roster.having(store, &label)?.is_empty() {
            return refusal("cannot be renamed, since nobody on the roster has it");
        }
        if let Label::Value { field, .. } = &label
            && !roster.roles.gives_groups(field)
            && let Some(what) = roster.roles.stands_for(&group_key(field))
        {
            return refusal(&format!("cannot be renamed, since that stands for {what}"));
        }
        let (old, key) = match &label {
            Label::Value { value, .. } => (value_key(value), value_key(new)),
            Label::Group { group: old } | Label::Field { field: old } => {
                check_label("a new name", new)?;
                (group_key(old), group_key(new))
            }
        };
        let is_respelt = match &label {
            Label::Group { .. } => roster.spelling(&old).is_some_and(|it| it != new.trim()),
            Label::Field { .. }
                if key == old
                    && let Some(what) = roster.roles.stands_for(&key) =>
            {
                return refusal(&format!(
                    "has no spelling of its own, since it stands for {what}"
                ));
            }
            // Each person has her own spelling.
            _ => true,
        };
        if old.is_empty() || key.is_empty() || (key == old && !is_respelt) {
            return refusal("can only be renamed to another name, and neither can be blank");
        }
        let new = new.trim().to_owned();
        if all.insert(&label, new.clone()).is_some_and(|it| it != new) {
            return refusal("cannot have two new names");
        }
    }
    all.settled()
}
