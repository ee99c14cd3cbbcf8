//! What an agent knows, at its start, of what happened while it was off.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use lantern_agent::Concern;
use lantern_agent::http::Client;

use crate::org_world::{World, healthy, problem, status, wait};
use crate::support::{kill, printed};

#[test]
fn a_laptop_that_was_off_when_it_was_replaced_says_so_and_refuses_alerts() {
    let world = World::new();
    let (agent, _) = world.start("first", &[]);
    let phone = world.enrol("first", "ana");
    world.run("org --dir first backup first.backup", &[]);
    kill(agent);
    world.run("org --dir next restore first.backup --new-device", &[]);
    let (next, client) = world.start("next", &[]);
    world.run("org --dir next review --confirm", &[]);
    world.run(
        "fed replace-organizer 0 next/request.json --in 5 --yes",
        &[],
    );
    world.run("fed publish", &[]);
    healthy(&client);

    let (agent, client) = world.start("first", &[]);
    problem(&client, Concern::NotListed);
    assert_eq!(world.failure("org --dir first send --all Late", &[]).0, 3);
    [agent, next, phone].into_iter().for_each(kill);
}

/// systemd is stood in for by empty scripts, and the test starts the agent as the unit does.
#[test]
fn the_service_keeps_a_proxy_that_was_set_after_it_was_installed() {
    let world = World::new();
    for program in ["systemctl", "loginctl"] {
        fs::write(world.path(program), "#!/bin/sh\n").unwrap();
        fs::set_permissions(world.path(program), fs::Permissions::from_mode(0o700)).unwrap();
    }
    let unused = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = unused.local_addr().unwrap().to_string();
    let given = format!("ana:secret@{address}");
    let mut install = world.command("org --dir first install --proxy", &[&given]);
    install.env("PATH", world.path(""));
    install.env("XDG_CONFIG_HOME", world.path("config"));
    printed(install.output().unwrap());
    let unit = fs::read_to_string(world.path("config/systemd/user/lantern-agent.service"));
    let unit = unit.unwrap();
    assert!(
        !unit.contains("secret") && !unit.contains("PROXY"),
        "{unit}"
    );

    // As a unit of release 0.4.0 does.
    let mut service = world.command("org run --locked --dir first --listen 127.0.0.1:0", &[]);
    let agent = world.cluster.spawn(service.env("LANTERN_PROXY", "none"));
    let client = wait("the agent", || Client::open(&world.path("first")).ok());
    world.run("org --dir first unlock", &[]);
    assert_eq!(status(&client).proxy, Some(address));
    kill(agent.unwrap());
}
