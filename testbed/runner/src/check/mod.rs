//! Runs scripted scenarios, and has each one's record judged.
//!
//! A `scenario` drives a `testbed` of unmodified processes, whose disks and clocks it reaches
//! through the shim and whose links cross the proxy.

mod scenario;
mod testbed;

use std::path::{Path, PathBuf};

use lantern_phone::Choice;
use lantern_protocol::PaceFor;

pub use scenario::check;

#[derive(Clone)]
pub struct Options {
    /// The binary to check.
    pub lantern: PathBuf,
    /// An earlier release, which each process of a cluster runs until it is first restarted.
    pub upgrade_from: Option<PathBuf>,
    /// Decides the members, the load, the faults and the coins. Timing is the machine's own.
    pub seed: u64,
    /// About how long the longest scenario runs.
    pub minutes: usize,
    pub relays: u16,
    /// For each shard, in place of what a new federation gets.
    pub replicas: Option<u8>,
    /// The round in scenarios that compare trials.
    pub trial_round_ms: u64,
    /// Scenarios that run at one time.
    pub jobs: usize,
    pub epsilon: f64,
    /// What the relays are told of their uplinks.
    pub uplink_mbit: Option<f64>,
    pub pace_for: PaceFor,
    /// What the members agree to at the light pace.
    pub reads: Choice,
}

impl Options {
    fn subscribes(&self) -> bool {
        self.pace_for == PaceFor::Light
    }

    fn encrypts(&self) -> bool {
        self.subscribes() && self.reads == Choice::EncryptedReads
    }

    fn trial_ms(&self) -> u64 {
        4 * self.trial_round_ms
    }

    /// How many trials of each of these pairings fill the minutes.
    fn trials(&self, pairings: usize) -> usize {
        self.minutes * 60_000 / self.trial_ms() as usize / pairings
    }

    /// For scenarios that play a part of the protocol themselves, and know no budget.
    fn plain(&self) -> Self {
        Self {
            epsilon: 0.0,
            ..self.clone()
        }
    }
}

pub(crate) fn files_under(folder: &Path) -> walkdir::Result<Vec<PathBuf>> {
    let entries = walkdir::WalkDir::new(folder)
        .sort_by_file_name()
        .into_iter();
    let files = entries.filter(|entry| entry.as_ref().map_or(true, |e| e.file_type().is_file()));
    files.map(|entry| Ok(entry?.into_path())).collect()
}
