//! The values that merged alerts keep, from the command line and across an upgrade.

use std::path::Path;

use lantern_agent::http::ClientError;
use lantern_agent::{AlertStatus, AlertsPage, Preview};
use serde_json::{Value, json};

use crate::support::organizer::{Organizer, org};

fn find(her: &Organizer, start: &str) -> AlertStatus {
    let page: AlertsPage = her.client.get("alerts", &()).unwrap();
    let mut alerts = page.alerts.into_iter();
    alerts.find(|it| it.text.starts_with(start)).unwrap()
}

/// What an edit of a scheduled alert would send to one person, unless she would be held.
fn edited(her: &Organizer, start: &str, id: &str, text: &str) -> Option<String> {
    let route = format!("alerts/{}/previews", find(her, start).alert);
    let draft = json!({"to": {"people": [id]}, "text": text});
    let preview: Preview = her.client.post(&route, &draft).unwrap();
    preview.held.is_none().then_some(preview.sample)
}

#[test]
fn an_import_says_what_differs_and_a_newcomer_is_released() {
    let her = Organizer::start();
    her.import("id,Code\n1,rent1\n", "--id id").unwrap();
    her.enrol("1");
    her.run("send --all --merge --at 1h {{Code}}");
    let id = find(&her, "").alert;
    for options in ["--id id --preview", "--id id"] {
        let said = her.import("id,Code\n1,board1\n7,rent7\n", options).unwrap();
        assert!(
            said.contains(&format!("Alert {id} is still to go")),
            "{said}"
        );
    }
    her.enrol("7");
    her.run("add 7 --group north --new-values");
    let advice = || {
        let said = her.run(&format!("sent {id}"));
        let (_, rest) = said.split_once("`lantern org ").unwrap();
        rest.split_once('`').unwrap().0.to_owned()
    };
    let stale = advice();
    her.run("add 7 --field Code=board7");
    let output = org(&her.root, &stale).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("nobody was released"));
    her.run("add 7 --field Code=rent7");
    assert!(!her.run(&advice()).contains("Held"));
    assert!(!her.run(&format!("release {id} --yes")).contains("Held"));
    let code = |id| edited(&her, "", id, "{{Code}}").unwrap();
    assert_eq!(["1", "7"].map(code), ["rent1", "rent7"]);

    let output = org(&her.root, &format!("edit {id} --at 2h"))
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("\"board1\" on the roster"));
    assert_eq!(code("1"), "rent1");
    her.run(&format!("edit {} --new-values", find(&her, "").alert));
    assert_eq!(code("1"), "board1");
}

#[test]
fn the_correction_of_a_merged_alert_is_merged_without_being_told() {
    let her = Organizer::start();
    her.run("add 1 --field Code=rent1");
    her.enrol("1");
    her.run("send --all --merge --at 1h {{Code}}");
    let id = find(&her, "").alert;
    let draft = json!({"corrects": id, "to": {"recipients_of": id}, "text": "Now {{Code}}"});
    let preview: Preview = her.client.post("previews", &draft).unwrap();
    assert_eq!(preview.sample, "Now rent1");
    let line = format!("send --corrects {id} Now-{{{{Code}}}}");
    let output = org(&her.root, &line).output().unwrap();
    assert!(!String::from_utf8_lossy(&output.stderr).contains("as typed"));
    assert!(find(&her, "Now").merge);
}

#[test]
fn so_is_a_later_correction_or_an_edit_of_one_unless_it_says_not_to_and_has_other_braces() {
    let her = Organizer::start();
    her.run("add 1 --field Code=rent1");
    her.enrol("1");
    her.run("send --all --merge --at 1h {{Code}}");
    her.run(&format!("send --corrects {} Plain", find(&her, "").alert));
    let id = find(&her, "Plain").alert;
    let sample = |text: &str, more: Value| {
        let mut draft = json!({"corrects": id, "to": {"recipients_of": id}, "text": text});
        (draft.as_object_mut().unwrap()).extend(more.as_object().unwrap().clone());
        let preview = her.client.post::<Preview>("previews", &draft);
        preview.ok().map(|it| it.sample)
    };
    let (unsaid, not) = (|| json!({}), || json!({"merge": false}));
    assert_eq!(sample("{{Code}}", unsaid()).unwrap(), "rent1");
    assert_eq!(sample("{{Code}}", not()).unwrap(), "rent1");
    for text in ["Type {{ to begin", "{{Cdoe}}"] {
        assert_eq!(sample(text, unsaid()), None);
        assert_eq!(sample(text, not()).unwrap(), text);
    }

    let line = format!("edit {id} Now-{{{{Code}}}}");
    let output = org(&her.root, &line).output().unwrap();
    assert!(!String::from_utf8_lossy(&output.stderr).contains("as typed"));
    let now = find(&her, "Now");
    assert!(now.merge);
    let (id, text) = (now.alert, "Type {{");
    let draft = json!({"corrects": id, "to": {"recipients_of": id}, "text": text, "merge": false});
    her.client.post::<Value>("alerts/batch", &[draft]).unwrap();
    assert!(!find(&her, text).merge);
}

/// The backup is from `stores/make-merged`.
#[test]
fn what_0_7_0_would_have_sent_becomes_snapshots() {
    let backup = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stores/merged.backup");
    let her = Organizer::restore(&backup);
    let next =
        "Member number,Name,Group,Key,Flat\n1,Ana Ruiz,South,next,9\n2,Bo Li,South,next,2B\n";
    her.import(next, "--left").unwrap();

    let kept = ["1", "2", "3"].map(|id| edited(&her, "Kept", id, "{{Key}}"));
    assert_eq!(kept, [Some("board1".into()), Some("board2".into()), None]);
    let waiting = |id| {
        edited(
            &her,
            "Waiting",
            id,
            "{{name}} {{Group}} {{Key}} {{Member number}}",
        )
    };
    assert_eq!(waiting("1").unwrap(), "Ana Ruiz North water1 1");
    assert_eq!(waiting("2").unwrap(), "Bo Li South gas2 2");

    let corrected = |start: &str, text: &str, more: Value| {
        let id = find(&her, start).alert;
        let mut draft =
            json!({"corrects": id, "to": {"recipients_of": id}, "merge": true, "text": text});
        (draft.as_object_mut().unwrap()).extend(more.as_object().unwrap().clone());
        her.client.post::<Preview>("previews", &draft)
    };
    let apart =
        json!({"texts": {"field": "Flat", "variants": [{"values": ["2B"], "text": "{{Key}}"}]}});
    for (start, codes) in [
        ("Finished", ["rent2", "rent1"]),
        ("Queued", ["gas2", "water1"]),
    ] {
        let texts = corrected(start, "{{Key}}", apart.clone()).unwrap().texts;
        assert_eq!(Vec::from_iter(texts.iter().map(|it| &it.sample)), codes);
    }
    let asked = corrected("Unchanged", "{{Flat}}", json!({}));
    assert!(matches!(asked, Err(ClientError::Problem(it)) if it.status == 409));
    let told = corrected("Unchanged", "{{Flat}}", json!({"new_values": true}));
    assert_eq!(told.unwrap().sample, "9");
}
