use lantern_local_federation::founding::{self, Local};
use lantern_protocol::{Certificate, PageNumber, Round, Settings};

use super::*;

struct Bench {
    local: Local,
    directories: Directories,
    testimony: Testimony,
    /// The round of each of the shard's pages.
    rounds: Vec<u64>,
    /// Earlier pages are pruned.
    first: u64,
    now_ms: u64,
}

impl Bench {
    /// She has the receipt of the last of a hundred pages.
    fn new() -> Self {
        let addresses = [0, 1].map(|n| (format!("r{n}:1"), format!("r{n}:2")));
        let settings = Settings {
            retention_rounds: Some(80),
            ..Settings::sized_for(2, 1000)
        };
        let local = founding::local(settings, &addresses, &[2], &mut rand::rng()).unwrap();
        let mut bench = Self {
            directories: Directories::new(local.directory.clone()).unwrap(),
            local,
            testimony: Testimony::default(),
            rounds: Vec::from_iter(1..=100),
            first: 0,
            now_ms: 0,
        };
        bench.hear(99);
        bench
    }

    fn receipt(&self, number: u64) -> CertifiedReceipt {
        let round = |number: u64| Round(self.rounds[number as usize]);
        let receipt = Receipt {
            shard: Shard(0),
            number: PageNumber(number),
            round: round(number),
            previous_round: number.checked_sub(1).map_or(Round(0), round),
            directory: 1,
            buckets: Vec::new(),
            key: None,
            seats: None,
            absent: None,
        };
        let hash = receipt.hash(&self.local.directory);
        let signers = (0..).map(RelayId).zip(&self.local.relays);
        let signatures = signers.map(|(id, key)| (id, Certificate::sign(key, &hash)));
        CertifiedReceipt {
            receipt,
            certificate: Certificate(signatures.collect()),
            offers: None,
        }
    }

    fn hear(&mut self, number: u64) {
        (self.testimony).handle_receipt(self.receipt(number), self.now_ms);
    }

    fn restart(&mut self) {
        let evidence = self.testimony.take_evidence().unwrap();
        self.testimony = Testimony::starting_from(evidence, &self.directories);
    }

    /// The disks go back to so many pages, and the shard then makes more.
    fn go_on_from(&mut self, kept: usize, more: u64) {
        self.rounds.truncate(kept);
        self.rounds.extend(1_000..1_000 + more);
        self.hear(self.rounds.len() as u64 - 1);
    }

    fn poll(&mut self) -> Vec<(RelayId, ToRelay)> {
        (self.testimony).poll(&self.local.directory, (|_| true, 0), self.now_ms)
    }

    /// Returns how many receipts she asked for.
    fn answer_for_ten_minutes(&mut self) -> usize {
        let mut asked = 0;
        for _ in 0..600 {
            self.now_ms += 1_000;
            for (_, frame) in self.poll() {
                let ToRelay::Recall { number, .. } = frame else {
                    continue;
                };
                asked += 1;
                if number.0 >= self.first {
                    (self.testimony).handle_recalled(&self.receipt(number.0).receipt);
                }
            }
        }
        asked
    }
}

#[test]
fn a_replica_that_has_restarted_is_shown_at_once_and_the_rest_when_pages_stop() {
    let mut bench = Bench::new();
    bench.testimony.handle_unlinked(RelayId(1));
    bench.testimony.handle_catching_up(Shard(0));
    let shown = [1, 2, 60_000].map(|now_ms| {
        bench.now_ms = now_ms;
        Vec::from_iter(bench.poll().iter().map(|it| it.0.0))
    });
    assert_eq!(shown, [vec![1], vec![], vec![0]]);
}

#[test]
fn after_her_own_restart_all_are_shown_her_newest_though_one_gives_her_an_older() {
    let mut bench = Bench::new();
    bench.restart();
    bench.hear(50);
    bench.testimony.handle_catching_up(Shard(0));
    let show = ToRelay::Show(bench.receipt(99).into());
    assert_eq!(bench.poll(), [0, 1].map(|it| (RelayId(it), show.clone())));
}

#[test]
fn pages_that_stand_cost_one_request_after_a_gap_and_none_otherwise() {
    for (more, requests) in [(0, 0), (1, 0), (2, 1), (500, 1)] {
        let mut bench = Bench::new();
        bench.restart();
        bench.go_on_from(100, more);
        assert_eq!(bench.answer_for_ten_minutes(), requests);
        assert_eq!(bench.testimony.take_losses(), []);
    }
}

#[test]
fn nor_is_it_a_loss_that_a_shard_went_back_after_false_clocks() {
    for newest in [100, 101, 105] {
        let mut bench = Bench::new();
        bench.rounds.extend(60..70);
        bench.hear(100);
        bench.restart();
        bench.hear(newest);
        bench.answer_for_ten_minutes();
        assert_eq!(bench.testimony.take_losses(), []);
    }
}

#[test]
fn a_loss_covers_every_page_that_is_gone_and_outlasts_restarts_at_any_point() {
    for kept in [0, 1, 37, 98, 99] {
        for more in [1, 2, 3, 64, 500] {
            let mut bench = Bench::new();
            bench.go_on_from(kept, more);
            if more > 1 {
                bench.restart();
                bench.hear(bench.rounds.len() as u64 - 1);
            }
            assert!(bench.answer_for_ten_minutes() <= 8);
            let loss = bench.testimony.take_losses().pop().unwrap();
            let needless = kept as u64 - loss.after.0;
            assert!(needless <= 100 - kept as u64, "{kept} {more} {loss:?}");
            bench.restart();
            assert_eq!(bench.testimony.take_losses(), [loss]);
        }
    }
}

#[test]
fn each_replica_is_shown_the_lost_page_once_on_each_link() {
    let mut bench = Bench::new();
    let show = ToRelay::Show(bench.receipt(99).into());
    bench.go_on_from(50, 1);
    assert_eq!(bench.poll(), [0, 1].map(|it| (RelayId(it), show.clone())));
    bench.testimony.handle_unlinked(RelayId(1));
    assert_eq!(bench.poll(), [(RelayId(1), show)]);
    assert_eq!(bench.poll(), []);
}

#[test]
fn a_search_ends_at_pruned_pages() {
    for (first, after) in [(200, None), (90, Some(Round(20)))] {
        let mut bench = Bench::new();
        bench.first = first;
        bench.go_on_from(50, 200);
        bench.answer_for_ten_minutes();
        assert_eq!(
            bench.testimony.take_losses().pop().map(|it| it.after),
            after
        );
        assert_eq!(bench.answer_for_ten_minutes(), 0);
    }
}

#[test]
#[should_panic(expected = "open bug: lost-receipts-hide-a-rollback")]
fn a_loss_is_found_though_a_power_cut_took_her_last_receipts() {
    let losses = [true, false].map(|is_synced| {
        let mut bench = Bench::new();
        let older = bench.testimony.take_evidence().unwrap();
        bench.rounds.extend([101, 102]);
        (100..102).for_each(|number| bench.hear(number));
        let newest = bench.testimony.take_evidence().unwrap();
        let on_disk = if is_synced { newest } else { older };
        bench.testimony = Testimony::starting_from(on_disk, &bench.directories);
        bench.go_on_from(100, 8);
        bench.answer_for_ten_minutes();
        bench.testimony.take_losses().len()
    });
    assert_eq!(losses[0], 1);
    assert_eq!(losses[1], 1, "open bug: lost-receipts-hide-a-rollback");
}
