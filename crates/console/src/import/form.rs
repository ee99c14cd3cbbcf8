//! The form of a list's ids, which a total, a date or the plumber's line below them does not have.

use std::collections::HashMap;

use lantern_agent::headings::is_among;

use super::cell;

/// Fewer ids share a beginning or a length by chance.
const ENOUGH_IDS: usize = 4;
/// A number that is so much longer than most is something else, such as a phone's.
const EXTRA_DIGITS: usize = 5;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Form {
    Address,
    /// It has no digit.
    Words,
    /// With a bit for each kind of space or mark in it.
    Code {
        starts_with_digit: bool,
        marks: u128,
    },
    /// As "Total" or "Notes:", which is no id.
    Label,
}

/// What the ids of a list have in common.
#[derive(Default)]
pub struct IdForm<'a> {
    /// The commonest. `None` if there are no ids.
    form: Option<Form>,
    /// What stands before the digits in three quarters of them, or else in the first two.
    prefix: Option<&'a str>,
    /// Set if they are random letters and digits, of which only the length is fixed.
    random_length: Option<usize>,
    /// The commonest, if they are codes.
    length: Option<usize>,
    /// Most are words that begin with a small letter, as a note does not.
    is_lowercase: bool,
}

impl<'a> IdForm<'a> {
    pub fn of(ids: impl Iterator<Item = &'a str> + Clone) -> Self {
        let count = ids.clone().count();
        let form = commonest(ids.clone().map(form).filter(|it| *it != Form::Label));
        let form = form.map(|it| it.0);
        let random = commonest(ids.clone().filter(|it| is_random(it)).map(str::len));
        let random_length = random.filter(|it| 2 * it.1 >= count).map(|it| it.0);
        let are_codes = matches!(form, Some(Form::Code { .. })) && random_length.is_none();
        let has_prefix = are_codes && count >= ENOUGH_IDS;
        let small = ids.clone().filter(|it| it.starts_with(char::is_lowercase));
        let is_lowercase = form == Some(Form::Words) && 2 * small.count() > count;
        let codes = ids.clone().take_while(|_| has_prefix);
        let usual = commonest(codes.clone().map(prefix)).filter(|it| 4 * it.1 >= 3 * count);
        let alike = ids.filter(|it| are_codes && Some(self::form(it)) == form);
        Self {
            form,
            prefix: (usual.map(|it| it.0)).or_else(|| first_prefix(alike.map(prefix))),
            random_length,
            is_lowercase,
            length: commonest(codes.map(str::len)).map(|it| it.0),
        }
    }

    pub fn fits(&self, id: &str) -> bool {
        let has_form = self.form == Some(form(id))
            && !(self.is_lowercase && id.starts_with(char::is_uppercase))
            && self.prefix.is_none_or(|it| it == prefix(id))
            && (self.length).is_none_or(|it| id.len() < it + EXTRA_DIGITS || !cell::is_number(id));
        match self.random_length {
            Some(length) => has_form || is_random(id) || (id.len() == length && !id.contains(' ')),
            None => has_form,
        }
    }

    pub fn is_words(&self) -> bool {
        self.form == Some(Form::Words)
    }

    /// Whether any number or word would fit.
    pub fn says_little(&self) -> bool {
        self.random_length.is_none() && (self.is_words() || self.form == Some(form("1")))
    }
}

/// With how often it comes. Of several as common, the first.
fn commonest<T: Copy + Eq + std::hash::Hash>(all: impl Iterator<Item = T>) -> Option<(T, usize)> {
    let (mut counts, mut best) = (HashMap::<T, usize>::new(), None);
    for item in all {
        let count = counts.entry(item).and_modify(|it| *it += 1).or_insert(1);
        if best.is_none_or(|(_, most)| *count > most) {
            best = Some((item, *count));
        }
    }
    best
}

fn form(id: &str) -> Form {
    let mark = |it: char| 1 << u32::from(it).min(127);
    match () {
        () if is_label(id) => Form::Label,
        () if id.contains('@') && !id.contains(' ') => Form::Address,
        () if !id.contains(char::is_numeric) => Form::Words,
        () => Form::Code {
            starts_with_digit: id.starts_with(char::is_numeric),
            marks: match id.contains([',', '.']) && cell::whole_number(id).is_some() {
                true => 0,
                false => (id.chars().filter(|it| !it.is_alphanumeric()))
                    .fold(0, |all, it| all | mark(it)),
            },
        },
    }
}

fn prefix(id: &str) -> &str {
    &id[..id.find(char::is_numeric).unwrap_or(id.len())]
}

/// That of the first two ids, unless another is as long: `A-` beside `B-` is a part of the id.
fn first_prefix<'a>(mut all: impl Iterator<Item = &'a str>) -> Option<&'a str> {
    let first = all.next()?;
    let is_alone = all.next()? == first && all.all(|it| it == first || it.len() != first.len());
    is_alone.then_some(first)
}

/// Long, and with a letter straight after a digit.
fn is_random(id: &str) -> bool {
    let is_mixed = |it: &[u8]| it[0].is_ascii_digit() && it[1].is_ascii_alphabetic();
    id.len() >= 6 && !id.contains([' ', '@']) && id.as_bytes().windows(2).any(is_mixed)
}

pub fn is_label(text: &str) -> bool {
    let start = text.split([' ', ':']).next().unwrap_or_default();
    text.ends_with(':')
        || text.starts_with(['*', '†'])
        || (start.starts_with(['t', 'T', 's', 'S'])
            && is_among(&start.to_lowercase(), "total totals totales subtotal"))
}

/// One word, with a digit or an `@`.
pub fn is_code(id: &str) -> bool {
    !id.contains(char::is_whitespace) && id.contains(|it: char| it.is_numeric() || it == '@')
}

/// Whether its number is one more than that of the id `before` it.
pub fn is_next(id: &str, before: &str) -> bool {
    let number = |id: &str| id[prefix(id).len()..].parse::<u64>().ok();
    prefix(id) == prefix(before)
        && number(id).is_some_and(|it| it.checked_sub(1) == number(before) && it > 0)
}
