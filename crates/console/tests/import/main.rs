//! Reading spreadsheets, without an agent.

mod meaning;
mod reading;
mod support;
mod workbooks;
