//! An older store has only the hash of an opted-out id in the spelling of its day. These are the
//! spellings that are tried against it.

use std::collections::BTreeSet;

use super::names::{group_key, id_key};

/// Past this many words, the rest are all tried in one case.
const CASED_WORDS: usize = 4;
/// As long as a phone number, with its country.
const LONGEST_SPACED: usize = 16;
const MOST_SPACES: usize = 4;
const MOST_DIGITS: usize = 12;

/// Each word in small letters, in capitals or with one, and a number with any leading zeros.
pub fn cased(id: &str) -> BTreeSet<String> {
    let key = group_key(id);
    let words = Vec::from_iter(key.split_inclusive(|it: char| !it.is_alphabetic()));
    let (mut found, mut cased) = (vec![String::new()], 0);
    for word in words {
        let mut forms = BTreeSet::from([word.to_owned()]);
        if word.contains(char::is_alphabetic) && cased < CASED_WORDS {
            cased += 1;
            let mut letters = word.chars();
            let first = letters.next().into_iter().flat_map(char::to_uppercase);
            forms.extend([first.chain(letters).collect(), word.to_uppercase()]);
        }
        let longer = |start: &String| Vec::from_iter(forms.iter().map(|it| start.clone() + it));
        found = found.iter().flat_map(longer).collect();
    }
    let plain = id_key(id);
    if plain.bytes().all(|it| it.is_ascii_digit()) {
        found.extend((0..=MOST_DIGITS).map(|digits| format!("{plain:0>digits$}")));
    }
    found.extend([id.into(), key.to_uppercase(), plain]);
    found.into_iter().collect()
}

/// In small letters, with spaces put in anywhere.
pub fn spaced(id: &str) -> BTreeSet<String> {
    let key = group_key(id).replace(' ', "");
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
