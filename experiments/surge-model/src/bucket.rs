//! Plays one bucket's rounds, and then reads its pages.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use ed25519_dalek::SigningKey;
use lantern_notification::*;
use lantern_protocol::{Directory, Round};
use lantern_sending::{Bookings, Need, Opening, Rank, TimetableKey, Tries};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::Options;
use crate::room::{self, Rota};
use crate::workload::{Send, Workload};

const COHORT: u64 = u64::MAX;
const ROUND_MS: u64 = 2000;
/// From an offer to the page on a phone.
const LAG_MS: u64 = 300;

#[derive(Default)]
pub struct Played {
    pub waits: Vec<Wait>,
    pub alerts: usize,
    /// Real columns that were published, and those of them that someone was waiting for.
    pub columns: usize,
    pub showing: usize,
}

pub struct Wait {
    pub organizer: usize,
    pub shown_s: f64,
    pub saved_s: f64,
    /// How far before the page that saved it a reader must start, to be shown it by then.
    pub span_pages: usize,
}

struct Organizer {
    device: Arc<SigningKey>,
    packer: Packer,
    lanes: usize,
    waiting: Vec<PackedColumn>,
    bookings: Bookings,
    tries: Vec<(AlertId, Tries)>,
    members: BTreeMap<u64, (Pair, Contact)>,
}

struct Bucket<'a> {
    options: &'a Options,
    workload: &'a Workload,
    directory: &'a Directory,
    rota: Rota,
    /// Each alert's first page.
    begun: HashMap<AlertId, usize>,
    number: u16,
    organizers: Vec<Organizer>,
    pages: Vec<Columns>,
    /// The page that saved each notification, by send and member.
    saved: HashMap<(u64, u64), usize>,
    rng: StdRng,
    played: Played,
}

pub fn play(options: &Options, workload: &Workload, directory: &Directory, number: u16) -> Played {
    let mut rng = StdRng::seed_from_u64(number.into());
    let organizer = |roster: &Vec<u64>| {
        let device = Arc::new(SigningKey::from_bytes(&rng.random()));
        let packer = Packer::new(device.clone(), options.layout());
        Organizer {
            device,
            packer,
            lanes: options.lanes(roster.len()),
            waiting: Vec::new(),
            bookings: Bookings::default(),
            tries: Vec::new(),
            members: BTreeMap::new(),
        }
    };
    let organizers = workload.rosters.iter().map(organizer).collect();
    let (pages, saved, played) = Default::default();
    let mut bucket = Bucket {
        options,
        workload,
        directory,
        rota: Rota::new(&workload.rosters, &mut rng),
        begun: HashMap::new(),
        number,
        organizers,
        pages,
        saved,
        rng,
        played,
    };
    let mut sends = (0..workload.sends.len()).peekable();
    for now_ms in (phase_ms(options, number)..).step_by(ROUND_MS as usize) {
        while let Some(send) = sends.next_if(|&send| workload.sends[send].at_ms + 100 <= now_ms) {
            bucket.push(send);
        }
        if sends.peek().is_none() && bucket.organizers.iter().all(|it| it.packer.is_empty()) {
            break;
        }
        bucket.round(now_ms);
    }
    bucket.read();
    bucket.played
}

/// Shards' offers are spread over the round.
fn phase_ms(options: &Options, number: u16) -> u64 {
    100 + ROUND_MS * u64::from(number) / u64::from(options.buckets)
}

impl Bucket<'_> {
    fn page(&self, time_ms: u64, bytes: Vec<u8>) -> Columns {
        Columns::new(
            self.pages.len() as u64,
            time_ms,
            self.options.layout(),
            bytes.into(),
        )
    }

    fn push(&mut self, index: usize) {
        let send = &self.workload.sends[index];
        let here = |member: &&u64| self.workload.bucket(**member) == self.number;
        let members = Vec::from_iter(send.members().iter().filter(here).copied());
        if members.is_empty() {
            return;
        }
        self.played.alerts += 1;
        let organizer = &mut self.organizers[send.organizer];
        for &member in &members {
            let device = organizer.device.verifying_key();
            let pair = Pair::from_shared_secret(&self.rng.random(), [9; 32], &device, 0);
            organizer
                .members
                .entry(member)
                .or_insert((pair.clone(), Contact::new(pair)));
        }
        let content = Content::new(AlertId(index as u64), Kind::Safety, send.at_ms, &send.text);
        let priority = if send.urgent {
            Priority::Urgent
        } else {
            Priority::Bulk
        };
        if send.merge {
            return self.push_merged(send, &content, priority, &members);
        }
        let alert = Alert::new(content).expect("the texts are within the limit");
        let cohorts = self.cohorts(send, &members);
        let following = cohorts.iter().map(Vec::len).filter(|it| *it > 1).sum();
        self.book(send, &alert, priority, (cohorts.len(), following));
        for cohort in cohorts {
            let key = (cohort.len() > 1).then(|| self.give_key(send.organizer, index, &cohort));
            let Organizer {
                packer, members, ..
            } = &mut self.organizers[send.organizer];
            let pairs = cohort.iter().map(|member| (*member, &members[member].0));
            match key {
                Some(key) => {
                    packer.push_cohort(&alert, priority, COHORT, &key, cohort.len());
                    packer.push_following(&alert, priority, pairs);
                }
                None => packer.push(&alert, priority, pairs),
            }
        }
        let Organizer {
            packer, waiting, ..
        } = &mut self.organizers[send.organizer];
        if self.options.replan {
            waiting
                .drain(..)
                .rev()
                .for_each(|draft| packer.missed(draft.id));
        }
    }

    /// Bucket 0's offers are at the start of a round, and the phase is taken off the send time.
    fn book(
        &mut self,
        send: &Send,
        alert: &Alert,
        priority: Priority,
        (showing, following): (usize, usize),
    ) {
        let columns = |records| alert.estimated_columns(records, self.options.layout()) as u32;
        let shown = columns(showing);
        let bucket = lantern_protocol::Bucket(0);
        let needs = [
            (Rank::of(Role::Show, priority), shown),
            (
                Rank::Following,
                columns(showing + following).saturating_sub(shown),
            ),
        ];
        let needs = needs.map(|(rank, columns)| Need {
            bucket,
            rank,
            columns,
        });
        let start = (
            (send.at_ms + ROUND_MS + 99 - phase_ms(self.options, self.number)),
            Opening::Prompt,
        );
        let organizer = &mut self.organizers[send.organizer];
        let booked =
            (organizer.bookings).book(self.directory, organizer.lanes as u16, start, needs);
        (organizer.tries).push((alert.id(), booked.tries(self.directory, bucket)));
    }

    /// The lanes that each organizer may fill in the round.
    fn allowed(&mut self, now_ms: u64, columns: usize) -> Vec<usize> {
        if self.options.rota {
            return self.rota.deal(columns);
        }
        let round = Round(1 + (now_ms - phase_ms(self.options, self.number)) / ROUND_MS);
        let tries = |it: &Organizer| {
            let dice = TimetableKey::new(&it.device, self.directory);
            let unsaved = it.tries.iter().filter(|(id, _)| it.packer.holds(*id));
            unsaved
                .map(|(_, tries)| tries.in_round(&dice, round))
                .sum::<usize>()
        };
        let allowed = |it: &Organizer| match self.options.every_round {
            true => it.lanes,
            false => tries(it).min(it.lanes),
        };
        self.organizers.iter().map(allowed).collect()
    }

    /// The sets of `members` that share a key.
    fn cohorts(&self, send: &Send, members: &[u64]) -> Vec<Vec<u64>> {
        if let Some(block) = self.options.blocks {
            let mut roster = self.workload.rosters[send.organizer].clone();
            roster.retain(|it| self.workload.bucket(*it) == self.number);
            let subset = |block: &[u64]| {
                Vec::from_iter(block.iter().copied().filter(|it| members.contains(it)))
            };
            return roster
                .chunks(block)
                .map(subset)
                .filter(|it| !it.is_empty())
                .collect();
        }
        let each = if self.options.keys { COHORT_MEMBERS } else { 1 };
        members.chunks(each).map(Vec::from).collect()
    }

    /// As the agent does it: the template for those whose values fit, and whole texts for the rest.
    fn push_merged(&mut self, send: &Send, content: &Content, priority: Priority, to: &[u64]) {
        let (workload, layout) = (self.workload, self.options.layout());
        let piece = |(nth, text)| match nth % 2 {
            0 => Piece::Text(text),
            _ => Piece::Field(nth / 2),
        };
        let template = Vec::from_iter(send.pieces().enumerate().map(piece));
        let fields =
            |member: &u64| Fields::new(&workload.values(send, *member)).expect("one line each");
        let sample = Vec::from_iter(send.members().iter().take(128).map(fields));
        let shared = Alert::merged(content, &template, &sample, layout).expect("within the limit");
        let booked = shared
            .clone()
            .unwrap_or_else(|| Alert::new(content.clone()).expect("within the limit"));
        self.book(send, &booked, priority, (to.len(), 0));
        let Organizer {
            packer, members, ..
        } = &mut self.organizers[send.organizer];
        for member in to {
            let (pair, fields) = (&members[member].0, fields(member));
            match shared
                .as_ref()
                .filter(|it| to.len() >= 3 && it.takes(&fields, layout))
            {
                Some(alert) => packer.push_merged(alert, priority, [(*member, pair, &fields)]),
                None => {
                    let text = workload.text(send, *member);
                    let alert = Alert::new(Content {
                        text,
                        ..content.clone()
                    });
                    packer.push(
                        &alert.expect("within the limit"),
                        priority,
                        [(*member, pair)],
                    );
                }
            }
        }
    }

    /// As if in quiet time, long before.
    fn give_key(&mut self, organizer: usize, label: usize, cohort: &[u64]) -> CohortKey {
        let key = CohortKey::generate(label as u16, 0, &mut self.rng);
        let each = Packer::key_column_members(self.options.layout());
        let device = self.organizers[organizer].device.clone();
        let mut packer = Packer::new(device.clone(), self.options.layout());
        for (index, chunk) in cohort.chunks(each).enumerate() {
            let pairs = chunk
                .iter()
                .map(|it| (*it, &self.organizers[organizer].members[it].0));
            packer.push_key(AlertId(0), &key, index * each, pairs);
            let column = packer
                .pack(0, &mut self.rng)
                .expect("a key is queued")
                .column;
            let page = self.page(0, column);
            for member in chunk {
                let (_, contact) = self.organizers[organizer]
                    .members
                    .get_mut(member)
                    .expect("enrolled");
                contact.scan(
                    &MemberKey::from_seed([1; 32]),
                    &device.verifying_key(),
                    &page,
                    &[],
                );
            }
        }
        key
    }

    fn round(&mut self, now_ms: u64) {
        let (mut offers, columns) = (Vec::new(), room::columns(self.options, &mut self.rng));
        let allowed = self
            .allowed(now_ms, columns)
            .into_iter()
            .zip(&mut self.organizers);
        for (index, (lanes, organizer)) in allowed.enumerate().filter(|it| it.1.0 > 0) {
            if self.rng.random_ratio(self.options.absent_percent, 100) {
                continue;
            }
            let Organizer {
                packer, waiting, ..
            } = organizer;
            // An agent drafts a round ahead, before the last page's receipt.
            if !self.options.no_repeats {
                packer.handle_page(self.pages.len().saturating_sub(2) as u64);
            }
            while let Some(stale) = waiting
                .iter()
                .position(|it| !packer.is_current(it.id, now_ms))
            {
                packer.missed(waiting.remove(stale).id);
            }
            loop {
                waiting.sort_by_key(|it| (it.role, it.priority));
                let worst = waiting.get(lanes - 1).map(|it| (it.role, it.priority));
                if packer
                    .next_role()
                    .is_none_or(|next| worst.is_some_and(|worst| worst <= next))
                {
                    break;
                }
                waiting.extend(packer.pack(now_ms, &mut self.rng));
            }
            for draft in waiting.iter().take(lanes) {
                let begun = draft.alerts.iter().filter_map(|it| self.begun.get(it));
                let begun = begun.min();
                let gain = match begun.filter(|_| draft.role == Role::Show) {
                    Some(page) if self.pages.len() >= page + self.options.pressing_pages => 13,
                    Some(_) => self.options.begun_classes,
                    None => 0,
                };
                let class = self.options.order.class(draft, now_ms);
                // It stays behind a fresh urgent alert.
                let class = class.saturating_sub(gain).max(4).min(class);
                let class = class + u8::from(class <= 2 && self.options.urgent_pages < 999);
                let is_first = draft.role == Role::Show
                    && draft.priority != Priority::Bulk
                    && begun
                        .is_some_and(|page| self.pages.len() >= page + self.options.urgent_pages);
                let class = if is_first { 1 } else { class };
                offers.push((class, index, draft.id));
            }
        }
        offers.shuffle(&mut self.rng);
        offers.sort_by_key(|offer| offer.0);
        let mut page = Vec::new();
        for (_, index, id) in offers.into_iter().take(columns) {
            let Organizer {
                packer, waiting, ..
            } = &mut self.organizers[index];
            let at = waiting
                .iter()
                .position(|it| it.id == id)
                .expect("it was offered");
            let draft = waiting.remove(at);
            for alert in draft.alerts {
                self.begun.entry(alert).or_insert(self.pages.len());
            }
            self.played.showing += usize::from(draft.role == Role::Show);
            page.extend(draft.column);
            let saved = packer.saved(id, self.pages.len() as u64, now_ms);
            self.saved.extend(
                saved
                    .into_iter()
                    .filter(|(_, token)| *token != COHORT)
                    .map(|(alert, member)| ((alert.0, member), self.pages.len())),
            );
            self.played.columns += 1;
        }
        self.pages.push(self.page(now_ms, page));
    }

    fn read(&mut self) {
        // Simulated pairs never use the member's key.
        let key = MemberKey::from_seed([1; 32]);
        for (index, organizer) in self.organizers.iter_mut().enumerate() {
            let device = organizer.device.verifying_key();
            for (member, (_, contact)) in &mut organizer.members {
                let fresh = contact.clone();
                let span_pages = |id: AlertId, saved: usize| {
                    let shows_from = |first: &usize| {
                        let (mut contact, pages) = (fresh.clone(), &self.pages[*first..=saved]);
                        let scan = |nth| contact.scan(&key, &device, &pages[nth], &pages[..nth]);
                        (0..pages.len())
                            .flat_map(scan)
                            .any(|it| it.content().id == id)
                    };
                    saved - (0..=saved).rfind(shows_from).expect("it is shown")
                };
                for (number, page) in self.pages.iter().enumerate() {
                    for verified in contact.scan(&key, &device, page, &self.pages[..number]) {
                        let Content {
                            id, text, sent_ms, ..
                        } = verified.content();
                        let send = &self.workload.sends[id.0 as usize];
                        assert_eq!(*text, self.workload.text(send, *member));
                        let wait = |time_ms: u64| (time_ms + LAG_MS - sent_ms) as f64 / 1000.0;
                        let saved = self.saved.remove(&(id.0, *member));
                        self.played.waits.extend(saved.map(|saved| Wait {
                            organizer: index,
                            shown_s: wait(page.time_ms()),
                            saved_s: wait(self.pages[saved].time_ms()),
                            span_pages: span_pages(*id, saved),
                        }));
                    }
                }
            }
        }
        assert!(self.saved.is_empty(), "whatever is saved is shown");
    }
}
