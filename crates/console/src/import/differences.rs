//! What an import changes in one person's details, as the preview shows it.

use std::collections::BTreeSet;

use lantern_agent::Person;

use super::{Difference, Update};

pub fn describe(before: &Person, after: &Person, opts_out: bool) -> Update {
    Update {
        id: after.id.clone(),
        name: before.name.clone(),
        differences: between(before, after, opts_out),
    }
}

pub fn describe_newcomer(person: &Person, is_out: bool) -> Update {
    let bare = Person {
        name: person.name.clone(),
        ..Person::with_id(person.id.clone())
    };
    describe(&bare, person, is_out)
}

fn between(before: &Person, after: &Person, opts_out: bool) -> Vec<Difference> {
    let groups = |it: &Person| Vec::from_iter(it.groups.iter().cloned()).join(", ");
    let field = |it: &Person, name| it.fields.get(name).cloned().unwrap_or_default();
    let differ = |(what, old, new): (&str, String, String)| {
        let what = what.into();
        (old != new).then_some(Difference { what, old, new })
    };
    let names = BTreeSet::from_iter(before.fields.keys().chain(after.fields.keys()));
    let fields = names
        .into_iter()
        .map(|it| (&**it, field(before, it), field(after, it)));
    let main = [
        ("id", before.id.clone(), after.id.clone()),
        ("name", before.name.clone(), after.name.clone()),
        ("groups", groups(before), groups(after)),
        (
            "opted out",
            "no".into(),
            if opts_out { "yes" } else { "no" }.into(),
        ),
    ];
    main.into_iter().chain(fields).filter_map(differ).collect()
}
