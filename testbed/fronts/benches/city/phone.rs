//! One connection's subscriptions: following new pages, and reading those that were missed.

use std::net::Ipv4Addr;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use lantern_fronts::{Connection, Subscriber};
use lantern_protocol::Bucket;
use lantern_serve::Source;
use lantern_subscription::frames::{MAX_FETCH_PAGES, MAX_FETCHES, Reply, Request, Trouble};
use lantern_subscription::wire::Frame;
use rand::seq::SliceRandom;

use crate::NIGHT_PAGES;
use crate::crowd::Crowd;

/// A byte's time at 10 Mbit/s, with packets' headers.
const BYTE: Duration = Duration::from_nanos(840);
const FETCHES_IN_FLIGHT: usize = 4;

pub struct Phone {
    bucket: Bucket,
    missed: Range<u64>,
    subscribers: Vec<Subscriber>,
    requests: Vec<Request>,
}

/// One subscription's.
#[derive(Clone, Default)]
struct Backlog {
    /// The next is last.
    wanted: Vec<Range<u64>>,
    asked: Vec<Range<u64>>,
    /// The first page that is neither part of it, nor has been pushed.
    end: u64,
    read: u64,
    is_done: bool,
}

impl Phone {
    /// Real phones seal their shares on processors of their own, so that is done before the clock starts.
    pub fn prepare(crowd: &Crowd, bucket: Bucket, subscriptions: usize, missed: u64) -> Self {
        let (archive, mut keys, rng) = (&crowd.archive, crowd.keys.clone(), &mut rand::rng());
        let subscribe = |number| {
            keys[1..].shuffle(rng);
            let mut subscriber =
                Subscriber::new(archive, number, (bucket, Some(keys[0].relay)), rng);
            let request = subscriber.subscribe(archive, &keys[..4], rng);
            (subscriber, request)
        };
        let (subscribers, requests) = (0..subscriptions as u8).map(subscribe).unzip();
        let end = archive.pages(bucket).unwrap().end;
        Self {
            bucket,
            missed: end - missed..end,
            subscribers,
            requests,
        }
    }

    pub fn subscriptions(&self) -> usize {
        self.subscribers.len()
    }

    async fn dial(&self, crowd: &Crowd) -> Result<Connection> {
        let _dialling = crowd.dialling.acquire().await?;
        let source = Ipv4Addr::new(127, 0, rand::random_range(16..255), rand::random());
        loop {
            match Connection::open_from(source, &crowd.archive, crowd.front, self.bucket).await {
                Ok(connection) => return Ok(connection),
                Err(_) => crowd.record.lock().failed_dials += 1,
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }

    pub async fn follow(mut self, crowd: &Crowd, began: Instant) -> Result<()> {
        tokio::time::sleep_until(began.into()).await;
        for _ in (1..self.subscriptions()).filter(|_| crowd.front == 0 && !self.missed.is_empty()) {
            self.dial(crowd).await?.send(&[Request::Keys]).await?;
        }
        let mut connection = self.dial(crowd).await?;
        connection.keys(1).await?;
        let follows = self
            .subscribers
            .iter()
            .map(|it| it.follow(self.missed.start));
        let requests = std::mem::take(&mut self.requests).into_iter().zip(follows);
        connection
            .send(&Vec::from_iter(requests.flat_map(<[_; 2]>::from)))
            .await?;
        let mut backlogs = vec![
            Backlog {
                end: self.missed.start,
                ..Backlog::default()
            };
            self.subscriptions()
        ];
        let in_flight = FETCHES_IN_FLIGHT.min(MAX_FETCHES / self.subscriptions());
        loop {
            let reply = receive(crowd, &mut connection).await?;
            let index = usize::from(match &reply {
                Reply::Following { sharing, .. }
                | Reply::Next { sharing, .. }
                | Reply::Trouble { sharing, .. }
                | Reply::Fetched { sharing, .. } => sharing.0,
                Reply::Run(run) => run.sharing.0,
                _ => continue,
            });
            let (subscriber, backlog) = (&mut self.subscribers[index], &mut backlogs[index]);
            match &reply {
                Reply::Following { from, .. } => {
                    backlog.wanted.extend(blocks(backlog.end..*from));
                    backlog.end = backlog.end.max(*from);
                }
                // A real phone would replace that partner, which also has all four answer again.
                Reply::Trouble { fetch: None, .. } => {
                    connection.send(&[subscriber.follow(backlog.end)]).await?
                }
                Reply::Fetched { answered, .. } => backlog.end_fetch(answered),
                _ => {}
            }
            let mut pages = subscriber.check(&crowd.archive, &reply);
            if !matches!(&reply, Reply::Run(run) if !run.is_pushed) {
                pages.retain(|page| *page >= backlog.end);
                backlog.end += pages.len() as u64;
            }
            for page in pages {
                match self.missed.contains(&page) {
                    true => backlog.read += 1,
                    false => crowd.note_new_page(self.bucket, page),
                }
            }
            if !backlog.is_done && backlog.read == self.missed.end - self.missed.start {
                backlog.is_done = true;
                crowd.note_caught_up(began);
            }
            while let Some(pages) = backlog.next_fetch(in_flight) {
                connection.send(&[subscriber.fetch(pages)]).await?;
            }
        }
    }

    pub async fn read_night(crowd: &Crowd) -> Result<()> {
        let (mut phone, began) = (Self::prepare(crowd, Bucket(0), 1, 0), Instant::now());
        let mut connection = phone.dial(crowd).await?;
        connection.send(&phone.requests).await?;
        let mut backlog = Backlog {
            wanted: blocks(0..NIGHT_PAGES),
            ..Backlog::default()
        };
        let mut link_free = began;
        while backlog.read < NIGHT_PAGES {
            while let Some(pages) = backlog.next_fetch(FETCHES_IN_FLIGHT) {
                connection
                    .send(&[phone.subscribers[0].fetch(pages)])
                    .await?;
            }
            let reply = receive(crowd, &mut connection).await?;
            link_free = link_free.max(Instant::now()) + BYTE * reply.encode().len() as u32;
            tokio::time::sleep_until(link_free.into()).await;
            backlog.read += phone.subscribers[0].check(&crowd.archive, &reply).len() as u64;
            if let Reply::Fetched { answered, .. } = &reply {
                backlog.end_fetch(answered);
            }
        }
        crowd.note_caught_up(began);
        Ok(())
    }
}

impl Backlog {
    fn next_fetch(&mut self, in_flight: usize) -> Option<Range<u64>> {
        let pages = self.wanted.pop_if(|_| self.asked.len() < in_flight)?;
        self.asked.push(pages.clone());
        Some(pages)
    }

    fn end_fetch(&mut self, answered: &Range<u64>) {
        let ended = self.asked.extract_if(.., |it| it.start == answered.start);
        (self.wanted).extend(
            ended
                .map(|it| answered.end..it.end)
                .filter(|it| !it.is_empty()),
        );
    }
}

fn blocks(pages: Range<u64>) -> Vec<Range<u64>> {
    let block =
        |nth| pages.start.max(nth * MAX_FETCH_PAGES)..pages.end.min((nth + 1) * MAX_FETCH_PAGES);
    let all = (pages.start / MAX_FETCH_PAGES..=pages.end / MAX_FETCH_PAGES).map(block);
    all.filter(|it| !it.is_empty()).collect()
}

/// These phones never share twice, so any trouble but a late page or a fetch that was put off fails the run.
async fn receive(crowd: &Crowd, connection: &mut Connection) -> Result<Reply> {
    let reply = connection.receive().await?;
    if let Reply::Trouble { trouble, fetch, .. } = reply {
        match (trouble, fetch) {
            (Trouble::Silent, _) => crowd.record.lock().silences += 1,
            (Trouble::Full { .. }, Some(_)) => {}
            _ => bail!("{reply:?}"),
        }
    }
    Ok(reply)
}
