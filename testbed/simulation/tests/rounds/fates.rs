//! Real senders and readers, under every fate that a column or a receipt can meet.

use std::collections::BTreeSet;

use lantern_sending::Notification;
use lantern_simulation::{Agent, Contest, Mishaps};

use super::*;

const MEMBERS: u32 = 70;
const MOST_TURNS: usize = 3000;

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
/// With no `cycle` she has six lanes in every round. With one she has fewer, and some texts take several turns.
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
    let cycle = cycle.unwrap_or(1);
    let mut contest = Contest::new(cycle, 20, &organizers, seed);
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
            contest.rounds.len() < MOST_TURNS * cycle as usize,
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
fn so_it_is_however_far_apart_her_turns_are() {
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

/// The packer publishes a record once more if its text is just too far back.
#[test]
fn with_prompt_receipts_only_a_near_miss_goes_twice() {
    let mishaps = Mishaps {
        late_offer: 0.3,
        ..Mishaps::default()
    };
    for_each_seed("0..10", |seed| {
        let repeats = play(seed, mishaps, None).0.repeats();
        assert!(repeats.iter().all(|it| *it == (2, true)), "{repeats:?}");
    });
}

/// A leader may keep an offer that it calls late, so those whom that was for may have the alert too.
#[test]
fn while_no_offer_is_lost_a_correction_goes_to_nobody_else() {
    for_each_seed("0..10", |seed| {
        let (mut contest, corrected) = play(seed, Mishaps::default(), None);
        for (nth, alert, _) in corrected {
            let agent = &mut contest.agents[nth];
            assert_eq!(agent.may_have(alert), shown(agent, alert));
        }
    });
}

/// How many pages it takes to show three lists of up to 200 members.
fn pages_taken(mishaps: Mishaps) -> usize {
    let rng = &mut StdRng::seed_from_u64(1);
    let organizers = Vec::from_iter((1..=3).map(|nth| (6, 200 / nth)));
    let mut contest = Contest::new(1, 20, &organizers, 1);
    contest.mishaps = mishaps;
    for (agent, (_, members)) in contest.agents.iter_mut().zip(organizers) {
        agent.send(
            &noise(80, rng),
            Priority::Bulk,
            0..members as u32,
            contest.now_ms,
        );
    }
    while !contest.agents.iter().all(Agent::has_shown_all) {
        contest.run(ROUND_MS);
    }
    contest.rounds.iter().flatten().count()
}

#[test]
fn lost_rounds_and_late_receipts_take_at_most_two_more_pages() {
    let healthy = pages_taken(Mishaps::default());
    for (lost_round, lateness_ms) in [(0.3, 0), (0.0, 2 * ROUND_MS), (0.3, 2 * ROUND_MS)] {
        let mishaps = Mishaps {
            lost_round,
            late_receipt: 1.0,
            lateness_ms,
            ..Mishaps::default()
        };
        assert!(pages_taken(mishaps) <= healthy + 2, "{mishaps:?}");
    }
}
