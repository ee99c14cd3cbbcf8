//! How much sending time a privacy budget has withheld, judged by the pages that were served.
//!
//! A page at a budget's floor carries a fraction of what the full pace would have carried since the
//! page before. The rest is excused. Time without pages, or without a budget, never is.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use lantern_judge::page::Page;
use lantern_protocol::Settings;
use parking_lot::Mutex;

#[derive(Clone, Default)]
pub struct Withheld(Arc<Mutex<HashMap<usize, Log>>>);

/// What had been withheld from each bucket at some moment.
pub struct Mark(HashMap<usize, Log>);

#[derive(Clone, Copy)]
struct Log {
    last_round: u64,
    withheld: Duration,
}

impl Withheld {
    /// Each page counts once, however many relays serve it.
    pub fn note(&self, page: &Page, settings: &Settings) {
        self.note_round(page.bucket, page.round, page.columns.len() as u32, settings);
    }

    fn note_round(&self, bucket: usize, round: u64, columns: u32, settings: &Settings) {
        let mut logs = self.0.lock();
        let log = logs.entry(bucket).or_insert(Log {
            last_round: round,
            withheld: Duration::ZERO,
        });
        let rounds = round.saturating_sub(log.last_round);
        log.last_round += rounds;
        if let Some(budget) = &settings.budget {
            let one_round = Duration::from_millis(settings.round_ms.into());
            let covered = one_round * rounds.min(budget.floor_rounds.into()) as u32;
            log.withheld += covered.saturating_sub(one_round * columns / u32::from(settings.pace));
        }
    }

    pub fn mark(&self) -> Mark {
        Mark(self.0.lock().clone())
    }

    /// The least of any bucket, so that one that stalls is not excused by the others.
    pub fn since(&self, mark: &Mark) -> Duration {
        let before = |bucket| mark.0.get(bucket).map_or(Duration::ZERO, |it| it.withheld);
        let logs = self.0.lock();
        let each = logs.iter().map(|(bucket, it)| it.withheld - before(bucket));
        each.min().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use lantern_protocol::Budget;

    use super::*;

    /// What is excused when two buckets have pages of four columns in these rounds, each served twice.
    fn excused_ms(has_budget: bool, rounds: [&[u64]; 2]) -> u128 {
        let mut settings = Settings::sized_for(8, 10_000);
        (settings.round_ms, settings.pace) = (2_000, 16);
        settings.budget = has_budget.then(|| Budget::new(1_000));
        let withheld = Withheld::default();
        let mark = withheld.mark();
        for (bucket, rounds) in rounds.into_iter().enumerate() {
            for &round in rounds.iter().chain(rounds) {
                withheld.note_round(bucket, round, 4, &settings);
            }
        }
        withheld.since(&mark).as_millis()
    }

    #[test]
    fn only_what_a_budget_kept_from_every_bucket_is_excused() {
        let floor = &[10, 13, 16][..];
        assert_eq!(excused_ms(true, [floor, floor]), 2 * 5_500);
        assert_eq!(excused_ms(false, [floor, floor]), 0);
        assert_eq!(excused_ms(true, [floor, &[10]]), 0);
        assert_eq!(excused_ms(true, [floor, &[10, 100]]), 5_500);
    }
}
