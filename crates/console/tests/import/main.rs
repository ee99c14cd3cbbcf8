//! Reading spreadsheets, without an agent.

mod cells;
mod gaps;
mod meaning;
mod ordinary;
mod questions;
mod reading;
mod statuses;
mod support;
mod workbooks;
