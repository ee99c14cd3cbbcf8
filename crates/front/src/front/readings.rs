//! Beginning and ending followings and fetches.

use std::ops::Range;

use bytes::Bytes;
use lantern_protocol::RelayId;
use lantern_subscription::frames::{MAX_FETCH_PAGES, MAX_FETCHES, Reply, SharingNumber, Trouble};
use lantern_subscription::partner_frames::{NO_END, ShareId, Ticket, ToPartner};

use super::{Adding, Fetch, Following, Front, Output, PhoneId, Reading, Sent, Subscription};
use crate::Replica;
use crate::limits::{self, FULL, RECENT_PAGES};

/// The weight of fetched answers that may be in memory for slow phones or slow partners: 120 MB of light reads, or
/// 660 MB of encrypted ones. A city's morning has half as many waiting for their departures.
const UNTAKEN: usize = 1 << 19;
/// The last quarter of those is kept for networks with no more than one phone can ask for.
const FEW_UNTAKEN: usize = 2 * MAX_FETCHES * MAX_FETCH_PAGES as usize;

pub(super) type Asker = (PhoneId, SharingNumber);

impl Front {
    /// Gives each linked replica its share, unless it has that. `bytes` are of a question that has just come.
    pub(super) fn send_shares(
        &mut self,
        share: ShareId,
        bytes: Option<Bytes>,
        replica: &impl Replica,
    ) {
        let Some(Subscription {
            terms,
            kind,
            holders,
            ..
        }) = self.subscriptions.get_mut(&share)
        else {
            return;
        };
        let mut lacking = None;
        let unsent = holders
            .iter_mut()
            .filter(|it| it.sent == Sent::No && it.refusal.is_none());
        for holder in unsent.filter(|it| self.links.contains_key(&it.relay)) {
            let open = if holder.relay == self.me {
                kind.open(share, *terms, holder.sealed.take(), bytes.clone())
            } else if kind.asked().is_some() && self.questionless.contains(&holder.relay) {
                holder.refusal = Some(Trouble::Lacking);
                None
            } else if holder.lacks_question {
                (holder.sent, lacking) = (Sent::Forwarding, Some(holder.relay));
                None
            } else {
                kind.open(share, *terms, holder.sealed.clone(), None)
            };
            if let Some(open) = open {
                holder.sent = Sent::Yes;
                self.outputs.push(Output::Partner(holder.relay, open));
            }
        }
        if let Some(partner) = lacking {
            self.forward((share, partner), bytes, replica.now().ms);
        }
    }

    /// Those that its replicas are to answer.
    pub(super) fn begun_readings(&self, share: ShareId) -> Vec<Ticket> {
        let Subscription {
            following, fetches, ..
        } = &self.subscriptions[&share];
        let mut tickets = fetches.clone();
        tickets.retain(|it| (self.readings[it].fetch.as_ref()).is_some_and(|it| it.has_begun));
        if let Following::Yes(ticket) = following {
            tickets.push(*ticket);
        }
        tickets
    }

    pub(super) fn follow(&mut self, share: ShareId, from: u64, replica: &impl Replica) {
        let ticket = self.add_reading((share, from), None, replica.now().ms);
        self.subscription(share).following = Following::Yes(ticket);
        self.ask_all(ticket, replica);
    }

    /// Returns the first page that the phone lacks, if she was following.
    pub(super) fn pause(&mut self, share: ShareId) -> Option<u64> {
        match std::mem::replace(&mut self.subscription(share).following, Following::No) {
            Following::No => None,
            Following::Yes(ticket) => Some(self.remove_reading(ticket)?.adding.next),
            Following::Stopped(next) => Some(next),
        }
    }

    /// It waits for [`Self::begin_fetches`].
    pub(super) fn fetch(
        &mut self,
        asker @ (phone, sharing): Asker,
        asked: Range<u64>,
        replica: &impl Replica,
    ) {
        let (start, place) = (
            asked.start,
            (self.phones[&phone].bucket, self.phones[&phone].network),
        );
        let (share, next) = match self.check_fetch(asker, &asked, replica) {
            Ok(found) => found,
            Err(trouble) => {
                let reply = self.trouble(sharing, Some(start), (self.me, trouble));
                return self.end_fetch(asker, (start..start, 0), vec![reply]);
            }
        };
        let (end, is_scan) = (
            asked.end.min(next),
            next.saturating_sub(start) > RECENT_PAGES,
        );
        if end <= start {
            return self.end_fetch(
                asker,
                (start..start, 0),
                Vec::from_iter(self.tick(place.0, replica)),
            );
        }
        let fetch = Fetch {
            asked,
            end,
            is_scan,
            has_begun: false,
        };
        let ticket = self.add_reading((share, start), Some(fetch), replica.now().ms);
        self.subscription(share).fetches.push(ticket);
        self.phone(phone).fetches += 1;
        let kind = self.subscriptions[&share].kind;
        let backlog = match (is_scan, kind.asked()) {
            (false, _) => &mut self.recent,
            (true, None) => &mut self.scans,
            (true, Some(_)) => &mut self.runs,
        };
        backlog.add(ticket, place, (start..end, kind.units()));
    }

    /// Returns its subscription, and the bucket's next page.
    fn check_fetch(
        &self,
        (phone, sharing): Asker,
        asked: &Range<u64>,
        replica: &impl Replica,
    ) -> Result<(ShareId, u64), Trouble> {
        let (share, phone) = (self.share_of(phone, sharing)?, &self.phones[&phone]);
        match replica.pages(phone.bucket) {
            _ if asked.end.saturating_sub(asked.start) > MAX_FETCH_PAGES => Err(Trouble::Invalid),
            // She may have read a fetch's end before it is known here to have been written.
            _ if phone.fetches >= MAX_FETCHES || phone.untaken.len() > MAX_FETCHES => Err(FULL),
            None => Err(Trouble::Lacking),
            Some(held) if asked.start < held.start => Err(Trouble::Pruned { first: held.start }),
            Some(held) => Ok((share, held.end)),
        }
    }

    pub(super) fn begin_fetches(&mut self, replica: &impl Replica) {
        if [&self.recent, &self.scans, &self.runs]
            .iter()
            .all(|it| it.is_idle())
        {
            return;
        }
        let (now_ms, window) = (replica.now().ms, limits::fetch_window(replica));
        let is_ready = |ticket| {
            let holders = &self.subscriptions[&self.readings[&ticket].share].holders;
            holders
                .iter()
                .all(|it| !self.overloaded.contains(&it.relay))
        };
        let recent = self.recent.begin(now_ms, window, |_| true);
        let runs = self.runs.begin(now_ms, UNTAKEN as u64 / 2, |_| true);
        for ticket in [recent, self.scans.begin(now_ms, window, is_ready), runs].concat() {
            let Some(Reading {
                phone,
                form,
                adding,
                since_ms,
                fetch: Some(fetch),
                ..
            }) = self.readings.get_mut(&ticket)
            else {
                continue;
            };
            let network = self.phones[phone].network;
            if limits::fits(
                (self.untaken.total, UNTAKEN),
                (self.untaken.of(network), FEW_UNTAKEN),
            ) {
                (fetch.has_begun, *since_ms) = (true, Some(now_ms));
                self.untaken
                    .add(network, (fetch.end - adding.next) as usize * form.weight());
                self.ask_all(ticket, replica);
            } else {
                self.stop(ticket, &[(self.me, FULL)], replica);
            }
        }
    }

    /// Ends a reading, and tells the phone of these causes. A fetch gives her the pages that are whole.
    pub(super) fn stop(
        &mut self,
        ticket: Ticket,
        causes: &[(RelayId, Trouble)],
        replica: &impl Replica,
    ) {
        let Some(Reading {
            share,
            phone,
            sharing,
            bucket,
            form,
            mut adding,
            fetch,
            ..
        }) = self.remove_reading(ticket)
        else {
            return;
        };
        let Some(asked) = fetch.map(|it| it.asked) else {
            self.subscription(share).following = Following::Stopped(adding.next);
            for cause @ &(relay, trouble) in causes {
                match trouble.ends_sharing(relay == self.me) {
                    true => self.unsubscribe(share, Some(trouble)),
                    false => self.report((phone, sharing), *cause),
                }
            }
            return;
        };
        let mut replies = adding.take(sharing, false);
        replies.extend(
            causes
                .iter()
                .map(|it| self.trouble(sharing, Some(asked.start), *it)),
        );
        if causes.is_empty() && adding.next < asked.end {
            replies.extend(self.tick(bucket, replica));
        }
        self.end_fetch(
            (phone, sharing),
            (asked.start..adding.next, form.weight()),
            replies,
        );
    }

    pub(super) fn end_fetch(
        &mut self,
        (phone, sharing): Asker,
        (answered, weight): (Range<u64>, usize),
        mut replies: Vec<Reply>,
    ) {
        let answers = (answered.end - answered.start) as usize * weight;
        self.untaken.add(self.phones[&phone].network, answers);
        self.phone(phone).untaken.push_back(answers);
        replies.push(Reply::Fetched { sharing, answered });
        self.outputs.push(Output::Fetched(phone, replies));
    }

    /// Forgets a fetch without telling the phone. Returns what she asked for.
    pub(super) fn take_back_fetch(&mut self, ticket: Ticket) -> Option<Range<u64>> {
        Some(self.remove_reading(ticket)?.fetch?.asked)
    }

    /// Asks one replica that has its share for the pages that it owes.
    pub(super) fn ask(&mut self, ticket: Ticket, relay: RelayId) {
        let Reading {
            share,
            ref adding,
            ref fetch,
            ..
        } = self.readings[&ticket];
        let end = fetch.as_ref().map_or(NO_END, |it| it.end);
        let mut holders = self.subscriptions[&share].holders.iter();
        if let Some(start) = adding.owed_by(relay).filter(|start| *start < end)
            && holders.any(|it| it.relay == relay && it.sent == Sent::Yes)
        {
            self.outputs.push(Output::Partner(
                relay,
                ToPartner::Read {
                    ticket,
                    share,
                    pages: start..end,
                },
            ));
        }
    }

    /// The phone hears at once of trouble that is known already.
    fn ask_all(&mut self, ticket: Ticket, replica: &impl Replica) {
        let share = self.readings[&ticket].share;
        self.send_shares(share, None, replica);
        let holders = &self.subscriptions[&share].holders;
        let refusals = Vec::from_iter(
            holders
                .iter()
                .filter_map(|it| Some((it.relay, it.refusal?))),
        );
        if !refusals.is_empty() {
            return self.stop(ticket, &refusals, replica);
        }
        let relays = Vec::from_iter(holders.iter().map(|it| it.relay));
        self.watch_reading(ticket, replica);
        if self.readings.contains_key(&ticket) {
            relays.into_iter().for_each(|relay| self.ask(ticket, relay));
        }
    }

    fn add_reading(
        &mut self,
        (share, from): (ShareId, u64),
        fetch: Option<Fetch>,
        now_ms: u64,
    ) -> Ticket {
        let ticket = Ticket(self.fresh_number(|it, number| it.readings.is_free(Ticket(number))));
        let Subscription {
            phone,
            sharing,
            terms,
            kind,
            ref holders,
            ..
        } = self.subscriptions[&share];
        let adding = Adding::new(from, holders.iter().map(|it| it.relay));
        let reading = Reading {
            share,
            phone,
            sharing,
            bucket: terms.bucket,
            form: kind.form(),
            adding,
            since_ms: fetch.as_ref().map(|_| now_ms),
            began_ms: now_ms,
            is_served: false,
            is_watched: false,
            named: Vec::new(),
            stops: None,
            fetch: fetch.map(Box::new),
        };
        self.readings.insert(ticket, reading);
        self.note_reading(ticket);
        ticket
    }

    fn remove_reading(&mut self, ticket: Ticket) -> Option<Reading> {
        let reading = self.readings.remove(&ticket)?;
        let end = reading.fetch.as_ref().map_or(NO_END, |it| it.end);
        let has_begun = reading.fetch.as_ref().is_none_or(|it| it.has_begun);
        for holder in &self.subscriptions[&reading.share].holders {
            if has_begun
                && holder.sent == Sent::Yes
                && reading.adding.owed_by(holder.relay) != Some(end)
            {
                self.outputs
                    .push(Output::Partner(holder.relay, ToPartner::Cancel { ticket }));
            }
        }
        if reading.fetch.is_some() {
            self.recent.remove(ticket);
            self.scans.remove(ticket);
            self.runs.remove(ticket);
            self.subscription(reading.share)
                .fetches
                .retain(|it| *it != ticket);
            self.phone(reading.phone).fetches -= 1;
            if has_begun {
                self.untaken.subtract(
                    self.phones[&reading.phone].network,
                    (end - reading.adding.next) as usize * reading.form.weight(),
                );
            }
        }
        Some(reading)
    }
}
