//! Puts federations of real processes under load and faults, and records what happens.
//!
//! `replay` plays a workload at full size, and `check` runs scripted scenarios on small
//! federations. Both leave the verdict to [`lantern_judge`].

// The standard macros panic when the reader has gone, as in `lantern check | head`.
#[macro_use(eprintln, print, println)]
extern crate anstream;

mod check;
mod command;
mod http;
mod members;
pub mod network;
mod program;
mod replay;
pub mod shim;
mod time;

pub use command::main;
