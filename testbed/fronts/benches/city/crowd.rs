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
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinSet;

use crate::Options;
use crate::phone::Phone;

pub struct Crowd {
    pub front: usize,
    pub options: Options,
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
    pub behind: usize,
    /// Answers for new pages that have yet to come.
    owed: usize,
    waits_ms: Vec<u64>,
    caught_up_ms: Vec<u64>,
    /// From opening or waking to the newest page.
    pub newest_ms: Vec<u64>,
    /// The pages that dozers have read, and the bytes that those took.
    pub dozed: (u64, u64),
    is_dozing: bool,
    pub silences: u64,
    pub failed_dials: u64,
    /// The times that a relay had no room for a subscription.
    pub refusals: u64,
}

pub fn run(front: usize, options: &Options) -> Result<()> {
    std::panic::set_hook(Box::new(|wrong| {
        eprintln!("{wrong}");
        std::process::exit(1);
    }));
    let mut lines = std::io::stdin().lines();
    let archive = crate::archive(&lines.next().context("no addresses")??, options)?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(if front == 0 { 4 } else { 2 })
        .enable_all()
        .build()?;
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
    let subscriptions = options.subscriptions_at(front);
    let phones = if front == 0 {
        options.phones
    } else {
        subscriptions.div_ceil(MAX_SHARINGS)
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
                record.owed += if record.is_dozing { 0 } else { subscriptions };
            }
            ["return", over_ms] => {
                for (index, mut phone) in away.drain(..) {
                    crowd.record.lock().behind += phone.subscriptions();
                    let (crowd, began) = (
                        crowd.clone(),
                        Instant::now()
                            + Duration::from_millis(rand::random_range(0..=over_ms.parse()?)),
                    );
                    let (leave, left) = oneshot::channel::<()>();
                    let following = async move {
                        tokio::select! {
                            ended = phone.follow_when_let_in(&crowd, began) => ended.unwrap(),
                            _ = left => {}
                        }
                        phone
                    };
                    running.insert(index, (leave, runtime.spawn(following)));
                }
            }
            [how @ ("leave" | "move"), one_in, missed] => {
                let (missed, mut leaving) = (missed.parse()?, JoinSet::new());
                for index in (0..phones).step_by(one_in.parse()?) {
                    let (crowd, keeps_question) = (crowd.clone(), how == "leave");
                    let visit = running.remove(&index).map(|(_leave, visit)| visit);
                    let count = (subscriptions + index) / phones;
                    let bucket = Bucket(index as u16 % options.buckets);
                    let prepare = async move {
                        let mut phone = match visit {
                            Some(visit) if keeps_question => visit.await.unwrap(),
                            _ => Phone::new(bucket, count),
                        };
                        phone.prepare(&crowd, missed);
                        (index, phone)
                    };
                    leaving.spawn_on(prepare, runtime.handle());
                }
                away.extend(runtime.block_on(leaving.join_all()));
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
            [order @ ("open" | "morning")] => {
                let (count, seconds) = match order {
                    "open" => (1, 0),
                    _ => (options.morning_phones(front), options.morning_seconds),
                };
                for _ in 0..count {
                    crowd.record.lock().behind += 1;
                    let crowd = crowd.clone();
                    runtime.spawn(async move {
                        let after = Duration::from_secs(seconds).mul_f64(rand::random());
                        tokio::time::sleep(after).await;
                        Phone::open_in_the_morning(&crowd).await.unwrap()
                    });
                }
            }
            ["doze"] => {
                crowd.record.lock().is_dozing = true;
                for (_, phone) in away.drain(..) {
                    crowd.record.lock().behind += 1;
                    let crowd = crowd.clone();
                    runtime.spawn(async move { phone.doze(&crowd).await.unwrap() });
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
        record.owed = record.owed.saturating_sub(1);
    }

    pub fn note_caught_up(&self, began: Instant) {
        let mut record = self.record.lock();
        record.behind = record.behind.saturating_sub(1);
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
            "newest_ms": spread(&mut record.newest_ms),
            "dozers_bytes_a_page": record.dozed.1.checked_div(record.dozed.0),
            "still_behind": record.behind,
            "new_pages_owed": record.owed,
            "failed_dials": std::mem::take(&mut record.failed_dials),
            "refusals": std::mem::take(&mut record.refusals),
            "silences": std::mem::take(&mut record.silences),
        })
    }
}
