//! What she chose for one list decides nothing about another.

use serde_json::{Value, json};

use crate::support::organizer::Organizer;

impl Organizer {
    #[track_caller]
    fn assert_stops(&self, list: &str, words: &str) {
        let complaint = self.import(list, "").unwrap_err();
        assert!(complaint.contains(words), "{complaint}");
    }
}

#[test]
fn a_column_that_was_skipped_in_a_side_list_is_a_question_in_the_main_one() {
    let her = Organizer::start();
    let main = |month, row| format!("ID,Name,Tags,Quiet,Rent {month}\n{row},600\n");
    her.import(&main("Jan", "3B,Ana Ruiz,north,"), "--opt-out Quiet")
        .unwrap();
    let side = "ID,Name,Tags,Quiet,Arrears\n3B,RUIZ A,batch-7,,90\n";
    her.import(side, "--skip Name --skip Tags --skip Quiet")
        .unwrap();
    her.import(side, "").unwrap();
    her.import(&main("Jan", "3B,Ana Ruiz,north,"), "").unwrap();
    let next = main("Feb", "3B,Ana Ruiz,south,yes");
    for words in ["“Name” was left out", "“Tags” was left out", "“Quiet” had"] {
        her.assert_stops(&next, words);
    }
    her.import(&next, "--name Name --groups Tags --opt-out Quiet")
        .unwrap();
    let ana = her.person("3B");
    assert!(ana.opted_out && ana.person.groups == ["south".into()].into());
    her.assert_stops(&main("Feb", "3B,Nora Newby,south,"), "same person");
}

#[test]
fn another_lists_opt_outs_are_a_question_and_opt_nobody_out() {
    let her = Organizer::start();
    her.import("ID,Name,Left\n1,Ana,\n", "").unwrap();
    her.import("ID,Left\n2,yes\n", "--opt-out Left").unwrap();
    for list in ["ID,Left,Right\n1,1,2\n", "ID,Name,Left\n1,Ana,1\n"] {
        her.assert_stops(list, "had opt-outs in another list");
        her.import(list, "--field Left").unwrap();
        her.import(list, "").unwrap();
    }
    assert!(!her.person("1").opted_out);
}

#[test]
fn a_status_that_she_chose_as_a_field_stays_one_in_that_list() {
    let her = Organizer::start();
    let list = "ID,Status\n1,No contact\n";
    her.import(list, "--field Status").unwrap();
    her.import(list, "").unwrap();
}

#[test]
fn one_newcomers_id_column_does_not_become_everyones() {
    let her = Organizer::start();
    her.import("ID,Name,Flat\n1,Ana Ruiz,2\n2,Bo Li,1\n", "")
        .unwrap();
    her.import("Flat,Name\n9,Cy Dunn\n", "--id Flat").unwrap();
    her.assert_stops("Flat,Arrears\n2,900\n1,0\n", "with --id");
    her.assert_stops("ID,Arrears\n9,900\n", "with --id");
    her.import("Flat,Arrears\n9,50\n", "").unwrap();
    her.import("ID,Arrears\n1,900\n3,0\n", "").unwrap();
}

#[test]
fn a_list_with_two_plain_columns_of_ids_is_a_question() {
    let her = Organizer::start();
    her.import("ID,Name\n1041,Ana Ruiz\n", "").unwrap();
    let form = "ID,Member no,Opted out\n1,1041,yes\n";
    her.assert_stops(form, "with --id");
    her.import(&form.replace("Member no", "MemberNo"), "--id MemberNo")
        .unwrap();
    assert!(her.person("1041").opted_out);
}

#[test]
fn a_heading_that_gave_ids_stands_for_nobodys_who_came_by_another() {
    let her = Organizer::start();
    her.import("Flat,Name\n12,Cy Dunn\n14,Di Wu\n", "--id Flat")
        .unwrap();
    her.import("Tenant,Arrears\n12,5\n", "--id Tenant").unwrap();
    her.import("ID,Name\n2,Bo Li\n14,Di Wu\n", "--id ID")
        .unwrap();
    let flat = |id| her.person(id).person.fields.remove("Flat");
    assert_eq!(
        ["2", "12", "14"].map(flat),
        [None, Some("12".into()), Some("14".into())]
    );
    her.assert_stops("Flat,Arrears\n2,900\n", "with --id");
}

#[test]
fn nor_does_it_follow_her_to_an_id_of_the_other_kind() {
    let her = Organizer::start();
    her.import("Flat,Name\n12,Cy Dunn\n", "--id Flat").unwrap();
    her.import("ID,Name\n2,Bo Li\n", "--id ID").unwrap();
    let cy: Value = her.client.get("people/12", &()).unwrap();
    let mut change = cy["person"].clone();
    (change["id"], change["uid"]) = ("3".into(), cy["uid"].clone());
    let refusal = her.client.post::<Value>("people", &[change]).unwrap_err();
    assert!(refusal.to_string().contains("has the old id"), "{refusal}");
    assert_eq!(her.person("12").person.fields["Flat"], "12");
    her.run("add 12 --new-id 3 --field Flat=");
    her.run("add 3 --field Flat=12");
    assert_eq!(her.person("3").person.fields["Flat"], "12");
}

#[test]
fn someone_who_was_added_by_hand_under_his_member_number_is_given_no_flat() {
    let her = Organizer::start();
    her.import("Flat,Name\n12,Cy Dunn\n", "--id Flat").unwrap();
    her.run("add 2 --name Bo");
    her.enrol("2");
    her.enrol("12");
    let flats = || her.client.get::<Value>("fields/Flat", &()).unwrap();
    let one = |value| json!({"value": value, "people": 1});
    assert_eq!(flats(), json!([one(""), one("12")]));
    her.assert_stops("Flat,Arrears\n2,900\n", "with --id");
    her.import("Flat,Arrears\n12,5\n14,0\n", "").unwrap();
    her.import("ID,Name\n1,Ana\n2,Bo\n", "--id ID").unwrap();
    assert!(her.person("2").person.fields.is_empty());
    assert_eq!(flats(), json!([one(""), one("12")]));
}

#[test]
fn a_new_id_is_not_taken_for_a_flat_or_an_address() {
    let her = Organizer::start();
    her.import("Flat,Name\n7,Cy\n12,Di\n", "--id Flat --id-digits 2")
        .unwrap();
    assert_eq!(her.person("07").person.fields["Flat"], "07");
    assert!(her.fails("add 07 --new-id 3"));
    her.run("add 07 --new-id 3 --field Flat=");
    her.run("add 3 --field Flat=07");
    her.run("add 12 --new-id 14 --field Flat=14");
    her.import("ID,Name\n1,Ana\n3,Cy\n", "--id ID").unwrap();
    let flat = |id| her.person(id).person.fields.remove("Flat").unwrap();
    assert_eq!(["3", "14"].map(flat), ["07", "14"]);

    let her = Organizer::start();
    her.import("Email,Name\ncy@x.org,Cy\n", "").unwrap();
    her.run("add cy@x.org --new-id cy@y.org");
    her.run("add cy@y.org --new-id 3");
    assert_eq!(her.person("3").person.fields["Email"], "cy@y.org");
}

#[test]
fn someone_who_moves_never_keeps_his_old_flat_unasked() {
    let her = Organizer::start();
    her.import("Flat,Name\n12,Cy\n", "--id Flat").unwrap();
    her.import("ID,Owed\n12,5\n", "--id ID").unwrap();
    // No list has said what this field is, as on a roster from 0.4.0.
    her.run("add 7 --name Di --field Unit=7");
    for (id, field, new) in [("12", "Flat", "14"), ("7", "Unit", "8")] {
        assert!(her.fails(&format!("add {id} --new-id {new}")), "{field}");
        her.run(&format!("add {id} --new-id {new} --field {field}={new}"));
        assert_eq!(her.person(new).person.fields[field], new);
    }
}

#[test]
fn an_answer_about_one_column_of_groups_or_names_does_not_decide_its_fellow() {
    let her = Organizer::start();
    her.import("ID,Tags,Last\n1,batch-7,RUIZ\n", "--skip Tags --skip Last")
        .unwrap();
    let list = "ID,First,Last,Group,Tags\n1,Ana,Ruiz,north,steward\n";
    let complaint = her.import(list, "--groups Tags --name Last").unwrap_err();
    assert!(
        complaint.contains("“First” may") && complaint.contains("“Group” may"),
        "{complaint}"
    );
    her.import(
        list,
        "--groups Tags --groups Group --name First --name Last",
    )
    .unwrap();
    let ana = her.person("1").person;
    assert_eq!((&*ana.name, ana.groups.len()), ("Ana Ruiz", 2));
}

#[test]
fn nor_does_one_about_a_column_that_was_guessed_to_be_a_field() {
    let her = Organizer::start();
    her.import("ID,Block\n1,A\n", "--groups Block").unwrap();
    let complaint = her.import("ID,Group,Block\n1,north,A\n", "--groups Block");
    assert!(complaint.unwrap_err().contains("“Group” may"));
}

#[test]
fn a_sign_up_sheet_that_came_first_does_not_key_the_main_list() {
    let her = Organizer::start();
    her.import("Email,Name\ncy@x.org,Cy Dunn\n", "").unwrap();
    her.assert_stops("ID,Name,Email\n1,Ana Ruiz,ana@x.org\n", "with --id");
    her.import("Email,Name\nana@x.org,Ana Ruiz\n", "").unwrap();
    her.assert_stops("ID,Name,Opted out\n1,A. Ruiz,yes\n", "with --id");
}

#[test]
fn someone_who_was_added_by_hand_does_not_lose_her_the_id_column() {
    let her = Organizer::start();
    her.run("add maria --name Maria");
    let list = |heading, values: [&str; 2]| {
        format!("Flat,ID,{heading}\n2,1,{}\n1,2,{}\n", values[0], values[1])
    };
    her.import(&list("Name", ["Ana Ruiz", "Bo Li"]), "--id Flat")
        .unwrap();
    her.import(&list("Jan", ["500", "0"]), "--id Flat").unwrap();
    her.assert_stops(&list("Feb", ["900", "0"]), "with --id");
    her.import(&list("Jan", ["700", "0"]), "").unwrap();
    assert_eq!(her.person("2").person.fields["Jan"], "700");
}

#[test]
fn the_first_list_is_checked_against_those_who_were_added_by_hand() {
    let her = Organizer::start();
    her.run("add 2 --name Ana");
    her.assert_stops("ID,Arrears\n2,900\n", "with --id");
    her.assert_stops("ID,Name\n1,Ana\n", "row 2 may be about “Ana”");
    her.import("ID,Name\n1,Bo\n2,Ana\n", "").unwrap();
}

#[test]
fn a_column_that_is_empty_this_month_is_asked_about_too() {
    let her = Organizer::start();
    her.import("ID,Block,Tenant\n1,A,Ana\n", "--groups Block --name Tenant")
        .unwrap();
    let list = "ID,Group,Block,Name,Tenant\n1,,A,,Ana\n";
    let complaint = her.import(list, "--groups Block --name Tenant");
    let complaint = complaint.unwrap_err();
    assert!(
        complaint.contains("“Group” may") && complaint.contains("“Name” may"),
        "{complaint}"
    );
    let all = "--groups Block --groups Group --name Tenant --skip Name";
    her.import(list, all).unwrap();
    her.import("ID,Group,Block,Name,Tenant\n1,north,A,,Ana\n", "")
        .unwrap();
    assert_eq!(her.person("1").person.groups.len(), 2);
}

#[test]
fn the_same_options_import_next_months_list() {
    let her = Organizer::start();
    for month in ["Jan", "Feb", "Mar"] {
        let list = format!("ID,Group,Block,Name,Tenant,{month}\n1,north,A,Elm Ltd,Ana,600\n");
        her.import(&list, "--groups Block --name Tenant").unwrap();
        let ana = her.person("1").person;
        assert_eq!((&*ana.name, ana.groups), ("Ana", ["A".into()].into()));
        assert_eq!(ana.fields["Group"], "north");
    }
}

#[test]
fn fewer_options_than_last_month_are_a_question() {
    let her = Organizer::start();
    let list = |month| format!("ID,Group,Block,{month}\n1,north,A,600\n");
    her.import(&list("Jan"), "--groups Block").unwrap();
    for (month, more) in [("Feb", "--groups Group"), ("Mar", "--skip Group")] {
        her.import(&list(month), &format!("--groups Block {more}"))
            .unwrap();
        let complaint = her.import(&list("Apr"), "--groups Block").unwrap_err();
        assert!(complaint.contains("“Group” may"), "{complaint}");
    }
}

#[test]
fn ditto_marks_in_three_columns_stop_the_import() {
    let her = Organizer::start();
    let list = "ID,Name,Street,Town,Zip\n1,Ana,Elm,Leeds,N1\n2,Bo,\",\",\"\n3,Cy,\",\",\"\n4,Di,Oak,York,N2\n";
    her.assert_stops(list, "joins several rows");
}
