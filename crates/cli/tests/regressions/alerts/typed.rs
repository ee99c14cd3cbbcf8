//! Times and texts as people and their scripts write them.

use lantern_agent::State;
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

/// Any other refusal is not the bug.
fn assert_taken(her: &Organizer, arguments: &[&str], refusal: &str, bug: &str) {
    let output = (org(&her.root, "send --to ana").args(arguments).output()).unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!said.contains(refusal), "open bug: {bug}: {said}");
    printed(output);
}

#[test]
#[should_panic(expected = "open bug: send-time-in-seconds")]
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
    assert!(!has_gone, "open bug: send-time-in-seconds");
}

#[test]
#[should_panic(expected = "open bug: one-digit-hour-refused")]
fn an_hour_needs_no_leading_zero() {
    let her = with_a_member();
    let day = format!("{}-05-01", jiff::Zoned::now().year() + 1);
    her.run(&format!("send --to ana --at {day}T09:00 March"));
    let arguments = ["--at", &format!("{day} 9:00"), "Rally"];
    assert_taken(
        &her,
        &arguments,
        "expected a time",
        "one-digit-hour-refused",
    );
}

#[test]
#[should_panic(expected = "open bug: text-with-a-minus-refused")]
fn a_text_may_start_with_a_negative_number() {
    let her = with_a_member();
    her.run("send --to ana -- -4°C");
    let arguments = ["-5°C tonight: the hall is open"];
    assert_taken(
        &her,
        &arguments,
        "unexpected argument",
        "text-with-a-minus-refused",
    );
}
