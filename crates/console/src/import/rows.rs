//! Which rows are people.
//!
//! The rule looks at one row. It is passed over only if it is blank, a title above the headings, a
//! note of one cell or the headings again. Otherwise it is a person, or it stops the import. What
//! the other rows look like can only raise a doubt, which the organizer settles.

use std::collections::HashMap;

use lantern_agent::Group;
use lantern_agent::headings::{is_among, name_heading, simplify};

use super::headings::{same, usual_id_rank};
use super::layout::Layout;
use super::sections::Sections;
use super::table::{Row, Table};
use super::{Error, cell, dates, gaps, quote};

/// How totals and notes begin, as `simplify` leaves them.
const LABELS: &str = "total totals subtotal grandtotal count sum note notes footnote footnotes key \
    legend remarks comments source sources updated lastupdated printed checked contact exported generated";
/// Words of a sentence, which no name has.
const PROSE: &str = "is are was were be being by in up all per see please not for from to with \
    updated printed checked";
/// Written without a capital in names too.
const PARTICLES: &str = "and of the de del la las los le y e da do dos di van von der den al el \
    bin binti bint ibn ben abu ul ud ap ab af av du des ter ten te op het zu zum zur vom dal dei \
    della delle degli das lo li mac nic ní ó family household";
/// What a checkbox that is not ticked is saved as.
const UNTICKED: &str = "false faux falsch falso onwaar unchecked";

pub enum Kind {
    Person,
    /// Describes nobody, and is skipped with this reason.
    Aside(String),
    /// Reads as a person, and may be a note.
    MayBeNote(String),
    /// Reads as a person, whose cells may be under the wrong headings.
    Uneven(String),
    /// May be a person, and cannot be read as one.
    Bad(String),
}

/// What most of a table's rows look like.
pub struct Survey<'a> {
    pub(super) table: &'a Table,
    pub(super) layout: &'a Layout,
    /// How many of the ids that have something beside them have each.
    pub(super) shapes: HashMap<Shape, usize>,
    /// How many of them have each length.
    lengths: HashMap<usize, usize>,
    /// Most ids are codes, and not words or names.
    is_coded: bool,
    /// Most names read as notes would.
    has_odd_names: bool,
    /// How many cells the middle row fills.
    filled: usize,
    /// How many cells each row has, if all have as many.
    width: Option<usize>,
    /// The number of the first row that is set apart below the last full one.
    footer: u32,
    /// The number of the first row from there on that says "Notes" or the like.
    notes: u32,
    /// The numbers of the rows that do not fit those above them.
    misfits: Vec<u32>,
    sections: Sections<'a>,
}

/// Whether a text has digits, letters, spaces, an `@`, and anything else.
pub type Shape = [bool; 5];

impl<'a> Survey<'a> {
    pub fn of(table: &'a Table, layout: &'a Layout, groups: &[Group]) -> Self {
        let body = table.rows().skip(layout.first);
        let has_id = |row: &Row| !row.cell(layout.id).is_empty();
        let full =
            (body.clone()).filter(|row| has_id(row) && (layout.headed == 1 || !row.is_lone()));
        let (mut shapes, mut counts, mut codes, mut odd) = (HashMap::new(), Vec::new(), 0, 0);
        let mut lengths = HashMap::new();
        for row in full.clone() {
            let id = cell::value(row.cell(layout.id));
            *shapes.entry(shape(id)).or_default() += 1;
            *lengths.entry(id.len()).or_default() += 1;
            codes += usize::from(is_code(id));
            odd += usize::from(has_odd_name(layout, row));
            counts.push(row.filled().count() as u16);
        }
        counts.sort_unstable();
        let filled = counts
            .get(counts.len() / 2)
            .map_or(0, |it| usize::from(*it));
        let people = full.filter(|row| row.filled().count() >= filled.max(3));
        let mut last = people.last().map(|row| row.number);
        let mut reached = last;
        for row in (body.clone()).filter(|row| !row.is_lone() || is_code(row.cell(layout.id))) {
            if reached.is_none_or(|it| it.checked_add(1) == Some(row.number)) {
                reached = Some(row.number);
                last = if row.is_lone() { last } else { reached };
            }
        }
        let footer = last.unwrap_or(layout.header_row).saturating_add(1);
        let mut below = body.filter(|row| row.number >= footer);
        let notes = below.find(|row| row.filled().next().is_some_and(is_label));
        let mut survey = Self {
            sections: Sections::default(),
            notes: notes.map_or(u32::MAX, |row| row.number),
            misfits: gaps::misfits(table, layout),
            table,
            layout,
            shapes,
            lengths,
            width: common_width(table, layout),
            is_coded: 2 * codes >= counts.len() && codes > 0,
            has_odd_names: 2 * odd > counts.len(),
            filled,
            footer,
        };
        let is_note = |row: Row, text: &str| survey.doubts_lone(row, text).is_none();
        survey.sections = Sections::of(table, layout, groups, is_note);
        survey
    }

    /// For a row above the headings. `None` for a title of one cell.
    pub fn kind_above(&self, row: Row) -> Option<Kind> {
        let (layout, label) = (self.layout, row.filled().next().unwrap_or_default());
        let id = row.cell(layout.id);
        let is_name = |it: &usize| !row.cell(*it).is_empty() && !has_odd_name(layout, row);
        let is_named = layout.names.is_empty() || layout.names.iter().any(is_name);
        let may_be_person = match row.is_lone() {
            true if layout.headed == 1 && is_code(id) => true,
            true => return None,
            false if is_marked(label) || is_label(label) => false,
            // Headings over groups of columns leave gaps.
            false if id.is_empty() => {
                let has_gap = (layout.id + 1..row.filled_width()).any(|it| row.cell(it).is_empty());
                !layout.names.is_empty() && is_named && !has_gap
            }
            false if !self.is_usual(id) && !cell::is_number(id) && dates::read(id).is_some() => {
                false
            }
            false => is_code(id) || (is_named && !self.is_coded) || self.is_usual(id),
        };
        Some(match may_be_person {
            true => Kind::Bad(format!(
                "{} is above the headings, in row {}",
                quote(label),
                layout.header_row
            )),
            false => Kind::Aside(format!("{} is a title", quote(label))),
        })
    }

    pub fn kind(&self, row: Row<'a>) -> Result<Kind, Error> {
        self.check_quotes(row)?;
        if row.is_exported() {
            return Ok(Kind::Person);
        }
        let label = row.filled().next().unwrap_or_default();
        if is_unused(row) {
            return Ok(Kind::Aside("it has only boxes that are not ticked".into()));
        }
        if self.repeats_headings(row)? {
            return Ok(Kind::Aside("it has the headings again".into()));
        }
        if let Some(joined) = self.joined_cells(row) {
            let joined = quote(joined);
            let reason = format!("stray quotation marks join several cells in {joined}");
            return Ok(Kind::Bad(reason));
        }
        let (id, headings) = (row.cell(self.layout.id), &self.layout.columns);
        let may_be_note = || Kind::MayBeNote(format!("{} may be a note or a person", quote(label)));
        let is_doubted = match row.is_lone() {
            true => self.doubts_lone(row, label),
            false => Some(self.doubts(row, label)),
        };
        let Some(is_doubted) = is_doubted else {
            return Ok(Kind::Aside(format!("{} is a note", quote(label))));
        };
        let is_doubted = is_doubted || self.misfits.binary_search(&row.number).is_ok();
        let separator = self.table.separator;
        // A separator at the end of every row shifts nothing, but may hide that "Li, Bo" does.
        let is_spaced = |number| self.table.spaced.binary_search(&number).is_ok();
        let is_padded = row.width() > headings.len()
            && self.width == Some(row.width())
            && (is_spaced(self.layout.header_row) || !is_spaced(row.number));
        let is_uneven = !(self.layout.headed..=headings.len()).contains(&row.width()) && !is_padded;
        Ok(match (self.stray_mark(row), separator) {
            (Some(value), _) => Kind::Bad(format!("{} has a stray quotation mark", quote(value))),
            (_, Some(separator)) if self.overflows(row) => Kind::Bad(format!(
                "it has more cells than headings, as when a value with {separator:?} is not in quotes"
            )),
            _ if id.is_empty() && (is_marked(label) || is_label(label)) => may_be_note(),
            _ if id.is_empty() => Kind::Bad(format!(
                "it has no {} for {}",
                quote(&headings[self.layout.id].heading),
                quote(label)
            )),
            // What is wrong with the id says more.
            _ if is_doubted && cell::id(id, None).is_ok() => may_be_note(),
            _ if let Some(heading) = self.sections.apart(self.layout, row) => {
                Kind::MayBeNote(format!(
                    "{} is under {}, so it may be a note or a person",
                    quote(label),
                    quote(heading)
                ))
            }
            (_, Some(_)) if is_uneven && self.layout.header_row > 0 => Kind::Uneven(format!(
                "it has {} cells, and the headings have {}",
                row.width(),
                headings.len()
            )),
            _ => Kind::Person,
        })
    }

    /// The headings come again where lists were pasted together. If they differ, so would the
    /// meaning of every row below, which no skipping mends.
    fn repeats_headings(&self, row: Row) -> Result<bool, Error> {
        let Some(header) = self.layout.first.checked_sub(1) else {
            return Ok(false);
        };
        let (header, id) = (self.table.row(header), row.cell(self.layout.id));
        // Codes are no headings, which spares most rows the rest.
        if is_code(id) && id != header.cell(self.layout.id) && self.is_usual(id) {
            return Ok(false);
        }
        if (0..row.width().max(header.width())).all(|it| same(row.cell(it), header.cell(it))) {
            return Ok(true);
        }
        let is_heading = |cell: &&str| {
            usual_id_rank(cell).is_some()
                || name_heading(cell).is_some()
                || header.filled().any(|it| it.eq_ignore_ascii_case(cell))
        };
        let is_id = usual_id_rank(id).is_some() || same(id, header.cell(self.layout.id));
        // A member's floor may be "First", and her way of contact "Email". Her id and name are hers.
        let mut who = self.layout.names.iter().chain([&self.layout.id]);
        let is_numbered = |shape: &Shape| shape[0] || shape[3];
        let is_nobody = who.any(|it| is_heading(&row.cell(*it)))
            || (!is_numbered(&shape(id)) && self.shapes.keys().any(is_numbered));
        let has_headings = is_nobody && row.filled().filter(is_heading).count() > 1;
        match !row.is_lone() && (is_id || has_headings) {
            false => Ok(false),
            true => Err(Error::Ambiguous(format!(
                "row {} has headings that differ from those in row {}; make them the same, or \
                 import each list from a file of its own",
                row.number, header.number
            ))),
        }
    }

    /// For a row of one cell: `None` for a note, or else whether it may be one.
    fn doubts_lone(&self, row: Row, text: &str) -> Option<bool> {
        let Layout { names, id, .. } = self.layout;
        let words = text.split_whitespace().count();
        if is_marked(text) || (words > 2 && is_prose(text)) {
            return None;
        }
        if row.cell(*id).is_empty() {
            let is_name = self
                .layout
                .names_in(row)
                .iter()
                .any(|it| row.cell(*it) == text);
            return is_name.then_some(true);
        }
        let id = cell::value(text);
        match (is_code(id), self.is_usual(id)) {
            (true, true) if names.is_empty() || id.contains('@') => Some(false),
            _ if self.layout.headed == 1 => Some(is_label(id) || self.is_coded && !is_code(id)),
            (true, _) if self.shapes.is_empty() => Some(false),
            (true, true) if self.layout.headed == 2 => Some(row.number > self.footer),
            (true, true) => {
                Some(row.number >= self.footer || !self.lengths.contains_key(&id.len()))
            }
            (_, true) => Some(true),
            (true, false) if dates::read(id).is_none() => Some(true),
            _ => self.shapes.is_empty().then_some(true),
        }
    }

    fn doubts(&self, row: Row, label: &str) -> bool {
        let (id, filled) = (cell::value(row.cell(self.layout.id)), row.filled().count());
        let (is_sparse, is_short) = (filled < self.filled, filled <= 3);
        let (is_apart, is_odd) = (row.number >= self.footer, has_odd_name(self.layout, row));
        let is_rare = self.shapes.get(&shape(id)) == Some(&1) && self.shapes.len() > 1;
        let mut names = self.layout.names_in(row).iter().map(|it| row.cell(*it));
        let is_near_code = id.split_whitespace().count() <= 2 && id.contains(char::is_numeric);
        let is_wordy = self.is_coded && !is_code(id) && !is_near_code;
        // Blank cells and a blank row above say nothing against an id and a name like the others'.
        let is_of_a_note = |word: &str| is_label(word) || is_among(&word.to_lowercase(), PROSE);
        let is_phrase = |it: &str| it.contains(' ') && !it.split(' ').any(is_of_a_note);
        let is_plain = !is_odd
            && !is_rare
            && match self.layout.names_in(row) {
                [] => false,
                [name] => is_phrase(row.cell(*name)) && (id == row.cell(*name) || is_near_code),
                parts => {
                    self.lengths.get(&id.len()) > Some(&1)
                        && parts.iter().all(|it| !row.cell(*it).is_empty())
                }
            };
        let is_apart = is_apart && !is_plain;
        let has_word = |it: &usize| row.cell(*it).contains(char::is_alphabetic);
        let is_remark = is_odd && self.layout.names.iter().any(has_word);
        (is_marked(label) && !is_code(id))
            || is_label(id)
            || (is_wordy && (id.contains(' ') || is_apart || is_odd))
            || (is_rare && is_short && is_apart && !id.contains('@'))
            || (is_rare && is_sparse && filled == 2 && dates::read(id).is_some())
            || (names.any(is_prose) && (is_short || !self.has_odd_names))
            || (is_sparse && is_apart && (filled == 2 || 2 * filled <= self.filled))
            || (filled == 2 && is_remark && !self.has_odd_names && (is_sparse || !self.is_coded))
            || (filled == 2 && is_apart && (is_odd || !self.is_coded))
            || (filled == 2 && row.number > self.notes)
            || (filled == 2 && is_sparse && row.filled().any(is_prose))
    }

    fn is_usual(&self, id: &str) -> bool {
        self.shapes.contains_key(&shape(id))
    }
}

/// One row alone may as well have a stray separator.
fn common_width(table: &Table, layout: &Layout) -> Option<usize> {
    let rows = table.rows().skip(layout.first).filter(|row| !row.is_lone());
    let mut widths = rows.map(Row::width).peekable();
    let first = widths.next()?;
    (widths.peek().is_some() && widths.all(|it| it == first)).then_some(first)
}

/// Checkboxes often run on past the last person.
pub fn is_unused(row: Row) -> bool {
    row.filled().all(|it| is_among(&simplify(it), UNTICKED))
}

fn is_marked(text: &str) -> bool {
    text.ends_with(':') || text.starts_with(['*', '†']) || text.starts_with("# ")
}

pub fn is_label(text: &str) -> bool {
    let mut words = text.split(|it: char| it == ':' || it.is_ascii_digit());
    let start = words.next().unwrap_or_default();
    start.len() < 20 && is_among(&simplify(start), LABELS) && !is_code(text)
}

pub fn is_prose(text: &str) -> bool {
    text.contains(' ') && text.split_whitespace().any(|it| is_among(it, PROSE))
}

/// It has no digit, and no small word that names do not have.
pub fn reads_as_a_name(text: &str) -> bool {
    let is_small = |it: &str| it.chars().all(char::is_lowercase) && !is_among(it, PARTICLES);
    !text.contains(char::is_numeric) && !text.split_whitespace().any(is_small)
}

fn has_odd_name(layout: &Layout, row: Row) -> bool {
    let names = layout.names.iter().map(|it| row.cell(*it));
    let mut names = names.filter(|it| !cell::is_fault(it));
    names.any(|it| !reads_as_a_name(it))
}

/// One word, with a digit or an `@`.
pub fn is_code(id: &str) -> bool {
    let [digit, _, space, at, _] = shape(id);
    !space && (digit || at)
}

pub fn shape(id: &str) -> Shape {
    let mut shape = Shape::default();
    for character in id.chars() {
        shape[match character {
            it if it.is_numeric() => 0,
            it if it.is_alphabetic() => 1,
            it if it.is_whitespace() => 2,
            '@' => 3,
            _ => 4,
        }] = true;
    }
    // Addresses differ in all else.
    if shape[3] {
        [false, false, shape[2], true, false]
    } else {
        shape
    }
}
