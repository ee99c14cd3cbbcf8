use super::*;
use crate::planted::{Bug, catches};

#[test]
fn pages_match_a_plain_sort() {
    for seed in 0..150 {
        let rng = &mut rng(seed);
        let lanes = Vec::from_iter((0..rng.random_range(1..25)).map(|_| rng.random_range(1..6)));
        let committee = Committee::new(&lanes, rng.random_range(1..4), rng.random_range(4..20));
        let (busy, classes) = (rng.random_range(0..=4), rng.random_range(1..=15));
        let class = |rng: &mut StdRng, _| {
            rng.random_ratio(busy, 4)
                .then(|| 14 - rng.random_range(0..classes))
        };
        let load = committee.load(rng, class);
        (committee.run(&committee.offers(&load, rng), seed)).assert_right(&committee, &load);
    }
}

#[test]
fn a_round_with_no_offers_gives_random_pages() {
    let committee = Committee::new(&[1, 1], 2, 4);
    committee.run(&[], 1).assert_right(&committee, &Vec::new());
}

#[test]
fn a_columns_place_in_the_page_says_nothing_of_its_rank() {
    catches(Bug::UnshuffledPage, || {
        let (committee, mut places) = (Committee::new(&[1], 8, 4), [0; 4]);
        for seed in 0..40 {
            let load = committee.load(&mut rng(seed), |_, _| Some(0));
            let run = committee.run(&committee.offers(&load, &mut rng(seed)), seed);
            for (bucket, lanes) in load[0].iter().enumerate() {
                places[run.place(bucket, &lanes[0].as_ref().unwrap().1).unwrap()] += 1;
            }
        }
        assert!(
            places.iter().all(|count| (50..110).contains(count)),
            "{places:?}"
        );
    });
}

/// Rule 7. An altered seat knows the public order, which here is worked out from its own view.
#[test]
fn the_public_order_does_not_tell_who_wins_a_tie() {
    catches(Bug::PublicTies, || {
        let (committee, mut as_ordered) = (Committee::new(&[1; 5], 1, 4), 0);
        for seed in 0..200 {
            let load = committee.load(&mut rng(seed), |_, _| Some(3));
            let run = committee.run(&committee.offers(&load, &mut rng(seed)), seed);
            let mut coin = [0; 16];
            for (_, _, message) in &run.sent {
                if let Message::Step(crate::mailbox::Step::Classes, body) = message
                    && body.len() != 2 + 32
                {
                    (coin.iter_mut().zip(&body[body.len() - 16..])).for_each(|(a, b)| *a ^= b);
                }
            }
            let last = crate::stream::stream(&coin, 0).order(5)[4];
            as_ordered += usize::from(!run.published(&load).contains(&last));
        }
        assert!((40..110).contains(&as_ordered), "{as_ordered} of 200");
    });
}
