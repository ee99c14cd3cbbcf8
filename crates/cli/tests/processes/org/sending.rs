//! Enrolling people and sending to them.

use std::process::Child;

use lantern_agent::http::Client;
use lantern_agent::{Accepted, AlertStatus, Audience, Draft, Kind, State};
use serde_json::{Value, json};

use super::world::{LIMIT, World, status, wait};
use crate::support::{assert_fails, kill, printed};

fn add_rosa(world: &World) {
    world.run("org init --dir rosa --name Rsoa --roster 50", &[]);
    world.run("org request --dir rosa --name Rosa --roster 50", &[]);
    assert!(
        world
            .failure("org run --dir rosa", &[])
            .1
            .contains("org join")
    );
    world.run("fed add-organizer rosa/request.json --in 2", &[]);
    wait("the relays", || {
        world
            .attempt("fed publish", &[])
            .status
            .success()
            .then_some(())
    });
    world.run("org join --dir rosa federation/directories", &[]);
}

/// Makes the agent `spare` from a backup of `rosa`, and lists it in her place.
fn replace_laptop(world: &World) {
    world.run("org backup --dir rosa rosa.backup", &[]);

    let mut restore = world.command("org restore --dir spare rosa.backup --new-device", &[]);
    assert!(
        !restore
            .env("LANTERN_PASSPHRASE", "a wrong guess")
            .output()
            .unwrap()
            .status
            .success()
    );
    world.run("org restore --dir spare rosa.backup --new-device", &[]);
    world.run("fed replace-organizer 1 spare/request.json --in 2", &[]);
    world.run("fed publish", &[]);
}

#[test]
fn a_new_organizer_joins_enrols_sends_and_outlives_a_stolen_laptop() {
    let world = World::new();
    add_rosa(&world);
    let (stolen, stolen_client) = world.start("rosa", &[]);

    world.run(
        "org add --dir rosa 1 --field flat=3B --group north --name",
        &["Ana\x1b[2J"],
    );
    world.run(
        "org add --dir rosa a/2 --field flat=4C --group north --name Bo",
        &[],
    );
    world.run("org add --dir rosa 3 --group south", &[]);
    let invitations = world.run("org invite --dir rosa --not-enrolled --group north", &[]);
    assert!(!invitations.contains('\x1b'));
    let invitations = invitations
        .lines()
        .map(|line| line.rsplit('\t').next().unwrap());
    let joined = ["ana", "bo"]
        .into_iter()
        .zip(invitations)
        .map(|(phone, code)| world.join(phone, code));
    let (phones, replies): (Vec<Child>, Vec<String>) = joined.unzip();
    std::fs::write(world.path("replies"), replies.join("\r\n")).unwrap();
    world.run("org accept --dir rosa --file replies", &[]);
    let again = world.run("org accept --dir rosa", &[&replies[0]]);
    assert!(again.starts_with("Already enrolled"), "{again}");
    assert_eq!(
        world.run("org people --dir rosa --not-enrolled", &[]),
        "3\t\tnot invited\tsouth"
    );

    let sent = world.run(
        "org send --dir rosa --all --merge --wait",
        &["Flat {{flat}}: at 6"],
    );
    assert!(sent.contains("saved for 2 of 2"), "{sent}");
    let later = world.run("org send --dir rosa --to 1 --at 1h --json never", &[]);
    let later: Accepted = serde_json::from_str(&later).unwrap();
    assert!(
        world
            .run("org cancel --dir rosa", &[&later.alert.to_string()])
            .contains("cancelled")
    );
    replace_laptop(&world);
    let (spare, spare_client) = world.start("spare", &["--proxy", "none"]);
    let listed = wait("the new directory", || status(&spare_client).organizer);
    assert_eq!(listed.name, "Rosa");
    world.run("org review --dir spare --confirm", &[]);
    let _refused_or_stuck =
        stolen_client.post::<Value>("alerts", &json!({"to": "everyone", "text": "thief"}));
    world.run(
        "org send --dir spare --wait --corrects",
        &[&sent[..16], "At 7"],
    );
    world.shows("ana", &["Flat 3B: at 6", "At 7"]);
    world.shows("bo", &["Flat 4C: at 6", "At 7"]);
    phones.into_iter().chain([stolen, spare]).for_each(kill);
}

#[test]
fn waiting_fails_if_a_person_or_a_group_that_was_named_gets_nothing() {
    let world = World::new();
    let (agent, _) = world.start("first", &[]);
    let phone = world.enrol("first", "ana");
    world.run("org add --dir first bo", &[]);
    for (more, reason) in [
        ("--to bo", "not_enrolled"),
        ("--to nobody", "unknown_person"),
        ("--to nobody --at 5s", "unknown_person"),
        ("--group nowhere", "unknown_group"),
    ] {
        let line = format!("org send --dir first --json --wait --to ana {more} Hearing");
        let output = world.attempt(&line, &[]);
        let answer: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(output.status.code(), Some(1), "{more}");
        assert_eq!(answer["state"], "saved");
        assert_eq!(answer["unreached"][0]["reason"], reason);
    }
    [agent, phone].into_iter().for_each(kill);
}

#[test]
fn a_correction_keeps_its_kind_and_slips_are_pointed_out() {
    let world = World::new();
    let (agent, client) = world.start("first", &[]);
    let phone = world.enrol("first", "ana");
    let vote = world.attempt("org send --dir first --all --wait --kind vote {{id}}", &[]);
    assert!(String::from_utf8_lossy(&vote.stderr).contains("without --merge"));
    let vote = &printed(vote)[..16];
    let renewal = world.attempt("org renew --dir first", &[vote]);
    assert!(format!("{renewal:?}").contains("only an alert that is being sent"));
    let late = world.attempt("org cancel --dir first", &[vote]);
    assert_fails(late, "nothing was cancelled");
    for (option, kind) in [("", Kind::Vote), ("--kind eviction", Kind::Eviction)] {
        let line = format!("org send --dir first --json {option} later --corrects {vote}");
        let accepted: Accepted = serde_json::from_str(&world.run(&line, &[])).unwrap();
        let status = client.get::<AlertStatus>(&format!("alerts/{}", accepted.alert), &());
        assert_eq!(status.unwrap().kind, kind);
    }
    // It starts from the last correction, and so does not undo that one's kind.
    let draft = json!({"corrects": vote, "to": {"recipients_of": vote}, "text": "a", "send_in_ms": 3_600_000});
    let correction: Accepted = client.post("alerts", &draft).unwrap();
    let path = format!("alerts/{}", correction.alert);
    assert_eq!(
        client.get::<AlertStatus>(&path, &()).unwrap().kind,
        Kind::Eviction
    );
    client
        .put::<Accepted>(&path, &json!({"text": "b"}))
        .unwrap();
    let edited: AlertStatus = client.get(&path, &()).unwrap();
    assert_eq!((&*edited.text, edited.kind), ("b", Kind::Eviction));
    [agent, phone].into_iter().for_each(kill);
}

#[test]
fn an_agent_killed_with_alerts_half_sent_loses_and_doubles_nothing() {
    let mut world = World::new();
    world.cluster.wait_for_pages(LIMIT).unwrap();
    let (agent, client) = world.start("first", &[]);
    let phone = world.enrol("first", "ana");
    // Long enough to need several rounds, so that the last is unsent when the first is saved.
    let texts: Vec<String> = (0..3)
        .map(|_| hex::encode(rand::random::<[u8; 1500]>()))
        .collect();
    let send = |client: &Client, text: &String| {
        let (key, to) = (Some(text[..16].into()), Audience::Everyone);
        let draft = Draft {
            key,
            to,
            text: text.clone(),
            ..Draft::default()
        };
        client.post::<Accepted>("alerts", &draft).unwrap()
    };
    let accepted: Vec<Accepted> = texts.iter().map(|text| send(&client, text)).collect();
    let state = |client: &Client, it: &Accepted| {
        client
            .get::<AlertStatus>(&format!("alerts/{}", it.alert), &())
            .unwrap()
            .state
    };
    wait("the first alert", || {
        (state(&client, &accepted[0]) == State::Saved).then_some(())
    });
    kill(agent);
    assert!(
        world
            .failure("org status --dir first", &[])
            .1
            .contains("no agent is running")
    );

    let (agent, client) = world.start("first", &[]);
    assert!(texts.iter().all(|text| send(&client, text).repeat));
    wait("the rest", || (status(&client).queued == 0).then_some(()));
    assert!(
        accepted
            .iter()
            .all(|alert| state(&client, alert) == State::Saved)
    );
    world.shows("ana", &texts.iter().map(String::as_str).collect::<Vec<_>>());
    assert_eq!(status(&client).traffic.offer_sizes.len(), 1);
    [agent, phone].into_iter().for_each(kill);
}

#[test]
fn a_household_shares_a_phone_and_a_scheduled_alert_is_edited() {
    let world = World::new();
    let (agent, _) = world.start("first", &[]);
    let org = |line: &str, rest: &[&str]| world.run(&format!("org --dir first {line}"), rest);
    let mut replies = String::new();
    for (id, name, day) in [("1", "José", "Monday"), ("2", "Bo", "Friday")] {
        org(
            &format!("add {id} --name {name} --group Block --field"),
            &[&format!("Hearing day={day}")],
        );
        let join =
            "member join --by-hand --federation federation/directories --dir home --someone-else";
        replies += &format!("> {}\n", world.run(join, &[&org("invite", &[id])]));
    }
    let phone = world.spawn("member run --dir home", &[]);
    assert!(org("accept", &[&replies]).contains("shared with 1 José"));
    assert!(org("people --search JOSE", &[]).contains("shares a phone with 2 Bo"));

    let send = "send --group block --merge --key k --at 1h --expires 2h";
    let said = org(send, &["Tomorrow"]);
    assert!(said.contains("It goes at") && org(send, &["Tomorrow"]).contains("already"));
    org(
        "edit --at 1s",
        &[&said[6..22], "Your hearing is on {{hearing day}}"],
    );
    world.shows(
        "home",
        &["Your hearing is on Monday", "Your hearing is on Friday"],
    );

    assert_fails(world.attempt("org --dir first cut-off 1", &[]), "2 Bo");
    assert!(org("cut-off 1 --others cut-off", &[]).contains("1 José, 2 Bo"));
    org("opt-out 2", &[]);
    assert_eq!(org("invite --not-enrolled", &[]).lines().count(), 1);
    [agent, phone].into_iter().for_each(kill);
}
