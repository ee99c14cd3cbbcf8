//! One altered seat.

use super::*;
use crate::gather::Report;
use crate::mailbox::Step;
use crate::planted::{Bug, catches};

/// The steps that come after `step`, and that a seat may reach only through it.
fn depends_on(later: Step, step: Step) -> bool {
    match (step, later) {
        (Step::Ranks(hop), Step::Ranks(later))
        | (Step::Wheels(hop), Step::Wheels(later))
        | (Step::Orders(hop), Step::Orders(later)) => later > hop,
        (Step::Ranks(_) | Step::Wheels(_) | Step::Orders(_), _) => later >= Step::Report,
        // These are checked by the next step, and what is sent meanwhile is masked or known.
        (Step::Deal, _) => later > Step::Compare,
        (Step::Report | Step::Confirm, _) => later > Step::Classes,
        _ => later > step,
    }
}

/// Rule 1. Every message of a round is altered in turn, at several places.
#[test]
fn a_seat_that_is_sent_a_wrong_value_sends_nothing_that_depends_on_it() {
    catches(Bug::UncheckedValues, || {
        let committee = Committee::new(&[1, 2, 1, 1, 1, 1], 2, 4);
        let load = committee.load(&mut rng(1), |rng, _| Some(rng.random_range(0..4)));
        let mut offers = committee.offers(&load, &mut rng(2));
        (0..4).for_each(|seat| offers[seat][seat] = None);
        let honest = committee.run(&offers, 3);
        let steps = honest
            .sent
            .iter()
            .filter_map(|(from, to, message)| match message {
                Message::Step(step, _) => Some((*from, *to, *step)),
                _ => None,
            });
        for (seed, (liar, victim, step)) in (0..).zip(steps.cycle().take(450)) {
            let bit: usize = rng(seed).random::<u32>() as usize;
            let run = committee.run_altered(
                &offers,
                [1, 2, 3, 4],
                &mut rng(seed),
                |from, to, message| {
                    if let Message::Step(its, body) = message
                        && (from, to, *its) == (liar, victim, step)
                    {
                        let mut altered = body.to_vec();
                        altered[bit / 8 % body.len()] ^= 1 << (bit % 8);
                        *body = altered.into();
                    }
                },
            );
            if run.pages.is_some() {
                assert!(
                    matches!(step, Step::Report | Step::Fill),
                    "{step:?} is unchecked"
                );
                run.assert_right(&committee, &load);
                continue;
            }
            for (_, _, message) in run.sent.iter().filter(|(from, ..)| *from == victim) {
                // A lie about columns shows only when they are needed.
                let is_early = |later| !depends_on(later, step) || step == Step::Report;
                assert!(
                    !matches!(message, Message::Step(later, _) if !is_early(*later)),
                    "{step:?}"
                );
            }
        }
    });
}

#[test]
fn wrong_columns_from_a_helper_never_reach_a_page() {
    let committee = Committee::new(&[1; 3], 1, 4);
    let load = committee.load(&mut rng(1), |_, _| Some(0));
    let mut offers = committee.offers(&load, &mut rng(2));
    // So that the spare helper's piece is needed too.
    offers[2][1] = None;
    for liar in 1..4 {
        let run = committee.run_altered(&offers, [1, 2, 3, 4], &mut rng(3), |from, _, message| {
            if let (true, Message::Pieces(all)) = (from == liar, message) {
                all[0].1 = vec![1; WIDTH / 2].into();
            }
        });
        assert_eq!((run.pages, run.aborted), (None, [true; 4]));
    }
}

/// Rule 5. The liar denies one agent's offer, to all or to some.
#[test]
fn no_seat_can_get_a_page_without_an_agent_of_its_choice() {
    catches(Bug::UnanimousCount, || {
        let committee = Committee::new(&[1; 3], 1, 4);
        let load = committee.load(&mut rng(1), |_, _| Some(0));
        for (liar, agent) in (0..4).flat_map(|liar| (0..3).map(move |agent| (liar, agent))) {
            let mut offers = committee.offers(&load, &mut rng(2));
            for deceived in 0..16 {
                let run = committee.run_altered(
                    &offers,
                    [1, 2, 3, 4],
                    &mut rng(3),
                    |from, to, message| {
                        if let Message::Step(Step::Report, body) = message
                            && from == liar
                            && deceived >> to & 1 == 1
                        {
                            let mut report: Report = postcard::from_bytes(body).unwrap();
                            report.remove(&OrganizerId(agent as u32));
                            *body = postcard::to_stdvec(&report).unwrap().into();
                        }
                    },
                );
                assert!(run.pages.is_none() || run.published(&load) == [0, 1, 2]);
            }
            offers[agent][liar] = None;
            assert_eq!(committee.run(&offers, 4).published(&load), [0, 1, 2]);
        }
    });
}

#[test]
fn a_seat_that_floods_another_stops_the_round() {
    let committee = Committee::new(&[1], 1, 4);
    let run = committee.run_altered(&[], [1, 2, 3, 4], &mut rng(1), |from, _, message| {
        if from == 2 {
            *message = Message::Pieces(vec![(OrganizerId(0), Bytes::new()); 10_000]);
        }
    });
    assert_eq!(run.aborted, [true; 4]);
}
