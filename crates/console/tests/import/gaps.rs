//! What comes below a gap is a person only if it fits the people above.

use crate::support::{KEEP, SKIP, assert_stops, people};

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
            assert_stops(&file, "", "row ");
            assert_eq!(people(&file, SKIP), people(&list, ""), "{file}");
        }
    }
}

#[test]
fn people_below_a_gap_who_are_like_those_above_are_no_question() {
    for ((headings, _), id) in LAYOUTS.into_iter().flat_map(|it| IDS.map(|id| (it, id))) {
        for (at, gap) in [1, 4, 7]
            .into_iter()
            .flat_map(|it| GAPS.map(|gap| (it, gap)))
        {
            let [above, below] = [0..at, at..8].map(|it| rows(headings, id, it));
            let file = format!("ID,{headings}\n{above}{gap}{below}");
            assert_eq!(people(&file, "").len(), 8, "{file}");
        }
    }
}

#[test]
fn a_row_that_does_not_fit_can_be_kept() {
    let file = format!(
        "ID,Name,Group\n{}\nX9,Guest Member,\n",
        rows("Name,Group", IDS[0], 0..8)
    );
    assert_stops(&file, "", "row 11: “X9” may be a note or a person");
    assert_eq!(people(&file, KEEP)[8], "X9/Guest Member");
}

#[test]
fn a_full_row_with_another_kind_of_id_is_a_person_only_where_the_list_goes_on() {
    let members = |range| rows("Name,Group,Phone", IDS[3], range);
    let (top, other) = (members(0..6), "Plumber,Jo Smith,Repairs,900 555\n");
    let file = |below: &str| format!("ID,Name,Group,Phone\n{top}\n{below}");
    assert_stops(file(other), "", "“Plumber” may be a note");
    assert_eq!(people(file(&(members(6..8) + other)), "").len(), 9);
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
        assert_stops(&file, "", "row 10");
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
        ("Current members", "Former members"),
    ] {
        let file = file(first, second);
        assert_stops(&file, "", "is under");
        assert_eq!([SKIP, KEEP].map(|it| people(&file, it).len()), [6, 8]);
    }
    for (first, second) in [("Elm House", "Oak House"), ("", "North side:")] {
        assert_eq!(people(file(first, second), "").len(), 8);
    }
}

#[test]
fn a_last_member_who_lacks_one_detail_is_a_person_whatever_her_number() {
    let list = rows("Name,Phone", IDS[1], 0..4);
    for id in ["87", "9041", "T12"] {
        let file = format!("ID,Name,Phone\n{list}{id},Zoe Young,\n");
        assert_eq!(people(file, "").len(), 5);
    }
}

#[test]
#[should_panic(expected = "open bug: junk-like-a-member")]
fn the_plumber_who_has_a_row_like_any_members_is_not_imported() {
    let list = rows("Name,Group,Phone", IDS[1], 0..8);
    let file = format!("ID,Name,Group,Phone\n{list}\n109,Jo Plumber,North,900 555\n");
    let count = people(&file, SKIP).len();
    assert!(count >= 8);
    assert_eq!(count, 8, "open bug: junk-like-a-member");
}
