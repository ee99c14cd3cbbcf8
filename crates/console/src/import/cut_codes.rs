//! Long codes that a spreadsheet has taken for numbers. It keeps 15 digits, and writes zeros for the rest.
//!
//! A real code can end in zeros too, so it is the column that tells: none of its codes goes on.

use super::cell;
use super::layout::Layout;
use super::table::Table;

const KEPT_DIGITS: usize = 15;

/// For each column, whether its long codes have been cut.
pub struct CutCodes(Vec<bool>);

impl CutCodes {
    pub fn of(table: &Table, layout: &Layout) -> Self {
        // The zeros past the fifteenth digit, until any other digit is found there.
        let mut zeros = vec![Some(0); layout.columns.len()];
        for row in table.rows().skip(layout.first) {
            for (column, zeros) in zeros.iter_mut().enumerate() {
                if let Some(tail) = tail(row.cell(column)) {
                    let is_zeros = tail.bytes().all(|it| it == b'0');
                    *zeros = zeros.filter(|_| is_zeros).map(|it| it + tail.len());
                }
            }
        }
        // One in ten real codes ends in a zero.
        Self(Vec::from_iter(zeros.into_iter().map(|it| it > Some(1))))
    }

    pub fn has(&self, column: usize, cell: &str) -> bool {
        self.0[column] && tail(cell).is_some()
    }
}

/// The digits after the fifteenth. A leading zero shows that the cell was kept as text.
fn tail(cell: &str) -> Option<String> {
    let is_long = cell.len() > KEPT_DIGITS && cell.starts_with(|it| ('1'..='9').contains(&it));
    let mut digits = is_long.then(|| cell::whole_number(cell))??;
    (digits.len() > KEPT_DIGITS).then(|| digits.split_off(KEPT_DIGITS))
}
