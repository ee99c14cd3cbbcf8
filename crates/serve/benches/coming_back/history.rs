//! One bucket's certified pages, from long ago until a while from now, and five replicas that serve them.

use std::collections::HashMap;
use std::io;
use std::net::TcpListener;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::Result;
use bytes::Bytes;
use ed25519_dalek::SigningKey;
use lantern_link::Credentials;
use lantern_local_federation::founding::{self, Local};
use lantern_notification::{
    Alert, AlertId, Content, Kind, Layout, MemberKey, Pair, Priority, Writer,
};
use lantern_phone::Member;
use lantern_protocol::clock::now_ms;
use lantern_protocol::{
    Bucket, Certificate, CertifiedPage, Directories, Hash, Header, OrganizerId, Page, PageNumber,
    RecordFormat, RelayId, Round, Settings, Shard,
};
use lantern_serve::{Limits, Server, Source, Unavailable};
use rand::Rng;

use crate::link::Link;

const BUCKET: Bucket = Bucket(0);
const FUTURE_PAGES: u64 = 1000;
/// How long signing a page may take. The present is put that far off.
const PAGE_US: u64 = 300;
/// So that a record and its text are in different columns.
const OTHER_RECIPIENTS: usize = 30;
const TEXT: &str = "The landlord's agents are on Alder Street with notices for blocks A to C. Do not sign \
    anything or let anyone in. Stewards are on their way, and we meet in the laundry room at seven \
    tonight. Bring your tenancy agreement and any letter that you have had since March.";

pub struct History {
    pub directories: Arc<Directories>,
    pages: Vec<Bytes>,
    /// When each page is saved.
    pub saved_ms: Vec<u64>,
    pub next: AtomicU64,
    /// One who was away, with an alert in the first page and one in the last before she is back, and
    /// one who stayed, with an alert in every seventh page from then on.
    pub members: [Member; 2],
    /// The page with the member's record.
    pub alerts: HashMap<AlertId, usize>,
}

impl History {
    pub fn serve(
        away_pages: u64,
        pace: u16,
        limits: Limits,
        link: Option<Link>,
    ) -> Result<(Arc<Self>, Vec<Server>)> {
        let listeners = (0..6).map(|_| TcpListener::bind("127.0.0.1:0"));
        let listeners = listeners.collect::<io::Result<Vec<_>>>()?;
        let address = |listener: &TcpListener| {
            let own = listener.local_addr()?;
            let listed = link.as_ref().map_or(Ok(own), |link| link.to(own))?;
            Ok((String::new(), listed.to_string()))
        };
        let addresses = listeners
            .iter()
            .map(address)
            .collect::<io::Result<Vec<_>>>()?;
        let mut settings = Settings::sized_for(6, 1);
        (settings.buckets, settings.shards, settings.pace) = (1, 1, pace);
        settings.set_columns(RecordFormat::Revised, 224);
        let local = founding::local(settings, &addresses, &[1], &mut rand::rng())?;
        let history = Arc::new(Self::new(&local, away_pages)?);
        let start = |(identity, listener)| {
            Server::start(
                listener,
                &Credentials::new(identity),
                history.clone(),
                limits,
            )
        };
        let servers = local
            .relays
            .iter()
            .zip(listeners)
            .map(start)
            .collect::<io::Result<_>>()?;
        Ok((history, servers))
    }

    fn new(local: &Local, away_pages: u64) -> Result<Self> {
        let (directory, rng) = (&local.directory, &mut rand::rng());
        let (settings, count) = (&directory.settings, away_pages + FUTURE_PAGES);
        let first = settings
            .round_at(now_ms() + 10_000 + count * PAGE_US / 1000)
            .0
            - away_pages;
        let first_ms = settings.round_start_ms(Round(first));
        let device = SigningKey::from_bytes(local.organizers[0].seed());
        let keys: Vec<_> = (0..2 + OTHER_RECIPIENTS)
            .map(|_| MemberKey::generate(rng))
            .collect();
        let pair = |key: &MemberKey| {
            Pair::from_shared_secret(&[1; 32], key.public(), &device.verifying_key(), first_ms)
        };
        let pairs: Vec<_> = keys.iter().map(pair).collect();
        let mut writer = Writer::new(Arc::new(device.clone()), Layout::of(settings));
        let mut history = Self {
            directories: Arc::new(Directories::new(directory.clone())?),
            pages: Vec::new(),
            saved_ms: Vec::new(),
            next: AtomicU64::new(1),
            members: [0, 1].map(|index| {
                let mut member = Member::new(keys[index].clone());
                member.add_contact(OrganizerId(0), pairs[index].clone());
                member
            }),
            alerts: HashMap::new(),
        };
        let mut previous = Hash::default();
        for number in 0..count {
            let (round, stayed) = (Round(first + number), number >= away_pages);
            let time_ms = settings.round_start_ms(round);
            if [0, away_pages - 1].contains(&number) || stayed && number % 7 == 0 {
                let alert = Alert::new(Content::new(AlertId(number), Kind::Safety, time_ms, TEXT))?;
                let others = pairs[2..].iter().map(|pair| (1, pair));
                writer.push(
                    &alert,
                    Priority::Bulk,
                    others.chain([(0, &pairs[usize::from(stayed)])]),
                );
            }
            let mut body = vec![0; usize::from(settings.pace * settings.column_bytes)];
            rng.fill_bytes(&mut body);
            let (columns, saved) = writer.write_page(settings.pace.into(), number, time_ms, rng);
            let columns = columns.concat();
            body[..columns.len()].copy_from_slice(&columns);
            let hers = saved.into_iter().filter(|it| it.1 == 0);
            history
                .alerts
                .extend(hers.map(|(id, _)| (id, number as usize)));
            let header = Header {
                bucket: BUCKET,
                number: PageNumber(number),
                round,
                directory: 1,
                previous,
            };
            let page = Page {
                header,
                column_bytes: settings.column_bytes,
                body: body.into(),
                places: None,
            };
            previous = page.head(directory);
            history.pages.push(certify(local, page, &previous));
            history
                .saved_ms
                .push(directory.offer_time_ms(Shard(0), round) + 500);
        }
        Ok(history)
    }

    pub fn publish(&self, number: usize, servers: &[Server]) {
        self.next.store(number as u64 + 1, Relaxed);
        for server in servers {
            server.publish(
                BUCKET,
                PageNumber(number as u64),
                self.pages[number].clone(),
            );
        }
    }
}

fn certify(local: &Local, page: Page, head: &Hash) -> Bytes {
    let mut signers = local.directory.replicas(Shard(0))[..3].to_vec();
    signers.sort();
    let sign = |id: RelayId| {
        (
            id,
            Certificate::sign(&local.relays[usize::from(id.0)], head),
        )
    };
    let certificate = Certificate(signers.into_iter().map(sign).collect());
    let certificate = certificate.published(&local.directory, Shard(0), head);
    CertifiedPage { page, certificate }.encode()
}

impl Source for History {
    fn directories(&self) -> Arc<Directories> {
        self.directories.clone()
    }

    fn accept_directory(&self, _: Bytes) -> Result<(), String> {
        Err("the benchmark has one directory".into())
    }

    fn status(&self) -> serde_json::Value {
        serde_json::Value::Null
    }

    fn pages(&self, _: Bucket) -> Result<Range<u64>, Unavailable> {
        Ok(0..self.next.load(Relaxed))
    }

    fn is_current(&self, _: Bucket) -> bool {
        true
    }

    fn read(&self, _: Bucket, number: PageNumber) -> io::Result<Bytes> {
        match number.0 < self.next.load(Relaxed) {
            true => Ok(self.pages[number.0 as usize].clone()),
            false => Err(io::ErrorKind::NotFound.into()),
        }
    }
}
