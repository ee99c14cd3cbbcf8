//! One bucket's pages, with real alerts among cover, and the replicas that serve them.

use std::sync::Arc;

use anyhow::{Context, Result};
use ed25519_dalek::SigningKey;
use lantern_fronts::{Archive, REPLICAS, Simulation};
use lantern_local_federation::founding;
use lantern_notification::{Alert, Layout, Pair, Priority, Writer};
use lantern_phone::{Member, VerifiedPage, Window};
use lantern_protocol::{
    Bucket, Certificate, CertifiedPage, ChannelKey, Directories, OrganizerId, PaceFor, Page,
    Places, RelayId, Settings, SignedDirectory,
};
use lantern_serve::Source;
use lantern_subscription::SignedKey;
use lantern_subscription::partner_frames::ToFront;
use lantern_workload::Id;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::check::scenario::sealer::content;
use crate::members::{Population, device};

/// The organizer whose columns the colluders' leader leaves out.
pub const DROPPED: usize = 0;
/// The colluders' own. The victim follows her too, in her second slot.
pub const THEIRS: usize = 3;
/// Enough in all that a share's bits never select just one by luck.
const CHANNELS: [u16; 4] = [16; 4];
const THEIR_MEMBER: Id = 1_000;
pub const ALERTS_PAGE: usize = 2;

/// What the colluders must not learn.
#[derive(Clone, Copy)]
pub struct Life {
    /// The victim is in this one of her organizer's channels.
    pub member: u16,
    pub organizer: usize,
    pub is_alerted: bool,
}

pub struct Town {
    pub relays: Simulation,
    pub directory: SignedDirectory,
    pub pages: Vec<Page>,
    pub life: Life,
    population: Population,
    rng: ChaCha8Rng,
}

impl Town {
    pub fn new(seed: u64, life: Life) -> Result<Self> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let settings = Settings {
            buckets: 1,
            shards: 1,
            replicas: REPLICAS as u8,
            pace_for: PaceFor::Light,
            page_rounds: Some(2),
            ..Settings::sized_for(6, 2_000)
        };
        let addresses =
            Vec::from_iter((0..REPLICAS).map(|it| (format!("r{it}:1"), format!("r{it}:2"))));
        let local = founding::local(settings, &addresses, &CHANNELS, &mut rng)?;
        let directory = local.directory.clone();
        let mut archive = Archive::of(local);
        archive.signs = true;
        let relays = Simulation::new(Arc::new(archive), 1_000);
        let population = Population::new(seed, relays.unix_ms());
        Ok(Self {
            relays,
            directory,
            pages: Vec::new(),
            life,
            population,
            rng,
        })
    }

    pub fn directories(&self) -> Directories {
        Directories::clone(&self.relays.archive.directories())
    }

    pub fn victim(&self) -> Member {
        self.member(self.victim_id(self.life), [self.life.organizer, THEIRS])
    }

    /// Where that organizer writes to a victim who has that life.
    pub fn channel(&self, life: Life, organizer: usize) -> Result<u16> {
        let layout = self.directory.layout.as_ref().context("no layout")?;
        let key = self.channel_key(self.victim_id(life), organizer);
        (layout.channel(OrganizerId(organizer as u32), key)).context("no channel")
    }

    /// Each sealing key that a replica has told a front, as often as it has.
    pub fn keys_told(&self) -> impl Iterator<Item = SignedKey> {
        self.relays
            .said
            .iter()
            .filter_map(|(.., frame)| match frame {
                ToFront::Here { key, .. } => Some(*key),
                _ => None,
            })
    }

    pub fn publish(&mut self) -> Result<()> {
        let (settings, now_ms) = (&self.directory.settings, self.relays.unix_ms());
        let layout = self.directory.layout.as_ref().context("no layout")?;
        let width = usize::from(settings.column_bytes);
        let mut body = vec![0; usize::from(settings.pace) * width];
        let dropped = layout.of(OrganizerId(DROPPED as u32));
        self.rng.fill_bytes(&mut body[dropped.len() * width..]);
        let rng = &mut ChaCha8Rng::from_rng(&mut self.rng);
        let senders = [THEIRS]
            .into_iter()
            .chain(self.life.is_alerted.then_some(self.life.organizer));
        for sender in senders.filter(|_| self.pages.len() == ALERTS_PAGE) {
            let identity = &self.relays.archive.local.organizers[sender];
            let mut writer = Writer::new(
                Arc::new(SigningKey::from_bytes(identity.seed())),
                Layout::of(settings),
            );
            let alert = Alert::new(content(format!("From organizer {sender}"), now_ms, rng))?;
            writer.push(
                &alert,
                Priority::Express,
                [(0, &self.pair(self.victim_id(self.life), sender))],
            );
            let place = usize::from(self.channel(self.life, sender)?) * width;
            body[place..][..width]
                .copy_from_slice(&writer.write_page(1, 0, now_ms, rng).0.concat());
        }
        let places = Places::new(
            0,
            Vec::from_iter((0..settings.pace).map(|it| dropped.contains(&it))),
        );
        self.pages.push(self.relays.archive.add(
            Bucket(0),
            settings.round_at(now_ms),
            body.into(),
            places,
        ));
        (0..REPLICAS).for_each(|relay| self.relays.catch_up(relay, self.pages.len() as u64));
        Ok(())
    }

    /// How many alerts the colluders' member, who is enrolled with every organizer, finds in the whole pages.
    pub fn found_by_their_member(&self) -> Result<usize> {
        let (mut member, mut window, mut found) = (
            self.member(THEIR_MEMBER, 0..CHANNELS.len()),
            Window::default(),
            0,
        );
        for page in self.pages.iter().cloned() {
            let signers = (0..)
                .map(RelayId)
                .zip(&self.relays.archive.local.relays)
                .take(self.directory.settings.majority());
            let head = page.head(&self.directory);
            let certificate = Certificate(
                signers
                    .map(|(id, it)| (id, Certificate::sign(it, &head)))
                    .collect(),
            );
            window.push(VerifiedPage::new(
                &self.directories(),
                Bucket(0),
                CertifiedPage { page, certificate },
            )?);
            found += member.scan(&window).len();
        }
        Ok(found)
    }

    fn victim_id(&self, life: Life) -> Id {
        let Life {
            member, organizer, ..
        } = life;
        (0..THEIR_MEMBER)
            .find(|id| self.channel_key(*id, organizer).among(CHANNELS[organizer]) == member)
            .expect("every channel has members")
    }

    fn channel_key(&self, id: Id, organizer: usize) -> ChannelKey {
        ChannelKey::of(
            &self.directory.federation,
            &self.population.key(id).public(),
            OrganizerId(organizer as u32),
        )
    }

    fn member(&self, id: Id, organizers: impl IntoIterator<Item = usize>) -> Member {
        let mut member = Member::new(self.population.key(id));
        for organizer in organizers {
            member.add_contact(OrganizerId(organizer as u32), self.pair(id, organizer));
        }
        member
    }

    fn pair(&self, id: Id, organizer: usize) -> Pair {
        let device = device(&self.relays.archive.local.organizers[organizer]);
        self.population
            .pair(self.population.key(id).public(), organizer, &device)
    }
}
