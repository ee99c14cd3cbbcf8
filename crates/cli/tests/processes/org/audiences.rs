//! Mixed audiences and texts by language, from the command line.

use lantern_agent::{Accepted, AlertStatus};

use super::world::World;
use crate::support::{assert_fails, kill};

#[test]
fn two_groups_less_a_person_get_one_text_each_through_an_edit_and_a_correction() {
    let world = World::new();
    let (agent, client) = world.start("first", &[]);
    let phones = ["ana", "bo", "cy"].map(|it| world.enrol("first", it));
    world.run(
        "org add --dir first ana --group east --group west --field",
        &["Language=spanish "],
    );
    world.run("org add --dir first bo --group west", &[]);
    world.run(
        "org add --dir first cy --group east --field Language=Spanish",
        &[],
    );
    let send = "org send --dir first --group east --group west --except cy hello --text-for language=Spanish hola";
    let preview = world.run(send, &["--preview"]);
    assert!(
        preview.contains("1 person (spanish 1):\n  | hola"),
        "{preview}"
    );
    assert!(
        preview.contains("Everyone else, 1 person (blank 1):\n  | hello"),
        "{preview}"
    );
    assert_fails(
        world.attempt(send, &["--only", "Language=Spansh"]),
        "Spansh",
    );

    let later = world.run(send, &["--at", "1h", "--json"]);
    let later = serde_json::from_str::<Accepted>(&later)
        .unwrap()
        .alert
        .to_string();
    assert_fails(
        world.attempt("org edit --dir first --except bo", &[&later]),
        "whole audience",
    );
    let emptied = serde_json::json!({"to": {"people": []}, "text": "for a few"});
    let refusal = client.put::<Accepted>(&format!("alerts/{later}"), &emptied);
    assert!(refusal.unwrap_err().to_string().contains("names nobody"));
    let edited = world.run(
        "org edit --dir first --json --at 1s",
        &[&later, "hello again"],
    );
    let edited: AlertStatus = serde_json::from_str(&edited).unwrap();
    assert_eq!(edited.readers, [1, 1]);
    world.shows("ana", &["hola"]);
    world.shows("bo", &["hello again"]);

    let correct = "org send --dir first --wait sorry --text-for Language=Spanish perdón --corrects";
    let sent = world.run(correct, &[&later]);
    assert!(
        sent.contains("Language Spanish, 1 person:\n  | perdón"),
        "{sent}"
    );
    world.run(
        "org send --dir first --wait --all --only Language=SPANISH último",
        &[],
    );
    world.shows("ana", &["hola", "perdón", "último"]);
    world.shows("bo", &["hello again", "sorry"]);
    world.shows("cy", &["último"]);
    phones.into_iter().chain([agent]).for_each(kill);
}

#[test]
fn an_alert_goes_to_those_whom_it_can_reach_and_says_who_it_cannot() {
    let world = World::new();
    let (agent, _) = world.start("first", &[]);
    let phone = world.enrol("first", "ana");
    world.run("org add --dir first bo", &[]);
    let send = "org send --dir first --to ana --to bo --to cy --group east flood";
    for more in [&["--preview"][..], &[]] {
        let said = world.run(send, more);
        let lines = "in the group \"east\".\nNot on the roster: \"cy\".\nNot enrolled: \"bo\".";
        assert!(
            said.contains("or 1 person") && said.contains(lines),
            "{said}"
        );
    }
    world.shows("ana", &["flood"]);
    assert_fails(world.attempt(send, &["--except", "ana"]), "for nobody");
    [agent, phone].into_iter().for_each(kill);
}
