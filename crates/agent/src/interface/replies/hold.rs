//! What one drop gave waits here until the others have been read as far.
//!
//! A reply is in only three drops, and drops have no order among them. So the first answer to a slip
//! that is fetched may be the later of two. Every batch waits alike, whatever opened in it, since its
//! mark is stored only afterwards and relays see that at the next start.
//!
//! Time is counted in relays' answers, so it stands still while the agent is cut off.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use lantern_notification::{MemberCode, Reply};
use lantern_protocol::RelayId;
use lantern_protocol::reply_drop::{BATCH_REPLIES, CAPACITY, COPIES};
use tokio::time::Instant;

use crate::links::drops::Fetch;

/// A relay that has answered this often has given all that a full drop held.
const MOST_PERIODS: usize = CAPACITY.div_ceil(BATCH_REPLIES) + 1;

#[derive(Default)]
pub struct Hold {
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
    /// The relays that may still have something older.
    unread: BTreeSet<RelayId>,
    /// How many fetches each relay has answered since.
    fetches: BTreeMap<RelayId, usize>,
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
        for waiting in self.batches.iter_mut().filter(|it| it.came <= fetch.began) {
            let fetches = waiting.fetches.entry(fetch.relay).or_default();
            *fetches += 1;
            waiting.unread.retain(|it| fetch.relays.contains(it));
            if fetch.has_reached_the_end() || *fetches > MOST_PERIODS {
                waiting.unread.remove(&fetch.relay);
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
            unread: &*fetch.relays - &[fetch.relay].into(),
            fetches: BTreeMap::new(),
        });
    }

    pub fn poll_released(&mut self) -> Option<Released> {
        let waiting = self.batches.pop_front_if(|it| it.is_due())?;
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
    fn is_due(&self) -> bool {
        let periods = self.fetches.values().max().map_or(0, |it| it - 1);
        match self.unread.len() {
            0 => true,
            1..COPIES => periods >= 1,
            _ => false,
        }
    }
}

fn replies(codes: &[MemberCode]) -> impl Iterator<Item = &Reply> {
    codes.iter().filter_map(|code| match code {
        MemberCode::Reply(reply) => Some(reply),
        MemberCode::Leave(_) => None,
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use lantern_protocol::reply_drop::{Batch, SEALED_BYTES};

    use super::*;

    /// Relay 0 of seven gives a reply. `gives` says how many a relay gives in each later period, if it
    /// answers. Returns the period in which that reply is released.
    fn released_in(gives: impl Fn(usize, usize) -> Option<usize>) -> Option<usize> {
        released_among(7, gives)
    }

    fn released_among(
        relays: usize,
        gives: impl Fn(usize, usize) -> Option<usize>,
    ) -> Option<usize> {
        let (mut hold, mut now) = (Hold::default(), Instant::now());
        let relays = Arc::new(BTreeSet::from_iter((0..).take(relays).map(RelayId)));
        (0..200).find(|&period| {
            for (index, &relay) in relays.iter().enumerate() {
                let first = ((index, period) == (0, 0)).then_some(1);
                let Some(count) = first.or(gives(index, period)) else {
                    continue;
                };
                now += Duration::from_secs(1);
                let replies = vec![[0; SEALED_BYTES]; count];
                let fetch = Fetch {
                    relay,
                    batch: Batch { mark: 1, replies },
                    began: now,
                    ended: now,
                    relays: relays.clone(),
                };
                hold.handle_fetch(&fetch, Vec::new());
            }
            hold.poll_released().is_some()
        })
    }

    #[test]
    fn a_reply_waits_for_dead_relays_only_if_they_could_hide_an_earlier_one() {
        for (alive, period) in [(7, 0), (5, 1), (4, 150)] {
            let gives = |relay, period| (relay < alive || period >= 150).then_some(0);
            assert_eq!(released_in(gives), Some(period));
        }
    }

    #[test]
    #[should_panic(expected = "open bug: three-silent-relays-stop-joins")]
    fn five_dead_relays_of_a_city_hold_no_reply_up() {
        let period = released_among(48, |relay, _| (relay < 43).then_some(0));
        assert!(period.is_some(), "open bug: three-silent-relays-stop-joins");
    }

    #[test]
    fn a_reply_waits_for_backlogs_and_for_the_agent_to_be_back_online() {
        let backlog = |_, period| Some(if period < 20 { BATCH_REPLIES } else { 0 });
        assert_eq!(released_in(backlog), Some(20));
        assert_eq!(released_in(|_, it| (it >= 99).then_some(0)), Some(99));
        let reaches_two = |relay, period| (relay < 2 || period >= 30).then_some(0);
        assert_eq!(released_in(reaches_two), Some(30));
    }

    #[test]
    fn drops_that_never_run_out_hold_a_reply_for_a_bounded_time() {
        for (honest, period) in [(5, 1), (4, MOST_PERIODS)] {
            let gives = |relay, _| Some(if relay < honest { 0 } else { BATCH_REPLIES });
            assert_eq!(released_in(gives), Some(period));
        }
    }
}
