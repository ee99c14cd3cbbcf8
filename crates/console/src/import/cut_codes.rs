//! Long codes that a spreadsheet has taken for numbers. It keeps 15 digits, and writes zeros for the rest.
//!
//! A real code can end in zeros too, so it is the column that tells: none of its codes goes on, or more of them
//! end in zeros than chance allows.

use std::collections::{BTreeMap, HashSet};

use super::cell;
use super::layout::Layout;
use super::table::Table;

const KEPT_DIGITS: usize = 15;
/// A column of random codes is taken for cut less often than this.
const CHANCE: f64 = 0.01;

/// For each column, the lengths of the tails that are not to be trusted if they are all zeros.
pub struct CutCodes(Vec<Vec<usize>>);

/// A column's codes of one length.
#[derive(Default)]
struct Tails {
    count: usize,
    /// The first digits of each that ends in zeros.
    zeros: Vec<u64>,
    /// Those of the codes that would follow them in a series.
    ones: HashSet<u64>,
}

impl CutCodes {
    pub fn of(table: &Table, layout: &Layout) -> Self {
        let mut columns = Vec::from_iter((layout.columns.iter()).map(|_| BTreeMap::new()));
        for row in table.rows().skip(layout.first) {
            for (column, lengths) in columns.iter_mut().enumerate() {
                if let Some((head, tail)) = split(row.cell(column)) {
                    let tails: &mut Tails = lengths.entry(tail.len()).or_default();
                    tails.count += 1;
                    match tail.trim_start_matches('0') {
                        "" => tails.zeros.push(head),
                        "1" => drop(tails.ones.insert(head)),
                        _ => {}
                    }
                }
            }
        }
        Self(columns.into_iter().map(cut_lengths).collect())
    }

    pub fn has(&self, column: usize, cell: &str) -> bool {
        let lengths = &self.0[column];
        let is_cut =
            |tail: &str| lengths.contains(&tail.len()) && tail.bytes().all(|it| it == b'0');
        !lengths.is_empty() && split(cell).is_some_and(|it| is_cut(&it.1))
    }
}

fn cut_lengths(mut lengths: BTreeMap<usize, Tails>) -> Vec<usize> {
    // One in ten real codes ends in a zero.
    let zeros: usize = lengths.iter().map(|it| it.0 * it.1.count).sum();
    if zeros < 2 || lengths.values().any(|it| it.zeros.len() < it.count) {
        lengths.retain(|length, it| it.has_too_many_zeros(*length));
    }
    lengths.into_keys().collect()
}

impl Tails {
    /// By Chernoff's bound on the chance of so many.
    fn has_too_many_zeros(&mut self, length: usize) -> bool {
        self.zeros.retain(|it| !self.ones.remove(it));
        let found = self.zeros.len() as f64;
        let expected = self.count as f64 * 0.1_f64.powi(length as i32);
        found > expected && found * (1.0 + (expected / found).ln()) - expected < CHANCE.ln()
    }
}

/// Whether it could be taken for cut, unless an apostrophe goes before it.
pub fn looks_cut(cell: &str) -> bool {
    cell.bytes().all(|it| it.is_ascii_digit())
        && split(cell).is_some_and(|it| it.1.bytes().all(|it| it == b'0'))
}

/// The first fifteen digits, and the rest. A leading zero shows that the cell was kept as text.
fn split(cell: &str) -> Option<(u64, String)> {
    let is_long = cell.len() > KEPT_DIGITS && cell.starts_with(|it| ('1'..='9').contains(&it));
    let mut digits = is_long.then(|| cell::whole_number(cell))??;
    let tail = (digits.len() > KEPT_DIGITS).then(|| digits.split_off(KEPT_DIGITS))?;
    Some((digits.parse().ok()?, tail))
}
