//! Relays with more phones than they have time for.

use lantern_fronts::{Simulation, Subscriber};
use lantern_protocol::Bucket;
use lantern_subscription::frames::Trouble;

use crate::scene::{FULL, Member, offered, pages, shard, trouble};

/// Each has had a page, through relays 0 to 3.
fn served(shard: &mut Simulation, networks: impl Iterator<Item = u32>) -> Vec<Member> {
    let follow = |network| {
        let mut member = Member::subscribe(shard, [0, 1, 2, 3], network);
        shard.send(member.phone, member.subscriber.follow(0));
        assert_eq!(member.hear(shard), pages([0]));
        member
    };
    networks.map(follow).collect()
}

/// The `slow` take so long over a new page.
fn publish_slowly(shard: &mut Simulation, slow: &[usize], ms: u64) {
    shard.rations.extend(slow.iter().map(|it| (*it, 0)));
    shard.publish(&[]);
    shard.wait(ms);
    shard.rations.clear();
    shard.wait(4000 - ms);
}

#[test]
fn a_front_whose_pages_take_too_long_refuses_newcomers_until_they_no_longer_do() {
    for slow in [&[0][..], &[1, 2, 3]] {
        let shard = &mut shard(1, 1000);
        let mut members = served(shard, 0..64);
        let newcomer = |shard: &mut _| Member::subscribe(shard, [0, 4, 5, 1], 99).hear(shard);
        for ms in [2000, 2000, 2700] {
            publish_slowly(shard, slow, ms);
            assert_eq!(newcomer(shard), pages([]));
        }
        publish_slowly(shard, slow, 2700);
        assert_eq!(newcomer(shard), trouble(0, FULL));
        assert!(shard.fills(0)[0].is_full);
        Member::subscribe_on(shard, (members[0].phone, 1), [0, 4, 5, 1]);
        assert_eq!(
            shard.fronts[0].counts().subscriptions,
            68,
            "she may share afresh"
        );
        publish_slowly(shard, slow, 500);
        assert_eq!(newcomer(shard), pages([]));
        (members.iter_mut()).for_each(|it| assert_eq!(it.hear(shard).0, [1, 2, 3, 4, 5]));
    }
}

#[test]
fn a_newcomer_who_came_just_before_the_front_was_swamped_is_not_left_waiting() {
    let shard = &mut shard(1, 1000);
    served(shard, 0..64);
    publish_slowly(shard, &[0], 2700);
    shard.rations.insert(0, 0);
    let mut newcomer = Member::following(shard);
    shard.publish(&[]);
    shard.wait(2800);
    assert_eq!(newcomer.hear(shard), trouble(0, FULL));
    assert_eq!(shard.fronts[0].counts().subscriptions, 64);
}

#[test]
fn a_swamped_partner_is_not_offered_and_shuts_nobody_out() {
    let shard = &mut shard(1, 1000);
    served(shard, 0..64);
    (0..2).for_each(|_| publish_slowly(shard, &[1, 2], 2700));
    assert_eq!(
        Vec::from_iter(offered(shard, 0).iter().map(|it| it.relay.0)),
        [0, 3, 4, 5]
    );
    assert_eq!(
        Member::subscribe(shard, [0, 3, 4, 5], 0).hear(shard),
        pages([])
    );
    publish_slowly(shard, &[], 0);
    assert_eq!(offered(shard, 0).len(), 6);
}

#[test]
fn a_crowd_that_waits_for_its_first_page_gets_nobody_refused() {
    let shard = &mut shard(1, 1000);
    shard.rations.insert(0, 0);
    for _ in 0..64 {
        let member = Member::subscribe(shard, [0, 1, 2, 3], 0);
        shard.send(member.phone, member.subscriber.follow(0));
    }
    shard.wait(6000);
    shard.rations.clear();
    shard.wait(400);
    assert_eq!(
        Member::subscribe(shard, [0, 1, 2, 3], 1).hear(shard),
        pages([])
    );
}

#[test]
fn a_front_that_falls_behind_sheds_a_large_networks_newest_but_a_stuck_one_sheds_nobody() {
    let shard = &mut shard(1, 1000);
    let mut members = served(shard, [0; 140].into_iter().chain(1..=10));
    shard.rations.insert(0, 0);
    (0..2).for_each(|_| shard.publish(&[]));
    shard.wait(5200);
    assert_eq!(shard.fronts[0].counts().subscriptions, 150);
    shard.rations.insert(0, 1);
    shard.wait(400);
    shard.rations.clear();
    let heard = Vec::from_iter(members.iter_mut().map(|it| it.hear(shard)));
    let kept = heard.iter().take_while(|it| **it == pages(1..3)).count();
    assert!((75..130).contains(&kept), "{kept}");
    assert!(heard[kept..140].iter().all(|it| it.1 == [(0, FULL)]));
    assert!(heard[140..].iter().all(|it| *it == pages(1..3)));
}

#[test]
fn a_crowd_at_the_door_waits_while_the_front_is_behind_and_nobody_is_shed_for_it() {
    let shard = &mut shard(1, 1000);
    let mut members = served(shard, [0; 140].into_iter());
    shard.rations.insert(0, 0);
    (0..2).for_each(|_| shard.publish(&[]));
    shard.wait(5200);
    (0..100).for_each(|_| _ = shard.call(0, 1));
    shard.rations.insert(0, 1);
    shard.wait(400);
    assert_eq!(shard.let_in, []);
    shard.rations.clear();
    (members.iter_mut()).for_each(|it| assert_eq!(it.hear(shard), pages(1..3)));
    shard.wait(6000);
    assert!(!shard.let_in.is_empty());
}

#[test]
fn the_more_a_front_refuses_the_later_they_are_to_return() {
    let shard = &mut shard(1, 1);
    let mut member = Member::subscribe(shard, [0, 1, 2, 3], 0);
    let keys = offered(shard, 0);
    let mut subscriber = Subscriber::new(
        &shard.archive,
        1,
        (Bucket(0), Some(keys[0].relay)),
        &mut shard.rng,
    );
    let request = subscriber.subscribe(&shard.archive, &keys[..4], &mut shard.rng);
    (0..30_000).for_each(|_| shard.send(member.phone, request.clone()));
    let waits = [0, 2399, 29_999].map({
        let refusals = member.hear(shard).1;
        move |nth| refusals[nth]
    });
    assert_eq!(
        waits,
        [5000, 12_000, 120_000].map(|wait_ms| (0, Trouble::Full { wait_ms }))
    );
    shard.leap(120_000);
    shard.send(member.phone, request);
    assert_eq!(member.hear(shard), trouble(0, FULL));
}
