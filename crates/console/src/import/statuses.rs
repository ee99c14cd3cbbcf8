//! Who has opted out. A value lets alerts through, or costs someone her enrolment, only if that is
//! certain or the organizer has said so. She is asked about any other, once for each heading.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use lantern_agent::headings::is_among;
use lantern_agent::{Roles, group_key, search_key};

use super::assigned::Source;
use super::dates::{self, Date};
use super::edits::{Edits, Standing};
use super::headings::{self, Sense};
use super::layout::Layout;
use super::refusals::{self, Baja, QUOTED_BYTES};
use super::report::Status;
use super::table::Row;
use super::{Error, Options, Report, Role, cell, quote};

// The certain values, without case, accents or spaces.
const YES: &str = "yes y true t 1 x on checked ticked si sim oui ja vrai wahr verdadero";
const NO: &str = "no n f 0 off unticked non nao nein nee never";
const UNTICKED: [&str; 6] = ["false", "unchecked", "falso", "faux", "falsch", "onwaar"];
const CROSSES: [char; 5] = ['✗', '✘', '✕', '❌', '☐'];
const OUT: &str = "unsubscribed unsubscribe optedout optout donotcontact spamcomplaint";
const IN: [&str; 5] = ["subscribed", "optedin", "optin", "suscrito", "suscrita"];
const ACTIVE: [&str; 5] = ["active", "enabled", "activo", "activa", "alta"];
/// The words that an amount may have beside its number.
const UNITS: &str = "eur euro euros usd gbp cad aud mxn chf dollars pounds a an per each al por pcm pw pa \
    day days week weeks weekly mo month months monthly quarter quarterly yr year years yearly annual \
    mes meses mensual ano anos anual";
/// The letters of a code, such as "CF-12", come in runs no longer than this, unless they touch its digits.
const CODE_LETTERS: usize = 3;
/// She answers for all dates at once.
const ANY_DATE: &str = "a date";
/// A column with more holds something else.
const MOST_QUESTIONS: usize = 100;

#[derive(Default)]
pub struct Statuses {
    columns: Vec<Column>,
    edits: Arc<Edits>,
}

/// How much a column has to say about alerts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Weight {
    Decides,
    /// It may be about something else, such as text messages, so a refusal is a question too.
    Suggests,
    /// Only a refusal is a question.
    Detail,
}

struct Column {
    index: usize,
    heading: String,
    baja: Baja,
    weight: Weight,
    sense: Option<Sense>,
    /// Whether each value opts out, by its key, as she has said of this column.
    answers: HashMap<String, bool>,
    /// The cells that opt out.
    out: HashSet<String>,
    /// It is an export's own word on who has opted out.
    is_exports_own: bool,
}

impl Statuses {
    /// Each of `rows` comes with whether it is read as a person. Her answers are noted in `roles`,
    /// and the values that need one in `report`.
    pub fn read<'a>(
        (layout, edits): (&Layout, Arc<Edits>),
        rows: impl Iterator<Item = (Row<'a>, bool)> + Clone,
        options: &Options,
        roles: &mut Roles,
        report: &mut Report,
    ) -> Result<Self, Error> {
        check_answers(layout, options)?;
        let columns = (0..layout.columns.len()).filter_map(|index| {
            let cells = rows.clone().map(|it| it.0.cell(index));
            Column::of(layout, (index, cells), options, roles)
        });
        let mut columns = Vec::from_iter(columns);
        let mut statuses = Self {
            edits,
            ..Self::default()
        };
        columns.sort_by_key(|it| it.weight);
        for mut column in columns {
            // Nothing more need be known of someone who is opted out already.
            let rows = (rows.clone()).map(|(row, is_read)| (row, is_read, &statuses));
            let (out, values) = column.read(rows, options)?;
            for (key, value) in &values {
                if let Some(opts_out) = value.opts_out {
                    (roles.statuses).set(&group_key(&column.heading), key, opts_out);
                    column.answers.insert(key.clone(), opts_out);
                }
            }
            let mut values = Vec::from_iter(values.into_values());
            values.sort_by_key(|it| it.first_row);
            report.statuses.extend(values);
            statuses.columns.push(Column { out, ..column });
        }
        Ok(statuses)
    }

    pub fn opts_out(&self, row: Row) -> bool {
        let opts_out =
            |it: &Column| it.out.contains(row.cell(it.index)) && self.cell(row, it).is_some();
        self.columns.iter().any(opts_out)
    }

    /// `None` for a cell of an export that says nothing new.
    fn cell<'a>(&self, row: Row<'a>, column: &Column) -> Option<&'a str> {
        let cell = row.cell(column.index);
        let counts = match self.edits.standing(row, column.index) {
            _ if column.is_exports_own => true,
            Standing::New => true,
            Standing::Unchanged => false,
            Standing::Unknown => !refusals::find(cell, column.baja).is_empty(),
        };
        counts.then_some(cell)
    }

    /// For a row that is skipped, so that nothing else is asked about it. Unless it has `width`
    /// cells, they may be out of line, and each column is counted from the row's end too.
    pub fn may_opt_out(&self, row: Row, width: usize) -> bool {
        let may_refuse = |column: &Column| {
            let shifted = (column.index + row.width()).checked_sub(width);
            let is_unknown = column.weight == Weight::Decides;
            (column.refuses(row.cell(column.index))).unwrap_or(is_unknown)
                || shifted.is_some_and(|it| column.refuses(row.cell(it)) == Some(true))
        };
        self.opts_out(row) || self.columns.iter().any(may_refuse)
    }
}

/// Fails if any of these values has no answer.
pub fn check(values: &[Status]) -> Result<(), Error> {
    let open = Vec::from_iter(values.iter().filter(|it| it.opts_out.is_none()));
    let Some(first) = open.first() else {
        return Ok(());
    };
    let of_column = open.iter().filter(|it| it.column == first.column);
    let mut listed = Vec::from_iter(of_column.take(5).map(ToString::to_string)).join(", ");
    if open.len() > 1 {
        listed += &format!(" ({} values in all)", open.len());
    }
    Err(Error::Ambiguous(format!(
        "{} may say who has opted out, and has {listed}; say of each such value whether it gets \
         alerts or opts out, or that the column is only a field",
        quote(&first.column)
    )))
}

impl Column {
    fn of<'b>(
        layout: &Layout,
        (index, cells): (usize, impl Iterator<Item = &'b str> + Clone),
        options: &Options,
        roles: &mut Roles,
    ) -> Option<Self> {
        let (heading, given) = (&*layout.columns[index].heading, &*layout.given[index]);
        let (key, sense) = (group_key(heading), headings::sense(given));
        let is_usual = headings::is_opt_out(given) || headings::is_own_status(given);
        let (role, mut source) = (layout.columns[index].role, layout.sources[index]);
        // An export has the columns of all her lists.
        if layout.is_export
            && source == Source::Guessed
            && roles.lists.for_heading(&key).any(|it| it == Role::Field)
        {
            source = Source::Remembered;
        }
        let are_tags = headings::is_groups(given)
            && !options.field.iter().any(|it| headings::same(it, heading));
        let (weight, sense) = match (role, source) {
            (Role::OptOut, _) => (Weight::Decides, sense.or(Some(Sense::OptOut))),
            // Tags become a field when she names another column for groups, which says nothing of refusals.
            (Role::Field, _) if are_tags => (Weight::Detail, None),
            (Role::Field | Role::Skip, Source::Chosen) => {
                roles.statuses.forget(&key);
                return None;
            }
            (Role::Field | Role::Skip, Source::Remembered) if is_usual => (Weight::Detail, sense),
            (Role::Field, Source::Guessed) => match sense {
                Some(_) if is_usual => (Weight::Decides, sense),
                _ if headings::is_about_something_else(given) => (Weight::Detail, None),
                Some(_) => (Weight::Suggests, sense),
                None if has_statuses(given, cells) => (Weight::Suggests, Some(Sense::Status)),
                None => (Weight::Detail, None),
            },
            (Role::Groups | Role::Name, _) => (Weight::Detail, None),
            _ => return None,
        };
        let mut answers = HashMap::from_iter(roles.statuses.under(&key));
        answers.extend(answers_in(options, |it| value_under(heading, it)));
        Some(Self {
            index,
            heading: heading.into(),
            baja: match () {
                () if headings::is_for_remarks(given) => Baja::Anywhere,
                () if role == Role::Name || headings::is_for_levels(given) => Baja::Nowhere,
                () => Baja::Alone,
            },
            weight,
            sense,
            answers,
            out: HashSet::new(),
            is_exports_own: layout.is_export && role == Role::OptOut,
        })
    }

    /// The cells that opt out, and by their keys the values that are not certain.
    fn read<'b>(
        &self,
        rows: impl Iterator<Item = (Row<'b>, bool, &'b Statuses)>,
        options: &Options,
    ) -> Result<(HashSet<String>, BTreeMap<String, Status>), Error> {
        let for_any_column = HashMap::<_, _>::from_iter(answers_in(options, Some));
        let (mut out, mut values) = (HashSet::new(), BTreeMap::<_, Status>::new());
        let (mut verdicts, mut has_values, mut has_figures) = (HashMap::new(), false, false);
        for (row, is_read, earlier) in rows {
            let Some(cell) = earlier.cell(row, self) else {
                continue;
            };
            let is_figure = self.weight == Weight::Suggests
                && self.sense == Some(Sense::OptIn)
                && is_figure(cell);
            has_figures |= is_figure;
            has_values |= !cell.is_empty();
            let is_plain = is_figure || (self.sense.is_none() && self.answers.is_empty());
            if is_plain && refusals::find(cell, self.baja).is_empty() {
                continue;
            }
            verdicts.try_reserve(1)?;
            for &(label, certain) in &*verdicts.entry(cell).or_insert_with(|| self.verdicts(cell)) {
                let mut opts_out = certain;
                if certain.is_none() {
                    let key = group_key(label);
                    opts_out = (self.answers.get(&key).or(for_any_column.get(&key))).copied();
                    if is_read && !earlier.opts_out(row) {
                        let value = values.entry(key).or_insert_with(|| Status {
                            column: self.heading.clone(),
                            value: label.into(),
                            rows: 0,
                            first_row: row.number,
                            opts_out,
                        });
                        value.rows += 1;
                    }
                }
                if opts_out == Some(true) && !out.contains(cell) {
                    out.insert(cell.to_owned());
                }
            }
            if values.len() > MOST_QUESTIONS + self.answers.len() {
                return Err(Error::Ambiguous(format!(
                    "{} may say who has opted out, and has more than {MOST_QUESTIONS} values that \
                     are not certain; choose what is in each such column, or leave it out",
                    quote(&self.heading)
                )));
            }
        }
        // Nobody has a status in an empty column. Nor is a zero a refusal among amounts or times.
        let says_nothing = |key: &str| match key {
            "" => !has_values || has_figures,
            key => key == "0" && has_figures,
        };
        values.retain(|key, it| it.opts_out.is_some() || !says_nothing(key));
        Ok((out, values))
    }

    /// The values in the cell that she may be asked about, and whether each opts out, if that is certain.
    fn verdicts<'c>(&self, cell: &'c str) -> Vec<(&'c str, Option<bool>)> {
        let refusals = refusals::find(cell, self.baja);
        let verdict = |value: &'c str| {
            let (label, is_refusal) = (label(value), !refusals.is_empty());
            let is_answered = self.answers.contains_key(&group_key(label));
            (
                label,
                self.certain(label, is_refusal).filter(|_| !is_answered),
            )
        };
        // A status is one value, unless its question could not quote all of it.
        let is_one = refusals.is_empty() || (self.sense.is_some() && cell.len() <= QUOTED_BYTES);
        match is_one {
            true => vec![verdict(cell)],
            false => refusals.iter().copied().map(verdict).collect(),
        }
    }

    /// Whether the value opts out, if that needs no question.
    fn certain(&self, label: &str, is_refusal: bool) -> Option<bool> {
        let said = self.sense.and_then(|it| says(label, it));
        match self.weight {
            Weight::Decides => said,
            Weight::Suggests if label.is_empty() && self.sense == Some(Sense::Status) => {
                Some(false)
            }
            Weight::Suggests => said.filter(|is_out| !is_out),
            Weight::Detail => (said != Some(true) && !is_refusal).then_some(false),
        }
    }

    /// Whether the cell reads as a refusal, if it is blank, has an answer or is a known value.
    fn refuses(&self, cell: &str) -> Option<bool> {
        let answer = |value: &str| self.answers.get(&group_key(label(value))).copied();
        match &refusals::find(cell, self.baja)[..] {
            [] if label(cell).is_empty() => Some(false),
            [] => answer(cell).or_else(|| says(label(cell), self.sense?)),
            all => Some(all.iter().any(|it| answer(it) != Some(false))),
        }
    }
}

/// The value in an answer such as `Status=Lapsed`, if it is about this heading.
fn value_under<'a>(heading: &str, answer: &'a str) -> Option<&'a str> {
    let mut splits = answer.match_indices('=').map(|it| answer.split_at(it.0));
    let split = splits.find(|it| headings::same(it.0, heading))?;
    Some(&split.1[1..])
}

/// Fails if an answer names one date, since it would hold for every other.
fn check_answers(layout: &Layout, options: &Options) -> Result<(), Error> {
    for answer in options.send_if.iter().chain(&options.opt_out_if) {
        let value = (layout.columns.iter()).find_map(|it| value_under(&it.heading, answer));
        let value = cell::value(value.unwrap_or(answer).trim());
        let label = label(value);
        let rest = value.strip_prefix(label).unwrap_or(value);
        if label != value && dates::read(rest).is_some() {
            return Err(Error::Ambiguous(format!(
                "the answer {} names one date, but an answer holds whatever the date; give {} as its \
                 value if you mean them all, or else opt people out by hand",
                quote(answer),
                quote(label)
            )));
        }
    }
    Ok(())
}

/// The key of each value that `value` finds in her answers, with whether it opts out. That wins.
fn answers_in<'a>(
    options: &'a Options,
    value: impl Fn(&'a str) -> Option<&'a str>,
) -> impl Iterator<Item = (String, bool)> {
    let sent = options.send_if.iter().map(|it| (it, false));
    let all = sent.chain(options.opt_out_if.iter().map(|it| (it, true)));
    all.filter_map(move |(it, is_out)| Some((group_key(label(value(it)?.trim())), is_out)))
}

/// The value that she is asked about: "Bounced" for "Bounced (3 May 2030)", and a blank for a placeholder.
fn label(cell: &str) -> &str {
    let value = cell::value(cell).trim_start_matches(cell::FAULT_MARK);
    let is_dated = |text| dates::read(text) == Some(Date::Real);
    let is_number = value.len() < 5 && value.contains(char::is_numeric);
    match dates::read(value).filter(|_| !is_number) {
        _ if cell::is_placeholder(value) || headings::same(value, "none") => "",
        _ if value.contains(CROSSES) => &value[..value.floor_char_boundary(QUOTED_BYTES)],
        Some(Date::Zero) => "",
        Some(Date::Real) => ANY_DATE,
        None => {
            let breaks = value.match_indices([' ', ',', ':', '(']).take(4);
            let mut splits = breaks.map(|(at, _)| value.split_at(at));
            let dated =
                splits.find(|(start, date)| start.contains(char::is_alphabetic) && is_dated(date));
            let value = dated.map_or(value, |it| it.0);
            value[..value.floor_char_boundary(QUOTED_BYTES)].trim_end()
        }
    }
}

/// Whether the value opts out, if it is certain.
fn says(label: &str, sense: Sense) -> Option<bool> {
    let word = cell::whole_number(label).unwrap_or_else(|| search_key(label));
    let word = word.replace([' ', '-', '_', '.'], "");
    match sense {
        _ if is_among(&word, OUT) => Some(true),
        _ if IN.contains(&&*word) => Some(false),
        Sense::OptOut if label.is_empty() => Some(false),
        Sense::OptIn | Sense::Status if ACTIVE.contains(&&*word) => Some(false),
        Sense::Status => None,
        _ if is_among(&word, YES) || label == ANY_DATE => Some(sense == Sense::OptOut),
        _ => (is_among(&word, NO) || is_unticked(&word)).then_some(sense == Sense::OptIn),
    }
}

/// For a column whose heading does not say so: it has a value such as "active", or answers a
/// question such as "OK to text" with a yes, or with nothing but no.
fn has_statuses<'a>(heading: &str, cells: impl Iterator<Item = &'a str> + Clone) -> bool {
    let is_willing =
        |cell: &str| (IN.iter().chain(&ACTIVE)).any(|it| it.eq_ignore_ascii_case(cell));
    let answer = |cell: &str| {
        // A yes or a no may have its date after it.
        let word = cell
            .split([' ', ',', ':', '('])
            .next()
            .filter(|it| it.len() < 10)?;
        says(word, Sense::OptOut).filter(|_| label(cell) == word)
    };
    let answers = cells.clone().filter(|it| !it.is_empty()).map(answer);
    cells.clone().any(is_willing)
        || (headings::speaks_of_messages(heading)
            && (answers.clone().any(|it| it == Some(true))
                || answers.clone().all(|it| it.is_some())))
}

/// Whether the whole cell is a number, an amount, a code or a date, and so no answer.
fn is_figure(cell: &str) -> bool {
    let is_code = !cell.contains(' ');
    let is_figures = |word: &str| match word.contains(char::is_numeric) {
        true => {
            is_code
                || is_among(&search_key(word.trim_matches(char::is_numeric)), UNITS)
                || !word.contains(char::is_alphabetic)
        }
        false if is_code && word.len() <= CODE_LETTERS && word.is_ascii() => {
            says(word, Sense::OptIn) != Some(true)
        }
        false => is_among(&search_key(word), UNITS),
    };
    let mut words = (cell.split(|it: char| !it.is_alphanumeric())).filter(|it| !it.is_empty());
    cell.contains(char::is_numeric)
        && !matches!(cell, "0" | "1")
        && !cell.contains(CROSSES)
        && (words.all(is_figures) || dates::read(cell).is_some())
}

pub fn is_unticked(cell: &str) -> bool {
    UNTICKED.iter().any(|it| it.eq_ignore_ascii_case(cell))
}

pub fn is_yes_or_no(value: &str) -> bool {
    says(value, Sense::OptOut).is_some()
}
