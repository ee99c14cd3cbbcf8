//! A status lets alerts through, or opts out, only if it is certain or she has said so.

use crate::support::{DROP, SKIP, STATUS, assert_stops, people, report};

fn opted_out(file: &str, query: &str) -> Vec<bool> {
    Vec::from_iter(
        people(file, query)
            .iter()
            .map(|it| it.ends_with("/opted out")),
    )
}

#[test]
fn an_unknown_status_is_never_consent() {
    let headings = "Status|Subscription status|Estado|Email status|Member status|SMS_STATUS|Subscribed|\
        Email Marketing Consent";
    let values =
        "blocklisted|Suppressed|STOP|Marked as spam|cleaned|Pending|Baja|Abgemeldet|✗|#N/A|yes?";
    for heading in headings.split('|') {
        for value in values.split('|') {
            let file = format!("id,{heading}\n1,subscribed\n2,{value}\n");
            assert_stops(&file, "", &format!("“{value}” in row 3; {STATUS}"));
            assert_stops(&file, "skip_bad_rows=true&keep_doubtful_rows=true", STATUS);
            for (option, is_out) in [("send_if", false), ("opt_out_if", true)] {
                for answer in [format!("{heading}%3D{value}"), value.to_uppercase()] {
                    assert_eq!(
                        opted_out(&file, &format!("{option}={answer}")),
                        [false, is_out]
                    );
                }
            }
            assert_eq!(opted_out(&file, &format!("field={heading}")), [false; 2]);
        }
    }
}

#[test]
fn each_value_is_one_question_however_it_is_spelled_or_dated() {
    let file = "id,Status\n1,Bounced\n2,BOUNCED.\n3,bounced (3 May 2030)\n4,Held\n5,Active\n6,Unsubscribed\n";
    assert_stops(file, "send_if=Status%3Dheld", "has “Bounced” in row 2; ");
    let answers = "send_if=Status%3Dheld&opt_out_if=status%3Dbounced";
    assert_eq!(
        opted_out(file, answers),
        [true, true, true, false, false, true]
    );
    let statuses = report(file, answers).statuses.into_iter();
    let asked = Vec::from_iter(statuses.map(|it| (it.value, it.rows)));
    assert_eq!(asked, [("Bounced".into(), 3), ("Held".into(), 1)]);
    let dated = "id,SMS opt out\n1,2030-01-05\n2,\n3,6 May 2030\n";
    assert_eq!(
        opted_out(dated, "opt_out_if=SMS opt out%3Da date"),
        [true, false, true]
    );
}

#[test]
fn an_answer_holds_only_under_its_heading() {
    let file = "id,Status,SMS status\n1,Held,Held\n";
    assert_stops(file, "send_if=Status%3DHeld", "“SMS status” may say");
}

#[test]
fn a_refusal_is_a_question_under_any_heading() {
    for (heading, other) in [
        ("State", "confirmed"),
        ("Notes", "has a key"),
        ("Housing status", "Owner"),
    ] {
        for value in ["Unsubscribed", "STOP", "blocklisted", "Do not contact her"] {
            let file = format!("id,{heading}\n1,{other}\n2,{value}\n");
            assert_stops(&file, "", &format!("and has “{value}” in row 3; "));
            assert_eq!(
                opted_out(&file, &format!("opt_out_if={heading}%3D{value}")),
                [false, true]
            );
        }
    }
}

#[test]
fn statuses_are_known_by_their_values_too() {
    for (heading, yes, other) in [
        ("state", "active", "complained"),
        ("Situación", "Alta", "Baja"),
        ("Newsletter", "Subscribed", "Abgemeldet"),
        ("Active", "yes", "no"),
    ] {
        let file = format!("id,{heading}\n1,{yes}\n2,{other}\n");
        assert_stops(file, "", &format!("and has “{other}” in row 3; "));
    }
    assert_eq!(opted_out("id,State\n1,OR\n2,WA\n", ""), [false; 2]);
}

#[test]
fn a_yes_or_no_about_messages_is_a_question_either_way() {
    for heading in [
        "OK to text",
        "Wants alerts",
        "DNC",
        "Recibir avisos",
        "Baja voluntaria",
    ] {
        let file = format!("id,{heading}\n1,Yes\n2,no\n3,\n");
        assert_stops(&file, "send_if=yes", "has “no” in row 3; ");
        assert_stops(
            file.replace(",no", ",Abgemeldet"),
            "send_if=yes",
            "has “Abgemeldet”",
        );
        assert_eq!(
            opted_out(&file, "send_if=no&opt_out_if=yes"),
            [true, false, false]
        );
    }
    assert_eq!(
        opted_out("id,Emergency contact,Pets\n1,Bo Li,yes\n2,no,no\n", ""),
        [false; 2]
    );
}

#[test]
fn a_refusal_among_tags_or_remarks_is_a_question() {
    let file = "id,Tags,Notas\n1,north,\n2,\"north,Do not contact\",\n3,Do not contact;south,\n4,,Llamó; dada de baja\n";
    assert_stops(
        file,
        "",
        "“Tags” may say who has opted out, and has “Do not contact” in row 3 (2 values",
    );
    let answers = "opt_out_if=Tags%3Ddo not contact&opt_out_if=Notas%3Ddada de baja";
    assert_eq!(opted_out(file, answers), [false, true, true, true]);
}

#[test]
fn a_blank_among_statuses_or_under_subscribed_is_a_question() {
    let columns =
        ["x", "Yes", "TRUE", "1", "sí", "checked", "3 May 2030"].map(|it| ("Subscribed", it));
    for (heading, yes) in columns.into_iter().chain([("Status", "subscribed")]) {
        for blank in ["", "-"] {
            let list = format!("id,Name,{heading}\n1,Ana,{yes}\n2,Bo Li,{blank}\n");
            assert_stops(&list, "", "has a blank in row 3");
            assert_eq!(
                opted_out(&list, &format!("opt_out_if={heading}%3D")),
                [false, true]
            );
            assert_eq!(
                opted_out(&list, &format!("send_if={heading}%3D")),
                [false; 2]
            );
            assert_eq!(opted_out(&list, &format!("skip={heading}")), [false; 2]);
        }
    }
    assert_stops(
        "Email,Subscribed\na@example.org,checked\nb@example.org,\n",
        "",
        STATUS,
    );
    assert_eq!(opted_out("id,Name,Status\n1,Ana,\n", ""), [false]);
    assert_eq!(
        opted_out("id,Name,OPTIN_TIME\n1,Ana,2030-05-03\n2,Bo Li,\n", ""),
        [false; 2]
    );
}

#[test]
fn nothing_is_asked_about_someone_who_has_certainly_opted_out() {
    let file =
        "Email,UNSUB_REASON,UNSUB_TIME\na@example.org,No longer interested,2030-05-03 10:00:00\n";
    assert_eq!(opted_out(file, ""), [true]);
}

#[test]
fn a_column_of_very_many_values_is_one_question() {
    let rows = String::from_iter((0..200).map(|it| format!("{it},Case {it} is open\n")));
    assert_stops(format!("id,Status\n{rows}"), "", "more than 100 values");
}

#[test]
fn a_row_that_may_opt_someone_out_is_skipped_only_by_its_number() {
    for (heading, willing, row) in [
        ("Status", "active", ",Ben Oak,unsubscribed"),
        ("Status", "active", "TBC,Ben Oak,unsubscribed"),
        ("Status", "active", "3,Ben Oak,unsubscribed"),
        ("Status", "active", "3,Ben Oak,Abgemeldet"),
        ("Status", "active", "M-3,unsubscribed"),
        ("Opted out", "no", "#REF!,Ben Oak,yes"),
        ("Opted out", "no", "M-3,Oak,,yes"),
        ("Subscribed", "yes", ",Ben Oak,no"),
        ("Notes", "a key", "3,Ben Oak,do not contact"),
        ("Notes", "a key", "M-3,Oak, Ben,do not contact"),
    ] {
        let list = format!("ID,Name,{heading}\nM-1,Ana,{willing}\nM-2,Cy,{willing}\n");
        let file = format!("{list}{row}\n");
        assert_stops(&file, SKIP, "row 4 may opt someone out");
        let named = people(&file, &format!("{SKIP}&skip_rows=4"));
        assert_eq!(named, people(&list, ""), "{row}");
    }
    let list = "ID,Name,Opted out\nM-1,Ana,no\nM-2,Cy,yes\n";
    let below = format!("{list}\nM-3,Di,no\n,Ben Oak,yes\n");
    assert_stops(below, DROP, "row 6 may opt someone out");
    for row in [",Ben Oak,no", ",Ben Oak,", "3,Ben Oak,no", "Total,2,1"] {
        assert_eq!(people(format!("{list}{row}\n"), SKIP).len(), 2, "{row}");
    }
}

#[test]
fn a_refusal_in_spanish_is_a_question_and_the_ground_floor_is_not() {
    let file = |heading, value| format!("id,{heading}\n1,\n2,{value}\n");
    for (heading, value) in [
        ("Observaciones", "BAJA"),
        ("Notas", "Pidió la baja en mayo"),
        ("Comentarios", "Baja voluntaria"),
        ("Otros", "Baja 03/05/2030"),
        ("Tags", "norte;baja"),
        ("Otros", "No desea recibir avisos"),
        ("Notes", "please remove me"),
    ] {
        assert_stops(file(heading, value), "", STATUS);
    }
    for (option, is_out) in [("send_if", false), ("opt_out_if", true)] {
        let answer = format!("{option}=Observaciones%3Dbaja");
        let out = opted_out(&file("Observaciones", "BAJA"), &answer);
        assert_eq!(out, [false, is_out]);
    }
    for (heading, value) in [
        ("Planta", "Baja"),
        ("Prioridad", "Baja"),
        ("Grupo", "Baja"),
        ("Provincia", "Baja California"),
        ("Notas", "Vive en la planta baja"),
        ("Notas", "Trabaja de noche"),
    ] {
        assert_eq!(opted_out(&file(heading, value), ""), [false; 2]);
    }
}

#[test]
fn a_refusal_with_a_date_is_no_figure() {
    for heading in ["Consent", "SMS opt-in", "Newsletter subscription"] {
        let file = |value| format!("id,{heading}\n1,2030-01-05\n2,\"{value}\"\n");
        for value in [
            "withdrawn 3 May 2030",
            "No (3 May 2030)",
            "STOP 2030-05-03",
            "2030-05-03 declined",
            "no-2030",
            "✗ 3/5/2030",
            "нет 03.05.2030",
        ] {
            assert_stops(file(value), "", STATUS);
        }
        for value in [
            "3 May 2030",
            "Yes (3 May 2030)",
            "12.50",
            "£5/month",
            "20 EUR",
            "CF-12",
        ] {
            assert_eq!(opted_out(&file(value), ""), [false; 2], "{value}");
        }
    }
    assert_stops(
        "id,OK to text\n1,Yes 3 May 2030\n2,No 4 May 2030\n",
        "send_if=yes",
        "has “No”",
    );
}

#[test]
fn a_refusal_is_found_however_it_is_punctuated_and_wherever_it_stands() {
    let long = "She spoke with us at the door about the strike and is tired of it all. ".repeat(3);
    for heading in ["Notes", "Tags", "Name"] {
        let file = |value: &str| format!("id,{heading}\n1,Ana\n2,\"{value}\"\n");
        for value in [
            "opted-out",
            "optout",
            "OPTED_OUT",
            "do_not_contact",
            "do-not-contact",
            "smsOptOut",
            "autounsubscribed",
            "Don’t contact",
            "opted\u{a0}out",
            "Désinscrite",
            "STOP.",
            "STOP (3 May 2030)",
            "Bo Li (unsubscribed)",
        ] {
            assert_stops(file(value), "", STATUS);
        }
        for value in [
            "Bus stop",
            "Stop the sale",
            "Adopt outreach",
            "Unsubsidized",
            "North Block, Lister Road",
            "Block List A",
            "Stop 4",
            "Remove metal",
        ] {
            assert_eq!(opted_out(&file(value), ""), [false; 2], "{value}");
        }
    }
    let file = format!("id,Notes\n1,{long}She wants to unsubscribe.\n");
    assert_stops(&file, "", "has “unsubscribe.”");
    assert_eq!(opted_out(&file, "opt_out_if=Notes%3Dunsubscribe."), [true]);
}

#[test]
fn an_answer_about_one_refusal_in_a_cell_does_not_cover_the_next() {
    let file = "id,Tags\n1,unsubscribed from the rota;do not contact\n";
    assert_stops(
        file,
        "send_if=unsubscribed from the rota",
        "has “do not contact”",
    );
}

#[test]
fn a_no_about_alerts_is_a_question_whatever_else_its_heading_says() {
    for heading in [
        "Housing alerts opt-in",
        "Subscribed to housing alerts",
        "Tenancy updates opt in",
        "Notifications",
        "Notify",
        "is_stopped",
        "Remove me",
        "No desea recibir",
    ] {
        assert_stops(format!("id,{heading}\n1,yes\n2,no\n"), "", STATUS);
    }
    for heading in ["Photo consent", "Housing status", "Subscription paid"] {
        assert_eq!(
            opted_out(&format!("id,{heading}\n1,yes\n2,no\n"), ""),
            [false; 2]
        );
    }
}

#[test]
fn tags_are_searched_although_another_column_gives_the_groups() {
    let file = "id,Block,Tags\n1,Elm,rota\n2,Oak,unsubscribed\n";
    assert_stops(file, "groups=Block", "“Tags” may say");
    assert_eq!(opted_out(file, "groups=Block&field=Tags"), [false; 2]);
}

#[test]
fn an_answer_that_names_one_date_opts_out_nobody_with_another() {
    let file = "id,Paid until\n1,2024-01-01\n2,2030-06-01\n3,\n";
    for answer in [
        "opt_out_if=Paid until%3D2024-01-01",
        "opt_out_if=Paid until%3Dpaid 3 May 2024",
        "opt_out_if=Paid until%3D1970-01-01",
        "opt_out_if=2024-01-01",
        "send_if=Paid until%3D2024-01-01",
    ] {
        assert_stops(file, answer, "names one date");
    }
    let found = opted_out(file, "opt_out_if=Paid until%3Da date");
    assert_eq!(found, [true, true, false]);
}
