//! What an alert names that leads to no recipient. The alert goes to the rest, and its answer lists these.

use serde::{Deserialize, Serialize};

use crate::error::Error;
use crate::roster::GONE;

/// How many names one entry lists, and how many of those its text has.
const LISTED: usize = 100;
const WORDED: usize = 10;
/// No id or group is longer. A longer name is cut.
const NAME_BYTES: usize = 128;

/// The names that lead to no recipient for one reason.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unreached {
    pub reason: Miss,
    /// For values, whose they are.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub field: Option<String>,
    pub count: u64,
    /// The first 100 groups, values or ids.
    pub first: Vec<String>,
    /// The same for people to read, with the first ten.
    pub text: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Miss {
    UnknownGroup,
    /// It has people, and none of them gets the alert.
    EmptyGroup,
    UnknownValue,
    /// People have it, and none of them gets the alert.
    EmptyValue,
    UnknownPerson,
    NotEnrolled,
    OptedOut,
}

impl Unreached {
    pub(super) fn of<'a>(
        reason: Miss,
        field: Option<&String>,
        mut names: impl ExactSizeIterator<Item = &'a str>,
    ) -> Option<Self> {
        let count = Some(names.len()).filter(|it| *it > 0)?;
        let cut = |name: &str| name[..name.floor_char_boundary(NAME_BYTES)].to_owned();
        let first = Vec::from_iter(names.by_ref().take(LISTED).map(cut));
        let quoted = |name: &String| match name == GONE || name.starts_with("uid:") {
            true => GONE.into(),
            false => format!("\"{name}\""),
        };
        let mut list = Vec::from_iter(first.iter().take(WORDED).map(quoted)).join(", ");
        if count > WORDED {
            list += &format!(" and {} more", count - WORDED);
        }
        let groups = if count == 1 { "group" } else { "groups" };
        let under = field.map_or("", String::as_str);
        let text = match reason {
            Miss::UnknownGroup => format!("Nobody on the roster is in the {groups} {list}."),
            Miss::EmptyGroup => format!("Nobody in the {groups} {list} gets it."),
            Miss::UnknownValue => format!("Nobody on the roster has {list} under \"{under}\"."),
            Miss::EmptyValue => format!("Nobody with {list} under \"{under}\" gets it."),
            Miss::UnknownPerson => format!("Not on the roster: {list}."),
            Miss::NotEnrolled => format!("Not enrolled: {list}."),
            Miss::OptedOut => format!("Opted out: {list}."),
        };
        Some(Self {
            reason,
            field: field.cloned(),
            count: count as u64,
            first,
            text,
        })
    }

    /// The refusal of an alert that reaches nobody at all.
    pub(crate) fn refusal(all: &[Self]) -> Error {
        if let [only] = all
            && let [name] = &only.first[..]
        {
            match only.reason {
                Miss::UnknownGroup => return Error::UnknownGroup(name.clone()),
                Miss::UnknownPerson if name != GONE => return Error::UnknownPerson(name.clone()),
                Miss::NotEnrolled => return Error::NotEnrolled(name.clone()),
                _ => {}
            }
        }
        let whys = String::from_iter(all.iter().map(|it| format!(" {}", it.text)));
        let reason = format!("the alert is for nobody who has enrolled.{whys}");
        Error::Invalid(reason.trim_end_matches('.').into())
    }
}
