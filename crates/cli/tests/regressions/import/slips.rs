//! Slips of the hand in ids and names of groups.

use crate::support::organizer::{Organizer, org};

fn succeeds(her: &Organizer, line: &str) -> bool {
    org(&her.root, line).output().unwrap().status.success()
}

#[test]
fn leaving_a_group_that_does_not_exist_is_refused() {
    let her = Organizer::start();
    her.run("add 1 --group North");
    her.run("add 2 --group South");
    assert!(!succeeds(&her, "add 1 --leave Nrth --group East"));
    assert!(!succeeds(&her, "add l --leave North"));
    her.run("add 1 --leave south");
    assert_eq!(her.person("1").person.groups, ["North".into()].into());
}

#[test]
fn an_id_that_is_typed_in_another_case_adds_nobody_unasked() {
    let her = Organizer::start();
    her.run("add M-102 --name Ana");
    succeeds(&her, "add m-102 --group North");
    succeeds(&her, "invite m-102");
    assert_eq!(her.count(), 1);
    her.run("add m-102 --name Bo --renamed new");
    assert_eq!(her.count(), 2);
    her.run("add M-103");
    her.run("add M-104");
    assert!(!succeeds(&her, "add M-103 --new-id m-104"));
    her.run("add M-103 --new-id m-103");
}

#[test]
fn a_group_can_be_renamed_to_another_spelling() {
    let her = Organizer::start();
    her.run("add 1 --group NORTH");
    her.run("rename group NORTH west");
    her.run("rename group west north");
    assert!(her.person("1").person.groups.contains("north"));
    her.run("add 2 --group north");
    succeeds(&her, "rename group north North");
    her.run("add 3 --group NORTH");
    assert_eq!(her.person("2").person.groups, her.person("3").person.groups);
    let groups = her.person("1").person.groups;
    assert!(groups.contains("North"));
}

#[test]
fn a_choice_for_a_list_with_no_blanks_opts_out_no_blank_in_the_next() {
    let her = Organizer::start();
    let list = "id,Name,Subscribed\n1,Ana,yes\n";
    her.import(list, "--opt-out Subscribed").unwrap();
    let question = her.import(&format!("{list}2,Bo Li,\n"), "").unwrap_err();
    assert!(question.contains("has a blank in row 3"), "{question}");
}

#[test]
fn a_field_and_a_value_can_be_renamed_to_another_spelling() {
    let her = Organizer::start();
    her.import("id,Name,lang\n1,Ana,espanol\n2,Bo,ESPANOL\n", "")
        .unwrap();
    her.enrol("1");
    her.run("send --all --merge --at 1h --only lang=espanol {{lang}}");
    succeeds(&her, "rename field lang Lang");
    succeeds(&her, "rename value lang espanol Español");
    for id in ["1", "2"] {
        assert_eq!(
            her.person(id).person.fields,
            [("Lang".into(), "Español".into())].into()
        );
    }
    succeeds(&her, "rename field Lang Tongue");
    assert!(her.run("sent").contains("{{Tongue}}"));
    let heading = her.import("id,NAME\n1,Ana\n", "--rename-field Name NAME");
    assert!(heading.unwrap_err().contains("stands for"));
}

#[test]
fn codes_that_come_in_two_sheets_are_all_new_until_they_are_used_or_replaced() {
    let her = Organizer::start();
    let import = |ids: &[u32], vote: &str| {
        let rows = ids.iter().map(|id| format!("{id},{vote}-{id}\n"));
        her.import(&format!("ID,Code\n{}", String::from_iter(rows)), "")
            .unwrap();
    };
    let is_refused = || {
        let draft = serde_json::json!({"to": "everyone", "text": "{{Code}}", "merge": true});
        her.client
            .post::<serde_json::Value>("alerts", &draft)
            .is_err()
    };
    import(&[1, 2, 3], "LAST");
    her.enrol("1");
    assert!(!is_refused());
    import(&[1, 4], "NEXT");
    her.enrol("4");
    import(&[2, 3], "NEXT");
    assert!(!is_refused());
    import(&[1], "USED");
    assert!(!is_refused());
    import(&[2, 3, 4], "LATER");
    assert!(is_refused());
    import(&[1], "LATER");
    import(&[2, 3, 4], "REISSUED");
    assert!(is_refused());
}

fn codes(ids: impl IntoIterator<Item = u32>, vote: &str) -> String {
    let rows = ids.into_iter().map(|id| format!("{id},{vote}-{id}\n"));
    format!("ID,Code\n{}", String::from_iter(rows))
}

/// Ten people have the first vote's codes. Only the first of them is enrolled, and this text waits for her.
fn with_waiting(text: &str) -> Organizer {
    let her = Organizer::start();
    her.import(&codes(1..=10, "ONE"), "").unwrap();
    her.enrol("1");
    her.run(&format!("send --all --merge --at 1h {text}"));
    her
}

fn may_send_ballot(her: &Organizer) -> bool {
    let draft = serde_json::json!({"to": "everyone", "text": "Now {{Code}}", "merge": true});
    (her.client.post::<serde_json::Value>("alerts", &draft)).is_ok()
}

#[test]
fn a_code_that_was_mended_for_one_vote_does_not_go_in_the_next() {
    for (mended, options, row) in [(1, "", ""), (3, "--new-values", ""), (3, "", "1,#N/A\n")] {
        let her = with_waiting("{{Code}}");
        her.import(&codes(1..=mended, "MENDED"), options).unwrap();
        her.import(&(codes(4..=10, "TWO") + row), "").unwrap();
        assert!(!may_send_ballot(&her), "{mended} {options} {row}");
    }
}

#[test]
fn a_waiting_ballot_may_take_new_codes_from_two_sheets() {
    let her = with_waiting("{{Code}}");
    for ids in [1..=3, 4..=10] {
        her.import(&codes(ids, "AGAIN"), "--new-values").unwrap();
    }
    assert!(may_send_ballot(&her));
}

#[test]
fn an_alert_that_merges_no_code_may_end_between_two_sheets_of_them() {
    let her = with_waiting("{{Code}}");
    let greeting = serde_json::json!({"to": "everyone", "text": "{{id}}", "merge": true, "send_in_ms": 3_600_000});
    let greeting: serde_json::Value = her.client.post("alerts", &greeting).unwrap();
    her.import(&codes(1..=3, "TWO"), "").unwrap();
    her.run(&format!("cancel {}", greeting["alert"].as_str().unwrap()));
    her.import(&codes(4..=10, "TWO"), "").unwrap();
    assert!(may_send_ballot(&her));
}

#[test]
#[should_panic(expected = "open bug: newcomers-sheet-comes-first")]
fn the_first_of_two_sheets_of_codes_may_have_only_newcomers() {
    let her = with_waiting("{{Code}}");
    her.import(&codes(11..=13, "TWO"), "").unwrap();
    her.enrol("11");
    her.import(&codes(1..=10, "TWO"), "").unwrap();
    assert!(
        may_send_ballot(&her),
        "open bug: newcomers-sheet-comes-first"
    );
}
