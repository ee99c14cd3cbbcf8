//! On a rota whose turns are as far apart as a city's, alerts take about as long as the agent says.

use lantern_notification::RATCHET_MS;

use super::room::{is_saved, merged, noise, set, urgent, wait_ms};
use super::steps::later;
use super::*;
use crate::books::clock::SKIPPED_MS;

const PACE: u16 = 4;
/// Beside her two, these make turns about 25 or 49 pages apart.
const NEAR: &[u16] = &[2, 64, 64, 64];
const FAR: &[u16] = &[2, 64, 64, 64, 64, 64, 64];

struct Rota {
    bench: Bench,
    /// How many of her lanes each page of some cycles has.
    turns: Vec<u16>,
}

impl Rota {
    fn new(people: usize, lanes: &[u16]) -> Self {
        let bench = Bench::among(people, lanes, |it| it.pace = PACE);
        let places = bench.local.directory.turns().repeat(PACE.into());
        let hers = |page: &[usize]| page.iter().filter(|it| **it == 0).count() as u16;
        let turns = places.chunks(PACE.into()).map(hers).collect();
        let mut rota = Self { bench, turns };
        while rota.round() == 0 {}
        rota
    }

    fn round(&mut self) -> u16 {
        let turn = self.turns[self.bench.pages % self.turns.len()];
        let pages = self.bench.offer_in([turn; 2], |_| true);
        let receipts = self.bench.publish(pages);
        self.bench.receive(receipts);
        turn
    }

    /// Brings the clock to the round, as the links and the worker's loop would see it pass.
    fn keep_time(&mut self) {
        let settings = &self.bench.local.directory.settings;
        SKIPPED_MS.set(settings.round_start_ms(self.bench.round) - now_ms());
        let worker = self.bench.worker();
        worker
            .dispatch
            .handoff
            .handle_time(worker.books.clock.wall_ms());
        worker.dispatch.sender.handle_time(worker.books.clock.now());
    }

    /// Sends it just after she has had a turn, and holds both estimates to the time that it takes.
    #[track_caller]
    fn keeps_its_word(&mut self, draft: Draft) {
        let round_ms = u64::from(self.bench.local.directory.settings.round_ms);
        let preview = self.bench.preview(draft.clone()).unwrap();
        let id = self.bench.sent(draft);
        let said = [preview.estimated_ms.unwrap(), wait_ms(&mut self.bench, id)];
        let mut taken = 0;
        while !is_saved(&mut self.bench, id) {
            assert!(taken < 10_000, "it does not end");
            self.round();
            taken += 1;
        }
        let cycle = self.bench.local.directory.cycle_pages();
        let near = taken - taken / 10 - 2..=taken * 3 / 2 + cycle / 2;
        let said = said.map(|it| it / round_ms);
        assert!(
            said.iter().all(|it| near.contains(it)),
            "{said:?} for {taken}"
        );
    }
}

#[test]
fn a_long_text_takes_as_long_as_she_is_told() {
    for (people, lanes) in [(1, NEAR), (160, NEAR), (160, FAR)] {
        let mut rota = Rota::new(people, lanes);
        for bytes in [50, 400, 3900] {
            let text = noise(&mut rota.bench, bytes);
            rota.keeps_its_word(to_all(&text));
            assert_eq!(rota.bench.phones_with(&text), people);
        }
    }
}

#[test]
fn so_does_a_merged_one() {
    for (text_bytes, value_bytes) in [(40, 8), (40, 70), (3500, 8), (3500, 70), (40, 400)] {
        let mut rota = Rota::new(80, NEAR);
        for person in 0..80 {
            let value = noise(&mut rota.bench, value_bytes);
            set(&mut rota.bench, person, &[("flat", &value)]);
        }
        let text = noise(&mut rota.bench, text_bytes) + " {{flat}}";
        rota.keeps_its_word(merged(to_all(&text)));
        assert!(rota.bench.phones.values().all(|it| !it.inbox.is_empty()));
    }
}

#[test]
fn an_estimate_counts_her_earlier_alerts() {
    for bytes in [100, 200, 900] {
        let mut rota = Rota::new(1, NEAR);
        for _ in 0..20 {
            let text = noise(&mut rota.bench, bytes);
            rota.bench.sent(to_all(&text));
        }
        rota.keeps_its_word(to_all("Meeting"));
    }
}

#[test]
fn but_not_those_that_go_after_it_or_will_be_gone() {
    let mut bench = Rota::new(12, NEAR).bench;
    let (text, short) = (noise(&mut bench, 3900), to_all("Meeting"));
    let estimate_ms = |bench: &mut Bench, draft| bench.preview(draft).unwrap().estimated_ms;
    let alone_ms = estimate_ms(&mut bench, short.clone());
    let equal = to_all(&noise(&mut bench, 3900));
    let equal_ms = estimate_ms(&mut bench, equal.clone());
    let first = bench.sent(short.clone());
    let first_ms = wait_ms(&mut bench, first);
    let long = bench.sent(to_all(&text));
    assert!(wait_ms(&mut bench, first) <= first_ms + 2000);
    bench.worker().cancel(first).unwrap();
    bench.work();
    let behind_ms = equal_ms.zip(alone_ms).map(|(own, it)| own + 9 * it);
    assert!(estimate_ms(&mut bench, equal.clone()) > behind_ms);
    assert_eq!(estimate_ms(&mut bench, short.clone()), alone_ms);
    for (draft, own_ms) in [(short, alone_ms), (equal, equal_ms)] {
        let correction = Draft {
            corrects: Some(long),
            ..draft.clone()
        };
        for draft in [urgent(draft.clone()), later(draft, 86_400_000), correction] {
            assert_eq!(estimate_ms(&mut bench, draft), own_ms);
        }
    }
    let express_ms = estimate_ms(&mut bench, to("0", "Meeting"));
    assert!(express_ms <= alone_ms);
}

#[test]
fn the_first_alert_after_many_have_joined_takes_as_long_as_she_is_told() {
    for people in [40, 400] {
        let mut rota = Rota::new(0, NEAR);
        for person in (0..people).map(|it| it.to_string()) {
            let bench = &mut rota.bench;
            let added = super::steps::same(crate::Person::with_id(person.clone()));
            bench.worker().upsert(vec![added]).unwrap();
            let invitation = bench.invite(&person, false);
            let reply = bench.answer(&person, &invitation);
            bench.accept(&reply);
        }
        rota.bench.work();
        rota.keeps_its_word(to_all("Welcome"));
    }
}

#[test]
fn an_alert_that_crosses_midnight_reaches_everyone_and_loses_at_most_one_run() {
    for (lanes, bytes) in [(NEAR, 50), (NEAR, 3900), (FAR, 400)] {
        let rounds_taken = |rounds_to_midnight: u64| {
            let mut rota = Rota::new(160, lanes);
            let midnight_ms = now_ms().next_multiple_of(RATCHET_MS);
            let midnight = rota.bench.local.directory.settings.round_at(midnight_ms);
            rota.bench.round = Round(midnight.0 - rounds_to_midnight);
            rota.keep_time();
            let text = noise(&mut rota.bench, bytes);
            let (id, mut taken) = (rota.bench.sent(to_all(&text)), 0);
            while !is_saved(&mut rota.bench, id) {
                assert!(taken < 2000, "it does not end");
                rota.round();
                rota.keep_time();
                taken += 1;
            }
            assert_eq!(rota.bench.phones_with(&text), 160);
            SKIPPED_MS.set(0);
            taken
        };
        let usual = rounds_taken(10_000);
        for before in [1, 40, 90, usual / 2, usual - 1] {
            let taken = rounds_taken(before);
            assert!(
                before < taken && taken <= usual + LOOKBACK_PAGES,
                "{taken} for {usual}, from {before} before"
            );
        }
    }
}
