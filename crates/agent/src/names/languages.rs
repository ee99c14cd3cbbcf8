//! When a field holds languages.

use super::headings::is_among;
use super::{is_within, search_key};

/// Besides any name with "language" in it.
const HEADINGS: [&str; 17] = [
    "lang",
    "tongue",
    "locale",
    "langue",
    "idioma",
    "lengua",
    "lingua",
    "sprache",
    "taal",
    "sprak",
    "sprog",
    "jezyk",
    "язык",
    "мова",
    "لغة",
    "اللغة",
    "语言",
];

/// What may stand beside one of those in a name that leaves no doubt.
const QUALIFIERS: &str = "language languages preferred preference pref primary main first home native mother spoken \
    written contact member members s code preferido preferida principal materna de";

/// Whether it says that they are the person's own, as "Interpreter language" and "Language level" do not.
pub fn is_plain(field: &str) -> bool {
    let name = search_key(field);
    let mut words = name.split(|it: char| !it.is_alphanumeric());
    let is_heading = |word: &str| HEADINGS.iter().any(|it| search_key(it) == word);
    names_languages(field)
        && words.all(|it| it.is_empty() || is_among(it, QUALIFIERS) || is_heading(it))
}

/// Whether a field's name says that its values are languages.
pub fn names_languages(field: &str) -> bool {
    search_key(field).contains("language") || HEADINGS.iter().any(|it| is_within(it, field))
}
