//! Reading spreadsheets, without an agent.

mod meaning;
mod ordinary;
mod questions;
mod reading;
mod support;
mod workbooks;
