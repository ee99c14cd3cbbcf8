//! Feeding one shard's receipts to one agent, in order of page number.

use bytes::Bytes;
use lantern_link::{Order, Sender, encode};
use lantern_protocol::{PageNumber, Shard};
use lantern_relay_core::{Due, Feed, Wanted};
use lantern_round::{Refusal, ToAgent};
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::timeout_at;

use crate::message::in_shard_order;
use crate::shards::{Held, Shards, receipt_frame};

/// Agents that catch up share this many threads, however slow the disk is.
static READERS: Semaphore = Semaphore::const_new(2);

/// Sends what the replica holds and then each new receipt, until it can no longer keep up to date.
pub async fn feed(shards: Shards, shard: Shard, wanted: Wanted, sender: Sender) {
    let refusal = match shards.get(shard) {
        Some(held) => follow(&held, shard, wanted, &sender).await,
        None => Refusal::NotAReplica,
    };
    let frame = encode(&ToAgent::CannotFollow { shard, refusal });
    sender.feed(in_shard_order(shard), frame).await;
}

async fn follow(held: &Held, shard: Shard, wanted: Wanted, sender: &Sender) -> Refusal {
    let archive = held.replica.archive();
    let mut changes = held.progress.clone();
    let mut feed = Feed::new(wanted, archive.pages());
    let order = match wanted {
        Wanted::Receipts(_) => in_shard_order(shard),
        Wanted::Numbers => Order::Note,
    };
    loop {
        let progress = changes.borrow_and_update().clone();
        while let Some(due) = feed.poll(archive.pages()) {
            let frame = match (due, &progress.newest) {
                (Due::Number(number), _) => Some(encode(&ToAgent::Published { shard, number })),
                (Due::Receipt(number), Some((newest, frame))) if *newest == number => {
                    Some(frame.clone())
                }
                (Due::Receipt(number), _) => read(held, number).await,
            };
            match frame {
                Some(frame) if sender.feed(order, frame.clone()).await => {}
                _ => return Refusal::CatchingUp,
            }
        }
        let changed = match progress.trouble {
            None => changes.changed().await,
            Some((refusal, from)) => match timeout_at(from, changes.changed()).await {
                Ok(changed) => changed,
                Err(_) => return refusal,
            },
        };
        if changed.is_err() {
            return Refusal::NotAReplica;
        }
    }
}

async fn read(held: &Held, number: PageNumber) -> Option<Bytes> {
    let permit = READERS.acquire().await.ok()?;
    let archive = held.replica.archive();
    let read = spawn_blocking(move || {
        let _permit = permit;
        receipt_frame(&archive.receipt(number).ok()?)
    });
    read.await.ok()?
}
