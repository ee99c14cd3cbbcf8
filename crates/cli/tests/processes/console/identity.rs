//! Who keeps a phone or an opt-out when a list changes.

use std::path::Path;

use lantern_agent::Stage;
use serde_json::{Value, json};

use crate::support::organizer::{Organizer, org};

impl Organizer {
    #[track_caller]
    fn assert_asks(&self, list: &str, options: &str) {
        let complaint = self.import(list, options).unwrap_err();
        assert!(complaint.contains("same person"), "{complaint}");
    }

    pub(super) fn fails(&self, line: &str) -> bool {
        !org(&self.root, line).output().unwrap().status.success()
    }

    fn previewed(&self, draft: Value) -> Value {
        self.client.post("previews", &draft).unwrap()
    }
}

#[test]
fn roles_that_she_chose_are_remembered() {
    let her = Organizer::start();
    let list = |name, block, out| format!("Flat,Resident,Block,Quiet\n1A,{name},{block},{out}\n");
    let chosen = "--id Flat --name Resident --groups Block --opt-out Quiet";
    her.import(&list("Ruth Old", "Elm", "no"), chosen).unwrap();
    her.assert_asks(&list("Noah New", "Elm", "no"), "");
    her.import(&list("Ruth Old", "Oak", "yes"), "").unwrap();
    let ruth = her.person("1A");
    assert!(ruth.opted_out);
    assert_eq!(json!(ruth.person.fields), json!({"Flat": "1A"}));
    assert_eq!(ruth.person.groups, ["Oak".into()].into());
}

impl Organizer {
    #[track_caller]
    pub(super) fn assert_merges(&self, id: &str, text: &str, expected: &str) {
        if self.person(id).stage != Stage::Enrolled {
            self.enrol(id);
        }
        let preview = self.previewed(json!({"to": {"people": [id]}, "text": text, "merge": true}));
        assert_eq!(preview["sample"], expected);
    }

    fn groups_of(&self, id: &str) -> String {
        Vec::from_iter(self.person(id).person.groups).join("/")
    }
}

#[test]
fn a_small_list_does_not_change_what_the_main_one_means() {
    let her = Organizer::start();
    let main = "Member no,Name,Email,Block\n1,Ana Ruiz,ana@x.org,Elm\n2,Bo Li,,Elm\n";
    her.import(main, "").unwrap();
    her.import("Email,Name\ncy@x.org,Cy Dunn\n", "--id Email")
        .unwrap();
    her.import("Member no,Name,Block\n4,Di Wu,Oak\n", "--groups Block")
        .unwrap();
    her.run("add 1 --group Stewards");
    her.run("add 2 --field Email=bo@x.org");
    her.run("add cy@x.org --new-id cy@y.org");
    her.assert_merges("1", "{{Email}} {{Block}}", "ana@x.org Elm");
    her.assert_merges("2", "{{Email}} {{Block}}", "bo@x.org Elm");
    her.assert_merges("cy@y.org", "{{Email}}", "cy@y.org");
    her.assert_merges("4", "{{Block}}", "Oak");
    let wider = "Member no,Name,Block,Rent\n1,Ana Ruiz,Ash,600\n";
    assert!(her.import(wider, "").unwrap_err().contains("another list"));
    her.import(main, "").unwrap();
    assert_eq!(her.groups_of("1"), "Stewards");
    her.assert_merges("4", "{{Block}}", "Oak");
}

#[test]
fn those_who_came_by_their_addresses_keep_them() {
    let her = Organizer::start();
    her.import("Email,Name\ncy@x.org,Cy Dunn\n", "").unwrap();
    her.import("ID,Name,Email\n1,Ana Ruiz,ana@x.org\n", "--id ID")
        .unwrap();
    her.assert_merges("cy@x.org", "{{Email}}", "cy@x.org");
}

#[test]
fn the_id_column_is_the_one_that_matches_the_roster() {
    let her = Organizer::start();
    her.run("add 1 --name Ana");
    her.run("add 2 --name Bo");
    her.import("Email,Name\ncy@x.org,Cy\n", "--id Email")
        .unwrap();
    let rows = "1,Ana,ana@x.org\n2,Bo,bo@x.org\n3,Cy,cy@x.org\n";
    let complaint = her.import(&format!("Ref,Name,Email\n{rows}"), "");
    assert!(complaint.unwrap_err().contains("id is under “Ref”"));
    let list = format!("ID,Name,Email\n{rows}");
    let complaint = her.import(&list, "").unwrap_err();
    assert!(complaint.contains("row 4 may be about “Cy”"), "{complaint}");
    let said = her.import(&list, "--id ID").unwrap();
    assert!(said.contains("1 new, 2 updated"), "{said}");
}

#[test]
fn an_earlier_choice_takes_away_no_other_group_and_hides_no_opt_out() {
    let her = Organizer::start();
    let first = "ID,Name,Block,Tags,Status\n1,Ana,Elm,x,new\n";
    her.import(first, "--groups Block --skip Status").unwrap();
    her.run("add 1 --group Stewards");
    her.import(first, "").unwrap();
    for (list, answer) in [
        ("ID,Name,Block,Arrears\n1,Ana,Elm,50\n", "--field Block"),
        ("ID,Name,Tags\n3,Cy,Stewards\n", "--groups Tags"),
    ] {
        assert!(her.import(list, "").unwrap_err().contains("another list"));
        her.import(list, answer).unwrap();
    }
    her.import(&first.replace("Elm", "Oak"), "").unwrap();
    assert_eq!(
        ["1", "3"].map(|it| her.groups_of(it)),
        ["Oak/Stewards", "Stewards"]
    );
    for (list, words) in [
        ("ID,Status\n1,Unsubscribed\n", "left out of another list"),
        (&first.replace("new", "Unsubscribed"), "opted out"),
    ] {
        assert!(her.import(list, "").unwrap_err().contains(words));
    }
}

#[test]
fn two_columns_that_give_one_group_keep_their_own_values() {
    let her = Organizer::start();
    let list = "ID,Block,Floor\n7,1,2\n8,2,1\n";
    her.import(list, "--groups Block --groups Floor").unwrap();
    her.assert_merges("7", "{{Block}} {{Floor}}", "1 2");
}

#[test]
fn a_phone_is_never_inherited_unasked_whatever_the_headings() {
    let her = Organizer::start();
    let cases = [
        [
            "Name,Surname",
            "Maria,Garcia",
            "Name,Surname",
            "Maria,Lopez",
        ],
        ["Household name", "Garcias", "Household name", "Okafors"],
        ["Occupant", "Ruth Old", "Occupant", "Noah New"],
        ["Name", "Ruth Old", "Lessee", "Noah New"],
        ["Elm Street tenant", "Jo Li", "Elm Street tenant", "Di Wu"],
        ["Name (Block A)", "Jo Li", "Name (Block A)", "Di Wu"],
        ["Name (Block 2)", "Jo Li", "Name (Block 2)", "Di Wu"],
        ["Name and street", "Jo Li", "Name and street", "Di Wu"],
        ["Street / name", "Jo Li", "Street / name", "Di Wu"],
        ["Block 2", "Jo Li", "Block 2", "Di Wu"],
        ["Tenant / phone", "Jo Li", "Tenant / phone", "Di Wu"],
        ["Tenant (agency)", "Jo Li", "Tenant (agency)", "Di Wu"],
        ["Townhouse owner", "Jo Li", "Townhouse owner", "Di Wu"],
        ["住户", "王", "住户", "张"],
        [
            "Name,Middle name",
            "Jo Li,Ann",
            "Name,Middle name",
            "Jo Li,Bo",
        ],
        ["First name,Surname", "Jo,Li", "Surname", "Wu"],
        ["Name,Owes", "Jo Li,0", "Name,Owes", "#N/A,900"],
    ];
    for (id, [headings, row, later_headings, later_row]) in cases.into_iter().enumerate() {
        let first = format!("ID,{headings}\n{id},{row}\n");
        her.import(&first, "").unwrap();
        her.enrol(&id.to_string());
        her.import(&first, "").unwrap();
        her.import(&format!("ID,Arrears\n{id},12.50\n"), "")
            .unwrap();
        let later = format!("ID,{later_headings}\n{id},{later_row}\n");
        her.assert_asks(&later, "");
        her.import(&later, "--renamed new").unwrap();
        assert_eq!(her.person(&id.to_string()).stage, Stage::NotInvited);
    }
}

#[test]
fn details_that_are_not_her_name_change_unasked() {
    let her = Organizer::start();
    her.import("ID,Name\n1,Ana\n", "").unwrap();
    her.enrol("1");
    for (headings, old, new) in [
        ("Email", "ana@x.org", "ruiz@y.org"),
        ("Language", "English", "Spanish"),
        ("Status", "Active", "Lapsed"),
        ("Hearing", "Postponed", "Next week"),
        ("Street address 1", "Elm Road", "Oak Lane"),
        ("Town/City", "Leeds", "York"),
        ("Name,BuildingName", "Ana,Elm House", "Ana,Oak House"),
        ("Name,Landlord name", "Ana,Al Roy", "Ana,Jo Kay"),
        ("Name,Emergency contact name", "Ana,Bo Li", "Ana,Di Wu"),
    ] {
        for row in [old, new] {
            her.import(
                &format!("ID,{headings}\n1,{row}\n"),
                "--send-if Status=Lapsed",
            )
            .unwrap();
        }
    }
    assert_eq!(her.person("1").stage, Stage::Enrolled);
}

#[test]
fn a_surname_that_was_a_field_joins_the_name_unasked() {
    let her = Organizer::start();
    her.run("add 1 --name Maria --field Surname=Garcia");
    her.import("ID,Name,Surname\n1,Maria,Garcia\n", "").unwrap();
    assert_eq!(her.person("1").person.name, "Maria Garcia");
}

#[test]
fn headings_for_the_id_the_name_and_groups_follow_every_edit() {
    let her = Organizer::start();
    let list = "Member no,First name,Surname,Group\n1,Ana,Ruiz,North\n2,Bo,Li,\"North, South\"\n";
    her.import(list, "").unwrap();
    her.enrol("1");
    her.enrol("2");
    her.run("add 1 --group South --leave North --new-id 9");
    let under =
        |value| json!({"mix": {"everyone": true, "only": [{"field": "Group", "values": [value]}]}});
    let count =
        |value| her.previewed(json!({"to": under(value), "text": "x"}))["recipients"].clone();
    assert_eq!([count("North"), count("South")], [1, 2]);
    assert!(her.fails("add 9 --field Group=North"));
    assert!(her.fails("add 9 --field Surname=Vega"));
    let mut ana = json!(her.person("9").person);
    (ana["fields"]["Surname"], ana["renamed"]) = ("Vega".into(), "same".into());
    her.client.post::<Value>("people", &[ana]).unwrap();
    let text = "{{Member no}}/{{name}}/{{Surname}}/{{Group}}";
    let preview = her.previewed(json!({"to": {"people": ["9"]}, "text": text, "merge": true}));
    assert!(
        preview.to_string().contains("9/Ana Vega/Vega/South"),
        "{preview}"
    );
    her.run("add 9 --name Nora --renamed same");
    assert!(her.person("9").person.fields.is_empty());
}

#[test]
fn a_merge_shows_no_group_made_by_hand_to_someone_whose_cell_was_blank() {
    let her = Organizer::start();
    her.import("ID,Name,Group\n1,Ana Ruiz,North\n2,Bo Li,\n", "")
        .unwrap();
    for id in ["1", "2"] {
        her.enrol(id);
        her.run(&format!("add {id} --group Informers"));
    }
    her.assert_merges("1", "{{Group}}", "North");
    let draft = json!({"to": {"people": ["2"]}, "text": "{{Group}}", "merge": true});
    let refusal = her.client.post::<Value>("previews", &draft).unwrap_err();
    assert!(refusal.to_string().contains("no value for {{Group}}"));
    // Nor to someone who has left the group that the column gave her.
    her.run("add 1 --leave North");
    let draft = json!({"to": {"people": ["1"]}, "text": "{{Group}}", "merge": true});
    assert!(her.client.post::<Value>("previews", &draft).is_err());
}

#[test]
fn a_merge_shows_a_group_made_by_hand_only_if_it_is_named_as_hers() {
    let her = Organizer::start();
    let list = |group| format!("ID,Name,Group\n1,Ana Ruiz,{group}\n2,Bo Li,North\n");
    her.import(&list("North"), "").unwrap();
    her.enrol("1");
    let draft = json!({"to": {"people": ["1"]}, "text": "{{Group}}", "merge": true});
    let shown = || {
        her.client
            .post::<Value>("previews", &draft)
            .ok()
            .map(|it| it["sample"].clone())
    };
    for (change, group) in [
        ("add 1 --group Informers", Some("North")),
        ("add 1 --leave North --group Suspects", None),
        ("add 1 --group South --field Group=South", Some("South")),
        ("add 1 --group Debtors", Some("South")),
        ("add 1 --leave South --group East", None),
        ("add 1 --field Group=East", Some("East")),
        ("rename group East West", Some("West")),
        ("add 1 --leave West --group North", Some("North")),
        ("add 1 --leave North --group South --group Spies", None),
        ("add 1 --group Others", None),
        ("add 1 --group North", Some("North")),
        (
            "add 1 --leave North --group Elm --field Group=Elm",
            Some("Elm"),
        ),
        (
            "add 1 --leave Elm --group Oak --field Group=Oak",
            Some("Oak"),
        ),
    ] {
        her.run(change);
        assert_eq!(shown(), group.map(Value::from), "{change}");
    }
    her.import(&list("North"), "").unwrap();
    her.import(&list(""), "--add-to Informers").unwrap();
    assert_eq!(shown(), None);
}

#[test]
fn a_name_that_is_edited_in_an_export_is_asked_about() {
    let her = Organizer::start();
    her.import("ID,First name,Surname\n1,Bo,Li\n", "").unwrap();
    her.enrol("1");
    let head = "id,name,groups,opted out,Lantern status,First name,Surname";
    let edited = format!("{head}\n1,Bo Li,,no,enrolled,Di,Wu\n");
    her.assert_asks(&edited, "");
    her.import(&edited, "--renamed new").unwrap();
    let di = her.person("1");
    assert_eq!((&*di.person.name, di.stage), ("Di Wu", Stage::NotInvited));
}

#[test]
fn respelt_ids_are_paired_by_their_names() {
    let her = Organizer::start();
    let list = "ID,Name\n1_12,Ana Ruiz\n11_2,Bo Li\nk7,Cy Dale\n";
    her.import(list, "--keep-rows 4").unwrap();
    her.enrol("1_12");
    her.enrol("k7");
    let respelt = list.replace('_', "-");
    her.assert_asks(
        &respelt.replace("k7,Cy", "K7,Di"),
        "--renamed same --keep-rows 4",
    );
    her.import(&respelt, "--renamed same").unwrap();
    let stages = ["1-12", "11-2"].map(|id| her.person(id).stage);
    assert_eq!(stages, [Stage::Enrolled, Stage::NotInvited]);
    her.import("ID,Name\n112,Ed Marsh\n", "--renamed same")
        .unwrap();
    assert_eq!(her.person("112").stage, Stage::NotInvited);
}

#[test]
fn a_new_id_for_nobody_adds_nobody() {
    let her = Organizer::start();
    assert!(her.fails("add M-77 --new-id M-78"));
    assert_eq!(her.count(), 0);
}

#[test]
fn one_list_cannot_give_an_id_to_two_people() {
    let her = Organizer::start();
    her.run("add 1 --name Ana");
    let ana = json!({"uid": her.person("1").uid, "id": "7", "name": "Ana"});
    for id in ["7", "1"] {
        let list = json!([ana, {"id": id, "name": "Bo"}]);
        let complaint = her.client.post::<Value>("people", &list).unwrap_err();
        assert!(complaint.to_string().contains("twice"), "{complaint}");
    }
}

#[test]
fn an_opt_out_follows_her_and_nobody_else() {
    let her = Organizer::start();
    let is_out = |id: &str| her.person(id).opted_out;
    let list = |rows| {
        her.import(
            &format!("ID,Name,Opted out\n{rows}\n"),
            "--keep-doubtful-rows",
        )
        .unwrap()
    };
    list("3xAb1,Ana,no\nbo@x.org,Bo,no\n077 900,Cy,yes\nd1,Di,no");
    list("3xAb1,Ana,yes\n3xAB1,Ed,no\nbo@x.org,Bo,\nBo@x.org,Bo,yes");
    assert_eq!(
        ["3xAb1", "3xAB1", "bo@x.org"].map(is_out),
        [true, false, true]
    );
    her.client.delete::<Value>("people", &["077 900"]).unwrap();
    her.run("add d1 --new-id d2");
    her.run("opt-out d2");
    list("077900,Cy,no\nd1,Di,no");
    assert_eq!(["077900", "d1"].map(is_out), [true, true]);
}

/// It has copies of the id, the name and the groups, and Ana's are out of date.
#[test]
fn an_export_by_0_4_0_imports_after_the_upgrade() {
    let backup = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stores/imported.backup");
    let her = Organizer::restore(&backup);
    let export = |group| {
        format!(
            "id,name,groups,opted out,Lantern status,Member number,First name,Last name,Group,Flat\n\
             9,Ana Vega,South,no,enrolled,1,Ana,Ruiz,{group},3B\n"
        )
    };
    for (group, options, outcome, value) in [
        ("North", "", "1 unchanged", "North"),
        ("South", "--skip Group", "1 unchanged", "North"),
        ("South", "", "1 updated", "South"),
    ] {
        let said = her.import(&export(group), options).unwrap();
        assert!(said.contains(outcome), "{said}");
        assert_eq!(her.person("9").person.fields["Group"], value);
        assert_eq!(her.groups_of("9"), "South");
    }
}

#[test]
fn true_copies_go_in_the_upgrade_and_an_export_may_not_contradict_them() {
    let backup = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stores/true-copies.backup");
    let her = Organizer::restore(&backup);
    assert_eq!(json!(her.person("5").person.fields), json!({"Flat": "4A"}));
    let import = |group: &str, options| {
        let headings = "id,name,groups,opted out,Lantern status,Member number,Group,Flat";
        her.import(
            &format!("{headings}\n5,Ed Fox,South,no,not invited,5,{group},4A\n"),
            options,
        )
    };
    assert!(import("South", "").unwrap().contains("1 unchanged"));
    let complaint = import("North", "").unwrap_err();
    assert!(complaint.contains("skip that column"), "{complaint}");
    assert!(
        import("North", "--skip Group")
            .unwrap()
            .contains("1 unchanged")
    );
    assert_eq!(her.groups_of("5"), "South");
}

#[test]
fn a_list_that_lacks_her_group_does_not_make_a_label_her_group() {
    let her = Organizer::start();
    her.run("add 3 --name Cy --group South --field Group=South");
    for label in ["Informers", "Late"] {
        her.import("ID,Name,Group\n5,Ed,North\n", "--id ID")
            .unwrap();
        her.run(&format!("add 3 --group {label}"));
        her.assert_merges("3", "{{Group}}", "South");
        her.assert_merges("5", "{{Group}}", "North");
    }
}

/// The backup is from `stores/make-imported`.
#[test]
fn of_the_fields_that_0_4_0_stored_only_true_copies_go() {
    let backup = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stores/imported.backup");
    let her = Organizer::restore(&backup);
    let fields = |id| json!(her.person(id).person.fields);
    let differing =
        json!({"Member number": "1", "First name": "Ana", "Last name": "Ruiz", "Flat": "3B"});
    let whole = json!({"Member number": "2", "First name": "Bo", "Last name": "Li", "Flat": "1A"});
    let [differing, copied] = [differing, whole.clone()].map(|mut it| {
        it["Group"] = "North".into();
        it
    });
    assert_eq!([&fields("9"), &fields("2")], [&differing, &copied]);
    let values = || her.client.get::<Value>("fields/Group", &()).unwrap();
    assert_eq!(values(), json!([{"value": "North", "people": 2}]));
    let list = "Member number,First name,Last name,Group\n2,Bo,Li,North\n07700900123,Di,Wu,\n";
    let said = her.import(list, "").unwrap();
    assert!(said.contains("1 new, 1 updated"), "{said}");
    assert_eq!([fields("2"), fields("9")], [whole, differing]);
    assert_eq!(values(), json!([{"value": "North", "people": 2}]));
    assert!(her.person("07700900123").opted_out);
}

#[test]
fn addresses_that_gave_ids_under_0_4_0_stay_a_field() {
    let backup = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stores/by-address.backup");
    let her = Organizer::restore(&backup);
    assert_eq!(her.person("cy@x.org").person.fields["Email"], "cy@x.org");
    let said = her.import("Email,Name\ncy@x.org,Cy Dunn\nzoe@x.org,Zoe Ek\n", "");
    assert!(said.unwrap().contains("1 new, 0 updated, 1 unchanged"));
}
