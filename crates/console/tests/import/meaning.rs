//! Cells and rows that look like values and people, and are not.

use crate::support::{DROP, KEEP, ROWS, STATUS, assert_stops, people, read, report};

#[test]
fn a_placeholder_opts_nobody_out_and_a_real_date_does() {
    let opts_out = |heading, value| {
        let file = format!("id,{heading}\n1,\"{value}\"\n");
        people(file, "")[0].ends_with("/opted out")
    };
    let placeholders = "0000-00-00 00:00:00|0000-00-00T00:00:00Z|00/00/0000|00:00:00|0.0|NULL|\\N|\
        N/A|-|—|None|1970-01-01 01:00:00|12/31/1969 19:00|1/0/1900|30/12/1899|0001-01-01T00:00:00|9999-12-31|\
        00/01/00|1/0/00|12/30/99|1/1/70|01.01.0001|12:00:00 AM|30-Dec-99|01/01/04 00:00";
    for value in placeholders.split('|') {
        assert!(!opts_out("Unsubscribed at", value), "{value}");
        let subscribed = format!("id,Subscribed\n1,\"{value}\"\n2,yes\n");
        if value != "0.0" {
            assert_stops(subscribed, "", "has a blank in row 2");
        }
    }
    let dates = "2030-01-05 00:00:00|5/1/30|5 janv. 2030|May 2030|3rd of May|1893801600|47488|1.0|yes, 3 May|\
        2030-01-05T10:00:00.123+01:00|Tue, 05 Feb 2030 10:00:00 GMT|10:05 01/02/2030|5. März 2030|\
        2030-03-01 10:00:00 AEST|03/01/2030 10:00 a.m.|1/3/2030 3pm|20300301|2030-03";
    for value in dates.split('|') {
        assert!(opts_out("Unsubscribed at", value), "{value}");
    }
    assert!(!opts_out("Opted out", "no (3/5/2030)"));
    for heading in ["Subscribed", "Status"] {
        assert!(opts_out(heading, "Unsubscribed (3 May 2026)"), "{heading}");
    }
    assert_stops("id,Status\n1,wants to unsubscribe\n", "", STATUS);
    let remarks = "2|ask again in 2030|flat 3|22:00-07:00|9-5, Mon-Fri|12:30|31/02/2030|\
        07700 900 123|1 2 3 times|no longer, since 3/5/2030|yes?|10:00 to 12:00|2-4, 6|\
        no (unsubscribed 3/5/2030)|no (asked 3/5/2030)|12345678|3pm|2030-31";
    for unclear in remarks.split('|') {
        assert_stops(format!("id,Opted out\n1,\"{unclear}\"\n"), "", STATUS);
    }
}

#[test]
fn a_placeholder_is_no_name_group_field_or_id() {
    let file = "id,first name,last name,groups,hearing,pets\n\
        1,Ana,NULL,N/A,0000-00-00 00:00:00,none\n2,Bo,Null,None,-,0\n";
    assert_eq!(people(file, ""), ["1/Ana/pets=none", "2/Bo Null/pets=0"]);
    assert_stops("id,name\n1,Ana\n\\N,Bo\n", "", "in place of an id");
}

#[test]
fn numbered_notes_below_a_table_are_a_question() {
    let notes = [
        "Notes:\n1,Rent is per month\n2,Includes VAT",
        "Footnotes\n\n(1),Rent is per month, before charges\n\n*,Paid",
        "Notes:,checked\n* Net,checked\nLast updated in May,checked",
        "NB:,see below\n7,Moved out in May",
        "1,Rent is per month",
    ];
    for top in [
        "id,name\n1,Ana\n2,Bo\n",
        "id,name,flat\n101,Ana,\n102,Bo,\n",
    ] {
        for note in notes {
            let file = format!("{top}\n{note}\n");
            assert_stops(&file, "", "skip");
            assert_eq!(people(&file, DROP), people(top, ""), "{file}");
            let lines = note.lines().filter(|it| !it.is_empty()).count();
            assert_eq!(report(&file, DROP).skipped, lines as u64);
        }
        let no_gap = format!("{top}{}\n", notes[0]);
        assert_stops(&no_gap, "", ROWS);
        assert_eq!(people(&no_gap, DROP), people(top, ""), "{no_gap}");
    }
    let goes_on = "id,name,flat\n7,Ana,1A\n\nNotes:\n8,Bo,2A\n9,Cy,\n\n\
        South:\n1,Di de la Cruz,\n10,Friends of the library,\n";
    assert_stops(goes_on, "", ROWS);
    assert_eq!(people(goes_on, KEEP).len(), 5);
    assert_eq!(people("id,name\nMB,Ana\nNB,Bo\nNC,Cy\n", "").len(), 3);
}

#[test]
fn a_household_or_a_body_is_called_by_its_display_name() {
    let file = "Contact ID,Organization Name,Display Name,First Name,Last Name\n\
        1,Acme,Ms Ana Ruiz,Ana,Ruiz\n2,,Li Household,,\n3,Corner Shop,,NULL,NULL\n";
    let (list, _) = read(file, "").unwrap();
    let names = Vec::from_iter(list.entries().map(|it| it.unwrap().person.name));
    assert_eq!(names, ["Ana Ruiz", "Li Household", "Corner Shop"]);
    assert_stops(
        format!("{file},,Roy Household,,\n"),
        "",
        "it has no “Contact ID”",
    );
}

#[test]
fn headings_that_would_be_one_field_both_keep_their_values() {
    assert_eq!(
        people("id,Hearing,hearing.\n1,May,June\n", "field=hearing.+(C)"),
        ["1//Hearing=May/hearing. (C)=June"]
    );
}

#[test]
fn rows_that_are_added_to_an_export_are_read_like_any_others() {
    let file = "id,name,groups,opted out,Lantern status,Status\n\
        Total,Ana  Ruiz,,no,enrolled,Do not contact\n 12 ,Bo  Li,,,,NULL\n\nNotes:\n1,Rent is per month\n";
    let answers = format!("keep_rows=3&{DROP}");
    assert_stops(file, &answers, "has a blank in row 3");
    assert_eq!(
        people(file, &format!("{answers}&send_if=Status%3D")),
        ["Total/Ana  Ruiz/Status=Do not contact", "12/Bo Li"]
    );
}
