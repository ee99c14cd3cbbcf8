//! Feeding one shard's receipts to one agent, in order of page number.

use std::sync::Arc;
use std::time::Duration;

use lantern_link::{Order, Sender, encode};
use lantern_protocol::{CertifiedReceipt, PageNumber, PublicKey, Shard};
use lantern_relay_core::{Due, Feed, Wanted};
use lantern_replica::Receipts;
use lantern_round::{Refusal, ToAgent};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout_at};

use crate::message::in_shard_order;
use crate::shards::{Held, Shards};
use crate::versions::Versions;

/// Agents that catch up share this many threads, however slow the disk is.
static READERS: Semaphore = Semaphore::const_new(2);
/// An old receipt takes a whole round's pages to work out, so each thread reads no faster than this.
const READ_BYTES_PER_MS: usize = 10_000;

/// Whom a feed is for.
pub struct Recipient {
    pub agent: PublicKey,
    pub sender: Sender,
    pub versions: Versions,
}

/// Sends what the replica holds and then each new receipt, until it can no longer keep up to date.
pub async fn feed(shards: Shards, shard: Shard, wanted: Wanted, to: Recipient) {
    let refusal = match shards.get(shard) {
        Some(held) => follow(&held, shard, wanted, &to).await,
        None => Refusal::NotAReplica,
    };
    let frame = encode(&ToAgent::CannotFollow { shard, refusal });
    to.sender.feed(in_shard_order(shard), frame).await;
}

/// Sends one receipt, if the replica holds it.
pub async fn recall(shards: Shards, shard: Shard, number: PageNumber, to: Recipient) {
    if let Some(held) = shards.get(shard)
        && let Some(receipt) = receipt(&held, number, &to).await
    {
        (to.sender)
            .feed(Order::Any, encode(&ToAgent::Recalled(receipt)))
            .await;
    }
}

async fn follow(held: &Held, shard: Shard, wanted: Wanted, to: &Recipient) -> Refusal {
    let archive = held.replica.archive();
    let mut changes = held.progress.clone();
    let mut feed = Feed::new(wanted, archive.pages());
    let order = match wanted {
        Wanted::Receipts(_) => in_shard_order(shard),
        Wanted::Numbers => Order::Any,
    };
    // Half of what the agent allows.
    let slack_ms = to.versions.get().latest().settings.page_gap_ms() / 2;
    let slack = || Duration::from_millis(to.sender.stats().stretch.extra_ms(slack_ms));
    loop {
        let trouble = changes.borrow_and_update().trouble;
        while let Some(due) = feed.poll(archive.pages()) {
            let frame = match due {
                Due::Number(number) => Some(ToAgent::Published { shard, number }),
                Due::Receipt(number) => receipt(held, number, to).await.map(ToAgent::Receipt),
            };
            match frame {
                Some(frame) if to.sender.feed(order, encode(&frame)).await => {}
                _ => return Refusal::CatchingUp,
            }
            // Numbers are two thirds of what agents are sent, and they wait longer for slow relays.
            if matches!(wanted, Wanted::Numbers) && !slack().is_zero() {
                sleep(slack()).await;
                feed.skip_to_newest(archive.pages());
            }
        }
        let changed = match trouble {
            None => changes.changed().await,
            Some((refusal, from)) => {
                // Hundreds of agents who all moved would cost slow relays more than a page.
                match timeout_at(from + slack(), changes.changed()).await {
                    Ok(changed) => changed,
                    Err(_) => return refusal,
                }
            }
        };
        if changed.is_err() {
            return Refusal::NotAReplica;
        }
    }
}

async fn receipt(held: &Held, number: PageNumber, to: &Recipient) -> Option<CertifiedReceipt> {
    let is_it = |it: &&Arc<Receipts>| it.number() == number;
    let kept = held.progress.borrow().receipts.iter().find(is_it).cloned();
    let receipts = match kept {
        Some(kept) => kept,
        None => read(held, number, &to.versions).await?,
    };
    Some(receipts.of(&to.agent))
}

async fn read(held: &Held, number: PageNumber, versions: &Versions) -> Option<Arc<Receipts>> {
    let permit = READERS.acquire().await.ok()?;
    let (archive, directories) = (held.replica.archive(), versions.get());
    let read = spawn_blocking(move || {
        let _permit = permit;
        let certified = archive.certified(number).ok()?;
        let rest_ms = certified.bytes() / READ_BYTES_PER_MS;
        std::thread::sleep(Duration::from_millis(rest_ms as u64));
        certified.receipts(&directories).map(Arc::new)
    });
    read.await.ok()?
}
