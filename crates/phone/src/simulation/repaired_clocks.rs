//! A repair that voids pages from a time that had not come.

use lantern_protocol::{PageNumber, Repair, Round};

use super::interrupted::pages;
use super::world::{ORDINARY, SHARD, World};
use super::{Trial, at};
use crate::report::Report;

/// The relays' clocks and the phone's are ahead by so many minutes for one page. Returns whether an
/// alert from after the repair is shown.
fn is_shown_after(ahead_minutes: u64) -> bool {
    let [mut void, mut repaired] = [(); 2].map(|()| {
        let mut world = World::new(1, |settings| settings.round_ms = 60_000);
        world.publish(5);
        world
    });
    void.round.0 += ahead_minutes;
    void.publish(1);
    let (mut state, events) = (Trial::new(&void, 0).state, &mut Vec::new());
    (state.apply(pages(&void, 0..6), at(void.now_ms()), events)).unwrap();

    let repair = Repair {
        shard: SHARD,
        page: PageNumber(5),
        last_round: Some(Round(repaired.round.0 - 1)),
        heads: vec![repaired.pages[4].head],
    };
    repaired.amend(|directory| directory.repairs.push(repair));
    repaired.send(ORDINARY);
    repaired.publish(2);
    let directory = Report::Directory(repaired.directories.latest().clone());
    for report in [directory, pages(&repaired, 5..7)] {
        state.apply(report, at(repaired.now_ms()), events).unwrap();
    }
    assert_eq!(state.next_page(), Some(PageNumber(7)));
    state.inbox.iter().len() == 1
}

#[test]
#[should_panic(expected = "open bug: clocks-ahead-erase-keys")]
fn a_phone_whose_clock_passed_midnight_early_with_the_relays_gets_alerts_after_the_repair() {
    assert!(is_shown_after(10));
    assert!(is_shown_after(24 * 60), "open bug: clocks-ahead-erase-keys");
}
