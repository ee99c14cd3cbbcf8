//! Every request that changes the store, on a disk that fails at each call in turn. One that gets an
//! error has changed nothing, now or after a restart, unless the error says otherwise.

use super::super::restore::restore;
use super::*;
use crate::profile::Credential;
use crate::store::Recipient;
use crate::{AlertDecision, AlertId, Decisions, InvitationDecision, Preferences};

/// All that a request could change.
fn state(bench: &mut Bench) -> String {
    let (view, worker) = (view(bench), bench.worker());
    worker.books.store.find_damage().unwrap();
    let alerts = worker.alerts(&AlertsQuery::default()).unwrap().alerts;
    let rest = (
        Vec::from_iter(alerts.iter().map(|it| it.send_ms)),
        (
            &worker.books.profile,
            worker.books.store.keyholders().unwrap(),
        ),
        (
            worker.books.roster.summary.removals,
            worker.books.store.damage().0,
        ),
    );
    view + &serde_json::to_string(&rest).unwrap()
}

fn is_all_or_nothing<T>(mut bench: Bench, request: impl Fn(&mut Worker) -> Result<T, Error>) {
    let path = bench.dir.path().join("agent.db");
    let warm_up = |bench: &mut Bench| {
        bench.restart();
        bench.round(|_| false);
        bench.worker().flush();
    };
    bench.worker().flush();
    warm_up(&mut bench);
    let (start, mut refusals) = (std::fs::read(&path).unwrap(), 0);
    for length in [1, 1 << 20] {
        for first in 0.. {
            bench.worker = None;
            std::fs::write(&path, &start).unwrap();
            warm_up(&mut bench);
            let before = state(&mut bench);
            bench.worker().books.store.drop_cache();
            let disk = BadDisk::new(bench.dir.path(), first..first + length, Errno::IO);
            let error = bench.worker().serve(&request).err();
            let has_failed = disk.has_failed();
            drop(disk);
            bench.worker().recover();
            bench.worker().flush();
            for when in ["at once", "after a restart"] {
                let case = format!("{length} from call {first}, {when}: {error:?}");
                match error {
                    None => assert_ne!(state(&mut bench), before, "{case}"),
                    Some(Error::InDoubt(_) | Error::PartlyDone { .. }) => {}
                    Some(_) => {
                        assert_eq!(state(&mut bench), before, "{case}");
                        refusals += 1;
                    }
                }
                bench.restart();
            }
            if !has_failed {
                assert!(error.is_none(), "{error:?}");
                break;
            }
        }
    }
    assert!(refusals > 0, "the disk hardly failed");
}

/// "new" has an invitation, and one alert has ended.
fn office() -> (Bench, AlertId) {
    let mut bench = Bench::new(2);
    bench.put("new", "", &[]);
    bench.invite("new", false);
    let ended = bench.sent(to_all("hall"));
    bench.drain();
    (bench, ended)
}

#[test]
fn an_erasure() {
    let (bench, ended) = office();
    is_all_or_nothing(bench, |it| it.erase(&[ended]));
}

#[test]
fn an_erasure_by_time() {
    is_all_or_nothing(office().0, |it| it.erase_before(u64::MAX, 0));
}

#[test]
fn an_erasure_of_damage() {
    let mut bench = office().0;
    bench.worker().flush();
    bench.worker().books.store.spoil(Table::People, 1, 0xff);
    bench.worker().books.store.spoil(Table::Alerts, 0, 0xff);
    is_all_or_nothing(bench, Worker::erase_damaged);
}

#[test]
fn a_cancel() {
    let mut bench = office().0;
    let id = bench.sent(later(to_all("later"), 3_600_000));
    is_all_or_nothing(bench, |it| it.cancel(id));
}

#[test]
fn a_cancel_of_what_has_expired() {
    let mut bench = office().0;
    let id = bench.sent(Draft {
        expires_ms: Some(now_ms() + 120_000),
        ..later(to_all("later"), 60_000)
    });
    skip_an_hour(&mut bench);
    assert_eq!(bench.alert(id).state, crate::State::Expired);
    is_all_or_nothing(bench, |it| it.cancel(id));
}

fn skip_an_hour(bench: &mut Bench) {
    SKIPPED_MS.set(3_600_000);
    bench.round = (bench.local.directory.settings).round_at(now_ms() + 3_600_000);
    (0..3).for_each(|_| bench.round(|_| true));
}

#[test]
fn a_renewal_after_a_handover() {
    let mut bench = Bench::new(1);
    let id = bench.sent(later(to_all("vote"), 1_800_000));
    let (backup, device) = (bench.backup().unwrap(), Identity::generate(&mut bench.rng));
    restore(&mut bench, &backup, Some(&device));
    let decisions = Decisions {
        send: vec![id],
        ..Decisions::default()
    };
    bench.worker().confirm(decisions).unwrap();
    SKIPPED_MS.set(3_600_000);
    let listed = bench.sign_version(|it| it.organizers[0].card = device.card());
    bench.worker().hear(Notice::Directory(listed));
    skip_an_hour(&mut bench);
    bench.drain();
    assert!(bench.alert(id).slowed);
    is_all_or_nothing(bench, |it| it.renew(id));
}

#[test]
fn a_review() {
    let mut bench = office().0;
    bench.sent(later(to_all("later"), 3_600_000));
    let backup = bench.backup().unwrap();
    restore(&mut bench, &backup, None);
    let decisions = Decisions {
        other_alerts: Some(AlertDecision::Cancel),
        other_invitations: Some(InvitationDecision::Withdraw),
        ..Decisions::default()
    };
    is_all_or_nothing(bench, |it| it.confirm(decisions.clone()));
}

#[test]
fn a_print() {
    is_all_or_nothing(office().0, |it| it.print(vec!["new".into()], true));
}

#[test]
fn a_reply() {
    let mut bench = office().0;
    let slip = bench.invite("0", false);
    let reply = bench.answer("second", &slip);
    is_all_or_nothing(bench, |it| it.take_codes(find_codes(&reply)));
}

#[test]
fn a_removal() {
    is_all_or_nothing(office().0, |it| it.remove(vec!["0".into()]));
}

#[test]
fn an_opt_out() {
    is_all_or_nothing(office().0, |it| it.opt_out(vec!["0".into()], true));
}

#[test]
fn a_setting() {
    let wanted = Preferences {
        erase_after_days: Some(9),
        ..Preferences::default()
    };
    is_all_or_nothing(office().0, |it| it.set_preferences(wanted.clone()));
}

#[test]
fn a_logins_removal() {
    let mut bench = office().0;
    bench.add_login("Bo").unwrap();
    let remove = |all: &mut Vec<Credential>| {
        all.clear();
        Ok(())
    };
    is_all_or_nothing(bench, |it| it.change_logins(remove, || ()));
}

#[test]
fn a_logins_passphrase() {
    let mut bench = office().0;
    bench.add_login("Bo").unwrap();
    let old = bench.worker().books.logins().remove(0);
    is_all_or_nothing(bench, |it| it.change_passphrase(&old, vec![7], None));
}

#[test]
fn a_second_deputy() {
    let mut bench = office().0;
    bench.add_deputy("Bo");
    bench.add_login("Cy").unwrap();
    is_all_or_nothing(bench, |it| {
        it.name_deputy("Cy", Recipient::of_owner(&Lock::key(LOCK)))
    });
}

#[test]
fn a_device_key() {
    is_all_or_nothing(office().0, Worker::request_device_key);
}

#[test]
fn the_status_tells_of_a_refused_write_until_the_disk_takes_one() {
    let mut bench = office().0;
    let is_told = |bench: &mut Bench| {
        bench.worker().flush();
        let mut problems = bench.status().problems.into_iter();
        problems.any(|it| it.kind == Concern::Store && it.text.contains("disk is full"))
    };
    assert!(!is_told(&mut bench));
    let disk = BadDisk::unwritable(bench.dir.path(), Errno::NOSPC);
    assert!(bench.send(to_all("fire")).is_err());
    assert!(is_told(&mut bench) && is_told(&mut bench));
    drop(disk);
    assert!(!is_told(&mut bench));
}
