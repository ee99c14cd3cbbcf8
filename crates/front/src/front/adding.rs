//! Adds up the replicas' answers for one reading, and frames those that are whole.

use std::collections::VecDeque;
use std::sync::Arc;

use lantern_protocol::{BodyHash, Header, RelayId, Round};
use lantern_subscription::frames::{Answer, MAX_RUN_PAGES, Reply, Run, SharingNumber};

/// From the front's own answer, with the time at which that came.
pub(super) type Facts = Arc<(Header, BodyHash, u64)>;

pub(super) struct Adding {
    /// The first page that the phone has not been sent.
    pub next: u64,
    /// The first page that each replica has not answered. The front itself is first.
    replicas: Vec<(RelayId, u64)>,
    /// From page `next` on.
    sums: VecDeque<(Vec<u8>, Option<Facts>)>,
    /// The round and the version of the page before `next`, if it was sent.
    last: Option<(Round, u32)>,
}

impl Adding {
    pub fn new(next: u64, replicas: impl Iterator<Item = RelayId>) -> Self {
        Self {
            next,
            replicas: replicas.map(|relay| (relay, next)).collect(),
            sums: VecDeque::with_capacity(1),
            last: None,
        }
    }

    /// The page that `relay` is to answer next, if it is one of the replicas.
    pub fn owed_by(&self, relay: RelayId) -> Option<u64> {
        (self.replicas.iter()).find_map(|(it, page)| (*it == relay).then_some(*page))
    }

    /// Those that are furthest behind.
    pub fn awaited(&self) -> impl Iterator<Item = RelayId> {
        let least = self.whole_to();
        (self.replicas.iter()).filter_map(move |(relay, page)| (*page == least).then_some(*relay))
    }

    /// When the front itself answered page `next`, if it has.
    pub fn answered_at_ms(&self) -> Option<u64> {
        Some(self.sums.front()?.1.as_ref()?.2)
    }

    /// Whether a partner has answered page `next`, and the front itself has not.
    pub fn is_front_behind(&self) -> bool {
        self.sums.front().is_some_and(|(_, facts)| facts.is_none())
    }

    /// Adds the answer for the page that is [`Self::owed_by`] the relay.
    pub fn add(&mut self, relay: RelayId, answer: &[u8], facts: Option<&Facts>) {
        let Some((_, page)) = self.replicas.iter_mut().find(|(it, _)| *it == relay) else {
            return;
        };
        match self.sums.get_mut((*page - self.next) as usize) {
            Some((sum, known)) => {
                sum.iter_mut()
                    .zip(answer)
                    .for_each(|(sum, byte)| *sum ^= byte);
                *known = known.take().or_else(|| facts.cloned());
            }
            None => self.sums.push_back((answer.to_vec(), facts.cloned())),
        }
        *page += 1;
    }

    /// The first page that not all have answered.
    pub fn whole_to(&self) -> u64 {
        self.replicas
            .iter()
            .map(|(_, page)| *page)
            .min()
            .unwrap_or(self.next)
    }

    /// The pages that all have answered, in their shortest form.
    pub fn take(&mut self, sharing: SharingNumber, is_pushed: bool) -> Vec<Reply> {
        let mut replies = Vec::new();
        while self.next < self.whole_to()
            && let Some((sum, Some(facts))) = self.sums.pop_front()
        {
            let (header, body_hash, _) = *facts;
            let before = self.last.replace((header.round, header.directory));
            let rounds = (before.filter(|(_, version)| *version == header.directory))
                .and_then(|(round, _)| u8::try_from(header.round.0.checked_sub(round.0)?).ok());
            let answer = |rounds| Answer {
                rounds,
                body_hash,
                sum: sum.into(),
            };
            self.next += 1;
            match (rounds, replies.last_mut()) {
                (Some(rounds), _) if is_pushed => replies.push(Reply::Next {
                    sharing,
                    answer: answer(rounds),
                }),
                (Some(rounds), Some(Reply::Run(run))) if run.answers.len() < MAX_RUN_PAGES => {
                    run.answers.push(answer(rounds))
                }
                _ => replies.push(Reply::Run(Run {
                    sharing,
                    is_pushed,
                    header,
                    answers: vec![answer(0)],
                })),
            }
        }
        replies
    }
}
