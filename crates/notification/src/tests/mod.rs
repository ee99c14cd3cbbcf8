//! The writer against the reader.

mod attacks;
mod codes;
mod cohorts;
mod delivery;
mod enrolment;
mod eras;
mod fates;
mod forged;
mod leaders;
mod lives;
mod merged;
mod old;
mod passing;
mod randomness;
mod spans;
mod vectors;
mod world;

use std::sync::Arc;

use ed25519_dalek::SigningKey;
use lantern_protocol::{OrganizerId, RecordFormat};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::*;
use world::{Member, World, stream};

/// Noon on some day.
const NOW_MS: u64 = 20_000 * RATCHET_MS + RATCHET_MS / 2;

/// The token of every cohort's record.
const COHORT: u64 = u64::MAX;

fn content(id: u64, text: &str) -> Content {
    Content::new(AlertId(id), Kind::Eviction, NOW_MS, text)
}
