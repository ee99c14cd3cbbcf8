//! The agent's health check and metrics.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::TcpStream;

use lantern_cluster::ReservedPort;

use super::world::{World, status, wait};
use crate::support::{assert_fails, kill};

/// The status and the body's lines, which Prometheus takes in any order.
fn ask(address: &str, request: &str) -> (u16, BTreeSet<String>) {
    let (mut socket, mut reply) = (TcpStream::connect(address).unwrap(), String::new());
    let request = format!("{request} HTTP/1.0\r\n\r\n");
    socket.write_all(request.as_bytes()).unwrap();
    socket.read_to_string(&mut reply).unwrap();
    let (head, body) = reply.split_once("\r\n\r\n").unwrap();
    let code = head.split(' ').nth(1).unwrap().parse().unwrap();
    (code, body.lines().map(String::from).collect())
}

#[test]
fn a_monitor_sees_what_stops_alerts_and_nothing_of_them() {
    let mut world = World::new();
    let port = ReservedPort::new().unwrap();
    let address = port.address.to_string();
    let answers = || ["GET /healthz", "GET /metrics"].map(|it| ask(&address, it));
    let shows = |gauges: &[&str]| {
        let (code, lines) = ask(&address, "GET /metrics");
        let is_shown = |it: &&str| lines.contains(&format!("lantern_agent_{it}"));
        (code == 200 && gauges.iter().all(is_shown)).then_some(())
    };
    let complains = |words: &str| {
        let (code, lines) = ask(&address, "GET /healthz");
        code == 503 && lines.iter().any(|it| it.contains(words))
    };
    let refuses_all_else = || {
        for (request, expected) in [
            ("POST /healthz", 405),
            ("DELETE /metrics", 405),
            ("GET /", 404),
            ("GET /v1/status", 404),
            ("POST /v1/unlock", 404),
        ] {
            let (code, lines) = ask(&address, request);
            assert_eq!(code, expected, "{request}");
            assert!(lines.iter().any(|it| it.contains("serves only")));
        }
    };

    assert_fails(
        world.attempt("org --dir first run --admin-listen 7412", &[]),
        "invalid socket address",
    );
    let (agent, client) = world.start("first", &["--locked", "--admin-listen", &address]);
    refuses_all_else();
    assert!(complains("locked") && shows(&["locked 1", "problems 1"]).is_some());

    world.run("org --dir first unlock", &[]);
    let well = ["locked 0", "problems 0", "barred 0", "offering 1"];
    wait("good metrics", || shows(&well));
    wait("health", || {
        (ask(&address, "GET /healthz") == (200, ["ok".into()].into())).then_some(())
    });
    kill(world.enrol("first", "ana"));

    // With no relay, nothing else changes and the alert stays queued.
    for relay in 0..world.cluster.federation().directory.relays.len() {
        world.cluster.kill(relay).unwrap();
    }
    let cut_off = ["trouble{kind=\"no_relays\"} 1", "offering 0"];
    wait("the loss of the relays", || shows(&cut_off));
    assert!(complains("relays answers"));
    let before = answers();
    world.run("org --dir first send --all Queued", &[]);
    assert!(status(&client).queued > 0);
    refuses_all_else();
    assert_eq!(answers(), before);

    world.run("org --dir first backup copy.backup", &[]);
    kill(agent);
    world.run("org --dir spare restore copy.backup --new-device", &[]);
    let (agent, _) = world.start("spare", &["--admin-listen", &address]);
    let second = "org --dir first run --listen 127.0.0.1:0 --admin-listen";
    assert_fails(world.attempt(second, &[&address]), "change --admin-listen");
    assert!(complains("reviewed") && shows(&["locked 0", "needs_review 1"]).is_some());
    world.run("org --dir spare review --confirm --alerts cancel", &[]);
    let unlisted = ["needs_review 0", "barred 1"];
    wait("the end of the review", || shows(&unlisted));
    assert!(complains("directory"));
    kill(agent);
}

#[test]
fn an_agent_that_awaits_its_channel_does_not_blame_the_relays() {
    let mut world =
        crate::federation::world::World::founded_with(2, "--buckets 1 --pace-for light");
    let port = ReservedPort::new().unwrap();
    let address = port.address.to_string();
    world.ok("org --dir bo init --name Bo --roster 50");
    world.ok("fed add-organizer bo/request.json --in 3600");
    world.publish("");
    world.ok("org --dir bo join federation/directories");
    world.start(
        "bo",
        &format!("org --dir bo run --listen 127.0.0.1:0 --admin-listen {address}"),
    );
    let has = |line: &str| {
        TcpStream::connect(&address).is_ok() && ask(&address, "GET /metrics").1.contains(line)
    };
    world.wait_for("its links", || has("lantern_agent_relays_linked 2"));
    let blames = || has("lantern_agent_trouble{kind=\"stalled_shards\"} 1").then_some(());
    assert!(crate::support::within(std::time::Duration::from_secs(15), blames).is_none());
    assert!(has("lantern_agent_barred 1"));
}
