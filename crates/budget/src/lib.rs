//! The pace under a privacy budget above zero.
//!
//! An accepted alert is charged to its agent's [`Ledger`], which gives its claim. The [`Claimant`]
//! splits claims into shares for the two relays on duty. Each of those is a [`Counter`]: together
//! they open one noisy sum and tell every relay, and the pace follows from the [`Sums`] alone.
//!
//! Nothing here touches a socket, a disk or a clock. docs/budget.md has the privacy argument, and
//! `lantern-audit` tests it.

mod claimant;
mod counter;
mod ledger;
pub mod message;
mod pace;
pub mod shares;
mod sum;
mod terms;

pub use claimant::Claimant;
pub use counter::{Counter, Outgoing, Recipient};
pub use ledger::Ledger;
pub use pace::Sums;
pub use shares::{Noise, NoiseScale};
pub use terms::{Attempt, COVERED_NOTIFICATIONS, Terms};

#[cfg(test)]
mod tests;
