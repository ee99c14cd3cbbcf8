//! The mesh listener: admits the keys that the directory lists, with one link for each.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::time::Duration;

use lantern_link::{Acceptor, GoBetween, Link, Sender, Traffic};
use lantern_protocol::clock::now_ms;
use lantern_protocol::{Directories, Directory, PublicKey, RelayId};
use lantern_relay_core::Input;
use lantern_serve::Lobby;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, Id, JoinSet};
use tokio::time::{interval, sleep, timeout};

use super::unlisted::{self, VISIT};
use super::{Mesh, agent, peer};
use crate::rounds::Arrival;

const MAX_HANDSHAKES: usize = 1024;
/// How often the links are compared with the directory in force.
const REVIEW_PERIOD: Duration = Duration::from_secs(1);
/// Links at once from keys that were never listed. Each may fill memory with a directory's length.
const MAX_STRANGERS: usize = 2;
/// Links that come through other relays count as one network's.
const BY_DETOUR: IpAddr = IpAddr::V4(Ipv4Addr::UNSPECIFIED);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
enum Caller {
    Relay(RelayId),
    Agent,
}

struct Admitted {
    caller: Caller,
    sender: Sender,
    session: AbortHandle,
}

struct Listener {
    mesh: Arc<Mesh>,
    acceptor: Acceptor,
    go_between: GoBetween,
    handshakes: JoinSet<(io::Result<Link>, IpAddr)>,
    shaking: Lobby,
    sessions: JoinSet<PublicKey>,
    admitted: HashMap<PublicKey, Admitted>,
    /// One at a time for each key that was once listed.
    farewells: HashMap<PublicKey, AbortHandle>,
    strangers: Lobby,
    reviewed_version: u32,
}

pub async fn listen(
    mesh: Arc<Mesh>,
    socket: TcpListener,
    acceptor: Acceptor,
    go_between: GoBetween,
) {
    let mut listener = Listener {
        acceptor,
        go_between,
        mesh,
        handshakes: JoinSet::new(),
        shaking: Lobby::new(MAX_HANDSHAKES),
        sessions: JoinSet::new(),
        admitted: HashMap::new(),
        farewells: HashMap::new(),
        strangers: Lobby::new(MAX_STRANGERS),
        reviewed_version: 0,
    };
    let mut review = interval(REVIEW_PERIOD);
    loop {
        tokio::select! {
            accepted = socket.accept() => match accepted {
                Ok((stream, from)) => listener.shake_hands(stream, from.ip()),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a link");
                    sleep(ACCEPT_RETRY).await;
                }
            },
            Some(shaken) = listener.handshakes.join_next() => {
                if let Ok((Ok(link), from)) = shaken {
                    listener.admit(link, from).await;
                }
            }
            link = listener.go_between.accept() => listener.admit(link, BY_DETOUR).await,
            Some(ended) = listener.sessions.join_next_with_id() => {
                if let Ok((task, key)) = ended {
                    listener.forget(task, key).await;
                }
            }
            _ = review.tick() => listener.drop_revoked().await,
        }
    }
}

impl Listener {
    fn shake_hands(&mut self, stream: TcpStream, from: IpAddr) {
        let acceptor = self.acceptor.clone();
        let handshake = async move { (acceptor.accept(stream).await, from) };
        self.shaking.enter(from, self.handshakes.spawn(handshake));
    }

    async fn admit(&mut self, mut link: Link, from: IpAddr) {
        let key = link.peer;
        let Some(caller) = identify(&self.mesh, &self.mesh.versions.get(), &key) else {
            self.exchange_versions(link, from);
            return tracing::debug!(%key, "refused a key that is not in the directory");
        };
        link.carry(match caller {
            Caller::Relay(_) => Traffic::Relay,
            Caller::Agent => Traffic::Agent,
        });
        self.go_between.serve(&mut link);
        self.mesh.contacts.note_link(key);
        let sender = link.sender.clone();
        if caller == Caller::Agent {
            let linked = Arrival::AgentLinked(key, sender.clone());
            self.mesh.rounds.send(linked).await.ok();
        }
        let mesh = self.mesh.clone();
        let session = self.sessions.spawn(async move {
            let ended = match caller {
                Caller::Relay(id) => {
                    peer::read_calls(&mesh, (id, key), link.receiver, link.sender).await
                }
                Caller::Agent => agent::read_requests(&mesh, key, link.receiver, link.sender).await,
            };
            if let Err(cause) = ended {
                tracing::debug!(?caller, %cause, "a link ended");
            }
            key
        });
        let admitted = Admitted {
            caller,
            sender,
            session,
        };
        if let Some(earlier) = self.admitted.insert(key, admitted) {
            earlier.sender.displace();
            earlier.session.abort();
        }
    }

    /// A caller that was off when it left the directory has no other way to learn of that. And one
    /// that was never listed may be in a version that this relay has missed.
    fn exchange_versions(&mut self, link: Link, from: IpAddr) {
        let (key, mesh, directories) = (link.peer, self.mesh.clone(), self.mesh.versions.get());
        let mut newest_first = directories.iter().rev();
        let farewell = match newest_first.find_map(|it| listed_as(it, &key)) {
            Some(Caller::Agent) => {
                let telling = agent::tell_of_removal(mesh.versions.clone(), link);
                tokio::spawn(timeout(VISIT, telling))
            }
            Some(Caller::Relay(_)) => {
                tokio::spawn(timeout(VISIT, unlisted::receive(mesh, link, true)))
            }
            None => {
                if self.strangers.has_room_for(from) {
                    let visit = unlisted::receive(mesh, link, false);
                    let visit = tokio::spawn(timeout(VISIT, visit));
                    self.strangers.enter(from, visit.abort_handle());
                }
                return;
            }
        };
        let earlier = self.farewells.insert(key, farewell.abort_handle());
        earlier.inspect(|it| it.abort());
    }

    /// Does nothing if a newer link has taken the place of this task's.
    async fn forget(&mut self, task: Id, key: PublicKey) {
        let Some(admitted) = self.admitted.get(&key).filter(|it| it.session.id() == task) else {
            return;
        };
        admitted.session.abort();
        if admitted.caller == Caller::Agent {
            self.mesh.pass_on(Input::AgentUnlinked(key)).await;
        }
        self.admitted.remove(&key);
    }

    async fn drop_revoked(&mut self) {
        let directories = self.mesh.versions.get();
        let version = directories.at_time(now_ms()).version;
        let is_new = std::mem::replace(&mut self.reviewed_version, version) != version;
        // A relay that was taken back for its vote loses that with no new version.
        let revoked: Vec<(Id, PublicKey)> = (self.admitted.iter())
            .filter(|(_, it)| is_new || it.caller != Caller::Agent)
            .filter(|(key, it)| identify(&self.mesh, &directories, key) != Some(it.caller))
            .map(|(key, it)| (it.session.id(), *key))
            .collect();
        for (task, key) in revoked {
            self.forget(task, key).await;
        }
    }
}

/// A newcomer may link before its version takes effect, so that it is ready when that happens.
fn identify(mesh: &Mesh, directories: &Directories, key: &PublicKey) -> Option<Caller> {
    directories
        .current_and_coming(now_ms())
        .find_map(|directory| listed_as(directory, key))
        .or_else(|| {
            let mut voters = mesh.departing_voters(directories).into_iter();
            Some(Caller::Relay(voters.find(|it| it.card.signing == *key)?.id))
        })
}

fn listed_as(directory: &Directory, key: &PublicKey) -> Option<Caller> {
    let relay = directory.relay_with_key(key).map(|it| Caller::Relay(it.id));
    relay.or_else(|| directory.organizer_with_key(key).map(|_| Caller::Agent))
}
