//! What phones ask of the front.

use std::collections::VecDeque;

use bytes::Bytes;
use lantern_feed::Network;
use lantern_protocol::{Bucket, RelayId};
use lantern_subscription::encrypted::{QuestionId, SLOT_COUNTS};
use lantern_subscription::frames::{
    Held, MAX_NEWEST, MAX_SHARINGS, Reply, Request, SharingNumber, Trouble,
};
use lantern_subscription::partner_frames::{ShareId, ToPartner};
use lantern_subscription::{SLOTS, Sealed, Terms};

use super::{Cost, Following, Front, Holder, Kind, Output, Phone, PhoneId, Sent, Subscription};
use crate::limits::{self, FOLLOW_WITHIN, FULL, OPEN_US};
use crate::replica::{Replica, holds};

/// A question's hash and its number of slots, with its bytes if the phone has sent them.
type Question = ((QuestionId, u8), Option<Bytes>);

impl Front {
    /// A phone has connected.
    pub fn handle_phone(&mut self, bucket: Bucket, network: Network) -> PhoneId {
        self.phones_begun += 1;
        while !self.phones.is_free(PhoneId(self.phones_begun)) {
            self.phones_begun += 1;
        }
        let phone = Phone {
            bucket,
            network,
            sharings: Vec::new(),
            fetches: 0,
            untaken: VecDeque::new(),
            uploading: 0,
            has_queued: false,
            tick_at_ms: 0,
        };
        self.phones.insert(PhoneId(self.phones_begun), phone);
        PhoneId(self.phones_begun)
    }

    pub fn handle_hang_up(&mut self, id: PhoneId) {
        let sharings = self.phones.get(&id).map(|it| it.sharings.clone());
        for (_, share) in sharings.into_iter().flatten() {
            self.unsubscribe(share, None);
        }
        self.end_upload(id);
        self.awaiting_keys.remove(&id);
        self.entrance.hang_up(id);
        if let Some(phone) = self.phones.remove(&id) {
            self.untaken
                .subtract(phone.network, phone.untaken.iter().sum());
        }
    }

    /// The phone's socket has taken its oldest [`Output::Fetched`].
    pub fn handle_taken(&mut self, id: PhoneId) {
        if let Some(phone) = self.phones.get_mut(&id) {
            self.untaken
                .subtract(phone.network, phone.untaken.pop_front().unwrap_or(0));
        }
    }

    /// Pass requests on no faster than each of these times adds up, from one network after another.
    pub fn cost(&self, phone: PhoneId, request: &Request, replica: &impl Replica) -> Cost {
        let Some(Phone { bucket, .. }) = self.phones.get(&phone) else {
            return Cost::default();
        };
        let (least_us, page_us) = (
            limits::least_request_us(replica),
            limits::newest_page_us(replica),
        );
        let back = |from| {
            replica
                .pages(*bucket)
                .map_or(0, |held| held.end.saturating_sub(from))
        };
        let (shares, more_us) = match request {
            Request::Subscribe { partners, .. } => (1 + partners.len() as u64, 0),
            // Even one that is named by its hash may have to be read and decoded.
            Request::Ask { slots, .. } => {
                let slots = usize::from(*slots).clamp(SLOTS, SLOT_COUNTS[SLOT_COUNTS.len() - 1]);
                ((slots / SLOTS) as u64, 0)
            }
            Request::Follow {
                sharing,
                from,
                newest,
            } => {
                let subscription = self
                    .share_of(phone, *sharing)
                    .map(|it| &self.subscriptions[&it]);
                let page_us = subscription.map_or(page_us, |it| {
                    (page_us * it.kind.units() as u64)
                        .max(2 * limits::uplink_us(it.wire_bytes, replica))
                });
                (0, page_us * pushed_pages(back(*from), *newest))
            }
            Request::Replace { sharing, .. } if let Ok(share) = self.share_of(phone, *sharing) => {
                let Subscription {
                    following, fetches, ..
                } = &self.subscriptions[&share];
                let pages = match following {
                    Following::No => 0,
                    Following::Yes(ticket) => back(self.readings[ticket].adding.next),
                    Following::Stopped(next) => back(*next),
                };
                (
                    1,
                    page_us * pages.min(FOLLOW_WITHIN) + least_us * fetches.len() as u64,
                )
            }
            _ => (0, 0),
        };
        Cost {
            opening_us: shares * OPEN_US,
            uplink_us: least_us + more_us,
        }
    }

    pub fn handle_request(&mut self, phone: PhoneId, request: Request, replica: &impl Replica) {
        if !self.phones.contains_key(&phone) {
            return;
        }
        self.end_upload(phone);
        self.follow_directory(replica);
        let (sharing, outcome) = match request {
            Request::Keys => {
                return self.ask_for_keys(phone, replica);
            }
            Request::Time { nonce } => return self.ask_the_time(phone, nonce, replica),
            Request::Fetch { sharing, pages } => {
                self.fetch((phone, sharing), pages, replica);
                return self.begin_fetches(replica);
            }
            Request::End { sharing } => {
                return self
                    .share_of(phone, sharing)
                    .map_or((), |share| self.unsubscribe(share, None));
            }
            Request::Subscribe {
                sharing,
                terms,
                own,
                partners,
            } => {
                let holders = [(self.me, own)]
                    .into_iter()
                    .chain(partners)
                    .map(|(relay, sealed)| Holder::new(relay, Some(sealed)));
                (
                    sharing,
                    self.subscribe((phone, sharing), (terms, None), holders.collect(), replica),
                )
            }
            Request::Ask {
                sharing,
                terms,
                question,
                slots,
                partner: (partner, seed),
                bytes,
            } => {
                let holders = vec![Holder::new(self.me, None), Holder::new(partner, Some(seed))];
                let question = Some(((question, slots), bytes));
                (
                    sharing,
                    self.subscribe((phone, sharing), (terms, question), holders, replica),
                )
            }
            Request::Replace {
                sharing,
                old,
                new,
                sealed,
            } => {
                let share = self.share_of(phone, sharing);
                (
                    sharing,
                    share.and_then(|share| self.replace(share, old, (new, sealed), replica)),
                )
            }
            Request::Follow {
                sharing,
                from,
                newest,
            } => {
                let share = self.share_of(phone, sharing);
                (
                    sharing,
                    share.and_then(|share| self.start_following(share, from, newest, replica)),
                )
            }
            Request::Pause { sharing } => (
                sharing,
                self.share_of(phone, sharing)
                    .map(|share| _ = self.pause(share)),
            ),
        };
        if let Err(trouble) = outcome {
            self.refuse((phone, sharing), trouble);
        }
    }

    pub(super) fn refuse(&mut self, (phone, sharing): (PhoneId, SharingNumber), trouble: Trouble) {
        match self.share_of(phone, sharing) {
            Ok(share) if trouble.ends_sharing(true) => self.unsubscribe(share, Some(trouble)),
            _ => self.report((phone, sharing), (self.me, trouble)),
        }
    }

    pub(super) fn share_of(
        &self,
        phone: PhoneId,
        sharing: SharingNumber,
    ) -> Result<ShareId, Trouble> {
        let mut sharings = self.phones[&phone].sharings.iter();
        (sharings.find_map(|(it, share)| (*it == sharing).then_some(*share)))
            .ok_or(Trouble::Invalid)
    }

    /// Waits until `until_ms` for enough partners.
    pub(super) fn offer_keys(&mut self, phone: PhoneId, until_ms: u64, replica: &impl Replica) {
        let (bucket, now) = (self.phones[&phone].bucket, replica.now());
        let (settings, held) = (
            &replica.directories().at_time(now.unix_ms).settings,
            held(replica, bucket),
        );
        let mut heard = Vec::from_iter(self.links.iter().filter_map(|(relay, link)| {
            let is_behind = self.overload.is_swamped(*relay)
                || self.entrance.slow_partners.contains(relay)
                || (settings.shard_of(bucket)).is_none_or(|it| !link.level_shards.contains(&it));
            let is_offered = self.hears(*relay, now.ms) && holds(replica, *relay, bucket);
            Some((
                *relay != self.me,
                is_behind,
                link.key.filter(|_| is_offered)?,
            ))
        }));
        // After a restart she needs the one partner that has her question.
        let enough = match self.has_just_started(now.ms) {
            true => settings.replicas.into(),
            false => settings.majority(),
        };
        if heard.len() < enough && now.ms < until_ms {
            self.awaiting_keys.insert(phone, until_ms);
            return;
        }
        heard.sort_by_key(|(is_other, is_behind, _)| (*is_other, *is_behind));
        let level = heard
            .iter()
            .filter(|(is_other, is_behind, _)| !(*is_other && *is_behind));
        heard.truncate(
            level
                .count()
                .max(limits::most_shares(replica))
                .min(u8::MAX.into()),
        );
        let keys = heard.into_iter().map(|(.., key)| key).collect();
        self.reply(phone, Reply::Keys { held, keys });
    }

    fn subscribe(
        &mut self,
        (phone, sharing): (PhoneId, SharingNumber),
        (terms, question): (Terms, Option<Question>),
        holders: Vec<Holder>,
        replica: &impl Replica,
    ) -> Result<(), Trouble> {
        let Phone {
            bucket,
            network,
            ref sharings,
            ..
        } = self.phones[&phone];
        let is_twice = |(index, it): (usize, &Holder)| {
            holders[..index].iter().any(|other| other.relay == it.relay)
        };
        if (terms.front, terms.bucket) != ((holders.len() > 1).then_some(self.me), bucket)
            || self.share_of(phone, sharing).is_ok()
            || holders.len() > limits::most_shares(replica)
            || holders.iter().enumerate().any(is_twice)
            || holders[1..]
                .iter()
                .flat_map(|it| &it.sealed)
                .any(|it| !is_seed(it))
        {
            return Err(Trouble::Invalid);
        }
        if !holds(replica, self.me, bucket) {
            return Err(Trouble::NotReplica);
        }
        let directory = self.layouts.find(terms.layout, replica);
        let directory = directory.ok_or(Trouble::Unopened)?;
        let (question, bytes) = question.unzip();
        let (kind, bytes) = (Kind::of(question, &directory.settings)?, bytes.flatten());
        if (bytes.as_ref().zip(kind.asked())).is_some_and(|(bytes, it)| bytes.len() != it.bytes) {
            return Err(Trouble::Invalid);
        }
        if sharings.len() >= MAX_SHARINGS {
            return Err(FULL);
        }
        // One who is served may change her partner, question or layout.
        if self.overload.is_full && sharings.is_empty() {
            return Err(self.room.refuse(replica.now().ms));
        }
        let wire_bytes = kind.wire_bytes(directory, limits::most_shares(replica));
        (self.room).take((network, terms.layout), (kind.units(), wire_bytes), replica)?;
        let share =
            ShareId(self.fresh_number(|it, number| it.subscriptions.is_free(ShareId(number))));
        let (following, fetches) = (Following::No, Vec::new());
        self.subscriptions.insert(
            share,
            Subscription {
                phone,
                sharing,
                terms,
                kind,
                wire_bytes,
                holders,
                following,
                fetches,
            },
        );
        if self.room.is_small(network) {
            self.outputs
                .push(Output::Partner(self.me, ToPartner::Urge { share }));
        }
        self.phone(phone).sharings.push((sharing, share));
        self.note_subscription(phone, share, replica.now().ms);
        self.send_shares(share, bytes, replica);
        Ok(())
    }

    fn replace(
        &mut self,
        share: ShareId,
        old: RelayId,
        new: (RelayId, Sealed),
        replica: &impl Replica,
    ) -> Result<(), Trouble> {
        let Subscription {
            phone,
            sharing,
            kind,
            ref holders,
            ref fetches,
            ..
        } = self.subscriptions[&share];
        let place = |relay| holders.iter().position(|it| it.relay == relay);
        let index = place(old)
            .filter(|index| *index > 0)
            .ok_or(Trouble::Invalid)?;
        if kind.asked().is_some() || place(new.0).is_some_and(|it| it != index) || !is_seed(&new.1)
        {
            return Err(Trouble::Invalid);
        }
        // What the old partner has added cannot be taken out again.
        let fetches = Vec::from_iter(
            fetches
                .clone()
                .into_iter()
                .filter_map(|it| self.take_back_fetch(it)),
        );
        let from = self.pause(share);
        let old = std::mem::replace(
            &mut self.subscription(share).holders[index],
            Holder::new(new.0, Some(new.1)),
        );
        if old.sent == Sent::Yes {
            self.outputs
                .push(Output::Partner(old.relay, ToPartner::Close { share }));
        }
        self.send_shares(share, None, replica);
        from.into_iter()
            .for_each(|from| self.follow(share, from, replica));
        for pages in fetches {
            self.fetch((phone, sharing), pages, replica);
        }
        self.begin_fetches(replica);
        Ok(())
    }

    fn start_following(
        &mut self,
        share: ShareId,
        from: u64,
        newest: u8,
        replica: &impl Replica,
    ) -> Result<(), Trouble> {
        self.pause(share);
        let Subscription {
            phone,
            sharing,
            terms,
            ..
        } = self.subscriptions[&share];
        replica.pages(terms.bucket).ok_or(Trouble::Lacking)?;
        let held = held(replica, terms.bucket);
        let oldest = held.pages.end - pushed_pages(held.pages.end.saturating_sub(from), newest);
        let from = from.max(oldest).max(held.pages.start);
        self.reply(
            phone,
            Reply::Following {
                sharing,
                from,
                held,
            },
        );
        self.follow(share, from, replica);
        Ok(())
    }

    /// Forgets a subscription. The phone is told if there is a `trouble`.
    pub(super) fn unsubscribe(&mut self, share: ShareId, trouble: Option<Trouble>) {
        let Some(&Subscription {
            phone,
            sharing,
            terms,
            kind,
            wire_bytes,
            ..
        }) = self.subscriptions.get(&share)
        else {
            return;
        };
        trouble
            .into_iter()
            .for_each(|it| self.report((phone, sharing), (self.me, it)));
        for holder in std::mem::take(&mut self.subscription(share).holders) {
            if holder.sent == Sent::Yes {
                self.outputs
                    .push(Output::Partner(holder.relay, ToPartner::Close { share }));
            }
        }
        self.pause(share);
        for ticket in self.subscription(share).fetches.clone() {
            if let Some(pages) = self.take_back_fetch(ticket) {
                self.end_fetch((phone, sharing), (pages.start..pages.start, 0), Vec::new());
            }
        }
        if trouble == Some(Trouble::Unasked) {
            self.await_question(phone, share);
        }
        self.subscriptions.remove(&share);
        self.phone(phone).sharings.retain(|(_, it)| *it != share);
        let network = self.phones[&phone].network;
        (self.room).give_back((network, terms.layout), (kind.units(), wire_bytes));
    }
}

/// How many published pages a following starts with. They go among everyone's new pages, so a phone that
/// must fetch a backlog anyway gets only one. A returning crowd would otherwise make new pages late.
fn pushed_pages(lacking: u64, newest: u8) -> u64 {
    let most = u64::from(newest.min(MAX_NEWEST));
    if lacking <= most {
        lacking
    } else {
        most.min(1)
    }
}

fn held(replica: &impl Replica, bucket: Bucket) -> Held {
    Held {
        is_current: replica.is_current(bucket),
        pages: replica.pages(bucket).unwrap_or_default(),
        directory: replica.directories().latest().version,
    }
}

fn is_seed(sealed: &Sealed) -> bool {
    sealed.ciphertext.len() == Sealed::SEED_BYTES
}
