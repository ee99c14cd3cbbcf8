//! Turning one batch of sealed parcels into the columns of its buckets' pages.
//!
//! The result has the same shape whatever the batch held, so a gatherer that slips in bad or repeated
//! parcels learns nothing from what is published.

use std::collections::HashSet;

use bytes::Bytes;
use lantern_protocol::seal::OpeningKey;
use lantern_protocol::{Directory, Identity, MacKey};
use lantern_round::parcel::{Parcel, Wrapper};
use lantern_round::ticket::Shape;
use lantern_round::{Duty, Refusal};
use rand::CryptoRng;
use rand::seq::SliceRandom;

pub struct Opening {
    wrapper: Wrapper,
    key: OpeningKey,
    mac_key: MacKey,
    sealed: Bytes,
    buckets: usize,
    column_bytes: usize,
    pace: usize,
}

impl Opening {
    /// One opening for each of the shard's batches. Refuses more parcels than there are slots, which
    /// bounds the work that a gatherer can cause.
    pub(super) fn all(
        directory: &Directory,
        identity: &Identity,
        duty: &Duty,
        key: &OpeningKey,
        pace: u16,
        gathered: Vec<Bytes>,
    ) -> Result<Vec<Self>, Refusal> {
        let mac_key = MacKey::unseal(directory, identity).ok_or(Refusal::NotAReplica)?;
        let batches = directory.batches(duty.shard);
        if batches.len() != gathered.len() {
            return Err(Refusal::Malformed);
        }
        let openings = batches.into_iter().zip(gathered).map(|(batch, sealed)| {
            let wrapper = Wrapper::new(directory, duty, batch);
            let whole = sealed.len().is_multiple_of(wrapper.sealed_bytes());
            if !whole || sealed.len() / wrapper.sealed_bytes() > directory.slots() {
                return Err(Refusal::Malformed);
            }
            Ok(Self {
                wrapper,
                key: key.clone(),
                mac_key: mac_key.clone(),
                sealed,
                buckets: batch.width.into(),
                column_bytes: directory.settings.column_bytes.into(),
                pace: pace.into(),
            })
        });
        openings.collect()
    }

    /// For each bucket of the batch, exactly `pace` columns, back to back.
    pub fn run(self, rng: &mut impl CryptoRng) -> Vec<Bytes> {
        let mut chosen = first_by_rank(self.unseal(), self.wrapper.shape(), self.pace, rng);
        chosen.resize_with(self.pace, || {
            let mut filler = vec![0; self.buckets * self.column_bytes];
            rng.fill_bytes(&mut filler);
            filler.into()
        });
        // A column's place would otherwise give away its rank, and its neighbours in other buckets.
        let page = |bucket: usize| {
            let place = bucket * self.column_bytes..(bucket + 1) * self.column_bytes;
            let mut columns: Vec<&[u8]> = chosen.iter().map(|all| &all[place.clone()]).collect();
            columns.shuffle(rng);
            Bytes::from(columns.concat())
        };
        (0..self.buckets).map(page).collect()
    }

    /// The parcels that an organizer made for this batch, each once.
    fn unseal(&self) -> Vec<Parcel> {
        let mut seen = HashSet::new();
        self.sealed
            .chunks_exact(self.wrapper.sealed_bytes())
            .filter_map(|sealed| self.wrapper.open(&self.key, &self.mac_key, sealed))
            .filter(|parcel| seen.insert(parcel.columns.clone()))
            .collect()
    }
}

/// The columns of the `count` lowest-ranked parcels. Ties fall at random, not in the gatherer's order.
///
/// A gatherer can make all tickets of a class tie. The sort is given distinct keys in a random order
/// even then, so its running time does not show how many classes there were.
fn first_by_rank(
    parcels: Vec<Parcel>,
    shape: Shape,
    count: usize,
    rng: &mut impl CryptoRng,
) -> Vec<Bytes> {
    let tickets: Vec<&[u8]> = parcels.iter().map(|parcel| &*parcel.ticket).collect();
    let key = |rank: u32| u64::from(rank) << 32 | u64::from(rng.next_u32());
    let keys = shape.ranks(&tickets).into_iter().map(key);
    let mut ranked: Vec<(u64, Parcel)> = keys.zip(parcels).collect();
    ranked.shuffle(rng);
    ranked.sort_unstable_by_key(|(key, _)| *key);
    let first = ranked.into_iter().take(count);
    first.map(|(_, parcel)| parcel.columns).collect()
}
