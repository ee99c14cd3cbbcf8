//! Rows below a gap, and rows that are unlike the list, are people only if she says so.

use crate::support::{DROP, KEEP, ROWS, SKIP, assert_stops, people, report};

const NAMES: [&str; 8] = [
    "Ana Ruiz", "Bo Li", "Cy Dale", "Di Wu", "Eve Fox", "Fay Orr", "Gus Ek", "Hal Ng",
];
const GAPS: [&str; 4] = ["\n", ",,\n,,\n", "\nUseful to know\n", "Useful to know\n"];
/// Headings after the id's, and how many of them have the name.
const LAYOUTS: [(&str, usize); 5] = [
    ("Name,Group", 1),
    ("Name,Group,Phone", 1),
    ("Name,Email,Flat,Phone", 1),
    ("First name,Last name,Flat", 2),
    ("First name,Last name,Group,Flat,Joined,Phone,Rent", 2),
];
const IDS: [fn(usize) -> String; 5] = [
    |it| (it + 1).to_string(),
    |it| (it + 101).to_string(),
    |it| format!("{:05}", 7 + 31 * it),
    |it| format!("M-{:02}", it + 1),
    |it| format!("t{it}@example.org"),
];

/// These members' rows.
fn rows(headings: &str, id: fn(usize) -> String, members: std::ops::Range<usize>) -> String {
    let row = |it: usize| {
        let (first, last) = NAMES[it].split_once(' ').unwrap();
        let cell = |heading| match heading {
            "Name" => NAMES[it].into(),
            "First name" => first.into(),
            "Last name" => last.into(),
            "Group" => ["North", "South"][it % 2].into(),
            "Email" => format!("{first}@example.org"),
            "Flat" => format!("{it}B"),
            "Joined" => format!("2{it}/03/2019"),
            _ => format!("900 12{it}"),
        };
        let cells = Vec::from_iter(headings.split(',').map(cell));
        format!("{},{}\n", id(it), cells.join(","))
    };
    members.map(row).collect()
}

#[test]
fn logs_numbers_and_totals_below_a_gap_are_questions() {
    let notes: [[&[&str]; 2]; 6] = [
        [
            &["05/01/2027", "Maria", "Added Tom"],
            &["06/01/2027", "Bo", "Removed Kim"],
        ],
        [
            &["2027-01-05", "Maria Vega", "Agreed"],
            &["2027-01-06", "Bo Li", "Agreed"],
        ],
        [&["999", "Fire Brigade"], &["111", "NHS Direct"]],
        [&["111", "NHS Direct"], &["105", "Power Cuts"]],
        [&["North", "4", "50%"], &["South", "4", "50%"]],
        [
            &["07700 900555", "Jo Plumber"],
            &["07700 900556", "Al Locksmith"],
        ],
    ];
    for ((headings, name_cells), id) in LAYOUTS.into_iter().flat_map(|it| IDS.map(|id| (it, id))) {
        let list = format!("ID,{headings}\n{}", rows(headings, id, 0..8));
        for (note, gap) in notes.iter().flat_map(|it| GAPS.map(|gap| (it, gap))) {
            let row = |cells: &[&str]| {
                let mut cells = cells.to_vec();
                if let Some((first, last)) = cells[1].split_once(' ').filter(|_| name_cells == 2) {
                    cells.splice(1..2, [first, last]);
                }
                cells.resize(1 + headings.split(',').count(), "");
                cells.join(",") + "\n"
            };
            let file = format!("{list}{gap}{}{}", row(note[0]), row(note[1]));
            assert_stops(&file, "", ROWS);
            assert_eq!(people(&file, DROP), people(&list, ""), "{file}");
        }
    }
}

#[test]
fn people_below_a_gap_who_are_like_those_above_are_neither_taken_nor_lost_unasked() {
    for ((headings, _), id) in LAYOUTS.into_iter().flat_map(|it| IDS.map(|id| (it, id))) {
        for (at, gap) in [1, 4, 7]
            .into_iter()
            .flat_map(|it| GAPS.map(|gap| (it, gap)))
        {
            let [above, below] = [0..at, at..8].map(|it| rows(headings, id, it));
            let file = format!("ID,{headings}\n{above}{gap}{below}");
            assert_stops(&file, "", ROWS);
            assert_stops(&file, SKIP, ROWS);
            let counts = [KEEP, DROP].map(|it| people(&file, it).len());
            assert_eq!(counts, [8, at], "{file}");
        }
    }
}

#[test]
fn a_row_that_does_not_fit_can_be_kept() {
    let file = format!(
        "ID,Name,Group\n{}\nX9,Guest Member,\n",
        rows("Name,Group", IDS[0], 0..8)
    );
    assert_stops(&file, "", "row 11: “X9, Guest Member” has no id like");
    assert_eq!(people(&file, KEEP)[8], "X9/Guest Member");
}

#[test]
fn a_full_row_with_another_form_of_id_is_a_question_wherever_it_is() {
    let members = |range| rows("Name,Group,Phone", IDS[3], range);
    for id in [
        "Caretaker",
        "APP-1",
        "A-09",
        "109",
        "M 09",
        "jo@example.org",
    ] {
        for at in [0, 4, 8] {
            let (above, below) = (members(0..at), members(at..8));
            let file = format!("ID,Name,Group,Phone\n{above}{id},Jo Smith,North,900 555\n{below}");
            assert_stops(&file, "", &format!("row {}: “{id}, Jo Smith", at + 2));
            assert_eq!([KEEP, SKIP].map(|it| people(&file, it).len()), [9, 8]);
        }
    }
}

#[test]
fn so_is_one_below_three_members_and_a_phone_number_among_numbers() {
    for (id, stranger) in [(IDS[3], "APP-1"), (IDS[0], "07700900999")] {
        let members = rows("Name,Group", id, 0..3);
        assert_stops(
            format!("ID,Name,Group\n{members}{stranger},Jo Smith,North\n"),
            "",
            "row 5",
        );
    }
}

fn with_ids(ids: &str) -> String {
    let rows = String::from_iter(ids.split(' ').map(|id| format!("{id},Ana Ruiz\n")));
    format!("ID,Name\n{rows}")
}

#[test]
fn ids_that_begin_otherwise_are_a_question_though_they_outnumber_the_members() {
    for (ids, rows) in [
        ("M-1 M-2 APP-1 APP-2 APP-3", "rows 4 to 6"),
        ("M-1 M-2 APP-1 APP-2 STAFF-1", "rows 4 to 6"),
        ("SOC1 SOC2 P1 P2", "rows 4 to 5"),
        ("M-1 M-2 APP-1", "row 4"),
    ] {
        let file = with_ids(ids);
        assert_stops(&file, "", rows);
        let counts = [KEEP, DROP].map(|it| people(&file, it).len());
        assert_eq!(counts, [ids.split(' ').count(), 2]);
    }
}

#[test]
#[should_panic(expected = "open bug: applicants-like-a-block")]
fn so_are_those_whose_beginning_is_as_long_as_the_members() {
    let count = |ids| people(with_ids(ids), DROP).len();
    assert_eq!(count("M-1 M-2 M-3 A-1"), 3);
    let count = count("M-1 M-2 A-1 A-2 A-3");
    assert_eq!(count, 2, "open bug: applicants-like-a-block");
}

#[test]
fn ids_that_vary_within_one_form_are_no_question() {
    for ids in [
        "1 2 12 12A 130 1400",
        "A-101 A-102 A-103 B-7 B-8 ELM-2",
        "12345678Z X1234567L 87654321X 11223344B",
        "3fa85f64-5717-4562-b3fc-2c963f66afa6 e1c2b7aa-0b1d-4e0f-8c11-5a9d1b7c2e30",
        "recA1b2C3d4E5f6G7 recQwErTyUiOpAsDf rec9ZxCvBnM4kLjHg",
        "a1b2c3d4 12345678 0f9e8d7c 77aa88bb deadbeef",
        "ana@example.org 7bo@example.org cy.dale+coop@mail.example",
        "ana bo.li o'neil",
    ] {
        assert_eq!(people(with_ids(ids), "").len(), ids.split(' ').count());
    }
}

#[test]
fn each_block_has_its_own_answer() {
    let members = |range| rows("Name,Group", IDS[3], range);
    let [first, south, waiting] = [0..4, 4..6, 6..8].map(members);
    let file =
        format!("ID,Name,Group\n{first}South side\n{south}\nWaiting list\n{waiting}Total,8,\n");
    assert_stops(
        &file,
        "",
        "rows 7 to 8: “M-05, Eve Fox, North” is under “South side”",
    );
    assert_stops(&file, "keep_rows=7", "rows 11 to 12");
    assert_stops(&file, "keep_rows=7&skip_rows=7", "rows 7 to 8");
    for answers in [
        "keep_rows=7&skip_rows=11&skip_rows=13",
        &format!("keep_rows=7&{DROP}"),
    ] {
        let report = report(&file, answers);
        let blocks = report.blocks.first.iter().map(|it| (it.first_row, it.keep));
        let expected = [(7, Some(true)), (11, Some(false)), (13, Some(false))];
        assert_eq!(
            (Vec::from_iter(blocks), report.people),
            (expected.into(), 6)
        );
    }
}

#[test]
fn a_heading_of_any_shape_is_a_gap_unless_she_keeps_it_as_a_person() {
    let [above, below] = [0..6, 6..8].map(|it| rows("Name,Group", IDS[3], it));
    let file = |line| format!("ID,Name,Group\n{above}{line}\n{below}");
    for line in [
        "Applicants,not yet members,",
        ",Waiting list,",
        "---,---,---",
    ] {
        assert_stops(file(line), SKIP, "rows 9 to 10");
        assert_eq!(people(file(line), &format!("{SKIP}&skip_rows=9")).len(), 6);
    }
    assert_eq!(
        people(file("maria,Maria Vega,North"), "keep_rows=8").len(),
        9
    );
}

#[test]
fn a_blank_line_after_every_row_is_no_gap() {
    let list = format!("ID,Name,Group\n{}", rows("Name,Group", IDS[3], 0..8));
    for line_end in ["\n\n", "\r\r\n"] {
        assert_eq!(people(list.replace('\n', line_end), ""), people(&list, ""));
    }
}

#[test]
fn logs_numbers_and_totals_right_under_the_list_are_questions() {
    let notes = [
        "05/01/2027,Maria,Added Tom,\n06/01/2027,Bo,Removed Kim,\n",
        "2027-01-05,Maria Vega,Agreed,12\n",
        "5 Jan 2027,Maria Vega,Agreed,\n",
        "North,4,50%,\nSouth,4,50%,\n",
        "Summe,8,2,8\n",
        "Gesamt,,,4900\n",
        "Plumber,Jo Smith,,\n",
        "999,Fire Brigade,,\n111,NHS Direct,,\n",
        "07700 900555,Jo Plumber,,\n",
    ];
    for (note, id) in notes.into_iter().flat_map(|it| IDS.map(|id| (it, id))) {
        let list = format!(
            "ID,Name,Group,Phone\n{}",
            rows("Name,Group,Phone", id, 0..8)
        );
        let file = format!("{list}{note}");
        assert_stops(&file, "", " 10");
        assert_eq!(people(&file, SKIP), people(&list, ""), "{file}");
    }
}

#[test]
fn a_member_who_is_typed_below_a_log_does_not_make_people_of_it() {
    let [above, below] = [0..7, 7..8].map(|it| rows("Name,Group,Phone", IDS[1], it));
    let file = format!("ID,Name,Group,Phone\n{above}05/01/2027,Maria,Added Tom,\n{below}");
    assert_stops(&file, "", "row 9");
    assert_eq!(people(&file, SKIP).len(), 8);
}

#[test]
fn rows_that_a_heading_sets_apart_are_questions_however_well_they_fit() {
    let [above, below] = [0..6, 6..8].map(|it| rows("Name,Group,Phone", IDS[1], it));
    let file = |first, second| format!("ID,Name,Group,Phone\n{first}\n{above}{second}\n{below}");
    for (first, second) in [
        ("", "Left in 2026:"),
        ("", "\nWyprowadzeni"),
        ("", "Suppliers\n"),
        ("", "\nApplicants for North block"),
        ("Current members", "Former members"),
        ("Elm House", "Oak House"),
    ] {
        let file = file(first, second);
        assert_stops(&file, "", "is under");
        let only_first = format!("keep_rows=3&{DROP}");
        assert_eq!(
            [&*only_first, KEEP].map(|it| people(&file, it).len()),
            [6, 8]
        );
    }
    assert_stops(
        file("Applicants", "Members"),
        "keep_rows=10",
        "is under “Applicants”",
    );
}

#[test]
fn a_last_member_who_lacks_one_detail_is_a_person_whatever_her_number() {
    let list = rows("Name,Phone", IDS[1], 0..4);
    for id in ["87", "9041", "12B"] {
        let file = format!("ID,Name,Phone\n{list}{id},Zoe Young,\n");
        assert_eq!(people(file, "").len(), 5);
    }
}

#[test]
#[should_panic(expected = "open bug: junk-like-a-member")]
fn the_plumber_who_has_a_row_like_any_members_is_not_imported() {
    let list = rows("Name,Group,Phone", IDS[1], 0..8);
    let file = |gap| format!("ID,Name,Group,Phone\n{list}{gap}109,Jo Plumber,North,900 555\n");
    assert_eq!(people(file("\n"), DROP).len(), 8);
    let count = people(file(""), DROP).len();
    assert!(count >= 8);
    assert_eq!(count, 8, "open bug: junk-like-a-member");
}
