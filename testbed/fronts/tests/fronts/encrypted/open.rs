//! Bugs of encrypted backlogs that are still open.

use super::*;

const PROMISED_MS: u64 = 10_000;

fn asking(shard: &mut Simulation, slots: usize, network: u32) -> Reader {
    let mut reader = Reader::new(shard, slots, network);
    reader.ask(shard, 1);
    assert_eq!(reader.hear(shard), pages([]));
    reader
}

/// Lets time pass until this block's departure is near, and then stops the partner's work.
fn await_departure(shard: &mut Simulation, block: u64, within_ms: u64) {
    let page = block * MAX_FETCH_PAGES;
    while timetable::until_departure_ms(Bucket(0), page, shard.unix_ms()) > within_ms {
        shard.wait(100);
    }
    shard.rations.insert(1, 0);
}

/// For a page whose block departs just after the strangers'. Her partner prepares two runs a second.
fn wait_behind_strangers_ms(networks: u32) -> u64 {
    let shard = &mut signed_shard(3 * MAX_FETCH_PAGES, 1000);
    await_departure(shard, 0, 1000);
    shard.rations.clear();
    let member = asking(shard, 2, 0);
    let strangers = Vec::from_iter((1..=networks).map(|it| asking(shard, 2, it)));
    shard.rations.insert(1, 0);
    for (stranger, first) in strangers.iter().zip((0..).step_by(MAX_FETCHES)) {
        (first..first + MAX_FETCHES as u64).for_each(|it| stranger.fetch(shard, it..it + 1));
    }
    shard.wait(timetable::STEP_MS);
    member.fetch(shard, MAX_FETCH_PAGES..MAX_FETCH_PAGES + 1);
    let has_come = |_: &u64| {
        shard.rations.insert(1, 1);
        shard.wait(500);
        !member.hear(shard).0.is_empty()
    };
    (500..60_000).step_by(500).find(has_come).unwrap_or(60_000)
}

#[test]
#[should_panic(expected = "open bug: strangers-hold-scans-back")]
fn strangers_who_ask_for_many_old_pages_do_not_make_a_backlog_late() {
    assert!(wait_behind_strangers_ms(0) <= PROMISED_MS);
    let wait_ms = wait_behind_strangers_ms(8);
    assert!(
        wait_ms <= PROMISED_MS,
        "open bug: strangers-hold-scans-back: {wait_ms} ms"
    );
}

/// The fetches that end without their page, while phones of a crowd ask for each block as it departs.
fn fetches_lost(job_ms: u64) -> usize {
    const BLOCKS: u64 = 40;
    let shard = &mut signed_shard((BLOCKS + 1) * MAX_FETCH_PAGES, 1000);
    await_departure(shard, 0, 1000);
    shard.rations.clear();
    let crowd = Vec::from_iter((0..BLOCKS).map(|it| asking(shard, 2, it as u32)));
    shard.rations.insert(1, 0);
    for ms in (0..BLOCKS * timetable::STEP_MS + 60_000).step_by(500) {
        if let Some(reader) = crowd.get((ms / timetable::STEP_MS) as usize)
            && ms % timetable::STEP_MS == 0
        {
            // One page stands for each block.
            let page = ms / timetable::STEP_MS * MAX_FETCH_PAGES;
            reader.fetch(shard, page..page + 1);
        }
        if ms % job_ms == 0 {
            shard.rations.insert(1, 1);
        }
        shard.wait(500);
    }
    let heard = crowd.iter().map(|it| it.hear(shard));
    heard.filter(|it| !it.1.is_empty()).count()
}

#[test]
#[should_panic(expected = "open bug: slow-scan-loses-turns")]
fn a_scan_at_half_the_speed_of_its_timetable_makes_no_phone_lose_her_turn() {
    assert_eq!(fetches_lost(timetable::STEP_MS), 0);
    assert_eq!(
        fetches_lost(2 * timetable::STEP_MS),
        0,
        "open bug: slow-scan-loses-turns"
    );
}
