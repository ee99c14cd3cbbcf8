//! A desk's marked alerts, and the copies that a following agent sends.

use lantern_notification::{Credit, Languages, Passing};
use lantern_protocol::OrganizerId;

use super::steps::{correction, keyed, later, same};
use super::*;
use crate::{AlertId, MAX_TEXT_BYTES, Person, Texts, Variant};

const MEMBERS: usize = 12;
const FOLLOWERS: [&str; 3] = ["north", "south", "east"];

/// Member 0 reads Spanish, and so does the entry for one of the followers.
fn desk() -> Bench {
    let mut bench = Bench::new(MEMBERS);
    for id in FOLLOWERS {
        bench.put(id, id, &[]);
        let invitation: Invitation = bench.invite(id, false).parse().unwrap();
        let key = MemberKey::generate(&mut bench.rng);
        let device = bench.worker().books.listing.device.verifying_key();
        let answered = (invitation.as_follower()).accept(&key, &device, &mut bench.rng);
        let (pair, reply) = answered.unwrap();
        bench.phones.insert(id.into(), Phone::new(key, pair));
        bench.accept(&reply.to_string());
    }
    let in_spanish = |id: &str| Person {
        fields: [("language".into(), "es".into())].into(),
        ..Person::with_id(id.into())
    };
    let people = ["0", "north"].map(|id| same(in_spanish(id)));
    bench.worker().upsert(people.into()).unwrap();
    bench.drain();
    bench
}

fn spanish(text: &str) -> Vec<Variant> {
    vec![Variant {
        values: vec!["es".into()],
        text: text.into(),
    }]
}

fn marked(text: &str, in_spanish: &str) -> Draft {
    Draft {
        pass_on: true,
        texts: Some(Texts {
            field: "language".into(),
            variants: spanish(in_spanish),
        }),
        ..to_all(text)
    }
}

fn last(bench: &Bench, id: &str) -> (String, Passing) {
    let content = bench.phones[id].inbox.last().unwrap();
    (content.text.clone(), content.passing.clone())
}

fn refusal(bench: &mut Bench, draft: Draft) -> String {
    match bench.send(draft) {
        Err(Error::Invalid(reason)) => reason,
        other => panic!("{other:?}"),
    }
}

#[test]
fn followers_get_every_language_of_a_marked_alert_and_members_their_own() {
    let mut bench = desk();
    let draft = marked("Flood", "Inundación");
    let preview = bench.preview(draft.clone()).unwrap();
    let readers = Vec::from_iter(preview.texts.iter().map(|it| it.recipients));
    assert_eq!((preview.followers, preview.followers_reached), (3, 3));
    assert_eq!((preview.pass_on, &readers[..]), (true, &[1, 14][..]));
    let id = bench.sent(draft);
    bench.restart();
    bench.drain();
    let languages = Passing::Marked(Languages {
        field: "language".into(),
        variants: spanish("Inundación"),
    });
    for id in FOLLOWERS {
        assert_eq!(last(&bench, id), ("Flood".into(), languages.clone()));
    }
    assert_eq!(last(&bench, "0"), ("Inundación".into(), Passing::Own));
    assert_eq!(last(&bench, "1"), ("Flood".into(), Passing::Own));
    let status = bench.alert(id);
    assert_eq!((status.pass_on, status.readers), (true, readers));
}

#[test]
fn a_desk_needs_no_column_of_languages_to_write_in_several() {
    let (mut bench, mut draft) = (desk(), marked("Flood", "Inundación"));
    draft
        .texts
        .iter_mut()
        .for_each(|it| it.field = "Idioma".into());
    assert_eq!(bench.preview(draft.clone()).unwrap().texts[0].recipients, 0);
    bench.sent(draft);
    bench.drain();
    assert_eq!(last(&bench, "0"), ("Flood".into(), Passing::Own));
    assert!(matches!(last(&bench, "east").1, Passing::Marked(it) if it.variants.len() == 1));
}

#[test]
fn followers_get_a_language_by_the_name_that_she_gave_when_the_desk_has_renamed_it() {
    let mut bench = desk();
    let scheduled = bench.sent(later(marked("Fire", "Incendio"), 3_600_000));
    let her = crate::Change::Put(Person {
        fields: [("language".into(), "Spanish".into())].into(),
        ..Person::with_id("0".into())
    });
    let answer = serde_json::json!({"field": "language", "value": "es", "renamed_to": "Spanish"});
    bench.import(vec![her], vec![answer].into()).unwrap();
    bench.sent(marked("Flood", "Inundación"));
    bench.drain();
    bench.drain_after(scheduled);
    assert_eq!(bench.texts("0"), ["Inundación", "Incendio"]);
    assert_eq!(bench.texts("east"), ["Flood", "Fire"]);
    for it in &bench.phones["east"].inbox {
        let Passing::Marked(languages) = &it.passing else {
            panic!("{} is not marked", it.text);
        };
        assert_eq!(languages.variants[0].values, ["es"]);
    }
}

#[test]
fn a_language_that_was_merged_into_another_keeps_its_own_text_in_either_order() {
    let mut bench = desk();
    let her = crate::Change::Put(Person {
        fields: [("language".into(), "Spanish".into())].into(),
        ..Person::with_id("0".into())
    });
    let answer = serde_json::json!({"field": "language", "value": "es", "renamed_to": "Spanish"});
    bench.import(vec![her], vec![answer].into()).unwrap();
    for names in [["es", "Spanish"], ["Spanish", "es"]] {
        let draft = by("language", &names);
        bench.sent(draft.clone());
        bench.drain();
        assert_eq!(last(&bench, "0").0, "For Spanish");
        assert_eq!(carried(&bench), draft.texts.unwrap().variants);
    }
}

/// A marked alert with a text for each of these values.
fn by(field: &str, values: &[&str]) -> Draft {
    let variant = |it: &&str| Variant {
        values: vec![it.to_string()],
        text: format!("For {it}"),
    };
    Draft {
        texts: Some(Texts {
            field: field.into(),
            variants: values.iter().map(variant).collect(),
        }),
        ..marked("Flood", "")
    }
}

fn carried(bench: &Bench) -> Vec<Variant> {
    match last(bench, "east").1 {
        Passing::Marked(it) => it.variants,
        other => panic!("{other:?}"),
    }
}

#[test]
fn only_languages_leave_the_desk_and_the_preview_and_the_answer_say_which() {
    let mut bench = desk();
    let staff = Person {
        fields: [("Role".into(), "Staff".into())].into(),
        ..Person::with_id("1".into())
    };
    bench.worker().upsert(vec![same(staff)]).unwrap();
    for (draft, own, languages) in [
        (by("Role", &["Staff", ""]), "For Staff", &[][..]),
        (by("language", &["es", " "]), "For  ", &["es"]),
    ] {
        assert_eq!(
            bench.preview(draft.clone()).unwrap().languages_passed_on,
            languages
        );
        let accepted = bench.send(draft).unwrap();
        assert!(accepted.pass_on && accepted.languages_passed_on == languages);
        bench.restart();
        bench.drain();
        let values = Vec::from_iter(carried(&bench).into_iter().flat_map(|it| it.values));
        assert_eq!(values, languages);
        assert_eq!(
            [last(&bench, "1").0, last(&bench, "east").0],
            [own, "Flood"]
        );
    }
    assert!(refusal(&mut bench, by("Rol", &["Staff"])).contains("nobody on the roster"));
}

fn edit(bench: &mut Bench, id: AlertId, draft: Draft) -> Result<crate::Accepted, Error> {
    let edit = crate::outbox::submission::Submission::edit(id, draft);
    bench.worker().accept(vec![edit]).remove(0)
}

fn to_pass_on(draft: Draft) -> Draft {
    Draft {
        pass_on: true,
        ..draft
    }
}

#[test]
fn a_mark_that_no_follower_got_is_not_inherited() {
    for way in ["edited", "cancelled", "replaced", "for members"] {
        let mut bench = desk();
        let note = bench.sent(to("north", "Between us"));
        bench.drain();
        let public = to_pass_on(correction(note, "For all to know"));
        let public = bench.sent(match way {
            "for members" => Draft {
                corrects: Some(note),
                ..to_pass_on(to("1", "For all to know"))
            },
            _ => later(public, 3_600_000),
        });
        bench.drain();
        assert!(!bench.alert(public).corrections_pass_on);
        let now = |draft| Draft {
            send_in_ms: Some(0),
            ..draft
        };
        let accepted = match way {
            "edited" => edit(&mut bench, public, now(to("north", "The porter told us"))),
            "replaced" => bench.send(now(correction(public, "The porter told us"))),
            _ => {
                bench.worker().cancel(public).unwrap();
                bench.send(correction(note, "The porter told us"))
            }
        };
        assert!(!accepted.unwrap().pass_on, "{way}");
        bench.drain();
        assert_eq!(
            last(&bench, "north"),
            ("The porter told us".into(), Passing::Own)
        );
    }
}

#[test]
fn an_edit_that_would_take_off_a_mark_that_must_stay_is_refused() {
    let mut bench = desk();
    let first = bench.sent(marked("Flood", "Inundación"));
    bench.drain();
    assert!(bench.alert(first).corrections_pass_on);
    let next = bench
        .send(later(correction(first, "Over"), 3_600_000))
        .unwrap();
    assert!(next.pass_on);
    let refused = edit(&mut bench, next.alert, to_all("Between us"));
    assert!(matches!(refused, Err(Error::Invalid(it)) if it.contains("keep the mark")));
    edit(&mut bench, next.alert, to_pass_on(to_all("It is over"))).unwrap();
}

#[test]
fn an_alert_that_is_not_marked_is_a_private_note_even_to_followers() {
    let mut bench = desk();
    let preview = bench.preview(to("north", "Call me")).unwrap();
    assert_eq!(
        (
            preview.pass_on,
            preview.followers,
            preview.followers_reached
        ),
        (false, 3, 1)
    );
    bench.sent(to_all("Meeting"));
    bench.drain();
    assert_eq!(last(&bench, "north"), ("Meeting".into(), Passing::Own));
}

#[test]
fn a_correction_of_a_marked_alert_is_marked_and_none_may_be_merged() {
    let mut bench = desk();
    let first = bench.sent(marked("Flood", "Inundación"));
    bench.drain();
    let merged = |draft| Draft {
        merge: true,
        ..draft
    };
    for draft in [marked("{{id}}", "{{id}}"), correction(first, "{{id}}")] {
        assert!(refusal(&mut bench, merged(draft)).contains("cannot have merged fields"));
    }
    bench.sent(correction(first, "All clear"));
    bench.drain();
    let expected = ("All clear".into(), Passing::Marked(Languages::default()));
    assert_eq!(last(&bench, "south"), expected);
}

#[test]
fn a_scheduled_alert_is_marked_for_those_who_follow_when_it_starts() {
    let mut bench = desk();
    let id = bench.sent(later(marked("Flood", "Inundación"), 60_000));
    bench.enrol("south", "a phone");
    bench.drain_after(id);
    assert_eq!(last(&bench, "a phone"), ("Flood".into(), Passing::Own));
    assert!(matches!(last(&bench, "east").1, Passing::Marked(_)));
}

#[test]
fn languages_that_fit_only_one_by_one_are_refused_and_so_is_a_key_that_was_used_unmarked() {
    let (mut bench, half) = (desk(), "x".repeat(MAX_TEXT_BYTES / 2));
    assert!(refusal(&mut bench, marked(&half, &half)).contains("all its languages"));
    let draft = keyed("flood", to_all("Flood"));
    bench.sent(draft.clone());
    let pass_on = true;
    let again = bench.send(Draft { pass_on, ..draft });
    assert!(matches!(again, Err(Error::KeyReused)));
}

#[test]
fn a_copy_says_whose_it_is_is_never_marked_and_her_own_correction_of_it_is_hers() {
    let mut bench = desk();
    let credit = Credit::of(OrganizerId(7), AlertId(99)).unwrap();
    let copy = |pass_on| Draft {
        passes_on: Some(credit),
        pass_on,
        ..marked("Flood", "Inundación")
    };
    assert!(refusal(&mut bench, copy(true)).contains("never passed on again"));
    let id = bench.sent(copy(false));
    bench.drain();
    for (id, text) in [("0", "Inundación"), ("1", "Flood"), ("south", "Flood")] {
        assert_eq!(last(&bench, id), (text.into(), Passing::PassedOn(credit)));
    }
    let hers = to_pass_on(correction(id, "Not our street"));
    assert!(refusal(&mut bench, hers).contains("never passed on again"));
    bench.sent(correction(id, "Not our street"));
    bench.drain();
    assert_eq!(last(&bench, "1"), ("Not our street".into(), Passing::Own));
    assert!(serde_json::from_str::<Draft>(r#"{"passes_on": {"writer": 7, "serial": 1}}"#).is_err());
}

fn rename(bench: &mut Bench, answers: serde_json::Value) -> Result<(), Error> {
    let answers = answers.as_array().unwrap().clone();
    bench.import(Vec::new(), answers.into()).map(drop)
}

#[test]
fn no_renaming_changes_which_texts_leave_the_desk() {
    for (field, value, renamed, leaves) in [
        ("Role", "Staff", "Role lang", 0),
        ("language", "es", "Speaks", 1),
    ] {
        let mut bench = desk();
        let staff = Person {
            fields: [("Role".into(), "Staff".into())].into(),
            ..Person::with_id("1".into())
        };
        bench.worker().upsert(vec![same(staff)]).unwrap();
        let scheduled = bench.sent(later(by(field, &[value]), 3_600_000));
        rename(
            &mut bench,
            serde_json::json!([{"field": field, "renamed_to": renamed}]),
        )
        .unwrap();
        let moved = edit(&mut bench, scheduled, later(by(renamed, &[value]), 60_000));
        for accepted in [moved, bench.send(by(field, &[value]))] {
            assert_eq!(
                accepted.unwrap().languages_passed_on.len(),
                leaves,
                "{field}"
            );
        }
    }
}

#[test]
fn a_renaming_that_would_make_a_marked_alert_too_long_is_refused() {
    let mut bench = desk();
    let scheduled = bench.sent(later(marked("Fire", &"n".repeat(4_000)), 3_600_000));
    let answer = serde_json::json!([{"field": "language", "renamed_to": "e".repeat(120)}]);
    assert!(matches!(
        rename(&mut bench, answer),
        Err(Error::Conflict(_))
    ));
    bench.drain_after(scheduled);
    assert_eq!(bench.texts("east"), ["Fire"]);
}

#[test]
fn a_mark_that_no_receipt_bears_out_is_not_inherited() {
    for way in ["queued", "offered", "crashed"] {
        let mut bench = desk();
        let warning = bench.sent(marked("Fire", "Incendio"));
        if way != "queued" {
            bench.offer(|_| true);
            (way == "crashed").then(|| bench.restart());
            bench.worker().cancel(warning).unwrap();
        }
        let refused = bench.send(correction(warning, "The porter told us"));
        assert!(
            matches!(&refused, Err(Error::Conflict(it)) if it.contains("mark this correction")),
            "{way}: {refused:?}"
        );
        bench.sent(Draft {
            corrects: Some(warning),
            ..marked("Smoke", "Humo")
        });
        bench.drain();
        assert_eq!(bench.texts("east"), ["Smoke"], "{way}");
    }
}

#[test]
fn erasing_a_version_changes_nothing_about_the_next_ones_mark() {
    let mut bench = desk();
    let first = bench.sent(to_all("Shelter soon"));
    bench.drain();
    let wrong = bench.sent(to_pass_on(correction(first, "Shelter at the school")));
    bench.drain();
    bench.worker().erase(&[wrong]).unwrap();
    bench.restart();
    assert!(
        bench
            .send(correction(first, "The school has flooded"))
            .unwrap()
            .pass_on
    );

    let copy = bench.sent(Draft {
        passes_on: Credit::of(OrganizerId(7), AlertId(99)),
        ..to_all("Flood")
    });
    bench.drain();
    let hers = bench.sent(correction(copy, "Not our street"));
    bench.drain();
    bench.worker().erase(&[copy]).unwrap();
    let again = to_pass_on(correction(hers, "Nor the next"));
    assert!(refusal(&mut bench, again).contains("never passed on again"));
}

#[test]
fn a_renaming_gives_followers_readers_no_other_languages_text() {
    for way in ["as it is", "edited", "corrected", "written after"] {
        let mut bench = desk();
        let mut id = bench.sent(later(marked("Fire", "Incendio"), 3_600_000));
        for (old, new) in [("es", "French"), ("French", "English")] {
            let answer =
                serde_json::json!([{"field": "language", "value": old, "renamed_to": new}]);
            rename(&mut bench, answer).unwrap();
        }
        bench.restart();
        // Both clients start from the texts that the status has.
        let texts = bench.alert(id).texts;
        let again = |draft| to_pass_on(Draft { texts, ..draft });
        match way {
            "edited" => id = edit(&mut bench, id, again(to_all("Fire!"))).unwrap().alert,
            "corrected" => id = bench.sent(again(correction(id, "Fire!"))),
            "written after" => id = bench.sent(later(marked("Fire", "Incendio"), 60_000)),
            _ => {}
        }
        bench.drain_after(id);
        assert_eq!(carried(&bench), spanish("Incendio"), "{way}");
        assert_eq!(bench.texts("0"), ["Incendio"], "{way}");
    }
}

#[test]
fn a_renamed_language_takes_an_edit_under_either_of_its_names() {
    for [edited, left] in [["es", "Spanish"], ["Spanish", "es"]] {
        crate::books::clock::SKIPPED_MS.set(0);
        let mut bench = desk();
        let scheduled = bench.sent(later(marked("School", "Escuela"), 3_600_000));
        let her = crate::Change::Put(Person {
            fields: [("language".into(), "Spanish".into())].into(),
            ..Person::with_id("0".into())
        });
        let answer =
            serde_json::json!({"field": "language", "value": "es", "renamed_to": "Spanish"});
        bench.import(vec![her], vec![answer].into()).unwrap();
        let mut draft = later(marked("Church", ""), 3_600_000);
        let variants = [(left, "Escuela"), (edited, "Iglesia")].map(|(name, text)| Variant {
            values: vec![name.into()],
            text: text.into(),
        });
        draft.texts.as_mut().unwrap().variants = variants.into();
        let edited = edit(&mut bench, scheduled, draft).unwrap().alert;
        bench.drain_after(edited);
        assert_eq!(bench.texts("0"), ["Iglesia"]);
        assert_eq!(carried(&bench), spanish("Iglesia"));
    }
}

#[test]
fn a_field_of_languages_that_takes_anothers_name_carries_no_new_text_to_followers() {
    let mut bench = desk();
    let scheduled = bench.sent(later(by("language", &["es"]), 3_600_000));
    let answers = serde_json::json!([{"field": "language", "renamed_to": "Role"}]);
    rename(&mut bench, answers).unwrap();
    let edited = edit(
        &mut bench,
        scheduled,
        later(by("Role", &["es", "Staff"]), 60_000),
    );
    assert!(edited.unwrap().languages_passed_on.is_empty());
}
