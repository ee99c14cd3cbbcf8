//! A member at the light pace, and her word on a change of pace.

use super::*;
use crate::support::assert_fails;

#[test]
fn a_subscriber_is_told_what_she_trusts_and_joins_others_while_she_runs() {
    let world = World::of(Plan::small(3).light());
    let invitation = world.run("org invite --dir org0 ada");
    let joined = world.attempt(&format!(
        "member join --by-hand --light-reads --federation directories --dir phone {invitation}"
    ));
    let told = String::from_utf8_lossy(&joined.stderr).into_owned();
    assert!(
        told.lines()
            .next()
            .unwrap()
            .contains("If 4 of those act together"),
        "{told}"
    );
    world.run(&format!("org accept --dir org0 {}", printed(joined)));
    let cached = format!(
        "member run --once --dir phone --cache {}",
        world.unreliable_cache(0)
    );
    assert_fails(world.attempt(&cached), "whole reads");
    let phone = world.start("phone");
    phone.next("current");
    for organizer in ["org1", "org2"] {
        world.enrol(organizer, "ada", "phone");
        world.run(&format!("org send --dir {organizer} --to ada {organizer}"));
        assert_eq!(phone.next("alert")["text"], organizer);
    }
    drop(phone);
    world.run("org send --dir org0 --wait --to ada Away");
    let _phone = world.start("phone");
    within(TIMEOUT, || {
        (world.texts("phone") == ["org1", "org2", "Away"]).then_some(())
    })
    .unwrap();
}

impl World {
    fn sign(&self, change: &str) {
        self.run(&format!("fed {change} --dir . --in 5 --yes"));
        self.run("fed publish --dir . --yes");
    }

    fn stored_questions(&self) -> usize {
        let folders =
            (0..6).flat_map(|it| fs::read_dir(self.cluster.relay_dir(it).join("questions")));
        folders.flatten().count()
    }
}

#[test]
fn an_undecided_phone_is_cut_off_and_gets_what_waited_once_she_answers() {
    let mut plan = Plan::small(1).light();
    plan.settings.page_rounds = Some(5);
    let world = World::of(plan);
    world.enrol("org0", "ada", "phone");
    let phone = world.start("phone");
    phone.next("current");
    for (change, way) in [
        ("--page-seconds 2", "light-reads"),
        ("--pace-for whole", "whole-pace"),
    ] {
        world.sign(&format!("set {change}"));
        while phone.next("pace_question")["pace"]["has_begun"] == false {}
        world.run(&format!("org send --dir org0 --wait --to ada {way}"));
        let status = world.attempt("member status --dir phone");
        let said = String::from_utf8_lossy(&status.stdout);
        assert!(
            said.contains("UNDECIDED") && said.contains(&format!("agree {way}")),
            "{said}"
        );
        assert_eq!(status.status.code(), Some(3));
        world.run(&format!("member agree --dir phone {way}"));
        phone.next("current");
    }
    within(TIMEOUT, || {
        (world.texts("phone") == ["light-reads", "whole-pace"]).then_some(())
    })
    .unwrap();
}

#[test]
fn a_phone_moves_from_the_whole_pace_to_encrypted_reads_by_itself_and_says_so() {
    let world = World::new(1);
    world.enrol("org0", "ada", "phone");
    let phone = world.start("phone");
    phone.next("current");
    world.run("org init --dir large --name Large --roster 5000");
    world.sign("add-organizer large/request.json");
    world.sign("set --pace-for light --page-seconds 3 --retention-days 1");
    while phone.next("pace_notice")["pace"]["has_begun"] == false {}
    world.run("org send --dir org0 --to ada Unasked");
    assert_eq!(phone.next("alert")["text"], "Unasked");
    within(TIMEOUT, || (world.stored_questions() >= 2).then_some(())).unwrap();
    let said = |line| String::from_utf8(world.attempt(line).stdout).unwrap();
    let status = said("member status --dir phone");
    assert!(
        status.contains("NOTE") && status.contains("they can withhold"),
        "{status}"
    );
    let agreed = said("member agree --dir phone encrypted-reads");
    assert!(
        !agreed.contains("NOTE") && agreed.contains("by an encrypted question"),
        "{agreed}"
    );
}

#[test]
fn an_encrypted_reader_joins_others_while_she_runs_and_catches_up() {
    let mut plan = Plan::small(3).light();
    plan.lanes = vec![6; 3];
    let world = World::of(plan);
    let invitation = world.run("org invite --dir org0 ada");
    let joined = world.attempt(&format!(
        "member join --by-hand --federation directories --dir phone {invitation}"
    ));
    let told = String::from_utf8_lossy(&joined.stderr).into_owned();
    assert!(
        told.starts_with("This phone reads only your organizers' channels, by an encrypted"),
        "{told}"
    );
    world.run(&format!("org accept --dir org0 {}", printed(joined)));
    let cached = format!(
        "member run --once --dir phone --cache {}",
        world.unreliable_cache(0)
    );
    assert_fails(world.attempt(&cached), "whole reads");
    let phone = world.start("phone");
    phone.next("current");
    for organizer in ["org1", "org2"] {
        world.enrol(organizer, "ada", "phone");
        world.run(&format!("org send --dir {organizer} --to ada {organizer}"));
        assert_eq!(phone.next("alert")["text"], organizer);
    }
    drop(phone);
    world.run("org send --dir org0 --wait --to ada Away");
    let _phone = world.start("phone");
    let has_all = || (world.texts("phone") == ["org1", "org2", "Away"]).then_some(());
    within(TIMEOUT, has_all).unwrap();
    within(TIMEOUT, || (world.stored_questions() >= 2).then_some(())).unwrap();
}
