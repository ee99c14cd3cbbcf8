//! Record format 4: a channel is a stream of *runs*, each with one alert's records, text and proof.
//!
//! docs/notifications.md specifies the bytes, and journal/streams.md has the security argument.

pub(crate) mod column;
mod find;
mod gather;
pub(crate) mod proof;
pub(crate) mod read;
pub(crate) mod record;
pub(crate) mod rest;
pub(crate) mod seal;
pub(crate) mod shape;
