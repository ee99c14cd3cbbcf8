//! The shared tables that a round uses up. They depend on no offer, so they are made beforehand.
//!
//! Each is a public vector under four secret permutations, one from each key. A seat knows three.

use futures_util::try_join;
use lantern_protocol::committee::SEATS;

use crate::mailbox::{Abort, Step};
use crate::offer::Class;
use crate::party::{Party, Purpose, Route};
use crate::planted::{self, Bug};
use crate::ring::{BITS, Residues, Ring};
use crate::shape::Shape;
use crate::shared::Shared;

/// Two secret bits follow each class, so that the public order seldom decides a tie.
pub(crate) const TIES: usize = 4;
pub(crate) const RANKS: usize = Class::COUNT * TIES;

/// All but `orders` have an entry for each bucket and lane, bucket by bucket.
pub(crate) struct Tables {
    /// A random r below [`RANKS`], shared under XOR.
    pub rank_masks: Shared<u8>,
    /// One-hot(r), in the ring of places.
    pub ranks: Shared<u16>,
    /// A random a in the ring of places.
    pub place_masks: Shared<u16>,
    /// One-hot(a mod p) and one-hot(a mod p + 1), as bits.
    pub wheels: Shared<u16>,
    /// For each bucket, a random permutation matrix, as bits.
    pub orders: Shared<u16>,
}

impl Tables {
    pub async fn make(party: &Party, shape: &Shape) -> Result<Self, Abort> {
        let (count, p, columns) = (shape.buckets * shape.lanes, shape.wheel, shape.columns);
        let secret = |key, step| party.stream(key, Purpose::Secret(step));
        let rank_masks = Shared::held_by(party.me, |key| {
            let kept = RANKS
                - if planted::has(Bug::PublicTies) {
                    TIES
                } else {
                    1
                };
            let bytes = secret(key, Step::Ranks(0)).bytes(count);
            Vec::from_iter(bytes.into_iter().map(|byte| byte & kept as u8))
        });
        let place_masks = Shared::held_by(party.me, |key| {
            (shape.places()).random(&mut secret(key, Step::Wheels(0)), count)
        });
        let ones_at = |width: usize, at: &[usize]| {
            Vec::from_iter((0..width).map(|nth| u16::from(at.contains(&nth))))
        };

        let flip = |key, share: &mut [u16]| {
            for (row, mask) in share
                .as_chunks_mut::<RANKS>()
                .0
                .iter_mut()
                .zip(rank_masks.share(key))
            {
                *row = std::array::from_fn(|rank| row[(rank ^ usize::from(*mask)) % RANKS]);
            }
        };
        let rotate = |key, share: &mut [u16]| {
            for (row, mask) in share.chunks_mut(2 * p + 1).zip(place_masks.share(key)) {
                row[..p].rotate_right(usize::from(*mask) % p);
                row[p..].rotate_right(usize::from(*mask) % (p + 1));
            }
        };
        let shuffle = |key, share: &mut [u16]| {
            let mut stream = secret(key, Step::Orders(0));
            let matrices = share.chunks_mut(columns * columns);
            for matrix in matrices.filter(|_| !planted::has(Bug::UnshuffledPage)) {
                let order = stream.order(columns).into_iter();
                let rows = Vec::from_iter(order.map(|row| &matrix[row * columns..][..columns]));
                matrix.copy_from_slice(&rows.concat());
            }
        };
        let first_rank = ones_at(RANKS, &[0]).repeat(count);
        let first_place = ones_at(2 * p + 1, &[0, p]).repeat(count);
        let identity = Vec::from_iter((0..columns).flat_map(|row| ones_at(columns, &[row])));
        let (ranks, wheels, orders) = try_join!(
            permuted(party, Step::Ranks, shape.places(), first_rank, flip),
            permuted(party, Step::Wheels, BITS, first_place, rotate),
            permuted(
                party,
                Step::Orders,
                BITS,
                identity.repeat(shape.buckets),
                shuffle
            ),
        )?;
        Ok(Self {
            rank_masks,
            ranks,
            place_masks,
            wheels,
            orders,
        })
    }
}

/// Three trips. `start` goes into share 0. For each key in turn, its holders permute the shares so
/// far, move a fresh mask from each into the next share, and send them to the seat that lacks the key.
async fn permuted(
    party: &Party,
    hop: fn(u8) -> Step,
    ring: Residues,
    start: Vec<u16>,
    permute: impl Fn(usize, &mut [u16]),
) -> Result<Shared<u16>, Abort> {
    let (me, count) = (party.me, start.len());
    let mut shared = Shared([(me != 0).then_some(start), None, None, None]);
    shared.0[0].iter_mut().for_each(|share| permute(0, share));
    for key in 1..SEATS {
        let step = hop(key as u8);
        let routes = Vec::from_iter((0..key).map(|blind| Route { to: key, blind }));
        if key != me {
            let mut next = vec![0; count];
            for route in &routes {
                let mask = party.mask(ring, step, *route, count);
                ring.add(&mut next, &mask);
                if let Some(share) = &mut shared.0[route.blind] {
                    permute(key, share);
                    ring.subtract(share, &mask);
                }
            }
            shared.0[key] = Some(next);
        }
        let share = |route: Route| shared.share(route.blind).to_vec();
        for (nth, share) in party.exchange((step, ring, count), &routes, share).await? {
            shared.0[nth] = Some(share);
        }
    }
    Ok(shared)
}
