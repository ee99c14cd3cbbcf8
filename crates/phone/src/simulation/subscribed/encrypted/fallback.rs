//! A light reader for whom no majority can answer.

use super::super::faults::FAILS_MS;
use super::super::late::NO_TEAM;
use super::*;

/// Its pages are four times as large as an answer.
fn with_large_pages(pages: usize) -> World {
    let mut world = World::light(1, &[48], |_| {});
    publish(&mut world, pages);
    world
}

fn with_no_team(world: &World, seed: u64, during: Range<u64>) -> Trial {
    let mut trial = Trial::new(world, seed);
    for (id, fault) in (0..).zip(NO_TEAM) {
        trial.suffer(RelayId(id), fault, during.clone());
    }
    trial
}

#[test]
fn she_reads_encrypted_until_a_majority_can_answer_again() {
    let (world, mended_ms) = (with_large_pages(40), FAILS_MS + 80_000);
    for seed in seeds(6) {
        let mut trial = with_no_team(&world, seed, FAILS_MS..mended_ms);
        trial.run_to_the_last_page(&world);
        trial.assert_has_all_once(&world);
        let wait_ms = trial.longest_wait_ms(&world, 0..u64::MAX);
        assert!(wait_ms <= PROMISED_MS, "{wait_ms} ms with seed {seed}");
        assert_eq!((trial.asks().len(), trial.link.page_count), (1, 0));
        let last = trial.sharings().pop().unwrap();
        assert!(last.team.len() == 4 && (mended_ms..mended_ms + 20_000).contains(&last.at_ms));
    }
}

#[test]
fn that_stops_at_the_data_that_she_agreed_to_however_many_runs_there_are() {
    const SPARE_BYTES: u64 = 300_000;
    let mut world = with_large_pages(80);
    // The day's data is that of after midnight.
    let back_ms = world.now_ms();
    publish(&mut world, 200);
    let mut trial = with_no_team(&world, 0, BEGINS_MS..u64::MAX);
    let (in_force, consent) = (trial.state.directories.latest(), &mut trial.state.consent);
    let spent = consent.spare_bytes(&world.directories, in_force, back_ms) - SPARE_BYTES;
    consent.spent = consent.spent.and(spent, back_ms);
    for from_ms in (back_ms..world.now_ms()).step_by(200_000) {
        trial.run(&world, from_ms..from_ms + 200_000, 0);
    }
    let page_bytes = world.pages[0].bytes.len() as u64;
    let uploads = trial.link.frames.iter().filter_map(|it| match &it.2 {
        Request::Ask { bytes, .. } => Some(bytes.as_ref()?.len() as u64),
        _ => None,
    });
    let (pages, whole) = (trial.read_ms.len() as u64, trial.link.page_count as u64);
    let bytes = (pages - whole) * 2400 + whole * page_bytes + uploads.sum::<u64>();
    assert!(bytes <= SPARE_BYTES, "{bytes}");
    assert!(pages > 2 * SPARE_BYTES / page_bytes, "{pages}");
}
