//! Arguments that name one of the agent's choices.

use anyhow::Result;

/// A value that is written as the HTTP interface writes it.
pub(super) fn parse<T: serde::de::DeserializeOwned>(text: &str) -> Result<T> {
    Ok(serde_json::from_value(text.replace('-', "_").into())?)
}
