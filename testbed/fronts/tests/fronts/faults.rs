//! Replicas that are silent, behind, damaged, changed or lying.

use lantern_protocol::{Hash, PageNumber, RelayId, Repair, Shard};
use lantern_subscription::frames::{Request, SILENT_WITHIN_MS, Trouble};
use lantern_subscription::partner_frames::{Batch, ShareId, ToFront, ToPartner};

use crate::scene::{Member, key, offered, pages, shard, trouble};

#[test]
fn two_frozen_partners_are_named_and_their_replacements_lose_no_page() {
    let shard = &mut shard(1, 100);
    let mut member = Member::following(shard);
    shard.frozen.extend([1, 3]);
    shard.publish(&[]);
    shard.wait(SILENT_WITHIN_MS / 2 + 200);
    assert_eq!(
        member.hear(shard).1,
        [(1, Trouble::Silent), (3, Trouble::Silent)]
    );
    member.replace(shard, 1, 4);
    member.replace(shard, 3, 5);
    shard.publish(&[]);
    assert_eq!(member.hear(shard), pages(1..3));
    shard.wait(500);
    assert_eq!(
        Vec::from_iter(offered(shard, 2).iter().map(|it| it.relay.0)),
        [2, 0, 4, 5]
    );
    shard.frozen.clear();
    shard.publish(&[]);
    assert_eq!(member.hear(shard), pages([3]));
}

#[test]
fn a_lost_link_is_told_before_the_next_page_and_a_new_one_carries_on() {
    let shard = &mut shard(1, 100);
    let mut member = Member::following(shard);
    shard.unlink(0, 2);
    shard.wait(200);
    assert_eq!(member.hear(shard), trouble(2, Trouble::Silent));
    member.fetch(shard, 0..1);
    assert_eq!(member.hear(shard), trouble(2, Trouble::Silent));
    shard.publish(&[]);
    shard.link(0, 2);
    assert_eq!(member.hear(shard), pages([1]));
}

#[test]
fn a_second_silent_partner_is_named_too() {
    let shard = &mut shard(1, 100);
    let mut member = Member::following(shard);
    shard.unlink(0, 2);
    shard.wait(200);
    assert_eq!(member.hear(shard), trouble(2, Trouble::Silent));
    shard.link(0, 2);
    shard.publish(&[3]);
    shard.wait(SILENT_WITHIN_MS);
    assert_eq!(member.hear(shard), trouble(3, Trouble::Silent));
}

#[test]
fn a_front_names_itself_once_it_is_out_of_touch_and_a_partner_is_ahead() {
    let shard = &mut shard(1, 100);
    let mut member = Member::following(shard);
    shard.stale.insert(0);
    shard.wait(SILENT_WITHIN_MS);
    assert_eq!(member.hear(shard), pages([]), "there may be no page");
    shard.stale.clear();
    shard.publish(&[0, 1]);
    shard.wait(SILENT_WITHIN_MS);
    assert_eq!(member.hear(shard), pages([]), "two partners may lie");
    shard.stale.insert(0);
    shard.wait(200);
    assert_eq!(member.hear(shard), trouble(0, Trouble::Silent));
}

#[test]
fn a_partner_that_is_out_of_touch_is_not_offered_once_it_lacks_a_page() {
    let shard = &mut shard(1, 100);
    shard.stale.insert(1);
    shard.wait(600);
    assert_eq!(offered(shard, 0).len(), 6);
    shard.publish(&[1, 2]);
    shard.wait(600);
    let relays = Vec::from_iter(offered(shard, 0).iter().map(|it| it.relay.0));
    assert_eq!(relays, [0, 2, 3, 4, 5]);
}

#[test]
fn a_partner_waits_briefly_for_a_page_and_then_refuses() {
    let shard = &mut shard(1, 100);
    let mut member = Member::subscribe(shard, [0, 1, 2, 3], 0);
    shard.publish(&[2]);
    member.fetch(shard, 0..2);
    shard.wait(500);
    shard.catch_up(2, 2);
    shard.wait(100);
    assert_eq!(member.hear(shard), pages(0..2));
    (0..2).for_each(|_| shard.publish(&[2]));
    member.fetch(shard, 2..4);
    shard.wait(1200);
    assert_eq!(member.hear(shard), trouble(2, Trouble::Lacking));
    assert!(offered(shard, 0).iter().all(|it| it.relay != RelayId(2)));
}

#[test]
fn a_page_that_a_replica_cannot_read_is_refused_after_those_before_it() {
    let shard = &mut shard(10, 100);
    let mut member = Member::subscribe(shard, [0, 1, 2, 3], 0);
    shard.damaged.insert((1, 4));
    member.fetch(shard, 0..10);
    assert_eq!(
        member.hear(shard),
        (vec![0, 1, 2, 3], vec![(1, Trouble::Lacking)])
    );
    shard.held[3].start = 7;
    member.fetch(shard, 5..10);
    assert_eq!(member.hear(shard), trouble(3, Trouble::Pruned { first: 7 }));
}

#[test]
fn a_fetch_starts_again_with_a_new_partner() {
    let shard = &mut shard(10, 100);
    let mut member = Member::subscribe(shard, [0, 1, 2, 3], 0);
    shard.frozen.insert(2);
    member.fetch(shard, 0..10);
    member.replace(shard, 1, 4);
    member.replace(shard, 2, 5);
    assert_eq!(member.hear(shard), pages(0..10));
}

#[test]
fn a_repair_ends_every_sharing_and_no_void_page_is_answered() {
    let shard = &mut shard(3, 100);
    let mut member = Member::following(shard);
    let repair = Repair {
        shard: Shard(0),
        page: PageNumber(0),
        last_round: None,
        heads: vec![Hash::default()],
    };
    shard.archive.amend(|it| it.repairs.push(repair));
    shard.wait(100);
    assert_eq!(
        member.hear(shard),
        trouble(0, Trouble::Changed { directory: 2 })
    );
    assert_eq!(shard.partners[1].shares(), 0);
    let mut member = Member::subscribe(shard, [0, 1, 2, 3], 0);
    member.fetch(shard, 0..3);
    assert_eq!(member.hear(shard), trouble(0, Trouble::Lacking));
}

#[test]
fn a_change_of_replicas_ends_every_sharing() {
    let shard = &mut shard(3, 100);
    let mut member = Member::following(shard);
    shard.archive.amend(|it| {
        it.settings.replicas = 5;
        it.shards[0].retain(|relay| *relay != RelayId(5));
    });
    shard.wait(100);
    assert_eq!(
        member.hear(shard),
        trouble(0, Trouble::Changed { directory: 2 })
    );
    assert_eq!(offered(shard, 0).len(), 5);
}

#[test]
fn a_seed_opens_for_no_other_front() {
    let shard = &mut shard(1, 100);
    let (mut member, key) = (Member::following(shard), key(shard, 0, 1));
    let sealed = member
        .subscriber
        .seal(&shard.archive, 1, &key, &mut shard.rng);
    let (share, mut terms) = (ShareId(9), member.subscriber.sharing.terms());
    for (front, trouble) in [
        (Some(0), Trouble::Invalid),
        (None, Trouble::Invalid),
        (Some(5), Trouble::Unopened),
    ] {
        terms.front = front.map(RelayId);
        shard.tell_partner(
            5,
            1,
            &ToPartner::Open {
                share,
                terms,
                sealed: sealed.clone(),
            },
        );
        shard.settle();
        assert_eq!(
            shard.said.pop(),
            Some((1, 5, ToFront::Dropped { share, trouble }))
        );
    }
}

#[test]
fn an_answer_that_was_not_asked_for_harms_only_its_senders_phones() {
    let shard = &mut shard(1, 100);
    let mut member = Member::following(shard);
    shard.publish(&[]);
    let Some((3, 0, ToFront::Batch(batch))) = shard.said.pop() else {
        panic!("the last partner has answered")
    };
    shard.tell_front(
        5,
        0,
        &ToFront::Batch(Batch {
            page: 2,
            ..batch.clone()
        }),
    );
    shard.tell_front(
        5,
        0,
        &ToFront::Stopped {
            ticket: batch.tickets[0],
            trouble: Trouble::Lacking,
        },
    );
    shard.publish(&[]);
    assert_eq!(member.hear(shard), pages(1..3));
    shard.tell_front(3, 0, &ToFront::Batch(batch));
    assert_eq!(member.hear(shard), trouble(3, Trouble::Invalid));
    shard.publish(&[]);
    member.replace(shard, 3, 4);
    assert_eq!(member.hear(shard), pages([3]));
    shard.send(
        member.phone,
        Request::End {
            sharing: member.subscriber.number,
        },
    );
    assert_eq!(shard.fronts[0].counts().subscriptions, 0);
}

#[test]
fn a_partner_that_answers_pages_to_come_is_named_itself() {
    let shard = &mut shard(1, 100);
    let mut member = Member::following(shard);
    shard.publish(&[]);
    let Some((3, 0, ToFront::Batch(batch))) = shard.said.pop() else {
        panic!("the last partner has answered")
    };
    for page in 2..1000 {
        shard.tell_front(
            3,
            0,
            &ToFront::Batch(Batch {
                page,
                ..batch.clone()
            }),
        );
    }
    assert_eq!(member.hear(shard), (vec![1], vec![(3, Trouble::Invalid)]));
}

#[test]
fn a_partner_that_falls_behind_little_by_little_is_named_for_each_late_page() {
    let shard = &mut shard(0, 100);
    let mut member = Member::following(shard);
    (0..5).for_each(|_| shard.publish(&[3]));
    for end in 1..=3 {
        shard.wait(SILENT_WITHIN_MS / 3);
        shard.catch_up(3, end);
    }
    assert_eq!(
        member.hear(shard),
        (vec![0, 1, 2], vec![(3, Trouble::Silent); 2])
    );
}
