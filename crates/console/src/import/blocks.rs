//! Rows that may not be members: those below a gap, and those that are unlike the list.
//!
//! Nothing here decides. Neighbouring rows with one reason are a block, and the organizer says of
//! each whether it holds people.

use std::ops::Range;

use lantern_agent::Listed;

use super::form::{self, is_code};
use super::report::{Block, Doubt};
use super::roster::SLICE;
use super::rows::{Aside, Survey};
use super::table::Row;
use super::{Error, Options, Report, cell, quote};

/// Fewer do not show what everyone has.
const ENOUGH_PEOPLE: usize = 3;

/// Who has each of these ids on the roster. There may be a [`SLICE`] of them.
pub type OnRoster<'a> = &'a dyn Fn(Vec<String>) -> Result<Vec<Option<Listed>>, Error>;

/// In the file's order.
pub struct Blocks<'a>(Vec<Doubted<'a>>);

pub struct Doubted<'a> {
    /// Indices in the table.
    rows: Range<usize>,
    pub doubt: Doubt,
    /// The note that stands over it.
    under: Option<&'a str>,
    /// No blank row or note is above it, so any gap is an earlier block that may be a heading.
    is_in_list: bool,
    pub fate: Fate,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Undecided,
    Kept,
    /// She has said that these are not members.
    Skipped,
    /// She has said only to go on past bad rows.
    PassedOver,
}

impl<'a> Blocks<'a> {
    pub fn of(
        survey: &Survey<'a>,
        options: &Options,
        on_roster: OnRoster,
        report: &mut Report,
    ) -> Result<Self, Error> {
        let (table, id, mut blocks) = (survey.table, survey.layout.id, Vec::new());
        let mut has_heading = false;
        for mut block in find(survey) {
            if block.is_in_list && block.doubt == Doubt::Gap && !has_heading {
                continue;
            }
            let rows = block.rows.clone().map(|it| table.row(it));
            let mut ids = (rows.clone())
                .map(|row| cell::id(row.cell(id), options.id_digits).unwrap_or_default());
            let [first, last] = [block.rows.start, block.rows.end - 1].map(|it| table.row(it));
            let is_named = |numbers: &[u32]| numbers.contains(&first.number);
            let may_be_known = block.under.is_none() && block.doubt != Doubt::Width;
            block.fate = match [&options.keep_rows, &options.skip_rows].map(|it| is_named(it)) {
                [true, false] => Fate::Kept,
                [false, true] => Fate::Skipped,
                [true, true] => Fate::Undecided,
                _ if may_be_known && has_all(on_roster, &mut ids)? => continue,
                _ if options.keep_doubtful_rows => Fate::Kept,
                _ if options.skip_doubtful_rows => Fate::Skipped,
                _ if options.skip_bad_rows && block.doubt != Doubt::Gap => Fate::PassedOver,
                _ => Fate::Undecided,
            };
            has_heading |= block.fate != Fate::Kept
                && block.doubt == Doubt::Form
                && rows.clone().any(may_be_heading);
            report.blocks.add(|| Block {
                first_row: first.number,
                last_row: last.number,
                doubt: block.doubt,
                text: block.describe(survey),
                keep: (block.fate != Fate::Undecided).then_some(block.fate == Fate::Kept),
            });
            blocks.try_reserve(1)?;
            blocks.push(block);
        }
        Ok(Self(blocks))
    }

    /// The one that has the row at this index.
    pub fn at(&self, index: usize) -> Option<&Doubted<'a>> {
        let block = self
            .0
            .get(self.0.partition_point(|it| it.rows.end <= index));
        block.filter(|it| it.rows.contains(&index))
    }

    /// Fails if any has no answer.
    pub fn check(&self, survey: &Survey) -> Result<(), Error> {
        let mut open = self.0.iter().filter(|it| it.fate == Fate::Undecided);
        let Some(first) = open.next() else {
            return Ok(());
        };
        let more = match open.count() {
            0 => String::new(),
            others => format!(" (a preview lists all {} such blocks)", others + 1),
        };
        Err(Error::DoubtfulRows(first.describe(survey) + &more))
    }
}

impl Doubted<'_> {
    /// Until she answers, a preview counts the rows that are like members as people.
    pub fn is_read(&self) -> bool {
        self.fate == Fate::Kept || (self.fate == Fate::Undecided && self.doubt == Doubt::Gap)
    }

    pub fn reason(&self, row: Row) -> String {
        let why = match (self.doubt, self.under) {
            (Doubt::Width, _) => format!("has {} cells, unlike the headings", row.width()),
            (_, Some(note)) => format!("is under {}", quote(note)),
            (Doubt::Gap, None) => "follows a gap".into(),
            (Doubt::Form, None) => "has no id like the others'".into(),
            (Doubt::Blanks, None) => "lacks details that the others have".into(),
        };
        let cells = Vec::from_iter(row.filled().take(3)).join(", ");
        format!("{} {why}", quote(&cells))
    }

    fn describe(&self, survey: &Survey) -> String {
        let [first, last] = [self.rows.start, self.rows.end - 1].map(|it| survey.table.row(it));
        let rows = match self.rows.len() {
            1 => format!("row {}", first.number),
            _ => format!("rows {} to {}", first.number, last.number),
        };
        format!("{rows}: {}", self.reason(first))
    }
}

fn find<'a>(survey: &Survey<'a>) -> Vec<Doubted<'a>> {
    let (table, layout) = (survey.table, survey.layout);
    let mut blocks = Vec::<Doubted>::new();
    let (mut people, mut under, mut is_below_gap) = (People::default(), None, false);
    // The rows since the last gap, as far as they have come.
    let mut run = Vec::new();
    for at in layout.first..=table.rows().len() {
        let row = (at < table.rows().len()).then(|| table.row(at));
        let is_entry = row.is_some_and(|it| survey.aside(it).is_none());
        if !is_entry || survey.follows_blank(at) {
            let ends_run = !run.is_empty();
            for (index, doubt) in people.doubts(survey, std::mem::take(&mut run), is_below_gap) {
                match blocks.last_mut() {
                    Some(last)
                        if last.rows.end == index
                            && last.doubt == doubt
                            && !survey.follows_blank(index) =>
                    {
                        last.rows.end += 1;
                    }
                    _ => blocks.push(Doubted {
                        rows: index..index + 1,
                        doubt,
                        under,
                        is_in_list: index < people.end_of_list,
                        fate: Fate::Undecided,
                    }),
                }
            }
            under = under.filter(|_| !ends_run);
            let is_gap = row.is_some_and(|it| !survey.is_headings(it)) || survey.follows_blank(at);
            let is_note = row.is_some_and(|it| matches!(survey.aside(it), Some(Aside::Note)));
            is_below_gap |= is_note || (is_gap && people.count > 0);
        }
        match row {
            Some(_) if is_entry => run.push(at),
            Some(row) if row.is_lone() && is_below_gap => under = under.or(row.filled().next()),
            _ => {}
        }
    }
    blocks
}

/// Of a row with no id of the list's form: a total has figures, and most people a flat or a phone.
fn may_be_heading(row: Row) -> bool {
    !row.filled()
        .any(|it| it.contains(|it: char| it.is_numeric() || it == '@'))
}

/// What the rows so far that fit have in common.
#[derive(Default)]
struct People<'a> {
    count: usize,
    /// The index after the last row that is above any gap.
    end_of_list: usize,
    last_id: &'a str,
    /// The columns that all of them fill.
    filled: Vec<usize>,
}

impl<'a> People<'a> {
    /// The indices and doubts of a run of rows that has no gap.
    fn doubts(
        &mut self,
        survey: &Survey<'a>,
        run: Vec<usize>,
        mut is_below_gap: bool,
    ) -> Vec<(usize, Doubt)> {
        let (mut doubts, mut sparse) = (Vec::new(), Vec::new());
        let mut is_below_heading = false;
        for at in run {
            let row = survey.table.row(at);
            let id = survey.id(row);
            if !is_below_gap {
                self.end_of_list = at + 1;
            }
            let is_odd = || !form::is_next(id, self.last_id) && !id.contains('@');
            let is_bare =
                row.is_lone() && survey.has_details && (survey.layout.headed > 2 || !is_code(id));
            let blanks = self.filled.iter().filter(|it| row.cell(**it).is_empty());
            match () {
                () if row.is_exported() => self.add(row, id),
                // What is wrong with it says more, and no answer makes it a person.
                () if !is_below_gap && survey.flaw(row).is_some() => {
                    // A name alone may be a heading.
                    is_below_gap = row.is_lone() && id.is_empty() && self.count > 0;
                }
                () if !survey.ids.fits(id) && !is_below_gap && survey.has_bad_id(row) => {}
                () if !survey.ids.fits(id) => {
                    is_below_heading |= self.count > 0 && may_be_heading(row);
                    doubts.push((at, Doubt::Form));
                }
                () if is_bare && is_odd() => doubts.push((at, Doubt::Blanks)),
                () if survey.is_uneven(row) => doubts.push((at, Doubt::Width)),
                () if survey.ids.says_little()
                    && self.count >= ENOUGH_PEOPLE
                    && blanks.count() > 1
                    && is_odd() =>
                {
                    sparse.push(at)
                }
                // The list goes on, so those above are only members of whom less is known.
                () => {
                    for at in sparse.drain(..).chain([at]) {
                        self.add(survey.table.row(at), id);
                        doubts
                            .extend((is_below_gap || is_below_heading).then_some((at, Doubt::Gap)));
                    }
                }
            }
        }
        doubts.extend(sparse.into_iter().map(|at| (at, Doubt::Blanks)));
        doubts.sort_unstable_by_key(|it| it.0);
        doubts
    }

    fn add(&mut self, row: Row, id: &'a str) {
        if self.count == 0 {
            self.filled = (0..row.width()).collect();
        }
        self.filled.retain(|it| !row.cell(*it).is_empty());
        (self.count, self.last_id) = (self.count + 1, id);
    }
}

fn has_all(on_roster: OnRoster, ids: &mut impl Iterator<Item = String>) -> Result<bool, Error> {
    loop {
        let known = on_roster(ids.take(SLICE).collect())?;
        if known.len() < SLICE || known.iter().any(Option::is_none) {
            return Ok(known.iter().all(Option::is_some));
        }
    }
}
