//! Reading a file with no agent, onto a roster that has the group "Stewards".

use lantern_agent::{Group, Roles};
use lantern_console::import::{self, Entry, List, Options, Report, Role};

pub const SKIP: &str = "skip_bad_rows=true";
pub const DROP: &str = "skip_doubtful_rows=true";
/// How the questions about rows and about statuses end.
pub const ROWS: &str = "keep such rows as people";
pub const STATUS: &str = "say of each such value";
pub const KEEP: &str = "keep_doubtful_rows=true";

pub fn read(file: impl AsRef<[u8]>, query: &str) -> Result<(List, Report), String> {
    let options: Options = serde_html_form::from_str(query).unwrap();
    let known = Group {
        name: "Stewards".into(),
        people: 1,
        enrolled: 0,
    };
    let mut report = Report::default();
    let list = import::read(
        file.as_ref(),
        &options,
        &[known],
        &Roles::default(),
        &mut report,
    );
    Ok((list.map_err(|error| error.to_string())?, report))
}

#[track_caller]
pub fn report(file: impl AsRef<[u8]>, query: &str) -> Report {
    read(file, query).unwrap().1
}

/// Each person on a line, with the fields of the columns that are nothing else.
#[track_caller]
pub fn people(file: impl AsRef<[u8]>, query: &str) -> Vec<String> {
    let (list, report) = read(file, query).unwrap();
    let is_plain = |name: &String| {
        (report.columns.iter()).any(|it| it.heading == *name && it.role == Role::Field)
    };
    let line = |Entry {
                    person, opted_out, ..
                }| {
        let fields = person.fields.iter().filter(|it| is_plain(it.0));
        let fields = fields.map(|(name, value)| format!("{name}={value}"));
        let words = [person.id, person.name]
            .into_iter()
            .chain(fields)
            .chain(person.groups);
        Vec::from_iter(words.chain(opted_out.then(|| "opted out".into()))).join("/")
    };
    list.entries().map(|it| line(it.unwrap())).collect()
}

#[track_caller]
pub fn assert_stops(file: impl AsRef<[u8]>, query: &str, words: &str) {
    let problem = read(&file, query).err();
    let start = String::from_utf8_lossy(&file.as_ref()[..file.as_ref().len().min(200)]);
    assert!(
        problem.as_ref().is_some_and(|it| it.contains(words)),
        "{problem:?} for {start}"
    );
}
