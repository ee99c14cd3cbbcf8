//! Encrypted reads: one replica answers a question that it cannot read, and another vouches for the answer.
//!
//! 1. On a bucket's [`Basis`], the phone [`ask`]s. She keeps the [`Secrets`], and sends what was [`Asked`].
//! 2. She seals a [`Seed`] to a partner that she chooses.
//! 3. Her front and her partner each decode the [`Question`], and answer it from a [`Run`] of certified pages.
//! 4. The front sends her the halves of its answer, the pages' [`Span`], and the partner's [`Voucher`].
//! 5. She checks the span's certificate and the voucher. Only then has she a [`Ciphertext`] to read.
//!
//! Nothing before that last reading touches a secret of the question, so no refusal can give a channel away.

mod basis;
mod cost;
mod question;
mod run;
mod sample;
mod secrets;
mod span;
pub mod timetable;
mod voucher;

pub use basis::Basis;
pub use cost::{Cost, PAGES_AN_AUDIT};
pub use lantern_encrypted_read::{Answers, Prepared};
pub use question::{Asked, CHECKSUM_BYTES, Question, QuestionId, SLOT_COUNTS};
pub use run::Run;
pub use sample::Sample;
pub use secrets::{Ciphertext, Columns, Secrets, ask};
pub use span::{Certified, Span};
pub use voucher::{Seed, Statement, Voucher};
