//! An organizer's offer on a rota, and the proof that pages hold it.
//!
//! Replicas hash each listed organizer's columns as the pages have them, and sign the root of a tree
//! over those hashes. Her leaf has a fixed place, so its path also proves that an offer was left out.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{Bucket, Directory, Hash, OrganizerId, Page, Settings, Shard, SignedDirectory};

/// What one organizer gives for one shard and round.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Columns {
    /// Which of her columns of the page these are, counted from 0, in rising order. They are the same
    /// in every bucket. At the light pace they are her channels.
    pub places: Vec<u16>,
    /// Each bucket's columns, one bucket after another.
    pub bytes: Bytes,
}

/// What a receipt says of the offers in placed pages.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offers {
    pub root: Hash,
    /// `None` in an archive, and for an agent whom the round's directory does not list.
    pub own: Option<Box<OwnOffer>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnOffer {
    /// The [`Columns::hash`] of all that the pages hold of hers, which may be nothing.
    pub hash: Hash,
    /// The siblings on the way from her leaf up to the root.
    pub path: Vec<Hash>,
}

/// A complete binary tree with a leaf for each listed organizer, and then zeros.
#[derive(Clone, Debug)]
pub struct OfferTree {
    /// From the leaves up.
    levels: Vec<Vec<Hash>>,
}

/// The version fixes the layout, so a place stands for one channel.
struct OfferHasher(Sha256);

impl OfferHasher {
    fn new(directory: &Directory, organizer: OrganizerId) -> Self {
        let hasher = Sha256::new_with_prefix(b"lantern offer\0")
            .chain_update(directory.version.to_be_bytes())
            .chain_update(organizer.0.to_be_bytes());
        Self(hasher)
    }

    fn add(&mut self, bucket: Bucket, place: u16, column: &[u8]) {
        self.0.update(bucket.0.to_be_bytes());
        self.0.update(place.to_be_bytes());
        self.0.update(column);
    }

    fn finish(self) -> Hash {
        Hash(self.0.finalize().into())
    }
}

impl Columns {
    /// For her first places, as many as `bytes` fill.
    pub fn first(bytes: Bytes, settings: &Settings, shard: Shard) -> Self {
        let count = bytes.len() / place_bytes(settings, shard).max(1);
        let places = (0..=u16::MAX).take(count).collect();
        Self { places, bytes }
    }

    /// Whether it is well formed, for an organizer who has so many columns of the page.
    pub fn fits(&self, settings: &Settings, shard: Shard, owned: usize) -> bool {
        self.places.is_sorted_by(|a, b| a < b)
            && self.places.last().is_none_or(|it| usize::from(*it) < owned)
            && self.bytes.len() == self.places.len() * place_bytes(settings, shard)
    }

    /// Each column, with its bucket and its place.
    pub fn each(
        &self,
        settings: &Settings,
        shard: Shard,
    ) -> impl Iterator<Item = ((Bucket, u16), &[u8])> + use<'_> {
        let places = |bucket| self.places.iter().map(move |place| (bucket, *place));
        let columns = self.bytes.chunks_exact(settings.column_bytes.into());
        settings.buckets_of(shard).flat_map(places).zip(columns)
    }

    /// `directory` is the version under which she was invited.
    pub fn hash(&self, directory: &Directory, shard: Shard, organizer: OrganizerId) -> Hash {
        let mut hasher = OfferHasher::new(directory, organizer);
        for ((bucket, place), column) in self.each(&directory.settings, shard) {
            hasher.add(bucket, place, column);
        }
        hasher.finish()
    }
}

fn place_bytes(settings: &Settings, shard: Shard) -> usize {
    settings.buckets_of(shard).len() * usize::from(settings.column_bytes)
}

impl Directory {
    /// Whether its pages are [placed](crate::Places).
    pub fn places_pages(&self) -> bool {
        !self.settings.has_old_records()
    }
}

impl SignedDirectory {
    /// The columns of each listed organizer who has any in a page that starts at `turn`, by her place in the list.
    pub fn owners(&self, turn: u32, columns: usize) -> BTreeMap<usize, Vec<usize>> {
        let listed = |id| self.organizers.binary_search_by_key(&id, |it| it.id).ok();
        let mut owners = BTreeMap::<_, Vec<_>>::new();
        for column in 0..columns {
            if let Some(owner) = self.owner(turn, column).and_then(listed) {
                owners.entry(owner).or_default().push(column);
            }
        }
        owners
    }
}

impl OfferTree {
    /// Of one round's pages, in order of bucket, and the version that they name. `None` unless they are placed.
    pub fn of(pages: &[Page], directory: &SignedDirectory) -> Option<Self> {
        let organizers = directory.organizers.iter();
        let mut hashers = Vec::from_iter(organizers.map(|it| OfferHasher::new(directory, it.id)));
        let mut owners = BTreeMap::new();
        for page in pages {
            let (places, columns) = (page.places.as_ref()?, Vec::from_iter(page.columns()));
            let owners = (owners.entry((places.turn, columns.len())))
                .or_insert_with(|| directory.owners(places.turn, columns.len()));
            for (&listed, hers) in &*owners {
                for (&column, place) in hers.iter().zip(0..=u16::MAX) {
                    if !places.is_absent(column) {
                        hashers[listed].add(page.header.bucket, place, columns[column]);
                    }
                }
            }
        }
        let mut leaves = Vec::from_iter(hashers.into_iter().map(OfferHasher::finish));
        leaves.resize(leaves.len().next_power_of_two(), Hash::default());
        let above = |level: &Vec<Hash>| {
            let parents = level.chunks_exact(2).map(|it| parent(&it[0], &it[1]));
            (level.len() > 1).then(|| parents.collect())
        };
        let levels = std::iter::successors(Some(leaves), above).collect();
        Some(Self { levels })
    }

    /// For the organizer who has this place in the directory's list, or for nobody.
    pub fn offers(&self, listed: Option<usize>) -> Offers {
        let (top, below) = self.levels.split_last().expect("a tree has a root");
        let own = listed.map(|leaf| OwnOffer {
            hash: self.levels[0][leaf],
            path: Vec::from_iter((below.iter().zip(0..)).map(|(it, up)| it[(leaf >> up) ^ 1])),
        });
        Offers {
            root: top[0],
            own: own.map(Box::new),
        }
    }
}

impl Offers {
    /// Whether `own` is of the organizer with this place in the directory's list.
    pub(crate) fn are_for(&self, listed: Option<usize>, directory: &Directory) -> bool {
        let Some((own, leaf)) = self.own.as_ref().zip(listed) else {
            return self.own.is_none() && listed.is_none();
        };
        let climb = |node, (up, sibling): (usize, &Hash)| match (leaf >> up) & 1 {
            0 => parent(&node, sibling),
            _ => parent(sibling, &node),
        };
        own.path.len() == directory.organizers.len().next_power_of_two().ilog2() as usize
            && own.path.iter().enumerate().fold(own.hash, climb) == self.root
    }
}

fn parent(left: &Hash, right: &Hash) -> Hash {
    Hash::of(&[b"lantern offers\0", &left.0, &right.0])
}
