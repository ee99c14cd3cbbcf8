//! An import used to keep the columns of the id, the name and the groups as fields too. Those
//! copies go, and their headings are noted as other names for what they copied. A column such as
//! "Email", which says more than who is who, stays a field.
//!
//! Nothing says which fields were copies. So one that differs for anybody stays as it is, unless it
//! names one group under a heading that was always taken for groups.

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::Transaction;
use rusqlite_migration::HookResult;
use serde::Serialize;

use super::rows::{PEOPLE, rewrite};
use crate::roster::headings::{NameHeading, is_among, is_for_ids, name_heading, simplify};
use crate::roster::names::{group_key, is_within};
use crate::store::file;
use crate::store::vault::Vault;

const PRESENT: u8 = 1;
const ROLES: i64 = 40 << 32;
/// How the headings end that were taken for ids, and those that were taken for groups. Another
/// field may only happen to agree with them.
const IDS: &str = "id no nr num number # ref reference email address";
const GROUPS: &str = "group groups tag tags taglist usertags can2usertags labels \
    grupo grupos groupe groupes gruppe gruppen";

type Person = (String, String, BTreeMap<String, String>, BTreeSet<String>);

#[derive(Serialize)]
enum Meaning {
    Id,
    Name,
    NamePart,
    Groups(BTreeSet<String>),
}

/// Of those who have a field, how many have each thing in it.
#[derive(Default)]
struct Counts {
    all: u32,
    ids: u32,
    names: u32,
    parts: u32,
    in_groups: u32,
    lists: u32,
    groups: BTreeSet<String>,
}

pub fn drop_copies(db: &Transaction, vault: &Vault) -> HookResult {
    let (mut fields, mut people) = (BTreeMap::<String, Counts>::new(), 0);
    rewrite(db, vault, PEOPLE, |_, plain| {
        let ((id, name, hers, groups), _) = person(plain)?;
        people += 1;
        for (field, value) in hers.iter().filter(|it| !it.1.is_empty()) {
            let counts = fields.entry(group_key(field)).or_default();
            counts.all += 1;
            counts.ids += u32::from(*value == id);
            counts.names += u32::from(*value == name);
            counts.parts += u32::from(name_heading(field).is_some() && is_within(value, &name));
            let group = groups.get(value).map(|it| group_key(it));
            counts.in_groups += u32::from(group.is_some());
            counts.lists += u32::from(group.is_none() && value.contains(", "));
            counts.groups.extend(group);
        }
        None
    })?;
    let meanings = fields.into_iter().filter_map(|(key, counts)| {
        let meaning = counts.meaning(&key, people)?;
        Some((key, meaning, false))
    });
    let mut meanings = Vec::from_iter(meanings);
    if meanings.is_empty() {
        return Ok(());
    }
    meanings.sort_by_key(|it| name_heading(&it.0));
    rewrite(db, vault, PEOPLE, |_, plain| {
        let ((id, name, mut hers, groups), rest) = person(plain)?;
        hers.retain(|field, _| {
            let key = group_key(field);
            let found = meanings.iter().find(|it| it.0 == key);
            found.is_none_or(|it| match it.1 {
                Meaning::Id => !is_for_ids(&key),
                Meaning::NamePart => true,
                Meaning::Name | Meaning::Groups(_) => false,
            })
        });
        let head = postcard::to_stdvec(&(PRESENT, id, name, hers, groups)).ok()?;
        Some([&head, rest].concat())
    })?;
    let no_lists: &[u8] = &[];
    let plain = postcard::to_stdvec(&(meanings, no_lists)).expect("they are plain data");
    file::write_row(db, ROLES, &vault.seal(&ROLES.to_be_bytes(), plain))?;
    Ok(())
}

fn person(plain: &[u8]) -> Option<(Person, &[u8])> {
    postcard::take_from_bytes(plain.strip_prefix(&[PRESENT])?).ok()
}

impl Counts {
    fn meaning(self, key: &str, people: u32) -> Option<Meaning> {
        let holds = |count: u32| 2 * count >= self.all;
        let word = simplify(key);
        let is_id = IDS.split(' ').any(|it| word.ends_with(it));
        let is_name = name_heading(key) == Some(NameHeading::Whole);
        let is_part = matches!(
            name_heading(key),
            Some(NameHeading::First | NameHeading::Last)
        );
        match () {
            () if matches!(key, "id" | "name" | "groups") => None,
            () if is_id && self.ids == people && self.all == people => Some(Meaning::Id),
            () if is_part && holds(self.parts) => Some(Meaning::NamePart),
            () if is_name && self.names == people => Some(Meaning::Name),
            () if is_among(&word, GROUPS) && holds(self.in_groups) && self.lists == 0 => {
                Some(Meaning::Groups(self.groups))
            }
            () => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_copy(key: &str, all: u32, ids: u32, names: u32) -> bool {
        let counts = Counts {
            all,
            ids,
            names,
            ..Counts::default()
        };
        counts.meaning(key, 5).is_some()
    }

    #[test]
    fn a_field_is_a_copy_only_under_a_usual_heading_and_if_it_is_for_everyone() {
        assert!(is_copy("member number", 5, 5, 0) && is_copy("full name", 5, 0, 5));
        assert!(!is_copy("flat number", 5, 4, 0) && !is_copy("flat number", 4, 4, 0));
        assert!(!is_copy("full name", 5, 0, 4) && !is_copy("full name", 3, 0, 3));
        assert!(!is_copy("signed by", 3, 0, 3) && !is_copy("signed by", 5, 0, 5));
    }
}
