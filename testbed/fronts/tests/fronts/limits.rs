//! What strangers and a lying front can take.

use lantern_fronts::Simulation;
use lantern_subscription::Sealed;
use lantern_subscription::frames::{MAX_FETCHES, MAX_SHARINGS, Request, Trouble};
use lantern_subscription::partner_frames::{NO_END, ShareId, Ticket, ToFront, ToPartner};

use crate::scene::{FULL, Member, key, pages, shard, trouble};

/// Relay 5 opens one seed at relay 1 under any number.
fn lying_front(shard: &mut Simulation) -> impl Fn(ShareId) -> ToPartner + use<> {
    let (mut liar, key) = (
        Member::subscribe(shard, [5, 1, 2, 3], 0).subscriber,
        key(shard, 5, 1),
    );
    let (terms, sealed) = (
        liar.sharing.terms(),
        liar.seal(&shard.archive, 1, &key, &mut shard.rng),
    );
    move |share| ToPartner::Open {
        share,
        terms,
        sealed: sealed.clone(),
    }
}

/// Whether it is full, and how full, as a front and as a partner.
fn fills(shard: &Simulation, relay: usize) -> [(bool, u64); 2] {
    shard.fills(relay).map(|it| (it.is_full, it.percent))
}

#[test]
fn a_front_that_had_no_room_for_a_large_network_counts_as_full_for_a_minute() {
    let shard = &mut shard(1, 200);
    (0..150).for_each(|_| _ = Member::subscribe(shard, [0, 1, 2, 3], 0).hear(shard));
    assert_eq!(fills(shard, 0)[0], (false, 75));
    Member::subscribe(shard, [0, 1, 2, 3], 0).hear(shard);
    shard.wait(59_000);
    assert_eq!(fills(shard, 0)[0], (true, 75));
    shard.wait(1_000);
    assert!(!fills(shard, 0)[0].0);
}

#[test]
fn one_address_gets_three_quarters_of_the_subscriptions_and_others_the_rest() {
    let shard = &mut shard(1, 200);
    let mut subscribe = |network| Member::subscribe(shard, [0, 1, 2, 3], network).hear(shard);
    (0..150).for_each(|_| assert_eq!(subscribe(0), pages([])));
    assert_eq!(subscribe(0), trouble(0, FULL));
    (1..=50).for_each(|network| assert_eq!(subscribe(network), pages([])));
    assert_eq!(subscribe(51), trouble(0, FULL));
    assert_eq!(shard.fronts[0].counts().refusals, 2);
}

#[test]
fn a_front_takes_no_more_shares_than_its_memory_holds() {
    let shard = &mut shard(1, 200);
    let channels = shard.archive.local.directory.settings.pace;
    shard.share_bytes = 11 * Sealed::long_bytes(channels) - 1;
    let mut subscribe = |network| Member::subscribe(shard, [0, 1, 2, 3], network).hear(shard);
    (0..10).for_each(|network| assert_eq!(subscribe(network), pages([])));
    assert_eq!(subscribe(10), trouble(0, FULL));
    assert_eq!(fills(shard, 0)[0], (true, 100));
}

#[test]
fn a_connection_has_a_limit_on_sharings_fetches_and_pages() {
    let shard = &mut shard(200, 100);
    let mut member = Member::subscribe(shard, [0, 1, 2, 3], 0);
    for number in 1..=MAX_SHARINGS as u8 {
        Member::subscribe_on(shard, (member.phone, number), [0, 1, 2, 3]);
    }
    assert_eq!(member.hear(shard), trouble(0, FULL));
    assert!(!fills(shard, 0)[0].0, "that limit is not the relay's");
    member.fetch(shard, 0..129);
    assert_eq!(member.hear(shard), trouble(0, Trouble::Invalid));
    (0..=MAX_FETCHES).for_each(|_| member.fetch(shard, 0..1));
    assert_eq!(member.hear(shard), (vec![0; MAX_FETCHES], vec![(0, FULL)]));
}

#[test]
fn phones_that_never_read_fill_only_their_own_networks_room() {
    let shard = &mut shard(128, 1000);
    let hoard = |shard: &mut _| {
        let member = Member::subscribe(shard, [0, 1, 2, 3], 7);
        shard.blocked.insert(member.phone);
        (0..MAX_FETCHES).for_each(|_| member.fetch(shard, 0..128));
        shard.receive(member.phone);
        shard.said.clear();
        member.phone.1
    };
    let hoarders = Vec::from_iter((0..96).map(|_| hoard(shard)));
    let [mut neighbour, mut other] =
        [7, 8].map(|network| Member::subscribe(shard, [0, 1, 2, 3], network));
    neighbour.fetch(shard, 0..5);
    other.fetch(shard, 0..5);
    assert_eq!(
        (neighbour.hear(shard), other.hear(shard)),
        (trouble(0, FULL), pages(0..5))
    );
    shard.fronts[0].handle_hang_up(hoarders[0]);
    neighbour.fetch(shard, 0..5);
    assert_eq!(neighbour.hear(shard), pages(0..5));
}

#[test]
fn a_lying_front_is_refused_past_its_part_and_other_fronts_are_served() {
    let shard = &mut shard(20, 50);
    let open = lying_front(shard);
    for share in (100..200).map(ShareId) {
        shard.tell_partner(5, 1, &open(share));
    }
    shard.settle();
    assert_eq!(
        (shard.partners[1].shares(), shard.partners[1].refusals()),
        (50, 51)
    );
    assert_eq!(fills(shard, 1), [(false, 0), (true, 100)]);
    let ticket = Ticket(1);
    for _ in 0..200_000 {
        shard.tell_partner(5, 1, &ToPartner::Cancel { ticket });
        shard.tell_partner(
            5,
            1,
            &ToPartner::Read {
                ticket,
                share: ShareId(100),
                pages: 4..NO_END,
            },
        );
    }
    assert_eq!(
        shard.partners[1].poll().pop().unwrap().1,
        ToFront::Stopped {
            ticket,
            trouble: FULL
        }
    );
    let mut member = Member::following(shard);
    shard.publish(&[]);
    assert_eq!(member.hear(shard), pages([20]));
}

#[test]
fn a_seed_that_replaces_rubbish_at_once_still_ends_with_its_subscription() {
    let shard = &mut shard(1, 100);
    let (mut member, key) = (Member::following(shard), key(shard, 0, 1));
    let good = member
        .subscriber
        .seal(&shard.archive, 1, &key, &mut shard.rng);
    for sealed in [
        Sealed {
            key: [0; 4],
            ..good.clone()
        },
        good,
    ] {
        shard.send(
            member.phone,
            Request::Replace {
                sharing: member.subscriber.number,
                old: key.relay,
                new: key.relay,
                sealed,
            },
        );
    }
    shard.settle();
    shard.fronts[0].handle_hang_up(member.phone.1);
    shard.settle();
    assert_eq!(shard.partners[1].shares(), 0);
}

#[test]
fn a_front_that_floods_a_partner_with_scans_waits_behind_one_that_asks_little() {
    let shard = &mut shard(200, 100);
    let open = lying_front(shard);
    let mut member = Member::subscribe(shard, [0, 1, 2, 3], 0);
    for number in 1600..3104 {
        let (ticket, share) = (Ticket(number), ShareId(number / 16));
        if number % 16 == 0 {
            shard.tell_partner(5, 1, &open(share));
        }
        shard.tell_partner(
            5,
            1,
            &ToPartner::Read {
                ticket,
                share,
                pages: 0..100,
            },
        );
    }
    member.fetch(shard, 0..100);
    assert_eq!(member.hear(shard), pages(0..100));
    let batches = shard.said.iter().filter_map(|said| match said {
        (1, front, ToFront::Batch(batch)) => Some((*front, batch)),
        _ => None,
    });
    let before_her_last = batches.take_while(|(front, batch)| (*front, batch.page) != (0, 99));
    let answers: usize = before_her_last.map(|(_, batch)| batch.tickets.len()).sum();
    assert!(
        answers < 90_000,
        "{answers} of the flood's 150,400 went first"
    );
}

#[test]
fn one_address_with_its_part_of_every_front_leaves_room_at_the_partners() {
    let shard = &mut shard(1, 200);
    let team = |front: usize| [0, 1, 2, 3].map(|it| (front + it) % 6);
    for front in (0..6).cycle().take(6 * 150) {
        Member::subscribe(shard, team(front), 0).hear(shard);
    }
    let heard = Member::subscribe(shard, team(0), 1).hear(shard);
    assert_eq!(heard, pages([]));
}

#[test]
fn a_small_network_reads_through_partners_that_refuse_a_large_one() {
    let shard = &mut shard(5, 400);
    for front in (0..6).cycle().take(6 * 290) {
        let mut team = [front, 0, 1, 2];
        team[1..]
            .iter_mut()
            .filter(|it| **it == front)
            .for_each(|it| *it = 3);
        Member::subscribe(shard, team, 0).hear(shard);
    }
    let (_, refusals) = Member::subscribe(shard, [0, 1, 2, 4], 0).hear(shard);
    assert!(refusals.iter().any(|it| it.1 == FULL));
    let mut member = Member::subscribe(shard, [0, 1, 2, 4], 1);
    shard.send(member.phone, member.subscriber.follow(5));
    member.fetch(shard, 0..5);
    assert_eq!(member.hear(shard), pages(0..5));
    shard.publish(&[]);
    assert_eq!(member.hear(shard), pages([5]));
}

#[test]
fn phones_queue_for_keys_only_while_no_team_keeps_up() {
    for (slow, is_overload) in [(&[1, 2][..], false), (&[1, 2, 3], true), (&[0], true)] {
        let shard = &mut shard(1, 200);
        (0..64).for_each(|_| _ = Member::following(shard));
        shard.frozen.extend(slow);
        shard.publish(&[]);
        shard.wait(1300);
        let crowd = Vec::from_iter((0..100).map(|_| shard.connect(0, 0)));
        let other = shard.connect(0, 1);
        (crowd.iter().chain([&other])).for_each(|it| shard.send(*it, Request::Keys));
        shard.wait(100);
        let served =
            |shard: &mut Simulation| crowd.iter().flat_map(|it| shard.receive(*it)).count();
        let first = served(shard);
        assert_eq!((first < 100, shard.receive(other).len()), (is_overload, 1));
        shard.frozen.clear();
        shard.wait(500);
        assert_eq!(first + served(shard), 100);
    }
}
