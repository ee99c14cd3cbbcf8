//! What a login leaves unsent when she is removed goes only on the owner's word.

use super::*;
use crate::AlertId;

fn by(login: &str, draft: Draft) -> Submission {
    let mut submission = Submission::from(draft);
    submission.sent_by = Some(login.into());
    submission
}

impl Bench {
    fn sent_by(&mut self, login: &str, draft: Draft) -> AlertId {
        let mut outcomes = self.worker().accept(vec![by(login, draft)]);
        outcomes.remove(0).unwrap().alert
    }

    fn shown_after_some_rounds(&mut self) -> Vec<&str> {
        (0..6).for_each(|_| self.round(|_| true));
        let mut texts = self.texts("0");
        texts.sort_unstable();
        texts.dedup();
        texts
    }
}

#[test]
fn her_scheduled_and_queued_alerts_wait_to_be_renewed() {
    for (is_deputy, restarts) in [(true, false), (false, false), (false, true)] {
        let mut bench = Bench::new(1);
        bench.add_login("Cy").unwrap();
        match is_deputy {
            true => bench.add_deputy("Dee"),
            false => bench.add_login("Dee").unwrap(),
        }
        bench.sent_by("Cy", later(to_all("colleague's"), 60_000));
        let scheduled = bench.sent_by("Dee", later(to_all("scheduled"), 60_000));
        let queued = bench.sent_by("Dee", to_all("queued"));
        bench.work();
        bench.remove_deputy("Dee").unwrap();
        // A new login of that name is somebody else.
        bench.add_login("Dee").unwrap();
        if restarts {
            bench.restart();
        }
        bench.skip_to(scheduled);
        assert_eq!(bench.shown_after_some_rounds(), ["colleague's"]);
        for id in [scheduled, queued] {
            assert!(bench.warning(Concern::Held).unwrap().contains("Dee"));
            assert!(bench.alert(id).slowed);
            let refusal = bench.worker().renew_as(id, false);
            assert!(matches!(refusal, Err(Error::Forbidden)));
            bench.worker().renew_as(id, true).unwrap();
        }
        let all = ["colleague's", "queued", "scheduled"];
        assert_eq!(bench.shown_after_some_rounds(), all);
        assert_eq!(bench.warning(Concern::Held), None);
        crate::books::clock::SKIPPED_MS.set(0);
    }
}

#[test]
fn a_draft_that_waited_behind_her_removal_is_refused() {
    let mut bench = Bench::new(1);
    bench.add_login("Dee").unwrap();
    let (sender, mut answer) = oneshot::channel();
    let waiting = Job::Send(vec![by("Dee", to_all("late"))], sender);
    bench.remove_deputy("Dee").unwrap();
    bench.worker().step(vec![waiting]);
    assert!(bench.shown_after_some_rounds().is_empty());
    let answer = answer.try_recv().unwrap();
    assert!(matches!(answer[..], [Err(Error::LoggedOut)]));
}

#[test]
fn a_new_passphrase_holds_nothing() {
    let mut bench = Bench::new(1);
    bench.add_login("Dee").unwrap();
    bench.sent_by("Dee", to_all("hall"));
    let reset = |all: &mut Vec<crate::profile::Credential>| {
        all[0].verifier = vec![2];
        Ok(())
    };
    bench.worker().change_logins(reset, || ()).unwrap();
    assert_eq!(bench.shown_after_some_rounds(), ["hall"]);
}

#[test]
fn an_alert_that_the_owner_has_edited_stays_free_when_a_colleague_edits_it() {
    for restarts in [false, true] {
        let mut bench = Bench::new(1);
        bench.add_login("Cy").unwrap();
        bench.add_login("Dee").unwrap();
        let mut id = bench.sent_by("Dee", later(to_all("hers"), 60_000));
        bench.remove_deputy("Dee").unwrap();
        for (login, text) in [(None, "adopted"), (Some("Cy"), "mended")] {
            let mut edit = Submission::edit(id, later(to_all(text), 60_000));
            edit.sent_by = login.map(Into::into);
            id = bench.worker().accept(vec![edit]).remove(0).unwrap().alert;
        }
        if restarts {
            bench.restart();
        }
        bench.skip_to(id);
        assert_eq!(bench.shown_after_some_rounds(), ["mended"]);
        crate::books::clock::SKIPPED_MS.set(0);
    }
}
