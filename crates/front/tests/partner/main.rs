//! A partner's answers to encrypted reads. testbed/fronts has the tests of fronts and partners together.

mod questions;
mod readings;
mod rig;
mod room;
