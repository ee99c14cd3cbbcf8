//! What a relay's operator learns with her cooperative's organizer's key, or with a member's.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use lantern_protocol::Bucket;
use lantern_relay_core::Output;
use lantern_round::{Offer, ToRelay};
use lantern_simulation::{Alteration, Frame};

use super::altered::Deciding;
use super::*;

/// Whether an organizer who fills her lanes finds other counts of her columns in a surge than in silence.
fn a_surge_shows(in_a_surge: impl Fn(&mut World)) -> bool {
    let own_columns = |is_surge| {
        let mut world = World::new(&Plan::default(), 1);
        world.probe_as(0);
        world.run(4 * ROUND_MS);
        if is_surge {
            surge(&mut world, &mut StdRng::seed_from_u64(1));
            in_a_surge(&mut world);
        }
        world.run(8 * ROUND_MS);
        let pages = world.logs[&Bucket(0)].iter();
        Vec::from_iter(pages.map(|it| world.probes_in(Bucket(0), it.header.round, &it.body)))
    };
    let in_silence = own_columns(false);
    assert!(in_silence.iter().sum::<usize>() > 10);
    own_columns(true) != in_silence
}

#[test]
fn an_organizer_cannot_tell_a_citywide_alert_from_silence() {
    assert!(!a_surge_shows(|_| {}));
}

#[test]
fn she_could_if_a_surge_took_one_column_of_each_page() {
    assert!(a_surge_shows(|world| {
        let width = usize::from(world.keys.directory.settings.column_bytes);
        let displacing = Deciding(move |mut output| {
            if let Output::Propose { pages, .. } = &mut output {
                pages[0] = [&vec![7; width], &pages[0][width..]].concat().into();
            }
            vec![output]
        });
        world.alter(first_leader(world), displacing);
    }));
}

/// Every offer that the relays which share it have had.
#[derive(Clone, Default)]
struct Notes(Rc<RefCell<Vec<Offer>>>);

impl Alteration for Notes {
    fn receive(&mut self, _from: Party, frame: Frame) -> Option<Frame> {
        if let Frame::ToRelay(ToRelay::Offer { offer, .. }) = &frame {
            self.0.borrow_mut().push(offer.clone());
        }
        Some(frame)
    }
}

#[test]
fn all_relays_together_cannot_tell_an_alert_from_cover() {
    let [in_silence, in_a_surge] = [false, true].map(|is_surge| {
        let (plan, notes) = (Plan::default(), Notes::default());
        let mut world = running(&plan, 1);
        (0..plan.relays).for_each(|relay| world.alter(RelayId(relay), notes.clone()));
        if is_surge {
            surge(&mut world, &mut StdRng::seed_from_u64(1));
        }
        world.run(20 * ROUND_MS);
        assert!(world.agents.iter().all(|it| it.real.is_empty() != is_surge));
        let bytes = Vec::from_iter(notes.0.take().into_iter().flat_map(|offer| match offer {
            Offer::Columns(columns) => columns,
            Offer::Channels(columns) => columns.bytes,
        }));
        let words = Vec::from_iter(bytes.windows(6));
        assert_eq!(BTreeSet::from_iter(&words).len(), words.len());
        let columns = bytes.chunks(world.keys.directory.settings.column_bytes.into());
        for bit in 0..8 * usize::from(world.keys.directory.settings.column_bytes) {
            let ones = columns
                .clone()
                .filter(|it| it[bit / 8] >> (bit % 8) & 1 == 1);
            // Five standard deviations.
            let most = 5 * columns.len().isqrt();
            assert!((2 * ones.count()).abs_diff(columns.len()) < most, "{bit}");
        }
        world.traffic().to_vec()
    });
    assert!(in_silence == in_a_surge);
}

/// A limit that docs/threat-model.md states.
#[test]
fn a_members_wait_tells_her_that_her_organizer_is_busy_in_her_bucket() {
    let wait_ms = |others: u32| {
        let mut world = running(&Plan::default(), 1);
        let (sent_ms, text) = (world.now_ms, noise(900, &mut StdRng::seed_from_u64(1)));
        if others > 0 {
            world.agents[0].send(&text, Priority::Bulk, 1..=others, sent_ms);
        }
        world.agents[0].send("The vote is on Friday", Priority::Bulk, [0], sent_ms);
        assert!(world.drains_within(60 * ROUND_MS));
        let mut fates = world.agents[0].fates.keys();
        let hers = fates.find(|it| it.person == 0).unwrap();
        world.agents[0].shown(hers).0.unwrap() - sent_ms
    };
    assert!(wait_ms(23) >= wait_ms(0) + ROUND_MS);
}
