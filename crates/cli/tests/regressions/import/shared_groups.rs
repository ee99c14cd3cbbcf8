//! Two columns that give the same groups: where she lives, and where she helps.

use crate::support::organizer::{Organizer, org};

const BOTH: &str = "--groups Block --groups Helps";
const SECOND: &str = "--groups Helps --keep-groups";

fn with(list: &str, options: &str) -> Organizer {
    let her = Organizer::start();
    her.import(list, options).unwrap();
    her
}

/// Her groups, and what an alert merges for each heading. A dash is no value.
fn details(her: &Organizer, id: &str) -> String {
    let person = her.person(id);
    if person.stage != lantern_agent::Stage::Enrolled {
        her.enrol(id);
    }
    let merged = ["Block", "Helps"].map(|heading| {
        let line = format!("send --to {id} --merge --preview <{{{{{heading}}}}}>");
        let said = org(&her.root, &line).output().unwrap().stdout;
        let said = String::from_utf8(said).unwrap();
        let value = said.rsplit_once('<').and_then(|it| it.1.split_once('>'));
        let value = value
            .map(|it| it.0)
            .filter(|it| !it.is_empty() && !it.contains('{'));
        value.unwrap_or("-").to_owned()
    });
    let groups = Vec::from_iter(person.person.groups).join("+");
    format!("{groups}: {}", merged.join(" / "))
}

#[track_caller]
fn assert_reaches(her: &Organizer, only: &str, count: &str) {
    let said = her.run(&format!("send --all --only {only} --yes Hello"));
    assert!(said.contains(&format!("for {count}")), "{said}");
}

#[test]
fn a_blank_takes_no_value_from_another_column_of_the_same_groups() {
    let list = "ID,Name,Block,Helps\n1,Ana,Oak,Elm\n2,Cy,,Oak\n3,Di,Elm,Oak;Ash\n";
    let her = with(list, BOTH);
    assert_eq!(details(&her, "1"), "Elm+Oak: Oak / Elm");
    assert_eq!(details(&her, "2"), "Oak: - / Oak");
    assert_eq!(details(&her, "3"), "Ash+Elm+Oak: Elm / Ash, Oak");
    assert_reaches(&her, "Block=Oak", "1 person");
    assert_reaches(&her, "Helps=Oak", "2 people");
    her.run("rename group Oak Yew");
    assert_eq!(details(&her, "2"), "Yew: - / Yew");
    assert_eq!(details(&her, "3"), "Ash+Elm+Yew: Elm / Ash, Yew");
}

#[test]
fn a_sheet_of_newcomers_takes_nobodys_block_away() {
    let her = with("ID,Name,Block\n1,Ana,Elm\n", "--groups Block");
    let newcomers = "ID,Name,Block,Helps\n2,Bo,Elm,Oak\n3,Cy,Oak,Elm\n";
    her.import(newcomers, BOTH).unwrap();
    her.run("add 4 --group Elm");
    assert_eq!(details(&her, "1"), "Elm: Elm / -");
    assert_eq!(details(&her, "4"), "Elm: Elm / -");
    her.enrol("2");
    assert_reaches(&her, "Block=Elm", "3 people");
}

#[test]
fn an_error_keeps_only_what_she_had_under_its_own_heading() {
    let list = |rows: &str| format!("ID,Name,Block,Helps\n{rows}");
    let her = with(&list("1,Ana,Elm,\n2,Bo,Elm,Elm\n3,Di,Oak,Elm\n"), BOTH);
    let moved = list("1,Ana,Oak,#N/A\n2,Bo,Oak,#N/A\n3,Di,Oak,Elm\n");
    her.import(&moved, "").unwrap();
    assert_eq!(details(&her, "1"), "Oak: Oak / -");
    assert_eq!(details(&her, "2"), "Elm+Oak: Oak / Elm");
}

#[test]
fn each_of_two_sheets_changes_only_its_own_column() {
    let blocks = "ID,Name,Block\n1,Ana,Elm\n2,Bo,Oak\n3,Di,Elm\n4,Ed,Oak\n";
    let her = with(blocks, "--groups Block");
    let helpers = "ID,Name,Helps\n2,Bo,Elm\n3,Di,Elm\n4,Ed,Oak\n";
    let question = her.import(helpers, "--groups Helps").unwrap_err();
    assert!(question.contains("keep groups"), "{question}");
    her.import(helpers, SECOND).unwrap();
    for _ in 0..2 {
        assert_eq!(details(&her, "1"), "Elm: Elm / -");
        assert_eq!(details(&her, "2"), "Elm+Oak: Oak / Elm");
        assert_eq!(details(&her, "3"), "Elm: Elm / Elm");
        her.import(blocks, "").unwrap();
    }
    her.import("ID,Name,Helps\n2,Bo,\n3,Di,Oak\n", "").unwrap();
    her.import("ID,Name,Block\n4,Ed,Elm\n", "").unwrap();
    assert_eq!(details(&her, "2"), "Oak: Oak / -");
    assert_eq!(details(&her, "3"), "Elm+Oak: Elm / Oak");
    assert_eq!(details(&her, "4"), "Elm+Oak: Elm / Oak");
}

#[test]
fn a_column_that_only_has_a_new_heading_asks_nothing_and_goes_on_moving_people() {
    let her = with("ID,Name,Block\n1,Ana,Elm\n2,Bo,Oak\n", "--groups Block");
    let list = |block: &str| format!("ID,Name,Building\n1,Ana,{block}\n2,Bo,Oak\n");
    her.import(&list("Elm"), "--groups Building").unwrap();
    her.import(&list("Oak"), "").unwrap();
    assert_eq!(details(&her, "1"), "Oak: Oak / -");
}

#[test]
fn edits_by_hand_keep_groups_and_copies_in_step() {
    let list = "ID,Name,Block,Helps\n1,Ana,Oak,Elm\n2,Bo,Elm,Ash\n3,Cy,Ash,\n";
    let her = with(list, BOTH);
    her.run("add 1 --leave Oak --group Ash");
    her.run("add 2 --field Block=Oak");
    her.run("add 3 --field Helps=Ash");
    assert_eq!(details(&her, "1"), "Ash+Elm: Ash / Elm");
    assert_eq!(details(&her, "2"), "Ash+Oak: Oak / Ash");
    assert_eq!(details(&her, "3"), "Ash: Ash / Ash");
    her.run("add 1 --leave Elm");
    assert_eq!(details(&her, "1"), "Ash: Ash / -");
}

#[test]
fn a_value_that_is_cleared_by_hand_takes_its_group_along() {
    let her = with("ID,Name,Block\n1,Ana,Oak\n2,Bo,Elm\n", "--groups Block");
    her.import("ID,Name,Helps\n1,Ana,Elm\n2,Bo,Elm\n", SECOND)
        .unwrap();
    let unaware = serde_json::json!([{"id": "1", "name": "Ana", "groups": ["Elm", "Oak"]}]);
    (her.client.post::<serde_json::Value>("people", &unaware)).unwrap();
    assert_eq!(details(&her, "1"), "Elm+Oak: Oak / Elm");
    for (id, left) in [("1", "Oak: Oak / -"), ("2", "Elm: Elm / -")] {
        her.run(&format!("add {id} --field Helps="));
        assert_eq!(details(&her, id), left);
    }
}

#[test]
fn a_second_column_whose_first_sheet_has_only_newcomers_asks_when_it_differs() {
    let her = with("ID,Name,Block\n1,Ana,Oak\n2,Bo,Elm\n", "--groups Block");
    let helpers = "ID,Name,Helps\n8,Vi,Elm\n9,Wu,Oak\n";
    for _ in 0..2 {
        her.import(helpers, "--groups Helps").unwrap();
    }
    let helpers = format!("{helpers}1,Ana,Elm\n");
    let question = her.import(&helpers, "").unwrap_err();
    assert!(question.contains("keep groups"), "{question}");
    her.import(&helpers, "--keep-groups").unwrap();
    her.import(&helpers, "").unwrap();
    assert_eq!(details(&her, "1"), "Elm+Oak: Oak / Elm");
    assert_eq!(details(&her, "2"), "Elm: Elm / -");
}

#[test]
#[should_panic(expected = "open bug: first-helpers-count-as-residents")]
fn the_newcomers_of_a_second_columns_first_sheet_have_nothing_under_the_first() {
    let her = with("ID,Name,Block\n1,Ana,Oak\n2,Bo,Elm\n", "--groups Block");
    let helpers = "ID,Name,Helps\n8,Vi,Elm\n";
    her.import(helpers, "--groups Helps").unwrap();
    her.import(helpers, SECOND).unwrap();
    let hers = details(&her, "8");
    assert_eq!(
        hers, "Elm: - / Elm",
        "open bug: first-helpers-count-as-residents"
    );
}

#[test]
fn either_of_two_columns_goes_on_moving_people_under_a_new_heading() {
    for (block, helps) in [("Building", "Helps"), ("Block", "Assists")] {
        let rows = |hers: &str| format!("1,Ana,Oak,Elm\n2,Bo,Elm,Oak\n3,Di,{hers}\n");
        let her = with(&format!("ID,Name,Block,Helps\n{}", rows("Elm,Elm")), BOTH);
        let import = |hers: &str| {
            let list = format!("ID,Name,{block},{helps}\n{}", rows(hers));
            her.import(&list, &format!("--groups {block} --groups {helps}"))
        };
        assert!(import("Oak,Oak").unwrap_err().contains("keep groups"));
        import("Elm,Elm").unwrap();
        import("Oak,Oak").unwrap();
        let groups = ["1", "3"].map(|id| Vec::from_iter(her.person(id).person.groups));
        assert_eq!(groups, [vec!["Elm", "Oak"], vec!["Oak"]]);
    }
}

const RETITLED: &str = "--groups Building --groups Helps";

fn list(heading: &str, rows: &str) -> String {
    format!("ID,Name,{heading},Helps\n{rows}")
}

#[test]
fn one_column_moves_people_under_each_of_its_headings() {
    let rows = "1,Ana,Oak,Elm\n2,Bo,Elm,Oak\n3,Cy,Elm,\n4,Di,Elm,\n5,Ed,Elm,\n";
    let her = with(&list("Block", rows), BOTH);
    let some = list("Building", "1,Ana,Oak,Elm\n2,Bo,Elm,Oak\n5,Ed,#N/A,\n");
    her.import(&some, RETITLED).unwrap();
    let movers = list("Building", "3,Cy,Oak,\n5,Ed,Oak,\n");
    her.import(&movers, "").unwrap();
    her.run("add 4 --field Building=Oak");
    her.import(&list("Block", "2,Bo,Oak,\n"), "").unwrap();
    assert_eq!(details(&her, "1"), "Elm+Oak: Oak / Elm");
    for id in ["2", "3", "4", "5"] {
        assert_eq!(details(&her, id), "Oak: Oak / -");
    }
    assert_reaches(&her, "Building=Oak", "5 people");
    assert_reaches(&her, "Block=Oak", "5 people");
}

#[test]
fn a_column_that_was_retitled_stays_apart_from_a_second_that_comes_later() {
    let list = |heading: &str, his: &str| format!("ID,Name,{heading}\n1,Ana,Oak\n2,Bo,{his}\n");
    let her = with(&list("Block", "Elm"), "--groups Block");
    (her.import(&list("Building", "Elm"), "--groups Building")).unwrap();
    (her.import("ID,Name,Helps\n1,Ana,Elm\n2,Bo,Elm\n", SECOND)).unwrap();
    her.import(&list("Building", "Oak"), "").unwrap();
    assert_eq!(details(&her, "2"), "Elm+Oak: Oak / Elm");
    her.import("ID,Name,Helps\n2,Bo,\n", "").unwrap();
    assert_eq!(details(&her, "1"), "Elm+Oak: Oak / Elm");
    assert_eq!(details(&her, "2"), "Oak: Oak / -");
}

#[test]
fn a_new_heading_that_came_with_newcomers_moves_people_once_she_has_said_so() {
    let her = with(
        &list("Block", "1,Ana,Oak,Elm\n2,Bo,Elm,\n3,Cy,Elm,\n"),
        BOTH,
    );
    let import = |rows, options| her.import(&list("Building", rows), options);
    import("4,Di,Elm,Elm\n", RETITLED).unwrap();
    assert!(
        import("2,Bo,Oak,\n", "")
            .unwrap_err()
            .contains("keep groups")
    );
    import("2,Bo,Oak,\n", "--replace-groups").unwrap();
    import("3,Cy,Oak,\n", "").unwrap();
    assert_eq!(details(&her, "3"), "Oak: Oak / -");
    assert_eq!(details(&her, "4"), "Elm: Elm / Elm");
}

#[test]
fn a_new_heading_that_may_be_either_column_is_refused() {
    let her = with(&list("Block", "1,Ana,Oak,Elm\n2,Bo,Elm,Oak\n"), BOTH);
    let refusal = her.import(
        "ID,Name,Building\n1,Ana,Oak\n",
        "--groups Building --replace-groups",
    );
    assert!(refusal.unwrap_err().contains("the heading that it had"));
}

#[test]
fn groups_follow_a_copy_whatever_else_the_edit_changes() {
    let her = with(&list("Block", "1,Ana,Oak,Elm\n2,Bo,Elm,Ash\n"), BOTH);
    her.run("add 1 --field Helps=Ash --group Stewards");
    her.run("add 2 --field Block=Oak --field Helps=");
    assert_eq!(details(&her, "1"), "Ash+Oak+Stewards: Oak / Ash");
    assert_eq!(details(&her, "2"), "Oak: Oak / -");
}

#[test]
fn someone_new_has_just_the_groups_that_he_is_given() {
    let rows = "1,Ana,Oak,Elm\n2,Bo,Oak,Elm\n3,Cy,Oak,Elm\n4,Di,Elm,Oak\n";
    let her = with(&list("Block", rows), BOTH);
    her.run("add 1 --name Zed --renamed new --group Oak");
    her.run("add 2 --name Yan --renamed new --field Block=Oak");
    let posted =
        serde_json::json!([{"id": "3", "name": "Xi", "renamed": "new", "groups": ["Elm"]}]);
    (her.client.post::<serde_json::Value>("people", &posted)).unwrap();
    assert_eq!(details(&her, "1"), "Oak: Oak / -");
    assert_eq!(details(&her, "2"), "Oak: Oak / -");
    assert_eq!(details(&her, "3"), "Elm: Elm / -");
}

#[test]
fn a_script_that_knows_of_no_copies_takes_nobody_out_of_a_group() {
    let her = with(&list("Block", "1,Ana,Oak,Elm\n2,Bo,Elm,Oak\n"), BOTH);
    let known = her.person("1");
    let posted = serde_json::json!([{
        "id": "1", "name": "Ana", "uid": known.uid, "version": known.version,
        "groups": ["Elm", "Oak"], "fields": {"Floor": "3"},
    }]);
    (her.client.post::<serde_json::Value>("people", &posted)).unwrap();
    assert_eq!(details(&her, "1"), "Elm+Oak: Oak / Elm");
}

#[test]
fn an_edit_may_name_a_new_block_or_clear_a_value_under_its_new_heading() {
    let rows = "1,Ana,Oak,Elm\n2,Bo,Elm,Oak\n";
    let her = with(&list("Block", &format!("{rows}3,Cy,Oak,Elm\n")), BOTH);
    her.import(&list("Building", rows), RETITLED).unwrap();
    her.run("add 1 --field Building=Pine");
    her.run("add 3 --field Building=");
    assert_eq!(details(&her, "1"), "Elm+Pine: Pine / Elm");
    assert_eq!(details(&her, "3"), "Elm: - / Elm");
}
