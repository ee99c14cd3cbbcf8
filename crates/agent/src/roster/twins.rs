//! Ids that someone types for a new person, and that may be slips for those on the roster.

use std::collections::HashMap;

use super::index::Roster;
use crate::error::{Error, Result};

/// Fails if one of `new` differs from another person's id only in case, spaces or leading zeros. Each comes
/// with the id that it replaces. An opt-out holds for any spelling by itself.
///
/// An index would add to every person's memory, so it goes through all ids once.
pub fn check<'a>(
    roster: &Roster,
    new: impl Iterator<Item = (&'a str, Option<&'a str>)>,
) -> Result<()> {
    let new = new.filter(|it| roster.number(it.0).is_err());
    let new = HashMap::<String, _>::from_iter(new.map(|it| (letters(it.0).collect(), it)));
    let mut key = String::new();
    for known in roster.willing_ids().take_while(|_| !new.is_empty()) {
        key.clear();
        key.extend(letters(known));
        if let Some((id, _)) = new.get(&key).filter(|it| it.1 != Some(known)) {
            return Err(Error::Conflict(format!(
                "{known:?} is on the roster, so {id:?} was not added; spell it as the roster does, or \
                 for someone else use `lantern org add` with `--name` and `--renamed new`"
            )));
        }
    }
    Ok(())
}

fn letters(id: &str) -> impl Iterator<Item = char> {
    let letters = id.trim_start_matches('0').chars();
    (letters.filter(|it| !it.is_whitespace())).flat_map(char::to_lowercase)
}
