//! A member's phone: the product's keeper and reader, and the rows that it has stored.

use std::collections::BTreeMap;

use lantern_notification::MemberKey;
use lantern_phone::{Choice, Clocks, Event, KeeperHalf, Member, ReaderHalf};
use lantern_protocol::{Directories, fresh};

use crate::system::now_ms;
use crate::wire::{Access, Shared};

const CLOCKS: Clocks = Clocks {
    steady_ms: now_ms,
    wall_ms: now_ms,
    zone_offset_s: |_| 0,
};
/// How often a keeper that gets no reports looks at the clock.
const LOOK_MS: u64 = 1000;

pub struct Handset {
    /// `None` while it is off.
    pub keeper: Option<KeeperHalf>,
    pub choice: Choice,
    /// When to step the reader.
    pub wake_ms: u64,
    reader: Option<ReaderHalf>,
    rows: BTreeMap<(i64, i64), Vec<u8>>,
    access: (Shared, usize),
}

impl Handset {
    pub fn new(directories: Directories, access: (Shared, usize)) -> Self {
        let choice = choice(access.1, directories.at_time(now_ms()).layout.is_some());
        let member = Member::new(MemberKey::generate(&mut fresh::rng()));
        let mut keeper = KeeperHalf::create(directories, member, CLOCKS);
        keeper.set_by_hand(true);
        keeper.agree(choice).expect("a way to read this pace");
        Self {
            keeper: Some(keeper),
            choice,
            wake_ms: 0,
            reader: None,
            rows: BTreeMap::new(),
            access,
        }
    }

    /// What the member does is stored at once.
    pub fn act<T>(&mut self, act: impl FnOnce(&mut KeeperHalf) -> T) -> T {
        let outcome = act(self.keeper.as_mut().expect("it is on"));
        self.store();
        outcome
    }

    /// Without warning.
    pub fn turn_off(&mut self) {
        (self.keeper, self.reader) = (None, None);
    }

    pub fn turn_on(&mut self) {
        let opened = KeeperHalf::open(KeeperHalf::FORMAT, self.rows.clone(), CLOCKS);
        self.keeper = Some(opened.expect("the phone opens"));
    }

    pub fn change_network(&mut self) {
        self.reader.iter_mut().for_each(ReaderHalf::change_network);
        self.wake_ms = 0;
    }

    pub fn step(&mut self) -> Vec<Event> {
        let Some(keeper) = &mut self.keeper else {
            return Vec::new();
        };
        let looks = now_ms().is_multiple_of(LOOK_MS);
        let start = keeper
            .new_run()
            .or_else(|| looks.then(|| keeper.go_back())?);
        if let Some(start) = start {
            let network = Box::new(Access(self.access.0.clone(), self.access.1));
            self.reader = Some(ReaderHalf::new(
                &start,
                network,
                Box::new(fresh::rng()),
                now_ms(),
            ));
            self.wake_ms = 0;
        }
        if let Some(reader) = self.reader.as_mut().filter(|_| self.wake_ms <= now_ms()) {
            let reports;
            (reports, self.wake_ms) = reader.step(now_ms());
            reports.inspect(|it| keeper.give(it, now_ms()));
        }
        if !looks && !keeper.is_behind() {
            return Vec::new();
        }
        let events = keeper.step().expect("the keeper goes on");
        if events
            .iter()
            .any(|it| matches!(it, Event::Shown(_) | Event::Silent(_)))
        {
            keeper.announced();
        }
        for event in &events {
            if let Event::PaceQuestion(pace) | Event::PaceNotice(pace) = event {
                self.choice = choice(self.access.1, pace.light.is_some());
                keeper.agree(self.choice).expect("a way to read that pace");
            }
        }
        self.store();
        events
    }

    fn store(&mut self) {
        let keeper = self.keeper.as_mut().expect("it is on");
        if let Some(changes) = keeper.changes() {
            for (key, value) in changes.iter() {
                match value {
                    Some(value) => self.rows.insert(key, value.into()),
                    None => self.rows.remove(&key),
                };
            }
            keeper.stored(changes, None);
        }
    }
}

fn choice(phone: usize, is_light: bool) -> Choice {
    match is_light {
        true => [
            Choice::EncryptedReads,
            Choice::LightReads,
            Choice::WholeReads,
        ][phone % 3],
        false => Choice::WholePace,
    }
}
