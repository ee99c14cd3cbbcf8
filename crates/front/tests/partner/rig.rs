//! One partner, whose fronts and phones the test plays.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use lantern_front::{Again, Job, Lane, Now, Partner, Prepared, QuestionStore, Replica};
use lantern_fronts::Archive;
use lantern_protocol::{Bucket, Directories, PageNumber, RelayId, Word};
use lantern_serve::Source;
use lantern_subscription::encrypted::{Asked, Basis, QuestionId, Secrets, Seed, ask};
use lantern_subscription::frames::Trouble;
use lantern_subscription::partner_frames::{ShareId, Ticket, ToFront, ToPartner};
use lantern_subscription::wire::Frame;
use lantern_subscription::{SignedKey, Terms};

/// The relay's own front, and another for which it vouches.
pub const OWN: RelayId = RelayId(0);
pub const OTHER: RelayId = RelayId(1);
pub const BUCKET: Bucket = Bucket(0);

pub struct Rig {
    pub view: View,
    pub partner: Partner,
    pub store: Arc<Store>,
    /// That of the next phone to ask.
    pub bucket: Bucket,
    /// Pages that the relay says it has, and cannot read.
    pub damaged: BTreeSet<u64>,
    /// The blocks of pages that jobs have read.
    pub blocks: Vec<Range<u64>>,
    pub said: Vec<(RelayId, ToFront)>,
    key: Option<SignedKey>,
}

pub struct View {
    pub archive: Arc<Archive>,
    pub now_ms: u64,
    pub question_bytes: usize,
    directories: Arc<Directories>,
}

/// With how often it has been read.
#[derive(Default)]
pub struct Store(
    pub Mutex<HashMap<QuestionId, Bytes>>,
    pub AtomicUsize,
    pub Mutex<Vec<(QuestionId, Again)>>,
);

/// Her question is opened by both fronts, under her number, so that the one partner plays both of her relays.
pub struct Phone {
    pub number: u32,
    pub asked: Asked,
    bucket: Bucket,
    channels: Vec<u16>,
    secrets: Secrets,
    seed: Option<Seed>,
}

impl Rig {
    pub fn new(pages: u64) -> Self {
        let mut archive = Archive::new(&Default::default(), 2, 20);
        archive.signs = true;
        (0..pages).for_each(|_| _ = archive.grow());
        Self::over(archive.into(), Arc::default())
    }

    pub fn restarted(self) -> Self {
        Self::over(self.view.archive, self.store)
    }

    fn over(archive: Arc<Archive>, store: Arc<Store>) -> Self {
        let mut rig = Self {
            partner: Partner::new(OWN, archive.local.relays[0].clone(), 1000),
            view: View {
                directories: archive.directories(),
                archive,
                now_ms: 100_000,
                question_bytes: 1 << 30,
            },
            store,
            bucket: BUCKET,
            damaged: BTreeSet::new(),
            blocks: Vec::new(),
            said: Vec::new(),
            key: None,
        };
        rig.partner.keep_questions_in(rig.store.clone());
        rig.wait(0);
        for front in [OWN, OTHER] {
            rig.partner.handle_linked(front, &rig.view);
        }
        rig.listen();
        rig
    }

    /// The other four replicas of the shard.
    pub fn link_the_rest(&mut self) {
        (2..6).for_each(|it| self.partner.handle_linked(RelayId(it), &self.view));
        self.listen();
    }

    pub fn ask(&self, number: u32, channels: &[u16]) -> Phone {
        let basis = Basis::of(self.view.directories.latest(), self.bucket).unwrap();
        let (asked, secrets) = ask(&basis, channels, &mut rand::rng()).unwrap();
        Phone {
            number,
            bucket: self.bucket,
            asked,
            channels: channels.into(),
            secrets,
            seed: None,
        }
    }

    pub fn open_at(&mut self, front: RelayId, phone: &mut Phone, bytes: Option<Bytes>) {
        let terms = Terms {
            bucket: phone.bucket,
            layout: phone.asked.layout,
            front: Some(front),
        };
        let mut seed = None;
        if front != OWN {
            let key = (&**self.view.directories.latest(), &self.key.unwrap());
            (phone.seed, seed) = Seed::seal(&terms, key, &mut rand::rng()).ok().unzip();
        }
        let frame = ToPartner::OpenQuestion {
            share: ShareId(phone.number),
            terms,
            question: phone.asked.id,
            slots: phone.asked.slots as u8,
            seed,
            bytes,
        };
        self.tell(front, frame);
    }

    pub fn open(&mut self, number: u32, channels: &[u16]) -> Phone {
        let mut phone = self.ask(number, channels);
        for front in [OWN, OTHER] {
            let bytes = phone.asked.bytes.clone();
            self.open_at(front, &mut phone, Some(bytes));
        }
        phone
    }

    pub fn read(&mut self, phone: &Phone, ticket: u32, pages: Range<u64>) {
        for front in [OWN, OTHER] {
            let (ticket, share, pages) = (Ticket(ticket), ShareId(phone.number), pages.clone());
            let frame = ToPartner::Read {
                ticket,
                share,
                pages,
            };
            self.tell(front, frame);
        }
    }

    pub fn tell(&mut self, front: RelayId, frame: ToPartner) {
        let frame = ToPartner::decode(frame.encode().into()).unwrap();
        self.partner.handle_frame(front, frame, &self.view);
        self.listen();
    }

    pub fn publish(&mut self) {
        self.view.archive.grow();
        self.view.directories = self.view.archive.directories();
        self.partner.handle_page(BUCKET, &self.view);
    }

    /// No job runs meanwhile.
    pub fn wait(&mut self, ms: u64) {
        self.view.now_ms += ms;
        self.partner.handle_time(&self.view, &mut rand::rng());
        self.listen();
    }

    pub fn work(&mut self) {
        while let Some(job) = (Lane::ALL.into_iter()).find_map(|it| self.partner.take_job(it)) {
            self.run(job);
        }
    }

    pub fn run(&mut self, job: Job) {
        let mut read = Vec::new();
        let done = job.run(|bucket, page| {
            read.push(page);
            (!self.damaged.contains(&page)).then_some(())?;
            let bytes = self.view.archive.read(bucket, PageNumber(page)).ok()?;
            Prepared::of(bytes, &self.view.directories).map(Arc::new)
        });
        (self.blocks).extend(read.first().map(|it| *it..it + read.len() as u64));
        self.partner.handle_done(done, &self.view);
        self.listen();
    }

    fn listen(&mut self) {
        for (front, frame) in self.partner.poll() {
            match ToFront::decode(frame.encode().into()).unwrap() {
                ToFront::Here { key, .. } => self.key = Some(key),
                frame => self.said.push((front, frame)),
            }
        }
    }

    /// Those told to this front since the last look.
    pub fn troubles(&mut self, front: RelayId) -> Vec<Trouble> {
        let trouble = |it: &ToFront| match *it {
            ToFront::Stopped { trouble, .. } | ToFront::Dropped { trouble, .. } => Some(trouble),
            _ => None,
        };
        let troubles = (self.said).extract_if(.., |it| it.0 == front && trouble(&it.1).is_some());
        troubles.filter_map(|it| trouble(&it.1)).collect()
    }

    /// The runs that a reading has got, in order. Each must be vouched for, and hold her columns.
    pub fn runs(&self, phone: &Phone, ticket: u32) -> Vec<Range<u64>> {
        let (ticket, mut vouchers, mut runs) = (Ticket(ticket), BTreeMap::new(), Vec::new());
        for (front, frame) in &self.said {
            if let ToFront::Vouchers {
                pages,
                vouchers: all,
            } = frame
            {
                assert_eq!(*front, OTHER);
                let hers = all.iter().filter(|it| it.0 == ticket);
                vouchers.extend(hers.map(|it| ((pages.start, pages.end), it.1)));
            }
        }
        for (front, frame) in &self.said {
            let ToFront::Halves(halves) = frame else {
                continue;
            };
            assert_eq!(*front, OWN);
            let Some(nth) = halves.tickets.iter().position(|it| *it == ticket) else {
                continue;
            };
            let (each, pages) = (
                halves.own.len() / halves.tickets.len(),
                halves.span.numbers(),
            );
            let own = halves.own.slice(nth * each..(nth + 1) * each);
            let version = self.view.directories.version(halves.span.directory);
            let certified = halves.span.verify(version.unwrap()).unwrap();
            let (seed, voucher) = (phone.seed.as_ref(), vouchers[&(pages.start, pages.end)]);
            let halves = (&halves.shared, &own);
            let answer = (seed.unwrap()).check(&phone.asked, &certified, halves, &voucher);
            let expected = pages.clone().map(|page| {
                let page = self
                    .view
                    .archive
                    .page(phone.bucket, PageNumber(page))
                    .unwrap();
                let column = |it: u16| page.columns().nth(it.into()).map(Bytes::copy_from_slice);
                Vec::from_iter(phone.channels.iter().map(|it| (*it, column(*it))))
            });
            assert_eq!(
                phone.secrets.read(&answer.unwrap()),
                Some(expected.collect())
            );
            runs.push(pages);
        }
        runs
    }
}

impl QuestionStore for Store {
    fn put(&self, id: QuestionId, bytes: Bytes, again: Again) {
        self.0.lock().unwrap().insert(id, bytes);
        self.2.lock().unwrap().push((id, again));
    }

    fn get(&self, id: QuestionId) -> Option<Bytes> {
        self.1.fetch_add(1, Relaxed);
        self.0.lock().unwrap().get(&id).cloned()
    }
}

impl Replica for View {
    fn now(&self) -> Now {
        Now {
            ms: self.now_ms,
            unix_ms: 1_800_000_000_000 + self.now_ms,
        }
    }

    fn directories(&self) -> &Directories {
        &self.directories
    }

    fn pages(&self, bucket: Bucket) -> Option<Range<u64>> {
        self.archive.pages(bucket).ok()
    }

    fn is_current(&self, _: Bucket) -> bool {
        true
    }

    fn words(&self, _: Bucket) -> Vec<Word> {
        Vec::new()
    }

    fn uplink_kbit(&self) -> Option<u64> {
        None
    }

    fn share_bytes(&self) -> usize {
        usize::MAX
    }

    fn question_bytes(&self) -> usize {
        self.question_bytes
    }
}
