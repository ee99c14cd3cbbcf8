//! One relay's side of one sum.
//!
//! The state only moves forward, and the step that releases this relay's part consumes its shares
//! and its noise. So whatever the partner sends, in any order and any number of times, it sees at
//! most one noisy value that depends on these shares.

use std::collections::BTreeMap;
use std::mem;

use lantern_protocol::{Hash, OrganizerId};
use prio::field::Field64;

use crate::message::{Share, Step};
use crate::shares::{self, Held, Range};
use crate::{Attempt, Terms};

pub(crate) struct Sum {
    pub attempt: Attempt,
    seat: usize,
    pub noise: i64,
    state: State,
}

enum State {
    Greeting {
        key_half: [u8; 32],
    },
    Collecting {
        key: [u8; 32],
        held: BTreeMap<OrganizerId, Held>,
        /// Set if the partner's clock is ahead.
        their_checks: Option<BTreeMap<OrganizerId, Vec<u8>>>,
    },
    Checking {
        held: BTreeMap<OrganizerId, Held>,
    },
    Opening {
        counted: Vec<OrganizerId>,
        part: Field64,
    },
    Over,
}

pub(crate) enum Effect {
    ToPartner(Step),
    InviteAgents,
    Opened(i64),
}

impl Sum {
    pub fn begin(attempt: Attempt, seat: usize, noise: i64, key_half: [u8; 32]) -> (Self, Effect) {
        let sum = Self {
            attempt,
            seat,
            noise,
            state: State::Greeting { key_half },
        };
        (sum, Effect::ToPartner(Step::Hello(key_half)))
    }

    /// Keeps an organizer's first well-formed share.
    pub fn handle_share(&mut self, terms: &Terms, from: OrganizerId, share: &Share) {
        if let State::Collecting { key, held, .. } = &mut self.state
            && !held.contains_key(&from)
            && let Some(organizer) = terms.directory.organizer(from)
        {
            let range = Range::new(terms, self.attempt.start, organizer.lanes);
            held.extend(range.hold(key, self.seat, share).map(|share| (from, share)));
        }
    }

    pub fn handle_step(&mut self, terms: &Terms, step: Step) -> Option<Effect> {
        match (&mut self.state, step) {
            (State::Greeting { key_half }, Step::Hello(theirs)) => {
                let mut halves = [*key_half, theirs];
                halves.rotate_left(self.seat);
                self.state = State::Collecting {
                    key: Hash::of(&[b"lantern claim key", halves.as_flattened()]).0,
                    held: BTreeMap::new(),
                    their_checks: None,
                };
                Some(Effect::InviteAgents)
            }
            (State::Collecting { their_checks, .. }, Step::Checks(checks)) => {
                their_checks.get_or_insert_with(|| checks.into_iter().collect());
                None
            }
            (State::Checking { held }, Step::Checks(checks)) => {
                let held = mem::take(held);
                self.release(terms, held, &checks.into_iter().collect())
            }
            (State::Opening { counted, part }, Step::Part { counted: c, value }) => {
                let sum = (*counted == c).then(|| *part + Field64::from(value));
                self.state = State::Over;
                sum.map(shares::from_field).map(Effect::Opened)
            }
            _ => None,
        }
    }

    /// Stops taking shares.
    pub fn close(&mut self, terms: &Terms) -> Vec<Effect> {
        let State::Collecting {
            held, their_checks, ..
        } = &mut self.state
        else {
            return Vec::new();
        };
        let (held, their_checks) = (mem::take(held), their_checks.take());
        let checks = held.iter().map(|(id, share)| (*id, share.check()));
        let mut effects = vec![Effect::ToPartner(Step::Checks(checks.collect()))];
        match their_checks {
            Some(theirs) => effects.extend(self.release(terms, held, &theirs)),
            None => self.state = State::Checking { held },
        }
        effects
    }

    /// Counts the organizers whose shares both relays hold and whose proofs verify. Noise protects
    /// a claim in any such set; insisting on half of all organizers also keeps the partner from
    /// asking whose a claim too large to hide is.
    fn release(
        &mut self,
        terms: &Terms,
        held: BTreeMap<OrganizerId, Held>,
        theirs: &BTreeMap<OrganizerId, Vec<u8>>,
    ) -> Option<Effect> {
        self.state = State::Over;
        let (counted, shares): (Vec<_>, Vec<_>) = held
            .into_iter()
            .filter_map(|(id, share)| Some((id, share.verify(theirs.get(&id)?)?)))
            .unzip();
        if 2 * counted.len() < terms.directory.organizers.len() {
            return None;
        }
        let noise = shares::to_field(self.noise);
        let part = shares.into_iter().fold(noise, |sum, share| sum + share);
        self.state = State::Opening {
            counted: counted.clone(),
            part,
        };
        let value = part.into();
        Some(Effect::ToPartner(Step::Part { counted, value }))
    }
}
