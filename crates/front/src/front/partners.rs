//! What the front hears from its partners, any of which may lie.

use std::sync::Arc;

use bytes::Bytes;
use lantern_protocol::{Bucket, RelayId};
use lantern_subscription::frames::Trouble;
use lantern_subscription::partner_frames::{Batch, ShareId, Ticket, ToFront, ToPartner};

use super::adding::Facts;
use super::{Following, Front, Link, Output, Subscription};
use crate::Replica;

/// The pages by which one replica may be ahead of another in a following.
const MOST_AHEAD: u64 = 10;

impl Front {
    /// There is a new link from a relay that has proved to be `partner`. It is asked for all that it owes.
    pub fn handle_linked(&mut self, partner: RelayId, replica: &impl Replica) {
        self.handle_unlinked(partner);
        let link = Link {
            key: None,
            level_shards: Vec::new(),
            is_outdated: false,
            heard_at_ms: replica.now().ms,
            answered_at_ms: 0,
        };
        self.links.insert(partner, link);
        self.heard.push(partner);
        let owed = self.readings.iter().filter(|(_, it)| {
            it.adding.owed_by(partner).is_some() && it.fetch.as_ref().is_none_or(|it| it.has_begun)
        });
        for (ticket, share) in Vec::from_iter(owed.map(|(ticket, it)| (*ticket, it.share))) {
            self.send_shares(share);
            self.ask(ticket, partner);
        }
    }

    /// The partner that has just linked would take a request for a page or a stamp as malformed.
    pub fn handle_no_lending(&mut self, partner: RelayId) {
        self.links
            .entry(partner)
            .and_modify(|it| it.is_outdated = true);
    }

    /// Its phones are told at the next [`Self::handle_time`].
    pub fn handle_unlinked(&mut self, partner: RelayId) {
        if self.links.remove(&partner).is_some() {
            let holders = self
                .subscriptions
                .values_mut()
                .flat_map(|it| &mut it.holders);
            holders
                .filter(|it| it.relay == partner)
                .for_each(|it| (it.is_sent, it.is_urged) = (false, false));
        }
    }

    pub fn handle_frame(&mut self, partner: RelayId, frame: ToFront, replica: &impl Replica) {
        let Some(link) = self.links.get_mut(&partner) else {
            return;
        };
        link.heard_at_ms = replica.now().ms;
        match frame {
            ToFront::Here { key, shards } => {
                let settings = &replica.directories().latest().settings;
                let level = shards.into_iter().filter_map(|(shard, next)| {
                    let bucket = (shard.0 < settings.shards)
                        .then(|| settings.buckets_of(shard).next())??;
                    (next >= replica.pages(bucket)?.end).then_some(shard)
                });
                link.level_shards = level.collect();
                link.key = Some(key).filter(|it| it.relay == partner);
                self.outputs
                    .push(Output::Partner(partner, ToPartner::Heard));
            }
            ToFront::Batch(Batch {
                page,
                facts,
                tickets,
                answers,
            }) => {
                link.answered_at_ms = link.heard_at_ms;
                let facts = facts
                    .filter(|_| partner == self.me)
                    .map(|(header, body_hash)| Arc::new((header, body_hash, link.heard_at_ms)));
                let each = answers.len().checked_div(tickets.len()).unwrap_or(0).max(1);
                for (ticket, answer) in tickets.into_iter().zip(answers.chunks(each)) {
                    if let Err(causes) =
                        self.add((partner, ticket), (page, facts.as_ref()), answer, replica)
                    {
                        self.stop(ticket, &causes, replica);
                    }
                }
            }
            ToFront::Borrow { .. } if partner != self.me => {}
            ToFront::Borrow {
                lender,
                bucket,
                page,
            } => {
                self.outputs.push(match self.links.get(&lender) {
                    Some(link) if !link.is_outdated && self.hears(lender, replica.now().ms) => {
                        Output::Partner(lender, ToPartner::Lend { bucket, page })
                    }
                    _ => self.loan(lender, (bucket, page), None),
                });
            }
            ToFront::Lent {
                bucket,
                page,
                bytes,
            } => self.outputs.push(self.loan(partner, (bucket, page), bytes)),
            ToFront::Stamped { stamp, .. } if stamp.relay != partner => {}
            ToFront::Stamped { root, stamp } => self.take_stamp(root, stamp, replica),
            ToFront::Stopped { ticket, trouble } => {
                self.stop_at((partner, ticket), trouble, replica)
            }
            ToFront::Dropped { share, trouble } => {
                self.lose_holder(partner, share, trouble, replica)
            }
        }
        self.begin_fetches(replica);
    }

    fn loan(&self, lender: RelayId, (bucket, page): (Bucket, u64), bytes: Option<Bytes>) -> Output {
        Output::Partner(
            self.me,
            ToPartner::Borrowed {
                lender,
                bucket,
                page,
                bytes,
            },
        )
    }

    /// Fails with the causes for which the reading ends, which are none if it is finished.
    fn add(
        &mut self,
        (partner, ticket): (RelayId, Ticket),
        (page, facts): (u64, Option<&Facts>),
        answer: &[u8],
        replica: &impl Replica,
    ) -> Result<(), Vec<(RelayId, Trouble)>> {
        let Some(reading) = self.readings.get_mut(&ticket) else {
            return Ok(());
        };
        let Some(owed) = reading.adding.owed_by(partner) else {
            return Ok(());
        };
        let is_asked = reading
            .fetch
            .as_ref()
            .is_none_or(|it| it.has_begun && page < it.end);
        if page != owed || page == u64::MAX || !is_asked || answer.len() != reading.answer_bytes {
            return Err(vec![(partner, Trouble::Invalid)]);
        }
        if reading.fetch.is_none() && page - reading.adding.next >= MOST_AHEAD {
            let held = replica
                .is_current(reading.bucket)
                .then(|| replica.pages(reading.bucket));
            return Err(match held.flatten() {
                Some(held) if page > held.end => vec![(partner, Trouble::Invalid)],
                _ => reading
                    .adding
                    .awaited()
                    .map(|it| (it, Trouble::Lacking))
                    .collect(),
            });
        }
        reading.adding.add(partner, answer, facts);
        if reading.fetch.is_none() {
            let replies = reading.adding.take(reading.sharing, true);
            if !replies.is_empty() {
                (reading.since_ms, reading.named) = (None, Vec::new());
                self.outputs.push(Output::Phone(reading.phone, replies));
            }
            reading.since_ms = reading.since_ms.or(reading.adding.answered_at_ms());
        }
        let whole_to = reading.adding.whole_to();
        match (&reading.fetch, reading.stops) {
            (Some(fetch), _) if whole_to == fetch.end => Err(Vec::new()),
            (_, Some((page, cause))) if whole_to >= page => Err(vec![cause]),
            _ => Ok(()),
        }
    }

    /// The pages before the one at which a replica stopped still go to the phone, when the others have answered.
    fn stop_at(
        &mut self,
        (partner, ticket): (RelayId, Ticket),
        trouble: Trouble,
        replica: &impl Replica,
    ) {
        // The front has its own copy of the page, and will say so itself if that is true.
        let is_hearsay = partner != self.me && matches!(trouble, Trouble::OtherLayout { .. });
        if !is_hearsay
            && let Some(reading) = self.readings.get_mut(&ticket)
            && let Some(page) = reading.adding.owed_by(partner)
        {
            if page <= reading.adding.whole_to() {
                self.stop(ticket, &[(partner, trouble)], replica);
            } else if reading.stops.is_none_or(|(earlier, _)| page < earlier) {
                reading.stops = Some((page, (partner, trouble)));
            }
        }
    }

    /// Offers a share again without closing it, which asks for the room that is kept for small networks.
    fn urge(&mut self, partner: RelayId, share: ShareId) {
        self.send_shares(share);
        let Subscription {
            following, fetches, ..
        } = &self.subscriptions[&share];
        let mut tickets = fetches.clone();
        tickets.retain(|it| {
            self.readings[it]
                .fetch
                .as_ref()
                .is_some_and(|it| it.has_begun)
        });
        if let Following::Yes(ticket) = following {
            tickets.push(*ticket);
        }
        tickets.into_iter().for_each(|it| self.ask(it, partner));
    }

    fn lose_holder(
        &mut self,
        partner: RelayId,
        share: ShareId,
        trouble: Trouble,
        replica: &impl Replica,
    ) {
        if partner == self.me {
            return self.unsubscribe(share, Some(trouble));
        }
        let is_small = (self.subscriptions.get(&share))
            .is_some_and(|it| self.is_small(self.phones[&it.phone].network));
        let Some(Subscription {
            phone,
            sharing,
            holders,
            following,
            fetches,
            ..
        }) = self.subscriptions.get_mut(&share)
        else {
            return;
        };
        let Some(holder) = holders
            .iter_mut()
            .find(|it| it.relay == partner && it.is_sent)
        else {
            return;
        };
        let is_full = matches!(trouble, Trouble::Full { .. });
        holder.is_sent = false;
        holder.is_urged = is_full && is_small && !holder.is_urged;
        if holder.is_urged {
            return self.urge(partner, share);
        }
        // It may be word of an earlier seed, and the partner may hold the one that replaced it.
        self.outputs
            .push(Output::Partner(partner, ToPartner::Close { share }));
        holder.refusal = Some(trouble).filter(|_| !is_full);
        let (asker, following, fetches) = ((*phone, *sharing), *following, fetches.clone());
        match following {
            Following::Yes(ticket) => self.stop(ticket, &[(partner, trouble)], replica),
            Following::No | Following::Stopped(_) => self.report(asker, (partner, trouble)),
        }
        for ticket in fetches {
            self.stop(ticket, &[(partner, trouble)], replica);
        }
    }
}
