//! Real senders and readers, under every fate that a column or a receipt can meet.

use std::collections::BTreeSet;

use lantern_sending::Notification;
use lantern_simulation::{Agent, Contest, Mishaps};

use super::*;

const MEMBERS: u32 = 70;

fn mishaps(rng: &mut StdRng) -> Mishaps {
    // Half of them are absent from a run, so that none hides what another does.
    let mut odds = |most: f64| rng.random_range(-most..most).max(0.0);
    Mishaps {
        lost_round: odds(0.5),
        stray: odds(0.8),
        late_offer: odds(0.3),
        late_receipt: odds(1.0),
        skipped_receipt: odds(0.3),
        repeated_receipt: odds(0.3),
        starved: odds(0.8),
        lateness_ms: rng.random_range(0..4 * ROUND_MS),
    }
}

fn shown(agent: &Agent, alert: u32) -> BTreeSet<u32> {
    let is_shown = |person: &u32| {
        let person = *person;
        agent.shown(&Notification { alert, person }).0.is_some()
    };
    (0..MEMBERS).filter(is_shown).collect()
}

/// An alert is corrected once it has been cancelled, for those who may have it by then.
/// On a rota, whose `cycle` is given, some texts take several turns, and she has fewer lanes.
fn play(
    seed: u64,
    mishaps: Mishaps,
    cycle: Option<u64>,
) -> (Contest, Vec<(usize, u32, BTreeSet<u32>)>) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let (lanes, longest) = cycle.map_or((6, 400), |_| (1 + seed as u16 % 4, 1500));
    let mut organizers = vec![(lanes, MEMBERS as usize); 2];
    // In every second score of seeds, idle organizers fill the cycle, so that she packs for it.
    let idle = cycle.map_or(0, |it| (it - 1) * (seed / 20 % 2));
    organizers.extend((0..idle).map(|_| (20, 0)));
    let mut contest = Contest::with_turns(cycle, 20, &organizers, seed);
    let cycle = cycle.unwrap_or(1);
    let (mut sent, mut cancelled, mut corrected) = ([0; 2], Vec::new(), Vec::new());
    contest.mishaps = mishaps;
    contest.run(rng.random_range(0..20 * ROUND_MS));
    for _ in 0..30 {
        let (nth, now_ms) = (rng.random_range(0..2), contest.now_ms);
        let agent = &mut contest.agents[nth];
        match rng.random_range(0..20) {
            0..4 => {
                let most = [20, 110, 150, longest][rng.random_range(0..4)];
                let text = noise(rng.random_range(1..most), rng);
                let priorities = [Priority::Express, Priority::Urgent, Priority::Bulk];
                let priority = priorities[rng.random_range(0..6).min(2)];
                agent.send(&text, priority, 0..rng.random_range(1..=MEMBERS), now_ms);
                sent[nth] += 1;
            }
            4..7 if sent[nth] > 0 => {
                agent.cancel(sent[nth] - 1, now_ms);
                cancelled.push((nth, sent[nth] - 1));
            }
            7..9 if let Some((nth, alert)) = cancelled.pop() => {
                let people = contest.agents[nth].may_have(alert);
                contest.agents[nth].send("Sorry", Priority::Urgent, people.clone(), now_ms);
                sent[nth] += 1;
                corrected.push((nth, alert, people));
            }
            9 if mishaps.skipped_receipt > 0.0 => contest.restart(nth),
            _ => {}
        }
        contest.run(rng.random_range(0..cycle * ROUND_MS));
    }
    while !contest.agents.iter().all(Agent::is_done) {
        assert!(
            contest.rounds.len() < 3000 * cycle as usize,
            "it does not finish"
        );
        contest.run(ROUND_MS);
    }
    contest.run(20 * ROUND_MS);
    for (nth, alert) in cancelled {
        corrected.push((nth, alert, contest.agents[nth].may_have(alert)));
    }
    (contest, corrected)
}

#[test]
fn all_is_saved_in_the_end_saved_means_shown_and_a_correction_reaches_all_who_were_shown() {
    for_each_seed("0..40", |seed| play_and_judge(seed, None));
}

#[test]
fn so_it_is_on_a_rota_however_far_apart_her_turns_are() {
    for_each_seed("0..40", |seed| {
        play_and_judge(seed, Some([1, 2, 5, 15, 30][seed as usize % 5]))
    });
}

fn play_and_judge(seed: u64, cycle: Option<u64>) {
    let (contest, corrected) = play(seed, mishaps(&mut StdRng::seed_from_u64(!seed)), cycle);
    contest.agents.iter().for_each(assert_saved_was_shown);
    for (nth, alert, people) in corrected {
        let missed = &shown(&contest.agents[nth], alert) - &people;
        assert!(missed.is_empty(), "shown, and not corrected: {missed:?}");
    }
}

/// Returns how many were published again, which the packer does once for a text that is just too far back.
fn play_with_prompt_receipts(seed: u64) -> usize {
    let mishaps = Mishaps {
        late_offer: 0.3,
        ..Mishaps::default()
    };
    let (mut contest, corrected) = play(seed, mishaps, None);
    let repeats = contest.repeats();
    assert!(repeats.iter().all(|it| *it == (2, true)), "{repeats:?}");
    for (nth, alert, _) in corrected {
        let agent = &mut contest.agents[nth];
        assert_eq!(agent.may_have(alert), shown(agent, alert));
    }
    repeats.len()
}

#[test]
fn with_prompt_receipts_only_a_near_miss_goes_twice_and_a_correction_goes_to_nobody_else() {
    for_each_seed("0..10", |seed| _ = play_with_prompt_receipts(seed));
}

#[test]
fn a_record_that_was_just_too_far_from_its_text_goes_again() {
    assert!(
        [6034, 6322]
            .map(play_with_prompt_receipts)
            .iter()
            .all(|it| *it > 0)
    );
}

/// How many pages a hundred organizers fill with lists of 2 to 200 members.
fn full_pages(mishaps: Mishaps) -> usize {
    let rng = &mut StdRng::seed_from_u64(1);
    let organizers = Vec::from_iter((1..=100).map(|nth| (if nth < 4 { 6 } else { 2 }, 200 / nth)));
    let mut contest = Contest::new(20, &organizers, 1);
    contest.mishaps = mishaps;
    for (agent, (_, members)) in contest.agents.iter_mut().zip(organizers) {
        agent.send(
            &noise(80, rng),
            Priority::Bulk,
            0..members as u32,
            contest.now_ms,
        );
    }
    while !contest.agents.iter().all(Agent::is_done) {
        contest.run(ROUND_MS);
    }
    let pages = contest.rounds.iter().flatten();
    pages.filter(|it| **it == 20).count()
}

#[test]
fn lost_rounds_and_late_receipts_fill_at_most_two_more_pages() {
    let healthy = full_pages(Mishaps::default());
    for (lost_round, lateness_ms) in [(0.3, 0), (0.0, 2 * ROUND_MS), (0.3, 2 * ROUND_MS)] {
        let mishaps = Mishaps {
            lost_round,
            late_receipt: 1.0,
            lateness_ms,
            ..Mishaps::default()
        };
        // Spares fill the last pages, where they keep nothing out.
        assert!(full_pages(mishaps) <= healthy + 2, "{mishaps:?}");
    }
}
