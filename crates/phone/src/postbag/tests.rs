use std::collections::BTreeSet;

use ed25519_dalek::SigningKey;
use lantern_local_federation::founding::{Local, local};
use lantern_notification::{InvitationSecret, MemberKey, ReplyKey};
use lantern_protocol::{Identity, Round, Settings};
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::*;

fn federation() -> (Local, Directories) {
    let addresses =
        Vec::from_iter((1..=6).map(|it| (format!("mesh:{it}"), format!("public:{it}"))));
    let local = local(
        Settings::sized_for(6, 2000),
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
fn a_code_goes_to_three_relays_once_however_long_nothing_comes() {
    assert_eq!(
        outcome(bag(None), |_| 200),
        (vec![(0, 3)], Some(PostingState::Posted))
    );
}

#[test]
fn a_phone_that_was_offline_posts_within_half_a_minute() {
    let expected = (vec![(0, 6), (30, 6), (60, 3)], Some(PostingState::Posted));
    assert_eq!(
        outcome(bag(None), |second| if second < 50 { 0 } else { 200 }),
        expected
    );
}

#[test]
fn full_drops_are_asked_five_times_and_the_member_is_told() {
    let attempts = [0, 60, 660, 4260, 25_860].map(|second| (second, 6));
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
    assert_eq!(opened, [12, 3]);
    for (index, days) in [3..=6, 12..=24, 48..=96].into_iter().enumerate() {
        assert!(days.contains(&((open[3 * index + 3].0 - open[3 * index].0) / 86_400)));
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
    assert_eq!(opened_by(&new, &later[later.len().saturating_sub(3)..]), 3);
    assert_eq!(later.last().map(|it| it.0), Some(200 * 86_400));
}

#[test]
fn a_code_that_waited_while_she_carried_codes_is_posted_once_she_stops() {
    let mut bag = bag(None);
    bag.set_by_hand(true);
    bag.set_by_hand(false);
    let expected = (vec![(0, 3)], Some(PostingState::Posted));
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
