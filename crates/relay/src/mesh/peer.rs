//! A link that another relay dialled.

use std::io;

use lantern_link::{Order, Receiver, Sender, encode};
use lantern_protocol::clock::now_ms;
use lantern_protocol::{Directories, PublicKey, RelayId};
use lantern_relay_core::Input;

use super::{Mesh, hear};
use crate::message::{Call, IN_ORDER, Reply};

pub async fn read_calls(
    mesh: &Mesh,
    (relay, key): (RelayId, PublicKey),
    mut link: Receiver,
    sender: Sender,
) -> io::Result<()> {
    mesh.peers.called_by(relay);
    let mut theirs = 0;
    let ask_up_to = |version: u32| {
        let ours = mesh.versions.get().latest().version;
        if ours < version {
            sender.push(IN_ORDER, encode(&Reply::Lacks(ours + 1)));
        }
    };
    loop {
        match hear(&mut link, &sender).await? {
            Call::Ping { directory, release } => {
                mesh.contacts.note_release(key, release);
                sender.push(
                    Order::Any,
                    encode(&Reply::Pong {
                        clock_ms: now_ms(),
                        load: mesh.server.load(),
                    }),
                );
                let next = mesh.versions.get().to_pass_on(directory.saturating_add(1));
                if let Some(next) = next {
                    sender.push(IN_ORDER, encode(&Reply::Directory(next)));
                }
                // Our own pings bring a version in a shorter form, so they get until the caller's next.
                ask_up_to(std::mem::replace(&mut theirs, directory));
            }
            Call::Directory(file) => match mesh.take_version(file, Directories::verify).await {
                Ok(()) => ask_up_to(theirs),
                Err(error) => tracing::warn!(%relay, %error, "cannot take a directory"),
            },
            Call::Raft { shard, message } => mesh.shards.deliver(relay, shard, message),
            Call::Budget(message) => mesh.pass_on(Input::PeerBudget(relay, message)).await,
            Call::Follow(shard, message) => mesh.following.handle_peer(relay, shard, message),
        }
    }
}
