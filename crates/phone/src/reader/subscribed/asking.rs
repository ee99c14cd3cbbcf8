//! One sharing of the phone's question: which channels it is for, who holds its shares, and for how long.

use lantern_protocol::{RelayId, SignedDirectory};
use lantern_subscription::frames::{Request, SharingNumber};
use lantern_subscription::{KEY_LIFE_MS, KEY_OFFERED_MS, KeyId, SLOTS, Sealed, Sharing, SignedKey};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::doubts::Plan;
use super::leg::{Leg, Sum};
use super::line::{Line, LineId};
use super::parts::Part;
use super::relays::Relays;
use crate::reader::reading::Reading;

/// What any key that is on offer has left. The phone counts that itself, since a key's date is one
/// relay's word. A key that is gone sooner opens nothing, which is handled like any silent replica.
const LIFE_MS: u64 = KEY_LIFE_MS - KEY_OFFERED_MS;
/// So long before then, a sharing is renewed. Phones must not all do that at once.
const EARLY_MS: std::ops::Range<u64> = 60_000..1_200_000;

pub(super) struct Asking {
    sharing: Sharing,
    /// With the number of each one's share, and the key that it was sealed to. Those who were replaced stay.
    holders: Vec<(RelayId, usize, KeyId)>,
    /// The version whose replicas they are.
    directory: SignedDirectory,
    pub began_ms: u64,
    pub has_passed: bool,
    early_ms: u64,
}

/// The line has no good key of this relay's.
pub(super) struct Lack {
    pub line: LineId,
    pub relay: RelayId,
}

impl Asking {
    /// Shares afresh. `lines` go to the front, or else to each of the team in order.
    pub fn begin(
        reading: &mut Reading,
        relays: &mut Relays,
        (index, layout): (usize, &SignedDirectory),
        plan: &Plan,
        lines: &[LineId],
    ) -> Result<(Self, Vec<Leg>), Lack> {
        let mut asked = plan.team.iter().zip(lines.iter().cycle());
        if let Some((&relay, &line)) =
            asked.find(|it| relays.lines.open[it.1].key_of(*it.0).is_none())
        {
            return Err(Lack { line, relay });
        }
        // Its own coins, so that the reader's next ones are the same whichever slots are unused.
        let rng = &mut StdRng::from_rng(&mut reading.rng);
        let channels = channels(reading, index, layout, rng);
        let sharing = Sharing::new(
            layout,
            (reading.setup.bucket, plan.front),
            channels,
            plan.team.len(),
            rng,
        );
        let mut asking = Self {
            sharing: sharing.expect("the channels are of this layout, and a team has two or more"),
            holders: Vec::new(),
            directory: relays.directory(reading).clone(),
            began_ms: reading.now_ms(),
            has_passed: false,
            early_ms: reading.rng.random_range(EARLY_MS),
        };
        let partners = plan
            .team
            .iter()
            .copied()
            .filter(|it| Some(*it) != plan.front);
        let mut sealed = Vec::new();
        for (share, relay) in plan.front.into_iter().chain(partners).enumerate() {
            let line = lines[share % lines.len()];
            let own = asking.seal(reading, (relay, share), &relays.lines.open[&line].keys, rng);
            sealed.push((relay, own.ok_or(Lack { line, relay })?));
        }
        let (terms, mut partners) = (asking.sharing.terms(), sealed.split_off(lines.len()));
        let subscribe = |(id, (_, own)): (&LineId, _)| {
            let line = relays
                .lines
                .open
                .get_mut(id)
                .expect("it has just been prepared");
            let (sharing, partners) = (line.new_sharing(), std::mem::take(&mut partners));
            line.send(&Request::Subscribe {
                sharing,
                terms,
                own,
                partners,
            });
            Leg::new(*id, sharing)
        };
        Ok((asking, lines.iter().zip(sealed).map(subscribe).collect()))
    }

    fn seal(
        &mut self,
        reading: &Reading,
        (relay, share): (RelayId, usize),
        keys: &[SignedKey],
        rng: &mut StdRng,
    ) -> Option<Sealed> {
        if !reading.setup.choices.consent.trusts(&self.directory) {
            return None;
        }
        let key = keys.iter().find(|it| it.relay == relay)?;
        let sealed = self.sharing.seal(share, (&self.directory, key), rng).ok()?;
        self.holders.push((relay, share, key.id()));
        Some(sealed)
    }

    /// Gives `old`'s seed to the first of `stand_ins` who may hold it.
    pub fn replace(
        &mut self,
        reading: &mut Reading,
        (line, sharing): (&mut Line, SharingNumber),
        old: RelayId,
        stand_ins: &[RelayId],
    ) -> Option<RelayId> {
        let (_, share, _) = *self.holders.iter().find(|it| it.0 == old)?;
        let rng = &mut StdRng::from_rng(&mut reading.rng);
        let seal =
            |new: &RelayId| Some((*new, self.seal(reading, (*new, share), &line.keys, rng)?));
        let (new, sealed) = stand_ins.iter().find_map(seal)?;
        line.send(&Request::Replace {
            sharing,
            old,
            new,
            sealed,
        });
        Some(new)
    }

    /// The last key of this replica's to which a share was sealed.
    pub fn key_of(&self, relay: RelayId) -> Option<KeyId> {
        Some(self.holders.iter().rfind(|it| it.0 == relay)?.2)
    }

    /// `None` if the check fails.
    pub fn open(&mut self, sum: &Sum) -> Option<Part> {
        let mut columns = self
            .sharing
            .open(&sum.head, sum.header.number, &sum.bytes)?;
        self.has_passed = true;
        Some(Part {
            header: sum.header,
            head: sum.head,
            slots: std::array::from_fn(|slot| {
                (self.sharing.channels()[slot], columns[slot].take())
            }),
        })
    }

    pub fn is_due_for_renewal(&self, reading: &Reading) -> bool {
        reading.now_ms() + self.early_ms >= self.began_ms + LIFE_MS
    }

    /// Whether its keys are gone, or the replicas in force are no longer those that it was made for.
    pub fn has_lapsed(&self, reading: &Reading, in_force: &SignedDirectory) -> bool {
        let replicas = |directory: &SignedDirectory| {
            let entries = directory
                .replicas(reading.setup.shard)
                .iter()
                .filter_map(|id| directory.relay(*id));
            std::collections::BTreeSet::from_iter(
                entries.map(|it| (it.id, it.card.signing.0, it.cooperative.clone())),
            )
        };
        reading.now_ms() >= self.began_ms + LIFE_MS
            || (in_force.version != self.directory.version
                && replicas(in_force) != replicas(&self.directory))
    }
}

/// A slot that is unused, or whose organizer has no channel in this layout, gets any.
fn channels(
    reading: &Reading,
    index: usize,
    directory: &SignedDirectory,
    rng: &mut StdRng,
) -> [u16; SLOTS] {
    std::array::from_fn(|slot| {
        let any = rng.random_range(0..directory.settings.pace);
        let followed = reading.setup.choices.followed.get(SLOTS * index + slot);
        let hers = followed.zip(directory.layout.as_ref());
        hers.and_then(|((organizer, key), layout)| layout.channel(*organizer, *key))
            .unwrap_or(any)
    })
}
