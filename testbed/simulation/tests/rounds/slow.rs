//! A relay whose link carries its own shard's rounds, and not the offers that a helper must take.

use std::cell::Cell;
use std::rc::Rc;

use lantern_relay_core::{Body, ToPeer};
use lantern_round::ToRelay;
use lantern_simulation::{Alteration, Frame};

use super::*;

/// Leads shard 0, and counts the committees that it is asked to help on.
struct SlowHelper(Rc<Cell<usize>>);

impl Alteration for SlowHelper {
    fn receive(&mut self, _: Party, frame: Frame) -> Option<Frame> {
        match &frame {
            Frame::ToRelay(ToRelay::Offer { shard, .. }) if *shard != Shard(0) => return None,
            Frame::Round(ToPeer {
                body: Body::Seat(_),
                ..
            }) => self.0.set(self.0.get() + 1),
            _ => {}
        }
        Some(frame)
    }
}

#[test]
fn a_slow_helper_stays_spared_although_the_rounds_that_it_leads_are_quick() {
    let plan = Plan {
        relays: 12,
        shards: 4,
        buckets: 4,
        ..Plan::default()
    };
    let (mut world, asked) = (running(&plan, 1), Rc::new(Cell::new(0)));
    world.alter(first_leader(&world), SlowHelper(asked.clone()));
    world.run(8 * ROUND_MS);
    assert!(asked.replace(0) >= 2);
    world.run(12 * ROUND_MS);
    assert_eq!(asked.get(), 0);
}
