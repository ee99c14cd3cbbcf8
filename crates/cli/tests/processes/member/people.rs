//! Who each enrolment on a phone is for.

use super::*;
use crate::support::{assert_fails, kill};

impl World {
    /// `answer` is the option that answers the phone's question, if any.
    fn join_as(&self, person: &str, answer: &str) {
        let invitation = self.run(&format!("org invite --dir org0 {person}"));
        let reply = self.run(&format!(
            "member join --by-hand --dir phone {invitation} {answer}"
        ));
        self.run(&format!("org accept --dir org0 {reply}"));
    }

    fn warnings(&self) -> usize {
        let status = self.attempt("member status --dir phone").stdout;
        String::from_utf8_lossy(&status).matches("ENROLLED").count()
    }
}

#[test]
fn a_phone_asks_who_a_new_entry_is_and_never_about_one_that_it_knows() {
    let world = World::new(1);
    world.run("org add --dir org0 ana --name Ana");
    world.enrol("org0", "ana", "phone");
    let phone = world.start("phone");
    let next = || {
        let event = phone.next("enrolment");
        format!(
            "{} {}",
            event["enrolment"],
            event["state"].as_str().unwrap()
        )
    };
    assert_eq!(next(), "1 enrolled");
    world.join_as("ana", "");
    assert_eq!(next(), "2 enrolled");
    world.run("org remove --dir org0 ana");
    assert_eq!(next(), "2 removed");
    let status = world.attempt("member status --dir phone").stdout;
    let status = String::from_utf8_lossy(&status);
    assert!(
        status.contains("Enrolment 2 for Ana: removed\n"),
        "{status}"
    );

    world.run("org add --dir org0 other --name Ana");
    let invitation = world.run("org invite --dir org0 other");
    let join = format!("member join --by-hand --dir phone {invitation}");
    assert_fails(
        world.attempt(&join),
        "--same-as 2 if it is for Ana, or --someone-else",
    );
    let asked = world.attempt(&format!("{join} --json"));
    let asked: Value = serde_json::from_slice(&asked.stdout).unwrap();
    assert_eq!(asked["candidates"][0]["number"], 2);
    assert_fails(
        world.attempt(&format!("{join} --same-as 7")),
        "no enrolment 7",
    );
    world.join_as("other", "--someone-else");
    assert_eq!(next(), "3 enrolled");
    assert_eq!(world.warnings(), 1);

    // The run must keep an answer that another program has stored.
    world.run("member identify --dir phone 0 --enrolment 3 --same-as 2");
    world.run("org add --dir org0 other --name Obi --renamed same");
    assert_eq!(next(), "3 enrolled");
    assert_eq!(world.warnings(), 0);
    let status = world.run("member status --dir phone");
    assert!(
        status.contains("Enrolment 3 for Obi: enrolled, same person as 1"),
        "{status}"
    );
}

fn a_restore_forgets_a_phone(plan: Plan) {
    let mut world = World::of(plan);
    world.enrol("org0", "ana", "kept");
    world.run("org backup --dir org0 old.backup");
    world.enrol("org0", "bo", "phone");
    let (kept, phone) = (world.start("kept"), world.start("phone"));
    for each in [&kept, &phone] {
        assert_eq!(each.next("enrolment")["state"], "enrolled");
    }
    drop(phone);
    kill(world.agents.remove(0));
    fs::remove_dir_all(world.root.path().join("org0")).unwrap();
    world.run("org restore --dir org0 old.backup");
    let mut run = command(&world.root, "org run --listen 127.0.0.1:0 --dir org0");
    let agent = world.cluster.spawn(run.stdout(Stdio::null())).unwrap();
    world.agents.push(agent);
    let is_running = || lantern_agent::http::Client::open(&world.root.path().join("org0")).ok();
    within(TIMEOUT, is_running).unwrap();
    world.run("org review --dir org0 --confirm");

    let phone = world.start("phone");
    while phone.next("enrolment")["state"] != "unconfirmed" {}
    let status = world.attempt("member status --dir phone");
    assert_eq!(status.status.code(), Some(3));
    assert!(String::from_utf8_lossy(&status.stdout).contains("ask her for a new invitation"));
    world.join_as("bo", "--same-as 1");
    assert_eq!(phone.next("enrolment")["state"], "enrolled");
    world.run("org send --dir org0 --all --yes Hello");
    assert_eq!(phone.next("alert")["text"], "Hello");
    let status = world.attempt("member status --dir phone").stdout;
    assert!(!String::from_utf8_lossy(&status).contains("UNCONFIRMED"));
    let events = std::iter::repeat_with(|| kept.events.recv_timeout(TIMEOUT).unwrap());
    assert!((events.take_while(|it| it["event"] != "alert")).all(|it| it["event"] != "enrolment"));
}

#[test]
fn a_phone_that_a_restore_forgot_asks_for_a_new_invitation() {
    a_restore_forgets_a_phone(Plan::small(1));
}

#[test]
fn so_does_a_subscriber() {
    a_restore_forgets_a_phone(Plan::small(1).light());
}
