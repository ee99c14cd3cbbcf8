//! An older store has only the hash of an opted-out id in the spelling of its day. These are the
//! spellings that are tried against it.

use std::collections::BTreeSet;

use crate::names::{id_key, name_key};

/// Past this many words, the rest are all tried in one case.
const CASED_WORDS: usize = 4;
/// An id with no more letters is tried in every mix of cases, which doubles with each.
const MIXED_LETTERS: usize = 8;
/// As long as a phone number, with its country.
const LONGEST_SPACED: usize = 16;
const MOST_SPACES: usize = 4;
const MOST_DIGITS: usize = 12;

/// Each word in small letters, in capitals or with one, and a number with any leading zeros.
pub fn cased(id: &str) -> BTreeSet<String> {
    let key = name_key(id);
    let is_short = key.matches(char::is_alphabetic).count() <= MIXED_LETTERS;
    // Each letter of a short id counts as a word.
    let words = key.split_inclusive(|it: char| is_short || !it.is_alphabetic());
    let (mut found, mut cased) = (vec![String::new()], 0);
    for word in words {
        let mut forms = BTreeSet::from([word.to_owned()]);
        if word.contains(char::is_alphabetic) && (is_short || cased < CASED_WORDS) {
            cased += 1;
            forms.extend([capitalized(word), word.to_uppercase()]);
        }
        let longer = |start: &String| Vec::from_iter(forms.iter().map(|it| start.clone() + it));
        found = found.iter().flat_map(longer).collect();
    }
    // As in "McDonald" and "NoorKhan".
    for (at, letter) in key.char_indices().skip(1).filter(|it| it.1.is_alphabetic()) {
        let (start, rest) = (&key[..at], &key[at + letter.len_utf8()..]);
        let word = start.trim_end_matches(char::is_alphabetic).len();
        let end = format!("{}{rest}", letter.to_uppercase());
        let (before, word) = start.split_at(word);
        for start in [
            start.into(),
            capitalized(start),
            capitalized(before) + &capitalized(word),
        ] {
            found.push(start + &end);
        }
    }
    let plain = id_key(id);
    if plain.bytes().all(|it| it.is_ascii_digit()) {
        found.extend((0..=MOST_DIGITS).map(|digits| format!("{plain:0>digits$}")));
    }
    found.extend([id.into(), key.to_uppercase(), plain]);
    found.into_iter().collect()
}

fn capitalized(word: &str) -> String {
    let mut letters = word.chars();
    let first = letters.next().into_iter().flat_map(char::to_uppercase);
    first.chain(letters).collect()
}

/// In small letters, with spaces put in anywhere.
pub fn spaced(id: &str) -> BTreeSet<String> {
    let key = name_key(id).replace(' ', "");
    let most = match key.chars().count() {
        ..=LONGEST_SPACED => MOST_SPACES,
        _ => 1,
    };
    let mut found = vec![(String::new(), 0)];
    for letter in key.chars() {
        let open = (found.iter()).filter(|(start, spaces)| !start.is_empty() && *spaces < most);
        found.extend(Vec::from_iter(
            open.map(|(start, spaces)| (format!("{start} "), spaces + 1)),
        ));
        found.iter_mut().for_each(|it| it.0.push(letter));
    }
    found.into_iter().map(|it| it.0).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_spellings_that_people_type_are_tried() {
        let typed = [
            "Noor.Khan@Example.org",
            "NOOR.KHAN@x.org",
            "Ann.McDonald@x.org",
            "noorKhan",
        ];
        for id in typed {
            assert!(cased(&id.to_lowercase()).contains(id), "{id}");
        }
        assert!(cased("003xabcdef").contains("003xAbCdEf"));
        assert!(cased("71").contains("00071"));
        assert!(spaced("+447700900123").contains("+44 7700 900 123"));
    }

    /// A limit, in docs/threat-model.md: only the hash of one spelling is left, and trying them all
    /// doubles the work with each letter.
    #[test]
    fn every_mix_of_cases_is_tried_for_eight_letters_and_a_bounded_few_for_more() {
        let tried = cased("003abcdefgh");
        assert_eq!(
            tried.iter().filter(|it| it.starts_with("003")).count(),
            1 << 8
        );
        assert!(!cased("003xabcdefghij").contains("003xAbCdEfGhIj"));
        assert!(cased("noor.al.din.khan.junior@mail.example.org").len() < 300);
    }

    #[test]
    #[should_panic(expected = "open bug: old-opt-out-in-other-capitals")]
    fn an_old_opt_out_is_found_under_any_capitals_of_a_long_id() {
        let is_tried = cased("003xabcdefghij").contains("003xAbCdEfGhIj");
        assert!(is_tried, "open bug: old-opt-out-in-other-capitals");
    }
}
