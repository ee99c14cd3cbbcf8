//! What a run says of trouble that began before it.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use crate::org_world::{World, wait};
use crate::support::kill;

#[test]
fn a_shared_phone_warns_of_the_person_who_was_never_accepted() {
    let world = World::new();
    let (agent, _) = world.start("first", &[]);
    let phone = world.enrol("first", "ada");
    let status = || world.attempt("member status --dir ada", &[]).status;
    wait("her enrolment", || status().success().then_some(()));
    kill(phone);
    let invitation = world.run("org invite --dir first ben", &[]);
    world.run(
        "member join --by-hand --dir ada --someone-else",
        &[&invitation],
    );
    let mut run = world.command("member run --once --dir ada", &[]);
    let mut run = world.cluster.spawn(run.stdout(Stdio::piped())).unwrap();
    let lines = BufReader::new(run.stdout.take().unwrap()).lines();
    let warnings = lines.filter(|it| it.as_ref().unwrap().contains("NOT YET ENROLLED"));
    assert_eq!(warnings.count(), 1);
    assert!(run.wait().unwrap().success());
    assert_eq!(status().code(), Some(3));
    kill(agent);
}
