//! Passing a question's bytes on to the partner that lacks them.
//!
//! A question is as long as 2,000 vouchers, so questions yield the uplink and the link to every new page. Each link
//! has a queue of them, in which networks take turns, and only a window is in memory. The rest are recalled from
//! the front's own relay when their turn comes.
//!
//! Other frames would pass a question on its way. So the partner hears nothing of the share until it is written.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use lantern_protocol::RelayId;
use lantern_subscription::encrypted::QuestionId;
use lantern_subscription::frames::{SILENT_WITHIN_MS, Trouble};
use lantern_subscription::partner_frames::{ShareId, ToPartner};

use super::turns::Turns;
use super::{Front, Output, Sent};
use crate::Replica;
use crate::limits::FULL;

/// What one link has in memory, beside one more question.
const WINDOW_BYTES: usize = 2 << 20;
/// A question that has not had its turn by then is refused.
const QUEUE_LIMIT_MS: u64 = 8000;

/// One link's. Some of its subscriptions may have ended.
#[derive(Default)]
pub(super) struct Forwarding {
    turns: Turns,
    /// By turn, with the time at which each came.
    waiting: BTreeMap<(u64, ShareId), u64>,
    recalling: Vec<(QuestionId, Passage)>,
    writing: VecDeque<Passage>,
    /// Of the last two together.
    bytes: usize,
    /// When the link last took one, or had none to take.
    moved_at_ms: u64,
}

#[derive(Clone, Copy)]
struct Passage {
    share: ShareId,
    bytes: usize,
}

impl Forwarding {
    /// Whether the partner keeps questions waiting by not reading.
    pub fn is_stuck(&self, now_ms: u64) -> bool {
        !self.writing.is_empty() && now_ms >= self.moved_at_ms + SILENT_WITHIN_MS / 2
    }
}

impl Front {
    /// The link's socket has taken its oldest [`Output::Question`].
    pub fn handle_forwarded(&mut self, partner: RelayId, replica: &impl Replica) {
        let now_ms = replica.now().ms;
        let Some(forwarding) = self.forwarding(partner) else {
            return;
        };
        let Some(Passage { share, bytes }) = forwarding.writing.pop_front() else {
            return;
        };
        (forwarding.bytes, forwarding.moved_at_ms) = (forwarding.bytes - bytes, now_ms);
        match self.holder(share, partner) {
            Some(holder) if holder.sent == Sent::Forwarding => {
                holder.sent = Sent::Yes;
                for ticket in self.begun_readings(share) {
                    // The wait so far was not the partner's doing.
                    let since_ms = &mut self.reading(ticket).since_ms;
                    *since_ms = since_ms.map(|_| now_ms);
                    self.ask(ticket, partner);
                }
            }
            _ => (self.outputs).push(Output::Partner(partner, ToPartner::Close { share })),
        }
        self.move_questions(partner);
    }

    /// `bytes` are at hand only when the phone has just sent them.
    pub(super) fn forward(
        &mut self,
        (share, partner): (ShareId, RelayId),
        bytes: Option<Bytes>,
        now_ms: u64,
    ) {
        let subscription = &self.subscriptions[&share];
        let (network, units) = (
            self.phones[&subscription.phone].network,
            subscription.kind.units(),
        );
        let Some(forwarding) = self.forwarding(partner) else {
            return;
        };
        match bytes.filter(|_| forwarding.waiting.is_empty() && forwarding.bytes < WINDOW_BYTES) {
            Some(bytes) => {
                forwarding.bytes += bytes.len();
                self.write_question((share, partner), bytes, now_ms);
            }
            None => {
                let turn = forwarding.turns.take(network, units as u64);
                forwarding.waiting.insert((turn, share), now_ms);
                self.move_questions(partner);
            }
        }
    }

    pub(super) fn take_recalled(
        &mut self,
        question: QuestionId,
        bytes: Option<Bytes>,
        now_ms: u64,
    ) {
        let recalled = self.links.iter_mut().find_map(|(partner, link)| {
            let recalling = &mut link.forwarding.recalling;
            let place = recalling.iter().position(|it| it.0 == question)?;
            let (_, passage) = recalling.remove(place);
            let bytes = bytes.clone().filter(|it| it.len() == passage.bytes);
            link.forwarding.bytes -= if bytes.is_none() { passage.bytes } else { 0 };
            Some((*partner, passage.share, bytes))
        });
        let Some((partner, share, bytes)) = recalled else {
            return;
        };
        match bytes {
            Some(bytes) => self.write_question((share, partner), bytes, now_ms),
            None => self.unsubscribe(share, Some(Trouble::Unasked)),
        }
        self.move_questions(partner);
    }

    /// Refuses the questions that have waited too long.
    pub(super) fn watch_questions(&mut self, replica: &impl Replica) {
        let (now_ms, mut late) = (replica.now().ms, Vec::new());
        // In a crowd she would only have it sent to another partner, behind all the rest.
        let limit_ms = QUEUE_LIMIT_MS
            * if self.entrance.is_crowded(now_ms) {
                8
            } else {
                1
            };
        for (partner, link) in &mut self.links {
            let Forwarding { turns, waiting, .. } = &mut link.forwarding;
            let over = waiting.extract_if(.., |_, since_ms| now_ms >= *since_ms + limit_ms);
            late.extend(over.map(|((_, share), _)| (*partner, share)));
            turns.trim(waiting.is_empty());
        }
        for (partner, share) in late {
            if let Some(holder) = self.holder(share, partner) {
                holder.sent = Sent::No;
                self.counts.refusals += 1;
                self.give_up_holder((share, partner), FULL, replica);
            }
        }
    }

    fn forwarding(&mut self, partner: RelayId) -> Option<&mut Forwarding> {
        Some(&mut self.links.get_mut(&partner)?.forwarding)
    }

    /// Recalls the next questions, while the window has room.
    fn move_questions(&mut self, partner: RelayId) {
        let Some(forwarding) = self.links.get_mut(&partner).map(|it| &mut it.forwarding) else {
            return;
        };
        while forwarding.bytes < WINDOW_BYTES
            && let Some(((turn, share), _)) = forwarding.waiting.pop_first()
        {
            forwarding.turns.serve(turn);
            if let Some(asked) = self
                .subscriptions
                .get(&share)
                .and_then(|it| it.kind.asked())
            {
                let (question, bytes) = (asked.question, asked.bytes);
                forwarding.bytes += bytes;
                (forwarding.recalling).push((question, Passage { share, bytes }));
                (self.outputs).push(Output::Partner(self.me, ToPartner::Recall { question }));
            }
        }
    }

    /// The bytes count against the window already.
    fn write_question(&mut self, (share, partner): (ShareId, RelayId), bytes: Bytes, now_ms: u64) {
        let passage = Passage {
            share,
            bytes: bytes.len(),
        };
        let open = self.subscriptions.get(&share).and_then(|it| {
            let holder = it.holders.iter().find(|it| it.relay == partner)?;
            it.kind
                .open(share, it.terms, holder.sealed.clone(), Some(bytes))
        });
        let Some(forwarding) = self.links.get_mut(&partner).map(|it| &mut it.forwarding) else {
            return;
        };
        let Some(open) = open else {
            return forwarding.bytes -= passage.bytes;
        };
        if forwarding.writing.is_empty() {
            forwarding.moved_at_ms = now_ms;
        }
        forwarding.writing.push_back(passage);
        self.outputs.push(Output::Question(partner, open));
    }
}
