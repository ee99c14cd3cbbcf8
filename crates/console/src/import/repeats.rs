//! Several rows with one id. They add up: groups are joined, and a blank gives way to a value. Where
//! they disagree, the organizer says which wins.

use std::collections::BTreeSet;

use lantern_agent::name_key;

use super::table::Row;
use super::{Entry, Error, List, Repeats, Role, headings, quote};

impl List {
    /// What the file says of the person at this index.
    pub(super) fn entry(&self, index: usize) -> Result<Entry, Error> {
        let (first, winner) = (self.first_row(index), self.options.repeats);
        let (mut entry, mut hers, mut disagree) = (self.read(first)?, vec![first], false);
        for row in self.later_rows(index) {
            let more = self.read(row)?;
            let opted_out = entry.opted_out || more.opted_out;
            let names = [&entry.person.name, &more.person.name].map(|it| name_key(it));
            // They may be two tenants, so the loser leaves only a wish not to be sent to.
            let are_two = names[0] != names[1] && !names.contains(&String::new());
            match (entry.conflict(&more), winner) {
                (Some([one, other]), None) => {
                    return Err(Error::Ambiguous(format!(
                        "rows {} and {} both have the id {}, with {one} in one and {other} in the \
                         other; correct that, or choose which of the repeats wins",
                        first.number,
                        row.number,
                        quote(&entry.person.id),
                    )));
                }
                (_, Some(Repeats::First)) if are_two => {}
                (_, Some(Repeats::Last)) if are_two => {
                    (entry, hers, disagree) = (more, vec![row], false)
                }
                (conflict, _) => {
                    disagree |= conflict.is_some();
                    entry.absorb(more, winner);
                    hers.push(row);
                }
            }
            entry.opted_out = opted_out;
        }
        if winner == Some(Repeats::Last) {
            hers.reverse();
        }
        if winner.is_some() && hers.len() > 1 {
            let columns = self.layout.with_role(Role::Groups);
            let given = columns.flat_map(|it| self.winning_groups(&hers, it, disagree));
            entry.person.groups = self.all_groups(given, self.spellings());
        }
        for &column in &self.shared.copied {
            let groups = self.winning_groups(&hers, column, disagree);
            let groups = BTreeSet::from_iter(groups.map(|it| self.spellings().of(&it)));
            let (name, copy) = (&self.layout.field_names[column], Vec::from_iter(groups));
            (entry.person.fields)
                .extend((!copy.is_empty()).then(|| (name.clone(), copy.join(", "))));
        }
        entry.opted_out = entry.opted_out || self.opts_out(&entry.person);
        Ok(entry)
    }

    /// Where a row wins, a column's are those of the first row that has any. But rows that differ only under
    /// "Groups" or the like are a list of her groups.
    fn winning_groups(
        &self,
        rows: &[Row],
        column: usize,
        disagree: bool,
    ) -> impl Iterator<Item = String> {
        let adds_up = self.options.repeats.is_none()
            || (!disagree && headings::is_groups(&self.layout.columns[column].heading));
        let cells = rows.iter().map(move |row| self.groups_in(*row, column));
        let filled = cells.filter(|it| !it.is_empty());
        filled.take(if adds_up { rows.len() } else { 1 }).flatten()
    }
}

impl Entry {
    /// Two values that disagree, in quotes.
    fn conflict(&self, other: &Self) -> Option<[String; 2]> {
        let (one, other) = (&self.person, &other.person);
        let fields =
            (one.fields.iter()).filter_map(|(name, it)| Some([it, other.fields.get(name)?]));
        let mut pairs = [[&one.name, &other.name]].into_iter().chain(fields);
        let pair = pairs.find(|[one, other]| one != other && !one.is_empty() && !other.is_empty());
        pair.map(|it| it.map(|value| quote(value)))
    }

    fn absorb(&mut self, more: Self, winner: Option<Repeats>) {
        let settle = |kept: &mut String, new: String| {
            if !new.is_empty() && (kept.is_empty() || winner == Some(Repeats::Last)) {
                *kept = new;
            }
        };
        let is_named = |it: &Self| !it.is_name_unread && !it.person.name.is_empty();
        self.is_name_unread =
            (self.is_name_unread || more.is_name_unread) && !is_named(self) && !is_named(&more);
        self.unread.extend(more.unread);
        self.unread.sort_unstable();
        self.unread.dedup();
        self.person.groups.extend(more.person.groups);
        settle(&mut self.person.name, more.person.name);
        for (field, value) in more.person.fields {
            settle(self.person.fields.entry(field).or_default(), value);
        }
    }
}
