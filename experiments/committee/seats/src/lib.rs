//! Four relays choose a round's pages, and none sees the choice. No I/O, no clock.
//!
//! For each bucket, every lane gives a column and a [`Class`]. The page is the best real columns,
//! topped up with random ones, in a secret order. The leader learns that page and the helpers learn
//! nothing, even if one of the four runs altered code. Such a relay can only stop the round.
//!
//! Values are split in four shares, and seat `i` lacks share `i` and key `i`. Two seats can work out
//! every message: one sends it, and the other its hash. This is "Fantastic Four" (Dalskov, Escudero
//! and Keller, 2021), with every hash checked at once, as Brüggemann and Schneider (2026) show that
//! it must be. docs/round.md has the protocol, and docs/privacy.md the argument.
//!
//! An agent calls [`split`]. A relay runs a [`Seat`].

mod gather;
mod mailbox;
mod offer;
mod party;
mod piece;
mod planted;
mod ring;
mod seat;
mod select;
mod shape;
mod shared;
mod stream;
mod tables;
#[cfg(test)]
mod tests;

pub use mailbox::{Abort, Message};
pub use offer::{Class, Lane, Offer, OfferError, split};
pub use seat::{Output, Seat};
