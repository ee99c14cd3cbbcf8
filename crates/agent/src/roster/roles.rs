//! What the headings of imported lists stand for.
//!
//! A person's id, name and groups are each stored once. A heading such as "Member number" or "Block"
//! is only another way to ask for them, and never hides or erases a value that someone has of her
//! own. The parts of a name are fields, since no rule takes a name apart, and [`Roles::settle`] keeps
//! them in step with it. A column such as "Flat" is a field even if it gives ids, since an id that
//! comes another way need not be a flat.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::choices::{ListChoices, StatusChoices};
use super::copies::copied;
use super::listed_numbers::ListedNumbers;
use super::person::{Listed, Person};
use super::titles::Titles;
use crate::error::{Error, Result};
use crate::names::headings::{NameHeading, is_for_ids, name_heading};
use crate::names::{group_key, is_within, look_different, name_key};
use crate::store::row;

/// The headings that were used longest ago make room.
const MOST_HEADINGS: usize = 1_024;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Roles {
    /// The parts of a name come in the order in which they are joined.
    headings: Vec<Heading>,
    pub lists: ListChoices,
    pub numbers: ListedNumbers,
    /// The keys of headings whose groups may be meant to replace others, since she has never said that they add.
    pub may_move: BTreeSet<String>,
    pub statuses: StatusChoices,
    /// The keys of headings that came with an earlier one's groups, and with nobody to show that they are the same.
    pub may_differ: BTreeSet<String>,
    pub titles: Titles,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Heading {
    /// Its [`group_key`].
    pub key: String,
    pub meaning: Meaning,
    /// Another list has it for a plain field. It then gives nobody her id or name unasked: those
    /// for whom it means that have a copy.
    pub is_field: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Meaning {
    Id,
    Name,
    NamePart,
    /// With the keys of the groups that it has given.
    Groups(BTreeSet<String>),
}

impl Heading {
    /// Whether it gives a person only what she has under it as a field.
    fn needs_copy(&self) -> bool {
        self.is_field || (self.meaning == Meaning::Id && !is_for_ids(&self.key))
    }
}

row!(Roles, Roles);

impl Roles {
    pub fn find(&self, heading: &str) -> Option<&Heading> {
        let key = group_key(heading);
        self.headings.iter().find(|it| it.key == key)
    }

    /// The headings that anyone's id has come from.
    pub fn of_ids(&self) -> impl Iterator<Item = &Heading> {
        self.headings.iter().filter(|it| it.meaning == Meaning::Id)
    }

    /// The key of each heading that has given groups, with theirs.
    pub fn of_groups(&self) -> impl Iterator<Item = (&str, &BTreeSet<String>)> {
        self.headings.iter().filter_map(|it| match &it.meaning {
            Meaning::Groups(given) => Some((it.key.as_str(), given)),
            _ => None,
        })
    }

    /// Those of them that may keep [copies](super::copies).
    pub(super) fn copying(&self) -> impl Iterator<Item = (&str, &BTreeSet<String>)> {
        self.headings.iter().filter_map(|it| match &it.meaning {
            Meaning::Groups(given) if it.is_field => Some((it.key.as_str(), given)),
            _ => None,
        })
    }

    /// Forgets what this heading meant, and notes any meaning that it has now.
    pub fn set(&mut self, heading: &str, meaning: Option<Meaning>, is_field: bool) {
        let (key, all) = (group_key(heading), &mut self.headings);
        all.retain(|it| it.key != key);
        all.extend(meaning.map(|meaning| Heading {
            key,
            meaning,
            is_field,
        }));
        all.drain(..all.len().saturating_sub(MOST_HEADINGS));
        for keys in [&mut self.may_move, &mut self.may_differ] {
            keys.retain(|key| all.iter().any(|it| it.key == *key));
        }
        (self.titles).retain(|key| all.iter().any(|it| it.key == *key));
    }

    /// Whether the heading with this key stands for groups, and for nothing else.
    pub(super) fn is_groups(&self, key: &str) -> bool {
        (self.find(key)).is_some_and(|it| !it.is_field && matches!(it.meaning, Meaning::Groups(_)))
    }

    /// What the heading with this key is another name for, in words. `None` for a field.
    pub(super) fn stands_for(&self, key: &str) -> Option<&'static str> {
        let heading = self.find(key).filter(|it| !it.needs_copy());
        match (key, heading.map(|it| &it.meaning)) {
            ("id", _) | (_, Some(Meaning::Id)) => Some("a person's id"),
            ("name", _) | (_, Some(Meaning::Name)) => Some("a person's name"),
            ("groups", _) => Some("all of a person's groups"),
            (_, Some(Meaning::Groups(_))) => Some("groups"),
            (_, Some(Meaning::NamePart) | None) => None,
        }
    }

    /// Whether the heading has given anyone a group.
    pub(super) fn gives_groups(&self, heading: &str) -> bool {
        (self.find(heading)).is_some_and(|it| matches!(it.meaning, Meaning::Groups(_)))
    }

    /// A heading that has given a group gives it under its `new` name too.
    pub(super) fn give_too<'a>(&mut self, new: impl Fn(&str) -> Option<&'a String>) {
        for heading in &mut self.headings {
            if let Meaning::Groups(given) = &mut heading.meaning {
                let names = given.iter().filter_map(|it| new(it));
                given.extend(Vec::from_iter(names.map(|it| group_key(it))));
            }
        }
    }

    /// Her values under the heading with this key, if it stands for the id, the name or groups.
    pub(super) fn view<'a>(&self, person: &'a Person, key: &str) -> Option<Vec<&'a str>> {
        let gave = |it: &Heading, group: &str| matches!(&it.meaning, Meaning::Groups(given) if given.contains(group));
        let heading = self.headings.iter().find(|it| it.key == key)?;
        // Groups that were made by hand are the organizer's labels, which only "Groups" may show.
        let takes_free = key == "groups";
        let is_under = |name: &&String| {
            let group = group_key(name);
            let is_free = || !self.headings.iter().any(|it| gave(it, &group));
            (gave(heading, &group) && !self.is_held_elsewhere(person, key, name))
                || (takes_free && is_free())
                || (self.titles.others(key)).any(|it| copied(person, it).any(|it| it == *name))
        };
        match heading.meaning {
            Meaning::Id | Meaning::Name if heading.needs_copy() => None,
            Meaning::Id => Some(vec![&person.id]),
            Meaning::Name => Some(vec![&person.name]),
            Meaning::Groups(_) => {
                let groups = person.groups.iter().filter(is_under);
                Some(groups.map(String::as_str).collect())
            }
            Meaning::NamePart => None,
        }
    }

    /// As [`Self::view`], in one text. Merging has its own words for these three.
    pub fn shown(&self, person: &Person, key: &str) -> Option<String> {
        let view = self.view(person, key)?;
        (!matches!(key, "id" | "name" | "groups")).then(|| view.join(", "))
    }

    /// Her details for merging, with a field for each heading that stands for something else.
    pub(crate) fn expand(&self, mut person: Person) -> Person {
        for Heading { key, .. } in &self.headings {
            if let Some(value) = self.shown(&person, key)
                && field(&person, key).is_empty()
            {
                person.fields.insert(key.clone(), value);
            }
        }
        person
    }

    /// Whether `value` says only what this heading stands for in her details.
    pub fn is_copy(&self, person: &Person, heading: &Heading, value: &str) -> bool {
        let value = name_key(value);
        let given = match &heading.meaning {
            Meaning::Id => return value == name_key(&person.id),
            Meaning::Name => return value == name_key(&person.name),
            Meaning::NamePart => return false,
            Meaning::Groups(given) => given,
        };
        let view = self.view(person, &heading.key).unwrap_or_default();
        let hers = BTreeSet::from_iter(view.into_iter().map(group_key));
        let listed = BTreeSet::from_iter(value.split(", ").map(group_key));
        let mut spellings = [listed, [group_key(&value)].into()].into_iter();
        spellings.any(|it| it == hers || it == &hers & given)
    }

    /// Whether she can do without `value` as a field. A group that the column never gave must stay
    /// one, since nothing else tells it from the labels that she may be given later.
    pub fn is_needless(&self, person: &Person, heading: &Heading, value: &str) -> bool {
        let is_given = match &heading.meaning {
            Meaning::Groups(given) => {
                (person.groups.iter()).any(|it| given.contains(&group_key(it)))
            }
            _ => true,
        };
        is_given && self.is_copy(person, heading, value)
    }

    fn is_remembered_part(&self, field: &str) -> bool {
        (self.find(field)).is_some_and(|it| it.meaning == Meaning::NamePart)
    }

    fn is_part(&self, field: &str) -> bool {
        self.is_remembered_part(field) || name_heading(field).is_some()
    }

    /// The parts of her name that had one value and have another.
    fn changed_parts<'a>(
        &'a self,
        before: &'a Person,
        after: &'a Person,
    ) -> impl Iterator<Item = (&'a str, &'a str)> {
        let fields = after.fields.iter();
        let fields = fields.filter(|(name, new)| before.fields.get(*name) != Some(new));
        let parts = fields.filter(|(name, _)| self.is_part(name));
        parts.filter_map(|(name, new)| {
            let (old, new) = (field(before, &group_key(name)), new.trim());
            // Her "Organization" may be her employer.
            let is_hers = name_heading(name).is_some_and(|it| it <= NameHeading::Last)
                || is_within(old, &before.name);
            let is_word = old.contains(char::is_alphabetic) || is_within(old, &before.name);
            let has_changed = is_word && !new.is_empty() && look_different(old, new);
            (is_hers && has_changed).then_some((old, new))
        })
    }

    /// What she was called and is called now, if the organizer must say whether that is one person.
    pub fn renaming(&self, known: &Listed, after: &Person) -> Option<[String; 2]> {
        if known.is_renamed_to(&after.name) {
            return Some([known.person.name.clone(), after.name.clone()]);
        }
        let (old, new) = self.changed_parts(&known.person, after).next()?;
        (!known.is_bare()).then(|| [old.into(), new.into()])
    }

    /// Makes `after` agree with itself, or says why it cannot. A changed part changes the name,
    /// unless `is_name_given`, and a changed name drops the parts that are no longer in it.
    pub fn settle(&self, before: &Person, after: &mut Person, is_name_given: bool) -> Result<()> {
        self.settle_fields(before, after, is_name_given)?;
        self.settle_copies(before, after);
        Ok(())
    }

    /// The part of [`Self::settle`] that leaves her groups alone.
    pub(super) fn settle_fields(
        &self,
        before: &Person,
        after: &mut Person,
        is_name_given: bool,
    ) -> Result<()> {
        if !is_name_given && (after.name.is_empty() || !look_different(&before.name, &after.name)) {
            after.name = self.name_from_parts(before, after);
        }
        let is_related = |part: &str, name: &str| {
            name.contains(part) || is_within(part, name) || is_within(name, part)
        };
        let mut fields = after.fields.clone();
        for (name, value) in after.fields.iter().filter(|it| !it.1.trim().is_empty()) {
            let key = group_key(name);
            let (old, heading) = (field(before, &key), self.find(name));
            let is_new = look_different(old, value);
            let refusal = |what: &str| {
                Err(Error::Invalid(format!(
                    "{:?} cannot have {value:?} under {name:?}, which stands for {what}",
                    after.id
                )))
            };
            let Some(heading) = heading.filter(|it| it.meaning != Meaning::NamePart) else {
                let was_in = !old.is_empty() && is_related(old, &before.name);
                let may_differ = was_in && (is_new || before.name != after.name);
                if may_differ && self.is_part(name) && !is_related(value, &after.name) {
                    match is_new {
                        true if heading.is_none() => {}
                        true => return refusal("a part of the name, so change that"),
                        false => drop(fields.remove(name)),
                    }
                }
                continue;
            };
            let was_copy = self.is_needless(before, heading, old);
            let is_copy = self.is_copy(after, heading, value);
            let is_own = !old.is_empty() && !was_copy;
            match heading.meaning {
                _ if matches!(&*key, "id" | "name" | "groups") => {}
                Meaning::Id | Meaning::Name if heading.needs_copy() => {
                    if was_copy && !is_new && !is_copy {
                        let now = self.copy_after_edit(heading, value, after);
                        fields.insert(name.clone(), now.into());
                    }
                }
                _ if heading.is_field || (is_own && !is_new) => {}
                _ if is_copy || !is_new => drop(fields.remove(name)),
                _ if is_own || self.is_move(after, &key, value) => {}
                Meaning::Groups(_) => return refusal("the groups, so change those"),
                // Someone who is added by hand need not have an address for her id.
                _ if before.id.is_empty() || (value.contains('@') && !after.id.contains('@')) => {}
                _ => return refusal("the id or the name, so change that"),
            }
        }
        after.fields = fields;
        self.forget_move(before, after);
        Ok(())
    }

    /// What becomes of a copy of the id or the name that she no longer has.
    fn copy_after_edit<'a>(&self, heading: &Heading, copy: &'a str, after: &'a Person) -> &'a str {
        match heading.meaning {
            Meaning::Name => &after.name,
            _ if copy.contains('@') && after.id.contains('@') => &after.id,
            // Where ids have come from several headings, her new one may be of another kind.
            _ if is_for_ids(&heading.key) && self.of_ids().count() == 1 => &after.id,
            _ => copy,
        }
    }

    fn name_from_parts(&self, before: &Person, after: &Person) -> String {
        let joined = |person| {
            let parts =
                (self.headings.iter()).filter(|it| it.meaning == Meaning::NamePart && !it.is_field);
            let words = parts.flat_map(|it| field(person, &it.key).split_whitespace());
            Vec::from_iter(words).join(" ")
        };
        // A part that she lacked joins a name that is made of the others.
        let is_completed = || {
            let is_unchanged = self.changed_parts(before, after).next().is_none();
            let longer = joined(after);
            is_unchanged && joined(before) == before.name && is_within(&before.name, &longer)
        };
        match after.name.is_empty() {
            true if before.fields.is_empty() || !before.name.is_empty() => return joined(after),
            false if is_completed() => return joined(after),
            _ => {}
        }
        let words = Vec::from_iter(after.name.split_whitespace());
        let mut replacements = vec![None; words.len()];
        for (old, new) in self.changed_parts(before, after) {
            let count = old.split_whitespace().count();
            let is_old = |at: &usize| {
                replacements[*at..at + count].iter().all(Option::is_none)
                    && name_key(&words[*at..at + count].join(" ")) == name_key(old)
            };
            if let Some(at) = (0..(words.len() + 1).saturating_sub(count)).find(is_old) {
                replacements[at..at + count].fill(Some(""));
                replacements[at] = Some(new);
            }
        }
        if replacements.iter().all(Option::is_none) {
            return after.name.clone();
        }
        let pieces = replacements.iter().zip(words);
        let pieces = pieces.map(|(new, old)| new.unwrap_or(old));
        Vec::from_iter(pieces.flat_map(str::split_whitespace)).join(" ")
    }
}

/// Fails if an edit changes her id and leaves the old one in a field. She may have moved flat or been
/// given another kind of id, and only the organizer knows which. An address is plainly no flat.
pub(super) fn check_new_id(before: &Person, after: &Person) -> Result<()> {
    let old = group_key(&before.id);
    if old.is_empty() || old == group_key(&after.id) || old.contains('@') || after.id.contains('@')
    {
        return Ok(());
    }
    let is_left = |(name, value): &(&String, &String)| {
        group_key(value) == old && group_key(field(before, &group_key(name))) == old
    };
    match after.fields.iter().find(is_left) {
        None => Ok(()),
        Some((name, value)) => Err(Error::Invalid(format!(
            "{name:?} has the old id, {value:?}; change {name:?} along with the id, or if it stays, \
             leave it blank and enter it again afterwards"
        ))),
    }
}

/// Her value under any spelling of the field with this key, or a blank.
pub(super) fn field<'a>(person: &'a Person, key: &str) -> &'a str {
    let spellings = person.fields.iter().filter(|it| group_key(it.0) == key);
    let mut values = spellings.map(|(_, value)| value.trim());
    values.find(|it| !it.is_empty()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn roles() -> Roles {
        let mut roles = Roles::default();
        roles.set("Member number", Some(Meaning::Id), false);
        roles.set("Given", Some(Meaning::NamePart), false);
        roles.set("Last name", Some(Meaning::NamePart), false);
        let blocks = Meaning::Groups(["elm".into(), "oak".into()].into());
        roles.set("Block", Some(blocks), false);
        roles
    }

    fn mary() -> Person {
        let fields = [("Given", "Mary Ann"), ("Last name", "Lee")];
        Person {
            id: "7".into(),
            name: "Mary Ann Lee".into(),
            fields: fields.map(|(name, it)| (name.into(), it.into())).into(),
            groups: ["Elm".into(), "Stewards".into()].into(),
        }
    }

    fn edited(name: &str, fields: &[(&str, &str)]) -> Result<String, Error> {
        let mut after = mary();
        after.name = name.into();
        (after.fields).extend(fields.iter().map(|it| (it.0.into(), it.1.into())));
        roles().settle(&mary(), &mut after, false)?;
        let all = [after.name].into_iter().chain(after.fields.into_values());
        Ok(Vec::from_iter(all).join("/"))
    }

    #[test]
    fn a_name_and_its_parts_change_together() {
        let same = "Mary Ann Lee";
        let shorter = edited(same, &[("Given", "Mary")]);
        assert_eq!(shorter.unwrap(), "Mary Lee/Mary/Lee");
        let swapped = edited(same, &[("Given", "Lee"), ("Last name", "Mary Ann")]);
        assert_eq!(swapped.unwrap(), "Lee Mary Ann/Lee/Mary Ann");
        assert_eq!(edited("Di Lee", &[]).unwrap(), "Di Lee/Lee");
        assert!(edited("Di Wu", &[("Given", "Nora")]).is_err());
    }

    #[test]
    fn a_part_that_she_lacked_joins_her_name() {
        let mut before = mary();
        before.fields.remove("Last name");
        before.name = "Mary Ann".into();
        let mut after = before.clone();
        after.fields.insert("Last name".into(), "Lee".into());
        roles().settle(&before, &mut after, false).unwrap();
        assert_eq!(after, mary());
    }

    #[test]
    fn a_value_that_is_no_copy_outlasts_every_edit() {
        let mut before = mary();
        let own = [("Block", "Ash"), ("Member number", "8"), ("Given", "Polly")];
        (before.fields).extend(own.map(|(name, it)| (name.into(), it.into())));
        let mut after = before.clone();
        (after.id, after.name) = ("9".into(), "Di Lee".into());
        after.groups.clear();
        roles().settle(&before, &mut after, false).unwrap();
        assert_eq!(after.fields, before.fields);
        after.fields.insert("Block".into(), "Yew".into());
        roles().settle(&before, &mut after, false).unwrap();
        assert_eq!(after.fields["Block"], "Yew");
    }

    #[test]
    fn a_heading_for_the_id_or_groups_holds_no_value_of_its_own() {
        let same = "Mary Ann Lee";
        let copies = edited(same, &[("block", "Elm"), ("Member number", "7")]);
        assert_eq!(copies.unwrap(), "Mary Ann Lee/Mary Ann/Lee");
        assert!(edited(same, &[("Block", "Oak")]).is_err());
        assert!(edited(same, &[("Member number", "8")]).is_err());
        let fields = roles().expand(mary()).fields;
        assert_eq!([&fields["block"], &fields["membernumber"]], ["Elm", "7"]);
    }

    #[test]
    fn a_copy_has_the_spaces_of_her_name_and_may_list_several_groups() {
        let (roles, mut mary) = (roles(), mary());
        mary.groups.insert("Oak".into());
        let mut heading = roles.find("Block").unwrap().clone();
        assert!(roles.is_copy(&mary, &heading, "Elm, Oak"));
        heading.meaning = Meaning::Name;
        assert!(!roles.is_copy(&mary, &heading, "Mar Yann Lee"));
    }

    #[test]
    fn a_plain_group_never_gives_those_made_by_hand() {
        let (mut roles, mut mary) = (Roles::default(), mary());
        roles.set("Group", Some(Meaning::Groups(["elm".into()].into())), false);
        assert_eq!(roles.shown(&mary, "group").unwrap(), "Elm");
        mary.groups = ["Yew".into()].into();
        assert_eq!(roles.shown(&mary, "group").unwrap(), "");
    }
}
