//! Lists as people type them and as other programs export them.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use lantern_console::import::{MAX_COLUMNS, MAX_FILE_BYTES, MAX_GROUPS, MAX_ROWS};

use crate::support::{KEEP, ROWS, SKIP, STATUS, assert_stops, people, read, report};

const TIDY: &str = "Member ID,Name,Flat,Groups\n007,Inés Muñoz,3B,north\n012,Chen Wei,,north\n";
const TIDY_PEOPLE: [&str; 2] = ["007/Inés Muñoz/Flat=3B/north", "012/Chen Wei/north"];

#[test]
fn every_way_of_saving_a_list_gives_the_same_people() {
    let ways = [
        TIDY.into(),
        TIDY.replace(',', ";").replace('\n', "\r\n"),
        TIDY.replace(',', "\t").replace('\n', "\r"),
        TIDY.replace(',', " | "),
        TIDY.replace('\n', ",,\n,,,\n\n"),
        TIDY.replace("007", "\"=\"\"007\"\"\"")
            .replace("012", "'012"),
        TIDY.replace('é', "e\u{301}").replace("Wei,", "Wei\u{a0},"),
        format!(
            "\u{feff}sep=;\nTenants, May, by flat, all, final\n\n{}",
            TIDY.replace(',', ";")
        ),
        format!("{TIDY}{TIDY}Total: 2,,,\n\u{1a}"),
    ];
    for way in ways {
        assert_eq!(people(&way, ""), TIDY_PEOPLE, "{way:?}");
    }
}

#[test]
fn an_encoding_is_marked_or_chosen_and_never_guessed() {
    let utf16 = |text: &str| Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    let western = encoding_rs::WINDOWS_1252.encode(TIDY).0;
    assert_eq!(people(utf16(&format!("\u{feff}{TIDY}")), ""), TIDY_PEOPLE);
    assert_eq!(people(&western, "encoding=windows-1252"), TIDY_PEOPLE);
    assert_stops(&western, "", "line 2 has bytes that are not UTF-8");
    assert_stops(utf16("id\n1\n"), "", "choose the encoding");
    assert_stops("id,name\n1,An\0a\n", "", "line 2 has a zero byte");
    assert_stops(TIDY, "encoding=morse", "is not an encoding");
}

#[test]
fn columns_are_mapped_by_heading() {
    let file = "Nr,Surname,First name,Tel,Tel,Block\n1.0,Ruiz,Ana,5,6,A\n";
    assert_stops(file, "", "choose the id column");
    assert_stops(file, "id=Number", "no column is headed “Number”");
    let mapped = people(
        file,
        "id=nr&groups=Block&skip=Tel&field=Tel+(E)&add_to=new&id_digits=3",
    );
    assert_eq!(mapped, ["001/Ana Ruiz/Tel (E)=6/A/new"]);
    let bare = "header_row=0&id=Column+A&name=Column+B";
    assert_eq!(people("1;Ana\n2;Bo\n", bare), ["1/Ana", "2/Bo"]);
    assert_stops("1;Ruiz, Ana\n2;Li, Bo\n", bare, "choose the separator");
}

#[test]
fn a_group_spelled_in_several_ways_is_one_group() {
    let quoted = r#"id;groups
1;x, "The ""A"", team" | 'B', "stray"#;
    assert_eq!(people(quoted, ""), [r#"1//'B'/The "A", team/stray/x"#]);
    let file = "id,groups\n1,North\n2,NORTH.; stewards\n3,ｎｏｒｔｈ\n";
    assert_eq!(
        people(file, ""),
        ["1//North", "2//North/Stewards", "3//North"]
    );
}

#[test]
fn repeats_add_up_unless_they_disagree() {
    let file = "id,name,flat,group\n1,Ana,,a\n1,,3B,b\n";
    assert_eq!(people(file, ""), ["1/Ana/flat=3B/a/b"]);
    let file = format!("{file}1,Bo,3B,\n").replace('\n', "\r\n");
    assert_stops(&file, "", "rows 2 and 4 both have the id “1”, with “Ana”");
    assert_eq!(people(&file, "repeats=first"), ["1/Ana/flat=3B/a/b"]);
    assert_eq!(people(&file, "repeats=last"), ["1/Bo/flat=3B"]);
}

#[test]
fn a_bad_row_is_named_or_skipped_by_choice() {
    let rows = [
        (",Bo,1A,", "it has no “Member ID”"),
        ("9,Ruiz, Ana,1A,north", "it has more cells than headings"),
        ("4.47701E+11,Bo,,", "a spreadsheet has rounded its id"),
        ("#REF!,Bo,,", "its id is the spreadsheet error"),
        ("TBC,Bo,,", "it has “TBC” in place of an id"),
        (
            "=A3+1,Bo,,",
            "its id is a formula that was never calculated",
        ),
        ("01", "“01” lacks details"),
        ("8\",Al,1A,", "“8\"” has a stray quotation mark"),
        (
            "8,\"Al,1A\",north",
            "stray quotation marks join several cells",
        ),
    ];
    for (row, reason) in rows {
        let file = format!("{TIDY}{row}\n");
        assert_stops(&file, "", &format!("row 4: {reason}"));
        assert_eq!(people(&file, "skip_bad_rows=true"), TIDY_PEOPLE);
    }
    assert_stops(
        format!("{TIDY}8,Al,\"1A,\n9,Bo,2A,\n"),
        "",
        "row 4 opens a quotation mark",
    );
    assert_stops("id,name\n", "", "nobody below the headings");
    assert_stops("", "", "the file is empty");
    assert_stops("\u{feff}\u{feff}", "", "the file is empty");
}

#[test]
fn files_past_a_limit_are_refused() {
    assert_stops(vec![0; MAX_FILE_BYTES + 1], "", "128 MiB");
    assert_stops("1\n".repeat(MAX_ROWS + 1), "", "1048576 rows");
    assert_stops(format!("id{}", ",x".repeat(MAX_COLUMNS)), "", "256 columns");
    assert_stops(",".repeat(2 << 20), "", "1 MiB in a row");
    assert_stops(
        format!("id,note\n1,\"{}\"", "x\n".repeat(1 << 20)),
        "",
        "row 2 passes",
    );
    let rows: String = (0..=MAX_GROUPS).map(|n| format!("{n},{n}\n")).collect();
    assert_stops(format!("id,group\n{rows}"), "", "more than 10000 groups");
}

#[test]
fn notes_and_section_headings_are_named_and_are_not_people() {
    let notes = [
        "South Block,,,",
        "South Block",
        "Stewards,,,",
        "Block 2,,,",
        "\"* Rent is per month, before charges\",,,",
        ",,see the second sheet,",
        "#REF!,,,",
        "5/1/2030,,,",
    ];
    let doubted = [
        "South Block,12 flats,,",
        "Updated,3 January,,",
        "Notes:,ask Maria first,,",
        "Last updated 3 January, by Maria,,",
        "Total,,2,",
    ];
    let answers = notes.map(|it| (it, "")).into_iter();
    for (note, answer) in answers.chain(doubted.map(|it| (it, SKIP))) {
        let (top, bottom) = TIDY.split_at(TIDY.find("012").unwrap());
        for (file, row) in [
            (format!("{top}{note}\n{bottom}"), 3),
            (format!("{TIDY}\n{note}\n"), 5),
        ] {
            // A note of one cell is a gap.
            let answer = if row == 3 && answer.is_empty() {
                KEEP
            } else {
                answer
            };
            let answer = &match answer == SKIP && row == 3 {
                true => format!("{SKIP}&keep_rows=4"),
                false => answer.into(),
            };
            assert_eq!(read(&file, "").is_ok(), answer.is_empty(), "{file}");
            assert_eq!(people(&file, answer), TIDY_PEOPLE, "{file}");
            let reasons = report(&file, answer).skipped_because;
            assert!(
                reasons.len() == 1 && reasons[0].starts_with(&format!("row {row}: ")),
                "{reasons:?}"
            );
        }
    }
    let addresses = "Email\na@example.org\nb.c@example.org\nChecked in May\n";
    assert_eq!(
        people(addresses, ""),
        ["a@example.org/", "b.c@example.org/"]
    );
    assert_eq!(
        people(format!("{TIDY}\n,Printed by Maria,,\n"), SKIP),
        TIDY_PEOPLE
    );
    assert_stops(format!("{TIDY}\n2,,,\n"), "", ROWS);
    assert_stops("id,name\nada,Ada\nNotes,\nbo,Bo\n", "", "is under “Notes”");
}

#[test]
fn a_person_with_an_odd_row_is_not_taken_for_a_note() {
    let file = format!("{TIDY}013,,,\nFlat 9,Bo,,\nada,Ada,,\n#14,Cy,,\n\n015,Di,,\n");
    assert_eq!(
        people(file, KEEP)[2..],
        ["013/", "Flat 9/Bo", "ada/Ada", "#14/Cy", "015/Di"]
    );
    let by_name = "Name,Flat\nAna Ruiz,3B\nMaria de la Cruz,1A\nCher,2\n";
    assert_eq!(people(by_name, "id=Name").len(), 3);
}

#[test]
fn a_stray_quotation_mark_never_swallows_a_row() {
    let rows = [
        "8,\"Al,1A,\n9,\"Bo,2A,",
        "8,Al,\"1A,north\n9,Bo,2A\",north",
        "8,Al,1A,\"north\r\n9,Bo,2A,south\r\n10,Cy,3A,south\"",
        "8,Al,\"1A,north\n9,Bo,2A,\"north, south\"",
        "8,Al,1A,\"north\n9,\"Bo\",2A,south",
        "8,Al,\"1A,north\n9,\"Ruiz, Bo\",2A,south",
        "\"8,Al,1A,north\n9\",Bo,2A,south",
    ];
    for row in rows {
        for options in ["", "skip_bad_rows=true"] {
            assert_stops(
                format!("{TIDY}{row}\n"),
                options,
                "row 4: a stray quotation mark",
            );
        }
    }
    assert_stops(
        "id,name,\"flat\n1,Ana,3B\"\n2,Bo,1A\n",
        "",
        "row 1: a stray quotation mark",
    );
    let address = "id,name,address,phone\n1,Ana,\"Flat 3\n12, High St, Leeds\",5\n2,Bo,\"a, b\nc, d, e, f\",6\n";
    assert_eq!(people(address, "").len(), 2);
    let notes = "name,email,notes\nAna,a@example.org,\"Rang Mon, Tue, Wed\nno answer\"\n";
    assert_eq!(people(notes, "").len(), 1);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn two_stray_marks_anywhere_lose_nobody_unannounced() {
    for seed in 0..10_000 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (width, count) = (rng.random_range(2..6), 5);
        let id = rng.random_range(0..width);
        let cell = |row, column| match (row, column == id) {
            (0, true) => "id".into(),
            (0, false) => format!("Field {column}"),
            (_, true) => format!("10{row}"),
            (_, false) => "some words".to_owned(),
        };
        let row = |row| Vec::from_iter((0..width).map(|column| cell(row, column)));
        let mut rows = Vec::from_iter((0..=count).map(row));
        for is_opening in [true, rng.random()] {
            let cell = &mut rows[rng.random_range(1..=count)][rng.random_range(0..width)];
            cell.insert(if is_opening { 0 } else { cell.len() }, '"');
        }
        let file = Vec::from_iter(rows.iter().map(|it| it.join(","))).join("\n");
        if let Ok((list, report)) = read(&file, "") {
            let ids = list.entries().map(|it| it.unwrap().person.id);
            let expected = (1..=count).map(|row| cell(row, id));
            assert!(
                ids.eq(expected),
                "seed {seed}: {:?}\n{file}",
                report.skipped_because
            );
        }
    }
}

#[test]
fn an_error_cell_is_named_and_leaves_the_rosters_value() {
    let (list, _) = read(TIDY, "").unwrap();
    let ines = list.entries().next().unwrap().unwrap().person;
    for fault in [
        "#N/A",
        "#REF!",
        "#¿NOMBRE?",
        "#DIV/0!",
        "#NV",
        "Err:502",
        "NaN",
        "#####",
        "=VLOOKUP(A2;B:C;2)",
    ] {
        let file = format!("Member ID,Name,Flat,Groups\n007,{fault},{fault},{fault}\n");
        let (list, report) = read(file, "").unwrap();
        let entry = list.entries().next().unwrap().unwrap();
        assert_eq!(list.update(&ines, &entry).unwrap(), ines, "{fault}");
        assert_eq!(report.unread.count, 3);
    }
    assert_eq!(
        people("id,flat,mood\n1,#3,=)\n", ""),
        ["1//flat=#3/mood==)"]
    );
}

#[test]
fn exports_need_no_options() {
    let mailing = "Email Address,First Name,Last Name,CONFIRM_IP,LATITUDE,Phone,TAGS\n\
        ana@example.org,Ana,Ruiz,192.0.2.1,'51.5,'+44 7700,\"\"\"Strike, 2030\"\",\"\"stewards\"\"\"\n";
    assert_eq!(
        people(mailing, ""),
        ["ana@example.org/Ana Ruiz/Phone=+44 7700/Stewards/Strike, 2030"]
    );
    assert!(people(mailing, "field=latitude")[0].contains("LATITUDE=51.5"));
    let campaign = "email,uuid,first_name,can2_user_tags,can2_subscription_status\n\
        a@example.org,u-1,Ana,\"A, B\",subscribed\nb@example.org,u-2,Bo,,unsubscribed\n";
    let expected = [
        "u-1/Ana/can2_subscription_status=subscribed/email=a@example.org/A/B",
        "u-2/Bo/can2_subscription_status=unsubscribed/email=b@example.org/opted out",
    ];
    assert_eq!(people(campaign, ""), expected);
    let wide = format!(
        "Tenant no.,Tenant name{}\n1,Ana{}\n",
        ",a long heading of a column".repeat(200),
        ",".repeat(200)
    );
    assert_eq!(people(wide, ""), ["1/Ana"]);
}

#[test]
fn a_column_can_say_who_has_opted_out() {
    let files = [
        ("id,Opted out\n1,No\n2,yes\n", ""),
        ("id,Do not contact\n1,\n2,2030-01-05\n", ""),
        ("id,Subscribed\n1,TRUE\n2,FALSE\n", ""),
        ("id,Left\n1,0\n2,x\n", "opt_out=left"),
    ];
    for (file, options) in files {
        assert_eq!(people(file, options), ["1/", "2//opted out"], "{file}");
    }
    assert_stops("id,Opted out\n1,ask her\n", "", STATUS);
}

#[test]
fn only_the_parts_of_a_name_are_kept_as_fields_too() {
    let (list, _) = read(
        "Member no,First name,Surname,Group\n'07,Ana,Ruiz,a;STEWARDS\n",
        "",
    )
    .unwrap();
    let fields = list.entries().next().unwrap().unwrap().person.fields;
    let expected = [("First name", "Ana"), ("Surname", "Ruiz")];
    assert_eq!(
        fields,
        expected
            .map(|(name, value)| (name.into(), value.into()))
            .into()
    );
}

#[test]
fn a_column_of_surnames_does_not_shorten_a_name() {
    let first = |file| {
        let (list, _) = read(file, "").unwrap();
        let entry = list.entries().next().unwrap().unwrap();
        (list, entry)
    };
    let ines = first(TIDY).1.person;
    let (list, entry) = first("Member ID,Surname\n007,Muñoz\n");
    assert_eq!(list.update(&ines, &entry).unwrap().name, "Inés Muñoz");
}
