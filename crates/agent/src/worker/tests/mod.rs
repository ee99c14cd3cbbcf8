//! The worker against a cluster played by the test, with real phone code reading what it publishes.

mod audience;
mod clocks;
mod corrections;
mod damage;
mod eras;
mod express;
mod faults;
mod handover;
mod keys;
mod late_versions;
mod life;
mod mixes;
mod outbox;
mod phones;
mod renamings;
mod restore;
mod revisions;
mod room;
mod roster;
mod slices;
mod standings;
mod steps;
mod timetables;
mod turns;
mod unseen;
mod upkeep;
mod whole;

use std::collections::{BTreeMap, HashSet};

use lantern_local_federation::founding::{self, Local};
use lantern_notification::{
    Columns, Contact, Content, Invitation, LOOKBACK_PAGES, Layout, MemberKey, Pair, find_codes,
};
use lantern_protocol::{ColumnHash, PageNumber, Receipt, Round};
use lantern_sending::RealColumn;
use rand::SeedableRng;
use rand::rngs::StdRng;
use tempfile::TempDir;
use tokio::sync::mpsc;

use super::*;
use crate::outbox::submission::Submission;
use crate::store::Table;
use crate::{
    Accepted, Agent, Audience, Draft, Enrolment, Event, Lock, PeopleQuery, Preview, ReplyOutcome,
    Traffic, now_ms,
};

const LANES: u16 = 3;
const LOCK: [u8; 32] = [9; 32];

struct Phone {
    key: MemberKey,
    contact: Contact,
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
    /// For each bucket.
    pages: Vec<Vec<Columns>>,
    phones: BTreeMap<String, Phone>,
    offered: HashSet<ColumnHash>,
    rng: StdRng,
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

impl Bench {
    /// People have the ids "0", "1" and so on.
    fn new(people: usize) -> Self {
        // The tests play rounds faster than the clock, which only a rota allows.
        Self::with_selection(people, lantern_protocol::Selection::Rota)
    }

    fn with_selection(people: usize, selection: lantern_protocol::Selection) -> Self {
        Self::with_settings(people, |it| it.selection = Some(selection))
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
            pages: vec![Vec::new(); 4],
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
        worker.clock.read();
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
        let worker = Worker::open(
            store,
            &identity?,
            directories?,
            (handoff, Arc::default()),
            self.options.clone(),
        );
        self.worker.insert(worker?).begin()
    }

    fn pair(&mut self, id: String) -> Enrolment {
        let (key, device) = (
            MemberKey::generate(&mut self.rng),
            self.worker().listing.device.verifying_key(),
        );
        let pair = Pair::from_shared_secret(&key.public(), key.public(), &device, self.enrolled_ms);
        let contact = Contact::new(pair.clone());
        self.phones.insert(
            id.clone(),
            Phone {
                key,
                contact,
                inbox: Vec::new(),
                notices: Vec::new(),
            },
        );
        Enrolment { id, pair }
    }

    /// A new phone, filed under `label`, answers an invitation.
    fn answer(&mut self, label: &str, invitation: &str) -> String {
        let (key, device) = (
            MemberKey::generate(&mut self.rng),
            self.worker().listing.device.verifying_key(),
        );
        let invitation: Invitation = invitation.parse().unwrap();
        let (pair, reply) = invitation.accept(&key, &device, &mut self.rng).unwrap();
        let contact = Contact::new(pair);
        self.phones.insert(
            label.into(),
            Phone {
                key,
                contact,
                inbox: Vec::new(),
                notices: Vec::new(),
            },
        );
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

    /// Makes the next round's offers, and returns the real columns in them by bucket.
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
        let (mut pages, directory) = (vec![Vec::new(); 4], self.local.directory.version);
        for (shard, turn) in settings.all_shards().zip(turns).filter(|it| it.1 > 0) {
            let (offer, handoff) = ((shard, round, None), self.worker().dispatch.handoff.clone());
            let plan = handoff.take(offer, turn.into(), settings.column_bytes);
            let buckets = plan.iter().flat_map(|plan| &plan.buckets);
            for (bucket, lanes) in settings.buckets_of(shard).zip(buckets) {
                for lane in lanes.iter().take(turn.into()) {
                    let is_new = self.offered.insert(ColumnHash::of(&lane.bytes));
                    assert!(is_new, "the same bytes twice");
                    if publish(lane) {
                        pages[usize::from(bucket.0)].extend(&lane.bytes);
                    }
                }
            }
            self.worker()
                .hear(Notice::Offered(lantern_round::Task::Rota {
                    shard,
                    round,
                    directory,
                    lanes: turn,
                }));
        }
        pages
    }

    /// Publishes a page in every bucket, lets the phones read it, and returns the receipts.
    /// That of the next page.
    fn era(&mut self, bucket: lantern_protocol::Bucket) -> lantern_notification::Era {
        let named = self.local.directory.clone();
        let shard = named.settings.shard_of(bucket).unwrap();
        lantern_notification::Era::of(&self.worker().listing.directories, named.version, shard)
    }

    fn publish(&mut self, pages: Vec<Vec<u8>>) -> Vec<Receipt> {
        let (settings, number) = (self.local.directory.settings.clone(), self.pages[0].len());
        let (time_ms, width) = (
            settings.round_start_ms(self.round),
            settings.column_bytes.into(),
        );
        let hashes = |bucket: lantern_protocol::Bucket| {
            pages[usize::from(bucket.0)]
                .chunks(width)
                .map(ColumnHash::of)
                .collect()
        };
        let directory = self.local.directory.version;
        let receipt = |shard| Receipt {
            seats: None,
            absent: None,
            key: None,
            shard,
            number: PageNumber(number as u64),
            round: self.round,
            previous_round: Round(0),
            directory,
            buckets: settings.buckets_of(shard).map(hashes).collect(),
        };
        let receipts = settings.all_shards().map(receipt).collect();
        for (bucket, page) in (0..).map(lantern_protocol::Bucket).zip(pages) {
            let page = Columns::new(number as u64, time_ms, Layout::of(&settings), page.into());
            let page = page.in_era(self.era(bucket));
            self.pages[usize::from(bucket.0)].push(page);
        }
        let device = self.worker().listing.device.verifying_key();
        for phone in self.phones.values_mut() {
            let log = &self.pages[usize::from(settings.bucket_of(&phone.key.public()).0)];
            let earlier = &log[number.saturating_sub(LOOKBACK_PAGES as _)..number];
            let verified = phone
                .contact
                .scan(&phone.key, &device, &log[number], earlier);
            for content in verified.into_iter().map(|it| it.into_content()) {
                match content.notice {
                    Some(_) => phone.notices.push(content),
                    None => phone.inbox.push(content),
                }
            }
        }
        receipts
    }

    fn receive(&mut self, receipts: Vec<Receipt>) {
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
            let counts = self.worker().outbox.counts;
            let worker = self.worker();
            let owes_notices = !worker.dispatch.paused && !worker.roster.summary.untold.is_empty();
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
        let (snapshot, mark) = self.worker().snapshot()?;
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
