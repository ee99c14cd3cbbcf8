//! What one drop gave waits here until the others have been read as far.
//!
//! Drops have no order among them, so the first answer to a slip that is fetched may be the later of
//! two. A batch waits until the drops that are unread since it came are too few to hold all the copies
//! of a posted code. Any answer that was posted before it has then been seen.
//!
//! Every batch waits alike, whatever opened in it, since its mark is stored only afterwards and relays
//! see that at the next start.
//! Time is counted in relays' answers, so it stands still while the agent is cut off.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::Arc;

use lantern_notification::{MemberCode, Reply};
use lantern_protocol::RelayId;
use lantern_protocol::reply_drop::{CAPACITY, Relays};
use tokio::time::Instant;

use crate::links::drops::Fetch;

#[derive(Default)]
pub struct Hold {
    relays: Arc<Relays>,
    /// Oldest first.
    batches: VecDeque<Waiting>,
    /// Their replies, by invitation.
    answers: HashMap<u64, Vec<Reply>>,
}

struct Waiting {
    relay: RelayId,
    mark: u64,
    codes: Vec<MemberCode>,
    came: Instant,
    /// The relays that have nothing older left to give.
    read: BTreeSet<RelayId>,
    /// How many replies each relay that has answered since has given.
    given: BTreeMap<RelayId, usize>,
    /// Some relay has answered twice since, so each of the others has had its turn.
    has_waited_a_period: bool,
}

pub struct Released {
    pub relay: RelayId,
    pub mark: u64,
    pub codes: Vec<MemberCode>,
    /// Other phones' answers to the slips that these codes answer. Each is given only once.
    pub rivals: Vec<Reply>,
}

impl Hold {
    /// `codes` are those that opened in its batch.
    pub fn handle_fetch(&mut self, fetch: &Fetch, codes: Vec<MemberCode>) {
        self.relays = fetch.relays.clone();
        for waiting in self.batches.iter_mut().filter(|it| it.came <= fetch.began) {
            waiting.has_waited_a_period |= waiting.given.contains_key(&fetch.relay);
            let given = waiting.given.entry(fetch.relay).or_default();
            *given += fetch.batch.replies.len();
            if fetch.has_reached_the_end() || *given >= CAPACITY {
                waiting.read.insert(fetch.relay);
            }
        }
        if fetch.batch.replies.is_empty() {
            return;
        }
        for reply in replies(&codes) {
            let answers = self.answers.entry(reply.invitation_id()).or_default();
            answers.push(reply.clone());
        }
        self.batches.push_back(Waiting {
            relay: fetch.relay,
            mark: fetch.batch.mark,
            codes,
            came: fetch.ended,
            read: [fetch.relay].into(),
            given: BTreeMap::new(),
            has_waited_a_period: false,
        });
    }

    pub fn poll_released(&mut self) -> Option<Released> {
        let waiting = self.batches.pop_front_if(|it| it.is_due(&self.relays))?;
        let mut rivals = Vec::new();
        for reply in replies(&waiting.codes) {
            let answers = self.answers.remove(&reply.invitation_id());
            rivals
                .extend((answers.into_iter().flatten()).filter(|it| it.member() != reply.member()));
        }
        Some(Released {
            relay: waiting.relay,
            mark: waiting.mark,
            codes: waiting.codes,
            rivals,
        })
    }
}

impl Waiting {
    fn is_due(&self, relays: &Relays) -> bool {
        relays.all.is_subset(&self.read)
            || (self.has_waited_a_period && relays.are_covered_by(&self.read))
    }
}

fn replies(codes: &[MemberCode]) -> impl Iterator<Item = &Reply> {
    codes.iter().filter_map(|code| match code {
        MemberCode::Reply(reply) => Some(reply),
        MemberCode::Leave(_) => None,
    })
}

#[cfg(test)]
mod tests;
