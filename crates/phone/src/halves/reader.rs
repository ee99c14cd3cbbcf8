//! The half that reads. It is never given a key, and leaves encrypted answers to the keeper.

use rand::Rng;

use super::wire::{self, Parcel, Sent};
use crate::options::Reads;
use crate::pool::Pool;
use crate::reader::{Reader, Resources};
use crate::report::{Report, Start};
use crate::transport::Network;

/// One run of a reader. Dropping it hangs up.
pub struct ReaderHalf {
    reader: Reader,
    owes_going_back: bool,
    is_level: bool,
}

impl ReaderHalf {
    /// `start` is from [`crate::KeeperHalf`]. Times are Unix milliseconds, and must not jump.
    pub fn new(start: &[u8], network: Box<dyn Network>, rng: Box<dyn Rng>, now_ms: u64) -> Self {
        let start: Start = wire::decode(start);
        let resources = Resources {
            reads: Reads::Stream,
            cached: false,
            network,
            rng,
            pool: Pool::NONE,
        };
        Self {
            owes_going_back: start.takes_over,
            is_level: false,
            reader: Reader::new(start, resources, now_ms),
        }
    }

    /// For a start from [`crate::KeeperHalf::go_back`]. After a join her alerts then go on coming meanwhile.
    pub fn hand_over(&mut self, next: Self) {
        self.is_level = false;
        self.reader.hand_over(next.reader);
    }

    /// Does all that can be done. Returns any reports for the keeper, and when to step again if no
    /// connection has news before.
    pub fn step(&mut self, now_ms: u64) -> (Option<Vec<u8>>, u64) {
        let (reports, wake_ms) = self.reader.step(now_ms);
        self.is_level |= reports.iter().any(|it| matches!(it, Report::Level));
        let went_back = std::mem::take(&mut self.owes_going_back).then_some(Sent::WentBack);
        let mut parcel = Parcel::default();
        parcel.sent.extend(went_back);
        reports.into_iter().for_each(|it| parcel.add(it));
        let bytes = (!parcel.sent.is_empty()).then(|| wire::encode(&parcel));
        (bytes, wake_ms)
    }

    /// Whether it has reported all that was there when it began. A short run may hang up then.
    pub fn is_level(&self) -> bool {
        self.is_level
    }

    /// It hangs up and draws a new order of relays.
    pub fn change_network(&mut self) {
        self.reader.change_network();
    }
}
