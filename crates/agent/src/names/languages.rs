//! When a field holds languages.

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

/// Whether a field's name says that its values are languages.
pub fn names_languages(field: &str) -> bool {
    search_key(field).contains("language") || HEADINGS.iter().any(|it| is_within(it, field))
}
