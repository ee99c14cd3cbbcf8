//! Comparing names by their words.

use lantern_agent::search_key;

pub fn is_part_of_name(part: &str, name: &str) -> bool {
    let name = words(name);
    words(part).iter().all(|it| name.contains(it))
}

pub(super) fn words(text: &str) -> Vec<String> {
    let text = search_key(text).replace('\'', "");
    let words = text.split(|it: char| !it.is_alphanumeric());
    words
        .filter(|it| !it.is_empty())
        .map(str::to_owned)
        .collect()
}
