//! Following and fetching while all six replicas are well.

use lantern_fronts::{Archive, Subscriber};
use lantern_protocol::{Bucket, RelayId, Signature, Word};
use lantern_serve::Source;
use lantern_subscription::KEY_LIFE_MS;
use lantern_subscription::frames::{Reply, Request, Run, Trouble};
use lantern_subscription::partner_frames::ToFront;
use lantern_subscription::wire::Frame;

use crate::scene::{Member, key, pages, shard, trouble};

#[test]
fn a_follower_gets_the_newest_pages_and_then_each_in_452_bytes() {
    let shard = &mut shard(10, 100);
    let mut member = Member::subscribe(shard, [4, 0, 5, 2], 0);
    shard.send(member.phone, member.subscriber.follow(5));
    assert_eq!(member.hear(shard), pages([9]), "she has a backlog to fetch");
    shard.send(member.phone, member.subscriber.follow(6));
    assert_eq!(member.hear(shard), pages(6..10));
    shard.publish(&[]);
    let [reply] = &shard.receive(member.phone)[..] else {
        panic!("one page is one frame")
    };
    assert_eq!(reply.encode().len(), 452);
    assert_eq!(member.subscriber.check(&shard.archive, reply), [10]);
}

#[test]
fn answers_go_on_through_a_long_stall_and_a_version_with_the_same_layout() {
    let shard = &mut shard(97, 100);
    let mut member = Member::following(shard);
    (0..5).for_each(|_| shard.publish(&[]));
    shard.archive.amend(|it| it.name = "Another name".into());
    (0..2).for_each(|_| shard.publish(&[]));
    assert_eq!(member.hear(shard), pages(97..104));
    member.fetch(shard, 0..128);
    assert_eq!(member.hear(shard), pages(0..104));
}

#[test]
fn a_partner_sends_one_batch_for_all_of_a_fronts_phones_unasked() {
    let shard = &mut shard(1, 100);
    let members = [(); 20].map(|()| Member::following(shard));
    shard.said.clear();
    shard.publish(&[]);
    let batch = |(from, _, frame): &(usize, usize, ToFront)| match frame {
        ToFront::Batch(batch) => (*from, batch.tickets.len()),
        other => panic!("{other:?}"),
    };
    assert_eq!(
        Vec::from_iter(shard.said.iter().map(batch)),
        [(0, 20), (1, 20), (2, 20), (3, 20)]
    );
    assert_eq!(shard.reads, [1, 1, 1, 1, 0, 0]);
    for mut member in members {
        assert_eq!(member.hear(shard), pages([1]));
    }
}

#[test]
fn four_replicas_that_are_asked_directly_add_up_to_her_columns() {
    let shard = &mut shard(1, 100);
    let mut subscriber = Subscriber::new(&shard.archive, 0, (Bucket(0), None), &mut shard.rng);
    let runs = (0..4).map(|relay| {
        let (key, phone) = (key(shard, relay, relay), shard.connect(relay, 0));
        let own = subscriber.seal(&shard.archive, relay, &key, &mut shard.rng);
        shard.send(
            phone,
            Request::Subscribe {
                sharing: subscriber.number,
                terms: subscriber.sharing.terms(),
                own,
                partners: Vec::new(),
            },
        );
        shard.send(phone, subscriber.follow(0));
        match shard.receive(phone).pop() {
            Some(Reply::Run(run)) => run,
            other => panic!("{other:?}"),
        }
    });
    let sum = runs.reduce(|mut sum: Run, run| {
        let bytes = sum.answers[0].sum.iter().zip(&run.answers[0].sum);
        sum.answers[0].sum = bytes.map(|(one, other)| one ^ other).collect();
        sum
    });
    assert_eq!(
        subscriber.check(&shard.archive, &Reply::Run(sum.unwrap())),
        [0]
    );
}

#[test]
fn a_dozing_phone_is_sent_nothing_and_then_gets_all_in_one_trip() {
    let shard = &mut shard(0, 100);
    let mut member = Member::following(shard);
    let sharing = member.subscriber.number;
    shard.send(member.phone, Request::Pause { sharing });
    shard.receive(member.phone);
    for _ in 0..30 {
        shard.wait(6000);
        shard.publish(&[]);
    }
    assert_eq!(
        (shard.receive(member.phone), shard.reads[1]),
        (Vec::new(), 0)
    );
    member.fetch(shard, 0..128);
    let replies = shard.receive(member.phone);
    assert_eq!(
        member.subscriber.check(&shard.archive, &replies[0]),
        Vec::from_iter(0..30)
    );
    assert_eq!(
        replies[1..],
        [
            Reply::Tick {
                next: 30,
                words: Vec::new()
            },
            Reply::Fetched {
                sharing,
                answered: 0..30
            }
        ]
    );
}

#[test]
fn a_stall_brings_a_tick_in_every_round_with_a_majoritys_newest_words() {
    let shard = &mut shard(0, 100);
    let word = |relay: u16| Word {
        replica: RelayId(relay),
        next: 1,
        clock_ms: relay.into(),
        signature: Signature([0; 64]),
    };
    shard.words = (0..6).map(word).collect();
    let member = Member::following(shard);
    shard.publish(&[]);
    shard.receive(member.phone);
    shard.wait(4200);
    assert_eq!(shard.receive(member.phone), []);
    shard.wait(4400);
    assert_eq!(
        shard.receive(member.phone),
        vec![
            Reply::Tick {
                next: 1,
                words: [5, 4, 3, 2].map(word).into()
            };
            3
        ]
    );
}

#[test]
fn a_sharing_is_answered_up_to_the_end_of_its_layout_and_no_further() {
    let shard = &mut shard(3, 100);
    let mut before = Member::following(shard);
    shard.archive.amend(|it| Archive::lay_out(it, 21));
    shard.publish(&[]);
    let ends = Trouble::OtherLayout {
        page: 3,
        directory: 2,
    };
    assert_eq!(before.hear(shard), trouble(0, ends));
    assert!(!(shard.said.iter()).any(|(.., frame)| matches!(frame, ToFront::Batch(_))));
    before.fetch(shard, 0..4);
    assert_eq!(before.hear(shard), (vec![0, 1, 2], vec![(0, ends)]));
    let mut after = Member::subscribe(shard, [5, 1, 2, 3], 0);
    after.fetch(shard, 2..4);
    assert_eq!(
        after.hear(shard),
        trouble(
            5,
            Trouble::OtherLayout {
                page: 2,
                directory: 1
            }
        )
    );
    after.fetch(shard, 3..4);
    assert_eq!(after.hear(shard), pages([3]));
}

#[test]
fn phones_at_different_fronts_share_one_scan() {
    let shard = &mut shard(300, 100);
    let members = [[0, 1, 2, 3], [0, 1, 2, 3], [1, 0, 2, 3], [3, 0, 1, 2]]
        .map(|it| Member::subscribe(shard, it, 0));
    shard.settle();
    members.iter().for_each(|it| it.fetch(shard, 0..128));
    for mut member in members {
        assert_eq!(member.hear(shard), pages(0..128));
    }
    assert_eq!(shard.reads, [128, 128, 128, 128, 0, 0]);
}

#[test]
fn keys_change_and_are_erased_with_their_shares() {
    let shard = &mut shard(1, 100);
    let (mut member, first) = (
        Member::following(shard),
        [0, 1, 2, 3].map(|it| key(shard, 0, it)),
    );
    shard.leap(KEY_LIFE_MS - 1000);
    assert_ne!(key(shard, 0, 1), first[1]);
    shard.publish(&[]);
    assert_eq!(member.hear(shard), pages([1]));
    shard.leap(1000);
    assert_eq!(member.hear(shard), trouble(0, Trouble::Expired));
    assert_eq!(
        (
            shard.fronts[0].counts().subscriptions,
            shard.partners[1].shares()
        ),
        (0, 0)
    );
    let again = member
        .subscriber
        .subscribe(&shard.archive, &first, &mut shard.rng);
    shard.send(member.phone, again);
    assert_eq!(member.hear(shard), trouble(0, Trouble::Unopened));
}

#[test]
fn a_relay_whose_clock_jumps_has_its_new_key_offered_at_once() {
    let shard = &mut shard(1, 100);
    for days in [1, -1, 0] {
        let old = key(shard, 0, 1);
        shard.ahead_ms[1] = days * 86_400_000;
        shard.leap(1);
        assert_ne!(key(shard, 0, 1), old);
    }
}

#[test]
fn a_phone_that_hangs_up_leaves_no_share_behind() {
    let shard = &mut shard(200, 100);
    let member = Member::following(shard);
    member.fetch(shard, 0..128);
    assert_eq!(shard.partners[1].shares(), 1);
    shard.fronts[0].handle_hang_up(member.phone.1);
    shard.publish(&[]);
    assert_eq!(
        (
            shard.fronts[0].counts().subscriptions,
            shard.partners[1].shares()
        ),
        (0, 0)
    );
    assert_eq!(shard.reads, [0; 6]);
}

#[test]
fn a_fronts_planned_address_is_dialled_only_once_it_is_in_force() {
    let archive = shard(1, 100).archive;
    archive.amend(|it| it.relays[1].public_address = "moved.example:7400".into());
    let directories = archive.directories();
    let plan = directories.latest();
    let from_ms = plan.settings.round_start_ms(plan.activation);
    let has_moved = |unix_ms| {
        let fellows = lantern_front::fellow_replicas(&directories, plan.relays[0].id, unix_ms);
        *fellows[&plan.relays[1].id] == plan.relays[1]
    };
    assert_eq!([from_ms - 1, from_ms].map(has_moved), [false, true]);
}

#[test]
fn sharings_for_the_next_layout_leave_room_at_a_front_that_is_half_full() {
    let shard = &mut shard(1, 20);
    let members = Vec::from_iter((0..11).map(|_| Member::following(shard)));
    assert_eq!(Member::following(shard).hear(shard), pages([]));
    (shard.archive).amend(|it| lantern_fronts::Archive::lay_out(it, 21));
    for member in &members {
        Member::subscribe_on(shard, (member.phone, 1), [0, 1, 2, 3]);
    }
    let (_, troubles) = Member::following(shard).hear(shard);
    let is_full = troubles
        .iter()
        .any(|it| matches!(it.1, Trouble::Full { .. }));
    assert!(!is_full);
}
