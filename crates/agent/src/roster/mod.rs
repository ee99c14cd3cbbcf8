//! People, their groups and their phones.
//!
//! A person's number is never given to another, because alerts name recipients by number. Callers
//! know her by a uid that is made from it. Her id is only a label, which can change or pass on.

pub mod answers;
pub mod change;
pub mod choices;
mod code_log;
mod copies;
mod cut_offs;
pub mod departures;
mod early_leaves;
mod edit;
mod enrolment;
mod field_index;
mod floors;
pub mod former_buckets;
pub mod held_replies;
pub mod import;
mod index;
mod language;
pub mod links;
pub mod listed_numbers;
mod listing;
mod moves;
pub mod naming;
mod notices;
mod opt_outs;
pub mod outdated;
pub mod person;
mod posted;
mod ratchet;
pub mod renamings;
pub mod renewals;
pub mod renewed;
pub mod roles;
pub mod rows;
mod serials;
mod spellings;
mod titles;
pub mod told;
mod twins;
pub mod uid;
pub mod upsert;
pub mod values;

pub use code_log::{Happened, Movement, file_early_leaves};
pub use edit::{Changes, Edit};
pub use enrolment::{Inviter, Taken, rejected};
pub use floors::TooSoon;
pub use index::{GONE, Roster};
pub use notices::mark_key;
pub use posted::{Desk, doubt_stored_slips};
pub use ratchet::Ratchet;
