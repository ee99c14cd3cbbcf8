use std::collections::BTreeMap;

use lantern_local_federation::founding;
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::*;

const STEP_MS: u64 = 50;
const PAGE_MS: u64 = 2_000;

/// An agent in a city, whose relays answer within a step.
struct World {
    directory: Directory,
    recalls: Recalls,
    page: u64,
    /// How long each answer takes on her link, one after another.
    answer_ms: u64,
    answers: VecDeque<(u64, Shard, PageNumber)>,
    most_on_link: usize,
    checked: BTreeMap<Shard, [Range<u64>; 2]>,
}

impl World {
    fn new(retention_rounds: Option<u64>) -> Self {
        let settings = Settings {
            retention_rounds,
            ..Settings::sized_for(48, 600_000)
        };
        let addresses = Vec::from_iter((0..48).map(|n| (format!("r{n}:1"), format!("r{n}:2"))));
        let keys = founding::local(settings, &addresses, &[1], &mut StdRng::seed_from_u64(1));
        let directory = Directory::clone(&keys.unwrap().directory);
        let mut world = Self {
            recalls: Recalls::new(&directory.settings, &PublicKey([0; 32])),
            directory,
            page: 1,
            answer_ms: 0,
            answers: VecDeque::new(),
            most_on_link: 0,
            checked: BTreeMap::new(),
        };
        world.wake(3);
        world
    }

    fn wake(&mut self, pages: u64) {
        for _ in 0..pages {
            self.page += 1;
            for shard in self.directory.settings.all_shards() {
                let receipt = Receipt {
                    shard,
                    number: PageNumber(self.page),
                    round: Round(self.page),
                    previous_round: Round(self.page - 1),
                    directory: 1,
                    buckets: Vec::new(),
                    key: None,
                    seats: None,
                    absent: None,
                };
                let recall = self.recalls.of(shard).unwrap();
                (self.checked).insert(shard, recall.handle_newest(&receipt, false));
            }
            (0..PAGE_MS / STEP_MS).for_each(|it| self.step(self.page * PAGE_MS + it * STEP_MS));
        }
    }

    fn step(&mut self, now_ms: u64) {
        while let Some((_, shard, number)) = self.answers.pop_front_if(|it| it.0 <= now_ms) {
            (self.recalls).handle_recalled((shard, number, Round(number.0)), None, now_ms);
        }
        let kept = self.directory.settings.retention_rounds.unwrap_or(u64::MAX);
        for (_, request) in self.recalls.poll(&self.directory, |_| true, now_ms) {
            if let ToRelay::Recall { shard, number } = request
                && self.page - number.0 < kept
            {
                let free_ms = self.answers.back().map_or(now_ms, |it| it.0);
                (self.answers).push_back((free_ms + self.answer_ms, shard, number));
            }
        }
        self.most_on_link = self.most_on_link.max(self.answers.len());
    }

    /// Sleeps and wakes, and returns whether a run that spans that sleep is then saved in every shard.
    fn catches_up(&mut self, asleep: u64, awake: u64) -> bool {
        let last = self.page;
        self.page += asleep;
        self.wake(awake);
        let spans = |it: &Range<u64>| it.start <= last && it.end > self.page;
        self.checked.values().all(|it| it.iter().any(spans))
    }
}

#[test]
fn a_receipt_that_relays_have_pruned_holds_up_no_later_one() {
    let mut world = World::new(Some(1_000));
    assert!(!world.catches_up(1_500, 200));
    assert!(world.catches_up(300, 200));
}

#[test]
fn an_agent_that_is_awake_a_tenth_of_the_time_keeps_up() {
    let mut world = World::new(None);
    assert!((0..3).all(|_| world.catches_up(540, 60)));
}

#[test]
#[should_panic(expected = "open bug: sleeper-falls-behind")]
fn so_does_one_that_wakes_for_a_minute_an_hour() {
    let has_caught_up = World::new(None).catches_up(1_770, 30);
    assert!(has_caught_up, "open bug: sleeper-falls-behind");
}

#[test]
fn old_receipts_make_no_long_queue_on_a_thin_link() {
    let mut world = World::new(None);
    world.answer_ms = 200;
    assert!(world.catches_up(20, 100));
    assert!(world.most_on_link <= 3, "{}", world.most_on_link);
}
