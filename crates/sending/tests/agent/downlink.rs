//! An agent's followers behind one link of a fixed rate, which queues all that the replicas send.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use lantern_local_federation::founding;
use lantern_protocol::{Directories, PageNumber, RelayId, Round, Settings, Shard};
use lantern_round::ToRelay;
use lantern_sending::Followers;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::receipts::receipt;

const RELAYS: u16 = 24;
const ROUND_MS: u64 = 2000;
const STEP_MS: u64 = 10;

#[derive(Default)]
struct Conditions {
    /// What a receipt takes on the link. At 83 it would be full.
    receipt_ms: u64,
    /// Nothing passes, and the links outlive it.
    stall: Range<u64>,
    /// The links are down.
    outage: Range<u64>,
    /// It sends no receipt, and tells of a false number whenever it can.
    liar: Option<RelayId>,
}

#[derive(Default)]
struct Outcome {
    sent_receipts: u64,
    /// When each receipt that was taken was published, and how long it took.
    waits_ms: Vec<(u64, u64)>,
}

impl Outcome {
    /// Of all that were published from `from_ms` to 10 s before the end, which must all have come.
    fn longest_wait_ms(&self, from_ms: u64) -> u64 {
        let span = from_ms..70_000;
        let waits = Vec::from_iter(self.waits_ms.iter().filter(|it| span.contains(&it.0)));
        let published = u64::from(RELAYS) * (span.end - span.start) / ROUND_MS;
        assert_eq!(waits.len() as u64, published, "receipts were missed");
        waits.iter().map(|it| it.1).max().unwrap()
    }
}

fn published_ms(shard: Shard, number: u64) -> u64 {
    number * ROUND_MS + u64::from(shard.0) * ROUND_MS / u64::from(RELAYS)
}

/// Plays 80 s. Numbers are small, and pass the queue as they do when a receipt's packet is lost.
fn play(conditions: Conditions) -> Outcome {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut settings = Settings::sized_for(RELAYS, 1000);
    (settings.buckets, settings.shards) = (RELAYS, RELAYS);
    let addresses = Vec::from_iter((0..RELAYS).map(|n| (format!("r{n}:1"), format!("r{n}:2"))));
    let keys = founding::local(settings.clone(), &addresses, &[2], rng).unwrap();
    let directories = Directories::new(keys.directory.clone()).unwrap();
    let (mut followers, mut outcome) = (
        Followers::new(&settings, keys.organizers[0].public_key()),
        Outcome::default(),
    );
    // Whether each feed is of receipts, and its next number.
    let mut feeds = BTreeMap::<(RelayId, Shard), (bool, u64)>::new();
    let (mut queue, mut free_ms) = (VecDeque::new(), 0);
    for now_ms in (ROUND_MS..80_000).step_by(STEP_MS as usize) {
        let newest = |shard| (now_ms - published_ms(shard, 0)) / ROUND_MS;
        let is_linked = !conditions.outage.contains(&now_ms);
        let passes = is_linked && !conditions.stall.contains(&now_ms);
        if !is_linked {
            (feeds, queue) = Default::default();
            (0..RELAYS).for_each(|relay| followers.handle_loss(RelayId(relay), &settings));
        }
        if now_ms % (ROUND_MS / 8) == 0 {
            for (relay, frame) in followers.poll(
                &keys.directory,
                (|_| is_linked, |_| Default::default()),
                now_ms,
                rng,
            ) {
                match frame {
                    ToRelay::Follow { shard, from } => feeds.insert(
                        (relay, shard),
                        (true, from.map_or(newest(shard), |it| it.0)),
                    ),
                    ToRelay::Watch { shard } => {
                        feeds.insert((relay, shard), (false, newest(shard)))
                    }
                    ToRelay::Unfollow { shard } => feeds.remove(&(relay, shard)),
                    _ => unreachable!(),
                };
            }
        }
        for (&(relay, shard), (is_followed, next)) in &mut feeds {
            let follower = followers.of(shard).unwrap();
            if conditions.liar == Some(relay) {
                follower.handle_published(PageNumber(newest(shard) + 1), relay, &settings, now_ms);
                continue;
            }
            while *next <= newest(shard) && (*is_followed || passes) {
                if *is_followed {
                    queue.push_back((relay, shard, *next));
                    outcome.sent_receipts += 1;
                } else {
                    follower.handle_offer(Round(*next + 1));
                    follower.handle_published(PageNumber(*next), relay, &settings, now_ms);
                }
                *next += 1;
            }
        }
        while passes
            && free_ms <= now_ms
            && let Some((relay, shard, number)) = queue.pop_front()
        {
            free_ms = now_ms + conditions.receipt_ms;
            let (follower, at_ms) = (followers.of(shard).unwrap(), published_ms(shard, number));
            if follower.handle_receipt(
                &receipt(&keys, shard, number, 4),
                relay,
                &directories,
                now_ms,
            ) {
                outcome.waits_ms.push((at_ms, now_ms - at_ms));
            }
        }
    }
    outcome
}

const NEEDED_RECEIPTS: u64 = RELAYS as u64 * 80_000 / ROUND_MS;

#[test]
fn a_link_that_is_half_full_drains_after_a_stall_and_is_sent_little_twice() {
    for stall_ms in [1000, 5000, 9000] {
        let outcome = play(Conditions {
            receipt_ms: 40,
            stall: 10_000..10_000 + stall_ms,
            ..Conditions::default()
        });
        assert!(outcome.longest_wait_ms(50_000) < 200, "{stall_ms}");
        assert!(
            outcome.sent_receipts < NEEDED_RECEIPTS * 9 / 8,
            "{stall_ms}: {}",
            outcome.sent_receipts
        );
    }
}

#[test]
fn a_link_with_less_to_spare_than_the_budget_drains_too() {
    let outcome = play(Conditions {
        receipt_ms: 70,
        stall: 10_000..11_000,
        ..Conditions::default()
    });
    assert!(outcome.longest_wait_ms(50_000) < 200);
}

#[test]
fn after_an_outage_the_newest_receipts_come_at_once() {
    let outcome = play(Conditions {
        receipt_ms: 40,
        outage: 10_000..40_000,
        ..Conditions::default()
    });
    assert!(outcome.longest_wait_ms(40_000) < ROUND_MS);
}

#[test]
fn a_short_outage_loses_no_receipt() {
    let outcome = play(Conditions {
        receipt_ms: 10,
        outage: 10_000..12_000,
        ..Conditions::default()
    });
    assert!(outcome.longest_wait_ms(4000) < 8 * ROUND_MS);
    assert!(outcome.longest_wait_ms(30_000) < 200);
}

#[test]
fn a_liar_holds_no_receipt_for_a_round_and_cannot_fill_the_link() {
    let outcome = play(Conditions {
        receipt_ms: 40,
        liar: Some(RelayId(3)),
        ..Conditions::default()
    });
    let longest_ms = outcome.longest_wait_ms(6000);
    assert!(longest_ms < ROUND_MS, "{longest_ms}");
    assert!(outcome.sent_receipts < NEEDED_RECEIPTS * 5 / 4);
}
