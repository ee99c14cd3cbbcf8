//! Two people who share a phone.

use crate::org_world::World;

#[test]
fn the_id_that_the_inbox_prints_deletes_only_that_persons_text() {
    let world = World::new();
    let _agent = world.start("first", &[]);
    for (id, name) in [("home", "Ana"), ("teo", "Teo")] {
        world.run("org add --dir first", &[id, "--name", name]);
    }
    let phone = world.enrol("first", "home");
    let invitation = world.run("org invite --dir first teo", &[]);
    let reply = world.run("member join --dir home --someone-else", &[&invitation]);
    world.run("org accept --dir first", &[&reply]);
    world.run("org send --dir first --all --merge", &["Dear {{name}}"]);
    world.shows("home", &["Dear Ana", "Dear Teo"]);
    let inbox = world.run("member inbox --dir home", &[]);
    let heading = inbox.split_once("\n  | Dear Teo").unwrap().0;
    let (_, id) = heading.rsplit_once(" id ").unwrap();
    world.run("member delete --dir home", &[id]);
    assert!(
        world
            .run("member inbox --dir home", &[])
            .contains("Dear Ana")
    );
    world.shows("home", &["Dear Ana"]);
    crate::support::kill(phone);
}
