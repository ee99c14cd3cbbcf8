//! What a front and one of its partners say on their link, for all of the front's phones.
//!
//! Nothing here names a phone or its address. A partner forgets a front's shares when the link ends.

use std::ops::Range;

use bytes::Bytes;
use lantern_protocol::{BodyHash, Bucket, Hash, Header, RelayId, Shard};

use crate::crowding::Crowded;
use crate::encrypted::{QuestionId, Span, Voucher};
use crate::frames::Trouble;
use crate::time::Stamp;
use crate::wire::{self, Field, Frame, Malformed};
use crate::{Sealed, SignedKey, Terms};

/// Answers in one [`Batch`]. A page for more phones takes several.
pub const MAX_BATCH: usize = 255;
/// No frame on a link is longer. It holds the longest question, which has 1.4 MB.
pub const MAX_FRAME_BYTES: usize = 2 << 20;
/// The end of the pages of a reading that follows new ones.
pub const NO_END: u64 = u64::MAX;

/// The front's name for a subscription.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ShareId(pub u32);

/// The front's name for one reading of pages with one share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u32);

#[derive(Clone, Debug, PartialEq)]
pub enum ToPartner {
    /// Answers [`ToFront::Here`], so that the partner notices a dead link.
    Heard,
    /// If the partner is full, the front closes the share, or opens it again for the room that is kept for
    /// small networks.
    Open {
        share: ShareId,
        terms: Terms,
        sealed: Sealed,
    },
    /// Erases the share, and ends its readings.
    Close {
        share: ShareId,
    },
    /// Gets one answer for each page, in order. It may come straight after `Open`.
    Read {
        ticket: Ticket,
        share: ShareId,
        pages: Range<u64>,
    },
    Cancel {
        ticket: Ticket,
    },
    /// The `Open` that follows is a small network's. Only for the front's own relay, whose long share it
    /// does not keep for a second try.
    Urge {
        share: ShareId,
    },
    /// The front's relay lacks this page. It gets [`ToFront::Lent`].
    Lend {
        bucket: Bucket,
        page: u64,
    },
    /// Passes that on, to the front's own relay.
    Borrowed {
        lender: RelayId,
        bucket: Bucket,
        page: u64,
        bytes: Option<Bytes>,
    },
    /// Gets [`ToFront::Stamped`], unless the front asks too often.
    Stamp {
        root: Hash,
    },
    /// As `Open`, for an encrypted subscription. Without `bytes`, a partner that lacks the question drops the
    /// share with [`Trouble::Unasked`].
    OpenQuestion {
        share: ShareId,
        terms: Terms,
        question: QuestionId,
        slots: u8,
        /// Its readings get [`ToFront::Vouchers`]. The front's own relay has none, and gives [`ToFront::Halves`].
        seed: Option<Sealed>,
        bytes: Option<Bytes>,
    },
    /// Gets [`ToFront::Recalled`], from the front's own relay only.
    Recall {
        question: QuestionId,
    },
    /// The front's own word, twice a second while it holds.
    Crowded(Crowded),
}

#[derive(Clone, Debug, PartialEq)]
pub enum ToFront {
    /// Comes first, and then twice a second. For each shard that both hold, it has the first page
    /// that the partner neither has nor expects at any moment.
    Here {
        key: SignedKey,
        shards: Vec<(Shard, u64)>,
    },
    Batch(Batch),
    /// The reading has ended early.
    Stopped {
        ticket: Ticket,
        trouble: Trouble,
    },
    /// The partner does not hold that share, and its readings have ended.
    Dropped {
        share: ShareId,
        trouble: Trouble,
    },
    /// From the front's own relay, to have it send [`ToPartner::Lend`].
    Borrow {
        lender: RelayId,
        bucket: Bucket,
        page: u64,
    },
    /// A certified page in its wire form, unless the partner lacks it.
    Lent {
        bucket: Bucket,
        page: u64,
        bytes: Option<Bytes>,
    },
    Stamped {
        root: Hash,
        stamp: Stamp,
    },
    Halves(Halves),
    /// For a run that was answered as one table.
    Vouchers {
        pages: Range<u64>,
        vouchers: Vec<(Ticket, Voucher)>,
    },
    /// The question's bytes, unless the relay lacks them.
    Recalled {
        question: QuestionId,
        bytes: Option<Bytes>,
    },
    /// Another front's word, which the front's own relay passes on.
    Crowded(Crowded),
}

/// The encrypted answers for one run, from the front's own relay. Its questions have as many slots each.
#[derive(Clone, Debug, PartialEq)]
pub struct Halves {
    pub span: Span,
    pub tickets: Vec<Ticket>,
    pub shared: Bytes,
    /// Each ticket's own halves, back to back.
    pub own: Bytes,
}

impl Field for Halves {
    fn put(&self, out: &mut Vec<u8>) {
        wire::put!(out, (), self.span, self.tickets);
        wire::put_counted(&self.shared, out);
        self.own.put(out);
    }

    fn take(body: &mut Bytes) -> Result<Self, Malformed> {
        Ok(Self {
            span: Field::take(body)?,
            tickets: Field::take(body)?,
            shared: wire::take_counted(body)?,
            own: Field::take(body)?,
        })
    }
}

/// One page's answers.
#[derive(Clone, Debug, PartialEq)]
pub struct Batch {
    pub page: u64,
    /// Only from the front's own share. It believes no partner about the page.
    pub facts: Option<(Header, BodyHash)>,
    pub tickets: Vec<Ticket>,
    /// One for each ticket, back to back.
    pub answers: Bytes,
}

wire::wrappers!(ShareId, Ticket, Shard);
wire::fields!(Batch {
    page,
    facts,
    tickets,
    answers
});

impl Frame for ToPartner {
    fn put(&self, out: &mut Vec<u8>) -> u8 {
        match self {
            Self::Heard => 1,
            Self::Open {
                share,
                terms,
                sealed,
            } => wire::put!(out, 2, share, terms, sealed),
            Self::Close { share } => wire::put!(out, 3, share),
            Self::Read {
                ticket,
                share,
                pages,
            } => wire::put!(out, 4, ticket, share, pages),
            Self::Cancel { ticket } => wire::put!(out, 5, ticket),
            Self::Urge { share } => wire::put!(out, 6, share),
            Self::Lend { bucket, page } => wire::put!(out, 7, bucket, page),
            Self::Borrowed {
                lender,
                bucket,
                page,
                bytes,
            } => wire::put!(out, 8, lender, bucket, page, bytes),
            Self::Stamp { root } => wire::put!(out, 9, root),
            Self::OpenQuestion {
                share,
                terms,
                question,
                slots,
                seed,
                bytes,
            } => wire::put!(out, 10, share, terms, question, slots, seed, bytes),
            Self::Recall { question } => wire::put!(out, 11, question),
            Self::Crowded(word) => wire::put!(out, 12, word),
        }
    }

    fn take(kind: u8, body: &mut Bytes) -> Result<Self, Malformed> {
        Ok(match kind {
            1 => Self::Heard,
            2 => wire::take!(
                body,
                Self::Open {
                    share,
                    terms,
                    sealed
                }
            ),
            3 => wire::take!(body, Self::Close { share }),
            4 => wire::take!(
                body,
                Self::Read {
                    ticket,
                    share,
                    pages
                }
            ),
            5 => wire::take!(body, Self::Cancel { ticket }),
            6 => wire::take!(body, Self::Urge { share }),
            7 => wire::take!(body, Self::Lend { bucket, page }),
            8 => wire::take!(
                body,
                Self::Borrowed {
                    lender,
                    bucket,
                    page,
                    bytes
                }
            ),
            9 => wire::take!(body, Self::Stamp { root }),
            10 => wire::take!(
                body,
                Self::OpenQuestion {
                    share,
                    terms,
                    question,
                    slots,
                    seed,
                    bytes
                }
            ),
            11 => wire::take!(body, Self::Recall { question }),
            12 => Self::Crowded(Field::take(body)?),
            _ => return Err(Malformed),
        })
    }
}

impl Frame for ToFront {
    fn put(&self, out: &mut Vec<u8>) -> u8 {
        match self {
            Self::Here { key, shards } => wire::put!(out, 1, key, shards),
            Self::Batch(batch) => wire::put!(out, 2, batch),
            Self::Stopped { ticket, trouble } => wire::put!(out, 3, ticket, trouble),
            Self::Dropped { share, trouble } => wire::put!(out, 4, share, trouble),
            Self::Borrow {
                lender,
                bucket,
                page,
            } => wire::put!(out, 5, lender, bucket, page),
            Self::Lent {
                bucket,
                page,
                bytes,
            } => wire::put!(out, 6, bucket, page, bytes),
            Self::Stamped { root, stamp } => wire::put!(out, 7, root, stamp),
            Self::Halves(halves) => wire::put!(out, 8, halves),
            Self::Vouchers { pages, vouchers } => wire::put!(out, 9, pages, vouchers),
            Self::Recalled { question, bytes } => wire::put!(out, 10, question, bytes),
            Self::Crowded(word) => wire::put!(out, 11, word),
        }
    }

    fn take(kind: u8, body: &mut Bytes) -> Result<Self, Malformed> {
        Ok(match kind {
            1 => wire::take!(body, Self::Here { key, shards }),
            2 => Self::Batch(Field::take(body)?),
            3 => wire::take!(body, Self::Stopped { ticket, trouble }),
            4 => wire::take!(body, Self::Dropped { share, trouble }),
            5 => wire::take!(
                body,
                Self::Borrow {
                    lender,
                    bucket,
                    page
                }
            ),
            6 => wire::take!(
                body,
                Self::Lent {
                    bucket,
                    page,
                    bytes
                }
            ),
            7 => wire::take!(body, Self::Stamped { root, stamp }),
            8 => Self::Halves(Field::take(body)?),
            9 => wire::take!(body, Self::Vouchers { pages, vouchers }),
            10 => wire::take!(body, Self::Recalled { question, bytes }),
            11 => Self::Crowded(Field::take(body)?),
            _ => return Err(Malformed),
        })
    }
}
