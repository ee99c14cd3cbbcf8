//! Writing before speaking: which messages wait for the disk.
//!
//! A vote or an acknowledgement is sealed when it is made, and leaves once all before it is durable. To
//! the peers that is an instant disk behind a slow link. Heartbeats and the rest promise nothing, and leave at once.
//! A report may speak of a later term or entry than is saved, which can only raise a surveyor's floor. It
//! waits for the starts and voters that it shows, since peers rely on our remembering those.

use std::collections::BTreeMap;

use bytes::Bytes;
use lantern_protocol::RelayId;
use raft::SnapshotStatus;
use raft::eraftpb::{Message, MessageType};

use super::group::Group;
use super::writer::Writer;
use crate::membership::relay_id;
use crate::message::{Body, Envelope, RaftMessage};
use crate::starts::Incarnations;
use crate::status::Event;

#[derive(Default)]
pub(super) struct Outbox {
    fresh: Vec<(RelayId, Body)>,
    for_witnesses: Vec<(RelayId, Bytes)>,
    /// Each with the write that it waits for.
    sealed: Vec<(u64, RelayId, Envelope)>,
    /// The starts that each peer last showed that it knows.
    known_to: BTreeMap<RelayId, Incarnations>,
}

fn awaited_write(body: &Body, group: &Group, writer: &Writer) -> u64 {
    use RaftMessage::{Alive, Append, Canvass, Heartbeat, Snapshot, TakeOver, Vote};
    match body {
        Body::Raft { term, message } => match message {
            Alive | Canvass { trial: true, .. } | Vote { trial: true, .. } => 0,
            // A leader's followers write while it does (Ongaro's thesis, section 10.2.1).
            Append { .. } | Heartbeat { .. } | Snapshot(_) | TakeOver
                if *term <= writer.saved().term =>
            {
                0
            }
            _ => writer.covering_log(group),
        },
        Body::Report { .. } => writer.covering_group(group),
        _ => 0,
    }
}

impl Outbox {
    pub fn send(&mut self, to: RelayId, body: Body) {
        self.fresh.push((to, body));
    }

    pub fn broadcast(&mut self, group: &Group, body: &Body) {
        (self.fresh).extend(group.peers().into_iter().map(|peer| (peer, body.clone())));
    }

    pub fn ask_witness(&mut self, to: RelayId, request: Bytes) {
        self.for_witnesses.push((to, request));
    }

    /// An acknowledgement goes to all voters, so that each can count a majority.
    pub fn send_raft(&mut self, group: &mut Group, messages: Vec<Message>) {
        for raw in messages {
            if let (Some(to), Some(message)) = (relay_id(raw.to), RaftMessage::from_raft(&raw)) {
                let is_news =
                    matches!(message, RaftMessage::Appended { index, commit } if index > commit);
                let (term, voters) = (raw.term, group.chain.membership.voters.iter());
                for &other in voters.filter(|&&id| is_news && id != to && id != group.setup.me) {
                    let message = message.clone();
                    self.send(other, Body::Raft { term, message });
                }
                self.send(to, Body::Raft { term, message });
            }
            if raw.msg_type == MessageType::MsgSnapshot {
                // Raft probes after the next heartbeat, and sends it again if it was lost.
                group.raft.report_snapshot(raw.to, SnapshotStatus::Finish);
            }
        }
    }

    pub fn note_known(&mut self, peer: RelayId, starts: &Incarnations) {
        if self.known_to.get(&peer) != Some(starts) {
            self.known_to.insert(peer, starts.clone());
        }
    }

    /// Lets out all that may go.
    pub fn post(&mut self, group: &Group, writer: &Writer, emit: &mut impl FnMut(Event)) {
        for (to, message) in self.for_witnesses.drain(..) {
            emit(Event::Send { to, message });
        }
        for (to, body) in self.fresh.drain(..) {
            let write = awaited_write(&body, group, writer);
            let envelope = Envelope {
                repaired_by: group.chain.repaired_by,
                incarnations: group.gate.incarnations.told_to(self.known_to.get(&to)),
                wall_ms: 0,
                body,
            };
            self.sealed.push((write, to, envelope));
        }
        for (_, to, mut envelope) in self.sealed.extract_if(.., |it| it.0 <= writer.done()) {
            envelope.wall_ms = group.now.wall_ms;
            let message = envelope.encode();
            emit(Event::Send { to, message });
        }
    }
}
