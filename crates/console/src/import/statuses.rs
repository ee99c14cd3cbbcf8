//! Who has opted out. A value lets alerts through, or costs someone her enrolment, only if that is
//! certain or the organizer has said so. She is asked about any other, once for each heading.

use std::collections::{BTreeMap, HashMap, HashSet};

use lantern_agent::headings::is_among;
use lantern_agent::{Roles, group_key, search_key};

use super::assigned::Source;
use super::dates::{self, Date};
use super::headings::{self, Sense};
use super::layout::Layout;
use super::report::Status;
use super::table::Row;
use super::{Error, Options, Report, Role, cell, quote};

// The certain values, without case, accents or spaces.
const YES: &str = "yes y true t 1 x on checked ticked si sim oui ja vrai wahr verdadero";
const NO: &str = "no n f 0 off unticked non nao nein nee never";
const UNTICKED: [&str; 6] = ["false", "unchecked", "falso", "faux", "falsch", "onwaar"];
const OUT: &str = "unsubscribed unsubscribe optedout optout donotcontact spamcomplaint";
const IN: [&str; 5] = ["subscribed", "optedin", "optin", "suscrito", "suscrita"];
const ACTIVE: [&str; 5] = ["active", "enabled", "activo", "activa", "alta"];
/// A cell that has one of these is a question under any heading.
const REFUSALS: [&str; 18] = [
    "unsubscrib",
    "opted out",
    "opt out",
    "opt-out",
    "do not contact",
    "not to be contacted",
    "blocklisted",
    "blacklisted",
    "suppressed",
    "marked as spam",
    "remove me",
    "de baja",
    "desuscri",
    "desinscri",
    "lista negra",
    "no contactar",
    "no quiere recibir",
    "no desea recibir",
];
/// She answers for all dates at once.
const ANY_DATE: &str = "a date";
/// A column with more holds something else.
const MOST_QUESTIONS: usize = 100;

#[derive(Default)]
pub struct Statuses {
    /// For each column that opts anyone out, the cells that do.
    out: Vec<(usize, HashSet<String>)>,
    columns: Vec<Column>,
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

/// Where the word "baja" reads as a refusal. It also means low.
#[derive(Clone, Copy)]
enum Baja {
    Anywhere,
    Alone,
    Nowhere,
}

struct Column {
    index: usize,
    heading: String,
    baja: Baja,
    weight: Weight,
    sense: Option<Sense>,
    /// Whether each value opts out, by its key, as she has said of this column.
    answers: HashMap<String, bool>,
}

impl Statuses {
    /// Each of `rows` comes with whether it is read as a person. Her answers are noted in `roles`,
    /// and the values that need one in `report`.
    pub fn read<'a>(
        layout: &Layout,
        rows: impl Iterator<Item = (Row<'a>, bool)> + Clone,
        options: &Options,
        roles: &mut Roles,
        report: &mut Report,
    ) -> Result<Self, Error> {
        let columns = (0..layout.columns.len()).filter_map(|index| {
            let cells = rows.clone().map(|it| it.0.cell(index));
            Column::of(layout, (index, cells), options, roles)
        });
        let (mut columns, mut statuses) = (Vec::from_iter(columns), Self::default());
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
            (statuses.out).extend((!out.is_empty()).then_some((column.index, out)));
            statuses.columns.push(column);
        }
        Ok(statuses)
    }

    pub fn opts_out(&self, row: Row) -> bool {
        (self.out.iter()).any(|(column, out)| out.contains(row.cell(*column)))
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
        let (weight, sense) = match (layout.columns[index].role, layout.sources[index]) {
            (Role::OptOut, _) => (Weight::Decides, sense.or(Some(Sense::OptOut))),
            _ if layout.is_export => return None,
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
            (Role::Groups, _) => (Weight::Detail, None),
            _ => return None,
        };
        let mut answers = HashMap::from_iter(roles.statuses.under(&key));
        answers.extend(answers_in(options, |answer| {
            let mut splits = answer.match_indices('=').map(|it| answer.split_at(it.0));
            let split = splits.find(|it| headings::same(it.0, heading))?;
            Some(&split.1[1..])
        }));
        Some(Self {
            index,
            heading: heading.into(),
            baja: match () {
                () if headings::is_for_remarks(given) => Baja::Anywhere,
                () if headings::is_for_levels(given) => Baja::Nowhere,
                () => Baja::Alone,
            },
            weight,
            sense,
            answers,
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
            let cell = row.cell(self.index);
            let is_figure = self.weight == Weight::Suggests
                && self.sense == Some(Sense::OptIn)
                && cell.contains(char::is_numeric)
                && !matches!(cell, "0" | "1");
            has_figures |= is_figure;
            has_values |= !cell.is_empty();
            let is_plain = is_figure || (self.sense.is_none() && self.answers.is_empty());
            let refusal = (is_plain || self.sense.is_none())
                .then(|| refusal(cell, self.baja))
                .flatten();
            if is_plain && refusal.is_none() {
                continue;
            }
            verdicts.try_reserve(1)?;
            let (label, certain) = verdicts.entry(cell).or_insert_with(|| {
                let label = label(refusal.unwrap_or(cell));
                let is_answered = self.answers.contains_key(&group_key(label));
                (label, self.certain(label).filter(|_| !is_answered))
            });
            let mut opts_out = *certain;
            if certain.is_none() {
                let key = group_key(label);
                opts_out = (self.answers.get(&key).or(for_any_column.get(&key))).copied();
                if is_read && !earlier.opts_out(row) {
                    let value = values.entry(key).or_insert_with(|| Status {
                        column: self.heading.clone(),
                        value: (*label).into(),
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

    /// Whether the value opts out, if that needs no question.
    fn certain(&self, label: &str) -> Option<bool> {
        let said = self.sense.and_then(|it| says(label, it));
        match self.weight {
            Weight::Decides => said,
            Weight::Suggests if label.is_empty() && self.sense == Some(Sense::Status) => {
                Some(false)
            }
            Weight::Suggests => said.filter(|is_out| !is_out),
            Weight::Detail => {
                (said != Some(true) && refusal(label, self.baja).is_none()).then_some(false)
            }
        }
    }

    /// Whether the cell reads as a refusal, if it is blank, has an answer or is a known value.
    fn refuses(&self, cell: &str) -> Option<bool> {
        let refusal = refusal(cell, self.baja);
        let label = label(refusal.unwrap_or(cell));
        match self.answers.get(&group_key(label)) {
            _ if label.is_empty() => Some(false),
            Some(opts_out) => Some(*opts_out),
            None if refusal.is_some() => Some(true),
            None => says(label, self.sense?),
        }
    }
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
        Some(Date::Zero) => "",
        Some(Date::Real) => ANY_DATE,
        None => {
            let breaks = value.match_indices([' ', ',', ':', '(']).take(4);
            let mut splits = breaks.map(|(at, _)| value.split_at(at));
            let dated =
                splits.find(|(start, date)| start.contains(char::is_alphabetic) && is_dated(date));
            let value = dated.map_or(value, |it| it.0);
            value[..value.floor_char_boundary(100)].trim_end()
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
    let answers = (cells.clone().filter(|it| !it.is_empty()))
        .map(|it| (it.len() < 10).then(|| says(it, Sense::OptOut)).flatten());
    cells.clone().any(is_willing)
        || (headings::speaks_of_messages(heading)
            && (answers.clone().any(|it| it == Some(true))
                || answers.clone().all(|it| it.is_some())))
}

/// The tag or clause in a cell that reads as one.
fn refusal(cell: &str, baja: Baja) -> Option<&str> {
    let parts = cell.split([',', ';', '|', '\n']);
    let mut parts = parts.map(|it| it.trim_matches([' ', '"', '\'', '[', ']', '{', '}']));
    parts.find(|part| {
        let lower = (part.len() > 6).then(|| part.to_ascii_lowercase());
        part.eq_ignore_ascii_case("stop")
            || baja.is_in(part)
            || lower.is_some_and(|lower| REFUSALS.iter().any(|it| lower.contains(it)))
    })
}

impl Baja {
    fn is_in(self, clause: &str) -> bool {
        let words = clause.split(|it: char| !it.is_alphabetic());
        let mut words = words.filter(|it| !it.is_empty());
        let is = |word: &'static str| move |it: &str| it.eq_ignore_ascii_case(word);
        match self {
            Self::Anywhere => words.clone().any(is("baja")) && !words.any(is("planta")),
            Self::Alone => words.next().is_some_and(is("baja")) && words.next().is_none(),
            Self::Nowhere => false,
        }
    }
}

pub fn is_unticked(cell: &str) -> bool {
    UNTICKED.iter().any(|it| it.eq_ignore_ascii_case(cell))
}

pub fn is_yes_or_no(value: &str) -> bool {
    says(value, Sense::OptOut).is_some()
}
