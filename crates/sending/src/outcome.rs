//! What the links make of a certified receipt, for the half that knows what is real.

use bytes::Bytes;
use lantern_protocol::committee::Seats;
use lantern_protocol::{PageHashes, PageNumber, ReceiptKey, Round, Shard};

/// A shard has published a page in each of its buckets.
#[derive(Clone, Debug)]
pub struct Outcome {
    pub shard: Shard,
    pub number: PageNumber,
    pub round: Round,
    /// The version that the pages name.
    pub directory: u32,
    pub published: Published,
}

/// Which of her columns those pages have.
#[derive(Clone, Debug)]
pub enum Published {
    /// On a rota: for each bucket, those that are in their channels' places, back to back.
    Columns(Vec<Bytes>),
    /// A committee chose the columns with these hashes.
    Chosen {
        seats: Seats,
        buckets: Vec<PageHashes>,
        key: Option<ReceiptKey>,
        /// Her offer did not count.
        has_left_her_out: bool,
    },
}

impl Published {
    pub const NOTHING: Self = Self::Columns(Vec::new());

    /// Whether the page of the shard's `nth` bucket has the column.
    pub(crate) fn includes(&self, nth: usize, column: &[u8]) -> bool {
        match self {
            Self::Columns(buckets) => (buckets.get(nth))
                .is_some_and(|all| all.chunks(column.len()).any(|it| it == column)),
            Self::Chosen { buckets, key, .. } => {
                buckets.get(nth).is_some_and(|it| it.includes(*key, column))
            }
        }
    }

    /// If these seats chose the pages, whether her offer competed for them.
    pub(crate) fn competed_before(&self, offered_to: Option<Seats>) -> Option<bool> {
        match self {
            Self::Chosen {
                seats,
                has_left_her_out,
                ..
            } if Some(*seats) == offered_to => Some(!has_left_her_out),
            _ => None,
        }
    }
}
