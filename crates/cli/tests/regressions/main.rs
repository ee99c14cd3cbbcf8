//! Each bug that was found on real processes, played again on real processes.
//!
//! `cargo test-all -p lantern --test regressions` runs them.
//!
//! A bug that is still open has its test too, marked `#[should_panic(expected = "open bug: NAME")]`. Only the
//! assertion about the bug itself says those words, so the test fails if its set-up does, and once the bug is gone.

mod administrator;
mod agent_store;
mod alerts;
mod guards;
mod import;
mod people;
mod phone;
mod phone_status;
mod queue;
mod replication;
mod rota;

#[allow(dead_code, reason = "the other program uses the rest")]
#[path = "../processes/federation/world.rs"]
mod federation_world;
#[allow(dead_code, reason = "the other program uses the rest")]
#[path = "../processes/org/world.rs"]
mod org_world;
#[allow(dead_code, reason = "the other program uses the rest")]
#[path = "../processes/support/mod.rs"]
mod support;
