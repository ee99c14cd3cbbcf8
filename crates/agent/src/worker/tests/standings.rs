//! Each notice says whom it is about, under a serial that only a later change passes.

use lantern_notification::Notice::{Enrolled, Removed, Renewed, Replaced};
use lantern_notification::{PersonId, Standing};

use super::*;
use crate::worker::clock::SKIPPED_MS;
use crate::{Change, Decisions, Person};

impl Bench {
    /// Invites `id`, and enrols her again on the phone `on`. The new pair is filed under `label`.
    pub fn enrol_on(&mut self, id: &str, on: &str, label: &str) {
        let invitation: Invitation = self.invite(id, false).parse().unwrap();
        let (key, device) = (
            self.phones[on].key.clone(),
            self.worker().listing.device.verifying_key(),
        );
        let (pair, reply) = invitation.accept(&key, &device, &mut self.rng).unwrap();
        let phone = Phone {
            key,
            contact: Contact::new(pair),
            inbox: Vec::new(),
            notices: Vec::new(),
        };
        self.phones.insert(label.into(), phone);
        self.accept(&reply.to_string());
    }

    fn last_standing(&self, label: &str) -> Standing {
        self.phones[label].notices.last().unwrap().standing.unwrap()
    }

    fn id_on_slip(&mut self, id: &str) -> PersonId {
        let invitation: Invitation = self.invite(id, true).parse().unwrap();
        self.worker().withdraw_invitations(vec![id.into()]).unwrap();
        invitation.person().unwrap()
    }

    fn go_back_to(&mut self, backup: &[u8]) {
        self.worker = None;
        self.dir = super::restore::restored(backup, None).unwrap();
        self.restart();
    }
}

fn with_ana() -> Bench {
    let mut bench = Bench::new(0);
    bench.put("ana", "Ana", &[]);
    bench.enrol("ana", "ana");
    bench.drain();
    bench
}

#[test]
fn a_persons_id_is_her_own_and_lasts_as_long_as_her_entry() {
    let mut bench = with_ana();
    let hers = bench.id_on_slip("ana");
    assert_eq!(bench.last_standing("ana").person, hers);
    bench.put("namesake", "Ana", &[]);
    assert_ne!(bench.id_on_slip("namesake"), hers);
    assert_ne!(with_ana().id_on_slip("ana"), hers);

    bench.put("ana", "Obi", &[]);
    bench.enrol("ana", "elsewhere");
    let backup = bench.backup().unwrap();
    bench.go_back_to(&backup);
    bench.worker().confirm(Decisions::default()).unwrap();
    assert_eq!(bench.id_on_slip("ana"), hers);

    bench.worker().remove(vec!["ana".into()]).unwrap();
    bench.drain();
    assert_eq!(bench.last_standing("elsewhere").person, hers);
    bench.put("ana", "Obi", &[]);
    assert_ne!(bench.id_on_slip("ana"), hers);
}

#[test]
fn only_a_move_to_another_phone_is_told_as_replaced() {
    let mut bench = with_ana();
    bench.enrol_on("ana", "ana", "again");
    bench.drain();
    let again = bench.last_standing("again");
    bench.enrol("ana", "elsewhere");
    bench.drain();
    assert_eq!(bench.notices("ana"), [(Enrolled, "Ana"), (Renewed, "")]);
    assert_eq!(bench.notices("again"), [(Enrolled, "Ana"), (Replaced, "")]);
    let [renewed, replaced] = ["ana", "again"].map(|it| bench.last_standing(it).serial);
    assert!(renewed < again.serial && again.serial < replaced);
}

#[test]
fn an_end_ranks_below_her_next_enrolment_however_many_notices_wait_and_however_often_it_is_sent() {
    let mut bench = Bench::new(900);
    bench.drain();
    bench.worker().roster.summary.untold.insert_range(1..900);
    bench.worker().cut_off(vec!["0".into()], None).unwrap();
    bench.enrol_on("0", "0", "again");
    bench.drain();
    let told = ["0", "again"].map(|it| bench.last_standing(it));
    assert!(told[0].person == told[1].person && told[0].serial < told[1].serial);
    bench.restart();
    bench.void_all_pages();
    bench.drain();
    assert_eq!(bench.notices("0"), [(Removed, ""); 2]);
    assert_eq!(["0", "again"].map(|it| bench.last_standing(it)), told);
}

#[test]
fn a_change_after_a_restore_outranks_one_that_it_forgot_though_a_clock_was_a_year_ahead() {
    let changes: [fn(&mut Bench); 3] = [
        |bench| bench.worker().remove(vec!["ana".into()]).unwrap(),
        |bench| {
            let renamed = Person {
                name: "Obi".into(),
                ..Person::with_id("ana".into())
            };
            super::phones::import(bench, vec![Change::Put(renamed)]);
        },
        |_| {},
    ];
    for before_the_review in changes {
        let mut bench = with_ana();
        let backup = bench.backup().unwrap();
        let skipped_ms = SKIPPED_MS.replace(SKIPPED_MS.get() + 365 * 86_400_000);
        bench.restart();
        bench.put("ana", "Ana Ruiz", &[]);
        let forgotten = crate::roster::rows::record(&bench.worker().store, 0)
            .unwrap()
            .serial;
        assert!(forgotten.changed_ms > crate::now_ms() + 364 * 86_400_000);
        SKIPPED_MS.set(skipped_ms);
        // The second forgets the first restore too.
        let mut highest = forgotten;
        for _ in 0..2 {
            bench.go_back_to(&backup);
            before_the_review(&mut bench);
            bench.worker().confirm(Decisions::default()).unwrap();
            bench.restart();
            if bench.worker().roster.summary.untold.is_empty() {
                bench.worker().cut_off(vec!["ana".into()], None).unwrap();
            }
            bench.drain();
            assert!(bench.last_standing("ana").serial > highest);
            highest = bench.last_standing("ana").serial;
        }
    }
}
