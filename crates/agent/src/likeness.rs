//! The marks by which someone who opted out is recognized under a new id.

use crate::Person;
use crate::names::{name_key, search_key};

/// The end of a phone number, which is the same with or without its country.
const PHONE_DIGITS: usize = 9;

/// Someone may be a leaver if one of the marks that she [seeks](Self::sought_by) is one that the leaver [left](Self::left_by).
#[derive(Hash)]
pub enum Likeness {
    /// Its words, in the alphabet's order and without accents.
    Name(String),
    /// The same, less one word, such as a second surname.
    ShortName(String),
    Contact(String),
}

impl Likeness {
    pub fn left_by(person: &Person) -> impl Iterator<Item = Self> {
        let (name, short) = names(&person.name);
        (name.map(Self::Name).into_iter())
            .chain(short.into_iter().map(Self::ShortName))
            .chain(Self::contacts(person))
    }

    pub fn sought_by(person: &Person) -> impl Iterator<Item = Self> {
        let (name, short) = names(&person.name);
        (name.into_iter())
            .flat_map(|it| [Self::Name(it.clone()), Self::ShortName(it)])
            .chain(short.into_iter().map(Self::Name))
            .chain(Self::contacts(person))
    }

    /// Her email addresses and phone numbers.
    fn contacts(person: &Person) -> impl Iterator<Item = Self> {
        let values = [&person.id].into_iter().chain(person.fields.values());
        values.filter_map(|it| contact_key(it).map(Self::Contact))
    }

    /// The purpose and the value of its keyed hash. Stored hashes depend on both.
    pub(crate) fn hashed(&self) -> (&'static str, &str) {
        match self {
            Self::Name(it) => ("leaver's name", it),
            Self::ShortName(it) => ("leaver's short name", it),
            Self::Contact(it) => ("leaver's contact", it),
        }
    }
}

/// What all spellings of an email address or a phone number share.
pub fn contact_key(value: &str) -> Option<String> {
    if value.contains('@') {
        return Some(name_key(value));
    }
    let digits = value.replace(
        |it: char| it.is_whitespace() || "+-().\u{2010}\u{2011}\u{2013}".contains(it),
        "",
    );
    let end = digits.get(digits.len().checked_sub(PHONE_DIGITS)?..)?;
    (digits.bytes().all(|it| it.is_ascii_digit())).then(|| end.into())
}

/// Its words, and each way to leave out one of three to five.
fn names(name: &str) -> (Option<String>, Vec<String>) {
    let key = search_key(name);
    let mut words = Vec::from_iter(key.split([' ', ',', '-', '.']).filter(|it| !it.is_empty()));
    words.sort_unstable();
    let places = (0..words.len()).filter(|_| (3..=5).contains(&words.len()));
    let short = places.map(|it| [&words[..it], &words[it + 1..]].concat().join(" "));
    (
        (!words.is_empty()).then(|| words.join(" ")),
        short.collect(),
    )
}
