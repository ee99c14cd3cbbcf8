//! Import and the console's guards, on a real `lantern org run`. No relay is needed for either.
//! The screens are tested in a browser, by crates/console/browser.

mod exports;
mod identity;
mod names;
mod other_lists;
mod renamings;
mod sequences;

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;

use lantern_agent::{Listed, Stage};
use lantern_console::import::Report;

use crate::support::PASSPHRASE;
use crate::support::organizer::{Organizer, org};

impl Organizer {
    /// The status and the whole answer. `headers` may replace the host or the length.
    fn ask(&self, request: &str, headers: &[&str], body: &str) -> (u16, String) {
        let address = self.endpoint.url.strip_prefix("http://").unwrap();
        let mut head = format!("{request} HTTP/1.1\r\nconnection: close\r\n");
        let defaults = [
            ("host", address),
            ("content-length", &body.len().to_string()),
            ("content-type", "application/json"),
        ];
        for (name, value) in defaults {
            if !headers.iter().any(|it| it.starts_with(name)) {
                head += &format!("{name}: {value}\r\n");
            }
        }
        headers.iter().for_each(|it| head += &format!("{it}\r\n"));
        let (mut stream, mut answer) = (TcpStream::connect(address).unwrap(), String::new());
        stream
            .write_all(format!("{head}\r\n{body}").as_bytes())
            .unwrap();
        stream.read_to_string(&mut answer).unwrap();
        (answer[9..12].parse().unwrap(), answer)
    }

    fn log_in(&self, passphrase: &str, headers: &[&str]) -> (u16, String) {
        let body = serde_json::json!({ "passphrase": passphrase }).to_string();
        self.ask("POST /console/login", headers, &body)
    }
}

fn between<'a>(text: &'a str, before: &str, after: char) -> &'a str {
    text.split_once(before)
        .unwrap()
        .1
        .split_once(after)
        .unwrap()
        .0
}

#[test]
fn importing_again_updates_and_keeps_what_the_file_does_not_mention() {
    let her = Organizer::start();
    let list = "id;name;flat;floor;group\n007;Ana;3B;3;north\n012;Bo\x1b[2J;1A;1;north\n";
    let preview = her.import(list, "--preview").unwrap();
    assert!(
        preview.contains("2 new") && !preview.contains('\x1b'),
        "{preview}"
    );
    assert_eq!(her.count(), 0);
    her.import(list, "").unwrap();
    assert!(
        org(&her.root, "invite 007")
            .output()
            .unwrap()
            .status
            .success()
    );
    assert!(
        her.import(list, "")
            .unwrap()
            .contains("0 new, 0 updated, 2 unchanged")
    );

    let resaved = "ID,Flat,Group\n7,,south\n";
    let complaint = her.import(resaved, "").unwrap_err();
    assert!(
        complaint.contains("“7” where the roster has “007”"),
        "{complaint}"
    );
    her.import(resaved, "--id-digits 3").unwrap();
    her.import("id\n007\n", "--add-to stewards").unwrap();
    let Listed { person, stage, .. } = her.person("007");
    assert_eq!((&*person.name, stage), ("Ana", Stage::Invited));
    let fields = [("floor", "3")];
    assert_eq!(
        person.fields,
        fields
            .map(|(name, value)| (name.into(), value.into()))
            .into()
    );
    assert_eq!(person.groups, ["south".into(), "stewards".into()].into());
    her.import("id,group\n012,SOUTH\n", "--keep-groups")
        .unwrap();
    assert_eq!(
        her.person("012").person.groups,
        ["north".into(), "south".into()].into()
    );
    assert_eq!(her.count(), 2);
}

#[test]
fn an_enrolled_id_with_another_name_needs_a_decision() {
    let her = Organizer::start();
    let before = "id,name,hearing\n1A,Ana Ruiz,May\n2B,Bo Li,June\n3C,Cy Dale,\n4D,Di Roy,\n";
    her.import(before, "").unwrap();
    her.enrol("1A");
    her.enrol("2B");
    her.run("invite 3C");
    let after = "id,name\n1A,Nina Berg\n2B,Robert Lee\n3C,Eve Fox\n4D,Gil Hart\n5E,Ida Jon\n";
    for options in ["", "--new-person 1A --same-person 2B", "--preview"] {
        let complaint = her.import(after, options).unwrap_err();
        assert!(
            complaint.contains("(4 in all have another name)"),
            "{complaint}"
        );
    }
    assert_eq!((her.count(), &*her.person("4D").person.name), (4, "Di Roy"));
    assert!(her.import("id,name\n1A,\n", "").is_err());

    let said = her.import(after, "--same-person 2B --renamed new").unwrap();
    assert!(said.contains("name: “Ana Ruiz” -> “Nina Berg”"), "{said}");
    let [nina, robert, eve] = ["1A", "2B", "3C"].map(|id| her.person(id));
    assert_eq!(
        (nina.stage, nina.person.fields.len()),
        (Stage::NotInvited, 0)
    );
    assert_eq!(
        (robert.stage, robert.person.fields.len()),
        (Stage::Enrolled, 1)
    );
    assert_eq!(
        (eve.stage, &*eve.person.name),
        (Stage::NotInvited, "Eve Fox")
    );
}

#[test]
fn those_no_longer_in_the_file_are_named_and_removed_only_on_request() {
    let her = Organizer::start();
    her.import("id,name,flat\n1,Ana,3B\n2,Bo,1A\n3,Cy,2A\n", "")
        .unwrap();
    let shorter = "id,name,flat\n1,Ana,4C\n3,Cy,#REF!\n";
    let said = her.import(shorter, "").unwrap();
    for words in [
        "flat: “3B” -> “4C”",
        "--remove-missing: 1\n  2  Bo",
        "row 3: “flat” is",
    ] {
        assert!(said.contains(words), "{said}");
    }
    assert_eq!(
        (her.count(), &*her.person("3").person.fields["flat"]),
        (3, "2A")
    );
    let complaint = her.import(
        &format!("{shorter}2,Li, Bo,1A\n"),
        "--remove-missing --skip-bad-rows",
    );
    assert!(complaint.unwrap_err().contains("before removing anyone"));
    her.import(shorter, "--remove-missing --preview").unwrap();
    assert_eq!(her.count(), 3);
    her.import(shorter, "--remove-missing").unwrap();
    assert_eq!(her.count(), 2);
}

#[test]
fn no_import_undoes_an_opt_out() {
    let her = Organizer::start();
    let list = |status| {
        format!("email,name,status\na@example.org,Ana,active\nb@example.org,Bo,{status}\n")
    };
    her.import(&list("active"), "").unwrap();
    her.enrol("b@example.org");
    her.import(&list("Unsubscribed"), "").unwrap();
    her.import("email\na@example.org\n", "--remove-missing")
        .unwrap();
    let complaint = her
        .import(&list("active").replace("b@", "B@"), "")
        .unwrap_err();
    assert!(
        complaint.contains("the file has “B@example.org”"),
        "{complaint}"
    );
    let said = her.import(&list("subscribed"), "").unwrap();
    assert!(said.contains("neither invited nor sent to: 1"), "{said}");
    let bo = her.person("b@example.org");
    assert_eq!((bo.opted_out, bo.stage), (true, Stage::NotInvited));
    assert!(!her.run("invite --not-enrolled").contains("b@example.org"));
}

#[test]
fn an_export_imports_again_unchanged() {
    let her = Organizer::start();
    let list = "Member no,First name,Surname,Tags,Phone,Unsubscribed\n\
        007,Ana,Ruiz,\"\"\"Strike, 2030\"\",north\",+44 7700,\n012,Bo,Li,,,yes\n";
    her.import(list, "").unwrap();
    her.run("add 007 --name Anita --renamed same");
    her.run("export people people.xlsx");
    let said = her.run("import people.xlsx");
    assert!(said.contains("0 new, 0 updated, 2 unchanged"), "{said}");
}

#[test]
fn a_guessed_id_column_does_not_add_everyone_again() {
    let her = Organizer::start();
    let list = "Nr,Name,Email\n1,Ana,a@example.org\n2,Bo,b@example.org\n";
    her.run("add 1 --name Ana");
    her.run("add 2 --name Bo");
    let complaint = her.import(list, "").unwrap_err();
    assert!(complaint.contains("id is under “Nr”"), "{complaint}");
}

/// The shapes are those of other programs' exports. crates/console/tests has one sheet in each format.
#[test]
fn other_programs_exports_give_their_known_results() {
    let mailing = "\"Email Address\",\"First Name\",\"Last Name\",OPTIN_IP,LATITUDE,LONGITUDE,LEID,TAGS\n\
        ana@example.org,Ana,Ruiz,192.0.2.1,'51.5,'-0.1,71,\"\"\"Block A\"\",\"\"Stewards\"\"\"\n\
        bo@example.org,Bo,Li,192.0.2.2,,,72,\"\"\"Block A\"\"\"\n\
        cy@example.org,Cy,Dale,192.0.2.3,,,73,\"\"\"Rent strike, 2026\"\",\"\"Stewards\"\"\"\n";
    let campaign = "uuid,first_name,last_name,email,can2_user_tags,can2_subscription_status\n\
        0a-01,Ana,Ruiz,ana@example.org,\"North, Marshals\",subscribed\n\
        0a-02,Bo,Li,bo@example.org,North,unsubscribed\n";
    let notes = "Tenant ID,Tenant name,Building\n41,José García,East\n42,Bo Li,East\n\
        West Wing,,\n43,王芳,West\nChecked on 9 May,,\n";
    let sheet = |people: std::ops::Range<u32>, raised_below| {
        let rent = |it| {
            if it < raised_below {
                "£1,300.00"
            } else {
                "£1,250.00"
            }
        };
        let row = |it| format!("{it:05},Tenant,No. {it},\"North, Old\",\"{}\"\n", rent(it));
        format!(
            "Our members,,,,\n,,,,\nMember number,First name,Last name,Group,Rent\n{},,,,\n\
             Notes:,,,,\n* Before charges,,,,\nAsk the secretary first,,,,\n",
            String::from_iter(people.map(row))
        )
    };
    check_known_results(|name| match name {
        "mailchimp.csv" => mailing.into(),
        "action-network.csv" => campaign.into(),
        "notes-in-sheet.csv" => notes.into(),
        "libreoffice-changed.xlsx" => sheet(1..9, 4).into(),
        _ => sheet(1..11, 0).into(),
    });
}

/// Their README gives these results.
#[test]
#[ignore = "needs the files in ../shared/cases, which are not the project's"]
fn real_exports_give_their_known_results() {
    let cases = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../shared/cases");
    let file = |name: &str| std::fs::read(cases.join(name)).expect(name);
    check_known_results(file);
    let her = Organizer::start();
    for (name, members) in [
        ("dated-log.csv", 10),
        ("numbers-below.csv", 8),
        ("contacts-below.csv", 12),
        ("applicants-below.csv", 12),
    ] {
        let ask = |route| -> Report { her.client.upload(route, file(name)).unwrap() };
        assert!(ask("imports/preview").problem.is_some(), "{name}");
        let skipped = ask("imports/preview?skip_doubtful_rows=true");
        assert_eq!((skipped.problem, skipped.changes.added), (None, members));
    }
}

fn check_known_results(file: impl Fn(&str) -> Vec<u8>) {
    let her = Organizer::start();
    let ask = |route, name| -> Report { her.client.upload(route, file(name)).unwrap() };
    let mailing = ask("imports/preview", "mailchimp.csv");
    let groups = [("Block A", 2), ("Rent strike, 2026", 1), ("Stewards", 2)];
    assert_eq!(
        mailing.groups,
        groups.map(|(name, people)| (name.into(), people)).into()
    );
    let kept = &mailing.sample[0].fields;
    assert!(
        ["OPTIN_IP", "LATITUDE", "LONGITUDE"]
            .iter()
            .all(|it| !kept.contains_key(*it))
    );
    let campaign = ask("imports/preview", "action-network.csv");
    assert_eq!(
        (campaign.people, campaign.groups.len(), campaign.opted_out),
        (2, 2, 1)
    );
    let notes = ask("imports/preview", "notes-in-sheet.csv");
    assert_eq!(
        (notes.people, notes.skipped, &*notes.sample[0].name),
        (3, 2, "José García")
    );
    assert!(notes.problem.unwrap().contains("row 5"));
    let kept = ask("imports/preview?keep_rows=5", "notes-in-sheet.csv");
    assert_eq!((kept.problem, kept.changes.added), (None, 3));

    assert_eq!(ask("imports", "libreoffice.csv").changes.added, 10);
    for name in ["libreoffice.xlsx", "libreoffice.ods"] {
        let again = ask("imports", name);
        assert_eq!(
            (again.people, again.changes.unchanged, again.skipped),
            (10, 10, 3)
        );
    }
    let changed = ask("imports/preview", "libreoffice-changed.xlsx");
    assert_eq!((changed.updates.count, changed.missing.count), (3, 2));
}

#[test]
fn a_long_list_is_imported_whole_or_not_at_all() {
    let her = Organizer::start();
    let rows: String = (0..10_000).map(|n| format!("{n},Tenant {n}\n")).collect();
    let complaint = her
        .import(&format!("id,name\n{rows},Nobody\n"), "")
        .unwrap_err();
    assert!(complaint.contains("row 10002"), "{complaint}");
    assert_eq!(her.count(), 0);
    her.import(&format!("id,name\n{rows}"), "").unwrap();
    assert_eq!(
        (her.count(), &*her.person("9999").person.name),
        (10_000, "Tenant 9999")
    );

    let token = format!("authorization: Bearer {}", her.endpoint.token);
    assert_eq!(her.ask("POST /v1/imports", &[], "id\nx\n").0, 401);
    assert_eq!(
        her.ask("POST /v1/imports?colour=red", &[&token], "id\nx\n")
            .0,
        400
    );
    assert_eq!(
        her.ask(
            "POST /v1/imports",
            &[&token, "content-length: 200000000"],
            ""
        )
        .0,
        413
    );
    assert_eq!(her.ask("POST /v1/imports", &[&token], "id\nx\n").0, 200);
}

#[test]
fn only_the_consoles_own_page_with_a_session_gets_in() {
    let her = Organizer::start();
    let (status, page) = her.ask("GET /", &[], "");
    assert!(status == 200 && page.contains("default-src 'none'"));
    for foreign in [
        "host: other.example",
        "origin: http://other.example",
        "origin: null",
    ] {
        assert_eq!(her.log_in(PASSPHRASE, &[foreign]).0, 403, "{foreign}");
    }
    let (_, answer) = her.log_in(PASSPHRASE, &[]);
    assert!(answer.contains("HttpOnly; SameSite=Strict"), "{answer}");
    let cookie = &*format!("cookie: a=b; {}", between(&answer, "set-cookie: ", ';'));
    let token = &*format!(
        "x-lantern-session: {}",
        between(&answer, "\"token\":\"", '"')
    );
    for request in [
        "GET /console/people",
        "GET /console/backup",
        "POST /console/imports",
        "POST /console/qr",
        "GET /console/draft-key",
        "POST /console/logout",
    ] {
        for partial in [&[][..], &[cookie], &[token]] {
            assert_eq!(her.ask(request, partial, "").0, 401, "{request}");
        }
    }
    let status = |headers: &[&str]| her.ask("GET /console/status", headers, "").0;
    assert_eq!(status(&[cookie, token]), 200);
    assert_eq!(status(&[cookie, token, "host: localhost:9000"]), 200);
    assert_eq!(
        status(&[cookie, token, "host: 127.0.0.1.other.example"]),
        403
    );
    assert_eq!(her.ask("GET /v1/status", &[cookie, token], "").0, 401);
    assert_eq!(her.ask("POST /console/logout", &[cookie, token], "").0, 200);
    assert_eq!(status(&[cookie, token]), 401);
}

#[test]
fn logins_that_are_added_all_at_once_work_however_their_accents_are_typed() {
    let her = Organizer::start();
    let add = |name: usize, passphrase: &str| {
        let login = serde_json::json!({"name": name.to_string(), "passphrase": passphrase});
        her.client.post::<serde_json::Value>("logins", &login)
    };
    assert!(add(0, &"a".repeat(5000)).is_err());
    std::thread::scope(|scope| {
        for name in 0..6 {
            scope.spawn(move || add(name, &"é".repeat(1000)).unwrap());
        }
    });
    let status = std::fs::read_to_string(format!("/proc/{}/status", her.pid)).unwrap();
    let peak_kib: u32 = between(&status, "VmHWM:", 'k').trim().parse().unwrap();
    assert!(peak_kib < 192 << 10, "three at once: {peak_kib} KiB");
    let typed = format!(
        r#"{{"name": "5", "passphrase": "{}"}}"#,
        r"e\u0301".repeat(1000)
    );
    assert_eq!(her.ask("POST /console/login", &[], &typed).0, 200);
}

#[test]
fn a_login_from_a_backup_waits_for_the_review() {
    use serde_json::{Value, json};
    let her = Organizer::start();
    let login = json!({"name": "Bo", "passphrase": "a passphrase of his own"});
    her.client.post::<Value>("logins", &login).unwrap();
    her.run("backup with-bo.backup");
    let her = Organizer::restore(&her.root.path().join("with-bo.backup"));
    let log_in = || her.ask("POST /console/login", &[], &login.to_string()).0;
    // They are no wrong guesses, which would lock the owner out after five.
    (0..6).for_each(|_| assert_eq!(log_in(), 409));
    her.client.post::<Value>("review", &json!({})).unwrap();
    assert_eq!(log_in(), 200);
}

#[test]
fn guesses_made_all_at_once_are_held_to_five() {
    let her = Organizer::start();
    let mut statuses = std::thread::scope(|scope| {
        [(); 8]
            .map(|()| scope.spawn(|| her.log_in("a guess", &[]).0))
            .map(|it| it.join().unwrap())
    });
    statuses.sort();
    assert_eq!(statuses, [401, 401, 401, 401, 401, 429, 429, 429]);
}
