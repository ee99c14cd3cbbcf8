//! Where a sheet can be read in two ways, the import asks.

use rust_xlsxwriter::Workbook;

use crate::support::{DROP, KEEP, ROWS, SKIP, STATUS, assert_stops, people, read, report};

const TOP: &str = "Member no,First name,Last name,Group,Flat,Rent\n\
    007,Ana,Ruiz,North,3B,612\n012,Bo,Li,South,1A,700\n045,Cy,Dale,,2C,540\n";

#[test]
fn a_row_of_another_width_is_a_question() {
    let head = "id,name,arrears,hearing,notes\n1,Ana,950,3 May,a key\n";
    for row in [
        "2,Bo,1,250.00,4 May,",
        "2,Bo,4 May,",
        "2, Li, Bo, 5, 4 May,",
    ] {
        assert_stops(format!("{head}{row}\n"), "", "row 3: ");
    }
    let short = format!("{head}2,Bo,80,4 May\n");
    assert_eq!(people(short, KEEP)[1], "2/Bo/arrears=80/hearing=4 May");
    let saved_again = "id,name,arrears,\n1,Ana,950,\n2,Bo,1,250.00\n";
    assert_stops(saved_again, "", "“Column D” has values and no heading");
}

#[test]
fn nobody_above_a_row_of_headings_is_dropped() {
    let pasted = "id,name,\n1,Ana,\n,,\nid,name,notes\n2,Bo,a key\n";
    assert_stops(pasted, "skip=Column+C", "row 4 has headings that differ");
    let sorted = "101,Ana Ruiz,\n102,Bo Li,\nMember no,Name,Flat\nX1,Cy Dale,3B\n";
    assert_stops(sorted, "", "row 1: “101” is above the headings");
    assert_eq!(report(sorted, "header_row=3").skipped, 2);
    let idaho = "Email,Name,State\na@example.org,Ana,ID\nb@example.org,Bo,OR\n";
    assert_eq!(people(idaho, "").len(), 2);
    let titled = format!("Our members,,,,,5 May\nPrinted:,by Maria,,,,\n{TOP}");
    assert_eq!(people(titled, ""), people(TOP, ""));
}

#[test]
fn headings_that_come_again_must_be_the_same() {
    let list = |again| format!("id,name,rent,arrears\n1,Ana,600,0\n{again}\n2,Bo,0,620\n");
    for other in [
        "id,name,arrears,rent",
        "name,id,rent,arrears",
        "Nr,name,arrears,rent",
    ] {
        assert_stops(list(other), SKIP, "row 3 has headings that differ");
    }
    assert_eq!(people(list("ID,Name,Rent,Arrears"), "").len(), 2);
}

#[test]
fn a_heading_that_comes_twice_is_a_question_and_keeps_its_sense() {
    let twice = "id,Subscribed,Subscribed\n1,yes,yes\n2,yes,no\n";
    assert_stops(twice, "", "“Subscribed (C)” has the heading of an earlier");
    let chosen = people(twice, "opt_out=Subscribed+(C)");
    assert_eq!(chosen, ["1/", "2//opted out"]);
    let beside = "id,name,group,,id,name,group\n1,Ana,North,,2,Di,South\n";
    assert_stops(beside, "skip=id+(E)", "“name (F)” has the heading");
    let statuses = "id,Status,Status\n1,active,unsubscribed\n";
    assert!(people(statuses, "opt_out=Status+(C)")[0].ends_with("opted out"));
    assert!(!people(statuses, "field=Status+(C)")[0].ends_with("opted out"));
}

#[test]
fn a_column_that_may_hold_opt_outs_is_never_ignored() {
    for heading in ["Opt-out status", "Email opt out", "Unsubscribe date"] {
        let file = format!("id,{heading}\n1,Yes\n2,No\n3,3 May 2030\n");
        assert_stops(&file, "", "may say who has opted out");
        let chosen = people(&file, &format!("opt_out={heading}"));
        assert_eq!(chosen, ["1//opted out", "2/", "3//opted out"]);
    }
    let joined = "id,Opt-in status\n1,Yes\n2,No\n";
    assert_eq!(
        people(joined, "opt_out=Opt-in status"),
        ["1/", "2//opted out"]
    );
    let file = "id,name,opted out\n1,Ana,no\nTBC,Bo,yes\n";
    let skipped = report(file, &format!("{SKIP}&skip_rows=3"));
    assert!(skipped.skipped_because[0].contains("loses its opt-out"));
}

#[test]
fn a_note_of_two_cells_is_no_person_and_a_person_is_no_note() {
    let notes = [
        "10,members in all",
        "05/01/2027,Updated by Maria",
        "3B,boiler is being replaced",
        "2027,Rents go up in April",
        "10,Members",
    ];
    for note in notes {
        let file = format!("{TOP},,,,,\n{note},,,,\n");
        assert_stops(&file, "", "row 6: ");
        assert_eq!(people(&file, DROP), people(TOP, ""));
    }
    for note in ["12,Rent,April,,,", "2027,Rents go up,ask,Maria,or,Jo"] {
        assert_stops(format!("{TOP}\n{note}\n"), "", ROWS);
    }
    let late = |id| {
        format!("{TOP},,,,,\nNotes:,,,,,\nRent is per month,,,,,\n{id},Siti,binti Ali,North,,\n")
    };
    assert_stops(late("046"), "", ROWS);
    assert_eq!(people(late("046"), KEEP)[3], "046/Siti binti Ali/North");
    assert_stops(late("504"), "", ROWS);
    for note in [
        "Revised,3 January",
        "Rent,goes up soon",
        "\nSecretary,Maria",
        "Total,2",
    ] {
        assert_stops(format!("id,name\nada,Ada\nbo,Bo\n{note}\n"), "", ROWS);
    }
}

#[test]
fn an_error_in_one_of_her_rows_takes_nothing_away() {
    let read = |file| crate::support::read(file, "").unwrap().0;
    let first = read("id,name,group,rent\n1,Bo,North,600\n");
    let before = first.entries().next().unwrap().unwrap().person;
    let list = read("id,name,group,rent\n1,Bo,#N/A,#N/A\n1,Bo,Marshals,\n");
    let after = list.update(&before, &list.entries().next().unwrap().unwrap());
    let after = after.unwrap();
    assert_eq!(after.groups, ["Marshals".into(), "North".into()].into());
    assert_eq!(after.fields, before.fields);
}

#[test]
fn a_surname_beside_a_name_is_part_of_it_once() {
    let file = "id,Name,Surname\n1,Maria,Garcia\n2,Bo Li,Li\n";
    assert_eq!(people(file, ""), ["1/Maria Garcia", "2/Bo Li"]);
}

#[test]
fn tags_in_brackets_are_groups() {
    let lists = [
        r#"["North", "Strike, caf\u00e9"]"#,
        r#"{North,"Strike, café"}"#,
        "['North', 'Strike, café']",
    ];
    for list in lists {
        let file = format!("id,tags\n1,\"{}\"\n2,[]\n", list.replace('"', "\"\""));
        assert_eq!(people(file, ""), ["1//North/Strike, café", "2/"], "{list}");
    }
    assert_eq!(people("id,tags\n1,[a] x; y [b]\n", ""), ["1//[a] x/y [b]"]);
}

#[test]
fn a_second_sheet_of_people_is_a_question() {
    for second in [["Member no", "Name"], ["Nr", "Tenant"], ["7", "Ed Marsh"]] {
        let mut book = Workbook::new();
        let rows = [["Email", "Name"], ["a@example.org", "Ana"]];
        book.add_worksheet().write_row_matrix(0, 0, rows).unwrap();
        let rows = [second, ["8", "Di Wu"]];
        book.add_worksheet().write_row_matrix(0, 0, rows).unwrap();
        let file = book.save_to_buffer().unwrap();
        assert_stops(&file, "", "choose the sheet");
        assert_eq!(people(&file, "sheet=Sheet1"), ["a@example.org/Ana"]);
    }
}

#[test]
fn a_stray_quotation_mark_swallows_no_row_of_a_file_with_spaces() {
    for rows in [
        "1, Ana Ruiz,\"has key, 3B\n2, Bo Li, none, 1A\n3, Cy Dunn, door 32\", 2C",
        "1, Ana Ruiz,\"has key, 3B\n2, Bo Li, door 32\", 1A",
        "1,Ana Ruiz,3B,\"has key\n2, Bo Li, 1A, none\n3, Cy Dunn, 2C, door 32\"",
    ] {
        for headings in ["ID, Name, Notes, Flat", "ID,Name,Notes,Flat"] {
            let list = format!("{headings}\n{rows}\n4,Di Wu,none,5A\n");
            assert_stops(list, SKIP, "joins several rows");
        }
    }
}

#[test]
fn a_cell_that_may_be_an_address_or_a_swallowed_row_stops_the_import() {
    for cell in ["has key\n2, Bo Li, door 32", "Flat 2\n14, High St, London"] {
        let list = format!("ID,Name,Notes\n1,Ana,\"{cell}\"\n3,Cy,none\n");
        assert_stops(list, SKIP, "save the list as xlsx or ods");
    }
}

#[test]
fn ditto_marks_swallow_no_row() {
    for last in ["\"", "door 32\""] {
        let list = format!("ID,Name,Street\n1,Ana,Elm Road\n2,Bo,\"\n3,Cy,{last}\n4,Di,Oak Road\n");
        assert_stops(list, SKIP, "joins several rows");
    }
    for list in [
        "Street,ID,Name\nElm,1,Ana\n\",2,Bo\n\",3,Cy\nOak,4,Di\n",
        "ID,Name,Street\n1,Ana,Elm\n2,Bo,\" \n3,Cy,\" \n4,Di,Oak\n",
        "ID,Name,Street,Town\n1,Ana,Elm,Leeds\n2,Bo,\"\n3,Cy,\",York\n4,Di,Oak,York\n",
        "ID\tName\tStreet\tNote\n1\tAna\tElm\t\n2\tBo\t\"\t\n3\tCy\t\"\t\n4\tDi\tOak\t\n",
    ] {
        assert_stops(list, SKIP, "joins several rows");
    }
    let padded = "ID,Name,Street\n1,Ana,\"\nElm Road, Leeds\"\n";
    assert_eq!(people(padded, "").len(), 1);
}

/// Tries each of `kinds` in each of `count` cells of two rows, with the id first, amid them and last.
fn assert_two_rows_are_never_one(kinds: &[&str], count: usize) {
    let ways = kinds.len().pow(count as u32);
    let row = |id: usize, way: usize, at: usize| {
        let cell = |it: usize| kinds[way / kinds.len().pow(it as u32) % kinds.len()];
        let mut cells = Vec::from_iter((0..count).map(cell));
        let id = id.to_string();
        cells.insert(at, &id);
        cells.join(",")
    };
    for at in [0, 2, count] {
        let mut headings = ["A", "B", "C", "D", "E"][..count].to_vec();
        headings.insert(at, "ID");
        for (one, other) in (0..ways).flat_map(|one| (0..ways).map(move |other| (one, other))) {
            let rows = [(1, 0), (2, one), (3, other), (4, 0)].map(|it| row(it.0, it.1, at));
            let list = format!("{}\n{}\n", headings.join(","), rows.join("\n"));
            if let Ok((_, report)) = read(&list, SKIP) {
                assert_eq!(report.people + report.skipped, 4, "{list}");
            }
        }
    }
}

#[test]
fn two_rows_with_ditto_marks_in_any_columns_are_never_one() {
    assert_two_rows_are_never_one(&["x", "\""], 5);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn nor_are_they_beside_cells_that_have_a_comma() {
    assert_two_rows_are_never_one(&["x", "\"", "\"Li, Bo\""], 4);
}

#[test]
fn a_ditto_mark_takes_no_part_of_the_next_cell() {
    let list = |row| format!("ID,Street,Landlord\n1,Elm,Ana\n{row}\n");
    assert_stops(list("2,\",\"Li, Bo\""), SKIP, "joins several cells");
    for row in [
        "2,\", \"\"Elm\"\"\",Bo",
        "2,\", Elm\" ,Bo",
        "2,\", Elm \",Bo",
    ] {
        assert_eq!(people(list(row), "").len(), 2, "{row}");
    }
}

#[test]
fn another_separator_in_a_cell_does_not_hide_the_row_of_a_stray_mark() {
    for list in [
        "ID\tStreet\tName\n1\tElm\tAna\n2\t\"\t\"Li, Bo\"\n",
        "ID,Note,Street\n1,paid; thanks,Elm\n2,,\"\n3,,\"\n",
        "ID,Note,Street\n1,paid; thanks,Elm\n2,,\"\n3,,Oak\n",
    ] {
        assert_stops(list, SKIP, "row 3");
    }
}

#[test]
fn an_address_that_lacks_its_first_part_is_no_ditto_mark() {
    for address in [
        ", Elm Road,\nLeeds",
        ",\nElm Road,\nLeeds,\nN1",
        ", Elm Road, Hyde Park,\nLeeds, Yorkshire, N1",
        "\nElm Road,\nLeeds,\nYorkshire,\nN1",
        "\n12 Elm Road,\nLeeds,",
    ] {
        for list in [
            format!("ID,Name,Address\n1,Ana,\"{address}\"\n2,Bo,Oak Road\n"),
            format!("ID,Address,Name,Flat\n1,\"{address}\",Ana,3B\n2,Oak Road,Bo,1A\n"),
        ] {
            assert_eq!(people(&list, "").len(), 2, "{list}");
        }
    }
}

#[test]
fn what_may_be_an_opt_out_is_a_question() {
    for status in [
        "No contact (3 May 2030)",
        "No contact please",
        "Unsubs",
        "Do not text",
        "Not subscribed",
    ] {
        assert_stops(format!("id,Status\n1,{status}\n"), "", STATUS);
    }
    for list in [
        "id,UnsubFlag\n1,yes\n",
        "id,Unsubs\n1,yes\n",
        "id,Paid subscriber opt out\n1,yes\n",
        "id,SMS consent\n1,no\n2,2\n",
    ] {
        assert_stops(list, "", "may say who has opted out");
    }
}

#[test]
fn a_separator_after_every_row_hides_no_shift() {
    let one = "ID,Name,Flat\n1,Ana Ruiz,3B,\n2,Li, Bo,\n3,Cy Dunn,2C,\n";
    assert_stops(one, "", "row 3: “2, Li, Bo” has 4 cells");
    let all = "ID,Name,Flat,Notes\n1,Ruiz, Ana,3B,\n2,Li, Bo,1A,\n";
    assert_stops(all, "", "rows 2 to 3: “1, Ruiz, Ana” has 5 cells");
    let typed = "ID, Name, Flat\n1, Ana Ruiz, 3B,\n2, Bo Li, 1A,\n";
    assert_eq!(people(typed, "").len(), 2);
}

#[test]
fn a_total_in_capitals_below_a_gap_is_a_question() {
    let list = "ID,Name,Flat,Rent\n1,Ana Ruiz,3B,500\n2,Bo Li,1A,600\n\n12,Paid Up,,\n";
    assert_stops(list, "", ROWS);
}
