//! Which cells of Lantern's own export the organizer has changed.
//!
//! An export repeats what the roster has, and that has had its questions. What differs is read like any other file's.

use lantern_agent::Person;

use super::blocks::OnRoster;
use super::layout::Layout;
use super::roster::SLICE;
use super::table::Row;
use super::{Error, Role, groups};

/// For any other file, it has nothing.
#[derive(Default)]
pub struct Edits {
    /// The numbers of the exported rows whose people are not on the roster, in order.
    strangers: Vec<u32>,
    /// If nobody in it is, a whole roster is being moved, and that must come as it was.
    has_known: bool,
    columns: Vec<ColumnEdits>,
}

#[derive(Clone, Default)]
struct ColumnEdits {
    /// The numbers of the rows that differ from the roster, in order.
    changed: Vec<u32>,
    /// Whether anyone in the file has a value for it on the roster.
    is_known: bool,
}

/// How a cell stands to the roster.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    New,
    Unchanged,
    /// Its row may have been copied, or its person removed since.
    Unknown,
}

impl Edits {
    pub fn of<'a>(
        layout: &Layout,
        rows: impl Iterator<Item = Row<'a>>,
        on_roster: OnRoster,
    ) -> Result<Self, Error> {
        let mut edits = Self::default();
        if !layout.is_export {
            return Ok(edits);
        }
        edits.columns = vec![ColumnEdits::default(); layout.columns.len()];
        let mut rows = rows.filter(|it| it.is_exported()).peekable();
        while rows.peek().is_some() {
            let slice = Vec::from_iter(rows.by_ref().take(SLICE));
            let known = on_roster(slice.iter().map(|it| it.cell(layout.id).into()).collect())?;
            for (row, known) in slice.into_iter().zip(known) {
                match known {
                    Some(known) => edits.compare(layout, row, &known.person),
                    None => edits.strangers.push(row.number),
                }
            }
        }
        Ok(edits)
    }

    fn compare(&mut self, layout: &Layout, row: Row, person: &Person) {
        self.has_known = true;
        for (index, column) in self.columns.iter_mut().enumerate() {
            let cell = row.cell(index);
            let is = |value: &str| value.eq_ignore_ascii_case(cell);
            let (is_known, is_same) = match layout.columns[index].role {
                Role::Field if layout.other_fields != Some(index) => {
                    let value = person.fields.get(&layout.field_names[index]);
                    (value.is_some(), is(value.map_or("", String::as_str)))
                }
                Role::Name => (true, is(&person.name)),
                Role::Groups => {
                    let given = groups::split(cell);
                    (true, given.iter().all(|it| person.groups.contains(it)))
                }
                _ => (true, true),
            };
            column.is_known |= is_known;
            column.changed.extend((!is_same).then_some(row.number));
        }
    }

    /// Whether the cell means just what it says, even if that looks like an error or a placeholder.
    pub fn is_verbatim(&self, row: Row, column: usize) -> bool {
        row.is_exported()
            && (self.columns.is_empty() || self.standing(row, column) != Standing::New)
    }

    /// In a column that is new, the blanks are too.
    pub fn standing(&self, row: Row, column: usize) -> Standing {
        let has = |rows: &[u32]| rows.binary_search(&row.number).is_ok();
        match self.columns.get(column).filter(|_| row.is_exported()) {
            None => Standing::New,
            Some(_) if !self.has_known => Standing::Unchanged,
            Some(it) if has(&self.strangers) && it.is_known => Standing::Unknown,
            Some(_) if has(&self.strangers) => Standing::New,
            Some(it) if has(&it.changed) || !(it.is_known || it.changed.is_empty()) => {
                Standing::New
            }
            Some(_) => Standing::Unchanged,
        }
    }
}
