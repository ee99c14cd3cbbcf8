//! A light federation's directory and pages. The same calls make the same ones in any process.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use lantern_local_federation::founding::{self, Local};
use lantern_protocol::{
    Bucket, Certificate, CertifiedPage, Directories, Directory, Hash, Header, Page, PageNumber,
    Places, RelayId, Round, Settings, Signature,
};
use lantern_serve::{Source, Unavailable};
use parking_lot::RwLock;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const REPLICAS: usize = 6;
const NOISE_BYTES: usize = 1 << 20;

pub struct Archive {
    pub local: Local,
    /// Otherwise its pages' signatures are zeros, which is quicker, and they cannot be borrowed.
    pub signs: bool,
    directories: RwLock<Arc<Directories>>,
    /// Each bucket's, with their heads.
    pages: RwLock<Vec<Vec<(Page, Hash)>>>,
    /// Every page's columns are a slice of it.
    noise: Bytes,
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
            pages: vec![Vec::new(); buckets.into()].into(),
            noise: noise.into(),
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

    fn is_current(&self, _: Bucket) -> bool {
        true
    }

    fn read(&self, bucket: Bucket, number: PageNumber) -> io::Result<Bytes> {
        let page = self.page(bucket, number).ok_or(io::ErrorKind::NotFound)?;
        let mut certificate = Certificate(vec![(RelayId(0), Signature([0; 64])); 4]);
        if self.signs {
            let head = self.pages.read()[usize::from(bucket.0)][number.0 as usize].1;
            let sign = |(id, relay)| (RelayId(id), Certificate::sign(relay, &head));
            certificate.0 = (0..4).zip(&self.local.relays).map(sign).collect();
        }
        Ok(CertifiedPage { page, certificate }.encode())
    }
}
