//! Times and texts as people and their scripts write them.

use lantern_agent::{AlertsPage, State};
use lantern_protocol::clock::now_ms;
use serde_json::{Value, json};

use super::{alert, send};
use crate::org_world::World;
use crate::support::organizer::{Organizer, org};
use crate::support::{kill, printed};

fn with_a_member() -> Organizer {
    let her = Organizer::start();
    her.enrol("ana");
    her
}

fn assert_taken(her: &Organizer, arguments: &[&str]) {
    printed((org(&her.root, "send --to ana").args(arguments).output()).unwrap());
}

#[test]
fn tomorrow_in_seconds_does_not_send_an_alert_today() {
    let world = World::new();
    let (agent, client) = world.start("first", &[]);
    let phone = world.enrol("first", "ana");
    let post = |send_ms: u64| {
        let draft = json!({"to": "everyone", "text": "We start now", "send_ms": send_ms});
        client.post::<Value>("alerts", &draft)
    };
    let waits = |it: Value| alert(&client, it["alert"].as_str().unwrap()).state == State::Scheduled;
    let tomorrow_ms = now_ms() + 86_400_000;
    let [right, slipped] = [tomorrow_ms, tomorrow_ms / 1_000].map(post);
    send(&world, "--all --wait", "That is all");
    assert!(waits(right.unwrap()));
    let has_gone = slipped.is_ok_and(|it| !waits(it));
    [agent, phone].into_iter().for_each(kill);
    assert!(!has_gone);
}

#[test]
fn an_hour_needs_no_leading_zero() {
    let her = with_a_member();
    let day = format!("{}-05-01", jiff::Zoned::now().year() + 1);
    her.run(&format!("send --to ana --at {day}T09:00 March"));
    let arguments = ["--at", &format!("{day} 9:00"), "Rally"];
    assert_taken(&her, &arguments);
}

#[test]
fn a_text_may_start_with_a_negative_number() {
    let her = with_a_member();
    her.run("send --to ana -- -4°C");
    let arguments = ["-5°C tonight: the hall is open"];
    assert_taken(&her, &arguments);
    let mistyped = org(&her.root, "send --to ana --urgnet").output().unwrap();
    assert!(!mistyped.status.success());
}

#[test]
fn a_repeat_that_waits_for_an_erased_alert_ends_as_that_did() {
    let world = World::new();
    let (agent, client) = world.start("first", &[]);
    let phone = world.enrol("first", "ana");
    send(&world, "--all --wait --key vote", "Friday");
    let page: AlertsPage = client.get("alerts", &()).unwrap();
    let erasure = json!({"alerts": [page.alerts[0].alert]});
    client.post::<Value>("erasures", &erasure).unwrap();
    send(&world, "--all --wait --key vote", "Friday");
    [agent, phone].into_iter().for_each(kill);
}

#[test]
fn another_text_may_start_with_a_dash_and_is_never_an_option() {
    let her = with_a_member();
    her.run("add ana --field L=es");
    her.run("send --all --text-for L=es -Hola Hello");
    for rest in ["-- -Hola", "--urgent Hello"] {
        let refused = org(&her.root, &format!("send --all --text-for L=es {rest}")).output();
        assert!(String::from_utf8_lossy(&refused.unwrap().stderr).contains("standard input"));
    }
    let page: AlertsPage = her.client.get("alerts", &()).unwrap();
    assert_eq!(page.alerts.len(), 1);
    assert_eq!(
        page.alerts[0].texts.as_ref().unwrap().variants[0].text,
        "-Hola"
    );
}
