//! An import opts out, or takes a group away, only where that is certain or she has said so.

use serde_json::{Value, json};

use crate::support::organizer::Organizer;

fn groups(her: &Organizer, id: &str) -> String {
    Vec::from_iter(her.person(id).person.groups).join("/")
}

#[test]
fn the_status_of_something_else_opts_out_only_if_she_says_so() {
    let her = Organizer::start();
    for (id, heading) in [("1", "Strike_status"), ("2", "can2_sms_status")] {
        let list = format!("ID,Name,{heading}\n{id},Member {id},Opted out\n9,Di Wu,Pledged\n");
        let complaint = her.import(&list, "").unwrap_err();
        assert!(
            complaint.contains("may say who has opted out"),
            "{complaint}"
        );
        her.import(&list, &format!("--field {heading}")).unwrap();
        her.import(&list, "").unwrap();
        assert!(!her.person(id).opted_out);
        let options = format!("--opt-out {heading} --send-if {heading}=Pledged");
        her.import(&list, &options).unwrap();
        assert_eq!([id, "9"].map(|it| her.person(it).opted_out), [true, false]);
    }
}

#[test]
fn a_column_that_she_chose_as_a_field_opts_nobody_out() {
    let her = Organizer::start();
    let list = "ID,Name,Status\n1,Bo Li,Opted out\n";
    her.import(list, "--field Status").unwrap();
    assert!(!her.person("1").opted_out);
    assert!(
        her.import(list, "")
            .unwrap_err()
            .contains("who has opted out")
    );
}

#[test]
fn the_same_command_again_replaces_only_the_groups_that_its_column_gave() {
    let her = Organizer::start();
    let list = |block| format!("Nr,Name,Block\n2,Lan Lord,{block}\n");
    her.import(&list("Oak"), "--id Nr --groups Block").unwrap();
    her.run("add 2 --group Landlords");
    her.import(&list("Elm"), "--id Nr --groups Block").unwrap();
    assert_eq!(groups(&her, "2"), "Elm/Landlords");
}

#[test]
fn a_row_that_loses_gives_no_group_where_the_winner_has_one() {
    let her = Organizer::start();
    let list = "ID,Flat,Building,Tags\n1,1B,north,a\n1,7C,south,b\n\
        2,2A,north,a\n2,2A,south,b\n3,3A,north,a\n3,4A,south,\n";
    for (winner, expected) in [
        ("last", ["b/south", "a/b/south", "a/south"]),
        ("first", ["a/north", "a/b/north", "a/north"]),
    ] {
        let options = format!("--groups Building --groups Tags --repeats {winner}");
        her.import(list, &options).unwrap();
        assert_eq!(["1", "2", "3"].map(|id| groups(&her, id)), expected);
    }
}

#[test]
fn spaces_and_leading_zeros_do_not_change_who_gets_an_alert() {
    let her = Organizer::start();
    let list = "ID,Postcode,Flat,Groups\n1,SW1A 1AA,1A,Block A\n2,SW1A1AA,01A,BlockA\n3,N1 9GU,10A,Block B\n";
    her.import(list, "").unwrap();
    ["1", "2", "3"].into_iter().for_each(|id| her.enrol(id));
    let only = |field, value| json!([{"field": field, "values": [value]}]);
    for (key, value, count) in [
        ("only", only("Postcode", "SW1A 1AA"), 2),
        ("only", only("Post code", "n19gu"), 1),
        ("only", only("Flat", "1A"), 2),
        ("except_groups", json!(["Block A"]), 1),
    ] {
        let draft = json!({"to": {"mix": {"everyone": true, key: value}}, "text": "x"});
        let preview: Value = her.client.post("previews", &draft).unwrap();
        assert_eq!(preview["recipients"], count, "{draft}");
    }
}

#[test]
fn groups_under_a_new_heading_are_added_or_replace_hers_as_the_organizer_says() {
    let her = Organizer::start();
    let blocks = "ID,Block\n1,Elm\n2,Elm\n3,Oak\n";
    her.import(blocks, "--groups Block").unwrap();
    // By the second list, the heading has given Oak and still not Elm.
    for (id, answer, expected) in [("1", "replace", "Oak"), ("2", "keep", "Elm/Oak")] {
        let list = format!("ID,Moved\n{id},Oak\n");
        let complaint = her.import(&list, "--groups Moved").unwrap_err();
        assert!(complaint.contains("replace groups"), "{complaint}");
        assert_eq!(groups(&her, id), "Elm");
        let options = format!("--groups Moved --{answer}-groups");
        her.import(&list, &options).unwrap();
        her.import(&list, "--groups Moved").unwrap();
        assert_eq!(groups(&her, id), expected);
    }
}

#[test]
fn names_that_differ_in_their_spaces_may_be_two_people() {
    let her = Organizer::start();
    her.import("id,name,Tenant\na,Lin An,Lin An\n", "").unwrap();
    her.enrol("a");
    let complaint = her.import("id,Tenant\na,Li Nan\n", "").unwrap_err();
    assert!(complaint.contains("same person"), "{complaint}");
    let repeats = "id,name,Groups\nb,Lin An,Elm\nb,Li Nan,\n";
    her.import(repeats, "--repeats last").unwrap();
    assert_eq!(groups(&her, "b"), "");
}

#[test]
fn a_second_list_of_movers_to_a_new_group_asks_or_moves_them() {
    let her = Organizer::start();
    her.import("ID,Block\n1,Elm\n2,Elm\n3,Oak\n", "--groups Block")
        .unwrap();
    her.import("ID,Moved\n1,Ash\n", "--groups Moved --replace-groups")
        .unwrap();
    let asks = her.import("ID,Moved\n2,Ash\n", "--groups Moved").is_err();
    assert!(asks || groups(&her, "2") == "Ash");
}

#[test]
fn a_heading_is_asked_about_until_she_has_said_that_it_adds() {
    let her = Organizer::start();
    her.import("ID,Groups\n1,Elm\n2,Elm\n", "").unwrap();
    let import = |id, more| {
        let options = format!("--groups Team{more}");
        her.import(&format!("ID,Team\n{id},Repairs\n"), &options)
    };
    import("3", "").unwrap();
    assert!(import("1", "").unwrap_err().contains("replace groups"));
    import("1", " --keep-groups").unwrap();
    import("2", "").unwrap();
    assert_eq!(groups(&her, "2"), "Elm/Repairs");
}
