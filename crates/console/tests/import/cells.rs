//! Values that a program has altered on the way.

use rust_xlsxwriter::{Format, Workbook};

use crate::support::{assert_stops, people, read, report};

const GO_ON: &str = "skip_rounded_numbers=true";

#[test]
fn a_rounded_number_is_a_question_and_replaces_nothing() {
    let first = |file: &str| {
        let (list, report) = read(file, GO_ON).unwrap();
        let entry = list.entries().next().unwrap().unwrap();
        (list, entry, report)
    };
    let before = first("id;Ballot;Group\n1;447700912345;North\n").1.person;
    for rounded in [
        "4.47701E+11",
        "4,47701E+11",
        "4.5e+11",
        "4.47701E11",
        "4E+11",
        "-4.47700912345E+017",
    ] {
        let file = format!("id;Ballot;Group\n1;{rounded};{rounded}\n");
        assert_stops(&file, "", &format!("row 2: “Ballot” is “{rounded}”"));
        let (list, entry, report) = first(&file);
        assert!(entry.person.fields.is_empty(), "{rounded}");
        assert_eq!(list.update(&before, &entry).unwrap(), before);
        assert!(report.unread.first[0].contains("has rounded"));
    }
    assert_eq!(
        people("id,a,b,c\n1,4E11,E+1,2+2\n", ""),
        ["1//a=4E11/b=E+1/c=2+2"]
    );
}

#[test]
fn a_workbooks_long_number_is_read_whole_or_not_at_all() {
    let mut book = Workbook::new();
    let sheet = book
        .add_worksheet()
        .write_row(0, 0, ["id", "a", "b"])
        .unwrap();
    sheet.write_row(1, 0, [1.0, 447_700_912_345.0]).unwrap();
    let scientific = Format::new().set_num_format("0.00E+00");
    sheet.write_with_format(1, 2, 12_345, &scientific).unwrap();
    let file = book.save_to_buffer().unwrap();
    assert_eq!(people(&file, GO_ON), ["1//a=447700912345"]);
    assert!(report(&file, GO_ON).unread.first[0].contains("“1.23E+04”, which"));
}

fn with_codes(codes: &str) -> String {
    let rows = (codes.split(' ').enumerate()).map(|(id, code)| format!("{id};{code}\n"));
    format!("id;Code\n{}", String::from_iter(rows))
}

#[test]
fn long_codes_that_were_ended_with_zeros_are_rounded_numbers() {
    for codes in [
        "1234567890123450000",
        "12345678901234500 447701234567",
        "1234567890123450 9876543210987650",
        "1,234,567,890,123,450,000",
    ] {
        assert_stops(with_codes(codes), "", "choose to skip rounded numbers");
        assert_eq!(people(with_codes(codes), GO_ON)[0], "0/");
    }
    assert_stops("id,name\n1234567890123450000,Ana\n", GO_ON, "has rounded");
    let mut book = Workbook::new();
    let sheet = book.add_worksheet().write_row(0, 0, ["id", "a"]).unwrap();
    let whole = Format::new().set_num_format("0");
    sheet.write(1, 0, 1).unwrap();
    sheet
        .write_with_format(1, 1, 1.234_567_890_123_45e18, &whole)
        .unwrap();
    assert_stops(book.save_to_buffer().unwrap(), "", "cannot be read exactly");
}

#[test]
fn real_long_codes_may_end_in_zeros() {
    for codes in [
        "1234567890123450",
        "2027000000000000000 2027000000000000001 2027000000000000002",
        "1234567890123450 9876543210987650 1111222233334444",
        "123456789012000 987654321098000",
        "0034567890123450000",
        "'1234567890123450000",
    ] {
        let first = codes.split(' ').next().unwrap().trim_start_matches('\'');
        assert_eq!(people(with_codes(codes), "")[0], format!("0//Code={first}"));
    }
}

#[test]
fn a_code_that_was_cut_among_whole_ones_is_not_stored() {
    let codes = with_codes("1234567890123450000 9876543210987654321");
    assert_stops(&codes, "", "choose to skip rounded numbers");
    assert_eq!(people(codes, GO_ON), ["0/", "1//Code=9876543210987654321"]);
}

#[test]
fn a_long_list_may_have_as_many_codes_that_end_in_zeros_as_chance_gives() {
    let codes = |cut: u64| {
        let code = |it: u64| 1_000_000_000_000_003 + it * 7_919_007;
        let all = (0..1_000).map(|it| {
            if it < cut {
                code(it) / 10 * 10
            } else {
                code(it)
            }
        });
        with_codes(&Vec::from_iter(all.map(|it| it.to_string())).join(" "))
    };
    assert_eq!(people(codes(0), "").len(), 1_000);
    assert_stops(codes(100), "", "choose to skip rounded numbers");
}

#[test]
#[should_panic(expected = "open bug: cut-code-among-whole")]
fn a_code_that_lost_one_digit_among_whole_ones_is_not_stored() {
    let people = people(with_codes("1234567890123450 9876543210987654"), GO_ON);
    assert_eq!(people[1], "1//Code=9876543210987654");
    assert_eq!(people[0], "0/", "open bug: cut-code-among-whole");
}

#[test]
fn a_space_before_a_quoted_cell_is_no_part_of_it() {
    let list = "\"id\", \"name\", \"note\"\r\n \"1\",  \"Li, Bo\" ,\t\"a \"\"key\"\", \"\"spare\"\"\nupstairs\"\r\n\
        2, \"Ana\" Ruiz,\"said, \"\"no\"\"\"\r\n";
    let expected = [
        "1/Li, Bo/note=a \"key\", \"spare\"\nupstairs",
        "2/\"Ana\" Ruiz/note=said, \"no\"",
    ];
    assert_eq!(people(list, ""), expected);
    assert_eq!(
        people("id; name; groups\n1; \"Ana\"; \"a; b\"\n", ""),
        ["1/Ana/a/b"]
    );
}
