//! A light federation's directory and pages. The same calls make the same ones in any process.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use lantern_local_federation::founding::{self, Local};
use lantern_protocol::{
    Bucket, Certificate, CertifiedPage, Directories, Directory, Hash, Header, LayoutId, Page,
    PageNumber, Places, RelayId, Round, Settings, Signature,
};
use lantern_serve::{Source, Unavailable};
use lantern_subscription::encrypted::{Basis, Certified, Span};
use parking_lot::{Mutex, RwLock};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const REPLICAS: usize = 6;
const NOISE_BYTES: usize = 1 << 20;

type Verified = (Span, Arc<Certified>);

pub struct Archive {
    pub local: Local,
    /// Otherwise its pages' signatures are zeros, which is quicker, and they can be neither borrowed nor
    /// vouched for.
    pub signs: bool,
    /// Where the one server that uses it keeps questions.
    pub question_folder: Option<PathBuf>,
    directories: RwLock<Arc<Directories>>,
    /// Each bucket's, with their heads.
    pages: RwLock<Vec<Vec<(Page, Hash)>>>,
    /// Every page's columns are a slice of it.
    noise: Bytes,
    /// What a crowd of phones would otherwise each work out again.
    bases: Mutex<HashMap<(Bucket, LayoutId), Arc<Basis>>>,
    verified: RwLock<HashMap<(Bucket, Range<u64>), Verified>>,
    /// A real relay stores them with its pages.
    certificates: Mutex<HashMap<Hash, Certificate>>,
}

impl Archive {
    pub fn new(public_addresses: &[String; REPLICAS], buckets: u16, channels: u16) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let settings = Settings {
            buckets,
            shards: buckets.div_ceil(8),
            replicas: REPLICAS as u8,
            ..Settings::sized_for(6, 1)
        };
        let addresses = public_addresses.clone().map(|it| (String::new(), it));
        let mut local = founding::local(settings, &addresses, &[1], &mut rng).unwrap();
        let mut first = Directory::clone(&local.directory);
        Self::lay_out(&mut first, channels);
        local.directory = first.sign(&local.federation).unwrap();
        Self::of(local)
    }

    pub fn of(local: Local) -> Self {
        let (mut noise, buckets) = (vec![0; NOISE_BYTES], local.directory.settings.buckets);
        ChaCha8Rng::seed_from_u64(1).fill_bytes(&mut noise);
        Self {
            directories: Arc::new(Directories::new(local.directory.clone()).unwrap()).into(),
            local,
            signs: false,
            question_folder: None,
            pages: vec![Vec::new(); buckets.into()].into(),
            noise: noise.into(),
            bases: Mutex::default(),
            verified: RwLock::default(),
            certificates: Mutex::default(),
        }
    }

    pub fn lay_out(directory: &mut Directory, channels: u16) {
        directory.organizers[0].roster =
            Some(u32::from(channels) * u32::from(directory.settings.buckets));
        directory.lay_out(2, 1).unwrap();
    }

    /// Adds a version that is in force at once, and that later pages name.
    pub fn amend(&self, change: impl FnOnce(&mut Directory)) {
        let mut directories = self.directories.write();
        let latest = directories.latest();
        let mut next = latest.successor(latest.activation.next());
        change(&mut next);
        Arc::make_mut(&mut directories)
            .add(next.sign(&self.local.federation).unwrap())
            .unwrap();
    }

    /// Adds a page to every bucket, and returns its number.
    pub fn grow(&self) -> PageNumber {
        let buckets = (0..self.local.directory.settings.buckets).map(Bucket);
        buckets.fold(PageNumber(0), |_, bucket| self.grow_bucket(bucket))
    }

    pub fn grow_bucket(&self, bucket: Bucket) -> PageNumber {
        let (directories, number) = (
            self.directories(),
            self.pages.read()[usize::from(bucket.0)].len(),
        );
        let settings = &directories.latest().settings;
        let body_bytes = usize::from(settings.pace) * usize::from(settings.column_bytes);
        let start = (7919 * number + 104_729 * usize::from(bucket.0)) % (NOISE_BYTES - body_bytes);
        // Every hundredth page comes after more rounds than an answer can count.
        let round = Round((1000 + 2 * number + number / 100 * 300) as u64);
        let places = Places::new(0, vec![false; settings.pace.into()]);
        self.add(
            bucket,
            round,
            self.noise.slice(start..start + body_bytes),
            places,
        )
        .header
        .number
    }

    /// Adds a page under the latest version of the directory.
    pub fn add(&self, bucket: Bucket, round: Round, body: Bytes, places: Places) -> Page {
        let (directory, mut buckets) = (self.directories().latest().clone(), self.pages.write());
        let pages = &mut buckets[usize::from(bucket.0)];
        let page = Page {
            header: Header {
                bucket,
                number: PageNumber(pages.len() as u64),
                round,
                directory: directory.version,
                previous: pages.last().map_or(Hash::default(), |(_, head)| *head),
            },
            column_bytes: directory.settings.column_bytes,
            body,
            places: Some(places),
        };
        pages.push((page.clone(), page.head(&directory)));
        page
    }

    /// Of the latest layout.
    pub fn basis(&self, bucket: Bucket) -> Arc<Basis> {
        let (directories, mut bases) = (self.directories(), self.bases.lock());
        let basis = bases.entry((bucket, directories.latest().layout_id().unwrap()));
        (basis.or_insert_with(|| Basis::of(directories.latest(), bucket).unwrap().into())).clone()
    }

    /// Checks a span's certificate, unless that very span has passed before.
    pub fn verify(&self, span: &Span) -> Arc<Certified> {
        let place = (span.bucket, span.numbers());
        if let Some((_, pages)) = self.verified.read().get(&place).filter(|it| it.0 == *span) {
            return pages.clone();
        }
        let pages = span.verify(self.directories().version(span.directory).unwrap());
        let pages = Arc::new(pages.expect("the certificate verifies"));
        (self.verified.write()).insert(place, (span.clone(), pages.clone()));
        pages
    }

    fn certify(&self, header: &Header) -> Certificate {
        let head = self.pages.read()[usize::from(header.bucket.0)][header.number.0 as usize].1;
        let (directories, mut certificates) = (self.directories(), self.certificates.lock());
        let certificate = certificates.entry(head).or_insert_with(|| {
            let directory = directories.version(header.directory).unwrap();
            let sign = |(id, relay)| (RelayId(id), Certificate::sign(relay, &head));
            let signed = Certificate((0..4).zip(&self.local.relays).map(sign).collect());
            signed.published(
                directory,
                directory.settings.shard_of(header.bucket).unwrap(),
                &head,
            )
        });
        certificate.clone()
    }

    pub fn end(&self) -> u64 {
        self.pages.read()[0].len() as u64
    }

    pub fn page(&self, bucket: Bucket, number: PageNumber) -> Option<Page> {
        Some(
            self.pages
                .read()
                .get(usize::from(bucket.0))?
                .get(number.0 as usize)?
                .0
                .clone(),
        )
    }
}

impl Source for Archive {
    fn directories(&self) -> Arc<Directories> {
        self.directories.read().clone()
    }

    fn accept_directory(&self, _: Bytes) -> Result<(), String> {
        Err("only its test changes this federation".into())
    }

    fn status(&self) -> serde_json::Value {
        serde_json::Value::Null
    }

    fn pages(&self, bucket: Bucket) -> Result<Range<u64>, Unavailable> {
        let buckets = self.pages.read();
        Ok(0..buckets
            .get(usize::from(bucket.0))
            .ok_or(Unavailable::NotHeld)?
            .len() as u64)
    }

    fn question_folder(&self) -> Option<PathBuf> {
        self.question_folder.clone()
    }

    fn is_current(&self, _: Bucket) -> bool {
        true
    }

    fn read(&self, bucket: Bucket, number: PageNumber) -> io::Result<Bytes> {
        let page = self.page(bucket, number).ok_or(io::ErrorKind::NotFound)?;
        let certificate = match self.signs {
            true => self.certify(&page.header),
            false => Certificate(vec![(RelayId(0), Signature([0; 64])); 4]),
        };
        Ok(CertifiedPage { page, certificate }.encode())
    }
}
