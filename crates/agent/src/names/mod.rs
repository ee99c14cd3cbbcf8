//! When two spellings are one name. These are rules of text, which lean on nothing else here.

pub mod headings;
pub mod label;
pub mod languages;

use caseless::Caseless;
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

/// Equal for people's names that differ only in letter case, the width of a gap, Unicode form,
/// invisible marks, the shape of an apostrophe or a final full stop. Stores hold hashes of these.
pub fn name_key(name: &str) -> String {
    words(folded(name).trim_end_matches(['.', ' ']).nfc().collect())
}

/// Equal for names of groups or fields that differ as people's may, or in spaces. But a space keeps two
/// numbers apart, as in "1 12" and "11 2", unless it is a postcode's.
pub fn group_key(name: &str) -> String {
    let name = name_key(name);
    let mut key = String::with_capacity(name.len());
    for word in name.split(' ') {
        if key.ends_with(char::is_numeric)
            && word.starts_with(char::is_numeric)
            && !is_postcode(&name)
        {
            key.push(' ');
        }
        key.push_str(word);
    }
    key
}

/// As "n1 9gu", whose second half has a fixed length.
fn is_postcode(key: &str) -> bool {
    matches!(key.as_bytes(), [b'a'..=b'z', area @ .., b' ', b'0'..=b'9', b'a'..=b'z', b'a'..=b'z'] if area.len() <= 3)
}

/// Equal for ids that differ as people's names may, in any space, or in the zeros that a
/// spreadsheet drops.
pub fn id_key(id: &str) -> String {
    let key = name_key(id).replace(' ', "");
    match key.bytes().all(|it| it.is_ascii_digit()) {
        true => key.trim_start_matches('0').into(),
        false => key,
    }
}

/// Equal for values of a field that differ as names of groups may, in accents, or in a number's
/// leading zeros. Empty for a blank.
pub fn value_key(value: &str) -> String {
    // Writers leave these out, in Latin, Greek, Cyrillic, Hebrew and Arabic. Other scripts spell with their marks.
    let is_accent = |it: char| is_combining_mark(it) && it < '\u{700}';
    let key = group_key(&without(is_accent, value));
    (key.parse()).map_or_else(|_| without_leading_zeros(&key), |it: u64| it.to_string())
}

/// Those of "1.05", "1,005" and "1 005" lead no number.
fn without_leading_zeros(text: &str) -> String {
    let (mut key, mut rest) = (String::with_capacity(text.len()), text.chars().peekable());
    while let Some(next) = rest.next() {
        let is_inside = key.ends_with(|it: char| it.is_numeric() || ".,' ".contains(it));
        if next != '0' || is_inside || !rest.peek().is_some_and(char::is_ascii_digit) {
            key.push(next);
        }
    }
    key
}

/// Whether two names differ in any way that can be seen.
pub fn look_different(old: &str, new: &str) -> bool {
    let seen = |name: &str| words(name.nfc().collect());
    old != new && seen(old) != seen(new)
}

/// Whether each word of `part` is a word of `name`, whatever their case and accents. A blank is not.
pub fn is_within(part: &str, name: &str) -> bool {
    let words = |text: &str| {
        let text = search_key(text).replace('\'', "");
        let words = text.split(|it: char| !it.is_alphanumeric());
        Vec::from_iter(words.filter(|it| !it.is_empty()).map(str::to_owned))
    };
    let (part, name) = (words(part), words(name));
    !part.is_empty() && part.iter().all(|it| name.contains(it))
}

/// A text without its accents either, for finding one within another.
pub fn search_key(text: &str) -> String {
    without(is_combining_mark, text)
}

fn without(is_accent: impl Fn(char) -> bool, text: &str) -> String {
    let mut key = String::with_capacity(text.len());
    for letter in folded(text).chars().filter(|it| !is_accent(*it)) {
        // Unicode takes no stroke or ligature apart.
        match letter {
            'æ' => key.push_str("ae"),
            'œ' => key.push_str("oe"),
            'ø' => key.push('o'),
            'ł' => key.push('l'),
            'đ' => key.push('d'),
            'ħ' => key.push('h'),
            'ı' => key.push('i'),
            letter => key.push(letter),
        }
    }
    words(key)
}

/// The compatibility caseless form of the Unicode Standard, section 3.13.
fn folded(text: &str) -> String {
    if text.is_ascii() {
        return text.to_ascii_lowercase();
    }
    let folded = text.nfd().default_case_fold().nfkd().default_case_fold();
    let is_invisible = |it: &char| matches!(it, '\u{ad}' | '\u{61c}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}' | '\u{feff}');
    let visible = folded.nfkd().filter(|it| !is_invisible(it));
    visible.collect::<String>().replace('\u{2019}', "'")
}

fn words(text: String) -> String {
    Vec::from_iter(text.split_whitespace()).join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spellings_of_one_group_share_a_key_and_accents_still_tell_groups_apart() {
        for (one, other) in [
            ("North", " north. "),
            ("Block  A", "block\u{a0}a"),
            ("Café", "CAFE\u{301}"),
            ("Straße", "STRASSE"),
            ("ＡＢ", "\u{200f}ab"),
            ("St John’s", "st john's"),
            ("ΟΔΟΣ", "οδοσ"),
        ] {
            assert_eq!(group_key(one), group_key(other));
        }
        assert_ne!(group_key("Peña"), group_key("Pena"));
    }

    #[test]
    fn values_may_differ_in_accents_but_not_in_marks_that_spell() {
        for (one, other) in [("Español", " ESPANOL."), ("الإنجليزية", "الانجليزية")]
        {
            assert_eq!(value_key(one), value_key(other));
        }
        for (one, other) in [("पुरी", "पारा"), ("ガス", "カス"), ("ดี", "ดู")]
        {
            assert_ne!(value_key(one), value_key(other));
        }
    }

    #[test]
    fn spaces_and_leading_zeros_count_only_where_they_change_a_number() {
        let alike = "SW1A 1AA=sw1a1aa|N1 0GU=N10GU|Flat 01 A=flat1a|B-007=b-7|03/04=3/4|00=0";
        let unlike = "1 12=11 2|B1 12A=B11 2A|1.05=1.5|1,005=1,5|1 005=1 5|10A=1A|0A=A|101=11";
        for (pairs, are_equal) in [(alike, true), (unlike, false)] {
            for (one, other) in pairs.split('|').filter_map(|it| it.split_once('=')) {
                assert_eq!(value_key(one) == value_key(other), are_equal, "{one}");
                assert_eq!(value_key(&value_key(one)), value_key(one));
            }
        }
    }

    #[test]
    fn every_visible_change_of_a_name_is_one() {
        let name = "María Garcia";
        for other in ["María Lopez", "Maria Garcia", "MARÍA GARCIA", "María", ""] {
            assert!(look_different(name, other), "{other}");
        }
        assert!(!look_different(name, " Mari\u{301}a  Garcia"));
    }

    #[test]
    fn a_search_ignores_accents_and_strokes() {
        assert_eq!(
            search_key("José  Nguyễn Søren Łukasz İpek"),
            "jose nguyen soren lukasz ipek"
        );
    }
}
