//! Saying what is a renaming, by command and by import, and what the upgrade makes of 0.5.0's guesses.

use std::path::Path;

use lantern_agent::{AlertsPage, Preview};
use lantern_console::import::Report;
use serde_json::{Value, json};

use crate::support::organizer::{Organizer, org};

const LIST: &str =
    "ID,Name,Group,Language\n1,Ana,Landlords,Spanish\n2,Bo,Landlords,Spanish\n3,Cy,North,\n";

impl Organizer {
    /// The ids of those whom the scheduled alert with this text is for.
    fn due(&self, text: &str) -> String {
        let page: AlertsPage = self.client.get("alerts", &()).unwrap();
        let alert = page.alerts.iter().find(|it| it.text == text).unwrap();
        let route = format!("alerts/{}/previews?people=100", alert.alert);
        let preview: Preview = self.client.post(&route, &json!({"text": text})).unwrap();
        assert_eq!(preview.recipients, alert.recipients);
        preview.people.into_iter().map(|it| it.id).collect()
    }

    fn complaint(&self, line: &str) -> String {
        let output = org(&self.root, line).output().unwrap();
        assert!(!output.status.success(), "{line}");
        String::from_utf8(output.stderr).unwrap()
    }

    fn with_scheduled(audience: &str) -> Self {
        let her = Self::start();
        her.import(LIST, "").unwrap();
        ["1", "2", "3"].into_iter().for_each(|id| her.enrol(id));
        her.run(&format!("send --at 2h {audience} Strike"));
        her
    }
}

#[test]
fn a_command_is_told_how_to_answer() {
    let her = Organizer::with_scheduled("--all --except-group Landlords");
    let change = "add 1 --leave Landlords --group Owners";
    let complaint = her.complaint(change);
    for words in [
        "1 Ana",
        "Strike",
        "`--left`",
        r#"--rename-group "Landlords" "Owners""#,
    ] {
        assert!(complaint.contains(words), "{complaint}");
    }
    assert!(!complaint.contains("become one"));
    let moved = her.complaint("add 1 --leave Landlords --group North");
    assert!(moved.contains(r#"Others have "North" already"#), "{moved}");
    her.run(&format!("{change} --rename-group Landlords Owners"));
    assert_eq!(her.due("Strike"), "3");
    her.assert_merges("2", "{{Group}}", "Owners");
    her.run("rename group Owners Lessors");
    her.run("add 2 --leave Lessors --left");
    assert_eq!(her.due("Strike"), "23");
    her.run("send --at 2h --group Landlords Rent");
    assert_eq!(her.due("Rent"), "1");
}

#[test]
fn values_and_fields_are_renamed_by_command() {
    let her = Organizer::with_scheduled("--all --only Language=Spanish");
    let complaint = her.complaint("add 1 --field Language=ES");
    assert!(complaint.contains(r#"--rename-value "Language" "Spanish" "ES""#));
    her.run("rename value Language Spanish ES");
    her.run("rename field Language Idioma");
    assert_eq!(
        json!(her.person("2").person.fields),
        json!({"Idioma": "ES"})
    );
    assert_eq!(her.due("Strike"), "12");
}

#[test]
fn an_import_shows_whom_else_a_renaming_changes_and_does_just_that() {
    let her = Organizer::with_scheduled("--all --except-group Landlords");
    let list = "ID,Name,Group\n1,Ana,Owners\n";
    assert!(her.import(list, "").unwrap_err().contains("--rename-group"));
    let answer = "--rename-group Landlords Owners";
    let preview = her.import(list, &format!("{answer} --preview --json"));
    let preview: Report = serde_json::from_str(&preview.unwrap()).unwrap();
    assert_eq!(
        (preview.others.count, &*preview.others.first[0].name),
        (1, "Bo")
    );
    let confirmed = format!("{answer} --confirm {}", preview.plan);
    her.run("add 3 --group Landlords");
    assert!(
        her.import(list, &confirmed)
            .unwrap_err()
            .contains("changed")
    );
    her.run("add 3 --leave Landlords --left");
    her.import(list, &confirmed).unwrap();
    assert_eq!(her.person("2").person.groups, ["Owners".into()].into());
    assert_eq!(her.due("Strike"), "3");
}

/// More people than one step of the agent reads, in the list and beside it.
#[test]
fn a_renaming_reaches_the_end_of_a_long_roster() {
    let her = Organizer::with_scheduled("--all --except-group Landlords");
    let people = |group: &str, count| {
        let person = |id| json!({"id": format!("p{id}"), "groups": [group]});
        Vec::from_iter((0..count).map(person))
    };
    let _: Value = her
        .client
        .post("people", &people("Landlords", 7_000))
        .unwrap();
    assert!(
        her.client
            .post::<Value>("people", &people("Owners", 2_500))
            .is_err()
    );
    let route =
        "people?answers=%5B%7B%22group%22:%22Landlords%22,%22renamed_to%22:%22Owners%22%7D%5D";
    let _: Value = her.client.post(route, &people("Owners", 2_500)).unwrap();
    let groups = her.run("groups");
    assert!(
        groups.contains("Owners\t7002 ") && !groups.contains("Landlords"),
        "{groups}"
    );
}

#[test]
fn every_list_of_a_preview_can_be_read_to_its_end() {
    let her = Organizer::start();
    let list = |ids: std::ops::Range<u32>, name: &str| {
        let rows = ids.map(|id| format!("{id},{name}{}\n", "a".repeat(id as usize % 7)));
        format!("ID,Name\n{}", String::from_iter(rows))
    };
    her.import(&list(0..600, "An"), "").unwrap();
    let options = "--renamed same --preview --json --from 290 --listed 20";
    let preview = her.import(&list(300..900, "Ann"), options).unwrap();
    let it: Report = serde_json::from_str(&preview).unwrap();
    let ends = [
        (it.added.count, it.added.first.len(), &*it.added.first[9].id),
        (
            it.updates.count,
            it.updates.first.len(),
            &*it.updates.first[9].id,
        ),
        (
            it.renamed.count,
            it.renamed.first.len(),
            &*it.renamed.first[9].id,
        ),
        (
            it.missing.count,
            it.missing.first.len(),
            &*it.missing.first[9].id,
        ),
    ];
    assert_eq!(ends, ["899", "599", "599", "299"].map(|id| (300, 10, id)));
    let whole = her
        .import(&list(300..900, "Ann"), "--renamed same --preview")
        .unwrap();
    assert!(whole.contains("  899  Ann") && !whole.contains(" more"));
}

/// Release 0.5.0 gave these alerts 5, 6, 7 and 5 recipients.
#[test]
fn alerts_from_0_5_0_keep_out_whom_its_guesses_did() {
    let backup = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stores/renamed.backup");
    let her = Organizer::restore(&backup);
    let texts = ["Partly renamed", "Wholly renamed", "Left", "Blanked"];
    assert_eq!(
        texts.map(|it| her.due(it)),
        ["45678", "123678", "1234578", "12378"]
    );
    let sent = her.run("sent");
    assert!(sent.contains(r#""Landlords" as it was"#) && sent.contains(r#""Paid" as it was"#));
    her.run("rename group Landlords Owners");
    her.run("rename field Paid Dues");
    her.run("rename field Rent Levy");
    assert_eq!(
        texts.map(|it| her.due(it)),
        ["45678", "123678", "1234578", "12378"]
    );
    assert!(!her.run("sent").contains("as it was"));
}

/// Release 0.5.0 kept out later members of the new group too, and newcomers who had the new field.
#[test]
fn alerts_from_0_5_0_keep_out_those_who_get_the_new_name_later() {
    let backup = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stores/renamed.backup");
    let her = Organizer::restore(&backup);
    let texts = ["Partly renamed", "Wholly renamed", "Emptied"];
    assert_eq!(her.due("Emptied"), "345678");
    her.run("add 8 --group Owners --group Wardens --field Levy=June");
    assert_eq!(texts.map(|it| her.due(it)), ["4567", "12367", "34567"]);
    assert!(her.complaint("add 8 --leave Wardens").contains("--left"));
    her.run("rename group Stewards Wardens");
    let sent = her.run("sent");
    assert!(sent.contains("except the group Wardens.") && !sent.contains("Stewards"));
}

#[test]
fn a_renaming_can_be_said_after_everyone_has_the_new_name() {
    let her = Organizer::with_scheduled("--all --except-group Landlords");
    her.import(&LIST.replace("Landlords", "Owners"), "--left")
        .unwrap();
    assert_eq!(her.due("Strike"), "123");
    her.run("rename group Landlords Owners");
    assert_eq!(her.due("Strike"), "3");
}

#[test]
fn a_heading_for_the_name_or_groups_is_not_renamed_as_a_field() {
    let her = Organizer::with_scheduled("--all");
    her.run("send --at 2h --all --merge {{Name}}/{{Group}}");
    let names = [
        "Name Nombre",
        "Group Block",
        "Language Group",
        "Language Groups",
    ];
    for names in names {
        let complaint = her.complaint(&format!("rename field {names}"));
        assert!(complaint.contains("stands for"), "{complaint}");
    }
    assert!(
        her.complaint("rename value Name Ana Anna")
            .contains("stands for")
    );
    assert!(her.run("sent").contains("{{Name}}/{{Group}}"));
    her.import(
        &LIST.replace("Group", "Block"),
        "--groups Block --rename-field Group Block",
    )
    .unwrap();
    assert!(her.run("sent").contains("{{Name}}/{{Block}}"));
    her.assert_merges("3", "{{Block}}", "North");
}

#[test]
fn a_value_under_a_heading_for_groups_is_renamed_as_its_group() {
    let her = Organizer::with_scheduled("--all --only Group=North");
    her.run("rename value Group North Upper");
    her.assert_merges("3", "{{Group}}", "Upper");
    assert_eq!(her.due("Strike"), "3");
}

#[test]
fn a_group_that_was_made_by_hand_is_merged_once_she_says_so() {
    let her = Organizer::with_scheduled("--all");
    her.run("add 4 --name Di --group South --group Doubtful");
    her.enrol("4");
    assert!(her.complaint("add 4 --field Group=East").contains("groups"));
    her.run("add 4 --field Group=South");
    her.assert_merges("4", "{{Group}}", "South");
    her.run("add 4 --leave South --group North");
    her.assert_merges("4", "{{Group}}", "North");
}

/// A colleague may have just removed someone whom the list brings back.
#[test]
fn the_question_at_a_terminal_names_those_who_are_added_too() {
    let her = Organizer::with_scheduled("--all");
    let list = her.root.path().join("short.csv");
    std::fs::write(&list, "ID,Name\n1,Ana\n2,Bo\n4,Di\n").unwrap();
    let import = org(&her.root, "import short.csv --remove-missing");
    let words = [import.get_program()].into_iter().chain(import.get_args());
    let line = Vec::from_iter(words.map(|it| format!("'{}'", it.display()))).join(" ");
    let mut terminal = std::process::Command::new("script");
    terminal
        .args(["-qec", &line, "/dev/null"])
        .current_dir(&her.root);
    terminal.envs(import.get_envs().filter_map(|it| Some((it.0, it.1?))));
    let shown = String::from_utf8(terminal.output().unwrap().stdout).unwrap();
    let (question, rest) = shown.split_once("Import? [y/N]").expect(&shown);
    assert!(
        question.contains("4  Di") && question.contains("3  Cy"),
        "{question}"
    );
    assert!(rest.contains("nothing was imported"));
}
