//! Codes from the drop, which come in any order and which anyone can post again.

use lantern_notification::{Code, Leave, MemberCode, Pair};

use super::*;
use crate::{Doubt, Happened, Stage};

fn leave_of(phone: u8, pairs: &[&Pair]) -> MemberCode {
    MemberCode::Leave(Leave::of_all(&MemberKey::from_seed([phone; 32]), pairs))
}

impl Bench {
    fn slip(&mut self, id: &str) -> Invitation {
        self.put(id, "Name", &[]);
        self.invite(id, false).parse().unwrap()
    }

    fn answer_slip(&mut self, slip: &Invitation, phone: u8) -> (MemberCode, Pair) {
        let (key, device) = (
            MemberKey::from_seed([phone; 32]),
            self.worker().books.listing.device.verifying_key(),
        );
        let (pair, reply) = slip.accept(&key, &device, &mut self.rng).unwrap();
        (MemberCode::Reply(reply), pair)
    }

    /// A phone's reply and its leave code.
    fn codes(&mut self, slip: &Invitation, phone: u8) -> [MemberCode; 2] {
        let (reply, pair) = self.answer_slip(slip, phone);
        [reply, leave_of(phone, &[&pair])]
    }

    /// Returns the questions that then stand, each with its number of codes.
    fn post(&mut self, codes: &[MemberCode]) -> Vec<(Doubt, usize)> {
        self.worker().take_posted(codes).unwrap();
        self.restart();
        let questions = self.worker().questions(9).unwrap();
        questions
            .iter()
            .map(|it| (it.kind, it.codes.len()))
            .collect()
    }
}

#[test]
fn a_leave_that_overtakes_its_reply_counts_and_copies_never_undo_a_later_enrolment() {
    let mut bench = Bench::new(0);
    let slip = bench.slip("ana");
    let codes = bench.codes(&slip, 1);
    for posted in [&codes[1..], &codes[..1], &codes] {
        assert_eq!(bench.post(posted), []);
    }
    let happened = Vec::from_iter(bench.worker().movements().unwrap().iter().map(|it| it.what));
    assert_eq!(happened, [Happened::Left, Happened::Joined]);
    assert!(bench.worker().person("ana").unwrap().opted_out);

    bench.worker().opt_out(vec!["ana".into()], false).unwrap();
    let slip = bench.slip("ana");
    let again = bench.codes(&slip, 1);
    for posted in [&again[..1], &codes] {
        assert_eq!(bench.post(posted), []);
    }
    assert_eq!(bench.worker().person("ana").unwrap().stage, Stage::Enrolled);
}

#[test]
fn many_answers_to_one_slip_are_one_bounded_question_and_hide_no_later_one() {
    let mut bench = Bench::new(0);
    let slip = bench.slip("ana");
    let replies = Vec::from_iter((1..30).map(|phone| bench.codes(&slip, phone)[0].clone()));
    assert_eq!(bench.post(&replies), [(Doubt::AnsweredTwice, 8)]);
    let held = bench.worker().questions(1).unwrap().remove(0).codes;
    let held = Vec::from_iter(held.iter().map(|it| it.parse().unwrap()));
    bench.worker().dismiss_replies(&held).unwrap();
    assert_eq!(bench.post(&replies[..9]), []);
    assert_eq!(bench.post(&replies[28..]), [(Doubt::AnsweredTwice, 1)]);
    bench.worker().remove(vec!["ana".into()]).unwrap();
    assert_eq!(bench.post(&replies), []);
    assert!(
        bench
            .worker()
            .books
            .store
            .sealed_rows(crate::store::Table::HeldReplies)
            .is_empty()
    );
}

#[test]
fn a_slip_with_two_answers_enrols_no_phone_by_itself_even_once_one_is_dismissed() {
    let mut bench = Bench::new(0);
    let slip = bench.slip("ana");
    let codes = [1, 2].map(|phone| bench.codes(&slip, phone)[0].clone());
    let MemberCode::Reply(rival) = codes[1].clone() else {
        panic!("a phone's first code is its reply");
    };
    let rivals = [rival];
    bench.worker().hold_rivals(&rivals).unwrap();
    assert_eq!(bench.post(&codes), [(Doubt::TwoPhones, 2)]);
    bench.worker().dismiss_replies(&rivals).unwrap();
    assert_eq!(bench.post(&codes), [(Doubt::TwoPhones, 1)]);
    assert!(bench.worker().books.roster.enrolled().is_empty());
    bench.accept(&Code::from(codes[0].clone()).to_string());
    assert_eq!(bench.post(&codes), []);
    assert_eq!(bench.worker().person("ana").unwrap().stage, Stage::Enrolled);
}

#[test]
fn a_phone_that_was_cut_off_cannot_come_back_through_the_drop() {
    let mut bench = Bench::new(0);
    let slips = ["ana", "bo"].map(|id| bench.slip(id));
    let replies = slips.map(|slip| bench.codes(&slip, 1)[0].clone());
    bench.post(&replies[..1]);
    bench.worker().cut_off(vec!["ana".into()], None).unwrap();
    assert_eq!(bench.post(&replies), [(Doubt::CutOffPhone, 1)]);
    assert!(bench.worker().books.roster.enrolled().is_empty());
}

#[test]
fn a_reply_that_is_entered_after_its_phone_has_left_says_that_she_is_opted_out() {
    for first_posted in [0, 1] {
        let mut bench = Bench::new(0);
        let slip = bench.slip("ana");
        let codes = bench.codes(&slip, 1);
        bench.post(&codes[first_posted..]);
        for code in codes {
            let outcome = bench.accept(&Code::from(code).to_string());
            assert!(
                matches!(&outcome, ReplyOutcome::OptedOut { people } if people[0].id == "ana"),
                "{outcome:?}"
            );
            assert!(bench.worker().person("ana").unwrap().opted_out);
        }
    }
}

/// Anyone can seal leave codes, so their cost must not grow with the roster.
#[test]
fn a_leave_code_reads_the_row_of_no_other_phone_that_was_cut_off() {
    let mut bench = Bench::new(0);
    let leaves = [("ana", 1), ("bo", 2), ("cy", 3)].map(|(id, phone)| {
        let slip = bench.slip(id);
        let [reply, leave] = bench.codes(&slip, phone);
        bench.post(&[reply]);
        bench.worker().cut_off(vec![id.into()], None).unwrap();
        leave
    });
    let slip = bench.slip("di");
    let [_, strangers] = bench.codes(&slip, 4);
    let worker = bench.worker();
    // Reading Ana's row would note its damage.
    worker
        .books
        .store
        .spoil(crate::store::Table::LeaveChecks, 0, 0xff);
    worker.take_posted(&[strangers]).unwrap();
    worker.take_posted(&leaves[1..]).unwrap();
    assert_eq!(worker.books.store.damage().0, 0);
    for id in ["bo", "cy"] {
        assert!(worker.person(id).unwrap().opted_out, "{id}");
    }
}

#[test]
fn a_second_code_from_her_phone_for_one_slip_is_not_taken_for_the_first() {
    for has_left in [false, true] {
        let mut bench = Bench::new(0);
        let slip = bench.slip("ana");
        let [first, second] = [(); 2].map(|()| bench.codes(&slip, 1));
        assert_eq!(bench.post(&first[..=usize::from(has_left)]), []);
        let outcome = bench.accept(&Code::from(second[0].clone()).to_string());
        assert!(
            matches!(outcome, ReplyOutcome::Rejected { .. }),
            "{outcome:?}"
        );
        assert_eq!(bench.post(&second[..1]), [(Doubt::AnsweredAgain, 1)]);
    }
}

#[test]
fn she_can_leave_and_then_join_with_the_slip_that_she_holds_once_the_organizer_agrees() {
    for (is_cut_off, phone) in [(true, 1), (false, 1), (true, 2), (false, 2)] {
        let mut bench = Bench::new(0);
        let slip = bench.slip("ana");
        let old = bench.codes(&slip, 1);
        bench.post(&old[..1]);
        if is_cut_off {
            bench.worker().cut_off(vec!["ana".into()], None).unwrap();
        }
        let slip = bench.slip("ana");
        bench.post(&old);
        assert!(bench.worker().person("ana").unwrap().opted_out);
        let new = bench.codes(&slip, phone);
        let questions = bench.post(&new[..1]);
        assert_eq!(questions, [(Doubt::AfterLeaving, 1)]);
        let code = Code::from(new[0].clone()).to_string();
        if phone == 2 {
            assert!(matches!(bench.accept(&code), ReplyOutcome::Rejected { .. }));
            bench.worker().opt_out(vec!["ana".into()], false).unwrap();
        }
        bench.accept(&code);
        assert_eq!(bench.post(&old), []);
        let ana = bench.worker().person("ana").unwrap();
        assert_eq!((ana.stage, ana.opted_out), (Stage::Enrolled, false));
    }
}

#[test]
fn a_dismissed_answer_is_not_enrolled_by_its_next_copy() {
    let mut bench = Bench::new(0);
    let slip = bench.slip("ana");
    let hers = bench.codes(&slip, 1);
    bench.post(&hers[..1]);
    let slip = bench.slip("ana");
    bench.post(&hers);
    let strangers = bench.codes(&slip, 2);
    assert_eq!(bench.post(&strangers[..1]), [(Doubt::AfterLeaving, 1)]);
    let code = Code::from(strangers[0].clone()).to_string();
    bench
        .worker()
        .dismiss_replies(&[code.parse().unwrap()])
        .unwrap();
    bench.worker().opt_out(vec!["ana".into()], false).unwrap();
    assert_eq!(bench.post(&strangers[..1]), []);
    assert_ne!(bench.worker().person("ana").unwrap().stage, Stage::Enrolled);
}

#[test]
fn an_answer_that_waits_is_not_enrolled_by_its_next_copy() {
    let mut bench = Bench::new(0);
    let slip = bench.slip("ana");
    let hers = bench.codes(&slip, 1);
    bench.post(&hers[..1]);
    let slip = bench.slip("ana");
    bench.post(&hers);
    let strangers = bench.codes(&slip, 2);
    assert_eq!(bench.post(&strangers[..1]), [(Doubt::AfterLeaving, 1)]);
    bench.worker().opt_out(vec!["ana".into()], false).unwrap();
    bench.post(&strangers[..1]);
    let stage = bench.worker().person("ana").unwrap().stage;
    assert_ne!(stage, Stage::Enrolled);
}

#[test]
fn junk_does_not_push_out_a_leave_that_came_before_its_reply() {
    let mut bench = Bench::new(0);
    let [slip, other] = ["ana", "bo"].map(|id| bench.slip(id));
    let [reply, leave] = bench.codes(&slip, 1);
    // Half of it names her own phone.
    let junk = Vec::from_iter((0..1200).map(|n| bench.codes(&other, 1 + (n % 2) as u8)[1].clone()));
    bench.post(&junk[..300]);
    bench.post(&[leave]);
    junk[300..].chunks(150).for_each(|it| _ = bench.post(it));
    bench.post(&[reply]);
    assert!(bench.worker().person("ana").unwrap().opted_out);
}

#[test]
fn an_owner_whose_answer_found_no_room_is_asked_after_and_can_be_enrolled() {
    let mut bench = Bench::new(0);
    let slip = bench.slip("ana");
    let codes = Vec::from_iter((1..10).map(|phone| bench.codes(&slip, phone)[0].clone()));
    let texts = Vec::from_iter(codes.iter().map(|it| Code::from(it.clone()).to_string()));
    let rivals = Vec::from_iter(texts[..8].iter().map(|it| it.parse().unwrap()));
    bench.worker().hold_rivals(&rivals).unwrap();
    assert_eq!(bench.post(&codes), [(Doubt::TwoPhones, 8)]);
    let question = bench.worker().questions(1).unwrap().remove(0);
    assert!(question.text.contains("may not be listed"), "{question:?}");
    bench.accept(&texts[8]);
    assert_eq!(bench.worker().person("ana").unwrap().stage, Stage::Enrolled);
}

#[test]
fn she_is_warned_while_the_drops_that_do_not_answer_could_hide_a_code() {
    let mut bench = Bench::new(0);
    let directory = bench.worker().books.listing.directories.latest().clone();
    let mut is_warned = |silent| {
        let heard = directory.relays.iter().skip(silent).map(|it| it.id);
        bench.worker().books.health.heard_drops = Some(heard.collect());
        bench.warning(crate::Concern::UnreadDrops).is_some()
    };
    let warned = [usize::MAX, 3, 2, 0].map(&mut is_warned);
    assert_eq!(warned, [true, true, false, false]);
}

#[test]
fn a_reply_from_before_she_left_does_not_undo_her_leaving() {
    for leaves in [1, 2] {
        let mut bench = Bench::new(0);
        let slip = bench.slip("ana");
        let [first, first_leave] = bench.codes(&slip, 1);
        bench.post(&[first]);
        let slip = bench.slip("ana");
        let [second, second_leave] = bench.codes(&slip, 1);
        for leave in [first_leave, second_leave].into_iter().take(leaves) {
            bench.accept(&Code::from(leave).to_string());
        }
        bench.post(std::slice::from_ref(&second));
        assert!(bench.worker().person("ana").unwrap().opted_out);
        if leaves == 2 {
            let outcome = bench.accept(&Code::from(second).to_string());
            assert!(matches!(outcome, ReplyOutcome::OptedOut { .. }));
        }
        assert!(bench.worker().books.roster.enrolled().is_empty());
    }
}

#[test]
fn a_reply_that_is_accepted_after_her_leave_enrols_no_erased_keys() {
    let mut bench = Bench::new(0);
    let slip = bench.slip("ana");
    let (first, first_pair) = bench.answer_slip(&slip, 1);
    bench.post(&[first]);
    let slip = bench.slip("ana");
    let (second, second_pair) = bench.answer_slip(&slip, 1);
    bench.post(&[leave_of(1, &[&first_pair, &second_pair])]);
    let outcome = bench.accept(&Code::from(second).to_string());
    assert!(matches!(outcome, ReplyOutcome::OptedOut { .. }));
    assert!(bench.worker().books.roster.enrolled().is_empty());
    assert!(bench.worker().person("ana").unwrap().opted_out);
}

#[test]
fn one_code_opts_out_all_whom_it_names_and_no_housemate() {
    let mut bench = Bench::new(0);
    let [ana, bo, _] = ["ana", "bo", "cy"].map(|id| {
        let slip = bench.slip(id);
        let (reply, pair) = bench.answer_slip(&slip, 1);
        bench.post(&[reply]);
        pair
    });
    let leave = leave_of(1, &[&ana, &bo]);
    bench.post(std::slice::from_ref(&leave));
    let outcome = bench.accept(&Code::from(leave).to_string());
    assert!(matches!(outcome, ReplyOutcome::OptedOut { people } if people.len() == 2));
    let out = ["ana", "bo", "cy"].map(|id| bench.worker().person(id).unwrap().opted_out);
    assert_eq!(out, [true, true, false]);
}

#[test]
fn opting_out_someone_who_has_left_withdraws_her_slip() {
    let mut bench = Bench::new(0);
    let slip = bench.slip("ana");
    let [reply, leave] = bench.codes(&slip, 1);
    bench.post(&[reply]);
    bench.slip("ana");
    bench.post(&[leave]);
    bench.worker().opt_out(vec!["ana".into()], true).unwrap();
    assert!(!bench.worker().person("ana").unwrap().has_invitation);
}
