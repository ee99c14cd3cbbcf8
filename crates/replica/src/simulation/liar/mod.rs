//! Machine 0 lies as the leader, and is then replaced. docs/replication.md states what a liar can
//! still do.

mod attested;
mod cunning;
mod even;
mod forks;
mod hecklers;
mod late;
mod leader;
mod random;
mod screened;
mod stalls;
