//! What an import did, or would do.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use lantern_agent::{Departure, Person, Renamed, Upserted};
use serde::{Deserialize, Serialize};

use super::{Column, Options, quote};

/// How many entries each of a report's lists has, unless more are asked for, and at most.
const LISTED: u64 = 200;
const MOST_LISTED: u64 = 50_000;

/// How a file was read, as far as reading got.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// Why the file cannot be imported with these options.
    pub problem: Option<String>,
    /// The workbook's visible sheets.
    pub sheets: Vec<String>,
    pub header_row: u32,
    pub columns: Vec<Column>,
    /// The headings of the name's columns, in the order in which they are joined.
    pub names: Vec<String>,
    pub people: u64,
    /// Rows whose id was on an earlier row.
    pub repeats: u64,
    /// Rows that describe nobody, and the reasons for the first of them.
    pub skipped: u64,
    pub skipped_because: Vec<String>,
    /// Rows that may not be members.
    pub blocks: Counted<Block>,
    /// The values that are not certain to let alerts through, or to opt out.
    pub statuses: Vec<Status>,
    /// Cells that hold an error, a formula with no result or a rounded number. The roster keeps what it has for them.
    pub unread: Counted<String>,
    /// How many of the file's people each group has.
    pub groups: BTreeMap<String, u64>,
    /// The first few people.
    pub sample: Vec<Person>,
    pub changes: Upserted,
    /// The people who are not on the roster yet. Their differences are from nothing.
    pub added: Counted<Update>,
    pub updates: Counted<Update>,
    /// Those who are not in the file and change all the same, as by a renaming.
    pub others: Counted<Update>,
    /// The changes that the preview named by [`Options::since`] did not have.
    pub unforeseen: Counted<Unforeseen>,
    /// What a scheduled alert names and people lose, if no answer covers that.
    pub departures: Vec<Departure>,
    /// Ids that have another name, or another spelling. The undecided come first.
    pub renamed: Counted<Rename>,
    /// How many of the file's people have opted out, by its word or the roster's.
    pub opted_out: u64,
    /// People on the roster who are not in the file, less those who have opted out.
    pub missing: Counted<Missing>,
    pub removed: u64,
    /// Everyone who loses a phone or an invitation, however many they are.
    pub cut_off: Vec<CutOff>,
    /// Stands for exactly these changes to exactly these people, for [`Options::confirm`](super::Options).
    pub plan: String,
}

/// How many there are, and the first of them after [`Options::from`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Counted<T> {
    pub count: u64,
    pub first: Vec<T>,
    /// The places of those that are listed.
    #[serde(skip)]
    pub(super) window: Range<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Block {
    pub first_row: u32,
    pub last_row: u32,
    pub doubt: Doubt,
    /// Its rows, its first cells and the doubt, in words.
    pub text: String,
    /// `None` until she has said.
    pub keep: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Doubt {
    /// They are like the members, and follow a gap.
    Gap,
    /// Their ids have another form.
    Form,
    /// They lack details that everyone above has.
    Blanks,
    /// They have another number of cells than the headings.
    Width,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub column: String,
    pub value: String,
    /// How many rows have it.
    pub rows: u64,
    pub first_row: u32,
    /// `None` until she has said, now or at an earlier import.
    pub opts_out: Option<bool>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unforeseen {
    /// `added`, `changed` or `removed`.
    pub what: String,
    #[serde(flatten)]
    pub change: Update,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Update {
    pub id: String,
    pub name: String,
    pub differences: Vec<Difference>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Difference {
    /// `id`, `name`, `groups`, `opted out` or a field's name.
    pub what: String,
    pub old: String,
    pub new: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rename {
    pub id: String,
    /// `None` for someone who opted out and was removed. Unless they share an id, `old` is the new one's name.
    pub old_id: Option<String>,
    pub old: String,
    pub new: String,
    /// The earlier person has opted out.
    pub opted_out: bool,
    pub decision: Option<Renamed>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Missing {
    pub id: String,
    pub name: String,
    pub enrolled: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CutOff {
    pub id: String,
    pub name: String,
    /// Otherwise she has only an invitation.
    pub enrolled: bool,
    pub cause: Cause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    OptedOut,
    NewPerson,
    Removed,
}

impl fmt::Display for Rename {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [id, old, new] = [&self.id, &self.old, &self.new].map(|it| quote(it));
        match &self.old_id {
            None if !self.old.is_empty() => {
                write!(
                    f,
                    "someone with the name, email address or phone number of {old} opted out and was removed, and the file has {id} for {new}"
                )
            }
            None => write!(f, "someone opted out under the id {id}, which is now {new}"),
            Some(same) if *same == self.id => write!(f, "the id {id} was {old} and is now {new}"),
            Some(other) if self.opted_out => write!(
                f,
                "{old} opted out under the id {}, and the file has {id} for {new}",
                quote(other)
            ),
            Some(other) => write!(
                f,
                "the roster has {} for {old}, and the file has {id} for {new}",
                quote(other)
            ),
        }
    }
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &*self.value {
            "" => write!(f, "a blank in row {}", self.first_row),
            value => write!(f, "{} in row {}", quote(value), self.first_row),
        }
    }
}

impl Report {
    pub(super) fn new(options: &Options) -> Self {
        let from = options.from.unwrap_or(0);
        let window = from..from.saturating_add(options.listed.unwrap_or(LISTED).min(MOST_LISTED));
        Self {
            blocks: Counted::of(&window),
            unread: Counted::of(&window),
            added: Counted::of(&window),
            updates: Counted::of(&window),
            others: Counted::of(&window),
            unforeseen: Counted::of(&window),
            renamed: Counted::of(&window),
            missing: Counted::of(&window),
            ..Self::default()
        }
    }

    pub(super) fn skip(&mut self, reason: impl FnOnce() -> String) {
        let is_listed = self.unread.window.contains(&self.skipped);
        self.skipped_because.extend(is_listed.then(reason));
        self.skipped += 1;
    }
}

impl<T> Default for Counted<T> {
    fn default() -> Self {
        Self::of(&(0..LISTED))
    }
}

impl<T> Counted<T> {
    fn of(window: &Range<u64>) -> Self {
        Self {
            count: 0,
            first: Vec::new(),
            window: window.clone(),
        }
    }

    /// For entries that are found meanwhile, and are to come after all of these.
    pub(super) fn sequel(&self) -> Self {
        Self::of(&(0..self.window.end))
    }

    pub(super) fn append(&mut self, sequel: Self) {
        let count = self.count + sequel.count;
        sequel.first.into_iter().for_each(|it| self.add(|| it));
        self.count = count;
    }

    pub(super) fn add(&mut self, entry: impl FnOnce() -> T) {
        (self.first).extend(self.window.contains(&self.count).then(entry));
        self.count += 1;
    }
}
