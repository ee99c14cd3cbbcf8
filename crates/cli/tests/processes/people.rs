//! Who is who, as ids pass on and names change, through the commands and the HTTP interface.

use std::path::Path;

use lantern_agent::http::ClientError;
use lantern_agent::{AlertsPage, Audience, PeoplePage, Stage};
use lantern_console::import::{Cause, Report};
use serde_json::{Value, json};

use crate::support::assert_fails;
use crate::support::organizer::{Organizer, org};

const GARCIA: &str = "id,name,hearing,group\n4B,Maria Garcia,May,arrears\n";

impl Organizer {
    fn refuses(&self, line: &str, cause: &str) {
        assert_fails(org(&self.root, line).output().unwrap(), cause);
    }

    /// The answer's status.
    fn post(&self, route: &str, body: Value) -> u16 {
        match self.client.post::<Value>(route, &body) {
            Err(ClientError::Problem(problem)) => problem.status,
            answer => answer.map(|_| 200).unwrap(),
        }
    }

    fn preview(&self, text: &str, query: &str) -> Report {
        let route = format!("imports/preview?{query}");
        self.client.upload(&route, text.into()).unwrap()
    }

    /// Whom each alert names, newest first, and how many it is for.
    fn addressees(&self) -> Vec<(String, u64)> {
        let page: AlertsPage = self.client.get("alerts", &()).unwrap();
        let each = page.alerts.into_iter().map(|it| match it.to {
            Audience::People(ids) => (ids.join(", "), it.recipients),
            other => panic!("{other:?}"),
        });
        each.collect()
    }
}

#[test]
fn a_shared_first_name_decides_nothing_wherever_it_is_typed() {
    let her = Organizer::start();
    her.import(GARCIA, "").unwrap();
    her.enrol("4B");
    let complaint = her.import("id,name\n4B,Maria Lopez\n", "").unwrap_err();
    assert!(complaint.contains("--renamed same"), "{complaint}");
    her.refuses("add 4B --name Maria", "--renamed same");
    her.refuses("invite 4B --name Maria", "was “Maria Garcia”");
    let both = json!([{"id": "5A"}, {"id": "4B", "name": "Maria Lopez"}]);
    assert_eq!(her.post("people", both), 409);
    assert_eq!(
        (her.count(), &*her.person("4B").person.name),
        (1, "Maria Garcia")
    );

    let uid = her.person("4B").uid;
    her.run("add 4B --name Maria --renamed same --new-id 7C");
    let moved = her.person(&uid);
    assert_eq!((&*moved.person.id, moved.stage), ("7C", Stage::Enrolled));
    // An answer to no question removes nobody.
    let unasked = json!([{"id": "7C", "name": "Maria", "renamed": "new"}]);
    assert_eq!(her.post("people", unasked), 409);
    assert_eq!(her.person("7C"), moved);
}

#[test]
fn nothing_passes_to_the_next_tenant_though_the_last_had_no_phone_left() {
    let moves_in: [fn(&Organizer); 3] = [
        |her| drop(her.import("id,name\n4B,Lopez\n", "--renamed new").unwrap()),
        |her| drop(her.run("add 4B --name Lopez --renamed new")),
        |her| {
            her.run("remove 4B");
            her.refuses("add 4B --name Lopez", "someone opted out under this id");
            her.run("add 4B --name Lopez --renamed new");
        },
    ];
    for move_in in moves_in {
        let her = Organizer::start();
        her.import(GARCIA, "").unwrap();
        her.enrol("4B");
        her.run("send --to 4B --at 1h Hearing");
        let garcia = her.person("4B").uid;
        her.run("cut-off 4B");
        her.run("opt-out 4B");
        move_in(&her);
        her.enrol("4B");
        let lopez = her.person("4B");
        assert!(lopez.person.fields.is_empty() && lopez.person.groups.is_empty());
        assert_eq!(her.addressees(), [("someone who has left".into(), 0)]);
        let stale = [
            ("alerts", json!({"to": {"people": [garcia]}, "text": "x"})),
            ("cut-offs", json!({"ids": [garcia]})),
            ("invitations", json!({"ids": [garcia]})),
        ];
        assert_eq!(stale.map(|(route, body)| her.post(route, body)), [404; 3]);
        // Last year's file brings Garcia back as she left.
        let said = her.import(GARCIA, "--renamed new").unwrap();
        assert!(her.person("4B").opted_out, "{said}");
    }
}

#[test]
fn a_phone_or_an_opt_out_passes_to_no_name_unasked_by_way_of_none() {
    let her = Organizer::start();
    her.import("id,name\nbare,\n4B,\n5A,Okafor\n", "--keep-rows 3")
        .unwrap();
    her.enrol("4B");
    her.run("opt-out 5A");
    her.run("remove 5A");
    her.run("add 5A");
    for id in ["4B", "5A"] {
        her.refuses(&format!("add {id} --name Lopez"), "--renamed same");
    }
    let preview = her.preview("id,name\nbare,Li\n4B,Lopez\n5A,Berg\n", "keep_rows=2");
    assert_eq!(preview.renamed.count, 2);
    her.run("add bare --name Li");
}

#[test]
fn a_successor_who_opted_out_in_the_file_is_opted_out_too() {
    let her = Organizer::start();
    let list = |name| format!("id,name,unsubscribed\n4B,{name},yes\n");
    her.import(&list("Garcia"), "").unwrap();
    her.import(&list("Lopez"), "--renamed new").unwrap();
    assert!(her.person("4B").opted_out);
}

#[test]
fn an_opt_out_survives_any_spelling_of_the_id() {
    let her = Organizer::start();
    let list = |id| format!("email,name\n{id}@example.org,Noor Ali\n");
    her.import(&list("noor"), "").unwrap();
    her.run("opt-out noor@example.org");
    her.import(&list("Noor"), "").unwrap_err();
    her.import(&list("Noor"), "--renamed same").unwrap();
    assert_eq!(
        (her.count(), her.person("Noor@example.org").opted_out),
        (1, true)
    );
    her.refuses("invite NOOR@example.org", "opted out");
    her.run("remove Noor@example.org NOOR@example.org");
    assert_eq!(her.preview(&list("nOOr"), "").opted_out, 1);
    her.import(&list("nOOr"), "").unwrap();
    assert!(her.person("nOOr@example.org").opted_out);
}

#[test]
fn a_long_list_is_asked_about_whole_and_answered_at_once() {
    let her = Organizer::start();
    let list = |surname, renamed: Option<&str>| {
        let person = |id: u32| json!({"id": id.to_string(), "name": format!("Maria {surname}"), "renamed": renamed});
        Value::from_iter((0..2_500).map(person))
    };
    assert_eq!(her.post("people", list("Garcia", None)), 200);
    let refusal = her.client.post::<Value>("people", &list("Lopez", None));
    assert!(refusal.unwrap_err().to_string().contains("2500 people"));
    let last = her.person("2499");
    assert_eq!(her.post("people", list("Lopez", Some("same"))), 200);
    assert_eq!(her.person(&last.uid).person.name, "Maria Lopez");

    let query = json!({"search": "lopez, MARÍA 1", "count": true, "limit": 50});
    let page: PeoplePage = her.client.get("people", &query).unwrap();
    let with_a_one = (0..2_500).filter(|id| id.to_string().contains('1')).count();
    assert_eq!(
        (page.people.len(), page.found),
        (50, Some(with_a_one as u64))
    );
}

#[test]
fn a_stale_write_overwrites_nothing_and_brings_nobody_back() {
    let her = Organizer::start();
    her.import(GARCIA, "").unwrap();
    let form = |version: &str| json!([{"id": "4B", "name": "Maria Garcia", "version": version}]);
    let read = her.person("4B").version;
    her.run("add 4B --field hearing=June");
    assert_eq!(
        [&read, "none"].map(|it| her.post("people", form(it))),
        [409; 2]
    );
    let later = her.person("4B");
    assert_eq!(later.person.fields["hearing"], "June");
    her.run("remove 4B");
    assert_eq!(
        (her.post("people", form(&later.version)), her.count()),
        (409, 0)
    );
    her.import(&GARCIA.replace("May", "June"), "").unwrap();
    assert_eq!(her.post("people", form(&later.version)), 409);
    assert_eq!(her.post("people", form(&her.person("4B").version)), 200);
    assert_eq!(
        her.post("people", json!([{"id": "4B", "colour": "red"}])),
        422
    );
}

#[test]
fn an_import_does_exactly_what_was_confirmed() {
    let her = Organizer::start();
    let rows: String = (0..15).map(|n| format!("{n},Tenant {n},x\n")).collect();
    her.import(&format!("id,name,note\n{rows}"), "").unwrap();
    let short = "id,name,note\n0,Tenant 0,y\n";
    let confirm = |plan| her.import(short, &format!("--remove-missing --confirm {plan}"));
    for meanwhile in ["add late", "add 0 --field note=z", "invite 3", "remove 0"] {
        let preview = her.preview(short, "remove_missing=true");
        her.run(meanwhile);
        let count = her.count();
        let complaint = confirm(preview.plan).unwrap_err();
        assert!(complaint.contains("since that preview"), "{complaint}");
        assert_eq!(her.count(), count);
    }
    confirm(her.preview(short, "remove_missing=true").plan).unwrap();
    assert_eq!(her.count(), 1);
}

#[test]
fn nobody_is_removed_because_her_row_looked_like_a_note() {
    let her = Organizer::start();
    her.enrol("ada");
    let complaint = her.import(&format!("{GARCIA}ada,,,\n"), "--remove-missing");
    assert!(complaint.unwrap_err().contains("row 3 reads as a note"));
}

#[test]
fn two_tenants_rows_for_one_flat_are_not_joined() {
    let her = Organizer::start();
    let both = format!("{GARCIA}4B,Maria Lopez,,new\n");
    for (winner, group, hearing) in [("first", "arrears", true), ("last", "new", false)] {
        let person = &her.preview(&both, &format!("repeats={winner}")).sample[0];
        assert_eq!(person.groups, [group.into()].into());
        assert!(!person.fields.contains_key("group"));
        assert_eq!(person.fields.contains_key("hearing"), hearing);
    }
}

#[test]
fn an_import_names_everyone_whom_it_would_cut_off() {
    let her = Organizer::start();
    let list = |from, answer| -> String {
        let rows: String = (from..300)
            .map(|n| format!("M{n},Tenant {n},{answer}\n"))
            .collect();
        format!("id,name,unsubscribed\n{rows}")
    };
    her.import(&list(0, ""), "").unwrap();
    her.run("invite --not-enrolled");
    her.enrol("M299");
    let next = list(1, "yes").replace("Tenant 1,yes", "Next,");
    let report = her.preview(&next, "remove_missing=true&renamed=new");
    let count = |cause| report.cut_off.iter().filter(|it| it.cause == cause).count();
    assert_eq!(
        [Cause::Removed, Cause::NewPerson, Cause::OptedOut].map(count),
        [1, 1, 298]
    );
    let said = her.import(&next, "--renamed new --preview").unwrap();
    assert!(
        said.contains("M299  Tenant 299  (phone; opted out"),
        "{said}"
    );
}

/// The backup is from `stores/make-tenants`.
#[test]
fn what_0_3_0_stored_about_earlier_tenants_stays_theirs() {
    let backup = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stores/tenants.backup");
    let her = Organizer::restore(&backup);
    let named = |newer: &str, older: &str, count| [(newer.into(), count), (older.into(), 1)];
    assert_eq!(her.addressees(), named("4B", "4B (at the time), 5A", 1));
    her.run("add 5A --new-id 6A");
    her.run("add 4B --name Third --renamed new");
    assert_eq!(
        her.addressees(),
        named("someone who has left", "4B (at the time), 6A", 0)
    );
    for id in ["Noor@example.org", "omar@example.org"] {
        her.refuses(&format!("add {id} --name Someone"), "someone opted out");
        her.run(&format!("add {id} --name Someone --renamed same"));
        assert!(her.person(id).opted_out);
    }
}
