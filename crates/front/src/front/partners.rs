//! What the front hears from its partners, any of which may lie.

use std::hint::black_box;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use lantern_protocol::{Bucket, RelayId};
use lantern_subscription::frames::{MAX_RUN_PAGES, Trouble};
use lantern_subscription::partner_frames::{Batch, Halves, ShareId, Ticket, ToFront, ToPartner};

use super::adding::{About, Facts, Miscut, Part};
use super::{Following, Front, Link, Output, Sent, Subscription};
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
            forwarding: Default::default(),
        };
        self.links.insert(partner, link);
        self.heard.push(partner);
        let owed = self.readings.iter().filter(|(_, it)| {
            it.adding.owed_by(partner).is_some() && it.fetch.as_ref().is_none_or(|it| it.has_begun)
        });
        for (ticket, share) in Vec::from_iter(owed.map(|(ticket, it)| (*ticket, it.share))) {
            self.send_shares(share, None, replica);
            self.ask(ticket, partner);
        }
    }

    /// The partner that has just linked would take a request for a page or a stamp as malformed.
    pub fn handle_no_lending(&mut self, partner: RelayId) {
        self.links
            .entry(partner)
            .and_modify(|it| it.is_outdated = true);
    }

    /// Whether the partner that is about to link knows the frames of encrypted reads. It does unless this says otherwise.
    pub fn handle_vouching(&mut self, partner: RelayId, vouches: bool) {
        match vouches {
            true => self.questionless.remove(&partner),
            false => self.questionless.insert(partner),
        };
    }

    /// Its phones are told at the next [`Self::handle_time`].
    pub fn handle_unlinked(&mut self, partner: RelayId) {
        if self.links.remove(&partner).is_some() {
            let holders = self
                .subscriptions
                .values_mut()
                .flat_map(|it| &mut it.holders);
            holders.filter(|it| it.relay == partner).for_each(|it| {
                (it.sent, it.lacks_question, it.is_urged) = (Sent::No, false, false)
            });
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
                let (at_ms, facts) = (link.heard_at_ms, facts.filter(|_| partner == self.me));
                let about = facts.map(|(header, body_hash)| About::Page(header, body_hash));
                let facts = about.map(|about| Arc::new(Facts { at_ms, about }));
                let parts = shared_out(&tickets, &answers)
                    .map(|(ticket, it)| (ticket, Part::Masked(it, facts.as_ref())));
                self.add_all(partner, page..page.saturating_add(1), parts, replica);
            }
            ToFront::Halves(_)
            | ToFront::Recalled { .. }
            | ToFront::Borrow { .. }
            | ToFront::Crowded(_)
                if partner != self.me => {}
            ToFront::Crowded(word) => self.entrance.hear(word, replica.now().ms),
            ToFront::Halves(Halves {
                span,
                tickets,
                shared,
                own,
            }) => {
                link.answered_at_ms = link.heard_at_ms;
                // A copy, since a slice would keep every phone's halves for the slowest partner's sake.
                let (pages, about) = (span.numbers(), About::Run(span, shared.to_vec().into()));
                let facts = Arc::new(Facts {
                    at_ms: link.heard_at_ms,
                    about,
                });
                let parts = shared_out(&tickets, &own)
                    .map(|(ticket, it)| (ticket, Part::Halves(it, &facts)));
                self.add_all(partner, pages, parts, replica);
            }
            ToFront::Vouchers { pages, vouchers } => {
                link.answered_at_ms = link.heard_at_ms;
                let parts = (vouchers.iter()).map(|&(ticket, it)| (ticket, Part::Voucher(it)));
                self.add_all(partner, pages, parts, replica);
            }
            ToFront::Recalled { question, bytes } => {
                self.take_recalled(question, bytes, replica.now().ms)
            }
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

    fn add_all<'a>(
        &mut self,
        partner: RelayId,
        pages: Range<u64>,
        parts: impl Iterator<Item = (Ticket, Part<'a>)> + Clone,
        replica: &impl Replica,
    ) {
        // No reading is in the processor's caches. In a short loop, it waits for many at once.
        let readings = parts
            .clone()
            .filter_map(|(ticket, _)| self.readings.get(&ticket));
        black_box(
            readings
                .clone()
                .fold(0, |all, it| all ^ it.began_ms ^ it.adding.whole_to()),
        );
        black_box(readings.fold(0, |all, it| all ^ it.adding.touch()));
        for (ticket, part) in parts {
            if let Err(causes) = self.add((partner, ticket), pages.clone(), part, replica) {
                self.stop(ticket, &causes, replica);
            }
        }
    }

    /// Fails with the causes for which the reading ends, which are none if it is finished.
    fn add(
        &mut self,
        (partner, ticket): (RelayId, Ticket),
        pages: Range<u64>,
        part: Part,
        replica: &impl Replica,
    ) -> Result<(), Vec<(RelayId, Trouble)>> {
        let Some(reading) = self.readings.get_mut(&ticket) else {
            return Ok(());
        };
        let Some(owed) = reading.adding.owed_by(partner) else {
            return Ok(());
        };
        let (page, count) = (pages.start, pages.end - pages.start);
        let is_asked = match &reading.fetch {
            Some(it) => {
                it.has_begun && pages.end <= it.end && (1..=MAX_RUN_PAGES as u64).contains(&count)
            }
            None => count == 1,
        };
        let is_of_its_kind = match (reading.form.answer_bytes, part) {
            (Some(bytes), Part::Masked(it, facts)) => {
                it.len() == bytes.get() as usize && facts.is_some() == (partner == self.me)
            }
            (None, Part::Halves(..)) => true,
            (None, Part::Voucher(_)) => partner != self.me,
            _ => false,
        };
        if page != owed || !is_asked || !is_of_its_kind {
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
        if let Err(Miscut) = reading.adding.add(partner, pages, part) {
            return Err(reading
                .adding
                .partners()
                .map(|it| (it, Trouble::Invalid))
                .collect());
        }
        if reading.fetch.is_none() {
            let replies = reading.adding.take(reading.sharing, true);
            if !replies.is_empty() {
                (reading.since_ms, reading.is_served) = (None, true);
                reading.named.clear();
                self.outputs.push(Output::Phone(reading.phone, replies));
            }
            reading.since_ms = reading.since_ms.or(reading.adding.answered_at_ms());
        }
        if partner == self.me && !reading.is_watched {
            // The page may be a borrowed one, which does not move the relay's end.
            (self.buckets.entry(reading.bucket).or_default()).sweep_soon(replica.now().ms);
        }
        let whole_to = reading.adding.whole_to();
        match (&reading.fetch, reading.stops.as_deref()) {
            (Some(fetch), _) if whole_to == fetch.end => Err(Vec::new()),
            (_, Some(&(page, cause))) if whole_to >= page => Err(vec![cause]),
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
            } else if reading
                .stops
                .as_ref()
                .is_none_or(|earlier| page < earlier.0)
            {
                reading.stops = Some(Box::new((page, (partner, trouble))));
            }
        }
    }

    /// Offers a share again, and asks for all that the partner owes.
    fn offer_again(&mut self, (share, partner): (ShareId, RelayId), replica: &impl Replica) {
        self.send_shares(share, None, replica);
        for ticket in self.begun_readings(share) {
            self.ask(ticket, partner);
        }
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
        let Some(&Subscription { phone, kind, .. }) = self.subscriptions.get(&share) else {
            return;
        };
        let is_small = self.room.is_small(self.phones[&phone].network);
        let Some(holder) = self
            .holder(share, partner)
            .filter(|it| it.sent == Sent::Yes)
        else {
            return;
        };
        holder.sent = Sent::No;
        // Opening it again without closing it asks for the room that is kept for small networks.
        holder.is_urged = matches!(trouble, Trouble::Full { .. }) && is_small && !holder.is_urged;
        if holder.is_urged {
            return self.offer_again((share, partner), replica);
        }
        let wants_bytes =
            trouble == Trouble::Unasked && kind.asked().is_some() && !holder.lacks_question;
        holder.lacks_question = wants_bytes;
        // It may be word of an earlier seed, and the partner may hold the one that replaced it.
        self.outputs
            .push(Output::Partner(partner, ToPartner::Close { share }));
        match wants_bytes {
            true => self.offer_again((share, partner), replica),
            false => self.give_up_holder((share, partner), trouble, replica),
        }
    }

    /// Stops the readings of a share that the partner does not hold.
    pub(super) fn give_up_holder(
        &mut self,
        (share, partner): (ShareId, RelayId),
        trouble: Trouble,
        replica: &impl Replica,
    ) {
        if let Some(holder) = self.holder(share, partner) {
            holder.refusal = Some(trouble).filter(|it| !matches!(it, Trouble::Full { .. }));
        }
        let Subscription {
            phone,
            sharing,
            following,
            ref fetches,
            ..
        } = self.subscriptions[&share];
        let fetches = fetches.clone();
        match following {
            Following::Yes(ticket) => self.stop(ticket, &[(partner, trouble)], replica),
            Following::No | Following::Stopped(_) => {
                self.report((phone, sharing), (partner, trouble))
            }
        }
        for ticket in fetches {
            self.stop(ticket, &[(partner, trouble)], replica);
        }
    }
}

/// Each ticket with its equal part of the bytes.
fn shared_out<'a>(
    tickets: &'a [Ticket],
    bytes: &'a [u8],
) -> impl Iterator<Item = (Ticket, &'a [u8])> + Clone {
    let each = bytes.len().checked_div(tickets.len()).unwrap_or(0).max(1);
    tickets.iter().copied().zip(bytes.chunks(each))
}
