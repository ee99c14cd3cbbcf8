//! A member at the light pace, and her word on a change of pace.

use super::*;
use crate::support::assert_fails;

#[test]
fn a_subscriber_is_told_what_she_trusts_and_joins_others_while_she_runs() {
    let world = World::of(Plan::small(3).light());
    let invitation = world.run("org invite --dir org0 ada");
    let joined = world.attempt(&format!(
        "member join --by-hand --federation directories --dir phone {invitation}"
    ));
    let told = String::from_utf8_lossy(&joined.stderr).into_owned();
    assert!(told.contains("If 4 of those act together"), "{told}");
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

#[test]
fn an_undecided_phone_is_cut_off_and_gets_what_waited_once_she_answers() {
    let world = World::new(1);
    world.enrol("org0", "ada", "phone");
    let phone = world.start("phone");
    phone.next("current");
    for (pace, way) in [
        ("light --retention-days 1", "light-reads"),
        ("whole", "whole-pace"),
    ] {
        world.run(&format!("fed set --dir . --pace-for {pace} --in 5 --yes"));
        world.run("fed publish --dir . --yes");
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
