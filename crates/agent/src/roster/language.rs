//! Which field holds people's languages.
//!
//! The roster remembers it, so that a later column with a similar name does not take its place.

use serde::{Deserialize, Serialize};

use super::naming::{Name, Names};
use crate::names::group_key;
use crate::names::languages::{is_plain, names_languages};
use crate::store::row;

/// The field that it was before the last change to the roster.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Language(pub(super) Option<String>);

row!(Language, Language);

impl Names for Language {
    fn names(&mut self) -> Vec<Name<'_>> {
        self.0.iter_mut().map(Name::Field).collect()
    }
}

impl Language {
    /// Which of `fields` it is now. It stays the same for as long as anyone has it, unless its name leaves a doubt
    /// and more people come to have a field whose name does not.
    pub(super) fn among(&self, fields: &[String], count: impl Fn(&str) -> u64) -> Option<String> {
        let may_be = |name: &&String| names_languages(name) || group_key(name).contains("lang");
        let candidates = fields.iter().rev().filter(may_be);
        let best = candidates.max_by_key(|it| (is_plain(it), count(it)));
        let key = self.0.as_deref().map(group_key);
        let Some(known) = fields.iter().find(|it| Some(group_key(it)) == key) else {
            return best.cloned();
        };
        let is_in_doubt = may_be(&known) && !is_plain(known);
        let better = best.filter(|it| is_in_doubt && is_plain(it) && count(it) > count(known));
        Some(better.unwrap_or(known).clone())
    }
}
