//! Lists that need no question.

use crate::support::{ROWS, assert_stops, people};

const TOP: &str = "ID,Name,Flat,Phone,Notes\n1,Ana Ruiz,3B,555,a key\n2,Bo Li,1A,556,none\n";

#[test]
fn a_person_whose_details_are_like_headings_is_a_person() {
    for (list, id) in [
        (
            "Flat,Name,Floor,Contact by\nFlat 1,Ana,Ground,Phone\nFlat 2,Bo,First,Email",
            "Flat",
        ),
        (
            "ID,Name,Kind,Contact by\nAB 101,Ana,Single,Phone\nAB 102,Bo,Household,Email",
            "ID",
        ),
        (
            "Name,Steward,Volunteer,Flat\nAna Ruiz,,,1\nBo Li,Steward,Volunteer,2",
            "Name",
        ),
    ] {
        assert_eq!(people(list, &format!("id={id}")).len(), 2, "{list}");
    }
}

#[test]
fn a_person_with_few_details_is_a_person() {
    for row in [
        "3,cy dunn,4B,,",
        "3,Jan ter Horst,,,",
        "3,Marie du Pont,4B,,",
        "3,Rhys ap Owen,,,",
        "10,Di Wu,,,",
    ] {
        assert_eq!(people(format!("{TOP}{row}\n"), "").len(), 3, "{row}");
    }
    for (list, id) in [
        (
            "Flat,Name\nFlat 1,Ana Ruiz\nFlat 2,Bo Li\nFlat 3,Cy Dale",
            "Flat",
        ),
        ("Name,Block\nAna Ruiz,Elm\nBo Li,Oak\nCy Dale,Oak", "Name"),
    ] {
        assert_eq!(people(list, &format!("id={id}")).len(), 3, "{list}");
    }
    let full = format!("{TOP}3,Cy Dale,2C,557,none\n");
    assert_eq!(people(format!("{full}4,Di Wu,,,\n"), "").len(), 4);
    assert_eq!(
        people(format!("{full}9,Di Wu,,,\n12,Ed Fox,5A,559,\n"), "").len(),
        5
    );
    assert_stops(format!("{full}999,Fire Brigade,,,\n"), "", ROWS);
}

#[test]
fn titles_and_a_separator_after_every_row_change_nothing() {
    let titles = [
        ",Personal Details,,Contact",
        "01/03/2030,Member list",
        "Exported,2030-03-01",
    ];
    for title in titles {
        assert_eq!(people(format!("{title}\n{TOP}"), ""), people(TOP, ""));
    }
    assert_stops(
        format!(",Cy Dale,2C,557\n{TOP}"),
        "",
        "is above the headings",
    );
    let padded = TOP.replace('\n', ",\n").replacen(",\n", "\n", 1);
    assert_eq!(people(padded, ""), people(TOP, ""));
}

#[test]
fn a_status_or_consent_in_another_matter_is_a_field() {
    for (heading, value) in [
        ("Housing status", "Unsubsidized"),
        ("Marital status", "Single"),
        ("Estado civil", "Casada"),
        ("Photo consent", "no"),
        ("Subscription paid", "no"),
        ("Last withdrawal", "3 May 2030"),
    ] {
        let read = people(format!("id,{heading}\n1,{value}\n"), "");
        assert_eq!(read, [format!("1//{heading}={value}")]);
    }
    assert_eq!(people("id,Subscription\n1,0\n2,12.50\n", "").len(), 2);
    for unclear in ["No contact", "unsub", "may unsubscribe"] {
        let list = format!("id,Status\n1,{unclear}\n");
        assert_stops(&list, "", "only a field");
        assert_eq!(
            people(list, "field=Status"),
            [format!("1//Status={unclear}")]
        );
    }
}

#[test]
fn an_address_of_several_lines_and_a_span_of_years_are_fields() {
    let list = "ID,Name,Address\n1,Ana,\"Flat 2\nHigh St, London\"\n2,Bo,Leeds\n";
    assert_eq!(people(list, "").len(), 2);
    let years = people("ID,Name,First,Last\n1,Ana,2019,2029\n", "");
    assert_eq!(years, ["1/Ana/First=2019/Last=2029"]);
}

#[test]
fn checkboxes_are_read_and_their_unused_rows_are_nobody() {
    for (ticked, unticked) in [("checked", ""), ("TRUE", "FALSE")] {
        let unused = format!(",,{unticked},{unticked}\n");
        let list = format!(
            "ID,Name,Opted out,Paid\n1,Ana,{ticked},\n2,Bo Li,{unticked},\n{unused}{unused}"
        );
        assert_eq!(people(list, ""), ["1/Ana/opted out", "2/Bo Li"]);
    }
}

#[test]
fn a_clean_list_in_spanish_asks_nothing() {
    for id in [
        "Número de socio",
        "Nº de socia",
        "N.º socio",
        "Núm. de afiliado",
        "ID de miembro",
    ] {
        let list = format!(
            "{id};Nombre;Apellidos;Correo electrónico;Grupo;Estado\n\
             7;Inés;Muñoz Gil;ines@example.org;Norte;Activa\n8;José;Peña;;Sur;activo\n"
        );
        assert_eq!(people(list, "")[1], "8/José Peña/Estado=activo/Sur");
    }
    assert_eq!(
        people("DNI;Nombre\n12345678Z;Inés\n", ""),
        ["12345678Z/Inés"]
    );
    let by_address = "Nombre y apellidos,Correo,Suscrito\nInés Gil,i@example.org,Sí\nJosé Peña,j@example.org,No\n";
    let expected = [
        "i@example.org/Inés Gil",
        "j@example.org/José Peña/opted out",
    ];
    assert_eq!(people(by_address, ""), expected);
}
