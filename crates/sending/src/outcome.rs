//! What the links make of a certified receipt, for the half that knows what is real.

use std::ops::Range;

use bytes::Bytes;
use lantern_protocol::{PageNumber, Round, Shard};

/// A shard has published a page in each of its buckets.
#[derive(Clone, Debug)]
pub struct Outcome {
    pub shard: Shard,
    pub number: PageNumber,
    pub round: Round,
    /// The version that the pages name.
    pub directory: u32,
    pub published: Published,
    /// The pages have something in her columns, and it is not her offer.
    pub has_fakes: bool,
    /// The links have seen the receipts of these pages, and none had fakes. Earlier pages may have had
    /// some. The receipts that she lacks of later ones are being fetched.
    pub checked: Range<u64>,
    /// The same, but it begins after any old pages whose receipts she still lacks.
    pub checked_lately: Range<u64>,
}

/// For each bucket, those of her columns that are in their channels' places, back to back.
#[derive(Clone, Debug)]
pub struct Published(pub Vec<Bytes>);

impl Published {
    pub const NOTHING: Self = Self(Vec::new());

    /// Whether the page of the shard's `nth` bucket has the column.
    pub(crate) fn includes(&self, nth: usize, column: &[u8]) -> bool {
        (self.0.get(nth)).is_some_and(|all| all.chunks(column.len()).any(|it| it == column))
    }
}
