//! When an alert is said to have gone out, and to have come.

use super::scenarios::verified;
use super::world::World;
use super::{Trial, at, skewed};
use crate::report::Report;

#[test]
fn a_long_alert_is_dated_by_its_last_page_in_whichever_order_it_is_read() {
    for text_bytes in [1500, 4096] {
        let mut world = World::new(1, |_| {});
        let id = world.send(text_bytes);
        world.publish(20);
        let pages = Vec::from_iter(world.pages.iter().map(|it| verified(&world, &it.bytes)));
        let last = &pages[world.sent[&id].page.unwrap()];
        let newest_first = Report::Preview(pages.iter().rev().cloned().collect());
        for report in [Report::Pages(pages.clone()), newest_first] {
            let (mut state, now) = (Trial::new(&world, 0).state, at(world.now_ms()));
            state.apply(report, now, &mut Vec::new()).unwrap();
            let alert = state.entries(now).remove(0).alert;
            assert_eq!(
                (alert.page, alert.published_ms),
                (last.header().number, Some(last.time_ms()))
            );
        }
    }
}

#[test]
fn an_alert_in_a_backlog_is_kept_for_its_whole_time_from_when_it_came() {
    const DAY_MS: u64 = 86_400_000;
    let mut world = World::new(1, |_| {});
    world.send(100);
    world.publish(1);
    let federation_ms = world.now_ms() + 2 * DAY_MS;
    for ahead_days in [0, -2, 2] {
        let mut state = Trial::new(&world, 0).state;
        state.preferences.keep_ms = Some(DAY_MS);
        let now = skewed(federation_ms, ahead_days * DAY_MS as i64);
        let pages = Report::Preview(vec![verified(&world, &world.pages[0].bytes)]);
        for report in [pages, Report::Time { federation_ms }] {
            state.apply(report, now, &mut Vec::new()).unwrap();
        }
        for (later_ms, kept) in [(DAY_MS - 1, 1), (DAY_MS + 60_000, 0)] {
            state.delete_old_alerts(at(federation_ms + later_ms));
            assert_eq!(state.inbox.iter().len(), kept, "{ahead_days}");
        }
    }
}
