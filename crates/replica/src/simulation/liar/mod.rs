//! Machine 0 lies as the leader, and is then replaced. docs/replication.md states what a liar can
//! still do.

mod attested;
mod forks;
mod leader;
mod open;
mod random;
mod screened;
mod six;
mod stalls;
