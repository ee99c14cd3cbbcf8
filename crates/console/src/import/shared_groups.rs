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
use super::{Error, List, Role, headings, quote};

#[derive(Default)]
pub struct SharedGroups {
    /// The columns that keep copies.
    pub copied: Vec<usize>,
    /// The columns that may be an earlier heading renamed, each with that heading's key.
    pub in_doubt: Vec<(usize, String)>,
    /// The same for headings that keep copies. Once the file is imported, the two are titles of one column.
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

/// Of the columns that keep copies, the one that the file has under none of its titles. It fails if there are several.
fn lacked<'a>(
    heading: &str,
    columns: &[(usize, String)],
    earlier: &'a Roles,
) -> Result<Option<&'a str>, Error> {
    let is_lacked = |key: &&str| !columns.iter().any(|it| earlier.titles.are_one(key, &it.1));
    let keys = earlier.of_groups().map(|it| it.0);
    let mut keys = keys.filter(|it| earlier.is_shared(it)).filter(is_lacked);
    let Some(first) = keys.next() else {
        return Ok(None);
    };
    match keys.find(|it| !earlier.titles.are_one(first, it)) {
        None => Ok(Some(first)),
        Some(second) => {
            let [heading, first, second] = [heading, first, second].map(quote);
            Err(Error::Ambiguous(format!(
                "the column {heading} may be {first} or {second} under a new heading; give it the \
                 heading that it had, or choose to keep groups if it is another column"
            )))
        }
    }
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
            let was_untried = earlier.may_differ.contains(key);
            let (is_new, mut is_shared) = (gave.is_none() || was_untried, earlier.is_shared(key));
            let gave = gave.filter(|_| !was_untried).unwrap_or(&none);
            let is_beside = |other: &str| columns.iter().any(|it| it.1 == other);
            if roles.titles.others(key).any(is_beside) {
                roles.titles.retain(|it| it != key);
            }
            let alike = (earlier.of_groups()).filter(|it| it.0 != key && !it.1.is_disjoint(gives));
            let alike = Vec::from_iter(alike.map(|it| it.0).filter(|_| is_new));
            let is_untried = !alike.is_empty() && !has_member(list, gives, on_roster)?;
            let mut own = given(roles, key).cloned().unwrap_or_default();
            let mut may_differ = is_untried || was_untried;
            if !list.options.keep_groups && alike.iter().any(|it| earlier.is_shared(it)) {
                match lacked(&list.layout.columns[*column].heading, &columns, earlier)? {
                    None => may_differ = false,
                    Some(_) if is_untried && !list.options.replace_groups => {}
                    Some(other) => {
                        found.retitled.push((*column, other.into()));
                        roles.titles.join(key, other);
                        own.extend(given(earlier, other).into_iter().flatten().cloned());
                        (is_shared, may_differ) = (true, false);
                    }
                }
            }
            may_differ &= !list.options.keep_groups && !list.options.replace_groups;
            let (all, mut titles) = (own.clone(), roles.titles.clone());
            for (other, theirs) in (roles.of_groups()).filter(|it| !roles.titles.are_one(key, it.0))
            {
                let is_beside = is_beside(other) || roles.titles.others(other).any(is_beside);
                let earlier_theirs = given(earlier, other).unwrap_or(&none);
                if theirs.is_disjoint(&all) || (!is_beside && theirs.is_disjoint(gives)) {
                    continue;
                }
                if headings::is_reserved(other) {
                    is_shared |= is_beside && !headings::is_groups(key);
                    continue;
                }
                let was_second = earlier.is_shared(key) && earlier.is_shared(other) && !was_untried;
                // A column that has all her groups leaves the other nothing of its own.
                let is_settled = !gave.is_disjoint(theirs) || list.has_all_groups(*column);
                if !is_beside && !was_second && (is_settled || !list.options.keep_groups) {
                    (found.in_doubt).extend((!is_settled).then(|| (*column, other.into())));
                    let is_same = 2 * theirs.intersection(gives).count() > gives.len();
                    let is_waiting = may_differ || earlier.may_differ.contains(other);
                    if is_same && !is_waiting && !earlier.is_shared(other) && !is_shared {
                        titles.join(key, other);
                    }
                    continue;
                }
                is_shared = true;
                shared.insert(other.to_owned());
                may_differ &= earlier.is_shared(other);
                let first = owned.iter().find(|it| it.0 == other);
                let first = first.map_or(earlier_theirs, |it| &it.1);
                own.retain(|it| gave.contains(it) || !first.contains(it));
            }
            roles.titles = titles;
            match may_differ {
                true => roles.may_differ.insert(key.clone()),
                false => roles.may_differ.remove(key),
            };
            shared.extend(is_shared.then(|| key.clone()));
            owned.push((key, own));
        }
        let titles = shared.iter().flat_map(|it| roles.titles.others(it));
        for key in &shared | &titles.map(String::from).collect() {
            let own = owned.iter().find(|it| it.0 == key).map(|it| &it.1);
            let own = own.or(given(roles, &key)).cloned();
            roles.set(&key, own.map(Meaning::Groups), true);
            (found.copied).extend(columns.iter().filter(|it| it.1 == key).map(|it| it.0));
        }
        Ok(found)
    }
}
