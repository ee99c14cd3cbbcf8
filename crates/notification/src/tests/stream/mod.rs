//! The writer against the reader.

mod attacks;
mod cohorts;
mod delivery;
mod fates;
mod forged;
mod lives;
mod merged;
mod randomness;
mod vectors;
pub(super) mod world;

use super::*;
use world::{World, stream};
