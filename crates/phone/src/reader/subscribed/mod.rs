//! Reading by subscription: each page's columns for the member's channels, from a majority of the replicas.
//!
//! | Part | Decides |
//! | --- | --- |
//! | [`subscriber`] | Which subscriptions there are, and what each is to bring |
//! | [`vigil`] | Whether a late page exists |
//! | [`subscription`] | When two slots are shared afresh |
//! | [`doubts`] | Among whom |
//! | [`asking`] | What each of them is sent. Nothing else knows a slot's channel |
//! | [`attempt`], [`deadline`] | Whether a sharing still serves |
//! | [`line`], [`leg`], [`pipe`] | What goes on a connection |
//! | [`stamps`] | What the replicas' clocks show |
//! | [`sums`], [`parts`] | When a page is complete |
//!
//! Every decision follows from public data, the clock, the phone's coins and the verdict of the check,
//! which is the same for any channel. Columns only pass through, and nothing here looks at them.

mod asking;
mod attempt;
mod deadline;
mod doubts;
mod leg;
mod line;
mod parts;
mod pipe;
mod relays;
mod stamps;
mod subscriber;
mod subscription;
mod sums;
mod versions;
mod vigil;

pub(super) use doubts::MAY_BE_FAULTY;
pub(super) use leg::URGENT_PAGES;
pub(super) use line::QUEUED_MS;
pub(super) use relays::{Claim, Claimant};
pub(super) use subscriber::Subscriber;
pub(super) use vigil::Vigil;
