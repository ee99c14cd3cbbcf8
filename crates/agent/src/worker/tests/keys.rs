//! Audience keys show an alert sooner, to exactly its recipients, and merged texts share a template.

use lantern_protocol::RecordFormat;
use rand::distr::{Alphanumeric, SampleString};

use super::*;
use crate::{Concern, Person, State};

const PEOPLE: usize = 300;

fn person(id: usize) -> Person {
    Person {
        name: format!("Tenant {id}"),
        groups: (id < PEOPLE / 2)
            .then(|| "North".into())
            .into_iter()
            .collect(),
        ..Person::with_id(id.to_string())
    }
}

fn with_groups() -> Bench {
    let mut bench = Bench::new(PEOPLE);
    bench
        .worker()
        .upsert((0..PEOPLE).map(person).map(steps::same).collect())
        .unwrap();
    bench.drain();
    // Only now, or a set-up that took longer than a round would have delivered some keys.
    bench.options.key_delay = Some(Duration::ZERO);
    bench.worker().books.options.key_delay = bench.options.key_delay;
    bench
}

pub(super) fn with_keys() -> Bench {
    let mut bench = with_groups();
    bench.settle_keys();
    bench
}

impl Bench {
    pub(super) fn settle_keys(&mut self) {
        for _ in 0..100 {
            self.worker().plan_cohorts().unwrap();
            if self.status().audience_keys.settled {
                return self.worker().flush();
            }
            self.round(|_| true);
        }
        panic!("the keys are not delivered");
    }

    /// By a version that took effect so many rounds ago.
    pub(super) fn change_settings(&mut self, ago: u64, settings: Settings) {
        let latest = self.worker().books.listing.directories.latest().clone();
        let mut next = latest.successor(Round(settings.round_at(now_ms()).0 - ago));
        next.settings = settings;
        self.local.directory = next.sign(&self.local.federation).unwrap();
        let next = self.local.directory.clone();
        self.worker().hear(Notice::Directory(next));
        self.work();
    }

    /// How many phones have `draft` after one round.
    pub(super) fn shown_at_once(&mut self, draft: Draft) -> usize {
        let text = draft.text.clone();
        self.send(draft).unwrap();
        self.round(|_| true);
        let shown = self.phones_with(&text);
        self.drain();
        shown
    }
}

#[test]
fn a_stop_forgets_nobody_whom_a_cancelled_alerts_cohorts_were_shown_it() {
    let mut bench = with_keys();
    let wrong = bench.sent(to_all("wrong"));
    // Only one shard has her turn, so the cancel narrows who may have it.
    let under_way = bench.offer_in([LANES, 0], |_| true);
    bench.worker().cancel(wrong).unwrap();
    // Its buckets are signed for again while that offer has no receipt.
    bench.sent(to_all("other"));
    let next = bench.offer(|_| true);
    for pages in [under_way, next] {
        let receipts = bench.publish(pages);
        bench.receive(receipts);
    }
    bench.worker().settle_doubts().unwrap();
    let misled = bench.phones_with("wrong");
    assert!((PEOPLE / 4..PEOPLE).contains(&misled));
    bench.stop_and_start();
    let right = bench.sent(steps::correction(wrong, "right"));
    bench.drain_after(right);
    assert_eq!(bench.phones_with("right"), misled);
}

/// Three lanes in each of four buckets, with nine records in a column.
const WITHOUT_KEYS: usize = 3 * 4 * 9;

#[test]
fn everyone_and_a_standing_group_see_an_alert_in_one_round_and_are_saved_by_their_own_records() {
    let mut bench = with_groups();
    let of_notices = bench.status().columns_saved;
    bench.settle_keys();
    assert!(bench.phones.values().all(|it| it.inbox.is_empty()));
    assert_eq!(bench.worker().books.outbox.counts.queued, 0);
    assert!(bench.status().audience_keys.keys_saved >= PEOPLE as u64);
    assert_eq!(bench.status().columns_saved, of_notices);
    let alert = bench.send(to_all("all")).unwrap().alert;
    bench.round(|_| true);
    assert_eq!(bench.phones_with("all"), PEOPLE);
    assert!(bench.worker().alert(alert).unwrap().saved < WITHOUT_KEYS as u64);
    bench.drain();
    assert_eq!(bench.worker().alert(alert).unwrap().state, State::Saved);
    assert!(bench.status().audience_keys.records_saved >= 5);

    let north = Draft {
        to: Audience::Group("north".into()),
        ..to_all("north")
    };
    assert_eq!(bench.shown_at_once(north), PEOPLE / 2);
    assert_eq!(bench.phones_with("north"), PEOPLE / 2);
    let most = Draft {
        to: Audience::People((1..PEOPLE).map(|it| it.to_string()).collect()),
        ..to_all("most")
    };
    bench.shown_at_once(most);
    assert_eq!(bench.phones_with("most"), PEOPLE - 1);
    assert!(!bench.texts("0").contains(&"most"));
}

#[test]
fn a_cohorts_record_by_itself_shows_an_alert_and_saves_nobody() {
    let mut bench = with_keys();
    // It leaves room for one record beside it.
    let text = Alphanumeric.sample_string(&mut bench.rng, 100);
    let alert = bench.send(to_all(&text)).unwrap().alert;
    let mut lanes = 0;
    bench.round(|_| {
        lanes += 1;
        lanes == 1
    });
    let status = bench.worker().alert(alert).unwrap();
    assert_eq!((status.saved, status.first_saved_ms), (0, None));
    assert!(bench.phones_with(&text) > 9);
}

#[test]
fn keys_survive_a_restart_and_not_a_restore() {
    let mut bench = with_keys();
    bench.restart();
    assert_eq!(bench.shown_at_once(to_all("restarted")), PEOPLE);
    let (file, dir) = (
        tempfile::NamedTempFile::new().unwrap(),
        TempDir::new().unwrap(),
    );
    std::fs::write(&file, bench.backup().unwrap()).unwrap();
    Agent::restore(file.path(), dir.path(), &Lock::key(LOCK), None).unwrap();
    (bench.worker, bench.dir) = (None, dir);
    bench.restart();
    assert_eq!(bench.status().audience_keys.cohorts, 0);
}

#[test]
fn a_phone_that_was_taken_off_gets_nothing_by_its_cohort_even_after_a_crash() {
    type Change = fn(&mut Bench);
    let changes: [Change; 3] = [
        |it| it.worker().remove(vec!["7".into()]).unwrap(),
        |it| it.worker().opt_out(vec!["7".into()], true).unwrap(),
        |it| {
            let old = it.phones.remove("7").unwrap();
            let new = it.pair("7".into());
            it.worker().enrol(vec![new]).unwrap();
            let new = it.phones.insert("7".into(), old).unwrap();
            it.phones.insert("new".into(), new);
        },
    ];
    for (change, when) in changes
        .into_iter()
        .flat_map(|it| [0, 1, 2].map(|when| (it, when)))
    {
        let mut bench = with_keys();
        if when == 0 {
            bench.send(to_all("secret")).unwrap();
            bench.work();
        }
        change(&mut bench);
        if when == 2 {
            bench.restart();
        }
        bench.send(to_all("secret")).unwrap();
        bench.drain();
        assert_eq!(bench.phones_with("secret"), bench.phones.len() - 1);
        assert_eq!(bench.texts("7"), [""; 0]);
        bench.settle_keys();
        assert_eq!(bench.shown_at_once(to_all("after")), bench.phones.len() - 1);
    }
}

/// One round after "first" was sent to all, while keys filled her lanes.
fn with_an_alert_among_keys() -> Bench {
    let mut bench = with_groups();
    bench.worker().plan_cohorts().unwrap();
    let mut columns = 0;
    bench.round(|_| {
        columns += 1;
        false
    });
    assert_eq!(columns, 12);
    bench.send(to_all("first")).unwrap();
    bench.round(|_| true);
    bench
}

#[test]
#[should_panic(expected = "open bug: scattered-alerts")]
fn an_alert_to_which_keys_give_way_reaches_some_phones_in_one_round() {
    let shown = with_an_alert_among_keys().phones_with("first");
    assert!(shown >= 4, "open bug: scattered-alerts: {shown} have it");
}

#[test]
fn keys_give_way_to_alerts_and_are_not_used_before_they_are_saved() {
    let mut bench = with_an_alert_among_keys();
    assert!(bench.phones_with("first") <= WITHOUT_KEYS);
    assert_eq!(bench.status().audience_keys.cohorts, 0);
    (0..2).for_each(|_| bench.round(|_| true));
    assert_eq!(bench.phones_with("first"), PEOPLE);
    bench.drain();
    assert_eq!(bench.phones_with("first"), PEOPLE);
}

#[test]
fn an_alert_that_is_cancelled_once_a_cohort_has_it_says_that_some_may_have_seen_it() {
    for cancels_first in [false, true] {
        let mut bench = with_keys();
        let alert = bench.send(to_all("wrong")).unwrap().alert;
        let pages = bench.offer(|_| true);
        let receipts = bench.publish(pages);
        if cancels_first {
            bench.worker().cancel(alert).unwrap();
        }
        bench.receive(receipts);
        bench.worker().cancel(alert).unwrap();
        bench.drain();
        bench.worker().settle_doubts().unwrap();
        let status = bench.worker().alert(alert).unwrap();
        assert!(status.unsure && status.saved < PEOPLE as u64);
        assert_eq!(bench.phones_with("wrong"), PEOPLE);
    }
}

#[test]
fn a_correction_goes_to_the_cohorts_that_saw_an_alert_and_to_no_others() {
    let mut bench = with_keys();
    let wrong = bench.sent(to_all("wrong"));
    let pages = bench.offer_in([LANES, 0], |_| true);
    let receipts = bench.publish(pages);
    bench.receive(receipts);
    let status = bench.worker().cancel(wrong).unwrap();
    bench.sent(super::steps::correction(wrong, "right"));
    bench.drain();
    let reached = bench.phones_with("wrong");
    assert!((status.saved as usize + 1..PEOPLE / 2).contains(&reached));
    assert_eq!((status.saved + status.may_have) as usize, reached);
    for id in bench.phones.keys() {
        // A member's own record repeats her cohort's.
        let mut texts = bench.texts(id);
        texts.dedup();
        assert!(matches!(texts[..], [] | ["wrong", "right"]), "{texts:?}");
    }
}

#[test]
fn a_merged_text_shares_its_template_and_never_goes_by_a_cohort() {
    let mut bench = with_keys();
    let odd = [
        "Two\nlines".into(),
        "Wolfeschlegelsteinhausenbergerdorff Zbigniew Qxvjk ".repeat(3),
    ];
    let named = |(id, name): (usize, &String)| Person {
        name: name.clone(),
        ..person(id)
    };
    bench
        .worker()
        .upsert(odd.iter().enumerate().map(named).map(steps::same).collect())
        .unwrap();
    bench.drain();
    let body =
        "The water will be off on Thursday from nine until four, while the pipes are replaced.";
    let text = format!("Dear {{{{name}}}} ({{{{id}}}}): {body} Thank you, {{{{name}}}}.");
    let before = bench.offered.len();
    bench
        .send(Draft {
            merge: true,
            ..to_all(&text)
        })
        .unwrap();
    bench.drain();
    assert!(bench.offered.len() - before < PEOPLE / 3);
    for id in 0..PEOPLE {
        let name = odd.get(id).cloned().unwrap_or(person(id).name);
        assert_eq!(
            bench.texts(&id.to_string()),
            [format!("Dear {name} ({id}): {body} Thank you, {name}.")]
        );
    }
}

#[test]
fn alerts_wait_and_only_cover_is_offered_while_the_federation_has_an_old_format() {
    for (format, width) in [
        (RecordFormat::Long, 402),
        (RecordFormat::Short, 224),
        (RecordFormat::Bundled, 204),
    ] {
        let mut bench = Bench::new(3);
        let current = bench.local.directory.settings.clone();
        let mut old = current.clone();
        old.set_columns(format, width);
        bench.change_settings(1, old);
        assert_eq!(bench.preview(to_all("held")).unwrap().estimated_ms, None);
        let id = bench.sent(to_all("held"));
        bench.restart();
        bench.work();
        assert_eq!(bench.alert(id).state, State::Queued);
        let (worker, turn) = (bench.worker(), (lantern_protocol::Shard(0), Round(1)));
        assert!(
            !worker.wants_signers()
                && worker
                    .dispatch
                    .handoff
                    .take(turn, whole_turn(), width)
                    .is_none()
        );
        let problem = &bench.status().problems[0];
        assert_eq!(problem.kind, Concern::OldFormat);
        assert!(
            problem
                .text
                .contains("`lantern fed upgrade` with release 0.7.0")
        );
        bench.change_settings(0, current);
        bench.drain();
        assert_eq!(bench.phones_with("held"), 3);
    }
}

#[test]
fn a_wait_for_the_upgrade_loses_no_half_sent_alert_and_no_audience_key() {
    let mut bench = with_groups();
    let current = bench.local.directory.settings.clone();
    let mut old = current.clone();
    old.set_columns(RecordFormat::Short, 224);
    bench.settle_keys();
    let most = Draft {
        to: Audience::People((0..PEOPLE).step_by(2).map(|it| it.to_string()).collect()),
        ..to_all("under way")
    };
    let alert = bench.send(most).unwrap().alert;
    bench.round(|_| true);
    assert!((1..PEOPLE / 2).contains(&bench.phones_with("under way")));
    bench.change_settings(1, old);
    bench.change_settings(0, current);
    bench.drain();
    assert_eq!(bench.phones_with("under way"), PEOPLE / 2);
    assert_eq!(bench.worker().alert(alert).unwrap().state, State::Saved);
    assert_eq!(bench.status().audience_keys.delivering, 0);
    assert_eq!(bench.shown_at_once(to_all("by the old keys")), PEOPLE);
}
