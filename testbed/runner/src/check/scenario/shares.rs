//! The checker's own reading of an agent's offer to one seat, and what some seats know together.

use std::collections::BTreeMap;

use bytes::Bytes;
use ctr::cipher::StreamCipher;
use lantern_protocol::committee::{SEATS, stream};
use serde::{Deserialize, Serialize};

/// In part 0, a salt and the hashes of the other helpers' pieces come before the classes.
const CLASSES_AT: usize = 16 + 2 * 32;

/// Seat `i` gets only the hash of part `i`. Parts 1 to 3 are seeds.
#[derive(Clone, Serialize, Deserialize)]
pub struct Share {
    pub lanes: u16,
    pub parts: [Bytes; SEATS],
    /// For the helpers in turn: each half of the columns' share 0, and their XOR.
    pub piece: Bytes,
}

/// One offer, as far as the seats that hold these shares can unmask it.
pub struct Known {
    /// By seat.
    shares: BTreeMap<usize, Share>,
    pieces: BTreeMap<usize, Bytes>,
}

impl Share {
    pub fn of(offer: &lantern_committee::Offer) -> Self {
        convert(offer)
    }

    pub fn offer(&self) -> lantern_committee::Offer {
        convert(self)
    }
}

fn convert<T: serde::de::DeserializeOwned>(from: &impl Serialize) -> T {
    postcard::from_bytes(&lantern_link::encode(from)).expect("both are an offer's fields")
}

impl Known {
    /// From every seat's share. Helpers pass on their pieces, so one of them has all.
    pub fn of(all: impl Iterator<Item = (usize, Share)>, is_held: impl Fn(usize) -> bool) -> Self {
        let mut shares = BTreeMap::from_iter(all);
        let seen = shares.iter().filter(|_| (1..SEATS).any(&is_held));
        let pieces = seen.map(|(seat, it)| (*seat, it.piece.clone())).collect();
        shares.retain(|seat, _| is_held(*seat));
        Self { shares, pieces }
    }

    /// Each lane's class and column, with every mask taken off that can be. One seat always lacks
    /// a mask, and two never do.
    pub fn lanes(&self, buckets: usize, column_bytes: usize) -> Vec<(u8, Vec<u8>)> {
        let part = |part: usize| {
            let mut holders = self.shares.iter().filter(|(seat, _)| **seat != part);
            holders.next().map(|(_, share)| &share.parts[part])
        };
        let lanes = self.shares.values().next().map_or(0, |share| share.lanes);
        let count = buckets * usize::from(lanes);
        let mut classes = part(0).map_or(vec![0; count], |part| part[CLASSES_AT..].to_vec());
        let piece = |helper: usize| self.pieces.get(&helper);
        let half = |own: usize| match (piece(own), piece(3 - own).zip(piece(3))) {
            (Some(piece), _) => piece.to_vec(),
            (_, Some((one, both))) => one.iter().zip(both).map(|(a, b)| a ^ b).collect(),
            _ => vec![0; (count * column_bytes).div_ceil(2)],
        };
        let mut columns = [half(1), half(2)].concat();
        columns.truncate(count * column_bytes);
        for seed in (1..SEATS).filter_map(|nth| part(nth)?.first_chunk()) {
            stream(seed, 0).apply_keystream(&mut classes);
            stream(seed, 1).apply_keystream(&mut columns);
        }
        let columns = columns.chunks(column_bytes).map(Vec::from);
        classes.into_iter().zip(columns).collect()
    }
}

#[cfg(test)]
mod tests {
    use lantern_cluster::Plan;
    use lantern_committee::{Class, split};
    use lantern_protocol::committee::{Duty, Seats};
    use lantern_protocol::{RelayId, Round, Selection, Shard};

    use super::*;

    #[test]
    fn two_seats_of_a_committee_can_unmask_a_column() {
        let addresses = Vec::from_iter((0..6).map(|n| (format!("r{n}:1"), format!("r{n}:2"))));
        let mut plan = Plan::small(1);
        plan.settings.selection = Some(Selection::Committee);
        let directory = plan.found(&addresses, |_| ()).unwrap().directory;
        let duty = Duty {
            shard: Shard(0),
            round: Round(1),
            directory: 1,
            seats: Seats([0, 1, 2, 3].map(RelayId)),
            columns: directory.settings.pace,
        };
        let column = vec![7; directory.settings.column_bytes.into()];
        let unmasked = |lane| {
            let offers = split(&directory, &duty, 1, |_, _| lane, &mut rand::rng());
            let known = Known::of(offers.iter().map(Share::of).enumerate(), |seat| seat < 2);
            let buckets = directory.settings.buckets_of(duty.shard).len();
            known.lanes(buckets, column.len()).remove(0).1
        };
        assert_eq!(unmasked(Some((Class::FIRST, &column[..]))), column);
    }
}
