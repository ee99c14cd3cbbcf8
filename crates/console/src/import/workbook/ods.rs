//! OpenDocument spreadsheets (ODF 1.3, part 3, section 9). A cell holds the text that it shows.

use std::collections::HashSet;
use std::mem::take;

use super::archive::{Archive, Next, Node, Tag, append, parse};
use super::book::{Book, Visitor, Wanted};
use super::grid::Grid;
use crate::import::cell::{FAULT_MARK, UNCALCULATED};
use crate::import::table::is_blank;
use crate::import::{Error, MAX_COLUMNS};

pub const CONTENT: &str = "content.xml";
/// Comments, drawings and links, whose paragraphs and tables are no part of a sheet's cells.
const ASIDES: [&str; 7] = [
    "annotation",
    "shapes",
    "frame",
    "custom-shape",
    "dde-links",
    "tracked-changes",
    "content-validations",
];
/// Where a cell that has no paragraph keeps its value.
const VALUES: [&str; 4] = ["string-value", "date-value", "boolean-value", "value"];
/// A longer run of spaces is cut to this.
const MAX_SPACES: u32 = 64;
const MAX_HIDDEN_STYLES: usize = 1_000;

pub struct Ods<'a>(pub Archive<'a>);

#[derive(Default)]
struct Sheet {
    name: String,
    most_rows: usize,
    grid: Grid,
    row: u32,
    row_repeats: u32,
    column: u32,
    /// The row's filled cells: the column, the text, and how many rows it covers.
    cells: Vec<(u32, String, u32)>,
    cell: Cell,
}

#[derive(Default)]
struct Cell {
    text: String,
    /// What stands for the text if there is no paragraph.
    value: String,
    paragraphs: usize,
    in_paragraph: bool,
    repeats: u32,
    rows: u32,
}

impl Book for Ods<'_> {
    fn visit(&mut self, wanted: Wanted, visitor: Visitor) -> Result<(), Error> {
        let (mut style, mut hidden) = (String::new(), HashSet::new());
        let mut sheet: Option<Sheet> = None;
        self.0.walk(CONTENT, |node| {
            match (&node, &mut sheet) {
                (Node::Open(tag), _) if ASIDES.contains(&tag.name()) => return Ok(Next::Skip),
                (Node::Close("table"), Some(done)) => {
                    visitor(&done.name, take(&mut done.grid).finish()?)?;
                    sheet = None;
                }
                (_, Some(sheet)) => return sheet.handle(&node),
                (Node::Open(tag), None) => match tag.name() {
                    "style" => style = tag.label("name")?,
                    "table-properties" if tag.is("display", &["false"])? => {
                        hidden.extend((hidden.len() < MAX_HIDDEN_STYLES).then(|| take(&mut style)));
                    }
                    "table" => {
                        let name = tag.label("name")?;
                        let is_shown = !hidden.contains(&tag.label("style-name")?);
                        let Some(most_rows) = wanted.rows_of(&name).filter(|_| is_shown) else {
                            return Ok(Next::Skip);
                        };
                        let begun = sheet.insert(Sheet::default());
                        (begun.name, begun.most_rows) = (name, most_rows);
                        begun.grid = Grid::new(most_rows);
                    }
                    _ => {}
                },
                _ => {}
            }
            Ok(Next::Continue)
        })
    }
}

impl Sheet {
    fn handle(&mut self, node: &Node) -> Result<Next, Error> {
        let cell = &mut self.cell;
        match node {
            Node::Open(tag) => match tag.name() {
                "table-row" if self.grid.rows() >= self.most_rows => return Ok(Next::Skip),
                "table-row" => self.row_repeats = count(tag, "number-rows-repeated")?,
                "table-cell" => *cell = Cell::begin(tag)?,
                // What a merge hides may still have its old text.
                "covered-table-cell" => {
                    let repeats = count(tag, "number-columns-repeated")?;
                    self.column = self.column.saturating_add(repeats);
                    return Ok(Next::Skip);
                }
                "p" => {
                    append(&mut cell.text, if cell.paragraphs > 0 { "\n" } else { "" })?;
                    (cell.paragraphs, cell.in_paragraph) = (cell.paragraphs + 1, true);
                }
                "s" => append(
                    &mut cell.text,
                    &" ".repeat(count(tag, "c")?.min(MAX_SPACES) as usize),
                )?,
                "tab" => append(&mut cell.text, "\t")?,
                "line-break" => append(&mut cell.text, "\n")?,
                _ => {}
            },
            Node::Text(text) if cell.in_paragraph => append(&mut cell.text, text)?,
            Node::Close("p") => cell.in_paragraph = false,
            Node::Close("table-cell") => self.end_cell(),
            Node::Close("table-row") => self.end_row()?,
            _ => {}
        }
        Ok(Next::Continue)
    }

    fn end_cell(&mut self) {
        let cell = take(&mut self.cell);
        let text = match cell.paragraphs {
            0 => cell.value,
            _ => cell.text,
        };
        let columns = self.column..self.column.saturating_add(cell.repeats);
        self.column = columns.end;
        // One cell past the limit is enough for the grid to judge by.
        let room = (MAX_COLUMNS + 1).saturating_sub(self.cells.len());
        let columns = columns.take(if is_blank(&text) { 0 } else { room });
        (self.cells).extend(columns.map(|it| (it, text.clone(), cell.rows)));
    }

    /// Sheets end in a million repeats of an empty row, which cost nothing here.
    fn end_row(&mut self) -> Result<(), Error> {
        let rows = self.row..self.row.saturating_add(self.row_repeats);
        (self.row, self.column) = (rows.end, 0);
        let cells = take(&mut self.cells);
        for row in rows.take(if cells.is_empty() { 0 } else { self.most_rows }) {
            for (column, text, covered) in &cells {
                let last_row = row.saturating_add(covered.saturating_sub(1));
                self.grid.put(row, *column, text, last_row)?;
            }
        }
        Ok(())
    }
}

impl Cell {
    fn begin(tag: &Tag) -> Result<Self, Error> {
        let mut cell = Self::default();
        (cell.repeats, cell.rows) = (1, 1);
        let (mut has_value, mut has_formula) = (false, false);
        for attribute in tag.attributes() {
            let (name, value) = attribute?;
            let count = || parse(name, &value).map(|it: u32| it.max(1));
            match name {
                "number-columns-repeated" => cell.repeats = count()?,
                "number-rows-spanned" => cell.rows = count()?,
                "formula" => has_formula = true,
                "value-type" if value == "error" => cell.text = FAULT_MARK.into(),
                name if VALUES.contains(&name) => {
                    has_value = true;
                    append(&mut cell.value, &value)?;
                }
                _ => {}
            }
        }
        if has_formula && !has_value {
            cell.value = UNCALCULATED.into();
        }
        Ok(cell)
    }
}

fn count(tag: &Tag, name: &str) -> Result<u32, Error> {
    Ok(tag.number(name)?.unwrap_or(1).max(1))
}
