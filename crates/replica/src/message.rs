//! What replicas send each other: a version byte and a postcard [`Envelope`].
//!
//! Raft's messages travel in our own types. That keeps protobuf's parser away from the network,
//! and lets a message express only what a replica may say.

use bytes::Bytes;
use lantern_protocol::{Hash, RelayId, Signature};
use raft::eraftpb::{Message, MessageType, Snapshot};
use serde::{Deserialize, Serialize};

use crate::certified::Certified;
use crate::chain::Chain;
use crate::lock::Stand;
use crate::log::Entry;
use crate::membership::raft_id;
use crate::node::HEARTBEAT_MS;
use crate::position::{MAX_COUNTER, Position};
use crate::recovery::Report;
use crate::starts::Incarnations;
use crate::tail::Tail;

const VERSION: u8 = 6;
/// Takes the place of the version in a message with copies of certified pages.
const COPIES: u8 = 0x20 | VERSION;
/// The same in the answer to a heartbeat, and in a report that asks for none back.
const ALIVE: u8 = 0x10 | VERSION;
const ROUTINE: u8 = 0x30 | VERSION;
/// Takes the place of the version in a message to a witness.
const WITNESS_REQUEST: u8 = 0x80 | VERSION;
/// All of a lone replica's question to another relay: how far has it seen the shard go?
pub(crate) const SEEN_REQUEST: &[u8] = &[0x40 | VERSION];
/// The largest round, with room for its receipt and certificates.
pub const MAX_MESSAGE_BYTES: usize = lantern_protocol::Settings::MAX_ROUND_BYTES * 5 / 4;
/// A catch-up message holds one round, or several up to this size. Live rounds share its link.
pub(crate) const CATCH_UP_BYTES: usize = 256 << 10;
/// The most pages that one request asks for.
pub(crate) const FETCH_PAGES: usize = 32;
/// The time in which all of a relay's shards have made their reports.
const GATHERING_MS: u64 = 5;
/// A minority of the largest group.
const MAX_PASSED_OVER: usize = 3;
/// More than any shard has.
const MAX_SEATS: usize = 16;
/// Raft's mark on a vote request that the leader itself asked for.
const HANDOVER: &[u8] = b"CampaignTransfer";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Envelope {
    /// See [`Chain::repaired_by`].
    pub repaired_by: u32,
    pub incarnations: Incarnations,
    pub wall_ms: u64,
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Body {
    Raft {
        term: u64,
        message: RaftMessage,
    },
    Report {
        report: Report,
        wants_reply: bool,
    },
    /// The sender has committed the round with this hash under this number, and will commit no other.
    Confirm {
        number: u64,
        hash: Hash,
    },
    /// A witness's word on the same.
    Vouch {
        number: u64,
        hash: Hash,
    },
    /// The sender's signatures on a committed round: each page's head, then the receipt.
    Signatures {
        number: u64,
        signatures: Vec<Signature>,
    },
    /// Asks for these pages if certified, and otherwise for confirmations and signatures.
    Fetch(Vec<u64>),
    Pages(Vec<Certified>),
    /// Answers [`SEEN_REQUEST`] with the newest page, from a relay whose newest version is `directory`.
    Seen {
        directory: u32,
        page: Option<Bytes>,
    },
    /// Answers a [`RecallRequest`] with each bucket's page.
    Recalled(Vec<Bytes>),
    /// The sender backs a page in a term, and may have locked it.
    Back(Stand),
    /// Between a leader and a follower whose log is at odds with the leader's.
    Tail(Tail),
    /// Asks the leader for its tail, whose locks may show that a late round came in time.
    WantLocks,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum RaftMessage {
    Append {
        previous: Position,
        entries: Vec<Entry>,
        commit: u64,
    },
    Appended {
        index: u64,
        commit: u64,
    },
    Mismatch {
        index: u64,
        hint: Position,
    },
    Snapshot(Chain),
    Heartbeat {
        commit: u64,
    },
    Alive,
    Canvass {
        trial: bool,
        handover: bool,
        last: Position,
        commit: Position,
    },
    Vote {
        trial: bool,
        granted: bool,
        commit: Position,
    },
    TakeOver,
}

/// A replica's confirmation, sent to a witness.
#[derive(Serialize, Deserialize)]
pub(crate) struct WitnessRequest {
    /// The version that lists the replicas and the witnesses.
    pub directory: u32,
    pub number: u64,
    pub hash: Hash,
}

impl WitnessRequest {
    pub fn encode(&self) -> Bytes {
        let bytes = postcard::to_extend(self, vec![WITNESS_REQUEST]);
        bytes.expect("a request serializes").into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let request: Self = postcard::from_bytes(bytes.strip_prefix(&[WITNESS_REQUEST])?).ok()?;
        (request.number < MAX_COUNTER).then_some(request)
    }
}

/// A lone replica's request to another relay for the pages of this number.
pub(crate) struct RecallRequest(pub u64);

impl RecallRequest {
    pub fn encode(&self) -> Bytes {
        [SEEN_REQUEST, &self.0.to_le_bytes()].concat().into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let number = bytes.strip_prefix(SEEN_REQUEST)?.try_into().ok()?;
        Some(Self(u64::from_le_bytes(number)))
    }
}

/// Whether a message has copies of certified pages, for which no live round should wait.
pub fn is_catching_up(message: &[u8]) -> bool {
    message.starts_with(&[COPIES])
}

/// How long a message may wait for others to share its packet. The answer to a heartbeat goes with the
/// relay's own next heartbeat, and all shards' reports go together.
pub fn leeway_ms(message: &[u8]) -> u64 {
    match message.first() {
        Some(&ALIVE) => HEARTBEAT_MS + GATHERING_MS,
        Some(&ROUTINE) => GATHERING_MS,
        _ => 0,
    }
}

impl Envelope {
    pub fn encode(&self) -> Bytes {
        let first = match self.body {
            Body::Pages(_) => COPIES,
            Body::Report {
                wants_reply: false, ..
            } => ROUTINE,
            _ if self.body.is_alive() => ALIVE,
            _ => VERSION,
        };
        let bytes = postcard::to_extend(self, vec![first]);
        bytes.expect("an envelope serializes").into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (&(VERSION | COPIES | ALIVE | ROUTINE), body) = bytes.split_first()? else {
            return None;
        };
        (bytes.len() <= MAX_MESSAGE_BYTES).then_some(())?;
        let envelope: Self = postcard::from_bytes(body).ok()?;
        envelope.body.is_well_formed().then_some(envelope)
    }
}

impl Body {
    /// Such a message may have [waited](leeway_ms), so it does not show its sender's clock.
    pub fn is_alive(&self) -> bool {
        matches!(self, Self::Raft { message, .. } if *message == RaftMessage::Alive)
    }

    /// Raft panics on terms and indexes that its own peers would never send.
    fn is_well_formed(&self) -> bool {
        match self {
            Self::Raft { term, message } => {
                (1..MAX_COUNTER).contains(term) && message.is_well_formed(*term)
            }
            Self::Report { report, .. } => {
                report.term < MAX_COUNTER
                    && report.membership.is_bounded()
                    && report.passed_over.len() <= MAX_PASSED_OVER
            }
            Self::Fetch(numbers) => numbers.len() <= FETCH_PAGES,
            Self::Pages(rounds) => rounds.len() <= FETCH_PAGES,
            Self::Back(stand) => stand.backing.signatures.len() <= MAX_SEATS,
            Self::Tail(tail) => tail.is_well_formed(),
            Self::Confirm { .. }
            | Self::WantLocks
            | Self::Vouch { .. }
            | Self::Signatures { .. }
            | Self::Seen { .. }
            | Self::Recalled(_) => true,
        }
    }
}

impl RaftMessage {
    /// Whether only a leader sends it.
    pub fn is_a_leaders(&self) -> bool {
        matches!(
            self,
            Self::Append { .. } | Self::Heartbeat { .. } | Self::Snapshot(_) | Self::TakeOver
        )
    }

    /// Whether its receiver moves to its term. In a trial that is only the term that a candidate would have.
    pub fn spreads_term(&self) -> bool {
        match self {
            Self::Canvass { trial, .. } => !trial,
            Self::Vote { trial, granted, .. } => !(*trial && *granted),
            _ => true,
        }
    }

    fn is_well_formed(&self, term: u64) -> bool {
        match self {
            Self::Append {
                previous, entries, ..
            } => {
                let terms = entries.iter().map(|entry| entry.term);
                previous.is_entry()
                    && [previous.term]
                        .into_iter()
                        .chain(terms)
                        .chain([term])
                        .is_sorted()
            }
            Self::Mismatch { hint, .. } => hint.index < MAX_COUNTER,
            Self::Snapshot(chain) => chain.applied.term <= term,
            _ => true,
        }
    }

    /// `None` for the kinds of message that a replica never sends.
    pub fn from_raft(message: &Message) -> Option<Self> {
        use MessageType as Type;
        let Message {
            msg_type,
            index,
            commit,
            reject,
            log_term: term,
            ..
        } = *message;
        let position = Position { term, index };
        let committed = Position {
            term: message.commit_term,
            index: commit,
        };
        Some(match msg_type {
            Type::MsgAppend => Self::Append {
                previous: position,
                entries: message.entries.iter().map(Entry::from_raft).collect(),
                commit,
            },
            Type::MsgAppendResponse if reject => Self::Mismatch {
                index,
                hint: Position {
                    term,
                    index: message.reject_hint,
                },
            },
            Type::MsgAppendResponse => Self::Appended { index, commit },
            Type::MsgSnapshot => Self::Snapshot(Chain::from_raft(message.get_snapshot())),
            Type::MsgHeartbeat => Self::Heartbeat { commit },
            Type::MsgHeartbeatResponse => Self::Alive,
            Type::MsgRequestVote | Type::MsgRequestPreVote => Self::Canvass {
                trial: msg_type == Type::MsgRequestPreVote,
                handover: message.context == HANDOVER,
                last: position,
                commit: committed,
            },
            Type::MsgRequestVoteResponse | Type::MsgRequestPreVoteResponse => Self::Vote {
                trial: msg_type == Type::MsgRequestPreVoteResponse,
                granted: !reject,
                commit: committed,
            },
            Type::MsgTimeoutNow => Self::TakeOver,
            _ => return None,
        })
    }

    pub fn into_raft(self, term: u64, from: RelayId, to: RelayId) -> Message {
        use MessageType as Type;
        let mut out = Message {
            term,
            from: raft_id(from),
            to: raft_id(to),
            ..Message::default()
        };
        out.msg_type = match self {
            Self::Append {
                previous,
                entries,
                commit,
            } => {
                (out.log_term, out.index, out.commit) = (previous.term, previous.index, commit);
                let indexed = entries.iter().zip(previous.index + 1..);
                out.entries = indexed.map(|(entry, index)| entry.to_raft(index)).collect();
                Type::MsgAppend
            }
            Self::Appended { index, commit } => {
                (out.index, out.commit) = (index, commit);
                Type::MsgAppendResponse
            }
            Self::Mismatch { index, hint } => {
                (out.reject, out.index) = (true, index);
                (out.log_term, out.reject_hint) = (hint.term, hint.index);
                Type::MsgAppendResponse
            }
            Self::Snapshot(chain) => {
                out.set_snapshot(snapshot_for(to, &chain));
                Type::MsgSnapshot
            }
            Self::Heartbeat { commit } => {
                out.commit = commit;
                Type::MsgHeartbeat
            }
            Self::Alive => Type::MsgHeartbeatResponse,
            Self::Canvass {
                trial,
                handover,
                last,
                commit,
            } => {
                (out.log_term, out.index) = (last.term, last.index);
                (out.commit_term, out.commit) = (commit.term, commit.index);
                out.context = Bytes::from_static(if handover { HANDOVER } else { b"" });
                if trial {
                    Type::MsgRequestPreVote
                } else {
                    Type::MsgRequestVote
                }
            }
            Self::Vote {
                trial,
                granted,
                commit,
            } => {
                (out.reject, out.commit_term, out.commit) = (!granted, commit.term, commit.index);
                if trial {
                    Type::MsgRequestPreVoteResponse
                } else {
                    Type::MsgRequestVoteResponse
                }
            }
            Self::TakeOver => Type::MsgTimeoutNow,
        };
        out
    }
}

/// Raft refuses a snapshot that leaves out its receiver, as one older than the receiver's admission
/// does.
fn snapshot_for(receiver: RelayId, chain: &Chain) -> Snapshot {
    let mut membership = chain.membership.clone();
    if !membership.includes(receiver) {
        membership.learners.push(receiver);
    }
    chain.to_raft(&membership)
}
