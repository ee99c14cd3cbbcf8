//! The promises, and the rules by which each is judged.

use serde::Serialize;

/// How many violations a finding spells out.
const EXAMPLES: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Promise {
    Saved = 1,
    Order,
    Proof,
    Traffic,
    Refusal,
    Seizure,
}

impl Promise {
    pub const ALL: [Self; 6] = [
        Self::Saved,
        Self::Order,
        Self::Proof,
        Self::Traffic,
        Self::Refusal,
        Self::Seizure,
    ];

    pub fn wording(self) -> &'static str {
        match self {
            Self::Saved => "What is saved is never lost, and arrives within 10 s",
            Self::Order => "Each bucket has one order, and cursors only move forward",
            Self::Proof => "A phone shows only what its organizer sent it",
            Self::Traffic => "Traffic stays within the privacy budget at any load",
            Self::Refusal => "Overload is refused explicitly, and nothing accepted is dropped",
            Self::Seizure => "A relay does not learn who notified whom or when",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Rule {
    Shown,
    Once,
    Timely,
    Kept,
    Agreed,
    Authentic,
    Forward,
    Detected,
    Calm,
    CaughtUp,
    Unbroken,
    Whole,
    Followed,
    Genuine,
    Asked,
    PageSizes,
    Audit,
    Published,
    Sizes,
    Timing,
    Settled,
    Refused,
    Running,
    Bounded,
    Fair,
    Lone,
    Shed,
    Flowing,
    Wary,
    Alike,
    Clean,
    Random,
}

impl Rule {
    /// The rules for twin clusters serve the sixth promise too, when the loads are equal.
    #[rustfmt::skip]
    pub fn definition(self) -> (Promise, &'static str) {
        use Promise::*;
        match self {
            Self::Shown => (Saved, "a saved notification is shown"),
            Self::Once => (Saved, "no notification is shown twice"),
            Self::Timely => (Saved, "a live phone with a majority has it in 10 s"),
            Self::Kept => (Saved, "a page once served is still there at the end"),
            Self::Agreed => (Order, "a page is the same on every relay, and never changes"),
            Self::Authentic => (Order, "a page is certified by a majority and chained to the one before"),
            Self::Forward => (Order, "a phone's cursor moves forward, with no gaps"),
            Self::Detected => (Order, "a phone detects an altered or forked page"),
            Self::Calm => (Order, "no phone reports a fork, or stops"),
            Self::CaughtUp => (Order, "a restarted replica catches up before it answers"),
            Self::Unbroken => (Order, "a log has no gaps, and its rounds rise"),
            Self::Whole => (Order, "every running replica ends with the whole log"),
            Self::Followed => (Order, "every running follower ends by serving the newest pages"),
            Self::Genuine => (Proof, "what is shown has the text, kind and organizer that were sent"),
            Self::Asked => (Proof, "what is shown was sent to that member"),
            Self::PageSizes => (Traffic, "pages have one size"),
            Self::Audit => (Traffic, "the audit stays within the budget"),
            Self::Published => (Traffic, "most alerts got out in their trial"),
            Self::Sizes => (Traffic, "exactly the same sizes"),
            Self::Timing => (Traffic, "counts and times are at chance"),
            Self::Settled => (Refusal, "a notification ends saved or refused"),
            Self::Refused => (Refusal, "a refused notification is never shown"),
            Self::Running => (Refusal, "no process dies unasked or stays down"),
            Self::Bounded => (Refusal, "a process stays under 1 GiB"),
            Self::Fair => (Refusal, "a backlogged organizer has something saved every 20 s"),
            Self::Lone => (Refusal, "an alert to one person is saved within 10 s"),
            Self::Shed => (Refusal, "a phone that is turned away is told when to retry"),
            Self::Flowing => (Refusal, "every bucket gets a page at least every 10 s"),
            Self::Wary => (Seizure, "an altered relay cannot trick an agent"),
            Self::Alike => (Seizure, "colluding replicas note the same, whatever her channels and alerts"),
            Self::Clean => (Seizure, "no text, member's key or stored share is on a relay"),
            Self::Random => (Seizure, "published columns look random, and never repeat"),
        }
    }
}

/// One rule, and how the cases in a record fared against it.
#[derive(Clone, Debug, Serialize)]
pub struct Finding {
    pub promise: Promise,
    pub name: Rule,
    /// In words, with the figures that it rests on.
    pub rule: String,
    pub cases: u64,
    pub violations: u64,
    pub examples: Vec<String>,
}

impl Finding {
    pub(crate) fn new(name: Rule) -> Self {
        let (promise, rule) = name.definition();
        Self {
            promise,
            name,
            rule: rule.into(),
            cases: 0,
            violations: 0,
            examples: Vec::new(),
        }
    }

    pub(crate) fn noting(mut self, figures: impl std::fmt::Display) -> Self {
        self.rule = format!("{} ({figures})", self.rule);
        self
    }

    pub(crate) fn case(&mut self, holds: bool, violation: impl FnOnce() -> String) {
        self.cases += 1;
        if !holds {
            self.violations += 1;
            if self.examples.len() < EXAMPLES {
                self.examples.push(violation());
            }
        }
    }
}
