//! A file's roles must not change what its headings mean for those on the roster who are not in it.

use lantern_agent::{Agent, Meaning, PeopleQuery, Person, Roles, group_key};

use super::roster::SLICE;
use super::{Error, List, Role, headings};

impl List {
    /// Leaves a field what others have as one, though this file has it for ids, names or groups.
    pub(super) async fn keep_fields(
        &mut self,
        agent: &Agent,
        earlier: &Roles,
    ) -> Result<(), Error> {
        if self.layout.is_export {
            return Ok(());
        }
        let fields = Vec::from_iter(agent.fields().await?.iter().map(|it| group_key(it)));
        let (mut open, mut shared) = (Vec::new(), Vec::new());
        for (index, column) in self.layout.columns.iter().enumerate() {
            let has_role = matches!(column.role, Role::Id | Role::Name | Role::Groups);
            let heading = self.roles.find(&column.heading).filter(|it| {
                has_role && it.meaning != Meaning::NamePart && !headings::is_reserved(&it.key)
            });
            let Some(heading) = heading.cloned() else {
                continue;
            };
            // "Email" is no name for the ids of people who came by another list.
            let is_strange = heading.meaning == Meaning::Id
                && !headings::is_plain_id(&heading.key)
                && earlier.find(&heading.key) != Some(&heading);
            let may_differ =
                is_strange || fields.contains(&heading.key) || self.ends(earlier, index);
            if may_differ && !self.shared.copied.contains(&index) {
                open.push((index, heading, is_strange));
            }
        }
        let mut next = Some(0);
        while let Some(from) = next.filter(|_| !open.is_empty()) {
            let others;
            (others, next) = self.others(agent, from).await?;
            for person in others {
                let differing = open.extract_if(.., |(_, heading, is_strange)| {
                    if let Some(own) = own_value(&person, &heading.key) {
                        return !self.roles.is_needless(&person, heading, own);
                    }
                    let value = earlier.shown(&person, &heading.key);
                    match value.filter(|it| !it.is_empty()) {
                        Some(value) => !self.roles.is_copy(&person, heading, &value),
                        None => *is_strange,
                    }
                });
                for (index, heading, _) in differing {
                    let is_groups = matches!(heading.meaning, Meaning::Groups(_));
                    self.copied.extend((!is_groups).then_some(index));
                    shared.push(heading);
                }
            }
        }
        for heading in shared {
            self.roles.set(&heading.key, Some(heading.meaning), true);
        }
        Ok(())
    }

    /// "Flat" may have given everyone's id so far, and says nothing of this file's newcomers. It is
    /// then no longer the heading of the roster's ids.
    pub(super) async fn end_other_ids(
        &mut self,
        agent: &Agent,
        on_roster: u64,
        in_file: u64,
    ) -> Result<(), Error> {
        let own = group_key(&self.layout.columns[self.layout.id].heading);
        let others = (self.roles.of_ids())
            .filter(|it| !it.is_field && it.key != own && !headings::is_for_ids(&it.key));
        let keys = Vec::from_iter(others.map(|it| it.key.clone()));
        if keys.is_empty() || self.layout.is_export {
            return Ok(());
        }
        let (mut next, mut found) = (Some(0), on_roster);
        while let Some(from) = next {
            let others;
            (others, next) = self.others(agent, from).await?;
            found = found.saturating_sub(others.len() as u64);
        }
        if found < in_file {
            (keys.iter()).for_each(|key| self.roles.set(key, Some(Meaning::Id), true));
        }
        Ok(())
    }

    /// Whether the column's heading gave everyone's id or name, and will not after this import.
    pub(super) fn ends(&self, earlier: &Roles, column: usize) -> bool {
        let heading = &self.layout.columns[column].heading;
        let (before, after) = (earlier.find(heading), self.roles.find(heading));
        before.is_some_and(|it| !it.is_field && matches!(it.meaning, Meaning::Id | Meaning::Name))
            && after.is_none_or(|it| it.meaning != Meaning::NamePart)
            && before != after
    }

    /// A page of those on the roster whose ids are not in the file, and where the next begins.
    pub(super) async fn others(
        &self,
        agent: &Agent,
        from: u32,
    ) -> Result<(Vec<Person>, Option<u32>), Error> {
        let query = PeopleQuery {
            from,
            limit: SLICE,
            ..PeopleQuery::default()
        };
        let page = agent.people(query).await?;
        let people = page.people.into_iter().map(|it| it.person);
        Ok((people.filter(|it| !self.has(&it.id)).collect(), page.next))
    }
}

pub(super) fn own_value<'a>(person: &'a Person, key: &str) -> Option<&'a String> {
    let mut fields = person.fields.iter();
    let field = fields.find(|(name, value)| !value.is_empty() && group_key(name) == key);
    field.map(|it| it.1)
}
