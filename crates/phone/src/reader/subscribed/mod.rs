//! Reading by subscription: each page's columns for the member's channels, from a few of the replicas.
//!
//! There are two ways. A light question is shared among a majority. An encrypted one goes to a front and one
//! partner, and that too is called a sharing here, as in the frames.
//!
//! | Part | Decides |
//! | --- | --- |
//! | [`subscriber`] | Which subscriptions there are, and what each is to bring |
//! | [`fallback`] | For how long a light reader reads encrypted |
//! | [`vigil`] | Whether a late page exists |
//! | [`subscription`] | When its slots are shared afresh |
//! | [`purpose`], [`question`] | What outlasts a sharing |
//! | [`doubts`], [`home`] | Among whom |
//! | [`asking`] | What each of them is sent. Nothing else knows a slot's channel |
//! | [`attempt`], [`deadline`] | Whether a sharing still serves |
//! | [`line`], [`leg`], [`pipe`] | What goes on a connection |
//! | [`upload`] | Whether a question that is on its way goes elsewhere instead |
//! | [`crowd`] | Whether to keep to one queue |
//! | [`patience`] | How long she waits |
//! | [`stamps`] | What the replicas' clocks show |
//! | [`sums`], [`parts`] | When a page is complete |
//!
//! Every decision follows from public data, the clock, the phone's coins and the verdict of the check,
//! which is the same for any channel. Columns and ciphertexts only pass through, and nothing here looks at them.

mod asking;
mod attempt;
mod crowd;
mod deadline;
mod doubts;
mod fallback;
mod home;
mod leg;
mod line;
mod parts;
mod patience;
mod pipe;
mod purpose;
mod question;
mod relays;
mod stamps;
mod subscriber;
mod subscription;
mod sums;
mod upload;
mod versions;
mod vigil;

pub(super) use doubts::MAY_BE_FAULTY;
pub(super) use patience::PATIENT_MS;
pub(super) use pipe::URGENT_PAGES;
pub(super) use relays::{Claim, Claimant};
pub(super) use subscriber::Subscriber;
pub(super) use vigil::Vigil;
