//! What one row is by itself: a title, a note, the headings again, a row that cannot be read, or an entry.

use lantern_agent::headings::name_heading;

use super::form::{IdForm, is_code, is_label};
use super::headings::{same, usual_id_rank};
use super::layout::Layout;
use super::table::{Row, Table};
use super::{Error, cell, dates, quote, statuses};

/// Why a row describes nobody.
#[derive(Clone, Copy)]
pub enum Aside {
    Title,
    Note,
    /// A ruled line, or checkboxes that run on past the last person.
    Empty,
    Headings,
}

/// What a table's rows are held against.
pub struct Survey<'a> {
    pub(super) table: &'a Table,
    pub(super) layout: &'a Layout,
    /// Of the rows above the first gap.
    pub(super) ids: IdForm<'a>,
    /// Some row has more than one cell.
    pub(super) has_details: bool,
    /// How far each row's number is from the last: 2 if a blank line follows every row.
    spacing: u32,
    /// How many cells each row has, if all have as many.
    width: Option<usize>,
}

impl Aside {
    pub fn reason(self, row: Row) -> String {
        let label = quote(row.filled().next().unwrap_or_default());
        match self {
            Self::Title => format!("{label} is a title"),
            Self::Note => format!("{label} is a note"),
            Self::Empty => "it has only marks, or boxes that are not ticked".into(),
            Self::Headings => "it has the headings again".into(),
        }
    }
}

impl<'a> Survey<'a> {
    pub fn of(table: &'a Table, layout: &'a Layout) -> Self {
        let numbers = (table.rows().skip(layout.first.saturating_sub(1))).map(|it| it.number);
        let steps = numbers.clone().zip(numbers.skip(1));
        let body = (layout.first..table.rows().len()).map(|at| (at, table.row(at)));
        let mut survey = Self {
            table,
            layout,
            ids: IdForm::default(),
            has_details: body.clone().any(|it| !it.1.is_lone()),
            spacing: steps.map(|(one, next)| next - one).min().unwrap_or(1),
            width: common_width(table, layout),
        };
        let is_entry = |row: Row| !survey.has_details || !row.is_lone();
        let list = body.skip_while(|it| !is_entry(it.1)).enumerate();
        let list = list.take_while(|(nth, (at, row))| {
            is_entry(*row) && (*nth == 0 || !survey.follows_blank(*at))
        });
        let ids = list.map(|(_, (_, row))| survey.id(row));
        survey.ids = IdForm::of(ids.filter(|it| !it.is_empty()));
        survey
    }

    pub fn id(&self, row: Row<'a>) -> &'a str {
        cell::value(row.cell(self.layout.id))
    }

    pub fn follows_blank(&self, index: usize) -> bool {
        (1..self.table.rows().len()).contains(&index)
            && self.table.row(index).number - self.table.row(index - 1).number > self.spacing
    }

    /// `None` for a row that may be a person's.
    pub fn aside(&self, row: Row<'a>) -> Option<Aside> {
        let (id, label) = (self.id(row), row.filled().next().unwrap_or_default());
        let may_be_id = || self.ids.fits(id) || (is_code(id) && dates::read(id).is_none());
        let has_name = || (self.layout.names_in(row).iter()).any(|it| !row.cell(*it).is_empty());
        if row.number < self.layout.header_row {
            // Headings over groups of columns leave gaps.
            let has_gap =
                (self.layout.id + 1..row.filled_width()).any(|it| row.cell(it).is_empty());
            let may_be_person = match () {
                () if row.is_lone() => self.layout.headed == 1 && is_code(id),
                () if id.is_empty() => has_name() && !has_gap,
                () => may_be_id() && (is_code(id) || has_name()),
            };
            return (is_label(label) || !may_be_person).then_some(Aside::Title);
        }
        let is_empty = |it: &str| statuses::is_unticked(it) || !it.contains(char::is_alphanumeric);
        match () {
            () if row.is_exported() => None,
            () if row.filled().all(is_empty) => Some(Aside::Empty),
            () if self.is_headings(row) => Some(Aside::Headings),
            () if !row.is_lone() || self.joined_cells(row).is_some() => None,
            () if is_label(label) || cell::is_fault(label) && self.has_details => Some(Aside::Note),
            () if id.is_empty() => (!has_name()).then_some(Aside::Note),
            () => (!may_be_id() && (self.has_details || id.contains(' '))).then_some(Aside::Note),
        }
    }

    /// Why a row that is no aside cannot be read as a person, whatever she answers.
    pub fn flaw(&self, row: Row<'a>) -> Option<String> {
        let label = || quote(row.filled().next().unwrap_or_default());
        let has_name = || (self.layout.names_in(row).iter()).any(|it| !row.cell(*it).is_empty());
        Some(match (self.joined_cells(row), self.stray_mark(row)) {
            _ if row.number < self.layout.header_row => {
                let headings = self.layout.header_row;
                format!("{} is above the headings, in row {headings}", label())
            }
            _ if row.is_exported() => return None,
            (Some(joined), _) => {
                format!(
                    "stray quotation marks join several cells in {}",
                    quote(joined)
                )
            }
            (_, Some(value)) => format!("{} has a stray quotation mark", quote(value)),
            _ if let Some(separator) = self.table.separator.filter(|_| self.overflows(row)) => {
                format!(
                    "it has more cells than headings, as when a value with {separator:?} is not in quotes"
                )
            }
            _ if self.id(row).is_empty() && has_name() => {
                let heading = quote(&self.layout.columns[self.layout.id].heading);
                format!("it has no {heading} for {}", label())
            }
            _ => return None,
        })
    }

    /// It has something such as `TBC` or `#REF!` for an id.
    pub fn has_bad_id(&self, row: Row<'a>) -> bool {
        let id = row.cell(self.layout.id);
        !id.is_empty() && cell::id(id, None).is_err()
    }

    /// Its cells may be under the wrong headings.
    pub fn is_uneven(&self, row: Row) -> bool {
        let Layout {
            headed,
            header_row,
            ref columns,
            ..
        } = *self.layout;
        // A separator at the end of every row shifts nothing, but may hide that "Li, Bo" does.
        let is_spaced = |number| self.table.spaced.binary_search(&number).is_ok();
        let is_padded = || {
            row.width() > columns.len()
                && self.width == Some(row.width())
                && (is_spaced(header_row) || !is_spaced(row.number))
        };
        (self.table.separator.is_some() && header_row > 0)
            && !(headed..=columns.len()).contains(&row.width())
            && !is_padded()
    }

    fn header(&self) -> Option<Row<'a>> {
        (self.layout.first.checked_sub(1)).map(|it| self.table.row(it))
    }

    /// The headings come again where lists were pasted together.
    pub fn is_headings(&self, row: Row) -> bool {
        self.header().is_some_and(|header| {
            let id = self.layout.id;
            (is_code(row.cell(id)) == is_code(header.cell(id)))
                && (0..row.width().max(header.width()))
                    .all(|it| same(row.cell(it), header.cell(it)))
        })
    }

    /// Fails at a row of other headings. The meaning of every row below would differ, which no skipping mends.
    pub fn check_headings(&self, row: Row<'a>) -> Result<(), Error> {
        let id = self.id(row);
        let is_entry = row.is_exported() || row.is_lone() || (is_code(id) && self.ids.fits(id));
        let Some(header) = self.header().filter(|_| !is_entry) else {
            return Ok(());
        };
        let is_heading = |cell: &&str| {
            usual_id_rank(cell).is_some()
                || name_heading(cell).is_some()
                || header.filled().any(|it| it.eq_ignore_ascii_case(cell))
        };
        // A member's floor may be "First", and her way of contact "Email". Her id and name are hers.
        let mut who = self.layout.names.iter().chain([&self.layout.id]);
        let is_nobody = who.any(|it| is_heading(&row.cell(*it))) || !self.ids.fits(id);
        let has_headings = is_nobody && row.filled().filter(is_heading).count() > 1;
        match has_headings || same(id, header.cell(self.layout.id)) {
            false => Ok(()),
            true => Err(Error::Ambiguous(format!(
                "row {} has headings that differ from those in row {}; make them the same, or \
                 import each list from a file of its own",
                row.number, header.number
            ))),
        }
    }
}

/// One row alone may as well have a stray separator.
fn common_width(table: &Table, layout: &Layout) -> Option<usize> {
    let rows = table.rows().skip(layout.first).filter(|row| !row.is_lone());
    let mut widths = rows.map(Row::width).peekable();
    let first = widths.next()?;
    (widths.peek().is_some() && widths.all(|it| it == first)).then_some(first)
}
