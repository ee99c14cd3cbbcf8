//! Erasing old alerts, and going on when the disk fails.

use lantern_notification::RATCHET_MS;

use super::steps::*;
use super::*;
use crate::{AlertsQuery, Concern, Preferences, State};

fn history(bench: &mut Bench) -> Vec<String> {
    let page = bench.worker().alerts(&AlertsQuery::default()).unwrap();
    page.alerts.into_iter().map(|it| it.text).collect()
}

#[test]
fn an_erased_alert_leaves_the_file_and_an_open_one_stays() {
    let mut bench = Bench::new(1);
    let ended = bench.sent(keyed("k", to_all("ended")));
    bench.drain();
    bench.worker().flush();
    let [row] = bench
        .worker()
        .books
        .store
        .sealed_rows(Table::Alerts)
        .try_into()
        .unwrap();
    let open = bench.sent(later(to_all("open"), RATCHET_MS));
    assert!(matches!(
        bench.worker().erase(&[ended, open]),
        Err(Error::Conflict(_))
    ));
    assert_eq!(bench.worker().erase_before(u64::MAX, 0).unwrap(), (1, None));
    bench.work();
    assert!(!bench.disk().windows(16).any(|piece| row.ends_with(piece)));
    bench.restart();
    assert!(bench.send(keyed("k", to_all("ended"))).unwrap().repeat);
    assert_eq!(history(&mut bench), ["open"]);
    assert!(matches!(
        bench.worker().alert(ended),
        Err(Error::UnknownAlert)
    ));
    assert_eq!(bench.warning(Concern::Damage), None);
}

#[test]
fn erasing_an_alert_that_went_to_nobody_is_no_damage() {
    let mut bench = Bench::new(1);
    bench.put("0", "Ana", &["north"]);
    let alert = bench.sent(later(to_group("north", "lift"), SOON_MS));
    bench.put("0", "Ana", &[]);
    bench.drain_after(alert);
    assert!(bench.warning(Concern::NoRecipients).is_some());
    bench.worker().erase(&[alert]).unwrap();
    assert_eq!(bench.warning(Concern::NoRecipients), None);
    assert_eq!(bench.warning(Concern::Damage), None);
    bench.backup().unwrap();
}

#[test]
fn erasing_an_alert_that_was_replaced_just_before_a_crash_is_no_damage() {
    let mut bench = Bench::new(1);
    let old = bench.sent(later(to_all("old"), RATCHET_MS));
    let other = bench.sent(later(to_all("other"), RATCHET_MS));
    bench.worker().cancel(other).unwrap();
    let new = Draft {
        corrects: Some(old),
        ..later(to_all("new"), RATCHET_MS)
    };
    bench.sent(new);
    bench.restart();
    bench.worker().erase(&[old]).unwrap();
    bench.restart();
    assert_eq!(bench.warning(Concern::Damage), None);
}

#[test]
fn alerts_are_erased_once_they_are_older_than_she_keeps() {
    let mut bench = Bench::new(1);
    let settings = bench.local.directory.settings.clone();
    for (text, days_ago) in [("old", 3), ("recent", 1)] {
        bench.round = settings.round_at(now_ms() - days_ago * RATCHET_MS);
        bench.round(|_| true);
        let alert = bench.sent(to_all(text));
        bench.worker().cancel(alert).unwrap();
    }
    bench.round = settings.round_at(now_ms());
    bench.round(|_| true);
    let preferences = Preferences {
        erase_after_days: Some(2),
        ..Preferences::default()
    };
    bench.worker().set_preferences(preferences).unwrap();
    bench.work();
    assert_eq!(history(&mut bench), ["recent"]);
}

#[test]
fn a_receipt_that_fails_costs_no_other_notice() {
    let mut bench = Bench::new(20);
    let (ruined, sound) = (bench.sent(to_all("ruined")), bench.sent(to_all("sound")));
    let pages = bench.offer(|_| true);
    bench.worker().flush();
    bench.worker().books.store.spoil(Table::Alerts, 0, 0xff);
    for receipt in bench.publish(pages) {
        bench.worker().hear(Notice::Receipt(receipt));
    }
    bench.publish_directory(
        bench
            .local
            .directory
            .successor(Round(bench.round.0 + 100_000)),
    );
    bench.drain();
    bench.restart();
    assert_eq!(
        bench
            .worker()
            .books
            .listing
            .directories
            .clone()
            .latest()
            .version,
        2
    );
    bench.drain();
    assert_eq!(bench.alert(sound).state, State::Saved);
    assert!(bench.worker().alert(ruined).is_err());
}

#[test]
fn the_warning_of_an_alert_that_went_to_nobody_outlasts_a_restart() {
    let mut bench = Bench::new(1);
    bench.put("0", "Ana", &["north"]);
    let alert = bench.sent(later(to_group("north", "lift"), SOON_MS));
    bench.put("0", "Ana", &[]);
    bench.drain_after(alert);
    bench.stop_and_start();
    assert!(bench.warning(Concern::NoRecipients).is_some());
}
