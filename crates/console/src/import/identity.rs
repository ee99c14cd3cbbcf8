//! Where a row may be about someone on the roster, though its id is not quite hers.

use std::collections::HashMap;
use std::hash::BuildHasher;

use lantern_agent::Person;

use super::cell::is_number;
use super::names::words;
use super::{Entry, Error, List, quote};

/// The file's new ids, less all that a spreadsheet or a typist changes. Saving a CSV file again
/// turns 00123 into 123, who would be a second person, neither enrolled nor opted out.
#[derive(Default)]
pub struct Twins(HashMap<u64, usize>);

impl Twins {
    pub fn note(&mut self, id: &str, index: usize) {
        self.0.insert(self.key(id), index);
    }

    /// The file's person whose id is another form of `missing`'s, and her index.
    pub fn take(&mut self, list: &List, missing: &Person) -> Result<Option<(usize, Entry)>, Error> {
        let Some(index) = self.0.remove(&self.key(&missing.id)) else {
            return Ok(None);
        };
        let entry = list.entry(index)?;
        if !(is_number(&entry.person.id) && is_number(&missing.id)) {
            return Ok(Some((index, entry)));
        }
        Err(Error::Ambiguous(format!(
            "the file has the id {} where the roster has {}, so a spreadsheet may have dropped \
             leading zeros; set the id digits to {}",
            quote(&entry.person.id),
            quote(&missing.id),
            match missing.id.starts_with('0') {
                true => missing.id.len(),
                false => 1,
            }
        )))
    }

    fn key(&self, id: &str) -> u64 {
        self.0
            .hasher()
            .hash_one(words(id).concat().trim_start_matches('0'))
    }
}
