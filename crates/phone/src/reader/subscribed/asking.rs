//! One sharing of the phone's question: which channels it is for, who holds its shares, and for how long.

use std::ops::Range;
use std::sync::Arc;

use lantern_protocol::{RelayId, SignedDirectory};
use lantern_subscription::encrypted::{Asked, Certified, Sample, Secrets, Seed};
use lantern_subscription::frames::{Request, SharingNumber, Vouched};
use lantern_subscription::{KEY_LIFE_MS, KEY_OFFERED_MS, KeyId, Sealed, Sharing, SignedKey, Terms};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::doubts::Plan;
use super::leg::{Leg, Sum};
use super::line::{Line, LineId};
use super::parts::{Part, Slots};
use super::purpose::{Purpose, most_organizers};
use super::question::Question;
use super::relays::{Accepted, Relays};
use super::upload::{self, Upload};
use crate::chain::Answer;
use crate::reader::auditor;
use crate::reader::audits::Pair;
use crate::reader::reading::Reading;
use crate::transport::Source;

/// What any key that is on offer has left. The phone counts that itself, since a key's date is one
/// relay's word. A key that is gone sooner opens nothing, which is handled like any silent replica.
const LIFE_MS: u64 = KEY_LIFE_MS - KEY_OFFERED_MS;
/// So long before then, a sharing is renewed. Phones must not all do that at once.
const EARLY_MS: Range<u64> = 60_000..1_200_000;
/// How long she stays at a front that has had her first partner replaced. It may have wanted the second.
/// When a replica dies, its own phones move first.
const STAND_IN_MS: Range<u64> = 30_000..90_000;

pub(super) struct Asking {
    kind: Kind,
    /// With the number of each one's share, and the key that it was sealed to. Those who were replaced stay.
    holders: Vec<(RelayId, usize, KeyId)>,
    /// The version whose replicas they are.
    directory: SignedDirectory,
    pub began_ms: u64,
    pub has_passed: bool,
    /// From when its front owes answers. That is later if it was sent her question.
    pub owes_ms: u64,
    /// Its partner is not her first choice, on the front's word alone.
    pub has_stand_in: bool,
    renews_ms: u64,
}

enum Kind {
    Shared(Sharing),
    Encrypted(Vouching),
}

/// One pair's answers to a question.
struct Vouching {
    pair: Pair,
    seed: Seed,
    asked: Asked,
    secrets: Arc<Secrets>,
    has_sent_bytes: bool,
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
        purpose: &mut Purpose,
        plan: &Plan,
        lines: &[LineId],
    ) -> Result<(Self, Vec<Leg>), Lack> {
        let mut asked = plan.team.iter().zip(lines.iter().cycle());
        if let Some((&relay, &line)) =
            asked.find(|it| relays.lines.open[it.1].key_of(*it.0).is_none())
        {
            return Err(Lack { line, relay });
        }
        match purpose.is_encrypted() {
            true => Self::encrypt(reading, relays, purpose, plan, lines[0]),
            false => Self::share(reading, relays, purpose, plan, lines),
        }
    }

    fn new(reading: &mut Reading, relays: &Relays, kind: Kind) -> Self {
        Self {
            kind,
            holders: Vec::new(),
            directory: relays.directory(reading).clone(),
            began_ms: reading.now_ms(),
            has_passed: false,
            owes_ms: reading.now_ms(),
            has_stand_in: false,
            renews_ms: reading.now_ms() + LIFE_MS - reading.rng.random_range(EARLY_MS),
        }
    }

    /// Gives the question to a front, by its hash unless it has called for the bytes, with a new seed for the partner.
    fn encrypt(
        reading: &mut Reading,
        relays: &mut Relays,
        purpose: &mut Purpose,
        plan: &Plan,
        id: LineId,
    ) -> Result<(Self, Vec<Leg>), Lack> {
        let partner = plan.team.iter().find(|it| **it != id.0);
        let pair @ [front, relay] = [id.0, *partner.expect("a team has two")];
        let terms = Terms {
            bucket: reading.setup.bucket,
            layout: (purpose.layout.layout_id()).expect("a subscription has a layout"),
            front: Some(front),
        };
        let rng = &mut StdRng::from_rng(&mut reading.rng);
        let key = *(relays.lines.open[&id].key_of(relay)).ok_or(Lack { line: id, relay })?;
        let (seed, sealed) = Seed::seal(&terms, (relays.directory(reading), &key), rng)
            .or(Err(Lack { line: id, relay }))?;
        let (channels, used) = channels(reading, purpose, rng);
        let question = (purpose.question)
            .get_or_insert_with(|| Question::new(reading, &purpose.layout, &channels[..used]));
        let asked = question.asked.clone();
        let bytes = question.bytes_for(front);
        relays.uploaded_bytes += bytes.as_ref().map_or(0, |it| it.len() as u64);
        let vouching = Vouching {
            pair,
            seed,
            asked: asked.clone(),
            secrets: question.secrets.clone(),
            has_sent_bytes: bytes.is_some(),
        };
        let mut asking = Self::new(reading, relays, Kind::Encrypted(vouching));
        asking.holders.push((relay, 1, key.id()));
        asking.has_stand_in = purpose.stays_at.take() == Some(front);
        // Her partner will have the question, so it is her next front.
        (reading.order).put_after(Source::Relay(relay), id.source());
        let before = purpose.last_pair.replace(pair);
        if asking.has_stand_in {
            (purpose.question.iter_mut()).for_each(|it| it.home.note_stand_in(front));
            asking.renews_ms = asking.began_ms + reading.rng.random_range(STAND_IN_MS);
            (before.into_iter().flatten().filter(|it| *it != relay))
                .for_each(|it| reading.order.put_last(Source::Relay(it)));
        }
        if bytes.is_some() {
            relays.lines.leave_upload(reading);
        }
        let line = (relays.lines.open.get_mut(&id)).expect("it has just been prepared");
        let sharing = line.new_sharing();
        // Nothing would answer one for a layout that has not begun.
        if let Some(bytes) = bytes.as_ref().filter(|_| purpose.wants.are_any()) {
            line.upload = Some(Upload::new(sharing, bytes.len(), asking.began_ms));
            asking.owes_ms += upload::allowed_ms(bytes.len());
        }
        line.send(&Request::Ask {
            sharing,
            terms,
            question: asked.id,
            slots: asked.slots as u8,
            partner: (relay, sealed),
            bytes,
        });
        Ok((asking, vec![Leg::new(id, sharing, true)]))
    }

    fn share(
        reading: &mut Reading,
        relays: &mut Relays,
        purpose: &Purpose,
        plan: &Plan,
        lines: &[LineId],
    ) -> Result<(Self, Vec<Leg>), Lack> {
        // Its own coins, so that the reader's next ones are the same whichever slots are unused.
        let rng = &mut StdRng::from_rng(&mut reading.rng);
        let (channels, _) = channels(reading, purpose, rng);
        let channels = std::array::from_fn(|slot| channels[slot]);
        let sharing = Sharing::new(
            &purpose.layout,
            (reading.setup.bucket, plan.front),
            channels,
            plan.team.len(),
            rng,
        );
        let sharing = sharing.expect("the channels are of this layout, and a team has two or more");
        let terms = sharing.terms();
        let mut asking = Self::new(reading, relays, Kind::Shared(sharing));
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
        let mut partners = sealed.split_off(lines.len());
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
            Leg::new(*id, sharing, false)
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
        let is_trusted = reading.setup.choices.consent.trusts(&self.directory);
        let (Kind::Shared(sharing), true) = (&mut self.kind, is_trusted) else {
            return None;
        };
        let key = keys.iter().find(|it| it.relay == relay)?;
        let sealed = sharing.seal(share, (&self.directory, key), rng).ok()?;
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
        let Kind::Shared(sharing) = &mut self.kind else {
            return None;
        };
        let mut columns = sharing.open(&sum.head, sum.header.number, &sum.bytes)?;
        self.has_passed = true;
        let slot = |slot: usize| (sharing.channels()[slot], columns[slot].take());
        Some(Part {
            header: sum.header,
            head: sum.head,
            slots: Slots::Plain(std::array::from_fn(slot)),
        })
    }

    /// Checks the voucher of an encrypted answer, which takes no secret but its seed. A wrong one is disputed.
    pub fn accept(
        &mut self,
        reading: &mut Reading,
        index: usize,
        pages: Certified,
        vouched: &Vouched,
    ) -> Option<Accepted> {
        let Kind::Encrypted(it) = &self.kind else {
            return None;
        };
        let halves = (&vouched.shared, &vouched.own);
        let Some(ciphertext) = it.seed.check(&it.asked, &pages, halves, &vouched.voucher) else {
            let sample = Sample::of(&it.asked, &pages, halves, 0..pages.parts());
            auditor::dispute(reading, it.pair, &pages, sample);
            return None;
        };
        self.has_passed = true;
        Some(Accepted {
            index,
            pair: it.pair,
            asked: it.asked.clone(),
            pages,
            answer: Answer::new(it.secrets.clone(), ciphertext),
        })
    }

    /// Of an encrypted question.
    pub fn pair(&self) -> Option<Pair> {
        match &self.kind {
            Kind::Encrypted(it) => Some(it.pair),
            Kind::Shared(_) => None,
        }
    }

    /// Whether the front was given only the hash of a question.
    pub fn was_by_hash(&self) -> bool {
        matches!(&self.kind, Kind::Encrypted(it) if !it.has_sent_bytes)
    }

    pub fn is_due_for_renewal(&self, reading: &Reading) -> bool {
        reading.now_ms() >= self.renews_ms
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

/// For all the slots that the subscription could have, and how many of them are her organizers'. A slot that is
/// unused, or whose organizer has no channel in this layout, gets any.
fn channels(reading: &Reading, purpose: &Purpose, rng: &mut StdRng) -> (Vec<u16>, usize) {
    let (directory, most) = (&purpose.layout, most_organizers(purpose.way));
    let followed = reading
        .setup
        .choices
        .followed
        .chunks(most)
        .nth(purpose.index);
    let followed = followed.unwrap_or_default();
    let channels = (0..most).map(|slot| {
        let any = rng.random_range(0..directory.settings.pace);
        let hers = followed.get(slot).zip(directory.layout.as_ref());
        hers.and_then(|((organizer, key), layout)| layout.channel(*organizer, *key))
            .unwrap_or(any)
    });
    (channels.collect(), followed.len())
}
