//! People, as callers give and get them.

use std::collections::{BTreeMap, BTreeSet};

use lantern_notification::Pair;
use serde::{Deserialize, Serialize};

use super::links::holds_invitation;
use super::uid::Uid;
use crate::error::{Error, Result};
use crate::names::{group_key, look_different, search_key};

/// The most people on one roster, removed ones included.
pub const MAX_PEOPLE: usize = 4_000_000;
/// The longest id, group name or field name, in bytes.
const MAX_LABEL_BYTES: usize = 128;
/// The most bytes in one person's id, name, fields and groups together.
const MAX_PERSON_BYTES: usize = 4096;
/// The most entries in one page of people or alerts.
const MAX_PAGE_ENTRIES: usize = 10_000;
/// The most drafts, or texts with codes, in one request.
const MAX_BATCH_ITEMS: usize = 100_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Person {
    /// The organizer's own name for this person, such as a member number. Unique on the roster,
    /// but it may be another's later.
    pub id: String,
    pub name: String,
    /// For merge fields and search.
    pub fields: BTreeMap<String, String>,
    pub groups: BTreeSet<String>,
}

/// How far a person's enrolment has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    NotInvited,
    Invited,
    Enrolled,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    /// Hers alone for good, and taken wherever an id is.
    pub uid: String,
    /// Of all that is listed here, and of which phone and invitation she has. A change that names it is refused if she has another.
    pub version: String,
    pub person: Person,
    #[serde(rename = "standing")]
    pub stage: Stage,
    /// True for an enrolled person too, while a new phone is awaited.
    pub has_invitation: bool,
    /// She has no phone, and cannot be invited.
    pub opted_out: bool,
    pub shares_phone_with: Vec<Named>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Named {
    pub id: String,
    pub name: String,
}

/// Someone about whom the caller is to decide, by when her id may be another's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identified {
    pub uid: String,
    #[serde(flatten)]
    pub named: Named,
}

/// Someone who is still on a phone that another has replaced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeftBehind {
    pub uid: String,
    /// Stands for her version for as long as her enrolment and her invitation stay as they are.
    pub phone_version: String,
    #[serde(flatten)]
    pub named: Named,
}

/// What a person who is not on the roster would meet there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arrival {
    Willing,
    /// She opted out before, under some spelling of this id.
    OptedOut,
    /// Someone did, whose name was another or is not known.
    Undecided,
    /// Someone [like her](crate::Likeness) did under another id, and was removed.
    Namesake,
}

/// What to do about others who are enrolled on a phone that is being cut off.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Others {
    CutOff,
    Keep,
}

/// A pair that was made without an invitation, by a program that plays both sides.
pub struct Enrolment {
    pub id: String,
    pub pair: Pair,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PeopleQuery {
    /// Words in any order, each part of an id, name or field, whatever its case and accents.
    pub search: Option<String>,
    pub group: Option<String>,
    pub enrolled: Option<bool>,
    pub opted_out: Option<bool>,
    /// Whether she has an unanswered invitation.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub invited: Option<bool>,
    /// Reads on to the roster's end, to say how many the search finds.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub count: bool,
    /// The `next` of the page before.
    pub from: u32,
    pub limit: usize,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PeoplePage {
    /// In the order in which they were added.
    pub people: Vec<Listed>,
    pub next: Option<u32>,
    /// How many match the other filters, whatever the search.
    pub total: u64,
    /// How many match the search too, from `from` on, if they were to be counted.
    pub found: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    pub name: String,
    pub people: u64,
    pub enrolled: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invited {
    /// With the invitation.
    pub uid: String,
    pub version: String,
    pub id: String,
    pub name: String,
    /// The single-use code to hand over.
    pub invitation: String,
    /// Those who stay on her present phone when the reply replaces it.
    pub shares_phone_with: Vec<Named>,
}

/// What came of one code.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answered {
    pub code: String,
    #[serde(flatten)]
    pub outcome: ReplyOutcome,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "outcome", rename_all = "snake_case")]
pub enum ReplyOutcome {
    Enrolled {
        id: String,
        name: String,
        shares_phone_with: Vec<Named>,
    },
    /// The person's earlier phone gets nothing more that is for her.
    Replaced {
        id: String,
        name: String,
        shares_phone_with: Vec<Named>,
        left_on_old_phone: Vec<LeftBehind>,
    },
    /// This code was taken before.
    AlreadyEnrolled {
        id: String,
        name: String,
        shares_phone_with: Vec<Named>,
    },
    /// The code was a member's leave code.
    OptedOut {
        people: Vec<Named>,
    },
    Rejected {
        reason: String,
    },
}

impl Default for PeopleQuery {
    fn default() -> Self {
        Self {
            search: None,
            group: None,
            enrolled: None,
            opted_out: None,
            invited: None,
            count: false,
            from: 0,
            limit: 100,
        }
    }
}

impl Listed {
    /// Whether the organizer must say who has this name. Only a bare entry takes its first name unasked.
    pub fn is_renamed_to(&self, name: &str) -> bool {
        !self.is_bare() && look_different(&self.person.name, name)
    }

    pub(super) fn is_bare(&self) -> bool {
        self.person.name.is_empty() && self.stage == Stage::NotInvited && !self.opted_out
    }
}

impl Person {
    pub fn with_id(id: String) -> Self {
        Self {
            id,
            ..Self::default()
        }
    }

    /// Checks the limits that the roster sets.
    pub fn check(&self) -> Result<()> {
        check_id(&self.id)?;
        self.groups
            .iter()
            .try_for_each(|group| check_label("a group's name", group))?;
        if let Some(blank) = self.groups.iter().find(|it| group_key(it).is_empty()) {
            return Err(Error::Invalid(format!("{blank:?} is no name for a group")));
        }
        self.fields
            .keys()
            .try_for_each(|field| check_label("a field's name", field))?;
        let texts = self.values().chain(self.fields.keys()).chain(&self.groups);
        if texts.clone().any(|it| holds_invitation(it)) {
            return Err(Error::Invalid(format!(
                "the details of {:.40?} have an invitation in them, with which anyone who reads the roster could join; leave it out",
                self.id
            )));
        }
        match texts.map(String::len).sum::<usize>() <= MAX_PERSON_BYTES {
            true => Ok(()),
            false => Err(Error::Invalid(format!(
                "the details of {:?} are longer than {MAX_PERSON_BYTES} bytes",
                self.id
            ))),
        }
    }

    /// Each of `words` is a [`search_key`].
    pub(crate) fn matches(&self, words: &BTreeSet<String>) -> bool {
        if words.is_empty() {
            return true;
        }
        let values = Vec::from_iter(self.values().map(|it| search_key(it)));
        (words.iter()).all(|word| values.iter().any(|it| it.contains(word)))
    }

    pub(crate) fn named(&self) -> Named {
        Named {
            id: self.id.clone(),
            name: self.name.clone(),
        }
    }

    fn values(&self) -> impl Iterator<Item = &String> + Clone {
        [&self.id, &self.name]
            .into_iter()
            .chain(self.fields.values())
    }
}

pub(crate) fn check_id(id: &str) -> Result<()> {
    match Uid::parse(id.split('@').next().unwrap_or(id)) {
        Some(_) => Err(Error::Invalid(format!(
            "{id:?} is a uid, and cannot be an id"
        ))),
        None => check_label("an id", id),
    }
}

pub(crate) fn check_label(what: &str, label: &str) -> Result<()> {
    if (1..=MAX_LABEL_BYTES).contains(&label.len()) && !label.contains(char::is_control) {
        return Ok(());
    }
    let start: String = label.chars().take(40).collect();
    Err(Error::Invalid(format!(
        "{what} must have 1 to {MAX_LABEL_BYTES} bytes and no control characters, unlike {start:?}"
    )))
}

/// For lists that are answered item by item.
pub(crate) fn check_batch(what: &str, count: usize) -> Result<()> {
    match count <= MAX_BATCH_ITEMS {
        true => Ok(()),
        false => Err(Error::Invalid(format!(
            "one request can have at most {MAX_BATCH_ITEMS} {what}"
        ))),
    }
}

pub(crate) fn check_limit(limit: usize) -> Result<()> {
    match (1..=MAX_PAGE_ENTRIES).contains(&limit) {
        true => Ok(()),
        false => Err(Error::Invalid(format!(
            "a page or a list has 1 to {MAX_PAGE_ENTRIES} entries"
        ))),
    }
}
