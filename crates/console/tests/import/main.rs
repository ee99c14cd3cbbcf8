//! Reading spreadsheets, without an agent.

mod gaps;
mod meaning;
mod ordinary;
mod questions;
mod reading;
mod support;
mod workbooks;
