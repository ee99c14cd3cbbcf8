//! The worker against a cluster played by the test, with real phone code reading what it publishes.

mod audience;
mod calls;
mod channels;
mod clocks;
mod corrections;
mod damage;
mod edits;
mod eras;
mod expiries;
mod express;
mod faults;
mod following;
mod handover;
mod keys;
mod late_versions;
mod layouts;
mod life;
mod merged;
mod mixes;
mod names;
mod outbox;
mod passing;
mod phones;
mod places;
mod posted;
mod renamings;
mod restore;
mod revisions;
mod room;
mod roster;
mod slices;
mod standings;
mod steps;
mod turns;
mod unreached;
mod unseen;
mod upkeep;
mod waits;
mod whole;

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use lantern_local_federation::founding::{self, Local};
use lantern_notification::{
    Columns, Contact, Content, Invitation, LOOKBACK_PAGES, Layout, MemberKey, Pair, find_codes,
};
use lantern_protocol::{Bucket, ChannelKey, PageNumber, Round, Shard, SignedDirectory};
use lantern_protocol::{Directories, Identity, Settings};
use lantern_sending::Handoff;
use lantern_sending::{Arrangement, Outcome, Portion, Published, RealColumn};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tempfile::TempDir;
use tokio::sync::mpsc;

use super::*;
use crate::books::clock::{self, Clock};
use crate::books::listing::Listing;
use crate::duties::backups;
use crate::outbox::submission::Submission;
use crate::store::{Store, Table, unless_damaged};
use crate::{
    Accepted, Agent, Audience, Draft, Enrolment, Error, Event, Lock, PeopleQuery, Preview,
    ReplyOutcome, Traffic, now_ms,
};
use crate::{Options, device};

const LANES: u16 = 3;
const BUCKETS: usize = 4;
const LOCK: [u8; 32] = [9; 32];

struct Phone {
    key: MemberKey,
    contact: Contact,
    /// Her channel of each page.
    read: Vec<Columns>,
    /// Repeats included.
    inbox: Vec<Content>,
    notices: Vec<Content>,
}

struct Bench {
    dir: TempDir,
    local: Local,
    worker: Option<Worker>,
    options: Options,
    events: mpsc::UnboundedReceiver<Event>,
    round: Round,
    /// Whether the worker is ever let do bulk signing.
    gets_signers: bool,
    enrolled_ms: u64,
    /// How many each bucket has.
    pages: usize,
    /// The version that the last shard still runs under, if that is not the local federation's.
    lagging: Option<SignedDirectory>,
    phones: BTreeMap<String, Phone>,
    offered: HashSet<bytes::Bytes>,
    rng: StdRng,
}

/// A turn for all her lanes at the whole pace.
fn whole_turn() -> Portion {
    Portion::all(Arrangement::Whole, LANES)
}

fn to(id: &str, text: &str) -> Draft {
    Draft {
        to: Audience::People(vec![id.into()]),
        ..to_all(text)
    }
}

fn to_all(text: &str) -> Draft {
    Draft {
        to: Audience::Everyone,
        text: text.into(),
        ..Draft::default()
    }
}

impl Phone {
    fn new(key: MemberKey, pair: Pair) -> Self {
        Self {
            key,
            contact: Contact::new(pair),
            read: Vec::new(),
            inbox: Vec::new(),
            notices: Vec::new(),
        }
    }
}

impl Bench {
    /// People have the ids "0", "1" and so on.
    fn new(people: usize) -> Self {
        Self::with_settings(people, |_| {})
    }

    /// Her turns are listed as so far apart that a run fits one offer. So each round shows an alert to some more.
    fn in_short_runs(people: usize) -> Self {
        let others = vec![LANES + 4; LOOKBACK_PAGES as usize * 7 / 8];
        Self::among(people, &[&[LANES][..], &others].concat(), |_| {})
    }

    fn with_settings(people: usize, adjust: impl FnOnce(&mut Settings)) -> Self {
        Self::among(people, &[LANES], adjust)
    }

    /// The first of the organizers' `lanes` are hers.
    fn among(people: usize, lanes: &[u16], adjust: impl FnOnce(&mut Settings)) -> Self {
        let mut rng = StdRng::seed_from_u64(1);
        let mut settings = Settings::sized_for(6, 2000);
        (settings.buckets, settings.shards) = (4, 2);
        settings.pace = LANES + 4;
        adjust(&mut settings);
        let addresses = vec![("unused:1".to_owned(), "unused:2".to_owned()); 6];
        let round = settings.round_at(now_ms());
        let local = founding::local(settings, &addresses, lanes, &mut rng).unwrap();
        let (dir, (sender, events)) = (TempDir::new().unwrap(), mpsc::unbounded_channel());
        let directories = Directories::new(local.directory.clone()).unwrap();
        Agent::create(
            dir.path(),
            &local.organizers[0],
            &directories,
            &Lock::key(LOCK),
        )
        .unwrap();
        let mut bench = Self {
            options: Options {
                events: Some(sender),
                key_delay: None,
                ..Options::default()
            },
            worker: None,
            gets_signers: true,
            enrolled_ms: now_ms(),
            pages: 0,
            lagging: None,
            phones: BTreeMap::new(),
            offered: HashSet::new(),
            dir,
            local,
            events,
            round,
            rng,
        };
        bench.restart();
        let enrolments = (0..people).map(|id| bench.pair(id.to_string())).collect();
        bench.worker().enrol(enrolments).unwrap();
        bench
    }

    fn worker(&mut self) -> &mut Worker {
        let worker = self.worker.as_mut().unwrap();
        worker.books.clock.read();
        worker
    }

    /// As after a crash: progress that was not written is lost.
    fn restart(&mut self) {
        self.try_restart().unwrap();
    }

    fn try_restart(&mut self) -> Result<(), Error> {
        self.worker = None;
        let store = Store::open(self.dir.path(), &Lock::key(LOCK))?;
        let (identity, directories) = (device::identity(&store), device::directories(&store));
        let handoff = Arc::new(Handoff::new(&self.local.directory.settings));
        let listing = Listing::new(&identity?, directories?);
        let books = Books::open(store, listing, self.options.clone())?;
        let dispatch = Dispatch::new(&books, handoff, Arc::default())?;
        let follower = Follower::load(&books.store, &books.listing.directories)?;
        let worker = Worker::new(books, dispatch, follower);
        self.worker.insert(worker).begin()
    }

    fn pair(&mut self, id: String) -> Enrolment {
        let (key, device) = (
            MemberKey::generate(&mut self.rng),
            self.worker().books.listing.device.verifying_key(),
        );
        let pair = Pair::from_shared_secret(&key.public(), key.public(), &device, self.enrolled_ms);
        self.phones
            .insert(id.clone(), Phone::new(key, pair.clone()));
        Enrolment { id, pair }
    }

    /// A new phone, filed under `label`, answers an invitation.
    fn answer(&mut self, label: &str, invitation: &str) -> String {
        let (key, device) = (
            MemberKey::generate(&mut self.rng),
            self.worker().books.listing.device.verifying_key(),
        );
        let invitation: Invitation = invitation.parse().unwrap();
        let (pair, reply) = invitation.accept(&key, &device, &mut self.rng).unwrap();
        self.phones.insert(label.into(), Phone::new(key, pair));
        reply.to_string()
    }

    fn invite(&mut self, id: &str, renew: bool) -> String {
        self.worker()
            .invite(vec![id.into()], renew)
            .unwrap()
            .remove(0)
            .invitation
    }

    fn accept_all(&mut self, text: &str) -> Vec<ReplyOutcome> {
        let answers = self.worker().take_codes(find_codes(text)).unwrap();
        answers.into_iter().map(|it| it.outcome).collect()
    }

    fn accept(&mut self, reply: &str) -> ReplyOutcome {
        self.accept_all(reply).remove(0)
    }

    /// As while every shard runs.
    fn preview(&mut self, draft: impl Into<Submission>) -> Result<Preview, Error> {
        let traffic = Traffic::new(0, 10_000, now_ms());
        self.worker().preview(draft, Default::default(), &traffic)
    }

    fn send(&mut self, draft: Draft) -> Result<Accepted, Error> {
        self.worker().accept(vec![draft]).remove(0)
    }

    fn work(&mut self) {
        while self.worker().has_work() || (self.gets_signers && self.worker().wants_signers()) {
            self.worker().step(Vec::new());
            if self.gets_signers {
                self.worker().sign_bulk(LANES.into());
            }
        }
    }

    /// How many real columns links that know these versions offer, if the worker last ran so long ago.
    fn offered_after(&mut self, pause_ms: u64, directories: &Directories) -> usize {
        let (settings, round) = (self.local.directory.settings.clone(), self.round.next());
        let it = self.worker();
        let handoff = &it.dispatch.handoff;
        if handoff.is_stale(directories, it.books.clock.wall_ms() + pause_ms) {
            return 0;
        }
        let take = |it| handoff.take((it, round), whole_turn(), settings.column_bytes);
        let plans = settings.all_shards().filter_map(take);
        plans.map(|it| it.channels.iter().flatten().count()).sum()
    }

    /// Makes the next round's offers, and returns the real columns in them by channel: each
    /// bucket's first, then each one's second, and so on.
    fn offer(&mut self, publish: impl FnMut(&RealColumn) -> bool) -> Vec<Vec<u8>> {
        self.offer_in([LANES; 2], publish)
    }

    /// With so many lanes in each shard, as when it is not her turn for all.
    fn offer_in(
        &mut self,
        turns: [u16; 2],
        mut publish: impl FnMut(&RealColumn) -> bool,
    ) -> Vec<Vec<u8>> {
        self.work();
        self.round = self.round.next();
        let (settings, round) = (self.local.directory.settings.clone(), self.round);
        let mut pages = vec![Vec::new(); BUCKETS];
        for (shard, turn) in settings.all_shards().zip(turns).filter(|it| it.1 > 0) {
            let (offer, handoff) = ((shard, round), self.worker().dispatch.handoff.clone());
            let (key, directory) = (self.worker().books.listing.key, self.version(shard).version);
            let portion = match Arrangement::of(self.version(shard), &key) {
                Arrangement::Whole => Portion::all(Arrangement::Whole, turn),
                light if light.awaits_layout() => continue,
                light => Portion::all(light, 1),
            };
            let plan = handoff.take(offer, portion, settings.column_bytes);
            let channels = portion.arrangement.in_buckets(settings.buckets_of(shard));
            pages.resize(
                pages.len().max(BUCKETS * usize::from(portion.channels)),
                Vec::new(),
            );
            for (channel, lanes) in channels.zip(plan.iter().flat_map(|plan| &plan.channels)) {
                let page =
                    &mut pages[usize::from(channel.nth) * BUCKETS + usize::from(channel.bucket.0)];
                for lane in lanes.iter().take(portion.lanes.into()) {
                    assert!(
                        self.offered.insert(lane.bytes.clone()),
                        "the same bytes twice"
                    );
                    if publish(lane) {
                        page.extend(&lane.bytes);
                    }
                }
            }
            self.worker().hear(Notice::Offered(lantern_round::Task {
                shard,
                round,
                directory,
                lanes: turn,
            }));
        }
        pages
    }

    /// The one that the shard's next page names.
    fn version(&self, shard: Shard) -> &SignedDirectory {
        let lagging = self.lagging.as_ref().filter(|_| shard == Shard(1));
        lagging.unwrap_or(&self.local.directory)
    }

    /// That of the next page.
    fn era(&mut self, bucket: Bucket) -> lantern_notification::Era {
        let shard = self.local.directory.settings.shard_of(bucket).unwrap();
        let named = self.version(shard).version;
        lantern_notification::Era::of(&self.worker().books.listing.directories, named, shard)
    }

    /// Which of an offer's channels the phone reads in the next page. It works that out by itself.
    fn channel_of(&self, phone: &Phone) -> usize {
        let (settings, member) = (&self.local.directory.settings, phone.key.public());
        let bucket = settings.bucket_of(&member);
        let named = self.version(settings.shard_of(bucket).unwrap());
        let nth = named.layout.as_ref().and_then(|layout| {
            let organizer = named.organizers[0].id;
            let key = ChannelKey::of(&named.federation, &member, organizer);
            Some(layout.channel(organizer, key)? - layout.of(organizer).start)
        });
        usize::from(nth.unwrap_or(0)) * BUCKETS + usize::from(bucket.0)
    }

    /// The next page, as a phone has it who reads only this of an offer's channels.
    fn page(&mut self, channel: usize, columns: Vec<u8>) -> Columns {
        let era = self.era(Bucket((channel % BUCKETS) as u16));
        let settings = &self.local.directory.settings;
        let time_ms = settings.round_start_ms(self.round);
        Columns::new(
            self.pages as u64,
            time_ms,
            Layout::of(settings),
            columns.into(),
        )
        .in_era(era)
    }

    /// Publishes a page in every bucket, lets the phones read it, and returns the receipts.
    fn publish(&mut self, mut pages: Vec<Vec<u8>>) -> Vec<Outcome> {
        let settings = self.local.directory.settings.clone();
        let columns = |bucket: Bucket| {
            let channels = pages.iter().skip(bucket.0.into()).step_by(BUCKETS);
            channels.flatten().copied().collect()
        };
        let receipt = |shard| Outcome {
            shard,
            number: PageNumber(self.pages as u64),
            round: self.round,
            directory: self.version(shard).version,
            published: Published(settings.buckets_of(shard).map(columns).collect()),
            has_fakes: false,
            checked: self.pages as u64..self.pages as u64 + 1,
            checked_lately: self.pages as u64..self.pages as u64 + 1,
        };
        let receipts = settings.all_shards().map(receipt).collect();
        let channels = Vec::from_iter(self.phones.values().map(|it| self.channel_of(it)));
        pages.resize(channels.iter().max().map_or(0, |it| it + 1), Vec::new());
        let pages = Vec::from_iter((0..).zip(pages).map(|(nth, it)| self.page(nth, it)));
        self.pages += 1;
        let device = self.worker().books.listing.device.verifying_key();
        for (phone, channel) in self.phones.values_mut().zip(channels) {
            let earlier = &phone.read[phone.read.len().saturating_sub(LOOKBACK_PAGES as _)..];
            let verified = (phone.contact).scan(&phone.key, &device, &pages[channel], earlier);
            phone.read.push(pages[channel].clone());
            for content in verified.into_iter().map(|it| it.into_content()) {
                match content.notice {
                    Some(_) => phone.notices.push(content),
                    None => phone.inbox.push(content),
                }
            }
        }
        receipts
    }

    fn receive(&mut self, receipts: Vec<Outcome>) {
        receipts
            .into_iter()
            .for_each(|receipt| self.worker().hear(Notice::Receipt(receipt)));
        self.work();
    }

    fn round(&mut self, publish: impl FnMut(&RealColumn) -> bool) {
        let pages = self.offer(publish);
        let receipts = self.publish(pages);
        self.receive(receipts);
    }

    fn drain(&mut self) {
        for _ in 0..500 {
            self.work();
            let counts = self.worker().books.outbox.counts;
            let worker = self.worker();
            let summary = &worker.books.roster.summary;
            let owes_notices = !worker.dispatch.paused
                && (!summary.untold.is_empty() || summary.serials.is_unmarked());
            if counts.queued + counts.notices == 0 && !owes_notices {
                return self.round(|_| true);
            }
            self.round(|_| true);
        }
        panic!("the outbox does not drain");
    }

    fn status(&mut self) -> crate::Status {
        let traffic = Traffic::new(0, 10_000, now_ms());
        self.worker().status(traffic).unwrap()
    }

    fn warning(&mut self, kind: crate::Concern) -> Option<String> {
        let mut warnings = self.status().warnings.into_iter();
        warnings.find(|it| it.kind == kind).map(|it| it.text)
    }

    fn backup(&mut self) -> Result<Vec<u8>, Error> {
        let mut copying = self.worker().begin_copy()?;
        let mut slices = std::iter::repeat_with(|| self.worker().copy_slice(&mut copying));
        let (snapshot, mark) = slices.find_map(Result::transpose).unwrap()?;
        let mut bytes = Vec::new();
        std::io::copy(&mut snapshot.into_backup(mark.at_ms)?, &mut bytes)?;
        self.worker().note_backup(mark).map(|()| bytes)
    }

    fn texts(&self, id: &str) -> Vec<&str> {
        self.phones[id]
            .inbox
            .iter()
            .map(|content| content.text.as_str())
            .collect()
    }

    fn phones_with(&self, text: &str) -> usize {
        self.phones
            .keys()
            .filter(|id| self.texts(id).contains(&text))
            .count()
    }

    /// Every byte in the agent's folder.
    fn disk(&self) -> Vec<u8> {
        let files = std::fs::read_dir(self.dir.path()).unwrap();
        files
            .flat_map(|file| std::fs::read(file.unwrap().path()).unwrap())
            .collect()
    }
}
