//! A small federation, a model of an agent, and one round played by hand.

use std::iter::from_fn;
use std::sync::Arc;

use bytes::Bytes;
use lantern_protocol::founding::{self, Local};
use lantern_protocol::{Directories, OrganizersKey, PublicKey, RelayId, Round, Settings, Shard};
use lantern_relay::duty::{
    Gatherer, GathererOutput, Opener, OpenerOutput, Schedule, Standing, ToGatherer, ToOpener,
};
use lantern_round::parcel::Wrapper;
use lantern_round::{Invite, Offer, Refusal, SignedDuty, Slot, ToAgent, ticket};
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};

pub const RELAYS: u16 = 8;
pub const ROUND_MS: u64 = 800;
pub const COLUMN_BYTES: usize = 128;
pub const PACE: u16 = 3;
pub const SHARD: Shard = Shard(0);
pub const ROUND: Round = Round(1000);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    Express,
    Bulk,
    Cover,
}

/// One lane of an offer. Its columns, in every batch, are made from `label`.
#[derive(Clone, Copy, Debug)]
pub struct Lane {
    pub class: Class,
    pub label: u64,
}

/// Two shards of three buckets, in batches of two and one.
pub struct Federation {
    pub keys: Local,
    pub directories: Arc<Directories>,
    pub organizers_key: OrganizersKey,
}

impl Federation {
    pub fn new(lanes: &[u16]) -> Self {
        let mut settings = Settings::sized_for(RELAYS, 1000);
        (settings.buckets, settings.shards, settings.parcel_buckets) = (6, 2, 2);
        (settings.round_ms, settings.pace) = (ROUND_MS as u32, PACE);
        settings.column_bytes = COLUMN_BYTES as u16;
        settings.digest_bytes = lantern_protocol::sizing::digest_bytes(COLUMN_BYTES) as u16;
        let addresses = vec![("unused:1".to_owned(), "unused:2".to_owned()); RELAYS.into()];
        let keys = founding::local(settings, &addresses, lanes, &mut rng(0)).unwrap();
        Self {
            directories: Arc::new(Directories::new(keys.directory.clone()).unwrap()),
            organizers_key: OrganizersKey::unseal(&keys.directory, &keys.organizers[0]).unwrap(),
            keys,
        }
    }

    pub fn shape(&self) -> ticket::Shape {
        ticket::Shape::of(&self.keys.directory)
    }

    pub fn agent(&self, organizer: usize) -> PublicKey {
        self.keys.directory.organizers[organizer].card.signing
    }

    pub fn opener(&self, relay: RelayId, shard: Shard) -> Opener {
        let identity = Arc::new(self.keys.relays[usize::from(relay.0)].clone());
        Opener::new(relay, identity, shard, self.directories.clone())
    }

    pub fn offer(&self, invite: &Invite, lanes: &[Lane]) -> Offer {
        let batches = (0..invite.slots.len()).map(|batch| self.seal_batch(invite, batch, lanes));
        Offer {
            shard: invite.duty.duty.shard,
            round: invite.duty.duty.round,
            batches: batches.collect(),
        }
    }

    pub fn seal_batch(&self, invite: &Invite, batch: usize, lanes: &[Lane]) -> Bytes {
        let shape = self.shape();
        let seal = |(lane, slot): (&Lane, &Slot)| {
            let class = [0, 1, shape.format.classes() - 1][lane.class as usize];
            let value = class * shape.slots + usize::from(slot.number());
            self.seal(&invite.duty, batch, &plain_ticket(value, shape), lane.label)
        };
        lanes
            .iter()
            .zip(&invite.slots[batch])
            .flat_map(seal)
            .collect()
    }

    pub fn seal(&self, duty: &SignedDuty, batch: usize, ticket: &[u8], label: u64) -> Vec<u8> {
        let (directory, duty) = (&self.keys.directory, &duty.duty);
        let batch = directory.batches(duty.shard)[batch];
        let columns = column(label).repeat(batch.width.into());
        let mac_key = self.organizers_key.mac_key(duty.opener);
        let wrapper = Wrapper::new(directory, duty, batch);
        wrapper.seal(&mac_key, ticket, &columns).unwrap()
    }
}

/// A ticket that ranks like an agent's and hides nothing: a value is its own position.
pub fn plain_ticket(value: usize, shape: ticket::Shape) -> Vec<u8> {
    let key = |position: usize| (position as u128).to_be_bytes();
    let keys: Vec<[u8; 16]> = shape.judged(value).map(key).collect();
    let nonce = (!(value as u128)).to_be_bytes();
    let mut bits = vec![0; keys.len().div_ceil(8)];
    let judged = shape.judged(value).zip(ticket::masks(&nonce, &keys));
    for (bit, (position, mask)) in judged.enumerate() {
        bits[bit / 8] |= u8::from((position > value) ^ mask) << (bit % 8);
    }
    [
        &(value as u16).to_be_bytes()[..],
        &key(value),
        &nonce,
        &bits,
        shape.marker(),
    ]
    .concat()
}

pub fn column(label: u64) -> Vec<u8> {
    label.to_be_bytes().repeat(COLUMN_BYTES / 8)
}

/// The labels in a page, in its order. An opener's filler has none.
pub fn labels(page: &[u8]) -> Vec<u64> {
    assert_eq!(page.len(), usize::from(PACE) * COLUMN_BYTES);
    let label = |bytes: &[u8]| u64::from_be_bytes(*bytes.first_chunk().unwrap());
    let columns = page.chunks(COLUMN_BYTES);
    let whole = columns.filter(|bytes| column(label(bytes)) == *bytes);
    whole.map(label).collect()
}

pub fn sorted(mut labels: Vec<u64>) -> Vec<u64> {
    labels.sort_unstable();
    labels
}

pub fn random_bytes(length: usize, rng: &mut StdRng) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rng.fill_bytes(&mut bytes);
    bytes
}

pub fn rng(seed: u64) -> StdRng {
    StdRng::seed_from_u64(seed)
}

/// The opener and the first-choice gatherer of one round, with every agent linked.
pub struct Play<'a> {
    pub federation: &'a Federation,
    pub round: Round,
    pub now_ms: u64,
    pub refusal: Option<Refusal>,
    pub last_committed: Option<Round>,
    pub opener_id: RelayId,
    pub opener: Opener,
    pub gatherer_id: RelayId,
    pub gatherer: Gatherer,
    pub rng: StdRng,
}

impl<'a> Play<'a> {
    pub fn new(federation: &'a Federation, seed: u64) -> Self {
        let directory = &federation.keys.directory;
        let opener_id = directory.replicas(SHARD)[0];
        let gatherer_id = directory.gatherers(SHARD, ROUND)[0];
        let mut gatherer = Gatherer::new(gatherer_id, federation.directories.clone(), 0);
        (0..directory.organizers.len())
            .for_each(|n| gatherer.handle_linked(federation.agent(n), 0));
        Self {
            federation,
            round: ROUND,
            now_ms: Schedule::of(directory, SHARD, ROUND).probe_ms,
            refusal: None,
            last_committed: None,
            opener_id,
            opener: federation.opener(opener_id, SHARD),
            gatherer_id,
            gatherer,
            rng: rng(rng(seed).random()),
        }
    }

    pub fn schedule(&self) -> Schedule {
        Schedule::of(&self.federation.keys.directory, SHARD, self.round)
    }

    /// Commits this round, and moves to the next whose first choice is the same gatherer.
    pub fn next_turn(&mut self) {
        self.last_committed = Some(self.round);
        let directory = &self.federation.keys.directory;
        let ours = |round: &Round| directory.gatherers(SHARD, *round)[0] == self.gatherer_id;
        self.round = (self.round.0 + 1..).map(Round).find(ours).unwrap();
    }

    pub fn standing(&self) -> Standing {
        Standing {
            now_ms: self.now_ms,
            leads: true,
            last_committed: self.last_committed,
            refusal: self.refusal,
            agents: self.federation.keys.organizers.len() as u32,
        }
    }

    /// What the opener sends at this time.
    pub fn opener_at(&mut self, now_ms: u64) -> Vec<(RelayId, ToGatherer)> {
        self.now_ms = now_ms;
        (self.opener).handle_time(self.standing(), |_| PACE, &mut self.rng);
        let sent = from_fn(|| self.opener.poll_output()).filter_map(|output| match output {
            OpenerOutput::Gatherer(to, message) => Some((to, message)),
            _ => None,
        });
        sent.collect()
    }

    pub fn ready(&mut self, from: RelayId, agents: u32) {
        let (shard, round) = (SHARD, self.round);
        let ready = ToOpener::Ready {
            shard,
            round,
            agents,
        };
        self.opener.handle_gatherer(from, ready, self.standing());
    }

    /// Plays the opener up to its announcement.
    pub fn announce(&mut self) -> SignedDuty {
        self.opener_at(self.schedule().probe_ms);
        self.ready(self.gatherer_id, self.standing().agents);
        match self.opener_at(self.schedule().announce_ms)[..] {
            [(_, ToGatherer::Announce(duty))] => duty,
            ref other => panic!("no announcement: {other:?}"),
        }
    }

    pub fn tell_gatherer(&mut self, from: RelayId, message: ToGatherer) -> Vec<GathererOutput> {
        (self.gatherer).handle_opener(from, message, self.now_ms, &mut self.rng);
        self.gatherer_at(self.now_ms)
    }

    /// Plays both up to the invites, which are in order of organizer.
    pub fn invite(&mut self) -> Vec<Invite> {
        let duty = self.announce();
        let sent = self.tell_gatherer(self.opener_id, ToGatherer::Announce(duty));
        let to = |organizer| {
            sent.iter().find_map(|output| match output {
                GathererOutput::Agent(agent, ToAgent::Invite(invite))
                    if *agent == self.federation.agent(organizer) =>
                {
                    Some(invite.clone())
                }
                _ => None,
            })
        };
        (0..self.federation.keys.organizers.len())
            .filter_map(to)
            .collect()
    }

    pub fn gatherer_at(&mut self, now_ms: u64) -> Vec<GathererOutput> {
        self.now_ms = now_ms;
        self.gatherer.handle_time(now_ms, &mut self.rng);
        from_fn(|| self.gatherer.poll_output()).collect()
    }

    pub fn submit(&mut self, organizer: usize, offer: &Offer) -> Vec<GathererOutput> {
        let agent = self.federation.agent(organizer);
        self.gatherer.handle_offer(agent, offer, self.now_ms);
        self.gatherer_at(self.now_ms)
    }

    /// Plays a round in which each organizer offers one lane, labelled with her number.
    pub fn gather(&mut self, classes: &[Class]) -> (SignedDuty, Vec<Bytes>) {
        let invites = self.invite();
        self.now_ms = self.schedule().offer_ms;
        let mut sent = Vec::new();
        for (organizer, (invite, &class)) in invites.iter().zip(classes).enumerate() {
            let label = organizer as u64;
            sent = self.submit(
                organizer,
                &self.federation.offer(invite, &[Lane { class, label }]),
            );
        }
        (invites[0].duty, gathered(&sent).expect("all have offered"))
    }

    /// The labels in each of the shard's pages, or the opener's refusal.
    pub fn open(&mut self, from: RelayId, batches: Vec<Bytes>) -> Result<Vec<Vec<u64>>, Refusal> {
        let (shard, round) = (SHARD, self.round);
        let message = ToOpener::Gathered {
            shard,
            round,
            batches,
        };
        self.opener.handle_gatherer(from, message, self.standing());
        let outcome = match self.opener.poll_output() {
            Some(OpenerOutput::Open(_, openings)) => {
                let pages = openings
                    .into_iter()
                    .flat_map(|each| each.run(&mut self.rng));
                Ok(pages.map(|page| labels(&page)).collect())
            }
            Some(OpenerOutput::Gatherer(_, ToGatherer::Refuse { refusal, .. })) => Err(refusal),
            _ => panic!("the opener neither opened nor refused"),
        };
        assert!(self.opener.poll_output().is_none());
        outcome
    }
}

pub fn gathered(sent: &[GathererOutput]) -> Option<Vec<Bytes>> {
    sent.iter().find_map(|output| match output {
        GathererOutput::Opener(_, ToOpener::Gathered { batches, .. }) => Some(batches.clone()),
        _ => None,
    })
}

pub fn refusals(sent: &[GathererOutput]) -> Vec<Refusal> {
    let refusal = |output: &GathererOutput| match output {
        GathererOutput::Agent(_, ToAgent::Refused { refusal, .. }) => Some(*refusal),
        _ => None,
    };
    sent.iter().filter_map(refusal).collect()
}
