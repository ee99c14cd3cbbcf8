//! An import used to keep the columns of the id, the name and the groups as fields too. Those
//! copies go, and their headings are noted as other names for what they copied. A column such as
//! "Email", which says more than who is who, stays a field.
//!
//! Nothing says which fields were copies. So one goes only if its heading then gives everyone just
//! what she had under it: see journal/bugs/upgrade-changes-group.md.

use std::collections::{BTreeMap, BTreeSet};

use rusqlite::Transaction;
use rusqlite_migration::HookResult;

use super::rows::rewrite;
use crate::names::headings::{NameHeading, is_among, is_for_ids, name_heading, simplify};
use crate::names::{is_within, name_key};
use crate::store::file;
use crate::store::migrations::frozen::{IMPORT, Meaning, PEOPLE, PRESENT, ROLES};
use crate::store::vault::Vault;

/// How the headings end that were taken for ids, and those that were taken for groups. Another
/// field may only happen to agree with them.
const IDS: &str = "id no nr num number # ref reference email address";
const GROUPS: &str = "group groups tag tags taglist usertags can2usertags labels \
    grupo grupos groupe groupes gruppe gruppen";

type Person = (String, String, BTreeMap<String, String>, BTreeSet<String>);

/// What people have under all spellings of a field.
#[derive(Default)]
struct Counts {
    /// Values that are not blank, and those among them that are part of her name.
    values: u32,
    parts: u32,
    /// For each of [`originals`], how many people have it here.
    copies: [u32; 3],
    /// For each of them, whether anyone has something else here.
    differs: [bool; 3],
}

pub fn drop_copies(db: &Transaction, vault: &Vault) -> HookResult {
    let mut fields = BTreeMap::<String, Counts>::new();
    let (mut owners, mut groups) = ([0; 3], BTreeSet::new());
    rewrite(db, vault, PEOPLE, |_, plain| {
        let (person, _) = person(plain)?;
        let (originals, (_, name, hers, her_groups)) = (originals(&person), &person);
        for (count, original) in owners.iter_mut().zip(originals) {
            *count += u32::from(original != Some(""));
        }
        groups.extend(her_groups.iter().map(|it| name_key(it)));
        let mut seen = BTreeSet::new();
        for (field, value) in hers {
            let key = name_key(field);
            let is_counted = seen.insert(key.clone()) && !value.is_empty();
            let counts = fields.entry(key).or_default();
            counts.values += u32::from(!value.is_empty());
            counts.parts += u32::from(name_heading(field).is_some() && is_within(value, name));
            for (at, original) in originals.into_iter().enumerate() {
                match original == Some(value.as_str()) {
                    true => counts.copies[at] += u32::from(is_counted),
                    false => counts.differs[at] = true,
                }
            }
        }
        None
    })?;
    // Those whom it has yet to bring were not counted.
    let sql = "SELECT count(*) > 0 FROM rows WHERE place >> 32 = ?";
    let is_importing: bool = db.query_row(sql, [IMPORT], |row| row.get(0))?;
    let meanings = fields.into_iter().filter_map(|(key, counts)| {
        let is_copy =
            |at: usize| !is_importing && !counts.differs[at] && counts.copies[at] == owners[at];
        let meaning = counts.meaning(&key, [0, 1, 2].map(is_copy), &groups)?;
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
            let key = name_key(field);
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
    file::seal_row(db, vault, ROLES << 32, plain)?;
    Ok(())
}

fn person(plain: &[u8]) -> Option<(Person, &[u8])> {
    postcard::take_from_bytes(plain.strip_prefix(&[PRESENT])?).ok()
}

/// What a field may be a copy of: her id, her name and her group. It is blank if she has none. With
/// several groups it is `None`, since a filter would take her for each of them.
fn originals((id, name, _, groups): &Person) -> [Option<&str>; 3] {
    let group = groups.first().map_or("", String::as_str);
    [Some(id), Some(name), (groups.len() <= 1).then_some(group)]
}

impl Counts {
    fn meaning(&self, key: &str, is_copy: [bool; 3], groups: &BTreeSet<String>) -> Option<Meaning> {
        let [has_ids, has_names, has_groups] = is_copy;
        let word = simplify(key);
        let is_id = IDS.split(' ').any(|it| word.ends_with(it));
        let is_name = name_heading(key) == Some(NameHeading::Whole);
        let is_part = matches!(
            name_heading(key),
            Some(NameHeading::First | NameHeading::Last)
        );
        match () {
            () if self.values == 0 || matches!(key, "id" | "name" | "groups") => None,
            () if is_id && has_ids => Some(Meaning::Id),
            // These stay fields, so no value changes.
            () if is_part && 2 * self.parts >= self.values => Some(Meaning::NamePart),
            () if is_name && has_names => Some(Meaning::Name),
            () if is_among(&word, GROUPS) && has_groups => Some(Meaning::Groups(groups.clone())),
            () => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rusqlite::Connection;

    use super::*;
    use crate::Roles;
    use crate::store::migrations::apply_through;

    /// Her fields and her groups. Her id is her number, and her name that after an N.
    type Details<'a> = (&'a [(&'a str, &'a str)], &'a [&'a str]);

    /// Whether any field goes. It asserts that every heading gives everyone what it gave.
    fn drops(people: &[Details], is_importing: bool) -> bool {
        let (mut db, vault) = (
            Connection::open_in_memory().unwrap(),
            Arc::new(Vault::generate()),
        );
        apply_through(&mut db, &vault, 5).unwrap();
        let db = db.transaction().unwrap();
        let put = |place: i64, plain| {
            file::write_row(&db, place, &vault.seal(&place.to_be_bytes(), plain)).unwrap()
        };
        for (number, (fields, groups)) in (0..).zip(people) {
            let (id, name) = (format!("{number}"), format!("N{number}"));
            let plain = postcard::to_stdvec(&(PRESENT, id, name, fields, groups));
            put(PEOPLE << 32 | number, plain.unwrap());
        }
        if is_importing {
            put(IMPORT << 32, Vec::new());
        }
        let rows = |table| {
            let mut rows = Vec::new();
            let read = |_, plain: &[u8]| {
                rows.push(plain.to_vec());
                None
            };
            rewrite(&db, &vault, table, read).map(|()| rows).unwrap()
        };
        let values = |roles: &Roles, plain: &[u8]| {
            let ((id, name, fields, groups), _) = person(plain).unwrap();
            let person = crate::Person {
                id,
                name,
                fields,
                groups,
            };
            let fields = roles.expand(person).fields.into_iter();
            let filled = fields.filter(|it| !it.1.is_empty());
            BTreeSet::from_iter(filled.map(|(field, value)| (crate::group_key(&field), value)))
        };
        let before = rows(PEOPLE);
        drop_copies(&db, &vault).unwrap();
        let (after, stored) = (rows(PEOPLE), rows(ROLES).pop());
        let mut roles = Roles::default();
        type Headings = Vec<(String, crate::Meaning, bool)>;
        let headings = stored.map(|it| postcard::from_bytes::<Headings>(&it).unwrap());
        for (heading, meaning, is_field) in headings.into_iter().flatten() {
            roles.set(&heading, Some(meaning), is_field);
        }
        for (before, after) in before.iter().zip(&after) {
            assert_eq!(values(&roles, after), values(&Roles::default(), before));
        }
        before != after
    }

    const NORTH: Details = (&[("Group", "north")], &["north"]);

    #[test]
    fn a_field_of_groups_goes_only_if_it_is_everyones_only_group() {
        assert!(drops(&[NORTH, NORTH, (&[("Group", "")], &[])], false));
        let others: [Details; 6] = [
            (&[("Group", "south")], &[]),
            (&[("Group", "south")], &["north"]),
            (&[("Group", "north")], &["informers", "north"]),
            (&[("Group", "east, north")], &["east", "north"]),
            (&[], &["north"]),
            (&[], &["informers"]),
        ];
        for other in others {
            assert!(!drops(&[NORTH, NORTH, other], false), "{other:?}");
        }
    }

    #[test]
    fn an_id_or_a_name_goes_only_under_a_usual_heading_and_if_it_is_everyones() {
        for (heading, [first, second]) in [("Member no", ["0", "1"]), ("Full name", ["N0", "N1"])] {
            let drops = |one, other| drops(&[(one, &[]), (other, &[])], false);
            let (upper, hers) = (heading.to_uppercase(), [(heading, first)]);
            let (his, twice) = ([(heading, second)], [(&*upper, first), hers[0]]);
            let differing = [(&*upper, "other"), hers[0]];
            assert!(drops(&hers, &his));
            assert!(!drops(&hers, &hers) && !drops(&hers, &[]));
            assert!(!drops(&twice, &[]) && !drops(&differing, &his));
        }
        let unusual = [("Flat number", "0"), ("Signed by", "N0")];
        assert!(!drops(&[(&unusual, &[])], false));
    }

    #[test]
    fn nothing_goes_while_an_import_may_bring_someone_who_differs() {
        assert!(!drops(&[NORTH], true));
    }
}
