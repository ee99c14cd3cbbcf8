//! Whatever a roster holds, its export imports unchanged: into the same agent, and into an empty one.

use std::io::Read;

use lantern_agent::{PeoplePage, Person};
use lantern_console::import::Report;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use super::Organizer;

/// What an import would tidy, split, skip or act on if it were in another program's file.
const PIECES: &str = "id|ID|name|Name|groups|opted out|Lantern status|Lantern other fields|Status|\
    Do not contact|Unsubscribed|yes|enrolled|Hearing|HEARING|Hearing.|Ground floor shop|Notes:|Total|\
    TBC|NULL|N/A|none|-|0000-00-00|=4B|=\"007\"|'007|007|7|7.0|1,234|4.4E+11|#N/A|#REF!|NaN|*|+44|@x|\
    Latitude|Email|Tags| |  |\u{a0}|\u{200f}|\u{feff}|é|e\u{301}|\"|\"\"|,|;|،|，| ::: |\n|\r\n|\t|\0|\
    \u{1a}|_x000D_|_x005F_|&amp;|<r>|</r>|\u{ffff}|王芳|🏠|{}|\\";

fn text(rng: &mut StdRng) -> String {
    let pieces = Vec::from_iter(PIECES.split('|').chain(["|"]));
    match rng.random_range(0..40) {
        0 => String::new(),
        1 => "long ".repeat(25),
        2..20 => pieces.choose(rng).unwrap().to_string(),
        _ => pieces.sample(rng, 3).copied().collect(),
    }
}

fn person(rng: &mut StdRng) -> Person {
    loop {
        let (fields, groups) = (rng.random_range(0..6), rng.random_range(0..3));
        let person = Person {
            id: text(rng),
            name: text(rng),
            fields: (0..fields).map(|_| (text(rng), text(rng))).collect(),
            groups: (0..groups).map(|_| text(rng)).collect(),
        };
        if person.check().is_ok() {
            return person;
        }
    }
}

impl Organizer {
    fn export(&self) -> Vec<u8> {
        let (mut answer, mut file) = (self.client.download("exports/people").unwrap(), Vec::new());
        answer.read_to_end(&mut file).unwrap();
        file
    }

    /// Each person and her opt-out. A blank field is the same as none.
    fn everyone(&self) -> Vec<(Person, bool)> {
        let page: PeoplePage = self.client.get("people", &[("limit", 10_000)]).unwrap();
        let mut people =
            Vec::from_iter(page.people.into_iter().map(|it| (it.person, it.opted_out)));
        for (person, _) in &mut people {
            person.fields.retain(|_, value| !value.is_empty());
        }
        people
    }
}

#[test]
fn a_random_roster_survives_export_and_import() {
    let seeds = std::env::var("LANTERN_IMPORT_SEEDS").map_or(30, |it| it.parse().unwrap());
    let [her, successor] = [(); 2].map(|()| Organizer::start());
    for seed in 0..seeds {
        let mut rng = StdRng::seed_from_u64(seed);
        // The longest have more fields than a sheet has columns for.
        let size = *[1, 3, 20, 400].choose(&mut rng).unwrap();
        let mut people = Vec::from_iter((0..size).map(|_| person(&mut rng)));
        people.sort_by(|one, other| one.id.cmp(&other.id));
        people.dedup_by(|one, other| one.id == other.id);
        let ids = Vec::from_iter(people.iter().map(|it| it.id.clone()));
        her.client.post::<Value>("people", &people).unwrap();
        let opt_outs = json!({"ids": ids[..ids.len().div_ceil(4)], "opted_out": true});
        her.client.post::<Value>("opt-outs", &opt_outs).unwrap();

        let import = |agent: &Organizer| -> Report {
            let report = agent.client.upload("imports", her.export());
            report.unwrap_or_else(|error| panic!("seed {seed}: {error}"))
        };
        let again = import(&her);
        assert_eq!(
            (again.changes.unchanged, again.skipped, again.unread.count),
            (ids.len() as u64, 0, 0),
            "seed {seed}: {:?}",
            again.updates.first.first()
        );
        assert_eq!(import(&successor).people, ids.len() as u64);
        for (moved, hers) in successor.everyone().iter().zip(her.everyone()) {
            assert_eq!(*moved, hers, "seed {seed}");
        }
        for agent in [&her, &successor] {
            let opt_ins = json!({"ids": ids, "opted_out": false});
            agent.client.post::<Value>("opt-outs", &opt_ins).unwrap();
            agent.client.delete::<Value>("people", &ids).unwrap();
        }
    }
}

#[test]
fn more_fields_than_excel_has_columns_are_exported() {
    let her = Organizer::start();
    let people = Vec::from_iter((0..17_000).map(|number| {
        json!({"id": number.to_string(), "fields": {format!("Field {number}"): "x", "Zone": "A"}})
    }));
    her.client.post::<Value>("people", &people).unwrap();
    let report: Report = her.client.upload("imports", her.export()).unwrap();
    assert_eq!(
        (report.changes.unchanged, &*report.columns[6].heading),
        (17_000, "Zone")
    );
}
