//! Doctored replicas: they hold the real ones' keys and ports, and serve whatever they are told to.

use std::io;
use std::net::TcpListener;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use lantern_link::Credentials;
use lantern_local_federation::founding::Local;
use lantern_protocol::{
    Bucket, Certificate, CertifiedPage, Directories, Header, Page, PageNumber, Places, RelayId,
};
use lantern_serve::{Limits, Server, Source, Unavailable};
use rand::Rng;

use crate::check::testbed::Testbed;

/// One bucket's replicas.
pub struct FakeReplicas {
    /// The log that honest replicas would hold.
    pub log: Vec<Page>,
    pub replicas: Vec<usize>,
    /// Pages are made faster than rounds pass, so the fakes's time runs ahead by this much.
    pub ahead_ms: u64,
    bucket: Bucket,
    /// With the newest directory.
    federation: Local,
    directories: Directories,
    listeners: Vec<TcpListener>,
    servers: Vec<Server>,
}

struct Script {
    directories: Arc<Directories>,
    bucket: Bucket,
    pages: Vec<Bytes>,
}

impl FakeReplicas {
    pub fn new(testbed: &Testbed, bucket: usize) -> Result<Self> {
        let replicas = testbed.record.replicas[bucket].clone();
        let listen =
            |&relay: &usize| TcpListener::bind(&testbed.directory().relays[relay].public_address);
        Ok(Self {
            listeners: replicas.iter().map(listen).collect::<Result<_, _>>()?,
            federation: testbed.cluster.federation().clone(),
            directories: testbed.history.get(),
            bucket: Bucket(bucket as u16),
            log: Vec::new(),
            ahead_ms: 0,
            servers: Vec::new(),
            replicas,
        })
    }

    /// Adds pages with these columns to the log, a round apart, filled up with random bytes. At the light
    /// pace each column has a page, and is in every channel of it.
    pub fn append(&mut self, columns: &[Vec<u8>]) {
        let directory = &self.federation.directory;
        let settings = &directory.settings;
        let (pace, column_bytes) = (usize::from(settings.pace), settings.column_bytes);
        let is_light = directory.layout.is_some();
        for columns in columns
            .chunks(if is_light { 1 } else { pace })
            .chain(columns.is_empty().then_some(columns))
        {
            let round = settings.round_at(crate::time::now_ms() + self.ahead_ms);
            let round = self
                .log
                .last()
                .map_or(round, |last| round.max(last.header.round.next()));
            self.ahead_ms = self.ahead_ms.max(
                settings
                    .round_start_ms(round)
                    .saturating_sub(crate::time::now_ms()),
            );
            let mut body = vec![0; pace * usize::from(column_bytes)];
            rand::rng().fill_bytes(&mut body);
            let real = columns.concat().repeat(if is_light { pace } else { 1 });
            body[..real.len()].copy_from_slice(&real);
            let header = Header {
                bucket: self.bucket,
                number: PageNumber(self.log.len() as u64),
                round,
                directory: directory.version,
                previous: self
                    .log
                    .last()
                    .map(|page| page.head(directory))
                    .unwrap_or_default(),
            };
            self.log.push(Page {
                header,
                column_bytes,
                body: body.into(),
                places: is_light.then(|| Places::new(0, vec![false; pace])),
            });
        }
    }

    /// Pages from now on are under a directory that no longer lists this organizer.
    pub fn revoke(&mut self, organizer: usize) -> Result<()> {
        let last = self.log.last().context("nothing is published yet")?;
        let mut next = self
            .federation
            .directory
            .successor(last.header.round.next());
        next.organizers.remove(organizer);
        self.federation.directory = next.sign(&self.federation.federation)?;
        self.directories.add(self.federation.directory.clone())?;
        Ok(())
    }

    pub fn signed_by(&self, page: &Page, relays: &[usize]) -> CertifiedPage {
        let head = page.head(&self.federation.directory);
        let sign = |&relay: &usize| {
            (
                RelayId(relay as u16),
                Certificate::sign(&self.federation.relays[relay], &head),
            )
        };
        let mut signatures: Vec<_> = relays.iter().map(sign).collect();
        signatures.sort_by_key(|(relay, _)| *relay);
        CertifiedPage {
            page: page.clone(),
            certificate: Certificate(signatures),
        }
    }

    pub fn certified(&self, page: &Page) -> CertifiedPage {
        self.signed_by(page, &self.replicas[..self.replicas.len() / 2 + 1])
    }

    /// From now on every replica serves the log, with `last` in place of its last page if given.
    pub fn serve(&mut self, last: Option<CertifiedPage>) -> Result<()> {
        self.serve_each(|_| last.clone())
    }

    /// The same, with a last page of each relay's own.
    pub fn serve_each(&mut self, last: impl Fn(&Self) -> Option<CertifiedPage>) -> Result<()> {
        let honest = Vec::from_iter(self.log.iter().map(|page| self.certified(page).encode()));
        self.servers.clear();
        for (listener, &relay) in self.listeners.iter().zip(&self.replicas) {
            let mut pages = honest.clone();
            if let Some((lie, page)) = last(self).zip(pages.last_mut()) {
                *page = lie.encode();
            }
            let script = Arc::new(Script {
                directories: Arc::new(self.directories.clone()),
                bucket: self.bucket,
                pages,
            });
            let credentials = Credentials::new(&self.federation.relays[relay]);
            let listener = listener.try_clone()?;
            self.servers.push(Server::start(
                listener,
                &credentials,
                script,
                Limits::default(),
            )?);
        }
        Ok(())
    }
}

impl Source for Script {
    fn directories(&self) -> Arc<Directories> {
        self.directories.clone()
    }

    fn accept_directory(&self, _: Bytes) -> Result<(), String> {
        Err("a fakes keeps its directory".into())
    }

    fn status(&self) -> serde_json::Value {
        serde_json::Value::Null
    }

    fn pages(&self, bucket: Bucket) -> Result<Range<u64>, Unavailable> {
        (bucket == self.bucket)
            .then_some(0..self.pages.len() as u64)
            .ok_or(Unavailable::NotHeld)
    }

    fn is_current(&self, _: Bucket) -> bool {
        true
    }

    fn read(&self, _: Bucket, number: PageNumber) -> io::Result<Bytes> {
        self.pages
            .get(number.0 as usize)
            .cloned()
            .ok_or(io::ErrorKind::NotFound.into())
    }
}
