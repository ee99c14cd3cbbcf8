//! The rules, which read a [`Record`] and nothing else.

mod classifier;
mod delivery;
mod order;
mod overload;
mod privacy;
pub(crate) mod reach;
#[cfg(test)]
mod tests;

use crate::record::Record;
use crate::{Finding, Promise, Rule};

/// Applies every rule. Those for which the record has no case come back empty, or not at all.
pub fn judge(record: &Record) -> Vec<Finding> {
    let judges = [
        delivery::judge,
        order::judge,
        privacy::judge,
        overload::judge,
    ];
    judges.into_iter().flat_map(|judge| judge(record)).collect()
}
