//! Group names. "North", "north" and "north." are one group, or an alert to it would miss people.

use std::collections::HashMap;

use lantern_agent::group_key;

const SEPARATORS: [char; 6] = [',', ';', '|', '\n', '\u{60c}', '\u{ff0c}'];
/// What Google Contacts puts between labels.
const LONG_SEPARATOR: &str = " ::: ";

/// The spelling in use for each group: the first that was seen.
#[derive(Default)]
pub struct Spellings(HashMap<String, String>);

impl Spellings {
    pub fn settle(&mut self, name: &str) {
        self.0.entry(group_key(name)).or_insert_with(|| name.into());
    }

    pub fn of(&self, name: &str) -> String {
        self.0.get(&group_key(name)).map_or(name, |it| it).into()
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }
}

/// The groups that one cell names. A name in quotes may hold a separator, and doubles its own quotes.
pub fn split(cell: &str) -> Vec<String> {
    // JSON has escapes of its own, and Python's lists are JSON but for their quotes.
    let json = |text: &str| serde_json::from_str::<Vec<String>>(text).ok();
    let listed = cell
        .starts_with('[')
        .then(|| json(cell).or_else(|| json(&requoted(cell))));
    let mut names = listed
        .flatten()
        .unwrap_or_else(|| separated(cell).collect());
    names.retain(|it| !group_key(it).is_empty());
    names
}

fn requoted(list: &str) -> String {
    let mut open = None;
    let requote = |letter: char| match open {
        None if matches!(letter, '\'' | '"') => {
            open = Some(letter);
            '"'
        }
        Some(mark) if mark == letter => {
            open = None;
            '"'
        }
        _ => letter,
    };
    list.chars().map(requote).collect()
}

fn separated(cell: &str) -> impl Iterator<Item = String> {
    let mut rest = unbracketed(cell);
    let names = std::iter::from_fn(move || {
        rest = rest.trim_start_matches(|it: char| it.is_whitespace() || SEPARATORS.contains(&it));
        let text = Some(rest).filter(|it| !it.is_empty())?;
        let name;
        if let Some(found) = quoted(text) {
            (name, rest) = found;
            return Some(Some(name.trim().replace("\"\"", "\"")));
        }
        let (short, after) = text.split_once(SEPARATORS).unwrap_or((text, ""));
        (name, rest) = match short.find(LONG_SEPARATOR) {
            Some(end) => (&text[..end], &text[end + LONG_SEPARATOR.len()..]),
            None => (short, after),
        };
        Some(unquoted(name.trim()))
    });
    names.flatten()
}

/// What is inside a list as JSON, Python or PostgreSQL writes it.
fn unbracketed(cell: &str) -> &str {
    let inside = |[open, close]: [char; 2]| {
        let inside = cell.strip_prefix(open)?.strip_suffix(close)?;
        let mut unquoted = inside.split('"').step_by(2);
        (!unquoted.any(|it| it.contains([open, close]))).then_some(inside)
    };
    inside(['[', ']']).or(inside(['{', '}'])).unwrap_or(cell)
}

fn unquoted(name: &str) -> Option<String> {
    let name = match name.matches('"').count() {
        1 => name.trim_matches('"').into(),
        _ => name.replace("\"\"", "\""),
    };
    Some(name).filter(|it: &String| it.contains(|it: char| !it.is_ascii_punctuation()))
}

/// What is between the quotes at the start of `text`, if they hold a whole name, and what follows.
fn quoted(text: &str) -> Option<(&str, &str)> {
    let inside = text.strip_prefix('"')?;
    let mut end = inside.find('"')?;
    while inside[end..].starts_with("\"\"") {
        end += 2 + inside[end + 2..].find('"')?;
    }
    let rest = inside[end + 1..].trim_start_matches(' ');
    (rest.is_empty() || rest.starts_with(SEPARATORS)).then_some((&inside[..end], rest))
}
