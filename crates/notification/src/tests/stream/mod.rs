//! The writer against the reader.

mod cohorts;
mod lives;
mod vectors;
pub(super) mod world;

use super::*;
use world::{World, stream};
