//! Cells, which come one by one with their places, as rows of a table.

use super::book::damaged;
use crate::import::table::{Table, is_blank};
use crate::import::{Error, MAX_COLUMNS, MAX_FILE_BYTES};

#[derive(Default)]
pub struct Grid {
    table: Table,
    /// Only the top of the sheet is being looked at, so it may be too wide to be the list.
    is_partial: bool,
    /// The row that is being filled, from 0.
    row: u32,
    /// Each column's latest text, and the last row on which it holds.
    cells: Vec<(String, u32)>,
    bytes: usize,
}

impl Grid {
    pub fn new(most_rows: usize) -> Self {
        Self {
            is_partial: most_rows < usize::MAX,
            ..Self::default()
        }
    }

    /// A cell that is merged downwards holds on every row as far as `last_row`.
    pub fn put(&mut self, row: u32, column: u32, text: &str, last_row: u32) -> Result<(), Error> {
        self.bytes += text.len();
        let column = column as usize;
        match () {
            () if self.bytes > MAX_FILE_BYTES => return Err(Error::file_too_large()),
            () if text.is_empty() => return Ok(()),
            () if column >= MAX_COLUMNS && (self.is_partial || is_blank(text)) => return Ok(()),
            () if column >= MAX_COLUMNS => return Err(Error::too_many_columns()),
            () if row < self.row => return Err(damaged("its rows are out of order")),
            () if row > self.row => self.end_row()?,
            () => {}
        }
        self.row = row;
        if column >= self.cells.len() {
            self.cells.resize(column + 1, Default::default());
        }
        let cell = &mut self.cells[column];
        text.clone_into(&mut cell.0);
        cell.1 = last_row;
        Ok(())
    }

    pub fn rows(&self) -> usize {
        self.table.rows().len()
    }

    pub fn finish(mut self) -> Result<Table, Error> {
        self.end_row()?;
        Ok(self.table)
    }

    fn end_row(&mut self) -> Result<(), Error> {
        let holds = |cell: &(String, u32)| self.row <= cell.1;
        let width = self.cells.iter().rposition(holds).map_or(0, |it| it + 1);
        let cells = self.cells[..width].iter();
        let texts = cells.map(|cell| if holds(cell) { cell.0.as_str() } else { "" });
        self.table.push(self.row.saturating_add(1), texts)
    }
}
