//! A row, or an edit, that may be about someone other than the id's holder.

use lantern_agent::Stage;
use serde_json::{Value, json};

use crate::support::organizer::Organizer;

#[test]
fn a_row_that_no_longer_looks_like_its_person_is_a_question_under_any_headings() {
    let her = Organizer::start();
    let cases = [
        [
            "Nombre,Primer apellido,Segundo apellido",
            "María,García,Soto",
            "María,López,Vega",
        ],
        ["Name,Floor,Nazwisko", "Anna,2,Nowak", "Anna,2,Kowalska"],
        [
            "Nombre,Paterno,Materno",
            "María José,Ruiz,Soto",
            "María José,de la Cruz,Vega",
        ],
        [
            "Name,Correo,Móvil",
            "The Tenant,a@x.org,07700 900123",
            "The Tenant,b@y.org,07700 900456",
        ],
    ];
    for (id, [headings, row, later]) in cases.into_iter().enumerate() {
        let list = |row| format!("ID,{headings}\n{id},{row}\n");
        her.import(&list(row), "").unwrap();
        her.enrol(&id.to_string());
        let complaint = her.import(&list(later), "").unwrap_err();
        assert!(complaint.contains("same person"), "{complaint}");
        her.import(&list(later), "--renamed new").unwrap();
        assert_eq!(her.person(&id.to_string()).stage, Stage::NotInvited);
    }
}

#[test]
fn one_new_detail_beside_her_whole_name_is_no_question() {
    let her = Organizer::start();
    let list = |row| format!("ID,Name,Role,Email,Phone,Notes\n1,Ana Ruiz,{row}\n");
    her.import(&list("Treasurer,a@x.org,07700 900123,has a key"), "")
        .unwrap();
    her.enrol("1");
    for row in [
        "Secretary,a@x.org,07700 900123,lost her key",
        "Secretary,b@y.org,+44 7700 900123,",
        "SECRETARY,B@y.org,07700 900456,",
    ] {
        her.import(&list(row), "").unwrap();
    }
}

#[test]
fn someone_whom_she_calls_new_inherits_nothing_even_under_the_same_name() {
    let her = Organizer::start();
    for id in ["3B", "4A"] {
        let list = format!("ID,Name\n{id},Tenant\n");
        her.import(&list, "").unwrap();
        her.enrol(id);
        let earlier = her.person(id);
        let unnamed = json!([{"id": id, "name": "Tenant", "renamed": "new"}]);
        let refusal = her.client.post::<Value>("people", &unnamed);
        her.import(&list, "--renamed new").unwrap();
        assert_eq!(her.person(id), earlier);
        match id {
            "3B" => her.run("add 3B --name Tenant --renamed new"),
            _ => her.import(&list, "--new-person 4A").unwrap(),
        };
        assert_eq!(her.person(id).stage, Stage::NotInvited);
        assert_ne!(her.person(id).uid, earlier.uid);
        assert!(refusal.unwrap_err().to_string().contains("uid and version"));
    }
}

#[test]
fn a_nameless_row_does_not_land_on_a_number_that_she_typed() {
    let her = Organizer::start();
    her.import("ID,Name\n1,Ana Ruiz\n", "").unwrap();
    her.run("add 7 --name Bo");
    let arrears = "ID,Arrears\n1,0\n7,900\n";
    let complaint = her.import(arrears, "").unwrap_err();
    assert!(complaint.contains("row 3 is about “Bo”"), "{complaint}");
    her.import("ID,Name\n7,Bo\n", "").unwrap();
    her.import(arrears, "").unwrap();
}
