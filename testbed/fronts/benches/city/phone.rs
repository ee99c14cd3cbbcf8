//! One connection's subscriptions: following new pages, and reading those that were missed.

mod sleepers;

use std::net::Ipv4Addr;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use lantern_fronts::Connection;
use lantern_protocol::Bucket;
use lantern_serve::Source;
use lantern_subscription::frames::{
    MAX_FETCH_PAGES, MAX_FETCHES, Reply, Request, Run, Trouble, Vouched,
};
use lantern_subscription::wire::Frame;

use crate::NIGHT_PAGES;
use crate::crowd::Crowd;
use crate::reader::Reader;

/// A byte's time at 10 Mbit/s, with packets' headers.
const BYTE: Duration = Duration::from_nanos(840);
const FETCHES_IN_FLIGHT: usize = 4;

pub struct Phone {
    bucket: Bucket,
    missed: Range<u64>,
    subscribers: Vec<Reader>,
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
    pub fn new(bucket: Bucket, subscriptions: usize) -> Self {
        Self {
            bucket,
            missed: 0..0,
            subscribers: (0..subscriptions as u8).map(Reader::new).collect(),
            requests: Vec::new(),
        }
    }

    /// Real phones seal and ask on processors of their own, so that is done before the clock starts.
    pub fn prepare(&mut self, crowd: &Crowd, missed: u64) {
        let subscribers = self.subscribers.iter_mut();
        self.requests = subscribers
            .map(|it| it.subscribe(crowd, self.bucket))
            .collect();
        let end = crowd.archive.pages(self.bucket).unwrap().end;
        self.missed = end - missed..end;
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

    /// She comes back when she is told to, with new shares or questions.
    pub async fn follow_when_let_in(&mut self, crowd: &Crowd, mut began: Instant) -> Result<()> {
        tokio::time::sleep_until(began.into()).await;
        loop {
            let Err(error) = self.follow(crowd, began).await else {
                return Ok(());
            };
            let Some(&Trouble::Full { wait_ms }) = error.downcast_ref() else {
                return Err(error);
            };
            crowd.record.lock().refusals += 1;
            tokio::time::sleep(Duration::from_millis(wait_ms.into())).await;
            if self.requests.is_empty() {
                let missed = self.missed.clone();
                *self = Self::new(self.bucket, self.subscriptions());
                self.prepare(crowd, 0);
                self.missed = missed;
            }
            if crowd.options.overload {
                crowd.record.lock().behind += self.subscriptions();
                began = Instant::now();
            }
        }
    }

    async fn follow(&mut self, crowd: &Crowd, began: Instant) -> Result<()> {
        for _ in (1..self.subscriptions()).filter(|_| crowd.front == 0 && !self.missed.is_empty()) {
            self.dial(crowd).await?.send(&[Request::Keys]).await?;
        }
        let mut connection = self.dial(crowd).await?;
        let keys = connection.keys(1).await?;
        if crowd.options.overload {
            // Her partners were chosen beforehand, so she stays away where a real phone would choose others.
            if keys.iter().all(|it| it.relay.0 != 0) {
                bail!(Trouble::Full { wait_ms: 5000 });
            }
            let end = crowd.archive.pages(self.bucket).unwrap().end;
            self.missed = end..end;
        }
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
                Reply::Vouched(run) => run.sharing.0,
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
            if !matches!(
                &reply,
                Reply::Run(Run {
                    is_pushed: false,
                    ..
                }) | Reply::Vouched(Vouched {
                    is_pushed: false,
                    ..
                })
            ) {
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
        let (mut phone, began) = (Self::new(Bucket(0), 1), Instant::now());
        phone.prepare(crowd, 0);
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
            _ => return Err(anyhow::Error::new(trouble).context(format!("{reply:?}"))),
        }
    }
    Ok(reply)
}
