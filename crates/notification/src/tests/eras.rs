//! Keys after a repair or an upgrade.

use super::*;
use crate::pair::Day;

const TODAY: u16 = (NOW_MS / RATCHET_MS) as u16;

/// The `number`th era of a federation that was upgraded today, or founded in record format 4.
fn era(number: u32, is_upgraded: bool) -> Era {
    Era {
        number,
        first_day: Day(TODAY * u16::from(is_upgraded || number > 1)),
        horizon: Day((TODAY + crate::era::HORIZON_DAYS) * u16::from(is_upgraded)),
    }
}

fn new_pair() -> Pair {
    World::new(1, 1).members.remove(0).pair
}

fn key(pair: &Pair, era: Era, time_ms: u64) -> [u8; 32] {
    pair.ratchet_in(era).key(Day::at(time_ms)).0.0
}

#[test]
fn both_sides_agree_after_a_repair_however_far_either_erased() {
    let days = [0, 1, 3, 400, 40_000];
    for (is_upgraded, hers, theirs) in [false, true].into_iter().flat_map(|it| {
        days.into_iter()
            .flat_map(move |hers| days.map(|theirs| (it, hers, theirs)))
    }) {
        let (mut member, mut organizer) = (new_pair(), new_pair());
        member.forget_before(era(1, is_upgraded), NOW_MS + hers * RATCHET_MS);
        // She follows a repair that the phone sleeps through.
        organizer.forget_before(era(2, is_upgraded), NOW_MS + theirs * RATCHET_MS);
        let era = era(3, is_upgraded);
        assert_eq!(key(&member, era, NOW_MS), key(&organizer, era, NOW_MS));
        assert_eq!(key(&member, era, NOW_MS), key(&new_pair(), era, NOW_MS));
    }
}

#[test]
fn the_upgrade_mends_keys_that_were_erased_up_to_a_year_too_soon() {
    for (days, is_mended) in [(3, true), (366, true), (367, false)] {
        let (mut pair, era) = (new_pair(), era(1, true));
        pair.forget_before(Era::EARLY, NOW_MS + days * RATCHET_MS);
        assert_eq!(
            key(&pair, era, NOW_MS) == key(&new_pair(), era, NOW_MS),
            is_mended
        );
        pair.forget_before(era, NOW_MS);
        assert_eq!(pair.is_beyond(era), !is_mended);
    }
}

#[test]
fn what_is_kept_gives_no_key_of_an_earlier_day_or_era() {
    for is_upgraded in [false, true] {
        let (first, second) = (era(1, is_upgraded), era(2, is_upgraded));
        let places = [Era::EARLY, first, second]
            .into_iter()
            .skip(usize::from(!is_upgraded))
            .flat_map(|era| (0..3).map(move |day| (era, NOW_MS + day * RATCHET_MS)));
        let (mut pair, mut erased) = (new_pair(), Vec::new());
        for (era, time_ms) in places.clone() {
            pair.forget_before(era, time_ms);
            let held = Vec::from_iter(places.clone().map(|(era, ms)| key(&pair, era, ms)));
            assert!(erased.iter().all(|it| !held.contains(it)));
            erased.push(key(&new_pair(), era, time_ms));
            assert_eq!(erased.last(), Some(&key(&pair, era, time_ms)));
        }
        pair.retire();
        assert!(
            places
                .clone()
                .all(|(era, ms)| !erased.contains(&key(&pair, era, ms)))
        );
    }
}

#[test]
fn a_page_of_an_earlier_era_erases_nothing() {
    let mut pair = new_pair();
    pair.forget_before(era(2, false), NOW_MS);
    let before = pair.clone();
    pair.forget_before(era(1, false), NOW_MS + 9 * RATCHET_MS);
    assert_eq!(pair, before);
}

#[test]
fn a_leave_code_holds_whichever_eras_the_two_sides_are_in() {
    for is_upgraded in [false, true] {
        let eras = [Era::EARLY, era(1, is_upgraded), era(5, is_upgraded)];
        for (hers, theirs) in eras
            .into_iter()
            .flat_map(|it| eras.map(|other| (it, other)))
        {
            let Member { key, mut pair, .. } = World::new(1, 1).members.remove(0);
            let mut organizers = pair.clone();
            pair.forget_before(hers, NOW_MS);
            organizers.forget_before(theirs, NOW_MS + RATCHET_MS);
            let code = Leave::new(&key, &pair);
            assert!(code.verify(&organizers).is_ok());
            organizers.retire();
            assert!(code.verify(&organizers).is_ok());
        }
    }
}

#[test]
fn a_pair_is_stored_as_release_0_5_0_did_until_it_has_a_reserve() {
    let old = ([1u8; 32], [2u8; 32], TODAY, [3u8; 32], [4u8; 32], "next");
    let old = postcard::to_stdvec(&old).unwrap();
    let (mut pair, next): (Pair, &str) = postcard::from_bytes(&old).unwrap();
    assert_eq!(
        (pair.first_day_ms(), next),
        (NOW_MS - RATCHET_MS / 2, "next")
    );
    assert_eq!(postcard::to_stdvec(&(&pair, next)).unwrap(), old);
    pair.forget_before(era(2, true), NOW_MS);
    let new = postcard::to_stdvec(&(&pair, next)).unwrap();
    assert_eq!(postcard::from_bytes(&new), Ok((pair, next)));
}

/// After a deliberate change of format, run this with `REWRITE_VECTORS=1`.
#[test]
fn committed_vectors_of_eras_are_current() {
    let (world, enrolment) = super::vectors::enrolled();
    let eras = [false, true].map(|it| [era(1, it), era(3, it)]).concat();
    let vector = |era: Era| {
        serde_json::json!({
            "number": era.number,
            "first_day": era.first_day.0,
            "horizon": era.horizon.0,
            "day_key": hex::encode(key(&world.members[1].pair, era, NOW_MS + RATCHET_MS)),
        })
    };
    let vectors = serde_json::json!({
        "enrolment": enrolment,
        "page_time_ms": NOW_MS + RATCHET_MS,
        "eras": Vec::from_iter(eras.into_iter().map(vector)),
    });
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/vectors-eras.json");
    let text = format!("{vectors:#}\n");
    if std::env::var_os("REWRITE_VECTORS").is_some() {
        std::fs::write(path, &text).unwrap();
    }
    assert_eq!(std::fs::read_to_string(path).unwrap(), text);
}
