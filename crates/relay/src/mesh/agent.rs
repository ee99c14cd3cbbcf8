//! A link that an organizer's agent dialled.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use lantern_link::{Link, Receiver, Sender, Traffic, encode};
use lantern_protocol::clock::now_ms;
use lantern_protocol::{Directory, PageNumber, PublicKey, Shard};
use lantern_relay_core::{Input, Wanted};
use lantern_round::{Offer, ToAgent, ToRelay};
use tokio::task::{AbortHandle, JoinSet};

use super::Mesh;
use super::receipts;
use crate::message::IN_ORDER;
use crate::rounds::Arrival;
use crate::versions::Versions;

/// Room for any frame but an offer.
const SMALL_FRAME_BYTES: usize = 4096;

/// The tasks that feed one agent. They end with its link.
#[derive(Default)]
struct Feeds {
    tasks: JoinSet<()>,
    receipts: HashMap<Shard, AbortHandle>,
    recalls: HashMap<Shard, AbortHandle>,
}

pub async fn read_requests(
    mesh: &Arc<Mesh>,
    agent: PublicKey,
    mut link: Receiver,
    sender: Sender,
) -> io::Result<()> {
    let mut directories = mesh.versions.watch();
    directories.mark_changed();
    let mut feeds = Feeds::default();
    let stamp = mesh.contacts.stamp(&agent);
    let mut greeted = false;
    let shortcut = mesh.clone();
    link.shortcut(
        move |request| match (request, shortcut.rounds.try_reserve()) {
            (
                ToRelay::Offer {
                    shard,
                    round,
                    offer,
                },
                Ok(room),
            ) => {
                shortcut.contacts.note_offer(agent, shard, round);
                room.send(Arrival::Input(Input::Offer(agent, shard, round, offer)));
                true
            }
            _ => false,
        },
    );
    loop {
        let request = tokio::select! {
            biased;
            _ = directories.changed() => {
                let versions = mesh.versions.get();
                let limits = versions.current_and_coming(now_ms()).map(|each| offer_bytes(each, &agent));
                link.limit_frames(SMALL_FRAME_BYTES + limits.max().unwrap_or(0));
                continue;
            }
            request = link.receive() => request?,
        };
        mesh.contacts.note_alive(agent);
        match request {
            ToRelay::Hello { directory, release } => {
                if !std::mem::replace(&mut greeted, true) {
                    mesh.contacts.note_release(agent, release);
                    let welcome = encode(&ToAgent::Welcome { stamp });
                    sender.feed(IN_ORDER, welcome).await;
                    (feeds.tasks).spawn(feed_directories(
                        mesh.versions.clone(),
                        directory,
                        sender.clone(),
                    ));
                }
            }
            ToRelay::Offer {
                shard,
                round,
                offer,
            } => {
                mesh.contacts.note_offer(agent, shard, round);
                mesh.pass_on(Input::Offer(agent, shard, round, offer)).await;
            }
            ToRelay::Follow { shard, from } => {
                feeds.follow((mesh, agent), shard, Wanted::Receipts(from), &sender)?
            }
            ToRelay::Watch { shard } => {
                feeds.follow((mesh, agent), shard, Wanted::Numbers, &sender)?
            }
            ToRelay::Unfollow { shard } => feeds.unfollow(shard),
            ToRelay::Recall { shard, number } => {
                feeds.recall((mesh, agent), shard, number, &sender)?
            }
            ToRelay::Show(certified) => {
                (mesh.shards.get(certified.receipt.shard))
                    .inspect(|it| it.replica.show(&certified));
            }
            ToRelay::Stamp(stamp) => mesh.contacts.note_stamp(agent, stamp),
            ToRelay::Budget(message) => mesh.pass_on(Input::AgentBudget(agent, message)).await,
        }
    }
}

/// Gives a former agent the versions that it lacks, since any may list its new key, and takes nothing from it.
pub async fn tell_of_removal(versions: Versions, mut link: Link) -> io::Result<()> {
    link.carry(Traffic::Agent);
    link.receiver.limit_frames(SMALL_FRAME_BYTES);
    let directories = versions.get();
    let latest = directories.latest().version;
    let known = match link.receiver.receive().await? {
        ToRelay::Hello { directory, .. } if directory < latest => directory,
        _ => return Ok(()),
    };
    for next in (known + 1..=latest).filter_map(|it| directories.version(it)) {
        let frame = encode(&ToAgent::Directory(next.file()));
        link.sender.feed(IN_ORDER, frame).await;
    }
    // Closing the link would drop what it has yet to send.
    std::future::pending().await
}

impl Feeds {
    fn follow(
        &mut self,
        (mesh, agent): (&Mesh, PublicKey),
        shard: Shard,
        wanted: Wanted,
        sender: &Sender,
    ) -> io::Result<()> {
        self.unfollow(shard);
        let to = recipient((mesh, agent), shard, sender)?;
        let feed = receipts::feed(mesh.shards.clone(), shard, wanted, to);
        self.receipts.insert(shard, self.tasks.spawn(feed));
        Ok(())
    }

    /// It replaces the shard's last request, so that no agent can queue up reads.
    fn recall(
        &mut self,
        (mesh, agent): (&Mesh, PublicKey),
        shard: Shard,
        number: PageNumber,
        sender: &Sender,
    ) -> io::Result<()> {
        let to = recipient((mesh, agent), shard, sender)?;
        let recall = receipts::recall(mesh.shards.clone(), shard, number, to);
        let last = self.recalls.insert(shard, self.tasks.spawn(recall));
        self.end(last);
        Ok(())
    }

    fn unfollow(&mut self, shard: Shard) {
        let feed = self.receipts.remove(&shard);
        self.end(feed);
    }

    fn end(&mut self, task: Option<AbortHandle>) {
        task.inspect(AbortHandle::abort);
        while self.tasks.try_join_next().is_some() {}
    }
}

fn recipient(
    (mesh, agent): (&Mesh, PublicKey),
    shard: Shard,
    sender: &Sender,
) -> io::Result<receipts::Recipient> {
    if shard.0 >= mesh.versions.get().latest().settings.shards {
        return Err(io::Error::other("there is no such shard"));
    }
    Ok(receipts::Recipient {
        agent,
        sender: sender.clone(),
        versions: mesh.versions.clone(),
    })
}

fn offer_bytes(directory: &Directory, agent: &PublicKey) -> usize {
    let entry = directory.organizer_with_key(agent);
    let most = entry.map(|it| directory.channels(it.id).unwrap_or(it.lanes));
    most.map_or(0, |columns| Offer::most_bytes(directory, columns))
}

async fn feed_directories(versions: Versions, mut known: u32, sender: Sender) {
    let mut changes = versions.watch();
    loop {
        while let Some(next) = versions.get().to_pass_on(known.saturating_add(1)) {
            sender
                .feed(IN_ORDER, encode(&ToAgent::Directory(next)))
                .await;
            known += 1;
        }
        if changes.changed().await.is_err() {
            return;
        }
    }
}
