//! What a column of the file is taken for.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Id,
    Name,
    Groups,
    /// Says who has opted out.
    OptOut,
    Field,
    Skip,
    /// The organizer must say.
    Undecided,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Column {
    /// Unique in the file. A field takes it as its name, unless the file is the agent's own export.
    pub heading: String,
    pub role: Role,
    pub example: String,
}
