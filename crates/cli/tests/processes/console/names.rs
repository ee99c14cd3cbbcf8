//! What an import must not store, and values that it leaves behind.

use std::path::Path;

use lantern_agent::http::ClientError;
use lantern_agent::{AlertsPage, Preview};
use serde_json::{Value, json};

use crate::support::organizer::Organizer;

const HEADINGS: &str = "ID,Name,Group,Code\n";

impl Organizer {
    /// People from 1 on, with these codes and in these groups. The list lacks anyone whose code is a dot.
    fn import_codes(&self, codes: &str, groups: &str) {
        let rows = (1..).zip(codes.split(' ').zip(groups.chars()));
        let rows = rows.filter(|it| it.1.0 != ".");
        let rows = rows.map(|(id, (code, group))| format!("{id},Name {id},{group},{code}\n"));
        let list = HEADINGS.to_owned() + &String::from_iter(rows);
        self.import(&list, "").unwrap();
    }

    /// The ids of those for whose sake a ballot to everyone is refused.
    fn bar_a_ballot(&self, field: &str) -> String {
        let draft = json!({"to": "everyone", "text": format!("{{{{{field}}}}}"), "merge": true});
        match self.client.post::<Preview>("previews", &draft) {
            Ok(_) => String::new(),
            Err(ClientError::Problem(problem)) => {
                let people = problem.people.unwrap().first;
                assert!(people.iter().all(|it| it.reason.contains("is still")));
                people.into_iter().map(|it| it.id).collect()
            }
            Err(error) => panic!("{error}"),
        }
    }

    fn with_codes(codes: &str, groups: &str) -> Self {
        let her = Self::start();
        her.import_codes(codes, groups);
        (1..=groups.len()).for_each(|id| her.enrol(&id.to_string()));
        her
    }
}

#[test]
fn a_ballot_does_not_go_with_the_last_codes_of_those_whom_the_new_list_lacked_or_could_not_read() {
    let her = Organizer::with_codes("a1 a2 a3 a4", "NNNN");
    her.import_codes("b1 b2 #N/A .", "NNNN");
    assert_eq!(her.person("3").person.fields["Code"], "a3");
    assert_eq!(her.bar_a_ballot("Code"), "34");
    her.run("add 4 --field Flat=4D");
    her.run("rename field Code Key");
    assert_eq!(her.bar_a_ballot("Key"), "34");
    her.run("rename field Key Code");

    // One gets her code by hand, and a list says that the other's is right.
    her.run("add 3 --field Code=b3");
    assert_eq!(her.bar_a_ballot("Code"), "4");
    her.import_codes(". . . a4", "NNNN");
    assert_eq!(her.bar_a_ballot("Code"), "");
}

#[test]
fn a_list_that_mends_a_few_values_leaves_nobody_behind_and_one_for_a_group_only_its_own() {
    let groups = "NNNNSSSSS";
    let her = Organizer::with_codes("a1 a2 a3 a4 a5 a6 a7 a8 a9", groups);
    for codes in ["x1 x2", "x1 x2 a3 #N/A a5 a6 x7 a8 ."] {
        her.import_codes(codes, groups);
        assert_eq!(her.bar_a_ballot("Code"), "", "{codes}");
    }
    her.import_codes("b1 b2 b3", groups);
    assert_eq!(her.bar_a_ballot("Code"), "4");
}

#[test]
fn someone_with_an_outdated_code_who_joins_a_scheduled_ballot_is_held() {
    let her = Organizer::with_codes("a1 a2 a3", "NNS");
    her.import_codes("b1 b2 .", "NNS");
    her.run("send --group N --merge --at 1h {{Code}}");
    her.run("add 3 --group N");
    let alert = || {
        let mut page: AlertsPage = her.client.get("alerts", &()).unwrap();
        page.alerts.remove(0)
    };
    her.run(&format!("release {} --yes", alert().alert));
    assert_eq!(alert().held.unwrap().first[0].id, "3");
}

#[test]
fn so_is_one_whom_a_list_lacks_that_gives_a_scheduled_ballot_its_new_codes() {
    let her = Organizer::with_codes("a1 a2 a3", "NNN");
    her.run("send --all --merge --at 1h {{Code}}");
    her.import("ID,Code\n1,b1\n2,b2\n", "--new-values").unwrap();
    let page: AlertsPage = her.client.get("alerts", &()).unwrap();
    let held = page.alerts[0].held.as_ref().unwrap();
    assert_eq!((held.count, &*held.first[0].id), (1, "3"));
}

#[test]
fn no_interface_puts_an_invitation_on_the_roster() {
    let her = Organizer::start();
    her.import("ID,Name\n1,Ana\n2,Bo\n", "").unwrap();
    let code = her.run("invite 1").trim().to_owned();
    let link = format!("https://example.org/#{}", code.replace(':', "%3A"));
    for (heading, options) in [("Lantern invitation", ""), ("Link", "--field Link")] {
        let list = format!("ID,Name,{heading},Flat\n1,Ana,{link},1A\n2,Bo,,2B\n");
        her.import(&list, options).unwrap();
        assert!(her.person("1").person.fields.keys().eq(["Flat"]));
    }
    let note = format!("ID,Name,Notes\n1,Ana,Sent {code}\n2,Bo,Call first\n");
    let complaint = her.import(&note, "").unwrap_err();
    assert!(complaint.contains("row 2") && complaint.contains("an invitation"));

    let wrapped = code.to_uppercase().replace(':', ":\n");
    for text in [&link, &wrapped, &code[..60]] {
        for person in [
            json!({"id": "3", "name": text}),
            json!({"id": "3", "fields": {"Notes": text}}),
        ] {
            let refusal = her.client.post::<Value>("people", &[person]).unwrap_err();
            assert!(refusal.to_string().contains("an invitation"), "{refusal}");
        }
    }
    let words = json!([{"id": "3", "fields": {"Notes": "Lantern: invitation: sent by post"}}]);
    her.client.post::<Value>("people", &words).unwrap();
}

/// The backup is from `stores/make-named`.
#[test]
fn a_store_of_0_8_0_loses_its_invitations_and_its_token_gains_the_new_names() {
    let backup = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stores/named.backup");
    let her = Organizer::restore(&backup);
    let fields = ["1", "2"].map(|id| json!(her.person(id).person.fields));
    let ana = json!({"Flat": "1A", "Idioma": "Spanish", "Notes": "Call first"});
    let bo = json!({"Flat": "2B", "Idioma": "English", "Notes": "Sent by post"});
    assert_eq!(fields, [ana, bo]);
    assert!(her.person("2").has_invitation);

    let page: AlertsPage = her.client.get("alerts", &()).unwrap();
    let held = &page.alerts[0].held.as_ref().unwrap().first[0];
    assert_eq!(held.reason, "no value for {{Lantern invitation}}");
    let route = format!("alerts/{}/previews", page.alerts[0].alert);
    let edit = json!({"text": "{{Flat}} {{Notes}}"});
    let preview: Preview = her.client.post(&route, &edit).unwrap();
    assert_eq!(preview.sample, "1A Call first");

    let tokens: Value = her.client.get("tokens", &()).unwrap();
    let may = &tokens[0]["may"]["send"];
    assert_eq!(may["groups"], json!(["Southside"]));
    assert_eq!([&may["texts_by"], &tokens[1]["may"]], ["Idioma", "roster"]);
}
