//! Encrypted reads at a front: answers, questions on their way to partners, faults and limits.

mod open;

use std::ops::Range;

use lantern_fronts::{Archive, Asker, Phone, Simulation};
use lantern_protocol::{Bucket, RelayId};
use lantern_serve::Source;
use lantern_subscription::encrypted::timetable::{self, BLOCKS_AHEAD};
use lantern_subscription::encrypted::{Cost, Voucher};
use lantern_subscription::frames::{
    MAX_FETCH_PAGES, MAX_FETCHES, Reply, Request, SILENT_WITHIN_MS, SharingNumber, Trouble,
};
use lantern_subscription::partner_frames::{Batch, ShareId, Ticket, ToFront, ToPartner};
use lantern_subscription::wire::Frame;

use crate::scene::{FULL, Heard, Member, heard, key, pages, signed_shard, trouble};

/// She has one question, and asks it under one number after another.
struct Reader {
    phone: Phone,
    asker: Asker,
    number: u8,
}

impl Reader {
    fn new(shard: &mut Simulation, slots: usize, network: u32) -> Self {
        Self {
            phone: shard.connect(0, network),
            asker: Asker::new(&shard.archive, Bucket(0), slots, &mut shard.rng),
            number: 0,
        }
    }

    /// With relay 0 as her front and relay 1 as her partner, from the page to come.
    fn following(shard: &mut Simulation, network: u32) -> Self {
        let mut reader = Self::new(shard, 2, network);
        reader.follow_with(shard, 1, shard.archive.end());
        reader
    }

    fn request(&mut self, shard: &mut Simulation, partner: usize) -> Request {
        self.number = self.number.wrapping_add(1);
        let (key, front) = (
            key(shard, self.phone.0, partner),
            RelayId(self.phone.0 as u16),
        );
        (self.asker).ask(&shard.archive, (self.number, front), &key, &mut shard.rng)
    }

    fn ask(&mut self, shard: &mut Simulation, partner: usize) {
        let request = self.request(shard, partner);
        shard.send(self.phone, request);
        self.asker.forget_bytes();
    }

    fn follow_with(&mut self, shard: &mut Simulation, partner: usize, from: u64) {
        self.ask(shard, partner);
        let (sharing, newest) = (SharingNumber(self.number), u8::MAX);
        shard.send(
            self.phone,
            Request::Follow {
                sharing,
                from,
                newest,
            },
        );
        shard.settle();
    }

    fn fetch(&self, shard: &mut Simulation, pages: Range<u64>) {
        let sharing = SharingNumber(self.number);
        shard.send(self.phone, Request::Fetch { sharing, pages });
    }

    fn hear(&self, shard: &mut Simulation) -> Heard {
        heard(shard, self.phone, |archive, it| {
            self.asker.check(archive, it)
        })
    }

    /// Replicas gather fetches before they answer them.
    fn hear_soon(&self, shard: &mut Simulation) -> Heard {
        shard.wait(1500);
        self.hear(shard)
    }
}

/// The one that relay 1 last vouched for.
fn ticket(shard: &Simulation) -> Ticket {
    let mut said = shard.said.iter().rev();
    let ticket = said.find_map(|said| match said {
        (1, 0, ToFront::Vouchers { vouchers, .. }) => Some(vouchers[0].0),
        _ => None,
    });
    ticket.unwrap()
}

#[test]
fn a_follower_gets_each_page_in_one_frame_of_the_quoted_size_beside_a_light_reader() {
    let shard = &mut signed_shard(10, 100);
    let (mut reader, mut member) = (Reader::new(shard, 2, 0), Member::following(shard));
    reader.follow_with(shard, 1, 7);
    assert_eq!(reader.hear(shard), pages(7..10));
    shard.publish(&[]);
    let [reply] = &shard.receive(reader.phone)[..] else {
        panic!("one page is one frame")
    };
    let quoted = Cost::answer_bytes(shard.archive.directories().latest(), 2);
    assert_eq!(reply.encode().len(), quoted);
    assert_eq!(reader.asker.check(&shard.archive, reply), [10]);
    assert_eq!(member.hear(shard), pages([10]));
}

#[test]
fn a_fetch_comes_in_runs_for_any_number_of_slots_and_across_versions() {
    let shard = &mut signed_shard(20, 100);
    shard.archive.amend(|it| it.name = "Another name".into());
    (0..50).for_each(|_| shard.publish(&[]));
    for slots in [2, 16] {
        let mut reader = Reader::new(shard, slots, 0);
        reader.ask(shard, 1);
        reader.fetch(shard, 13..128);
        assert_eq!(reader.hear_soon(shard), pages(13..70));
    }
}

#[test]
fn a_question_is_sent_once_and_then_named_to_its_front_and_to_its_partner() {
    let shard = &mut signed_shard(1, 100);
    let mut reader = Reader::following(shard, 0);
    for (front, partner, forwarded) in [(0, 1, 1), (0, 2, 2), (1, 2, 2), (1, 3, 3)] {
        shard.fronts[reader.phone.0].handle_hang_up(reader.phone.1);
        reader.phone = shard.connect(front, 0);
        reader.follow_with(shard, partner, 0);
        assert_eq!(
            (reader.hear(shard), shard.forwarded),
            (pages([0]), forwarded)
        );
    }
}

#[test]
fn a_partner_that_has_a_question_is_not_sent_it_by_a_front_to_which_it_is_new() {
    let shard = &mut signed_shard(1, 100);
    let mut reader = Reader::new(shard, 2, 0);
    let bytes = reader.asker.asked.bytes.clone();
    reader.follow_with(shard, 1, 0);
    (reader.phone, reader.asker.asked.bytes) = (shard.connect(2, 0), bytes);
    reader.follow_with(shard, 1, 0);
    assert_eq!((reader.hear(shard), shard.forwarded), (pages([0]), 1));
}

#[test]
fn a_front_that_lacks_a_question_says_so_and_keeps_nothing() {
    let shard = &mut signed_shard(1, 100);
    let mut reader = Reader::new(shard, 2, 0);
    let bytes = reader.asker.forget_bytes();
    reader.follow_with(shard, 1, 0);
    assert_eq!(reader.hear(shard), trouble(0, Trouble::Unasked));
    assert_eq!(
        (
            shard.fronts[0].counts().subscriptions,
            shard.partners[1].shares()
        ),
        (0, 0)
    );
    reader.asker.asked.bytes = bytes;
    reader.follow_with(shard, 1, 0);
    assert_eq!(reader.hear(shard), pages([0]));
}

#[test]
fn a_caller_keeps_her_place_at_the_door_while_the_front_waits_for_her_question() {
    let shard = &mut signed_shard(1, 1000);
    let mut reader = Reader::new(shard, 2, 0);
    reader.asker.forget_bytes();
    (0..600).for_each(|it| _ = shard.call(0, it));
    shard.wait(100);
    let let_in = std::mem::take(&mut shard.let_in);
    assert!((1..300).contains(&let_in.len()));
    for (_, caller) in let_in {
        reader.phone = shard.connect(0, 0);
        shard.fronts[0].handle_caller_gone(caller, Some(reader.phone.1));
        reader.follow_with(shard, 1, 0);
        assert_eq!(reader.hear(shard), trouble(0, Trouble::Unasked));
    }
    shard.wait(500);
    assert_eq!(shard.let_in.len(), 0);
}

#[test]
fn a_question_that_breaks_a_rule_is_refused() {
    let shard = &mut signed_shard(1, 100);
    let mut reader = Reader::new(shard, 2, 0);
    for rule in 0..6 {
        let mut request = reader.request(shard, 1);
        let Request::Ask {
            terms,
            question,
            slots,
            partner,
            bytes: Some(bytes),
            ..
        } = &mut request
        else {
            panic!("she sends the bytes")
        };
        match rule {
            0 => *slots = 3,
            1 => *slots = 4,
            2 => bytes.truncate(100),
            3 => question.0[0] ^= 1,
            4 => partner.0 = RelayId(0),
            _ => terms.front = None,
        }
        shard.send(reader.phone, request);
        assert!(
            reader.hear(shard).1.contains(&(0, Trouble::Invalid)),
            "{rule}"
        );
        assert_eq!(
            (
                shard.fronts[0].counts().subscriptions,
                shard.partners[1].shares()
            ),
            (0, 0)
        );
    }
    let Request::Ask {
        sharing,
        partner: (old, sealed),
        ..
    } = reader.request(shard, 1)
    else {
        panic!("she asks")
    };
    reader.number -= 1;
    reader.ask(shard, 1);
    shard.send(
        reader.phone,
        Request::Replace {
            sharing,
            old,
            new: RelayId(2),
            sealed,
        },
    );
    assert_eq!(reader.hear(shard), trouble(0, Trouble::Invalid));
}

#[test]
fn a_silent_partner_is_named_in_time_and_the_next_one_loses_no_page() {
    let shard = &mut signed_shard(1, 100);
    let mut reader = Reader::following(shard, 0);
    shard.publish(&[1]);
    shard.wait(SILENT_WITHIN_MS / 2 + 400);
    assert_eq!(reader.hear(shard), pages([]), "it may be at work");
    shard.wait(SILENT_WITHIN_MS / 2 - 400);
    assert_eq!(reader.hear(shard), trouble(1, Trouble::Silent));
    reader.follow_with(shard, 2, 1);
    assert_eq!(reader.hear(shard), pages([1]));
}

#[test]
fn a_new_link_carries_on_without_the_questions_bytes() {
    let shard = &mut signed_shard(1, 100);
    let reader = Reader::following(shard, 0);
    shard.unlink(0, 1);
    shard.publish(&[]);
    shard.link(0, 1);
    assert_eq!((reader.hear(shard), shard.forwarded), (pages([1]), 1));
}

#[test]
fn a_question_is_answered_up_to_the_end_of_its_layout() {
    let shard = &mut signed_shard(3, 100);
    let before = Reader::following(shard, 0);
    shard.archive.amend(|it| Archive::lay_out(it, 21));
    let after = Reader::following(shard, 0);
    shard.publish(&[]);
    let ends = Trouble::OtherLayout {
        page: 3,
        directory: 2,
    };
    assert_eq!(
        (before.hear(shard), after.hear(shard)),
        (trouble(0, ends), pages([3]))
    );
    before.fetch(shard, 0..4);
    assert_eq!(before.hear_soon(shard), (vec![0, 1, 2], vec![(0, ends)]));
}

#[test]
fn a_partner_that_cuts_other_runs_or_answers_in_the_wrong_kind_is_named() {
    let vouchers = |ticket, pages| ToFront::Vouchers {
        pages,
        vouchers: vec![(ticket, Voucher([0; 16]))],
    };
    let lies: [&dyn Fn(Ticket) -> ToFront; 4] = [
        &|ticket| vouchers(ticket, 0..3),
        &|ticket| vouchers(ticket, 0..0),
        &|ticket| vouchers(ticket, 0..5),
        &|ticket| {
            ToFront::Batch(Batch {
                page: 0,
                facts: None,
                tickets: vec![ticket],
                answers: vec![0; 426].into(),
            })
        },
    ];
    for lie in lies {
        let shard = &mut signed_shard(4, 100);
        let mut reader = Reader::new(shard, 2, 0);
        reader.follow_with(shard, 1, 3);
        assert_eq!(reader.hear(shard), pages([3]));
        let next = Ticket(ticket(shard).0 + 1);
        reader.fetch(shard, 0..4);
        shard.tell_front(1, 0, &lie(next));
        assert_eq!(reader.hear_soon(shard), trouble(1, Trouble::Invalid));
    }
}

#[test]
fn a_partner_gets_a_question_once_however_often_it_says_that_it_lacks_it() {
    let shard = &mut signed_shard(1, 100);
    let mut reader = Reader::new(shard, 2, 0);
    reader.follow_with(shard, 1, 0);
    let (share, lacks) = (ShareId(ticket(shard).0 - 1), Trouble::Unasked);
    (0..3).for_each(|_| {
        shard.tell_front(
            1,
            0,
            &ToFront::Dropped {
                share,
                trouble: lacks,
            },
        )
    });
    assert_eq!(
        (reader.hear(shard), shard.forwarded),
        ((vec![0], vec![(1, lacks)]), 1)
    );
}

#[test]
fn a_partner_of_an_earlier_release_is_sent_no_question() {
    let shard = &mut signed_shard(1, 100);
    shard.fronts[0].handle_vouching(RelayId(1), false);
    let reader = Reader::following(shard, 0);
    assert_eq!(reader.hear(shard), trouble(1, Trouble::Lacking));
    assert_eq!((shard.forwarded, shard.partners[1].shares()), (0, 0));
}

/// Network 1 has more questions waiting for relay 1 than the link has room for, and none is written.
fn crowd_the_link(shard: &mut Simulation) -> Vec<Reader> {
    shard.clogged.insert(1);
    let crowd = (0..40).map(|_| {
        let mut reader = Reader::new(shard, 16, 1);
        reader.follow_with(shard, 1, 0);
        reader
    });
    Vec::from_iter(crowd)
}

fn write_one(shard: &mut Simulation) {
    let question = shard.unwritten.remove(0);
    shard.write_question(question);
    shard.settle();
}

#[test]
fn waiting_questions_hold_up_no_page_and_networks_take_turns() {
    let shard = &mut signed_shard(1, 1000);
    let served = Reader::following(shard, 0);
    let crowd = crowd_the_link(shard);
    let window = shard.unwritten.len();
    let bytes = shard.unwritten.iter().map(|it| it.2.encode().len());
    assert!(window < crowd.len() / 2 && bytes.sum::<usize>() < 3 << 20);
    let other = Reader::following(shard, 2);
    shard.publish(&[]);
    assert_eq!(served.hear(shard), pages([1]));
    // Questions that are recalled together come back in any order.
    (0..window + 4).for_each(|_| write_one(shard));
    // A crowd's first pages are gathered for so long.
    shard.wait(200);
    assert_eq!(other.hear(shard), pages([1]));
    while !shard.unwritten.is_empty() {
        write_one(shard);
    }
    shard.wait(200);
    (crowd.iter()).for_each(|it| assert_eq!(it.hear(shard), pages(0..2)));
}

#[test]
fn a_long_queue_of_questions_ends_in_refusals_and_blames_no_partner() {
    let shard = &mut signed_shard(1, 1000);
    let crowd = crowd_the_link(shard);
    for _ in 0..9 {
        shard.wait(1000);
        write_one(shard);
    }
    assert_eq!(crowd[8].hear(shard), pages([0]));
    assert_eq!(crowd[39].hear(shard), trouble(1, FULL));
    assert_eq!(shard.fronts[0].counts().silences, 0);
}

#[test]
fn a_partner_that_takes_no_question_is_silent_and_keeps_none_that_has_ended() {
    let shard = &mut signed_shard(0, 100);
    shard.clogged.insert(1);
    let reader = Reader::following(shard, 0);
    shard.publish(&[]);
    shard.wait(SILENT_WITHIN_MS);
    assert_eq!(reader.hear(shard), trouble(1, Trouble::Silent));
    shard.fronts[0].handle_hang_up(reader.phone.1);
    shard.settle();
    assert!(matches!(
        shard.unwritten[..],
        [(0, 1, ToPartner::OpenQuestion { .. })]
    ));
    write_one(shard);
    assert_eq!(shard.partners[1].shares(), 0);
}

#[test]
fn a_question_counts_for_one_subscription_with_each_pair_of_slots() {
    let shard = &mut signed_shard(1, 200);
    let mut ask = |network| {
        let mut reader = Reader::new(shard, 16, network);
        reader.ask(shard, 1 + network as usize % 5);
        reader.hear(shard)
    };
    (0..18).for_each(|_| assert_eq!(ask(0), pages([])));
    assert_eq!(ask(0), trouble(0, FULL));
    (1..=7).for_each(|network| assert_eq!(ask(network), pages([])));
    assert_eq!(ask(8), trouble(0, FULL));
}

#[test]
fn a_front_takes_no_more_questions_than_its_uplink_answers() {
    let shard = &mut signed_shard(1, 200);
    shard.uplink_kbit = Some(100);
    let mut taken = 0;
    while Reader::following(shard, taken).hear(shard) == pages([]) {
        taken += 1;
    }
    // In the 4 s between pages, nine tenths of it carry 45,000 bytes. Each takes 2,599.
    assert_eq!(taken, 17);
    assert_eq!(Reader::following(shard, 99).hear(shard).1[0], (0, FULL));
}

#[test]
fn questions_that_never_finish_coming_fill_only_their_own_networks_room() {
    let shard = &mut signed_shard(1, 100);
    let hoarders = Vec::from_iter((0..192).map(|_| shard.connect(0, 7)));
    assert!(hoarders.iter().all(|it| shard.upload(*it, 1 << 20)));
    let [neighbour, other] = [7, 8].map(|network| shard.connect(0, network));
    assert_eq!(
        [neighbour, other].map(|it| shard.upload(it, 1000)),
        [false, true]
    );
    assert!(matches!(
        shard.receive(neighbour)[..],
        [Reply::Trouble { trouble: FULL, .. }]
    ));
    shard.fronts[0].handle_hang_up(hoarders[0].1);
    assert!(shard.upload(neighbour, 1000));
}

#[test]
fn followings_that_start_again_and_again_get_no_more_than_half_of_the_uplink() {
    let shard = &mut signed_shard(4, 100);
    shard.uplink_kbit = Some(8000);
    for slots in [2, 16] {
        let mut reader = Reader::new(shard, slots, 0);
        reader.ask(shard, 1);
        let follow = Request::Follow {
            sharing: SharingNumber(reader.number),
            from: 0,
            newest: 4,
        };
        let uplink_us = shard.cost(reader.phone, &follow).uplink_us;
        shard.send(reader.phone, follow);
        let replies = shard.receive(reader.phone);
        let bytes: usize = replies.iter().map(|it| it.encode().len()).sum();
        // The uplink carries a byte in each microsecond.
        assert!(
            replies.len() == 5 && 2 * bytes as u64 <= uplink_us,
            "{bytes} in {uplink_us}"
        );
    }
}

#[test]
fn a_question_waits_for_as_much_of_the_processors_as_it_has_slots() {
    let shard = &mut signed_shard(4, 100);
    let [small_us, large_us] = [2, 16].map(|slots| {
        let mut reader = Reader::new(shard, slots, 0);
        reader.asker.forget_bytes();
        let ask = reader.request(shard, 1);
        shard.cost(reader.phone, &ask).opening_us
    });
    assert!(small_us > 0 && large_us == 8 * small_us);
}

#[test]
fn a_scan_that_cannot_keep_its_timetable_slows_down_and_prepares_no_block_twice() {
    const BLOCKS: u64 = 26;
    const JOB_MS: u64 = 4500;
    let shard = &mut signed_shard((BLOCKS + 1) * MAX_FETCH_PAGES, 100);
    let mut subscribe = |network| {
        let mut reader = Reader::new(shard, 2, network);
        reader.ask(shard, 1);
        shard.settle();
        reader
    };
    let crowd = Vec::from_iter((0..8).map(&mut subscribe));
    // These keep the replica crowded, with pages whose departure is far off.
    let others = Vec::from_iter((8..11).map(&mut subscribe));
    // For each of the crowd, the pages that she has yet to ask for, and those that she waits for.
    let mut backlogs = Vec::<(Vec<u64>, Vec<u64>)>::new();
    shard.rations.insert(1, 0);
    for ms in (0..130_000).step_by(500) {
        // The first job comes just after the first departure.
        if ms % JOB_MS == 2500 {
            shard.rations.insert(1, 1);
        }
        if ms % 5000 == 0 && backlogs.len() < crowd.len() {
            // One page stands for each block. She wants those that are still to depart in this turn.
            let place = |page| timetable::place_in_turn(Bucket(0), page, shard.unix_ms());
            let wanted = (0..BLOCKS).rev().map(|it| it * MAX_FETCH_PAGES);
            let wanted = wanted.filter(|it| place(*it) < timetable::TURN_MS / 2);
            backlogs.push((wanted.collect(), Vec::new()));
        }
        for (reader, (wanted, asked)) in crowd.iter().zip(&mut backlogs) {
            let (pages, troubles) = reader.hear(shard);
            assert_eq!(troubles, [], "after {ms} ms");
            asked.retain(|it| !pages.contains(it));
            while let Some(page) = wanted.pop_if(|_| asked.len() < BLOCKS_AHEAD as usize) {
                reader.fetch(shard, page..page + 1);
                asked.push(page);
            }
        }
        for (reader, first) in others.iter().zip((1..).step_by(MAX_FETCHES)) {
            if ms % 6000 == 0 {
                shard.receive(reader.phone);
                (first..first + MAX_FETCHES as u64).for_each(|it| reader.fetch(shard, it..it + 1));
            }
        }
        shard.wait(500);
    }
    assert_eq!(backlogs, vec![Default::default(); crowd.len()]);
    let scans = shard.said.iter().filter_map(|said| match said {
        (1, 0, ToFront::Vouchers { pages, .. }) if pages.start >= MAX_FETCH_PAGES => {
            Some(pages.start / MAX_FETCH_PAGES)
        }
        _ => None,
    });
    assert_eq!(Vec::from_iter(scans), Vec::from_iter(4..BLOCKS));
}

#[test]
fn a_partner_that_talks_and_never_scans_is_named_within_a_minute() {
    let shard = &mut signed_shard(100, 100);
    let mut reader = Reader::new(shard, 2, 0);
    reader.ask(shard, 1);
    shard.settle();
    shard.rations.insert(1, 0);
    reader.fetch(shard, 0..1);
    shard.wait(56_000);
    assert_eq!(reader.hear(shard), pages([]));
    shard.wait(2000);
    assert_eq!(reader.hear(shard), trouble(1, Trouble::Silent));
}
