//! Who each enrolment on a phone is for.

use super::*;
use crate::support::assert_fails;

impl World {
    /// `answer` is the option that answers the phone's question, if any.
    fn join_as(&self, person: &str, answer: &str) {
        let invitation = self.run(&format!("org invite --dir org0 {person}"));
        let reply = self.run(&format!("member join --dir phone {invitation} {answer}"));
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

    world.run("org add --dir org0 other --name Ana");
    let invitation = world.run("org invite --dir org0 other");
    let join = format!("member join --dir phone {invitation}");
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
