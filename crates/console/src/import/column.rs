//! What a column of the file is taken for.

pub use lantern_agent::Role;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Column {
    /// Unique in the file. A field takes it as its name, unless the file is the agent's own export.
    pub heading: String,
    pub role: Role,
    pub example: String,
}
