//! Columns that give the same groups.
//!
//! Two in one file, such as "Block" and "Helps in", say different things, and so each keeps a copy of her groups. One
//! that comes in another file may be the first under a new heading. It is taken for that unless the organizer
//! keeps groups, and she is [asked](super::movers) if it differs. If its first file has only newcomers, the question
//! waits for a later one.

use std::collections::{BTreeSet, HashMap};

use lantern_agent::{Meaning, Roles, group_key};

use super::blocks::OnRoster;
use super::roster::SLICE;
use super::{Error, List, Role, headings};

#[derive(Default)]
pub struct SharedGroups {
    /// The columns that keep copies.
    pub copied: Vec<usize>,
    /// The columns that may be an earlier heading renamed, each with that heading's key.
    pub in_doubt: Vec<(usize, String)>,
    /// The same for headings that kept copies. The column takes those over.
    pub retitled: Vec<(usize, String)>,
}

fn given<'a>(roles: &'a Roles, key: &str) -> Option<&'a BTreeSet<String>> {
    roles.of_groups().find(|it| it.0 == key).map(|it| it.1)
}

/// Whether one of the first people in the list is in one of these groups already.
fn has_member(list: &List, groups: &BTreeSet<String>, on_roster: OnRoster) -> Result<bool, Error> {
    let ids = list.entries().flatten().take(SLICE).map(|it| it.person.id);
    let mut theirs =
        (on_roster(ids.collect())?.into_iter().flatten()).flat_map(|it| it.person.groups);
    Ok(theirs.any(|it| groups.contains(&group_key(&it))))
}

impl SharedGroups {
    /// `cells` has the keys of the groups in each column. A group stays with the heading that gave it first.
    pub fn find(
        list: &List,
        cells: &HashMap<usize, BTreeSet<String>>,
        earlier: &Roles,
        roles: &mut Roles,
        on_roster: OnRoster,
    ) -> Result<Self, Error> {
        let key = |column: usize| group_key(&list.layout.columns[column].heading);
        let columns = Vec::from_iter(list.layout.with_role(Role::Groups).map(|it| (it, key(it))));
        let (mut found, mut shared) = (Self::default(), BTreeSet::new());
        let (none, mut owned) = (BTreeSet::new(), Vec::<(&str, BTreeSet<String>)>::new());
        for (column, key) in columns.iter().filter(|it| !headings::is_reserved(&it.1)) {
            let (gives, gave) = (cells.get(column).unwrap_or(&none), given(earlier, key));
            let (is_new, mut is_shared) = (gave.is_none(), earlier.is_shared(key));
            let gave = gave
                .filter(|_| !earlier.may_differ.contains(key))
                .unwrap_or(&none);
            let is_like = |it: (&str, &BTreeSet<String>)| it.0 != key && !it.1.is_disjoint(gives);
            let is_untried =
                is_new && earlier.of_groups().any(is_like) && !has_member(list, gives, on_roster)?;
            let copying = Vec::from_iter(earlier.of_groups().filter(|it| earlier.is_shared(it.0)));
            if is_new
                && !is_untried
                && !list.options.keep_groups
                && copying.iter().copied().any(is_like)
            {
                let gone = (copying.iter()).filter(|it| columns.iter().all(|own| own.1 != it.0));
                for (other, _) in gone {
                    found.retitled.push((*column, other.to_string()));
                    is_shared = true;
                }
            }
            let mut own = given(roles, key).cloned().unwrap_or_default();
            for (other, theirs) in roles.of_groups().filter(|it| it.0 != key) {
                let is_beside = columns.iter().any(|it| it.1 == other);
                let earlier_theirs = given(earlier, other).unwrap_or(&none);
                if theirs.is_disjoint(&own) || (!is_beside && theirs.is_disjoint(gives)) {
                    continue;
                }
                if headings::is_reserved(other) {
                    is_shared |= is_beside && !headings::is_groups(key);
                    continue;
                }
                let was_second = earlier.is_shared(key) && earlier.is_shared(other);
                if !is_beside && !was_second {
                    // A column that has all her groups leaves the other nothing of its own.
                    if !gave.is_disjoint(theirs) || list.has_all_groups(*column) {
                        continue;
                    }
                    if !list.options.keep_groups {
                        found.in_doubt.push((*column, other.into()));
                        continue;
                    }
                }
                is_shared = true;
                shared.insert(other.to_owned());
                let first = owned.iter().find(|it| it.0 == other);
                let first = first.map_or(earlier_theirs, |it| &it.1);
                own.retain(|it| gave.contains(it) || !first.contains(it));
            }
            if is_shared || list.options.keep_groups || list.options.replace_groups {
                roles.may_differ.remove(key);
            } else if is_untried {
                roles.may_differ.insert(key.clone());
            }
            shared.extend(is_shared.then(|| key.clone()));
            owned.push((key, own));
        }
        for key in shared {
            let own = owned.iter().find(|it| it.0 == key).map(|it| &it.1);
            let own = own.or(given(roles, &key)).cloned();
            roles.set(&key, own.map(Meaning::Groups), true);
            (found.copied).extend(columns.iter().filter(|it| it.1 == key).map(|it| it.0));
        }
        Ok(found)
    }
}
