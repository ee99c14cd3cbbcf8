//! The reasons for giving no pages.

use std::ops::Range;

/// How far past the newest page a request may wait, since another replica may be a little ahead.
const AHEAD_PAGES: u64 = 2;
/// Every phone of a stopped shard keeps asking, and each try takes a handshake of the uplink. Any longer
/// would cut into the 10 s once the shard is back.
const LIMITED_RETRY_S: u8 = 2;

#[derive(Debug, PartialEq, Eq)]
pub enum Refusal {
    BadRequest(String),
    NotFound(&'static str),
    Pruned {
        first: u64,
    },
    /// The client has said that it cannot read what it asks for.
    LaterFormat,
    CatchingUp,
    Overloaded,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unavailable {
    /// This relay is not a replica of the bucket.
    NotHeld,
    /// The replica has not recovered yet.
    CatchingUp,
}

/// Returns `number` if that page is held or about to be.
pub fn within(held: &Range<u64>, number: u64) -> Result<u64, Refusal> {
    if number < held.start {
        return Err(Refusal::Pruned { first: held.start });
    }
    match number <= held.end.saturating_add(AHEAD_PAGES) {
        true => Ok(number),
        false => Err(Refusal::NOT_YET),
    }
}

impl From<Unavailable> for Refusal {
    fn from(cause: Unavailable) -> Self {
        match cause {
            Unavailable::NotHeld => Self::NotFound("this relay does not hold that bucket"),
            Unavailable::CatchingUp => Self::CatchingUp,
        }
    }
}

impl Refusal {
    pub const NOT_YET: Self = Self::NotFound("that page is not published yet");

    /// The HTTP status, with the seconds after which to try again if that may help.
    pub fn status(&self, is_uplink_limited: bool) -> (u16, Option<u8>) {
        match self {
            Self::BadRequest(_) => (400, None),
            Self::NotFound(_) => (404, None),
            Self::Pruned { .. } => (410, None),
            Self::LaterFormat => (426, None),
            Self::CatchingUp if is_uplink_limited => (503, Some(LIMITED_RETRY_S)),
            Self::CatchingUp => (503, Some(1)),
            Self::Overloaded => (503, Some(5)),
        }
    }
}
