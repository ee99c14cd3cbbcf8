//! Two replicas over well-formed pages of random columns.

use std::io;
use std::net::TcpListener;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use lantern_link::Credentials;
use lantern_local_federation::founding;
use lantern_phone::Client;
use lantern_protocol::light::{Ask, Fetch, Introduction, Key, Reply, Share};
use lantern_protocol::{
    Bucket, Certificate, CertifiedPage, Directories, Hash, Header, Page, PageNumber, RelayId,
    Round, Settings, Signature,
};
use lantern_serve::{Limits, Server, Source, Unavailable};
use rand::Rng;

pub struct Archive {
    directories: Arc<Directories>,
    /// By bucket and number. Their signatures are zeros, since only phones check them.
    pages: Vec<Vec<CertifiedPage>>,
    pub heads: Vec<Vec<Hash>>,
    /// Newest pages that the replica catches up on just after it is next asked what it holds.
    pub lacking: AtomicU64,
}

pub struct Reader {
    pub client: Client,
    pub bucket: Bucket,
    keys: [Key; 2],
    counter: u64,
    pub introduction: Option<Introduction>,
    /// Has the source push digests so long after each fetch but the first.
    pub push_after_ms: Option<u16>,
}

impl Archive {
    pub fn serve(
        buckets: u16,
        pages: u64,
        pace: usize,
        limits: Limits,
    ) -> Result<(Arc<Self>, [Server; 2])> {
        let listeners = [
            TcpListener::bind("127.0.0.1:0")?,
            TcpListener::bind("127.0.0.1:0")?,
        ];
        let mut addresses = vec![(String::new(), listeners[1].local_addr()?.to_string()); 6];
        addresses[0].1 = listeners[0].local_addr()?.to_string();
        let settings = Settings {
            shards: 1,
            ..Settings::sized_for(6, 1)
        };
        let local = founding::local(settings, &addresses, &[1], &mut rand::rng())?;
        let column_bytes = local.directory.settings.column_bytes;
        let page = |bucket, number| random_page(Bucket(bucket), number, column_bytes, pace);
        let bucket = |bucket| (0..pages).map(|number| page(bucket, number)).collect();
        let pages: Vec<Vec<_>> = (0..buckets).map(bucket).collect();
        let head = |page: &CertifiedPage| page.page.head(&local.directory);
        let heads = |pages: &Vec<_>| pages.iter().map(head).collect();
        let archive = Arc::new(Self {
            directories: Arc::new(Directories::new(local.directory.clone())?),
            heads: pages.iter().map(heads).collect(),
            pages,
            lacking: 0.into(),
        });
        let start = |relay: usize, listener| {
            let credentials = Credentials::new(&local.relays[relay]);
            Server::start(listener, &credentials, archive.clone(), limits)
        };
        let [one, other] = listeners;
        let servers = [start(0, one)?, start(1, other)?];
        Ok((archive, servers))
    }

    pub fn client(&self, relay: usize) -> Client {
        Client::new(
            &self.directories.latest().relays[relay],
            Duration::from_secs(30),
        )
    }

    /// A connection to `source`, which will pass its fetches on to `partner`.
    pub fn reader(&self, source: usize, partner: usize, bucket: Bucket) -> Result<Reader> {
        let Reply::Met(ticket, key) = self.client(partner).ask(bucket, &Ask::Meet)? else {
            bail!("no ticket");
        };
        let introduction = Introduction {
            key: Key(rand::random()),
            counter: 0,
            partner: RelayId(partner as u16),
            ticket,
        };
        Ok(Reader {
            client: self.client(source),
            bucket,
            keys: [introduction.key, key],
            counter: 0,
            introduction: Some(introduction),
            push_after_ms: None,
        })
    }

    /// Fetches columns from all the pages, and checks them. Returns the reply if it has no sums.
    pub fn fetch(&self, reader: &mut Reader, chosen: &[usize]) -> Result<Option<Reply>> {
        self.fetch_before(self.heads[0].len(), reader, chosen)
    }

    /// The same from the pages before `end`.
    pub fn fetch_before(
        &self,
        end: usize,
        reader: &mut Reader,
        chosen: &[usize],
    ) -> Result<Option<Reply>> {
        let (ask, check) = self.next_fetch(end, reader, chosen);
        match reader.client.ask(reader.bucket, &ask)? {
            Reply::Sums(sums) => check(&sums).map(|()| None),
            other => Ok(Some(other)),
        }
    }

    /// The frame for that, and a check of its sums.
    pub fn next_fetch<'a>(
        &'a self,
        end: usize,
        reader: &mut Reader,
        chosen: &'a [usize],
    ) -> (Ask, impl FnOnce(&[u8]) -> Result<()> + use<'a>) {
        let bucket = reader.bucket;
        let shares = Share::both(reader.keys[0], reader.keys[1], reader.counter);
        reader.counter += 1;
        let columns = end * self.pages[0][0].page.columns().len();
        let fetch = Fetch::new(shares, 0, end as u16, columns, chosen);
        let ask = match (reader.introduction.take(), reader.push_after_ms) {
            (None, Some(after_ms)) => Ask::FetchAndFollow(fetch.clone(), after_ms),
            (introduction, _) => Ask::Fetch(introduction, fetch.clone()),
        };
        let check = move |sums: &[u8]| {
            let (head, mut blocks) = (&self.heads[usize::from(bucket.0)][end - 1], sums.to_vec());
            (shares.iter()).for_each(|share| share.mask(&fetch, head, &mut blocks));
            for (block, place) in blocks.chunks(blocks.len() / chosen.len()).zip(chosen) {
                let is_right = block.starts_with(self.rest_of_column(bucket, *place));
                ensure!(is_right, "a wrong answer");
            }
            Ok(())
        };
        (ask, check)
    }

    /// What the digest leaves out of the column with this place among all of the bucket's.
    pub fn rest_of_column(&self, bucket: Bucket, place: usize) -> &[u8] {
        let pages = &self.pages[usize::from(bucket.0)];
        let pace = pages[0].page.columns().len();
        let column = pages[place / pace].page.columns().nth(place % pace);
        &column.unwrap()[self.directories.latest().settings.digest_bytes.into()..]
    }
}

fn random_page(bucket: Bucket, number: u64, column_bytes: u16, pace: usize) -> CertifiedPage {
    let mut body = vec![0; pace * usize::from(column_bytes)];
    rand::rng().fill_bytes(&mut body);
    let header = Header {
        bucket,
        number: PageNumber(number),
        round: Round(number),
        directory: 1,
        previous: Hash::default(),
    };
    CertifiedPage {
        page: Page {
            header,
            column_bytes,
            body: body.into(),
            places: None,
        },
        certificate: Certificate(vec![(RelayId(0), Signature([0; 64])); 3]),
    }
}

impl Source for Archive {
    fn directories(&self) -> Arc<Directories> {
        self.directories.clone()
    }

    fn accept_directory(&self, _: Bytes) -> Result<(), String> {
        Err("this federation never changes".into())
    }

    fn status(&self) -> serde_json::Value {
        serde_json::Value::Null
    }

    fn pages(&self, bucket: Bucket) -> Result<Range<u64>, Unavailable> {
        let pages = self.pages.get(usize::from(bucket.0));
        Ok(0..pages.ok_or(Unavailable::NotHeld)?.len() as u64 - self.lacking.swap(0, SeqCst))
    }

    fn is_current(&self, _: Bucket) -> bool {
        self.lacking.load(SeqCst) == 0
    }

    fn read(&self, bucket: Bucket, number: PageNumber) -> io::Result<Bytes> {
        Ok(self.pages[usize::from(bucket.0)][number.0 as usize].encode())
    }
}
