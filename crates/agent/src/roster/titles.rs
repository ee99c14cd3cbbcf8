//! Headings that one column of groups has had in different lists, as when "Block" was retitled "Building".
//!
//! Her [copy](super::copies) under any of them is her value under all.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// Each set has the keys of one column's headings.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Titles(BTreeSet<BTreeSet<String>>);

impl Titles {
    /// The other headings of the column that has this one.
    pub fn others<'a>(&'a self, key: &'a str) -> impl Iterator<Item = &'a str> {
        let all = self.0.iter().find(|it| it.contains(key));
        let all = all.into_iter().flatten().map(String::as_str);
        all.filter(move |it| *it != key)
    }

    pub fn are_one(&self, key: &str, other: &str) -> bool {
        key == other || self.others(key).any(|it| it == other)
    }

    pub fn join(&mut self, key: &str, other: &str) {
        let known = (self.0).extract_if(.., |it| it.contains(key) || it.contains(other));
        let all = known.flatten().chain([key.into(), other.into()]).collect();
        self.0.insert(all);
    }

    pub fn retain(&mut self, is_kept: impl Fn(&String) -> bool) {
        let kept = |all: BTreeSet<_>| BTreeSet::from_iter(all.into_iter().filter(&is_kept));
        let all = std::mem::take(&mut self.0).into_iter().map(kept);
        self.0 = all.filter(|it| it.len() > 1).collect();
    }
}
