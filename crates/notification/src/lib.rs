//! Sealing and opening notifications. No I/O: time and randomness are arguments.
//!
//! 1. An [`Invitation`] and its [`Reply`] give a member and an organizer one [`Pair`].
//! 2. The organizer queues an [`Alert`] in each channel's [`Writer`], which seals columns and is
//!    told which of them pages have. A [`CohortKey`] lets many members count as one recipient.
//! 3. The member's [`Contact`] scans the [`Columns`] of every page and returns what it has
//!    [`Verified`].
//!
//! docs/notifications.md specifies every byte. No relay may link this crate.

mod alert;
mod code;
mod code_body;
mod cohort;
mod columns;
mod contact;
mod envelope;
mod era;
mod error;
mod fields;
mod holder;
mod invitation;
mod layout;
mod leave;
mod mark;
mod member;
mod merge;
mod old;
mod order;
mod pair;
mod passing;
mod size;
mod spacing;
mod standing;
mod stream;
mod symmetric;
#[cfg(test)]
mod tests;
mod text;
mod verified;
mod writer;

pub use alert::{Alert, AlertId, Content, Kind, MAX_OUTRANKED};
pub use code::{Code, Found, find_codes};
pub use cohort::{CohortKey, KEY_DAYS, MAX_HELD_KEYS};
pub use columns::{Columns, LOOKBACK_PAGES};
pub use contact::Contact;
pub use envelope::{MemberCode, ReplyKey};
pub use era::Era;
pub use error::Error;
pub use fields::{Fields, MAX_FIELDS};
pub use invitation::{Invitation, InvitationSecret, Reply};
pub use layout::Layout;
pub use leave::Leave;
pub use mark::{Mark, MarkKey};
pub use member::MemberKey;
pub use merge::Piece;
pub use old::opened::Opened;
pub use order::{Place, Priority, Role};
pub use pair::{Pair, RATCHET_MS};
pub use passing::{Credit, Languages, Passing, Variant};
pub use spacing::Spacing;
pub use standing::{Notice, PersonId, Serial, Standing};
pub use stream::proof::COHORT_MEMBERS;
pub use text::MAX_TEXT_BYTES;
pub use verified::Verified;
pub use writer::{ColumnId, Turn, Writer};
