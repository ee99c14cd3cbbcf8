//! Many organizers who each write to one phone in their own columns of placed pages, at either pace.

use std::collections::BTreeSet;
use std::sync::Arc;

use ed25519_dalek::SigningKey;
use lantern_notification::{Alert, Content, Layout, MemberKey, Pair, Priority, Writer};
use lantern_protocol::{
    CHANNEL_MEMBERS, Directory, Header, OrganizerId, PaceFor, Page, PageNumber, Places,
};
use rand::{Rng, RngExt};

use crate::chain::Cursor;
use crate::keeper::{Record, State};
use crate::report::Report;
use crate::simulation::at;
use crate::simulation::scenarios::verified;
use crate::simulation::world::{BEGINS_MS, BUCKET, SHARD, World, pace_for_light};
use crate::{AlertId, Event, Kind, Reads, VerifiedPage};

pub struct Town {
    pub world: World,
    /// The phone's enrolments, from 1 on.
    pub pairs: Vec<(OrganizerId, Pair)>,
    writers: Vec<Writer>,
    turn: usize,
    /// By alert and enrolment.
    pub saved: BTreeSet<(AlertId, u32)>,
}

pub fn lay_out(page_rounds: u16) -> impl FnOnce(&mut Directory) {
    move |directory| directory.lay_out(page_rounds, CHANNEL_MEMBERS).unwrap()
}

impl Town {
    /// With each organizer's channels or lanes. The phone is enrolled with the first.
    pub fn new(seed: u64, pace_for: PaceFor, sizes: &[u16]) -> Self {
        let world = World::with_organizers(6, sizes, seed, |settings| {
            pace_for_light(settings);
            settings.pace_for = pace_for;
            settings.page_rounds.take_if(|_| pace_for == PaceFor::Whole);
        });
        let writers = world.local.organizers.iter().map(|it| {
            let device = Arc::new(SigningKey::from_bytes(it.seed()));
            let layout = Layout::of(&world.local.directory.settings);
            Writer::new(device, layout).in_era(world.era())
        });
        Self {
            pairs: vec![(OrganizerId(0), world.pair.clone())],
            writers: writers.collect(),
            world,
            turn: 0,
            saved: BTreeSet::new(),
        }
    }

    fn pair(&mut self, organizer: OrganizerId, member: [u8; 32]) -> Pair {
        let device =
            SigningKey::from_bytes(self.world.local.organizers[organizer.0 as usize].seed());
        Pair::from_shared_secret(
            &self.world.rng.random(),
            member,
            &device.verifying_key(),
            BEGINS_MS,
        )
    }

    /// Another person, or another organizer.
    pub fn enrol(&mut self, organizer: OrganizerId) -> Pair {
        let pair = self.pair(organizer, *self.world.pair.member());
        self.world.member.add_contact(organizer, pair.clone());
        self.pairs.push((organizer, pair.clone()));
        pair
    }

    /// To all her people on the phone, after so many others.
    pub fn send(&mut self, organizer: OrganizerId, others: usize, text_bytes: usize) -> AlertId {
        let (sent_ms, rng) = (self.world.now_ms(), &mut self.world.rng);
        let text = String::from_iter((0..text_bytes).map(|_| rng.random_range('!'..='~')));
        let id = AlertId(rng.random());
        self.send_content(
            organizer,
            others,
            Content::new(id, Kind::Safety, sent_ms, &text),
        );
        id
    }

    pub fn send_content(&mut self, organizer: OrganizerId, others: usize, content: Content) {
        let other = |_| {
            let key = MemberKey::generate(&mut self.world.rng).public();
            self.pair(organizer, key)
        };
        let others = Vec::from_iter((0..others).map(other));
        let hers = (1..).zip(&self.pairs).filter(|it| it.1.0 == organizer);
        let list =
            (others.iter().map(|it| (0, it))).chain(hers.map(|(number, it)| (number, &it.1)));
        let writer = &mut self.writers[organizer.0 as usize];
        writer.push(&Alert::new(content).unwrap(), Priority::Bulk, list);
    }

    pub fn publish(&mut self, pages: usize) {
        (0..pages).for_each(|_| self.publish_without(|_, _| false));
    }

    /// One page, which lacks the columns that `is_absent` picks by owner and place.
    pub fn publish_without(&mut self, mut is_absent: impl FnMut(OrganizerId, usize) -> bool) {
        let world = &mut self.world;
        let directory = world.directories.at(world.round).clone();
        let (settings, number, time_ms) = (
            &directory.settings,
            world.pages.len() as u64,
            world.now_ms(),
        );
        let turn =
            (directory.layout.as_ref()).map_or(self.turn % directory.turns().len(), |_| 0) as u32;
        let mut body = vec![0; usize::from(settings.pace) * usize::from(settings.column_bytes)];
        let mut marks = Vec::new();
        for (place, column) in body.chunks_mut(settings.column_bytes.into()).enumerate() {
            let owner = directory
                .owner(turn, place)
                .filter(|it| !is_absent(*it, place));
            marks.push(owner.is_none());
            let Some(owner) = owner else { continue };
            world.rng.fill_bytes(column);
            if (world.channel(&directory, owner)).is_none_or(|it| usize::from(it) == place) {
                let writer = &mut self.writers[owner.0 as usize];
                let (real, saved) = writer.write_page(1, number, time_ms, &mut world.rng);
                real.iter().for_each(|it| column.copy_from_slice(it));
                (self.saved).extend(
                    saved
                        .iter()
                        .filter(|it| it.1 > 0)
                        .map(|it| (it.0, it.1 as u32)),
                );
            }
        }
        let page = Page {
            header: Header {
                bucket: BUCKET,
                number: PageNumber(number),
                round: world.round,
                directory: directory.version,
                previous: world.pages.last().map(|it| it.head).unwrap_or_default(),
            },
            column_bytes: settings.column_bytes,
            body: body.into(),
            places: Some(Places::new(turn, marks)),
        };
        let saved_ms = directory.offer_time_ms(SHARD, world.round) + 200;
        world.pages.push(world.certify(page, saved_ms));
        world.round.0 += settings.page_rounds();
        self.turn += usize::from(settings.pace);
    }

    /// A phone whose run has begun at the first page.
    pub fn phone(&self) -> State {
        let record = Record::new(Some(Cursor::starting_at(PageNumber(0))), at(BEGINS_MS));
        let mut state = State::light_reader(
            self.world.first_directory.clone(),
            self.world.member.clone(),
            record,
        );
        state.begin_run(Reads::Stream, at(BEGINS_MS));
        state
    }

    /// Hands the keeper the versions and pages that it lacks, each page as it is saved. With `slots` it
    /// gets only those organizers' channels. Returns the events but for pages and versions.
    pub fn read(&self, state: &mut State, slots: Option<&[u32]>) -> Vec<Event> {
        let (world, mut events) = (&self.world, Vec::new());
        for version in world
            .directories
            .iter()
            .skip(state.directories.latest().version as usize)
        {
            (state.apply(
                Report::Directory(version.clone()),
                at(BEGINS_MS),
                &mut events,
            ))
            .unwrap();
        }
        for published in &world.pages[state.next_page().unwrap().0 as usize..] {
            let page = verified(world, &published.bytes);
            let page = slots.map_or(page.clone(), |it| subscribed(world, &page, it));
            (state.apply(
                Report::Pages(vec![page]),
                at(published.saved_ms),
                &mut events,
            ))
            .unwrap();
        }
        events.retain(|it| !matches!(it, Event::Page(_) | Event::Directory(_)));
        events
    }
}

/// What the member's subscriptions give of a page, with slots for these organizers.
pub fn subscribed(world: &World, page: &VerifiedPage, organizers: &[u32]) -> VerifiedPage {
    let whole = &page.whole().unwrap().page;
    let channels =
        (organizers.iter()).filter_map(|it| world.channel(page.directory(), OrganizerId(*it)));
    let slots = channels.map(|it| {
        let has_come = !whole.places.as_ref().unwrap().is_absent(it.into());
        (it, whole.columns().nth(it.into()).filter(|_| has_come))
    });
    VerifiedPage::of_channels(
        &world.directories,
        BUCKET,
        *page.header(),
        page.head(),
        slots,
    )
    .unwrap()
}
