//! One round at one relay: whom it waits for, when offers close, and how it ends.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lantern_committee::{self as committee, Message, OfferError, Seat};
use lantern_protocol::committee::Seats;
use lantern_protocol::{Columns, OrganizerId, PublicKey, RelayId, Round, Shard, SignedDirectory};
use lantern_round::{Invite, Offer, Refusal, Schedule, Task};

use crate::message::Body;
use crate::output::Output;
use crate::proposals::Proposals;
use crate::rota::Rota;

/// At the usual closing time, up to one offer in this many may be left behind. With more missing the
/// delay is probably not the agents' fault, and a late round is better than an empty one.
const STRAGGLER_DIVISOR: usize = 10;

pub(crate) enum Work {
    Seat(Box<Seat>),
    Rota(Box<Rota>),
}

pub(crate) struct Ending {
    /// Since the offer time.
    pub took_ms: u64,
    pub has_failed: bool,
    /// The committee, if it did not finish or crawled. A helper that slowed every round on purpose would
    /// otherwise have the other seats vote to skip rounds.
    pub suspects: Option<Seats>,
}

pub(crate) struct Sitting {
    me: RelayId,
    shard: Shard,
    round: Round,
    version: u32,
    schedule: Schedule,
    listed: BTreeMap<PublicKey, OrganizerId>,
    work: Work,
    is_closed: bool,
    awaited: BTreeSet<PublicKey>,
    offers: usize,
    /// Since when only stragglers have been missing.
    nearly_full_ms: Option<u64>,
    /// Since when half of the offers have been there.
    half_full_ms: Option<u64>,
    /// At the light pace an agent who is left out has her next turn in the next page, and one who is
    /// waited for delays every page.
    is_light: bool,
    is_crawling: bool,
    /// When another seat last sent anything.
    heard_ms: u64,
}

impl Sitting {
    pub fn new(
        directory: SignedDirectory,
        me: RelayId,
        (shard, round): (Shard, Round),
        work: Work,
    ) -> Self {
        Self {
            me,
            shard,
            round,
            version: directory.version,
            schedule: Schedule::of(&directory, shard, round),
            listed: directory
                .organizers
                .iter()
                .map(|it| (it.card.signing, it.id))
                .collect(),
            work,
            is_closed: false,
            awaited: BTreeSet::new(),
            offers: 0,
            nearly_full_ms: None,
            half_full_ms: None,
            is_light: directory.layout.is_some(),
            is_crawling: false,
            heard_ms: 0,
        }
    }

    /// Expects an offer from a linked agent, and gives its invite if this relay sends any.
    pub fn admit(&mut self, agent: &PublicKey, now_ms: u64) -> Option<Invite> {
        (now_ms < self.schedule.offer_ms && self.listed.contains_key(agent)).then_some(())?;
        let task = match &self.work {
            Work::Seat(seat) => Task::Committee(*seat.duty()),
            Work::Rota(rota) => Task::Rota {
                shard: self.shard,
                round: self.round,
                directory: self.version,
                lanes: rota.lanes(agent)?,
            },
        };
        self.awaited.insert(*agent);
        self.invite(task, now_ms)
    }

    pub fn stop_awaiting(&mut self, agent: &PublicKey) {
        self.awaited.remove(agent);
    }

    pub fn handle_offer(&mut self, agent: &PublicKey, offer: Offer) -> Result<(), Refusal> {
        let id = *self.listed.get(agent).ok_or(Refusal::NotInvited)?;
        self.awaited.remove(agent);
        match (&mut self.work, offer) {
            (Work::Seat(seat), Offer::Shares(seats, offer)) if seats == seat.duty().seats => {
                seat.handle_offer(id, offer).map_err(|error| match error {
                    OfferError::Late => Refusal::Late,
                    OfferError::Repeated => Refusal::Repeated,
                    OfferError::Malformed => Refusal::Malformed,
                })?;
            }
            (Work::Rota(rota), Offer::Columns(bytes)) => {
                rota.handle_offer(agent, Columns::first(bytes, rota.settings(), self.shard))?;
            }
            (Work::Rota(rota), Offer::Channels(columns)) => rota.handle_offer(agent, columns)?,
            _ => return Err(Refusal::NotInvited),
        }
        self.offers += 1;
        Ok(())
    }

    pub fn handle_peer(&mut self, from: RelayId, message: Message) {
        if let Work::Seat(seat) = &mut self.work {
            seat.handle_message(from, message);
        }
    }

    /// The committee's leader, if a message from `from` is the first to show that it is late and yet at work.
    pub fn find_crawling(&mut self, from: RelayId, now_ms: u64) -> Option<RelayId> {
        let Work::Seat(seat) = &self.work else {
            return None;
        };
        let seats = seat.duty().seats;
        seats.0.contains(&from).then_some(())?;
        self.heard_ms = now_ms;
        let is_found =
            now_ms > self.schedule.crawl_ms && !std::mem::replace(&mut self.is_crawling, true);
        is_found.then(|| seats.leader())
    }

    /// The round has another committee too.
    pub fn stop_for_rival(&mut self) {
        if let Work::Seat(seat) = &mut self.work {
            seat.stop_for_rival();
        }
    }

    /// Does what is due. `version` is of the directory that governs the round, as far as is known now.
    pub fn advance(
        &mut self,
        (version, now_ms): (u32, u64),
        (outputs, proposals): (&mut VecDeque<Output>, &mut Proposals),
    ) -> Option<Ending> {
        let (shard, round) = (self.shard, self.round);
        let missing = self.awaited.len();
        let is_nearly_full =
            self.offers > 0 && missing * STRAGGLER_DIVISOR <= missing + self.offers;
        self.nearly_full_ms = is_nearly_full.then(|| self.nearly_full_ms.unwrap_or(now_ms));
        self.half_full_ms =
            (self.offers >= missing.max(1)).then(|| self.half_full_ms.unwrap_or(now_ms));
        let closes = !self.is_closed && now_ms >= self.closing_ms();
        self.is_closed |= closes;
        let is_open = (self.schedule.earliest_ms()..self.expiry_ms()).contains(&now_ms);
        let ending = match &mut self.work {
            // The clock can also jump back.
            _ if !is_open => Err("it ran out of time".to_owned()),
            // The log would refuse it, and the next round can make it up if that is known now.
            Work::Rota(_) if version != self.version => Err("the directory changed".to_owned()),
            Work::Rota(rota) if closes => {
                let (pages, placing) = rota.pages(missing > 0);
                outputs.push_back(Output::Propose {
                    shard,
                    round,
                    directory: version,
                    pages,
                    attestation: None,
                    placing: Some(placing),
                });
                Ok(())
            }
            Work::Rota(_) => return None,
            Work::Seat(seat) => {
                if closes {
                    seat.close();
                }
                self.drain_seat(outputs, proposals)?
            }
        };
        if ending.is_err() {
            outputs.push_back(Output::lost((shard, round), Refusal::Aborted));
        }
        let has_failed = ending.is_err();
        let suspects = match &self.work {
            Work::Seat(seat) if has_failed || self.is_crawling => Some(seat.duty().seats),
            _ => None,
        };
        let named = |cause| match suspects.map(|seats| seats.0) {
            Some([a, b, c, d]) => format!("{cause}, among relays {a}, {b}, {c} and {d}"),
            None => cause,
        };
        let (took_ms, failure) = (self.overdue_ms(now_ms), ending.err().map(named));
        outputs.push_back(Output::Ended {
            shard,
            round,
            took_ms,
            failure,
        });
        Some(Ending {
            took_ms,
            has_failed,
            suspects,
        })
    }

    pub fn is_helping(&self) -> bool {
        matches!(&self.work, Work::Seat(seat) if seat.duty().seats.leader() != self.me)
    }

    /// Those of a committee.
    pub fn seats(&self) -> Option<Seats> {
        match &self.work {
            Work::Seat(seat) => Some(seat.duty().seats),
            Work::Rota(_) => None,
        }
    }

    pub fn is_crawling(&self) -> bool {
        self.is_crawling
    }

    /// Until when it counts as still at work. One that has lost a seat falls silent.
    pub fn busy_until_ms(&self) -> u64 {
        self.heard_ms + 4 * self.schedule.eighth_ms
    }

    pub fn overdue_ms(&self, now_ms: u64) -> u64 {
        now_ms
            .min(self.expiry_ms())
            .saturating_sub(self.schedule.offer_ms)
    }

    pub fn next_wake_ms(&self, now_ms: u64) -> Option<u64> {
        let deadlines = [self.closing_ms(), self.busy_until_ms(), self.expiry_ms()];
        let deadlines = deadlines.into_iter().skip(self.is_closed.into());
        deadlines.filter(|it| *it > now_ms).min()
    }

    /// Most of a crawling committee's work is spent, and a late page is better than none.
    fn expiry_ms(&self) -> u64 {
        match self.is_crawling {
            true => self.schedule.last_expiry_ms,
            false => self.schedule.expiry_ms,
        }
    }

    /// Stragglers get their time from the other offers' arrival too. By its clock alone, a helper that is
    /// ahead would leave them out, and a leader could seat it to have the deciding report.
    fn closing_ms(&self) -> u64 {
        let schedule = &self.schedule;
        let nearly_ms = self.nearly_full_ms.map(|ms| ms + schedule.eighth_ms);
        let half_ms =
            (self.half_full_ms.filter(|_| self.is_light)).map(|ms| ms + 2 * schedule.eighth_ms);
        match nearly_ms.into_iter().chain(half_ms).min() {
            _ if self.awaited.is_empty() => schedule.offer_ms,
            Some(ms) => ms.clamp(schedule.close_ms, schedule.last_close_ms),
            None => schedule.last_close_ms,
        }
    }

    /// A committee's leader invites no one. Agents go by two helpers' word, so that at least one honest
    /// relay has told all of them the same. A helper invites as soon as it is seated: if it waited for
    /// anything from another helper, that one could hold it back and pick the agents with its own invites.
    fn invite(&self, task: Task, now_ms: u64) -> Option<Invite> {
        let is_silent =
            matches!(&self.work, Work::Seat(seat) if !self.is_helping() || seat.has_ended());
        let wait_ms = self.schedule.offer_ms.saturating_sub(now_ms);
        let wait_ms = wait_ms.try_into().unwrap_or(u16::MAX);
        (!is_silent).then_some(Invite { task, wait_ms })
    }

    fn drain_seat(
        &mut self,
        outputs: &mut VecDeque<Output>,
        proposals: &mut Proposals,
    ) -> Option<Result<(), String>> {
        let (shard, round) = (self.shard, self.round);
        while let Work::Seat(seat) = &mut self.work {
            match seat.poll_output()? {
                committee::Output::Send(to, message) => {
                    let body = Body::Committee(message);
                    outputs.push_back(Output::tell(to, (shard, round), body));
                }
                committee::Output::Chosen(pages, attestation) => {
                    proposals.hold((shard, round), pages, attestation);
                    return Some(Ok(()));
                }
                committee::Output::Helped => return Some(Ok(())),
                committee::Output::Aborted(cause) => return Some(Err(cause.to_string())),
            }
        }
        None
    }
}
