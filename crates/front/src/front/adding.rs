//! Puts the replicas' answers for one reading together, and frames those that are whole.
//!
//! A light read's answers are added up. An encrypted read's halves are joined with the partner's voucher.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use lantern_protocol::{BodyHash, Header, RelayId, Round};
use lantern_subscription::encrypted::{Span, Voucher};
use lantern_subscription::frames::{Answer, MAX_RUN_PAGES, Reply, Run, SharingNumber, Vouched};
use smallvec::SmallVec;

/// What the front's own relay says for all the readings of a batch.
pub(super) struct Facts {
    pub at_ms: u64,
    pub about: About,
}

pub(super) enum About {
    Page(Header, BodyHash),
    /// With the shared half.
    Run(Span, Bytes),
}

/// One replica's part of one reading's answer.
#[derive(Clone, Copy)]
pub(super) enum Part<'a> {
    Masked(&'a [u8], Option<&'a Arc<Facts>>),
    Halves(&'a [u8], &'a Arc<Facts>),
    Voucher(Voucher),
}

/// Two replicas have cut the pages into different runs.
pub(super) struct Miscut;

/// A following's is all in one place, but for the bytes of its answer.
pub(super) struct Adding {
    /// The first page that the phone has not been sent.
    pub next: u64,
    /// The first page that each replica has not answered. The front itself is first.
    replicas: SmallVec<[(RelayId, u64); 4]>,
    /// From page `next` on.
    pieces: SmallVec<[Piece; 1]>,
    /// The round and the version of the page before `next`, if it was sent.
    last: Option<(Round, u32)>,
}

/// The answer for one page, or for a run that is answered as one table.
struct Piece {
    end: u64,
    /// The sum so far, or the own halves.
    bytes: Vec<u8>,
    facts: Option<Arc<Facts>>,
    voucher: Option<Voucher>,
}

impl Adding {
    pub fn new(next: u64, replicas: impl Iterator<Item = RelayId>) -> Self {
        Self {
            next,
            replicas: replicas.map(|relay| (relay, next)).collect(),
            pieces: SmallVec::new(),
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

    /// All but the front itself.
    pub fn partners(&self) -> impl Iterator<Item = RelayId> {
        self.replicas.iter().skip(1).map(|(relay, _)| *relay)
    }

    /// When the front itself answered page `next`, if it has.
    pub fn answered_at_ms(&self) -> Option<u64> {
        Some(self.pieces.first()?.facts.as_ref()?.at_ms)
    }

    /// Whether any replica has answered page `next`.
    pub fn has_parts(&self) -> bool {
        !self.pieces.is_empty()
    }

    /// Reads a little of each line of the sum under way, so that the processor fetches them.
    pub fn touch(&self) -> u8 {
        let lines = self
            .pieces
            .first()
            .into_iter()
            .flat_map(|it| it.bytes.chunks(64));
        lines.fold(0, |all, line| all ^ line[0])
    }

    /// Whether a partner has answered page `next`, and the front itself has not.
    pub fn is_front_behind(&self) -> bool {
        self.pieces.first().is_some_and(|it| it.facts.is_none())
    }

    /// Adds the part for pages that start at the one that is [`Self::owed_by`] the relay.
    pub fn add(&mut self, relay: RelayId, pages: Range<u64>, part: Part) -> Result<(), Miscut> {
        let Some((_, owed)) = self.replicas.iter_mut().find(|(it, _)| *it == relay) else {
            return Ok(());
        };
        let place = self.pieces.partition_point(|it| it.end <= pages.start);
        if place == self.pieces.len() {
            self.pieces.push(Piece {
                end: pages.end,
                bytes: Vec::new(),
                facts: None,
                voucher: None,
            });
        }
        let piece = &mut self.pieces[place];
        if piece.end != pages.end {
            return Err(Miscut);
        }
        *owed = pages.end;
        match part {
            Part::Masked(answer, facts) => piece.add(answer, facts),
            Part::Halves(own, facts) => piece.add(own, Some(facts)),
            Part::Voucher(voucher) => piece.voucher = Some(voucher),
        }
        Ok(())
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
        let whole = self.pieces.partition_point(|it| it.end <= self.whole_to());
        let mut replies = Vec::with_capacity(whole);
        for piece in self.pieces.drain(..whole) {
            self.next = piece.end;
            match (piece.facts.as_ref().map(|it| &it.about), piece.voucher) {
                (Some(&About::Page(header, body_hash)), _) => {
                    let page = (header, body_hash, piece.bytes.into());
                    frame_sum(&mut self.last, (sharing, is_pushed), page, &mut replies)
                }
                (Some(About::Run(span, shared)), Some(voucher)) => {
                    replies.push(Reply::Vouched(Vouched {
                        sharing,
                        is_pushed,
                        span: span.clone(),
                        voucher,
                        shared: shared.clone(),
                        own: piece.bytes.into(),
                    }))
                }
                _ => unreachable!("the front's own relay gives the facts, and a partner its part"),
            }
        }
        replies
    }
}

fn frame_sum(
    last: &mut Option<(Round, u32)>,
    (sharing, is_pushed): (SharingNumber, bool),
    (header, body_hash, sum): (Header, BodyHash, Bytes),
    replies: &mut Vec<Reply>,
) {
    let before = last.replace((header.round, header.directory));
    let rounds = (before.filter(|(_, version)| *version == header.directory))
        .and_then(|(round, _)| u8::try_from(header.round.0.checked_sub(round.0)?).ok());
    let answer = |rounds| Answer {
        rounds,
        body_hash,
        sum,
    };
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

impl Piece {
    fn add(&mut self, bytes: &[u8], facts: Option<&Arc<Facts>>) {
        match self.bytes.is_empty() {
            true => self.bytes = bytes.to_vec(),
            false => (self.bytes.iter_mut().zip(bytes)).for_each(|(sum, byte)| *sum ^= byte),
        }
        self.facts = self.facts.take().or_else(|| facts.cloned());
    }
}
