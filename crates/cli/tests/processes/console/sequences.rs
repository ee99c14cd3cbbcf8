//! Whatever lists came before, an import asks, or gives each person her own values, groups and
//! opt-out. Member numbers and flats are the same few numbers, so a wrong column finds somebody.

use std::collections::{BTreeMap, BTreeSet};

use lantern_agent::{PeoplePage, Person};
use lantern_console::import::Options;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use serde_json::Value;

use crate::support::organizer::Organizer;

const NAMES: &str =
    "Ana Ruiz,Bo Li,Cy Dunn,Di Wu,Ed Marsh,Fay Orr,Gil Hart,Ida Jon,Jo Kay,Kim Lund";
const KEYS: [&str; 3] = ["ID", "Flat", "Email"];

/// What the roster should say of someone.
#[derive(Clone, Debug, Default, PartialEq)]
struct Expected {
    name: String,
    amounts: BTreeMap<String, String>,
    groups: BTreeSet<String>,
    opted_out: bool,
}

struct Member {
    name: &'static str,
    /// Under each of [`KEYS`].
    keys: [String; 3],
    /// On the roster.
    id: Option<String>,
}

struct Sheet {
    /// The index of its id column among [`KEYS`].
    key: usize,
    headings: Vec<String>,
    /// Each with the index of its member.
    rows: Vec<(usize, Vec<String>)>,
    /// In a side sheet, her `Name`, `Tags` and `Quiet` are another office's, and to be left out.
    is_side: bool,
}

struct Office {
    her: Organizer,
    rng: StdRng,
    members: Vec<Member>,
    roster: BTreeMap<String, Expected>,
    /// The options that she has given, each with its heading. Nobody could guess the others.
    said: BTreeSet<(&'static str, String)>,
    history: String,
}

impl Office {
    fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut flats = Vec::from_iter(1..=NAMES.split(',').count());
        flats.shuffle(&mut rng);
        let members = NAMES.split(',').zip(flats).zip(1..);
        let members = members.map(|((name, flat), number): (_, u32)| Member {
            keys: [
                number.to_string(),
                flat.to_string(),
                format!("m{number}@x.org"),
            ],
            id: None,
            name,
        });
        Self {
            members: members.collect(),
            her: Organizer::start(),
            roster: BTreeMap::new(),
            said: BTreeSet::new(),
            history: format!("seed {seed}\n"),
            rng,
        }
    }

    fn add_by_hand(&mut self, step: usize) {
        let (id, name) = (format!("hand{step}"), format!("Helper{step}"));
        let person = Person {
            name: name.clone(),
            ..Person::with_id(id.clone())
        };
        self.her.client.post::<Value>("people", &[person]).unwrap();
        self.history += &format!("add {id}\n");
        self.roster.entry(id).or_default().name = name;
    }

    /// Whether its id under this key is hers on the roster, or would be nobody else's.
    fn fits(&self, member: usize, key: usize) -> bool {
        let Member { keys, id, .. } = &self.members[member];
        (id.as_ref()).map_or(!self.roster.contains_key(&keys[key]), |it| *it == keys[key])
    }

    fn sheet(&mut self, step: usize, usual_key: usize) -> Sheet {
        let is_side = !self.roster.is_empty() && self.rng.random_bool(0.4);
        let key = match self.rng.random_bool(0.7) {
            true => usual_key,
            false => self.rng.random_range(0..KEYS.len()),
        };
        let mut headings = vec![KEYS[key].to_owned()];
        for heading in KEYS.iter().chain(&["Name", "Tags", "Quiet"]) {
            let is_needed = *heading == "Name" && !is_side;
            if *heading != KEYS[key] && (is_needed || self.rng.random_bool(0.5)) {
                headings.push((*heading).into());
            }
        }
        headings.push(format!("Amount {step}"));
        let is_careful = self.rng.random_bool(0.7);
        let mut rows = Vec::new();
        for (index, member) in self.members.iter().enumerate() {
            // A row with no name, under an id that she has never had, cannot be told from a stranger's.
            let is_unknowable = is_side
                && member.id.as_ref() != Some(&member.keys[key])
                && (member.id.is_none() || !self.roster.contains_key(&member.keys[key]));
            if is_unknowable || (is_careful && !self.fits(index, key)) || self.rng.random_bool(0.6)
            {
                continue;
            }
            let cells = headings.iter().map(|heading| match &**heading {
                "Name" if is_side => "Account holder".into(),
                "Name" => member.name.into(),
                "Tags" if is_side => format!("batch-{step}"),
                "Tags" => ["north", "south"]
                    .choose(&mut self.rng)
                    .unwrap()
                    .to_string(),
                "Quiet" => if self.rng.random_bool(0.15) {
                    "yes"
                } else {
                    "no"
                }
                .into(),
                heading => match KEYS.iter().position(|it| *it == heading) {
                    Some(key) => member.keys[key].clone(),
                    None => format!("{}", 1000 * (step + 1) + index),
                },
            });
            rows.push((index, cells.collect()));
        }
        Sheet {
            key,
            headings,
            rows,
            is_side,
        }
    }

    /// Returns whether it went ahead.
    fn upload(&mut self, sheet: &Sheet, options: &[(&'static str, String)]) -> bool {
        let rows = [&sheet.headings]
            .into_iter()
            .chain(sheet.rows.iter().map(|it| &it.1));
        let file = String::from_iter(rows.map(|it| it.join(",") + "\n"));
        let given = |option| {
            let given = options.iter().filter(|it| it.0 == option);
            Vec::from_iter(given.map(|it| it.1.clone()))
        };
        let query = Options {
            id: given("id").pop(),
            name: given("name"),
            groups: given("groups"),
            opt_out: given("opt-out"),
            skip: given("skip"),
            ..Options::default()
        };
        let route = format!("imports?{}", query.to_query());
        let outcome = self
            .her
            .client
            .upload::<Value>(&route, file.clone().into_bytes());
        let complaint = outcome.err().map(|it| it.to_string());
        self.history += &format!("{file}{options:?}: {complaint:?}\n");
        let is_question = |it: &String| it.contains("choose") || it.contains("decide");
        assert!(complaint.iter().all(is_question), "{}", self.history);
        self.said
            .extend(options.iter().filter(|_| complaint.is_none()).cloned());
        complaint.is_none()
    }

    /// She leaves out what she has said before or is plain, and says it all if she is asked.
    /// Returns whether it needed no question.
    fn import(&mut self, sheet: &Sheet) -> bool {
        let option = |heading: &String| match &**heading {
            it if it == KEYS[sheet.key] => Some("id"),
            "Name" | "Tags" | "Quiet" if sheet.is_side => Some("skip"),
            "Name" => Some("name"),
            "Tags" => Some("groups"),
            "Quiet" => Some("opt-out"),
            _ => None,
        };
        let all = Vec::from_iter(
            sheet
                .headings
                .iter()
                .filter_map(|it| Some((option(it)?, it.clone()))),
        );
        let is_right = sheet.rows.iter().all(|it| self.fits(it.0, sheet.key));
        let is_plain = |(option, heading): &(&str, String)| {
            matches!(*option, "name" | "groups") || (*option == "id" && heading == "ID")
        };
        // Beside a heading that the roster's ids came from, another is news too.
        let has_rival = |it: &(&str, String)| {
            let is_rival = |key: &String| *key != it.1 && self.said.contains(&("id", key.clone()));
            it.0 == "id" && sheet.headings.iter().any(is_rival)
        };
        let is_news = |it: &&(&'static str, String)| {
            has_rival(it) || !(is_plain(it) || self.said.contains(*it))
        };
        let news = Vec::from_iter(all.iter().filter(is_news).cloned());
        if !is_right && news.iter().any(|it| it.0 == "id") {
            return false;
        }
        let is_unasked = self.upload(sheet, &news);
        if is_unasked || is_right {
            assert!(is_unasked || self.upload(sheet, &all), "{}", self.history);
            self.said.extend(all.into_iter().filter(|it| it.0 == "id"));
            self.expect(sheet);
        }
        is_unasked
    }

    fn expect(&mut self, sheet: &Sheet) {
        for (member, cells) in &sheet.rows {
            let member = &mut self.members[*member];
            let id = member.id.get_or_insert(member.keys[sheet.key].clone());
            let expected = self.roster.entry(id.clone()).or_default();
            for (heading, cell) in sheet.headings.iter().zip(cells.iter().cloned()) {
                match &**heading {
                    it if it.starts_with("Amount") => {
                        drop(expected.amounts.insert(it.into(), cell))
                    }
                    _ if sheet.is_side => {}
                    "Name" => expected.name = cell,
                    "Tags" => expected.groups = [cell].into(),
                    "Quiet" => expected.opted_out |= cell == "yes",
                    _ => {}
                }
            }
        }
    }

    fn check(&self) {
        let page: PeoplePage = self.her.client.get("people", &[("limit", 100)]).unwrap();
        let found = page.people.into_iter().map(|it| {
            let Person {
                id,
                name,
                mut fields,
                groups,
            } = it.person;
            fields.retain(|heading, _| heading.starts_with("Amount"));
            (
                id,
                Expected {
                    name,
                    amounts: fields,
                    groups,
                    opted_out: it.opted_out,
                },
            )
        });
        assert_eq!(BTreeMap::from_iter(found), self.roster, "{}", self.history);
    }
}

#[test]
fn after_any_lists_an_import_asks_or_gives_everyone_her_own() {
    let seeds = std::env::var("LANTERN_IMPORT_SEEDS").map_or(6, |it| it.parse().unwrap());
    let mut unasked = 0;
    for seed in 0..seeds {
        let mut office = Office::new(seed);
        for step in 0..30 {
            let sheet = office.sheet(step, seed as usize % KEYS.len());
            if office.rng.random_bool(0.1) {
                office.add_by_hand(step);
            } else if !sheet.rows.is_empty() {
                unasked += u64::from(office.import(&sheet));
            }
            office.check();
        }
    }
    assert!(unasked > 2 * seeds, "only {unasked} needed no question");
}
