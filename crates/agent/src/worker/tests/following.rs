//! Passing on, from the moment that the follower's phone has verified an alert. The test plays the desk and that phone.

mod lives;
mod orders;
mod versions;

use lantern_notification::{InvitationSecret, Passing};
use lantern_protocol::OrganizerId;
use rustix::io::Errno;
use serde_json::json;

use super::restore::restore;
use super::*;
use crate::duties::{following, following_status};
use crate::following::thread::Heard;
use crate::store::bad_disk::BadDisk;
use crate::{
    AlertId, AlertsQuery, Change, Concern, Decisions, Fate, Following, Hold, Incoming, Kind,
    Person, Rule, State, Variant,
};

const DESK: OrganizerId = OrganizerId(1);
const MINUTE_MS: u64 = 60_000;

/// Odd people read Spanish, and the last is in no group.
fn person(id: usize, people: usize, group: &str) -> Person {
    let language = ["English", "Spanish"][id % 2];
    Person {
        groups: (id + 1 < people)
            .then(|| group.into())
            .into_iter()
            .collect(),
        fields: [("Preferred language".into(), language.into())].into(),
        ..Person::with_id(id.to_string())
    }
}

fn bench(people: usize, rule: Rule) -> Bench {
    let mut bench = Bench::among(people, &[LANES, 1], |_| {});
    let all = (0..people).map(|id| Change::Put(person(id, people, "North")));
    bench.import(all.collect(), json!([])).unwrap();
    bench.drain();
    let it = bench.worker();
    it.follower.set_rule(DESK, rule);
    it.follower.save(&it.books.store).unwrap();
    it.follower.is_current = Some(true);
    bench
}

impl Bench {
    /// Version 0 is the alert itself.
    fn written(&self, alert: u64, version: u16) -> Heard {
        let first = AlertId(alert + 1);
        Heard {
            desk: DESK,
            device: self.local.organizers[1].public_key(),
            id: first.version(version),
            revision: (1 << 45) + 1000 * u64::from(version) + 7,
            outranks: Vec::new(),
            corrects: (version > 0).then_some(first),
            kind: Kind::Safety,
            urgent: false,
            published_ms: self.enrolled_ms - 2 * MINUTE_MS,
            expires_ms: None,
            text: format!("en {alert}.{version}"),
            variants: vec![Variant {
                values: vec!["spanish".into()],
                text: format!("es {alert}.{version}"),
            }],
        }
    }

    fn read(&mut self, heard: Heard) {
        self.worker().follower.handle_alert(heard);
        self.work();
        self.save_ledger().unwrap();
    }

    /// As at its next look.
    fn save_ledger(&mut self) -> Result<(), Error> {
        let it = self.worker();
        it.follower.save(&it.books.store)
    }

    fn reads(&mut self, alert: u64, version: u16) {
        self.read(self.written(alert, version));
    }

    /// Its phone has read all that there is.
    fn catch_up(&mut self) {
        self.worker().follower.is_current = Some(true);
        self.round(|_| true);
        let it = self.worker();
        following::settle(&mut it.dispatch, &mut it.books, &mut it.follower).unwrap();
        it.follower.save(&it.books.store).unwrap();
    }

    fn decide(&mut self, alert: u64, version: u16, is_approved: bool) -> Result<Incoming, Error> {
        let (id, it) = ((DESK, self.written(alert, version).id), self.worker());
        let (books, follower) = (&mut it.books, &mut it.follower);
        let thread = following::answer(&mut it.dispatch, books, follower, id, is_approved)?;
        Ok(following_status::incoming(books, &thread))
    }

    fn following(&mut self) -> Following {
        let it = self.worker();
        following_status::following(&it.books, &it.follower)
    }

    fn holds(&mut self) -> Vec<(String, Option<Hold>)> {
        let waiting = self.following().waiting.into_iter();
        waiting.map(|it| (it.text, it.hold)).collect()
    }

    fn copies(&mut self) -> Vec<crate::AlertStatus> {
        let query = AlertsQuery {
            limit: 1000,
            ..AlertsQuery::default()
        };
        let all = self.worker().alerts(&query).unwrap().alerts.into_iter();
        all.filter(|it| it.passes_on.is_some()).collect()
    }
}

fn approving() -> Rule {
    Rule {
        approve: true,
        ..Rule::default()
    }
}

#[test]
fn an_alert_makes_the_next_offer_and_each_of_the_group_gets_her_language() {
    let rule = Rule {
        group: Some("North".into()),
        ..Rule::default()
    };
    let mut bench = bench(3, rule);
    let expires_ms = Some(now_ms() + 600 * MINUTE_MS);
    let heard = Heard {
        expires_ms,
        urgent: true,
        ..bench.written(0, 0)
    };
    bench.read(heard.clone());
    bench.round(|_| true);
    assert_eq!(
        ["0", "1", "2"].map(|it| bench.texts(it)),
        [vec!["en 0.0"], vec!["es 0.0"], vec![]]
    );
    let shown = &bench.phones["1"].inbox[0];
    assert_eq!((shown.expires_ms, shown.urgent), (expires_ms, true));
    assert!(matches!(shown.passing, Passing::PassedOn(it) if it.writer() == DESK));
    bench.read(heard);
    bench.drain();
    assert_eq!(bench.copies().len(), 1);
}

#[test]
fn nothing_but_the_copy_is_committed_before_it_is_signed() {
    let mut bench = bench(1, Rule::default());
    let (heard, it) = (bench.written(0, 0), bench.worker());
    it.follower.handle_alert(heard);
    let commits = it.books.store.commits();
    following::step(&mut it.dispatch, &mut it.books, &mut it.follower);
    assert_eq!(it.books.store.commits(), commits + 1);
    assert_eq!(bench.copies().len(), 1);
}

#[test]
fn a_standing_group_takes_one_record_for_each_cohort() {
    let mut bench = bench(200, Rule::default());
    bench.options.key_delay = Some(Duration::ZERO);
    bench.restart();
    bench.settle_keys();
    bench.catch_up();
    bench.reads(0, 0);
    bench.round(|_| true);
    assert_eq!(
        ["en 0.0", "es 0.0"].map(|it| bench.phones_with(it)),
        [100; 2]
    );
    let records = bench.status().audience_keys.records_saved;
    assert_eq!(records, 2 * BUCKETS as u64);
}

#[test]
fn a_correction_takes_the_place_of_an_alert_that_waits_and_she_must_have_read_it() {
    let mut bench = bench(2, approving());
    bench.reads(0, 0);
    bench.reads(0, 1);
    bench.drain();
    assert_eq!(bench.holds(), [("en 0.1".into(), Some(Hold::Approval))]);
    assert!(matches!(bench.decide(0, 0, true), Err(Error::Conflict(_))));
    assert!(matches!(bench.decide(1, 0, true), Err(Error::UnknownAlert)));
    assert_eq!(bench.decide(0, 1, true).unwrap().fate, Fate::PassedOn);
    assert!(matches!(bench.decide(0, 1, false), Err(Error::Conflict(_))));
    bench.drain();
    // Otherwise one approval would let a thief send anything.
    bench.reads(0, 2);
    bench.drain();
    assert_eq!(bench.texts("1"), ["es 0.1"]);
    let waiting = bench.following().waiting.remove(0);
    assert_eq!(waiting.earlier_text.as_deref(), Some("en 0.1"));
    bench.decide(0, 2, true).unwrap();
    bench.drain();
    assert_eq!(bench.unmarked("1"), ["es 0.2"]);
    let inbox = &bench.phones["1"].inbox;
    assert_eq!(
        [inbox[0].corrects, inbox[1].corrects],
        [None, Some(inbox[0].id)]
    );
}

#[test]
fn past_the_rate_alerts_wait_and_corrections_do_not() {
    let rule = Rule {
        per_hour: 2,
        ..Rule::default()
    };
    let mut bench = bench(2, rule);
    (0..3).for_each(|alert| bench.reads(alert, 0));
    bench.drain();
    (1..4).for_each(|version| bench.reads(0, version));
    bench.reads(2, 1);
    let mut earlier = bench.written(3, 0);
    earlier.published_ms -= 61 * MINUTE_MS;
    bench.read(earlier);
    bench.drain();
    let mut standing = bench.unmarked("0");
    standing.sort();
    assert_eq!(standing, ["en 0.3", "en 1.0", "en 3.0"]);
    bench.restart();
    bench.reads(4, 0);
    bench.catch_up();
    let held = ["en 2.1", "en 4.0"].map(|it| (it.to_owned(), Some(Hold::Rate)));
    assert_eq!(bench.holds(), held);
    let it = bench.worker();
    let warnings = following_status::warnings(&it.books, &it.follower);
    assert!(warnings.iter().any(|it| it.kind == Concern::ToPassOn));
}

#[test]
fn a_flood_is_bounded_and_frees_no_room_under_the_rate() {
    let mut bench = bench(1, Rule::default());
    for alert in 0..2500 {
        let heard = bench.written(alert, 0);
        bench.worker().follower.handle_alert(heard);
    }
    bench.drain();
    assert_eq!(bench.texts("0").len(), 10);
    bench.save_ledger().unwrap();
    bench.restart();
    assert_eq!(bench.worker().follower.ledger.threads().len(), 1000);
    bench.reads(0, 1);
    bench.catch_up();
    bench.drain();
    assert_eq!((bench.phones_with("en 0.1"), bench.copies().len()), (1, 11));
}

#[test]
fn what_has_expired_is_of_another_kind_or_was_dropped_does_not_go() {
    let rule = Rule {
        kinds: vec![Kind::Safety],
        per_hour: 2,
        ..Rule::default()
    };
    let mut bench = bench(1, rule);
    let vote = |it| Heard {
        kind: Kind::Vote,
        ..it
    };
    bench.read(Heard {
        expires_ms: Some(now_ms() - 1),
        ..bench.written(0, 0)
    });
    bench.read(vote(bench.written(1, 0)));
    bench.reads(2, 0);
    bench.reads(3, 0);
    bench.decide(3, 0, false).unwrap();
    bench.drain();
    let mut fates = Vec::from_iter(bench.following().recent.iter().map(|it| it.fate));
    fates.reverse();
    assert_eq!(
        fates,
        [
            Fate::Expired,
            Fate::OtherKind,
            Fate::PassedOn,
            Fate::Dropped
        ]
    );
    // Whoever has the wrong text needs the right one, whatever its kind.
    bench.read(vote(bench.written(2, 1)));
    bench.reads(3, 1);
    bench.drain();
    assert_eq!(bench.texts("0"), ["en 2.0", "en 2.1"]);
    assert_eq!(bench.holds(), [("en 3.1".into(), Some(Hold::Dropped))]);
}

#[test]
fn a_receipt_from_a_far_off_round_neither_expires_nor_forgets_an_alert() {
    let mut bench = bench(1, approving());
    bench.read(Heard {
        expires_ms: Some(now_ms() + 600 * MINUTE_MS),
        ..bench.written(0, 0)
    });
    bench.reads(1, 0);
    bench.decide(1, 0, false).unwrap();
    let (it, year_ms) = (bench.worker(), 365 * 24 * 60 * MINUTE_MS);
    it.books.clock.handle_receipt(now_ms() + year_ms);
    following::settle(&mut it.dispatch, &mut it.books, &mut it.follower).unwrap();
    assert_eq!(bench.holds(), [("en 0.0".into(), Some(Hold::Approval))]);
    assert_eq!(bench.following().recent[0].fate, Fate::Dropped);
}

#[test]
fn an_old_alert_waits_until_the_pages_that_may_correct_it_are_read_and_a_fresh_one_does_not() {
    let mut bench = bench(1, Rule::default());
    bench.worker().follower.is_current = None;
    bench.reads(0, 0);
    bench.read(Heard {
        published_ms: now_ms() + 60 * MINUTE_MS,
        ..bench.written(1, 0)
    });
    bench.drain();
    assert_eq!(bench.texts("0"), ["en 1.0"]);
    bench.reads(0, 1);
    bench.catch_up();
    bench.drain();
    assert_eq!(bench.texts("0"), ["en 1.0", "en 0.1"]);
}

#[test]
fn a_revocation_stops_what_waits_for_her_and_what_is_unsent() {
    let rule = Rule {
        per_hour: 1,
        ..Rule::default()
    };
    let mut bench = bench(2, rule);
    (0..2).for_each(|alert| bench.reads(alert, 0));
    let mut next = bench.local.directory.successor(Round(1));
    next.organizers[1].card = Identity::generate(&mut bench.rng).card();
    let new_key = next.organizers[1].card.signing;
    bench.publish_directory(next);
    let mut late = bench.written(2, 0);
    late.published_ms -= 120 * MINUTE_MS;
    bench.read(late);
    bench.read(Heard {
        device: new_key,
        published_ms: now_ms() + 120 * MINUTE_MS,
        ..bench.written(3, 0)
    });
    assert!(matches!(bench.decide(1, 0, true), Err(Error::Conflict(_))));
    bench.drain();
    assert_eq!(bench.texts("0"), ["en 3.0"]);
    assert_eq!(bench.copies()[1].state, State::Cancelled);
}

#[test]
fn her_own_correction_outranks_the_desks_last_and_gives_way_to_its_next() {
    let mut bench = bench(2, Rule::default());
    bench.reads(0, 0);
    bench.drain();
    let copy = bench.copies()[0].alert;
    bench.sent(steps::correction(copy, "hers"));
    bench.drain();
    assert_eq!(bench.unmarked("1"), ["hers"]);
    bench.reads(0, 1);
    bench.drain();
    assert_eq!(bench.unmarked("1"), ["es 0.1"]);
}

#[test]
fn a_desks_correction_does_not_wait_for_the_time_of_one_that_she_has_scheduled() {
    let mut bench = bench(2, Rule::default());
    bench.reads(0, 0);
    bench.drain();
    let hers = steps::correction(bench.copies()[0].alert, "hers");
    let hers = bench.sent(steps::later(hers, 600 * MINUTE_MS));
    bench.reads(0, 1);
    bench.drain();
    assert_eq!(bench.unmarked("1"), ["es 0.1"]);
    assert_eq!(bench.alert(hers).state, State::Replaced);
}

#[test]
fn her_correction_is_in_order_with_the_desks_whatever_its_base_and_after_a_restore() {
    for base in [1 << 44, 15 << 44] {
        let mut bench = bench(2, Rule::default());
        bench.read(Heard {
            revision: base,
            ..bench.written(0, 0)
        });
        bench.drain();
        let (copy, backup) = (bench.copies()[0].alert, bench.backup().unwrap());
        bench.sent(Draft {
            written_ms: Some(now_ms()),
            ..steps::correction(copy, "hers")
        });
        bench.drain();
        assert_eq!(bench.unmarked("1"), ["hers"]);
        restore(&mut bench, &backup, None);
        bench.worker().confirm(Decisions::default()).unwrap();
        bench.read(Heard {
            revision: base + (now_ms() - 1_700_000_000_000),
            ..bench.written(0, 1)
        });
        bench.catch_up();
        bench.drain();
        assert_eq!(bench.unmarked("1"), ["es 0.1"]);
    }
}

#[test]
fn a_rule_follows_its_group_to_a_new_name_and_what_reaches_nobody_waits_for_her() {
    let rule = Rule {
        group: Some("North".into()),
        ..Rule::default()
    };
    let mut bench = bench(3, rule);
    let regroup = |bench: &mut Bench, group, answers| {
        let all = (0..3).map(|id| Change::Put(person(id, 3, group)));
        bench.import(all.collect(), answers).unwrap();
    };
    regroup(
        &mut bench,
        "Uptown",
        json!([{"group": "North", "renamed_to": "Uptown"}]),
    );
    bench.put("2", "", &["North"]);
    bench.restart();
    bench.catch_up();
    bench.reads(0, 0);
    bench.drain();
    assert_eq!(["0", "2"].map(|it| bench.texts(it).len()), [1, 0]);

    regroup(&mut bench, "South", json!([{"left": true}]));
    bench.reads(1, 0);
    assert!(matches!(&bench.holds()[0].1, Some(Hold::Refused(it)) if it.contains("Uptown")));
    let it = bench.worker();
    following::change(
        &mut it.dispatch,
        &mut it.books,
        &mut it.follower,
        DESK,
        Rule::default(),
    )
    .unwrap();
    bench.decide(1, 0, true).unwrap();
    bench.drain();
    assert_eq!(bench.texts("2"), ["en 1.0"]);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn an_alert_goes_once_whichever_call_to_the_disk_fails() {
    for (length, restarts) in [(1, false), (1000, false), (1000, true)] {
        for first in 0.. {
            let mut bench = bench(2, Rule::default());
            let disk = BadDisk::new(bench.dir.path(), first..first + length, Errno::IO);
            let heard = bench.written(0, 0);
            bench.worker().follower.handle_alert(heard.clone());
            bench.worker().step(Vec::new());
            let _may_fail = bench.save_ledger();
            if !disk.has_failed() {
                assert!(first > 5, "the disk hardly failed");
                break;
            }
            drop(disk);
            bench.worker().books.health.reload_at = None;
            bench.worker().step(Vec::new());
            bench.worker().flush();
            if restarts {
                bench.restart();
                bench.read(heard);
            }
            bench.catch_up();
            bench.drain();
            bench.restart();
            assert_eq!(bench.following().recent[0].fate, Fate::PassedOn);
            assert_eq!(
                (bench.copies().len(), bench.texts("1")),
                (1, vec!["es 0.0"])
            );
        }
    }
}

#[test]
fn the_followers_secrets_are_sealed_and_restored_and_a_leave_outlasts_a_crash() {
    let mut bench = Bench::among(1, &[LANES, 1], |_| {});
    let federation = bench.local.directory.federation.0;
    let secret = InvitationSecret::generate(DESK, federation, now_ms(), &mut bench.rng);
    let it = bench.worker();
    let invitation = secret.invitation().clone();
    following::follow(
        &mut it.dispatch,
        &mut it.books,
        &mut it.follower,
        invitation,
        approving(),
    )
    .unwrap();
    bench.reads(0, 0);
    let reply = bench.following().desks[0].reply.clone().unwrap();
    let device = ed25519_dalek::SigningKey::from_bytes(bench.local.organizers[1].seed());
    let member = *secret
        .accept(&reply.parse().unwrap(), &device)
        .unwrap()
        .member();
    let has = |all: &[u8], part: &[u8]| all.windows(part.len()).any(|it| it == part);
    let rows = |it: &mut Bench| it.worker().books.store.plain_rows(Table::FollowingPhone);
    assert!(has(&rows(&mut bench).concat(), member.as_ref()));
    assert!(!has(&bench.disk(), member.as_ref()) && !has(&bench.disk(), b"en 0.0"));

    let backup = bench.backup().unwrap();
    restore(&mut bench, &backup, None);
    let restored = bench.following();
    assert_eq!(restored.desks[0].reply, Some(reply));
    assert_eq!(
        (&restored.desks[0].rule, restored.waiting.len()),
        (&approving(), 1)
    );
    assert!(matches!(bench.decide(0, 0, true), Err(Error::Refused(_))));
    bench.worker().confirm(Decisions::default()).unwrap();

    let it = bench.worker();
    let ended =
        following::unfollow(&mut it.dispatch, &mut it.books, &mut it.follower, DESK).unwrap();
    assert_eq!((ended.leave_codes.len(), ended.dropped), (1, 1));
    bench.restart();
    assert!(bench.following().desks.is_empty() && bench.following().waiting.is_empty());
    assert!(
        bench
            .worker()
            .follower
            .phone
            .as_ref()
            .unwrap()
            .has_posts_left()
    );
}

#[test]
#[should_panic(expected = "open bug: new-key-keeps-followers-secrets")]
fn a_new_device_key_ends_the_enrolment_that_a_stolen_store_reads_the_desk_with() {
    let mut bench = Bench::among(1, &[LANES, 1], |_| {});
    let federation = bench.local.directory.federation.0;
    let secret = InvitationSecret::generate(DESK, federation, now_ms(), &mut bench.rng);
    let (invitation, it) = (secret.invitation().clone(), bench.worker());
    let (books, follower) = (&mut it.books, &mut it.follower);
    following::follow(&mut it.dispatch, books, follower, invitation, approving()).unwrap();
    let stolen = bench.following().desks[0].reply.clone();
    assert!(stolen.is_some());

    let (backup, device) = (bench.backup().unwrap(), Identity::generate(&mut bench.rng));
    restore(&mut bench, &backup, Some(&device));
    bench.worker().confirm(Decisions::default()).unwrap();
    let mut next = bench.local.directory.successor(Round(1));
    next.organizers[0].card = device.card();
    bench.publish_directory(next);
    bench.catch_up();
    let is_kept = bench.following().desks.iter().any(|it| it.reply == stolen);
    assert!(!is_kept, "open bug: new-key-keeps-followers-secrets");
}
