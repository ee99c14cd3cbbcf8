//! What each part of a replay saw, as the compact file that it leaves for the judge.
//!
//! A part records and never judges. Times are milliseconds from the start of the workload.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use lantern_protocol::{Bucket, OrganizerId, RelayId, files};
use lantern_workload::Kind;
use serde::{Deserialize, Serialize};

use super::Part;
use super::meter::Load;
use lantern_workload::Id;

const FILE_PREFIX: &[u8] = b"lantern-replay-part-4\n";

#[derive(Debug, Serialize, Deserialize)]
pub struct Record {
    pub part: Part,
    pub start_unix_ms: u64,
    pub seen: Seen,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Seen {
    Organizers(Sent),
    Phones(Received),
}

/// What the agents answered.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Sent {
    pub answers: Vec<Answer>,
    /// How many messages had each size in bytes.
    pub offer_bytes: BTreeMap<usize, u64>,
    /// Offers after the start that had another size than their shard's last.
    pub offers_resized: u64,
    pub receipt_bytes: BTreeMap<usize, u64>,
    /// Each organizer's bytes a second of offers and of receipts.
    pub bytes_per_s: Vec<(Id, [f64; 2])>,
    /// How long the audience keys took after the last enrolment. `None` if they were not all out.
    pub warm_up_ms: Option<u64>,
    pub load: Load,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Answer {
    /// The send's place in [`lantern_workload::Workload::sends`].
    pub send: usize,
    /// The alert's id, or why it was refused.
    pub alert: Result<u64, String>,
    pub saved: Saves,
}

/// When the agent called which members' notifications saved.
pub type Saves = Vec<(u64, Vec<Id>)>;

/// The Unix times at which a cursor moved, each with the round that it reached.
pub type Steps = Vec<(u64, u64)>;

/// What the phones showed, and what the replicas held at the end.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Received {
    /// Each distinct thing that a phone showed.
    pub alerts: Vec<Alert>,
    pub members: Vec<Member>,
    /// For dozing phones: when one that stays awake would have shown each alert, by member and alert id.
    pub with_whole_reads: Vec<((Id, u64), u64)>,
    /// Of each live phone.
    pub cursors: Vec<(Id, Bucket, Steps)>,
    /// All live phones' wire bytes in each second.
    pub wire_bytes: Vec<u64>,
    /// The part of all those that relays sent.
    pub received_bytes: u64,
    /// The live phones that have one or two organizers, and their wire bytes.
    pub usual_phones: u64,
    pub usual_wire_bytes: u64,
    pub radio_wake_ups: u64,
    /// The connections that all live phones tried to make in each second.
    pub dials: Vec<u64>,
    pub pages: Vec<PageRow>,
    /// Forks that phones detected, and errors that stopped them.
    pub alarms: Vec<String>,
    pub load: Load,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Alert {
    pub organizer: OrganizerId,
    /// Whose she says that it is, if it is passed on.
    pub writer: Option<OrganizerId>,
    pub id: u64,
    pub kind: Kind,
    pub text_sha256: [u8; 32],
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Member {
    pub id: Id,
    pub bucket: Bucket,
    pub live: bool,
    /// When, and which of [`Received::alerts`].
    pub shown: Vec<(u64, usize)>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PageRow {
    pub relay: RelayId,
    pub bucket: Bucket,
    pub page: u64,
    pub round: u64,
    pub bytes: usize,
    pub sha256: [u8; 32],
    pub directory: u32,
}

impl Record {
    pub fn write(&self, path: &Path) -> Result<()> {
        let file = postcard::to_extend(self, FILE_PREFIX.to_vec())?;
        files::replace(path, &file).with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn read(path: &Path) -> Result<Self> {
        let file = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        Self::decode(&file).with_context(|| format!("{} is not a part's record", path.display()))
    }

    fn decode(file: &[u8]) -> Option<Self> {
        let record: Self = postcard::from_bytes(file.strip_prefix(FILE_PREFIX)?).ok()?;
        if let Seen::Phones(received) = &record.seen {
            let mut shown = received.members.iter().flat_map(|member| &member.shown);
            if shown.any(|(_, alert)| *alert >= received.alerts.len()) {
                return None;
            }
        }
        Some(record)
    }
}

pub fn add_counts(total: &mut BTreeMap<usize, u64>, counts: &BTreeMap<usize, u64>) {
    for (size, count) in counts {
        *total.entry(*size).or_default() += count;
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn a_damaged_record_never_points_outside_itself() {
        let received = Received {
            alerts: vec![Alert {
                organizer: OrganizerId(1),
                writer: None,
                id: 2,
                kind: Kind::Vote,
                text_sha256: [3; 32],
            }],
            members: vec![Member {
                id: 4,
                bucket: Bucket(5),
                live: true,
                shown: vec![(6, 0)],
            }],
            ..Received::default()
        };
        let record = Record {
            part: Part { index: 0, count: 1 },
            start_unix_ms: 7,
            seen: Seen::Phones(received),
        };
        let file = postcard::to_extend(&record, FILE_PREFIX.to_vec()).unwrap();
        assert!(Record::decode(&file).is_some());
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..5000 {
            let mut damaged = file.clone();
            damaged[rng.random_range(0..file.len())] = rng.random();
            if let Some(Seen::Phones(received)) = Record::decode(&damaged).map(|r| r.seen) {
                let mut shown = received.members.iter().flat_map(|member| &member.shown);
                assert!(shown.all(|(_, alert)| received.alerts.get(*alert).is_some()));
            }
        }
    }
}
