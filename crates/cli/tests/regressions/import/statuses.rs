//! Nobody is invited on a guess: not under an unknown status, a new address, or a heading below the list.

use crate::support::organizer::Organizer;

#[track_caller]
fn assert_asks(her: &Organizer, list: &str, words: &str) {
    let complaint = her.import(list, "").unwrap_err();
    assert!(complaint.contains(words), "{complaint}");
}

#[test]
fn her_answer_about_a_status_is_remembered_for_that_value_alone() {
    let her = Organizer::start();
    let list = "ID,Name,Status\n1,Ana,enabled\n2,Bo,blocklisted\n3,Cy,Lapsed\n";
    assert_asks(&her, list, "--opt-out-if");
    let preview = "--send-if Status=lapsed --opt-out-if Status=blocklisted --preview";
    her.import(list, preview).unwrap();
    assert_asks(&her, list, "“blocklisted” in row 3, “Lapsed” in row 4");
    her.import(list, preview.trim_end_matches(" --preview"))
        .unwrap();

    let next = "ID,Name,Flat,Status\n4,Di,1A,Blocklisted\n5,Ed,2A,Lapsed\n";
    her.import(next, "").unwrap();
    let out = || ["1", "2", "3", "4", "5"].map(|id| her.person(id).opted_out);
    assert_eq!(out(), [false, true, false, true, false]);
    assert_asks(
        &her,
        &format!("{next}6,Flo,3A,Held\n"),
        "has “Held” in row 4;",
    );
    her.import(next, "--opt-out-if Status=Lapsed").unwrap();
    her.import(list, "").unwrap();
    assert_eq!(out(), [false, true, true, true, true]);
}

#[test]
fn a_status_that_is_on_the_roster_already_is_asked_about_too() {
    let her = Organizer::start();
    her.run("add 2 --name Bo --field Status=Suppressed");
    assert_asks(&her, "ID,Name,Status\n2,Bo,Suppressed\n", "“Suppressed”");
}

#[test]
fn someone_who_opted_out_does_not_come_back_under_a_new_id_unasked() {
    let her = Organizer::start();
    let top = "Email,Name,Phone\nbo@x.org,Bo Li,\n";
    her.import(&format!("{top}rosa@x.org,Rosa Quennell,07700 900123\n"), "")
        .unwrap();
    her.run("opt-out rosa@x.org");
    let words = "“Rosa Quennell” opted out under the id “rosa@x.org”";
    for row in [
        "r@y.org,\"QUENNELL, Rósa\",",
        "r@y.org,Rosa Quennell Gil,",
        "r@y.org,Rosa Vega,+44 7700 900123",
        "rosa@x.org,Rosa Quennell,\nr@y.org,Rosa Quennell,",
    ] {
        assert_asks(&her, &format!("{top}{row}\n"), words);
    }
    her.run("remove rosa@x.org");
    let list = format!("{top}r@y.org,Rosa Quennell,\nother@y.org,Rosa Quennell,\n");
    assert_asks(&her, &list, "“Rosa Quennell” opted out and was removed");
    her.import(&list, "--same-person r@y.org --new-person other@y.org")
        .unwrap();
    her.import(&list, "").unwrap();
    let out = ["r@y.org", "other@y.org"].map(|id| her.person(id).opted_out);
    assert_eq!(out, [true, false]);
}

#[test]
fn nor_once_she_is_removed_and_her_name_is_written_otherwise() {
    let her = Organizer::start();
    let list = |who: &str| format!("Email,Name,Phone\n{who}\n");
    her.import(&list("rosa@x.org,Rosa Quennell Gil,07700 900123"), "")
        .unwrap();
    her.run("opt-out rosa@x.org");
    her.run("remove rosa@x.org");
    for who in [
        "Rosa Quennell Gil,",
        "Rosa Quennell,",
        "Rosa María Quennell Gil,",
        "\"Quennell-Gil, Rosa\",",
        "R. Q.,+44 7700 900123",
        "R. Q.,07700.900.123",
    ] {
        assert_asks(&her, &list(&format!("r@y.org,{who}")), "was removed");
    }
    her.import(&list("r@y.org,Rosa Oak,07700 900124"), "")
        .unwrap();
    assert!(!her.person("r@y.org").opted_out);
}

#[test]
fn an_export_opts_out_by_what_she_changed_in_it_and_by_nothing_else() {
    let her = Organizer::start();
    let list = "ID,Name,Status,Notes\n1,Ana,subscribed,\n2,Bo,subscribed,\n3,Cy,unsubscribed,\n\
        4,Di,subscribed,cat\n";
    her.import(list, "").unwrap();
    her.run("opt-out --undo 3");
    let export = "id,name,opted out,Lantern status,Status,Notes\n1,Ana,no,enrolled,subscribed,\n\
        2,Bo,no,enrolled,subscribed,\n3,Cy,no,enrolled,unsubscribed,\n4,Di,no,enrolled,subscribed,cat\n";
    let out = || ["1", "2", "3", "4"].map(|id| her.person(id).opted_out);
    her.import(export, "").unwrap();
    assert_eq!(out(), [false; 4]);
    assert_asks(&her, &export.replace("cat", "opted-out"), "has “opted-out”");
    let with_column = |(line, cell): (&str, &str)| format!("{line},{cell}\n");
    let added = export
        .lines()
        .zip(["Subscribed", "x", "x", "x", ""])
        .map(with_column);
    assert_asks(&her, &String::from_iter(added), "has a blank in row 5");
    let edit = |line: &str| match line.contains("Bo") {
        true => line.replace("subscribed", "unsubscribed") + "\n",
        false => format!("{line}\n"),
    };
    her.import(&String::from_iter(export.lines().map(edit)), "")
        .unwrap();
    assert_eq!(out(), [false, true, false, false]);
}

#[test]
fn nor_does_she_stay_invitable_because_her_row_is_bad() {
    let her = Organizer::start();
    her.import("ID,Name\n1,Ana Ruiz\n2,Ben Oak\n", "").unwrap();
    let list = "ID,Name,Status\n1,Ana Ruiz,active\n,Ben Oak,unsubscribed\n";
    let complaint = her.import(list, "--skip-bad-rows").unwrap_err();
    for words in ["row 3 may opt someone out", "--skip-rows"] {
        assert!(complaint.contains(words), "{complaint}");
    }
    let said = her.import(list, "--skip-bad-rows --skip-rows 3").unwrap();
    assert!(said.contains("loses its opt-out"), "{said}");
}

#[test]
fn nor_by_having_a_second_row_in_the_file_that_opts_her_out() {
    let list =
        "ID,Name,Email,Status\nM-1,Ben Oak,b@x.org,unsubscribed\nM-3,Ben Oak,B@x.org,active\n";
    assert_asks(&Organizer::start(), list, "opted out under the id “M-1”");
}

#[test]
fn an_opt_out_counts_under_her_new_address_and_in_rows_that_are_skipped() {
    let her = Organizer::start();
    let top = "Email,Name,Phone,Opted out\nal@x.org,Al Roy,,\n";
    let rosa = "Rosa Gil,07700 900123";
    her.import(
        &format!("{top}rosa@x.org,{rosa},\nben@x.org,Ben Oak,,\n"),
        "",
    )
    .unwrap();
    let list = format!("{top}r@y.org,{rosa},yes\nFormer members,,,\nben@x.org,Ben Oak,,yes\n");
    let complaint = her.import(&list, "--skip-rows 5").unwrap_err();
    assert!(
        complaint.contains("the roster has “rosa@x.org”"),
        "{complaint}"
    );
    her.import(&list, "--skip-rows 5 --same-person r@y.org")
        .unwrap();
    let out = ["al@x.org", "rosa@x.org", "ben@x.org"].map(|id| her.person(id).opted_out);
    assert_eq!(out, [false, true, true]);
}

#[test]
fn nor_by_moving_to_another_flat_though_a_namesake_beside_her_is_no_question() {
    let her = Organizer::start();
    her.import("ID,Name,Opted out\n1,Rosa Gil,yes\n2,Bo Li,\n", "")
        .unwrap();
    her.import("ID,Name\n1,Rosa Gil\n2,Bo Li\n3,Rosa Gil\n", "")
        .unwrap();
    her.import(
        "ID,Name\n1,Cy Dale\n2,Rosa Gil\n3,Rosa Gil\n",
        "--renamed new",
    )
    .unwrap();
    let out = ["1", "2", "3"].map(|id| her.person(id).opted_out);
    assert_eq!(out, [false, true, false]);
}

#[test]
fn rows_that_she_kept_are_asked_about_again_only_under_a_note() {
    let her = Organizer::start();
    let list = "ID,Name\nM-1,Ana\nM-2,Bo\nmaria,Maria\n\nM-3,Cy\n";
    assert_asks(&her, list, "--keep-rows");
    her.import(list, "--keep-rows 4 --keep-rows 6").unwrap();
    her.import(list, "--skip-bad-rows --remove-missing")
        .unwrap();
    assert_eq!(her.count(), 4);
    assert_asks(&her, &format!("{list}M-4,Plumber\n"), "rows 6 to 7");
    let left = list.replace("\n\n", "\nLeft in May,\n");
    assert_asks(&her, &left, "is under “Left in May”");
    her.import(&left, "--skip-rows 6 --remove-missing").unwrap();
    assert_eq!(her.count(), 3);
}

#[test]
fn a_code_keeps_the_digits_that_a_spreadsheet_took() {
    let her = Organizer::start();
    let list = |row: &str| format!("ID,Ballot,Card,Zip,Phone,Rent\n1,{row}\n");
    her.import(
        &list("447700912345,1234567890123456,01021,+447700900123,1250"),
        "",
    )
    .unwrap();
    let mut fields = her.person("1").person.fields;
    for ballot in ["4.47701E+11", "447701000000", "447700912345.0"] {
        let worn = list(&format!("{ballot},1234567890123450,1021,447700900123,1300"));
        let said = her.import(&worn, "--skip-rounded-numbers").unwrap();
        assert!(said.contains("change nothing: 4"), "{said}");
        fields.insert("Rent".into(), "1300".into());
        assert_eq!(her.person("1").person.fields, fields);
    }
    her.import(&list("447700912346,9234567890123450,01022,,"), "")
        .unwrap();
    let new = Vec::from_iter(her.person("1").person.fields.into_values());
    assert_eq!(new, ["447700912346", "9234567890123450", "01022"]);
}

#[test]
fn what_she_adds_to_an_export_is_checked_like_any_files_cells() {
    let her = Organizer::start();
    her.import("ID,Name,Code\n1,Ana,447700912345\n", "")
        .unwrap();
    let export = |code: &str| format!("id,name,Lantern status,Code\n1,Ana,enrolled,{code}\n");
    assert_asks(&her, &export("4.47701E+11"), "has rounded");
    her.import(&export("#N/A"), "").unwrap();
    assert_eq!(her.person("1").person.fields["Code"], "447700912345");
    her.import(&export("447700912350"), "").unwrap();
    assert_eq!(her.person("1").person.fields["Code"], "447700912350");
    let copied = "id,name,Lantern status,Ballot\n1,Ana,enrolled,7\n2,Bo,enrolled,4.47701E+11\n";
    assert_asks(&her, copied, "has rounded");
}

#[test]
fn an_error_in_one_column_of_groups_keeps_only_that_columns_groups() {
    let her = Organizer::start();
    let list = |rows: &str| format!("ID,Name,Block,Committee\n{rows}");
    let options = "--groups Block --groups Committee";
    her.import(
        &list("1,Ana,Elm,Rent\n2,Bo,Elm,\n3,Cy,Elm,Rent\n4,Di,Oak,\n"),
        options,
    )
    .unwrap();
    her.import(
        &list("1,Ana,Oak,#N/A\n2,Bo,,#N/A\n3,Cy,Elm,Rent\n4,Di,Oak,\n"),
        options,
    )
    .unwrap();
    let groups = |id| Vec::from_iter(her.person(id).person.groups);
    assert_eq!([groups("1"), groups("2")], [vec!["Oak", "Rent"], vec![]]);
}
