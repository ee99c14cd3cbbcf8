//! The phones of one front.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use lantern_fronts::{Archive, Connection, REPLICAS};
use lantern_protocol::Bucket;
use lantern_subscription::SignedKey;
use lantern_subscription::frames::MAX_SHARINGS;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::sync::Semaphore;

use crate::Options;
use crate::phone::Phone;

pub struct Crowd {
    pub front: usize,
    options: Options,
    pub archive: Archive,
    pub keys: Vec<SignedKey>,
    /// This process's handshakes would otherwise wait for each other until the relay gave up.
    pub dialling: Semaphore,
    pub record: Mutex<Record>,
}

#[derive(Default)]
pub struct Record {
    /// By how many pages came before.
    published: Vec<Instant>,
    /// Subscriptions that still lack pages from before they were made.
    behind: usize,
    /// Answers for new pages that have yet to come.
    owed: usize,
    waits_ms: Vec<u64>,
    caught_up_ms: Vec<u64>,
    pub silences: u64,
    pub failed_dials: u64,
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
    let archive = crate::archive(&lines.next().context("no addresses")??, options)?;
    let keys = runtime.block_on(async {
        Connection::open(&archive, front, Bucket(0))
            .await?
            .keys(REPLICAS)
            .await
    })?;
    let crowd = Arc::new(Crowd {
        front,
        options: options.clone(),
        archive,
        keys,
        dialling: Semaphore::new(4096),
        record: Mutex::default(),
    });
    let phones = if front == 0 {
        options.phones
    } else {
        options.subscriptions.div_ceil(MAX_SHARINGS)
    };
    let (mut running, mut away) = (BTreeMap::new(), Vec::<(usize, Phone)>::new());
    println!("null");
    for line in lines {
        let mut answer = Value::Null;
        match Vec::from_iter(line?.split(' '))[..] {
            ["page"] => {
                (0..options.buckets)
                    .for_each(|bucket| _ = crowd.archive.grow_bucket(Bucket(bucket)));
                let mut record = crowd.record.lock();
                record.published.push(Instant::now());
                record.owed += options.subscriptions;
            }
            ["return", over_ms] => {
                for (index, phone) in away.drain(..) {
                    crowd.record.lock().behind += phone.subscriptions();
                    let (crowd, began) = (
                        crowd.clone(),
                        Instant::now()
                            + Duration::from_millis(rand::random_range(0..=over_ms.parse()?)),
                    );
                    let following = async move { phone.follow(&crowd, began).await.unwrap() };
                    running.insert(index, runtime.spawn(following));
                }
            }
            ["leave", one_in, missed] => {
                for index in (0..phones).step_by(one_in.parse()?) {
                    running.remove(&index).inspect(|task| task.abort());
                    let (bucket, count) = (
                        Bucket(index as u16 % options.buckets),
                        (options.subscriptions + index) / phones,
                    );
                    away.push((
                        index,
                        Phone::prepare(&crowd, bucket, count, missed.parse()?),
                    ));
                }
            }
            ["night", count] => {
                for phone in 0..count.parse()? {
                    crowd.record.lock().behind += 1;
                    let crowd = crowd.clone();
                    runtime.spawn(async move {
                        tokio::time::sleep(Duration::from_millis(100 * phone)).await;
                        Phone::read_night(&crowd).await.unwrap()
                    });
                }
            }
            ["busy"] => answer = crowd.is_busy().into(),
            ["report"] => answer = crowd.report(),
            _ => bail!("no such order"),
        }
        println!("{answer}");
    }
    Ok(())
}

impl Crowd {
    pub fn note_new_page(&self, bucket: Bucket, page: u64) {
        let mut record = self.record.lock();
        let wait = record.published[(page - self.options.past_pages(bucket)) as usize].elapsed();
        record.waits_ms.push(wait.as_millis() as u64);
        record.owed -= 1;
    }

    pub fn note_caught_up(&self, began: Instant) {
        let mut record = self.record.lock();
        record.behind -= 1;
        record.caught_up_ms.push(began.elapsed().as_millis() as u64);
    }

    fn is_busy(&self) -> bool {
        let record = self.record.lock();
        record.behind + record.owed > 0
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
            "still_behind": record.behind,
            "new_pages_owed": record.owed,
            "failed_dials": std::mem::take(&mut record.failed_dials),
            "silences": std::mem::take(&mut record.silences),
        })
    }
}
