//! Replicas that answer for pages which they lack.

use lantern_fronts::Simulation;
use lantern_protocol::{Bucket, PageNumber};
use lantern_serve::Source;
use lantern_subscription::frames::Trouble;
use lantern_subscription::partner_frames::ToFront;

use crate::scene::{Member, pages, trouble};

fn signed_shard(pages: u64) -> Simulation {
    crate::scene::signed_shard(pages, 100)
}

fn loans(shard: &Simulation) -> usize {
    let is_loan = |it: &&(_, _, _)| matches!(it.2, ToFront::Lent { bytes: Some(_), .. });
    shard.said.iter().filter(is_loan).count()
}

#[test]
fn partners_that_are_far_behind_answer_for_old_pages_and_new() {
    let shard = &mut signed_shard(100);
    for relay in [1, 2, 3] {
        shard.held[relay].end = 10 * relay as u64;
        shard.stale.insert(relay);
    }
    let mut member = Member::following(shard);
    member.fetch(shard, 0..100);
    assert_eq!(member.hear(shard), pages(0..100));
    for page in 100..104 {
        shard.wait(1700);
        shard.publish(&[1, 2, 3]);
        shard.wait(300);
        assert_eq!(member.hear(shard), pages([page]));
    }
}

#[test]
fn a_page_that_only_a_replica_outside_her_team_holds_is_borrowed_once() {
    let shard = &mut signed_shard(60);
    shard.damaged.extend((0..5).map(|relay| (relay, 7)));
    for _ in 0..2 {
        let mut member = Member::subscribe(shard, [0, 1, 2, 3], 0);
        member.fetch(shard, 0..8);
        assert_eq!(member.hear(shard), pages(0..8));
        assert!((1..=4).contains(&loans(shard)));
    }
}

#[test]
fn a_page_that_nobody_holds_is_refused_at_once() {
    let shard = &mut signed_shard(10);
    shard.damaged.extend((0..6).map(|relay| (relay, 7)));
    let mut member = Member::subscribe(shard, [0, 1, 2, 3], 0);
    member.fetch(shard, 7..10);
    let (answered, troubles) = member.hear(shard);
    assert!(answered.is_empty() && matches!(troubles[..], [(_, Trouble::Lacking)]));
}

#[test]
fn a_lender_cannot_pass_off_an_altered_page_or_another() {
    for (lent, altered_byte) in [(7, Some(100)), (8, None)] {
        let shard = &mut signed_shard(10);
        shard.damaged.insert((1, 7));
        (2..5).for_each(|relay| shard.unlink(1, relay));
        shard.unlink(1, 0);
        shard.frozen.insert(5);
        let mut member = Member::subscribe(shard, [0, 1, 2, 3], 0);
        member.fetch(shard, 7..8);
        assert_eq!(member.hear(shard), pages([]));
        let mut bytes = shard
            .archive
            .read(Bucket(0), PageNumber(lent))
            .unwrap()
            .to_vec();
        altered_byte.inspect(|it| bytes[*it] ^= 1);
        let (bucket, page, bytes) = (Bucket(0), 7, Some(bytes.into()));
        shard.tell_front(
            5,
            1,
            &ToFront::Lent {
                bucket,
                page,
                bytes,
            },
        );
        assert_eq!(member.hear(shard), trouble(1, Trouble::Lacking));
    }
}

#[test]
fn a_replica_that_does_not_lend_is_never_asked() {
    let shard = &mut signed_shard(10);
    shard.damaged.insert((1, 7));
    shard.fronts[1].handle_no_lending(lantern_protocol::RelayId(0));
    let mut member = Member::subscribe(shard, [0, 1, 2, 3], 0);
    member.fetch(shard, 7..8);
    assert_eq!(member.hear(shard), pages([7]));
    assert!(!(shard.said.iter()).any(|it| matches!(it, (0, _, ToFront::Lent { .. }))));
}
