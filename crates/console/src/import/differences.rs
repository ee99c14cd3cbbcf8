//! What an import changes in one person's details, as the preview shows it.

use std::collections::{BTreeSet, HashSet};

use lantern_agent::{Person, group_key};

use super::{Difference, List, Role};

pub fn between(list: &List, before: &Person, after: &Person, opts_out: bool) -> Vec<Difference> {
    let groups = |it: &Person| Vec::from_iter(it.groups.iter().cloned()).join(", ");
    let field = |it: &Person, name| it.fields.get(name).cloned().unwrap_or_default();
    let differ = |(what, old, new): (&str, String, String)| {
        let what = what.into();
        (old != new).then_some(Difference { what, old, new })
    };
    // The columns of the name and the groups are fields too, and would say the same again.
    let columns = list
        .layout
        .columns
        .iter()
        .filter(|it| it.role != Role::Field);
    let echoes = HashSet::<_>::from_iter(columns.map(|it| group_key(&it.heading)));
    let names = BTreeSet::from_iter(before.fields.keys().chain(after.fields.keys()));
    let fields = names
        .into_iter()
        .map(|it| (&**it, field(before, it), field(after, it)));
    let (echoes, fields): (Vec<_>, Vec<_>) =
        fields.partition(|it| echoes.contains(&group_key(it.0)));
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
    let found = Vec::from_iter(main.into_iter().chain(fields).filter_map(differ));
    match found.is_empty() {
        true => echoes.into_iter().filter_map(differ).collect(),
        false => found,
    }
}
