//! What each run tells the app again.

use super::at;
use super::interrupted::pages;
use super::repaired_clocks::{having_erased_too_soon, repair, world_in};
use crate::report::Report;
use crate::{Event, Reads};

#[test]
fn a_run_that_finds_no_new_page_still_says_unreadable() {
    let mut repaired = world_in(lantern_protocol::RecordFormat::Bundled);
    let (mut state, events) = (having_erased_too_soon(&repaired, 3), &mut Vec::new());
    repair(&mut repaired, 0);
    repaired.publish(2);
    let now = at(repaired.now_ms());
    let directory = Report::Directory(repaired.directories.latest().clone());
    for report in [directory, pages(&repaired, 5..7)] {
        state.apply(report, now, events).unwrap();
    }
    state.end_run();

    events.clear();
    state.begin_run(Reads::Stream, now);
    state.apply(Report::Level, now, events).unwrap();
    assert!(
        matches!(events[..], [Event::Unreadable { .. }]),
        "{events:?}"
    );
}
