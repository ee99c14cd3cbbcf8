//! The agent as a service, and behind a proxy.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::ExitStatusExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use lantern_agent::Concern;
use lantern_agent::http::Client;
use lantern_cluster::ReservedPort;
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, setrlimit};

use super::world::{World, healthy, problem, status, wait};
use crate::support::{assert_fails, kill, printed};

/// systemd is stood in for by scripts that record their arguments, and the test runs the unit's command.
#[test]
fn an_installed_agent_waits_for_its_passphrase_at_each_start() {
    let world = World::new();
    for program in ["systemctl", "loginctl"] {
        fs::write(world.path(program), "#!/bin/sh\necho \"$@\" >> calls\n").unwrap();
        fs::set_permissions(world.path(program), fs::Permissions::from_mode(0o700)).unwrap();
    }
    let mut install = world.command("org --dir first install --listen 127.0.0.1:0", &[]);
    install.args(["--admin-listen", "127.0.0.1:0"]);
    install
        .env("PATH", world.path(""))
        .env("XDG_CONFIG_HOME", world.path("config"));
    printed(install.output().unwrap());
    let calls = fs::read_to_string(world.path("calls")).unwrap();
    assert!(calls.ends_with("--user enable --now lantern-agent.service\nenable-linger\n"));
    let unit = fs::read_to_string(world.path("config/systemd/user/lantern-agent.service")).unwrap();
    let (_, line) = unit.split_once("/lantern\" ").unwrap();
    let line = line.lines().next().unwrap().replace('"', "");
    assert!(line.ends_with(" --admin-listen 127.0.0.1:0"), "{line}");

    for _boot in 0..2 {
        let agent = world.spawn(&line, &[]);
        let client = wait("the agent", || Client::open(&world.path("first")).ok());
        assert_fails(
            world.attempt("org --dir first status", &[]),
            "waiting for its passphrase",
        );
        assert_fails(world.attempt("org --dir first run", &[]), "already running");
        let mut guess = world.command("org --dir first unlock", &[]);
        assert_fails(
            guess.env("LANTERN_PASSPHRASE", "a guess").output().unwrap(),
            "wrong",
        );
        world.run("org --dir first unlock", &[]);
        assert_eq!(status(&client).people, 0);
        kill(agent);
    }
}

#[test]
fn a_proxy_is_used_remembered_and_never_gone_round() {
    let world = World::new();
    let (proxy, links) = (
        TcpListener::bind("127.0.0.1:0").unwrap(),
        Arc::new(AtomicUsize::new(0)),
    );
    let (address, counted) = (proxy.local_addr().unwrap().to_string(), links.clone());
    thread::spawn(move || {
        for client in proxy.incoming().flatten() {
            counted.fetch_add(1, Ordering::Relaxed);
            thread::spawn(|| crate::support::socks::serve(client, |_| true));
        }
    });
    let (agent, client) = world.start("first", &["--proxy", &address]);
    healthy(&client);
    assert!(links.load(Ordering::Relaxed) >= 6);
    kill(agent);

    let dead = ReservedPort::new().unwrap();
    kill(
        world
            .start("first", &["--proxy", &dead.address.to_string()])
            .0,
    );
    let (agent, client) = world.start("first", &[]);
    assert!(problem(&client, Concern::NoRelays).text.contains("proxy"));
    kill(agent);
}

#[test]
fn an_agent_that_aborts_dumps_no_core() {
    let world = World::new();
    // The agent inherits this, as from a shell that has `ulimit -c unlimited`.
    let maximum = getrlimit(Resource::Core).maximum;
    let current = maximum;
    setrlimit(Resource::Core, Rlimit { current, maximum }).unwrap();
    let (mut agent, _) = world.start("first", &[]);
    kill_process(Pid::from_child(&agent), Signal::ABORT).unwrap();
    let end = agent.wait().unwrap();
    assert!(end.signal().is_some() && !end.core_dumped());
}
