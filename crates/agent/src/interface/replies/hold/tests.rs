use std::time::Duration;

use ed25519_dalek::SigningKey;
use lantern_notification::{InvitationSecret, MemberKey};
use lantern_protocol::OrganizerId;
use lantern_protocol::reply_drop::{BATCH_REPLIES, Batch, FEW_REPLIES, SEALED_BYTES, copies};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use super::*;

struct Bench {
    hold: Hold,
    relays: Arc<Relays>,
    now: Instant,
}

impl Bench {
    fn new(relays: usize, on_the_web: usize) -> Self {
        let first = |count| (0..).take(count).map(RelayId).collect();
        let (all, chosen_among) = (first(relays), [relays, on_the_web].map(first).into());
        Self {
            hold: Hold::default(),
            relays: Arc::new(Relays { all, chosen_among }),
            now: Instant::now(),
        }
    }

    /// That relay gives `count` replies, of which `codes` open.
    fn fetch(&mut self, relay: usize, count: usize, codes: Vec<MemberCode>) {
        self.now += Duration::from_secs(1);
        let replies = vec![[0; SEALED_BYTES]; count];
        let fetch = Fetch {
            relay: RelayId(relay.try_into().unwrap()),
            batch: Batch { mark: 1, replies },
            began: self.now,
            ended: self.now,
            relays: self.relays.clone(),
        };
        self.hold.handle_fetch(&fetch, codes);
    }
}

/// Relay 0 gives a reply. `gives` says how many a relay gives in each later period, if it answers.
/// Returns the period in which that reply is released.
fn released_in(relays: usize, gives: impl Fn(usize, usize) -> Option<usize>) -> Option<usize> {
    let mut bench = Bench::new(relays, 0);
    (0..200).find(|&period| {
        for relay in 0..relays {
            let first = ((relay, period) == (0, 0)).then_some(1);
            if let Some(count) = first.or(gives(relay, period)) {
                bench.fetch(relay, count, Vec::new());
            }
        }
        bench.hold.poll_released().is_some()
    })
}

#[test]
fn a_reply_waits_for_one_fetch_of_each_drop_and_not_long_for_dead_relays() {
    for (relays, most_dead) in [(3, 1), (4, 1), (7, 3), (8, 3), (11, 5), (48, 5)] {
        for (dead, period) in [(0, 0), (most_dead, 1), (most_dead + 1, 150)] {
            let gives = |relay, period| (relay < relays - dead || period >= 150).then_some(0);
            assert_eq!(released_in(relays, gives), Some(period), "{dead}/{relays}");
        }
    }
}

#[test]
fn a_reply_waits_for_backlogs_and_for_the_agent_to_be_back_online() {
    for (count, periods) in [(BATCH_REPLIES, 20), (FEW_REPLIES, 100)] {
        let backlog = |_, period| Some(if period < periods { count } else { 0 });
        assert_eq!(released_in(7, backlog), Some(periods));
    }
    assert_eq!(released_in(7, |_, it| (it >= 99).then_some(0)), Some(99));
    let reaches_two = |relay, period| (relay < 2 || period >= 30).then_some(0);
    assert_eq!(released_in(7, reaches_two), Some(30));
}

#[test]
fn drops_that_never_run_out_hold_a_reply_for_a_bounded_time() {
    for (honest, period) in [(4, 1), (3, CAPACITY / BATCH_REPLIES)] {
        let gives = |relay, _| Some(if relay < honest { 0 } else { BATCH_REPLIES });
        assert_eq!(released_in(7, gives), Some(period));
    }
}

/// The owner's code is posted, and later a stranger's goes anywhere. Relays die and return at random, and
/// most often her holders are among the dead. In the end only as many stay dead as are allowed for.
#[test]
fn whichever_relays_are_dead_no_later_answer_passes_a_posted_one() {
    let rng = &mut StdRng::seed_from_u64(0);
    let slip = InvitationSecret::generate(OrganizerId(0), [0; 32], 1 << 40, rng);
    let device = SigningKey::from_bytes(&[1; 32]).verifying_key();
    let [hers, strangers] = [1, 2].map(|seed| {
        let key = MemberKey::from_seed([seed; 32]);
        MemberCode::Reply(slip.invitation().accept(&key, &device, rng).unwrap().1)
    });
    for seed in 0..2000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let count = [rng.random_range(1..=14), 48][usize::from(seed % 8 == 0)];
        let on_the_web = [count, rng.random_range(1..=count)][usize::from(seed % 3 == 0)];
        let mut bench = Bench::new(count, on_the_web);
        let reached = [count, on_the_web][rng.random_range(0..2)];
        let mut order = Vec::from_iter(0..count);
        order[..reached].shuffle(rng);
        let mut drops = vec![VecDeque::new(); count];
        for &relay in &order[..copies(reached)] {
            drops[relay].extend(vec![None; rng.random_range(0..20)]);
            drops[relay].push_back(Some(hers.clone()));
        }
        for _ in 0..rng.random_range(1..=count) {
            drops[rng.random_range(0..count)].push_back(Some(strangers.clone()));
        }
        let (stormy, mut is_known) = (rng.random_range(0..12), false);
        for period in 0..stormy + 20 {
            let dead = match period < stormy {
                true => rng.random_range(copies(reached) - 1..=count),
                false => ((on_the_web - 1) / 2).min(5),
            };
            if period <= stormy && rng.random_ratio(1, 4) {
                order.shuffle(rng);
            }
            order[dead..].shuffle(rng);
            for &relay in &order[dead..] {
                let given = drops[relay].len().min(FEW_REPLIES);
                let codes = drops[relay].drain(..given).flatten().collect();
                bench.fetch(relay, given, codes);
                while let Some(released) = bench.hold.poll_released() {
                    is_known |= !released.rivals.is_empty();
                    for code in released.codes {
                        is_known |= code == hers;
                        assert!(is_known || code != strangers, "seed {seed}");
                    }
                }
            }
        }
        assert!(is_known && bench.hold.batches.is_empty(), "seed {seed}");
    }
}
