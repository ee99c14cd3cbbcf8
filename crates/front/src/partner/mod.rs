//! Holds shares for fronts, its own relay's among them, and decides which page to answer next.
//!
//! Readings wait at the page that they need, and one job answers all that are there, whichever fronts they
//! came from. So a new page is one batch, and a scan takes along those that it passes.
//! An encrypted subscription is held as a share is, and has lanes of its own for its heavier arithmetic.

mod answering;
mod batches;
mod blocks;
mod borrowing;
mod client;
mod job;
mod keys;
mod lending;
mod questions;
mod room;
mod scans;
mod turns;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use lantern_protocol::{Bucket, Hash, Identity, RelayId, SignedDirectory};
use lantern_subscription::frames::{MAX_FETCH_PAGES, MAX_FETCHES, Trouble};
use lantern_subscription::partner_frames::{Batch, MAX_BATCH, NO_END, ShareId, ToFront, ToPartner};
use lantern_subscription::time::Stamp;
use lantern_subscription::{KeyId, Sealed, SealingKey, Terms};
use rand::CryptoRng;

use crate::limits::{self, FOLLOW_WITHIN, FULL, OPEN_US, RECENT_PAGES, STAMP_EVERY_MS};
use crate::replica::{Layouts, Now, Replica, holds};
use batches::Batches;
use borrowing::Borrowed;
use client::{Client, Held, Opened, Reading};
pub use job::{Done, Job, Lane, Prepared};
use job::{LinkId, Outcome, Reader, Spot, Sums, Unopened};
use keys::Keyring;
pub use questions::{Again, QuestionStore};
use questions::{Offer, Questions};
use scans::Scans;

const HERE_EVERY_MS: u64 = 500;
const SWEEP_EVERY_MS: u64 = 10_000;
/// How far a front may run ahead of twice the speed at which an honest one takes requests.
const AT_ONCE_US: u64 = 20_000_000;
/// Fetches that one front may have here, beyond a reading for each subscription that it may have.
const FETCHES: usize = 32_768;

pub struct Partner {
    me: RelayId,
    identity: Identity,
    most_subscriptions: usize,
    keys: Keyring,
    layouts: Layouts,
    links: BTreeMap<RelayId, LinkId>,
    links_begun: LinkId,
    clients: BTreeMap<LinkId, Client>,
    /// When each front's requests will have had their time. It outlasts a link.
    paid_at_us: BTreeMap<RelayId, u64>,
    /// Some of these readings may have ended.
    spots: BTreeMap<Spot, Vec<Reader>>,
    /// The spots of followings whose page is here.
    due: VecDeque<Spot>,
    questions: Questions,
    batches: Batches,
    scans: Scans,
    borrowed: Borrowed,
    /// Whether the last job of [`Lane::Recent`] was a loan.
    has_lent: bool,
    /// For each lane, what the front that it served last had used before that.
    turn: [u64; Lane::ALL.len()],
    scans_taken: u64,
    /// The buckets that have a job of [`Lane::Old`] running.
    scanning: BTreeSet<Bucket>,
    /// At the last input.
    now: Now,
    here_at_ms: u64,
    sweep_at_ms: u64,
    refusals: u64,
    /// When it last had no room for a share.
    refused_ms: Option<u64>,
    outputs: Vec<(RelayId, ToFront)>,
}

impl Partner {
    /// One front may have it hold `most_subscriptions` shares, and all together a majority's worth of that.
    pub fn new(me: RelayId, identity: Identity, most_subscriptions: usize) -> Self {
        Self {
            me,
            identity,
            most_subscriptions,
            keys: Keyring::default(),
            layouts: Layouts::default(),
            links: BTreeMap::new(),
            links_begun: 0,
            clients: BTreeMap::new(),
            paid_at_us: BTreeMap::new(),
            spots: BTreeMap::new(),
            due: VecDeque::new(),
            questions: Questions::default(),
            batches: Batches::default(),
            borrowed: Borrowed::default(),
            has_lent: false,
            turn: Default::default(),
            scans_taken: 0,
            scanning: BTreeSet::new(),
            scans: Scans::default(),
            now: Now { ms: 0, unix_ms: 0 },
            here_at_ms: 0,
            sweep_at_ms: 0,
            refusals: 0,
            refused_ms: None,
            outputs: Vec::new(),
        }
    }

    /// Those that it holds for other fronts.
    pub fn shares(&self) -> usize {
        let others = self.clients.values().filter(|it| it.front != self.me);
        others.map(|it| it.shares.len()).sum()
    }

    /// Since the start, for being at a limit.
    pub fn refusals(&self) -> u64 {
        self.refusals
    }

    /// Frames to send, in order.
    pub fn poll(&mut self) -> Vec<(RelayId, ToFront)> {
        std::mem::take(&mut self.outputs)
    }

    /// There is a new link to a relay that has proved to be `front`.
    pub fn handle_linked(&mut self, front: RelayId, replica: &impl Replica) {
        self.handle_unlinked(front);
        self.links_begun += 1;
        self.links.insert(front, self.links_begun);
        self.clients
            .insert(self.links_begun, Client::new(front, replica.now().ms));
        self.say_here(front, replica);
    }

    pub fn handle_unlinked(&mut self, front: RelayId) {
        (self.links.remove(&front)).and_then(|link| self.clients.remove(&link));
    }

    pub fn handle_frame(&mut self, front: RelayId, frame: ToPartner, replica: &impl Replica) {
        let Some(link) = self.links.get(&front).copied() else {
            return;
        };
        self.catch_up(replica);
        self.client(link).heard_ms = replica.now().ms;
        match frame {
            ToPartner::Heard => {}
            ToPartner::Urge { share } if front == self.me => {
                _ = self.client(link).refused.insert(share)
            }
            ToPartner::Borrowed {
                lender,
                bucket,
                page,
                bytes,
            } if front == self.me => self.take_loan(lender, (bucket, page), bytes, replica),
            ToPartner::Recall { question } if front == self.me => self.recall(link, question),
            ToPartner::Crowded(word) if word.relay == front => {
                self.outputs.push((self.me, ToFront::Crowded(word)))
            }
            ToPartner::Urge { .. }
            | ToPartner::Borrowed { .. }
            | ToPartner::Recall { .. }
            | ToPartner::Crowded(_) => {}
            ToPartner::Lend { bucket, page } => self.take_request(
                link,
                (bucket, page),
                replica.now().ms + lending::LOAN_WAIT_MS,
                replica,
            ),
            ToPartner::Stamp { root } => self.stamp(link, root, replica),
            ToPartner::Close { share } => self.client(link).close(share),
            ToPartner::Cancel { ticket } => self.client(link).cancel(ticket),
            ToPartner::Open {
                share,
                terms,
                sealed,
            } => {
                if let Err(trouble) = self.open((link, share), terms, sealed, replica) {
                    self.drop_share(link, share, trouble);
                }
            }
            ToPartner::OpenQuestion {
                share,
                terms,
                question,
                slots,
                seed,
                bytes,
            } => {
                let offer = Offer {
                    terms,
                    question,
                    slots: slots.into(),
                    seed,
                    bytes,
                };
                if let Err(trouble) = self.open_question((link, share), offer, replica) {
                    self.drop_share(link, share, trouble);
                }
            }
            ToPartner::Read {
                ticket,
                share,
                pages,
            } => {
                if let Err(trouble) = self.read((link, ticket), share, pages, replica) {
                    self.stop((link, ticket), trouble);
                }
            }
        }
    }

    /// The bucket has a new page.
    pub fn handle_page(&mut self, bucket: Bucket, replica: &impl Replica) {
        let end = replica.pages(bucket).map_or(0, |held| held.end);
        for lane in Lane::FOLLOWING {
            let borrowed = self.borrowed.from(bucket, end);
            let borrowed = borrowed.filter_map(|it| self.spots.get_key_value(&(lane, bucket, it)));
            let held = self.spots.range((lane, bucket, 0)..(lane, bucket, end));
            for (spot, _) in held.chain(borrowed) {
                if lane == Lane::EncryptedNew {
                    self.batches.make_due(*spot);
                } else if !self.due.contains(spot) {
                    self.due.push_back(*spot);
                }
            }
        }
    }

    /// Call it first, and then about ten times a second.
    pub fn handle_time(&mut self, replica: &impl Replica, rng: &mut impl CryptoRng) {
        let now = replica.now();
        let has_erased_key = self.keys.rotate((self.me, &self.identity), replica, rng);
        self.catch_up(replica);
        self.review_batches();
        self.review_borrowing(replica);
        self.review_early_loans(replica);
        // A replica that catches up gets pages without publishing each.
        for bucket in 0..replica.directories().latest().settings.buckets {
            let spots = |lane| (lane, Bucket(bucket), 0)..(lane, Bucket(bucket), NO_END);
            let is_followed = |lane| self.spots.range(spots(lane)).next().is_some();
            if Lane::FOLLOWING.into_iter().any(is_followed) {
                self.handle_page(Bucket(bucket), replica);
                self.borrow_new_pages(Bucket(bucket), replica);
            }
        }
        // After a jump of the clock, the key that fronts have on offer is gone too.
        if has_erased_key || now.ms >= self.here_at_ms {
            self.here_at_ms = now.ms + HERE_EVERY_MS;
            for front in Vec::from_iter(self.links.keys().copied()) {
                self.say_here(front, replica);
            }
        }
        if has_erased_key || now.ms >= self.sweep_at_ms {
            self.sweep_at_ms = now.ms + SWEEP_EVERY_MS;
            self.sweep();
        }
    }

    pub fn handle_done(&mut self, Done(outcome): Done, replica: &impl Replica) {
        self.catch_up(replica);
        if let Outcome::Summed {
            spot: (Lane::Old, bucket, _),
            ..
        }
        | Outcome::Missing((Lane::Old, bucket, _), _) = outcome
        {
            self.scanning.remove(&bucket);
        }
        match outcome {
            Outcome::Missing(spot, readers) => self.take_back(spot, readers, replica),
            Outcome::Answered(taken, answered) => self.take_answers(taken, answered, replica),
            Outcome::Finished(link, errands) => {
                (errands.into_iter()).for_each(|it| self.take_finished(link, it, replica))
            }
            Outcome::Checked(link, place, page) => self.take_checked(link, place, page, replica),
            Outcome::Read(link, place, bytes) => self.lend(link, place, bytes),
            Outcome::Opened(link, shares) => {
                for (
                    Unopened {
                        id, terms, sealed, ..
                    },
                    share,
                ) in shares
                {
                    let held = (self.clients.get(&link)).and_then(|it| it.shares.get(&id));
                    // A front may have given that name to another share meanwhile.
                    let is_it = |it: &&Held| {
                        (it.terms, it.key) == (terms, Some(sealed.key))
                            && it.opened.is_none()
                            && it.question.is_none()
                    };
                    match (held.filter(is_it), share) {
                        (None, _) => {}
                        (Some(_), None) => self.drop_share(link, id, Trouble::Unopened),
                        (Some(_), Some(it)) => {
                            self.begin((link, id), Opened::Share(it.into()), replica)
                        }
                    }
                }
            }
            Outcome::Summed {
                spot: (lane, bucket, page),
                sums,
                refused,
            } => {
                for (reader, trouble) in refused {
                    self.stop(reader, trouble);
                }
                let fetched = sums.iter().filter(|_| lane != Lane::New);
                for (link, ticket) in fetched.flat_map(|it| &it.readers) {
                    self.clients
                        .entry(*link)
                        .and_modify(|it| it.finish(*ticket));
                }
                sums.into_iter().for_each(|sums| self.send(page, sums));
                self.handle_page(bucket, replica);
            }
        }
    }

    fn catch_up(&mut self, replica: &impl Replica) {
        self.now = replica.now();
        self.borrowed.trim(replica);
    }

    fn client(&mut self, link: LinkId) -> &mut Client {
        self.clients.get_mut(&link).expect("each link has one")
    }

    fn open(
        &mut self,
        (link, id): (LinkId, ShareId),
        terms: Terms,
        sealed: Sealed,
        replica: &impl Replica,
    ) -> Result<(), Trouble> {
        if self.clients[&link].front != self.me && sealed.ciphertext.len() != Sealed::SEED_BYTES {
            return Err(Trouble::Invalid);
        }
        let (key, directory) = self.admit((link, id), terms, (Some(sealed.key), false), replica)?;
        let client = self.client(link);
        client.hold(
            id,
            Held {
                terms,
                key: Some(sealed.key),
                opened: None,
                question: None,
                tickets: Vec::new(),
                opening: None,
            },
        );
        client.unopened.push_back(Unopened {
            id,
            terms,
            sealed,
            key: key.expect("a key was named"),
            directory,
        });
        Ok(())
    }

    /// The checks on any new share or question. Returns the key that it names, and a version with its layout.
    fn admit(
        &mut self,
        (link, id): (LinkId, ShareId),
        terms: Terms,
        (key, is_question): (Option<KeyId>, bool),
        replica: &impl Replica,
    ) -> Result<(Option<Arc<SealingKey>>, SignedDirectory), Trouble> {
        let client @ &Client { front, .. } = &self.clients[&link];
        if terms.front.unwrap_or(self.me) != front || client.shares.contains_key(&id) {
            return Err(Trouble::Invalid);
        }
        if !holds(replica, self.me, terms.bucket) || !holds(replica, front, terms.bucket) {
            return Err(Trouble::NotReplica);
        }
        let key = key.map(|it| self.keys.find(it).cloned().ok_or(Trouble::Unopened));
        let (key, directory) = (key.transpose()?, self.layouts.find(terms.layout, replica));
        let directory = directory.ok_or(Trouble::Unopened)?.clone();
        if !self.has_room(client, (id, terms), is_question, replica) {
            self.refused_ms = Some(replica.now().ms);
            return Err(FULL);
        }
        self.charge(front, OPEN_US, replica.now().ms)?;
        Ok((key, directory))
    }

    /// Lets the readings go on that waited for it to be opened.
    fn begin(&mut self, (link, id): (LinkId, ShareId), opened: Opened, replica: &impl Replica) {
        if let Some(held) = self.client(link).shares.get_mut(&id) {
            held.opened = Some(opened);
            for ticket in held.tickets.clone() {
                self.place((link, ticket), replica);
            }
            self.client(link).begin_idling(id);
        }
    }

    fn read(
        &mut self,
        reader @ (link, ticket): Reader,
        share: ShareId,
        pages: Range<u64>,
        replica: &impl Replica,
    ) -> Result<(), Trouble> {
        let (client, now_ms) = (&self.clients[&link], replica.now().ms);
        // The front has been told, and asks again if it offers the share again.
        if client.refused.contains(&share) || client.unasked.contains(&share) {
            return Ok(());
        }
        let held = client.shares.get(&share).ok_or(Trouble::Unopened)?;
        let (bucket, follows) = (held.terms.bucket, pages.end == NO_END);
        if pages.is_empty()
            || !follows && pages.end - pages.start > MAX_FETCH_PAGES
            || held.tickets.len() > MAX_FETCHES
            || client.readings.contains_key(&ticket)
            || follows && (held.tickets.iter()).any(|it| client.readings[it].lane.follows())
        {
            return Err(Trouble::Invalid);
        }
        let may_borrow = client.front != self.me && !replica.is_current(bucket);
        let end = replica.pages(bucket).map_or(0, |held| held.end);
        let back = end.saturating_sub(pages.start);
        let (lane, time_us) = match follows {
            true if pages.start.abs_diff(end) > FOLLOW_WITHIN && (back > 0 || !may_borrow) => {
                return Err(Trouble::Lacking);
            }
            true => (Lane::New, back * limits::newest_page_us(replica)),
            false if client.readings.len() >= self.most_of_a_front().saturating_add(FETCHES) => {
                return Err(FULL);
            }
            false if back <= RECENT_PAGES => (Lane::Recent, 0),
            false => (Lane::Old, 0),
        };
        let lane = held.question.map_or(lane, |_| lane.encrypted());
        let place_ms = held.question.and_then(|it| it.place_ms);
        let departs_ms = scans::departure_ms((bucket, pages.start), place_ms, replica.now());
        self.charge(
            client.front,
            limits::least_request_us(replica) + time_us,
            now_ms,
        )?;
        self.unpark((link, share), replica)?;
        let client = self.client(link);
        client.end_idling(share);
        client.readings.insert(
            ticket,
            Reading {
                share,
                opened: None,
                lane,
                bucket,
                since_ms: 0,
                departs_ms,
                job: None,
                lacks: None,
                gives_up_ms: None,
                is_early: pages.end > end,
                pages,
            },
        );
        client.shares.entry(share).and_modify(|held| {
            held.tickets.push(ticket);
            if let (Lane::EncryptedOld, Some(question)) = (lane, &mut held.question) {
                question.place_ms = Some(departs_ms);
            }
        });
        self.place(reader, replica);
        Ok(())
    }

    fn stamp(&mut self, link: LinkId, root: Hash, replica: &impl Replica) {
        let (client, now) = (self.client(link), replica.now());
        if client.stamped_ms <= now.ms + AT_ONCE_US / 1000 {
            client.stamped_ms = client.stamped_ms.max(now.ms) + STAMP_EVERY_MS;
            let front = client.front;
            let stamp = Stamp::sign((self.me, &self.identity), &root, now.unix_ms);
            self.outputs.push((front, ToFront::Stamped { root, stamp }));
        }
    }

    fn charge(&mut self, front: RelayId, time_us: u64, now_ms: u64) -> Result<(), Trouble> {
        let (paid_at_us, now_us) = (self.paid_at_us.entry(front).or_default(), 1000 * now_ms);
        if *paid_at_us > now_us + AT_ONCE_US {
            return Err(FULL);
        }
        *paid_at_us = now_us.max(*paid_at_us) + time_us / 2;
        Ok(())
    }

    /// Puts a reading at its first page, once its share is open.
    fn place(&mut self, reader @ (link, ticket): Reader, replica: &impl Replica) -> Option<()> {
        let client = self.clients.get_mut(&link)?;
        let reading = client.readings.get_mut(&ticket)?;
        let opened = client.shares.get(&reading.share)?.opened.as_ref()?;
        if let Opened::Share(share) = opened {
            reading.opened = Some(share.clone());
        }
        let spot @ (lane, bucket, _) = reading.spot();
        if matches!(opened, Opened::Question(_)) && lane.fetches() {
            reading.since_ms = self.now.ms;
            let goes_on = reading.lacks.is_some();
            self.queue(reader, spot, goes_on);
            return Some(());
        }
        if lane.fetches() {
            client.fetches.entry(lane).or_default().push_back(ticket);
        }
        self.spots.entry(spot).or_default().push(reader);
        (lane.follows()).then(|| self.handle_page(bucket, replica))
    }

    fn send(
        &mut self,
        page: u64,
        Sums {
            facts,
            readers,
            mut answers,
        }: Sums,
    ) {
        let each = answers.len() / readers.len();
        let links = readers.chunk_by(|one, other| one.0 == other.0);
        for readers in links.flat_map(|it| it.chunks(MAX_BATCH)) {
            let answers = answers.split_to(readers.len() * each);
            if let Some(&Client { front, .. }) = self.clients.get(&readers[0].0) {
                let facts = Some(facts).filter(|_| front == self.me);
                let tickets = readers.iter().map(|(_, ticket)| *ticket).collect();
                self.outputs.push((
                    front,
                    ToFront::Batch(Batch {
                        page,
                        facts,
                        tickets,
                        answers,
                    }),
                ));
            }
        }
    }

    fn stop(&mut self, (link, ticket): Reader, trouble: Trouble) {
        if let Some(client) = self.clients.get_mut(&link) {
            client.cancel(ticket);
            self.refusals += u64::from(matches!(trouble, Trouble::Full { .. }));
            self.outputs
                .push((client.front, ToFront::Stopped { ticket, trouble }));
        }
    }

    fn drop_share(&mut self, link: LinkId, share: ShareId, trouble: Trouble) {
        let (most, client) = (self.most_of_a_front(), self.client(link));
        let was_refused = client.refused.contains(&share);
        client.close(share);
        if trouble == FULL && client.refused.len() < most {
            client.refused.insert(share);
        }
        if trouble == Trouble::Unasked && client.unasked.len() < most {
            client.unasked.insert(share);
        }
        self.refusals += u64::from(trouble == FULL && !was_refused);
        self.outputs.push((
            self.clients[&link].front,
            ToFront::Dropped { share, trouble },
        ));
    }

    fn say_here(&mut self, front: RelayId, replica: &impl Replica) {
        let directory = replica.directories().at_time(replica.now().unix_ms);
        let shards = (directory.shards_held_by(front)).filter_map(|shard| {
            let bucket = directory.settings.buckets_of(shard).next()?;
            let expected = u64::from(replica.is_current(bucket));
            Some((shard, replica.pages(bucket)?.end + expected))
        });
        if let Some(key) = self.keys.newest() {
            let shards = shards.take(u8::MAX.into()).collect();
            self.outputs.push((front, ToFront::Here { key, shards }));
        }
    }

    /// Erases expired shares, and forgets readings that have ended.
    fn sweep(&mut self) {
        let expired = self.clients.iter().flat_map(|(link, client)| {
            let is_erased = |key| self.keys.find(key).is_none();
            let expired = (client.shares.iter()).filter(move |it| it.1.key.is_some_and(is_erased));
            expired.map(|(share, _)| (*link, *share))
        });
        for (link, share) in BTreeSet::from_iter(expired) {
            self.drop_share(link, share, Trouble::Expired);
        }
        self.questions.sweep();
        self.spots.retain(|_, readers| {
            readers.retain(|(link, ticket)| {
                (self.clients.get(link)).is_some_and(|it| it.readings.contains_key(ticket))
            });
            readers.sort();
            readers.dedup();
            !readers.is_empty()
        });
        for Client {
            fetches, readings, ..
        } in self.clients.values_mut()
        {
            let mut seen = BTreeSet::new();
            for fetches in fetches.values_mut() {
                fetches.retain(|ticket| readings.contains_key(ticket) && seen.insert(*ticket));
            }
        }
    }
}
