//! Imports that are misread with no question. A refusal that asks would be right too.

use crate::support::organizer::Organizer;

#[test]
#[should_panic(expected = "open bug: borrowed-skip")]
fn a_name_that_was_skipped_in_a_side_list_is_read_in_the_main_one() {
    let her = Organizer::start();
    her.import("ID,Name,Rent Jan\n3B,Ana Ruiz,600\n", "")
        .unwrap();
    her.import("ID,Name,Arrears\n3B,A. Ruiz,90\n", "--skip Name")
        .unwrap();
    let is_asked = (her.import("ID,Name,Rent Feb\n3B,Noah New,700\n", "")).is_err();
    let is_read = her.person("3B").person.name == "Noah New";
    assert!(is_asked || is_read, "open bug: borrowed-skip");
}

#[test]
#[should_panic(expected = "open bug: wrong-id-unasked")]
fn one_newcomers_id_column_does_not_become_everyones() {
    let her = Organizer::start();
    her.import("ID,Name,Flat\n1,Ana Ruiz,2\n2,Bo Li,1\n", "")
        .unwrap();
    her.import("Flat,Name\n9,Cy Dunn\n", "--id Flat").unwrap();
    let _may_ask = her.import("Flat,Arrears\n2,900\n1,0\n", "");
    let has_anas = (her.person("2").person.fields.values()).any(|it| it == "900");
    assert!(!has_anas, "open bug: wrong-id-unasked");
}

#[test]
#[should_panic(expected = "open bug: quote-swallows-rows")]
fn a_stray_quotation_mark_swallows_no_row_of_a_file_with_spaces() {
    let her = Organizer::start();
    let list = "ID, Name, Notes, Flat\n1, Ana Ruiz,\"has key, 3B\n2, Bo Li, none, 1A\n\
        3, Cy Dunn, door 32\", 2C\n4, Di Wu, none, 5A\n";
    let is_right = her.import(list, "").is_err() || her.count() == 4;
    assert!(is_right, "open bug: quote-swallows-rows");
}
