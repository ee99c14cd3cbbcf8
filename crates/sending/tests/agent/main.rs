//! The agent's core, through the crate's interface.

mod channels;
mod downlink;
mod links;
mod receipts;
