//! The organizer who has no agent. The checker plays her, and offers what it likes.

use std::collections::{BTreeSet, HashMap};

use anyhow::{Context, Result};
use lantern_link::{Credentials, connect};
use lantern_local_federation::founding::Local;
use lantern_protocol::RelayId;
use lantern_round::{Offer, Task, ToAgent, ToRelay};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::check::testbed::mesh_listener;

/// What each relay is sent.
pub type Offers = Vec<(RelayId, Offer)>;

/// Answers the first invite to each task with what `offer` makes of its sender and the task. Ends only if a link does.
pub async fn play(
    federation: Local,
    mut offer: impl FnMut(&Local, RelayId, &Task) -> Offers,
) -> Result<()> {
    let me = Credentials::new(federation.organizers.last().context("nobody")?);
    let (mut senders, mut readers) = (HashMap::new(), JoinSet::<Result<()>>::new());
    let (invited, mut invites) = mpsc::unbounded_channel();
    for relay in &federation.directory.relays {
        let address = mesh_listener(relay)?.to_string();
        let mut link = connect(&address, &me, relay.card.signing).await?;
        let (directory, release) = (
            federation.directory.version,
            lantern_protocol::Release::this(),
        );
        link.sender
            .send(&ToRelay::Hello { directory, release })
            .await?;
        senders.insert(relay.id, link.sender);
        let (invited, from) = (invited.clone(), relay.id);
        readers.spawn(async move {
            loop {
                if let ToAgent::Invite(invite) = link.receiver.receive().await? {
                    invited.send((from, invite.task))?;
                }
            }
        });
    }
    let mut answered = BTreeSet::new();
    loop {
        let (from, task) = tokio::select! {
            Some(invite) = invites.recv() => invite,
            Some(ended) = readers.join_next() => return ended?,
        };
        if !answered.insert(task) {
            continue;
        }
        for (relay, offer) in offer(&federation, from, &task) {
            let frame = ToRelay::Offer {
                shard: task.shard(),
                round: task.round(),
                offer,
            };
            let sender = senders.get_mut(&relay).context("an unlisted relay")?;
            sender.send(&frame).await?;
        }
    }
}

pub fn random_column(federation: &Local) -> Vec<u8> {
    let bytes = federation.directory.settings.column_bytes;
    rand::random_iter().take(bytes.into()).collect()
}

/// Each shard gets one kind of garbage in every round, so a kind that aborts rounds stalls it.
pub fn garbage(federation: &Local, leader: RelayId, task: &Task) -> Offers {
    let column = random_column(federation);
    let offer = |to, bytes: &[u8]| (to, Offer::Columns(bytes.to_vec().into()));
    let relays = federation.directory.relays.iter();
    match task.shard().0 % 6 {
        // Noise, and nothing.
        0 => vec![offer(leader, &column)],
        1 => vec![offer(leader, &[])],
        // Not a whole column.
        2 => vec![offer(leader, &column[1..])],
        // Two offers.
        3 => vec![offer(leader, &column), offer(leader, &column)],
        // To every relay but the one that waits for it.
        4 => Vec::from_iter((relays.filter(|it| it.id != leader)).map(|it| offer(it.id, &column))),
        // More lanes than she has.
        _ => vec![offer(leader, &[column, random_column(federation)].concat())],
    }
}
