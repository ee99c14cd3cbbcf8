//! A federation's life on real processes, through the documented commands alone.

mod dead;
mod folders;
mod growth;
mod host;
mod lost_disks;
mod metrics;
mod missed_versions;
mod mistakes;
mod organizers;
mod overfull;
mod paces;
mod relays;
mod repair;
mod sizes;
mod status;
pub mod world;
