//! The phone's side: splitting her question, and checking the sum of the answers.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use bytes::Bytes;
use lantern_protocol::answer::{CHECK_BYTES, SLOTS, row_bytes};
use lantern_protocol::{Bucket, Directory, Hash, PageNumber, RelayId, Shard};
use rand::{CryptoRng, RngExt};
use zeroize::Zeroizing;

use crate::field;
use crate::sealing::{SealError, Sealed, SignedKey, Terms};
use crate::share::{Binding, Share, vector_bytes, xor};

/// Each slot's column, or `None` if it was absent.
pub type Columns = [Option<Bytes>; SLOTS];

/// One question, for one layout and one front. It is wiped on drop, and cannot be printed or stored.
pub struct Sharing {
    terms: Terms,
    row_bytes: usize,
    channels: [u16; SLOTS],
    /// Each slot's α.
    weights: Zeroizing<[u64; SLOTS]>,
    shares: Vec<Share>,
    /// The share that was sealed to each cooperative, whether or not it arrived.
    holders: BTreeMap<String, usize>,
    has_failed: bool,
}

/// How many shares a sharing for the shard has: a majority of its replicas, and never fewer than two.
/// So many cooperatives must act together to learn her channels. `None` if it has too few.
pub fn shares(directory: &Directory, shard: Shard) -> Option<usize> {
    let shares = directory.settings.majority().max(2);
    (directory.colluders(shard) >= shares).then_some(shares)
}

impl Sharing {
    /// Asks for two channels of the layout of `directory`. `None` if it lacks them, or for under two shares.
    pub fn new(
        directory: &Directory,
        (bucket, front): (Bucket, Option<RelayId>),
        channels: [u16; SLOTS],
        shares: usize,
        rng: &mut impl CryptoRng,
    ) -> Option<Self> {
        let (layout, count) = (directory.layout_id()?, usize::from(directory.settings.pace));
        if shares < 2 || channels.iter().any(|it| usize::from(*it) >= count) {
            return None;
        }
        let weights = Zeroizing::new(channels.map(|_| rng.random::<NonZeroU64>().get()));
        let mut vector = Zeroizing::new(vec![0; vector_bytes(count)]);
        for (slot, channel) in channels.map(usize::from).into_iter().enumerate() {
            xor(&mut vector[8 * channel..], &weights[slot].to_le_bytes());
            vector[8 * count + slot * count.div_ceil(8) + channel / 8] = 1 << (channel % 8);
        }
        let mut shares = Vec::from_iter((0..shares).map(|_| Share {
            bucket,
            layout,
            seed: Box::new(Zeroizing::new(rng.random())),
            vector: None,
        }));
        let mut expanded = Zeroizing::new(vec![0; vector.len()]);
        for share in &shares[1..] {
            share.write_vector(&mut expanded);
            xor(&mut vector, &expanded);
        }
        shares[0].vector = Some(vector);
        Some(Self {
            terms: Terms {
                bucket,
                layout,
                front,
            },
            row_bytes: row_bytes(&directory.settings),
            channels,
            weights,
            shares,
            holders: BTreeMap::new(),
            has_failed: false,
        })
    }

    pub fn terms(&self) -> Terms {
        self.terms
    }

    pub fn channels(&self) -> [u16; SLOTS] {
        self.channels
    }

    /// Seals a share, of which number 0 is the long one, to a replica in `directory`. One share may go
    /// to several cooperatives, but none gets two.
    ///
    /// # Panics
    /// If there is no such share.
    pub fn seal(
        &mut self,
        share: usize,
        (directory, key): (&Directory, &SignedKey),
        rng: &mut impl CryptoRng,
    ) -> Result<Sealed, SealError> {
        key.verify(directory, self.terms.bucket)?;
        let relay = directory.relay(key.relay).ok_or(SealError::NotAReplica)?;
        if *self
            .holders
            .entry(relay.cooperative.clone())
            .or_insert(share)
            != share
        {
            return Err(SealError::SecondShare);
        }
        (key.seal(&directory.federation, &self.terms, &self.shares[share], rng))
            .ok_or(SealError::WeakKey)
    }

    /// Whether the relay's cooperative has had no share but this one.
    pub fn may_hold(&self, share: usize, directory: &Directory, relay: RelayId) -> bool {
        (directory.relay(relay))
            .is_some_and(|it| (self.holders.get(&it.cooperative)).is_none_or(|held| *held == share))
    }

    /// Her columns, from the XOR of all the shares' answers, if every one was for the page with this head.
    ///
    /// The check is the only verdict, and no content is an error. Each failure would test a guess at her
    /// weights, so after one the sharing opens nothing.
    pub fn open(&mut self, head: &Hash, number: PageNumber, answer: &[u8]) -> Option<Columns> {
        self.has_failed |= answer.len() != SLOTS * self.row_bytes + CHECK_BYTES;
        if self.has_failed {
            return None;
        }
        let page = Binding {
            head: *head,
            layout: self.terms.layout,
            number,
        };
        let mut answer = answer.to_vec();
        self.shares
            .iter()
            .for_each(|it| it.add_mask(&page, &mut answer));
        let (rows, check) = answer.split_at_mut(SLOTS * self.row_bytes);
        for (slot, row) in rows.chunks(self.row_bytes).enumerate() {
            let weigh =
                |half| field::reduce(field::product(self.weights[slot], half)).to_le_bytes();
            xor(
                check,
                page.row_hash(self.channels[slot], row)
                    .map(weigh)
                    .as_flattened(),
            );
        }
        self.has_failed = check.iter().fold(0, |any, byte| any | byte) != 0;
        let answer = Bytes::from(answer);
        let column = |slot: usize| {
            let mark = (slot + 1) * self.row_bytes - 1;
            Some(answer.slice(slot * self.row_bytes..mark)).filter(|_| answer[mark] == 0)
        };
        (!self.has_failed).then(|| std::array::from_fn(column))
    }
}
