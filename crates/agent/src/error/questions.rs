//! What an error says of the people whom a request bears on, and what it asks the organizer.

use std::fmt;

use lantern_notification::AlertId;
use serde::{Deserialize, Serialize};

use crate::names::label::Label;

/// How many people something bears on, and who the first few are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Affected {
    pub count: u64,
    pub first: Vec<Flagged>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flagged {
    pub id: String,
    pub name: String,
    pub reason: String,
}

impl Affected {
    pub(crate) const NAMED: usize = 10;

    pub(crate) fn add(&mut self, id: &str, name: &str, reason: String) {
        self.count += 1;
        if self.first.len() < Self::NAMED {
            let (id, name) = (id.into(), name.into());
            self.first.push(Flagged { id, name, reason });
        }
    }
}

impl fmt::Display for Affected {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let noun = if self.count == 1 { "person" } else { "people" };
        let describe = |Flagged { id, name, reason }: &Flagged| {
            format!("{} ({reason})", format!("{id} {name}").trim_end())
        };
        let first = Vec::from_iter(self.first.iter().map(describe)).join(", ");
        write!(f, "{} {noun}: {first}", self.count)?;
        match self.count.saturating_sub(self.first.len() as u64) {
            0 => Ok(()),
            more => write!(f, " and {more} more"),
        }
    }
}

/// What the organizer is asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DepartureKind {
    /// Have they left it, or is it renamed?
    Lost,
    /// A list lacks this field, and has a new column that looks like it. Is it renamed?
    Unlisted,
}

/// A question about something that these people lose, and that a scheduled alert, a rule or a token names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Departure {
    pub kind: DepartureKind,
    pub about: Label,
    /// It is being renamed, and these people do not get the new name.
    pub renamed_to: Option<String>,
    pub people: Affected,
    /// How many others have it, whom a renaming would change too.
    pub others: u64,
    /// What these people gain in its place, the commonest first.
    pub candidates: Vec<String>,
    /// Those of the candidates that people have already. Renaming to one makes the two one.
    pub existing: Vec<String>,
    pub named_by: NamedBy,
    /// One of the alerts that name it, if any does.
    pub alert: Option<Naming>,
    /// What happens, in a sentence.
    pub text: String,
}

/// If several kinds name one thing, a question speaks of the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NamedBy {
    Alert,
    Rule,
    Token,
}

impl fmt::Display for NamedBy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Alert => "a scheduled alert",
            Self::Rule => "a rule for passing alerts on",
            Self::Token => "a script's token",
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Naming {
    pub id: AlertId,
    pub text: String,
    pub send_ms: u64,
}

pub(super) fn departures(all: &[Departure]) -> String {
    let first = all.first().map_or("", |it| &it.text);
    let choice = match all.first().map(|it| it.kind) {
        Some(DepartureKind::Unlisted) => "it keeps its values, or has been renamed",
        _ => "they have left it, or it has been renamed",
    };
    match all.len() {
        ..=1 => format!("{first}; say whether {choice}"),
        count => format!("{first} (the first of {count} such questions); say whether {choice}"),
    }
}
