//! What one seat receives must not depend on the load.

use std::collections::BTreeMap;

use super::*;
use crate::mailbox::Step;
use crate::planted::{Bug, catches};

const TRIALS: u64 = 64;

/// All that `seat` is sent, by sender and step.
fn view(run: &Run, seat: usize) -> BTreeMap<(usize, Option<Step>), Vec<u8>> {
    let mut view = BTreeMap::<_, Vec<u8>>::new();
    for (from, _, message) in run.sent.iter().filter(|(_, to, _)| *to == seat) {
        let step = match message {
            Message::Step(step, _) => Some(*step),
            _ => None,
        };
        view.entry((*from, step))
            .or_default()
            .extend(postcard::to_stdvec(message).unwrap());
    }
    view
}

#[test]
fn silence_and_a_surge_send_the_same_sizes() {
    let committee = Committee::new(&[1, 3, 1, 1, 2, 1], 3, 6);
    let sizes = |class: Option<u8>| {
        let load = committee.load(&mut rng(1), |_, _| class);
        let offers = committee.offers(&load, &mut rng(class.map_or(99, u64::from)));
        let offered = offers
            .iter()
            .map(|it| postcard::to_stdvec(it).unwrap().len());
        let run = committee.run(&offers, class.map_or(99, u64::from));
        let views = (0..4).flat_map(|seat| view(&run, seat));
        (
            Vec::from_iter(offered),
            Vec::from_iter(views.map(|(key, it)| (key, it.len()))),
        )
    };
    assert_eq!(sizes(None), sizes(Some(0)));
    assert_eq!(sizes(None), sizes(Some(9)));
}

/// With all that a seat knows held still, each bit of the values that it is sent must be a fair coin
/// over the key that it lacks, or else not depend on the load. One lane has a column of zeros or ones.
#[test]
fn every_bit_that_a_seat_is_sent_is_masked_by_the_key_that_it_lacks() {
    catches(Bug::UnmaskedTerms, || {
        let committee = Committee::new(&[1; 6], 1, 4);
        for seat in 0..4 {
            let ones = |real: Option<u8>| {
                let mut load = committee.load(&mut rng(1), |_, _| None);
                load[2][0][0] = real.map(|byte| (Class::FIRST, vec![byte; WIDTH]));
                let offers = committee.offers(&load, &mut rng(2));
                let mut ones = Vec::new();
                for trial in 0..TRIALS {
                    let mut dealt = [1, 2, 3, 4];
                    dealt[(seat + 1) % 4] = 100 + trial;
                    let run = committee.run_altered(&offers, dealt, &mut rng(3), |_, _, _| {});
                    let view = view(&run, seat).into_iter();
                    let values = view.filter(|((_, step), _)| *step >= Some(Step::Classes));
                    let bytes = Vec::from_iter(values.flat_map(|(_, bytes)| bytes));
                    ones.resize(bytes.len() * 8, 0);
                    for (bit, count) in ones.iter_mut().enumerate() {
                        *count += u64::from(bytes[bit / 8] >> (bit % 8) & 1);
                    }
                }
                ones
            };
            let (silent, alert) = (ones(None), ones(Some(255)));
            let is_fair = |count: &u64| (TRIALS / 8..=TRIALS * 7 / 8).contains(count);
            for (silent, alert) in silent.iter().zip(&alert) {
                assert!(
                    silent == alert || (is_fair(silent) && is_fair(alert)),
                    "seat {seat}"
                );
            }
        }
    });
}
