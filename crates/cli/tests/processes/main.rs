//! Tests of real `lantern` processes.
//!
//! They mostly wait for rounds. Cargo runs test programs one after another, so they are in this one,
//! where their waits overlap. They start in order of name, and the longest come early.

mod budget;
mod checker;
mod console;
mod federation;
mod member;
mod org;
mod people;
mod relay;
mod stored;
mod support;
