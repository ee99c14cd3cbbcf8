//! Who may use the agent's port, and for how long.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::process::CommandExt;
use std::process::Command;

use lantern_agent::http::Endpoint;
use serde_json::{Value, json};

use crate::org_world::{LIMIT, World, status, wait};
use crate::support::{PASSPHRASE, kill, printed};

fn address(world: &World) -> String {
    let endpoint = std::fs::read(world.path("first/endpoint.json")).unwrap();
    let endpoint: Endpoint = serde_json::from_slice(&endpoint).unwrap();
    endpoint.url.trim_start_matches("http://").into()
}

fn head(path: &str, session: &str, body: &str) -> String {
    format!(
        "POST /console/{path} HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n{session}\
         content-type: application/json\r\ncontent-length: {}\r\n\r\n",
        body.len()
    )
}

/// Returns once the agent has admitted the request, and wants its body.
fn begin(address: &str, path: &str, session: &str, body: &str) -> TcpStream {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(LIMIT)).unwrap();
    let head = head(path, &format!("{session}expect: 100-continue\r\n"), body);
    stream.write_all(head.as_bytes()).unwrap();
    let mut go_on = *b"HTTP/1.1 100 Continue\r\n\r\n";
    stream.read_exact(&mut go_on).unwrap();
    assert!(go_on.starts_with(b"HTTP/1.1 100"));
    stream
}

fn end(mut stream: TcpStream, body: &str) -> String {
    let mut answer = String::new();
    let _answered_already = stream.write_all(body.as_bytes());
    let _reset_after_the_answer = stream.read_to_string(&mut answer);
    answer
}

fn post(address: &str, path: &str, session: &str, body: Value) -> String {
    let (stream, body) = (TcpStream::connect(address).unwrap(), body.to_string());
    end(stream, &(head(path, session, &body) + &body))
}

/// The headers of a new session.
fn log_in(address: &str, name: Option<&str>) -> String {
    let given = json!({"name": name, "passphrase": PASSPHRASE});
    let answer = post(address, "login", "", given);
    let after = |start: &str, end: char| answer.split(start).nth(1)?.split(end).next();
    let (cookie, token) = (after("set-cookie: ", ';'), after("\"token\":\"", '"'));
    let (cookie, token) = cookie.zip(token).expect(&answer);
    format!("cookie: {cookie}\r\nx-lantern-session: {token}\r\n")
}

#[test]
fn a_request_that_is_open_when_its_login_ends_does_nothing() {
    let world = World::new();
    let (agent, client) = world.start("first", &[]);
    let (phone, address) = (world.enrol("first", "ana"), address(&world));
    let bo = json!({"name": "Bo", "passphrase": PASSPHRASE});
    let requests = [
        ("alerts", r#"{"to": "everyone", "text": "Off"}"#),
        ("people", r#"[{"id": "stranger"}]"#),
        ("imports?remove_missing=true", "ID,Name\nZ-1,Nobody\n"),
        ("imports/preview", "ID,Name\nZ-1,Nobody\n"),
    ];
    for is_removed in [true, false] {
        for (path, body) in requests {
            client.post::<Value>("logins", &bo).unwrap();
            let session = log_in(&address, Some("Bo"));
            let open = begin(&address, path, &session, body);
            match is_removed {
                true => drop(client.delete::<Value>("logins", &["Bo"]).unwrap()),
                false => drop(post(&address, "logout", &session, json!({}))),
            }
            let answer = end(open, body);
            // On a crowded machine the body may come too late.
            let is_refused = ["401", "408"].contains(&&answer[9..12]);
            assert!(is_refused, "{path}: {answer}");
        }
    }
    let status = status(&client);
    assert_eq!((status.people, status.enrolled), (1, 1));
    assert_eq!(world.run("org --dir first sent", &[]), "");
    [agent, phone].into_iter().for_each(kill);
}

#[test]
fn only_the_owner_sees_the_review() {
    let world = World::new();
    let (agent, client) = world.start("first", &[]);
    let bo = json!({"name": "Bo", "passphrase": PASSPHRASE});
    client.post::<Value>("logins", &bo).unwrap();
    let address = address(&world);
    for (name, status) in [(None, "200"), (Some("Bo"), "403")] {
        let request = head("review", &log_in(&address, name), "").replacen("POST", "GET", 1);
        let answer = end(TcpStream::connect(&address).unwrap(), &request);
        assert_eq!(&answer[9..12], status, "{answer}");
    }
    kill(agent);
}

#[test]
fn strangers_hold_few_connections_and_not_for_long() {
    let world = World::new();
    let (agent, client) = world.start("first", &[]);
    let address = address(&world);
    let hold = |_| {
        let mut stream = TcpStream::connect(&address).unwrap();
        let _gave_way = stream.write_all(b"GET / HTTP/1.1\r\nx-filler: a");
        stream.set_nonblocking(true).unwrap();
        stream
    };
    let held = Vec::from_iter((0..400).map(hold));
    let open = || {
        let would_block = |it: std::io::Error| it.kind() == std::io::ErrorKind::WouldBlock;
        let is_open = |it: &&TcpStream| it.peek(&mut [0]).is_err_and(would_block);
        held.iter().filter(is_open).count()
    };
    world.run("org --dir first add ana", &[]);
    assert_eq!(status(&client).people, 1);
    assert!(open() <= 128, "{} are held", open());
    wait("the last to be closed", || (open() == 0).then_some(()));
    kill(agent);
}

/// Only root can run a program as another account, so without it only the organizer's own guesses are played.
#[test]
fn guesses_lock_out_only_the_account_that_made_them() {
    let world = World::new();
    let (agent, _) = world.start("first", &[]);
    let (address, guess) = (address(&world), json!({"passphrase": "a guess"}));
    if rustix::process::geteuid().is_root() {
        let request = head("login", "", &guess.to_string()) + &guess.to_string();
        let script = r#"exec 3<>"/dev/tcp/${0/://}"; printf %s "$1" >&3; cat <&3"#;
        let mut other = Command::new("bash");
        other.args(["-c", script, &address, &request]);
        other.uid(65534).current_dir("/");
        wait("the guesser's lock", || {
            let answer = printed(other.output().unwrap());
            answer.starts_with("HTTP/1.1 429").then_some(())
        });
        log_in(&address, None);
    }
    wait("her own lock", || {
        let answer = post(&address, "login", "", guess.clone());
        answer.starts_with("HTTP/1.1 429").then_some(())
    });
    kill(agent);
}
