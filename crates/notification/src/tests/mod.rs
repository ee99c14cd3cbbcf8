//! A bucket under a fake clock, with an organizer and members who enrolled by invitation.

mod attacks;
mod bundle_review;
mod bundles;
mod codes;
mod cohorts;
mod delivery;
mod enrolment;
mod eras;
mod fates;
mod leading;
mod merged;
mod polynomials;
mod randomness;
mod repeats;
mod review;
mod spans;
mod stream;
mod turns;
mod vectors;

use std::sync::Arc;

use ed25519_dalek::SigningKey;
use lantern_protocol::{OrganizerId, RecordFormat};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::old::*;
use crate::*;

/// Noon on some day.
const NOW_MS: u64 = 20_000 * RATCHET_MS + RATCHET_MS / 2;

/// The token of every cohort's record.
const COHORT: u64 = u64::MAX;

fn default_width() -> usize {
    224
}

fn short(column_bytes: usize) -> Layout {
    Layout {
        format: RecordFormat::Short,
        column_bytes,
    }
}

fn bundled(column_bytes: usize) -> Layout {
    Layout {
        format: RecordFormat::Bundled,
        column_bytes,
    }
}

/// The default layouts of the formats that agents write.
fn layouts() -> [Layout; 2] {
    [short(default_width()), bundled(204)]
}

fn joined(packed_columns: &[PackedColumn]) -> Vec<u8> {
    packed_columns
        .iter()
        .flat_map(|it| it.column.clone())
        .collect()
}

/// What a light reader has of these columns.
fn starts<'a>(layout: Layout, columns: impl IntoIterator<Item = &'a [u8]>) -> Starts {
    let start = |column: &'a [u8]| &column[..layout.digest_bytes()];
    let bytes = columns.into_iter().flat_map(start).copied().collect();
    Starts::new(0, NOW_MS, layout, bytes)
}

fn content(id: u64, text: &str) -> Content {
    Content::new(AlertId(id), Kind::Eviction, NOW_MS, text)
}

#[derive(Clone)]
pub struct Member {
    key: MemberKey,
    /// The organizer's copy.
    pair: Pair,
    contact: Contact,
    inbox: Vec<Content>,
}

struct World {
    rng: ChaCha8Rng,
    device: Arc<SigningKey>,
    layout: Layout,
    packer: Packer,
    members: Vec<Member>,
    pages: Vec<Columns>,
    time_ms: u64,
}

impl World {
    fn new(seed: u64, members: usize, width: usize) -> Self {
        Self::of(seed, members, short(width))
    }

    fn of(seed: u64, members: usize, layout: Layout) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let device = Arc::new(SigningKey::from_bytes(&rng.random()));
        let enrol = |_| {
            let secret = InvitationSecret::generate(OrganizerId(7), [1; 32], NOW_MS, &mut rng);
            let key = MemberKey::generate(&mut rng);
            let accepted = secret
                .invitation()
                .accept(&key, &device.verifying_key(), &mut rng);
            let (pair, reply) = accepted.unwrap();
            Member {
                key,
                pair: secret.accept(&reply, &device).unwrap(),
                contact: Contact::new(pair),
                inbox: Vec::new(),
            }
        };
        Self {
            members: (0..members).map(enrol).collect(),
            packer: Packer::new(device.clone(), layout),
            rng,
            device,
            layout,
            pages: Vec::new(),
            time_ms: NOW_MS,
        }
    }

    /// Text that no compressor shrinks by much.
    fn noise(&mut self, bytes: usize) -> String {
        (0..bytes)
            .map(|_| char::from(self.rng.random_range(0..128u8)))
            .collect()
    }

    fn push(&mut self, content: &Content, priority: Priority, to: impl IntoIterator<Item = usize>) {
        let alert = Alert::new(content.clone()).unwrap();
        let recipients = to
            .into_iter()
            .map(|index| (index as u64, &self.members[index].pair));
        self.packer.push(&alert, priority, recipients);
    }

    fn pack(&mut self) -> Option<PackedColumn> {
        self.packer.pack(self.time_ms, &mut self.rng)
    }

    fn pack_all(&mut self) -> Vec<PackedColumn> {
        std::iter::from_fn(|| self.pack()).collect()
    }

    fn copy(&mut self, packed: &PackedColumn) -> Option<PackedColumn> {
        let (id, column) = self.packer.resalt(packed.id, self.time_ms, &mut self.rng)?;
        let alerts = packed.alerts.clone();
        Some(PackedColumn {
            id,
            column,
            alerts,
            ..*packed
        })
    }

    /// Publishes a page, which every member scans, and returns its number.
    fn publish(&mut self, columns: Vec<u8>) -> u64 {
        let number = self.pages.len() as u64;
        let page = Columns::new(number, self.time_ms, self.layout, columns.into());
        let device = self.device.verifying_key();
        for member in &mut self.members {
            let found = member
                .contact
                .scan(&member.key, &device, &page, &self.pages);
            member
                .inbox
                .extend(found.into_iter().map(Verified::into_content));
        }
        self.pages.push(page);
        number
    }

    fn save(&mut self, packed: PackedColumn) -> Vec<(AlertId, u64)> {
        let page = self.publish(packed.column);
        self.packer.saved(packed.id, page, self.time_ms)
    }

    /// Saves a column a page until nothing is queued.
    fn drain(&mut self) -> Vec<(AlertId, u64)> {
        let mut saved = Vec::new();
        while let Some(packed) = self.pack() {
            saved.extend(self.save(packed));
        }
        saved
    }

    /// Gives a new key to these members through pages.
    fn cohort(&mut self, label: u16, members: std::ops::Range<usize>) -> CohortKey {
        let key = CohortKey::generate(label, self.time_ms, &mut self.rng);
        let all = Vec::from_iter(members.map(|index| (index as u64, &self.members[index].pair)));
        let each = Packer::key_column_members(self.layout);
        for (index, chunk) in all.chunks(each).enumerate() {
            self.packer
                .push_key(AlertId(0), &key, index * each, chunk.iter().copied());
        }
        let count = all.len();
        assert_eq!(self.drain().len(), count);
        key
    }

    /// Queues a cohort's record, and its members' own.
    fn push_cohort(&mut self, alert: &Alert, key: &CohortKey, members: std::ops::Range<usize>) {
        self.packer
            .push_cohort(alert, Priority::Bulk, COHORT, key, members.len());
        let own = members.map(|index| (index as u64, &self.members[index].pair));
        self.packer.push_following(alert, Priority::Bulk, own);
    }

    /// What `member` would be shown by `columns`, without changing her state.
    fn shown_by(&self, member: usize, columns: &[u8]) -> Vec<Content> {
        let Member { key, contact, .. } = &mut self.members[member].clone();
        let page = Columns::new(0, self.time_ms, self.layout, columns.to_vec().into());
        let found = contact.scan(key, &self.device.verifying_key(), &page, &[]);
        found.into_iter().map(Verified::into_content).collect()
    }

    fn shown(&self) -> usize {
        self.members.iter().map(|member| member.inbox.len()).sum()
    }
}
