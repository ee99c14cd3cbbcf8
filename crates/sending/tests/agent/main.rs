//! The agent's core, through the crate's interface.

mod downlink;
mod links;
mod receipts;
mod timetables;
