//! An alert's audience, time and corrections.

mod merged;
mod typed;
mod versions;

use std::path::Path;
use std::process::{Child, Stdio};

use lantern_agent::http::Client;
use lantern_agent::{AlertStatus, AlertsPage, Preview};
use lantern_testbed::shim::{Control, Shim};
use serde_json::json;

use crate::org_world::{World, healthy, problem, wait};
use crate::support::kill;
use crate::support::organizer::Organizer;

fn send(world: &World, options: &str, text: &str) -> String {
    let line = format!("org send --dir first --json {options}");
    let accepted: serde_json::Value = serde_json::from_str(&world.run(&line, &[text])).unwrap();
    accepted["alert"].as_str().unwrap().into()
}

fn alert(client: &Client, id: &str) -> AlertStatus {
    client.get(&format!("alerts/{id}"), &()).unwrap()
}

fn start_with(world: &World, shim: &Shim) -> (Child, Client) {
    let mut command = world.command("org run --listen 127.0.0.1:0 --dir first", &[]);
    shim.preload(command.stdout(Stdio::null()));
    let process = world.cluster.spawn(&mut command).unwrap();
    let answers = |it: &Client| it.get::<serde_json::Value>("status", &()).is_ok();
    let open = || Client::open(&world.path("first")).ok().filter(answers);
    (process, wait("the agent", open))
}

#[test]
fn a_clock_that_is_wrong_at_a_start_loses_nothing_and_sends_nothing_early() {
    let world = World::new();
    let shim = Shim::new(&world.path("shim"), 1, 0).unwrap();
    let (agent, _) = start_with(&world, &shim);
    let phone = world.enrol("first", "ana");
    shim.set(Control::ClockOffsetS, -7200).unwrap();
    send(&world, "--all --expires 1h", "Gas leak");
    let waiting = send(&world, "--all --at 1h", "The meeting starts now");
    kill(agent);

    shim.set(Control::ClockOffsetS, 7200).unwrap();
    let (agent, client) = start_with(&world, &shim);
    problem(&client, lantern_agent::Concern::Clock);
    shim.set(Control::ClockOffsetS, 0).unwrap();
    healthy(&client);
    send(&world, "--all --wait", "That is all");
    world.shows("ana", &["Gas leak", "That is all"]);
    assert_eq!(
        alert(&client, &waiting).state,
        lantern_agent::State::Scheduled
    );
    [agent, phone].into_iter().for_each(kill);
}

#[test]
fn no_command_acts_on_an_edit_that_its_user_has_not_seen() {
    let world = World::new();
    let (agent, client) = world.start("first", &[]);
    let phone = world.enrol("first", "ana");
    let old = send(&world, "--all --at 1h", "Room 4");
    world.run("org edit --dir first", &[&old, "The hall"]);
    for line in [
        format!("org send --dir first --corrects {old} Mine"),
        format!("org edit --dir first {old} Mine"),
        format!("org cancel --dir first {old}"),
    ] {
        assert!(
            world
                .failure(&line, &[])
                .1
                .contains("has since been changed")
        );
    }
    let now = alert(&client, &old);
    assert!(now.state.is_open() && now.text == "The hall");
    [agent, phone].into_iter().for_each(kill);
}

/// The backup is from `stores/make-corrected`.
#[test]
fn corrections_that_0_4_0_linked_become_series() {
    let backup = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stores/corrected.backup");
    let her = Organizer::restore(&backup);
    let page: AlertsPage = her.client.get("alerts", &()).unwrap();
    let find = |text: &str| page.alerts.iter().find(|it| it.text == text).unwrap();
    let correcting = |text: &str| {
        let id = find(text).alert;
        let draft = json!({"corrects": id, "to": {"recipients_of": id}, "text": "Sorry"});
        let preview = her.client.post::<Preview>("previews", &draft);
        preview.ok().map(|it| it.recipients)
    };
    let texts = ["Monday", "Tuesday", "Hall", "Yard", "Six", "Seven"];
    let audiences = [Some(2), Some(2), Some(2), Some(1), None, Some(1)];
    assert_eq!(texts.map(correcting), audiences);
    for (first, latest) in [("Monday", "Monday"), ("Hall", "Yard"), ("Six", "Seven")] {
        assert_eq!(find(first).latest, Some(find(latest).alert));
    }
    assert_eq!(find("Seven").corrects, Some(find("Six").alert));
}

#[test]
fn waiting_fails_if_someone_was_dropped() {
    let world = World::new();
    let shim = Shim::new(&world.path("shim"), 1, 0).unwrap();
    let (agent, client) = start_with(&world, &shim);
    let phones = ["ana", "bo"].map(|it| world.enrol("first", it));
    let line = "org send --dir first --to ana --to bo --at 1h --wait";
    let mut sending = world
        .cluster
        .spawn(&mut world.command(line, &["Leave"]))
        .unwrap();
    let id = wait("the alert", || {
        let mut page: AlertsPage = client.get("alerts", &()).unwrap();
        page.alerts.pop().map(|it| it.alert.to_string())
    });
    world.run("org cut-off --dir first bo", &[]);
    world.run("org edit --dir first --at 1s", &[&id]);
    assert_eq!(sending.wait().unwrap().code(), Some(1));
    assert_eq!(alert(&client, &id).saved, 1);
    phones.into_iter().chain([agent]).for_each(kill);
}
