//! Invitations for a mail merge.

use std::collections::HashSet;

use calamine::{Data, Reader, Xlsx, open_workbook};
use lantern_agent::http::{Client, ClientError};
use lantern_agent::{PeoplePage, Upserted};
use serde_json::{Value, json};

use super::world::World;
use crate::support::kill;

impl World {
    /// The rows of a new export, headings first. Every cell must be text, and none a formula.
    fn mail_merge(&self, options: &str) -> Vec<Vec<String>> {
        let line = format!("org --dir first export invitations links.xlsx {options}");
        let said = self.run(line.trim(), &[]);
        assert!(
            said.contains("Whoever reads one first can use it"),
            "{said}"
        );
        let mut workbook: Xlsx<_> = open_workbook(self.path("links.xlsx")).unwrap();
        std::fs::remove_file(self.path("links.xlsx")).unwrap();
        let formulas = workbook.worksheet_formula("Sheet1").unwrap();
        assert_eq!(formulas.used_cells().count(), 0);
        let text = |cell: &Data| match cell {
            Data::String(text) => text.clone(),
            Data::Empty => String::new(),
            other => panic!("{other:?} is no text"),
        };
        let sheet = workbook.worksheet_range("Sheet1").unwrap();
        Vec::from_iter(sheet.rows().map(|row| row.iter().map(text).collect()))
    }
}

fn invited(client: &Client) -> u64 {
    let page: PeoplePage = client.get("people", &[("invited", true)]).unwrap();
    page.total
}

#[test]
fn a_member_joins_from_her_row_and_those_who_have_joined_or_opted_out_have_none() {
    let world = World::new();
    let (agent, client) = world.start("first", &[]);
    let formula = "=HYPERLINK(\"http://example.org/?\"&D2)";
    let people = json!([
        {"id": "007", "name": formula, "fields": {"Phone": "+44 7700", "Secret": "arrears"}},
        {"id": "bo", "name": "Bo", "groups": ["North"]},
        {"id": "cy", "name": "Cy", "fields": {"Phone": "1"}},
    ]);
    client.post::<Upserted>("people", &people).unwrap();
    world.run("org --dir first opt-out cy", &[]);
    let dee = world.enrol("first", "dee");

    let columns = "--column id --column name --column phone";
    let rows = world.mail_merge(columns);
    assert_eq!(rows[0], ["id", "name", "phone", "Lantern invitation"]);
    assert_eq!(rows[1][..3], ["007", formula, "+44 7700"]);
    assert_eq!(rows[2][..3], ["bo", "Bo", ""]);
    assert_eq!((rows.len(), invited(&client)), (3, 2));
    assert_eq!(world.mail_merge(columns), rows, "the same links again");

    let (ana, reply) = world.join("ana", &rows[1][3]);
    let said = world.run("org accept --dir first", &[&reply]);
    assert!(said.starts_with("Enrolled 007"), "{said}");
    world.run("org send --dir first --all --yes", &["No water"]);
    world.shows("ana", &["No water"]);

    let renewed = world.mail_merge("--renew");
    assert_eq!((renewed.len(), &*renewed[1][0]), (2, "bo"));
    let (stranger, reply) = world.join("stranger", &rows[2][3]);
    assert_eq!(world.failure("org accept --dir first", &[&reply]).0, 1);
    let (bo, reply) = world.join("bo", &renewed[1][2]);
    world.run("org accept --dir first", &[&reply]);
    [agent, ana, bo, dee, stranger].into_iter().for_each(kill);
}

#[test]
fn each_of_a_long_list_gets_her_own_link_once_and_filters_narrow_it() {
    let world = World::new();
    let (agent, client) = world.start("first", &[]);
    let row = |n: usize| {
        format!(
            "M{n},Tenant,{},{}\n",
            ["North", "South"][n % 2],
            ["Quay", "Hill"][n / 600]
        )
    };
    let list =
        String::from("Member number,Name,Group,Street\n") + &String::from_iter((0..700).map(row));
    std::fs::write(world.path("list.csv"), list).unwrap();
    world.run("org --dir first import list.csv", &[]);
    let ids = |rows: &[Vec<String>]| Vec::from_iter(rows[1..].iter().map(|it| it[0].clone()));
    let expected =
        |is_in: fn(&usize) -> bool| Vec::from_iter((0..700).filter(is_in).map(|n| format!("M{n}")));

    // The first slices have nobody whom the search finds.
    let few = world.mail_merge("--group north --search hill --column MemberNumber");
    assert_eq!(ids(&few), expected(|n| *n >= 600 && n % 2 == 0));
    assert_eq!(invited(&client), 50);
    let rest = world.mail_merge("--not-invited");
    assert_eq!(ids(&rest), expected(|n| *n < 600 || n % 2 == 1));
    let all = world.mail_merge("");
    let links = HashSet::<_>::from_iter(all[1..].iter().map(|it| &it[2]));
    assert_eq!((all.len(), links.len()), (701, 700));
    for row in [&all[1], &all[201], &all[700]] {
        assert_eq!(world.run("org invite --dir first", &[&row[0]]), row[2]);
    }
    kill(agent);
}

#[test]
fn a_wrong_request_for_links_says_why_and_invites_nobody() {
    let world = World::new();
    let (agent, client) = world.start("first", &[]);
    world.run("org --dir first add ana --name Ana", &[]);
    std::fs::write(world.path("old.xlsx"), "kept").unwrap();
    for (options, why) in [
        ("new.csv", "end its name with .xlsx"),
        ("old.xlsx", "exists already"),
        ("nowhere/new.xlsx", "cannot create"),
        ("new.xlsx --column Emial", "has the field \"Emial\""),
        ("new.xlsx --column name --column Name", "two columns"),
        ("new.xlsx --group West", "is in the group"),
        ("new.xlsx --search zed", "nobody to invite"),
    ] {
        let (code, said) = world.failure(
            &format!("org --dir first export invitations {options}"),
            &[],
        );
        assert!(code != 0 && said.contains(why), "{options}: {said}");
    }
    for body in [
        json!({}),
        json!({"columns": [""]}),
        json!({"columns": vec!["id"; 251]}),
        json!({"columns": ["id"], "opted_out": true}),
    ] {
        let answer = client.post::<Value>("exports/invitations", &body);
        assert!(matches!(answer, Err(ClientError::Problem(it)) if it.status == 422));
    }
    assert_eq!(invited(&client), 0);
    assert!(!world.path("new.xlsx").exists());
    assert_eq!(std::fs::read(world.path("old.xlsx")).unwrap(), b"kept");
    kill(agent);
}
