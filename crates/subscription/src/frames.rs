//! What a phone and her front say on `GET /v1/buckets/B/subscription`, once it has left HTTP.
//!
//! Each side sends frames whenever it likes. docs/subscriptions.md has their bytes.

use std::ops::Range;

use bytes::Bytes;
use lantern_protocol::{
    BodyHash, Bucket, Certificate, Hash, Header, LayoutId, PageNumber, RelayId, Round, Signature,
    Word,
};

use crate::encrypted::{QuestionId, Span, Voucher};
use crate::time::{Nonce, Stamp};
use crate::wire::{self, Field, Frame, Malformed};
use crate::{Sealed, SignedKey, Terms};

/// The `Upgrade` header of a client that does not ask for a WebSocket.
pub const UPGRADE: &str = "lantern-subscription";
/// The kind of a [`Request::Ask`], which alone may be long. Its body starts with its sharing's number.
pub const ASK_KIND: u8 = 9;
/// Sharings on one connection at a time.
pub const MAX_SHARINGS: usize = 16;
/// Pages that are already published when a [`Request::Follow`] starts with them.
pub const MAX_NEWEST: u8 = 4;
/// Pages in one [`Request::Fetch`].
pub const MAX_FETCH_PAGES: u64 = 128;
/// Fetches on one connection that have not had their [`Reply::Fetched`].
pub const MAX_FETCHES: usize = 16;
/// Pages in one [`Run`].
pub const MAX_RUN_PAGES: usize = 32;
/// No reply is longer, with its framing.
pub const MAX_REPLY_BYTES: usize = 72 << 10;
/// An honest front names a silent partner within this time of having a new page, and usually in half of it.
pub const SILENT_WITHIN_MS: u64 = 3000;

/// The phone's name for one of her sharings on this connection. Replies to an ended sharing may still
/// be on their way, so she takes the numbers in turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SharingNumber(pub u8);

/// From the phone. She need not wait for one request's reply before she sends the next.
#[derive(Clone, Debug, PartialEq)]
pub enum Request {
    /// Gets [`Reply::Keys`].
    Keys,
    /// Gets no reply unless there is trouble. The sharing lasts until a key expires, or the connection ends.
    Subscribe {
        sharing: SharingNumber,
        terms: Terms,
        /// For the front itself.
        own: Sealed,
        /// With none, and no front in the terms, she gets this replica's answers alone, and adds up a majority's herself.
        partners: Vec<(RelayId, Sealed)>,
    },
    /// Gives `old`'s seed to `new`, which may be the same relay with a newer key. If she was
    /// following, that goes on from the first page that she lacks, and so do unfinished fetches.
    Replace {
        sharing: SharingNumber,
        old: RelayId,
        new: RelayId,
        sealed: Sealed,
    },
    /// Gets [`Reply::Following`], and then each page's answer. They start at `from`, but no more than
    /// `newest` pages back. It takes the place of an earlier one.
    Follow {
        sharing: SharingNumber,
        from: u64,
        newest: u8,
    },
    /// Stops following, and keeps the sharing for fetches.
    Pause { sharing: SharingNumber },
    /// Gets runs of those pages that are published, oldest first, and always one [`Reply::Fetched`].
    /// If it reaches past the newest page, a [`Reply::Tick`] may come just before that.
    Fetch {
        sharing: SharingNumber,
        pages: Range<u64>,
    },
    /// Gets no reply. Unfinished fetches get theirs, with nothing answered.
    End { sharing: SharingNumber },
    /// Gets [`Reply::Time`]. It takes the place of an earlier one that the front has not passed on.
    Time { nonce: Nonce },
    /// Starts an encrypted subscription, as `Subscribe` starts a light one. It takes no `Replace`, since each
    /// partner needs a seed of its own: she asks again under another number.
    Ask {
        sharing: SharingNumber,
        terms: Terms,
        question: QuestionId,
        /// One of [`SLOT_COUNTS`](crate::encrypted::SLOT_COUNTS), so that a front can weigh a question that it has not read.
        slots: u8,
        /// With the seed of its vouchers.
        partner: (RelayId, Sealed),
        /// She may leave them out if this front has had them. If it lacks them, it says [`Trouble::Unasked`].
        bytes: Option<Bytes>,
    },
}

/// From the front. Nothing in it is verified.
#[derive(Clone, Debug, PartialEq)]
pub enum Reply {
    /// Its own key, and then those of the bucket's other replicas that it hears from.
    Keys {
        held: Held,
        keys: Vec<SignedKey>,
    },
    /// Pushed answers start at page `from`.
    Following {
        sharing: SharingNumber,
        from: u64,
        held: Held,
    },
    Run(Run),
    /// For the page after the last that was pushed for this sharing, under the same version of the directory.
    Next {
        sharing: SharingNumber,
        answer: Answer,
    },
    /// Ends the fetch that starts at `answered.start`. Fetches may end in any order. If it fell short of
    /// the published pages that it asked for, a [`Reply::Trouble`] has said why.
    Fetched {
        sharing: SharingNumber,
        answered: Range<u64>,
    },
    /// Page `next` is still to come, as the shard or a majority's words have told the front. There are words only
    /// if that page is overdue. A follower then gets a tick in every round.
    Tick {
        next: u64,
        words: Vec<Word>,
    },
    /// `relay`, which is the front or a partner, gives no answer. The following or the fetch that met
    /// it has stopped, and the sharing stays unless [`Trouble::ends_sharing`].
    Trouble {
        sharing: SharingNumber,
        relay: RelayId,
        /// The start of that fetch. `None` if it is the following, or the whole sharing.
        fetch: Option<u64>,
        trouble: Trouble,
    },
    /// The stamps of the bucket's replicas that answered in time, and the path from her nonce to what they signed.
    Time {
        path: Vec<Hash>,
        stamps: Vec<Stamp>,
    },
    Vouched(Vouched),
}

/// An encrypted subscription's answer for one page, or for a run that was answered as one table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Vouched {
    pub sharing: SharingNumber,
    /// Whether it is for a [`Request::Follow`].
    pub is_pushed: bool,
    pub span: Span,
    pub voucher: Voucher,
    pub shared: Bytes,
    /// Each slot's own half, back to back.
    pub own: Bytes,
}

/// What the front has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Held {
    pub pages: Range<u64>,
    /// The latest version of the directory.
    pub directory: u32,
    /// Whether it is in touch with the shard.
    pub is_current: bool,
}

/// Answers for consecutive pages that name one version of the directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    pub sharing: SharingNumber,
    /// Whether it is for a [`Request::Follow`], so that a [`Reply::Next`] goes on from its last page.
    pub is_pushed: bool,
    /// Of the first page. Each later one names the head of the page before.
    pub header: Header,
    /// At least one.
    pub answers: Vec<Answer>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer {
    /// Since the page before. 0 for the first of a run, whose round is in the header.
    pub rounds: u8,
    pub body_hash: BodyHash,
    /// The replicas' masked answers, added up.
    pub sum: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Trouble {
    /// A following goes on by itself if the partner answers within a few seconds after all.
    #[error("it does not answer")]
    Silent,
    #[error("it is at a limit for {wait_ms} ms")]
    Full { wait_ms: u32 },
    /// The key has been erased, or the share was not sealed to it under these terms.
    #[error("it cannot open its share")]
    Unopened,
    #[error("it lacks that page")]
    Lacking,
    #[error("it keeps no page before {first}")]
    Pruned { first: u64 },
    #[error("page {page} names directory version {directory}, which has another layout or none")]
    OtherLayout { page: u64, directory: u32 },
    #[error("it is not a replica of the bucket")]
    NotReplica,
    #[error("it has erased its share with the key")]
    Expired,
    #[error("directory version {directory} repairs the shard or changes its replicas")]
    Changed { directory: u32 },
    /// There is no such sharing, or the request breaks a rule.
    #[error("it takes the request for a mistake")]
    Invalid,
    #[error("it lacks the question")]
    Unasked,
}

impl Trouble {
    /// Whether the front has forgotten the sharing. `is_own` if the trouble names the front, and no fetch.
    pub fn ends_sharing(self, is_own: bool) -> bool {
        use Trouble::{Lacking, OtherLayout, Pruned, Silent};
        is_own && !matches!(self, Silent | Lacking | Pruned { .. } | OtherLayout { .. })
    }
}

impl Frame for Request {
    fn put(&self, out: &mut Vec<u8>) -> u8 {
        match self {
            Self::Keys => 1,
            Self::Subscribe {
                sharing,
                terms,
                own,
                partners,
            } => wire::put!(out, 2, sharing, terms, own, partners),
            Self::Replace {
                sharing,
                old,
                new,
                sealed,
            } => wire::put!(out, 3, sharing, old, new, sealed),
            Self::Follow {
                sharing,
                from,
                newest,
            } => wire::put!(out, 4, sharing, from, newest),
            Self::Pause { sharing } => wire::put!(out, 5, sharing),
            Self::Fetch { sharing, pages } => wire::put!(out, 6, sharing, pages),
            Self::End { sharing } => wire::put!(out, 7, sharing),
            Self::Time { nonce } => wire::put!(out, 8, nonce),
            Self::Ask {
                sharing,
                terms,
                question,
                slots,
                partner,
                bytes,
            } => wire::put!(
                out, ASK_KIND, sharing, terms, question, slots, partner, bytes
            ),
        }
    }

    fn take(kind: u8, body: &mut Bytes) -> Result<Self, Malformed> {
        Ok(match kind {
            1 => Self::Keys,
            2 => wire::take!(
                body,
                Self::Subscribe {
                    sharing,
                    terms,
                    own,
                    partners
                }
            ),
            3 => wire::take!(
                body,
                Self::Replace {
                    sharing,
                    old,
                    new,
                    sealed
                }
            ),
            4 => wire::take!(
                body,
                Self::Follow {
                    sharing,
                    from,
                    newest
                }
            ),
            5 => wire::take!(body, Self::Pause { sharing }),
            6 => wire::take!(body, Self::Fetch { sharing, pages }),
            7 => wire::take!(body, Self::End { sharing }),
            8 => wire::take!(body, Self::Time { nonce }),
            ASK_KIND => wire::take!(
                body,
                Self::Ask {
                    sharing,
                    terms,
                    question,
                    slots,
                    partner,
                    bytes
                }
            ),
            _ => return Err(Malformed),
        })
    }
}

impl Frame for Reply {
    fn body_bytes(&self) -> usize {
        // For the other fields of an answer, with its certificate.
        const REST_BYTES: usize = 508;
        match self {
            Self::Vouched(it) => REST_BYTES + it.shared.len() + it.own.len(),
            _ => REST_BYTES,
        }
    }

    fn put(&self, out: &mut Vec<u8>) -> u8 {
        match self {
            Self::Keys { held, keys } => wire::put!(out, 1, held, keys),
            Self::Following {
                sharing,
                from,
                held,
            } => wire::put!(out, 2, sharing, from, held),
            Self::Run(run) => wire::put!(out, 3, run),
            Self::Next { sharing, answer } => wire::put!(out, 4, sharing, answer),
            Self::Fetched { sharing, answered } => wire::put!(out, 5, sharing, answered),
            Self::Tick { next, words } => wire::put!(out, 6, next, words),
            Self::Trouble {
                sharing,
                relay,
                fetch,
                trouble,
            } => wire::put!(out, 7, sharing, relay, fetch, trouble),
            Self::Time { path, stamps } => wire::put!(out, 8, path, stamps),
            Self::Vouched(vouched) => wire::put!(out, 9, vouched),
        }
    }

    fn take(kind: u8, body: &mut Bytes) -> Result<Self, Malformed> {
        Ok(match kind {
            1 => wire::take!(body, Self::Keys { held, keys }),
            2 => wire::take!(
                body,
                Self::Following {
                    sharing,
                    from,
                    held
                }
            ),
            3 => Self::Run(Field::take(body)?),
            4 => wire::take!(body, Self::Next { sharing, answer }),
            5 => wire::take!(body, Self::Fetched { sharing, answered }),
            6 => wire::take!(body, Self::Tick { next, words }),
            7 => wire::take!(
                body,
                Self::Trouble {
                    sharing,
                    relay,
                    fetch,
                    trouble
                }
            ),
            8 => wire::take!(body, Self::Time { path, stamps }),
            9 => Self::Vouched(Field::take(body)?),
            _ => return Err(Malformed),
        })
    }
}

wire::wrappers!(
    SharingNumber,
    RelayId,
    Bucket,
    PageNumber,
    Round,
    Hash,
    BodyHash,
    LayoutId,
    Signature,
    QuestionId,
    Voucher
);
wire::fields!(Terms {
    bucket,
    layout,
    front
});
wire::fields!(SignedKey {
    relay,
    key,
    expires_ms,
    signature
});
wire::fields!(Held {
    pages,
    directory,
    is_current
});
wire::fields!(Header {
    bucket,
    number,
    round,
    directory,
    previous
});
wire::fields!(Word {
    next,
    clock_ms,
    replica,
    signature
});
wire::fields!(Stamp {
    relay,
    clock_ms,
    signature
});
wire::fields!(Answer {
    rounds,
    body_hash,
    sum
});

impl Field for Run {
    fn put(&self, out: &mut Vec<u8>) {
        (self.sharing, (self.is_pushed, self.header)).put(out);
        self.answers.put(out);
    }

    /// The answers are of one length, and fill the frame.
    fn take(body: &mut Bytes) -> Result<Self, Malformed> {
        let (sharing, (is_pushed, header)) = Field::take(body)?;
        let count = usize::from(u8::take(body)?);
        let each = body.len().checked_div(count).ok_or(Malformed)?;
        let answers = (0..count).map(|_| Answer::take(&mut body.split_to(each)));
        Ok(Self {
            sharing,
            is_pushed,
            header,
            answers: answers.collect::<Result<_, _>>()?,
        })
    }
}

wire::fields!(Span {
    bucket,
    first,
    directory,
    previous,
    pages,
    certificate
});

impl Field for Certificate {
    fn put(&self, out: &mut Vec<u8>) {
        let mut bytes = Vec::new();
        self.encode(&mut bytes);
        wire::put_counted(&bytes, out);
    }

    fn take(body: &mut Bytes) -> Result<Self, Malformed> {
        Self::decode(&wire::take_counted(body)?).ok_or(Malformed)
    }
}

impl Field for Vouched {
    fn put(&self, out: &mut Vec<u8>) {
        wire::put!(
            out,
            (),
            self.sharing,
            self.is_pushed,
            self.span,
            self.voucher
        );
        wire::put_counted(&self.shared, out);
        self.own.put(out);
    }

    fn take(body: &mut Bytes) -> Result<Self, Malformed> {
        Ok(Self {
            sharing: Field::take(body)?,
            is_pushed: Field::take(body)?,
            span: Field::take(body)?,
            voucher: Field::take(body)?,
            shared: wire::take_counted(body)?,
            own: Field::take(body)?,
        })
    }
}

impl Field for Trouble {
    fn put(&self, out: &mut Vec<u8>) {
        let (code, page, number): (u8, u64, u32) = match *self {
            Self::Silent => (1, 0, 0),
            Self::Full { wait_ms } => (2, 0, wait_ms),
            Self::Unopened => (3, 0, 0),
            Self::Lacking => (4, 0, 0),
            Self::Pruned { first } => (5, first, 0),
            Self::OtherLayout { page, directory } => (6, page, directory),
            Self::NotReplica => (7, 0, 0),
            Self::Expired => (8, 0, 0),
            Self::Changed { directory } => (9, 0, directory),
            Self::Invalid => (10, 0, 0),
            Self::Unasked => (11, 0, 0),
        };
        (code, (page, number)).put(out);
    }

    fn take(body: &mut Bytes) -> Result<Self, Malformed> {
        Ok(
            match (u8::take(body)?, u64::take(body)?, u32::take(body)?) {
                (1, 0, 0) => Self::Silent,
                (2, 0, wait_ms) => Self::Full { wait_ms },
                (3, 0, 0) => Self::Unopened,
                (4, 0, 0) => Self::Lacking,
                (5, first, 0) => Self::Pruned { first },
                (6, page, directory) => Self::OtherLayout { page, directory },
                (7, 0, 0) => Self::NotReplica,
                (8, 0, 0) => Self::Expired,
                (9, 0, directory) => Self::Changed { directory },
                (10, 0, 0) => Self::Invalid,
                (11, 0, 0) => Self::Unasked,
                _ => return Err(Malformed),
            },
        )
    }
}

impl Field for Sealed {
    fn put(&self, out: &mut Vec<u8>) {
        (self.key, self.encapsulated).put(out);
        wire::put_counted(&self.ciphertext, out);
    }

    fn take(body: &mut Bytes) -> Result<Self, Malformed> {
        let (key, encapsulated) = Field::take(body)?;
        // A copy, since a front keeps seeds for hours and a slice would keep the long share too.
        let ciphertext = wire::take_counted(body)?.to_vec().into();
        Ok(Self {
            key,
            encapsulated,
            ciphertext,
        })
    }
}
