//! Nothing is sent or withdrawn on the strength of a view that a colleague has outdated.

use super::*;
use crate::{Person, Shown, Texts, Variant};

fn tenant(id: &str, group: &str, language: &str) -> Person {
    Person {
        groups: [group.into()].into(),
        fields: [("Language".into(), language.into())].into(),
        ..Person::with_id(id.into())
    }
}

#[test]
fn a_confirmed_draft_goes_only_as_it_was_previewed() {
    let mut bench = Bench::new(3);
    let all = ["north", "north", "south"].into_iter().zip(["0", "1", "2"]);
    let people = all.map(|(group, id)| tenant(id, group, "en")).collect();
    bench.worker().upsert(people).unwrap();
    let (values, text) = (vec!["es".into()], "sala".into());
    let mut draft = Draft {
        to: Audience::Group("north".into()),
        texts: Some(Texts {
            field: "Language".into(),
            variants: vec![Variant { values, text }],
        }),
        ..to_all("hall")
    };
    let swap = vec![tenant("1", "south", "en"), tenant("2", "north", "en")];
    for change in [swap, vec![tenant("0", "north", "es")]] {
        draft.confirm = None;
        draft.confirm = Some(bench.preview(draft.clone()).unwrap().plan);
        bench.worker().upsert(change).unwrap();
        assert!(matches!(bench.send(draft.clone()), Err(Error::Conflict(_))));
    }
    draft.confirm = None;
    draft.confirm = Some(bench.preview(draft.clone()).unwrap().plan);
    bench.send(draft).unwrap();
    bench.drain();
    let texts = ["0", "1", "2"].map(|id| bench.texts(id));
    assert_eq!(texts, [vec!["sala"], vec![], vec!["hall"]]);
}

#[test]
fn a_preview_names_every_recipient_page_by_page() {
    let (mut bench, mut pages) = (Bench::new(5), Vec::new());
    let (traffic, mut next) = (Traffic::new(0, 10_000, now_ms()), Some(0));
    while let Some(from) = next {
        let shown = Shown {
            people: 2,
            from,
            ..Shown::default()
        };
        let preview = (bench.worker().preview(to_all("hall"), shown, &traffic)).unwrap();
        pages.push(String::from_iter(
            preview.people.into_iter().map(|it| it.id),
        ));
        next = preview.next;
    }
    assert_eq!(pages, ["01", "23", "4"]);
}

#[test]
fn a_print_takes_back_only_invitations_that_nobody_else_holds() {
    let mut bench = Bench::new(0);
    let ids = |ids: &str| Vec::from_iter(ids.chars().map(String::from));
    let people = ids("abcdef").into_iter().map(Person::with_id).collect();
    bench.worker().upsert(people).unwrap();
    let take_back = |bench: &mut Bench, print: u32| {
        let outcome = bench.worker().take_back(print).unwrap();
        let withdrawn = String::from_iter(outcome.withdrawn.into_iter().map(|it| it.id));
        let kept = String::from_iter(outcome.kept.into_iter().map(|it| it.id));
        format!("{withdrawn}/{kept}")
    };
    bench.worker().hand_out(ids("a"), false).unwrap();
    let hers = bench.worker().print(ids("abcdeff"), false).unwrap();
    let theirs = bench.worker().print(ids("bc"), false).unwrap();
    bench.worker().hand_out(ids("c"), false).unwrap();
    bench.worker().hand_out(ids("d"), true).unwrap();
    let reply = bench.answer("e", &hers.slips[4].invitation);
    bench.accept(&reply);
    assert_eq!(take_back(&mut bench, hers.print), "f/abcde");
    assert!(bench.worker().take_back(hers.print).is_err());
    assert_eq!(take_back(&mut bench, theirs.print), "b/c");

    let last = bench.worker().print(ids("f"), false).unwrap();
    bench.restart();
    assert!(bench.worker().take_back(last.print).is_err());
    assert!(bench.worker().person("f").unwrap().has_invitation);
}

#[test]
fn a_first_or_last_name_need_not_be_in_the_name() {
    let mut bench = Bench::new(0);
    for (name, last) in [("J. Smith", "Smith"), ("Jürgen Müller", "Mueller")] {
        let mut person = Person::with_id(last.into());
        person.name = name.into();
        bench.worker().upsert(vec![person.clone()]).unwrap();
        let parts = [("First name", "John"), ("Last name", last)];
        person.fields = parts.map(|(field, it)| (field.into(), it.into())).into();
        bench.worker().upsert(vec![person.clone()]).unwrap();
        assert_eq!(bench.worker().person(last).unwrap().person, person);
    }
}
