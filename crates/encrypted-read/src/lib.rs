//! Encrypted reads: a phone gets one channel's row of a page, and no relay learns which.
//!
//! 1. Everyone derives a bucket's [`PublicHalves`].
//! 2. The phone draws a [`Secret`] for each slot, and sends the bytes of its [`Question`] once.
//! 3. A relay makes a [`Table`] of each page, or of a run of pages, and prepares its parts. A [`Prepared`]
//!    part gives the shared half of every answer, and each question's own half.
//! 4. The secret reads her row from the two halves.
//!
//! The arithmetic is exact, so every processor gets the same bytes. Nothing here shows that an answer is
//! true: the caller must check that on the ciphertext, before it reads. The README has the
//! algebra. Nothing here does I/O.

mod answer;
mod bits;
mod error;
mod modular;
#[cfg(test)]
mod noise;
mod prepare;
mod processor;
mod products;
mod public;
mod question;
mod ring;
mod secret;
mod shape;
mod stream;
mod table;

pub use answer::{Answers, Prepared};
pub use error::Error;
pub use processor::Processor;
pub use public::PublicHalves;
pub use question::Question;
pub use secret::Secret;
pub use shape::{MAX_CHANNELS, MAX_ROW_BYTES, PART_BYTES, Shape, own_bytes, shared_bytes};
pub use table::Table;
