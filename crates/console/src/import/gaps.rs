//! Rows below the list, where a sheet often goes on with something else: a log, totals or useful numbers.
//!
//! A gap is a blank row, or a line of one cell such as a heading. Each row below one is held against the
//! people above it, and is a question if it does not fit them. With no gap above it, a row must be
//! plainly unlike them.

use std::collections::HashSet;

use super::headings::same;
use super::layout::Layout;
use super::rows::{Shape, is_code, is_unused, shape};
use super::table::{Row, Table};
use super::{cell, dates};

/// A row of no more cells than this says little besides its id.
const FEW_CELLS: usize = 3;
/// Fewer do not show what everyone has.
const ENOUGH_PEOPLE: usize = 3;
/// More odd rows than this at the end are members of whom less is known.
const MOST_ODD_ROWS: usize = 20;

/// What the rows that fit have in common.
#[derive(Default)]
struct People {
    rows: usize,
    /// The shape of each id, and whether it is a date.
    ids: HashSet<(Shape, bool)>,
    has_random_ids: bool,
    shortest_id: Option<usize>,
    /// The highest number that an id ends in.
    highest: Option<u64>,
    columns: Vec<Cells>,
}

#[derive(Clone, Default)]
struct Cells {
    filled: usize,
    /// `None` once two have differed.
    sort: Option<Sort>,
}

#[derive(Clone, Copy, PartialEq)]
enum Sort {
    Address,
    Numbered,
    Words,
}

#[derive(Clone, Copy, PartialEq)]
enum Fit {
    Whole,
    /// Nothing in it is unlike theirs, but it has too little to tell.
    Slight,
    /// It leaves much blank that all of them fill.
    Sparse,
    /// Only the form of its id is new.
    OtherId,
    Unlike,
}

/// A row's cells beside theirs.
struct Likeness {
    /// It leaves much blank that all of them fill.
    is_sparse: bool,
    blank: usize,
    /// The cells in columns that have one sort of value, and those of them that have another.
    compared: usize,
    unlike: usize,
}

/// The numbers of the rows that do not fit, in rising order.
pub fn misfits(table: &Table, layout: &Layout) -> Vec<u32> {
    let header = layout.first.checked_sub(1).map(|it| table.row(it));
    let is_entry = |row: &Row| {
        let id = row.cell(layout.id);
        (layout.headed == 1 || !row.is_lone() || is_code(id))
            && !is_unused(*row)
            && header.is_none_or(|it| !same(id, it.cell(layout.id)))
    };
    let entries = table.rows().skip(layout.first).filter(is_entry);
    let is_gap = |above: Row, below: Row| below.number - above.number > 1;
    let (mut people, mut misfits) = (People::default(), Vec::new());
    let (mut entries, mut block) = (entries.peekable(), Vec::new());
    while let Some(row) = entries.next() {
        block.push(row);
        if (entries.peek()).is_none_or(|next| is_gap(row, *next)) {
            let block = std::mem::take(&mut block);
            misfits.extend(match people.rows {
                0 => people.take_first(layout, &block),
                _ => people.take(layout, &block),
            });
        }
    }
    misfits
}

impl People {
    /// Takes in those rows of a block that fit, and returns the numbers of the others.
    fn take(&mut self, layout: &Layout, block: &[Row]) -> Vec<u32> {
        let (mut fits, mut highest) = (Vec::new(), self.highest);
        for row in block {
            let fit = self.fit(layout, *row, highest);
            if matches!(fit, Fit::Whole | Fit::Slight) {
                highest = highest.max(number(cell::value(row.cell(layout.id))));
            }
            fits.push(fit);
        }
        let goes_on = fits.first() == Some(&Fit::Whole);
        let is_strange = |it: &Fit| *it == Fit::Unlike || (*it == Fit::OtherId && !goes_on);
        let (has_stranger, has_person) = (fits.iter().any(is_strange), fits.contains(&Fit::Whole));
        let mut misfits = Vec::new();
        for (row, fit) in block.iter().zip(fits) {
            let is_next = self.is_next(cell::value(row.cell(layout.id)));
            let is_doubted = match fit {
                Fit::Whole => false,
                Fit::Slight => has_stranger && !is_next,
                Fit::Sparse => (has_stranger || !has_person) && !is_next,
                Fit::OtherId | Fit::Unlike => is_strange(&fit),
            };
            match is_doubted {
                true => misfits.push(row.number),
                false => self.add(layout, *row),
            }
        }
        misfits
    }

    /// The same for the rows above the first gap. One that is only odd is a person if the list goes on.
    fn take_first(&mut self, layout: &Layout, block: &[Row]) -> Vec<u32> {
        let (mut misfits, mut odd, mut has_ended) = (Vec::new(), Vec::new(), false);
        for &row in block {
            let (id, mut cells) = (cell::value(row.cell(layout.id)), self.compare(layout, row));
            let is_nameless = layout.names.iter().any(|it| row.cell(*it).is_empty());
            // Any member may lack one detail.
            cells.is_sparse &= cells.blank > 1 || cells.unlike > 0 || is_nameless || has_ended;
            let is_odd = || {
                has_ended
                    || cells.unlike > 1
                    || (!self.has_random_ids && self.is_out_of_series(id, self.highest))
            };
            if self.is_stranger(layout, row, &cells) {
                misfits.push(row.number);
                has_ended = true;
            } else if self.rows >= ENOUGH_PEOPLE && cells.is_sparse && !self.is_next(id) && is_odd()
            {
                odd.push(row);
                has_ended = true;
            } else {
                (odd.drain(..).chain([row])).for_each(|it| self.add(layout, it));
                has_ended = false;
            }
        }
        if odd.len() <= MOST_ODD_ROWS {
            misfits.extend(odd.iter().map(|it| it.number));
        }
        misfits.sort_unstable();
        misfits
    }

    /// Its id is a date where theirs are not, or both its id and its details are of another kind.
    fn is_stranger(&self, layout: &Layout, row: Row, cells: &Likeness) -> bool {
        let id = cell::value(row.cell(layout.id));
        let ((shape, is_date), differs) = (form(id), cells.is_sparse || cells.unlike > 0);
        let is_new = !self.may_vary(id);
        if is_date && is_new && self.rows > 0 {
            return differs || self.ids.iter().all(|it| it.0 != shape);
        }
        // No total or useful number has a date where members have theirs.
        let is_dated = |(column, theirs): (usize, &Cells)| {
            let value = cell::value(row.cell(column));
            theirs.sort == Some(Sort::Numbered) && column != layout.id && form(value).1
        };
        (self.rows >= ENOUGH_PEOPLE && is_new && differs)
            && (cells.unlike > 0 || !self.columns.iter().enumerate().any(is_dated))
    }

    fn is_next(&self, id: &str) -> bool {
        number(id).is_some_and(|it| self.highest.map(|highest| highest + 1) == Some(it))
    }

    fn compare(&self, layout: &Layout, row: Row) -> Likeness {
        let (mut expected, mut blank, mut compared, mut unlike) = (0, 0, 0, 0);
        for (column, cells) in self.columns.iter().enumerate() {
            let sort = sort(row.cell(column));
            let is_detail = column != layout.id && !layout.names.contains(&column);
            // A column that nine in ten fill.
            if is_detail && 10 * cells.filled >= 9 * self.rows {
                expected += 1;
                blank += usize::from(sort.is_none());
            }
            if column != layout.id && sort.is_some() && cells.sort.is_some() {
                compared += 1;
                unlike += usize::from(sort != cells.sort);
            }
        }
        Likeness {
            is_sparse: blank > 0 && 2 * blank >= expected,
            blank,
            compared,
            unlike,
        }
    }

    fn add(&mut self, layout: &Layout, row: Row) {
        let id = cell::value(row.cell(layout.id));
        self.rows += 1;
        self.has_random_ids |= is_random(id);
        self.ids.insert(form(id));
        self.shortest_id = Some(self.shortest_id.map_or(id.len(), |it| it.min(id.len())));
        self.highest = self.highest.max(number(id));
        self.columns.resize(layout.columns.len(), Cells::default());
        for (column, cells) in self.columns.iter_mut().enumerate() {
            if let Some(sort) = sort(row.cell(column)) {
                cells.sort = Some(sort).filter(|it| cells.filled == 0 || cells.sort == Some(*it));
                cells.filled += 1;
            }
        }
    }

    /// `highest` counts the rows of its own block too.
    fn fit(&self, layout: &Layout, row: Row, highest: Option<u64>) -> Fit {
        let id = cell::value(row.cell(layout.id));
        let Likeness {
            is_sparse,
            compared,
            unlike,
            ..
        } = self.compare(layout, row);
        let is_slight = is_sparse || row.filled().count() <= FEW_CELLS;
        let is_full = !is_slight && unlike == 0;
        let has_their_id = self.ids.contains(&form(id)) || (is_full && self.may_vary(id));
        let is_known = self.rows >= ENOUGH_PEOPLE;
        match () {
            () if !has_their_id && is_full && !form(id).1 => Fit::OtherId,
            () if !has_their_id => Fit::Unlike,
            () if unlike > 0 && (is_slight || 3 * unlike >= compared) => Fit::Unlike,
            () if (is_sparse || (is_slight && is_known)) && self.is_out_of_series(id, highest) => {
                Fit::Unlike
            }
            () if is_sparse && is_known => Fit::Sparse,
            () if is_slight => Fit::Slight,
            () => Fit::Whole,
        }
    }

    /// Whether it differs from their ids only as one name does from another, or `12A` from `12`.
    fn may_vary(&self, id: &str) -> bool {
        let basis = |(shape, is_date): &(Shape, bool)| (shape[0], shape[3], *is_date);
        self.ids.iter().any(|it| basis(it) == basis(&form(id)))
    }

    /// Its number is far above theirs, or it is shorter than any.
    fn is_out_of_series(&self, id: &str, highest: Option<u64>) -> bool {
        let (Some(number), Some(highest)) = (number(id), highest) else {
            return false;
        };
        number / 2 > highest + 5 || Some(id.len()) < self.shortest_id
    }
}

/// Ids that are names differ in their spaces and marks.
fn form(id: &str) -> (Shape, bool) {
    match shape(id) {
        [false, true, _, false, _] => ([false, true, false, false, false], false),
        shape => (
            shape,
            !cell::is_number(id) && dates::read(id) == Some(dates::Date::Real),
        ),
    }
}

/// Its letters and digits are mixed, so those at its end count nothing.
fn is_random(id: &str) -> bool {
    number(id).is_some()
        && matches!(
            shape(id.trim_end_matches(|it: char| it.is_ascii_digit())),
            [true, true, ..]
        )
}

fn number(id: &str) -> Option<u64> {
    let digits = &id[id.trim_end_matches(|it: char| it.is_ascii_digit()).len()..];
    digits.parse::<u32>().ok().map(u64::from)
}

/// `None` for a cell that says nothing.
fn sort(text: &str) -> Option<Sort> {
    let value = cell::value(text);
    match shape(value) {
        _ if value.is_empty() || cell::is_placeholder(value) || cell::is_fault(text) => None,
        [_, _, _, true, _] => Some(Sort::Address),
        [true, ..] => Some(Sort::Numbered),
        _ => Some(Sort::Words),
    }
}
