//! Something that is wrong, worded once for the console and the command line.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    pub kind: Concern,
    pub text: String,
    /// A time that ends the text, for the reader to print in her own zone.
    pub at_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Concern {
    NeedsReview,
    NotListed,
    NoChannel,
    WrongEntry,
    /// Programs know it by the name that it got for record format 1.
    #[serde(rename = "long_records")]
    OldFormat,
    SecondCopy,
    Clock,
    NoRelays,
    Starting,
    StalledShards,
    OffersRefused,
    LeftOut,
    SlowShards,
    Overdue,
    HeldKeys,
    Store,
    ThinLink,
    Outgrown,
    Handover,
    Held,
    NoRecipients,
    Expired,
    Damage,
    BackupStale,
    BackupFailed,
    Deputies,
    Tokens,
    Replies,
    UnreadDrops,
    Following,
    ToPassOn,
}

impl Concern {
    /// Whether, as a problem, it may leave some alerts going out.
    pub(crate) fn is_partial(self) -> bool {
        use Concern::*;
        matches!(
            self,
            StalledShards | OffersRefused | LeftOut | Starting | SecondCopy | Store | Held
        )
    }
}

impl Finding {
    pub(crate) fn new(kind: Concern, text: impl Into<String>) -> Self {
        Self {
            kind,
            text: text.into(),
            at_ms: None,
        }
    }

    pub(crate) fn at(self, at_ms: Option<u64>) -> Self {
        Self { at_ms, ..self }
    }
}

impl Finding {
    /// For one of the links': whether it means anything while the directory lets no relay invite her.
    pub(crate) fn holds_uninvited(&self) -> bool {
        matches!(
            self.kind,
            Concern::NoRelays | Concern::SecondCopy | Concern::Clock
        )
    }
}
