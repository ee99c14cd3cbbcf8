//! A workload: who is on which roster, what is sent when, and what goes wrong meanwhile.
//!
//! The files are described in docs/replay.md. [`Workload::read`] takes any program's files, and
//! [`Recipe`] writes seeded ones.

mod absences;
mod files;
mod follows;
mod people;
mod recipe;
mod texts;
mod translations;
mod workload;
mod writer;

pub use absences::Absences;
pub use files::Error;
pub use recipe::{Recipe, RecipeError};
pub use workload::{
    Change, ChangeKind, Fault, FaultKind, Fields, Id, Kind, LANGUAGE, PhoneEvent, PhoneState,
    Recipients, Send, Workload, sort_distinct,
};
