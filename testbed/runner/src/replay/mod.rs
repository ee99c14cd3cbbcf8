//! Plays a workload on a real federation and records every delivery.
//!
//! A [`Stage`] holds the federation's keys. Beside the relays, the players are processes that each
//! run a [`Part`] of the [`organizers`] or of the [`phones`], on the product's own agent and phone
//! code, and leave a [`Record`]. [`merge`] turns the records into the result. [`conduct`] does all
//! of it on one machine; on several, each part is started by hand with the same [`Times`].

mod agent_process;
mod conductor;
mod cues;
mod following;
mod ledger;
mod meter;
mod options;
pub mod organizers;
mod partitions;
pub mod past;
pub mod phones;
mod record;
mod restarts;
mod result;
mod roster;
mod sample;
mod stage;

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

pub use conductor::conduct;
pub use cues::Times;
pub use options::{Ending, Reads, Setup};
pub use record::Record;
pub use result::{Summary, merge};
pub use stage::{Host, Stage};

/// One of several processes that share the organizers, or the phones, between them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Part {
    index: usize,
    count: usize,
}

impl Part {
    fn all(count: usize) -> impl Iterator<Item = Self> {
        (0..count).map(move |index| Self { index, count })
    }

    /// Things are dealt out in turn by their number.
    fn has(self, number: usize) -> bool {
        number % self.count == self.index
    }
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.index, self.count)
    }
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers = text.split_once('/');
        match numbers.map(|(index, count)| (index.parse(), count.parse())) {
            Some((Ok(index), Ok(count))) if index < count => Ok(Self { index, count }),
            _ => Err("expected INDEX/COUNT with the index from 0, such as 0/4"),
        }
    }
}
