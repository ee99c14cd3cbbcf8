//! The organizer's choices. The defaults read a tidy file.

use lantern_agent::{Answers, Renamed, Roles};
use serde::de::value::{self, StrDeserializer};
use serde::{Deserialize, Serialize};

/// Columns are named by their headings, in any case.
#[derive(Clone, Debug, Default, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
#[group(id = "import")]
pub struct Options {
    /// The column that tells people apart, such as a member number.
    #[arg(long, value_name = "COLUMN")]
    pub id: Option<String>,
    /// The column of names. Repeat it for first and last names.
    #[arg(long, value_name = "COLUMN")]
    pub name: Vec<String>,
    /// A column whose values are groups. They replace those that it gave before, or under a heading
    /// such as "Groups" or "Tags", all of a listed person's.
    #[arg(long, value_name = "COLUMN")]
    pub groups: Vec<String>,
    /// A column that says, by a yes or a date, who has opted out.
    #[arg(long, value_name = "COLUMN")]
    pub opt_out: Vec<String>,
    /// A column to keep as a merge field, whatever its heading suggests.
    #[arg(long, value_name = "COLUMN")]
    pub field: Vec<String>,
    /// A column to leave out.
    #[arg(long, value_name = "COLUMN")]
    pub skip: Vec<String>,
    /// Also put everyone in the file in this group.
    #[arg(long, value_name = "GROUP")]
    pub add_to: Option<String>,
    /// Take nobody out of a group.
    #[arg(long)]
    pub keep_groups: bool,
    /// Take listed people out of every group that the file's columns of groups do not give them.
    #[arg(long, conflicts_with = "keep_groups")]
    pub replace_groups: bool,
    /// This id has another name, and is the same person: her phone stays.
    #[arg(long, value_name = "ID")]
    pub same_person: Vec<String>,
    /// This id is someone new, even under the same name: the earlier holder is removed.
    #[arg(long, value_name = "ID")]
    pub new_person: Vec<String>,
    /// The same decision, for all other ids that have another name.
    #[arg(long, value_name = "same|new", value_parser = renamed)]
    pub renamed: Option<Renamed>,
    /// Remove everyone who is not in the file, except those who have opted out.
    #[arg(long)]
    pub remove_missing: bool,
    /// Import only if it does exactly what the preview with this plan showed.
    #[arg(long, value_name = "PLAN")]
    pub confirm: Option<String>,
    /// Name the changes that the preview with this plan did not have.
    #[arg(long, value_name = "PLAN")]
    pub since: Option<String>,
    /// How many entries each list in the answer may have, up to 50,000.
    #[arg(long, value_name = "N")]
    pub listed: Option<u64>,
    /// How many entries of each list to pass over first.
    #[arg(long, value_name = "N")]
    pub from: Option<u64>,
    /// What is renamed, and what people have left.
    #[arg(skip)]
    pub answers: Option<Answers>,
    /// Which row wins when two give one id different details.
    #[arg(long)]
    pub repeats: Option<Repeats>,
    /// People with this status get alerts. It is remembered.
    #[arg(long, value_name = "COLUMN=VALUE")]
    pub send_if: Vec<String>,
    /// People with this status are opted out. It is remembered.
    #[arg(long, value_name = "COLUMN=VALUE")]
    pub opt_out_if: Vec<String>,
    /// The doubtful rows that begin with this one are people.
    #[arg(long, value_name = "ROW")]
    pub keep_rows: Vec<u32>,
    /// The doubtful rows that begin with this one are not members. It also skips a bad row that may
    /// opt someone out.
    #[arg(long, value_name = "ROW")]
    pub skip_rows: Vec<u32>,
    /// All other doubtful rows are people.
    #[arg(long)]
    pub keep_doubtful_rows: bool,
    /// No other doubtful rows are members.
    #[arg(long, conflicts_with = "keep_doubtful_rows")]
    pub skip_doubtful_rows: bool,
    /// Leave out rows that cannot be read, or are unlike the members', instead of stopping.
    #[arg(long)]
    pub skip_bad_rows: bool,
    /// Go on past numbers such as 4.47701E+11. People keep the values that they have.
    #[arg(long)]
    pub skip_rounded_numbers: bool,
    /// Write numeric ids with this many digits, restoring zeros that a spreadsheet dropped.
    #[arg(long, value_name = "N")]
    pub id_digits: Option<u8>,
    /// The row that has the headings, or 0 if none has: columns are then "Column A" and so on.
    #[arg(long, value_name = "N")]
    pub header_row: Option<u32>,
    /// The sheet of a workbook.
    #[arg(long)]
    pub sheet: Option<String>,
    /// The encoding of a CSV file with no byte-order mark, such as windows-1252 [default: utf-8].
    #[arg(long)]
    pub encoding: Option<String>,
    /// The character between a CSV file's cells.
    #[arg(long, value_name = "CHARACTER")]
    pub separator: Option<char>,
}

/// What she has chosen now, and at earlier imports.
#[derive(Clone, Copy)]
pub(super) struct Choices<'a> {
    pub options: &'a Options,
    pub roles: &'a Roles,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Repeats {
    First,
    Last,
}

fn renamed(word: &str) -> Result<Renamed, value::Error> {
    Renamed::deserialize(StrDeserializer::new(word))
}

impl Options {
    /// As the HTTP interface takes them.
    pub fn to_query(&self) -> String {
        serde_html_form::to_string(self).expect("options are a flat record")
    }
}
