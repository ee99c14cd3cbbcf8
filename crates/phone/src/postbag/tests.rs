use std::collections::BTreeSet;

use ed25519_dalek::SigningKey;
use lantern_local_federation::founding::{Local, local};
use lantern_notification::{InvitationSecret, MemberKey, ReplyKey};
use lantern_protocol::{Identity, Round, Settings};
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::*;

/// Of six relays.
const COPIES: usize = 4;

fn federation() -> (Local, Directories) {
    federation_of(6)
}

fn federation_of(relays: usize) -> (Local, Directories) {
    let addresses =
        Vec::from_iter((1..=relays).map(|it| (format!("mesh:{it}"), format!("public:{it}"))));
    let local = local(
        Settings::sized_for(relays as u16, 2000),
        &addresses,
        &[1],
        &mut StdRng::seed_from_u64(1),
    )
    .unwrap();
    let directories = Directories::new(local.directory.clone()).unwrap();
    (local, directories)
}

fn bag(on_slip: Option<&Identity>) -> Postbag {
    let (rng, mut bag) = (&mut StdRng::seed_from_u64(2), Postbag::default());
    let slip = InvitationSecret::generate(OrganizerId(0), [0; 32], 1 << 40, rng);
    let device = SigningKey::from_bytes(&[1; 32]).verifying_key();
    let (_, reply) = slip
        .invitation()
        .accept(&MemberKey::generate(rng), &device, rng)
        .unwrap();
    bag.add(
        OrganizerId(0),
        MemberCode::Reply(reply),
        on_slip.map(Identity::public_key),
    );
    bag
}

/// A day's posts, by second. `status` is a relay's answer at that second.
fn posts(
    bag: &mut Postbag,
    directories: &Directories,
    status: fn(u64) -> u16,
) -> Vec<(u64, RelayId, Sealed)> {
    posts_at(0..86_400, (bag, true), directories, status)
}

/// The same at chosen seconds, for a code that is still open or is not.
fn posts_at(
    seconds: impl Iterator<Item = u64>,
    (bag, is_open): (&mut Postbag, bool),
    directories: &Directories,
    status: fn(u64) -> u16,
) -> Vec<(u64, RelayId, Sealed)> {
    let (rng, mut posts) = (&mut StdRng::seed_from_u64(3), Vec::new());
    for second in seconds {
        for mut attempt in bag.begin(directories, |_| true, |_| is_open, second * 1000, rng) {
            while let Some((relay, sealed)) = attempt.request() {
                posts.push((second, relay.id, *sealed));
                attempt.answer(status(second));
            }
            bag.finish(attempt, second * 1000);
        }
    }
    posts
}

fn outcome(mut bag: Postbag, status: fn(u64) -> u16) -> (Vec<(u64, usize)>, Option<PostingState>) {
    let posts = posts(&mut bag, &federation().1, status);
    let relays =
        |posts: &[(u64, RelayId, _)]| BTreeSet::from_iter(posts.iter().map(|it| it.1)).len();
    let attempts = posts
        .chunk_by(|a, b| a.0 == b.0)
        .map(|it| (it[0].0, relays(it)));
    (
        attempts.collect(),
        bag.postings(|_| true).pop().map(|it| it.state),
    )
}

#[test]
fn a_code_goes_to_a_majority_once_however_long_nothing_comes() {
    assert_eq!(
        outcome(bag(None), |_| 200),
        (vec![(0, 4)], Some(PostingState::Posted))
    );
}

#[test]
fn among_three_relays_a_code_goes_to_all_and_is_posted_at_two() {
    let (directories, rng) = (federation_of(3).1, &mut StdRng::seed_from_u64(3));
    for statuses in [[200, 200, 200], [200, 200, 0], [0, 200, 200]] {
        let mut bag = bag(None);
        let mut attempt = bag
            .begin(&directories, |_| true, |_| true, 0, rng)
            .remove(0);
        for status in statuses {
            assert!(attempt.request().is_some());
            attempt.answer(status);
        }
        bag.finish(attempt, 0);
        assert_eq!(bag.postings(|_| true)[0].state, PostingState::Posted);
    }
}

#[test]
fn a_phone_that_was_offline_posts_within_half_a_minute() {
    let expected = (vec![(0, 6), (30, 6), (60, 4)], Some(PostingState::Posted));
    assert_eq!(
        outcome(bag(None), |second| if second < 50 { 0 } else { 200 }),
        expected
    );
}

#[test]
fn full_drops_are_asked_ever_less_often_and_the_member_is_told() {
    let attempts = [0, 60, 660, 4260, 25_860, 47_460, 69_060].map(|second| (second, 6));
    assert_eq!(
        outcome(bag(None), |_| 507),
        (attempts.into(), Some(PostingState::Refused))
    );
}

#[test]
fn choosing_to_carry_codes_takes_back_what_is_unposted() {
    let mut bag = bag(None);
    bag.set_by_hand(true);
    assert_eq!(outcome(bag, |_| 200), (vec![], None));
}

#[test]
fn a_code_is_sealed_to_the_newest_key_that_the_slip_or_a_directory_has() {
    let (local, stale) = federation();
    let (stolen, new) = (&local.organizers[0], &Identity::from_seed(&[9; 32]));
    let (mut next, mut fresh) = (local.directory.successor(Round(100)), stale.clone());
    next.organizers[0].card = new.card();
    fresh.add(next.sign(&local.federation).unwrap()).unwrap();
    let cases = [
        (None, &stale, stolen),
        (None, &fresh, new),
        (Some(stolen), &fresh, new),
        (Some(new), &stale, new),
    ];
    for (on_slip, directories, opener) in cases {
        let sealed = posts(&mut bag(on_slip), directories, |_| 200)[0].2;
        assert!(
            ReplyKey::of(&SigningKey::from_bytes(opener.seed()))
                .open(&sealed)
                .is_some()
        );
    }
}

fn hourly(days: std::ops::Range<u64>) -> impl Iterator<Item = u64> {
    (days.start * 86_400..days.end * 86_400).step_by(3600)
}

fn opened_by(device: &Identity, posts: &[(u64, RelayId, Sealed)]) -> usize {
    let key = ReplyKey::of(&SigningKey::from_bytes(device.seed()));
    posts.iter().filter_map(|it| key.open(&it.2)).count()
}

#[test]
fn a_code_is_repeated_three_times_and_relays_cannot_tell_whether_it_was_confirmed() {
    let (local, directories) = federation();
    let [open, confirmed] = [true, false].map(|is_open| {
        posts_at(
            hourly(0..400),
            (&mut bag(None), is_open),
            &directories,
            |_| 200,
        )
    });
    let seen = |it: &(u64, RelayId, Sealed)| (it.0, it.1);
    assert!(open.iter().map(seen).eq(confirmed.iter().map(seen)));
    let opened = [&open, &confirmed].map(|it| opened_by(&local.organizers[0], it));
    assert_eq!(opened, [4 * COPIES, COPIES]);
    for (index, days) in [3..=6, 12..=24, 48..=96].into_iter().enumerate() {
        assert!(days.contains(&((open[COPIES * (index + 1)].0 - open[COPIES * index].0) / 86_400)));
    }
}

#[test]
fn a_repeat_waits_for_the_network_and_goes_to_the_key_that_the_organizer_has_by_then() {
    let ((local, mut directories), mut bag) = (federation(), bag(None));
    posts(&mut bag, &directories, |_| 200);
    let new = Identity::from_seed(&[9; 32]);
    let mut next = local.directory.successor(Round(100));
    next.organizers[0].card = new.card();
    (directories.add(next.sign(&local.federation).unwrap())).unwrap();
    let status = |second| if second < 200 * 86_400 { 0 } else { 200 };
    let later = posts_at(hourly(1..201), (&mut bag, true), &directories, status);
    assert_eq!(opened_by(&new, &later[later.len() - COPIES..]), COPIES);
    assert_eq!(later.last().map(|it| it.0), Some(200 * 86_400));
}

#[test]
fn a_code_that_waited_while_she_carried_codes_is_posted_once_she_stops() {
    let mut bag = bag(None);
    bag.set_by_hand(true);
    bag.set_by_hand(false);
    let expected = (vec![(0, 4)], Some(PostingState::Posted));
    assert_eq!(outcome(bag, |_| 200), expected);
}

#[test]
fn a_clock_that_jumps_ahead_and_back_uses_up_no_repeat() {
    let (directories, mut bag) = (federation().1, bag(None));
    let jumps = (0..9).map(|it| it + it % 2 * 365 * 86_400);
    posts_at(jumps, (&mut bag, true), &directories, |_| 200);
    let later = posts_at(hourly(1..400), (&mut bag, true), &directories, |_| 200);
    assert_eq!(later.len(), 3 * COPIES);
}

#[test]
fn repeats_go_even_if_the_organizers_key_takes_no_seal() {
    let mut bag = bag(None);
    bag.letters[0].device = Some([0; 32]);
    let posts = posts_at(hourly(0..400), (&mut bag, true), &federation().1, |_| 200);
    assert_eq!(posts.len(), 3 * COPIES);
}

/// Makes the attempt that is due, if any. Returns the relays that took the code, and how it then stands.
fn try_at(
    second: u64,
    (bag, directories): (&mut Postbag, &Directories),
    status: impl Fn(RelayId) -> u16,
) -> (Vec<RelayId>, PostingState) {
    let (rng, mut takers) = (&mut StdRng::seed_from_u64(second), Vec::new());
    for mut attempt in bag.begin(directories, |_| true, |_| true, second * 1000, rng) {
        while let Some((relay, _)) = attempt.request() {
            takers.extend((status(relay.id) == 200).then_some(relay.id));
            attempt.answer(status(relay.id));
        }
        bag.finish(attempt, second * 1000);
    }
    (takers, bag.postings(|_| true)[0].state)
}

#[test]
fn a_code_is_posted_once_it_has_all_its_copies_and_as_soon_as_few_enough_relays_are_dead() {
    for (count, copies, most_dead) in [(3, 2, 1), (4, 3, 1), (7, 4, 3), (11, 6, 5), (48, 6, 5)] {
        let directories = federation_of(count).1;
        let mut relays = Vec::from_iter(directories.latest().relays.iter().map(|it| it.id));
        for seed in 0..20 {
            let (rng, mut bag) = (&mut StdRng::seed_from_u64(seed), bag(None));
            let (mut holders, outages) = (BTreeSet::new(), seed % 10);
            for index in 0..=outages {
                relays.shuffle(rng);
                let silent = rng.random_range(count - 1..=count);
                let status = |relay| match index < outages {
                    true if relays[..silent].contains(&relay) => 0,
                    false if relays[..most_dead].contains(&relay) => [0, 507][seed as usize % 2],
                    _ => 200,
                };
                let (takers, state) = try_at(seed + 30 * index, (&mut bag, &directories), status);
                holders.extend(takers);
                let is_posted = state == PostingState::Posted;
                assert_eq!(is_posted, holders.len() >= copies, "{count} {seed}");
                assert!(holders.len() <= copies.max(3), "{count} {seed}");
                assert!(is_posted || index < outages, "{count} {seed}");
            }
        }
    }
}

#[test]
fn a_code_gets_more_copies_when_its_holders_no_longer_suffice() {
    let (mut bag, small, large) = (bag(None), federation_of(4).1, federation_of(12).1);
    assert_eq!(try_at(0, (&mut bag, &small), |_| 200).0.len(), 3);
    let waits = try_at(1, (&mut bag, &large), |_| 0);
    assert_eq!(waits.1, PostingState::Waiting);
    let (takers, state) = try_at(31, (&mut bag, &large), |_| 200);
    assert_eq!((takers.len(), state), (3, PostingState::Posted));
}
