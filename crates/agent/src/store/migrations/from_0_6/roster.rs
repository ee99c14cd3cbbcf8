//! Keys of groups, fields and values lose their spaces, and the roles gain the numbers that lists have
//! had. Nothing says where an id came from, so all that are on the roster count as such.

use std::collections::{BTreeMap, BTreeSet};

use roaring::RoaringBitmap;
use rusqlite::Transaction;
use rusqlite_migration::HookResult;

use super::super::rows::rewrite;
use crate::names::{group_key, value_key};
use crate::store::migrations::frozen::{IMPORT, Meaning, PEOPLE, PRESENT, ROLES};
use crate::store::vault::Vault;

const RENAMINGS: i64 = 42;
const HIGHEST_NUMBER: u32 = 999_999;
/// How a staged slice begins if its only change is to the roles.
const STAGED_ROLES: [u8; 2] = [1, 5];

type Heading = (String, Meaning, bool);
type List = (BTreeSet<String>, Vec<(String, u32)>);
type Names<Key = String> = BTreeMap<Key, String>;

pub(super) fn convert(db: &Transaction, vault: &Vault) -> HookResult {
    let mut numbers = RoaringBitmap::default();
    rewrite(db, vault, PEOPLE, |_, row| {
        let (id, _): (&str, _) = postcard::take_from_bytes(row.strip_prefix(&[PRESENT])?).ok()?;
        let digits = String::from_iter(id.matches(char::is_alphanumeric));
        numbers.extend(digits.parse().ok().filter(|it: &u32| *it <= HIGHEST_NUMBER));
        None
    })?;
    rewrite(db, vault, ROLES, |_, old| roles(old, &numbers))?;
    rewrite(db, vault, IMPORT, |_, old| {
        let new = roles(old.strip_prefix(&STAGED_ROLES)?, &numbers)?;
        Some([&STAGED_ROLES[..], &new].concat())
    })?;
    rewrite(db, vault, RENAMINGS, |_, old| renamings(old))
}

fn roles(old: &[u8], numbers: &RoaringBitmap) -> Option<Vec<u8>> {
    let (mut headings, mut lists): (Vec<Heading>, Vec<List>) = postcard::from_bytes(old).ok()?;
    let rekey = |keys: &mut BTreeSet<String>| *keys = keys.iter().map(|it| group_key(it)).collect();
    for (key, meaning, _) in &mut headings {
        *key = group_key(key);
        if let Meaning::Groups(given) = meaning {
            rekey(given);
        }
    }
    for (keys, choices) in &mut lists {
        rekey(keys);
        choices.iter_mut().for_each(|it| it.0 = group_key(&it.0));
    }
    keep_latest(&mut headings, |it| it.0.clone());
    keep_latest(&mut lists, |it| it.0.clone());
    let may_move = may_move(&headings, &lists);
    postcard::to_stdvec(&(&headings, &lists, numbers, may_move)).ok()
}

/// The headings of groups, unless they have all been in one list.
fn may_move<'a>(headings: &'a [Heading], lists: &[List]) -> BTreeSet<&'a String> {
    let of_groups = (headings.iter()).filter(|it| matches!(it.1, Meaning::Groups(_)));
    let keys = BTreeSet::from_iter(of_groups.map(|it| &it.0));
    let has_all = |list: &List| keys.iter().all(|it| list.0.contains(*it));
    match keys.len() < 2 || lists.iter().any(has_all) {
        true => BTreeSet::new(),
        false => keys,
    }
}

fn keep_latest<T, Key: Ord>(all: &mut Vec<T>, key: impl Fn(&T) -> Key) {
    let mut seen = BTreeSet::new();
    all.reverse();
    all.retain(|it| seen.insert(key(it)));
    all.reverse();
}

/// One that only respelled a name has no more to do.
fn renamings(old: &[u8]) -> Option<Vec<u8>> {
    let (groups, fields, values): (Names, Names, Names<(String, String)>) =
        postcard::from_bytes(old).ok()?;
    let [groups, fields] = [groups, fields].map(|names| {
        let names = names.into_iter().map(|(old, new)| (group_key(&old), new));
        Names::from_iter(names.filter(|(old, new)| *old != group_key(new)))
    });
    let values = (values.into_iter())
        .map(|((field, old), new)| ((group_key(&field), value_key(&old)), new))
        .filter(|((_, old), new)| *old != value_key(new));
    postcard::to_stdvec(&(groups, fields, BTreeMap::from_iter(values))).ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Roles;
    use crate::roster::renamings::Renamings;

    #[test]
    fn headings_choices_and_old_names_with_spaces_are_still_found() {
        let headings = vec![(
            "home block",
            Meaning::Groups(["block a".into()].into()),
            false,
        )];
        let lists = vec![(vec!["home block"], vec![("home block", 2u32)])];
        let old = postcard::to_stdvec(&(headings, lists)).unwrap();
        // With what the next steps add.
        let new = [roles(&old, &RoaringBitmap::default()).unwrap(), vec![0; 3]].concat();
        let roles: Roles = postcard::from_bytes(&new).unwrap();
        let given = crate::Meaning::Groups([group_key("Block A")].into());
        assert_eq!(roles.find("Home block").unwrap().meaning, given);
        let key = group_key("Home block");
        assert_eq!(roles.lists.of(&[key.clone()].into()).unwrap()[0].key, key);
        let staged = postcard::to_stdvec(&vec![crate::Change::Roles(roles.clone())]).unwrap();
        assert_eq!(staged.strip_prefix(&STAGED_ROLES).unwrap(), new);

        let groups = vec![("block a", "Elm"), ("blockb", "Block B")];
        let values = vec![(("flat no", "01 a"), "2A")];
        let old = postcard::to_stdvec(&(groups, vec![("old rent", "Rent")], values)).unwrap();
        let new: Renamings = postcard::from_bytes(&renamings(&old).unwrap()).unwrap();
        assert_eq!(new.group("Block A").unwrap(), "Elm");
        assert_eq!(new.group("Block B"), None);
        assert_eq!(new.field("Old rent").unwrap(), "Rent");
        assert_eq!(new.value(&roles, "Flat no", "01 A").unwrap(), "2A");
    }
}
