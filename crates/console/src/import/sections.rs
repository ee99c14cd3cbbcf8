//! Rows under a line such as "Left in 2026:", which may look just like the members above it.
//!
//! Such a line only divides the list if the first people have one too, or if it names a place, a
//! group or one of the row's own details. A sentence or a label such as "Notes:" heads nothing. Under any other
//! line, each row is a question.

use std::collections::HashSet;

use lantern_agent::headings::is_among;
use lantern_agent::{Group, group_key, search_key};

use super::cell;
use super::headings::{same, speaks_of_leaving};
use super::layout::Layout;
use super::rows::{is_label, is_prose, is_unused};
use super::table::{Row, Table};

/// These set a section apart even in a list that is divided from the top.
const NOT_MEMBERS: &str = "left leavers former ex past previous moved gone deceased died resigned \
    lapsed expired inactive removed evicted cancelled archived waiting waitlist not non no";
const PLACES: &str =
    "block building house court tower wing floor street road north south east west";
/// Shorter words are shared by chance.
const SHORTEST_WORD: usize = 3;

/// In the file's order.
#[derive(Default)]
pub struct Sections<'a>(Vec<Section<'a>>);

struct Section<'a> {
    row: u32,
    heading: &'a str,
    members: Members,
}

/// Which of a section's rows belong to the list.
enum Members {
    All,
    /// Those that have one of these words among their details.
    Having(Vec<String>),
    Unknown,
}

impl<'a> Sections<'a> {
    /// `is_note` is for rows of one cell.
    pub fn of(
        table: &'a Table,
        layout: &Layout,
        groups: &[Group],
        is_note: impl Fn(Row, &str) -> bool,
    ) -> Self {
        let header = layout.first.checked_sub(1).map(|it| table.row(it));
        let is_header =
            |row: &Row| header.is_some_and(|it| same(it.cell(layout.id), row.cell(layout.id)));
        let (mut sections, mut has_people, mut is_divided) = (Vec::new(), false, false);
        let groups = HashSet::<_>::from_iter(groups.iter().map(|it| group_key(&it.name)));
        let last_column = layout.names.iter().copied().fold(layout.id, usize::max);
        let mut rows = table
            .rows()
            .skip(layout.first)
            .filter(|it| !is_unused(*it))
            .peekable();
        while let Some(row) = rows.next() {
            let heading = row.filled().next().unwrap_or_default();
            if row.is_exported() || !(row.is_lone() || heading.ends_with(':')) {
                has_people = true;
                continue;
            }
            // To the right of the id and the name, it is more of someone's details.
            if (0..=last_column).all(|it| row.cell(it).is_empty()) {
                continue;
            }
            let is_note = row.is_lone() && is_note(row, heading);
            let is_title = layout.first > 1 && rows.peek().is_some_and(is_header);
            let members = match () {
                () if is_note
                    && (heading.starts_with(['*', '†'])
                        || cell::is_fault(heading)
                        || !heading.contains(char::is_alphabetic)) =>
                {
                    continue;
                }
                () if !has_people && is_note => Members::All,
                () if has_people
                    && (is_note || heading.contains([' ', ':']))
                    && excludes(heading) =>
                {
                    Members::Unknown
                }
                () if !is_note => {
                    has_people = true;
                    continue;
                }
                () if is_label(heading) || is_prose(heading) => continue,
                () if is_divided || is_title || has_any(heading, PLACES) => Members::All,
                () if groups.contains(&group_key(heading)) => Members::All,
                () => Members::Having(words(heading, SHORTEST_WORD)),
            };
            is_divided |= !has_people;
            sections.push(Section {
                row: row.number,
                heading,
                members,
            });
        }
        Self(sections)
    }

    /// The heading that sets this row apart from the list, if one does.
    pub fn apart(&self, layout: &Layout, row: Row) -> Option<&'a str> {
        let above = self.0.partition_point(|it| it.row < row.number);
        let section = self.0[..above].last()?;
        let belongs = match &section.members {
            Members::All => true,
            Members::Having(named) => (0..row.width())
                .filter(|it| !layout.names.contains(it))
                .flat_map(|it| words(row.cell(it), SHORTEST_WORD))
                .any(|it| named.contains(&it)),
            Members::Unknown => false,
        };
        (!belongs).then_some(section.heading)
    }
}

fn excludes(heading: &str) -> bool {
    speaks_of_leaving(heading) || has_any(heading, NOT_MEMBERS)
}

fn has_any(heading: &str, listed: &str) -> bool {
    words(heading, 1).iter().any(|it| is_among(it, listed))
}

fn words(text: &str, shortest: usize) -> Vec<String> {
    let text = search_key(text);
    let words = text.split(|it: char| !it.is_alphabetic());
    Vec::from_iter(words.filter(|it| it.len() >= shortest).map(str::to_owned))
}
