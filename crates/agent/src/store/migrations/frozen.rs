//! What several formats have had in common. Nothing here ever changes, whatever today's types do.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

pub const PEOPLE: i64 = 4;
pub const ALERTS: i64 = 5;
pub const SUMMARY: i64 = 10;
pub const IMPORT: i64 = 11;
pub const ROLES: i64 = 40;

/// The first byte of someone who is on the roster.
pub const PRESENT: u8 = 1;

#[derive(Deserialize)]
pub struct Heading {
    pub key: String,
    pub meaning: Meaning,
    pub is_field: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Meaning {
    Id,
    Name,
    NamePart,
    Groups(BTreeSet<String>),
}
