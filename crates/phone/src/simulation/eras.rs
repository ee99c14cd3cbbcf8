//! Random lives of a shard whose clocks run ahead and whose pages are made void, with or without an upgrade.
//!
//! `LANTERN_SEEDS=A..B cargo test-all -p lantern-phone eras` plays those lives. Every alert in a page that
//! stands must be shown, and the phone must keep no key of a day that it has passed.

use ed25519_dalek::SigningKey;
use lantern_notification::{MemberKey, Pair, RATCHET_MS};
use lantern_protocol::{PageNumber, RecordFormat, Repair, Round};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::interrupted::pages;
use super::repaired_clocks::{DAY, restarted};
use super::scenarios::verified;
use super::world::{ORGANIZER, SHARD, World};
use super::{Trial, at, seeds};
use crate::keeper::{Record, State};
use crate::report::Report;
use crate::{AlertId, Member, Reads, Window};

struct Life {
    world: World,
    phone: State,
    true_round: Round,
    /// The first page from a time that has not come.
    first_false: Option<usize>,
    /// Those that stand, with their pages.
    owed: Vec<(AlertId, usize)>,
}

impl Life {
    fn is_upgraded(&self) -> bool {
        self.world.directories.latest().settings.record_format == RecordFormat::Revised
    }

    /// The organizer erases as far as she can, and seals one alert.
    fn publish(&mut self) {
        let (era, now_ms, is_upgraded) =
            (self.world.era(), self.world.now_ms(), self.is_upgraded());
        if self.world.rng.random() {
            self.world.pair.forget_before(era, now_ms);
        }
        let sent = is_upgraded.then(|| self.world.send(20));
        self.owed
            .extend(sent.map(|id| (id, self.world.pages.len())));
        self.world.publish(1);
        self.true_round = self.true_round.next();
    }

    fn run_ahead(&mut self) {
        let days = match self.is_upgraded() {
            true => &[1, 3, 400, 3000][..],
            false => &[1, 3, 30],
        };
        self.first_false.get_or_insert(self.world.pages.len());
        self.world.round.0 += DAY * days.choose(&mut self.world.rng).unwrap();
        self.publish();
    }

    /// It names nothing of the void pages, which the administrator need never have seen.
    fn repair(&mut self) {
        let world = &mut self.world;
        let kept = world
            .rng
            .random_range(1..=self.first_false.take().unwrap_or(world.pages.len()));
        let last = verified(world, &world.pages[kept - 1].bytes);
        world.pages.truncate(kept);
        world.round = self.true_round;
        world.amend(|directory| {
            directory.repairs.push(Repair {
                shard: SHARD,
                page: PageNumber(kept as u64),
                last_round: Some(last.header().round),
                heads: vec![last.head()],
            })
        });
        self.owed.retain(|(_, page)| *page < kept);
        self.publish();
    }

    /// A new phone joins, by an invitation that is new or was printed long ago, whatever the time is taken to be.
    fn join(&mut self) {
        let world = &mut self.world;
        let (key, now) = (MemberKey::generate(&mut world.rng), at(world.now_ms()));
        let device = SigningKey::from_bytes(world.local.organizers[0].seed()).verifying_key();
        let invited_ms = now.wall_ms - RATCHET_MS * [0, 500].choose(&mut world.rng).unwrap();
        world.pair =
            Pair::from_shared_secret(&world.rng.random(), key.public(), &device, invited_ms);
        let mut member = Member::new(key);
        member.add_contact(ORGANIZER, world.pair.clone());
        self.phone = State::light_reader(world.directories.clone(), member, Record::new(None, now));
        self.phone.begin_run(Reads::Stream, now);
        self.apply(Report::Placed(
            PageNumber(self.world.pages.len() as u64),
            self.world.now_ms(),
        ));
        self.owed.clear();
    }

    fn apply(&mut self, report: Report) {
        (self
            .phone
            .apply(report, at(self.world.now_ms()), &mut Vec::new()))
        .unwrap();
    }

    fn read(&mut self, most: usize) {
        let versions = self.world.directories.clone();
        for version in versions
            .iter()
            .skip(self.phone.directories.latest().version as usize)
        {
            self.apply(Report::Directory(version.clone()));
        }
        let next = self.phone.next_page().map_or(0, |it| it.0 as usize);
        let end = self.world.pages.len().min(next.saturating_add(most));
        self.apply(pages(&self.world, next..end));
    }

    fn step(&mut self) {
        match self.world.rng.random_range(0..16) {
            0..4 => self.publish(),
            4 => {
                (self.world.round.0, self.true_round.0) =
                    (self.world.round.0 + DAY, self.true_round.0 + DAY);
                self.publish();
            }
            5 | 6 => self.run_ahead(),
            7 | 8 => self.repair(),
            9 if self.first_false.is_none() => {
                self.world
                    .amend(|it| it.settings.record_format = RecordFormat::Revised);
                self.publish();
            }
            10 => self.join(),
            11 => self.read(2),
            12 => {
                let spare = Trial::new(&self.world, 0).state;
                self.phone = restarted(std::mem::replace(&mut self.phone, spare));
            }
            _ => self.read(usize::MAX),
        }
    }

    fn judge(&mut self) {
        self.read(usize::MAX);
        let stored = postcard::to_stdvec(&self.phone.member).unwrap();
        let today = self.world.now_ms() / RATCHET_MS;
        // A key that begins on a day to come serves until then.
        let has_begun = self.phone.member.first_day_ms() <= Some(self.world.now_ms());
        for (id, page) in &self.owed {
            assert!(
                self.phone.inbox.iter().any(|it| it.0.id == *id),
                "page {page}"
            );
            let (page, mut window) = (
                verified(&self.world, &self.world.pages[*page].bytes),
                Window::default(),
            );
            let is_past = page.era() < self.world.era()
                || (has_begun && page.time_ms() / RATCHET_MS + 1 < today);
            window.push(page);
            let mut stolen: Member = postcard::from_bytes(&stored).unwrap();
            assert!(!is_past || stolen.scan(&window).is_empty());
        }
    }
}

#[test]
fn in_any_life_no_repair_takes_keys_back_and_none_puts_their_erasure_off() {
    for seed in seeds(60) {
        println!("seed {seed}");
        let format = [RecordFormat::Revised, RecordFormat::Bundled][seed as usize % 2];
        let mut world = World::new(seed, |settings| {
            settings.round_ms = 60_000;
            settings.set_columns(format, 204);
        });
        world.publish(1);
        let mut life = Life {
            phone: Trial::new(&world, 0).state,
            true_round: world.round,
            world,
            first_false: None,
            owed: Vec::new(),
        };
        (0..40).for_each(|_| life.step());
        life.repair();
        life.publish();
        life.judge();
    }
}
