//! One alert to several groups, less some people, with a text for each language.

use rand::distr::{Alphanumeric, SampleString};

use super::steps::*;
use super::*;
use crate::{Change, Concern, Filter, Mix, Person, State, Tally, Texts, Variant};

const PEOPLE: usize = 300;
const LANGUAGES: [&str; 6] = ["Spanish", "English", " spanish. ", "English", "", "Tagalog"];

/// North is the first half. South is the second, and a tenth of North.
fn person(id: usize) -> Person {
    let groups = [
        ("North", id < 150),
        ("South", id >= 135),
        ("Stewards", id < 3),
    ];
    let language = Some(LANGUAGES[id % 6]).filter(|it| !it.is_empty());
    Person {
        name: format!("Tenant {id}"),
        groups: groups
            .iter()
            .filter(|it| it.1)
            .map(|it| it.0.into())
            .collect(),
        fields: language
            .iter()
            .map(|it| ("Language".into(), it.to_string()))
            .collect(),
        ..Person::with_id(id.to_string())
    }
}

fn bench(has_keys: bool) -> Bench {
    let mut bench = Bench::new(PEOPLE);
    bench.options.key_delay = has_keys.then_some(Duration::ZERO);
    bench.restart();
    bench.change(0..PEOPLE, |_| {});
    bench.drain();
    if has_keys {
        bench.settle_keys();
    }
    bench
}

impl Bench {
    fn change(&mut self, ids: impl Iterator<Item = usize>, change: impl Fn(&mut Person)) {
        let mut people = Vec::from_iter(ids.map(person));
        people.iter_mut().for_each(change);
        let changes = people.into_iter().map(Change::Put).collect();
        self.import(changes, serde_json::json!([{"left": true}]))
            .unwrap();
    }

    /// A phone drops what has an id that it knows. Another text under that id counts here.
    fn shown(&self, id: usize) -> usize {
        let inbox = self.phones[&id.to_string()].inbox.iter();
        std::collections::BTreeSet::from_iter(inbox.map(|it| (it.id, &it.text))).len()
    }

    fn refusal(&mut self, draft: Draft) -> String {
        self.send(draft).unwrap_err().to_string()
    }
}

fn strings(all: &[&str]) -> Vec<String> {
    all.iter().map(|it| it.to_string()).collect()
}

fn mixed(json: serde_json::Value) -> Draft {
    let mix: Mix = serde_json::from_value(json).unwrap();
    Draft {
        to: Audience::Mix(Box::new(mix)),
        ..to_all("mixed")
    }
}

fn translated(draft: Draft, variants: &[(&str, &str)]) -> Draft {
    let variant = |(value, text): &(&str, &str)| Variant {
        values: strings(&[value]),
        text: text.to_string(),
    };
    let texts = Some(Texts {
        field: "language".into(),
        variants: variants.iter().map(variant).collect(),
    });
    Draft { texts, ..draft }
}

fn counts(values: &[Tally]) -> Vec<(&str, u64)> {
    values.iter().map(|it| (&*it.value, it.people)).collect()
}

#[test]
fn two_groups_less_a_person_see_it_once_by_their_keys_and_she_cannot_open_it() {
    let mut bench = bench(true);
    let both = serde_json::json!({"groups": ["north", "South"], "except_people": ["140"]});
    let preview = bench.preview(mixed(both.clone())).unwrap();
    assert_eq!((preview.recipients, preview.left_out), (299, 1));
    bench.send(mixed(both)).unwrap();
    bench.round(|_| true);
    // All but some of her own bucket.
    assert!(
        bench.phones_with("mixed") > 240,
        "{}",
        bench.phones_with("mixed")
    );
    bench.drain();
    for id in 0..PEOPLE {
        assert_eq!(bench.shown(id), usize::from(id != 140));
    }
}

#[test]
fn each_gets_her_language_in_any_spelling_and_a_blank_misses_nobody() {
    let mut bench = bench(true);
    let draft = translated(to_all("hello"), &[("SPANISH", "hola"), ("Welsh", "helo")]);
    let preview = bench.preview(draft.clone()).unwrap();
    let texts = Vec::from_iter(preview.texts.iter().map(|it| (&*it.sample, it.recipients)));
    assert_eq!(texts, [("hola", 100), ("helo", 0), ("hello", 200)]);
    assert_eq!(
        counts(&preview.texts[2].values),
        [("English", 100), ("", 50), ("Tagalog", 50)]
    );
    let alert = bench.sent(draft);
    bench.round(|_| true);
    assert_eq!(
        (bench.phones_with("hola"), bench.phones_with("hello")),
        (100, 200)
    );
    bench.drain();
    assert!((0..PEOPLE).all(|id| bench.shown(id) == 1));
    let status = bench.alert(alert);
    assert_eq!(
        (status.state, status.readers),
        (State::Saved, vec![100, 0, 200])
    );
}

#[test]
fn a_text_is_chosen_when_the_alert_starts_and_stays_chosen_across_a_crash() {
    let mut bench = bench(false);
    let draft = translated(to_all("hello {{name}}"), &[("Spanish", "hola {{name}}")]);
    let alert = bench.sent(later(
        Draft {
            merge: true,
            ..draft
        },
        SOON_MS,
    ));
    let speak = |language: &'static str| {
        move |it: &mut Person| it.fields = [("Language".into(), language.into())].into()
    };
    bench.change(299..300, speak("Spanish"));
    assert_eq!(bench.alert(alert).readers, [101, 199]);
    bench.skip_to(alert);
    while bench.alert(alert).state == State::Scheduled {
        bench.round(|_| false);
    }
    bench.change(299..300, speak("English"));
    bench.restart();
    bench.drain();
    assert_eq!(bench.texts("299"), ["hola Tenant 299"]);
    assert_eq!(bench.texts("298"), ["hello Tenant 298"]);
}

#[test]
fn narrowing_says_what_it_leaves_out() {
    let mut bench = bench(false);
    let only = [Filter {
        field: "Language".into(),
        values: strings(&["spanish", ""]),
    }];
    let draft = mixed(serde_json::json!({"groups": ["North"], "only": only}));
    let preview = bench.preview(draft).unwrap();
    assert_eq!((preview.recipients, preview.left_out), (75, 75));
    assert_eq!(
        counts(&preview.unmatched[0].values),
        [("English", 50), ("Tagalog", 25)]
    );
}

#[test]
fn emptying_a_group_that_is_left_out_gives_a_warning() {
    let mut bench = bench(false);
    let draft = mixed(serde_json::json!({"everyone": true, "except_groups": ["Stewards"]}));
    let alert = bench.sent(later(draft, SOON_MS));
    bench.change(0..3, |it| it.groups = ["Wardens".into()].into());
    let warning = bench.warning(Concern::NoRecipients).unwrap();
    assert!(warning.contains("Stewards"), "{warning}");
    bench.restart();
    bench.drain_after(alert);
    assert_eq!(bench.phones_with("mixed"), PEOPLE);
    assert_eq!(bench.alert(alert).missing, ["the group \"Stewards\""]);
}

#[test]
fn emptying_the_value_that_a_scheduled_text_is_for_gives_a_warning() {
    let mut bench = bench(false);
    let draft = translated(to_all("Come at six"), &[("Spanish", "Venga a las seis")]);
    let alert = bench.sent(later(draft, SOON_MS));
    assert_eq!(bench.warning(Concern::NoRecipients), None);
    bench.change(0..PEOPLE, |it| {
        let values = it.fields.values_mut();
        (values.filter(|it| it.to_lowercase().contains("spanish")))
            .for_each(|it| *it = "ES".into());
    });
    let warning = bench.warning(Concern::NoRecipients).unwrap();
    assert!(warning.contains("Spanish"), "{warning}");
    assert_eq!(
        bench.alert(alert).missing,
        ["\"Spanish\" under \"language\""]
    );
}

#[test]
fn a_name_that_leads_to_nobody_is_refused_with_its_cause() {
    let mut bench = bench(false);
    let only = |field: &str, value: &str| serde_json::json!([{"field": field, "values": [value]}]);
    for (key, value, cause) in [
        ("except_groups", ["Stewrds"].into(), "Stewrds"),
        ("except_people", ["nobody"].into(), "nobody"),
        ("except_people", vec!["1"; 10_001].into(), "at most 10000"),
        ("only", only("Language", "Spansh"), "Spansh"),
        ("only", only("Tongue", ""), "the field \"Tongue\""),
    ] {
        let refusal = bench.refusal(mixed(serde_json::json!({"everyone": true, key: value})));
        assert!(refusal.contains(cause), "{refusal}");
    }
    for (variants, cause) in [
        (&[("Spanish", "a"), ("spanish ", "b")][..], "two texts"),
        (&[("Spanish", " ")], "the text for Spanish is empty"),
        (&[("Spanish", "a"); 33], "at most 32"),
    ] {
        let refusal = bench.refusal(translated(to_all("x"), variants));
        assert!(refusal.contains(cause), "{refusal}");
    }
    let first = keyed("k", translated(to_all("x"), &[("Spanish", "a")]));
    bench.send(first.clone()).unwrap();
    assert!(bench.send(first.clone()).unwrap().repeat);
    assert!(
        bench
            .refusal(translated(first, &[("Spanish", "b")]))
            .contains("already used")
    );
}

#[test]
fn a_correction_goes_to_no_reader_of_a_text_that_never_went() {
    let mut bench = bench(true);
    // Each takes a column.
    let [hello, hola] = [(); 2].map(|()| Alphanumeric.sample_string(&mut bench.rng, 110));
    let alert = bench.sent(translated(to_all(&hello), &[("Spanish", &hola)]));
    let pages = bench.offer_in([1, 0], |_| true);
    let receipts = bench.publish(pages);
    bench.receive(receipts);
    bench.worker().cancel(alert).unwrap();
    bench.drain();
    let had_it = Vec::from_iter((0..PEOPLE).map(|id| bench.shown(id)));
    assert!(had_it.iter().sum::<usize>() > 9);
    bench.sent(translated(
        correction(alert, "sorry"),
        &[("Spanish", "perdón")],
    ));
    bench.drain();
    for (id, had_it) in had_it.into_iter().enumerate() {
        assert_eq!(bench.shown(id), 2 * had_it, "{id}");
    }
}

#[test]
fn an_edit_keeps_someone_who_was_named_and_is_between_phones() {
    let mut bench = Bench::new(2);
    let to = Audience::People(strings(&["0", "1"]));
    let mut alert = bench.sent(later(
        Draft {
            to,
            ..to_all("old")
        },
        3_600_000,
    ));
    bench.worker().cut_off(strings(&["1"]), None).unwrap();
    for (text, wait_ms) in [("edited", 3_600_000), ("due", SOON_MS)] {
        let draft = Draft {
            text: text.into(),
            ..Draft::default()
        };
        let edit = Submission::edit(alert, later(draft, wait_ms));
        alert = bench.worker().accept(vec![edit]).remove(0).unwrap().alert;
        if text == "edited" {
            bench.enrol("1", "new");
        }
    }
    bench.drain_after(alert);
    assert_eq!(bench.texts("new"), ["due"]);
}

#[test]
fn texts_that_an_earlier_release_took_for_two_spellings_keep_their_readers() {
    let mut bench = bench(false);
    for (id, flat) in ["01A", "1a", "1 A"].into_iter().enumerate() {
        bench.change(id..=id, |it| {
            it.fields = [("Language".into(), flat.into())].into()
        });
    }
    let draft = translated(to_all("others"), &[("01A", "a"), ("1A", "b"), ("1 A", "c")]);
    let (checker, people) = (bench.worker().books.checker(), (0..4).collect());
    let readers = checker.readers(draft.texts.as_ref(), &people).unwrap();
    assert_eq!([0, 1, 2, 3].map(|it| readers.text_of(it)), [0, 1, 2, 3]);
}

#[test]
fn someone_who_is_named_beside_a_group_and_loses_her_phone_counts_as_dropped() {
    let mut bench = Bench::new(4);
    bench.put("0", "", &["North"]);
    bench.put("1", "", &["North"]);
    let to = Audience::Mix(
        Mix {
            groups: strings(&["North"]),
            people: strings(&["2", "3"]),
            ..Mix::default()
        }
        .into(),
    );
    let alert = bench.sent(later(
        Draft {
            to,
            ..to_all("due")
        },
        3_600_000,
    ));
    bench.worker().cut_off(strings(&["1", "2"]), None).unwrap();
    crate::books::clock::SKIPPED_MS.set(3_600_000);
    let worker = bench.worker();
    worker.books.clock.read();
    worker
        .books
        .clock
        .handle_receipt(worker.books.clock.wall_ms());
    worker.meet_deadlines().unwrap();
    let status = bench.alert(alert);
    assert_eq!(
        (status.state, status.recipients, status.dropped),
        (State::Queued, 2, 1)
    );
}
