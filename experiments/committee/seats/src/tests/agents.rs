//! Altered agents, and agents whose offers go astray.

use super::*;
use crate::gather::Report;
use crate::mailbox::Step;
use crate::piece;
use crate::planted::{Bug, catches};
use crate::shape::Shape;

fn shape(committee: &Committee) -> Shape {
    Shape::new(&committee.keys.directory, &committee.duty)
}

/// Makes the first agent's third piece noise, which she vouches for to every seat.
fn spoil_a_piece(committee: &Committee, offers: &mut [[Option<Offer>; 4]]) {
    let [leader, first, second, third] = offers[0].each_mut().map(|it| it.as_mut().unwrap());
    third.piece = vec![7; WIDTH / 2].into();
    for helper in [first, second] {
        let mut part = helper.parts.parts[0].to_vec();
        part[48..80].copy_from_slice(&piece::hash(&third.piece).0);
        helper.parts.parts[0] = part.into();
    }
    let (whole, _) = third.clone().open(&shape(committee), 3).unwrap();
    leader.parts.parts[0] = whole.hiding(0).parts[0].clone();
}

/// Three agents with one real column each, and room for all.
fn three(seed: u64) -> (Committee, Load, Vec<[Option<Offer>; 4]>) {
    let committee = Committee::new(&[1; 3], 1, 4);
    let load = committee.load(&mut rng(seed), |_, _| Some(2));
    let offers = committee.offers(&load, &mut rng(seed));
    (committee, load, offers)
}

#[test]
fn an_offer_counts_exactly_when_three_seats_have_it() {
    for (agent, reached) in (0..3).flat_map(|agent| (0..16u8).map(move |it| (agent, it))) {
        let (committee, load, mut offers) = three(reached.into());
        (0..4)
            .filter(|seat| reached >> seat & 1 == 0)
            .for_each(|seat| offers[agent][seat] = None);
        let published = committee.run(&offers, reached.into()).published(&load);
        assert_eq!(published.contains(&agent), reached.count_ones() >= 3);
        assert!(published.len() >= 2);
    }
}

#[test]
fn no_agent_can_stop_a_round_or_harm_another() {
    for seed in 0..400 {
        let rng = &mut rng(seed);
        let (committee, load, mut offers) = three(seed);
        let (agent, (_, _, others)) = (rng.random_range(0..3), three(seed + 1));
        for (offer, other) in offers[agent].iter_mut().zip(&others[agent]) {
            let (it, other) = (offer.as_mut().unwrap(), other.clone().unwrap());
            let part = rng.random_range(0..4);
            match rng.random_range(0..14) {
                0 => *it = other,
                1 => it.piece = other.piece,
                2 => it.piece.clear(),
                3 => it.parts.parts[part] = other.parts.parts[part].clone(),
                4 => it.parts.parts[part].truncate(rng.random_range(0..50)),
                5 => it.parts.lanes = rng.random_range(0..3),
                6 => *offer = None,
                _ => {}
            }
        }
        let published = committee.run(&offers, seed).published(&load);
        assert!(
            (0..3).all(|it| it == agent || published.contains(&it)),
            "seed {seed}"
        );
    }
}

#[test]
fn pieces_that_disagree_spoil_only_their_own_columns() {
    for missed in [None, Some(0), Some(1), Some(2), Some(3)] {
        let (committee, load, mut offers) = three(5);
        spoil_a_piece(&committee, &mut offers);
        missed.inspect(|seat| offers[0][*seat] = None);
        let expected: &[usize] = match missed {
            Some(1 | 2) => &[1, 2],
            _ => &[0, 1, 2],
        };
        assert_eq!(committee.run(&offers, 6).published(&load), expected);
    }
}

/// Rule 1. A helper tells one other that it lacks such an offer, so that they would use other pieces.
#[test]
fn seats_that_would_use_different_pieces_stop_before_they_compute() {
    catches(Bug::UnconfirmedPieces, || {
        let (committee, _, mut offers) = three(5);
        spoil_a_piece(&committee, &mut offers);
        let run = committee.run_altered(&offers, [1, 2, 3, 4], &mut rng(3), |from, to, it| {
            if let (1, 2, Message::Step(Step::Report, body)) = (from, to, it) {
                let mut report: Report = postcard::from_bytes(body).unwrap();
                report.remove(&OrganizerId(0));
                *body = postcard::to_stdvec(&report).unwrap().into();
            }
        });
        let is_late = |it: &Message| matches!(it, Message::Step(step, _) if *step > Step::Classes);
        assert!(!run.sent.iter().any(|(.., it)| is_late(it)));
    });
}

/// Rule 2.
#[test]
fn any_byte_is_a_class() {
    catches(Bug::UnboundedClass, || {
        for byte in (0..=255).step_by(7) {
            let (committee, load, mut offers) = three(byte.into());
            let [leader, helpers @ ..] = &mut offers[0].each_mut().map(|it| it.as_mut().unwrap());
            for helper in helpers.iter_mut() {
                let mut part = helper.parts.parts[0].to_vec();
                *part.last_mut().unwrap() ^= byte;
                helper.parts.parts[0] = part.into();
            }
            let (whole, _) = helpers[0].clone().open(&shape(&committee), 1).unwrap();
            leader.parts.parts[0] = whole.hiding(0).parts[0].clone();
            let published = committee.run(&offers, 1).published(&load);
            assert_eq!(published.contains(&0), (byte ^ 2) & 15 != 15);
            assert!(published.ends_with(&[1, 2]));
        }
    });
}

/// Rule 6.
#[test]
fn an_organizer_cannot_fill_a_page_with_her_listed_lanes() {
    catches(Bug::UncutLanes, || {
        let committee = Committee::new(&[6, 1], 1, 6);
        let mut load = committee.load(&mut rng(1), |_, agent| Some(agent as u8));
        load[0][0].extend((1..=3).map(|byte| Some((Class::FIRST, vec![byte; WIDTH]))));
        let run = committee.run(&committee.offers(&load, &mut rng(2)), 3);
        assert_eq!(run.published(&load), [1]);
    });
}
