//! One bucket's true history: certified pages that hold real alerts for one member.

use std::cell::Cell;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use lantern_local_federation::founding::{self, Local};
use lantern_notification::{
    self as notification, AlertId, Content, Era, Kind, Layout, MemberKey, Pair, Priority, Writer,
};
use lantern_protocol::{
    Bucket, CHANNEL_MEMBERS, Certificate, CertifiedPage, ChannelKey, Directories, Directory, Hash,
    Header, Identity, OrganizerId, PaceFor, Page, PageNumber, Places, RecordFormat, Round,
    Settings, Shard, SignedDirectory,
};
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};

use super::recorded::{self, SEED};
use crate::Member;

thread_local! {
    /// This test's phones read encrypted where they would read lightly.
    pub static READS_ENCRYPTED: Cell<bool> = const { Cell::new(false) };
}

pub const ORGANIZER: OrganizerId = OrganizerId(0);
pub const BUCKET: Bucket = Bucket(0);
pub const SHARD: Shard = Shard(0);
/// Five minutes before a midnight, so that the ratchet steps during a run.
pub const BEGINS_MS: u64 = 20_001 * 86_400_000 - 300_000;
/// So many random characters take the room of 280 bytes of ordinary language.
pub const ORDINARY: usize = 130;
/// From a round's offers until its page is saved.
const COMMIT_MS: u64 = 200;

pub struct World {
    pub rng: StdRng,
    pub local: Local,
    /// Version 1 alone, which is all that a new phone has.
    pub first_directory: Directories,
    pub directories: Directories,
    /// When relays get each version that was [planned](Self::plan).
    pub published_ms: BTreeMap<u32, u64>,
    pub member: Member,
    pub pair: Pair,
    pub writer: Writer,
    /// In an older format: the columns that wait, each with the alert that it completes.
    recorded: VecDeque<(Vec<u8>, Option<AlertId>)>,
    pub round: Round,
    pub pages: Vec<Published>,
    pub sent: HashMap<AlertId, Sent>,
}

#[derive(Clone)]
pub struct Published {
    pub bytes: Bytes,
    pub head: Hash,
    pub saved_ms: u64,
}

pub struct Sent {
    pub text: String,
    /// The page that completed it.
    pub page: Option<usize>,
}

pub fn pace_for_light(settings: &mut Settings) {
    settings.set_columns(RecordFormat::Revised, 204);
    (settings.pace_for, settings.page_rounds) = (PaceFor::Light, Some(2));
}

/// So that a page is larger than an encrypted answer.
fn spare_channels() -> u16 {
    12 * u16::from(READS_ENCRYPTED.get())
}

pub fn lay_out(channels: u32) -> impl FnOnce(&mut Directory) {
    move |directory| {
        directory.organizers[0].roster =
            Some((channels + u32::from(spare_channels())) * CHANNEL_MEMBERS);
        directory.lay_out(2, CHANNEL_MEMBERS).unwrap();
    }
}

pub fn to_whole(directory: &mut Directory) {
    (directory.layout, directory.settings.page_rounds) = (None, None);
    directory.settings.pace_for = PaceFor::Whole;
    directory.settings.pace = 4;
}

impl World {
    pub fn new(seed: u64, adjust: impl FnOnce(&mut Settings)) -> Self {
        Self::with_relays(6, seed, adjust)
    }

    /// In record format 3, where only [recorded] alerts can be sent.
    pub fn old(adjust: impl FnOnce(&mut Settings)) -> Self {
        Self::new(1, |settings| {
            settings.set_columns(RecordFormat::Bundled, 204);
            adjust(settings);
        })
    }

    pub fn with_relays(relays: u16, seed: u64, adjust: impl FnOnce(&mut Settings)) -> Self {
        Self::with_organizers(relays, &[1], seed, adjust)
    }

    /// At the light pace, with a page every 4 s. Each organizer has so many channels.
    pub fn light(seed: u64, channels: &[u16], adjust: impl FnOnce(&mut Settings)) -> Self {
        Self::with_organizers(6, channels, seed, |settings| {
            pace_for_light(settings);
            adjust(settings);
        })
    }

    /// Only the first sends alerts, and the member follows no other until [`Self::follow`].
    pub fn with_organizers(
        relays: u16,
        lanes: &[u16],
        seed: u64,
        adjust: impl FnOnce(&mut Settings),
    ) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut settings = Settings::sized_for(relays, 1);
        (settings.buckets, settings.shards, settings.pace) = (1, 1, 4);
        settings.set_columns(RecordFormat::Revised, 224);
        adjust(&mut settings);
        let addresses = vec![("unused:1".to_owned(), "unused:2".to_owned()); relays.into()];
        let mut lanes = lanes.to_vec();
        lanes[0] += spare_channels() * u16::from(!settings.pace_for.is_whole());
        let mut local = founding::local(settings.clone(), &addresses, &lanes, &mut rng).unwrap();
        let (mut key, mut secret) = (MemberKey::generate(&mut rng), rng.random());
        if settings.record_format < RecordFormat::Revised {
            (key, secret, local.organizers[0]) =
                (MemberKey::from_seed(SEED), SEED, Identity::from_seed(&SEED));
            let mut directory = Directory::clone(&local.directory);
            directory.organizers[0].card = local.organizers[0].card();
            local.directory = directory.sign(&local.federation).unwrap();
        }
        let device = SigningKey::from_bytes(local.organizers[0].seed());
        let mut pair =
            Pair::from_shared_secret(&secret, key.public(), &device.verifying_key(), BEGINS_MS);
        // A simulator's pair cannot go back to its device, as one that was agreed on can.
        for device in [&SigningKey::from_bytes(&[1; 32]), &device] {
            pair.bind_as_organizer(device).unwrap();
        }
        let mut member = Member::new(key);
        member.add_contact(ORGANIZER, pair.clone());
        let directories = Directories::new(local.directory.clone()).unwrap();
        Self {
            writer: Writer::new(Arc::new(device), Layout::of(&settings)),
            round: settings.round_at(BEGINS_MS),
            first_directory: directories.clone(),
            directories,
            published_ms: BTreeMap::new(),
            rng,
            local,
            member,
            pair,
            pages: Vec::new(),
            recorded: VecDeque::new(),
            sent: HashMap::new(),
        }
    }

    /// A history with alerts of all lengths, lost rounds, and a new directory half way.
    pub fn busy(seed: u64, rounds: usize, alerts_per_round: f64) -> Self {
        Self::new(seed, |_| {}).made_busy(rounds, alerts_per_round)
    }

    pub fn made_busy(self, rounds: usize, alerts_per_round: f64) -> Self {
        let mut world = self;
        for round in 0..rounds {
            if round == rounds / 2 {
                world.amend(|directory| directory.name.push('!'));
            }
            if world.rng.random_bool(alerts_per_round) {
                let longest = if world.rng.random_bool(0.2) {
                    4096
                } else {
                    200
                };
                let text_bytes = world.rng.random_range(1..=longest);
                world.send(text_bytes);
            }
            match world.rng.random_bool(0.05) {
                true => world.round = world.round.next(),
                false => world.publish(1),
            }
        }
        world
    }

    pub fn send(&mut self, text_bytes: usize) -> AlertId {
        self.send_after(0, text_bytes)
    }

    /// An alert for so many others in the bucket, and for the member last.
    pub fn send_after(&mut self, others: usize, text_bytes: usize) -> AlertId {
        self.send_between([others, 0], text_bytes)
    }

    /// In record format 3 it takes her three columns: her bundle, its voucher and the head.
    pub fn send_in_bundle(&mut self) -> AlertId {
        self.send_between([40, 40], 100)
    }

    fn send_between(&mut self, others: [usize; 2], text_bytes: usize) -> AlertId {
        if self.directories.latest().settings.record_format < RecordFormat::Revised {
            let mut alike = recorded::alerts(self.now_ms(), others, text_bytes);
            let alert = alike
                .find(|it| !self.sent.contains_key(&it.id))
                .expect("it was recorded");
            let completed = (1..alert.columns().len())
                .map(|_| None)
                .chain([Some(alert.id)]);
            self.recorded.extend(alert.columns().zip(completed));
            let (text, page) = (alert.text, None);
            self.sent.insert(alert.id, Sent { text, page });
            return alert.id;
        }
        let letters = (0..text_bytes).map(|_| self.rng.random_range('!'..='~'));
        let text = letters.collect();
        let content = Content {
            id: AlertId(self.rng.random()),
            kind: Kind::Safety,
            urgent: false,
            notice: None,
            standing: None,
            outranks: Vec::new(),
            revision: None,
            sent_ms: self.now_ms(),
            expires_ms: None,
            corrects: None,
            text,
            passing: Default::default(),
        };
        self.push(others, content)
    }

    /// Takes all the columns that wait, for the caller to publish.
    pub fn take_columns(&mut self) -> Vec<Vec<u8>> {
        self.next_columns(usize::MAX).0
    }

    /// And the alerts that they complete for the member.
    fn next_columns(&mut self, most: usize) -> (Vec<Vec<u8>>, Vec<AlertId>) {
        let (page, time_ms) = (self.pages.len() as u64, self.now_ms());
        let (mut columns, saved) = self.writer.write_page(most, page, time_ms, &mut self.rng);
        let mut saved = Vec::from_iter(saved.iter().filter(|it| it.1 == 0).map(|it| it.0));
        for (column, completed) in self.recorded.drain(..most.min(self.recorded.len())) {
            columns.push(column);
            saved.extend(completed);
        }
        (columns, saved)
    }

    /// Another person's enrolment on the same phone.
    pub fn enrol_again(&mut self) -> Pair {
        let device = SigningKey::from_bytes(self.local.organizers[0].seed()).verifying_key();
        let (secret, member) = (self.rng.random(), *self.pair.member());
        let pair = Pair::from_shared_secret(&secret, member, &device, BEGINS_MS);
        self.member.add_contact(ORGANIZER, pair.clone());
        pair
    }

    pub fn follow(&mut self, organizer: OrganizerId) {
        let pair = self.pair_with(organizer);
        self.member.add_contact(organizer, pair);
    }

    pub fn pair_with(&mut self, organizer: OrganizerId) -> Pair {
        let device = SigningKey::from_bytes(self.local.organizers[organizer.0 as usize].seed());
        let (secret, member) = (self.rng.random(), *self.pair.member());
        Pair::from_shared_secret(&secret, member, &device.verifying_key(), BEGINS_MS)
    }

    /// The member's, under this version.
    pub fn channel(&self, directory: &Directory, organizer: OrganizerId) -> Option<u16> {
        let key = ChannelKey::of(&directory.federation, self.pair.member(), organizer);
        directory.layout.as_ref()?.channel(organizer, key)
    }

    pub fn send_content(&mut self, content: Content) -> AlertId {
        self.push([0, 0], content)
    }

    fn push(&mut self, [before, after]: [usize; 2], content: Content) -> AlertId {
        let (id, text) = (content.id, content.text.clone());
        let alert = notification::Alert::new(content).unwrap();
        let device = SigningKey::from_bytes(self.local.organizers[0].seed()).verifying_key();
        for place in 0..=before + after {
            if place == before {
                self.writer.push(&alert, Priority::Bulk, [(0, &self.pair)]);
                continue;
            }
            let key = MemberKey::generate(&mut self.rng).public();
            let pair = Pair::from_shared_secret(&self.rng.random(), key, &device, BEGINS_MS);
            self.writer.push(&alert, Priority::Bulk, [(1, &pair)]);
        }
        self.sent.insert(id, Sent { text, page: None });
        id
    }

    /// Issues the next directory, in force from the next page.
    pub fn amend(&mut self, change: impl FnOnce(&mut Directory)) {
        self.sign(self.round, change);
    }

    /// Signs the next directory, to begin in so many rounds. No page names it before [`Self::publish_plans`].
    pub fn plan(&mut self, in_rounds: u64, change: impl FnOnce(&mut Directory)) {
        self.sign(Round(self.round.0 + in_rounds), change);
        (self.published_ms).insert(self.directories.latest().version, u64::MAX);
    }

    pub fn publish_plans(&mut self) {
        let now_ms = self.now_ms();
        (self.published_ms.values_mut()).for_each(|ms| *ms = now_ms.min(*ms));
    }

    /// The version that the next page names.
    pub fn in_force(&self) -> &SignedDirectory {
        let is_published = |version| self.published_ms.get(&version) <= Some(&self.now_ms());
        let mut versions = self.directories.iter();
        (versions.rfind(|it| it.activation <= self.round && is_published(it.version)))
            .unwrap_or(&self.local.directory)
    }

    fn sign(&mut self, activation: Round, change: impl FnOnce(&mut Directory)) {
        let mut next = self.directories.latest().successor(activation);
        change(&mut next);
        let signed = next.sign(&self.local.federation).unwrap();
        let era = self.era();
        self.directories.add(signed).unwrap();
        if self.era() != era {
            self.use_device(&self.local.organizers[0].clone());
        }
    }

    /// That of the latest version.
    pub fn era(&self) -> Era {
        Era::of(&self.directories, self.directories.latest().version, SHARD)
    }

    pub fn use_device(&mut self, device: &Identity) {
        let layout = Layout::of(&self.directories.latest().settings);
        self.writer =
            Writer::new(Arc::new(SigningKey::from_bytes(device.seed())), layout).in_era(self.era());
    }

    pub fn publish(&mut self, pages: usize) {
        (0..pages).for_each(|_| self.publish_altered(|_| {}));
    }

    /// One page, whose opener changes its columns. At the light pace one that she makes zeros is absent.
    pub fn publish_altered(&mut self, alter: impl FnOnce(&mut [u8])) {
        let directory = self.in_force().clone();
        let mut body = self.columns(&directory).to_vec();
        alter(&mut body);
        let columns = body.chunks(directory.settings.column_bytes.into());
        let absent = columns.map(|column| column.iter().all(|byte| *byte == 0));
        let places = directory.layout.is_some().then(|| Places::new(0, absent));
        let page = Page {
            header: Header {
                bucket: BUCKET,
                number: PageNumber(self.pages.len() as u64),
                round: self.round,
                directory: directory.version,
                previous: self.pages.last().map(|page| page.head).unwrap_or_default(),
            },
            column_bytes: directory.settings.column_bytes,
            body: body.into(),
            places,
        };
        let saved_ms = directory.offer_time_ms(SHARD, self.round) + COMMIT_MS;
        self.pages.push(self.certify(page, saved_ms));
        self.round.0 += directory.settings.page_rounds();
    }

    pub fn certify(&self, page: Page, saved_ms: u64) -> Published {
        let directory = self.directories.version(page.header.directory).unwrap();
        let head = page.head(directory);
        let mut signers = directory.replicas(SHARD)[..directory.settings.majority()].to_vec();
        signers.sort();
        let sign = |id: lantern_protocol::RelayId| {
            (
                id,
                Certificate::sign(&self.local.relays[usize::from(id.0)], &head),
            )
        };
        let certificate =
            Certificate(signers.into_iter().map(sign).collect()).published(directory, SHARD, &head);
        let page = CertifiedPage { page, certificate };
        Published {
            bytes: page.encode(),
            head,
            saved_ms,
        }
    }

    pub fn now_ms(&self) -> u64 {
        self.local.directory.settings.round_start_ms(self.round)
    }

    fn columns(&mut self, directory: &Directory) -> Bytes {
        let (settings, channel) = (&directory.settings, self.channel(directory, ORGANIZER));
        let column_bytes = usize::from(settings.column_bytes);
        let mut body = vec![0; usize::from(settings.pace) * column_bytes];
        self.rng.fill_bytes(&mut body);
        let is_hers = |place| directory.layout.is_none() || Some(place) == channel.map(usize::from);
        let places = Vec::from_iter(
            body.chunks_mut(column_bytes)
                .enumerate()
                .filter(|it| is_hers(it.0)),
        );
        let (columns, saved) = self.next_columns(places.len());
        (places.into_iter().zip(columns)).for_each(|((_, place), it)| place.copy_from_slice(&it));
        for id in saved {
            self.sent.get_mut(&id).unwrap().page = Some(self.pages.len());
        }
        body.into()
    }
}
