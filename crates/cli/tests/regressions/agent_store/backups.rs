//! A backup counts once it is whole on its disk, and follows the roster wherever the laptop is.

use std::process::Command;

use crate::org_world::{World, status, wait};
use crate::support::{LANTERN, assert_fails, kill};

#[test]
fn a_backup_that_did_not_fit_does_not_count() {
    let world = World::new();
    let (agent, client) = world.start("first", &[]);
    let script = r#"trap "" XFSZ; ulimit -f 4; exec "$0" org --dir first backup cut.backup"#;
    let mut cramped = Command::new("bash");
    cramped.args(["-c", script, LANTERN]);
    let outcome = cramped.current_dir(world.path("")).output().unwrap();
    assert_fails(outcome, "cannot create");
    assert_eq!(status(&client).backup.last_ms, None);
    std::io::copy(
        &mut client.download("backup").unwrap(),
        &mut std::io::sink(),
    )
    .unwrap();
    assert_eq!(status(&client).backup.last_ms, None);
    world.run("org --dir first backup whole.backup", &[]);
    assert!(status(&client).backup.last_ms.is_some());
    kill(agent);
}

#[test]
fn backups_follow_the_roster_with_no_network_and_an_old_copy_replaces_no_newer_one() {
    let mut world = World::new();
    (0..world.cluster.federation().relays.len()).for_each(|it| world.cluster.kill(it).unwrap());
    let stick = world.path("stick");
    std::fs::create_dir(&stick).unwrap();
    let backups = || {
        let paths = stick.read_dir().unwrap().map(|it| it.unwrap().path());
        Vec::from_iter(paths.filter(|it| it.extension().is_some_and(|it| it == "backup")))
    };
    let run_once = |line: &str| {
        let (agent, client) = world.start("first", &[]);
        world.run(line, &[]);
        let changed_ms = lantern_protocol::clock::now_ms();
        world.run("org --dir first add", &[&changed_ms.to_string()]);
        wait("a backup", || {
            status(&client).backup.last_ms.filter(|it| *it > changed_ms)
        });
        kill(agent);
    };
    run_once("org --dir first settings --backup-folder stick");
    let roll_back = world.snapshot("first");
    run_once("org --dir first add bo");
    let [newer] = backups().try_into().unwrap();
    let bytes = std::fs::read(&newer).unwrap();

    roll_back();
    run_once("org --dir first add cy");
    assert_eq!(backups().len(), 2);
    assert!(std::fs::read(newer).unwrap() == bytes);
}
