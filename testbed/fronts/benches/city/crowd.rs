//! The phones of one front.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use lantern_fronts::{Archive, Connection, REPLICAS, Subscriber};
use lantern_protocol::Bucket;
use lantern_serve::Source;
use lantern_subscription::SignedKey;
use lantern_subscription::frames::{MAX_FETCH_PAGES, MAX_SHARINGS, Reply, Request, Trouble};
use lantern_subscription::wire::Frame;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use serde_json::{Value, json};
use tokio::sync::Semaphore;

use crate::{BUCKETS, NIGHT_PAGES, Options};

/// A byte's time at 10 Mbit/s, with packets' headers.
const BYTE: Duration = Duration::from_nanos(840);
const FETCHES_IN_FLIGHT: usize = 4;

struct Crowd {
    front: usize,
    archive: Archive,
    keys: Vec<SignedKey>,
    /// This process's handshakes would otherwise wait for each other until the relay gave up.
    dialling: Semaphore,
    record: Mutex<Record>,
}

#[derive(Default)]
struct Record {
    /// By how many pages came before.
    published: Vec<Instant>,
    /// Subscriptions that still lack pages from before they were made.
    behind: usize,
    waits_ms: Vec<u64>,
    caught_up_ms: Vec<u64>,
    silences: u64,
}

struct Phone {
    bucket: Bucket,
    cursor: u64,
    subscribers: Vec<Subscriber>,
    requests: Vec<Request>,
}

pub fn run(front: usize, options: &Options) -> Result<()> {
    std::panic::set_hook(Box::new(|wrong| {
        eprintln!("{wrong}");
        std::process::exit(1);
    }));
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(2)
        .enable_all()
        .build()?;
    let mut lines = std::io::stdin().lines();
    let archive = crate::archive(&lines.next().context("no addresses")??)?;
    let keys = runtime.block_on(async {
        Connection::open(&archive, front, Bucket(0))
            .await?
            .keys(REPLICAS)
            .await
    })?;
    let crowd = Arc::new(Crowd {
        front,
        archive,
        keys,
        dialling: Semaphore::new(256),
        record: Mutex::default(),
    });
    let phones = if front == 0 {
        options.phones
    } else {
        options.subscriptions.div_ceil(MAX_SHARINGS)
    };
    let prepare = |phone| {
        crowd.prepare(
            Bucket(phone as u16 % BUCKETS),
            (options.subscriptions + phone) / phones,
        )
    };
    let start = |phone: Phone| {
        crowd.record.lock().behind += phone.subscribers.len();
        let following = crowd.clone().follow(phone, Instant::now());
        runtime.spawn(async { following.await.unwrap() })
    };
    let (mut running, mut away) = (Vec::new(), Vec::new());
    println!("null");
    for line in lines {
        let mut answer = Value::Null;
        match Vec::from_iter(line?.split(' '))[..] {
            ["join"] => {
                running.extend(
                    Vec::from_iter((0..phones).map(prepare))
                        .into_iter()
                        .map(start),
                );
                while crowd.record.lock().behind > 0 {
                    std::thread::sleep(Duration::from_millis(100));
                }
                answer = crowd.report();
            }
            ["page"] => {
                (0..BUCKETS).for_each(|bucket| _ = crowd.archive.grow_bucket(Bucket(bucket)));
                crowd.record.lock().published.push(Instant::now());
            }
            ["leave"] => {
                running.iter().step_by(3).for_each(|task| task.abort());
                away.extend((0..phones).step_by(3).map(prepare));
            }
            ["return"] => running.extend(away.drain(..).map(start)),
            ["night", count] => {
                for phone in 0..count.parse()? {
                    crowd.record.lock().behind += 1;
                    let reading = crowd.clone().read_night(Duration::from_millis(100 * phone));
                    runtime.spawn(async { reading.await.unwrap() });
                }
            }
            ["busy"] => answer = (crowd.record.lock().behind > 0).into(),
            ["report"] => answer = crowd.report(),
            _ => bail!("no such order"),
        }
        println!("{answer}");
    }
    Ok(())
}

impl Crowd {
    fn prepare(&self, bucket: Bucket, subscriptions: usize) -> Phone {
        let (mut keys, rng) = (self.keys.clone(), &mut rand::rng());
        let (subscribers, requests) = (0..subscriptions as u8)
            .map(|number| {
                keys[1..].shuffle(rng);
                let mut subscriber =
                    Subscriber::new(&self.archive, number, (bucket, Some(keys[0].relay)), rng);
                let request = subscriber.subscribe(&self.archive, &keys[..4], rng);
                (subscriber, request)
            })
            .unzip();
        Phone {
            bucket,
            cursor: self.archive.pages(bucket).unwrap().end,
            subscribers,
            requests,
        }
    }

    async fn follow(self: Arc<Self>, mut phone: Phone, began: Instant) -> Result<()> {
        let dialling = self.dialling.acquire().await?;
        let mut connection = Connection::open(&self.archive, self.front, phone.bucket).await?;
        drop(dialling);
        connection.keys(1).await?;
        phone
            .requests
            .extend(phone.subscribers.iter().map(|it| it.follow(phone.cursor)));
        connection
            .send(&std::mem::take(&mut phone.requests))
            .await?;
        // The page that was next when each began, and how many before that it lacks.
        let mut starts = vec![(0, 0); phone.subscribers.len()];
        let first = if phone.bucket == Bucket(0) {
            NIGHT_PAGES
        } else {
            0
        };
        loop {
            let reply = self.receive(&mut connection).await?;
            let (index, again) = match reply {
                Reply::Following {
                    sharing,
                    from,
                    ref held,
                } => {
                    starts[usize::from(sharing.0)] =
                        (held.pages.end, held.pages.end - phone.cursor);
                    (usize::from(sharing.0), phone.cursor..from)
                }
                Reply::Next { sharing, .. } => (sharing.0.into(), 0..0),
                Reply::Run(ref run) => (run.sharing.0.into(), 0..0),
                _ => continue,
            };
            if !again.is_empty() {
                connection
                    .send(&[phone.subscribers[index].fetch(again)])
                    .await?;
            }
            let (pages, (next, lacking)) = (
                phone.subscribers[index].check(&self.archive, &reply),
                &mut starts[index],
            );
            let (mut record, was_behind) = (self.record.lock(), *lacking > 0 || pages.is_empty());
            for page in pages {
                if page < *next {
                    *lacking -= 1;
                } else {
                    let wait = record.published[(page - first) as usize].elapsed();
                    record.waits_ms.push(wait.as_millis() as u64);
                }
            }
            if was_behind && *lacking == 0 {
                record.catch_up(began);
            }
        }
    }

    async fn read_night(self: Arc<Self>, after: Duration) -> Result<()> {
        tokio::time::sleep(after).await;
        let (mut phone, began) = (self.prepare(Bucket(0), 1), Instant::now());
        let mut connection = Connection::open(&self.archive, self.front, phone.bucket).await?;
        connection.send(&phone.requests).await?;
        let starts = (0..NIGHT_PAGES).step_by(MAX_FETCH_PAGES as usize);
        let mut wanted: Vec<Range<u64>> = starts
            .map(|it| it..NIGHT_PAGES.min(it + MAX_FETCH_PAGES))
            .collect();
        let (mut in_flight, mut answered, mut link_free) = (0, 0, began);
        while answered < NIGHT_PAGES {
            while in_flight < FETCHES_IN_FLIGHT
                && let Some(pages) = wanted.pop()
            {
                connection
                    .send(&[phone.subscribers[0].fetch(pages)])
                    .await?;
                in_flight += 1;
            }
            let reply = self.receive(&mut connection).await?;
            link_free = link_free.max(Instant::now()) + BYTE * reply.encode().len() as u32;
            tokio::time::sleep_until(link_free.into()).await;
            answered += phone.subscribers[0].check(&self.archive, &reply).len() as u64;
            in_flight -= usize::from(matches!(reply, Reply::Fetched { .. }));
        }
        self.record.lock().catch_up(began);
        Ok(())
    }

    /// These phones never ask twice, so any trouble but a late page fails the run.
    async fn receive(&self, connection: &mut Connection) -> Result<Reply> {
        let reply = connection.receive().await?;
        match reply {
            Reply::Trouble {
                trouble: Trouble::Silent,
                fetch: None,
                ..
            } => self.record.lock().silences += 1,
            Reply::Trouble { .. } => bail!("{reply:?}"),
            _ => {}
        }
        Ok(reply)
    }

    fn report(&self) -> Value {
        let spread = |values: &mut Vec<u64>| {
            let mut values = std::mem::take(values);
            values.sort_unstable();
            let at = |percent: usize| values.get(values.len().saturating_sub(1) * percent / 100);
            json!({ "count": values.len(), "p50": at(50), "p99": at(99), "max": at(100) })
        };
        let record = &mut *self.record.lock();
        json!({
            "new_page_ms": spread(&mut record.waits_ms),
            "caught_up_ms": spread(&mut record.caught_up_ms),
            "silences": std::mem::take(&mut record.silences),
        })
    }
}

impl Record {
    fn catch_up(&mut self, began: Instant) {
        self.behind -= 1;
        self.caught_up_ms.push(began.elapsed().as_millis() as u64);
    }
}
