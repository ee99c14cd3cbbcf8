//! Reading spreadsheets, without an agent.

mod meaning;
mod questions;
mod reading;
mod support;
mod workbooks;
