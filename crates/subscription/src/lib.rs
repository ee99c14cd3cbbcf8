//! Subscriptions. In light reads, a phone asks a majority of her bucket's replicas, once and privately, for two channels.
//!
//! She splits the question into a [`Sharing`], and seals one [`Share`] to each replica. For every page
//! each of them makes a [`Table`] and works out a masked answer. The XOR of all the answers holds her
//! columns. docs/subscriptions.md has the algebra, and docs/privacy.md the argument. Nothing here does I/O.
//!
//! [`encrypted`] has the other kind of subscription, which uses the same keys and frames.

pub mod crowding;
pub mod encrypted;
mod field;
pub mod frames;
mod kem;
pub mod partner_frames;
mod reading_terms;
mod sealing;
mod share;
mod sharing;
mod sums;
mod table;
pub mod time;
mod wipe;
pub mod wire;
mod x25519;

pub use lantern_protocol::answer::{SLOTS, answer_bytes};
pub use reading_terms::ReadingTerms;
pub use sealing::{
    KEY_LIFE_MS, KEY_OFFERED_MS, KeyId, Opening, SealError, Sealed, SealingKey, SignedKey, Terms,
};
pub use share::Share;
pub use sharing::{Columns, Sharing, shares};
pub use table::Table;
