//! A backup counts once it is whole on its disk, and follows the roster wherever the laptop is.

use std::process::Command;

use crate::org_world::{World, status};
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
    world.run("org --dir first backup whole.backup", &[]);
    assert!(status(&client).backup.last_ms.is_some());
    kill(agent);
}
