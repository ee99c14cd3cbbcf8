//! The HTTP interface's guards, exports and logins.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use lantern_agent::http::{ClientError, Endpoint, MAX_BODY_BYTES};
use lantern_agent::{Accepted, Agent, Error, Lock, PeoplePage, Person, Upserted};
use serde_json::{Value, json};

use super::world::{LIMIT, World};
use crate::support::{PASSPHRASE, kill};

#[test]
fn the_interface_wants_its_token_and_says_why_it_refuses() {
    let world = World::new();
    let (agent, client) = world.start("first", &["--outbox-bound", "1"]);
    let phone = world.enrol("first", "ana");
    assert!(
        world
            .failure("org run --dir first", &[])
            .1
            .contains("already running")
    );
    world.run("org send --dir first --all --at 1h one", &[]);
    let (code, complaint) = world.failure("org send --dir first --all --at 1h two", &[]);
    assert!(code == 3 && complaint.contains("bound is 1"), "{complaint}");

    let refusal = |path: &str, body: Value| match client.post::<Value>(path, &body) {
        Err(ClientError::Problem(problem)) => problem.status,
        other => panic!("{path}: {other:?}"),
    };
    assert_eq!(
        refusal("alerts", json!({"to": {"people": ["bo"]}, "text": "x"})),
        404
    );
    assert_eq!(
        refusal(
            "alerts",
            json!({"to": "everyone", "text": "x".repeat(4097)})
        ),
        422
    );
    assert_eq!(
        refusal(
            "alerts",
            json!({"to": "everyone", "text": "x", "urgnet": true})
        ),
        422
    );
    assert_eq!(refusal("people", json!([{"id": "a\nb"}])), 422);
    assert_eq!(refusal("nowhere", json!({})), 404);

    let endpoint = std::fs::read(world.path("first/endpoint.json")).unwrap();
    let Endpoint { url, token, .. } = serde_json::from_slice(&endpoint).unwrap();
    let open = |head: String| {
        let mut socket = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
        socket.set_read_timeout(Some(LIMIT)).unwrap();
        write!(socket, "{head}\r\nhost: agent\r\n\r\n").unwrap();
        BufReader::new(socket).lines()
    };
    let first_line = |head: String| open(head).next().unwrap().unwrap();
    let request = |token: &str| format!("GET /v1/status HTTP/1.1\r\nauthorization: Bearer {token}");
    assert!(first_line(request(&token)).contains("200"));
    assert!(first_line(request(&token[1..])).contains("401"));
    assert!(first_line("GET /v1/backup HTTP/1.1".into()).contains("401"));
    let oversized = format!(
        "{}\r\ncontent-length: {}",
        request(&token),
        MAX_BODY_BYTES + 1
    );
    assert!(first_line(oversized).contains("413"));

    // Uploads that stall past their first part fill the room for lists.
    let stall = |_| {
        let head = format!("POST /v1/people HTTP/1.1\r\nauthorization: Bearer {token}");
        let part = " ".repeat(100_000);
        open(format!(
            "{head}\r\ncontent-length: {MAX_BODY_BYTES}\r\nhost: agent\r\n\r\n{part}"
        ))
    };
    let uploads = [(); 4].map(stall);
    let long_list = json!({"to": {"people": vec!["ana"; 10_000]}, "text": "x", "urgent": true});
    assert_eq!(
        client
            .post::<Accepted>("alerts", &long_list)
            .unwrap()
            .recipients,
        1
    );
    let people = Vec::from_iter((0..5_000).map(|id| json!({"id": id.to_string()})));
    assert_eq!(
        client.post::<Upserted>("people", &people).unwrap().added,
        5_000
    );
    for mut upload in uploads {
        assert!(upload.next().unwrap().unwrap().contains("408"));
    }
    [agent, phone].into_iter().for_each(kill);
}

#[test]
fn an_export_keeps_text_as_text_and_imports_again_unchanged() {
    let world = World::new();
    let (agent, client) = world.start("first", &[]);
    let fields = json!({"Phone": "+44 7700", "Flat": "1-2"});
    let people = json!([{"id": "007", "name": "@Ana", "fields": fields, "groups": ["Rent strike, 2026", "North"]}]);
    client.post::<Upserted>("people", &people).unwrap();
    world.run("org --dir first export people people.xlsx", &[]);
    world.run("org --dir first export alerts alerts.xlsx", &[]);
    world.run("org --dir first remove 007", &[]);
    world.run("org --dir first import people.xlsx", &[]);
    let page: PeoplePage = client.get("people", &()).unwrap();
    let expected: Vec<Person> = serde_json::from_value(people).unwrap();
    assert_eq!(page.people[0].person, expected[0]);
    kill(agent);
}

#[tokio::test]
async fn a_login_is_recorded_limited_and_ended_by_its_removal() {
    let world = World::new();
    let (dir, own) = (world.path("first"), Lock::passphrase(PASSPHRASE));
    let agent = Agent::start(&dir, &own, Default::default()).await.unwrap();
    let hers = Lock::passphrase("a passphrase of her own");
    agent.set_login("Bo".into(), hers.clone()).await.unwrap();
    for (name, lock) in [(None, &hers), (Some("Bo"), &own), (Some("Cy"), &own)] {
        assert!(agent.log_in(name, lock.clone()).await.is_err());
    }
    let login = agent.log_in(Some("bo"), hers.clone()).await.unwrap();
    let bo = agent.acting_as(login.clone());
    bo.upsert(vec![Person::with_id("ana".into())])
        .await
        .unwrap();
    let invited = bo.invite(vec!["ana".into()], false).await.unwrap();
    let (phone, reply) = world.join("ana", &invited[0].invitation);
    bo.accept(vec![reply]).await.unwrap();
    let draft = serde_json::from_value(json!({"to": "everyone", "text": "hall"})).unwrap();
    let alert = bo.send(draft).await.unwrap().alert;
    assert_eq!(
        agent.alert(alert).await.unwrap().sent_by.as_deref(),
        Some("Bo")
    );
    assert!(matches!(bo.backup().await, Err(Error::Forbidden)));
    assert!(matches!(
        bo.erase_before(u64::MAX).await,
        Err(Error::Forbidden)
    ));
    assert!(matches!(
        bo.set_login("Cy".into(), hers).await,
        Err(Error::Forbidden)
    ));

    assert!(agent.is_current(&login));
    agent.remove_logins(vec!["Bo".into()]).await.unwrap();
    assert!(!agent.is_current(&login));
    agent.stop().await;
    kill(phone);
}

#[tokio::test]
async fn of_two_starts_at_once_on_a_damaged_store_one_runs_and_keeps_its_writes() {
    let world = World::new();
    let (dir, lock) = (world.path("first"), Lock::passphrase(PASSPHRASE));
    let start = || Agent::start(&dir, &lock, Default::default());
    for n in 0..3 {
        let mut bytes = std::fs::read(dir.join("agent.db")).unwrap();
        bytes[3] ^= 1;
        std::fs::write(dir.join("agent.db"), bytes).unwrap();
        let ((Ok(agent), Err(Error::AlreadyRunning)) | (Err(Error::AlreadyRunning), Ok(agent))) =
            tokio::join!(start(), start())
        else {
            panic!("both or neither started");
        };
        agent
            .upsert(vec![Person::with_id(n.to_string())])
            .await
            .unwrap();
        assert_eq!(agent.people(Default::default()).await.unwrap().total, n + 1);
        agent.stop().await;
    }
}
